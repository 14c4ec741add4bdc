"""Replicas of a compacted partition must agree after a forced leader or a loss."""

import os
import re
import subprocess
import time

from shoal_rig.codec import batch
from shoal_rig.shell import sh, until
from support.placement import move_t, place
from support.requests import look_through, put, voters
from support.rig import FAULT, case


@case
def cut_copy_keeps_its_holes(cluster):
    """The control lets nothing be compacted before the override."""
    (
        cluster.grow(7),
        until(20, lambda: len(voters(cluster, 1)) == 5),
        place(cluster, "t", [4, 5, 3]),
        look_through(cluster, 1),
    )
    cluster.cli(
        "settings set auto.leader.rebalance.enable=false"
    )  # only so that the change of leader comes when the case wants it
    lag = "" if FAULT else "min.compaction.lag.ms=3600000"
    assert cluster.cli(f"topic set t cleanup.policy=compact segment.ms=1000 {lag}").returncode == 0

    def write(keys, value):
        return cluster.cli("produce t -s :", "".join(f"{key}:{value}\n" for key in keys)).returncode == 0

    def read():
        return cluster.cli("consume t -s :").stdout.splitlines()

    assert write(range(100), "first") and write(["tail"], "x")
    time.sleep(2), cluster.stop(3), time.sleep(14)
    assert write(range(100), "second")
    for n in range(25):  # for compaction
        write([f"filler{n}"], "x"), time.sleep(1)
    assert FAULT != ("0:first" in read()), "compaction did not do as planned"
    cluster.end(4), time.sleep(14), cluster.end(5), time.sleep(4), cluster.start(3), time.sleep(10)
    assert "Forced" in cluster.cli("force-leader --yes").stdout
    cluster.start(4), cluster.start(5), time.sleep(8)
    assert until(40, lambda: cluster.cli("losses acknowledge") and cluster.healthy(1)) and write(["after"], "x")
    leader, before = cluster.leader("t"), read()
    assert len(before) == 102
    cluster.stop(leader), cluster.wipe(leader), cluster.start(leader)  # the runbook's "A lost disk"
    assert cluster.healthy()
    gone = set(before) - set(read())
    files = [file for broker in (3, 4, 5) for file in cluster.data(broker).glob("logs/set-aside.*")]
    kept = subprocess.run(
        [cluster.shoal, "losses", "read", "-s", ":", *files], text=True, capture_output=True
    ).stdout.splitlines()
    return (
        gone
        and f"{len(gone)} of the {len(before)} keys that broker {leader} served after the repair are gone, {len(gone - set(kept))} from every disk; the status is Healthy"
    )


@case(ci=True)
def given_up_record_returns(cluster):
    """One copy misses a compaction. Then the record that has replaced a value is damaged everywhere, and is given up."""
    cluster.grow(3)
    cluster.create("t", "--partitions 1 --set segment.ms=1000")

    def configure(settings):
        assert until(30, lambda: cluster.cli(f"topic set t {settings}").returncode == 0)

    def read():
        ran = cluster.cli("consume t -s :")
        return ran.returncode == 0 and ran.stdout.splitlines()

    def segments_with(broker, text):
        return [file for file in cluster.data(broker).glob("logs/*.log") if text in file.read_bytes()]

    configure("cleanup.policy=compact min.compaction.lag.ms=3600000 unclean.record.skip.enable=true")
    for key, value in [(b"k", b"<older>"), (b"k", b"<spoilt>"), (b"last", b"x")]:
        assert put(cluster, "t", batch(key, value))
    assert until(30, lambda: all(segments_with(broker, b"<spoilt>") for broker in (1, 2, 3)))
    # A checkpoint follows a compaction, and ends the write-ahead log's copy. So the third compacts another topic.
    cluster.create("u", "--partitions 1 --set segment.ms=1000 --set cleanup.policy=compact")
    assert put(cluster, "u", batch(b"k", b"v", 2))
    assert until(90, lambda: (cluster.data(3) / "logs/checkpoint-1").stat().st_size)
    time.sleep(1)
    if FAULT:
        cluster.stop(3)
    configure("min.compaction.lag.ms=0")
    assert until(30, lambda: read() == ["k:<spoilt>", "last:x"])
    time.sleep(3)
    configure("min.compaction.lag.ms=3600000")
    if FAULT:
        cluster.start(3)
    assert cluster.healthy()
    time.sleep(15)  # until the leader's memory has let go of what it has read

    for broker in (1, 2, 3):
        for file in segments_with(broker, b"<spoilt>"):
            with open(file, "r+b") as opened:
                opened.seek(re.search(b"<spoilt>", opened.read()).start())
                opened.write(b"=")
    assert until(90, lambda: read() in (["last:x"], ["k:<older>", "last:x"])), "the record was not given up"

    served = {}
    for broker in (1, 2, 3):
        assert until(40, lambda: cluster.cli("losses acknowledge") and cluster.healthy(1))
        move_t([broker, *({1, 2, 3} - {broker})])
        assert until(60, lambda broker=broker: cluster.leader("t") == broker)
        served[broker] = until(10, read)
    return not served[1] == served[2] == served[3] and f"the brokers serve {served}"


