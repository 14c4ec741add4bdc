"""After an override, the copies of a compacted partition start over. CONTROL=1: the topic is not compacted."""
import os
import time

from quorums import look_through, place, put, voters
from rig import FAULT, case
from shoal_rig.codec import batch
from shoal_rig.shell import sh, until


def lose_one_record(cluster, keys, meanwhile=lambda: None):
    """No key is written twice. Broker 3 lacks only the last record, and is forced to lead. Then the others return."""
    cluster.grow(7), until(20, lambda: len(voters(cluster, 1)) == 5), place(cluster, "t", [4, 5, 3]), look_through(cluster, 1)
    assert cluster.cli(f"topic set t {'cleanup.policy=compact' * FAULT} segment.bytes=4000000").returncode == 0
    for at in range(0, keys, 10000):
        assert cluster.cli("produce t -s :", "".join(f"{key}:{os.urandom(500).hex()}\n" for key in range(at, at + 10000))).returncode == 0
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
        with open(sorted(file for file in cluster.data(3).glob("logs/*.log") if file.stat().st_size > 1e6)[1], "r+b") as file:
            file.seek(500000), file.write(b"\xff" * 8)

    lose_one_record(cluster, 30000, rot)
    takes_writes = put(cluster, "t", batch(b"after", b"x"), 60)
    read = len(cluster.read("t"))
    return (not takes_writes or read < 30000) and f"takes writes: {bool(takes_writes)}; a reader gets {read} of 30000 records"


@case
def start_over_needs_half_the_disk(cluster):
    """The log takes 300 MB of disks of 600 MB."""
    for broker in (3, 4, 5):
        sh(f"mkdir -p {cluster.data(broker)}/logs && mount -t tmpfs -o size=600M disk {cluster.data(broker)}/logs")
    lose_one_record(cluster, 300000)
    return not put(cluster, "t", batch(b"after", b"x"), 60) and "all three copies are up, and take no write for 60 s"
