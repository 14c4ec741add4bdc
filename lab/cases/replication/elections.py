"""Which replica leads after a crash, a blackout or a wiped disk."""

import os
import shutil
import signal
import time
from contextlib import suppress

from shoal_rig.codec import NO_ANSWER, batch
from shoal_rig.disk import put_back
from shoal_rig.shell import sh, until
from support.batches import FILLER, ONE, named
from support.commands import headline
from support.disks import files_with
from support.machines import back_up, go_back, restore, start_all, take_snapshots
from support.placement import OTHERS, VOTERS, eight_brokers, move, place, place_with_configs, reassign
from support.requests import in_sync, latest_offset, produce_at, put, readable, voters
from support.rig import FAULT, case, hundred_records, lost


@case(ci=True, fails="are up with every record, and take no write")
def two_of_three_return_in_vain(cluster):
    """P23. Three replicas without a vote lose power, one of them a moment before the others. It returns with one more, on sound disks.
    In the control all return."""
    eight_brokers(cluster), place_with_configs(cluster, "t", [6, 7, 8])
    assert put(cluster, "t", ONE)
    cluster.end(6)
    assert until(30, lambda: 6 not in in_sync("t")), "it is not dropped"
    cluster.end(7, 8), cluster.reboot(6, 7, 8)
    for broker in (6, 7) if FAULT else (6, 7, 8):
        cluster.start(broker)
    return (
        not put(cluster, "t", ONE, 30) and "two replicas of three are up with every record, and take no write for 30 s"
    )


@case
def lone_replica_serves_everything(cluster):
    """P6. Two replicas of three lose power just after the last acknowledgement. The third must serve every record."""
    eight_brokers(cluster), place_with_configs(cluster, "t", [6, 7, 8])
    assert all(put(cluster, "t", ONE) for _ in range(200))
    cluster.end(6, 7)
    return (
        not until(15, lambda: cluster.leader("t") == 8 and readable(8, "t", 199))
        and "the last is not served"
        or lost(cluster, "t", 200)
    )


@case
def crash_while_starting_costs_trust(cluster):
    """One of two copies is down. The other's broker is restarted, and is killed while it starts.

    Its syncs take 50 ms. The machine stays up. In the control the kill comes a second later.
    """
    cluster.grow(5)
    place(cluster, "t", [4, 5])
    assert put(cluster, "t", batch(b"k", b"v", 100))
    cluster.end(5), time.sleep(3)

    def runs():
        return {file.name for file in (cluster.data(4) / "logs").glob("id.run.*")}

    cluster.stop(4)
    before, cluster.sync_ms[4] = runs(), 50
    cluster.harm(4), cluster.start(4)
    end = time.monotonic() + 10
    while runs() == before and time.monotonic() < end:
        time.sleep(0.001)
    FAULT or time.sleep(1)
    cluster.end(4)
    cluster.sync_ms[4] = 0
    cluster.harm(4), cluster.start(4)
    if not until(30, lambda: latest_offset(4, "t") == 100):
        return f"the partition has no leader 30 s after the restart: {' '.join(cluster.cli('status').stdout.split())[:260]}"


@case
def leader_dies_just_after_a_blackout(cluster):
    """Every machine loses power and returns. The partition's new leader is killed as soon as it is named."""
    cluster.grow(6), place(cluster, "t", [4, 5, 6])
    for _ in range(4):
        assert put(cluster, "t", batch(b"k", b"v"))
        cluster.end(*cluster.running)
        for broker in range(6, 0, -1):
            cluster.start(broker)
        leader = -1
        while leader < 0:
            with suppress(*NO_ANSWER):
                leader = cluster.leader("t")
        FAULT or cluster.healthy()
        cluster.end(leader)
        if not put(cluster, "t", batch(b"k", b"v"), 30):
            return f"five brokers of six are up, and t takes no write: {cluster.cli('status').stdout.splitlines()[0]}"
        cluster.start(leader)
        assert cluster.healthy()


@case
def two_empty_disks(cluster):
    """After a blackout two brokers return empty, and the one with the third copy a little later."""
    cluster.grow(5)
    time.sleep(2)  # the first five become the voters
    cluster.grow(9)
    cluster.create("t", "--partitions 90")
    assert cluster.cli("produce t -s :", "".join(f"k{n}:v\n" for n in range(9000))).returncode == 0
    time.sleep(2)
    cluster.end(*range(1, 10))
    cluster.wipe(7), cluster.wipe(8)
    for broker in range(1, 9):
        cluster.start(broker)
    time.sleep(3)
    cluster.start(9)
    cluster.healthy()
    return lost(cluster, "t", 9000)


@case
def missing_metadata(cluster):
    """A lone broker starts once without its metadata folder, which is then put back."""
    cluster.grow(1)
    cluster.create("t")
    assert cluster.cli("produce t", "".join(f"{os.urandom(5000).hex()}\n" for _ in range(3000))).returncode == 0
    cluster.stop(1)
    metadata, aside = cluster.data(1) / "metadata", cluster.folder / "aside"
    metadata.rename(aside)
    cluster.start(1)
    time.sleep(22)
    cluster.stop(1)
    shutil.rmtree(metadata, ignore_errors=True)
    aside.rename(metadata)
    cluster.start(1)
    cluster.healthy(10)
    return lost(cluster, "t", 3000)


