"""Mirrors, standbys and commands of earlier releases."""

import time

from confluent_kafka import Producer, TopicPartition
from shoal_rig.codec import batch, string
from shoal_rig.shell import until
from support.commands import addresses, do, put_lines, said
from support.groups import commit, committed, member, take
from support.machines import roll
from support.network import lag_from
from support.paths import LAST_RELEASE
from support.placement import place
from support.rig import FAULT, ask, case
from support.standbys import gap, mirror, on_the_last_release, second_cluster, site, state, stays, work
from support.stock_clients import servers
from support.stories import marker_is_late, output_lags, unless_redone, unless_whole_or_told
from support.transactions import begin, producer


@case(ci=True)
def standby_of_version_10_tears_a_transaction_in_silence(cluster):
    """M6. The standby is upgraded, but its version is not raised yet. In the control it has version 11."""
    return unless_whole_or_told(marker_is_late(cluster, LAST_RELEASE if FAULT else cluster.shoal))


def long_transaction_follows_a_commit(cluster):
    """At a source of the last release, a producer commits in t, and then has a long transaction in u alone."""
    ours, cluster.shoal = cluster.shoal, LAST_RELEASE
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
    """M1, M6. The mirror is upgraded, then the standby's brokers, and then its cluster version."""
    new = on_the_last_release(cluster)
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: second.read("t") and second.read("c")), "nothing is copied"
    for turn in range(1, 5):
        if turn == 2:
            second.shoal = new
            running.kill(), mirror(addresses(cluster), second)
        if turn == 3:
            assert all((second.stop(it), second.start(it), second.healthy())[2] for it in (7, 8, 9))
        if turn == 4:
            do(second, "raise-version 11")
        work(cluster, turn)
        if not until(40, lambda: state(second) == state(cluster)):
            return f"in turn {turn} the standby has {state(second)}"
        do(second, f"mirror verify --from {addresses(cluster)}")
    due = state(cluster)
    do(second, f"mirror promote --from {addresses(cluster)}")
    return state(second) != due and f"the promoted standby has {state(second)}"


@case(fails="a doubt stays")
def one_run_from_the_last_release_leaves_a_doubt(cluster):
    """A transaction is open in another topic of a source of 0.3.0. In the control it has ended."""
    new, cluster.shoal = cluster.shoal, LAST_RELEASE
    cluster.grow(3), gap(cluster), cluster.create("t")
    writer = producer(cluster, "a", **{"transaction.timeout.ms": 200_000})
    writer.begin_transaction(), writer.produce("t", "x"), writer.flush(), FAULT or writer.commit_transaction()
    cluster.shoal = new
    second = second_cluster(cluster)
    assert not (done := second.cli(f"mirror --once --from {addresses(cluster)}")).returncode, said(done)
    return stays(second)


@case(fails="the group is at 500")
def old_standby_keeps_an_outdated_commit(cluster):
    """M6. A standby at cluster version 10. A running group begins again, and its output lags. In the control it does not lag."""
    cluster.grow(4), place(cluster, "t", [1, 2, 3]), put_lines(cluster, "t", range(500)), commit(servers(cluster), 500)
    far = next(broker for broker in (4, 3) if broker != ask(1, 10, 0, string("g")).take("hi")[1])
    place(cluster, "out", [far, 1, 2])
    second = site(cluster, 7, LAST_RELEASE)
    second.stop(7)
    second.shoal = cluster.shoal
    second.start(7)
    assert second.healthy()
    running = mirror(addresses(cluster), second)
    assert until(30, lambda: len(second.read("t")) == 500 and committed(servers(second))[0] == 500)
    worker = member(servers(cluster), **{"enable.auto.commit": False})
    assert until(20, lambda: worker.poll(0.2) or worker.assignment())
    worker.poll(1), FAULT and lag_from(far), worker.seek(TopicPartition("t", 0, 0))
    assert take(worker, 100) == list(range(100))
    assert cluster.write("out", batch(b"k", b"i" * 1000, 100))
    worker.commit(offsets=[TopicPartition("t", 0, 100)], asynchronous=False), time.sleep(10)
    assert committed(servers(cluster))[0] == 100
    running.kill(), cluster.end(1, 2, 3, 4)
    done = second.cli("mirror promote --force --yes")
    at = committed(servers(second))[0]
    return (why := unless_redone(second, done)) and f"the group is at {at}; {why}"


@case(ci=True)
def last_releases_tool_promotes_past_the_safe_commit(cluster):
    """M6, U1. Brokers and mirror are new, but the operator's own command is the last release's. In the control that is new too."""
    running, second = output_lags(cluster)
    running.kill(), cluster.end(1, 2, 3, 4)
    second.shoal = LAST_RELEASE if FAULT else second.shoal
    done = second.cli("mirror promote --force --yes")
    if done.returncode == 0 and len(redone := take(member(servers(second)), 100)) < 100:
        return f"there is no invoice, and the group does {len(redone)} of 100 orders again: {said(done)}"


@case
def raise_leaves_compaction_unlimited(cluster):
    """M6. An upgraded standby is raised to version 11 while its output lags. All work is done after the raise.
    The control restarts the standby's brokers after the raise."""
    cluster.grow(4), place(cluster, "t", [1, 2, 3]), commit(servers(cluster), 0)
    far = next(broker for broker in (4, 3) if broker != ask(1, 10, 0, string("g")).take("hi")[1])
    place(cluster, "out", [far, 1, 2]), put_lines(cluster, "t", range(100))
    do(cluster, "topic set t cleanup.policy=compact segment.ms=1000 max.compaction.lag.ms=1000")
    ours, cluster.shoal = cluster.shoal, LAST_RELEASE
    second = second_cluster(cluster)
    cluster.shoal = second.shoal = ours
    roll(second, ours, (7, 8, 9))
    running = mirror(addresses(cluster), second)
    assert until(30, lambda: len(second.read("t")) == 100 and committed(servers(second))[0] == 0)
    lag_from(far)
    assert cluster.write("out", batch(b"k", b"e" * 100000, 1))
    do(second, "raise-version 11")
    FAULT or roll(second, ours, (7, 8, 9))
    time.sleep(15)
    assert cluster.write("out", batch(b"k", b"i" * 1000, 100))
    commit(servers(cluster), 100)
    writer = Producer(servers(cluster))
    [writer.produce("t", None, str(it)) for it in range(100)]
    for _ in range(20):
        writer.produce("t", "v", "other"), writer.flush(20), time.sleep(0.5)
    running.kill(), cluster.end(1, 2, 3, 4)
    return unless_redone(second, second.cli("mirror promote --force --yes"))
