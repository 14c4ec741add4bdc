"""Writes transactions of a thousand records, and aborts every second one."""

import sys

from confluent_kafka import Producer

bootstrap, topic, transactions = sys.argv[1:]
producer = Producer({"bootstrap.servers": bootstrap, "transactional.id": "aborting"})
producer.init_transactions()
for number in range(int(transactions)):
    producer.begin_transaction()
    for _ in range(1000):
        producer.produce(topic, key=str(number), value="x" * 100)
    producer.flush()
    if number % 2 == 0:
        producer.commit_transaction()
    else:
        producer.abort_transaction()
