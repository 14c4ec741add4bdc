"""After a power cut the machines' clocks come up far behind, and more than 2 s apart."""
import time

from quorums import put
from rig import FAULT, case
from shoal_rig.codec import batch
from shoal_rig.shell import until

DAY = 86_400


@case
def clocks_reset_apart(cluster):
    """All clocks are 8 days behind after a blackout, 10 s from each other, until their time service has started. Every retention
    is the default. In the control they are just as far behind, but agree."""
    cluster.grow(3), cluster.create("t", "--partitions 1 --set message.timestamp.type=LogAppendTime"), cluster.create("right")
    cluster.cli("settings set retention.grace.ms=5000")  # only to shorten the wait from five minutes
    time.sleep(3), cluster.end(1, 2, 3)
    for broker in (1, 2, 3):
        cluster.harm(broker, clock_s=-8 * DAY - 10 * broker * FAULT), cluster.start(broker)
    time.sleep(12)
    assert put(cluster, "t", batch(b"k", b"v", 100))
    is_accepted, written = bool(put(cluster, "right", batch(b"k", b"v"), 5)), time.time()
    [cluster.harm(broker) for broker in (1, 2, 3)]
    if until(45, lambda: time.sleep(1) or (ran := cluster.cli("consume t")).returncode == 0 and len(ran.stdout.split()) < 100):
        return f"100 records are gone {time.time() - written:.0f} s after they were acknowledged, under a week's retention; a right timestamp was accepted: {is_accepted}"
    return not is_accepted and "a right timestamp was refused"


