"""Reading from the object store."""

import time

from confluent_kafka import Consumer, TopicPartition
from shoal_rig.broker import memory_mb
from shoal_rig.client import call
from shoal_rig.codec import batch, blob, listing, pack
from shoal_rig.shell import until
from support.commands import do
from support.placement import place
from support.requests import GREATEST_TIME, offset_at_time, put, readable
from support.rig import FAULT, case, connect, frame, host
from support.stock_clients import pour
from support.tiering import (
    Relay,
    await_cold,
    fill_tiered,
    lose_disks,
    lose_every_copy,
    tier,
    unless_sources_epoch_ends_at_10,
    upload,
    with_store,
)
from support.transactions import committed_values, unless_read


@case
def replay_of_mixed_batches_takes_twice_the_memory(cluster):
    """One consumer reads 700 MB in 300 partitions from the store. Batches have 3.5 KB, and one in 60 has 5 KB.
    In the control all have 5 KB."""
    (store := cluster.folder / "store").mkdir()
    cluster.environment["SHOAL_OBJECT_STORE"] = str(store)
    cluster.grow(1), cluster.create("t", "--partitions 300")
    partitions, rounds = [("t", index) for index in range(300)], 660 if FAULT else 460
    batches = [blob(batch(b"k", bytes(size))) for size in (3500, 5000)]
    small, large = (frame(0, 3, pack("hhi", -1, -1, 30_000) + listing(partitions, lambda _: it)) for it in batches)
    with connect(1, timeout=40) as link:
        for number in range(rounds):
            call(link, small if FAULT and number % 60 else large)
    tier(cluster)
    assert until(100, lambda: len({it.parent for it in store.glob("*/*/*/*")}) == 300), "not all was uploaded"
    await_cold(cluster, rounds), time.sleep(8), cluster.stop(1), cluster.start(1), cluster.healthy()
    reader = Consumer({"bootstrap.servers": f"{host(1)}:9092", "group.id": "reader", "enable.auto.commit": False})
    reader.assign([TopicPartition(*it, 0) for it in partitions])
    samples, read, end = [memory_mb(cluster.running[1])], 0, time.monotonic() + 90
    while read < 300 * rounds and time.monotonic() < end:
        read += len(reader.consume(1000, 0.1))
        samples.append(memory_mb(cluster.running[1]))
    assert read == 300 * rounds, f"only {read} records were read"
    grown = max(samples) - samples[0]
    return grown > 560 and f"the broker took {grown} MiB more, where 256 and 128 are promised"


@case
def greatest_time_scans_the_store(cluster):
    """The first record is dated ten minutes ahead, and is deleted. The other 500 MB are only in a store that takes 30 ms."""
    store = Relay(cluster)
    cluster.grow(1), place(cluster, "t", [1])
    tier(cluster, "remote.storage.enable=true local.retention.ms=1000 segment.bytes=2000000")
    assert put(cluster, "t", batch(b"k", b"v", age_s=-600 * FAULT))
    pour(cluster, "t", 50_000, 10_000), time.sleep(5), cluster.delete_records("t", 1000), await_cold(cluster, 50_001)
    gets, answers = [], []
    store.before = lambda piece: (gets.append(piece.startswith(b"GET ")), time.sleep(0.03))
    until(90, lambda: answers.append(offset_at_time(cluster, GREATEST_TIME)) or answers[-1][0] == 0)
    if answers != [(0, 50_000)] or sum(gets) > 30:
        return f"the greatest time took {sum(gets)} requests to the store, and the errors and offsets were {answers}"


def objects(store):
    return sorted(file for file in store.glob("*/*/0/*") if file.is_file())


@case
def lost_object_is_called_healthy(cluster):
    """The only copy of some records goes from the store, and nobody reads them for over two periods of the scrub."""
    store = with_store(cluster, 3)
    do(cluster, "settings set scrub.period.ms=60000")
    fill_tiered(cluster, 0, 100), await_cold(cluster, 50)
    FAULT and objects(store)[0].unlink()
    is_noticed = until(150, lambda: time.sleep(2) or cluster.cli("status").returncode)
    return bool(is_noticed) != FAULT and f"after 150 s the status is: {cluster.cli('status').stdout.splitlines()[0]}"


@case(ci=True)
def trimmed_standby_tells_a_wrong_end_of_the_sources_epoch(cluster):
    """T6, P14. A standby is forced at offset 10, takes 100 records and moves them to the store. A consumer that had read to 50
    at the source asks where its epoch ended. In the control the topic is not tiered."""
    return unless_sources_epoch_ends_at_10(cluster, FAULT, lambda _: None)


@case(ci=True)
def forced_tier_tells_a_wrong_end_of_the_sources_epoch(cluster):
    """T6, P14. The same, after the partition has lost every disk and a leader was forced. In the control it keeps them."""
    return unless_sources_epoch_ends_at_10(cluster, True, lose_disks)


@case
def one_lost_object_hides_all_before_it(cluster):
    """T4, T5. Every disk of a tiered partition is lost, and the first object of its second leader. The control loses a later one."""
    store = with_store(cluster, 6, replicas=(4, 5, 6))
    objects = lambda: sorted(store.glob("*/*/0/*"))  # noqa: E731
    upload(cluster, 0, 60, 60)
    count = len(objects())
    (
        cluster.stop(4),
        upload(cluster, 60, 20, 80),
        upload(cluster, 80, 20, 100),
        upload(cluster, 100, 20, 120),
    )
    cluster.start(4), cluster.healthy()
    objects()[count if FAULT else count + 1].unlink(), lose_every_copy(cluster)
    assert until(30, lambda: readable(cluster.leader("t"), "t", 119))
    return (
        not until(30, lambda: readable(cluster.leader("t"), "t", 0))
        and "offsets 0 to 59 are sound in the store, and cannot be read"
    )


@case
def bad_object_is_never_served(cluster):
    """One object has a flipped bit, and one is missing. Both are then put back."""
    store = with_store(cluster, 3)
    values = []
    for _ in range(4):  # Quick writes would all go into one object.
        values += fill_tiered(cluster, len(values), 25)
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
