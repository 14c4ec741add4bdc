"""Recoveries and overrides at a source or at its standby."""

import time

from shoal_rig.codec import batch
from shoal_rig.shell import sh, until
from support.commands import addresses, do, put_lines, said
from support.groups import commit
from support.machines import replace_disk, take_over_by_runbook
from support.overrides import force_leaders, lose_the_disk
from support.placement import move
from support.rig import FAULT, case
from support.standbys import force, mirror, second_cluster, site, stored_commit
from support.stock_clients import servers
from support.transactions import begin, producer


def transact(cluster, values):
    writer = producer(cluster, "a")
    for value in values:
        begin(writer, str(value), "t", "u"), writer.commit_transaction(20)


def standby_with_t_apart(cluster):
    """The standby has 10 transactions in t and u. Its broker 10 has the copy of t, and nothing else."""
    cluster.grow(1), cluster.create("t"), cluster.create("u"), transact(cluster, range(10))
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 10), "nothing is copied"
    second.harm(10), second.start(10), time.sleep(3), move(second, "t", [10]), time.sleep(15)
    return second, running


@case
def promotion_vouches_for_what_the_standby_has_lost(cluster):
    """The source is lost, and a partition of the standby needs a forced leader. The standby is promoted. In the control that broker only restarts."""
    second, running = standby_with_t_apart(cluster)
    running.kill(), cluster.end(1)
    if FAULT:
        replace_disk(second, 10), force_leaders(second)
    else:
        second.stop(10), second.start(10)
    time.sleep(5)
    done, found = force(second), [len(second.read(it)) for it in "tu"]
    claim = [it for it in (done.stdout + done.stderr).splitlines() if "is here" in it]
    return (
        not done.returncode
        and found != [10, 10]
        and f"t and u have {found} of 10 transactions, and it exits with 0: {claim}"
    )


@case
def forced_leader_at_a_standby_bars_its_promotion(cluster):
    """A copy with a stage gets a forced leader. The source is lost, and the operator accepts the loss. The control's topic has no stage."""
    second, running = standby_with_t_apart(cluster)
    if FAULT:
        transact(cluster, [10])
        assert until(30, lambda: len(second.read("t")) == 11)
        time.sleep(13)
    running.kill(), cluster.end(1), lose_the_disk(second, 10)
    force(second), (done := force(second, "--accept-loss"))
    closed = [it for it in "tu" if not until(5, lambda: second.write(it, batch(b"k", b"v")))]
    return closed and f"{closed} take no writes after two promotions: {said(done)}"


@case(ci=True)
def mirror_drains_its_stage_over_a_hole(cluster):
    """While no cut comes, a transaction waits in a stage. The copy gets a forced leader, and the mirror is restarted. The control has no transaction."""
    second, running = standby_with_t_apart(cluster)
    second.harm(11), second.start(11), time.sleep(3), move(second, "u", [11]), time.sleep(3)
    second.end(11), time.sleep(3), put_lines(cluster, "u", ["behind"])
    FAULT and transact(cluster, [10])
    time.sleep(5), running.kill(), lose_the_disk(second, 10), second.start(11), time.sleep(5)
    mirror(addresses(cluster), second), time.sleep(25)
    state = second.cli(f"mirror status --from {addresses(cluster)}")
    done = second.cli(f"mirror promote --from {addresses(cluster)}", seconds=100)
    due, found = cluster.read("t"), second.read("t")
    if not done.returncode and found != due:
        return f"`mirror status` exits with {state.returncode}, and a planned promotion leaves {len(found)} of {len(due)} records: {said(done)}"
    assert not done.returncode or FAULT, said(done)


@case
def recovered_sources_old_retention_empties_the_standby(cluster):
    """The source is recovered from a backup with a shorter retention, and the standby is promoted by force. In the control the mirror is stopped first."""
    cluster.grow(1), cluster.create("t", "--partitions 1 --set retention.ms=10000")
    cluster.stop(1), sh(f"cp -a {cluster.data(1)} {cluster.folder}/backup"), cluster.start(1)
    assert cluster.healthy()
    do(cluster, "topic set t retention.ms=30d"), put_lines(cluster, "t", range(100))
    running = mirror(addresses(cluster), second := site(cluster, 7))
    assert until(30, lambda: len(second.read("t")) == 100), "nothing is copied"
    time.sleep(4), FAULT or running.kill()
    cluster.end(1), cluster.wipe(1), sh(f"cp -a {cluster.folder}/backup {cluster.data(1)}"), cluster.start(1)
    assert not cluster.tell_seeds("adopt").returncode
    time.sleep(25), running.kill()
    assert "nothing expires" in cluster.cli("losses").stdout and len(second.read("t")) == 100
    done = force(second)
    until(30, lambda: not second.read("t"))
    claim = [it for it in (done.stdout + done.stderr).splitlines() if "is here" in it]
    return (found := len(second.read("t"))) < 100 and f"{found} of 100 records are left anywhere, after {claim}"


@case
def mirror_deletes_the_commits_that_its_source_has_lost(cluster):
    """The source's survivor has missed a group's first commit, and takes over. The standby has the last copy. In the control the mirror is stopped first."""
    cluster.grow(3), cluster.create("t"), cluster.create("u"), put_lines(cluster, "t", range(100))
    do(cluster, "group seek other u end"), time.sleep(2)
    running = mirror(addresses(cluster), second := site(cluster, 7))
    cluster.stop(3), time.sleep(2), commit(servers(cluster), 60)
    assert until(30, lambda: stored_commit(second) == 60), "nothing is copied"
    FAULT or running.kill()
    cluster.end(1, 2), cluster.start(3), take_over_by_runbook(cluster, 3), time.sleep(8)
    cluster.cli("force-leader --yes"), [(cluster.wipe(it), cluster.start(it)) for it in (1, 2)]
    until(60, lambda: stored_commit(second) != 60), time.sleep(3)
    assert stored_commit(cluster) is None and "open loss" in cluster.cli("losses").stdout
    return (found := stored_commit(second)) != 60 and f"the source's alarm is open, and the standby's commit is {found}"


@case
def reopened_topic_passes_for_copied(cluster):
    """A move of t is called off with `mirror reopen`. The mirror runs on, and later the source is lost. The control also deletes the promoted copy."""
    cluster.grow(1), [(cluster.create(it), put_lines(cluster, it, range(10))) for it in "tu"]
    running = mirror(addresses(cluster), second := site(cluster, 7))
    assert until(30, lambda: len(second.read("t")) == 10), "nothing is copied"
    (
        do(second, f"mirror promote --topics t --from {addresses(cluster)}"),
        do(second, f"mirror reopen --from {addresses(cluster)}"),
    )
    FAULT or do(second, "topic delete t --yes")
    [put_lines(cluster, it, range(10, 110)) for it in "tu"]
    assert until(40, lambda: len(second.read("u")) == 110), "the mirror does not go on"
    time.sleep(20)
    state = second.cli(f"mirror status --from {addresses(cluster)}").returncode
    running.kill(), cluster.end(1)
    done, found = force(second), len(second.read("t"))
    told = " ".join((done.stdout + done.stderr).split()).partition(" Groups")[0]
    return (
        not (state or done.returncode)
        and found < 110
        and f"`mirror status` exits with 0, t has {found} of 110 records, and: {told}"
    )
