"""Backups and commands of earlier releases."""

import time

from shoal_rig.codec import batch
from shoal_rig.shell import sh, until
from support.commands import addresses, do, said
from support.network import drop_large
from support.paths import OF_VERSION_11, OF_VERSION_10
from support.placement import move
from support.rig import FAULT, case, host
from support.standbys import force, mirror, second_cluster, site, state, upgrade, work
from support.stock_clients import EAGER
from support.tiering import lose_a_marker
from support.transactions import begin, committed_values, producer


def unless_inherited(cluster, release):
    """That release makes a backup, and this one the next of the same brokers. This one restores both, and that one the later."""
    new, cluster.shoal, store = cluster.shoal, release, cluster.folder / "backups"
    cluster.grow(3), cluster.create("t"), cluster.create("c", f"--partitions 1 {EAGER}"), work(cluster, 0)
    do(cluster, f"backup --to {store}")
    cluster.shoal, first = new, state(cluster)
    work(cluster, 1), do(cluster, f"backup --to {store}")
    last, sites = state(cluster), [site(cluster, it) for it in (7, 8)]
    for number, it in enumerate(sites, 1):
        do(it, f"restore --consumers-restarted --from {store} --backup {number}")
    [do(cluster, f"topic delete {it} --yes") for it in "tc"]
    refused = cluster.cli(f"restore --consumers-restarted --from {store} --topics t,c")
    assert "raise-version" in refused.stderr and "t" not in do(cluster, "topic list").split(), said(refused)
    cluster.shoal = release
    do(cluster, f"restore --from {store} --topics t,c")
    return (found := [state(it) for it in (*sites, cluster)]) != [
        first,
        last,
        last,
    ] and f"{found} is not {(first, last)}"


@case(ci=True)
def backups_of_the_last_release_are_restored(cluster):
    """M4. The brokers and the first backup are of 0.4.0."""
    return unless_inherited(cluster, OF_VERSION_11)


@case(ci=True)
def backups_of_version_10_are_restored(cluster):
    """M4. They are of 0.3.0."""
    return unless_inherited(cluster, OF_VERSION_10)


def old_standby_between_markers(cluster, founder):
    """A mirror of 0.4.0 dies when t has a transaction's marker. That of u travels with a large record, and is lost.

    The standby runs 0.4.0 too, and has the cluster version of its founder.
    """
    cluster.grow(1), cluster.create("t"), cluster.create("u")
    ours, cluster.shoal = cluster.shoal, founder
    second, cluster.shoal = second_cluster(cluster), ours
    founder == OF_VERSION_11 or upgrade(second, OF_VERSION_11)
    begin(writer := producer(cluster, "a", **{"transaction.timeout.ms": 300_000}), "both", "t", "u")
    do(second, f"mirror --once --from {addresses(cluster)}"), move(second, "t", [7, 8, 9]), move(second, "u", [8, 9, 7])
    writer.commit_transaction(20)
    assert until(20, lambda: committed_values(cluster, "u")) and cluster.write("u", batch(b"k", b"x" * 30_000))
    drop_large(f"ip daddr {host(8)} tcp dport 9092")
    running = mirror(addresses(cluster), second)
    assert until(30, lambda: committed_values(second, "t")), "no marker is copied"
    time.sleep(1), running.kill()
    assert not committed_values(second, "u"), "the link was not slow"
    sh("nft flush ruleset")
    return second


def restore_in_place(cluster, flags):
    [cluster.cli(f"topic delete {it} --yes") for it in "tu"]
    return cluster.cli(f"restore --from {cluster.folder}/backups --topics t,u {flags}")


def unless_whole(cluster, done):
    assert not done.returncode, said(done)
    is_whole = until(10, lambda: all("both" in committed_values(cluster, it) for it in "tu"))
    return not is_whole and f"the transaction is restored in part: {said(done)}"


@case(ci=True)
def old_restore_drops_the_added_markers(cluster):
    """M8. A backup of 0.4.0 lacks a marker. 0.3.0 must refuse it, and this release must add the marker."""
    do(old_standby_between_markers(cluster, OF_VERSION_11), f"backup --to {cluster.folder}/backups")
    ours, cluster.shoal = cluster.shoal, OF_VERSION_10
    if FAULT and "needs a later release" not in (done := restore_in_place(cluster, "")).stderr:
        return said(done)
    cluster.shoal = ours
    return unless_whole(cluster, restore_in_place(cluster, "--consumers-restarted"))


@case(ci=True)
def backup_of_an_unsure_standby_only_warns(cluster):
    """M8. A standby of cluster version 10 has half a transaction. It is backed up by 0.4.0, and after each step of its upgrade."""
    second, backup = old_standby_between_markers(cluster, OF_VERSION_10), f"backup --to {cluster.folder}/backups"
    do(second, backup), upgrade(second, cluster.shoal)
    for step, words in ("raise-version 12", "raise-version"), (f"mirror --once --from {addresses(cluster)}", "no cut"):
        if not (made := second.cli(backup)).returncode or words not in made.stderr:
            return f"before `shoal {step}`, the backup ends with {made.returncode}: {said(made)}"
        do(second, step)
    do(second, backup)
    return unless_whole(cluster, restore_in_place(cluster, "--consumers-restarted"))


@case(ci=True)
def old_backup_in_doubt_is_restored_only_on_request(cluster):
    """M8. 0.4.0 has backed that standby up."""
    do(old_standby_between_markers(cluster, OF_VERSION_10), f"backup --to {cluster.folder}/backups")
    refused = restore_in_place(cluster, "--consumers-restarted")
    if "--accept-loss" not in refused.stderr or "t" in do(cluster, "topic list").split():
        return f"the restore ends with {refused.returncode}: {said(refused)}"
    done = restore_in_place(cluster, "--consumers-restarted --accept-loss")
    return (done.returncode or "both" not in committed_values(cluster, "t")) and said(done)


@case(ci=True)
def mirror_refuses_a_tier_that_has_lost_a_marker(cluster):
    """M1. It was forced under 0.4.0. Its copy must not be promoted, and its backup must be right. In the control it has lost none."""
    new, cluster.shoal = cluster.shoal, OF_VERSION_11
    lose_a_marker(cluster), cluster.cli("losses acknowledge"), upgrade(cluster, new), do(cluster, "raise-version 12")
    assert until(30, lambda: committed_values(cluster, "t") == ["kept", "later"]), "the source has changed"
    second = site(cluster, 7)
    for done in [second.cli(f"mirror {it} --from {addresses(cluster)}") for it in ("--once", "promote")] + [
        force(second)
    ]:
        if (done.returncode, "has lost the marker" in done.stderr) != (FAULT, FAULT):
            return f"a command ends with {done.returncode}: {said(done)}"
    do(cluster, f"backup --to {cluster.folder}/backups"), do(second, "topic delete t --yes")
    do(second, f"restore --consumers-restarted --from {cluster.folder}/backups --topics t")
    until(20, lambda: committed_values(second, "t"))
    return (read := committed_values(second, "t")) != ["kept", "later"] and f"the restored topic has only {read}"
