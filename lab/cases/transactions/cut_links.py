"""Transactions while links are cut or replicas are away."""

import signal
import time
from contextlib import suppress

from shoal_rig.client import call
from shoal_rig.codec import NO_ANSWER, batch_of, compact_string
from shoal_rig.shell import until
from support.commands import do
from support.groups import coordinator, stable_offset
from support.placement import place
from support.rig import FAULT, case, connect, frame, host
from support.stock_clients import Java
from support.transactions import begin, committed_values, producer, unless_read


@case(ci=True)
def deposed_leader_describes_no_transaction(cluster):
    """A leader is paused behind a cut while a transaction opens at its successor. It is then asked DescribeProducers."""
    cluster.segment(3), cluster.grow(3), place(cluster, "t", [1, 2, 3])
    with connect(1) as link:
        if FAULT:
            cluster.running[1].send_signal(signal.SIGSTOP), cluster.cut([1])
            assert until(20, lambda: cluster.leader("t") in (2, 3))
        begin(producer(cluster, "a", **{"bootstrap.servers": host(2)}), "open", "t")
        cluster.running[1].send_signal(signal.SIGCONT)
        with suppress(*NO_ANSWER):
            reply = call(link, frame(61, 0, b"\0\2" + compact_string("t") + b"\2" + bytes(6)))
            error, count = reply.take("13xhxb")
            return not error and count == 1 and "it answers, with no error, that the partition has no producer"


@case(ci=True)
def one_cut_link_stops_transactions(cluster):
    """The coordinator cannot reach the other broker of its rack, which leads the topic and keeps the group. Java must still commit."""
    cluster.segment(6), cluster.grow(6)
    broker = coordinator(cluster, "biller", 1)
    replicas = [(broker + step) % 6 + 1 for step in (2, 3, 4)]
    place(cluster, "t", replicas)
    group = next(name for name in map("g{}".format, range(99)) if coordinator(cluster, name, 0) == replicas[0])
    FAULT and cluster.cut([broker], replicas[:1])
    biller = Java(cluster, "biller", "max.block.ms=30000")
    for step in "init", "begin", f"offset {group} t 1", "send t invoice", "commit":
        if (told := biller.attempt(step)) != "ok":
            return f"`{step}` fails: {told[:100]}"
    if not until(20, lambda: cluster.read("t") == ["invoice"] and stable_offset(replicas[0], group, "t") == [1]):
        return "the commit is confirmed, and does not show"


@case
def one_cut_link_holds_readers_past_the_time_out(cluster):
    """X5. The coordinator and a leader, two brokers of one rack, cannot reach each other. Both reach the four others. An open
    transaction times out after 10 s. Within 45 s, committed readers must get the plain record that follows it."""
    cluster.segment(6), cluster.grow(6)
    broker = coordinator(cluster, "biller", 1)
    replicas = [(broker + step) % 6 + 1 for step in (2, 3, 4)]
    place(cluster, "t", replicas)
    Java(cluster, "biller", "transaction.timeout.ms=10000").do("init", "begin", "send t open")
    FAULT and cluster.cut([broker], replicas[:1])
    assert cluster.write("t", batch_of([(None, b"plain")]))
    if not until(45, lambda: cluster.read("t") == ["plain"]):
        return (
            f"readers are still held up after 45 s, and the status is `{cluster.cli('status').stdout.splitlines()[0]}`"
        )


@case(ci=True)
def commit_stays_torn_below_the_minimum(cluster):
    """X1, X5. A transaction writes to two topics, of which one has min.insync.replicas=3. A follower is stopped, and then the
    producer commits. If that is confirmed, both records must become readable: each partition has a leader and two copies."""
    cluster.grow(3)
    broker = coordinator(cluster, "biller", 1)
    replicas = [broker, *{1, 2, 3} - {broker}]
    place(cluster, "t", replicas), place(cluster, "strict", replicas)
    assert cluster.cli("topic set strict min.insync.replicas=3").returncode == 0
    biller = Java(cluster, "biller", "transaction.timeout.ms=10000")
    biller.do("init", "begin", "send t x", "send strict x")
    FAULT and cluster.stop(replicas[2])
    if biller.attempt("commit") == "ok" and not until(30, lambda: cluster.read("t") == cluster.read("strict") == ["x"]):
        return f"30 s after the commit, one topic reads {cluster.read('t')} and the other {cluster.read('strict')}"


@case
def absent_copy_misses_a_purged_marker(cluster):
    """It holds an open transaction, and is away while that aborts and compaction purges the marker. Then it leads."""
    cluster.grow(4), place(cluster, "t", [1, 2, 3])
    do(
        cluster,
        "topic set t cleanup.policy=compact segment.bytes=1024 delete.retention.ms=1000 min.cleanable.dirty.ratio=0.01 max.compaction.lag.ms=1000",
    )
    writer = producer(cluster, "a")
    begin(writer, "aborted", "t")
    FAULT and cluster.stop(1)
    writer.abort_transaction(20)
    for _ in range(100):
        begin(writer, "k" * 200, "t"), writer.commit_transaction(20), time.sleep(0.2)
    FAULT and cluster.start(1)
    assert until(40, lambda: cluster.leader("t") == 1), "it does not lead again"
    begin(writer, "last", "t"), writer.commit_transaction(20)
    if not until(20, lambda: set(committed_values(cluster, "t")) == {"k" * 200, "last"}):
        return f"it serves {sorted({value[:20] for value in committed_values(cluster, 't')})}"


@case
def dead_partition_holds_no_other(cluster):
    """One partition of a transaction has a single copy, which is down at the commit and for a while."""
    cluster.grow(6), place(cluster, "t", [1, 2, 3]), place(cluster, "lone", [6])
    writer = producer(cluster, "a")
    begin(writer, "x", "t", "lone")
    FAULT and cluster.end(6)
    writer.commit_transaction(30)
    wrong = unless_read(cluster, "t", ["x"])
    FAULT and (cluster.end(1, 2, 3, 4, 5), [cluster.start(broker) for broker in range(1, 7)])
    return wrong or unless_read(cluster, "lone", ["x"])
