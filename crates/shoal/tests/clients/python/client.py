"""confluent-kafka, which wraps librdkafka. See ../README.md."""

import os
import signal
import sys

from confluent_kafka import Consumer, Producer
from confluent_kafka.admin import AdminClient, NewTopic

bootstrap, step, *numbers = sys.argv[1:]
settings = {"bootstrap.servers": bootstrap}

if step == "create":
    admin = AdminClient(settings)
    admin.create_topics([NewTopic("trips", 3, 3)])["trips"].result()
elif step == "produce":
    producer, errors = Producer(settings | {"compression.type": "zstd"}), []
    for number in range(*map(int, numbers)):
        value = f"{number}{' freight' * 20}"
        producer.produce("trips", value, str(number), on_delivery=lambda error, _: errors.append(error))
    producer.flush()
    assert not any(errors), errors
else:
    stopped = []
    signal.signal(signal.SIGTERM, lambda *_: stopped.append(True))
    group = {"group.id": "dispatch", "group.protocol": os.environ["GROUP_PROTOCOL"]}
    consumer = Consumer(settings | group | {"auto.offset.reset": "earliest", "auto.commit.interval.ms": 100})
    consumer.subscribe(["trips"])
    while not stopped:
        if (record := consumer.poll(0.1)) is not None:
            assert not record.error(), record.error()
            print("@" + record.value().decode(), flush=True)
    consumer.close()
