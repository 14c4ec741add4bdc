"""Voters that come back with an older copy of their metadata."""

import shutil
import signal
import struct
import time

from shoal_rig.client import call
from shoal_rig.codec import batch, pack, string
from shoal_rig.shell import until
from support.commands import cli_at, do, headline, health_word, must
from support.machines import (
    go_back,
    setting_after_snapshots,
    snapshots,
    start_all,
    take_over_by_runbook,
    take_snapshots,
)
from support.placement import place
from support.requests import put, retention, voters
from support.rig import FAULT, Cluster, ask, case, connect, lost
from support.tiering import fill_tiered


@case(ci=True)
def two_snapshots_outvote(cluster):
    """P7, P37. Two replicas come back from snapshots, and the one that has everything starts 15 s later."""
    snapshots(cluster, [1, 2], lambda: cluster.write("t", batch(b"k", b"later", 10)), others=[4, 5])
    time.sleep(15), cluster.start(3), cluster.healthy(20)
    return lost(cluster, "t", 110)


@case
def last_decision_goes_unseen(cluster):
    """P19, P20, P42. One decision is lost, 3 s after it was confirmed. The voter that had it returns, and must raise the alarm."""
    return (
        not setting_after_snapshots(cluster, 0)
        and cluster.healthy(5)
        and "a confirmed setting is gone, and it is Healthy"
    )


@case
def lost_decisions_raise_the_alarm(cluster):
    """P42. The same with three decisions."""
    return (
        not setting_after_snapshots(cluster, 2)
        and cluster.healthy(5)
        and "confirmed settings are gone, and it is Healthy"
    )


@case
def witness_of_a_repeated_term_raises_no_alarm(cluster):
    """The voters go back to snapshots from before an election, and decide more than they lost. Then a witness returns."""
    cluster.grow(3), cluster.grow(4), place(cluster, "t", [4], 20_000), must(cluster, "topic set t segment.ms=1000")
    assert until(20, lambda: voters(cluster, 1) == {1, 2, 3})
    time.sleep(3), take_snapshots(cluster, [1, 2, 3])
    if FAULT:
        cluster.end(1, 2, 3, 4), start_all(cluster, [1, 2, 3, 4])
        assert cluster.healthy()
    must(cluster, "topic set t retention.ms=-1"), fill_tiered(cluster, 0, 100)
    time.sleep(3), cluster.end(1, 2, 3, 4), go_back(cluster, [1, 2, 3]), start_all(cluster, [1, 2, 3])
    assert until(30, cluster.controller)
    cluster.create("busy")
    for number in range(60):
        must(cluster, f"topic set busy retention.ms={10**9 + number}")
    cluster.start(4), time.sleep(45)
    left = len(cluster.cli("consume t", seconds=10).stdout.split())
    return left < 100 and f"{left} of 100 records are left: {cluster.cli('status').stdout.splitlines()[0]}"


def voters_go_back_beside_a_paused_broker(cluster):
    cluster.grow(3), cluster.grow(4), place(cluster, "t", [4])
    assert until(20, lambda: voters(cluster, 1) == {1, 2, 3})
    time.sleep(3), take_snapshots(cluster, [1, 2, 3])
    must(cluster, "topic set t retention.ms=-1"), fill_tiered(cluster, 0, 100), time.sleep(3)
    (paused := cluster.running.pop(4)).send_signal(signal.SIGSTOP)
    cluster.end(1, 2, 3), go_back(cluster, [1, 2, 3]), start_all(cluster, [1, 2, 3])
    assert until(30, cluster.controller)
    time.sleep(8), paused.send_signal(signal.SIGCONT)
    cluster.running = {4: paused} | cluster.running
    time.sleep(3), cli_at(cluster, 1, "losses acknowledge"), place(cluster, "later", [1, 2, 3])
    return paused


def unless_it_rejoins(cluster, seconds):
    if not until(seconds, lambda: "later" in cli_at(cluster, 4, "topic list").stdout and cluster.http(4, "/readyz")):
        said = cli_at(cluster, 4, "status").stdout.splitlines()[0]
        cluster.end(4), cluster.start(4)
        assert until(30, lambda: len(cluster.read("t")) == 100), "a restart does not help"
        return f"after {seconds} s, and until it is restarted, broker 4 says: {said}"


