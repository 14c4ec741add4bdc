"""A writer of a compacted topic, and the last reading of it. Some keys come all the time, and others once."""

import random
import time

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition

from clients import IMPATIENT
from record import KEYED, KEYED_PARTITIONS, Recorder, name_of


def write(run):
    recorder, done, failed = Recorder(run.out, "keyed"), [], []
    producer = Producer({"bootstrap.servers": run.bootstrap, "request.timeout.ms": 8000, "enable.idempotence": True, **IMPATIENT})
    while time.time() < run.end:
        key = int(random.paretovariate(0.3))
        value = b"keyed " + random.randbytes(2000)

        def answered(error, message, key=key, name=name_of(value)):
            (failed if error else done).append([message.partition(), message.offset(), key, name])

        try:
            producer.produce(KEYED, value, str(key), partition=key % KEYED_PARTITIONS, on_delivery=answered)
        except KafkaException:  # as when the topic is gone
            failed.append(key)
        producer.poll(0)
        time.sleep(0.01)
    left = producer.flush(30)
    recorder.note("keyed writes", writes=done)
    recorder.note("finished", client="keyed", unanswered=left + len(failed))


def read(run):
    consumer = Consumer({"bootstrap.servers": run.bootstrap, "group.id": "keyed", "check.crcs": True, "enable.partition.eof": True, **IMPATIENT})
    consumer.assign([TopicPartition(KEYED, partition, 0) for partition in range(KEYED_PARTITIONS)])
    reads, ended, limit = [], set(), time.time() + 60
    while len(ended) < KEYED_PARTITIONS and time.time() < limit:
        for message in consumer.consume(5000, 0.1):
            if not message.error():
                reads.append([message.partition(), message.offset(), int(message.key()), name_of(message.value())])
            elif message.error().name() == "_PARTITION_EOF":
                ended.add(message.partition())
    Recorder(run.out, "keyed").note("keyed reads", reads=reads)
