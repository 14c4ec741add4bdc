"""Consumers that name their rack."""

import random
import threading
import time

from rig import FAULT, case, host

PARTITIONS, CONSUMERS, RESTARTS = 48, 12, 4


@case
def follower_that_leads_strands_consumers(cluster):
    """P109. The broker in the consumers' rack is restarted, so that they read there as a follower's just as it gets its leaders back."""
    from confluent_kafka import Consumer, Producer, TopicPartition

    cluster.grow(3)
    cluster.create("t", f"--partitions {PARTITIONS}")
    servers = {"bootstrap.servers": ",".join(map(host, (1, 2, 3))), "reconnect.backoff.max.ms": 500, "log_level": 0}
    last = {(number, partition): 0 for number in range(CONSUMERS) for partition in range(PARTITIONS)}
    over = threading.Event()

    def write():
        producer = Producer(servers)
        while not over.wait(0.005):
            producer.produce("t", b"x", partition=random.randrange(PARTITIONS))
            producer.poll(0)

    def read(number):
        rack = {"client.rack": "r1"} if FAULT else {}
        consumer = Consumer({**servers, **rack, "group.id": "g", "enable.auto.commit": False})
        consumer.assign([TopicPartition("t", partition, 0) for partition in range(PARTITIONS)])
        while not over.is_set():
            for message in consumer.consume(500, 0.1):
                last[number, message.partition()] = time.monotonic()

    def silent_since(moment):
        return [place for place, read_at in last.items() if read_at < moment]

    threading.Thread(target=write).start()
    for number in range(CONSUMERS):
        threading.Thread(target=read, args=[number]).start()
    try:
        for _ in range(RESTARTS):
            time.sleep(2)
            cluster.stop(1)
            time.sleep(1)
            cluster.start(1)
            assert cluster.healthy()
            time.sleep(6)
            settled = time.monotonic()
            while silent_since(settled) and time.monotonic() < settled + 15:
                time.sleep(0.1)
            if stuck := silent_since(settled):
                return f"for 15 s consumers got nothing from {len(stuck)} partitions of a healthy cluster"
    finally:
        over.set()
