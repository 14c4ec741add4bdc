"""Reads whose leader is slow to confirm that it still leads."""

import struct
import threading
import time

from rig import FAULT, ask, case
from shoal_rig.codec import about, batch


@case
def lease_uses_up_the_wait_for_the_disk(cluster):
    """Both followers stall for 1.8 s, while a fetch that may wait 500 ms, as stock clients' do, asks for records that have left memory."""
    cluster.grow(3), cluster.create("t")
    assert all(cluster.write("t", batch(b"k", b"v" * 10_000, 10)) for _ in range(200))
    time.sleep(20)
    leader, replicas = cluster.layout("t")
    for follower in set(replicas) - {leader}:
        threading.Thread(target=cluster.pause, args=[follower, 1800 if FAULT else 500]).start()
    time.sleep(0.05)
    asked, reply = time.monotonic(), ask(leader, 1, 4, struct.pack(">iiiib", -1, 500, 1, 1 << 20, 0) + about("t", struct.pack(">qi", 0, 1 << 20)))
    waited, _, (error, end, _, _, size) = time.monotonic() - asked, reply.take("i"), reply.partition("hqqii")
    time.sleep(1)
    return not error and size <= 0 and f"after {waited:.1f} s a fetch of offset 0 gave no error and no record, though the log ends at {end}"
