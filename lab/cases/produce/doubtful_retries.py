"""What the status says of a retry that cannot be judged."""

import time

from shoal_rig.codec import batch
from support.placement import place
from support.requests import new_producer, write_error
from support.rig import FAULT, case


@case
def one_doubtful_retry_passes_for_an_eviction(cluster):
    """P75, P113. The only producer repeats its only batch with a new date, after that was deleted. The control deletes nothing."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    producer = new_producer(1)
    assert write_error(1, batch(b"k", b"v", producer=producer)) == 0
    FAULT and cluster.delete_records("t", 1), time.sleep(2)
    write_error(1, batch(b"k", b"v", producer=producer)), time.sleep(3)
    assert not cluster.metrics(1)["evicted_producers_total"]
    status = cluster.cli("status")
    return status.returncode and f"the status exits with {status.returncode}: {' '.join(status.stdout.split())[:150]}"
