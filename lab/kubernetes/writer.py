"""A stock producer. For each record it prints the value, when it was sent, and the wait, which is infinite if it failed."""

import itertools
import os
import sys
import time
from functools import partial

from confluent_kafka import Producer


def report(value: str, sent: float, error: object, _: object) -> None:
    print(value, sent, "inf" if error else time.time() - sent, flush=True)


security = {"security.protocol": "SASL_SSL", "ssl.ca.location": "/authority/ca.crt", "sasl.mechanism": "SCRAM-SHA-256"}
login = {"sasl.username": "admin", "sasl.password": os.environ["SHOAL_ADMIN_PASSWORD"]}
producer = Producer({"bootstrap.servers": sys.argv[1], **security, **login})
for number in itertools.count():
    value = f"librdkafka-{number}"
    producer.produce("trips", value, value, on_delivery=partial(report, value, time.time()))
    producer.poll(0)
    time.sleep(0.01)
