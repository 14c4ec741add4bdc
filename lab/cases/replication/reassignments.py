"""Partitions that are moved, by an operator or by the cluster."""

import json
import os
import shutil
import struct
import threading
import time

from shoal_rig.codec import NO_ANSWER, about, batch, string, unsigned
from shoal_rig.shell import sh, until
from support.commands import succeeds
from support.placement import OTHERS, eight_brokers, move_t, place, place_with_configs, reassign
from support.requests import fill_megabytes, in_sync, outage, put
from support.rig import FAULT, ask, case, connect, frame

PARTITIONS = range(40)


def array(items):
    return struct.pack(">i", len(items)) + b"".join(items)


def move_all(via, replicas):
    def one(partition):
        return struct.pack(f">ib{len(replicas)}ib", partition, len(replicas) + 1, *replicas, 0)

    moves = b"\2\2t" + unsigned(len(PARTITIONS) + 1) + b"".join(map(one, PARTITIONS))
    ask(via, 45, 0, b"\0" + struct.pack(">i", 10_000) + moves + b"\0\0\0")


def keep_writing(leader, stop):
    while not stop.is_set():
        record = batch(b"k", None if FAULT else b"v")
        entries = array([struct.pack(">ii", partition, len(record)) + record for partition in PARTITIONS])
        try:
            with connect(leader) as link:
                threading.Thread(target=lambda: [*iter(lambda: link.recv(1 << 20), b"")], daemon=True).start()
                while not stop.wait(0.02):
                    link.sendall(frame(0, 3, struct.pack(">hhi", -1, -1, 5000) + array([string("t") + entries])))
        except NO_ANSWER:
            time.sleep(0.1)


def after_one_more_death(cluster, leader, behind):
    for it in [it for it in behind if len(it["in_sync"]) == 2 and it["leader"] == leader][:1]:
        cluster.end(*set(it["in_sync"]) - {leader})
        record = batch(b"k", b"v")
        entries = array([string("t") + array([struct.pack(">ii", it["partition"], len(record)) + record])])

        def error():
            return ask(leader, 0, 3, struct.pack(">hhi", -1, -1, 5000) + entries).partition("h")

        if not until(40, lambda: error() == 0):
            return f" Its in-sync follower was then killed, and 40 s later writes still get error {error()}, though two copies are up."
    return ""


@case
def promise_displaces_follow(cluster):
    """One copy of each compacted partition is moved while the leader's link to the controller is cut. The control writes no tombstones."""
    cluster.sync_ms = dict.fromkeys(range(1, 7), float(os.environ.get("SYNC_MS", 60)))
    cluster.segment(6), cluster.grow(6), time.sleep(5)
    controller = cluster.controller()
    leader, follower, *spare = [broker for broker in cluster.running if broker != controller]
    layout = array([struct.pack(">5i", partition, 3, leader, follower, spare[0]) for partition in PARTITIONS])
    configs = array([string("cleanup.policy") + string("compact"), string("segment.ms") + string("1000")])
    ask(
        controller,
        19,
        2,
        array([string("t") + struct.pack(">ih", -1, -1) + layout + configs]) + struct.pack(">ib", 5000, 0),
    )

    def partitions():
        return json.loads(cluster.cli("topic describe t --json").stdout)

    stop = threading.Event()
    time.sleep(1), threading.Thread(target=keep_writing, args=(leader, stop), daemon=True).start(), time.sleep(6)
    for turn in range(1, int(os.environ.get("MOVES", 6)) + 1):
        "NO_CUT" in os.environ or cluster.cut([leader], [controller])
        move_all(controller, [leader, follower, spare[turn % 3]]), time.sleep(6), cluster.mend()
        if not cluster.healthy(20) and not cluster.healthy(35):
            behind = [it for it in partitions() if len(it["in_sync"]) < len(it["copies"])]
            said = " ".join(cluster.cli("status").stdout.splitlines()[:4])
            seen = f"55 s after move {turn}, with every broker up, {len(behind)} partitions lack a copy, as {behind[:1]}: {said}"
            return seen + after_one_more_death(cluster, leader, behind)
        time.sleep(3)


def age_of_oldest(cluster):
    _, time_ms, offset = ask(
        cluster.leader("t"), 2, 1, struct.pack(">i", -1) + about("t", struct.pack(">q", 0))
    ).partition("hqq")
    return offset >= 0 and (round(time.time() - time_ms / 1000), offset)


@case
def moves_keep_old_records(cluster):
    """P52. A topic with retention.ms of 50 s and segment.ms of 20 s takes 500 kB a second, and is moved every 40 s."""
    cluster.grow(6), place(cluster, "t", [1, 2, 3], retention_ms=50_000)
    assert cluster.cli("topic set t segment.ms=20000").returncode == 0
    assert cluster.cli("settings set retention.grace.ms=1000").returncode == 0  # as five minutes are to a week
    for lap in range(6):
        end = time.monotonic() + 40
        while time.monotonic() < end:
            assert put(cluster, "t", batch(b"k", b"v" * 100_000))
            time.sleep(0.2)
        FAULT and lap < 5 and move_t([[4, 5, 6], [1, 2, 3]][lap % 2])
    age, offset = until(10, lambda: age_of_oldest(cluster))
    return age > 100 and f"the record at offset {offset} is {age} s old, and is still served"


