"""Copies of a source that deletes records as fast as it gets them."""

import threading
import time

from copies import second_cluster, transacting
from copying import said
from mirrors import addresses
from rig import FAULT, case
from shoal_rig.shell import until


@case
def single_copy_stalls_while_the_source_deletes(cluster):
    """M1. The source is busy with transactions, and purges one of their topics twice a second. The control purges nothing."""
    cluster.grow(3), cluster.create("t"), cluster.create("u")
    second, over = second_cluster(cluster), threading.Event()

    def purge():
        while FAULT and not over.wait(0.5):
            cluster.delete_records("t", -1)

    threading.Thread(target=purge, daemon=True).start()
    with transacting(cluster, ["t", "u"]):
        assert until(30, lambda: cluster.read("u"))
        end = time.monotonic() + 20
        while (began := time.monotonic()) < end:
            done = second.cli(f"mirror --once --from {addresses(cluster)}", seconds=60)
            if done.returncode:
                return f"the copy fails after {time.monotonic() - began:.0f} s: {said(done)}"
    over.set()
