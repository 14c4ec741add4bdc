"""Retention by age and by size, and changes of its configs."""

import signal
import struct
import time
from contextlib import suppress

from confluent_kafka import KafkaException
from shoal_rig.codec import about, batch, pack, sized
from shoal_rig.shell import sh, until
from support.batches import DAY_S, FILLER, stamped_batch
from support.commands import asking, do, refused
from support.placement import OTHERS, VOTERS, eight_brokers, place, place_with_configs
from support.requests import look_through, put
from support.rig import FAULT, ask, case, connect, frame, lost
from support.transactions import begin, committed_values, producer

DAY = 86_400


@case
def stale_retention(cluster):
    """Two copies freeze one after the other. Retention is lengthened while the old leader is frozen, and it thaws."""
    cluster.grow(5)
    time.sleep(2)
    cluster.create("t", "--partitions 1 -c 2 --set retention.ms=25000")
    leader, follower = cluster.layout("t")[1]
    assert cluster.write("t", batch(b"k", b"v", 100))
    written = time.monotonic()
    first, second = cluster.running.pop(follower), cluster.running.pop(leader)
    FAULT and first.send_signal(signal.SIGSTOP)
    time.sleep(8)
    second.send_signal(signal.SIGSTOP), first.send_signal(signal.SIGCONT)
    time.sleep(8)
    assert cluster.leader("t") == follower
    assert cluster.cli("topic set t retention.ms=604800000").returncode == 0
    time.sleep(written + 28 - time.monotonic())
    assert not lost(cluster, "t", 100)
    second.send_signal(signal.SIGCONT)
    cluster.running = {leader: second, follower: first, **cluster.running}
    time.sleep(8)
    return lost(cluster, "t", 100)


@case
def policy_change(cluster):
    """A replica is away while a tombstone is purged, and the topic is then switched from compact to delete."""
    cluster.grow(3)
    cluster.create(
        "t", "--partitions 1 --set cleanup.policy=compact --set delete.retention.ms=3000 --set segment.ms=1000"
    )
    absent = cluster.layout("t")[1][2]
    assert cluster.write("t", batch(b"driver", b"personal")) and cluster.write("t", batch(b"other", b"v"))
    time.sleep(2)
    cluster.stop(absent)
    assert cluster.write("t", batch(b"driver", None))
    for _ in range(14):
        cluster.write("t", batch(b"other", b"v"))
        time.sleep(1)
    assert not FAULT or cluster.cli("topic set t cleanup.policy=delete").returncode == 0
    cluster.start(absent)
    time.sleep(4)
    return not cluster.healthy(8) and "a loss is reported, and nothing was lost"


@case
def compact_and_delete(cluster):
    """A topic that is compacted, and has a retention of 6 s, gets a new key twice a second."""
    cluster.grow(3)
    limits = "--set retention.ms=6000 --set segment.ms=1000 --set message.timestamp.after.max.ms=1000"
    cluster.create("t", f"--partitions 1 --set cleanup.policy={'compact,delete' if FAULT else 'delete'} {limits}")
    for n in range(90):
        assert cluster.write("t", batch(b"k%d" % n, b"v"))
        time.sleep(0.5)
    kept = len(cluster.read("t"))
    return kept > 40 and f"{kept} of 90 records are kept, for up to 45 s"


@case
def undated_beside_old(cluster):
    """Records without a timestamp share a segment with one from a backfill. Retention is a week, and its grace is cut to 5 s."""
    cluster.grow(3)
    assert cluster.cli("settings set retention.grace.ms=5000").returncode == 0
    cluster.create("t")
    undated = stamped_batch(sized(b"\0\0\0" + sized(b"k") + sized(b"v" * 50_000) + b"\0"), 1, -1)
    assert cluster.write("t", undated) and cluster.write("t", batch(b"k", b"v", age_s=8 * 86400) if FAULT else undated)
    assert all(cluster.write("t", undated) for _ in range(398))
    time.sleep(25)
    start = ask(cluster.leader("t"), 2, 1, struct.pack(">i", -1) + about("t", struct.pack(">q", -2))).partition("hqq")[
        2
    ]
    return start > 0 and f"{start - 1} records without a timestamp were deleted within 25 s"


@case
def old_timestamp(cluster):
    """A backfill writes records dated 8 days ago, and a consumer starts 10 s later."""
    cluster.grow(3)
    cluster.create("t")
    assert cluster.write("t", batch(b"k", b"v", 100, age_s=8 * DAY_S))
    time.sleep(10)
    return lost(cluster, "t", 100)


