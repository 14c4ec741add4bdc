"""Brokers that are all told to stop answer Metadata with no broker at all, which strands librdkafka."""
import os
import signal
import struct
import time
from collections import Counter
from contextlib import suppress
from threading import Event, Thread

from confluent_kafka import Producer
from rig import FAULT, ask, case, host
from shoal_rig.codec import NO_ANSWER


@case
def stop_all_strands_clients(cluster):
    """Upgrades: "stop every broker, and then start the new ones". The control stops them with SIGKILL."""
    everyone, listed = range(1, int(os.environ.get("BROKERS", 3)) + 1), Counter()
    cluster.grow(len(everyone)), cluster.create("t", "--partitions 6")
    end = time.time() + 100
    for round in range(1, 99):
        settings = {"bootstrap.servers": ",".join(map(host, everyone)), "enable.idempotence": True, "log_level": 0}
        producers, done = [Producer(settings) for _ in range(12)], Event()

        def write():
            while not done.wait(0.03):
                for producer in producers:
                    len(producer) < 100 and producer.produce("t", b"v", os.urandom(2)), producer.poll(0)

        def watch(broker):
            while not done.wait(0.01):
                with suppress(*NO_ANSWER):
                    listed[ask(broker, 3, 1, struct.pack(">i", 0), 1).take("i")] += 1

        threads = [Thread(target=write), *(Thread(target=watch, args=(broker,)) for broker in everyone)]
        [thread.start() for thread in threads], time.sleep(1.5)
        cluster.end(*everyone, how=signal.SIGTERM if FAULT else signal.SIGKILL)
        [cluster.start(broker) for broker in everyone]
        assert cluster.healthy()
        done.set(), [thread.join() for thread in threads]
        late = time.time() + 60
        if stuck := sum(producer.flush(max(0.1, late - time.time())) > 0 for producer in producers):
            return f"in round {round}, {stuck} of 12 producers deliver nothing for 60 s to a Healthy cluster; answers by count of brokers: {dict(listed)}"
        if time.time() > end:
            return None