@case
def paused_broker_does_not_follow_voters_that_went_back(cluster):
    """The voters lose power and return from snapshots, while a broker without a vote is paused. It has a supervisor."""
    paused, deadline = voters_go_back_beside_a_paused_broker(cluster), time.monotonic() + 60
    if until(10, lambda: paused.poll() is not None):  # as its supervisor would
        assert paused.returncode and "the voters have lost decisions" in (cluster.folder / "4.log").read_text()
        cluster.start(4)
        assert until(30, lambda: len(cluster.read("t")) == 100), "records are lost"
    return unless_it_rejoins(cluster, int(deadline - time.monotonic()))


@case(fails="exits by itself: .*the voters have lost decisions")
def broker_exits_for_lost_decisions(cluster: Cluster) -> str | None:
    """P36. The voters return from snapshots while a broker without a vote is paused. It must rejoin in the same run."""
    paused = voters_go_back_beside_a_paused_broker(cluster)
    until(10, lambda: paused.poll() is not None)
    if paused.returncode is None:
        return unless_it_rejoins(cluster, 50)
    return f"broker 4 exits by itself: {(cluster.folder / '4.log').read_text().splitlines()[-1]}"


def settle(cluster, seconds=20):
    """Starts again whoever exits meanwhile, as systemd does, and says how often that was."""
    exits = 0
    for _ in range(seconds):
        time.sleep(1)
        for broker in [broker for broker, process in cluster.running.items() if process.poll() is not None]:
            cluster.start(broker)
            exits += 1
    return exits


@case
def old_voters_come_back(cluster):
    """A voter dies and is replaced. After a blackout it starts beside two empty disks, and its successor a little later."""
    cluster.grow(3), cluster.grow(4)
    cluster.end(1)
    assert until(30, lambda: voters(cluster, 4) == {2, 3, 4}), "the voter was not replaced"
    place(cluster, "t", [4, 2, 3])
    assert put(cluster, "t", batch(b"k", b"v", 100))
    time.sleep(2)
    cluster.end(2, 3, 4), cluster.wipe(2), cluster.wipe(3)
    first, last = (1, 4) if FAULT else (4, 1)
    for broker in (first, 2, 3):
        cluster.start(broker)
    time.sleep(4)
    cli_at(cluster, first, "topic create u --partitions 1")
    meanwhile = 50 * bool(put(cluster, "u", batch(b"k", b"v", 50), 3))
    cluster.start(last)
    if not until(4, cluster.controller):  # Two empty voters of three elect nobody.
        take_over_by_runbook(cluster, 4)
    exits = settle(cluster)
    absent = 100 + meanwhile - len(cluster.read("t") + cluster.read("u"))
    return (
        absent > 0
        and f"{absent} of {100 + meanwhile} acknowledged records cannot be read, and brokers exited {exits} times"
    )


@case
def backup_from_when_alone(cluster):
    """A cluster grows from one broker to three. After a blackout the first is restored from an early backup, and starts first."""

    def backup():
        return (cluster.stop(1), shutil.copytree(cluster.data(1), cluster.folder / "backup"), cluster.start(1))

    cluster.grow(1), cluster.create("t")
    FAULT and backup()
    cluster.grow(3)
    move = b"\0" + struct.pack(">i", 5000) + b"\2\2t\2" + struct.pack(">ib3i", 0, 4, 1, 2, 3) + b"\0\0\0"
    ask(1, 45, 0, move)
    assert until(20, lambda: len(cluster.layout("t")[1]) == len(voters(cluster, 3)) == 3)
    time.sleep(3)
    FAULT or backup()
    assert cluster.healthy() and put(cluster, "t", batch(b"k", b"before", 100))
    cluster.end(1, 2, 3), cluster.wipe(1)
    (cluster.folder / "backup").rename(cluster.data(1))
    cluster.start(1)
    alone = 50 * bool(put(cluster, "t", batch(b"k", b"alone", 50), 6))
    cluster.start(2), cluster.start(3)
    settle(cluster)
    wrong = lost(cluster, "t", 100 + alone)
    return wrong and f"it acknowledged {alone} records alone; {wrong}, and the cluster is {health_word(cluster)}"


