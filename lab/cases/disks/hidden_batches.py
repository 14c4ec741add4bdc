"""A record whose value holds a batch, in a damaged file."""

import subprocess
import time

from shoal_rig.codec import about, batch, batch_of, pack
from shoal_rig.shell import until
from support.batches import SEAL, with_seal
from support.disks import push_out_of_memory, segments_with
from support.rig import FAULT, ask, case


def forge_seals(cluster, least_number):
    cluster.create("t", "--partitions 1 --set unclean.record.skip.enable=true")
    inner = bytearray(batch(b"k", b"forged"))
    inner[:8], inner[12:16] = pack("q", 1), pack("i", 0)  # the offset and the leader epoch
    size = SEAL + len(inner)
    first = SEAL + batch(b"k", b"?" * 16 * size).index(b"?" * size) + (not FAULT)
    value = b"".join(with_seal(inner, least_number + number, first + number * size) for number in range(16))
    assert cluster.write("t", batch_of([(b"k", value), (b"k", b"true")])) and cluster.write("t", batch(b"k", b"later"))
    push_out_of_memory(cluster, "t"), time.sleep(17), cluster.stop(1)  # after a checkpoint
    (file,) = segments_with(cluster, 1, b"forged")
    with open(file, "r+b") as opened:
        opened.seek(SEAL), opened.write(b"=")
    cluster.start(1)

    def fetch(offset):
        return ask(1, 1, 4, pack("iiiib", -1, 500, 1, 1000, 0) + about("t", pack("qi", offset, 1000))).data

    assert until(40, lambda: b"vvvv" in fetch(3)), "the damage is not passed"
    return until(20, lambda: fetch(1).count(inner) == 1) and "a batch that was hidden in a record is served"


@case(ci=True)
def seal_can_be_forged(cluster):
    """P11. A topic's first record holds batches that are sealed for the first 16 files. The header around them is damaged.
    In the control their seals are wrong."""
    cluster.grow(1)
    return forge_seals(cluster, 0)


@case(fails="a batch that was hidden in a record is served")
def seal_of_a_known_file_can_be_forged(cluster):
    """P11. The same, by a writer who knows the number of the broker's latest segment."""
    cluster.grow(1), cluster.create("earlier", "--partitions 1"), push_out_of_memory(cluster, "earlier")
    files = cluster.data(1).glob("logs/*.log")
    return forge_seals(cluster, max(int(file.stem.rsplit("-", 1)[1]) for file in files))


@case(fails="which nobody wrote")
def lost_file_shows_a_hidden_batch(cluster):
    """A record's value is a batch. One byte of the batch around it is damaged, and both checkpoints. In the control only those."""
    cluster.grow(1), cluster.create("t")
    assert cluster.write("t", batch(b"k", b"padding" + batch(b"other", b"forged")))
    for _ in range(3):  # until the journal no longer reaches back to its start
        push_out_of_memory(cluster, "t"), time.sleep(17)
    cluster.stop(1)
    (file,) = segments_with(cluster, 1, b"forged")
    FAULT and file.write_bytes(file.read_bytes().replace(b"padding", b"pudding"))
    for copy in file.parent.glob("checkpoint-?"):
        copy.write_bytes(b"?" * 100)
    cluster.start(1)
    assert until(20, (lost := file.with_suffix(".log.lost")).exists), "the segment is not kept"
    read = subprocess.run([cluster.shoal, "losses", "read", lost], capture_output=True)
    first = read.stdout.split(b"\n")[0]
    return (
        b"forged" in first
        and b"dding" not in first
        and f"it prints {first}, which nobody wrote, and says {read.stderr}"
    )
