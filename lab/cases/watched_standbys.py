"""Standbys beside monitors, compaction, retention and transactions that never rest."""

import itertools
import threading
import time

from confluent_kafka import ConsumerGroupTopicPartitions, Producer
from confluent_kafka.admin import AdminClient
from copies import second_cluster
from copying import member, put, said, take
from doors import do
from mirrors import addresses, committed, mirror
from operators_tools import output_lags
from rig import FAULT, case
from rolling import LAST_RELEASE
from shoal_rig.shell import sh, until
from transactions import begin, producer, servers


@case
def monitor_makes_a_moved_group_skip_work(cluster):
    """M6. A group moves while its invoices lag. The mirror restarts, and a monitor lists the commits meanwhile. The control has none."""
    running, second = output_lags(cluster)
    put(cluster, "t", [100])
    assert take(moved := member(servers(second), **{"enable.auto.commit": False}), 1) == [100]
    running.kill()
    monitor = AdminClient(servers(second))
    monitor.list_consumer_group_offsets([ConsumerGroupTopicPartitions("g")])["g"].result() if FAULT else time.sleep(10)
    running = mirror(addresses(cluster), second)
    time.sleep(4), moved.commit(asynchronous=False), moved.close(), time.sleep(3)
    running.kill(), cluster.end(1, 2, 3, 4)
    done = second.cli("mirror promote --force --yes")
    if (found := committed(servers(second))[0]) > (made := len(second.read("out"))):
        return f"the standby has {made} of 100 invoices, and the group goes on at {found}: {said(done)}"


def unless_work_is_redone(cluster, running, second):
    running.kill(), cluster.end(1, 2, 3, 4)
    done = second.cli("mirror promote --force --yes")
    time.sleep(15)
    redone = [it for it in take(member(servers(second)), 100) if it < 100]
    if len(redone) + (made := len(second.read("out"))) < 100 and not done.returncode:
        return f"there are {made} invoices, and the group does {len(redone)} of 100 orders again: {said(done)}"


@case
def standby_compacts_input_whose_output_it_lacks(cluster):
    """M6. The orders are compacted, and each gets a tombstone once it is done. In the control other keys get those."""
    running, second = output_lags(cluster)
    do(cluster, "topic set t cleanup.policy=compact segment.ms=1000 max.compaction.lag.ms=1000"), time.sleep(5)
    writer = Producer(servers(cluster))
    [writer.produce("t", None, str(it if FAULT else -1 - it)) for it in range(100)]
    for _ in range(20):
        writer.produce("t", "v", "other"), writer.flush(20), time.sleep(0.5)
    return unless_work_is_redone(cluster, running, second)


@case
def promotion_expires_the_input_that_was_held(cluster):
    """M6. The source expires the orders, and the standby holds them until it is promoted. In the control they do not expire."""
    running, second = output_lags(cluster)
    if FAULT:
        do(cluster, "topic set t retention.ms=40000")
        assert until(90, lambda: not cluster.read("t"))
    time.sleep(15)
    assert len(second.read("t")) == 100
    return unless_work_is_redone(cluster, running, second)


def transact(cluster, workers, seconds):
    """Each worker begins a transaction as soon as its last has ended."""

    def work(writer, delay):
        time.sleep(delay)
        for turn in itertools.count():
            begin(writer, str(turn), "tu"[turn % 2]), time.sleep(seconds), writer.commit_transaction(30)

    for it in range(workers):
        threading.Thread(target=work, args=(producer(cluster, f"w{it}"), it * seconds / workers), daemon=True).start()


@case
def standby_beside_long_transactions_gets_no_backup(cluster):
    """M4. The standby of a busy source of 0.3.0 is backed up three times. Transactions take 20 s, and in the control 2 s."""
    ours, cluster.shoal = cluster.shoal, LAST_RELEASE
    cluster.grow(1), cluster.create("t"), cluster.create("u")
    cluster.shoal, store = ours, cluster.folder / "backups"
    mirror(addresses(cluster), second := second_cluster(cluster))
    transact(cluster, 6, 20 if FAULT else 2), time.sleep(40)
    for _ in range(3):
        if not (made := second.cli(f"backup --to {store} --keep 1", seconds=70)).returncode:
            return None
    status = second.cli(f"mirror status --from {addresses(cluster)}").returncode
    restored = said(second.cli(f"restore --from {store}"))[-50:]
    return f"three backups fail, though the mirror's status ends with {status}: {said(made)} A restore: {restored}"


@case
def doubt_of_a_deleted_topic_fails_every_backup(cluster):
    """M4. A copy has a hole, its topic is deleted at the source, and the standby catches up. The control keeps the topic."""
    running, second = output_lags(cluster)
    running.kill(), put(cluster, "t", range(100, 103)), cluster.delete_records("t", 103), put(cluster, "t", [103, 104])
    mirror(addresses(cluster), second)
    assert until(30, lambda: any("104" in it for it in second.read("t")))
    FAULT and do(cluster, "topic delete t --yes")
    sh("nft flush ruleset")
    assert until(90, lambda: len(second.read("out")) == 100)
    time.sleep(15)
    made = second.cli(f"backup --to {cluster.folder}/backups", seconds=70)
    status = second.cli(f"mirror status --from {addresses(cluster)}").returncode
    return made.returncode and f"the standby has all, its status ends with {status}, and its backup says: {said(made)}"


@case
def passing_topics_stop_a_standbys_deletions(cluster):
    """N82. A few empty topics a second are made at the source, and each lives for some seconds. The control makes none."""
    cluster.grow(1), cluster.create("t"), put(cluster, "t", range(100))
    mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 100)

    def churn():
        for turn in itertools.count():
            cluster.cli(f"topic create n{turn} --partitions 1"), cluster.cli(f"topic delete n{turn - 20} --yes")
            time.sleep(0.1)

    FAULT and threading.Thread(target=churn, daemon=True).start()
    time.sleep(5), cluster.delete_records("t", 60)
    return not until(90, lambda: len(second.read("t")) == 40) and "the standby still has the deleted records after 90 s"
