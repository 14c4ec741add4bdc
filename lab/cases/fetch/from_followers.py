"""Consumers that name their rack."""

import os
import random
import subprocess
import threading
import time

from confluent_kafka import Producer
from shoal_rig.codec import batch
from shoal_rig.shell import until
from support.paths import STOCK_PROGRAMS, TARGET
from support.placement import place
from support.requests import EARLIEST_LOCAL, list_offset, put
from support.rig import FAULT, case, host
from support.stock_clients import NearReader, bootstrap, build_stock

PARTITIONS, CONSUMERS, RESTARTS = 48, 12, 4


@case(ci=True)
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


@case
def dropped_follower_strands_franz_go(cluster):
    """A consumer of franz-go names its rack. Its follower loses the link to the leader. It must leave that follower."""
    cluster.segment(3)
    cluster.grow(3)
    reader = NearReader(cluster)
    if FAULT:
        cluster.cut([2], [1])
    return reader.verdict("its follower lost the leader")


@case
def slow_follower_strands_franz_go(cluster):
    """A consumer of franz-go names its rack. Its follower's syncs begin to take 0.7 s. It must get the next records."""
    cluster.grow(3)
    reader = NearReader(cluster)
    if FAULT:
        cluster.sync_ms[2] = 700
        cluster.harm(2)
    reader.write(50)
    return reader.verdict("its follower's disk became slow")


class InRack:
    """Consumers of franz-go and KafkaJS. They are in the rack of broker 2, which follows broker 1."""

    def __init__(self, cluster):
        self.go_on = cluster.folder / "go-on"
        programs = {"franz-go": [build_stock(cluster, "in_rack")], "KafkaJS": ["node", STOCK_PROGRAMS / "in_rack.js"]}
        self.outputs = {name: cluster.folder / f"{name}.out" for name in programs}
        environment = os.environ | {"NODE_PATH": str(TARGET / "node-client/node_modules")}
        for name, program in programs.items():
            line = [*program, bootstrap(), "t", "r2", self.go_on]
            subprocess.Popen(line, env=environment, stdout=self.outputs[name].open("w"), stderr=subprocess.DEVNULL)
        assert until(60, lambda: not self.without(0)), "the consumers did not start"

    def lines(self, name):
        return self.outputs[name].read_text().split()

    def without(self, offset):
        return [name for name in self.outputs if str(offset) not in self.lines(name)]

    def unless_they_read(self, offset):
        self.go_on.touch()
        until(60, lambda: not self.without(offset))
        stuck, joins = " and ".join(self.without(offset)), self.lines("KafkaJS").count("joined")
        return stuck and f"{stuck} did not get offset {offset} within 60 s; KafkaJS joined its group {joins} times"


def far_behind(cluster):
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    writer = Producer({"bootstrap.servers": bootstrap(), "enable.idempotence": True, "batch.size": 100_000})
    for _ in range(10_000):
        writer.produce("t", b"v" * 1000)
    assert writer.flush(60) == 0
    return InRack(cluster)


@case
def follower_strands_a_consumer_of_uploaded_records(cluster):
    """Consumers read in their rack and fall behind. The records that they would fetch next move to the object store.
    Nothing is deleted, so they must read to the end."""
    (store := cluster.folder / "store").mkdir()
    cluster.environment["SHOAL_OBJECT_STORE"] = str(store)
    readers = far_behind(cluster)
    tiered = "topic set t remote.storage.enable=true" + " local.retention.ms=1000" * FAULT
    assert until(20, lambda: cluster.cli(tiered).returncode == 0), "the topic is not tiered"
    assert not FAULT or until(60, lambda: list_offset(cluster, EARLIEST_LOCAL)[1] > 9000), "the records stay local"
    time.sleep(5)
    return readers.unless_they_read(9999)


@case
def follower_strands_an_overtaken_consumer(cluster):
    """Consumers read in their rack and fall behind. The records that they would fetch next are deleted.
    They must go on with what is left, as their reset policy says."""
    readers = far_behind(cluster)
    if FAULT:
        cluster.delete_records("t", 9990)
        assert until(10, lambda: len(cluster.read("t")) == 10), "nothing was deleted"
    return readers.unless_they_read(9999)


def reading_at_the_end(cluster):
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    assert put(cluster, "t", batch(b"k", b"v"))
    readers = InRack(cluster)
    assert put(cluster, "t", batch(b"k", b"v")) and not readers.unless_they_read(1), "the consumers do not read"
    return readers


@case
def turning_follower_reads_off_strands_consumers(cluster):
    """Consumers read in their rack, and an operator sets `follower.fetching.enable=false`. They must go on at the leader."""
    readers = reading_at_the_end(cluster)
    if FAULT:
        assert cluster.cli("settings set follower.fetching.enable=false").returncode == 0
    time.sleep(8)
    assert put(cluster, "t", batch(b"k", b"v"))
    return readers.unless_they_read(2)


@case
def cut_off_follower_keeps_its_consumers(cluster):
    """The follower that consumers read from is cut off from the other brokers. They must go on at the leader."""
    cluster.segment(3)
    readers = reading_at_the_end(cluster)
    if FAULT:
        cluster.cut([2])
    time.sleep(8)
    assert put(cluster, "t", batch(b"k", b"v"))
    return readers.unless_they_read(2)
