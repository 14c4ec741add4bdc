"""A standby of a standby."""

import threading
import time

from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic
from shoal_rig.broker import join_list
from shoal_rig.shell import sh, until
from support.standbys import force
from support.commands import addresses, do, put_lines, said
from support.groups import committed
from support.kafka import KAFKA, start_kafka
from support.rig import FAULT, Cluster, case, host
from support.standbys import mirror, second_cluster, site
from support.stock_clients import EAGER, last_values, servers
from support.stories import await_a_cut, output_lags
from support.transactions import begin, producer, transact


@case
def copy_of_a_standby_of_kafka_fails(cluster):
    """A standby of a busy Kafka is copied once. In the control the producers have stopped."""
    admin, stop = start_kafka(cluster), threading.Event()
    admin.create_topics([NewTopic("t", 6)])["t"].result(), cluster.grow(1)
    (cluster.folder / "second").mkdir(), mirror(KAFKA["bootstrap.servers"], cluster)
    second = Cluster(cluster.shoal, cluster.folder / "second")
    second.size, second.seeds = 1, lambda: join_list([host(5)])
    second.harm(5), second.start(5), second.found(), second.healthy()
    writers = [threading.Thread(target=transact, args=(KAFKA, it, "t", stop)) for it in "abcd"]
    [it.start() for it in writers]
    try:
        assert until(60, lambda: len(cluster.read("t")) > 100)
        await_a_cut(cluster)
        FAULT or (stop.set(), time.sleep(5))
        done = [second.cli(f"mirror --once --from {addresses(cluster)}") for _ in range(3)]
    finally:
        stop.set(), [it.join() for it in writers]
    return (bad := [it for it in done if it.returncode]) and f"{len(bad)} of 3 fail: {bad[0].stderr}"


@case(ci=True)
def standby_of_a_standby_skips_work(cluster):
    """M6. A standby whose copy of the output lags is itself mirrored, and the third site is promoted. The control catches up."""
    running, second = output_lags(cluster)
    (cluster.folder / "third").mkdir()
    third, brokers = Cluster(cluster.shoal, cluster.folder / "third"), (10, 11, 12)
    third.size, third.seeds = 3, lambda: join_list(map(host, brokers))
    [(third.harm(broker), third.start(broker)) for broker in brokers]
    assert third.found().returncode == 0 and third.healthy()
    FAULT or (sh("nft flush ruleset"), until(60, lambda: second.read("out")))
    onward = mirror(addresses(second), third)
    assert until(30, lambda: len(third.read("t")) == 100)
    time.sleep(6), running.kill(), onward.kill(), cluster.end(1, 2, 3, 4), second.end(7, 8, 9)
    done = force(third)
    if (found := committed(servers(third))[0]) > (made := len(third.read("out"))) and not done.returncode:
        return f"the group goes on at {found}, with {made} invoices: {said(done)}"


@case(ci=True)
def standby_of_a_standby_hides_its_flaw(cluster):
    """N83. A standby that has missed a tombstone is mirrored on. In the control it is made again first."""
    cluster.grow(3), cluster.create("t", f"--partitions 1 {EAGER}")
    (writer := Producer(servers(cluster))).produce("t", "v", "gone"), writer.flush(20)
    do(second := second_cluster(cluster), copy := f"mirror --once --from {addresses(cluster)}")
    writer.produce("t", None, "gone")
    for _ in range(100):
        writer.produce("t", "v", "other"), writer.flush(20), time.sleep(0.2)
    second.cli(copy)
    FAULT or (do(second, "topic delete t --yes"), do(second, copy))
    (cluster.folder / "third").mkdir()
    third = Cluster(cluster.shoal, cluster.folder / "third")
    third.size, third.seeds = 1, lambda: join_list([host(10)])
    third.harm(10), third.start(10)
    assert third.found().returncode == 0 and third.healthy()
    for command in f"mirror --once --from {addresses(second)}", "mirror promote --force --yes --consumers-restarted":
        done = third.cli(command)
        if bool(done.returncode) != (is_back := b"gone" in last_values(third, "t")):
            return f"the deleted key is {'back' if is_back else 'gone'}: {said(done)}"


@case(ci=True)
def open_transaction_stops_a_second_standby(cluster):
    """M6. One transaction stays open in u at the source. In the control it has ended."""
    cluster.grow(1), cluster.create("t"), cluster.create("u"), put_lines(cluster, "t", range(100))
    second, third = site(cluster, 7), site(cluster, 10)
    begin(writer := producer(cluster, "a", **{"transaction.timeout.ms": 300_000}), "v", "u")
    FAULT or writer.commit_transaction(20)
    do(second, f"mirror --once --from {addresses(cluster)}"), mirror(addresses(cluster), second)
    mirror(addresses(second), third), time.sleep(20)
    return (done := force(third)).returncode and said(done)
