"""What becomes of transactions and commits after a forced leader, and after a promotion."""

import signal
import time

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import NewTopic
from copies import second_cluster
from copying import member, put, said, take
from doors import do
from mirrors import KAFKA, addresses, commit, committed, mirror, start_kafka
from operators_tools import output_lags
from quorums import place
from rig import FAULT, Cluster, case, host
from shoal_rig.broker import join_list
from shoal_rig.shell import sh, until
from transactions import begin, committed_values, producer, servers

COMPACTED = "cleanup.policy=compact segment.bytes=4096 min.cleanable.dirty.ratio=0.01 delete.retention.ms=1000"


def replace_value(cluster):
    """A key of a compacted topic has the value `old`. Gives a producer whose open transaction makes that `new`."""
    cluster.grow(3), cluster.grow(6), place(cluster, "t", [4, 5, 6]), do(cluster, f"topic set t {COMPACTED}")
    writer = producer(cluster, "a", **{"transaction.timeout.ms": 600_000})
    writer.begin_transaction(), writer.produce("t", "old", "k"), writer.commit_transaction(20)
    writer.begin_transaction(), writer.produce("t", "new", "k"), writer.flush(20)
    return writer


def snapshot(cluster):
    time.sleep(1)
    for broker in 4, 6:
        cluster.running[broker].send_signal(signal.SIGSTOP)
        sh(f"cp -a {cluster.data(broker)}/logs {cluster.folder}/snapshot{broker}")
        cluster.running[broker].send_signal(signal.SIGCONT)


def pad(cluster, records):
    writer = Producer(servers(cluster))
    for _ in range(records):
        writer.produce("t", "p" * 300, "pad"), writer.flush(20), time.sleep(0.15)
    time.sleep(5)


def force_snapshots(cluster):
    """Two copies go back to their snapshots, and one is forced to lead. Broker 5 returns, gets in sync, and later leads."""
    cluster.end(4, 5, 6), cluster.reboot(4, 5, 6)
    for broker in 4, 6:
        logs = cluster.data(broker) / "logs"
        sh(f"rm -r {logs} && mv {cluster.folder}/snapshot{broker} {logs}"), cluster.start(broker)
    time.sleep(12), do(cluster, "force-leader --yes")
    assert until(20, lambda: values(cluster) == ["old"]), "the forced leader does not serve the old value"
    cluster.start(5), time.sleep(10)
    cluster.stop(6), time.sleep(1), cluster.stop(4), time.sleep(2), cluster.start(6), time.sleep(3)
    assert cluster.leader("t") == 5, "broker 5 does not lead"


def values(cluster):
    return [it for it in committed_values(cluster, "t") if not it.startswith("p")]


@case
def replaced_copy_serves_an_aborted_record(cluster):
    """X2, P96. A copy has purged an abort that a forced leader has yet to compact. In the control it has compacted nothing."""
    writer = replace_value(cluster)
    writer.abort_transaction(20), begin(writer, "p", "t"), writer.commit_transaction(20)
    pad(cluster, 3), snapshot(cluster)
    FAULT and do(cluster, "topic set t max.compaction.lag.ms=1000")
    pad(cluster, 80 if FAULT else 2), do(cluster, "topic set t max.compaction.lag.ms=7200000"), force_snapshots(cluster)
    if (found := values(cluster)) != ["old"]:
        pad(cluster, 60)
        return f"`new` was aborted, and a committed reader gets {found}, and after a compaction {values(cluster)}"


@case
def reopened_transaction_stops_every_reader(cluster):
    """P6, P75. A copy has compacted past a commit that a forced leader lacks. In the control it has compacted nothing."""
    writer = replace_value(cluster)
    snapshot(cluster), writer.commit_transaction(20), pad(cluster, 80 if FAULT else 2), force_snapshots(cluster)
    if not until(40, lambda: values(cluster) == ["old"]):
        cluster.cli("transaction abort a"), time.sleep(5)
        return f"the leader serves nothing for 40 s, and {values(cluster)} once the transaction is aborted"


@case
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
    done = third.cli("mirror promote --force --yes")
    if (found := committed(servers(third))[0]) > (made := len(third.read("out"))) and not done.returncode:
        return f"the group goes on at {found}, with {made} invoices: {said(done)}"


def offsets_in_transaction(settings):
    worker = Producer({**settings, "transactional.id": "a"})
    worker.init_transactions(30), begin(worker, "invoice", "out")
    group = Consumer({**settings, "group.id": "g"}).consumer_group_metadata()
    worker.send_offsets_to_transaction([TopicPartition("t", 0, 10)], group, 20)
    return worker


@case
def promotion_overlooks_a_first_commit_at_kafka(cluster):
    """M2, M3. An open transaction at Kafka has a group's first offset of a partition. In the control that is its second."""
    admin = start_kafka(cluster)
    [it.result() for it in admin.create_topics([NewTopic(it, 1, 1) for it in ("t", "out")]).values()]
    writer = Producer(KAFKA)
    [writer.produce("t", "order") for _ in range(10)], writer.flush(20)
    FAULT or commit(KAFKA, 0)
    cluster.grow(3), mirror(source := KAFKA["bootstrap.servers"], cluster)
    assert until(30, lambda: len(cluster.read("t")) == 10)
    worker = offsets_in_transaction(KAFKA)
    if not cluster.cli(f"mirror promote --topics t --from {source}").returncode:
        worker.commit_transaction(20), time.sleep(5)
        if (theirs := committed(KAFKA)[0]) != (ours := committed(servers(cluster))[0]):
            return f"it was promoted amid a transaction: Kafka has the commit {theirs}, and the copy {max(ours, -1)}"


@case
def later_promotion_closes_a_topic_in_use(cluster):
    """M3. A move of t is called off, and its group reads at the source again. Then u moves. The control names u."""
    cluster.grow(3), cluster.create("t"), cluster.create("u"), put(cluster, "t", range(100))
    do(second := second_cluster(cluster), f"mirror --once {(source := f'--from {addresses(cluster)}')}")
    do(second, f"mirror promote --topics t {source}"), do(cluster, "mirror reopen")
    take(reader := member(servers(cluster), **{"enable.auto.commit": False}), 10), reader.commit(asynchronous=False)
    done = second.cli(f"mirror promote {source}" + ("" if FAULT else " --topics u"))
    try:
        take(reader, 10), reader.commit(asynchronous=False)
    except KafkaException as error:
        return f"a running group with 80 records left gets {error.args[0].name()}: {said(done)}"


@case
def later_promotion_closes_an_idle_topic_that_was_reopened(cluster):
    """M3. As above, but t has only a producer that seldom writes. A promotion that names t must close it again."""
    cluster.grow(1), cluster.create("t"), cluster.create("u")
    do(second := second_cluster(cluster), f"mirror --once {(source := f'--from {addresses(cluster)}')}")
    do(second, by_name := f"mirror promote --topics t {source}"), do(cluster, "mirror reopen"), do(second, by_name)
    assert cluster.cli("produce t", "x\n").returncode, "t stays open although it was named"
    do(cluster, "mirror reopen")
    done = second.cli(f"mirror promote {source}" + ("" if FAULT else " --topics u"))
    return cluster.cli("produce t", "x\n").returncode and f"t is closed again: {said(done)}"
