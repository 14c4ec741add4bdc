"""One producer that sends each record as soon as the last is answered. `shoal bench` cannot: its timer is too coarse."""

import struct
import time
from typing import Any

from rig import Rig, request
from shoal_rig import codec
from shoal_rig.codec import about, blob, pack

TOPIC = "lone"
CHECKSUM_AT = 17


def batch(producer: int, sequence: int) -> bytes:
    """Of one record with no key and 240 bytes of value."""
    return codec.batch(None, b"%240d" % sequence, producer=(producer, 0, sequence))


def write(rig: Rig, count: int) -> dict[str, Any]:
    """Writes so many records, reads them back, and reports as `Rig.bench` does."""
    rig.client("topic", "create", TOPIC, "--partitions", 1, "--copies", 3).wait()
    time.sleep(2)
    leader = rig.hosts[rig.view(rig.hosts[0]).partitions[TOPIC, 0].leader]
    with rig.connect(leader) as connection, connection.makefile("rb") as replies:

        def ask(frame: bytes) -> bytes:
            connection.sendall(frame)
            return replies.read(int.from_bytes(replies.read(4)))

        (producer,) = struct.unpack_from(">10xq", ask(request(22, 0, pack("hi", -1, 1000))))
        batches, waits = [batch(producer, sequence) for sequence in range(count)], []
        head = pack("hhi", -1, -1, 5000) + about(TOPIC, b"")
        began, cpu_before = time.monotonic(), rig.broker_cpu()
        for offset, sent in enumerate(batches):
            frame, sent_at = request(0, 3, head + blob(sent)), time.perf_counter()
            reply = ask(frame)
            waits.append((time.perf_counter() - sent_at) * 1000)
            if reply[-22:-12] != pack("hq", 0, offset):
                raise SystemExit(f"record {offset} was answered with {reply.hex()}")
        seconds, cpu = time.monotonic() - began, rig.broker_cpu() - cpu_before
        for offset, sent in enumerate(batches):
            wanted = pack("iiiib", -1, 1000, 1, 1, 0) + about(TOPIC, pack("qi", offset, 1))
            if sent[CHECKSUM_AT:] not in ask(request(1, 4, wanted)):
                raise SystemExit(f"a promise was broken: record {offset} is not at its offset")
    waits.sort()
    return dict(
        write=dict(p50_ms=waits[count // 2], p99_ms=waits[count * 99 // 100], max_ms=waits[-1]),
        acknowledged_per_s=round(count / seconds),
        broker_cores=cpu / seconds / len(rig.brokers),
    )
