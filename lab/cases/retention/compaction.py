"""Compacted topics."""

import itertools
import os
import re
import shutil
import struct
import threading
import time

from shoal_rig import codec
from shoal_rig.codec import NO_ANSWER, about, batch, pack, unsigned
from shoal_rig.shell import sh, until
from support.batches import stamped_batch
from support.commands import asking, do, refused
from support.placement import place, place_with_configs
from support.requests import produce_batches, put
from support.rig import FAULT, ask, case, connect, frame, host, lost
from support.stock_clients import pour

try:
    from google_crc32c import value as crc32c
except ImportError:  # slow, but it is needed only for a few batches
    crc32c = codec.crc32c


def keyed(pairs):
    return codec.batch_of(pairs, checksum=crc32c)


@case
def retention_starves_compaction(cluster):
    cluster.grow(3)
    cluster.create(
        "t",
        "--partitions 1 --set cleanup.policy=compact,delete --set segment.bytes=1000000 --set retention.bytes=300000000",
    )
    numbers, value = itertools.count(), os.urandom(45_000)

    def write(times):
        """Half a megabyte of new keys each time, and a tombstone."""
        for _ in range(times):
            batch = keyed([(b"%d" % next(numbers), value) for _ in range(11)] + [(b"gone", None)])
            assert until(30, lambda: cluster.write("t", batch))

    def error_at(offset):
        fetch = struct.pack(">iiiib", -1, 100, 1, 1000, 0) + about("t", struct.pack(">qi", offset, 1000))
        try:
            reply = ask(cluster.leader("t"), 1, 4, fetch)
            return reply.take("i"), reply.partition("h")
        except NO_ANSWER:
            return 0, -1

    write(120)
    preferred = cluster.leader("t")
    cluster.stop(preferred)
    write(484), time.sleep(12)  # The log is now just at its limit, and the leader has compacted at least half of it.
    for broker in (1, 2, 3):
        cluster.harm(
            broker, delay_ms=int(os.environ.get("WRITE_MS", 20)), thread=b"background"
        )  # disks of 50 MB a second
    done = threading.Event()

    def trickle():
        while FAULT and not done.wait(0.5):
            write(1)

    threading.Thread(target=trickle, daemon=True).start()
    time.sleep(3), cluster.start(preferred)
    assert until(100, lambda: cluster.leader("t") == preferred)
    began, offset = time.monotonic(), 12 * 290  # 145 MB into the log, which retention does not reach in this time
    readable = until(70, lambda: error_at(offset)[1] == 0)
    verdict = f"for {time.monotonic() - began:.0f} s, fetches get error {error_at(offset)[1]}; status: {cluster.cli('status').stdout.splitlines()[0]}"
    done.set()
    if not readable:
        began = time.monotonic()
        return f"{verdict}; once writes stop, readable: {bool(until(60, lambda: error_at(offset)[1] == 0))} after {time.monotonic() - began:.0f} s"


def zstd(*parts):
    """A frame of bytes as they are, and of so many zeros for each number."""

    def run(size):
        return [(1 | min(size - at, 1 << 17) << 2, b"\0") for at in range(0, size, 1 << 17)]

    blocks = [block for part in parts for block in (run(part) if isinstance(part, int) else [(len(part) << 2, part)])]
    return (
        b"\x28\xb5\x2f\xfd\0\x38"
        + b"".join((head << 1).to_bytes(3, "little") + body for head, body in blocks)
        + b"\1\0\0"
    )


def packed_record(name, key_zeros, value_zeros):
    """One compressed record, whose key is the name and many zeros, and whose value is many zeros."""
    key, value = b"\0\0\0" + unsigned(2 * (len(name) + key_zeros)) + name, unsigned(2 * value_zeros)
    size = len(key) + key_zeros + len(value) + value_zeros + 1
    return stamped_batch(zstd(unsigned(2 * size) + key, key_zeros, value, value_zeros + 1), 1, codec=4)


