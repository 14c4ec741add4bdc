"""A follower behind a link that has flapped."""

import os
import time

from shoal_rig.codec import batch
from shoal_rig.shell import sh, until
from support.placement import place
from support.requests import look_through, put
from support.rig import FAULT, case, host


@case
def resting_follower_keeps_writes_waiting(cluster):
    """P31, P115. One link loses large packets twice, for 12 s each. When it is sound again, the other follower is killed."""
    cluster.segment(5), cluster.grow(5)
    leader, other, resting = [it for it in cluster.running if it != cluster.controller()][:3]
    place(cluster, "t", [leader, other, resting]), look_through(cluster, leader)
    large, nft = f"ip saddr {host(leader)} meta length > 1400", f"{cluster.inside(resting)} nft"
    cluster.drop(resting, large)
    assert all(put(cluster, "t", batch(b"k", b"v" * 20_000)) for _ in range(5))
    time.sleep(12), cluster.mend()
    chain = "add table ip seen; add chain ip seen in { type filter hook input priority 0; }"
    sh(f"{nft} '{chain}; add rule ip seen in {large} counter'")
    assert until(30, lambda: "packets 0" not in os.popen(f"{nft} list ruleset").read()), "no large packet comes"
    time.sleep(1), FAULT and cluster.drop(resting, large), time.sleep(12), cluster.mend(), time.sleep(3)
    cluster.end(other)
    gap = cluster.longest_gap("t", batch(b"k", b"v"), 50, timeout=2)
    return gap > 15 and f"with two live replicas and a sound network, no write was acknowledged for {gap} s"
