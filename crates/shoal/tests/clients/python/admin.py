"""A long-lived admin client of librdkafka, for lab/cases/admin/stock_admins.py."""

import sys

from confluent_kafka import ConsumerGroupTopicPartitions, TopicPartition
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource

admin = AdminClient({"bootstrap.servers": sys.argv[1], "log_level": 0})
for deed, topic, number in map(str.split, sys.stdin):
    if deed == "set":
        entry = ConfigEntry("retention.ms", number, incremental_operation=AlterConfigOpType.SET)
        futures = admin.incremental_alter_configs([ConfigResource("topic", topic, incremental_configs=[entry])])
    elif deed == "seek":
        offsets = ConsumerGroupTopicPartitions(topic, [TopicPartition(topic, 0, int(number))])
        futures = admin.alter_consumer_group_offsets([offsets])
    else:
        futures = admin.delete_topics([topic])
    [future] = futures.values()
    error = future.exception() or (deed == "seek" and future.result().topic_partitions[0].error)
    print(error or "", flush=True)