@case
def restart_while_one_is_dead(cluster):
    """Of three brokers one is dead, and another is stopped cleanly and started again."""
    hundred_records(cluster)
    cluster.end(3)
    time.sleep(12)
    cluster.stop(2), cluster.start(2)
    gap = cluster.longest_gap("t", batch(b"k", b"v"), 25)
    return gap > 15 and f"no write was acknowledged for {gap} s"


@case
def removed_copy_waits_for_a_leader(cluster):
    """P43. A partition moves, and its new brokers die at once. The old log must stay until they are back, and then go."""
    cluster.grow(5), until(20, lambda: len(voters(cluster, 5)) == 5)
    place(cluster, "t", [1, 2])
    assert put(cluster, "t", named("kept")) and all(put(cluster, "t", FILLER) for _ in range(400))

    def in_segments():
        return [file for file in files_with(cluster, 1, "kept") if file.name[0].isdigit()]

    assert until(40, in_segments) and reassign("t", [4, 5]) and until(60, lambda: cluster.layout("t")[1] == [4, 5])
    cluster.end(4, 5), time.sleep(40)
    if not in_segments():
        return "the removed copy was deleted while the partition had no leader"
    cluster.start(4), cluster.start(5)
    assert cluster.healthy()
    return (
        lost(cluster, "t", 401)
        or not until(90, lambda: not in_segments())
        and "the removed copy is still there after 90 s"
    )


@case
def single_copy_unmounted(cluster):
    """A lone broker starts once before `logs` is mounted, and a producer goes on. Then the disk is mounted."""
    cluster.grow(1)
    cluster.create("t")
    assert produce_at(1, "t", batch(b"k", b"old", 100)) == 0
    logs, disk = cluster.data(1) / "logs", cluster.folder / "disk"
    cluster.stop(1)
    FAULT and (logs.rename(disk), logs.mkdir())
    cluster.start(1)
    time.sleep(6)
    offset = produce_at(1, "t", batch(b"k", b"new", 50))
    cluster.stop(1)
    FAULT and (shutil.rmtree(logs), disk.rename(logs))
    cluster.start(1)
    time.sleep(6)
    return (
        offset is not None and offset < 100 and f"offset {offset} was acknowledged twice, and {lost(cluster, 't', 150)}"
    )


@case
def election_while_widening(cluster):
    """A single copy is being widened to three, and has a second. After a power cut that one is back first, on an old disk."""
    eight_brokers(cluster)
    place_with_configs(cluster, "t", [6])
    cluster.stop(8)
    assert cluster.write("t", batch(b"k", b"v", 100)) and reassign("t", OTHERS)
    assert until(20, lambda: 7 in in_sync("t"))
    back_up(cluster, 7)
    assert produce_at(6, "t", batch(b"k", b"v", 900)) == 100 and 7 in in_sync("t")
    time.sleep(2)
    cluster.end(*cluster.running)
    FAULT and restore(cluster, 7)
    for broker in (*VOTERS, 7):
        cluster.start(broker)
    time.sleep(15)
    offset = produce_at(7, "t", batch(b"k", b"new"))
    cluster.start(6), cluster.start(8)
    time.sleep(8)
    missing = lost(cluster, "t", 1000 + (offset is not None))
    return missing and f"{missing}; the next write got offset {offset}"


@case
def live_copy_is_not_asked(cluster):
    """Of four replicas one stops cleanly, and has all. One dies, and two return on snapshots. The first is up again before them."""
    eight_brokers(cluster)
    place_with_configs(cluster, "t", [6, 7, 8, 5])
    assert cluster.write("t", batch(b"k", b"v", 100))
    logs = {broker: (cluster.data(broker) / "logs", cluster.folder / f"{broker}.backup") for broker in (7, 8)}
    for broker, (folder, copy) in logs.items():
        (
            cluster.running[broker].send_signal(signal.SIGSTOP),
            sh(f"cp -a {folder} {copy}"),
            cluster.running[broker].send_signal(signal.SIGCONT),
        )
    assert until(20, lambda: len(in_sync("t")) == 4) and cluster.write("t", batch(b"k", b"v", 900))
    time.sleep(2)
    cluster.stop(5)
    assert until(10, lambda: 5 not in in_sync("t"))
    cluster.end(6, 7, 8)
    FAULT and [put_back(*it) for it in logs.values()]
    cluster.start(5), time.sleep(2), cluster.start(7), cluster.start(8)
    return until(25, lambda: cluster.write("t", batch(b"k", b"v"))) and lost(cluster, "t", 1001)


@case
def old_replicas_lead_beside_the_new_ones(cluster):
    """P38, P9. A partition moves from three voters to three other brokers. After a blackout the voters come back from snapshots.
    The new replicas have all their records, and start first."""
    cluster.grow(5), time.sleep(3), cluster.grow(8), place(cluster, "t", [1, 2, 3])
    assert put(cluster, "t", batch(b"k", b"v", 100))
    time.sleep(3), take_snapshots(cluster, range(1, 6)), move(cluster, "t", [6, 7, 8])
    assert put(cluster, "t", batch(b"k", b"later", 10))
    (
        time.sleep(3),
        cluster.end(*cluster.running),
        go_back(cluster, range(1, 6)),
        start_all(cluster, range(8, 0, -1)),
    )
    offset = until(40, lambda: produce_at(cluster.leader("t"), "t", batch(b"k", b"new")))
    return (
        offset
        and offset < 110
        and f"110 records were acknowledged, and offset {offset} is given out again: {headline(cluster)}"
    )
