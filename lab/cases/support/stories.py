"""Histories of a standby that several cases begin with, and their checks."""

import signal
import threading
import time
from contextlib import suppress

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient
from shoal_rig.codec import batch, string
from shoal_rig.shell import sh, until
from support.standbys import force
from support.standbys import take_over
from support.standbys import force_without_a_cut
from support.standbys import stored_commit
from support.commands import addresses, do, put_lines, said, start_command
from support.groups import commit, committed, listed_commit, member, take
from support.machines import adopt_backups
from support.network import lag_from
from support.paths import OF_VERSION_10
from support.placement import place
from support.requests import look_through
from support.rig import FAULT, ask, host
from support.standbys import lags, mirror, second_cluster
from support.stock_clients import everything, servers
from support.transactions import begin, commit_in_transaction, committed_values, producer


def promote_beside(cluster, change, flags=""):
    """The source confirms the change a second before the promotion closes it. In the control that is before the promotion."""
    cluster.create("t", f"--partitions 1 {flags}"), put_lines(cluster, "t", range(100))
    do(second := second_cluster(cluster), f"mirror --once --from {addresses(cluster)}")
    FAULT or change()
    promoting = start_command(second, f"mirror promote --from {addresses(cluster)}")
    FAULT and (time.sleep(1), change())
    assert promoting.poll() is None, "the promotion came first"
    told = promoting.communicate(timeout=60)[0].strip()
    assert promoting.returncode == 0, told
    return second, f"{told} {said(second.cli(f'mirror verify --from {addresses(cluster)}'))}"


def marker_is_late(cluster):
    """A source of 0.3.0 commits in t and u, whose follower is dead. The producer goes on, and the site is lost."""
    ours, cluster.shoal = cluster.shoal, OF_VERSION_10
    cluster.grow(3), cluster.create("t"), cluster.create("v")
    writer = producer(cluster, "a")
    cluster.grow(4), place(cluster, "u", [1, 4])
    cluster.shoal = ours
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    await_a_cut(second)
    begin(writer, "both", "t", "u"), time.sleep(3), cluster.end(4), time.sleep(5)
    writer.commit_transaction(20), begin(writer, "next", "v"), time.sleep(20)
    running.kill(), cluster.end(1, 2, 3)
    return second


def await_a_cut(second):
    """A consumer's question is answered only after one."""
    assert until(30, lambda: "t" in do(second, "topic list").split()), "nothing is copied"
    committed(servers(second))


def unless_whole(second):
    done = take_over(second)
    time.sleep(12)
    found = [committed_values(second, it) for it in "tu"]
    return found[0] != found[1] and f"t and u have {found}: {said(done)}"


def source_loses_a_disk(cluster, regrown):
    """The standby has 100 records, of which the group has read 20. The source loses them, and is given so many others."""
    cluster.grow(4), place(cluster, "t", [4]), look_through(cluster, 1)
    put_lines(cluster, "t", range(100)), commit(servers(cluster), 20)
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 100 and committed(servers(second))[0] == 20)
    cluster.end(4), cluster.reboot(4), cluster.wipe(4), cluster.start(4), time.sleep(3)
    assert until(60, lambda: cluster.cli("force-leader --yes") and cluster.write("t", batch(b"k", b"new", regrown)))
    assert until(30, lambda: "so it has lost" in (second.folder / "mirror.log").read_text())
    return running, second


def output_lags(cluster):
    """A group has made 100 invoices of 100 orders. The standby has the orders, but no invoice, and so not the commit."""
    cluster.grow(4), place(cluster, "t", [1, 2, 3]), commit(servers(cluster), 0), place(cluster, "u", [1, 2, 3])
    far = next(broker for broker in (4, 3) if broker != ask(1, 10, 0, string("g")).take("hi")[1])
    place(cluster, "out", [far, 1, 2]), put_lines(cluster, "t", range(100))
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 100 and committed(servers(second))[0] == 0)
    time.sleep(3)
    lag_from(far)
    assert cluster.write("out", batch(b"k", b"i" * 1000, 100))
    worker = Consumer({**servers(cluster), "group.id": "g"})
    worker.commit(offsets=[TopicPartition("t", 0, 100, "state after 100")], asynchronous=False), time.sleep(4)
    assert not second.read("out") and stored_commit(second) == 0
    return running, second


def monitor(site):
    """Asks for the group's commit by its partition, as a consumer would, and gives up soon."""
    with suppress(KafkaException):
        Consumer({**servers(site), "group.id": "g"}).committed([TopicPartition("t", 0)], 4)


def lose_the_site_after_a_deletion(cluster, is_start_forced, look):
    running, second = output_lags(cluster)
    look(second)
    cluster.delete_records("t", 10)
    if is_start_forced:
        second.delete_records("t", 10)
        assert until(10, lambda: min(everything(servers(second), "t")) == (0, 10)), "the standby keeps its start"
    time.sleep(8), running.kill(), cluster.end(1, 2, 3, 4)
    FAULT or take_over(second)
    return second


def unless_all_is_redone_from_the_start(cluster, is_start_forced, look=lambda site: listed_commit(servers(site))):
    second = lose_the_site_after_a_deletion(cluster, is_start_forced, look)
    redone = take(moved := member(servers(second), **{"auto.offset.reset": "latest"}), 90)
    if (done := force(second)).returncode:
        return f"the group began at {redone[:1]}, and the promotion is refused: {said(done)}"
    put_lines(second, "t", [100])
    redone += take(moved, 101)
    return set(range(10, 101)) - set(redone) and f"90 orders have no invoice, and the group reads only {redone}"


