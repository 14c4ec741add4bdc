"""Records that cannot be read, and their repair."""

import errno
import re
import shutil
import time

from shoal_rig.codec import batch
from shoal_rig.shell import each, sh, until
from support.batches import FILLER, mark, named
from support.commands import do, headline
from support.disks import fail_reads, files, files_with, flip, grow_with_bad_reads, push_out_of_memory
from support.placement import place, place_with_configs
from support.requests import fill_megabytes, look_through, produce_at, read_until, readable, small_batches, unreadable
from support.rig import FAULT, case


@case
def read_errors_for_a_moment(cluster):
    """The storage that three brokers share fails their reads for 2 s, while a consumer reads old records. No byte is harmed."""
    grow_with_bad_reads(cluster, 3)
    cluster.create("t")
    push_out_of_memory(cluster, "t")
    [fail_reads(cluster, broker, errno.EIO) for broker in (1, 2, 3)]
    read_until(cluster, "t", 400, 2)
    [fail_reads(cluster, broker, 0) for broker in (1, 2, 3)]
    time.sleep(20)
    if not unreadable(cluster, "t", 400, 10):
        return None
    for broker in (1, 2, 3):
        cluster.stop(broker), cluster.start(broker), time.sleep(3)
    afterwards = unreadable(cluster, "t", 400, 15)
    return f"30 s later, and after a restart of each broker, {afterwards}" if afterwards else "only a restart ended it"


def failed_reads(cluster, broker):
    count = cluster.folder / f"{broker}.harm.failed"
    return count.stat().st_size if count.exists() else 0


@case
def mending_destroys_the_good_copy(cluster):
    """Of two copies, the follower's has a damaged record that nobody has read. The leader's is sound, but a read of it fails."""
    grow_with_bad_reads(cluster, 3)
    cluster.create("t", "--partitions 1 -c 2"), cluster.create("other")
    leader, follower = cluster.layout("t")[1]
    assert all(cluster.write("t", FILLER) for _ in range(100)) and cluster.write("t", named("only"))
    push_out_of_memory(cluster, "t")
    flip(cluster, follower, "only")
    fail_reads(cluster, leader, errno.EIO)
    until(1, lambda: read_until(cluster, "t", 1, 0.1) or failed_reads(cluster, leader))
    fail_reads(cluster, leader, 0)
    for _ in range(3):  # until the write-ahead log has been used again
        push_out_of_memory(cluster, "other"), time.sleep(14)
    is_gone = not any(files_with(cluster, broker, "only") for broker in (1, 2, 3))
    return (
        is_gone and f"the sound copy was cut, and no disk holds the record any more; {unreadable(cluster, 't', 501, 5)}"
    )


@case
def file_system_reports_corruption(cluster):
    """One broker of three, the leader, gets EUCLEAN for a segment: its file system says that the file is corrupt."""
    grow_with_bad_reads(cluster, 3)
    cluster.create("t")
    push_out_of_memory(cluster, "t")
    leader = cluster.leader("t")
    segment = max((cluster.data(leader) / "logs").glob("*.log"), key=lambda file: file.stat().st_size)
    fail_reads(cluster, leader, errno.EUCLEAN, segment)
    found = unreadable(cluster, "t", 400, 40)
    return found and f"for 40 s, beside two sound copies, {found}"


@case
def damage_outlives_its_record(cluster):
    """A record of a single copy is damaged. The operator deletes it and its segment, and producers write on."""
    cluster.grow(1)
    cluster.create("t", "--partitions 1 --set segment.bytes=2000000")
    assert cluster.write("t", named("first"))
    push_out_of_memory(cluster, "t")
    FAULT and flip(cluster, 1, "first")
    read_until(cluster, "t", 1, 1)
    cluster.delete_records("t", 401)
    push_out_of_memory(cluster, "t")
    found = unreadable(cluster, "t", 801, 15, 401)
    return found and f"of those written after the deletion, {found}"


@case
def set_aside_stops_at_damage(cluster):
    """A lone broker's metadata is gone, and the runbook has it set its logs aside. The first record of a segment is damaged."""
    cluster.grow(1)
    cluster.create("t")
    assert all(cluster.write("t", named(n)) for n in range(100))
    for _ in range(3):  # until the write-ahead log has been used again
        push_out_of_memory(cluster, "t"), time.sleep(14)
    cluster.stop(1)
    FAULT and flip(cluster, 1, 0)
    sh(f"rm -r {cluster.data(1)}/metadata {cluster.data(1)}/logs/id.cluster.*")
    cluster.start(1), cluster.found()
    time.sleep(8)
    cluster.stop(1)
    kept = b"".join(file.read_bytes() for file in (cluster.data(1) / "logs").iterdir())
    gone = 99 - len(set(re.findall(rb"<([1-9]\d?)><\1>", kept)))
    return gone and f"{gone} of the 99 sound records behind it are in no file any more"


