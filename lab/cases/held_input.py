"""Input that a standby holds for a group, and tiers that a replica meets late."""

import os
import time

from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, TopicPartition
from confluent_kafka.admin import AdminClient
from copies import second_cluster
from copying import member, put, said, take
from doors import do
from mirrors import addresses, commit, committed
from old_data import EARLIEST, offset_at
from operators_tools import output_lags
from rig import FAULT, case
from shoal_rig.shell import until
from tiers import TIERED, await_cold, fill, with_store
from transactions import move, producer, servers


@case
def promotion_trims_a_held_tiered_input(cluster):
    """M6. A group has 100 orders left at a forced promotion. They move to the store, and are more than `retention.bytes`.
    They may go only once as much has been written behind them. In the control the topic is not tiered."""
    cluster.grow(1), cluster.create("t"), fill(cluster, 0, 100), commit(servers(cluster), 0)
    (store := cluster.folder / "store").mkdir()
    os.environ["SHOAL_OBJECT_STORE"] = str(store)
    do(second := second_cluster(cluster), f"mirror --once --from {addresses(cluster)}"), cluster.end(1)
    do(second, f"topic set t retention.bytes=10000 {TIERED if FAULT else 'segment.bytes=4000'}")
    do(second, "mirror promote --force --yes")
    for end in 110, 120:
        fill(second, end - 10, 10), FAULT and await_cold(second, end)
    time.sleep(4)
    if (left := len(second.read("t"))) < 120:
        return f"the group had 120 records to read, and {left} are left"
    for end in 170, 220, 270:
        fill(second, end - 50, 50), FAULT and await_cold(second, end)
    is_trimmed = until(20, lambda: 30 <= len(second.read("t")) <= 110)
    return FAULT and not is_trimmed and f"the limit is about 37 records, and {len(second.read('t'))} stay"


def listed(settings):
    """Unlike a question for one partition, this does not make the group look moved."""
    admin = AdminClient(settings)
    group = admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions("g")])["g"].result()
    return [it.offset for it in group.topic_partitions]


def commit_in_transaction(cluster, consumer, offset):
    (writer := producer(cluster, "worker")).begin_transaction()
    writer.send_offsets_to_transaction([TopicPartition("t", 0, offset)], consumer.consumer_group_metadata(), 20)
    writer.commit_transaction(20), consumer.close(), time.sleep(1)


@case
def monitor_hides_a_moved_transactional_group(cluster):
    """M6. A program that keeps its own position moves while its invoices lag, and commits in a transaction. Before that, a
    monitor asks for its partition's commit while the mirror is away. The control has no monitor."""
    running, second = output_lags(cluster, listed)
    put(cluster, "t", [100])
    assert until(20, lambda: len(second.read("t")) == 101)
    running.kill(), cluster.end(1, 2, 3, 4)
    assert not FAULT or committed(servers(second))[0] == 0
    commit_in_transaction(second, Consumer({**servers(second), "group.id": "g"}), 101)
    done = second.cli("mirror promote --force --yes")
    found = committed(servers(second))[0]
    return found > 0 and f"the standby has no invoice, and the group goes on at {found}: {said(done)}"


@case
def transactional_member_that_began_at_its_safe_commit_stays(cluster):
    """M6. A member fails over before the promotion, and does 60 orders again in a transaction. In the control it is of the
    classic protocol."""
    running, second = output_lags(cluster)
    running.kill(), cluster.end(1, 2, 3, 4)
    settings = {"enable.auto.commit": False, "group.protocol": "consumer" if FAULT else "classic"}
    assert take(worker := member(servers(second), **settings), 60, 40) == list(range(60))
    commit_in_transaction(second, worker, 60), do(second, "mirror promote --force --yes")
    return (found := committed(servers(second))[0]) != 60 and f"the group has done 60 orders, and goes on at {found}"


@case
def late_replica_of_a_newly_tiered_topic_needs_the_store(cluster):
    """A topic that has deleted records is tiered while the store is away, and moves to a new leader. In the control the store stays."""
    store = with_store(cluster, 4, settings="")
    fill(cluster, 0, 20), cluster.delete_records("t", 10), time.sleep(3)
    FAULT and store.rename(cluster.folder / "away")
    do(cluster, f"topic set t {TIERED}"), time.sleep(3), move(cluster, "t", [4, 2, 3])
    assert until(30, lambda: cluster.leader("t") == 4)
    is_told = until(15, lambda: offset_at(cluster, EARLIEST) == (0, 10))
    return not is_told and f"the start is 10, and its error and offset are {offset_at(cluster, EARLIEST)}"
