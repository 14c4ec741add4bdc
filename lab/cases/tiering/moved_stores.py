"""Object stores that are moved, copied or not mounted."""

import ctypes
import os
import select
import shutil
import signal
import threading
import time

from shoal_rig.broker import join_list
from shoal_rig.codec import about, pack
from shoal_rig.shell import sh, until
from support.commands import do, put_lines
from support.machines import start_all
from support.placement import place
from support.requests import local_start
from support.rig import FAULT, ask, case, host
from support.stock_clients import pour
from support.tiering import TIERED, Relay, await_cold, claim, fill_tiered, hang_up, tier, with_store
from support.transactions import committed_values, unless_read

LIBC, CLOSED_AFTER_READING = ctypes.CDLL(None), 0x10


@case
def moved_cluster_never_uploads_to_a_store_with_hiccups(cluster):
    """T1. All brokers restart at new addresses, and the store fails for 3 s in every 25. In the control it is well."""
    store = Relay(cluster)
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    assert until(20, lambda: cluster.cli(f"topic set t {TIERED}").returncode == 0)
    fill_tiered(cluster, 0, 100), await_cold(cluster, 100), cluster.end(1, 2, 3, how=signal.SIGTERM)
    places = 4, 5, 6
    for broker, new in enumerate(places, 1):
        cluster.data(broker).rename(cluster.data(new)), cluster.harm(new)
        cluster.start(new, id=broker, join=join_list(map(host, places)))
    assert cluster.healthy()
    put_lines(cluster, "t", ["after-the-move"])

    def is_uploaded():
        return any(it.is_file() and b"after-the-move" in it.read_bytes() for it in store.folder.glob("*/*/0/*"))

    for turn in range(6):
        time.sleep(22)
        if is_uploaded():
            return None
        status = cluster.cli("status").stdout.splitlines()[0]
        if turn and "Healthy" in status and not until(4, is_uploaded):
            return f"nothing is uploaded in {25 * turn + 22} s, and the status says: {status}"
        working, store.before = store.before, hang_up if FAULT else store.before
        time.sleep(3)
        store.before = working
    return f"nothing is uploaded in 150 s, and the status says: {status}"


@case(ci=True)
def folder_is_unmounted_amid_an_upload(cluster):
    """The store's folder is unmounted for 8 s, just after an upload has read the marker. The control does it earlier."""
    (volume := cluster.folder / "volume").mkdir(), (store := cluster.folder / "store").mkdir()
    sh(mount := f"mount --bind {volume} {store}")
    cluster.environment["SHOAL_OBJECT_STORE"] = str(store)
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    tier(cluster, "remote.storage.enable=true local.retention.ms=1000 remote.log.copy.disable=true")
    pour(cluster, "t", 2500, 10_000), time.sleep(3)
    events = LIBC.inotify_init()
    for marker in volume.glob("*/store-*"):
        LIBC.inotify_add_watch(events, bytes(marker), CLOSED_AFTER_READING)

    def unmount():
        # An upload's first job only looks for rivals.
        FAULT and (os.read(events, 4096), select.select([events], [], [], 20))
        while LIBC.umount(bytes(store)):
            time.sleep(0.001)

    (operator := threading.Thread(target=unmount, daemon=True)).start()
    do(cluster, "topic set t remote.log.copy.disable=false"), operator.join(30), time.sleep(8)
    assert not operator.is_alive(), "the folder was not unmounted"
    sh(mount), await_cold(cluster, 2500)
    read = len(committed_values(cluster, "t"))
    said = [line.strip() for line in cluster.cli("status").stdout.splitlines() if "missing" in line]
    return read < 2500 and f"{read} of 2500 acknowledged records can be read, and no broker has the rest: {said[:1]}"


@case(ci=True)
def one_broker_keeps_the_old_store(cluster):
    """The store is moved as the guide says, but broker 1 is started with the old URL. The claim must fail. The URL is then
    corrected, the store is claimed, and the old one is removed."""
    old, new = with_store(cluster, 3), cluster.folder / "new"
    values = fill_tiered(cluster, 0, 100)
    await_cold(cluster, 100), cluster.end(1, 2, 3, how=signal.SIGTERM), shutil.copytree(old, new)
    for broker in 1, 2, 3:
        cluster.environment["SHOAL_OBJECT_STORE"] = str(old if FAULT and broker == 1 else new)
        cluster.start(broker)
    assert until(90, lambda: cluster.leader("t") == 1), "broker 1 does not lead again"
    values += fill_tiered(cluster, 100, 100)
    until(30, lambda: local_start(cluster) == 200)
    said = (status := cluster.cli("status").stdout).split()[0]
    is_true = "not on record" in status and not said.startswith("Healthy")
    is_true &= bool(cluster.cli("store claim --yes").returncode) == bool(FAULT)
    cluster.stop(1), cluster.start(1), claim(cluster), shutil.rmtree(old), await_cold(cluster, 200)
    read = len(committed_values(cluster, "t"))
    is_wrong = read < 200 or not is_true or not cluster.healthy()
    return is_wrong and f"the status said {said}, and {read} of 200 acknowledged records are left"


