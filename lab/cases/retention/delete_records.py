"""DeleteRecords."""

import struct
import time

from shoal_rig.codec import about, batch, unsigned
from shoal_rig.shell import until
from support.commands import asking, refused
from support.placement import OTHERS, VOTERS, eight_brokers, place, place_with_configs
from support.requests import put
from support.rig import FAULT, ask, case, host, lost


@case
def old_delete_records(cluster):
    """A single copy loses its disk after DeleteRecords, takes new writes, and then the metadata changes."""
    cluster.grow(3)
    cluster.create("t", "--partitions 1 -c 1")
    assert cluster.write("t", batch(b"k", b"old", 1000))
    cluster.delete_records("t", 1000)
    leader = cluster.leader("t")
    cluster.stop(leader), cluster.wipe(leader), cluster.start(leader)
    cluster.healthy(10), cluster.cli("force-leader t --yes")
    assert until(15, lambda: cluster.write("t", batch(b"k", b"new", 50))), (
        "the partition takes no writes, even when forced"
    )
    cluster.create("unrelated")
    return lost(cluster, "t", 50)


def move(cluster, replicas):
    moves = (
        b"\2\2t\2" + struct.pack(">i", 0) + unsigned(len(replicas) + 1) + struct.pack(f">{len(replicas)}i", *replicas)
    )
    assert ask(1, 45, 0, b"\0" + struct.pack(">i", 10_000) + moves + b"\0\0\0").data.endswith(b"\0\0\0\0\0\0"), (
        "it was refused"
    )
    assert until(20, lambda: cluster.layout("t")[1] == replicas) and cluster.healthy()
    time.sleep(2)


def earliest(broker):
    error, _, offset = ask(broker, 2, 1, struct.pack(">i", -1) + about("t", struct.pack(">q", -2))).partition("hqq")
    return not error and [offset]


@case
def floor_in_a_gap(cluster):
    """P53. A copy that was sent a gap is cut off during a DeleteRecords, and then succeeds its leader. The control has no gap."""
    cluster.segment(3), cluster.grow(3), place(cluster, "t", [1, 2])
    assert cluster.cli("topic set t cleanup.policy=compact,delete segment.ms=1000").returncode == 0
    assert all(put(cluster, "t", batch(b"k" if FAULT else b"k%d" % n, b"v")) for n in range(100))
    move(cluster, [1])  # any new epoch will do
    assert put(cluster, "t", batch(b"k", b"last"))
    time.sleep(6), move(cluster, [1, 3])
    cluster.cut([3]), time.sleep(5)
    reply = ask(1, 21, 0, about("t", struct.pack(">qi", 50, 5000)))
    assert (reply.take("i"), reply.partition("qh"))[1] == (50, 0) and until(5, lambda: earliest(1)) == [50]
    cluster.end(1), cluster.mend()
    assert until(20, lambda: earliest(3)), "broker 3 does not lead"
    time.sleep(5)
    return earliest(3) != [50] and f"DeleteRecords and ListOffsets gave 50, and the next leader gives {earliest(3)}"


@case
def stale_delete_records(cluster):
    """The leader is cut off, and its successor takes the log from 100 to 200. The old one is asked to delete up to 150."""
    cluster.segment(3), cluster.grow(3)
    place_with_configs(cluster, "t", [3, 2, 1])
    assert cluster.write("t", batch(b"k", b"v", 100))
    FAULT and cluster.cut([3])
    with asking(cluster, [1]):
        assert until(15, lambda: (cluster.leader("t") != 3 or not FAULT) and cluster.write("t", batch(b"k", b"v", 100)))
    reply = ask(3, 21, 0, about("t", struct.pack(">qi", 150, 5000)), timeout=15)
    _, (_, error) = reply.take("i"), reply.partition("qh")
    return error == 1 and "it says that offset 150 is out of range, and 200 records are acknowledged"


@case
def deleted_yet_confirmed(cluster):
    """A leader of 100 records gets no metadata, and keeps its followers. Its topic is deleted, made again and given 5."""
    eight_brokers(cluster)
    place_with_configs(cluster, "t", OTHERS), place_with_configs(cluster, "other", OTHERS[::-1])
    assert cluster.write("t", batch(b"k", b"v", 100))
    FAULT and cluster.cut([6], VOTERS, "meta l4proto tcp")
    FAULT and cluster.drop(6, f"ip saddr {{ {host(7)}, {host(8)} }} tcp flags syn")
    with asking(cluster, [1]):
        if refused(cluster, "topic delete t --yes", "topic create t --partitions 1"):
            return
        assert until(20, lambda: cluster.write("t", batch(b"k", b"v", 5)))
    time.sleep(1)  # until its followers know
    error, _, latest = ask(6, 2, 1, struct.pack(">i", -1) + about("t", struct.pack(">q", -1))).partition("hqq")
    return error == 0 and latest != 5 and f"it gives {latest} as the latest offset of a topic with 5 records"