def unless_backups_outlast_a_recovery(cluster, make_the_partition):
    cluster.end(1, 2, 3, how=signal.SIGTERM)
    for broker in 1, 2, 3:
        sh(f"cp -a {cluster.data(broker)} {cluster.data(broker)}.backup"), cluster.start(broker)
    assert cluster.healthy()
    admin, writer = AdminClient(servers(cluster)), Producer(servers(cluster))
    FAULT and (make_the_partition(admin), time.sleep(1))
    [writer.produce("t", "v", partition=1) for _ in range(100)]
    assert writer.flush(20) == 0 and len(cluster.read("t")) == 100
    do(cluster, backup := f"backup --to {cluster.folder}/backups --keep 1")
    cluster.end(1, 2, 3), [cluster.wipe(broker) for broker in (1, 2, 3)], adopt_backups(cluster, 1), time.sleep(8)
    done = cluster.cli(backup, seconds=90)
    do(second := second_cluster(cluster), f"restore --consumers-restarted --from {cluster.folder}/backups")
    return (found := len(second.read("t"))) < 100 and f"the backups have {found} of 100 records left: {said(done)}"


def trimmed_by_size(cluster):
    """The source has deleted the 100 orders by retention.bytes. The standby holds them, since it has no invoice."""
    running, second = output_lags(cluster)
    do(cluster, "topic set t retention.bytes=5000")
    for _ in range(8):
        assert cluster.write("t", batch(b"k", b"x" * 1000, 1))
    assert until(90, lambda: len(cluster.read("t")) <= 8)
    time.sleep(5)
    assert len(second.read("t")) == 108
    return running, second


def move_and_work(cluster, does_lag=True):
    """A group moves to the standby, and reads 100 orders there. It writes their invoices to the source, as it must."""
    cluster.grow(4), place(cluster, "t", [1, 2, 3]), commit(servers(cluster), 0)
    far = next(broker for broker in (4, 3) if broker != ask(1, 10, 0, string("g")).take("hi")[1])
    place(cluster, "out", [far, 1, 2]), put_lines(cluster, "t", range(100))
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 100)
    assert take(worker := member(servers(second), **{"enable.auto.commit": False}), 100, 40) == list(range(100))
    does_lag and lag_from(far)
    assert cluster.write("out", batch(b"k", b"i" * 1000, 100))
    return running, second, worker


def try_to_commit(worker, offset, seconds=8):
    """Whether the commit is confirmed in that time. Otherwise it may still be on its way."""
    confirmed = threading.Event()

    def ask_for_it():
        with suppress(KafkaException):
            worker.commit(offsets=[TopicPartition("t", 0, offset)], asynchronous=False), confirmed.set()

    threading.Thread(target=ask_for_it, daemon=True).start()
    return confirmed.wait(seconds)


def unless_60_orders_stay_done(second, worker, look):
    """The member has been started before the promotion."""
    assert not take(worker, 60, 8), "a member reads before the promotion, though the mirror is gone"
    look(), take_over(second)
    # It is removed, and joins again.
    read = take(worker, 100, 40) + take(worker, 100, 10)
    assert read[-100:] == list(range(100)), read
    look(), commit_in_transaction(second, worker, 60)
    done = take_over(second)
    found = committed(servers(second))[0]
    return found != 60 and f"the group has done 60 orders, and goes on at {found}: {said(done)}"


def unless_redone(site, done, worker=None):
    """A `worker` is a member that has kept running at the site."""
    redone = [it for it in take(worker or member(servers(site)), 100, 40 if worker else 15) if it < 100]
    if len(redone) + (made := len(site.read("out"))) < 100 and not done.returncode:
        return f"there are {made} invoices, and the group does {len(redone)} of 100 orders again: {said(done)}"
    assert not done.returncode, said(done)


def unless_redone_without_a_cut(site):
    done = force_without_a_cut(site)
    redone = [it for it in take(member(servers(site)), 100) if it < 100]
    if len(redone) + (made := len(site.read("out"))) < 100:
        return f"there are {made} invoices, and the group does {len(redone)} of 100 orders again: {said(done)}"


def safe_at_500(cluster):
    """Gives the mirror, the standby, and the broker that leads the output."""
    cluster.grow(4), place(cluster, "t", [1, 2, 3]), put_lines(cluster, "t", range(500)), commit(servers(cluster), 500)
    far = next(broker for broker in (4, 3) if broker != ask(1, 10, 0, string("g")).take("hi")[1])
    place(cluster, "out", [far, 1, 2])
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 500 and committed(servers(second))[0] == 500)
    time.sleep(3)
    return running, second, far


def lose_site_amid_a_backlog(cluster, make_standby=second_cluster, is_first_copy=False):
    """A mirror returns to 360 MB of transactions, and cannot read one of their topics. The site is then lost."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), place(cluster, "u", [2, 3, 1])
    second, writer = make_standby(cluster), producer(cluster, "a")
    is_first_copy or do(second, f"mirror --once --from {addresses(cluster)}")
    for _ in range(400):
        writer.begin_transaction(), writer.produce("t", "x" * 900_000), writer.produce("u", "x" * 30_000)
        writer.commit_transaction(20)
    chain = "add table ip far; add chain ip far in { type filter hook input priority 0; }"
    FAULT and sh(f"nft '{chain}; add rule ip far in ip saddr {host(2)} tcp sport 9092 meta length > 20000 drop'")
    running = mirror(addresses(cluster), second)
    until(60, lambda: (lags(cluster, second) or {}).get("t") == 0), time.sleep(5), running.kill(), cluster.end(1, 2, 3)
    return second


def unless_work_is_redone(cluster, running, second):
    running.kill(), cluster.end(1, 2, 3, 4)
    done = force(second)
    time.sleep(15)
    return unless_redone(second, done)
