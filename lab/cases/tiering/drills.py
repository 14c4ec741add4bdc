"""Clones of a cluster that reach its object store."""

import os
import re
import signal
import time
from contextlib import contextmanager

from shoal_rig.shell import sh, until
from support.commands import at_broker, cli_at, must, put_lines
from support.machines import adopt_backups, start_with, upgrade_by_full_stop
from support.paths import OF_VERSION_11, OF_VERSION_10
from support.placement import place
from support.requests import local_start
from support.rig import FAULT, LIBC, Cluster, case, host
from support.tiering import TIERED, await_cold, claim, files_of_partition, fill_tiered, with_store

NEW_NETWORK = 0x40000000


@case(ci=True)
def drill_that_starts_before_the_first_upload_deletes_production_objects(cluster):
    """Production runs the last release, and has uploaded nothing yet when a drill adopts its backups. In the control it has."""
    new, cluster.shoal = cluster.shoal, OF_VERSION_11
    with_store(cluster, 3), cluster.end(1, 2, 3, how=signal.SIGTERM)
    for broker in 1, 2, 3:
        sh(f"cp -a {cluster.data(broker)} {cluster.data(broker)}.backup"), cluster.start(broker)
    assert cluster.healthy()
    early = 0 if FAULT else 1
    fill_tiered(cluster, 0, early), await_cold(cluster, early)
    cluster.shoal = new
    adopt_backups(cluster, 4), time.sleep(10)
    cluster.running[1] = cluster.running.pop(1)
    fill_tiered(cluster, early, 200 - early), await_cold(cluster, 200)
    assert until(40, lambda: cli_at(cluster, 4, "topic delete t --yes").returncode == 0)
    time.sleep(20), cluster.end(4, 5, 6)
    read = len(cluster.cli("consume t", seconds=15).stdout.split())
    return read < 200 and f"production reads {read} of its 200 acknowledged records"


@case(ci=True)
def clone_uploads_into_productions_store(cluster):
    """A clone starts beside its running original, and is written to at once. In the control that is 30 s later."""
    (
        with_store(cluster, 3),
        fill_tiered(cluster, 0, 100),
        await_cold(cluster, 100),
        cluster.end(1, 2, 3, how=signal.SIGTERM),
    )
    for broker in 1, 2, 3:
        sh(f"cp -a {cluster.data(broker)} {cluster.data(broker + 3)}"), cluster.start(broker)
    assert cluster.healthy() and not time.sleep(28)
    join = ",".join(f"{host(copy)}:9093" for copy in (4, 5, 6))
    for copy in 4, 5, 6:
        cluster.harm(copy), cluster.start(copy, id=copy - 3, join=join)
    assert cluster.tell_seeds("adopt --moved", join).returncode == 0
    time.sleep(0 if FAULT else 30)
    assert at_broker(cluster, 4, "produce t", "drill\n" * 50).returncode == 0
    time.sleep(10), cluster.end(4, 5, 6)
    fill_tiered(cluster, 100, 100), await_cold(cluster, 200), cluster.delete_records("t", 190), time.sleep(5)
    status = cluster.cli("status").stdout
    return "loss alarm" in status and f"production has lost nothing, and says: {status.splitlines()[0]}"


def back_up_and_raise(cluster):
    """The backups are of cluster version 11, or in the control of 12. Gives the store."""
    new, cluster.shoal = cluster.shoal, OF_VERSION_11
    store = with_store(cluster, 3)
    fill_tiered(cluster, 0, 100), await_cold(cluster, 100)
    cluster.shoal = new
    for backs_up in FAULT, not FAULT:
        cluster.end(1, 2, 3, how=signal.SIGTERM)
        for broker in 1, 2, 3:
            backs_up and sh(f"cp -a {cluster.data(broker)} {cluster.data(broker)}.backup"), cluster.start(broker)
        assert cluster.healthy()
        must(cluster, "raise-version 12")
        assert until(20, lambda: list(store.glob("*/timelines/*")))
    return store


def recover(cluster):
    cluster.end(1, 2, 3)
    for broker in 1, 2, 3:
        cluster.wipe(broker)
    adopt_backups(cluster, 1), fill_tiered(cluster, 100, 100)


def trouble(cluster):
    return re.findall(r"the object store (?:is|lacks).*", cluster.cli("status").stdout)


@case
def recovery_from_before_the_upgrade_is_told_no_deed(cluster):
    """Backups are made, and the cluster version is raised to 12. Then all disks are lost, and the backups are adopted.
    The status must name the command that lets it upload. In the control the backups are made after the raise."""
    back_up_and_raise(cluster), recover(cluster)
    if FAULT:
        if not until(45, lambda: "belongs to another copy" in cluster.cli("status").stdout):
            return f"uploads stand at {local_start(cluster)} of 200, and the status says {trouble(cluster)}"
        assert "shoal raise-version 12" in cluster.cli("status").stdout and local_start(cluster) == 100
        must(cluster, "raise-version 12")
    await_cold(cluster, 200)


