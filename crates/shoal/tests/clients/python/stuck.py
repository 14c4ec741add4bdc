"""Writes one invoice in a transaction, and never ends that. See ../README.md."""

import signal
import sys

from confluent_kafka import Producer

bootstrap, name = sys.argv[1:]
producer = Producer({"bootstrap.servers": bootstrap, "transactional.id": name, "transaction.timeout.ms": 900_000})
producer.init_transactions()
producer.begin_transaction()
producer.produce("invoices", "never billed", partition=0)
producer.flush()
print("open", flush=True)
signal.pause()