def numbered(n):
    return b"record-%05d-" % n + b"v" * 1000


def files_holding(cluster, broker, n):
    return [
        path for path in cluster.data(broker).rglob("*") if path.is_file() and numbered(n)[:13] in path.read_bytes()
    ]


def flip_a_bit_of(cluster, broker, n):
    assert files_holding(cluster, broker, n), "the record is in no file"
    for path in files_holding(cluster, broker, n):
        path.write_bytes(path.read_bytes().replace(numbered(n)[:20], numbered(n)[:19] + b"w"))


@case
def damage_destroys_the_rest(cluster):
    """After a blackout each of three disks has one flipped bit, in different records. Every record has two sound copies."""
    cluster.grow(3)
    cluster.create("t", "--partitions 1 --set min.insync.replicas=3")
    assert all(cluster.write("t", batch(b"k", numbered(n))) for n in range(100))
    cluster.end(1, 2, 3)
    for broker in (1, 2, 3):
        FAULT and flip_a_bit_of(cluster, broker, 10 * broker)
        cluster.start(broker)
    cluster.healthy(10)
    gone = [n for n in range(100) if not any(files_holding(cluster, broker, n) for broker in (1, 2, 3))]
    return gone and f"{len(gone)} of 100 acknowledged records, each sound on two disks or three, are now in no file"


@case
def damage_called_healthy(cluster):
    """One bit flips in a topic with a single copy. A consumer runs into it, and the operator asks whether all is well."""
    cluster.grow(3)
    cluster.create("t", "--partitions 1 -c 1 --set segment.bytes=1048576")
    holder = cluster.leader("t")
    assert cluster.cli("produce t", "".join(f"{numbered(n).decode()}\n" for n in range(40_000))).returncode == 0
    time.sleep(17)  # until a checkpoint
    cluster.stop(holder)
    FAULT and flip_a_bit_of(cluster, holder, 10)
    cluster.start(holder)
    cluster.healthy(10)
    missing = 40_000 - len(cluster.read("t"))
    return missing and cluster.healthy(5) and f"a consumer misses {missing} of 40000 records, and status says Healthy"


@case
def removed_file_raises_alarm(cluster):
    """An alarm is acknowledged, and the newer of two set-aside files is removed, as the runbook allows. The broker restarts."""
    cluster.grow(1)
    for topic in "ab":
        cluster.create(topic)
        assert cluster.write(topic, batch(b"k", b"v"))
    time.sleep(2)
    logs = cluster.data(1) / "logs"
    cluster.stop(1), shutil.rmtree(cluster.data(1) / "metadata"), [path.unlink() for path in logs.glob("id.cluster.*")]
    cluster.start(1), cluster.found()
    assert until(15, lambda: len(list(logs.glob("set-aside.*.committed"))) == 2)
    time.sleep(2)
    assert cluster.cli("losses acknowledge").returncode == 0 and cluster.healthy(5)
    FAULT and max(logs.glob("set-aside.*.committed")).unlink()
    cluster.stop(1), cluster.start(1)
    time.sleep(4)
    return not cluster.healthy(5) and "a new loss alarm is raised for the older file, and nothing more was lost"


def flip_a_bit(cluster, broker, number):
    places = [(path, at) for path in files(cluster, broker) if (at := path.read_bytes().find(mark(number))) >= 0]
    assert places, "the record is in no file"
    for path, at in places:
        with open(path, "r+b") as file:
            file.seek(at), file.write(b"=")


@case
def damaged_single_copy(cluster):
    """One bit flips in the 10th of 4,000 records of a single copy. Then 4,000 more are written, and the broker restarts."""
    cluster.grow(1)
    cluster.create("t", "--partitions 1 --set segment.bytes=1048576")
    small_batches(cluster, "t", [mark(n) + b"v" * 1000 for n in range(4000)])
    cluster.stop(1)
    FAULT and flip_a_bit(cluster, 1, 10)
    cluster.start(1)
    cluster.healthy(10)
    until(5, lambda: readable(1, "t", 10))
    old = sum(not readable(1, "t", offset) for offset in range(1000, 4000, 100))
    later = [offset for _ in range(4000) if (offset := produce_at(1, "t", batch(b"k", b"v" * 1000))) is not None][::100]
    time.sleep(20)
    cluster.stop(1), cluster.start(1)
    healthy = cluster.healthy(10)
    until(5, lambda: readable(1, "t", 10))
    new = sum(not readable(1, "t", offset) for offset in later)
    if new or old:
        return f"{old} of 30 sound records tried cannot be read, nor {new} of {len(later)} written since; healthy: {healthy}"