def harm_of_a_drill(cluster, *later):
    await_cold(cluster, 200), adopt_backups(cluster, 4)
    assert until(40, lambda: cli_at(cluster, 4, "topic delete t --yes").returncode == 0)
    for command in later:
        assert not time.sleep(5) and cli_at(cluster, 4, command).returncode == 0
    time.sleep(30), cluster.end(4, 5, 6)
    read = len(cluster.cli("consume t", seconds=20).stdout.split())
    return read < 200 and f"production reads {read} of its 200 acknowledged records"


@case(ci=True)
def drill_of_older_backups_passes_for_the_owner(cluster):
    """N4. The same recovery, after which production has version 12 and the store. A drill then adopts those backups too, on
    other addresses, and deletes the tiered topic. In the control the backups are made after the first raise."""
    back_up_and_raise(cluster), recover(cluster), must(cluster, "raise-version 12"), claim(cluster)
    return harm_of_a_drill(cluster, "raise-version 12")


@case
def drill_before_the_raise_deletes_production_objects(cluster):
    """Production is still the last release. A drill adopts its backups with this one, deletes the tiered topic, and then raises
    its own cluster version. In the control the drill has a copy of the store."""
    return drill_beside(cluster, OF_VERSION_11)


def drill_beside(cluster, release):
    new, cluster.shoal = cluster.shoal, release
    store = with_store(cluster, 3)
    fill_tiered(cluster, 0, 200), await_cold(cluster, 200), cluster.end(1, 2, 3, how=signal.SIGTERM)
    for broker in 1, 2, 3:
        sh(f"cp -a {cluster.data(broker)} {cluster.data(broker)}.backup"), cluster.start(broker)
    assert cluster.healthy()
    sh(f"cp -a {store} {store}.copy")
    cluster.shoal, cluster.environment["SHOAL_OBJECT_STORE"] = new, str(store) if FAULT else f"{store}.copy"
    return harm_of_a_drill(cluster, "raise-version 12")


@case(ci=True)
def lone_survivor_cannot_use_its_deed(cluster):
    """One broker of three takes over. It must upload its topic of one copy.
    In the control a second broker returns with an empty disk."""
    with_store(cluster, 3, replicas=[1])
    fill_tiered(cluster, 0, 100), await_cold(cluster, 100), cluster.end(2, 3)
    term = until(30, lambda: re.search(r"--take-over (\d+)", cluster.cli("status").stdout))
    cluster.stop(1), start_with(cluster, 1, take_over=term[1])
    FAULT or (cluster.wipe(2), cluster.reboot(2), cluster.start(2))
    fill_tiered(cluster, 100, 100)
    if not until(45, lambda: local_start(cluster) >= 200):
        return f"uploads stand at {local_start(cluster)} of 200, and the status says {trouble(cluster)}"


@contextmanager
def another_network():
    home = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
    assert LIBC.unshare(NEW_NETWORK) == 0
    sh("ip link set lo up")
    yield
    assert LIBC.setns(home, 0) == 0


@case(ci=True)
def clone_at_the_same_addresses_uploads_at_first(cluster):
    """A clone starts in a network of its own, with its running original's addresses, and is written to at once.
    In the control that is 30 s later."""
    (
        with_store(cluster, 3),
        fill_tiered(cluster, 0, 100),
        await_cold(cluster, 100),
        cluster.end(1, 2, 3, how=signal.SIGTERM),
    )
    (cluster.folder / "clone").mkdir()
    clone = Cluster(cluster.shoal, cluster.folder / "clone")
    clone.environment, clone.size = cluster.environment, 3
    for broker in 1, 2, 3:
        sh(f"cp -a {cluster.data(broker)} {clone.data(broker)}"), cluster.start(broker)
    assert cluster.healthy()
    time.sleep(28)
    with another_network():
        for broker in 1, 2, 3:
            clone.harm(broker), clone.start(broker)
        assert clone.tell_seeds("adopt --moved").returncode == 0
        time.sleep(0 if FAULT else 30), put_lines(clone, "t", ["drill"] * 50)
        await_cold(clone, 150), time.sleep(10), clone.end(1, 2, 3)
    fill_tiered(cluster, 100, 100), await_cold(cluster, 200), cluster.delete_records("t", 190), time.sleep(5)
    assert len(cluster.read("t")) == 10
    status = cluster.cli("status").stdout
    return "loss alarm" in status and f"production has lost nothing, and says: {status.splitlines()[0]}"


