"""Batches that must be refused, and ones that must not."""

import gzip
import re
import struct
import subprocess
import threading
import time

from confluent_kafka import Consumer, TopicPartition
from shoal_rig.client import call
from shoal_rig.codec import about, array, batch, batch_of, pack, sized, string
from shoal_rig.shell import until
from support.batches import batch_of_records, compressed_batch, record
from support.commands import shoal
from support.placement import stock
from support.requests import await_date, put, send, write
from support.rig import FAULT, ask, case, connect, frame, host


@case
def unreadable_batches(cluster):
    """A producer sends four batches that Kafka refuses, and that stock consumers cannot decode. An ordinary one follows each."""
    cluster.grow(1)
    one, two = record(0, b"odd"), record(1, b"odd")

    def block(data):
        return struct.pack("<I", len(data) | 1 << 31) + data  # stored as it is

    def lz4(data, flags=b"`@\x82"):
        return b"\x04\x22\x4d\x18" + flags + block(data) + bytes(4)

    odd = {
        "linked-lz4-blocks": batch_of_records(lz4(one, b"\x40\x40\xc0"), codec=3),  # Java cannot read these two
        "six-byte-length": batch_of_records(bytes([one[0] | 128]) + b"\x80\x80\x80\x80\0" + one[1:]),
        "legacy-lz4-frame": batch_of_records(
            b"\x02\x21\x4c\x18" + struct.pack("<IB", len(one) + 1, len(one) << 4) + one, codec=3
        ),
        "two-lz4-frames": batch_of_records(lz4(one) + lz4(two), 2, codec=3),
    }
    served, blocked = [], []
    for topic, records in odd.items():
        cluster.create(topic)
        cluster.write(topic, records if FAULT else batch_of_records(lz4(one), codec=3))
        assert cluster.write(topic, batch(b"k", b"after"))
        fetched = ask(
            1, 1, 4, struct.pack(">iiiib", -1, 0, 1, 9999, 0) + about(topic, struct.pack(">qi", 0, 9999))
        ).data
        served += [topic] * (records[61:] in fetched)
        consumer = Consumer(stock(cluster, group_id="g"))
        consumer.assign([TopicPartition(topic, 0, 0)])
        blocked += [topic] * (not until(8, lambda: any(it.value() == b"after" for it in consumer.consume(9, 0.1))))
    return served + blocked and f"{len(served)} of 4 are served as they came, and librdkafka never gets past {blocked}"


@case
def long_key_refused(cluster):
    """`shoal produce` is given a key of 100 bytes, and 50,000 short lines."""
    cluster.grow(1)
    cluster.create("t")
    (cluster.folder / "lines").write_text("".join(f"{n}\n" for n in range(50_000)))
    with open(cluster.folder / "lines") as lines:
        ran = subprocess.run(
            shoal(cluster, "produce t --key " + "k" * (100 if FAULT else 1)), stdin=lines, capture_output=True
        )
    return ran.returncode != 0 and f"it fails, with {len(cluster.read('t'))} of 50000 lines written"


@case(ci=True)
def bad_lz4_block_stops_consumers(cluster):
    """One LZ4 batch ends in a match and one literal. The block format demands five literals, and the reference decoder refuses it. librdkafka then reads the topic."""
    from confluent_kafka import Consumer, TopicPartition

    cluster.grow(1)
    cluster.create("t")
    plain = sized(b"\0\0\0" + sized(b"key") + sized(b"a value that ends in zeros" + bytes(20)) + b"\0")
    tail = 1 if FAULT else 12
    literals = plain[: -8 - tail]
    block = bytes([0xF4, len(literals) - 15]) + literals + b"\1\0" + bytes([tail << 4]) + bytes(tail)
    error = send(
        connect(1),
        compressed_batch(bytes.fromhex("04224d18604082") + struct.pack("<I", len(block)) + block + bytes(4), 1, 3),
    )
    assert (FAULT or error == 0) and send(connect(1), batch_of([(None, b"later")])) == 0
    consumer, troubles = Consumer({"bootstrap.servers": f"{host(1)}:9092", "group.id": "g", "log_level": 0}), set()
    consumer.assign([TopicPartition("t", 0, 0)])

    def has_read():
        message = consumer.poll(0.2)
        troubles.update([message.error().str()] if message is not None and message.error() else [])
        return message is not None and message.value() == b"later"

    return (
        not until(20, has_read)
        and f"the batch got error {error}, and the record behind it was not read in 20 s: {troubles}"
    )


@case(ci=True)
def recompression_takes_gigabytes(cluster):
    """A topic has compression.type=zstd at level 22. Three connections each send one gzip batch of 65 kB, which holds 63 MiB of zeros."""
    cluster.grow(1)
    cluster.create("t")
    configs = {"compression.type": "zstd", "compression.zstd.level": "22" if FAULT else "3"}
    change = (
        pack("b", 2) + string("t") + array([string(name) + b"\0" + string(value) for name, value in configs.items()])
    )
    call(connect(1), frame(44, 0, array([change]) + b"\0"))
    records = compressed_batch(gzip.compress(sized(b"\0\0\0" + sized(None) + sized(bytes(63 << 20)) + b"\0")), 1, 1)
    threads = [threading.Thread(target=send, args=(connect(1, timeout=100), records)) for _ in range(3)]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    peak = int(re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{cluster.running[1].pid}/status").read())[1]) // 1024
    return peak > 2000 and f"three requests of {len(records) // 1000} kB took the broker to {peak} MB"


@case
def right_timestamps_are_refused(cluster):
    """All clocks fall two hours behind, and the brokers restart one by one. The control restarts none."""
    cluster.grow(3), cluster.create("t")
    time.sleep(3)
    for broker in 1, 2, 3:
        cluster.harm(broker, clock_s=-7200)
    await_date(cluster, -7200)
    for broker in (1, 2, 3) if FAULT else ():
        cluster.stop(broker), cluster.start(broker), cluster.healthy(5)
    assert put(cluster, "t", batch(b"k", b"v", age_s=7200)), "no write is taken"
    error = write(connect(cluster.leader("t")), batch(b"k", b"v"))
    return error and f"a right timestamp gets error {error}"


@case(fails="a right timestamp gets error 32")
def clocks_that_were_always_behind_refuse_right_timestamps(cluster):
    """After a blackout all clocks are two hours behind. In the control it is half an hour."""
    behind_s = 7200 if FAULT else 1800
    cluster.grow(3), cluster.create("t"), time.sleep(3), cluster.end(1, 2, 3)
    for broker in 1, 2, 3:
        cluster.harm(broker, clock_s=-behind_s), cluster.start(broker)
    time.sleep(12)
    assert put(cluster, "t", batch(b"k", b"v", age_s=behind_s)), "no write is taken"
    error = write(connect(cluster.leader("t")), batch(b"k", b"v"))
    return error and f"a right timestamp gets error {error}"
