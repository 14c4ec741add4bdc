"""A share group's coordinator whose metadata is late."""

import os
import time

from shoal_rig.codec import batch, pack, string
from shoal_rig.shell import until
from support.commands import do, run_at, said
from support.groups import group_at
from support.placement import place, three_on_a_segment
from support.requests import produce_at, put
from support.rig import FAULT, ask, case, host
from support.shares import Workers, order


@case
def reset_at_a_late_coordinator_is_cut_back(cluster):
    """The coordinator has yet to hear that t has a new leader, which takes 100 records. The group is set to the end."""
    controller, stale, third = three_on_a_segment(cluster)
    place(cluster, "t", [third, controller])
    group = group_at(cluster, stale)
    assert put(cluster, "t", batch(b"k", b"old", 10))
    do(cluster, f"group seek {group} t start --share"), time.sleep(2)
    FAULT and cluster.drop(stale, f"ip saddr {{ {host(controller)}, {host(third)} }} meta length > 900")
    large = (f"{side}.replication.throttled.replicas={os.urandom(500).hex()}" for side in ("leader", "follower"))
    assert run_at(cluster, "topic set other " + " ".join(large), controller).returncode == 0
    ask(controller, 45, 0, b"\0" + pack("i", 5000) + b"\2\2t\2" + pack("iB2i", 0, 3, controller, third) + bytes(3))
    ask(controller, 43, 0, pack("i", 1) + string("t") + pack("iii", 1, 0, 5000))
    assert until(20, lambda: produce_at(controller, "t", batch(b"k", b"new", 100)) is not None)
    sought = run_at(cluster, f"group seek {group} t end", controller)
    cluster.mend()
    assert cluster.healthy(60), "the cluster does not heal"
    if sought.returncode:
        do(cluster, f"group seek {group} t end")
    order(cluster, ["last"]), (workers := Workers(cluster, group)).start("librdkafka")
    assert until(60, lambda: (0, 110) in workers.settled()), "the group does not read"
    early = len(workers.settled()) - 1
    return early and f"{early} skipped records were delivered, after the seek had said {said(sought)!r}"
