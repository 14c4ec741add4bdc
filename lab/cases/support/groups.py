"""Coordinators and committed offsets."""

import json
import struct
import time
from concurrent.futures import ThreadPoolExecutor
from string import ascii_letters

from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, TopicPartition
from confluent_kafka.admin import AdminClient
from shoal_rig.client import call
from shoal_rig.codec import about, array, compact_string, pack, string
from shoal_rig.shell import until
from support.commands import PASSWORD
from support.placement import stock
from support.requests import insist
from support.rig import ask, connect, frame


def committed_at(broker, group):
    """The error code and the offset."""
    reply = ask(broker, 9, 1, string(group) + about("t", b""))
    offset, _ = reply.partition("q"), reply.string()
    return reply.take("h"), offset


def group_coordinator(cluster, group):
    def look():
        error, broker = ask(list(cluster.running)[0], 10, 0, string(group)).take("hi")
        return error == 0 and committed_at(broker, group)[0] == 0 and broker

    return until(20, look)


def committing(group, offset):
    head = string(group) + struct.pack(">i", -1) + string("") + struct.pack(">q", -1)
    return head + about("t", struct.pack(">q", offset) + string(""))


def commit_at(broker, group, offset):
    """The error code."""
    return ask(broker, 8, 2, committing(group, offset)).partition("h")


def home(cluster, group):
    """The brokers that hold the group's offsets."""
    code = 0
    for letter in group:
        code = 31 * code + ord(letter)
    return json.loads(cluster.cli("topic describe __consumer_offsets --json").stdout)[code % 50]["copies"]


def by_pattern(cluster, **callbacks):
    login = dict(
        security_protocol="SASL_PLAINTEXT", sasl_mechanism="SCRAM-SHA-256", sasl_username="app", sasl_password=PASSWORD
    )
    group = dict(group_id="g", group_protocol="consumer", auto_offset_reset="earliest", max_poll_interval_ms=10_000)
    consumer = Consumer(stock(cluster, **login, **group))
    consumer.subscribe(["^trips.*"], **callbacks)
    return consumer


def polled(seconds, consumer):
    """The topics of the records that come."""
    end, topics = time.monotonic() + seconds, []
    while time.monotonic() < end:
        topics += [it.topic() for it in consumer.consume(100, 0.05) if not it.error()]
    return topics


def group_at(cluster, broker):
    return next(name for name in ascii_letters if group_coordinator(cluster, name) == broker)


def commit_as_outsider(group):
    error, coordinator = ask(1, 10, 0, string(group)).take("hi")
    body = string(group) + pack("i", -1) + string("") + pack("q", -1) + about("t", pack("q", 0) + string(""))
    return not error and ask(coordinator, 8, 2, body).partition("h") == 0


def coordinator_by(asked):
    reply = ask(asked, 10, 1, string("x") + b"\1")
    reply.take("ih"), reply.string()
    return reply.take("i")


def member(settings, topic="t", **more):
    made = Consumer({**settings, "group.id": "g", "auto.offset.reset": "earliest", **more})
    made.subscribe([topic])
    return made


def take(consumer, most, first=15):
    """The offsets that it gets, until it has so many or none has come for a while."""
    offsets = []
    while len(offsets) < most and (it := consumer.poll(5 if offsets else first)) is not None:
        offsets += [] if it.error() else [it.offset()]
    return offsets


def coordinator(cluster, name, kind):
    """Of a group (kind 0) or a transactional id (1)."""

    def look():
        reply = ask(list(cluster.running)[-1], 10, 1, string(name) + pack("b", kind))
        error, _, broker = reply.take("4xh"), reply.string(), reply.take("i")
        return not error and broker in cluster.running and broker

    assert (broker := until(30, look)), "there is no coordinator"
    return broker


def stable_offset(broker, group, topic):
    """In a list, or nothing while the group does not tell it."""
    named = compact_string(group) + b"\2" + compact_string(topic) + b"\2" + pack("i", 0)
    reply = ask(broker, 9, 7, b"\0" + named + b"\0\1\0")
    if reply.take("5xB") == 2:
        offset, error = reply.take(f"{len(topic) + 2}x4xq4xxh")
        return not error and [offset]


def commit_body(offset):
    return (
        string("g")
        + struct.pack(">i", -1)
        + string("")
        + struct.pack(">q", -1)
        + about("t", struct.pack(">q", offset) + string(""))
    )


def committed_offset_at(broker):
    return ask(broker, 9, 1, string("g") + about("t", b"")).partition("q")


def find_coordinator(link, key, kind=0):
    def ask():
        reply = call(link, frame(10, 1, string(key) + pack("b", kind)))
        return reply.take("4xh"), reply.string(), reply.take("i")

    return insist(ask)[2]


def commit_partitions(link, group, partitions, note="", topic="t"):
    entries = array([pack("iq", index, 0) + string(note) for index in partitions])
    request = frame(8, 2, string(group) + pack("i", -1) + string("") + pack("q", -1) + array([string(topic) + entries]))
    return insist(lambda: (call(link, request).partition("h"),))[0]


def with_groups(cluster, groups):
    """One broker, at which each of these groups has committed an offset."""
    cluster.grow(1)
    cluster.create("t")
    find_coordinator(connect(1), "g")

    def fill(first):
        link = connect(1, timeout=30)
        return all(commit_partitions(link, group, [0]) == 0 for group in groups[first::30])

    with ThreadPoolExecutor(30) as pool:
        assert all(pool.map(fill, range(30)))


def commit(settings, offset, topic="t"):
    consumer = Consumer({**settings, "group.id": "g"})
    consumer.commit(offsets=[TopicPartition(topic, 0, offset, "a note")], asynchronous=False)


def committed(settings, topic="t"):
    consumer = Consumer({**settings, "group.id": "g"})
    (found,) = consumer.committed([TopicPartition(topic, 0)], 30)
    return found.offset, found.metadata


def listed_commit(settings):
    """Whoever names the partition might be the group itself, moving ahead of its output."""
    admin = AdminClient(settings)
    (found,) = admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions("g")])["g"].result(30).topic_partitions
    return found.offset, found.metadata


def commit_group(cluster, group, offset):
    def attempt():
        error, broker = ask(next(iter(cluster.running)), 10, 0, string(group)).take("hi")
        body = string(group) + struct.pack(">ihq", -1, 0, -1) + about("t", struct.pack(">qh", offset, 0))
        return not error and ask(broker, 8, 2, body).partition("h") == 0

    return until(30, attempt)


def committed_by_group(cluster, group):
    def attempt():
        error, broker = ask(next(iter(cluster.running)), 10, 0, string(group)).take("hi")
        offset, _, error = (
            (-1, 0, error) if error else ask(broker, 9, 1, string(group) + about("t", b"")).partition("qhh")
        )
        return not error and [offset]

    return until(30, attempt)[0]
