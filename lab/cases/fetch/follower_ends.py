"""What a follower says of a partition's end, after an early commit."""

import struct
import time

from confluent_kafka import Producer
from shoal_rig.client import call
from shoal_rig.codec import about, string
from support.rig import FAULT, case, connect, frame, host


def far_leader(cluster):
    """Broker 3 leads, and is 60 ms from the other two, one of which is the controller. The control has 2 ms."""
    cluster.wire(3, lambda a, b: 60 if FAULT and 3 in (a, b) else 2)
    cluster.grow(3)
    while cluster.controller() == 3:
        cluster.stop(3), time.sleep(2), cluster.start(3), cluster.healthy()
    for topic in "abcdef":
        cluster.create(topic)
        if cluster.leader(topic) == 3:
            return topic, Producer({"bootstrap.servers": host(3), "linger.ms": 0, "enable.idempotence": True})


def write(producer, topic):
    """Gives the end of the acknowledged record."""
    ends = []
    producer.produce(topic, b"v", on_delivery=lambda error, it: ends.append(error or it.offset() + 1))
    while not ends:
        producer.poll(0.0005)
    return ends[0]


@case(ci=True, in_memory=True)
def follower_tells_an_end_before_an_acknowledged_record(cluster):
    """P110. A write is acknowledged. Only then a consumer in a follower's rack fetches from the start."""
    topic, producer = far_leader(cluster)
    link, wrong, told = connect(1), [], 0
    for _ in range(40):
        end = write(producer, topic)
        asked = about(topic, struct.pack(">iqqi", -1, 0, -1, 1 << 20))
        body = struct.pack(">iiiibii", -1, 100, 1, 1 << 20, 0, 0, -1) + asked + bytes(4) + string("r1")
        error, high_watermark = call(link, frame(1, 11, body)).take("25xhq")
        told += not error and high_watermark >= 0
        if not error and 0 <= high_watermark < end:
            wrong.append((high_watermark, end))
        time.sleep(0.2)
    assert told, "the follower serves nothing"
    return wrong and f"{len(wrong)} of {told} answers had a high watermark below an acknowledged end: {wrong[:3]}"
