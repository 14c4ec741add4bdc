"""An operator's moves, beside those that the cluster begins by itself."""

import json
import struct
import time

from quorums import place, put
from rig import FAULT, ask, case
from shoal_rig.codec import batch, unsigned


def reassign_t(broker, replicas):
    moves = b"\2\2t\2" + struct.pack(">i", 0) + unsigned(len(replicas) + 1) + struct.pack(f">{len(replicas)}i", *replicas)
    assert ask(broker, 45, 0, b"\0" + struct.pack(">i", 10_000) + moves + b"\0\0\0").data.endswith(b"\0\0\0\0\0\0"), "it was refused"


def slow_move(cluster, before, wanted, meanwhile):
    replicas = lambda: json.loads(cluster.cli("topic describe t --json").stdout)[0]["copies"]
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
    return slow_move(cluster, [1, 2, 3], [1, 2, 6], lambda: (cluster.cli("drain 2 --no-wait"), time.sleep(2), cluster.cli("drain 2 --cancel")))


@case
def stand_in_undoes_reassignment(cluster):
    """A partition is given a third copy on 3. Meanwhile broker 2 goes down, and later 5, its stand-in in the same rack. Both return."""
    outage = lambda: (cluster.stop(2), time.sleep(6), cluster.stop(5), time.sleep(6), cluster.start(2), cluster.start(5))
    return slow_move(cluster, [1, 2], [1, 2, 3], outage)
