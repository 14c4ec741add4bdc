"""BOOTSTRAP TOPIC RACK COUNT: prints so many records of the first partition, as a consumer in that rack."""

import sys

from confluent_kafka import Consumer, TopicPartition

bootstrap, topic, rack, count = sys.argv[1:]
consumer = Consumer({"bootstrap.servers": bootstrap, "group.id": "unused", "client.rack": rack, "log_level": 0})
consumer.assign([TopicPartition(topic, 0, 0)])
for _ in range(int(count)):
    record = consumer.poll()
    assert not record.error(), record.error()
    print(f"@{record.offset()} {record.value().decode()}")
