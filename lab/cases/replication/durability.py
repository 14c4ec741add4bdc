"""An acknowledged write is synced, and outlasts power cuts."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from threading import Event

from shoal_rig.codec import batch
from shoal_rig.disk import Disk
from shoal_rig.shell import each, sh, until
from support.batches import FILLER, ONE
from support.machines import go_back, snapshots, start_all, take_snapshots
from support.placement import place, writes_beside_a_slow_follower
from support.requests import produce_frame, put
from support.rig import FAULT, HERE, case, connect, hundred_records, lost


@case(ci=True, fails="10 of 110 acknowledged records cannot be read")
def every_disk_goes_back(cluster):
    """P42. All brokers come back from snapshots. The loss of what those lack must not pass for healthy."""
    snapshots(cluster, [1, 2, 3, 4, 5], lambda: cluster.write("t", batch(b"k", b"later", 10)))
    if not cluster.healthy() and not (FAULT and "open loss" in cluster.cli("losses").stdout):
        return "it is not Healthy"
    return lost(cluster, "t", 100) or "open loss" not in cluster.cli("losses").stdout and lost(cluster, "t", 110)


@case
def power_cuts_amid_late_syncs_lose_nothing(cluster):
    """P1. Now and then a sync takes 4.5 to 5.5 ms. All disks lose power, and each must then hold every acknowledged record."""
    disks = {broker: Disk(cluster.data(broker)) for broker in (1, 2, 3)}
    each(lambda disk: disk.make("1G"), list(disks.values()))
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    numbers, acknowledged, over = count(), [], Event()

    def write():
        while not over.is_set():
            mark = b"<%08d>" % next(numbers)
            if cluster.write("t", batch(b"k", mark * 3), 1):
                acknowledged.append(mark)

    def delay_syncs(ms):
        for broker in disks:
            cluster.sync_ms[broker] = ms
            cluster.harm(broker)

    for _ in range(8):
        over.clear()
        before = len(acknowledged)
        with ThreadPoolExecutor(3) as pool:
            writers = [pool.submit(write) for _ in range(3)]
            for lap in range(150):
                delay_syncs(0), time.sleep(0.015), delay_syncs(4.5 + lap % 3 / 2), time.sleep(0.002)
            for process in cluster.running.values():
                process.kill()
            each(Disk.cut_power, list(disks.values())), over.set()
        cluster.end(*disks)
        for writer in writers:
            writer.result()
        assert len(acknowledged) > before
        delay_syncs(0), each(Disk.restore_power, list(disks.values()))
        for broker, disk in disks.items():
            held = b"".join(
                file.read_bytes().strip(b"\0") for file in (disk.folder / "logs").iterdir() if file.is_file()
            )
            if missing := set(acknowledged) - set(re.findall(rb"<\d{8}>", held)):
                return (
                    f"{len(missing)} of {len(acknowledged)} acknowledged records are not on the disk of broker {broker}"
                )
        for broker in disks:
            cluster.start(broker)
        assert cluster.healthy()
    missing = set(acknowledged) - set(re.findall(rb"<\d{8}>", "".join(cluster.read("t")).encode()))
    return missing and f"{len(missing)} of {len(acknowledged)} acknowledged records cannot be read"


@case
def every_copy_syncs_first(cluster):
    """P1 and P4. The syncs of one follower take 300 ms. No write is acknowledged sooner while that follower is in sync."""
    waits = [
        wait
        for error, wait, is_in_sync in writes_beside_a_slow_follower(cluster, sync_ms=300)
        if is_in_sync and not error
    ]
    assert waits, "the follower left at once"
    return min(waits) < 0.3 and f"a write was acknowledged after {min(waits):.3f} s"


@case
def unanswered_writes_are_stored(cluster):
    """P4. Each of 200 clients sends a write with acks=0, and hangs up."""
    leader = hundred_records(cluster)[0]
    for _ in range(200):
        with connect(leader) as link:
            link.sendall(produce_frame(ONE, acks=0))
    return not until(15, lambda: not lost(cluster, "t", 300)) and lost(cluster, "t", 300)


@case
def failed_sync_ends_the_broker(cluster):
    """P8. One sync fails at the leader, and any later one would succeed: of each kind of file in turn."""
    sh(f"cc -shared -fPIC -o {cluster.folder}/harm.so {HERE}/programs/preload/unsynced.c -ldl")
    hundred_records(cluster)
    written = 100
    for number, pattern in enumerate(["*/logs/journal*", "*/metadata/log", "*/logs/[0-9]*", "*/logs/checkpoint*"]):
        rule = cluster.folder / f"{(leader := cluster.leader('t'))}.harm.sync"
        rule.write_text(pattern), cluster.cli(f"topic create other{number}")
        for _ in range(4000):
            written += rule.exists() and cluster.write("t", FILLER)
        assert until(40, lambda: not rule.exists()), f"no file like {pattern} was synced"
        if not until(10, lambda: cluster.running[leader].poll()):
            return f"a sync of {pattern} failed, and the broker goes on"
        cluster.start(leader)
        assert cluster.healthy(35)
    return lost(cluster, "t", written)


@case
def recent_rollback_is_unseen_beside_whole_metadata(cluster):
    """P42. The power fails 5 s after a write. The three copies come back from snapshots, and the five voters have all that they had."""
    cluster.grow(5), time.sleep(3), cluster.grow(8), place(cluster, "t", [6, 7, 8])
    assert put(cluster, "t", batch(b"k", b"v", 100))
    time.sleep(3), take_snapshots(cluster, [6, 7, 8])
    assert put(cluster, "t", batch(b"k", b"later", 10))
    time.sleep(5), cluster.end(*cluster.running), go_back(cluster, [6, 7, 8]), start_all(cluster, range(1, 9))
    return (
        cluster.healthy()
        and (count := len(cluster.read("t"))) < 110
        and f"it is Healthy, and {count} of 110 acknowledged records are there"
    )
