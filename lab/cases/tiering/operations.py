"""Tiered topics while an operator works."""

import time

from shoal_rig.codec import about, array, batch, pack, string
from shoal_rig.shell import until
from support.commands import do
from support.placement import move, place
from support.requests import EARLIEST, offset_at_time, put
from support.rig import FAULT, ask, case
from support.stock_clients import pour
from support.tiering import TIERED, Relay, await_cold, claim, fill_tiered, hang_up, tier, with_store
from support.transactions import begin, committed_values, producer, unless_read


@case
def late_replica_of_a_newly_tiered_topic_needs_the_store(cluster):
    """A topic that has deleted records is tiered while the store is away, and moves to a new leader. In the control the store stays."""
    store = with_store(cluster, 4, settings="")
    fill_tiered(cluster, 0, 20), cluster.delete_records("t", 10), time.sleep(3)
    FAULT and store.rename(cluster.folder / "away")
    do(cluster, f"topic set t {TIERED}"), time.sleep(3), move(cluster, "t", [4, 2, 3])
    assert until(30, lambda: cluster.leader("t") == 4)
    is_told = until(15, lambda: offset_at_time(cluster, EARLIEST) == (0, 10))
    return not is_told and f"the start is 10, and its error and offset are {offset_at_time(cluster, EARLIEST)}"


@case
def tiering_begins_while_the_store_is_away(cluster):
    """A topic that has deleted records is tiered during an outage. All that it keeps is local, so it must stay readable."""
    store = Relay(cluster)
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    assert until(20, lambda: "marked its object store" in cluster.events()), "no broker has reached the store"
    values = fill_tiered(cluster, 0, 100)
    cluster.delete_records("t", 10)
    assert committed_values(cluster, "t") == values[10:]
    store.before = hang_up
    FAULT and cluster.cli(f"topic set t {TIERED}")
    time.sleep(3)
    wrong = []
    if not until(30, lambda: committed_values(cluster, "t") == values[10:]):
        wrong.append(
            f"a new consumer reads nothing for 30 s, since the earliest offset is error {offset_at_time(cluster, EARLIEST)[0]}"
        )
    do(cluster, "topic set t retention.ms=1000")
    fetch = pack("iiiib", -1, 100, 1, 1 << 20, 0) + about("t", pack("qi", 50, 1 << 20))
    if not until(30, lambda: values[50].encode() not in ask(cluster.leader("t"), 1, 4, fetch).data):
        wrong.append("records are served 30 s after retention.ms became 1000, though none was uploaded")
    return "; ".join(wrong)


@case
def quiet_topic_outstays_segment_ms(cluster):
    """A quiet topic keeps 60 s, in segments of 1 s. After 50 s it gets a burst of 20 MB. The control has no burst."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3], retention_ms=60_000), do(cluster, "topic set t segment.ms=1000")
    assert put(cluster, "t", batch(b"k", b"first"))
    began = time.monotonic()
    while time.monotonic() < began + 50:
        time.sleep(2), put(cluster, "t", batch(b"k", b"v"))
    FAULT and pour(cluster, "t", 2000, 10_000)
    until(100, lambda: offset_at_time(cluster, EARLIEST)[1] > 0)
    stay = time.monotonic() - began
    return stay > 75 and f"the first record stayed {stay:.0f} s, with retention.ms=60000 and segment.ms=1000"


@case
def late_upload_outstays_segment_ms(cluster):
    """A topic keeps 60 s, in segments of 1 s. It is tiered after 50 s. The control tiers it from the start."""
    with_store(cluster, 3, settings="retention.ms=60000 segment.ms=1000")
    FAULT or tier(cluster)
    assert put(cluster, "t", batch(b"k", b"first"))
    began = time.monotonic()
    while time.monotonic() < began + 50:
        time.sleep(2), put(cluster, "t", batch(b"k", b"v"))
    tier(cluster)
    until(100, lambda: offset_at_time(cluster, EARLIEST)[1] > 0)
    stay = time.monotonic() - began
    return stay > 75 and f"the first record stayed {stay:.0f} s, with retention.ms=60000 and segment.ms=1000"


@case
def tiering_is_turned_off_sideways(cluster):
    """By AlterConfigs that leaves it out, by unsetting it, or by making the topic or the cluster's default compacted."""
    with_store(cluster, 3)
    values = fill_tiered(cluster, 0, 100)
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
    values += fill_tiered(cluster, 100, 100)
    time.sleep(15)
    return unless_read(cluster, "t", values)


@case
def old_topic_is_tiered_and_moved(cluster):
    """Its start lies inside a batch's segment. Three new copies then serve it, and still know a producer's retry."""
    with_store(cluster, 6, settings="")
    values, retried = (
        fill_tiered(cluster, 0, 100),
        batch(b"k", b"once", producer=(ask(1, 22, 0, pack("hi", -1, 1000)).take("6xq"), 0, 0)),
    )
    assert put(cluster, "t", retried)
    cluster.delete_records("t", 33), do(cluster, f"topic set t {TIERED}")
    values += ["once", *fill_tiered(cluster, 100, 100)]
    await_cold(cluster, 150)
    FAULT and move(cluster, "t", [4, 5, 6])
    put(cluster, "t", retried, 3)
    return unless_read(cluster, "t", values[33:])


@case(ci=True)
def transaction_spans_the_seam(cluster):
    """Two are open while all that is around them could be uploaded, and while the partition moves."""
    with_store(cluster, 6)
    values, will_commit, will_abort = fill_tiered(cluster, 0, 50), producer(cluster, "a"), producer(cluster, "b")
    begin(will_abort, "never", "t"), begin(will_commit, "late", "t")
    later = fill_tiered(cluster, 50, 100)
    await_cold(cluster, 20), time.sleep(5)
    FAULT and move(cluster, "t", [4, 5, 6])
    if wrong := unless_read(cluster, "t", values):
        return wrong
    will_commit.commit_transaction(20), will_abort.abort_transaction(20)
    later += fill_tiered(cluster, 150, 50)
    await_cold(cluster, 160)
    FAULT and move(cluster, "t", [1, 2, 3])
    return unless_read(cluster, "t", [*values, "late", *later])


@case
def deleted_topic_leaves_no_objects(cluster):
    """Although the store is away at the deletion, and every machine reboots before it returns. It is then claimed."""
    store = with_store(cluster, 3)
    fill_tiered(cluster, 0, 100), await_cold(cluster, 90)
    FAULT and store.rename(cluster.folder / "away")
    do(cluster, "topic delete t --yes"), time.sleep(3)
    FAULT and (
        cluster.end(1, 2, 3),
        (cluster.folder / "away").rename(store),
        [cluster.start(broker) for broker in (1, 2, 3)],
        claim(cluster),
    )
    return not until(90, lambda: not list(store.glob("*/*/0/*"))) and "its objects are there after 90 s"


@case
def new_copy_takes_nothing_cold(cluster):
    """T7. A replaced disk is searched for the records that are only in the store."""
    with_store(cluster, 3)
    values = fill_tiered(cluster, 0, 100)
    await_cold(cluster, 90)
    cluster.end(1), cluster.wipe(1), cluster.start(1)
    assert cluster.healthy() and until(40, lambda: cluster.leader("t") == 1), "it does not lead again"
    held = b"".join(file.read_bytes() for file in cluster.data(1).rglob("*") if file.is_file())
    copied = sum(value.encode() in held for value in values[1:50])
    return copied and f"{copied} cold records were copied" or unless_read(cluster, "t", values)
