"""Inquests after `__transaction_state` was forced."""

import signal
import time
from contextlib import closing, suppress

from confluent_kafka import Consumer, KafkaException, TopicPartition
from shoal_rig.codec import batch, compact_string, pack
from shoal_rig.shell import until
from support.commands import do
from support.placement import place
from support.rig import FAULT, ask, case
from support.stock_clients import servers
from support.transactions import begin, committed_values, producer, unless_read


def cast(cluster):
    """The producer, the coordinator's two good copies, the one that will be stale, and two other brokers."""
    cluster.grow(5), time.sleep(3), cluster.grow(8)
    writer = producer(cluster, "a", **{"transaction.timeout.ms": 10000})
    states = writer.list_topics("__transaction_state", 20).topics["__transaction_state"].partitions
    home, name = ord("a") % len(states), "__transaction_state"
    ask(1, 45, 0, pack("bib", 0, 5000, 2) + compact_string(name) + pack("bib3i", 2, home, 4, 6, 7, 5) + bytes(3))
    assert until(40, lambda: writer.list_topics(name, 20).topics[name].partitions[home].replicas == [6, 7, 5])
    assert cluster.healthy()
    return writer, [6, 7], 5, 4, 3


def force(cluster, knowing, stale, away, meanwhile=lambda: None):
    cluster.end(*knowing, how=signal.SIGTERM), cluster.start(stale), cluster.start(away)
    assert until(60, lambda: cluster.leader("lone") == away), "it does not return"
    time.sleep(3), meanwhile(), time.sleep(2), do(cluster, "force-leader __transaction_state --yes")
    assert until(60, lambda: cluster.write("lone", batch(b"k", b"later")))


def position(cluster):
    for _ in range(30):
        with suppress(KafkaException), closing(Consumer({**servers(cluster), "group.id": "g"})) as reader:
            return reader.committed([TopicPartition("t", 0)], 5)[0].offset
        time.sleep(0.5)
    raise AssertionError("the group has no coordinator")


def lone_after_the_inquest(cluster, committed="all"):
    """An operator who is asked gives the right answer."""
    if not until(20, lambda: "later" in committed_values(cluster, "lone")):
        do(cluster, f"transaction resolve a commit --in {committed}")
        assert until(20, lambda: "later" in committed_values(cluster, "lone"))
    return committed_values(cluster, "lone")


@case
def later_time_out_makes_an_inquest_abort_a_commit(cluster, deletes=False):
    """X5. librdkafka commits x to t and lone, whose broker is away. Its next transaction, in u, times out. The coordinator's log is
    forced while t has no leader. In the control the producer aborts that next transaction itself."""
    writer, knowing, stale, away, other = cast(cluster)
    place(cluster, "t", [8]), place(cluster, "u", [other]), place(cluster, "lone", [away])
    cluster.stop(stale), time.sleep(1)
    begin(writer, "x", "t", "lone"), cluster.stop(away), writer.commit_transaction(30)
    assert not unless_read(cluster, "t", ["x"])
    begin(writer, "y", "u"), FAULT or writer.abort_transaction(20)
    assert cluster.write("u", batch(b"k", b"later")) and not unless_read(cluster, "u", ["later"])
    deletes and cluster.delete_records("t", 2)
    force(cluster, knowing, stale, away, lambda: deletes or cluster.stop(8))
    [cluster.start(it) for it in knowing]
    lone = lone_after_the_inquest(cluster)
    deletes or cluster.start(8)
    assert deletes or not unless_read(cluster, "t", ["x"])
    return "x" not in lone and f"x was committed and read in t, but the inquest aborted it in lone unasked: {lone}"


@case
def later_time_out_makes_an_inquest_pass_over_a_deleted_marker(cluster):
    """X5. The same, but t has a leader, and has deleted the marker with its records."""
    return later_time_out_makes_an_inquest_abort_a_commit(cluster, deletes=True)


@case
def inquest_forgets_a_group_after_two_idle_seconds(cluster):
    """X5. A producer that has used its group before idles for 4 s. Then it commits output to lone, whose broker is away, and its
    input's offset. In the control it does not idle."""
    writer, knowing, stale, away, other = cast(cluster)
    place(cluster, "t", [other]), place(cluster, "lone", [away])
    reader = Consumer({**servers(cluster), "group.id": "g"})
    position(cluster)

    def work(value, offset):
        begin(writer, value, "lone")
        writer.send_offsets_to_transaction([TopicPartition("t", 0, offset)], reader.consumer_group_metadata(), 20)

    work("first", 1), writer.commit_transaction(20), time.sleep(4 if FAULT else 0.1)
    cluster.stop(stale), time.sleep(1)
    work("x", 2), cluster.stop(away), writer.commit_transaction(30)
    assert until(20, lambda: position(cluster) == 2)
    force(cluster, knowing, stale, away)
    [cluster.start(it) for it in knowing]
    lone, offset = lone_after_the_inquest(cluster), position(cluster)
    return "x" not in lone and f"the input's offset is {offset}, but the inquest aborted its output unasked: {lone}"


@case
def one_choice_decides_two_transactions(cluster):
    """X5. x is committed to t and lone, whose broker is away. y is open in u, and never committed. In the control there is no y."""
    writer, knowing, stale, away, other = cast(cluster)
    place(cluster, "t", [other]), place(cluster, "u", [other]), place(cluster, "lone", [away])
    cluster.stop(stale), time.sleep(1)
    begin(writer, "x", "t", "lone"), cluster.stop(away), writer.commit_transaction(30)
    assert not unless_read(cluster, "t", ["x"])
    FAULT and begin(writer, "y", "u")
    force(cluster, knowing, stale, away)
    [cluster.start(it) for it in knowing]
    time.sleep(10)
    if FAULT and cluster.cli("transaction resolve a commit").returncode == 0:
        return "one word decides both"
    lone, u = lone_after_the_inquest(cluster, "lone-0"), (time.sleep(1), committed_values(cluster, "u"))[1]
    return "y" in u and f"the resolve that completes x ({lone}) also commits y, which nobody committed"


@case
def resolve_commits_records_and_aborts_offsets(cluster):
    """X5. A busy pipeline of librdkafka has output and its input's offset in an open transaction. The coordinator's log is forced,
    and the operator chooses `commit`. In the control the stale copy knows that this transaction has begun."""
    writer, knowing, stale, away, other = cast(cluster)
    place(cluster, "t", [other]), place(cluster, "lone", [away])
    reader = Consumer({**servers(cluster), "group.id": "g"})
    position(cluster)

    def work(value, offset):
        begin(writer, value, "lone")
        writer.send_offsets_to_transaction([TopicPartition("t", 0, offset)], reader.consumer_group_metadata(), 20)

    work("first", 1), writer.commit_transaction(20), time.sleep(0.1)
    FAULT and cluster.stop(stale)
    work("x", 2)
    FAULT or cluster.stop(stale)
    cluster.stop(away), force(cluster, knowing, stale, away)
    [cluster.start(it) for it in knowing]
    time.sleep(10)
    lone, offset = lone_after_the_inquest(cluster), position(cluster)
    return ("x" in lone) != (offset == 2) and f"the output is {lone}, and the input's offset is {offset}"
