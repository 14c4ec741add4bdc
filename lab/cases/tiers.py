"""Tiered topics, with a folder for their store, while an operator works and disks are lost."""

import signal
import time

from doors import do
from quorums import place, put
from rig import FAULT, ask, case
from shoal_rig.codec import about, array, batch, compact_string, pack, string
from shoal_rig.shell import until
from transactions import begin, committed_values, move, producer, unless_read

TIERED = "remote.storage.enable=true local.retention.ms=1000 segment.bytes=4000"


def with_store(cluster, size, replicas=(1, 2, 3), settings=TIERED):
    (store := cluster.folder / "store").mkdir()
    cluster.environment["SHOAL_OBJECT_STORE"] = str(store)
    cluster.grow(size), place(cluster, "t", list(replicas))
    assert not settings or until(20, lambda: cluster.cli(f"topic set t {settings}").returncode == 0), (
        "the topic is not tiered"
    )
    return store


def local_start(cluster):
    body = pack("xibb", -1, 0, 2) + compact_string("t") + pack("biiq3x", 2, 0, -1, -4)
    return ask(cluster.leader("t"), 2, 8, body).take("13xh8xq")[1]


def fill(cluster, first, count):
    values = [f"{number:0200}" for number in range(first, first + count)]
    for value in values:
        assert put(cluster, "t", batch(b"k", value.encode()))
    return values


def await_cold(cluster, offset):
    assert until(40, lambda: local_start(cluster) >= offset), f"the local start stays at {local_start(cluster)}"


@case
def tiering_is_turned_off_sideways(cluster):
    """By AlterConfigs that leaves it out, by unsetting it, or by making the topic or the cluster's default compacted."""
    with_store(cluster, 3)
    values = fill(cluster, 0, 100)
    await_cold(cluster, 50)
    if FAULT:
        ask(1, 33, 0, array([b"\2" + string("t") + array([string("retention.ms") + string("-1")])]) + b"\0")
        for words in (
            "topic unset t remote.storage.enable",
            "topic set t cleanup.policy=compact",
            "settings set log.cleanup.policy=compact",
        ):
            cluster.cli(words)
    cluster.cli("topic set t max.compaction.lag.ms=1000")
    values += fill(cluster, 100, 100)
    time.sleep(15)
    return unless_read(cluster, "t", values)


@case
def old_topic_is_tiered_and_moved(cluster):
    """Its start lies inside a batch's segment. Three new copies then serve it, and still know a producer's retry."""
    with_store(cluster, 6, settings="")
    values, retried = (
        fill(cluster, 0, 100),
        batch(b"k", b"once", producer=(ask(1, 22, 0, pack("hi", -1, 1000)).take("6xq"), 0, 0)),
    )
    assert put(cluster, "t", retried)
    cluster.delete_records("t", 33), do(cluster, f"topic set t {TIERED}")
    values += ["once", *fill(cluster, 100, 100)]
    await_cold(cluster, 150)
    FAULT and move(cluster, "t", [4, 5, 6])
    put(cluster, "t", retried, 3)
    return unless_read(cluster, "t", values[33:])


@case
def transaction_spans_the_seam(cluster):
    """Two are open while all that is around them could be uploaded, and while the partition moves."""
    with_store(cluster, 6)
    values, will_commit, will_abort = fill(cluster, 0, 50), producer(cluster, "a"), producer(cluster, "b")
    begin(will_abort, "never", "t"), begin(will_commit, "late", "t")
    later = fill(cluster, 50, 100)
    await_cold(cluster, 20), time.sleep(5)
    FAULT and move(cluster, "t", [4, 5, 6])
    if wrong := unless_read(cluster, "t", values):
        return wrong
    will_commit.commit_transaction(20), will_abort.abort_transaction(20)
    later += fill(cluster, 150, 50)
    await_cold(cluster, 160)
    FAULT and move(cluster, "t", [1, 2, 3])
    return unless_read(cluster, "t", [*values, "late", *later])


@case
def store_outlasts_every_disk(cluster):
    """What was uploaded is read as before, without what was deleted or aborted, and its offsets are not used again."""
    with_store(cluster, 6, replicas=(4, 5, 6))
    values, writer = fill(cluster, 0, 50), producer(cluster, "a")
    begin(writer, "never", "t"), writer.abort_transaction(20)
    values += fill(cluster, 50, 50)
    await_cold(cluster, 102), cluster.delete_records("t", 7)
    if FAULT:
        cluster.end(4, 5, 6), cluster.reboot(4, 5, 6)
        for broker in 4, 5, 6:
            cluster.wipe(broker)
        for broker in 4, 5, 6:
            cluster.start(broker)
        assert until(60, lambda: cluster.cli("force-leader --yes") and cluster.leader("t") > 0), cluster.cli(
            "status"
        ).stdout
    values += fill(cluster, 100, 20)
    return unless_read(cluster, "t", values[7:])


