"""Transactional producers."""

import itertools
import random
import threading
import time
from contextlib import contextmanager

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaException, Producer, TopicPartition
from shoal_rig import client
from shoal_rig.codec import TRANSACTIONAL, about, batch_of, blob, compact_string, pack, string, unsigned
from shoal_rig.shell import until
from support.commands import PASSWORD
from support.groups import coordinator
from support.placement import lay_out
from support.requests import COORDINATOR_ERRORS
from support.rig import FAULT, ask, connect, frame, host
from support.stock_clients import servers


def producer(cluster, name, **settings):
    made = Producer({**servers(cluster), "transactional.id": name, **settings})
    made.init_transactions(20)
    return made


def begin(writer, value, *topics):
    writer.begin_transaction()
    for topic in topics:
        writer.produce(topic, value, value, partition=0)
    assert writer.flush(20) == 0


@contextmanager
def transacting(cluster, topics):
    """Three producers commit and abort. Gives the values whose commits were acknowledged."""
    over, committed = threading.Event(), []

    def work(name):
        writer = producer(cluster, name)
        for number in itertools.takewhile(lambda _: not over.wait(0.02), itertools.count()):
            try:
                begin(writer, value := f"{name}.{number}.{'commit' if number % 3 else 'abort'}", *topics)
                (writer.commit_transaction if number % 3 else writer.abort_transaction)(30)
                committed.extend([value] * bool(number % 3))
            except KafkaException:
                writer = producer(cluster, name)

    threads = [threading.Thread(target=work, args=[name]) for name in "abc"]
    for thread in threads:
        thread.start()
    try:
        yield committed
    finally:
        over.set()
        for thread in threads:
            thread.join()


def commits(producer):
    try:
        return producer.commit_transaction(30) or True
    except KafkaException:
        return False


class Implicit:
    """The implicit flow by hand. It stays in its first epoch."""

    def __init__(self, cluster, name):
        self.cluster, self.name = cluster, name
        error, *self.producer = self.ask(22, 0, string(name) + pack("i", 60_000), "4xhqh")
        assert error == 0

    def ask(self, api, version, body, layout):
        def once():
            told = ask(coordinator(self.cluster, self.name, 1), api, version, body).take(layout)
            return told[0] not in COORDINATOR_ERRORS and told

        return until(30, once)

    def write(self, topic, value):
        records = batch_of([(None, value)], producer=(*self.producer, 0), attributes=TRANSACTIONAL)
        named = b"\2" + compact_string(topic) + b"\2" + pack("i", 0) + unsigned(len(records) + 1) + records + bytes(3)
        reply = ask(self.cluster.leader(topic), 0, 12, b"\0" + compact_string(self.name) + pack("hi", -1, 5000) + named)
        return reply.take(f"{len(topic) + 4}x4xh")

    def end(self, commits):
        return self.ask(26, 5, b"\0" + compact_string(self.name) + pack("qh?x", *self.producer, commits), "5xhqh")[0]


def transactional(cluster):
    cluster.grow(3), lay_out(cluster, "t", [1, 2, 3])
    producer = Producer({"bootstrap.servers": host(2), "transactional.id": "x", "log_level": 0})
    producer.init_transactions(60)
    return producer


def commit_in_transaction(cluster, consumer, offset):
    (writer := producer(cluster, "worker")).begin_transaction()
    writer.send_offsets_to_transaction([TopicPartition("t", 0, offset)], consumer.consumer_group_metadata(), 20)
    writer.commit_transaction(20), consumer.close(), time.sleep(1)


def aborted_then_committed(cluster):
    writer = producer(cluster, "a")
    if FAULT:
        begin(writer, "aborted", "t"), writer.abort_transaction(20)
    begin(writer, "committed", "t"), writer.commit_transaction(20), time.sleep(1)
    assert cluster.read("t") == ["committed"]


def transact(settings, name, topic, stop):
    """Each record tells its transaction, and how many records that has."""
    writer = Producer({**settings, "transactional.id": name, "linger.ms": 0, "retry.backoff.ms": 1})
    writer.init_transactions(60), writer.list_topics(topic, 20)
    for number in range(10**9):
        partitions, commits = random.sample(range(6), random.randint(1, 5)), number % 7 > 0
        writer.begin_transaction()
        [writer.produce(topic, f"{name} {number} {len(partitions) * commits}", partition=it) for it in partitions]
        writer.flush(30)
        writer.commit_transaction(30) if commits else writer.abort_transaction(30)
        if stop.is_set():
            return


def backlog(cluster):
    """More transactions in t and u than a mirror writes one by one."""
    writer = producer(cluster, "a", **{"linger.ms": 0, "retry.backoff.ms": 1})
    for number in range(1200):
        begin(writer, str(number), "t", "u"), writer.commit_transaction(20)
    return writer


def committed_values(cluster, topic, **settings):
    """To the end that a `read_committed` consumer is told, with its errors among them."""
    usual = {
        "group.id": "reader",
        "enable.partition.eof": True,
        "auto.offset.reset": "earliest",
        "enable.auto.commit": False,
    }
    consumer, values = Consumer({**servers(cluster), **usual, **settings}), []
    consumer.assign([TopicPartition(topic, 0, OFFSET_BEGINNING)])
    while (message := consumer.poll(10)) is not None and not (
        message.error() and message.error().name() == "_PARTITION_EOF"
    ):
        values.append(message.error().name() if message.error() else message.value().decode())
    return values


def unless_read(cluster, topic, due):
    if not until(20, lambda: committed_values(cluster, topic) == due):
        return f"{topic} reads {committed_values(cluster, topic)[:20]}, and not {due[:20]}"


class ByHand:
    """The old flow, at a cluster of one."""

    def __init__(self, name, user=None):
        self.name, self.user, self.sequence, self.has_aborted = name, user, 0, False
        self.link = self.connect()
        until(20, lambda: self.call(10, 1, string(name) + b"\1").take("ih")[1] == 0)
        self.producer = until(
            20, lambda: (it := self.call(22, 0, string(name) + pack("i", 60_000)).take("4xhqh"))[0] == 0 and it[1:]
        )

    def connect(self):
        client.call(link := connect(1), frame(18, 0, b""))
        return client.login(link, self.user, PASSWORD) if self.user else link

    def call(self, api, version, body):
        return client.call(self.link, frame(api, version, body))

    def add(self):
        reply = self.call(24, 0, string(self.name) + pack("qh", *self.producer) + about("t", b""))
        return reply.take("i") or reply.partition("h")

    def write(self, value, attributes=TRANSACTIONAL, key=None):
        records = batch_of([(key, value)], producer=(*self.producer, self.sequence), attributes=attributes)
        request = string(self.name) + pack("hi", -1, 5000) + about("t", blob(records))
        if (error := self.call(0, 3, request).partition("h")) == 19 and self.has_aborted:  # It must come twice.
            error = self.call(0, 3, request).partition("h")
        self.sequence += not error
        self.has_aborted &= bool(error)
        return error

    def end(self, commit):
        self.has_aborted |= not commit
        return self.call(26, 0, string(self.name) + pack("qh?", *self.producer, commit)).take("4xh")
