"""Retention that takes a log's first segment calls off its compaction, again and again."""
import itertools
import os
import struct
import threading
import time

from rig import FAULT, ask, case
from shoal_rig import codec
from shoal_rig.codec import NO_ANSWER, about
from shoal_rig.shell import until

try:
    from google_crc32c import value as crc32c
except ImportError:  # slow, but it is needed only for a few batches
    crc32c = codec.crc32c


def keyed(pairs):
    return codec.batch_of(pairs, checksum=crc32c)


@case
def retention_starves_compaction(cluster):
    cluster.grow(3)
    cluster.create("t", "--partitions 1 --set cleanup.policy=compact,delete --set segment.bytes=1000000 --set retention.bytes=300000000")
    numbers, value = itertools.count(), os.urandom(45_000)

    def write(times):
        """Half a megabyte of new keys each time, and a tombstone."""
        for _ in range(times):
            batch = keyed([(b"%d" % next(numbers), value) for _ in range(11)] + [(b"gone", None)])
            assert until(30, lambda: cluster.write("t", batch))

    def error_at(offset):
        fetch = struct.pack(">iiiib", -1, 100, 1, 1000, 0) + about("t", struct.pack(">qi", offset, 1000))
        try:
            reply = ask(cluster.leader("t"), 1, 4, fetch)
            return reply.take("i"), reply.partition("h")
        except NO_ANSWER:
            return 0, -1

    write(120)
    preferred = cluster.leader("t")
    cluster.stop(preferred)
    write(484), time.sleep(12)  # The log is now just at its limit, and the leader has compacted at least half of it.
    for broker in (1, 2, 3):
        cluster.harm(broker, delay_ms=int(os.environ.get("WRITE_MS", 20)), thread=b"background")  # disks of 50 MB a second
    done = threading.Event()

    def trickle():
        while FAULT and not done.wait(0.5):
            write(1)

    threading.Thread(target=trickle, daemon=True).start()
    time.sleep(3), cluster.start(preferred)
    assert until(100, lambda: cluster.leader("t") == preferred)
    began, offset = time.time(), 12 * 290  # 145 MB into the log, which retention does not reach in this time
    readable = until(70, lambda: error_at(offset)[1] == 0)
    verdict = f"for {time.time() - began:.0f} s, fetches get error {error_at(offset)[1]}; status: {cluster.cli('status').stdout.splitlines()[0]}"
    done.set()
    if not readable:
        began = time.time()
        return f"{verdict}; once writes stop, readable: {bool(until(60, lambda: error_at(offset)[1] == 0))} after {time.time() - began:.0f} s"
