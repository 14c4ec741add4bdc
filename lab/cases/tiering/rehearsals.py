"""Rehearsals on clones that a machine cannot tell from their originals."""

import os
import signal
import time
from contextlib import suppress

from shoal_rig.disk import Disk
from shoal_rig.shell import sh
from support.commands import do
from support.disks import small_disks
from support.paths import LAST_RELEASE
from support.rig import FAULT, case
from support.tiering import await_cold, fill_tiered, with_store


def rehearse(cluster, program, reboots=False):
    """Clones take the volumes' places, and that program deletes a tiered topic there. Then production starts again."""
    with_store(cluster, 3)
    values, production = fill_tiered(cluster, 0, 100), cluster.shoal
    await_cold(cluster, 100), cluster.end(1, 2, 3, how=signal.SIGTERM)
    images = {broker: Disk(cluster.data(broker)).image for broker in (1, 2, 3)}

    def run_on(suffix, program):
        cluster.shoal = program
        for broker, image in images.items():
            sh(f"mount -o loop {image}{suffix} {cluster.data(broker)}"), cluster.start(broker)
        assert cluster.healthy(60), "the cluster does not start"

    for broker, image in images.items():
        sh(f"umount {cluster.data(broker)} && cp --sparse=always {image} {image}.clone")
    reboots and cluster.reboot(1, 2, 3)
    run_on(".clone", program), do(cluster, "topic delete t --yes"), time.sleep(25)
    cluster.end(1, 2, 3, how=signal.SIGTERM), [sh(f"umount {cluster.data(broker)}") for broker in images]
    with suppress(AssertionError):
        run_on("", production)
    assert "t" in do(cluster, "topic list").split(), "production lacks its topic"
    read = cluster.cli("consume t", seconds=20).stdout.split()
    return (
        read != values and f"nobody claimed the store, and production reads {len(read)} of its 100 acknowledged records"
    )


@case
def clone_of_the_last_release_deletes_production_objects(cluster):
    """Production runs the last release, and the new one is tried on clones at the same paths. In the control both run the new one."""
    new = cluster.shoal
    cluster.shoal = LAST_RELEASE if FAULT else new
    small_disks(cluster, 3, 300)
    return rehearse(cluster, new)


@case(needs="MKFS_BTRFS")
def clone_on_btrfs_deletes_production_objects(cluster):
    """The volumes have Btrfs, which the program in MKFS_BTRFS makes. The control reboots before the rehearsal."""
    for broker in 1, 2, 3:
        folder, image = cluster.data(broker), Disk(cluster.data(broker)).image
        sh(f"mkdir {folder} && truncate -s 400M {image} && {os.environ['MKFS_BTRFS']} -q -M {image}")
        sh(f"mount -o loop {image} {folder}")
    return rehearse(cluster, cluster.shoal, reboots=not FAULT)
