"""A record whose value holds a batch, in a damaged file."""

import subprocess
import time

from shoal_rig.codec import about, batch, batch_of, pack
from shoal_rig.shell import until
from support.disks import push_out_of_memory, segments_with
from support.paths import OF_VERSION_11
from support.rig import FAULT, ask, case
from support.seals import OLD_SEAL, PREAMBLE, SEAL, key_without_a_secret, with_old_seal, with_seal


def forge_seals(cluster, least_number, program, is_keyed=False, damage=b"="):
    """The running broker stores the record, and `program` then reads it."""
    cluster.create("t", "--partitions 1 --set unclean.record.skip.enable=true")
    inner = bytearray(batch(b"k", b"forged"))
    inner[:8], inner[12:16] = pack("q", 1), pack("i", 0)  # the offset and the leader epoch
    header = PREAMBLE + SEAL if is_keyed else OLD_SEAL
    size = (SEAL if is_keyed else OLD_SEAL) + len(inner)
    first = header + batch(b"k", b"?" * 16 * size).index(b"?" * size) + (not FAULT)
    places = [(least_number + number, first + number * size) for number in range(16)]
    value = b"".join(
        with_seal(inner, key_without_a_secret(number), at) if is_keyed else with_old_seal(inner, number, at)
        for number, at in places
    )
    assert cluster.write("t", batch_of([(b"k", value), (b"k", b"true")])) and cluster.write("t", batch(b"k", b"later"))
    push_out_of_memory(cluster, "t"), time.sleep(17), cluster.stop(1)  # after a checkpoint
    (file,) = segments_with(cluster, 1, b"forged")
    with open(file, "r+b") as opened:
        opened.seek(header), opened.write(damage)
    cluster.shoal = program
    cluster.start(1)

    def fetch(offset):
        return ask(1, 1, 4, pack("iiiib", -1, 500, 1, 1000, 0) + about("t", pack("qi", offset, 1000))).data

    assert until(40, lambda: b"vvvv" in fetch(3)), "the damage is not passed"
    return until(20, lambda: fetch(1).count(inner) == 1) and "a batch that was hidden in a record is served"


def on_version_11(cluster):
    new, cluster.shoal = cluster.shoal, OF_VERSION_11
    cluster.grow(1)
    return new


def latest_file(cluster):
    cluster.create("earlier", "--partitions 1"), push_out_of_memory(cluster, "earlier")
    return max(int(file.stem.rsplit("-", 1)[1]) for file in cluster.data(1).glob("logs/*.log"))


@case(ci=True)
def seal_can_be_forged(cluster):
    """P11. A topic's first record holds batches that are sealed for the first 16 files, as before cluster version 12. The
    header around them is damaged. In the control their seals are wrong."""
    return forge_seals(cluster, 0, on_version_11(cluster))


@case(ci=True)
def seal_of_a_known_file_can_be_forged(cluster):
    """P11. The same, by a writer who knows the number of the broker's latest segment."""
    new = on_version_11(cluster)
    return forge_seals(cluster, latest_file(cluster), new)


@case(ci=True)
def seal_is_forged_behind_wider_damage(cluster):
    """P11. The same, but no length is left of the header."""
    new = on_version_11(cluster)
    return forge_seals(cluster, latest_file(cluster), new, damage=b"=" * 21)


@case(ci=True)
def keyed_seal_can_be_forged(cluster):
    """P11. The same in a segment with keyed seals, by a writer who knows all but the broker's secret."""
    cluster.grow(1)
    return forge_seals(cluster, latest_file(cluster), cluster.shoal, is_keyed=True, damage=b"=" * 21)


def read_lost_segment(cluster, program):
    """Returns what `program` prints without and with --unverified. The running broker stores the record."""
    cluster.create("t")
    assert cluster.write("t", batch(b"k", b"padding" + batch(b"other", b"forged")))
    for _ in range(3):  # until the journal no longer reaches back to its start
        push_out_of_memory(cluster, "t"), time.sleep(17)
    cluster.stop(1)
    (file,) = segments_with(cluster, 1, b"forged")
    FAULT and file.write_bytes(file.read_bytes().replace(b"padding", b"pudding"))
    for copy in file.parent.glob("checkpoint-?"):
        copy.write_bytes(b"?" * 100)
    cluster.shoal = program
    cluster.start(1)
    assert until(20, (lost := file.with_suffix(".log.lost")).exists), "the segment is not kept"
    return [
        subprocess.run([program, "losses", "read", lost, *it], capture_output=True) for it in ([], ["--unverified"])
    ]


def unless_hidden_stays_so(read):
    first = read.stdout.split(b"\n")[0]
    if b"forged" in first and b"dding" not in first:
        return f"it prints {first}, which nobody wrote, and says {read.stderr}"
    return FAULT and b"damage" not in read.stderr and "it does not say that it passed damage"


@case(ci=True)
def lost_file_shows_a_hidden_batch(cluster):
    """A record's value is a batch. One byte of the batch around it is damaged, and both checkpoints. In the control only those."""
    cluster.grow(1)
    read, _ = read_lost_segment(cluster, cluster.shoal)
    lacks_the_rest = read.returncode != 0 or b"vvvv" not in read.stdout
    return (
        unless_hidden_stays_so(read)
        or lacks_the_rest
        and f"the sealed records behind the damage are missing: {read.stderr}"
    )


@case
def lost_file_of_the_last_release_shows_a_hidden_batch(cluster):
    """The same in a segment without keyed seals, where nothing behind the damage can be verified."""
    read, with_unverified = read_lost_segment(cluster, on_version_11(cluster))
    if FAULT and (read.returncode != 1 or b"--unverified" not in read.stderr):
        return unless_hidden_stays_so(read) or f"it ends with {read.returncode}, and says {read.stderr}"
    return (
        unless_hidden_stays_so(read) or b"vvvv" not in with_unverified.stdout and "--unverified does not print the rest"
    )
