"""Deletions of topics that arrive after their client has given up."""

import fcntl
import os
import struct
import subprocess
import sys
import termios
import threading
import time

from shoal_rig.codec import batch, string
from shoal_rig.shell import sh, until
from support.commands import cli_at
from support.network import CLIENTS, mend_for_peers_first
from support.placement import place
from support.requests import creation, deletion, look_through, make_anew_and_write, put
from support.rig import FAULT, case, connect, frame, host

DELETES = """
import sys
from confluent_kafka.admin import AdminClient
admin = AdminClient({"bootstrap.servers": sys.argv[1], "log_level": 0})
admin.delete_topics(["first"])["first"].result()
print(flush=True), input()
futures = [admin.delete_topics([name], request_timeout=1.5)[name] for name in sys.argv[2:]]
[future.exception() for future in futures]
"""


@case
def given_up_deletion_behind_a_backlog_of_librdkafka(cluster):
    """As second-given-up-deletion-of-librdkafka, with AHEAD deletions before it in place of one. CONTROL=1 has one."""
    others = [f"other{n}" for n in range(int(os.environ.get("AHEAD", 25)) if FAULT else 1)]
    cluster.segment(3), cluster.grow(3), [cluster.cli(f"topic create {name} --partitions 1") for name in others]
    cluster.create("first"), cluster.create("t")
    asked = cluster.controller()
    other = next(broker for broker in cluster.running if broker != asked)
    client = subprocess.Popen([sys.executable, "-c", DELETES, f"{host(asked)}:9092", *others, "t"], stdin=-1, stdout=-1)
    client.stdout.readline(), cluster.cut([asked]), client.stdin.write(b"\n"), client.stdin.flush(), time.sleep(0.3)
    cluster.drop(asked, CLIENTS), client.wait()
    assert until(10, lambda: cli_at(cluster, other, "topic delete t --yes").returncode == 0)
    assert until(10, lambda: cli_at(cluster, other, "topic create t --partitions 1").returncode == 0)
    look_through(cluster, other)
    assert until(5, lambda: cluster.write("t", batch(b"k", b"x"), timeout=1))
    mend_for_peers_first(cluster, asked)
    return (
        not cluster.read("t")
        and f"the new topic's acknowledged record is gone: {cli_at(cluster, other, 'topic describe t').stderr.strip()}"
    )


@case
def second_given_up_deletion_of_librdkafka(cluster):
    """Stock librdkafka asks for two deletions, times out and exits. The topic is deleted elsewhere, made anew, and written to."""
    cluster.segment(3), cluster.grow(3), [cluster.create(name) for name in ("first", "other", "t")]
    asked = cluster.controller()
    other = next(broker for broker in cluster.running if broker != asked)
    client = subprocess.Popen(
        [sys.executable, "-c", DELETES, f"{host(asked)}:9092", *["other"] * FAULT, "t"], stdin=-1, stdout=-1
    )
    client.stdout.readline(), cluster.cut([asked]), client.stdin.write(b"\n"), client.stdin.flush(), time.sleep(0.1)
    cluster.drop(asked, CLIENTS), client.wait()
    assert until(10, lambda: cli_at(cluster, other, "topic delete t --yes").returncode == 0)
    assert until(10, lambda: cli_at(cluster, other, "topic create t --partitions 1").returncode == 0)
    look_through(cluster, other)
    assert until(5, lambda: cluster.write("t", batch(b"k", b"x"), timeout=1))
    mend_for_peers_first(cluster, asked)
    return (
        not cluster.read("t")
        and f"the new topic's acknowledged record is gone: {cli_at(cluster, other, 'topic describe t').stderr.strip()}"
    )


