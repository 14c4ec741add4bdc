"""Clocks that leap 60 to 70 minutes ahead must delete nothing, with or without a restart."""
import os
import time

from rig import FAULT, case
from running_time import await_date
from shoal_rig.codec import batch
from shoal_rig.shell import until


@case
def restart_ends_doubt_of_leap_forward(cluster):
    """All clocks leap AHEAD_S ahead. Then the brokers restart one by one. The control leaves out the restart."""
    cluster.grow(3), cluster.create("t", "--partitions 1 --set retention.ms=3600000"), time.sleep(3)
    assert cluster.write("t", batch(b"k", b"v", 100))
    ahead_s = int(os.environ.get("AHEAD_S", 4000))
    [cluster.harm(broker, clock_s=ahead_s) for broker in (1, 2, 3)]
    await_date(cluster, ahead_s)
    for broker in (1, 2, 3) * FAULT:
        cluster.stop(broker), cluster.start(broker), time.sleep(3)
    if until(30, lambda: time.sleep(1) or cluster.cli("consume t").returncode == 0 and len(cluster.read("t")) < 100):
        return f"{100 - len(cluster.read('t'))} of 100 records that are under a minute old are gone, with retention.ms of an hour"