@case
def restored_voters_outvote(cluster):
    """After a blackout four voters of five get their metadata back from a copy. The fifth, which knows better, starts 10 s later."""
    cluster.grow(3), cluster.grow(5)
    assert until(20, lambda: len(voters(cluster, 5)) == 5) and cluster.healthy()
    metadata, copy = lambda broker: cluster.data(broker) / "metadata", lambda broker: cluster.folder / f"copy-{broker}"
    for broker in range(1, 5):
        shutil.copytree(metadata(broker), copy(broker))
    cluster.create("t")
    assert put(cluster, "t", batch(b"k", b"v", 100))
    cluster.end(*cluster.running)
    for broker in range(1, 5):
        FAULT and (shutil.rmtree(metadata(broker)), copy(broker).rename(metadata(broker)))
        cluster.start(broker)
    time.sleep(10)
    cluster.start(5)
    settle(cluster, 10)
    return lost(cluster, "t", 100)


def overwrite_four_voters(cluster, brokers, how):
    cluster.grow(3), cluster.grow(brokers)
    assert until(20, lambda: len(voters(cluster, 5)) == 5) and cluster.healthy()
    *four, fifth = sorted(voters(cluster, 5))

    def log(broker):
        return cluster.data(broker) / "metadata" / "log"

    old = {broker: log(broker).read_bytes() for broker in four}
    cluster.create("t")
    assert put(cluster, "t", batch(b"k", b"v", 100))
    time.sleep(2)
    cluster.end(*cluster.running, how=how)
    [FAULT and log(broker).write_bytes(old[broker]) for broker in four]
    [cluster.start(broker) for broker in range(1, brokers + 1) if broker != fifth]
    time.sleep(10)
    cluster.start(fifth)
    settle(cluster, 10)
    return lost(cluster, "t", 100)


@case
def overwritten_voters_outvote(cluster):
    """Four voters of five are stopped, and their metadata is overwritten in place. The fifth starts 10 s after them."""
    return overwrite_four_voters(cluster, 5, signal.SIGTERM)


@case
def old_voters_ignore_a_witness(cluster):
    """The same after a blackout, which leaves no memo, but with a sixth broker that has no vote."""
    return overwrite_four_voters(cluster, 6, signal.SIGKILL)


@case
def lagging_voter_leads_empty_ones(cluster):
    """One broker of three is down while a topic is written. All then start, the other two before their disks are mounted."""
    cluster.grow(3)
    FAULT and cluster.end(1)
    time.sleep(5)
    place(cluster, "t", [2, 3])
    assert put(cluster, "t", batch(b"k", b"v", 100))
    cluster.end(*cluster.running)
    for broker in (2, 3):
        cluster.data(broker).rename(cluster.folder / f"disk-{broker}")
    for broker in (1, 2, 3):
        cluster.start(broker)
    time.sleep(10)
    for broker in (2, 3):
        cluster.end(broker), cluster.wipe(broker), (cluster.folder / f"disk-{broker}").rename(cluster.data(broker))
        cluster.start(broker)
        time.sleep(3)
    settle(cluster, 10)
    return lost(cluster, "t", 100)


@case
def old_voters_go_on_without_a_later_one(cluster):
    """P38, N59. A voter of three dies, and the fourth broker takes its vote. A topic's retention is lifted. After a blackout two
    voters come back from snapshots, beside the one that had died. The fourth, which has everything, starts a minute later."""
    cluster.racks = 4
    (
        cluster.grow(3),
        cluster.grow(4),
        place(cluster, "t", [4], retention_ms=20_000),
        do(cluster, "topic set t segment.ms=1000"),
    )
    assert until(20, lambda: voters(cluster, 1) == {1, 2, 3})
    time.sleep(3), take_snapshots(cluster, [1, 2]), cluster.end(3)
    assert until(40, lambda: voters(cluster, 1) == {1, 2, 4})
    do(cluster, "topic set t retention.ms=604800001")
    assert put(cluster, "t", batch(b"k", b"v", 100))
    time.sleep(3), cluster.end(1, 2, 4), go_back(cluster, [1, 2]), start_all(cluster, [1, 2, 3])
    if until(30, cluster.controller):
        cluster.create("busy")
        with connect(cluster.controller()) as link:
            for number in range(1200):
                call(link, retention("busy", 10**9 + number))
    cluster.start(4), time.sleep(45)
    if b"604800001" not in ask(1, 32, 1, pack("ib", 1, 2) + string("t") + pack("ib", -1, 0)).data:
        aside = list(cluster.folder.glob("?/logs/set-aside*"))
        return f"the confirmed retention is gone, {len(cluster.cli('consume t', seconds=10).stdout.split())} of 100 records are left, and {len(aside)} files are set aside: {headline(cluster)}"
