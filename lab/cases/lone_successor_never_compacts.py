"""A compacted partition that its lone in-sync leader cannot serve."""

import os
import struct
import threading
import time

from quorums import place, put
from rig import FAULT, ask, case, connect, frame
from shoal_rig.codec import NO_ANSWER, about, batch
from shoal_rig.shell import until


def fetch_from_start(broker):
    reply = ask(broker, 1, 4, struct.pack(">iiiib", -1, 0, 1, 1 << 20, 0) + about("t", struct.pack(">qi", 0, 1 << 20)))
    return reply.take("i"), reply.partition("hqqii")


def keep_writing(broker, stop):
    record = batch(b"busy", b"v")
    request = frame(0, 3, struct.pack(">hhi", -1, -1, 5000) + about("t", struct.pack(">i", len(record)) + record))
    try:
        with connect(broker) as link:
            while not stop.wait(0.005):
                link.sendall(request)
    except NO_ANSWER:
        pass


@case
def lone_successor_never_compacts(cluster):
    """P6. The follower of a compacted partition crashes and returns. Just after that its leader dies, under writes (not in the control)."""
    cluster.grow(3), place(cluster, "t", [1, 2])
    assert cluster.cli("topic set t cleanup.policy=compact segment.ms=2000").returncode == 0
    assert put(cluster, "t", batch(b"a", b"kept")) and put(cluster, "t", batch(b"b", b"v")) and put(cluster, "t", batch(b"b", b"v" if "NO_TOMBSTONE" in os.environ else None))
    time.sleep(7)  # both compact
    cluster.sync_ms[1] = 20  # an ordinary disk, so that some write is always on its way
    cluster.harm(1), cluster.end(2), cluster.start(2)
    assert put(cluster, "t", batch(b"c", b"v"))
    stop = threading.Event()
    FAULT and threading.Thread(target=keep_writing, args=(1, stop)).start()
    time.sleep(float(os.environ.get("AFTER", 0.4)))
    cluster.end(1), stop.set()
    assert until(15, lambda: cluster.leader("t") == 2), "broker 2 had not been vouched for"
    if until(60, lambda: fetch_from_start(2)[1][0] == 0):
        return None
    seen = f"broker 2 has led for 60 s, and a fetch at offset 0 still gets error {fetch_from_start(2)[1][0]}"
    cluster.start(1)
    return f"{seen}; once broker 1 is back, {len(until(30, lambda: cluster.read('t')) or [])} records are read"
