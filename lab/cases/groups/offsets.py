"""Committed offsets."""

import time
from collections import Counter

from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, KafkaException, TopicPartition
from confluent_kafka.admin import AdminClient
from shoal_rig.codec import batch, string
from shoal_rig.shell import until
from support.commands import copies
from support.groups import commit_at, commit_group, committed_at, committed_by_group, group_at, group_coordinator
from support.placement import made_anew, three_on_a_segment
from support.requests import once, voters
from support.rig import FAULT, ask, case, host, hundred_records


def rewind(admin, offset):
    """The error that the application gets, if any."""
    try:
        asked = ConsumerGroupTopicPartitions("g", [TopicPartition("t", 0, offset)])
        return admin.alter_consumer_group_offsets([asked])["g"].result().topic_partitions[0].error
    except KafkaException as error:
        return error


def consume_and_commit(settings, subscribes):
    consumer = Consumer({**settings, "group.id": "g", "auto.offset.reset": "earliest"})
    consumer.subscribe(["t"]) if subscribes else consumer.assign([TopicPartition("t", 0)])
    assert len(consumer.consume(100, 30)) == 100
    consumer.close()


@case
def reset_refused_in_a_well_cluster(cluster):
    """No fault. An AdminClient is kept open, a consumer reads by assign() and closes, and the admin rewinds its group."""
    cluster.grow(1), cluster.create("t")
    assert cluster.write("t", batch(b"k", b"v", 100))
    settings = {"bootstrap.servers": f"{host(1)}:9092"}
    admin = AdminClient(settings if FAULT else {**settings, "client.id": "another"})
    assert until(20, lambda: not rewind(admin, 0))
    for _ in range(5):
        consume_and_commit(settings, subscribes=False)
        if error := rewind(admin, 0):
            began, again = time.monotonic(), rewind(admin, 0)
            return f"the reset failed: {error}; tried again at once, it took {time.monotonic() - began:.0f} s and gave {again}"


@case
def reset_refused_after_a_restart(cluster):
    """The coordinator is stopped cleanly. Long after, an AdminClient that was open all along rewinds the group."""
    cluster.grow(3), cluster.create("t", "--partitions 3")
    assert cluster.write("t", batch(b"k", b"v", 100))
    settings = {"bootstrap.servers": ",".join(f"{host(it)}:9092" for it in (1, 2, 3))}
    consume_and_commit(settings, subscribes=True)
    admin = AdminClient({**settings, "client.id": "another"})
    admin.list_consumer_groups().result()
    FAULT and cluster.stop(ask(1, 10, 0, string("g")).take("hi")[1])
    time.sleep(15)
    error = rewind(admin, 0)
    return error and f"the reset failed: {error}"


@case
def commit_to_old_topic(cluster):
    """A coordinator's metadata is a second late. In that second a topic is created anew, and a group commits an offset in it."""
    controller, stale, third = three_on_a_segment(cluster)
    cluster.create("t")
    group = group_at(cluster, stale)
    made_anew(cluster, controller, stale, third)
    error = once(lambda: commit_at(stale, group, 100))
    cluster.mend(), time.sleep(5)
    now = committed_at(group_coordinator(cluster, group), group)[1]
    return (
        error == 0 and now != 100 and f"the commit of offset 100 was acknowledged, and the group's offset is now {now}"
    )


@case(ci=True)
def offset_of_old_topic(cluster):
    """A group has committed offset 60. The topic is created anew while its coordinator's metadata is a second late."""
    controller, stale, third = three_on_a_segment(cluster)
    cluster.create("t")
    group = group_at(cluster, stale)
    assert commit_at(stale, group, 60) == 0
    made_anew(cluster, controller, stale, third)
    error, offset = once(lambda: committed_at(stale, group)) or (-1, -1)
    return (
        error == 0
        and offset >= 0
        and f"the group is told to start the new topic at offset {offset}, and so skips that many"
    )


@case
def offsets_expire_when_told(cluster):
    """P57. Offsets are kept for a minute. One group has no member, and the other's member stays for 80 s."""
    hundred_records(cluster)
    assert cluster.cli("settings set offsets.retention.minutes=1").returncode == 0
    member = Consumer(
        {"bootstrap.servers": host(1), "group.id": "staying", "enable.auto.commit": False, "log_level": 0}
    )
    member.subscribe(["t"])
    assert until(30, lambda: (member.poll(0.1), member.assignment())[1])
    member.commit(offsets=[TopicPartition("t", 0, 7)], asynchronous=False)
    assert commit_group(cluster, "empty", 7)
    seen = []
    for seconds in (45, 35):
        (
            until(seconds, lambda: member.poll(0.1) and None),
            seen.append([committed_by_group(cluster, group) for group in ("empty", "staying")]),
        )
    member.close(), time.sleep(45)
    if seen[0] != [7, 7] or seen[1][1] != 7 or committed_by_group(cluster, "staying") != 7:
        return f"an offset went early: {seen}, and 45 s after the member left {committed_by_group(cluster, 'staying')}"
    return (
        not until(130, lambda: committed_by_group(cluster, "empty") == committed_by_group(cluster, "staying") == -1)
        and "the offsets did not expire"
    )


@case
def offsets_gain_copies(cluster):
    """P58. A group commits on a cluster of one, which grows to three and then loses the first."""
    cluster.grow(1), cluster.create("t")
    assert commit_group(cluster, "g", 7)
    cluster.grow(3)
    if not until(90, lambda: {len(it) for it in copies(cluster, "__consumer_offsets")} == {3} and cluster.healthy(1)):
        return f"its partitions have {Counter(map(len, copies(cluster, '__consumer_offsets')))} copies"
    if any(
        cluster.cli(words).returncode == 0
        for words in ("topic set __consumer_offsets cleanup.policy=delete", "topic delete __consumer_offsets --yes")
    ):
        return "the topic was changed or deleted"
    assert until(20, lambda: len(voters(cluster, 3)) == 3)
    time.sleep(2), cluster.end(1)
    return committed_by_group(cluster, "g") != 7 and "the offset is gone"
