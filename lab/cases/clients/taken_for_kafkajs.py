"""Clients whose writes a broker passes on, although they were never shown a gateway."""

import json
import os
import subprocess
import sys
import time

from support.paths import OLD_PYTHON
from support.placement import lay_out, lead
from support.rig import FAULT, case, host
from support.wires import Wires

WRITER = """
import json, select, sys, kafka
producer, confirmed, number = kafka.KafkaProducer(bootstrap_servers=sys.argv[1], metadata_max_age_ms=1000), [], 0
while not select.select([sys.stdin], [], [], 0.0005)[0]:
    number += 1
    sent = producer.send("t", b"%d" % number, partition=0)
    sent.add_callback(lambda number, it: confirmed.append((it.offset, number)), number)
producer.flush(20)
print(json.dumps([number for _, number in sorted(confirmed)]))
"""


@case(in_memory=True)
def old_leader_reorders_kafka_python(cluster):
    """P16, P59. Kafka-python 2.0.2 retries nothing. Its leader moves 30 times among brokers 10 ms apart, but not in the control."""
    Wires(cluster, 3).ways(10), cluster.grow(3), lay_out(cluster, "t", [1, 2, 3])
    line = [sys.executable, "-c", WRITER, f"{host(1)}:9092"]
    writer = subprocess.Popen(line, env=os.environ | OLD_PYTHON, stdin=-1, stdout=-1, text=True)
    for replicas in [[2, 3, 1], [3, 1, 2], [1, 2, 3]] * 10:
        time.sleep(1.7)
        if FAULT:
            lead(cluster, replicas)
    numbers = json.loads(writer.communicate("\n", 60)[0])
    assert len(numbers) > 5000, "too little was confirmed"
    steps = [(a, b) for a, b in zip(numbers, numbers[1:]) if b < a]
    return bool(steps) and f"{len(steps)} times confirmed records lie before earlier ones, such as {steps[0]}"
