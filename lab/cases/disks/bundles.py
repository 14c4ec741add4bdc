"""Brokers with so many busy partitions that their small writes share bundles."""

import os
import signal
from contextlib import suppress

from confluent_kafka import Producer
from shoal_rig.shell import until
from support.rig import FAULT, case
from support.stock_clients import servers

PARTITIONS, ROUNDS = 300, 20


def bundles(cluster):
    return list((cluster.data(1) / "logs").glob("bundle-*"))


def fill(cluster, *topics):
    """Each record begins with its topic's name in angle brackets. It returns once a checkpoint has made a bundle."""
    [cluster.create(topic, f"--partitions {PARTITIONS}") for topic in topics]
    producer = Producer({**servers(cluster), "enable.idempotence": True})
    for turn in range(ROUNDS):
        for topic in topics:
            [producer.produce(topic, f"<{topic}>{turn}/{it}".ljust(400, "."), partition=it) for it in range(PARTITIONS)]
        assert producer.flush(30) == 0
    assert until(40, lambda: bundles(cluster) and (cluster.data(1) / "logs" / "checkpoint-0").stat().st_size), (
        "no bundle"
    )


def holds(cluster, text):
    for path in (cluster.data(1) / "logs").iterdir():
        with suppress(FileNotFoundError):
            if text in path.read_bytes():
                return path.name


@case(ci=True, in_memory=True)
def bundled_records_outlast_a_crash(cluster):
    """P1. The only broker is killed once it has a bundle."""
    cluster.grow(1), fill(cluster, "t")
    cluster.end(1, how=signal.SIGKILL), cluster.start(1)
    assert cluster.healthy()
    return (found := len(set(cluster.read("t")))) != PARTITIONS * ROUNDS and f"{found} records are read"


@case(in_memory=True)
def damaged_bundle_stalls_an_erasure(cluster):
    """P116. One broker of three loses the end of a bundle. Another topic, with records in that bundle, is deleted."""
    cluster.grow(3)
    assert cluster.cli("settings set erasure.deadline.ms=30000").returncode == 0
    fill(cluster, "secret", "kept")
    bundle = max(bundles(cluster), key=lambda it: it.stat().st_size)
    cut = (data := bundle.read_bytes()).rindex(b"<kept>")
    assert b"<secret>" in data[:cut]
    FAULT and os.truncate(bundle, cut)
    assert cluster.cli("topic delete secret --yes").returncode == 0
    return not until(90, lambda: not holds(cluster, b"<secret>")) and f"after 90 s {holds(cluster, b'<secret>')} has it"
