"""Writes or reads as fast as a quota allows, with time-outs of a second. Prints the rate once the burst is spent."""

import logging
import sys
import time

from confluent_kafka import Consumer, Producer, TopicPartition

action, bootstrap = sys.argv[1:]
# One batch can hold more than a second of the quota, so the writes need longer to show their rate.
SETTLING, MEASURED, VALUE = 3, 25 if action == "produce" else 12, bytes(1000)
counts = dict(bytes=0, throttled=0, troubles=0)
began = None


def count(size):
    global began
    began = began or time.monotonic()
    if SETTLING <= time.monotonic() - began < SETTLING + MEASURED:
        counts["bytes"] += size


def is_over():
    return began and time.monotonic() - began > SETTLING + MEASURED


def trouble(what):
    counts["troubles"] += 1
    print(what)


class TimeOuts(logging.Handler):
    def emit(self, record):
        if "timed out" in record.getMessage().lower():
            trouble(record.getMessage())


log = logging.getLogger()
log.addHandler(TimeOuts())
log.setLevel(logging.INFO)
config = {
    "bootstrap.servers": bootstrap,
    "client.id": "greedy",
    "socket.timeout.ms": 1000,
    "logger": log,
    "error_cb": trouble,
    "throttle_cb": lambda _: counts.update(throttled=counts["throttled"] + 1),
}

if action == "produce":
    limits = {"request.timeout.ms": 1000, "enable.idempotence": True, "queue.buffering.max.messages": 500}
    producer = Producer(config | limits)
    while not is_over():
        try:
            producer.produce("trips", VALUE, on_delivery=lambda error, _: trouble(error) if error else count(len(VALUE)))
            producer.poll(0)
        except BufferError:
            producer.poll(0.01)
    counts["troubles"] += producer.flush(60)
else:
    # Librdkafka wants a fetch's wait to be a second less than the time-out.
    consumer = Consumer(config | {"group.id": "greedy", "enable.auto.commit": False, "fetch.wait.max.ms": 0})
    consumer.assign([TopicPartition("trips", partition, 0) for partition in range(4)])
    while not is_over():
        if (message := consumer.poll(0.01)) is not None:
            trouble(message.error()) if message.error() else count(len(message.value()))

print("rate:", counts["bytes"] / MEASURED)
print("throttled:", counts["throttled"])
print("troubles:", counts["troubles"])