def give_up_behind(cluster, asked, request):
    """A deletion lies behind the request when its client gives up, and the close is lost. The topic is made anew."""
    with connect(asked) as link:
        link.sendall(request + deletion("t")), time.sleep(0.2)
        chain = "add table ip cases; add chain ip cases in { type filter hook input priority 0; }"
        FAULT and sh(f"nft '{chain}; add rule ip cases in tcp sport {link.getsockname()[1]} drop'")
    make_anew_and_write(cluster, asked)
    time.sleep(10), sh("nft flush ruleset"), time.sleep(8)
    return not cluster.read("t") and "the new topic's acknowledged record is gone"


@case
def given_up_deletion_behind_a_long_poll(cluster):
    """The request before it is a fetch that waits for 6 s."""
    cluster.grow(3), cluster.create("t"), cluster.create("quiet")
    fetch = (
        struct.pack(">iiiibi", -1, 6000, 1, 1 << 20, 0, 1) + string("quiet") + struct.pack(">iiqi", 1, 0, 0, 1 << 20)
    )
    return give_up_behind(cluster, cluster.leader("quiet"), frame(1, 4, fetch))


@case
def given_up_deletion_behind_a_forwarded_request(cluster):
    """The request before it is a creation, which waits at the controller for a name that a dead broker holds."""
    cluster.grow(4), cluster.create("t")
    asked = cluster.controller()
    holder = asked % 4 + 1
    place(cluster, "held", [holder]), time.sleep(1), cluster.end(holder), time.sleep(5)
    assert cluster.cli("topic delete held --yes").returncode == 0
    return give_up_behind(cluster, asked, creation("held"))


@case(ci=True)
def given_up_deletion_beside_a_held_creation(cluster):
    """A client makes sure that `t` is not there, at a broker that is just then unplugged, and gives up. It creates `t` at another
    broker while the controller stalls for 1.2 s, and writes to it. CONTROL=1 leaves out that stall."""
    cluster.segment(3), cluster.grow(3), time.sleep(2)
    controller = cluster.controller()
    asked, other = [broker for broker in cluster.running if broker != controller]
    with connect(asked) as link:
        cluster.cut([asked]), link.sendall(deletion("t")), time.sleep(0.1)
        cluster.drop(asked, CLIENTS), time.sleep(1.2)
    with connect(other) as link, link.makefile("rb") as answers:
        FAULT and threading.Thread(target=cluster.pause, args=(controller, 1200)).start()
        time.sleep(0.05), link.sendall(creation("t"))
        answer = answers.read(struct.unpack(">i", answers.read(4))[0])
    assert answer[15:17] == b"\0\0", answer
    look_through(cluster, other)
    assert until(4, lambda: cluster.write("t", batch(b"k", b"x"), timeout=1)), "not written"
    for peer in (controller, other):
        sh(f"{cluster.inside(peer)} nft flush ruleset")
    chain = "flush ruleset; add table ip cases; add chain ip cases in { type filter hook input priority 0; }"
    sh(f"{cluster.inside(asked)} nft '{chain}; add rule ip cases in {CLIENTS} drop'")
    time.sleep(4), cluster.mend(), time.sleep(4)
    return (
        not cluster.read("t") and f"the acknowledged record is gone: {cluster.cli('topic describe t').stderr.strip()}"
    )


@case
def deletion_arrives_ahead_of_its_close(cluster):
    """The packets of a deletion are lost while the topic is made anew. Then TCP delivers it, and the close comes 100 ms later."""
    cluster.segment(3), cluster.grow(3), cluster.create("t")
    with connect(1) as link:
        cluster.drop(1, f"tcp sport {link.getsockname()[1]}")
        FAULT and link.sendall(deletion("t"))
        time.sleep(1), make_anew_and_write(cluster, 2), cluster.mend()
        while fcntl.ioctl(link, termios.TIOCOUTQ, bytes(4)) != bytes(4):
            time.sleep(0.005)
        time.sleep(0.1)
    time.sleep(2)
    return not cluster.read("t") and "the new topic's acknowledged record is gone"


@case(ci=True)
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
