"""DeleteRecords on a compacted partition, of which one copy was made after the compaction."""

import struct
import time

from quorums import place, put
from rig import FAULT, ask, case
from shoal_rig.codec import about, batch, unsigned
from shoal_rig.shell import until


def move(cluster, replicas):
    moves = b"\2\2t\2" + struct.pack(">i", 0) + unsigned(len(replicas) + 1) + struct.pack(f">{len(replicas)}i", *replicas)
    assert ask(1, 45, 0, b"\0" + struct.pack(">i", 10_000) + moves + b"\0\0\0").data.endswith(b"\0\0\0\0\0\0"), "it was refused"
    assert until(20, lambda: cluster.layout("t")[1] == replicas) and cluster.healthy()
    time.sleep(2)


def earliest(broker):
    error, _, offset = ask(broker, 2, 1, struct.pack(">i", -1) + about("t", struct.pack(">q", -2))).partition("hqq")
    return not error and [offset]


@case
def floor_in_a_gap(cluster):
    """P53. A copy that was sent a gap is cut off during a DeleteRecords, and then succeeds its leader. The control has no gap."""
    cluster.segment(3), cluster.grow(3), place(cluster, "t", [1, 2])
    assert cluster.cli("topic set t cleanup.policy=compact,delete segment.ms=1000").returncode == 0
    assert all(put(cluster, "t", batch(b"k" if FAULT else b"k%d" % n, b"v")) for n in range(100))
    move(cluster, [1])  # any new epoch will do
    assert put(cluster, "t", batch(b"k", b"last"))
    time.sleep(6), move(cluster, [1, 3])
    cluster.cut([3]), time.sleep(5)
    reply = ask(1, 21, 0, about("t", struct.pack(">qi", 50, 5000)))
    assert (reply.take("i"), reply.partition("qh"))[1] == (50, 0) and until(5, lambda: earliest(1)) == [50]
    cluster.end(1), cluster.mend()
    assert until(20, lambda: earliest(3)), "broker 3 does not lead"
    time.sleep(5)
    return earliest(3) != [50] and f"DeleteRecords and ListOffsets gave 50, and the next leader gives {earliest(3)}"
