"""Small disks, damaged files and reads that fail."""

import re
import time

from shoal_rig.broker import Harm
from shoal_rig.disk import Disk
from support.batches import FILLER
from support.rig import FAULT, HERE


def small_disks(cluster, count, megabytes):
    for broker in range(1, count + 1):
        Disk(cluster.data(broker)).make(f"{megabytes}M", "-m0", "-b4096")


def segments_with(cluster, broker, text):
    return [file for file in cluster.data(broker).glob("logs/*.log") if text in file.read_bytes()]


def files_with(cluster, broker, name):
    return [file for file in (cluster.data(broker) / "logs").iterdir() if f"<{name}>".encode() in file.read_bytes()]


def flip(cluster, broker, name):
    """Spoils the record wherever the broker has it."""
    files = files_with(cluster, broker, name)
    assert files, "the record is in no file"
    for file in files:
        with open(file, "r+b") as opened:
            for found in re.finditer(f"<{name}>".encode(), opened.read()):
                opened.seek(found.start()), opened.write(b"=")


def push_out_of_memory(cluster, topic):
    """Writes 400 records, which send all before them to a segment."""
    assert all(cluster.write(topic, FILLER) for _ in range(400))
    time.sleep(3)


def grow_with_bad_reads(cluster, size):
    Harm.compile(cluster.folder, HERE / "programs/preload/unreadable.c")
    cluster.grow(size)


def fail_reads(cluster, broker, error, pattern="*/logs/*"):
    (cluster.folder / f"{broker}.harm.reads").write_text(f"{error} {pattern}" if FAULT and error else "")


def files(cluster, broker):
    return [path for path in (cluster.data(broker) / "logs").rglob("*") if path.is_file()]
