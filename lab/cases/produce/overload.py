"""Many producers at once."""

import os
import struct
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from threading import Thread

from confluent_kafka import Producer
from shoal_rig.broker import memory_mb
from shoal_rig.client import call
from shoal_rig.codec import about, array, batch, blob, listing, pack, string
from shoal_rig.shell import until
from support.commands import addresses
from support.placement import place
from support.requests import latest_offset, produce_frame
from support.rig import FAULT, ask, case, connect, frame, hundred_records


@case(fails="the quick producers waited", flaky=True)
def slow_crowd_stalls_a_quick_producer(cluster):
    """P89. 450 producers each send 1 MB at 25 kB/s. Five of librdkafka write 30 kB at a time to another topic. The control has 200."""
    cluster.grow(3), place(cluster, "t", [1]), place(cluster, "quick", [1, 2, 3])
    write = memoryview(produce_frame(batch(b"k", os.urandom(1_000_000))))
    links = [connect(1, timeout=90) for _ in range(450 if FAULT else 200)]

    def trickle(link):
        for at in range(0, len(write), 10_000):
            link.sendall(write[at : at + 10_000]), time.sleep(0.4)

    threads = [threading.Thread(target=trickle, args=(link,)) for link in links]
    [thread.start() for thread in threads]

    def longest_wait(pause):
        producer, waits = Producer({"bootstrap.servers": addresses(cluster), "log_level": 0}), []
        while any(thread.is_alive() for thread in threads):
            began = time.monotonic()
            producer.produce("quick", bytes(30_000)), producer.flush(90)
            waits.append(time.monotonic() - began), time.sleep(pause)
        return round(max(waits), 1)

    with ThreadPoolExecutor(5) as pool:
        waits = list(pool.map(longest_wait, (0.1, 0.2, 0.3, 0.5, 0.7)))
    return max(waits) > 5 and f"the quick producers waited up to {waits} s for one write"


def crowd_writes(cluster, producers, each, size, pause=0):
    cluster.grow(3)
    cluster.create("t", "--partitions 1 --set retention.bytes=50MB --set segment.bytes=20MB")
    assert size < 1 << 20 or not cluster.cli("topic set t max.message.bytes=50MB").returncode
    write = frame(0, 3, pack("hhi", -1, 0, 30_000) + about("t", blob(batch(b"k", os.urandom(size)))))
    leader, closed = cluster.leader("t"), []
    links = [connect(leader, timeout=120) for _ in range(producers)]

    def send(link):
        try:
            for _ in range(each):
                for at in range(0, len(write), 1 << 20):
                    link.sendall(write[at : at + (1 << 20)]), time.sleep(pause)
        except OSError as error:
            closed.append(error)

    threads = [threading.Thread(target=send, args=(link,)) for link in links]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    sent, stored = producers * each, -1
    while stored < sent and until(10, lambda: (latest_offset(cluster.leader("t"), "t") or 0) > stored):
        stored = latest_offset(cluster.leader("t"), "t") or stored
    evicted = "memory for clients ran short" in (cluster.folder / f"{leader}.log").read_text()
    assert stored == sent or evicted, "writes were refused, as on a disk that is too slow"
    return (
        stored < sent
        and f"{sent - stored} of {sent} writes with acks=0 are not stored; {len(closed)} producers saw an error"
    )


@case
def crowd_is_dropped_not_held_back(cluster):
    """450 producers each send three batches of 1 MB with acks=0, and stay connected. The control sends as much from 50."""
    return crowd_writes(cluster, *((450, 3) if FAULT else (50, 27)), 1_000_000)


@case
def crowd_of_huge_writes_is_dropped(cluster):
    """100 producers each send a batch of 8 MB with acks=0, at 4 MB a second. The control sends as much from 20."""
    return crowd_writes(cluster, *((100, 1) if FAULT else (20, 5)), 8_000_000, 0.25)


def place_all(topic, partitions, **configs):
    """Creates a topic whose partitions are all led by broker 1, and followed by 2 and 3."""
    layout = pack("ih", -1, -1) + array(
        [pack("i", index) + array([pack("i", it) for it in (1, 2, 3)]) for index in range(partitions)]
    )
    configs = array([string(name.replace("_", ".")) + string(str(value)) for name, value in configs.items()])
    ask(1, 19, 2, array([string(topic) + layout + configs]) + pack("ib", 5000, 0)), time.sleep(1)


@case
def quiet_batches_pin_whole_frames(cluster):
    """Each of 120 quiet partitions gets a record of 16,400 bytes, while nine busy ones get 1 MB each. Then all is idle for 30 s.

    In the control the quiet partitions' records have 16,000 bytes.
    """
    cluster.grow(3)
    place_all("busy", 9, retention_bytes=5_000_000, segment_bytes=5_000_000), place_all("quiet", 120)
    large, small = (blob(batch(b"k", os.urandom(size))) for size in (1_040_000, 16_400 if FAULT else 16_000))

    def write(index):
        entries = listing(
            [("quiet", index), *(("busy", it) for it in range(9))], lambda it: small if it[0] == "quiet" else large
        )
        with connect(1, timeout=20) as link:
            return call(link, frame(0, 3, pack("hhi", -1, -1, 30_000) + entries)).partition("h") == 0

    assert all(until(60, lambda: write(index)) for index in range(120)), "a write was not acknowledged"
    time.sleep(30)
    used = {broker: memory_mb(process) for broker, process in cluster.running.items()}
    return max(used.values()) > 600 and f"30 s after the last write, the brokers hold so many MB of memory: {used}"


@case
def overload_refuses_nothing(cluster):
    """P62. Every disk takes 50 ms to sync, and 200 connections write 500 kB each as fast as they are answered, with shedding on."""
    cluster.sync_ms = dict.fromkeys((1, 2, 3), 50)
    leader, errors, records = hundred_records(cluster)[0], [], batch(b"k", b"v" * 500_000)
    assert cluster.cli("settings set load.shedding.enable=true").returncode == 0

    def write():
        with connect(leader, timeout=120) as link:
            for _ in range(6):
                errors.append(call(link, produce_frame(records)).partition("h"))

    threads = [Thread(target=write) for _ in range(200)]
    [it.start() for it in threads], [it.join() for it in threads]
    end = ask(cluster.leader("t"), 2, 1, struct.pack(">i", -1) + about("t", struct.pack(">q", -1))).partition("hqq")[2]
    return (
        errors != [0] * 1200 or end != 1300
    ) and f"1,200 writes were answered with {dict(Counter(errors))}, and {end - 100} are stored"
