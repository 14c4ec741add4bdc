"""Clones of a cluster's volumes, on its own machines."""

import signal
import time
from contextlib import suppress

from shoal_rig.disk import Disk
from shoal_rig.shell import sh
from support.commands import do
from support.disks import small_disks
from support.rig import FAULT, case
from support.tiering import await_cold, fill_tiered, with_store


@case
def clone_on_the_same_machines_deletes_production_objects(cluster):
    """In a maintenance window, clones of the volumes are mounted for a rehearsal, which deletes a topic. The control reboots first."""
    small_disks(cluster, 3, 300), with_store(cluster, 3)
    values = fill_tiered(cluster, 0, 100)
    await_cold(cluster, 100), cluster.end(1, 2, 3, how=signal.SIGTERM)

    def run_on(suffix):
        for broker in 1, 2, 3:
            (
                sh(f"mount -o loop {Disk(cluster.data(broker)).image}{suffix} {cluster.data(broker)}"),
                cluster.start(broker),
            )
        assert cluster.healthy(60), "the cluster does not start"

    for broker in 1, 2, 3:
        image = Disk(cluster.data(broker)).image
        sh(f"umount {cluster.data(broker)} && cp --sparse=always {image} {image}.clone")
    FAULT or cluster.reboot(1, 2, 3)
    run_on(".clone"), do(cluster, "topic delete t --yes"), time.sleep(25), cluster.end(1, 2, 3, how=signal.SIGTERM)
    [sh(f"umount {cluster.data(broker)}") for broker in (1, 2, 3)]
    with suppress(AssertionError):
        run_on("")
    assert "t" in do(cluster, "topic list").split(), "production lacks its topic"
    read = cluster.cli("consume t", seconds=20).stdout.split()
    return (
        read != values and f"nobody claimed the store, and production reads {len(read)} of its 100 acknowledged records"
    )
