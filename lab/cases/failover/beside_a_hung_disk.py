"""A broker turns slow while another's disk hangs."""

import time

from shoal_rig.shell import until
from support.placement import place
from support.rig import FAULT, case
from support.wires import Writers, now


@case(in_memory=True)
def hung_disk_shields_every_slow_broker(cluster):
    """One disk of six hangs, and its broker is demoted. Twenty seconds later each sync of a leader elsewhere takes 300 ms.
    In the control the first broker is killed instead."""
    cluster.grow(6)
    controller = cluster.controller()
    hung = next(it for it in (6, 5) if it != controller)
    slow = next(it for it in (1, 2, 3) if it != controller and it % 3 != hung % 3)
    others = [it for it in cluster.running if it not in (hung, slow)]
    place(cluster, "t", [slow, *others[:2]]), cluster.create("w", "--partitions 24")
    Writers(cluster, "w", 24, 0.1)
    writer = Writers(cluster, "t", 1, 0.1)
    cluster.harm_of(hung).set(sync_ms=1_000_000) if FAULT else cluster.end(hung)
    time.sleep(20)
    cluster.harm_of(slow).set(sync_ms=300)
    if not until(45, lambda: time.sleep(0.5) or f"broker {slow} demoted" in cluster.events()):
        waits = writer.waits(now() - 10)
        return f"the slow broker is not demoted in 45 s, and its writes take {waits[len(waits) // 2]:.1f} s"
