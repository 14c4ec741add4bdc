"""Deleting a topic must free its room, also on a full disk."""

import os
import shutil
import time

from shoal_rig.codec import array, batch, blob, pack, string
from shoal_rig.disk import Disk
from shoal_rig.shell import sh, until
from support.commands import do
from support.requests import write_to
from support.rig import FAULT, ask, case

SMALL, LARGE = batch(None, b"v"), batch(b"k", os.urandom(100_000))


def fill_behind_first_records(cluster):
    """25,000 partitions get their first record, and another program fills the disk. In the control 500 partitions get them all."""
    partitions = 25_000 if FAULT else 500
    cluster.create("wide", f"--partitions {partitions}")
    time.sleep(18)  # so that no checkpoint is due for the next 15 s
    for first in range(0, 25_000, 500):
        some = {index % partitions: SMALL for index in range(first, first + 500)}
        assert until(20, lambda: write_to("wide", some) == 500)
    sh(f"fallocate -l 1G {cluster.data(1)}/filler; cat /dev/zero >> {cluster.data(1)}/filler || true")


def unless_deletion_frees_room(cluster):
    assert until(30, lambda: not cluster.write("kept", SMALL) and "full" in cluster.cli("status").stdout)
    do(cluster, "topic delete big --yes")

    def resumes(seconds):
        return until(seconds, lambda: time.sleep(1) or cluster.write("kept", SMALL))

    if not resumes(45):
        cluster.stop(1), cluster.start(1)
        free = shutil.disk_usage(cluster.data(1)).free >> 20
        return (
            not resumes(25)
            and f"no write is taken 70 s and a restart after 200 MB were deleted, and {free} MB are free"
        )


def one_small_disk(cluster):
    Disk(cluster.data(1)).make("500M", "-m0", "-b4096", "-N", 80_000)
    cluster.grow(1), cluster.create("big"), cluster.create("kept")


@case
def deleted_segments_wait_for_a_checkpoint_without_room(cluster):
    """The disk fills just after many partitions have had their first record, and a large topic is deleted at once."""
    one_small_disk(cluster)
    usual = batch(b"k", os.urandom(50_000))
    assert all(write_to("big", {0: usual if n % 200 else LARGE}) for n in range(4000))
    fill_behind_first_records(cluster)
    return unless_deletion_frees_room(cluster)


@case
def stuck_store_frees_nothing_in_shared_files(cluster):
    """The same, but the topic is deleted 20 s later, and a few records of another lie in its shared files."""
    one_small_disk(cluster)
    huge = batch(b"k", os.urandom(500_000))
    assert all(write_to("big", {0: huge}) and (n % 50 or write_to("kept", {0: LARGE})) for n in range(400))
    fill_behind_first_records(cluster), time.sleep(20)
    return unless_deletion_frees_room(cluster)


@case
def deleted_topic_keeps_its_room_behind_one_small_segment(cluster):
    """Batches of 3.5 KB fill the disk, and their topic is deleted. Another topic has had one in a hundred, or in the control tiny ones."""
    Disk(cluster.data(1)).make("700M", "-m0", "-b4096")
    cluster.grow(1), cluster.create("big", "--partitions 100"), cluster.create("kept")
    one = batch(b"k", os.urandom(3500))
    of_big = string("big") + array([pack("i", index) + blob(one) for index in range(100)])
    of_kept = string("kept") + array([pack("i", 0) + blob(one if FAULT else SMALL)])

    def fill(*topics):
        """Gives the megabytes that were acknowledged before the disk stayed full."""
        acknowledged = refusals = 0
        while refusals < 5:
            reply = ask(1, 0, 3, pack("hhi", -1, -1, 20_000) + array(topics), 30)
            taken = sum(reply.take("hqq")[0] == 0 for _ in reply.partitions())
            acknowledged, refusals = acknowledged + taken, 0 if taken else refusals + 1
            taken or time.sleep(1)
        return acknowledged * len(one) >> 20

    before = fill(of_big, of_kept)
    do(cluster, "topic delete big --yes"), time.sleep(60), cluster.create("new", "--partitions 100")
    after = fill(of_big.replace(string("big"), string("new"), 1))
    return after < before / 2 and f"a minute after {before} MB were deleted, the disk is full again with {after} MB"
