"""Standbys that an earlier release has left with a flaw or an open transaction, and that release's commands."""

import time

from confluent_kafka import Producer
from shoal_rig.shell import until
from support.commands import addresses, do, put_lines, said
from support.groups import member, take
from support.paths import OF_VERSION_11, OF_VERSION_10
from support.rig import FAULT, case
from support.standbys import force, mirror, site, upgrade
from support.stock_clients import EAGER, everything, last_values, servers
from support.stories import output_lags
from support.tiering import lose_a_marker
from support.transactions import begin, committed_values, producer


def standby_with_a_flaw(cluster, release=OF_VERSION_11):
    """Its release has passed the gap of a purged tombstone. It is then upgraded, and the new mirror runs once."""
    cluster.grow(3), cluster.create("t", f"--partitions 1 {EAGER}")
    (writer := Producer(servers(cluster))).produce("t", "v", "gone"), writer.flush(20)
    do(second := site(cluster, 7, release), copy := f"mirror --once --from {addresses(cluster)}")
    writer.produce("t", None, "gone")

    def is_purged():
        writer.produce("t", "v", "other"), writer.flush(20)
        return all(it[1] != b"gone" for it in everything(servers(cluster), "t").values())

    assert until(90, is_purged), "the tombstone stays"
    second.cli(copy), upgrade(second, cluster.shoal), do(second, "raise-version 12"), second.cli(copy)
    assert b"gone" in last_values(second, "t"), "the copy has no flaw"
    FAULT or (do(second, "topic delete t --yes"), do(second, copy))
    return second


def unless_told(side, done):
    is_back = b"gone" in last_values(side, "t")
    return bool(done.returncode) != is_back and f"the deleted key is {'back' if is_back else 'gone'}: {said(done)}"


def unless_flaw_is_told(cluster, release):
    second = standby_with_a_flaw(cluster, release)
    for command in "--once", "status", "verify", "promote":
        if wrong := unless_told(second, second.cli(f"mirror {command} --from {addresses(cluster)}")):
            return f"after `mirror {command}`, {wrong}"
    return FAULT and unless_told(second, force(second))


@case(ci=True)
def flaw_of_the_last_release_is_not_promoted(cluster):
    """M1, M9. Each command must fail while the deleted key is there. In the control the copy is made again first."""
    return unless_flaw_is_told(cluster, OF_VERSION_11)


@case
def flaw_of_version_10_is_not_promoted(cluster):
    """M1, M9. The same for a standby of 0.3.0."""
    return unless_flaw_is_told(cluster, OF_VERSION_10)


@case(ci=True)
def flaw_of_the_last_release_outlasts_compaction(cluster):
    """M1. The topic ceases to be compacted before the promotion. In the control the copy is made again first."""
    second = standby_with_a_flaw(cluster)
    do(cluster, "topic set t cleanup.policy=delete")
    return unless_told(second, second.cli(f"mirror promote --from {addresses(cluster)}"))


@case(ci=True)
def flaw_of_the_last_release_is_mirrored_on(cluster):
    """N83. Such a standby is mirrored on, and its copy is promoted. In the control it is made again first."""
    second, third = standby_with_a_flaw(cluster), site(cluster, 10)
    copied, promoted = third.cli(f"mirror --once --from {addresses(second)}"), force(third)
    if "t" not in do(third, "topic list").split():
        return not (FAULT and copied.returncode) and f"nothing is copied: {said(copied)}"
    return unless_told(third, copied) or unless_told(third, promoted)


@case
def upgraded_standby_aborts_a_committed_tombstone(cluster):
    """M1. A standby of 0.3.0 has an open transaction's tombstone, and is upgraded. No mirror runs until the commit marker is
    purged. In the control the new mirror copies that marker."""
    cluster.grow(3), cluster.create("t", f"--partitions 1 {EAGER}"), put_lines(cluster, "t", ["erased"])
    second = site(cluster, 7, OF_VERSION_10)
    (writer := producer(cluster, "a")).begin_transaction(), writer.produce("t", None, "erased"), writer.flush(20)
    do(second, copy := f"mirror --once --from {addresses(cluster)}"), writer.commit_transaction(20)
    upgrade(second, cluster.shoal), do(second, "raise-version 12"), FAULT or do(second, copy)
    for _ in range(25):
        begin(writer, "other", "t"), writer.commit_transaction(20), time.sleep(1)
    running = mirror(addresses(cluster), second)
    time.sleep(8), running.kill(), cluster.end(1, 2, 3)
    done = force(second)
    return b"erased" in last_values(second, "t") and f"the deleted key has its value: {said(done)}"


@case
def tool_of_version_10_promotes_past_the_safe_commit(cluster):
    """M6, U1. Brokers and mirror are new, but the operator's own command is that of 0.3.0. In the control that is new too."""
    running, second = output_lags(cluster)
    running.kill(), cluster.end(1, 2, 3, 4)
    second.shoal = OF_VERSION_10 if FAULT else second.shoal
    done = force(second)
    if done.returncode == 0 and len(redone := take(member(servers(second)), 100)) < 100:
        return f"there is no invoice, and the group does {len(redone)} of 100 orders again: {said(done)}"


@case
def copy_of_a_tier_that_the_last_release_forced_guesses_outcomes(cluster):
    """M1. A partition has lost a marker under 0.4.0. Its cluster is upgraded and raised, and it is then mirrored, and promoted.
    In the control it has lost none."""
    new, cluster.shoal = cluster.shoal, OF_VERSION_11
    lose_a_marker(cluster), cluster.cli("losses acknowledge")
    upgrade(cluster, new), do(cluster, "raise-version 12")
    assert until(30, lambda: committed_values(cluster, "t") == ["kept", "later"]), "the source has changed"
    second = site(cluster, 7)
    done = [second.cli(f"mirror {it} --from {addresses(cluster)}") for it in ("--once", "promote")]
    until(20, lambda: committed_values(second, "t"))
    if (read := committed_values(second, "t")) != ["kept", "later"] and not any(it.returncode for it in done):
        return f"the promoted topic has only {read}, and both commands end with 0"


@case(ci=True)
def first_cut_comes_before_an_old_copy_is_compared(cluster):
    """A standby of 0.3.0 has missed a tombstone. It is upgraded, and the site is lost just after its first cut."""
    cluster.grow(1), cluster.create("t", f"--partitions 1 {EAGER}")
    (writer := Producer(servers(cluster))).produce("t", "v", "gone"), writer.flush(20)
    do(second := site(cluster, 7, OF_VERSION_10), copy := f"mirror --once --from {addresses(cluster)}")
    writer.produce("t", None, "gone"), writer.flush(20)
    for _ in range(100):
        writer.produce("t", "v", "other"), writer.flush(20), time.sleep(0.2)
    second.cli(copy), upgrade(second, cluster.shoal), do(second, "raise-version 12")
    running = mirror(addresses(cluster), second)
    assert until(30, lambda: '"cut_unix_ms":1' in second.cli("mirror status --json").stdout.replace(" ", "")), "no cut"
    running.kill(), cluster.end(1)
    done = force(second)
    assert b"gone" in last_values(second, "t"), "the old mirror has not missed the tombstone"
    return not done.returncode and f"the deleted key is back: {said(done)}"
