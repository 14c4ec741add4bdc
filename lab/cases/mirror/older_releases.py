"""Mirrors, standbys and commands of earlier releases."""

import time

from confluent_kafka import Producer
from shoal_rig.codec import batch, string
from shoal_rig.shell import until
from support.standbys import force
from support.standbys import take_over
from support.standbys import stored_commit
from support.standbys import upgrade
from support.stories import unless_redone_without_a_cut
from support.paths import OF_VERSION_10
from shoal_rig.shell import sh
from support.stock_clients import last_values
from support.transactions import committed_values
from support.commands import addresses, do, put_lines, said
from support.groups import commit, member, take
from support.machines import roll
from support.network import lag_from
from support.paths import OF_VERSION_11
from support.placement import place
from support.rig import FAULT, ask, case
from support.standbys import gap, mirror, on_version_11, second_cluster, site, state, stays, work
from support.stock_clients import servers
from support.stories import output_lags, unless_redone
from support.transactions import begin, producer


@case(ci=True)
def standby_of_version_10_tears_a_transaction_in_silence(cluster):
    """M6. A standby of 0.3.0 is upgraded, but its version is not raised yet. No new command copies to it or promotes it."""
    cluster.grow(1), cluster.create("t"), put_lines(cluster, "t", range(10))
    do(second := site(cluster, 7, OF_VERSION_10), copy := f"mirror --once --from {addresses(cluster)}")
    upgrade(second, cluster.shoal), put_lines(cluster, "t", range(10))
    for done in second.cli(copy), force(second):
        if not done.returncode or "shoal raise-version" not in done.stderr or len(second.read("t")) != 10:
            return f"it does not refuse: {said(done)}"
    do(second, "raise-version 12"), do(second, copy), take_over(second)
    return len(second.read("t")) != 20 and "the raised standby lacks records"


def long_transaction_follows_a_commit(cluster):
    """At a source of 0.3.0, a producer commits in t, and then has a long transaction in u alone."""
    ours, cluster.shoal = cluster.shoal, OF_VERSION_10
    cluster.grow(3), cluster.create("t"), cluster.create("u")
    cluster.shoal, writer = ours, producer(cluster, "a", **{"transaction.timeout.ms": 300_000})
    begin(writer, "committed", "t"), writer.commit_transaction(20)
    FAULT and begin(writer, "open", "u")
    put_lines(cluster, "t", range(100))
    return writer, second_cluster(cluster)


@case(ci=True)
def open_transaction_stops_a_copy_of_the_last_release(cluster):
    """M1. A single copy is made beside a long transaction in another topic. In the control there is none."""
    _writer, second = long_transaction_follows_a_commit(cluster)
    done = second.cli(f"mirror --once --from {addresses(cluster)}", seconds=90)
    return (found := len(second.read("t"))) < 101 and f"the copy has {found} of 101 records: {said(done)}"


@case
def open_transaction_stops_a_mirror_of_the_last_release(cluster):
    """M1. The same with a mirror that runs on."""
    _writer, second = long_transaction_follows_a_commit(cluster)
    mirror(addresses(cluster), second)
    if not until(45, lambda: len(second.read("t")) == 101):
        status = second.cli(f"mirror status --from {addresses(cluster)}").returncode
        warnings = (second.folder / "mirror.log").read_text().count("warning")
        return f"the copy has {len(second.read('t'))} of 101 records, with {warnings} warnings and a status of {status}"


@case(ci=True)
def mirror_of_the_last_release_goes_on(cluster):
    """M1, M6. The standby's brokers are upgraded, then its cluster version, and then the mirror."""
    new = on_version_11(cluster)
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: second.read("t") and second.read("c")), "nothing is copied"

    def copied():
        return committed_values(second, "t"), last_values(second, "c"), stored_commit(second)

    for turn in range(1, 5):
        if turn == 2:
            roll(second, new, (7, 8, 9))
        if turn == 3:
            second.shoal = new
            do(second, "raise-version 12")
            put_lines(cluster, "c", ["late"])
            assert until(30, lambda: "older than the cluster" in (second.folder / "mirror.log").read_text())
            running.kill(), mirror(addresses(cluster), second)
        second.shoal = new if turn >= 3 else OF_VERSION_11
        work(cluster, turn)
        if not until(40, lambda: copied() == (*state(cluster)[:2], 4 * turn + 3)):
            return f"in turn {turn} the standby has {copied()}"
        do(second, f"mirror verify --from {addresses(cluster)}")
    due = state(cluster)
    do(second, f"mirror promote --from {addresses(cluster)}")
    return state(second) != due and f"the promoted standby has {state(second)}"