def lose_one_record(cluster, keys, meanwhile=lambda: None):
    """No key is written twice. Broker 3 lacks only the last record, and is forced to lead. Then the others return."""
    (
        cluster.grow(7),
        until(20, lambda: len(voters(cluster, 1)) == 5),
        place(cluster, "t", [4, 5, 3]),
        look_through(cluster, 1),
    )
    assert cluster.cli(f"topic set t {'cleanup.policy=compact' * FAULT} segment.bytes=4000000").returncode == 0
    for at in range(0, keys, 10000):
        assert (
            cluster.cli(
                "produce t -s :", "".join(f"{key}:{os.urandom(500).hex()}\n" for key in range(at, at + 10000))
            ).returncode
            == 0
        )
    # Compaction has nothing to remove, so an erasure must copy the batches from the shared files into segments.
    place(cluster, "scrap", [4, 5, 3])
    for words in ("settings set erasure.deadline.ms=1", "produce scrap", "topic delete scrap --yes"):
        assert cluster.cli(words, "x\n").returncode == 0
    time.sleep(4), cluster.cli("settings unset erasure.deadline.ms"), cluster.stop(3), time.sleep(14)
    assert put(cluster, "t", batch(b"late", b"x"))
    cluster.end(4), time.sleep(14), cluster.end(5), time.sleep(4), meanwhile(), cluster.start(3), time.sleep(10)
    assert "Forced" in cluster.cli("force-leader --yes").stdout
    cluster.start(4), cluster.start(5)


@case
def start_over_drops_the_sound_copies(cluster):
    """Eight bytes of the forced leader's log have rotted."""

    def rot():
        with open(
            sorted(file for file in cluster.data(3).glob("logs/*.log") if file.stat().st_size > 1e6)[1], "r+b"
        ) as file:
            file.seek(500000), file.write(b"\xff" * 8)

    lose_one_record(cluster, 30000, rot)
    takes_writes = put(cluster, "t", batch(b"after", b"x"), 60)
    read = len(cluster.read("t"))
    return (
        not takes_writes or read < 30000
    ) and f"takes writes: {bool(takes_writes)}; a reader gets {read} of 30000 records"


@case
def start_over_needs_half_the_disk(cluster):
    """The log takes 300 MB of disks of 600 MB."""
    for broker in (3, 4, 5):
        sh(f"mkdir -p {cluster.data(broker)}/logs && mount -t tmpfs -o size=600M disk {cluster.data(broker)}/logs")
    lose_one_record(cluster, 300000)
    return not put(cluster, "t", batch(b"after", b"x"), 60) and "all three copies are up, and take no write for 60 s"


@case
def rebuilt_copy_keeps_its_holes(cluster):
    """Broker 5 gets a new disk before the override. In the control it keeps its own."""
    (
        cluster.grow(7),
        until(20, lambda: len(voters(cluster, 1)) == 5),
        place(cluster, "t", [4, 5, 3]),
        look_through(cluster, 1),
    )
    cluster.cli("settings set auto.leader.rebalance.enable=false")
    assert cluster.cli("topic set t cleanup.policy=compact segment.ms=1000").returncode == 0

    def write(keys, value):
        return cluster.cli("produce t -s :", "".join(f"{key}:{value}\n" for key in keys)).returncode == 0

    def read():
        return cluster.cli("consume t -s :").stdout.splitlines()

    assert write([*range(100), "tail"], "first")  # one batch, which keeps one record
    time.sleep(2), cluster.stop(3), time.sleep(14)
    assert write(range(100), "second")
    for n in range(25):  # for compaction
        write([f"filler{n}"], "x"), time.sleep(1)
    assert "0:first" not in read(), "compaction did not do as planned"
    assert cluster.cli("topic set t segment.ms=604800000").returncode == 0  # the default
    if FAULT:
        cluster.stop(5), cluster.wipe(5), cluster.start(5), time.sleep(12)
    cluster.end(4), time.sleep(14), cluster.end(5), time.sleep(4), cluster.start(3), time.sleep(10)
    assert "Forced" in cluster.cli("force-leader --yes").stdout
    cluster.start(4), cluster.start(5), time.sleep(8)
    assert until(40, lambda: cluster.cli("losses acknowledge") and cluster.healthy(1)) and write(["after"], "x")
    seen = {}
    for _ in range(5):
        leader = cluster.leader("t")
        seen[leader] = len(read())
        if 5 in seen:
            break
        cluster.stop(4), time.sleep(1), cluster.stop(3), time.sleep(2), cluster.start(3), cluster.start(4)
        assert cluster.healthy()
    assert 5 in seen
    return (
        len(set(seen.values())) > 1
        and f"the status is Healthy, and the number of keys that each leader serves is {seen}"
    )
