"""What `commit` of Transactions.java does, with librdkafka."""

import json
import sys
import time

from confluent_kafka import Producer

bootstrap, _, topic, partitions, seconds, *backoff_ms = sys.argv[1:]
producer = Producer(
    {"bootstrap.servers": bootstrap, "transactional.id": topic} | {"retry.backoff.ms": it for it in backoff_ms}
)
producer.init_transactions()
# Without this its first records wait a second for the topic's metadata.
producer.list_topics(topic)
count, waits, start = 0, [], time.monotonic() + int(seconds)
while (began := time.monotonic()) < start + int(seconds):
    producer.begin_transaction()
    for partition in range(int(partitions)):
        producer.produce(topic, f"{count:<200}", topic, partition=partition)
    producer.commit_transaction()
    count += 1
    if began >= start:
        waits.append((time.monotonic() - began) * 1000)
waits.sort()
figures = {"p50_ms": waits[len(waits) // 2], "p99_ms": waits[len(waits) * 99 // 100]}
print(json.dumps({"commits": count, "per_s": len(waits) / int(seconds), **figures}))
