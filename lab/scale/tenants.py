"""The applications of a long run, on librdkafka. Each checks what it reads, and a failed write or check ends the
program with status 1. Otherwise it runs until its input is closed."""

import itertools
import os
import random
import sys
import threading
import time
import traceback
from collections import Counter
from contextlib import closing, contextmanager
from pathlib import Path
from time import monotonic

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "target/python-client"))
from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaError, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic

CLIENT = {"bootstrap.servers": sys.argv[1], "log_level": 2}
PARTITIONS, PATIENCE_S, VISITORS = 12, 120, 3
# Retention and compaction reach their steady state within minutes.
SEGMENTS = {"segment.bytes": 1 << 20, "segment.ms": 30_000}
TOPICS = {
    "by-age": SEGMENTS | {"retention.ms": 180_000},
    "by-size": SEGMENTS | {"retention.bytes": 4 << 20},
    "table": SEGMENTS | {"cleanup.policy": "compact", "delete.retention.ms": 60_000},
}
STREAMS = ["by-age", "by-size"]
PROTOCOLS = ["classic", "consumer"]

admin = AdminClient(CLIENT)
over, done = threading.Event(), Counter()


def patiently(what):
    deadline = monotonic() + PATIENCE_S
    while monotonic() < deadline:
        yield
    raise TimeoutError(f"{what} took over {PATIENCE_S} s")


def administer(what, request, already):
    """A request that timed out may have got through, so the next try may be told `already`."""
    for _ in patiently(what):
        try:
            return [answer.result() for answer in request().values()]
        except KafkaException as error:
            if error.args[0].code() == already:
                return
            time.sleep(0.2)


def create(topic, settings):
    new = NewTopic(topic, PARTITIONS, 3, config={name: str(value) for name, value in settings.items()})
    administer(f"creating {topic}", lambda: admin.create_topics([new], request_timeout=5), KafkaError.TOPIC_ALREADY_EXISTS)


def delete(topic):
    administer(f"deleting {topic}", lambda: admin.delete_topics([topic], request_timeout=5), KafkaError.UNKNOWN_TOPIC_OR_PART)


def place(record):
    return record.topic(), record.partition(), record.offset()


@contextmanager
def producer(acknowledged=lambda record: None):
    """A new idempotent producer. All that it was given is acknowledged when the block ends."""
    client = Producer(CLIENT | {"enable.idempotence": True, "delivery.timeout.ms": PATIENCE_S * 1000})

    def answered(error, record):
        assert error is None, f"a write to {record.topic()} failed: {error}"
        acknowledged(record)

    def write(topic, key, value):
        client.produce(topic, value, key, on_delivery=answered)
        client.poll(0)

    yield write
    client.flush()
    done["producers"] += 1


def consumer(group, protocol="classic", **settings):
    common = {"group.id": group, "group.protocol": protocol, "auto.offset.reset": "earliest", "fetch.wait.max.ms": 100}
    return closing(Consumer(CLIENT | common | settings))


def records(client):
    return [record for record in client.consume(1000, 0.1) if not record.error()]


class History:
    """Of the streams: a record is acknowledged and read at the same offset, and is then forgotten."""

    def __init__(self):
        self.lock, self.unmatched, self.due = threading.Lock(), {}, Counter()

    def acknowledged(self, record):
        with self.lock:
            self.match("acknowledged", record)

    def read(self, record):
        """A member may read again what its predecessor did not commit, but it may not skip anything."""
        with self.lock:
            log = place(record)[:2]
            assert record.offset() <= self.due[log], f"{place(record)} was read when {self.due[log]} was due"
            if record.offset() == self.due[log]:
                self.due[log] += 1
                self.match("read", record)

    def match(self, how, record):
        if other := self.unmatched.pop(place(record), None):
            assert other[0] != how, f"{place(record)} was acknowledged twice"
            assert other[1] == record.value(), f"{place(record)} was read with another value than was acknowledged"
            done["records of streams"] += 1
        else:
            self.unmatched[place(record)] = how, record.value(), monotonic()

    def is_settled(self):
        with self.lock:
            for where, (how, _, when) in itertools.islice(self.unmatched.items(), 1):
                assert monotonic() < when + PATIENCE_S, f"{where} was only {how}"
            return not self.unmatched


