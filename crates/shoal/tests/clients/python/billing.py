"""A loop of transactions with confluent-kafka, which wraps librdkafka. See ../README.md."""

import itertools
import sys
from collections.abc import Callable

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition


def until_answered(step: Callable[[], object]) -> None:
    while True:
        try:
            step()
            return
        except KafkaException as error:
            if not error.args[0].retriable():
                raise


bootstrap, name = sys.argv[1:]
producer = Producer({"bootstrap.servers": bootstrap, "transactional.id": name})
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
        member = consumer.consumer_group_metadata()
        until_answered(lambda: producer.send_offsets_to_transaction(offsets, member))  # noqa: B023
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
