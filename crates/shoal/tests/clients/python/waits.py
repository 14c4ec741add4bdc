"""How long librdkafka keeps a write waiting. See ../README.md."""

import sys
from time import monotonic, sleep

from confluent_kafka import Producer

QUICK = {
    "enable.idempotence": True,
    "socket.timeout.ms": 1000,
    "socket.connection.setup.timeout.ms": 1000,
    "retry.backoff.ms": 50,
    "retry.backoff.max.ms": 200,
}

settings = {"bootstrap.servers": sys.argv[1], **(QUICK if sys.argv[2] == "quick" else {})}
producers = [Producer(settings) for _ in range(8)]
print("ready", flush=True)
input()
start = monotonic()


def due(number):
    return start + number * 0.0025


def answered(error, record):
    number = int(record.key())
    print(number, monotonic() - due(number), "false" if error else "true", flush=True)


for number in range(10_000):
    sleep(max(due(number) - monotonic(), 0))
    producer = producers[number % len(producers)]
    producer.produce("waits", key=str(number), on_delivery=answered)
    producer.poll(0)
while any(map(len, producers)):
    for producer in producers:
        producer.poll(0.002)
