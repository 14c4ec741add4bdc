"""Copies of a compacted partition must agree on each key, although a record has been given up."""

import re
import time

from moved_logs import move
from quorums import put
from rig import FAULT, case
from shoal_rig.codec import batch
from shoal_rig.shell import until


@case
def given_up_record_returns(cluster):
    """One copy misses a compaction. Then the record that has replaced a value is damaged everywhere, and is given up."""
    cluster.grow(3)
    cluster.create("t", "--partitions 1 --set segment.ms=1000")

    def configure(settings):
        assert until(30, lambda: cluster.cli(f"topic set t {settings}").returncode == 0)

    def read():
        ran = cluster.cli("consume t -s :")
        return ran.returncode == 0 and ran.stdout.splitlines()

    def segments_with(broker, text):
        return [file for file in cluster.data(broker).glob("logs/*.log") if text in file.read_bytes()]

    configure("cleanup.policy=compact min.compaction.lag.ms=3600000 unclean.record.skip.enable=true")
    for key, value in [(b"k", b"<older>"), (b"k", b"<spoilt>"), (b"last", b"x")]:
        assert put(cluster, "t", batch(key, value))
    assert until(30, lambda: all(segments_with(broker, b"<spoilt>") for broker in (1, 2, 3)))
    # A checkpoint follows a compaction, and ends the write-ahead log's copy. So the third compacts another topic.
    cluster.create("u", "--partitions 1 --set segment.ms=1000 --set cleanup.policy=compact")
    assert put(cluster, "u", batch(b"k", b"v", 2))
    assert until(90, lambda: (cluster.data(3) / "logs/checkpoint-1").stat().st_size)
    time.sleep(1)
    if FAULT:
        cluster.stop(3)
    configure("min.compaction.lag.ms=0")
    assert until(30, lambda: read() == ["k:<spoilt>", "last:x"])
    time.sleep(3)
    configure("min.compaction.lag.ms=3600000")
    if FAULT:
        cluster.start(3)
    assert cluster.healthy()
    time.sleep(15)  # until the leader's memory has let go of what it has read

    for broker in (1, 2, 3):
        for file in segments_with(broker, b"<spoilt>"):
            with open(file, "r+b") as opened:
                opened.seek(re.search(b"<spoilt>", opened.read()).start())
                opened.write(b"=")
    assert until(90, lambda: read() in (["last:x"], ["k:<older>", "last:x"])), "the record was not given up"

    served = {}
    for broker in (1, 2, 3):
        assert until(40, lambda: cluster.cli("losses acknowledge") and cluster.healthy(1))
        move([broker, *({1, 2, 3} - {broker})])
        assert until(60, lambda broker=broker: cluster.leader("t") == broker)
        served[broker] = until(10, read)
    return not served[1] == served[2] == served[3] and f"the brokers serve {served}"
