"""What the store's deed, the report of cramped logs and deletion in S3 have got wrong."""

import glob
import re
import signal
import time

from confluent_kafka import Producer
from doors import do
from exactly_once import servers
from old_data import Relay, pour, tier
from quorums import cli_at, place, put, start
from rig import FAULT, case, host
from rolling import LAST_RELEASE
from shoal_rig.codec import batch
from shoal_rig.shell import sh, until
from tiers import await_cold, fill, local_start, with_store


@case
def emptied_log_stays_cramped(cluster):
    """A log has no room to be compacted, so the operator deletes its records. The control gives it a larger disk instead."""
    cluster.data(1).mkdir(), sh(f"mount -t tmpfs -o size=300M none {cluster.data(1)}")
    cluster.grow(1), place(cluster, "t", [1]), do(cluster, "topic set t segment.bytes=200000000")
    pour(cluster, "t", 15_000, 10_000)
    assert put(cluster, "t", batch(b"0", None))
    do(cluster, "topic set t cleanup.policy=compact,delete max.compaction.lag.ms=5000")
    assert until(60, lambda: "no room to compact" in cluster.cli("status").stdout)
    cluster.delete_records("t", 15_001) if FAULT else sh(f"mount -o remount,size=700M {cluster.data(1)}")
    assert not FAULT or not cluster.read("t")
    waited = cluster.cli("status --wait 100", seconds=110)
    return waited.returncode and f"100 s after there is room, the status says: {waited.stdout.splitlines()[0]}"


def back_up_and_raise(cluster):
    """The backups are of cluster version 10, or in the control of 11. Gives the store."""
    new, cluster.shoal = cluster.shoal, LAST_RELEASE
    store = with_store(cluster, 3)
    fill(cluster, 0, 100), await_cold(cluster, 100)
    cluster.shoal = new
    for backs_up in FAULT, not FAULT:
        cluster.end(1, 2, 3, how=signal.SIGTERM)
        for broker in 1, 2, 3:
            backs_up and sh(f"cp -a {cluster.data(broker)} {cluster.data(broker)}.backup"), cluster.start(broker)
        assert cluster.healthy()
        cluster.cli("raise-version 11")
        assert until(20, lambda: list(store.glob("*/owner/*")))
    return store


def adopt_backups(cluster, first):
    join = ",".join(f"{host(first + at)}:9093" for at in range(3))
    for at in range(3):
        sh(f"cp -a {cluster.data(1 + at)}.backup {cluster.data(first + at)}")
        start(cluster, first + at, id=1 + at, join=join)
    assert cluster.tell_seeds("adopt", join).returncode == 0


def recover(cluster):
    cluster.end(1, 2, 3)
    for broker in 1, 2, 3:
        cluster.wipe(broker)
    adopt_backups(cluster, 1), fill(cluster, 100, 100)


def put_deed(cluster, store):
    """If the status names one."""
    deed = until(45, lambda: re.search(r"\S+/owner/given-to-[\d-]+", cluster.cli("status").stdout))
    deed and (store / deed[0]).touch()
    return deed


def trouble(cluster):
    return re.findall(r"the object store (?:is|lacks).*", cluster.cli("status").stdout)


@case
def recovery_from_before_the_upgrade_is_told_no_deed(cluster):
    """Backups are made, and the cluster version is raised to 11. Then all disks are lost, and the backups are adopted.
    The status must name the object that hands the store over. In the control the backups are made after the raise."""
    store = back_up_and_raise(cluster)
    recover(cluster)
    if not put_deed(cluster, store):
        return f"uploads stand at {local_start(cluster)} of 200, and the status names no deed: {trouble(cluster)}"
    await_cold(cluster, 200)


@case
def drill_of_older_backups_passes_for_the_owner(cluster):
    """N4. The same recovery, after which production has version 11 and the store. A drill then adopts those backups too, on
    other addresses, and deletes the tiered topic. In the control the backups are made after the first raise."""
    store = back_up_and_raise(cluster)
    recover(cluster), cluster.cli("raise-version 11")
    assert put_deed(cluster, store)
    return harm_of_a_drill(cluster)


