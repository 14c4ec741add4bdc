"""What a record of stock clients under load and faults has shown, each cut down to its trigger."""

import struct
import subprocess
import time

from folders import PROGRAMS
from rig import FAULT, HERE, NO_ANSWER, about, ask, batch, case, host, sh, until

OURS = PROGRAMS / "record"


def offset_at(broker, topic, when, isolation=0, timeout=6):
    """The error, the timestamp and the offset that ListOffsets gives for partition 0."""
    body = b"\0" + struct.pack(">ibBB", -1, isolation, 2, len(topic) + 1) + topic.encode()
    reply = ask(broker, 2, 8, body + struct.pack(">Biiq", 2, 0, -1, when) + b"\0\0\0", timeout)
    return reply.take(f"BiBB{len(topic)}sBihqq")[-3:]


def reassign(topic, replicas):
    body = b"\0" + struct.pack(">iBB", 5000, 2, len(topic) + 1) + topic.encode()
    ask(1, 45, 0, body + struct.pack(">BiB3i", 2, 0, 4, *replicas) + b"\0\0\0")


class NearReader:
    """franz-go with only its rack set, reading the topic `t`, whose copies are on 1, 2 and 3, from follower 2."""

    def __init__(self, cluster, flags=""):
        self.cluster, self.written, folder = cluster, 0, cluster.folder / "near"
        self.gate, self.out = folder / "gate", folder / "out"
        module = HERE.parent.parent / "crates/shoal/tests/clients/go"
        sh(f"mkdir {folder} && cd {folder} && cp {module}/go.* {OURS}/near.go . && go build -buildvcs=false -o near .")
        cluster.create("t", f"--partitions 1 {flags}")
        reassign("t", [1, 2, 3])
        assert until(40, lambda: cluster.layout("t") == (1, [1, 2, 3])) and cluster.healthy(), "the copies did not move"
        subprocess.Popen([folder / "near", f"{host(1)}:9092", "t", "r2", self.gate], stdout=open(self.out, "w"))
        self.write(10)
        assert self.has_all(15), "the consumer did not begin"
        served = sum(value for name, value in cluster.metrics(2).items() if name.startswith("fetched_bytes_total"))
        assert served > 0, "the consumer does not read from the follower"

    def write(self, batches):
        for _ in range(batches):
            assert until(20, lambda: self.cluster.write("t", batch(b"k", b"v", 10))), "a write failed"
            time.sleep(0.2)
        self.written = offset_at(1, "t", -1)[2]

    def position(self):
        return int(["-1", *self.out.read_text().split()][-1]) + 1

    def has_all(self, seconds):
        return until(seconds, lambda: self.position() == self.written)

    def verdict(self, after):
        self.write(5)
        if not self.has_all(60):
            assert self.cluster.read("t"), "nobody can read the topic"
            return f"a minute after {after}, the consumer is at offset {self.position()} of {self.written}"


@case
def tiering_strands_franz_go(cluster):
    """A consumer of franz-go names its rack, and is busy until its next records are only in the object store. It must read on."""
    (cluster.folder / "objects").mkdir()
    cluster.flags = dict.fromkeys((1, 2, 3), f"--object-store {cluster.folder}/objects")
    cluster.grow(3)
    reader = NearReader(cluster, f"--set remote.storage.enable=true --set local.retention.ms={'4s' if FAULT else '1h'}")
    reader.gate.touch()
    reader.write(20)
    assert until(20, lambda: offset_at(1, "t", -4)[2] == reader.written) or not FAULT, "the records stayed on the disks"
    reader.gate.unlink()
    return reader.verdict("it began to poll again")


@case
def retention_strands_franz_go(cluster):
    """A consumer of franz-go names its rack, and is busy until its next records have expired. It must get the later ones."""
    cluster.grow(3)
    reader = NearReader(cluster, "--set retention.ms=3s --set segment.ms=1s" if FAULT else "")
    reader.gate.touch()
    reader.write(20)
    assert until(20, lambda: offset_at(1, "t", -2)[2] == reader.written) or not FAULT, "nothing expired"
    assert cluster.cli("topic set t retention.ms=1d").returncode == 0, "the retention was not raised"
    reader.gate.unlink()
    return reader.verdict("it began to poll again")


@case
def dropped_follower_strands_franz_go(cluster):
    """A consumer of franz-go names its rack. Its follower loses the link to the leader. It must leave that follower."""
    cluster.segment(3)
    cluster.grow(3)
    reader = NearReader(cluster)
    if FAULT:
        cluster.cut([2], [1])
    return reader.verdict("its follower lost the leader")


@case
def slow_follower_strands_franz_go(cluster):
    """A consumer of franz-go names its rack. Its follower's syncs begin to take 0.7 s. It must get the next records."""
    cluster.grow(3)
    reader = NearReader(cluster)
    if FAULT:
        cluster.sync_ms[2] = 700
        cluster.harm(2)
    reader.write(50)
    return reader.verdict("its follower's disk became slow")


@case
def greatest_timestamp_waits_for_a_transaction(cluster):
    """ListOffsets for the greatest timestamp, with read_committed, must answer while a transaction is open."""
    from confluent_kafka import Producer

    cluster.grow(3)
    cluster.create("t")
    producer = Producer({"bootstrap.servers": f"{host(1)}:9092", "transactional.id": "open"})
    producer.init_transactions(30)
    for ends in (True, not FAULT):
        producer.begin_transaction()
        producer.produce("t", b"v")
        assert producer.flush(20) == 0, "the write failed"
        if ends:
            producer.commit_transaction(20)
        time.sleep(1)
    began = time.monotonic()
    error, _, _ = offset_at(cluster.leader("t"), "t", -3, isolation=1, timeout=30)
    took = time.monotonic() - began
    return (error or took > 5) and f"a well leader answered after {took:.0f} s, with error {error}"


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
