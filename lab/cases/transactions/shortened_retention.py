"""Retention that is shortened on full disks, behind an open transaction."""

import os
import time

from shoal_rig.codec import batch
from shoal_rig.shell import until
from support.commands import do
from support.disks import small_disks
from support.paths import LAST_RELEASE
from support.rig import FAULT, case
from support.transactions import begin, producer


def filled_behind_a_transaction(cluster):
    cluster.create("t", "--partitions 1 --set segment.bytes=10000000")
    begin(writer := producer(cluster, "a", **{"transaction.timeout.ms": 900_000}), "debit", "t")
    filler, failures = batch(b"k", os.urandom(500_000)), 0
    for _ in range(400):
        if (failures := failures + (not cluster.write("t", filler))) > 5:
            return writer
    raise AssertionError("the disks are not full")


def stays_full(cluster):
    is_freed = until(60, lambda: time.sleep(1) or cluster.write("t", batch(b"k", bytes(500_000))))
    return not is_freed and "no write is taken for 60 s after the retention was shortened"


@case
def shortened_retention_frees_nothing_before_the_raise(cluster):
    """The brokers of the last release are replaced, and the version is not yet raised. In the control it is the newest."""
    new, cluster.shoal = cluster.shoal, LAST_RELEASE if FAULT else cluster.shoal
    small_disks(cluster, 3, 150), cluster.grow(3)
    cluster.shoal = new
    for broker in (1, 2, 3):
        cluster.stop(broker), cluster.start(broker)
        assert cluster.healthy()
    _writer = filled_behind_a_transaction(cluster)
    time.sleep(5), do(cluster, "topic set t retention.ms=1000")
    return stays_full(cluster)


@case(fails="no write is taken")
def new_leader_forgets_a_shortened_retention(cluster):
    """The leader crashes a second after the retention was shortened. In the control it stays."""
    small_disks(cluster, 3, 150), cluster.grow(3)
    _writer = filled_behind_a_transaction(cluster)
    time.sleep(5), do(cluster, "topic set t retention.ms=1000"), time.sleep(1)
    if FAULT:
        cluster.end(leader := cluster.leader("t")), cluster.start(leader)
    return stays_full(cluster)
