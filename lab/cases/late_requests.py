"""Requests that the network delivers after a later one, and whose close never comes."""

import fcntl
import struct
import termios
import time

from given_up import deletion, make_anew_and_write, retention
from given_up_groups import call, commit, committed
from quorums import put, set_retention
from rig import FAULT, ask, case, connect, frame
from shoal_rig.codec import batch, string
from shoal_rig.shell import sh, until


@case
def late_deletion_takes_a_new_topic(cluster):
    """A client that has shaken hands asks for a deletion, whose packets are lost while the topic is made anew."""
    cluster.segment(3), cluster.grow(3), cluster.create("t")
    with connect(1) as link:
        link.sendall(frame(18, 0, b"")), link.recv(65536), time.sleep(0.1)
        cluster.drop(1, f"tcp sport {link.getsockname()[1]}")
        if FAULT:
            link.sendall(deletion("t"))
        assert cluster.cli("topic delete t --yes").returncode == 0
        time.sleep(1), cluster.create("t")
        assert put(cluster, "t", batch(b"k", b"v", 10))
        cluster.mend(), time.sleep(12)
    return len(cluster.read("t")) != 10 and "the new topic is gone, with 10 acknowledged records"


def give_up(cluster, broker, request):
    """Sends the request over a connection that is in use, and closes that. Both are lost until the cluster is mended.
    The request then arrives, but neither the close nor any reset."""
    with connect(broker) as link:
        link.sendall(frame(3, 0, struct.pack(">i", 0))), link.recv(65536), time.sleep(0.1)
        port = f"tcp sport {link.getsockname()[1]}"
        chain = "add table ip closes; add chain ip closes out { type filter hook output priority 0; }"
        sh(f"nft '{chain}; add rule ip closes out {port} tcp flags & (fin | rst) != 0 drop'")
        cluster.drop(broker, port)
        if FAULT:
            link.sendall(request)
            assert fcntl.ioctl(link, termios.TIOCOUTQ, bytes(4)) != bytes(4)


@case
def late_requests_without_a_close(cluster):
    """A config's change, a topic's deletion, a commit and a group's deletion are given up, and each is overtaken."""
    sh("sysctl net.ipv4.tcp_retrans_collapse=0")  # or a request and its close may be sent again in one packet
    cluster.segment(3), cluster.grow(3), cluster.create("t")
    assert until(20, lambda: ask(1, 10, 0, string("g")).take("h") == 0)
    broker = ask(1, 10, 0, string("g")).take("hi")[1]
    group_deletion = frame(42, 0, struct.pack(">i", 1) + string("g"))
    for request in retention("t", 11111), deletion("t"), frame(8, 2, commit(100)), group_deletion:
        give_up(cluster, broker, request)
    make_anew_and_write(cluster, broker)
    assert set_retention(broker, 2_222_222_222)
    assert until(20, lambda: call(broker, 8, 2, commit(70)).partition("h") == 0)
    cluster.mend()
    assert until(60, lambda: max(unacknowledged_bytes(), default=0) <= 1)  # A close counts as one.
    time.sleep(3)
    described = ask(broker, 32, 1, struct.pack(">ib", 1, 2) + string("t") + struct.pack(">ib", -1, 0)).data
    kept = {"record": cluster.read("t"), "retention": b"2222222222" in described, "offset": committed(broker) == 70}
    return not all(kept.values()) and f"of what was confirmed, this is left: {kept}"


def unacknowledged_bytes():
    """Of each of our sockets whose close has not been acknowledged."""
    with open("/proc/self/net/tcp") as table:
        rows = [line.split() for line in table]
    return [int(row[4].split(":")[0], 16) for row in rows if row[3] == "04"]
