"""Kafka's protocol as bytes. It is written from the protocol guide, and shares no code with the brokers."""

import gzip
import struct
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import Any, NamedTuple, TypeVar

T = TypeVar("T")
# What asking a broker raises if it is away, is silent or hangs up.
NO_ANSWER = (OSError, struct.error)
NO_PRODUCER = (-1, -1, -1)
CODEC, TRANSACTIONAL, CONTROL = 0x07, 0x10, 0x20  # bits of a batch's attributes
CRC = list(range(256))
for _ in range(8):
    CRC = [entry >> 1 ^ (0x82F63B78 if entry & 1 else 0) for entry in CRC]


def crc32c(data: bytes) -> int:
    crc = 0xFFFFFFFF
    for byte in data:
        crc = CRC[(crc ^ byte) & 255] ^ crc >> 8
    return crc ^ 0xFFFFFFFF


def pack(layout: str, *values: object) -> bytes:
    return struct.pack(">" + layout, *values)


def unsigned(number: int) -> bytes:
    """An unsigned varint."""
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + unsigned(number >> 7)


def sized(data: bytes | None) -> bytes:
    """A record, or its key or value."""
    return unsigned(1) if data is None else unsigned(2 * len(data)) + data


def blob(data: bytes) -> bytes:
    return pack("i", len(data)) + data


def string(text: str) -> bytes:
    return pack("h", len(text.encode())) + text.encode()


def compact_string(text: str) -> bytes:
    return unsigned(len(text.encode()) + 1) + text.encode()


def array(items: Sequence[bytes]) -> bytes:
    return pack("i", len(items)) + b"".join(items)


def about(topic: str, fields: bytes, partition: int = 0) -> bytes:
    """A list of topics that names one partition."""
    return array([string(topic) + array([pack("i", partition) + fields])])


def listing(partitions: Iterable[tuple[str, int]], fields: Callable[[tuple[str, int]], bytes]) -> bytes:
    """A list of topics that names these partitions, each with its fields."""
    topics: dict[str, list[bytes]] = {}
    for topic, index in partitions:
        topics.setdefault(topic, []).append(pack("i", index) + fields((topic, index)))
    return array([string(topic) + array(entries) for topic, entries in topics.items()])


def frame(api: int, version: int, body: bytes, client: str = "rig") -> bytes:
    """A request. The body of a flexible version begins with the header's tagged fields."""
    return blob(pack("hhi", api, version, 1) + string(client) + body)


def batch_of(
    pairs: Sequence[tuple[bytes | None, bytes | None]],
    age_s: float = 0,
    producer: Sequence[int] = NO_PRODUCER,
    attributes: int = 0,
    checksum: Callable[[bytes], int] = crc32c,
) -> bytes:
    """Of these keys and values. `producer` is the id, the epoch and the first sequence number."""
    records = (b"\0\0" + unsigned(2 * n) + sized(key) + sized(value) + b"\0" for n, (key, value) in enumerate(pairs))
    stamp, count = int((time.time() - age_s) * 1000), len(pairs)
    body = pack("hiqqqhii", attributes, count - 1, stamp, stamp, *producer, count) + b"".join(map(sized, records))
    return pack("qiibI", 0, len(body) + 9, -1, 2, checksum(body)) + body


def batch(
    key: bytes | None, value: bytes | None, count: int = 1, age_s: float = 0, producer: Sequence[int] = NO_PRODUCER
) -> bytes:
    """Of so many like records."""
    return batch_of([(key, value)] * count, age_s, producer)


class Record(NamedTuple):
    offset: int
    timestamp: int
    key: bytes | None
    value: bytes | None


class Batch(NamedTuple):
    last_offset: int
    epoch: int
    attributes: int
    producer: int
    producer_epoch: int
    records: list[Record]


class Reply:
    """An answer after its correlation id, which is read from front to back."""

    def __init__(self, data: bytes) -> None:
        self.data, self.at = data, 0

    def take(self, layout: str) -> Any:
        """The field, or a tuple of them if there are several."""
        values = struct.unpack_from(">" + layout, self.data, self.at)
        self.at += struct.calcsize(">" + layout)
        return values if len(values) > 1 else values[0]

    def string(self) -> bytes:
        return self.take(f"{max(self.take('h'), 0)}s")

    def text(self) -> str:
        return self.string().decode()

    def blob(self) -> bytes:
        return self.take(f"{max(self.take('i'), 0)}s")

    def array(self, item: Callable[[], T]) -> list[T]:
        return [item() for _ in range(self.take("i"))]

    def numbers(self) -> list[int]:
        count = max(self.take("i"), 0)
        self.at += 4 * count
        return list(struct.unpack_from(f">{count}i", self.data, self.at - 4 * count))

    def varint(self) -> int:
        number = shift = 0
        while True:
            byte = self.take("B")
            number, shift = number | (byte & 127) << shift, shift + 7
            if byte < 128:
                return number >> 1 ^ -(number & 1)

    def sized(self) -> bytes | None:
        return None if (size := self.varint()) < 0 else self.take(f"{size}s")

    def partition(self, layout: str) -> Any:
        """The fields of the only partition of the only topic."""
        self.take("i"), self.string(), self.take("ii")
        return self.take(layout)

    def partitions(self) -> Iterator[tuple[str, int]]:
        """Each topic and partition of a list of topics. The caller takes the fields of each."""
        for _ in range(self.take("i")):
            topic = self.text()
            yield from ((topic, self.take("i")) for _ in range(self.take("i")))

    def batches(self) -> Iterator[Batch]:
        """The rest of the answer, which is whole batches, either uncompressed or in gzip."""
        while self.at < len(self.data):
            base, length, epoch, attributes, last, time_ms, producer, producer_epoch, count = self.take(
                "qii5xhiq8xqh4xi"
            )
            packed, records = self.take(f"{length - 49}s"), []
            body = Reply(gzip.decompress(packed) if attributes & CODEC else packed)
            for _ in range(count):
                record = Reply(body.sized() or b"")
                _, later, step = record.take("b"), record.varint(), record.varint()
                records.append(Record(base + step, time_ms + later, record.sized(), record.sized()))
            yield Batch(base + last, epoch, attributes, producer, producer_epoch, records)


class Partition(NamedTuple):
    leader: int
    epoch: int
    replicas: list[int]
    isr: list[int]


class View(NamedTuple):
    """What one broker says of the cluster."""

    cluster: str
    controller: int
    brokers: list[int]
    partitions: dict[tuple[str, int], Partition]


# Metadata for all topics: the API, the version and the body.
METADATA = 3, 7, pack("i?", -1, False)


def view(metadata: bytes) -> View:
    """Reads an answer to `METADATA`. At 40,000 partitions that takes longer than a failover."""
    reply, partitions = Reply(metadata), {}
    reply.take("i")
    brokers = reply.array(lambda: (reply.take("i"), reply.string(), reply.take("i"), reply.string())[0])
    cluster, controller = reply.text(), reply.take("i")
    for _ in range(reply.take("i")):
        _, topic, _ = reply.take("h"), reply.text(), reply.take("?")
        for _ in range(reply.take("i")):
            (index, leader, epoch), replicas, isr = reply.take("2xiii"), reply.numbers(), reply.numbers()
            reply.numbers()
            partitions[topic, index] = Partition(leader, epoch, replicas, isr)
    return View(cluster, controller, brokers, partitions)
