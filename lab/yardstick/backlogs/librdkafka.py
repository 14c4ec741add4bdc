"""What the rows time of Client.java, through librdkafka: reading, and writing one record at a time or at a steady rate."""

import json
import os
import sys
import threading
import time
from array import array
from concurrent.futures import Future, ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any
from zlib import crc32

from confluent_kafka import OFFSET_END, Consumer, Producer, TopicPartition

Json = dict[str, Any]
BOOTSTRAP, LEDGERS = {"bootstrap.servers": sys.argv[1], "log_level": 0}, Path(sys.argv[2])
BOOTSTRAP |= {"security.protocol": "ssl", "ssl.ca.location": sys.argv[3]} if sys.argv[3:] else {}
spans: list[tuple[float, float]] = []  # from each send to its acknowledgement
waits_taken_at = time.monotonic()
writing: list[Future[None]] = []
stopping = threading.Event()


def write(call: Json) -> Json:
    assert call["one_by_one"] and call["partitions"] == 1
    producer = Producer(BOOTSTRAP | call["settings"])
    reports: list[Any] = []
    with open(LEDGERS / f"{call['topic']}-0", "ab") as ledger:
        for _ in range(call["records"]):
            value, began = os.urandom(call["bytes"]), time.monotonic()
            producer.produce(call["topic"], value, on_delivery=lambda _, message: reports.append(message))
            while not reports:
                producer.poll(1)
            spans.append((began, time.monotonic()))
            report = reports.pop()
            assert not report.error() and report.offset() == ledger.tell() // 4, (report.error(), report.offset())
            ledger.write(array("I", [crc32(value)]))
    return {}


def write_steadily(call: Json) -> None:
    """A wait counts from the call that sends, which never blocks, since `poll` cannot sleep for less than 1 ms."""
    topic, count, producer = call["topic"], call["partitions"], Producer(BOOTSTRAP | call["settings"])
    sums = [array("I") for _ in range(count)]

    def note(sent_at: float, error: object, record: Any) -> None:
        spans.append((sent_at, time.monotonic()))
        # It gives no offset if only a later batch's success has told it of this one's. The ledger still holds it to its place.
        assert not error and record.offset() in (None, len(sums[record.partition()])), (error, record.offset())
        sums[record.partition()].append(crc32(record.value()))

    producer.list_topics(topic)
    began, sent = time.monotonic(), 0
    while not stopping.is_set():
        while sent < ((now := time.monotonic()) - began) * call["rate"]:
            producer.produce(topic, os.urandom(call["bytes"]), partition=sent % count, on_delivery=partial(note, now))
            sent += 1
        producer.poll(0.001)
    producer.flush()
    for partition, ledger in enumerate(sums):
        (LEDGERS / f"{topic}-{partition}").write_bytes(ledger)
        (LEDGERS / f"{topic}-{partition}.superseded").write_bytes(bytes(len(ledger) // 8 + 1))


def begin_writing(call: Json) -> Json:
    stopping.clear()
    writing.append(ThreadPoolExecutor(1).submit(write_steadily, call))
    return {}


def end_writing(call: Json) -> Json:
    stopping.set()
    writing.pop().result()
    return {}


def waits(call: Json) -> Json:
    global spans, waits_taken_at
    taken, spans, began, waits_taken_at = spans, [], waits_taken_at, time.monotonic()
    ms = sorted((until - sent) * 1000 for sent, until in taken if sent - began < call.get("seconds", 1e6))
    records, ms = len(ms), ms or [(waits_taken_at - began) * 1000]
    return {"p50_ms": ms[records // 2], "p99_ms": ms[records * 99 // 100], "records": records}


def read(call: Json) -> Json:
    call["settings"]["fetch.wait.max.ms"] = call["settings"].pop("fetch.max.wait.ms")
    with ThreadPoolExecutor(len(call["ranges"])) as pool:
        return {"readers": list(pool.map(lambda share: read_share(call, *share), call["ranges"]))}


def read_share(call: Json, first: float, last: float) -> Json:
    topic = call["topic"]
    sums = [array("I", (LEDGERS / f"{topic}-{it}").read_bytes()) for it in range(call["partitions"])]
    bits = [(LEDGERS / f"{topic}-{it}.superseded").read_bytes() for it in range(call["partitions"])]

    def is_superseded(partition: int, offset: int) -> int:
        return bits[partition][offset >> 3] >> (offset & 7) & 1

    consumer = Consumer(BOOTSTRAP | {"group.id": "unused", "enable.auto.commit": False} | call["settings"])
    consumer.list_topics(topic)
    began = latest = time.monotonic()
    deadline, longest, superseded, size = began + call["seconds"], 0.0, 0, 0
    while True:
        due, end = ([int(len(it) * share) for it in sums] for share in (first, last))
        consumer.assign([TopicPartition(topic, *it) for it in enumerate(due)])
        unfinished = sum(a < b for a, b in zip(due, end))
        while unfinished and time.monotonic() < deadline:
            polled, now = consumer.consume(500, 0.005), time.monotonic()
            longest, latest = max(longest, now - latest), now if polled else latest
            for record in polled:
                assert not record.error(), record.error()
                p, offset, value = record.partition(), record.offset(), record.value() or b""
                if due[p] >= end[p]:
                    continue
                may_skip = offset > due[p] and all(is_superseded(p, it) for it in range(due[p], offset))
                assert offset == due[p] or may_skip, f"{topic}-{p} gave offset {offset} for {due[p]}"
                found = crc32(value, crc32(record.key() or b""))
                assert sums[p][offset] in (0, found), f"{topic}-{p} has another record at {offset}"
                superseded, size, due[p] = superseded + is_superseded(p, offset), size + len(value), offset + 1
                unfinished -= due[p] >= end[p]
        if not call["again"] or time.monotonic() >= deadline:
            break
    seconds = time.monotonic() - began
    consumer.close()
    return {"s": seconds, "longest_s": longest, "superseded": superseded, "bytes": size, "whole": not unfinished}


def tail(call: Json) -> Json:
    reports: list[str] = []
    settings = {"group.id": "unused", "enable.auto.commit": False, "statistics.interval.ms": 1000}
    consumer = Consumer(BOOTSTRAP | settings | call["settings"] | {"stats_cb": reports.append})
    consumer.assign([TopicPartition(call["topic"], it, OFFSET_END) for it in range(call["partitions"])])
    records, end = [], time.monotonic() + call["seconds"]
    while time.monotonic() < end:
        if (record := consumer.poll(0.1)) is not None:
            assert not record.error(), record.error()
            age_ms = (time.monotonic_ns() - int.from_bytes(record.value()[:8], "big")) / 1e6
            records.append((record.partition(), record.offset(), crc32(record.value()), age_ms))
    consumer.close()
    # The last report lacks a broker that has gone.
    brokers = [it for report in reports for it in json.loads(report)["brokers"].values() if it["rxbytes"]]
    return {"records": records, "bytes": {it["nodeid"]: it["rxbytes"] for it in brokers}}


VERBS = {it.__name__: it for it in (write, begin_writing, end_writing, waits, read, tail)}
for line in sys.stdin:
    asked = json.loads(line)
    print(json.dumps(VERBS[asked["verb"]](asked)), flush=True)
