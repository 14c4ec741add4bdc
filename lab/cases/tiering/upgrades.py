"""Tiered topics while the last release is upgraded, and put back."""

import time

from shoal_rig.shell import until
from support.commands import must
from support.machines import roll, upgrade_by_full_stop
from support.paths import OF_VERSION_11, OF_VERSION_10
from support.rig import case
from support.tiering import claim, files_of_partition, fill_tiered, lose_every_copy, upload, with_store
from support.transactions import unless_read


def unless_old_objects_go_with_a_claim(cluster, store, values):
    values += upload(cluster, 9000, 20, len(values) + 20)
    if wrong := unless_read(cluster, "t", values):
        return wrong
    must(cluster, "topic delete t --yes")
    if not until(20, lambda: "shoal store claim" in cluster.cli("status").stdout) or not files_of_partition(store):
        return f"the old objects do not wait for a claim: {cluster.cli('status').stdout}"
    claim(cluster)
    return not until(20, lambda: not files_of_partition(store)) and "the claim deletes nothing"


@case(ci=True)
def tiered_topic_is_upgraded_put_back_and_upgraded_again(cluster):
    """Every broker leads and uploads in each mixed state. Only the last release deletes before the raise."""
    new, cluster.shoal = cluster.shoal, OF_VERSION_11
    store = with_store(cluster, 3)
    values = upload(cluster, 0, 20, 20)
    for program in new, OF_VERSION_11, new:
        for broker in 1, 2, 3:
            roll(cluster, program, [broker])
            values += upload(cluster, len(values), 20, len(values) + 20)
        if wrong := unless_read(cluster, "t", values):
            return wrong
    cluster.shoal = new
    objects = set(files_of_partition(store))
    cluster.delete_records("t", 20), time.sleep(5)
    if set(files_of_partition(store)) != objects or "delete nothing" not in cluster.cli("status").stdout:
        return f"before the raise, objects go or nothing says that they stay: {cluster.cli('status').stdout}"
    must(cluster, "raise-version 12")
    more = upload(cluster, 5000, 20, len(values) + 20)
    if wrong := unless_read(cluster, "t", values[20:] + more):
        return wrong
    assert objects <= set(files_of_partition(store)), "objects go without a claim"
    claim(cluster)
    return not until(20, lambda: objects - set(files_of_partition(store))) and "the claim deletes nothing"


@case
def last_release_deletes_again_once_it_is_put_back(cluster):
    """A topic is deleted while all brokers are new, and the upgrade is then undone."""
    new, cluster.shoal = cluster.shoal, OF_VERSION_11
    store = with_store(cluster, 3)
    upload(cluster, 0, 20, 20), roll(cluster, new), upload(cluster, 20, 20, 40)
    must(cluster, "topic delete t --yes"), roll(cluster, OF_VERSION_11)
    return not until(90, lambda: not files_of_partition(store)) and "the objects stay"


def upgrade(cluster, program):
    cluster.shoal = program
    upgrade_by_full_stop(cluster), must(cluster, "raise-version 12")


@case
def objects_of_the_release_before_the_last_carry_on(cluster):
    new, cluster.shoal = cluster.shoal, OF_VERSION_10
    store = with_store(cluster, 3)
    values = upload(cluster, 0, 100, 100)
    upgrade(cluster, new)
    return unless_old_objects_go_with_a_claim(cluster, store, values)


@case
def objects_of_a_history_that_the_last_release_has_lost_carry_on(cluster):
    """Three leaders upload, and every disk of the partition is lost: once before the upgrade, and once after it."""
    new, cluster.shoal = cluster.shoal, OF_VERSION_11
    store, values = with_store(cluster, 6, replicas=(4, 5, 6)), []
    for _ in range(3):
        values += upload(cluster, len(values), 20, len(values) + 20)
        cluster.stop(leader := cluster.leader("t")), cluster.start(leader), cluster.healthy()
    lose_every_copy(cluster)
    values += fill_tiered(cluster, 100, 1)
    assert until(30, lambda: cluster.cli("losses acknowledge") and cluster.healthy(2))
    upgrade(cluster, new)
    values += upload(cluster, 200, 20, len(values) + 20)
    lose_every_copy(cluster)
    return unless_old_objects_go_with_a_claim(cluster, store, values)
