"""How long librdkafka keeps records waiting. See ../README.md."""

import os
import random
import sys
import threading
import time

from confluent_kafka import Consumer, KafkaException, Producer

QUICK = {
    "socket.timeout.ms": 1000,
    "socket.connection.setup.timeout.ms": 1000,
    "retry.backoff.ms": 50,
    "retry.backoff.max.ms": 200,
}
EPOCH = time.time() - time.monotonic()
bootstrap, speed, authority, *clients = sys.argv[1:]
settings = {"bootstrap.servers": bootstrap, **(QUICK if speed == "quick" else {})}
if authority != "plaintext":
    settings |= {"security.protocol": "ssl", "ssl.ca.location": authority}
stopped = threading.Event()


def now_ms():
    return int((EPOCH + time.monotonic()) * 1000)


def say(name, event, what):
    os.write(1, f"{name} {event} {now_ms()} {what}\n".encode())


def write(name, synchronous, topic, pause_ms):
    def answered(error, record):
        key = record.key().decode()
        say(name, *(("threw", f"{key} {error}") if error else ("written", key)))

    producer = Producer({**settings, "client.id": name, "enable.idempotence": speed == "quick"})
    due = now_ms() + random.randrange(int(pause_ms))
    while not stopped.is_set():
        while (left := due - now_ms()) > 0:
            producer.poll(left / 1000)
        say(name, "sent", f"{name}@{due}")
        producer.produce(topic, "freight", f"{name}@{due}", on_delivery=answered)
        if synchronous:
            producer.flush()
            due = now_ms()
        due += int(pause_ms)
    producer.flush()


def read(name, synchronous, topic):
    own = {"client.id": name, "group.id": name, "enable.auto.commit": not synchronous, "auto.offset.reset": "earliest"}
    if speed == "quick":
        own["socket.timeout.ms"] = 1500  # A fetch may rightly wait for half a second.
    consumer = Consumer(settings | own)
    consumer.subscribe([topic])
    while True:
        first = consumer.poll(1)
        records = [] if first is None else [first, *consumer.consume(500, 0)]
        for record in records:
            say(name, *(("threw", record.error()) if record.error() else ("read", record.key().decode())))
        try:
            if synchronous and any(not record.error() for record in records):
                consumer.commit(asynchronous=False)
        except KafkaException as error:
            say(name, "threw", error)


for name, role, *rest in (client.split(":") for client in clients):
    work = write if role.startswith("write") else read
    threading.Thread(target=work, args=(name, role.endswith("-sync"), *rest)).start()
sys.stdin.readline()
stopped.set()
