"""SERVERS GROUP TOPIC, for librdkafka. See support/shares.py for what it does and prints."""

import select
import sys
import time

from confluent_kafka import AcknowledgeType, ShareConsumer


def judge(value: bytes, deliveries: int) -> str:
    if value == b"poison" or (value == b"retry" and deliveries == 1):
        return "release"
    return "reject" if value == b"reject" else "accept"


servers, group, topic = sys.argv[1:4]
consumer = ShareConsumer({"bootstrap.servers": servers, "group.id": group, "share.acknowledgement.mode": "explicit"})
consumer.subscribe([topic])
while not select.select([sys.stdin], [], [], 0)[0]:
    judged = []
    for it in consumer.poll(0.2):
        assert not it.error(), it.error()
        name, verdict = f"{it.partition()} {it.offset()} {it.delivery_count()}", judge(it.value(), it.delivery_count())
        print("got", name, time.time_ns() // 10**6, flush=True)
        consumer.acknowledge(it, getattr(AcknowledgeType, verdict.upper()))
        judged.append((verdict, name, it.partition()))
    confirmed = {it.partition for it, error in consumer.commit_sync().items() if not error} if judged else set()
    for verdict, name, partition in judged:
        print(verdict, name, time.time_ns() // 10**6, "ok" if partition in confirmed else "failed", flush=True)
consumer.close()
