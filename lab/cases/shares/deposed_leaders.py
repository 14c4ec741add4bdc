"""A leader whose metadata is late."""

import os
import time

from shoal_rig.client import call
from shoal_rig.codec import batch, compact_string, pack
from shoal_rig.shell import until
from support.commands import do, run_at
from support.groups import group_at
from support.placement import place, three_on_a_segment
from support.requests import latest_offset, once, produce_at, put
from support.rig import FAULT, ask, case, connect, frame, host


def share_lag(link, group):
    """What DescribeShareGroupOffsets gives for t, or nothing if it gives an error."""
    reply = call(link, frame(90, 1, b"\0\2" + compact_string(group) + b"\2\2t\2" + pack("i", 0) + bytes(3)))
    if reply.take(f"6x{len(group) + 1}xB") == 2:
        lag, error = reply.take("2x16xx4x8x4xqh")
        return None if error else lag


@case
def deposed_leader_tells_too_small_a_share_lag(cluster):
    """P16, Q20. A share group's coordinator leads t. Its metadata is late while t moves away and takes 100 records."""
    controller, stale, third = three_on_a_segment(cluster)
    place(cluster, "t", [stale, controller, third])
    group = group_at(cluster, stale)
    assert put(cluster, "t", batch(b"k", b"old", 10))
    do(cluster, f"group seek {group} t end --share"), time.sleep(2)
    assert share_lag(link := connect(stale), group) == 0
    FAULT and cluster.drop(stale, f"ip saddr {{ {host(controller)}, {host(third)} }} meta length > 900")
    large = (f"{side}.replication.throttled.replicas={os.urandom(500).hex()}" for side in ("leader", "follower"))
    assert run_at(cluster, "topic set other " + " ".join(large), controller).returncode == 0
    ask(controller, 45, 0, b"\0" + pack("i", 5000) + b"\2\2t\2" + pack("iB2i", 0, 3, controller, third) + bytes(3))
    assert until(20, lambda: produce_at(controller, "t", batch(b"k", b"new", 100)) is not None)
    told = [(time.sleep(0.5), once(lambda: share_lag(link, group)))[1] for _ in range(6)]
    end = once(lambda: latest_offset(stale, "t"))
    return any(it in range(100) for it in told) and (
        f"100 acknowledged records wait, and for 3 s the lag is told as {told}. ListOffsets there gives {end}"
    )