@case
def two_flipped_bits(cluster):
    """Of two copies, one has a flipped bit in record 10, and the other in record 1,500. Each record has a sound copy."""
    cluster.grow(3)
    place_with_configs(cluster, "t", [2, 3], "segment.bytes=1048576")
    small_batches(cluster, "t", [mark(n) + b"v" * 1000 for n in range(4000)])
    cluster.create("other")
    fill_megabytes(cluster, "other", 60)  # so that the brokers read from their disks
    flip_a_bit(cluster, 2, 10), FAULT and flip_a_bit(cluster, 3, 1500)
    until(20, lambda: readable(cluster.leader("t"), "t", 10))
    if until(10, lambda: readable(cluster.leader("t"), "t", 1500)):
        return
    for _ in range(4):  # until no old write-ahead log has it by chance
        small_batches(cluster, "other", [b"v" * 1000] * 2500)
        if not any(mark(1500) in path.read_bytes() for broker in (2, 3) for path in files(cluster, broker)):
            gone = sum(not readable(cluster.leader("t"), "t", offset) for offset in range(4000))
            writes = "taken" if cluster.write("t", batch(b"k", b"v")) else "refused"
            return f"no disk has a sound record 1,500 any more; {gone} of 4,000 cannot be read, and writes are {writes}"


@case(ci=True)
def loss_alarm_comes_after_the_disk_is_well(cluster):
    """P113. The reads of an only copy fail for 8 s. No alarm may come after that. In the control they fail for 2 s."""
    grow_with_bad_reads(cluster, 3), place(cluster, "t", [3]), push_out_of_memory(cluster, "t")
    push_out_of_memory(cluster, "t")
    (rule := cluster.folder / "3.harm.reads").write_text("5 */logs/[0-9]*")
    assert until(10, lambda: not readable(3, "t", 0) and failed_reads(cluster, 3))
    time.sleep(8 if FAULT else 2), rule.write_text("")
    has_alarm = lambda: "loss alarm" in cluster.cli("status").stdout  # noqa: E731
    before = has_alarm()
    time.sleep(12)
    assert len(cluster.read("t")) == 800
    return not before and has_alarm() and f"every record can be read, and an alarm has come since: {headline(cluster)}"


@case
def hung_log_keeps_a_deleted_batch(cluster):
    """P116, N66. The write-ahead log hangs for 50 s with five large batches, whose topic is deleted meanwhile.
    The power fails 4 s after the hang. The control has no hang."""
    cluster.grow(5), cluster.grow(6), do(cluster, "settings set erasure.deadline.ms=60000"), place(cluster, "t", [6])
    place(cluster, "u", [1, 2, 6]), look_through(cluster, 1)
    FAULT and cluster.harm(6, delay_ms=-1, thread=b"journal")
    each(lambda _: produce_at(6, "t", batch(b"k", b"a passport number" * 2000)), range(5))
    do(cluster, "topic delete t --yes"), time.sleep(45), cluster.harm(6), time.sleep(4)
    cluster.end(6), cluster.reboot(6), cluster.start(6), time.sleep(130)
    left = [file.name for file in files(cluster, 6) if b"a passport number" in file.read_bytes()]
    return (
        left
        and f"after twice the deadline the record is in {left}, and unerased_seconds is {cluster.metrics(6).get('unerased_seconds')}"
    )


@case(ci=True)
def unerased_seconds_is_zero_during_a_start(cluster):
    """N66. A broker whose files still hold a deleted record starts with slow syncs. The control has no restart."""
    cluster.grow(1), cluster.create("t")
    assert until(15, lambda: cluster.write("t", batch(b"k", b"<secret>")))
    do(cluster, "topic delete t --yes")
    assert until(10, lambda: cluster.metrics(1).get("unerased_seconds"))
    if FAULT:
        cluster.stop(1), cluster.harm_of(1).set(sync_ms=100), cluster.start(1)
    seen = [None]
    assert until(40, lambda: seen.append(cluster.metrics(1).get("unerased_seconds")) or seen[-1])
    assert files_with(cluster, 1, "secret")
    return 0 in seen and f"the metric was 0 in {seen.count(0)} looks, while the files held the deleted record"
