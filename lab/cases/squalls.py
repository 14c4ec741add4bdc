"""What lab/storm/squall has found."""

import struct
import time
from threading import Thread

from promises import commit
from quorums import ONE, cli_at, look_through, put, set_retention
from rig import FAULT, ask, case, connect, frame, hundred_records
from shoal_rig.codec import about, string
from shoal_rig.shell import until


@case
def group_list_misses_groups(cluster):
    """P16. A broker is paused for 4 s, and the groups are listed meanwhile. The command must list them all, or fail."""
    hundred_records(cluster)
    names = [f"group-{number}-" for number in range(30)]
    assert all(commit(cluster, name, 1) for name in names)
    paused, asked = sorted(cluster.running, key=lambda broker: broker == cluster.controller())[:2]
    for _ in range(4):
        (pause := Thread(target=cluster.pause, args=[paused, 4000 if FAULT else 1])).start(), time.sleep(1.5)
        listed = cli_at(cluster, asked, "group list")
        if not listed.returncode and (missing := sum(name not in listed.stdout for name in names)):
            return f"it exits with 0, and leaves out {missing} of 30 groups"
        pause.join(), cluster.healthy(), until(40, lambda: ask(paused, 16, 0, b"").take("hi")[1])


@case
def own_epoch_ends_too_late(cluster):
    """P16. A leader that has just been cut off appends a record that is never committed, and is asked where its epoch ends."""
    cluster.segment(3)
    leader, other, _ = hundred_records(cluster)

    def end(broker):
        reply = ask(broker, 23, 2, about("t", struct.pack(">ii", -1, 0)))
        error, _, _, offset = reply.take(f"{len(string('t')) + 12}xhiiq")
        return None if error else offset

    FAULT and cluster.cut([leader])
    cluster.write("t", ONE, timeout=0.5)
    told = end(leader)
    FAULT or cluster.cut([leader])
    look_through(cluster, other)
    assert until(20, lambda: cluster.leader("t") not in (leader, -1)) and put(cluster, "t", ONE)
    final = until(10, lambda: end(cluster.leader("t")))
    return told not in (None, final) and f"it says {told}, and the epoch ends at {final}"


@case
def given_up_change_undoes_a_later_one(cluster):
    """P20. A broker is cut off for 3 s just after a client has asked it for a change. The client gives up, and has another confirmed."""
    cluster.segment(3), cluster.grow(3), cluster.create("t")
    asked, other = sorted(cluster.running, key=lambda broker: broker == cluster.controller())[:2]
    change = struct.pack(">ib", 1, 2) + string("t") + struct.pack(">i", 1) + string("retention.ms") + b"\0" + string("11111") + b"\0"
    with connect(asked) as link:
        cluster.cut([asked]), link.sendall(frame(44, 0, change)), time.sleep(0.1)
        FAULT and cluster.drop(asked, "ip saddr 10.9.0.254")
        time.sleep(1)
    assert set_retention(other, 2_222_222_222)
    time.sleep(1), cluster.mend(), time.sleep(8)
    described = ask(other, 32, 1, struct.pack(">ib", 1, 2) + string("t") + struct.pack(">ib", -1, 0)).data
    return b"2222222222" not in described and "the confirmed retention has been replaced by the one that was given up"
