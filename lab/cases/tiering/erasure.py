"""Deleted records leave the object store in time."""

import re
import signal
import threading
import time
from contextlib import suppress

from shoal_rig.codec import batch, batch_of
from shoal_rig.shell import until
from support.commands import do, must
from support.machines import start_all, upgrade_by_full_stop
from support.paths import OF_VERSION_10
from support.placement import place
from support.requests import EARLIEST, new_producer, offset_at_time, put
from support.rig import FAULT, case
from support.stock_clients import pour
from support.tiering import TIERED, Relay, await_cold, claim, files_of_partition, fill_tiered, tier, with_store


def delete_the_secret(cluster):
    store = with_store(cluster, 3, settings="remote.storage.enable=true local.retention.ms=4000")
    must(cluster, "settings set erasure.deadline.ms=30000")
    assert put(cluster, "t", batch_of([(b"k", b"the-secret"), (b"k", b"what-stays")]))
    FAULT or await_cold(cluster, 2)
    cluster.delete_records("t", 1), await_cold(cluster, 2)
    assert offset_at_time(cluster, EARLIEST) == (0, 1)
    return store


def secret_left_in(cluster, store):
    time.sleep(90)
    assert cluster.read("t") == ["what-stays"]
    held = [it.name[:24] for it in files_of_partition(store) if b"the-secret" in it.read_bytes()]
    return held and f"after three times the deadline the deleted record is in the object {held[0]}"


@case
def record_deleted_before_its_upload_is_never_erased(cluster):
    """DeleteRecords cuts a batch that is uploaded just afterwards. In the control it is uploaded first."""
    return secret_left_in(cluster, delete_the_secret(cluster))


@case
def older_object_keeps_records_before_its_base(cluster):
    """The same in release 0.3.0, which is then upgraded. In the control the batch is uploaded first."""
    new, cluster.shoal = cluster.shoal, OF_VERSION_10
    store = delete_the_secret(cluster)
    cluster.shoal = new
    upgrade_by_full_stop(cluster), must(cluster, "raise-version 12"), claim(cluster)
    return secret_left_in(cluster, store)


@case
def erasure_that_cannot_delete_copies_without_end(cluster):
    """The store refuses deletions while an object is cut."""
    store = Relay(cluster)
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), must(cluster, "settings set erasure.deadline.ms=30000")
    fill_tiered(cluster, 0, 100), tier(cluster), await_cold(cluster, 100)
    (folder,) = {it.parent for it in files_of_partition(store.folder)}
    before = len(files_of_partition(store.folder))

    def refuse(piece):
        if FAULT and re.match(rb"DELETE |POST \S+\?delete", piece):
            raise OSError

    store.before = refuse
    cluster.delete_records("t", 1), time.sleep(100)
    assert len(cluster.read("t")) == 99
    after = len(list(folder.iterdir()))
    return after > before + 1 and f"{before} objects have become {after}"


@case
def killed_upload_outlasts_its_topic(cluster):
    """A leader is killed while it writes an object to a folder. The topic is then deleted."""
    store = with_store(cluster, 3, settings="")
    pour(cluster, "t", 6000, 10_000), tier(cluster)
    end, unfinished = time.monotonic() + 20, lambda: [it for it in files_of_partition(store) if "#" in it.name]
    while FAULT and time.monotonic() < end:
        with suppress(OSError):
            if any(it.stat().st_size for it in unfinished()):
                break
    FAULT or await_cold(cluster, 6000)
    cluster.end(1), cluster.start(1), cluster.healthy(), await_cold(cluster, 6000)
    do(cluster, "topic delete t --yes")
    if not until(60, lambda: not files_of_partition(store)):
        left = files_of_partition(store)
        records = sum(it.read_bytes().count(b"secret-") for it in left)
        return f"60 s after the topic's deletion the store has {records} of its records, in {[it.name[-8:] for it in left]}"


@case
def upload_lands_behind_its_deletion(cluster):
    """Each put takes 4 s. DeleteRecords takes all records while one is on its way, and the partition then is idle."""
    store, is_putting = Relay(cluster), threading.Event()
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), tier(cluster)
    store.before = lambda piece: re.match(rb"PUT \S+/0/", piece) and (is_putting.set(), time.sleep(4))
    assert put(cluster, "t", batch(b"k", b"secret", 100)) and is_putting.wait(20)
    FAULT or await_cold(cluster, 100)
    cluster.delete_records("t", 100), time.sleep(8)
    assert offset_at_time(cluster, EARLIEST) == (0, 100)
    do(cluster, "topic set t retention.ms=5000")
    if not until(90, lambda: not files_of_partition(store.folder)):
        return (
            f"90 s after the start passed it, the store has the object {files_of_partition(store.folder)[0].name[:22]}"
        )