@case
def bad_object_is_never_served(cluster):
    """One object has a flipped bit, and one is missing. Both are then put back."""
    store = with_store(cluster, 3)
    values = []
    for _ in range(4):  # Quick writes would all go into one object.
        values += fill(cluster, len(values), 25)
        await_cold(cluster, len(values))
    _, flipped, missing, *_ = sorted(store.glob("*/*/0/*"))
    sound = {path: path.read_bytes() for path in (flipped, missing)}
    if FAULT:
        flipped.write_bytes(sound[flipped].replace(b"0" * 100, b"0" * 99 + b"1", 1)), missing.unlink()
        cluster.end(1, 2, 3), [cluster.start(broker) for broker in (1, 2, 3)], cluster.healthy()
        read = committed_values(cluster, "t")
        if read != values[: len(read)] or len(read) == len(values):
            return f"{len(read)} records were served past a bad object"
        if "corrupt" not in cluster.cli("status").stdout:
            return "the status does not name the object"
    for path, data in sound.items():
        path.write_bytes(data)
    return unless_read(cluster, "t", values) or not cluster.healthy() and "the alarm stays"


@case
def folder_of_objects_is_not_mounted(cluster):
    """For a while the store is an empty folder, while records come and some are deleted."""
    store = with_store(cluster, 3)
    values = fill(cluster, 0, 100)
    await_cold(cluster, 90)
    FAULT and (store.rename(cluster.folder / "away"), store.mkdir())
    values += fill(cluster, 100, 100)
    ask(cluster.leader("t"), 21, 0, about("t", pack("qi", 10, 5000))), time.sleep(10)
    FAULT and (store.rename(cluster.folder / "mount point"), (cluster.folder / "away").rename(store))
    values += fill(cluster, 200, 20)
    return unless_read(cluster, "t", values[10:]) or await_cold(cluster, 200)


@case
def deleted_topic_leaves_no_objects(cluster):
    """Although the store is away at the deletion, and every broker is restarted before it returns."""
    store = with_store(cluster, 3)
    fill(cluster, 0, 100), await_cold(cluster, 90)
    FAULT and store.rename(cluster.folder / "away")
    do(cluster, "topic delete t --yes"), time.sleep(3)
    FAULT and (
        cluster.end(1, 2, 3),
        (cluster.folder / "away").rename(store),
        [cluster.start(broker) for broker in (1, 2, 3)],
    )
    return not until(90, lambda: not list(store.glob("*/*/0/*"))) and "its objects are there after 90 s"


@case
def store_is_moved(cluster):
    """T1, T8. The brokers are first started with a mistyped folder, which `shoal status` must say, and then with the copy."""
    store = with_store(cluster, 3)
    values = fill(cluster, 0, 100)
    await_cold(cluster, 90)
    for folder in ["mistyped"] * FAULT + ["copy"]:
        cluster.end(1, 2, 3, how=signal.SIGTERM)
        store.rename(cluster.folder / folder) if folder == "copy" else (cluster.folder / folder).mkdir()
        cluster.environment["SHOAL_OBJECT_STORE"] = str(cluster.folder / folder)
        [cluster.start(broker) for broker in (1, 2, 3)]
        values += fill(cluster, len(values), 50)
        if folder != "copy" and not until(40, lambda: "lacks the cluster's marker" in cluster.cli("status").stdout):
            return f"the status says {cluster.cli('status').stdout}"
    await_cold(cluster, len(values) - 10)
    return unless_read(cluster, "t", values) or not cluster.healthy() and "the alarm stays"


@case
def new_copy_takes_nothing_cold(cluster):
    """T7. A replaced disk is searched for the records that are only in the store."""
    with_store(cluster, 3)
    values = fill(cluster, 0, 100)
    await_cold(cluster, 90)
    cluster.end(1), cluster.wipe(1), cluster.start(1)
    assert cluster.healthy() and until(40, lambda: cluster.leader("t") == 1), "it does not lead again"
    held = b"".join(file.read_bytes() for file in cluster.data(1).rglob("*") if file.is_file())
    copied = sum(value.encode() in held for value in values[1:50])
    return copied and f"{copied} cold records were copied" or unless_read(cluster, "t", values)