@case
def drill_of_backups_without_a_store_passes_for_the_owner(cluster):
    """N4. Production is recovered, and later gets a store. A drill of the same backups does as its alarm says, and deletes the topic.
    In the control the store is there from the start."""
    (store := cluster.folder / "store").mkdir()
    FAULT or cluster.environment.update(SHOAL_OBJECT_STORE=str(store))
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), time.sleep(3), cluster.end(1, 2, 3, how=signal.SIGTERM)
    [sh(f"mv {cluster.data(broker)} {cluster.data(broker)}.backup") for broker in (1, 2, 3)]
    adopt_backups(cluster, 1), fill_tiered(cluster, 0, 100)
    cluster.end(1, 2, 3, how=signal.SIGTERM), cluster.environment.update(SHOAL_OBJECT_STORE=str(store))
    [cluster.start(broker) for broker in (1, 2, 3)]
    assert until(30, lambda: cluster.cli(f"topic set t {TIERED}").returncode == 0)
    FAULT or claim(cluster)
    await_cold(cluster, 100), adopt_backups(cluster, 4)
    for words in "topic set t remote.storage.enable=true", "topic delete t --yes":
        assert until(40, lambda words=words: cli_at(cluster, 4, words).returncode == 0)
    time.sleep(15), cluster.end(4, 5, 6)
    read = len(cluster.cli("consume t", seconds=20).stdout.split())
    return read < 100 and f"production reads {read} of its 100 acknowledged records"


def delete_in_a_copy(cluster, adoption, head_start=0):
    with_store(cluster, 3)
    values = fill_tiered(cluster, 0, 100)
    await_cold(cluster, 50)
    cluster.end(1, 2, 3, how=signal.SIGTERM)
    for broker in 1, 2, 3:
        sh(f"cp -a {cluster.data(broker)} {cluster.data(broker + 3)}"), head_start or cluster.start(broker)
    assert head_start or cluster.healthy()
    join = ",".join(f"{host(copy)}:9093" for copy in (4, 5, 6))
    for copy in 4, 5, 6:
        start_with(cluster, copy, id=copy - 3, join=join)
    assert (adopted := cluster.tell_seeds(adoption, join)).returncode == 0, adopted.stderr
    if head_start:
        time.sleep(head_start), cluster.start(1), cluster.start(2), cluster.start(3)
        assert cluster.healthy()
    if FAULT:
        assert until(40, lambda: cli_at(cluster, 4, "topic delete t --yes").returncode == 0)
    time.sleep(30)
    read = cluster.cli("consume t", seconds=20).stdout.split()
    if read != values:
        return f"production reads {len(read)} of its 100 acknowledged records"
    said = cli_at(cluster, 4, "status").stdout
    return FAULT and "shoal store claim" not in said and f"the copy does not say why the objects stay: {said}"


@case
def drill_deletes_production_objects(cluster):
    """The runbook's drill, with production's settings. The drill's copy of a tiered topic is then deleted."""
    return delete_in_a_copy(cluster, "adopt")


@case
def unadopted_copy_deletes_production_objects(cluster):
    """The same, but the copies pass for the originals, as cloned volumes do."""
    return delete_in_a_copy(cluster, "adopt --moved")


@case(ci=True)
def clone_that_starts_first_deletes_production_objects(cluster):
    """The same, but production is started again only once the copy has run for 40 s."""
    return delete_in_a_copy(cluster, "adopt --moved", head_start=40 * FAULT)


@case(ci=True)
def drill_in_containers_deletes_production_objects(cluster):
    """The runbook's drill, in a network of its own, with production's addresses and machine id. It deletes a tiered topic."""
    with_store(cluster, 3)
    values = fill_tiered(cluster, 0, 100)
    await_cold(cluster, 100), cluster.end(1, 2, 3, how=signal.SIGTERM)
    (cluster.folder / "drill").mkdir()
    drill = Cluster(cluster.shoal, cluster.folder / "drill")
    drill.environment, drill.size = cluster.environment, 3
    for broker in 1, 2, 3:
        sh(f"cp -a {cluster.data(broker)} {drill.data(broker)}"), cluster.start(broker)
    assert cluster.healthy()
    home = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
    assert LIBC.unshare(NEW_NETWORK) == 0
    sh("ip link set lo up")
    for broker in 1, 2, 3:
        drill.harm(broker), drill.start(broker)
    assert (adopted := drill.tell_seeds("adopt")).returncode == 0, adopted.stderr
    assert not FAULT or until(40, lambda: drill.cli("topic delete t --yes").returncode == 0)
    time.sleep(35), drill.end(1, 2, 3)
    assert LIBC.setns(home, 0) == 0 and cluster.leader("t") > 0
    read = cluster.cli("consume t", seconds=20).stdout.split()
    return read != values and f"production reads {len(read)} of its 100 acknowledged records"


