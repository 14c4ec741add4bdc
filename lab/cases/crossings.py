"""Where transactions, copies and overrides meet. A review of the design suspected each of these."""

import signal
import subprocess
import threading
import time
from contextlib import contextmanager, suppress

from confluent_kafka import Consumer
from copies import second_cluster
from doors import do
from mirrors import addresses, commit, committed
from quorums import place, put
from rig import FAULT, ask, case, connect, frame, host
from shoal_rig.client import call
from shoal_rig.codec import CONTROL, NO_ANSWER, about, batch, compact_string, pack
from shoal_rig.shell import sh, until
from transactions import begin, committed_values, producer, servers


@contextmanager
def member(cluster, **settings):
    """A consumer of t in the group g runs meanwhile, and commits nothing. Gives what it reads."""
    consumer = Consumer({**servers(cluster), "group.id": "g", "enable.auto.commit": False, **settings})
    over, joined, read = threading.Event(), threading.Event(), []
    consumer.subscribe(["t", "other"], on_assign=lambda *_: joined.set())

    def poll():
        while not over.is_set():
            if (it := consumer.poll(0.2)) is not None and not it.error():
                read.append(it.value())

    (thread := threading.Thread(target=poll, daemon=True)).start()
    assert joined.wait(30)
    yield read
    over.set(), thread.join(), consumer.close()


def first_marker(cluster):
    request = pack("iiiib", -1, 500, 1, 1 << 20, 0) + about("t", pack("qi", 0, 1 << 20))
    reply = ask(cluster.leader("t"), 1, 4, request)
    reply.take("i"), reply.partition("hqqii")
    return next((it.last_offset for it in reply.batches() if it.attributes & CONTROL and it.records), None)


@case
def standby_commits_an_aborted_record(cluster):
    """A compacted topic. No mirror runs while a transaction that it has copied is aborted, and the marker is purged."""
    cluster.grow(3), cluster.create("t")
    do(
        cluster,
        "topic set t cleanup.policy=compact segment.ms=1000 max.compaction.lag.ms=1000 delete.retention.ms=5000",
    )
    second, writer = second_cluster(cluster), producer(cluster, "a")
    copy = f"mirror --once --from {addresses(cluster)}"
    begin(writer, "aborted", "t"), do(second, copy), writer.abort_transaction(20)
    assert until(10, lambda: first_marker(cluster) == 1), "no marker came"
    FAULT or do(second, copy)

    def is_purged():
        begin(writer, "kept", "t"), writer.commit_transaction(20), time.sleep(1)
        return first_marker(cluster) != 1

    assert until(120, is_purged), "the marker stays"
    do(cluster, "topic set t delete.retention.ms=1d")
    begin(writer, "kept", "t"), writer.commit_transaction(20), time.sleep(1)
    do(second, copy)
    assert "aborted" not in committed_values(cluster, "t"), "the source serves it"
    assert "kept" in (values := committed_values(second, "t")), "the standby's readers are held up"
    return "aborted" in values and "a committed reader of the standby gets the aborted record"


@case
def forced_promotion_leaves_a_group_past_the_end(cluster):
    """A group has moved to the standby and waits for the copy, as the guide allows. The first site is then lost."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), cluster.create("other")
    second = second_cluster(cluster)
    assert put(cluster, "t", batch(b"k", b"old", 10))
    line = [cluster.shoal, "mirror", "--from", addresses(cluster), "--bootstrap", addresses(second)]
    running = subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    assert until(30, lambda: len(second.read("t")) == 10)
    if FAULT:  # Only large packets are lost, so the commit is copied and the records are not.
        chain = "add table ip far; add chain ip far in { type filter hook input priority 0; }"
        sh(f"nft '{chain}; add rule ip far in ip saddr {host(1)} tcp sport 9092 meta length > 20000 drop'")
    assert put(cluster, "t", batch(b"k", b"o" * 1000, 90))
    commit(servers(cluster), 100)
    until(20, lambda: committed(servers(second))[0] == 100)
    FAULT or until(20, lambda: len(second.read("t")) == 100)
    with member(second):
        running.kill(), cluster.end(1, 2, 3)
        done = second.cli("mirror promote --force --yes")
    done.returncode and do(second, "mirror promote --force --yes")
    assert put(second, "t", batch(b"k", b"new", 200))
    with member(second) as read:
        time.sleep(8)
    return (
        missed := 200 - read.count(b"new")
    ) > 0 and f"the group misses {missed} of 200 records written after the promotion"


@case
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


@case
def leader_dies_just_after_a_blackout(cluster):
    """Every machine loses power and returns. The partition's new leader is killed as soon as it is named."""
    cluster.grow(6), place(cluster, "t", [4, 5, 6])
    for _ in range(4):
        assert put(cluster, "t", batch(b"k", b"v"))
        cluster.end(*cluster.running)
        for broker in range(6, 0, -1):
            cluster.start(broker)
        leader = -1
        while leader < 0:
            with suppress(*NO_ANSWER):
                leader = cluster.leader("t")
        FAULT or cluster.healthy()
        cluster.end(leader)
        if not put(cluster, "t", batch(b"k", b"v"), 30):
            return f"five brokers of six are up, and t takes no write: {cluster.cli('status').stdout.splitlines()[0]}"
        cluster.start(leader)
        assert cluster.healthy()