def reassign_t(broker, replicas):
    moves = (
        b"\2\2t\2" + struct.pack(">i", 0) + unsigned(len(replicas) + 1) + struct.pack(f">{len(replicas)}i", *replicas)
    )
    assert ask(broker, 45, 0, b"\0" + struct.pack(">i", 10_000) + moves + b"\0\0\0").data.endswith(b"\0\0\0\0\0\0"), (
        "it was refused"
    )


def slow_move(cluster, before, wanted, meanwhile):
    def replicas():
        return json.loads(cluster.cli("topic describe t --json").stdout)[0]["copies"]

    cluster.grow(6), place(cluster, "t", before)
    cluster.cli("settings set rebuild.bytes.per.second=100000 rebuild.after.ms=3000")  # as a large partition would be
    assert all(put(cluster, "t", batch(b"k", b"v" * 1000, 200)) for _ in range(30))
    time.sleep(4), reassign_t(1, wanted), time.sleep(1)
    FAULT and meanwhile()
    time.sleep(8), cluster.cli("settings unset rebuild.bytes.per.second"), time.sleep(10)
    assert cluster.healthy()
    told = [line[26:] for line in cluster.events().splitlines() if "called off" in line]
    return wanted[-1] not in replicas() and f"{before} was reassigned to {wanted}, and ends as {replicas()}: {told}"


@case
def reassignment_undone(cluster):
    """A partition is given a third copy. Meanwhile the broker of another copy is down for longer than rebuild.after.ms, and returns."""
    return slow_move(cluster, [1, 2], [1, 2, 3], lambda: (cluster.stop(2), time.sleep(6), cluster.start(2)))


@case
def reassignment_undone_by_cancel(cluster):
    """A copy is moved from broker 3 to 6. Meanwhile the drain of broker 2 is begun and cancelled."""
    return slow_move(
        cluster,
        [1, 2, 3],
        [1, 2, 6],
        lambda: (cluster.cli("drain 2 --no-wait"), time.sleep(2), cluster.cli("drain 2 --cancel")),
    )


@case
def stand_in_undoes_reassignment(cluster):
    """A partition is given a third copy on 3. Meanwhile broker 2 goes down, and later 5, its stand-in in the same rack. Both return."""

    def outage():
        return (
            cluster.stop(2),
            time.sleep(6),
            cluster.stop(5),
            time.sleep(6),
            cluster.start(2),
            cluster.start(5),
        )

    return slow_move(cluster, [1, 2], [1, 2, 3], outage)


@case
def moving_leader_stays(cluster):
    """A fourth copy is arriving at its set pace, when the leader is cut from both of its in-sync followers."""
    eight_brokers(cluster)
    place_with_configs(cluster, "t", OTHERS)
    fill_megabytes(cluster, "t", 30)
    assert succeeds(cluster, "settings set rebuild.bytes.per.second=300000")
    assert not FAULT or reassign("t", [6, 7, 5])
    time.sleep(2)
    cluster.cut([6], [7, 8])
    return outage(cluster)


@case
def demoted_while_moving(cluster):
    """With min.insync.replicas=3, a follower's segment writes hang. It is demoted, and its copy is rebuilt elsewhere."""
    cluster.grow(6)
    place_with_configs(cluster, "t", [4, 5, 6], "min.insync.replicas=3")
    fill_megabytes(cluster, "t", 30)
    assert succeeds(cluster, "settings set rebuild.bytes.per.second=300000")
    assert succeeds(cluster, f"settings set rebuild.after.ms={5000 if FAULT else 300000}")
    cluster.harm(6, delay_ms=-1, thread=b"background")
    fill_megabytes(cluster, "t", 3)
    wrong = outage(cluster, 70)
    assert cluster.writes_delayed(6), "no thread called background wrote anything"
    return wrong


@case
def move_to_full_disk(cluster):
    """A broker is gone for good. The disk to which its copy is being rebuilt fills up, and another broker has room."""
    cluster.racks = 5
    for broker in range(1, 6):
        sh(f"mkdir -p {cluster.data(broker)}/logs && mount -t tmpfs -o size=150M disk {cluster.data(broker)}/logs")
    cluster.grow(5)
    time.sleep(3)
    place_with_configs(cluster, "t", [1, 2, 3])
    fill_megabytes(cluster, "t", 20)
    assert succeeds(cluster, "settings set rebuild.bytes.per.second=2000000") and succeeds(
        cluster, "settings set rebuild.after.ms=3000"
    )
    cluster.end(3)
    (arriving,) = until(20, lambda: set(cluster.layout("t")[1]) - {1, 2, 3})
    logs = cluster.data(arriving) / "logs"
    FAULT and sh(f"fallocate -l {shutil.disk_usage(logs).free - 12_000_000} {logs}/filler")
    if not until(60, lambda: len(set(in_sync("t")) - {3}) == 3):
        return f"60 s into a rebuild of 10 s there are two copies, and the replicas are still {cluster.layout('t')[1]}"


@case
def cancel_keeps_a_copy(cluster):
    """A move from 1, 2, 3 to 1, 4, 5 waits for broker 5. It is changed to 1, 2, 5, and then cancelled."""
    cluster.grow(5)
    time.sleep(3)
    place_with_configs(cluster, "t", [1, 2, 3])
    cluster.stop(5)
    assert cluster.write("t", batch(b"k", b"v")) and reassign("t", [1, 4, 5]) and until(20, lambda: 4 in in_sync("t"))
    FAULT and reassign("t", [1, 2, 5])
    assert reassign("t", None)
    if not until(15, lambda: sorted(cluster.layout("t")[1]) == [1, 2, 3]):
        return f"the partition had three replicas, and is left with {cluster.layout('t')[1]}"
