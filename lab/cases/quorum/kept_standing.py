"""Voters whose processes restart on machines that stay up, with the same disks and the same /dev/shm."""

import os
import time

from shoal_rig.codec import batch
from shoal_rig.shell import sh
from support.machines import old_cluster
from support.paths import LAST_RELEASE
from support.placement import place
from support.requests import put
from support.rig import FAULT, case


def in_containers(cluster, make_volume):
    """Each start gets mounts of its own, as a container does."""
    for broker in 1, 2, 3:
        cluster.data(broker).mkdir(), make_volume(cluster.data(broker))
    start = cluster.start
    cluster.start = lambda broker: start(broker, ["unshare", "--mount"] if FAULT else [])


def tmpfs(folder):
    sh(f"mount -t tmpfs tmpfs {folder}")


def btrfs(folder):
    sh(f"truncate -s 400M {folder}.image && {os.environ['MKFS_BTRFS']} -q -M {folder}.image")
    sh(f"mount -o loop {folder}.image {folder}")


def no_writes(cluster, topic):
    if not put(cluster, topic, batch(b"k", b"v"), 30):
        return "no write for 30 s: " + " ".join(cluster.cli("status").stdout.split())[:300]


def two_of_three_return(cluster):
    assert put(cluster, "t", batch(b"k", b"v"))
    processes = [cluster.running.pop(broker) for broker in (1, 2, 3)]
    [it.kill() for it in processes], [it.wait() for it in processes]
    cluster.start(1), cluster.start(2)
    return no_writes(cluster, "t")


def crash_beside_a_silent_voter(cluster):
    leader, silent = {1, 2, 3} - {controller := cluster.controller()}
    place(cluster, "u", [leader, controller, silent])
    sh(f"ip link set v{silent} down"), cluster.end(silent), time.sleep(12)
    assert put(cluster, "u", batch(b"k", b"v"))
    cluster.end(leader), cluster.start(leader)
    return no_writes(cluster, "u")


@case
def restarted_container_loses_its_vote(cluster):
    """N16, P91. The volumes have no numbered device, as with Btrfs and ZFS. Every process is killed, and two are started again.
    In the control they keep their mounts."""
    in_containers(cluster, tmpfs), cluster.grow(3), cluster.create("t")
    return two_of_three_return(cluster)


@case(needs="MKFS_BTRFS")
def restarted_container_on_btrfs_loses_its_vote(cluster):
    """N16. On Btrfs, which the program in MKFS_BTRFS makes, one machine has been without power for 12 s.
    A leader crashes, and is started again at once."""
    cluster.segment(3), in_containers(cluster, btrfs), cluster.grow(3)
    return crash_beside_a_silent_voter(cluster)


@case
def upgraded_voter_loses_its_vote(cluster):
    """N16. The same on any file system, if the process that crashes is of the last release, and the new one is installed.
    In the control the new one has run all along."""
    cluster.segment(3), old_cluster(cluster, 3, LAST_RELEASE if FAULT else cluster.shoal)
    return crash_beside_a_silent_voter(cluster)
