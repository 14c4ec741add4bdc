"""Rehearsals on clones, some of whose machines have forgotten the originals."""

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
def clone_with_one_rebooted_voter_deletes_production_objects(cluster):
    """T3, Q25, N4. Clones take the volumes' places, and the controller's machine is rebooted before they start. They delete
    a tiered topic. Then production starts again. It takes that voter's election.
    In the control no machine is rebooted."""
    small_disks(cluster, 3, 300), with_store(cluster, 3)
    values = fill_tiered(cluster, 0, 100)
    await_cold(cluster, 100)
    rebooted = cluster.controller()
    others = sorted({1, 2, 3} - {rebooted})
    cluster.end(*others, how=signal.SIGTERM), cluster.stop(rebooted)
    images = {broker: Disk(cluster.data(broker)).image for broker in (rebooted, *others)}

    def run_on(suffix):
        for broker, image in images.items():
            sh(f"mount -o loop {image}{suffix} {cluster.data(broker)}"), cluster.start(broker)
        assert cluster.healthy(60), "the cluster does not start"

    for broker, image in images.items():
        sh(f"umount {cluster.data(broker)} && cp --sparse=always {image} {image}.clone")
    FAULT and cluster.reboot(rebooted)
    run_on(".clone")
    do(cluster, "topic delete t --yes"), time.sleep(25)
    cluster.end(1, 2, 3, how=signal.SIGTERM), [sh(f"umount {cluster.data(broker)}") for broker in images]
    with suppress(AssertionError):
        run_on("")
    assert "t" in do(cluster, "topic list").split(), "production lacks its topic"
    read = cluster.cli("consume t", seconds=20).stdout.split()
    return (
        read != values and f"nobody claimed the store, and production reads {len(read)} of its 100 acknowledged records"
    )
