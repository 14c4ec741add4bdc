"""Records and batches, built by hand."""

import struct
import time

from shoal_rig.codec import batch, crc32c, pack, sized, unsigned

FILLER = batch(b"k", b"v" * 50_000)
DAY_S = 86_400
SMALL = batch(b"k", b"v")
DAY, WEEK_MS = 86_400, 604_800_000
ONE = batch(b"k", b"v")


def batch_of_records(records, count=1, codec=0):
    """A batch around records that are already encoded."""
    stamp = int(time.time() * 1000)
    body = struct.pack(">hiqqqhii", codec, count - 1, stamp, stamp, -1, -1, -1, count) + records
    return struct.pack(">qiibI", 0, len(body) + 9, -1, 2, crc32c(body)) + body


def record(number, value, ms_later=0):
    return sized(b"\0" + unsigned(2 * ms_later) + unsigned(2 * number) + sized(b"k") + sized(value) + b"\0")


def named(name):
    """A record that can be found on a disk, also if a block's header runs through it."""
    return batch(b"k", f"<{name}>".encode() * 8)


def stamped_batch(records, count, stamp=None, producer=(-1, -1, -1), codec=0):
    stamp = stamp or int(time.time() * 1000)
    body = struct.pack(">hiqqqhii", codec, count - 1, stamp, stamp, *producer, count) + records
    return struct.pack(">qiibI", 0, len(body) + 9, -1, 2, crc32c(body)) + body


def compressed_batch(body, count, codec, later_ms=0):
    stamp = int(time.time() * 1000)
    rest = pack("hiqqqhii", codec, count - 1, stamp, stamp + later_ms, -1, -1, -1, count) + body
    return pack("qiibI", 0, len(rest) + 9, -1, 2, crc32c(rest)) + rest


def mark(number):
    return b"<record %05d>" % number
