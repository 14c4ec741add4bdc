"""Moves of compacted partitions, whose leader stays and hears of each new epoch a moment after its followers."""

import json
import os
import struct
import threading
import time

from rig import FAULT, ask, case, connect, frame
from shoal_rig.codec import NO_ANSWER, batch, string, unsigned
from shoal_rig.shell import until

PARTITIONS = range(40)


def array(items):
    return struct.pack(">i", len(items)) + b"".join(items)


def move_all(via, replicas):
    one = lambda partition: struct.pack(f">ib{len(replicas)}ib", partition, len(replicas) + 1, *replicas, 0)
    moves = b"\2\2t" + unsigned(len(PARTITIONS) + 1) + b"".join(map(one, PARTITIONS))
    ask(via, 45, 0, b"\0" + struct.pack(">i", 10_000) + moves + b"\0\0\0")


def keep_writing(leader, stop):
    while not stop.is_set():
        record = batch(b"k", None if FAULT else b"v")
        entries = array([struct.pack(">ii", partition, len(record)) + record for partition in PARTITIONS])
        try:
            with connect(leader) as link:
                threading.Thread(target=lambda: [*iter(lambda: link.recv(1 << 20), b"")], daemon=True).start()
                while not stop.wait(0.02):
                    link.sendall(frame(0, 3, struct.pack(">hhi", -1, -1, 5000) + array([string("t") + entries])))
        except NO_ANSWER:
            time.sleep(0.1)


def after_one_more_death(cluster, leader, behind):
    for it in [it for it in behind if len(it["in_sync"]) == 2 and it["leader"] == leader][:1]:
        cluster.end(*set(it["in_sync"]) - {leader})
        record = batch(b"k", b"v")
        entries = array([string("t") + array([struct.pack(">ii", it["partition"], len(record)) + record])])
        error = lambda: ask(leader, 0, 3, struct.pack(">hhi", -1, -1, 5000) + entries).partition("h")
        if not until(40, lambda: error() == 0):
            return f" Its in-sync follower was then killed, and 40 s later writes still get error {error()}, though two copies are up."
    return ""


@case
def promise_displaces_follow(cluster):
    """One copy of each compacted partition is moved while the leader's link to the controller is cut. The control writes no tombstones."""
    cluster.sync_ms = dict.fromkeys(range(1, 7), float(os.environ.get("SYNC_MS", 60)))
    cluster.segment(6), cluster.grow(6), time.sleep(5)
    controller = cluster.controller()
    leader, follower, *spare = [broker for broker in cluster.running if broker != controller]
    layout = array([struct.pack(">5i", partition, 3, leader, follower, spare[0]) for partition in PARTITIONS])
    configs = array([string("cleanup.policy") + string("compact"), string("segment.ms") + string("1000")])
    ask(controller, 19, 2, array([string("t") + struct.pack(">ih", -1, -1) + layout + configs]) + struct.pack(">ib", 5000, 0))
    partitions = lambda: json.loads(cluster.cli("topic describe t --json").stdout)
    stop = threading.Event()
    time.sleep(1), threading.Thread(target=keep_writing, args=(leader, stop), daemon=True).start(), time.sleep(6)
    for turn in range(1, int(os.environ.get("MOVES", 6)) + 1):
        "NO_CUT" in os.environ or cluster.cut([leader], [controller])
        move_all(controller, [leader, follower, spare[turn % 3]]), time.sleep(6), cluster.mend()
        if not cluster.healthy(20) and not cluster.healthy(35):
            behind = [it for it in partitions() if len(it["in_sync"]) < len(it["copies"])]
            said = " ".join(cluster.cli("status").stdout.splitlines()[:4])
            seen = f"55 s after move {turn}, with every broker up, {len(behind)} partitions lack a copy, as {behind[:1]}: {said}"
            return seen + after_one_more_death(cluster, leader, behind)
        time.sleep(3)
