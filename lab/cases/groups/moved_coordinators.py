"""A member that waits for its offsets while its coordinator moves."""

import time

from confluent_kafka import Consumer, TopicPartition
from shoal_rig.shell import until
from support.placement import lead
from support.rig import FAULT, case
from support.shares import order
from support.stock_clients import servers
from support.transactions import producer


@case
def moved_coordinator_strands_librdkafka(cluster):
    """A librdkafka member waits for its predecessor's transaction, and the group's coordinator moves. In the control it stays."""
    cluster.grow(3), cluster.create("t"), order(cluster, ["job"] * 10)
    # Its offsets are in partition 0, of 50 and of 6.
    settings = {**servers(cluster), "group.id": "gk", "enable.auto.commit": False}
    former, writer = Consumer(settings), producer(cluster, "x")
    former.commit(offsets=[TopicPartition("t", 0, 4)], asynchronous=False)
    time.sleep(8), writer.begin_transaction()
    writer.send_offsets_to_transaction([TopicPartition("t", 0, 9)], former.consumer_group_metadata(), 20)
    member, given = Consumer({**settings, "heartbeat.interval.ms": 10000}), []
    member.subscribe(["t"])
    assert until(60, lambda: not member.poll(0.2) and member.assignment()), "the member did not join"
    if FAULT:
        leader, replicas = cluster.layout("__consumer_offsets")
        lead(cluster, sorted(replicas, key=lambda it: it == leader), "__consumer_offsets")
    time.sleep(4), writer.abort_transaction(30)
    until(60, lambda: given.extend(member.consume(10, 0.5)) or sum(not it.error() for it in given) == 6)
    if not any(not it.error() for it in given):
        told = [it.error().name() for it in given]
        return f"a minute after the abort the member has {len(member.assignment())} partition and none of 6 records; it was told {told}"


@case
def waiting_librdkafka_forgets_its_commit(cluster):
    """A librdkafka consumer waits for a transaction's offsets, and is given another partition. The control's has both at once."""
    cluster.grow(1), cluster.create("t", "--partitions 2 --copies 1"), order(cluster, ["job"] * 10)
    settings = {**servers(cluster), "group.id": "g", "enable.auto.commit": False}
    former, writer = Consumer(settings), producer(cluster, "x")
    former.commit(offsets=[TopicPartition("t", 0, 4)], asynchronous=False), writer.begin_transaction()
    writer.send_offsets_to_transaction([TopicPartition("t", 0, 9)], former.consumer_group_metadata(), 20)
    reader, given, partitions = Consumer(settings), [], [TopicPartition("t", 0), TopicPartition("t", 1)]
    for some in [partitions[:1], partitions[1:]] if FAULT else [partitions]:
        reader.incremental_assign(some), given.extend(reader.consume(10, 4))
    writer.abort_transaction(30), order(cluster, ["later"])
    until(30, lambda: given.extend(reader.consume(10, 0.5)) or any(it.value() == b"later" for it in given))
    offsets = [it.offset() for it in given if not it.error()]
    return offsets != list(range(4, 11)) and f"its group has committed 4, and it reads {offsets}"
