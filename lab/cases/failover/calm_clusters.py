"""A cluster that is well enough must do nothing. Run these on a quiet machine."""

import random
import re
import subprocess
import threading
import time

from support.rig import FAULT, case, host


def loaded(cluster, size, seconds, slower=None, setting=None):
    """36 partitions get 2,000 records a second. A sync takes 0.5 ms, or 6 ms on the `slower` broker.

    Returns a function that gives the share of the time so far in which a partition was short of a copy.
    """
    cluster.sync_ms = {broker: 6 if FAULT and broker == slower else 0.5 for broker in range(1, size + 1)}
    cluster.grow(size)
    assert not setting or cluster.cli(f"settings set {setting}").returncode == 0
    load = f"bench --topics 2 --partitions 18 --producers 10 --threads 1 --keep-topics --warm-up 0 --rate 2000 --seconds {seconds}"
    seeds = ",".join(f"{host(broker)}:9092" for broker in cluster.running)
    subprocess.Popen(
        [cluster.shoal, *load.split(), "--bootstrap", seeds], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    time.sleep(2)
    assert cluster.metrics(1)["cluster_partitions"] >= 36, "the load did not start"
    samples = []

    def watch():
        while True:
            samples.append(
                any(cluster.metrics(broker).get("cluster_partitions_short") for broker in list(cluster.running))
            )
            time.sleep(0.5)

    threading.Thread(target=watch, daemon=True).start()
    return lambda: sum(samples) / len(samples)


@case(in_memory=True)
def rare_hiccups(cluster):
    """Three equal brokers each pause for 50 ms, about every 15 s."""
    short, dice, end = loaded(cluster, 3, 85), random.Random(), time.monotonic() + 75
    while time.monotonic() + (gap := dice.expovariate(3 / 15)) < end:
        time.sleep(gap)
        FAULT and cluster.pause(dice.randint(1, 3), 50)
    elections = cluster.events().count("became controller") - 1
    return (
        short() > 0.02 or elections
    ) and f"partitions were short of a copy {short():.0%} of the time, and there were {elections} elections"


@case(in_memory=True)
def pauses_put_off_the_rebuild(cluster):
    """One broker of six is gone for good, and is to be rebuilt after 30 s. The controller pauses for 80 ms every 10 s."""
    loaded(cluster, 6, 85, setting="rebuild.after.ms=30000")
    cluster.end(6)
    for _ in range(7):
        time.sleep(10)
        FAULT and cluster.pause(cluster.controller(), 80)
    time.sleep(2)
    missing = 108 - sum(cluster.metrics(broker)["copies"] for broker in cluster.running)
    return missing > 0 and f"{missing:.0f} copies are not rebuilt after 72 s"


@case(in_memory=True)
def slower_disk_then_blackout(cluster):
    """One broker of six has the slower disk. Then all are killed, and another does not come back."""
    loaded(cluster, 6, 15, slower=6)
    time.sleep(8)
    cluster.end(*range(1, 7))
    for broker in range(2, 7):
        cluster.start(broker)
    time.sleep(25)
    offline = cluster.metrics(2)["cluster_partitions_offline"]
    return offline > 0 and f"{offline:.0f} of 36 partitions are offline after 25 s"


@case(in_memory=True)
def slower_disk_carousel(cluster):
    """One broker of six has the slower disk, and nothing else happens. rebuild.after.ms is 10 s, to be quick."""
    loaded(cluster, 6, 85, slower=6, setting="rebuild.after.ms=10000")
    time.sleep(78)
    moves = re.findall(r"finished moving (\d+)", cluster.events())
    return len(moves) > 1 and f"its 18 copies went away and came back: moves of {', '.join(moves)}"


@case(in_memory=True)
def far_zone(cluster):
    """Of three zones with a broker each, two are 0.5 ms apart, and the third is 8 ms from both."""
    cluster.wire(3, lambda a, b: 8 if FAULT and 3 in (a, b) else 0.5)
    short = loaded(cluster, 3, 45)
    time.sleep(6)
    unready = sum(time.sleep(1) or not cluster.http(3, "/readyz") for _ in range(30))
    return (
        unready or short() > 0.02
    ) and f"/readyz failed {unready} of 30 times, and partitions were short of a copy {short():.0%} of the time"