@case
def one_run_from_the_last_release_leaves_a_doubt(cluster):
    """A transaction is open in another topic of a source of 0.3.0. In the control it has ended."""
    new, cluster.shoal = cluster.shoal, OF_VERSION_10
    cluster.grow(3), gap(cluster), cluster.create("t")
    writer = producer(cluster, "a", **{"transaction.timeout.ms": 200_000})
    writer.begin_transaction(), writer.produce("t", "x"), writer.flush(), FAULT or writer.commit_transaction()
    cluster.shoal = new
    second = second_cluster(cluster)
    assert not (done := second.cli(f"mirror --once --from {addresses(cluster)}")).returncode, said(done)
    return stays(second)


def lag_at_an_old_standby(cluster):
    """A standby of 0.4.0 has two commits of a group: 100, whose invoices lag, and the safe one, 0. Its brokers are upgraded."""
    new, cluster.shoal = cluster.shoal, OF_VERSION_11
    cluster.grow(4), place(cluster, "t", [1, 2, 3]), commit(servers(cluster), 0), put_lines(cluster, "t", range(100))
    far = next(broker for broker in (4, 3) if broker != ask(1, 10, 0, string("g")).take("hi")[1])
    place(cluster, "out", [far, 1, 2])
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 100 and stored_commit(second) == 0)
    time.sleep(3), lag_from(far)
    assert cluster.write("out", batch(b"k", b"i" * 1000, 100))
    commit(servers(cluster), 100)
    assert until(30, lambda: stored_commit(second) == 100) and not second.read("out")
    roll(second, new, (7, 8, 9))
    second.shoal = new
    return running, second


@case(ci=True)
def old_standby_keeps_an_outdated_commit(cluster):
    """M6, U1. Such a standby is raised, and the site is lost before its first cut. In the control it gets one."""
    running, second = lag_at_an_old_standby(cluster)
    running.kill(), do(second, "raise-version 12")
    if (found := stored_commit(second)) != 0:
        return f"the standby has no invoice, and keeps the commit {found}"
    FAULT or (sh("nft flush ruleset"), do(second, f"mirror --once --from {addresses(cluster)}"))
    cluster.end(1, 2, 3, 4)
    return unless_redone_without_a_cut(second) if FAULT else unless_redone(second, force(second))


@case(ci=True)
def old_standby_is_promoted_before_its_raise(cluster):
    """M6, U1. The site is lost before such a standby is raised, and the command of 0.4.0 promotes it."""
    running, second = lag_at_an_old_standby(cluster)
    time.sleep(3), running.kill(), cluster.end(1, 2, 3, 4)
    second.shoal = OF_VERSION_11
    return unless_redone(second, force(second))


@case(ci=True)
def last_releases_tool_promotes_past_the_safe_commit(cluster):
    """M6, U1. Brokers and mirror are new, but the operator's own command is the last release's. In the control that is new too."""
    running, second = output_lags(cluster)
    running.kill(), cluster.end(1, 2, 3, 4)
    second.shoal = OF_VERSION_11 if FAULT else second.shoal
    done = force(second)
    if done.returncode == 0 and len(redone := take(member(servers(second)), 100)) < 100:
        return f"there is no invoice, and the group does {len(redone)} of 100 orders again: {said(done)}"


@case
def raise_leaves_compaction_unlimited(cluster):
    """M6. An upgraded standby is raised to version 12 while its output lags. All work is done after the raise.
    The control restarts the standby's brokers after the raise."""
    cluster.grow(4), place(cluster, "t", [1, 2, 3]), commit(servers(cluster), 0)
    far = next(broker for broker in (4, 3) if broker != ask(1, 10, 0, string("g")).take("hi")[1])
    place(cluster, "out", [far, 1, 2]), put_lines(cluster, "t", range(100))
    do(cluster, "topic set t cleanup.policy=compact segment.ms=1000 max.compaction.lag.ms=1000")
    ours, cluster.shoal = cluster.shoal, OF_VERSION_11
    second = second_cluster(cluster)
    running = mirror(addresses(cluster), second)
    assert until(30, lambda: len(second.read("t")) == 100 and stored_commit(second) == 0)
    cluster.shoal = second.shoal = ours
    roll(second, ours, (7, 8, 9))
    lag_from(far)
    assert cluster.write("out", batch(b"k", b"e" * 100000, 1))
    running.kill(), do(second, "raise-version 12")
    running = mirror(addresses(cluster), second)
    FAULT or roll(second, ours, (7, 8, 9))
    time.sleep(15)
    assert cluster.write("out", batch(b"k", b"i" * 1000, 100))
    commit(servers(cluster), 100)
    writer = Producer(servers(cluster))
    [writer.produce("t", None, str(it)) for it in range(100)]
    for _ in range(20):
        writer.produce("t", "v", "other"), writer.flush(20), time.sleep(0.5)
    running.kill(), cluster.end(1, 2, 3, 4)
    return unless_redone_without_a_cut(second)
