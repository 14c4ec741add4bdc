"""Retention by age, on a partition that is moved."""

import struct
import time

from quorums import place, put
from rig import FAULT, ask, case
from shoal_rig.codec import about, batch, unsigned
from shoal_rig.shell import until


def move(replicas):
    moves = b"\2\2t\2" + struct.pack(">i", 0) + unsigned(len(replicas) + 1) + struct.pack(f">{len(replicas)}i", *replicas)
    assert ask(1, 45, 0, b"\0" + struct.pack(">i", 10_000) + moves + b"\0\0\0").data.endswith(b"\0\0\0\0\0\0"), "it was refused"


def age_of_oldest(cluster):
    _, time_ms, offset = ask(cluster.leader("t"), 2, 1, struct.pack(">i", -1) + about("t", struct.pack(">q", 0))).partition("hqq")
    return offset >= 0 and (round(time.time() - time_ms / 1000), offset)


@case
def moves_keep_old_records(cluster):
    """P52. A topic with retention.ms of 50 s and segment.ms of 20 s takes 500 kB a second, and is moved every 40 s."""
    cluster.grow(6), place(cluster, "t", [1, 2, 3], retention_ms=50_000)
    assert cluster.cli("topic set t segment.ms=20000").returncode == 0
    assert cluster.cli("settings set retention.grace.ms=1000").returncode == 0  # as five minutes are to a week
    for lap in range(6):
        end = time.monotonic() + 40
        while time.monotonic() < end:
            assert put(cluster, "t", batch(b"k", b"v" * 100_000))
            time.sleep(0.2)
        FAULT and lap < 5 and move([[4, 5, 6], [1, 2, 3]][lap % 2])
    age, offset = until(10, lambda: age_of_oldest(cluster))
    return age > 100 and f"the record at offset {offset} is {age} s old, and is still served"
