"""Writes or reads as fast as a quota allows, with time-outs of a second. Prints the rate once the burst is spent."""

import logging
import os
import sys
import time
from collections import Counter

from confluent_kafka import Consumer, KafkaError, Producer, TopicPartition

action, bootstrap = sys.argv[1:]
SETTLING, MEASURED, VALUE = 3, 25 if action == "produce" else 12, bytes(1000)
PAUSE = 0.05
# It then has more in flight than the quota pays for within its time-out, so requests must time out. No record may fail.
OVERSENDS = action == "produce" and "OVERSENDS" in os.environ
counts = dict(bytes=0, throttled=0, troubles=0)
began = last = None
# When the measuring began and ended.
edges = []
# By partition.
delivered = Counter()


def count(size):
    """One batch can hold seconds of the quota. It is paid for by the pause that follows it, so the measuring runs from
    the end of one pause to the end of another. A fixed time could be a whole batch out, which is a fifth of the rate."""
    global began, last
    now = time.monotonic()
    began, last, has_paused = began or now, now, last and now - last > PAUSE
    if has_paused and not is_over() and now >= (edges[0] + MEASURED if edges else began + SETTLING):
        edges.append(now)
    if len(edges) == 1:
        counts["bytes"] += size


def is_over():
    assert not began or time.monotonic() < began + 3 * MEASURED, "the client is never made to pause"
    return len(edges) == 2


def trouble(what):
    counts["troubles"] += 1
    print(what)


def unless_timed_out(error):
    """A time-out closes the connection, and there is only one broker."""
    if error.code() not in (KafkaError._TIMED_OUT, KafkaError._ALL_BROKERS_DOWN):
        trouble(error)


def on_delivery(error, message):
    """A gap in the offsets would be a retry that was stored twice."""
    if error or message.offset() != delivered[message.partition()]:
        trouble(error or f"offset {message.offset()} in place of {delivered[message.partition()]}")
    else:
        count(len(VALUE))
    delivered[message.partition()] += 1


class TimeOuts(logging.Handler):
    def emit(self, record):
        if "timed out" in record.getMessage().lower():
            trouble(record.getMessage())


log = logging.getLogger()
log.addHandler(logging.NullHandler() if OVERSENDS else TimeOuts())
log.setLevel(logging.INFO)
config = {
    "bootstrap.servers": bootstrap,
    "client.id": "greedy",
    "socket.timeout.ms": 1000,
    "logger": log,
    "error_cb": unless_timed_out if OVERSENDS else trouble,
    "throttle_cb": lambda _: counts.update(throttled=counts["throttled"] + 1),
}

if action == "produce":
    limits = {"request.timeout.ms": 1000, "enable.idempotence": True, "queue.buffering.max.messages": 500 if OVERSENDS else 200}
    if OVERSENDS:
        # The pause before it connects again doubles with each time-out, and no broker can serve it meanwhile.
        limits["reconnect.backoff.max.ms"] = 100
    producer = Producer(config | limits)
    while not is_over():
        try:
            producer.produce("trips", VALUE, on_delivery=on_delivery)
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

print("rate:", counts["bytes"] / (edges[1] - edges[0]))
print("throttled:", counts["throttled"])
print("troubles:", counts["troubles"])