@case(ci=True)
def drill_takes_the_store_from_a_real_recovery(cluster):
    """A drill, in which a tiered topic was deleted, still runs. Production is recovered, and claims the store."""
    store = with_store(cluster, 3)
    values = fill_tiered(cluster, 0, 100)
    await_cold(cluster, 100), cluster.end(1, 2, 3, how=signal.SIGTERM)
    for first in 4, 7:
        join = ",".join(f"{host(first + at)}:9093" for at in range(3))
        for at in range(3):
            sh(f"cp -a {cluster.data(1 + at)} {cluster.data(first + at)}")
            start_with(cluster, first + at, id=1 + at, join=join)
        assert cluster.tell_seeds("adopt", join).returncode == 0
    assert not FAULT or until(40, lambda: cli_at(cluster, 4, "topic delete t --yes").returncode == 0)
    claim(cluster, 7)
    for _ in range(2):
        time.sleep(15)
        if (read := cli_at(cluster, 7, "consume t").stdout.split()) != values:
            return f"the recovered production reads {len(read)} of its 100 acknowledged records"
    assert until(15, lambda: "object store" not in cli_at(cluster, 7, "status").stdout), "it has not got the store"
    assert cli_at(cluster, 7, "topic delete t --yes").returncode == 0
    return not until(15, lambda: not files_of_partition(store)) and "the new owner deletes nothing"


@case
def drill_with_a_copy_of_the_store_claims_it_and_spares_the_original(cluster):
    """The guide's full drill: the copy is claimed, takes uploads and is emptied. In the control the topic is not deleted."""
    store = with_store(cluster, 3)
    values = fill_tiered(cluster, 0, 100)
    await_cold(cluster, 100), cluster.end(1, 2, 3, how=signal.SIGTERM)
    for broker in 1, 2, 3:
        sh(f"cp -a {cluster.data(broker)} {cluster.data(broker)}.backup"), cluster.start(broker)
    assert cluster.healthy()
    sh(f"cp -a {store} {(copy := cluster.folder / 'copy')}")
    before, cluster.environment["SHOAL_OBJECT_STORE"] = set(store.rglob("*")), str(copy)
    adopt_backups(cluster, 4)
    assert until(40, lambda: "not on record" in cli_at(cluster, 4, "status").stdout), "it does not name the copy"
    assert "has every recorded object" in claim(cluster, 4)
    assert at_broker(cluster, 4, "produce t", "drill\n").returncode == 0
    assert until(20, lambda: len(files_of_partition(copy)) > len(files_of_partition(store))), "it uploads nothing"
    assert cli_at(cluster, 4, "consume t").stdout.split() == [*values, "drill"]
    if FAULT:
        assert cli_at(cluster, 4, "topic delete t --yes").returncode == 0
        assert until(20, lambda: not files_of_partition(copy)), "the copy is not emptied"
    cluster.end(4, 5, 6)
    is_spared = {it for it in before if "cards-" not in str(it)} <= set(store.rglob("*"))
    return not (is_spared and cluster.read("t") == values and cluster.healthy()) and "production is harmed"


@case
def drill_of_backups_of_version_10_passes_for_the_owner(cluster):
    """N4. Production is recovered by this release from backups of 0.3.0, is raised, and claims the store. A drill then adopts
    those backups too, and deletes the tiered topic. In the control the drill has a copy of the store."""
    new, cluster.shoal = cluster.shoal, OF_VERSION_10
    store = with_store(cluster, 3)
    fill_tiered(cluster, 0, 100), await_cold(cluster, 100), cluster.end(1, 2, 3, how=signal.SIGTERM)
    for broker in 1, 2, 3:
        sh(f"cp -a {cluster.data(broker)} {cluster.data(broker)}.backup"), cluster.start(broker)
    cluster.shoal = new
    upgrade_by_full_stop(cluster), must(cluster, "raise-version 12")
    recover(cluster), must(cluster, "raise-version 12"), claim(cluster), await_cold(cluster, 200)
    if not FAULT:
        sh(f"cp -a {store} {store}.copy")
        cluster.environment["SHOAL_OBJECT_STORE"] = f"{store}.copy"
    return harm_of_a_drill(cluster, "raise-version 12")


@case
def drill_deletes_objects_of_a_running_version_10(cluster):
    """N4. Production still runs 0.3.0. A drill adopts its backups with this release, deletes the tiered topic, and raises its own
    cluster version. In the control the drill has a copy of the store."""
    return drill_beside(cluster, OF_VERSION_10)
