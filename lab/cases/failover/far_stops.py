"""Clean stops on slow networks."""

import time

from support.rig import FAULT, case
from support.wires import Wires, now


@case(in_memory=True)
def stop_outlasts_five_seconds_on_a_far_network(cluster):
    """P36. Round trips take 120 ms, or 2 ms in the control. A broker is cut off from the others, and is told to stop."""
    wires = Wires(cluster, 3)
    wires.ways(120 if FAULT else 2), cluster.grow(3), cluster.create("t", "--partitions 3"), time.sleep(5)
    wires.dark([broker := cluster.controller() % 3 + 1])
    since = now()
    cluster.stop(broker)
    return (took := now() - since) > 5 and f"it takes {took:.1f} s to stop"
