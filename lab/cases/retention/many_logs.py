"""Compaction and erasure take turns with other work, among thousands of logs."""

import os
import time
from contextlib import suppress

from shoal_rig.broker import cpu_seconds
from shoal_rig.codec import about, batch, pack
from shoal_rig.shell import until
from support.commands import do
from support.requests import write_to
from support.rig import FAULT, ask, case


@case
def erasure_misses_its_deadline_among_many_logs(cluster):
    """A topic is deleted beside 42 MB in 20,000 partitions, with a deadline of a minute. In the control they lie in 500."""
    partitions, one = 20_000 if FAULT else 500, batch(b"k", b"v" * 2100)
    cluster.grow(1), cluster.create("t", f"--partitions {partitions}"), cluster.create("secret")
    do(cluster, "settings set erasure.deadline.ms=60000")
    assert write_to("secret", {0: batch(b"k", b"<secret>" * 20_000)})
    for first in range(0, 20_000, 500):
        assert until(20, lambda: write_to("t", {index % partitions: one for index in range(first, first + 500)}) == 500)
    do(cluster, "topic delete secret --yes"), time.sleep(60)
    began, cpu = time.monotonic(), cpu_seconds(cluster.running[1])

    def holder():
        for path in (cluster.data(1) / "logs").glob("journal*"):
            with suppress(FileNotFoundError):
                if b"<secret>" in path.read_bytes():
                    return path.name

    if name := holder():
        is_gone = until(150, lambda: time.sleep(2) or not holder())
        late, cpu = time.monotonic() - began, cpu_seconds(cluster.running[1]) - cpu
        return f"{name} has the record for {'' if is_gone else 'over '}{late:.0f} s beyond the deadline, in which the broker uses {cpu:.0f} s of CPU"


def beside_a_large_topic(cluster):
    """16,000 partitions have records before and amid the 370 MB of another topic."""
    cluster.grow(1), cluster.create("t", "--partitions 16000"), cluster.create("big")
    cluster.create("c", "--partitions 1 --set cleanup.policy=compact --set max.compaction.lag.ms=2s")
    one, huge = batch(b"k", b"v" * 2100), batch(b"k", os.urandom(500_000))
    for megabytes in (300, 70):
        for first in range(0, 16_000, 500):
            assert until(20, lambda: write_to("t", dict.fromkeys(range(first, first + 500), one)) == 500)
        assert all(until(20, lambda: write_to("big", {0: huge})) for _ in range(2 * megabytes))
    checkpoint = cluster.data(1) / "logs" / "checkpoint-0"
    time.sleep(17)
    assert until(60, lambda: time.time() - checkpoint.stat().st_mtime > 2)


def delete_a_key(cluster):
    assert all(cluster.write("c", it) for it in (batch(b"k", b"<old>"), batch(b"k", None), batch(b"l", b"<kept>")))


def served(topic):
    """The error and the batches."""
    reply = ask(1, 1, 4, pack("iiiib", -1, 500, 1, 1 << 20, 0) + about(topic, pack("qi", 0, 1 << 20)))
    return reply.take("i") or reply.partition("hqqi")[0], reply.blob()


@case
def deleted_topic_stops_all_compaction(cluster):
    """A large topic is deleted, and then a key of a topic with max.compaction.lag.ms=2s. The control keeps that topic."""
    beside_a_large_topic(cluster)
    FAULT and do(cluster, "topic delete big --yes")
    time.sleep(3), delete_a_key(cluster)
    began = time.monotonic()
    until(120, lambda: time.sleep(0.5) or b"<old>" not in served("c")[1])
    return (took := time.monotonic() - began) > 15 and f"the deleted value is served for {took:.0f} s or more"


@case
def crash_after_a_deletion_hides_a_compacted_topic(cluster):
    """A log is compacted, a large topic is deleted, and the broker crashes. The control keeps that topic."""
    cluster.environment["SHOAL_DECIDERS"] = "1"  # with two it is a race
    beside_a_large_topic(cluster), delete_a_key(cluster)
    assert until(20, lambda: b"<old>" not in served("c")[1])
    FAULT and do(cluster, "topic delete big --yes")
    time.sleep(0.5), cluster.end(1), cluster.start(1)
    assert cluster.healthy()
    began = time.monotonic()
    until(120, lambda: time.sleep(0.5) or b"<kept>" in served("c")[1])
    return (took := time.monotonic() - began) > 15 and f"an acknowledged record cannot be read for {took:.0f} s or more"
