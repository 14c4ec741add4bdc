"""Transactions after a forced leader."""

import signal
import time

from confluent_kafka import Producer
from shoal_rig.codec import about, batch, compact_string, pack, string
from shoal_rig.shell import sh, until
from support.commands import do, put_lines
from support.groups import commit, committed
from support.placement import move, place
from support.requests import look_through, voters
from support.rig import FAULT, ask, case
from support.stock_clients import servers
from support.transactions import begin, committed_values, producer

COMPACTED = "cleanup.policy=compact segment.bytes=4096 min.cleanable.dirty.ratio=0.01 delete.retention.ms=1000"


def replace_value(cluster):
    """A key of a compacted topic has the value `old`. Gives a producer whose open transaction makes that `new`."""
    cluster.grow(3), cluster.grow(6), place(cluster, "t", [4, 5, 6]), do(cluster, f"topic set t {COMPACTED}")
    writer = producer(cluster, "a", **{"transaction.timeout.ms": 600_000})
    writer.begin_transaction(), writer.produce("t", "old", "k"), writer.commit_transaction(20)
    writer.begin_transaction(), writer.produce("t", "new", "k"), writer.flush(20)
    return writer


def snapshot(cluster):
    time.sleep(1)
    for broker in 4, 6:
        cluster.running[broker].send_signal(signal.SIGSTOP)
        sh(f"cp -a {cluster.data(broker)}/logs {cluster.folder}/snapshot{broker}")
        cluster.running[broker].send_signal(signal.SIGCONT)


def pad(cluster, records):
    writer = Producer(servers(cluster))
    for _ in range(records):
        writer.produce("t", "p" * 300, "pad"), writer.flush(20), time.sleep(0.15)
    time.sleep(5)


def values(cluster):
    return [it for it in committed_values(cluster, "t") if not it.startswith("p")]


def force_snapshots(cluster):
    """Two copies go back to their snapshots, and one is forced to lead. Broker 5 returns, gets in sync, and later leads."""
    cluster.end(4, 5, 6), cluster.reboot(4, 5, 6)
    for broker in 4, 6:
        logs = cluster.data(broker) / "logs"
        sh(f"rm -r {logs} && mv {cluster.folder}/snapshot{broker} {logs}"), cluster.start(broker)
    time.sleep(12), do(cluster, "force-leader --yes")
    assert until(20, lambda: values(cluster) == ["old"]), "the forced leader does not serve the old value"
    cluster.start(5), time.sleep(10)
    cluster.stop(6), time.sleep(1), cluster.stop(4), time.sleep(2), cluster.start(6), time.sleep(3)
    assert cluster.leader("t") == 5, "broker 5 does not lead"


@case(ci=True)
def replaced_copy_serves_an_aborted_record(cluster):
    """X2, P96. A copy has purged an abort that a forced leader has yet to compact. In the control it has compacted nothing."""
    writer = replace_value(cluster)
    writer.abort_transaction(20), begin(writer, "p", "t"), writer.commit_transaction(20)
    pad(cluster, 3), snapshot(cluster)
    FAULT and do(cluster, "topic set t max.compaction.lag.ms=1000")
    pad(cluster, 80 if FAULT else 2), do(cluster, "topic set t max.compaction.lag.ms=7200000"), force_snapshots(cluster)
    if (found := values(cluster)) != ["old"]:
        pad(cluster, 60)
        return f"`new` was aborted, and a committed reader gets {found}, and after a compaction {values(cluster)}"


@case(ci=True)
def reopened_transaction_stops_every_reader(cluster):
    """P6, P75. A copy has compacted past a commit that a forced leader lacks. In the control it has compacted nothing."""
    writer = replace_value(cluster)
    snapshot(cluster), writer.commit_transaction(20), pad(cluster, 80 if FAULT else 2), force_snapshots(cluster)
    if not until(40, lambda: values(cluster) == ["old"]):
        cluster.cli("transaction abort a"), time.sleep(5)
        return f"the leader serves nothing for 40 s, and {values(cluster)} once the transaction is aborted"


@case(ci=True)
def deposed_leader_takes_a_commit_back(cluster):
    """P55, P14. A cut leaves a group's coordinator with the old leader of a restored topic. The control's was never restored."""
    cluster.segment(6), cluster.grow(6), time.sleep(5)
    voting = voters(cluster, 1)
    ranked = sorted(cluster.running, key=lambda it: (it in voting, it == cluster.controller()))
    few, many = ranked[:3], ranked[3:]
    cluster.create("t"), put_lines(cluster, "t", range(10)), commit(servers(cluster), 5)
    if FAULT:
        do(cluster, f"backup --to {(store := cluster.folder / 'backups')}"), do(cluster, "topic delete t --yes")
        do(cluster, f"restore --consumers-restarted --from {store} --topics t")
    move(cluster, "t", [few[0], *many[:2]])
    home = compact_string("__consumer_offsets") + pack("bib3i", 2, ord("g") % 50, 4, *few)
    ask(1, 45, 0, pack("bib", 0, 5000, 2) + home + bytes(3))
    assert until(40, lambda: ask(1, 10, 0, string("g")).take("hi")[1] == few[0]), "the group did not move"
    time.sleep(3), cluster.cut(few), look_through(cluster, many[0])
    assert until(30, lambda: cluster.leader("t") in many) and cluster.write("t", batch(b"k", b"v", 100))
    asked = string("g") + pack("i", -1) + string("") + pack("q", -1) + about("t", pack("q", 110) + string(""))
    is_confirmed = ask(few[0], 8, 2, asked).partition("h") == 0
    cluster.mend(), cluster.healthy()
    if is_confirmed and (found := committed(servers(cluster))[0]) != 110:
        return (
            f"the log has {len(cluster.read('t'))} records, a commit of 110 was confirmed, and the group is at {found}"
        )
