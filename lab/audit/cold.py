"""Tiered topics that keep little on their brokers: a writer, an operator who deletes, and questions about any offset to any broker."""

import itertools
import random
import time
from argparse import Namespace
from collections.abc import Callable
from contextlib import suppress
from threading import Thread
from typing import Any

import wire
from clients import IMPATIENT
from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from record import COLD_LOGS, COLD_RECORD_BYTES, RACKS, REBORN, SIZED, SIZED_BYTES, TRIMMED, Recorder, name_of
from transactions import place

TIERED = {
    "remote.storage.enable": "true",
    "segment.bytes": 200_000,
    "local.retention.ms": 2000,
}
RATE = 150  # records a second


def settings(topic: str) -> dict[str, object]:
    return TIERED | ({"retention.bytes": SIZED_BYTES} if topic == SIZED else {})


def write(run: Namespace) -> None:
    """Each record has a timestamp of its own, and they rise."""
    recorder, done, stamp = Recorder(run.out, "cold"), [], 0
    producer = Producer(
        {"bootstrap.servers": run.bootstrap, "request.timeout.ms": 8000, "enable.idempotence": True, **IMPATIENT}
    )
    for number in itertools.takewhile(lambda _: time.time() < run.end, itertools.count()):
        log, stamp = random.choice(COLD_LOGS), max(stamp + 1, int(time.time() * 1000))
        value = f"cold:{number} ".encode() + random.randbytes(COLD_RECORD_BYTES)

        def answered(error: Any, message: Any, write: tuple[object, ...] = (log, name_of(value), stamp)) -> None:
            done.append([*write, message.offset(), error.name() if error else 0])

        with suppress(KafkaException):
            producer.produce(place(log)[0], value, partition=place(log)[1], timestamp=stamp, on_delivery=answered)
        producer.poll(0)
        time.sleep(1 / RATE)
    left = producer.flush(30)
    recorder.note("cold writes", writes=done)
    recorder.note("finished", client="cold", unanswered=left)


def read_everything(run: Namespace) -> None:
    recorder, reads, ended, limit = Recorder(run.out, "cold"), [], set[str](), time.time() + 180
    usual = {"bootstrap.servers": run.bootstrap, "group.id": "cold", "check.crcs": True, "enable.partition.eof": True}
    consumer = Consumer({**usual, "auto.offset.reset": "earliest", **IMPATIENT})
    consumer.assign([TopicPartition(*place(log)) for log in COLD_LOGS])
    while len(ended) < len(COLD_LOGS) and time.time() < limit:
        for message in consumer.consume(5000, 0.1):
            log = f"{message.topic()}/{message.partition()}"
            if not message.error():
                reads.append([log, message.offset(), name_of(message.value()), message.leader_epoch()])
            elif message.error().name() == "_PARTITION_EOF":
                ended.add(log)
    recorder.note("cold reads", reads=reads)
    recorder.note("finished", client="final cold", unanswered=len(COLD_LOGS) - len(ended))


class Questions:
    def __init__(self, probes: Any) -> None:
        self.probes, self.ask, self.run = probes, probes.ask, probes.run
        self.ends = dict.fromkeys(COLD_LOGS, 0)
        self.starts = dict(self.ends)

    def state(self, broker: int, log: str) -> list[Any]:
        return self.probes.views.get(broker, {}).get("partitions", {}).get(log, [-1, -1, []])

    def leader(self, log: str) -> int:
        """As some broker sees it, and so perhaps a stale one."""
        return max(0, self.state(random.randrange(len(self.run.hosts)), log)[0])

    def measure(self, log: str) -> None:
        for _ in self.probes.until_the_end(0.5):
            broker = self.leader(log)
            self.starts[log] = (
                self.ask("cold start", broker, wire.earliest_offset, *place(log), log=log) or self.starts[log]
            )
            self.ends[log] = self.ask("cold end", broker, wire.latest_offset, *place(log), log=log) or self.ends[log]
            self.ask("local start", broker, wire.earliest_local_offset, *place(log), log=log)

    def read(self, log: str) -> None:
        """Anywhere, also just before the start, and at the leader or at a follower."""
        for _ in self.probes.until_the_end(0.3):
            leader = self.leader(log)
            broker, start, end = random.choice([leader, *self.state(leader, log)[2]]), self.starts[log], self.ends[log]
            if end:
                offset = random.randrange(max(0, random.choice([0, start - 20, start, end - 500])), max(end, start + 1))
                self.ask(
                    "cold fetch",
                    broker,
                    wire.read,
                    *place(log),
                    offset,
                    f"rack{broker % RACKS}",
                    log=log,
                    wanted=offset,
                )

    def search(self, log: str) -> None:
        for _ in self.probes.until_the_end(1):
            stamp = int(1000 * random.uniform(self.run.start - 10, time.time()))
            self.ask("cold search", self.leader(log), wire.list_offset, *place(log), stamp, log=log, stamp=stamp)

    def trim(self, log: str) -> None:
        """Mostly to some place in the store, and now and then into what the brokers hold."""
        for _ in self.probes.until_the_end(12):
            start, end = self.starts[log], self.ends[log]
            offset = max(start, random.choice([start + (end - start) // 4] * 5 + [end - 10]))
            self.ask("trim", self.leader(log), wire.delete_records, *place(log), offset, log=log, wanted=offset)

    def insist(self, request: Callable[..., tuple[int, object]], *arguments: object, done: int) -> bool:
        """Until some broker says that it has been done, now or before."""
        for _ in self.probes.until_the_end(0.5):
            with suppress(OSError):
                if request(random.choice(self.run.hosts), *arguments)[0] in (0, done):
                    return True
        return False

    def recreate(self) -> None:
        """A topic is filled, is read, and is deleted, again and again under one name."""
        log = f"{REBORN}/0"
        for life in itertools.count():
            if not self.insist(wire.create_topic, REBORN, 1, TIERED, done=wire.TOPIC_ALREADY_EXISTS):
                return
            for number, _ in zip(range(random.choice([10, 60])), self.probes.until_the_end(0.3)):
                value, broker = f"{life}:{number} ".encode() + bytes(30_000), self.leader(log)
                self.ask("reborn write", broker, wire.produce, REBORN, 0, -1, value, life=life, name=name_of(value))
                self.ask(
                    "reborn fetch",
                    broker,
                    wire.read,
                    REBORN,
                    0,
                    offset := random.randint(0, number),
                    "",
                    life=life,
                    wanted=offset,
                )
            if not self.insist(wire.delete_topic, REBORN, done=wire.UNKNOWN_TOPIC):
                return
            self.probes.recorder.note("reborn deleted", life=life)

    def start(self) -> None:
        for work, log in itertools.product([self.measure, self.read, self.search], COLD_LOGS):
            Thread(target=work, args=[log]).start()
        for log in COLD_LOGS:
            if log.startswith(TRIMMED):
                Thread(target=self.trim, args=[log]).start()
        Thread(target=self.recreate).start()
