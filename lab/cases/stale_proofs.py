"""An acknowledgement that came while the broker was frozen passes for a new one."""

import signal
import struct
import time

from given_up import deletion
from quorums import cli_at, look_through
from rig import FAULT, case, connect, frame
from shoal_rig.codec import batch, string
from shoal_rig.shell import until


@case
def stale_proof_after_a_freeze(cluster):
    """A fetch, a deletion of a group and one of a topic are sent together. The broker freezes while it awaits the acknowledgement of
    the first answer. The client gives up, its close is lost, and the topic is made anew. The control has no deletion of a group."""
    cluster.segment(3), cluster.grow(3), cluster.create("t"), cluster.create("quiet")
    asked = cluster.leader("quiet")
    other = asked % 3 + 1
    fetch = struct.pack(">iiiibi", -1, 700, 1, 1 << 20, 0, 1) + string("quiet") + struct.pack(">iiqi", 1, 0, 0, 1 << 20)
    with connect(asked) as link:
        port = f"tcp sport {link.getsockname()[1]}"
        link.sendall(frame(1, 4, fetch) + frame(42, 0, struct.pack(">i", 1) + string("g")) * FAULT + deletion("t")), time.sleep(0.1)
        cluster.drop(asked, port), time.sleep(0.9)  # only to make the wait long enough to hit
        cluster.running[asked].send_signal(signal.SIGSTOP)
        cluster.mend(), time.sleep(1.5), cluster.drop(asked, port)
    time.sleep(4)
    assert until(15, lambda: cli_at(cluster, other, "topic delete t --yes").returncode == 0)
    assert until(15, lambda: any(cli_at(cluster, other, f"topic create t --partitions 1 {flag}").returncode == 0 for flag in ("--replicas 2", "")))
    look_through(cluster, other)
    assert until(8, lambda: cluster.write("t", batch(b"k", b"x"), timeout=1))
    cluster.running[asked].send_signal(signal.SIGCONT)
    time.sleep(10), cluster.mend(), time.sleep(5)
    return not cluster.read("t") and f"the new topic's acknowledged record is gone: {cli_at(cluster, other, 'topic describe t').stderr.strip()}"
