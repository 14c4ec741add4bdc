"""Clocks that leap ahead must delete nothing, even if they disagree for a while."""

import time

from quorums import put
from rig import FAULT, case
from running_time import await_date
from shoal_rig.codec import batch
from shoal_rig.shell import until


@case
def dispute_and_restart_end_doubt_of_leap(cluster):
    """All clocks leap 4,000 s. For a while they are also 10 s apart, and one broker restarts. The control leaves out the restart."""
    cluster.grow(3), cluster.create("t", "--partitions 1 --set retention.ms=3600000")
    cluster.cli("settings set retention.grace.ms=5000"), time.sleep(3)  # only to shorten the wait
    assert put(cluster, "t", batch(b"k", b"v", 100))
    set_clocks = lambda apart: [cluster.harm(broker, clock_s=4000 + apart * broker) for broker in (1, 2, 3)]
    set_clocks(0)
    await_date(cluster, 4000)
    time.sleep(4), set_clocks(10), time.sleep(12)
    FAULT and (cluster.stop(1), cluster.start(1))
    time.sleep(4), set_clocks(0)
    if until(25, lambda: time.sleep(1) or (ran := cluster.cli("consume t")).returncode == 0 and len(ran.stdout.split()) < 100):
        return "100 records that are a minute old are gone, with retention.ms of an hour"


@case
def leap_into_a_dispute(cluster):
    """All clocks leap about 4,000 s, and land 10 s apart. One broker restarts, and then they agree. The control leaves out the restart."""
    cluster.grow(3), cluster.create("t", "--partitions 1 --set retention.ms=3600000")
    cluster.cli("settings set retention.grace.ms=5000"), time.sleep(3)  # only to shorten the wait
    assert put(cluster, "t", batch(b"k", b"v", 100))
    set_clocks = lambda apart: [cluster.harm(broker, clock_s=4000 + apart * broker) for broker in (1, 2, 3)]
    set_clocks(10), time.sleep(12)
    FAULT and (cluster.stop(1), cluster.start(1))
    time.sleep(4), set_clocks(0)
    if until(25, lambda: time.sleep(1) or (ran := cluster.cli("consume t")).returncode == 0 and len(ran.stdout.split()) < 100):
        return "100 records that are a minute old are gone, with retention.ms of an hour"
