"""Unmodified librdkafka producers and consumers, which note all that they send and get."""

import itertools
import json
import random
import time
from multiprocessing import Process, Value

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

from record import PARTITIONS, TOPIC, Recorder, name_of
from shoal_rig.shell import sleep_until

WRITERS = {
    "idempotent": {"enable.idempotence": True},
    "acks1": {"acks": 1},
}
# Left alone, a client waits a minute on a broker without power, and would sleep through most faults.
IMPATIENT = {"socket.timeout.ms": 8000, "socket.connection.setup.timeout.ms": 2000, "reconnect.backoff.max.ms": 1000,
             "topic.metadata.refresh.interval.ms": 2000, "log_level": 2}


def write(run, writer):
    recorder, done = Recorder(run.out, writer), []
    producer = Producer({"bootstrap.servers": run.bootstrap, "request.timeout.ms": 8000, **IMPATIENT, **WRITERS[writer]})

    def send(number):
        size = 70_000 if random.random() < 1 / run.large_every else random.randrange(40)
        value, partition, sent = f"{writer}:{number} ".encode() + random.randbytes(size), random.randrange(PARTITIONS), time.time()

        def answered(error, message):
            done.append([name_of(value), partition, round(sent, 4), time.time(), error.name() if error else 0, message.offset()])

        try:
            producer.produce(TOPIC, value, partition=partition, on_delivery=answered)
        except KafkaException as refusal:  # as when the topic is gone
            done.append([name_of(value), partition, round(sent, 4), time.time(), refusal.args[0].name(), None])

    numbers = itertools.count()
    for tick in range(int((run.end - run.start) * 20)):
        sleep_until(run.start + tick / 20)
        for number in itertools.islice(numbers, run.rate // 20):
            send(number)
        producer.poll(0)
        recorder.note("writes", writes=done)
        done.clear()
    left = producer.flush(30)
    recorder.note("writes", writes=done)
    recorder.note("finished", client=writer, unanswered=left)


def outliving_deadlocks(run, read):
    """librdkafka's consumer can deadlock (journal/independent-check.md). Its main thread then stops sending statistics,
    which it does every second whatever the brokers do. Such a client is replaced, and fails the run."""
    while time.time() < run.end:
        run.pulse = Value("d", time.time(), lock=False)
        client = Process(target=read, args=(run,))
        client.start()
        while client.is_alive() and time.time() < run.pulse.value + 10:
            client.join(1)
        if not client.is_alive():
            return
        client.kill()
        client.join()
        Recorder(run.out, read.__name__).note("deadlock", client=read.__name__)


class Reader:
    def __init__(self, run, name, **settings):
        self.name, self.recorder = name, Recorder(run.out, name)
        if hasattr(run, "pulse"):
            settings |= {"statistics.interval.ms": 1000, "stats_cb": lambda _: setattr(run.pulse, "value", time.time())}
        self.consumer = Consumer({"bootstrap.servers": run.bootstrap, "group.id": name, "check.crcs": True, "fetch.wait.max.ms": 100,
                                  "enable.auto.commit": False, "auto.offset.reset": "error", **IMPATIENT, **settings})

    def poll(self, most=5000):
        reads, ended = [], set()
        for message in self.consumer.consume(most, 0.1):
            if not message.error():
                reads.append([message.partition(), message.offset(), name_of(message.value()), message.leader_epoch()])
            elif message.error().name() == "_PARTITION_EOF":
                ended.add(message.partition())
            else:
                self.recorder.note("reader error", reader=self.name, error=message.error().name(), text=message.error().str())
        if reads:
            self.recorder.note("reads", reader=self.name, reads=reads)
        return reads, ended

    def from_where_it_was(self):
        with open(self.recorder.file.name) as notes:
            reached = {read[0]: read[1] + 1 for note in notes for read in json.loads(note).get("reads", [])}
        self.consumer.assign([TopicPartition(TOPIC, partition, reached.get(partition, 0)) for partition in range(PARTITIONS)])
        return self

    def until(self, moment):
        while time.time() < moment:
            self.poll()
        self.recorder.note("finished", client=self.name, unanswered=0)


def tail(run):
    Reader(run, "tail").from_where_it_was().until(run.end)


def in_rack(run):
    Reader(run, "in_rack", **{"client.rack": "rack0"}).from_where_it_was().until(run.end)


def member(run):
    reader = Reader(run, "member", **{"enable.auto.commit": True, "auto.offset.reset": "earliest", "session.timeout.ms": 6000})
    reader.consumer.subscribe([TOPIC])
    reader.until(run.end)


def reread(run):
    """Old records, from whoever leads now: a hole in one replica shows only while that replica leads."""
    reader = Reader(run, "reread", **{"max.partition.fetch.bytes": 30_000, "queued.min.messages": 200, "enable.partition.eof": True})
    reached = [0] * PARTITIONS
    while time.time() < run.end:
        partition = random.randrange(PARTITIONS)
        offset = random.choice([reached[partition], random.randint(0, reached[partition])])
        reader.consumer.assign([TopicPartition(TOPIC, partition, offset)])
        for _ in range(4):
            for read in reader.poll(150)[0]:
                reached[read[0]] = max(reached[read[0]], read[1])
            time.sleep(0.1)
    reader.until(run.end)


def read_everything(run):
    reader, ended, limit = Reader(run, "final", **{"enable.partition.eof": True}).from_where_it_was(), set(), time.time() + 180
    while len(ended) < PARTITIONS and time.time() < limit:
        ended |= reader.poll()[1]
    reader.recorder.note("finished", client="final", unanswered=PARTITIONS - len(ended))
