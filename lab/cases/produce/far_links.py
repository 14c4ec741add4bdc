"""Overload on links that are both narrow and long."""

import subprocess
import sys
import time

from support.rig import FAULT, case
from support.stock_clients import server_list
from support.wires import Wires, Writers, now, short, verdict

LIMIT = 750
# In a process of its own, so that it cannot delay the light writers. It prints a line for each acknowledged record.
FLOOD = """import os, sys, time
from confluent_kafka import Producer

os.nice(19)  # Its threads spin while they wait, and must not starve the switch.
settings = {"bootstrap.servers": sys.argv[1], "enable.idempotence": True, "log_level": 0}
producers, began, sent = [Producer(settings) for _ in range(6)], time.monotonic(), 0
while True:
    for producer in producers * int(((time.monotonic() - began) * int(sys.argv[2]) - sent) / len(producers)):
        sent += 1
        if len(producer) < 6000:
            producer.produce("stock", bytes(10_000), b"%d" % sent, on_delivery=lambda error, _: error or print(flush=True))
    [producer.poll(0) for producer in producers], time.sleep(0.02)
"""


@case(in_memory=True, fails="light writers were refused")
def overload_on_far_links_stops_light_writers(cluster):
    """No fault. Stock librdkafka offers three times what uplinks of 40 Mbit/s carry, at round trips of 400 ms.

    The control has round trips of 20 ms, with the same load and queues.
    """
    wires = Wires(cluster, 3)
    wires.ways(2), cluster.grow(3)
    cluster.create("w", "--partitions 6")
    cluster.create("stock", "--partitions 12 --set retention.bytes=4MB --set segment.bytes=4MB")
    writers = Writers(cluster, "w", 6, pause=0.2, timeout=35)
    wires.ways(400 if FAULT else 20), wires.rate(40, queue_ms=200)
    time.sleep(6)
    lines = cluster.folder / "acknowledged"
    flood = subprocess.Popen(
        [sys.executable, "-c", FLOOD, server_list(cluster), str(3 * LIMIT)], stdout=lines.open("w")
    )
    time.sleep(15)
    since, before, lacking, looks = now(), lines.stat().st_size, [], []
    while now() < since + 60:
        began = now()
        lacking.append(short(cluster)[0]), looks.append(now() - began), time.sleep(1)
    share = (lines.stat().st_size - before) / (now() - since) / LIMIT
    gap, refused = max(writers.gaps(since).values()), sum(writers.refusals(since).values())
    flood.kill()
    assert sorted(looks)[len(looks) * 9 // 10] < 0.1, "the switch or the brokers were short of processor time"
    harm = (refused or gap > 5.2) and (
        f"in 60 s light writers were refused {refused} times and got nothing through for {gap} s,"
        f" up to {max(lacking)} of 18 partitions lacked a copy, and {share:.0%} of the links' limit was acknowledged"
    )
    return verdict(wires, writers, harm)
