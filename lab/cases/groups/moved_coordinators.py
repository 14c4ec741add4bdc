"""A member that waits for its offsets while its coordinator moves."""

import time

from confluent_kafka import Consumer, TopicPartition
from shoal_rig.shell import until
from support.placement import lead
from support.rig import FAULT, case
from support.shares import order
from support.stock_clients import servers
from support.transactions import producer


@case(fails="none of 6 records")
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
