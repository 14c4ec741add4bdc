"""Commits a transaction, aborts one, commits a third and leaves a fourth open, for make.sh."""

import os
import sys

from confluent_kafka import Producer

producer = Producer(
    {
        "bootstrap.servers": os.environ["SHOAL_BOOTSTRAP"],
        "security.protocol": "SASL_PLAINTEXT",
        "sasl.mechanism": "SCRAM-SHA-256",
        "sasl.username": os.environ["SHOAL_USER"],
        "sasl.password": os.environ["SHOAL_PASSWORD"],
        "transactional.id": "billing",
    }
)
producer.init_transactions()
for end in ("commit_transaction", "abort_transaction", "commit_transaction", "flush"):
    producer.begin_transaction()
    producer.produce("billed", f"{sys.argv[1]} {end}")
    producer.flush()
    getattr(producer, end)()
os._exit(0)