@case(ci=True)
def one_name_hides_two_mounts(cluster):
    """The store's folder is copied, and only broker 1 is started with the copy under the old name. No broker may upload until
    that is mended. In the control it has the same folder as the others."""
    store, copy = with_store(cluster, 3), cluster.folder / "copy"
    values = fill_tiered(cluster, 0, 100)
    await_cold(cluster, 100), cluster.end(1, 2, 3, how=signal.SIGTERM), shutil.copytree(store, copy)
    program, wrapper = cluster.shoal, cluster.folder / "with-a-mount"
    mounted = f'mount --bind {copy} {store} && exec {program} "$@"'
    wrapper.write_text(f"#!/bin/sh\nexec unshare --mount sh -c '{mounted}' - \"$@\"\n"), wrapper.chmod(0o755)
    cluster.shoal = str(wrapper) if FAULT else program
    cluster.start(1)
    cluster.shoal = program
    start_all(cluster, (2, 3))
    assert until(90, lambda: cluster.leader("t") == 1), "broker 1 does not lead again"
    values += fill_tiered(cluster, 100, 100)
    until(30, lambda: local_start(cluster) == 200)
    if ("lacks what other brokers write" in (status := cluster.cli("status").stdout)) != bool(FAULT):
        return f"the status says: {status}"
    cluster.stop(1), cluster.start(1), shutil.rmtree(copy), await_cold(cluster, 200)
    return unless_read(cluster, "t", values) or not cluster.healthy() and "the alarm stays"


def upload_to_the_old_store(cluster):
    """The store is moved, but brokers 1 and 2 start first, with the old URL. All are then restarted with the new one."""
    old, new = with_store(cluster, 3), cluster.folder / "new"
    fill_tiered(cluster, 0, 100), await_cold(cluster, 100)
    cluster.stop(3), cluster.end(1, 2, how=signal.SIGTERM), shutil.copytree(old, new)
    cluster.environment["SHOAL_OBJECT_STORE"] = str(old if FAULT else new)
    cluster.start(1), cluster.start(2), fill_tiered(cluster, 100, 100)
    until(30, lambda: local_start(cluster) == 200)
    cluster.environment["SHOAL_OBJECT_STORE"] = str(new)
    cluster.end(1, 2, how=signal.SIGTERM), cluster.start(1), cluster.start(2), cluster.start(3), time.sleep(20)
    return old, new


@case(ci=True)
def stale_copy_of_the_store_is_called_healthy(cluster):
    """Objects went to the old store after it was copied. The status must say so while they can still be fetched."""
    old, new = upload_to_the_old_store(cluster)
    if ("are missing" in (status := cluster.cli("status").stdout)) != bool(FAULT):
        return f"the status says: {status.splitlines()[0]}"
    shutil.copytree(old, new, dirs_exist_ok=True), claim(cluster), shutil.rmtree(old)
    return not (cluster.healthy() and len(committed_values(cluster, "t")) == 200) and "copying the rest does not help"


@case(ci=True)
def most_brokers_keep_the_old_store(cluster):
    """The same, but the operator heeds only the claim, and removes the old store once that has succeeded."""
    old, new = upload_to_the_old_store(cluster)
    if (claimed := cluster.cli("store claim --yes", seconds=40)).returncode and "copy the old one" in claimed.stderr:
        shutil.copytree(old, new, dirs_exist_ok=True), claim(cluster)
    shutil.rmtree(old), await_cold(cluster, 200)
    return (read := len(committed_values(cluster, "t"))) < 200 and f"{read} of 200 acknowledged records are left"


@case(fails="100 records are lost")
def store_on_record_is_removed_all_the_same(cluster):
    """The same, but the old store is removed whatever the claim says. Just the records that only it had are gone, and the status and
    the claim name them. Once they are given up, the cluster goes on."""
    old, _ = upload_to_the_old_store(cluster)
    shutil.rmtree(old)
    lost = 0
    if FAULT:
        assert "offsets 100 to 199 are missing" in cluster.cli("store claim --yes", seconds=40).stderr
        assert len(committed_values(cluster, "t")) == 100 and "are missing" in cluster.cli("status").stdout
        lost = 200 - len(committed_values(cluster, "t"))
        cluster.delete_records("t", 200)
    claim(cluster)
    values = fill_tiered(cluster, 200, 20)
    await_cold(cluster, 220)
    assert committed_values(cluster, "t")[-20:] == values, "later records are not read"
    return lost and f"{lost} records are lost with the old store"


@case
def folder_of_objects_is_not_mounted(cluster):
    """For a while the store is an empty folder, while records come and some are deleted."""
    store = with_store(cluster, 3)
    values = fill_tiered(cluster, 0, 100)
    await_cold(cluster, 90)
    FAULT and (store.rename(cluster.folder / "away"), store.mkdir())
    values += fill_tiered(cluster, 100, 100)
    ask(cluster.leader("t"), 21, 0, about("t", pack("qi", 10, 5000))), time.sleep(10)
    FAULT and (store.rename(cluster.folder / "mount point"), (cluster.folder / "away").rename(store))
    values += fill_tiered(cluster, 200, 20)
    return unless_read(cluster, "t", values[10:]) or await_cold(cluster, 200)


@case
def store_is_moved(cluster):
    """T1, T8. The brokers are first started with a mistyped folder, which `shoal status` must say, and then with the copy."""
    store = with_store(cluster, 3)
    values = fill_tiered(cluster, 0, 100)
    await_cold(cluster, 90)
    for folder in ["mistyped"] * FAULT + ["copy"]:
        cluster.end(1, 2, 3, how=signal.SIGTERM)
        store.rename(cluster.folder / folder) if folder == "copy" else (cluster.folder / folder).mkdir()
        cluster.environment["SHOAL_OBJECT_STORE"] = str(cluster.folder / folder)
        [cluster.start(broker) for broker in (1, 2, 3)]
        values += fill_tiered(cluster, len(values), 50)
        if folder != "copy" and not until(40, lambda: "lacks the cluster's marker" in cluster.cli("status").stdout):
            return f"the status says {cluster.cli('status').stdout}"
    claim(cluster), await_cold(cluster, len(values) - 10)
    return unless_read(cluster, "t", values) or not cluster.healthy() and "the alarm stays"
