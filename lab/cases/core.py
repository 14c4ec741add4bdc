"""Faults in replication, storage and the write path."""

import os
import threading
import time

from quorums import place, put
from rig import FAULT, ask, case, connect, frame
from shoal_rig.broker import memory_mb
from shoal_rig.client import call
from shoal_rig.codec import about, array, batch, blob, listing, pack, string
from shoal_rig.shell import until


def latest_offset(broker, topic):
    """`None` if the broker does not give it."""
    error, _, offset = ask(broker, 2, 1, pack("i", -1) + about(topic, pack("q", -1))).partition("hqq")
    return None if error else offset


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


@case
def crash_while_starting_costs_trust(cluster):
    """One of two copies is down. The other's broker is restarted, and is killed while it starts.

    Its syncs take 50 ms. The machine stays up. In the control the kill comes a second later.
    """
    cluster.grow(5)
    place(cluster, "t", [4, 5])
    assert put(cluster, "t", batch(b"k", b"v", 100))
    cluster.end(5), time.sleep(3)

    def runs():
        return {file.name for file in (cluster.data(4) / "logs").glob("id.run.*")}

    cluster.stop(4)
    before, cluster.sync_ms[4] = runs(), 50
    cluster.harm(4), cluster.start(4)
    end = time.monotonic() + 10
    while runs() == before and time.monotonic() < end:
        time.sleep(0.001)
    FAULT or time.sleep(1)
    cluster.end(4)
    cluster.sync_ms[4] = 0
    cluster.harm(4), cluster.start(4)
    if not until(30, lambda: latest_offset(4, "t") == 100):
        return f"the partition has no leader 30 s after the restart: {' '.join(cluster.cli('status').stdout.split())[:260]}"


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
