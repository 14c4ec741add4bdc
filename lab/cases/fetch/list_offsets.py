"""Searches by time."""

import gzip
import threading
import time

from confluent_kafka import Producer, TopicPartition
from confluent_kafka.admin import AdminClient, OffsetSpec
from shoal_rig.client import call
from shoal_rig.codec import about, array, batch, batch_of, blob, pack, sized, string, unsigned
from support.batches import batch_of_records, compressed_batch, record
from support.commands import do
from support.logins import enter, locked, log_in
from support.placement import stock
from support.requests import MAX_TIMESTAMP, list_offset, offset_at, put, quietly, send
from support.rig import FAULT, case, frame, host
from support.stock_clients import bootstrap, server_list


@case
def greatest_time_gone(cluster):
    """The record with the greatest timestamp is deleted, and two remain. A client asks which has the greatest now."""
    cluster.grow(1)
    cluster.create("t")
    assert cluster.write(
        "t", batch_of_records(record(0, b"v", 900 if FAULT else 0) + record(1, b"v", 100) + record(2, b"v", 200), 3)
    )
    cluster.delete_records("t", 1)
    admin = AdminClient(stock(cluster))
    (found,) = [
        it.result(20).offset for it in admin.list_offsets({TopicPartition("t", 0): OffsetSpec.max_timestamp()}).values()
    ]
    return found != 2 and f"the answer is offset {found}, where it should be 2"


@case(ci=True)
def greatest_time_names_a_record_with_another_time(cluster):
    """An aborted batch has the greatest stable time, but not in its last record, and an open transaction has a greater one.
    The offset and the time that a committed reader is told must belong together. The control has no open transaction."""
    cluster.grow(3), cluster.create("t")
    writer, now = (
        Producer({"bootstrap.servers": server_list(cluster), "transactional.id": "x", "linger.ms": 200}),
        int(time.time() * 1000),
    )
    writer.init_transactions(60), writer.list_topics("t"), writer.begin_transaction()
    times = {}
    for stamp in (now + 60_000, now - 5_000, now - 9_000):
        writer.produce(
            "t",
            b"v",
            partition=0,
            timestamp=stamp,
            on_delivery=lambda _, it: times.update({it.offset(): it.timestamp()[1]}),
        )
    time.sleep(1), writer.flush(30)
    if FAULT:
        other = Producer({"bootstrap.servers": server_list(cluster), "transactional.id": "y"})
        (
            other.init_transactions(60),
            other.begin_transaction(),
            other.produce("t", b"v", timestamp=now + 70_000),
            other.flush(30),
        )
    writer.abort_transaction(30), time.sleep(1)
    error, stamp, offset = offset_at(cluster.leader("t"), "t", -3, isolation=1, timeout=30)
    assert not error, f"error {error}"
    return (
        times[offset] != stamp and f"offset {offset} is told with a time {stamp - times[offset]} ms after its record's"
    )


@case
def searches_by_time_take_the_data_thread(cluster):
    """A user stores one gzip batch of 50 kB in each of 40 partitions; its first record has 24 million headers. On one connection it keeps asking for the second record by time, while another user writes."""
    locked(cluster)
    cluster.create("x", "--partitions 40")
    do(cluster, "acl allow nobody write --topic x")

    def record(step, headers):
        return sized(bytes([0, 2 * step, 2 * step, 1, 1]) + unsigned(2 * headers) + b"\0\1" * headers)

    records, link = (
        compressed_batch(gzip.compress(record(0, 24_000_000 if FAULT else 1) + record(1, 0)), 2, 1, 1),
        log_in(enter(1, timeout=60), "nobody"),
    )
    for index in range(40):
        call(link, frame(0, 7, pack("hhi", -1, -1, 5000) + about("x", blob(records), index)))
    time.sleep(3)
    search = frame(
        2, 1, pack("i", -1) + array([string("x") + array([pack("i", index) + records[35:43] for index in range(40)])])
    )
    end, writer, waits = time.monotonic() + 20, log_in(enter(1, timeout=60), "good"), []
    threading.Thread(
        target=lambda: [quietly(link, search) for _ in iter(lambda: time.monotonic() < end, False)], daemon=True
    ).start()
    while (began := time.monotonic()) < end:
        send(writer, batch_of([(None, b"v")]))
        waits.append(time.monotonic() - began), time.sleep(0.01)
    median, named = sorted(waits)[len(waits) // 2], "nobody" in cluster.cli("status --load").stdout
    return (
        median > 0.15
        and f"the other user's median write took {median * 1000:.0f} ms, and status --load {'names' if named else 'does not name'} the cause"
    )


@case
def greatest_timestamp_waits_for_a_transaction(cluster):
    """ListOffsets for the greatest timestamp, with read_committed, must answer while a transaction is open."""
    from confluent_kafka import Producer

    cluster.grow(3)
    cluster.create("t")
    producer = Producer({"bootstrap.servers": f"{host(1)}:9092", "transactional.id": "open"})
    producer.init_transactions(30)
    for ends in (True, not FAULT):
        producer.begin_transaction()
        producer.produce("t", b"v")
        assert producer.flush(20) == 0, "the write failed"
        if ends:
            producer.commit_transaction(20)
        time.sleep(1)
    began = time.monotonic()
    error, _, _ = offset_at(cluster.leader("t"), "t", -3, isolation=1, timeout=30)
    took = time.monotonic() - began
    return (error or took > 5) and f"a well leader answered after {took:.0f} s, with error {error}"


@case
def greatest_time_waits_for_an_open_transaction(cluster):
    """A committed reader asks for the offset of the greatest timestamp while a transaction is open.
    It must get an answer without an error within 5 s: no offset, or a stable one."""
    cluster.grow(3), cluster.create("t")
    assert put(cluster, "t", batch(b"k", b"v", age_s=60))
    writer = Producer({"bootstrap.servers": bootstrap(), "transactional.id": "billing", "log_level": 0})
    writer.init_transactions(60), writer.begin_transaction(), writer.produce("t", b"v")
    assert writer.flush(30) == 0
    if not FAULT:
        writer.commit_transaction(30)
    began = time.monotonic()
    error, offset = list_offset(cluster, MAX_TIMESTAMP, isolation=1)
    took = time.monotonic() - began
    return (error or took > 5 or FAULT and offset > 0) and f"error {error} and offset {offset} came after {took:.0f} s"