@case
def deed_from_before_the_raise_serves_only_the_owner(cluster):
    """N4. The same, but production is given the store before its version is raised, and must keep it unasked."""
    store = back_up_and_raise(cluster)
    recover(cluster)
    assert put_deed(cluster, store)
    await_cold(cluster, 200), cluster.cli("raise-version 11")
    assert until(20, lambda: not list(store.glob("*/owner/given-to-*")))
    return harm_of_a_drill(cluster)


@case
def drill_before_the_raise_deletes_production_objects(cluster):
    """Production is still the last release. A drill adopts its backups with this one, deletes the tiered topic, and then raises
    its own cluster version. In the control the drill has a copy of the store."""
    new, cluster.shoal = cluster.shoal, LAST_RELEASE
    store = with_store(cluster, 3)
    fill(cluster, 0, 200), await_cold(cluster, 200), cluster.end(1, 2, 3, how=signal.SIGTERM)
    for broker in 1, 2, 3:
        sh(f"cp -a {cluster.data(broker)} {cluster.data(broker)}.backup"), cluster.start(broker)
    assert cluster.healthy()
    sh(f"cp -a {store} {store}.copy")
    cluster.shoal, cluster.environment["SHOAL_OBJECT_STORE"] = new, str(store) if FAULT else f"{store}.copy"
    return harm_of_a_drill(cluster, "raise-version 11")


def harm_of_a_drill(cluster, *later):
    await_cold(cluster, 200), adopt_backups(cluster, 4)
    assert until(40, lambda: cli_at(cluster, 4, "topic delete t --yes").returncode == 0)
    for command in later:
        assert not time.sleep(5) and cli_at(cluster, 4, command).returncode == 0
    time.sleep(30), cluster.end(4, 5, 6)
    read = len(cluster.cli("consume t", seconds=20).stdout.split())
    return read < 200 and f"production reads {read} of its 200 acknowledged records"


@case
def lone_survivor_cannot_use_its_deed(cluster):
    """One broker of three takes over, and is given the store. It must upload its topic of one copy.
    In the control a second broker returns with an empty disk."""
    store = with_store(cluster, 3, replicas=[1])
    fill(cluster, 0, 100), await_cold(cluster, 100), cluster.end(2, 3)
    term = until(30, lambda: re.search(r"--take-over (\d+)", cluster.cli("status").stdout))
    cluster.stop(1), start(cluster, 1, take_over=term[1]), put_deed(cluster, store)
    FAULT or (cluster.wipe(2), cluster.reboot(2), cluster.start(2))
    fill(cluster, 100, 100)
    if not until(45, lambda: local_start(cluster) >= 200):
        return f"uploads stand at {local_start(cluster)} of 200, and the status says {trouble(cluster)}"


@case
def deletion_calls_a_sound_store_away(cluster):
    """S3 answers each request in 0.25 s. A topic of over 1,000 objects is deleted. The control has a tenth of them."""
    store, count = Relay(cluster), 1100 if FAULT else 110
    cluster.grow(3), cluster.create("t", "--partitions 100"), tier(cluster)
    writer = Producer({"bootstrap.servers": servers(cluster), "log_level": 0})

    def objects():
        return len(glob.glob(f"{store.folder}/*/*/[0-9]*/*"))

    while objects() < count:
        for partition in range(100):
            writer.produce("t", "v", partition=partition)
        writer.flush(20), time.sleep(0.5)
    store.before = lambda piece: b" HTTP/1.1\r\n" in piece and time.sleep(0.25)
    time.sleep(5), do(cluster, "topic delete t --yes")
    while objects():
        if "is away" in (told := cluster.cli("status").stdout):
            return f"the store answers every request, and the status says: {told.splitlines()[0]}"
        time.sleep(0.3)
