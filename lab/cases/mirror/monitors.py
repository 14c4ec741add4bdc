"""Monitors that read a standby's commits."""

import time

from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, TopicPartition
from confluent_kafka.admin import AdminClient
from shoal_rig.shell import until
from support.commands import addresses, do, put_lines, said
from support.groups import committed, member, take
from support.rig import FAULT, Cluster, case
from support.standbys import mirror
from support.stock_clients import servers
from support.stories import lose_the_site_after_a_deletion, output_lags, unless_all_is_redone_from_the_start
from support.transactions import commit_in_transaction, producer


def listed(settings):
    """Unlike a question for one partition, this does not make the group look moved."""
    admin = AdminClient(settings)
    group = admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions("g")])["g"].result()
    return [it.offset for it in group.topic_partitions]


@case(ci=True)
def monitor_hides_a_moved_transactional_group(cluster):
    """M6. A program that keeps its own position moves while its invoices lag, and commits in a transaction. Before that, a
    monitor asks for its partition's commit while the mirror is away. The control has no monitor."""
    running, second = output_lags(cluster, listed)
    put_lines(cluster, "t", [100])
    assert until(20, lambda: len(second.read("t")) == 101)
    running.kill(), cluster.end(1, 2, 3, 4)
    assert not FAULT or committed(servers(second))[0] == 0
    commit_in_transaction(second, Consumer({**servers(second), "group.id": "g"}), 101)
    done = second.cli("mirror promote --force --yes")
    found = committed(servers(second))[0]
    return found > 0 and f"the standby has no invoice, and the group goes on at {found}: {said(done)}"


@case(fails=r"began at \[0\], and the promotion is refused: .*stop them for a moment")
def monitor_makes_a_promotion_refuse(cluster: Cluster) -> str | set[int]:
    """M6. `safe-commit-falls-behind-the-start`, but a monitor has named the group's partition at the standby."""
    return unless_all_is_redone_from_the_start(cluster, is_start_forced=False, look=committed)


@case(fails=r"began at \[10\], and the promotion is refused: .*stop them for a moment")
def monitor_makes_a_promotion_refuse_at_a_risen_start(cluster: Cluster) -> str | set[int]:
    """The same for `safe-commit-falls-behind-a-start-that-had-to-rise`."""
    return unless_all_is_redone_from_the_start(cluster, is_start_forced=True, look=committed)


def unless_a_stopped_group_redoes_all(cluster: Cluster, is_start_forced: bool) -> str | set[int]:
    second = lose_the_site_after_a_deletion(cluster, is_start_forced, committed)
    stock, promote = {"auto.offset.reset": "latest"}, "mirror promote --force --yes"
    redone = take(moved := member(servers(second), **stock), 90)
    if FAULT:
        refused = second.cli(promote)
        assert refused.returncode and "stop them for a moment" in refused.stderr, said(refused)
        moved.close()
        do(second, promote)
        moved = member(servers(second), **stock)
    put_lines(second, "t", [100])
    redone += take(moved, 101)
    return set(range(10, 101)) - set(redone) and f"90 orders have no invoice, and the group reads only {redone}"


@case(ci=True)
def monitored_commit_falls_behind_the_start(cluster: Cluster) -> str | set[int]:
    """M6. The story of `monitor-makes-a-promotion-refuse`, in which the operator stops the group as told. No work is skipped."""
    return unless_a_stopped_group_redoes_all(cluster, is_start_forced=False)


@case(ci=True)
def monitored_commit_falls_behind_a_start_that_had_to_rise(cluster: Cluster) -> str | set[int]:
    """As above, but the standby's start cannot wait for the safe commit."""
    return unless_a_stopped_group_redoes_all(cluster, is_start_forced=True)


@case(fails="the group has done 60 orders, and goes on at 0")
def monitor_rewinds_a_transactional_member(cluster):
    """M6. A member fails over, begins at its safe commit, and does 60 orders in a transaction. A monitor asks for the commit
    before that transaction. The control has no monitor."""
    running, second = output_lags(cluster)
    running.kill(), cluster.end(1, 2, 3, 4)
    assert take(worker := member(servers(second), **{"enable.auto.commit": False}), 60, 40) == list(range(60))
    FAULT and committed(servers(second))
    (writer := producer(second, "worker")).begin_transaction()
    writer.send_offsets_to_transaction([TopicPartition("t", 0, 60)], worker.consumer_group_metadata(), 20)
    writer.commit_transaction(20), worker.close(), time.sleep(1)
    done = second.cli("mirror promote --force --yes")
    found = committed(servers(second))[0]
    return found != 60 and f"the group has done 60 orders, and goes on at {found}: {said(done)}"


@case
def monitor_makes_a_moved_group_skip_work(cluster):
    """M6. A group moves while its invoices lag. The mirror restarts, and a monitor lists the commits meanwhile. The control has none."""
    running, second = output_lags(cluster)
    put_lines(cluster, "t", [100])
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