@case
def folder_object_stops_all_emptying(cluster):
    """One partition's folder in S3 has an empty object whose key ends with a slash, as copying tools make. Four tiered topics
    are deleted."""
    store, requests = Relay(cluster), []
    cluster.grow(3)
    for topic in "abcd":
        place(cluster, topic, [1, 2, 3])
        assert until(20, lambda: cluster.cli(f"topic set {topic} {TIERED}").returncode == 0)
        assert put(cluster, topic, batch(b"k", f"topic-{topic}".encode()))
    assert until(20, lambda: len(files_of_partition(store.folder)) == 4)
    objects = sorted(files_of_partition(store.folder))
    FAULT and store.put_empty(f"{objects[0].parent.relative_to(store.folder)}/")
    for topic in [it.read_bytes().split(b"topic-")[1][:1].decode() for it in objects]:
        do(cluster, f"topic delete {topic} --yes")
    store.before = lambda piece: piece.startswith((b"GET ", b"POST ", b"DELETE ")) and requests.append(1)
    time.sleep(30)
    left = len(files_of_partition(store.folder))
    return (
        left or len(requests) > 300
    ) and f"{left} deleted topics keep their objects, after {len(requests)} requests in 30 s"


@case
def erasure_skips_objects(cluster):
    """DeleteRecords takes the first record of a tiered topic, which shares its object with others."""
    store = with_store(cluster, 3, **({} if FAULT else {"settings": "segment.bytes=4000"}))
    do(cluster, "settings set erasure.deadline.ms=60000")
    assert put(cluster, "t", batch(b"k", b"a passport number"))
    fill_tiered(cluster, 1, 99), FAULT and await_cold(cluster, 50)
    cluster.delete_records("t", 1)
    assert until(10, lambda: len(cluster.read("t")) == 99)
    time.sleep(130)
    files = [file for top in (store, *map(cluster.data, (1, 2, 3))) for file in top.rglob("*") if file.is_file()]
    left = [file for file in files if b"a passport number" in file.read_bytes()]
    return (
        left
        and f"after twice the deadline the record is in {[file.relative_to(cluster.folder).parts[0] for file in left]}"
    )


@case
def full_store_is_never_emptied_after_a_restart(cluster):
    """The store takes no put, but lists and deletes. The brokers are restarted, and a topic is deleted to make room."""
    store = Relay(cluster)
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), tier(cluster)
    fill_tiered(cluster, 0, 100), await_cold(cluster, 100)

    def refuse_puts(piece):
        if piece.startswith(b"PUT "):
            raise OSError

    store.before = refuse_puts
    for broker in (1, 2, 3) * FAULT:
        cluster.stop(broker), cluster.start(broker), cluster.healthy(6)
    do(cluster, "topic delete t --yes")
    return not until(100, lambda: not files_of_partition(store.folder)) and "the deleted topic's objects stay"


@case(ci=True)
def objects_wait_for_a_claim_after_a_blackout(cluster):
    """Writes, reads and uploads go on. The status and a metric tell of the deleted topic's objects. The control only restarts."""
    store = with_store(cluster, 3)
    assert (writer := until(20, lambda: new_producer(1))), "no producer id is given out"
    values = fill_tiered(cluster, 0, 100)
    await_cold(cluster, 100), cluster.end(1, 2, 3, how=signal.SIGTERM)
    older = set(files_of_partition(store)) if FAULT else set()
    FAULT and cluster.reboot(1, 2, 3)
    start_all(cluster, (1, 2, 3))
    values += fill_tiered(cluster, 100, 100, writer)
    await_cold(cluster, 200)
    assert cluster.read("t") == values, "the records differ"
    assert cluster.healthy(), "it is not Healthy"
    do(cluster, "topic delete t --yes")
    if not until(20, lambda: set(files_of_partition(store)) == older):
        return f"{len(files_of_partition(store))} objects are left, and {len(older)} are from before the blackout"

    def is_alerted():
        return any("shoal_object_deletions_waiting 1" in cluster.http(broker, "/metrics") for broker in (1, 2, 3))

    if FAULT:
        # The metric is a broker's own finding, and the status has it once the controller has recorded it.
        assert until(10, lambda: is_alerted() and "shoal store claim" in cluster.cli("status").stdout), "nobody tells"
        assert "some are due to go" in must(cluster, "store") and cluster.cli("status").stdout.startswith("Degraded")
        assert "nothing was changed" in cluster.cli("store claim", "").stderr
        claim(cluster)
    is_over = until(20, lambda: not files_of_partition(store) and not is_alerted()) and cluster.healthy()
    return not is_over and f"the claim does not end it: {cluster.cli('status').stdout}"
