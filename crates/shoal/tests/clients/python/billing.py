"""A loop of transactions with confluent-kafka, which wraps librdkafka. See ../README.md."""

import itertools
import os
import sys
import threading
from collections.abc import Callable
from pathlib import Path

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition


def until_answered(step: Callable[[], object]) -> None:
    while True:
        try:
            step()
            return
        except KafkaException as error:
            if not error.args[0].retriable():
                raise


def holds_a_retired_broker() -> bool:
    """For the test, whose standard error is a file: a hang of any other kind must fail it."""
    lines = Path("/proc/self/fd/2").read_text(errors="replace").splitlines()[-100:]
    return any("Handle is terminating" in line and "/bootstrap" not in line for line in lines)


def start_again_unless(sent: threading.Event) -> None:
    """Librdkafka may wait for good on a coordinator that it has dropped. See docs/transactions.md."""
    # Second by second, so that a pause of this process counts as one.
    if not any(sent.wait(1) for _ in range(15)) and holds_a_retired_broker():
        print("starting again", flush=True)
        os.execv(sys.executable, [sys.executable, *sys.argv])


def send_offsets(offsets: list[TopicPartition], member: object) -> None:
    sent = threading.Event()
    threading.Thread(target=start_again_unless, args=[sent]).start()
    try:
        until_answered(lambda: producer.send_offsets_to_transaction(offsets, member))
    finally:
        sent.set()


bootstrap, name = sys.argv[1:]
# Without the last setting it may hang after all brokers have been down at once. See docs/transactions.md.
settings = {"transactional.id": name, "debug": "broker", "metadata.recovery.strategy": "none"}
producer = Producer({"bootstrap.servers": bootstrap} | settings)
until_answered(producer.init_transactions)
group = {"group.id": "billing", "group.instance.id": name, "enable.auto.commit": False}
consumer = Consumer({"bootstrap.servers": bootstrap, "auto.offset.reset": "earliest"} | group)
consumer.subscribe(["trips"])
counts = itertools.count(1)

while True:
    trips = [trip for trip in consumer.consume(10, 0.1) if not trip.error()]
    if not trips:
        continue
    ends = {trip.partition(): trip.offset() + 1 for trip in trips}
    offsets = [TopicPartition("trips", *end) for end in ends.items()]
    producer.begin_transaction()
    try:
        for trip in trips:
            producer.produce("invoices", trip.value(), b"invoice-" + trip.value())
        send_offsets(offsets, consumer.consumer_group_metadata())
        producer.flush()
        if next(counts) % 7:
            until_answered(producer.commit_transaction)
            continue
    except KafkaException as error:
        if not error.args[0].txn_requires_abort():
            raise
        print("aborting:", error, flush=True)
    until_answered(producer.abort_transaction)
    for start in {trip.partition(): trip.offset() for trip in reversed(trips)}.items():
        consumer.seek(TopicPartition("trips", *start))
