"""Replicas that catch up under load."""

import os
import random
import struct
import subprocess
import threading
import time

from confluent_kafka import Producer
from shoal_rig.codec import NO_ANSWER, about, batch, string
from shoal_rig.network import Switch
from shoal_rig.shell import sh, until
from support.commands import succeeds
from support.placement import place, place_partitions, place_with_configs, stock
from support.requests import in_sync
from support.rig import FAULT, ask, case, connect, frame

PARTITIONS = 60


def partitions():
    """The leader and the size of the in-sync set of each."""
    reply = ask(1, 3, 4, struct.pack(">i", 1) + string("t") + b"\0")
    for _ in range(reply.take("ii")[1]):
        reply.take("i"), reply.string(), reply.take("i"), reply.string()
    reply.string(), reply.take("iih"), reply.string()
    found = {}
    for _ in range(reply.take("bi")[1]):
        _, index, leader = reply.take("hii")
        found[index] = leader, [len([reply.take("i") for _ in range(reply.take("i"))]) for _ in "ri"][1]
    return found


@case
def busy_partition_never_catches_up(cluster):
    """30 MB a second in batches of 100 KB, and syncs of 40 ms. The control has a fifth of the load. Needs 4 GB of disk."""
    rate = int(os.environ.get("RATE", 300 if FAULT else 60))
    cluster.sync_ms = dict.fromkeys((1, 2, 3), int(os.environ.get("SYNC_MS", 40)))
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    one, done = batch(b"k", b"v" * 100_000), threading.Event()
    request = frame(0, 3, struct.pack(">hhi", -1, -1, 5000) + about("t", struct.pack(">i", len(one)) + one))

    def write():
        link, due = connect(1, timeout=60), time.monotonic()
        threading.Thread(target=lambda: all(iter(lambda: link.recv(1 << 20), b"")), daemon=True).start()
        while not done.is_set():
            link.sendall(5 * request)
            due += 10 / rate
            time.sleep(max(0, due - time.monotonic()))

    def held(broker):
        return int(subprocess.getoutput(f"du -sm --apparent-size {cluster.data(broker)}/logs 2>/dev/null").split()[0])

    [threading.Thread(target=write, daemon=True).start() for _ in range(2)]
    time.sleep(8)
    assert partitions()[0] == (1, 3), "three copies do not carry this load"
    cluster.stop(3), time.sleep(4), cluster.start(3)
    behind = [time.sleep(10) or held(1) - held(3) for _ in range(3)]
    in_sync = partitions()[0][1]
    done.set()
    return in_sync < 3 and f"after a restart of 4 s it is {behind} MB behind, at steps of 10 s"


@case
def never_catches_up(cluster):
    """ROUND_TRIP_MS=0 SYNC_MS=40 RATE=24000 shows it with slow disks in place of distance."""
    round_trip, sync, rate = (
        int(os.environ.get(name, usual)) for name, usual in (("ROUND_TRIP_MS", 60), ("SYNC_MS", 0), ("RATE", 18000))
    )
    rate = rate if FAULT else rate // 4
    cluster.sync_ms = dict.fromkeys((1, 2, 3), sync)
    round_trip and cluster.wire(3, lambda a, b: round_trip * (a != b))
    cluster.grow(3)
    cluster.create("t", f"--partitions {PARTITIONS}")
    known, one, done = partitions(), batch(b"k", b"v" * 20), threading.Event()

    def read(link):
        try:
            while link.recv(1 << 20):
                pass
        except OSError:
            pass

    def write(broker):
        while not done.is_set():
            try:
                with connect(broker) as link:
                    threading.Thread(target=read, args=(link,), daemon=True).start()
                    due = time.monotonic()
                    while not done.is_set():
                        led = [
                            struct.pack(">ii", index, len(one)) + one
                            for index, (leader, _) in list(known.items())
                            if leader == broker
                        ]
                        link.sendall(
                            5
                            * frame(
                                0,
                                3,
                                struct.pack(">hhii", -1, -1, 5000, 1)
                                + string("t")
                                + struct.pack(">i", len(led))
                                + b"".join(led),
                            )
                        )
                        due += 5 * PARTITIONS / rate
                        time.sleep(max(0, due - time.monotonic()))
            except NO_ANSWER:
                time.sleep(0.2)

    def whole(seconds, or_sooner=False):
        for _ in range(seconds):
            time.sleep(1), known.update(partitions())
            count = sum(size == 3 for _, size in known.values())
            if or_sooner and count == PARTITIONS:
                break
        return count

    for broker in (1, 2, 3):
        threading.Thread(target=write, args=(broker,), daemon=True).start()
    assert whole(15) == PARTITIONS, "three copies do not carry this load"
    cluster.stop(3), whole(3), cluster.start(3)
    count = whole(90, or_sooner=True)
    done.set()
    return (
        count < PARTITIONS
        and f"90 s after a restart of 3 s, {count} of {PARTITIONS} partitions have all copies in sync"
    )


@case
def batch_outlasts_link(cluster):
    """A follower's link carries 1.5 Mbit/s. One batch of 1 MB is written, which takes 6 s on it, and nothing else."""
    cluster.segment(3), cluster.grow(3)
    place_with_configs(cluster, "t", [1, 2, 3])
    assert succeeds(cluster, "settings set slow.broker.detection.enable=false")
    sh("tc qdisc add dev v3 root tbf rate 1500kbit burst 16k latency 50ms")
    for _ in range(1 if FAULT else 10):
        assert cluster.write("t", batch(b"k", b"v" * 1000, 1000 if FAULT else 100))
        time.sleep(1)
    if not until(60, lambda: 3 in in_sync("t")):
        return "after 60 s the follower has still not got the batch, and is out of sync"


@case(in_memory=True)
def catching_up_crawls_on_far_links(cluster):
    """An emptied broker copies 300 MB beside a light writer. The links are idle, and their round trips wander between
    100 and 300 ms. In the control they take 10 ms."""
    switch, dice = Switch(cluster.folder), random.Random(1)
    cluster.wire(3, lambda a, b: (100 if FAULT else 10) * (a != b))
    cluster.grow(3)
    place_partitions(cluster, "t", *[[1, 2, 3]] * 6)
    producer = Producer(stock(cluster))
    for number in range(3000):
        producer.produce("t", b"v" * 100_000, partition=number % 6)
    assert producer.flush(100) == 0

    def write_and_wander():
        for number in range(3000):
            producer.produce("t", b"w", partition=number % 6), time.sleep(0.02)
            if FAULT and number % 8 == 0:
                switch.set_round_trips(lambda a, b, ms=dice.uniform(100, 300): ms * bool(a and b))

    def copied_mb():
        return int(subprocess.run(["du", "-sm", cluster.data(3)], capture_output=True).stdout.split()[0])

    threading.Thread(target=write_and_wander, daemon=True).start()
    cluster.stop(3), cluster.wipe(3), time.sleep(6), cluster.start(3), time.sleep(2)
    return not until(28, lambda: copied_mb() >= 250) and f"only {copied_mb()} MB were copied in 30 s"
