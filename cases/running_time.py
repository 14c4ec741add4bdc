"""Only running time permits deletion."""

import time

from quorums import put
from rig import FAULT, batch, case, until

DAY = 86_400


@case
def producer_clock_deletes_early(cluster):
    """One producer's clock is 8 days behind, and every setting is the default. Ten minutes pass on all wall clocks."""
    cluster.grow(3)
    cluster.create("t")
    time.sleep(4)
    assert put(cluster, "t", batch(b"k", b"v", 100, age_s=8 * DAY * FAULT))
    for broker in (1, 2, 3):
        cluster.harm(broker, clock_s=600)

    def is_empty():
        time.sleep(1)
        ran = cluster.cli("consume t")
        return ran.returncode == 0 and not ran.stdout

    return until(15, is_empty) and "100 acknowledged records are gone after ten minutes of a week's retention"