def peak_mb(process):
    return int(re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{process.pid}/status").read())[1]) >> 10


@case
def compaction_of_large_keys(cluster):
    """A producer writes 20 compressed records to a compacted topic, each with a key of 60 MB."""
    cluster.grow(1)
    cluster.create("t", "--partitions 1 --set cleanup.policy=compact --set segment.ms=8000")
    zeros = (60_000_000, 0) if FAULT else (0, 60_000_000)
    batches = [packed_record(b"%d" % n, *zeros) for n in range(20)]
    stored = sum(len(records) * produce_batches(1, "t", [records]) for records in batches)
    time.sleep(25)
    peak = peak_mb(cluster.running[1])
    return peak > 800 and f"{stored / 1000:.0f} kB of writes took the broker to {peak} MB"


@case
def compaction_blocks_other_topics(cluster):
    """A topic with 1 MB of compressed records, each with a value of 60 MB, is compacted. Producers write to another topic."""
    cluster.grow(3)
    cluster.create("t", "--partitions 1 --set retention.bytes=50000000 --set segment.bytes=20000000")
    cluster.create("packed")
    batches = [packed_record(b"%d" % n, 0, 60_000_000) for n in range(540)]
    [produce_batches(cluster.leader("packed"), "packed", [records]) for records in batches]
    assert (
        cluster.cli(f"topic set packed segment.ms=1000 cleanup.policy={'compact' if FAULT else 'delete'}").returncode
        == 0
    )
    gap = cluster.longest_gap("t", batch(b"k", b"v" * 1000, 500), 40)
    return gap > 5 and f"another topic took no write for {gap} s"


@case
def deleted_key(cluster):
    """The preferred leader is away while a key is deleted and its tombstone is purged."""
    cluster.grow(3)
    cluster.create(
        "t", "--partitions 1 --set cleanup.policy=compact --set delete.retention.ms=3000 --set segment.ms=1000"
    )
    absent = cluster.leader("t")
    assert cluster.write("t", batch(b"driver", b"personal")) and cluster.write("t", batch(b"other", b"v"))
    cluster.stop(absent)
    time.sleep(1)
    assert cluster.write("t", batch(b"driver", None))
    for _ in range(14):
        cluster.write("t", batch(b"other", b"v"))
        time.sleep(1)
    cluster.start(absent)
    cluster.healthy()
    time.sleep(8)
    assert cluster.leader("t") == absent, "it did not get its leadership back"
    records = [line for line in cluster.cli("consume t --json").stdout.splitlines() if "driver" in line]
    return bool(records) and "personal" in records[-1] and "the deleted value is served again"


def fetch_from_start(broker):
    reply = ask(broker, 1, 4, struct.pack(">iiiib", -1, 0, 1, 1 << 20, 0) + about("t", struct.pack(">qi", 0, 1 << 20)))
    return reply.take("i"), reply.partition("hqqii")


def keep_writing(broker, stop):
    record = batch(b"busy", b"v")
    request = frame(0, 3, struct.pack(">hhi", -1, -1, 5000) + about("t", struct.pack(">i", len(record)) + record))
    try:
        with connect(broker) as link:
            while not stop.wait(0.005):
                link.sendall(request)
    except NO_ANSWER:
        pass


@case
def lone_successor_never_compacts(cluster):
    """P6. The follower of a compacted partition crashes and returns. Just after that its leader dies, under writes (not in the control)."""
    cluster.grow(3), place(cluster, "t", [1, 2])
    assert cluster.cli("topic set t cleanup.policy=compact segment.ms=2000").returncode == 0
    assert (
        put(cluster, "t", batch(b"a", b"kept"))
        and put(cluster, "t", batch(b"b", b"v"))
        and put(cluster, "t", batch(b"b", b"v" if "NO_TOMBSTONE" in os.environ else None))
    )
    time.sleep(7)  # both compact
    cluster.sync_ms[1] = 20  # an ordinary disk, so that some write is always on its way
    cluster.harm(1), cluster.end(2), cluster.start(2)
    assert put(cluster, "t", batch(b"c", b"v"))
    stop = threading.Event()
    FAULT and threading.Thread(target=keep_writing, args=(1, stop)).start()
    time.sleep(float(os.environ.get("AFTER", 0.4)))
    cluster.end(1), stop.set()
    assert until(15, lambda: cluster.leader("t") == 2), "broker 2 had not been vouched for"
    if until(60, lambda: fetch_from_start(2)[1][0] == 0):
        return None
    seen = f"broker 2 has led for 60 s, and a fetch at offset 0 still gets error {fetch_from_start(2)[1][0]}"
    cluster.start(1)
    return f"{seen}; once broker 1 is back, {len(until(30, lambda: cluster.read('t')) or [])} records are read"


@case
def compaction_never_fits(cluster):
    """A compacted topic of 150 MB in segments of 2 MB lies on a disk of 300 MB, and one key in a hundred is deleted.
    The control has 700 MB."""
    cluster.data(1).mkdir(), sh(f"mount -t tmpfs -o size={300 if FAULT else 700}M none {cluster.data(1)}")
    cluster.grow(1), place(cluster, "t", [1])
    do(cluster, "topic set t cleanup.policy=compact segment.bytes=2000000 max.compaction.lag.ms=5000")
    pour(cluster, "t", 15_000, 10_000), time.sleep(25)
    for key in range(0, 15_000, 100):
        assert put(cluster, "t", batch(str(key).encode(), None))

    def written_mb():
        with open(f"/proc/{cluster.running[1].pid}/io") as file:
            return int(file.read().split()[3]) >> 20

    before, free_mb = written_mb(), shutil.disk_usage(cluster.data(1)).free >> 20
    fetch = pack("iiiib", -1, 100, 1, 1 << 20, 0) + about("t", pack("qi", 0, 1 << 20))
    if until(40, lambda: b"secret-0 " not in ask(1, 1, 4, fetch).data):
        return
    status, written = cluster.cli("status").stdout, written_mb() - before
    if status.startswith("Healthy") or written > 1000:
        return (
            f"with {free_mb} MB free, a deleted value is served after 40 s, though max.compaction.lag.ms=5000; "
            f"the broker has written {written} MB meanwhile, and says {status.split()[0]}"
        )


@case
def compaction_of_default_segments_never_fits(cluster):
    """The same log in one segment, of which no copy fits. The disk then grows."""
    cluster.data(1).mkdir(), sh(f"mount -t tmpfs -o size={300 if FAULT else 700}M none {cluster.data(1)}")
    cluster.grow(1), place(cluster, "t", [1])
    pour(cluster, "t", 15_000, 10_000)
    assert put(cluster, "t", batch(b"0", None))
    do(cluster, "topic set t cleanup.policy=compact max.compaction.lag.ms=5000")
    if FAULT and not until(60, lambda: "no room to compact" in cluster.cli("status").stdout):
        return "the status does not say that compaction lacks room"
    sh(f"mount -o remount,size=700M {cluster.data(1)}")
    fetch = pack("iiiib", -1, 100, 1, 1 << 20, 0) + about("t", pack("qi", 0, 1 << 20))
    is_deleted = until(180, lambda: b"secret-0 " not in ask(1, 1, 4, fetch).data)
    return not (is_deleted and cluster.healthy()) and "it does not go on when there is room"


def one_batch(cluster, offset):
    """The bytes of the batch that the leader of `t` serves at this offset, or nothing."""
    body = struct.pack(">iiiib", -1, 200, 1, 1, 0) + about("t", struct.pack(">qi", offset, 1))
    try:
        reply = ask(cluster.leader("t"), 1, 4, body)
    except NO_ANSWER:
        return b""
    reply.take("ii"), reply.string()
    return reply.take(f"{max(0, reply.take('iihqqii')[-1])}s")


@case
def policy_change_brings_a_deleted_key_back(cluster):
    """A broker is down while a key and its tombstone are compacted away, and the policy becomes `delete`. It returns and leads.
    A reader that gets the key from it must get the tombstone too, although the leader then changes."""
    from confluent_kafka import Producer

    cluster.grow(3)
    configs = "cleanup.policy=compact segment.ms=5s delete.retention.ms=20s"
    cluster.create("t", "--partitions 1" + "".join(f" --set {it}" for it in configs.split()))
    first, producer = cluster.leader("t"), Producer({"bootstrap.servers": f"{host(1)}:9092", "log_level": 0})
    for key, value in ((b"doomed", b"value"), (b"other", b"value"), (b"doomed", None), (b"last", b"value")):
        producer.produce("t", value, key)
        assert producer.flush(20) == 0, "a write failed"
    cluster.stop(first)

    def is_purged():
        return (got := one_batch(cluster, 2)) and b"doomed" not in got

    assert until(90, is_purged), "the tombstone was not purged"
    if FAULT:
        assert cluster.cli("topic set t cleanup.policy=delete").returncode == 0, "the policy was not changed"
    cluster.start(first)
    assert cluster.healthy(), "the broker did not return"
    until(40, lambda: cluster.leader("t") == first)
    has_value, began = b"doomed" in until(30, lambda: one_batch(cluster, 0)), time.monotonic()
    cluster.stop(first)
    has_tombstone = b"doomed" in until(30, lambda: one_batch(cluster, 2))
    assert time.monotonic() - began < 20, "the reader took longer than a tombstone lives"
    return has_value and not has_tombstone and "the reader got the deleted key's value, and a moment later no tombstone"


@case
def stale_compaction(cluster):
    """One replica is cut off while the topic is switched from compact to delete. It returns, and leads again."""
    cluster.segment(3), cluster.grow(3)
    place_with_configs(cluster, "t", [3, 2, 1], "cleanup.policy=compact segment.ms=20000")
    assert all(cluster.write("t", batch(b"k", b"v")) for _ in range(100))
    written = time.monotonic()
    FAULT and cluster.cut([3])
    time.sleep(6)
    with asking(cluster, [1, 2]):
        if refused(cluster, "topic set t cleanup.policy=delete"):
            return
        assert not lost(cluster, "t", 100)
    time.sleep(written + 30 - time.monotonic())
    cluster.mend()
    assert cluster.healthy() and until(40, lambda: cluster.leader("t") == 3), "it did not get its leadership back"
    time.sleep(2)
    return lost(cluster, "t", 100)
