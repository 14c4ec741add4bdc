"""What a broker finds in its folder at a start."""

import errno
import os
import time

from shoal_rig.codec import batch
from shoal_rig.shell import sh, until
from support.batches import named
from support.commands import must
from support.disks import fail_reads, files_with, flip, grow_with_bad_reads, push_out_of_memory
from support.machines import start_without_logs
from support.requests import put, read_until, unreadable
from support.rig import FAULT, case, lost


@case(ci=True)
def late_mount(cluster):
    """All start before `logs` is mounted. It is mounted under them, and later they are restarted."""

    def lines():
        return "".join(f"{os.urandom(5000).hex()}\n" for _ in range(3000))

    def mount():
        return [sh(f"mount --bind {cluster.folder}/logs-{broker} {cluster.data(broker)}/logs") for broker in (1, 2, 3)]

    cluster.grow(3)
    cluster.create("t")
    assert cluster.cli("produce t", lines()).returncode == 0
    time.sleep(17)  # until a checkpoint
    start_without_logs(cluster)
    FAULT and mount()
    cluster.cli("topic create other --partitions 1"), cluster.cli("produce other", lines())
    cluster.end(1, 2, 3)
    FAULT or mount()
    for broker in (1, 2, 3):
        cluster.start(broker)
    cluster.healthy(5)
    return lost(cluster, "t", 3000)


def single_copy(cluster):
    """Returns the broker that holds it."""
    cluster.grow(3)
    cluster.create("t", "--partitions 1 -c 1")
    return cluster.leader("t")


def silent_loss(cluster, broker, written):
    """A loss is in order if it raises an alarm, or if the broker refuses to start."""
    cluster.start(broker)
    time.sleep(5)
    missing = cluster.healthy(10) and written - read_until(cluster, "t", written, 3)
    return missing and f"{missing} of {written} acknowledged records are gone, with no alarm, and the status is Healthy"


@case
def missing_journal(cluster):
    """A broker with a single copy is stopped, and the two files of its write-ahead log are removed. The checkpoint stays."""
    broker = single_copy(cluster)
    push_out_of_memory(cluster, "t"), time.sleep(14)
    assert cluster.write("t", batch(b"k", b"v", 100))
    cluster.stop(broker)
    FAULT and sh(f"rm {cluster.data(broker)}/logs/journal-[01]")
    return silent_loss(cluster, broker, 500)


@case
def last_write_damaged(cluster):
    """A broker with a single copy is stopped cleanly just after a write, and that write is then damaged on its disk."""
    broker = single_copy(cluster)
    assert cluster.write("t", batch(b"k", b"v", 100)) and cluster.write("t", named("last"))
    cluster.stop(broker)
    FAULT and flip(cluster, broker, "last")
    return silent_loss(cluster, broker, 101)


@case
def killed_in_recovery(cluster):
    """A single copy's write-ahead log is damaged in the middle. Its broker is killed during the start that finds this."""
    broker = single_copy(cluster)
    assert all(cluster.write("t", named(n)) for n in range(100))
    cluster.stop(broker)
    flip(cluster, broker, 10)
    if FAULT:
        cluster.sync_ms[broker] = 300
        cluster.harm(broker), cluster.start(broker)
        until(20, lambda: not any(file.name.startswith("journal") for file in files_with(cluster, broker, 99)))
        cluster.end(broker), cluster.sync_ms.clear(), cluster.harm(broker)
    return silent_loss(cluster, broker, 100)


@case
def recovery_erases_sound_records(cluster):
    """One record in a single copy's write-ahead log is damaged. The 89 behind it are sound, and exist nowhere else."""
    broker = single_copy(cluster)
    assert all(cluster.write("t", named(n)) for n in range(100))
    cluster.stop(broker)
    FAULT and flip(cluster, broker, 10)
    cluster.start(broker)
    time.sleep(5)
    cluster.stop(broker)
    gone = sum(not files_with(cluster, broker, n) for n in range(11, 100))
    return gone and f"after one start, {gone} of those 89 records are in no file any more"


@case
def unreadable_checkpoint_copy(cluster):
    """One of the checkpoint's two copies lies on a bad sector when its broker restarts."""
    grow_with_bad_reads(cluster, 1)
    cluster.create("t")
    push_out_of_memory(cluster, "t"), time.sleep(14)
    cluster.stop(1)
    fail_reads(cluster, 1, errno.EIO, "*/logs/checkpoint-1")
    cluster.start(1)
    found = unreadable(cluster, "t", 400, 10)
    return found and f"the broker ends with status {cluster.running[1].poll()}; {found}"


@case
def one_logs_folder_for_two(cluster):
    """Two new brokers are given the same volume for `logs` by mistake, and start together. Each holds a single copy."""
    sh(f"mkdir -p {cluster.data(1)}/logs {cluster.data(2)}/logs")
    FAULT and sh(f"mount --bind {cluster.data(1)}/logs {cluster.data(2)}/logs")
    cluster.size, cluster.sync_ms = 3, {1: 30, 2: 30, 3: 30}
    for broker in (1, 2, 3):
        cluster.harm(broker), cluster.start(broker)
    cluster.found(seconds=15)
    if not cluster.healthy(15):
        return None
    [cluster.create(topic, "--partitions 1 -c 1") for topic in "abc"]
    topic_of = {cluster.leader(topic): topic for topic in "abc"}
    assert all(cluster.write(topic_of[broker], batch(b"k", b"v")) for broker in (1, 2) for _ in range(50))
    cluster.end(1), cluster.start(1)
    missing = 50 - read_until(cluster, topic_of[1], 50, 15)
    return (
        missing
        and f"both ran and were called Healthy; after a restart {missing} of one's 50 acknowledged records are gone"
    )


@case
def start_deletes_an_operators_file(cluster):
    """P7. An operator has saved some records in the logs folder, as recovered-2027-01-08.log. The broker restarts."""
    cluster.grow(3), cluster.create("t"), must(cluster, "produce t", ("v" * 10_000 + "\n") * 100)
    (file := cluster.data(1) / "logs" / f"recovered-2027-01-08.{'log' if FAULT else 'txt'}").write_text("invoice\n")
    cluster.stop(1), cluster.start(1), cluster.healthy(), must(cluster, "produce t", "v\n"), time.sleep(3)
    if not file.exists():
        left, events = [it.name for it in file.parent.glob("recovered*")], cluster.events()
        return f"the file is gone, with {left} in its place" + ", and the disk counts as another" * (
            "different disk" in events
        )


@case(ci=True)
def data_folder_is_open_to_all(cluster):
    """A broker makes its own folder, under the usual umask."""
    os.umask(0o022 if FAULT else 0o077)
    cluster.grow(1), cluster.create("t")
    assert put(cluster, "t", batch(b"k", b"v"))
    top = cluster.data(1)
    is_open = lambda path: path.stat().st_mode & 0o005 and (path == top or is_open(path.parent))  # noqa: E731
    count = sum(bool(is_open(file)) for file in top.rglob("*") if file.is_file() and file.stat().st_size)
    return count and f"any user of the machine can read {count} of its files"
