"""Clocks, disks and old logs that the cluster judges wrongly, since it has nothing to compare them with."""

import threading
import time

from copying import said
from doors import write
from operating import take_over
from quorums import look_through, place, put, voters
from rig import FAULT, ask, case, connect
from shoal_rig.codec import about, batch, compact_string, pack
from shoal_rig.shell import until


@case
def clocks_that_were_always_behind_refuse_right_timestamps(cluster):
    """After a blackout all clocks are two hours behind. In the control it is half an hour."""
    behind_s = 7200 if FAULT else 1800
    cluster.grow(3), cluster.create("t"), time.sleep(3), cluster.end(1, 2, 3)
    for broker in 1, 2, 3:
        cluster.harm(broker, clock_s=-behind_s), cluster.start(broker)
    time.sleep(12)
    assert put(cluster, "t", batch(b"k", b"v", age_s=behind_s)), "no write is taken"
    error = write(connect(cluster.leader("t")), batch(b"k", b"v"))
    return error and f"a right timestamp gets error {error}"


@case
def sometimes_in_time(cluster):
    """P30, P31. For a minute, a leader's journal stalls for 1.9 s in every 2.2 s. In the control it has no breaks."""
    cluster.grow(3)
    bad, *others = sorted(cluster.running, key=lambda broker: broker == cluster.controller())
    place(cluster, "t", [bad, *others]), look_through(cluster, others[0])

    def stall():
        while True:
            cluster.harm(bad, delay_ms=-1, thread=b"journal"), time.sleep(1.9)
            FAULT and (cluster.harm(bad), time.sleep(0.3))

    threading.Thread(target=stall, daemon=True).start()
    began, stood = time.monotonic(), 0
    while (at := time.monotonic()) < began + 60:
        put(cluster, "t", batch(b"k", b"v"))
        if at > began + 30 and (waited := time.monotonic() - at) > 1:
            stood += waited
        time.sleep(0.02)
    return stood > 10 and f"writes stood for {stood:.0f} of the last 30 s; it still leads: {cluster.leader('t') == bad}"


def hand_over(cluster, replicas):
    """Makes the first of the replicas of t its leader."""
    listed = pack(f"b{len(replicas)}i", len(replicas) + 1, *replicas)
    ask(replicas[0], 45, 0, pack("bib", 0, 5000, 2) + compact_string("t") + pack("bi", 2, 0) + listed + bytes(3))
    deadline = time.monotonic() + 20
    while cluster.leader("t") != replicas[0]:
        assert time.monotonic() < deadline, "the leader does not move"
        ask(replicas[0], 43, 0, about("t", pack("i", 5000)))


@case
def very_old_log_raises_a_false_alarm(cluster):
    """A follower is away while 1,100 leaders each take a record, all are deleted, and a voter takes over, which loses
    nothing. In the control there are 100 leaders."""
    cluster.grow(5), cluster.grow(6), place(cluster, "t", [4, 5, 6]), look_through(cluster, 4)
    assert put(cluster, "t", batch(b"k", b"v", 100)) and until(20, lambda: voters(cluster, 1) == {1, 2, 3, 4, 5})
    time.sleep(3), cluster.stop(6)
    for turn in range(reigns := 1100 if FAULT else 100):
        hand_over(cluster, [4, 5, 6] if turn % 2 else [5, 4, 6])
        assert put(cluster, "t", batch(b"k", b"v"))
    cluster.delete_records("t", 100 + reigns), time.sleep(3), cluster.end(1, 2, 3), take_over(cluster, 4)
    for broker in 1, 2, 3:
        cluster.wipe(broker), cluster.start(broker)
    assert until(40, lambda: cluster.cli("topic create later").returncode == 0), "the take-over has failed"
    for replicas in [5, 4, 6], [4, 5, 6]:
        time.sleep(10), hand_over(cluster, replicas)
        assert put(cluster, "t", batch(b"k", b"v"))
    # A restart may bring the old reigns back from the WAL, and only a deletion forgets them.
    cluster.delete_records("t", 101 + reigns), time.sleep(3), cluster.cli("losses acknowledge")
    assert until(10, lambda: "loss alarm" not in cluster.cli("status").stdout), "the take-over's own alarm stays"
    cluster.start(6)
    if until(20, lambda: "loss alarm" in cluster.cli("status").stdout):
        return f"nothing is lost, and there is an alarm: {said(cluster.cli('losses'))}"
    assert cluster.healthy()
