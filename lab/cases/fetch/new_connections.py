"""Readers that connect anew for each fetch."""

import time

from shoal_rig.codec import about, batch, pack, string
from support.placement import place
from support.requests import put
from support.rig import FAULT, ask, case


@case
def new_connections_are_refused_after_a_fence(cluster):
    """P59. A broker without a replica dies. A reader with no handshake sends each Fetch of version 11 over a new connection.
    In the control it names the leader's epoch."""
    cluster.grow(4), place(cluster, "t", [1, 2, 3])
    assert put(cluster, "t", batch(b"k", b"v"))
    wanted = about("t", pack("iqqi", -1 if FAULT else 0, 0, -1, 1 << 20))
    request, refused = pack("iiiibii", -1, 0, 1, 1 << 20, 0, 0, -1) + wanted + bytes(4) + string(""), []
    cluster.end(4)
    for _ in range(200):
        reply = ask(1, 1, 11, request)
        reply.take("ihi")
        reply.partition("h") and refused.append(time.monotonic()), time.sleep(0.1)
    return refused[9:] and f"a healthy partition is refused for {refused[-1] - refused[0]:.0f} s, {len(refused)} times"