@case
def future_timestamp(cluster):
    """One record is dated 20 years ahead. An hour passes, on every broker."""
    cluster.grow(3)
    cluster.create("t", "--partitions 1 --set retention.ms=5000 --set segment.bytes=1048576")
    if not cluster.write("t", batch(b"k", b"future", age_s=-7300 * DAY_S)):
        assert cluster.write("t", batch(b"k", b"v")), "it takes no writes at all"
        return  # refused, as by Kafka
    filler = batch(b"k", b"v" * 1000, 100)
    assert all(cluster.write("t", filler) for _ in range(100))
    for broker in (1, 2, 3):
        cluster.harm(broker, clock_s=3600)
    time.sleep(40)
    kept = len(cluster.read("t"))
    return kept > 2500 and f"{kept} records outlive a retention of 5 s"


@case
def cut_off_retention(cluster):
    """A partition's three brokers are cut off together. Its retention is lengthened 15 s before the records would expire."""
    eight_brokers(cluster)
    place_with_configs(cluster, "t", OTHERS, "retention.ms=25000")
    assert cluster.write("t", batch(b"k", b"v", 100))
    written = time.monotonic()
    FAULT and cluster.cut(OTHERS)
    time.sleep(10)
    with asking(cluster, VOTERS):
        if refused(cluster, "topic set t retention.ms=604800000"):
            return
    assert time.monotonic() < written + 23, "the change came too late"
    time.sleep(written + 32 - time.monotonic())
    cluster.mend()
    assert cluster.healthy()
    return lost(cluster, "t", 100)


@case
def refused_bytes_expire_records(cluster):
    cluster.grow(5)
    cluster.create("t", "--partitions 1 --set retention.bytes=4000000 --set segment.bytes=1000000")
    assert cluster.write("t", batch(b"k", b"v", 100))  # 1 KB of the 4 MB that are to be kept
    leader, replicas = cluster.layout("t")
    followers = [broker for broker in replicas if broker != leader]
    large = batch(b"k", b"x" * 500_000)
    request = frame(0, 3, struct.pack(">hhi", -1, -1, 5000) + about("t", struct.pack(">i", len(large)) + large))
    for broker in followers:
        cluster.running[broker].send_signal(signal.SIGSTOP)
    with connect(leader) as link:
        # 10 MB, or in the control 3 MB. None of it is acknowledged.
        link.sendall(request * (20 if FAULT else 6))
        time.sleep(10)
    cluster.end(leader)
    for broker in followers:
        cluster.end(broker), cluster.start(broker)
    assert until(40, lambda: cluster.leader("t") in followers)
    cluster.start(leader)
    healthy = cluster.healthy()
    read = cluster.read("t")
    kept = sum(len(line) < 100 for line in read)
    return (
        kept < 100
        and f"{100 - kept} of 100 acknowledged records are gone; {sum(map(len, read))} bytes are kept of retention.bytes=4000000; healthy: {healthy}"
    )


@case(ci=True)
def producer_clock_deletes_early(cluster):
    """One producer's clock is 8 days behind, and every setting is the default. Ten minutes pass on all wall clocks."""
    cluster.grow(3)
    cluster.create("t")
    time.sleep(4)
    assert put(cluster, "t", batch(b"k", b"v", 100, age_s=8 * DAY * FAULT))
    for broker in (1, 2, 3):
        cluster.harm(broker, clock_s=600)

    def is_empty():
        time.sleep(1)
        ran = cluster.cli("consume t")
        return ran.returncode == 0 and not ran.stdout

    return until(15, is_empty) and "100 acknowledged records are gone after ten minutes of a week's retention"


@case
def full_follower_lets_retention_tear_a_transaction(cluster):
    """X1. One follower's disk is full while a transaction is open for longer than retention.ms. It must be whole, or fail."""
    (
        cluster.grow(5),
        sh(f"mkdir {cluster.data(6)} && mount -t tmpfs -o size=300m tmpfs {cluster.data(6)}"),
        cluster.grow(6),
    )
    place(cluster, "t", [1, 2, 6]), place(cluster, "u", [1, 2, 6]), look_through(cluster, 1)
    do(cluster, "topic set t retention.ms=20000 segment.ms=1000")
    writer = producer(cluster, "a", **{"transaction.timeout.ms": 300_000})
    begin(writer, "debit", "t")
    if FAULT:
        sh(f"cat /dev/zero > {cluster.data(6)}/filler || true")
        assert until(
            60,
            lambda: all(put(cluster, "u", FILLER) for _ in range(50)) and "full" in cluster.cli("status").stdout,
        )
    earliest = lambda: ask(1, 2, 1, pack("i", -1) + about("t", pack("q", -2))).partition("hqq")[2]  # noqa: E731
    was_gone = until(60, lambda: earliest() > 0)
    with suppress(KafkaException):
        writer.produce("t", "credit", partition=0), writer.commit_transaction(20)
        read = until(10, lambda: committed_values(cluster, "t"))
        return (
            read == ["credit"]
            and was_gone
            and "the commit is confirmed, and its first record was deleted while it was open"
        )