history = History()


def write_streams(write, count):
    for _ in range(count):
        write(random.choice(STREAMS), random.randbytes(4), random.randbytes(random.randint(100, 400)))


def steady_writer():
    """One producer for the whole run."""
    with producer(history.acknowledged) as write:
        while not over.wait(0.02):
            write_streams(write, 10)


def member(until):
    """One place in a group that lasts for the whole run. Its holder is replaced about twice a minute."""
    while not until.is_set():
        with consumer("steady", "consumer") as client:
            client.subscribe(STREAMS)
            leaves = monotonic() + random.uniform(10, 50)
            while monotonic() < leaves and not until.is_set():
                for record in records(client):
                    history.read(record)
                history.is_settled()
        done["members"] += 1


def visitor(name):
    """Makes a topic, fills it, reads it in a new group, and deletes it. The group is left to expire."""
    for visit in itertools.takewhile(lambda _: not over.is_set(), itertools.count()):
        topic, written, read = f"{name}-{visit}", {}, {}
        create(topic, {})
        with producer(lambda record: written.update({place(record): record.value()})) as write:
            for key in range(300):
                write(topic, str(key), random.randbytes(1000))
        with producer(history.acknowledged) as write:
            write_streams(write, 100)
        with consumer(topic, PROTOCOLS[visit % 2]) as client:
            client.subscribe([topic])
            for _ in itertools.takewhile(lambda _: len(read) < len(written), patiently(f"reading {topic}")):
                read |= {place(record): record.value() for record in records(client)}
        assert read == written, f"{topic} does not hold what was acknowledged"
        delete(topic)
        done["topics and groups"] += 1
        over.wait(0.5)


def bookkeeper():
    """Keeps a table whose keys come and go, and reads all of it back from its compacted topic after each change."""
    table, keys = {}, 2000
    for first in itertools.takewhile(lambda _: not over.wait(3), itertools.count(step=100)):
        changes = {b"%d" % key: None for key in range(max(first - 100, 0), first)}
        changes |= {b"%d" % key: random.randbytes(200) for key in random.sample(range(first, first + keys), keys // 2)}
        with producer() as write:
            for key, value in changes.items():
                write("table", key, value)
        table = without_tombstones(table | changes)
        assert read_table() == table, "the compacted topic does not hold each key's last value"
        done["readings of the table"] += 1


def read_table():
    table, unfinished = {}, set(range(PARTITIONS))
    with consumer("none", **{"enable.auto.commit": False, "enable.partition.eof": True}) as client:
        client.assign([TopicPartition("table", partition, OFFSET_BEGINNING) for partition in unfinished])
        for _ in itertools.takewhile(lambda _: unfinished, patiently("reading the table")):
            for record in client.consume(1000, 0.1):
                if not record.error():
                    table[record.key()] = record.value()
                elif record.error().code() == KafkaError._PARTITION_EOF:
                    unfinished.discard(record.partition())
    return without_tombstones(table)


def without_tombstones(table):
    return {key: value for key, value in table.items() if value is not None}


def start(work, *args):
    thread = threading.Thread(target=work, args=args, daemon=True)
    thread.start()
    return thread


def fail(failure):
    traceback.print_exception(failure.exc_value)
    sys.stderr.flush()
    os._exit(1)


def main():
    threading.excepthook = fail
    for topic, settings in TOPICS.items():
        create(topic, settings)
    all_read = threading.Event()
    members = [start(member, all_read) for _ in range(2)]
    writers = [start(steady_writer), start(bookkeeper), *(start(visitor, f"visitor{n}") for n in range(VISITORS))]
    sys.stdin.read()
    over.set()
    for writer in writers:
        writer.join()
    while not history.is_settled():
        time.sleep(0.1)
    all_read.set()
    for reader in members:
        reader.join()
    print("The tenants' checks passed:", ", ".join(f"{count:,} {what}" for what, count in sorted(done.items())) + ".")


if __name__ == "__main__":
    main()
