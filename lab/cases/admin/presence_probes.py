"""How a broker learns that the sender of a change is still there."""

import os
import signal
import struct
import time
from unittest import mock

from shoal_rig.client import call
from shoal_rig.codec import batch, string
from shoal_rig.shell import sh, until
from support.commands import cli_at
from support.requests import creation, deletion, look_through, make_anew_and_write
from support.rig import FAULT, case, connect, frame


@case(ci=True)
def repeat_within_one_and_a_half_seconds(cluster):
    """As closed-socket-repeats-its-acknowledgement, but the loss ends 1.05 s after the close. The control has no deletion of a group."""
    cluster.wire(3, lambda a, b: 0), cluster.grow(3), cluster.create("t"), cluster.create("quiet")
    asked = cluster.leader("quiet")
    other = asked % 3 + 1
    with open(cluster.folder / "delays", "r+b") as delays:
        delays.write(
            struct.pack(
                "256i",
                *[int(os.environ.get("RTT", 100)) * 500 * ({a, b} == {0, asked}) for a in range(16) for b in range(16)],
            )
        )
    fetch = struct.pack(">iiiibi", -1, 900, 1, 1 << 20, 0, 1) + string("quiet") + struct.pack(">iiqi", 1, 0, 0, 1 << 20)
    with connect(asked) as link:
        (
            link.sendall(frame(1, 4, fetch) + frame(42, 0, struct.pack(">i", 1) + string("g")) * FAULT + deletion("t")),
            time.sleep(0.3),
        )
        cluster.drop(asked, f"tcp sport {link.getsockname()[1]}")
        assert link.recv(4096)
    closed = time.monotonic()
    for request in deletion("t"), creation("t"):
        with connect(other) as link:
            call(link, request)
    assert until(1, lambda: cluster.write("t", batch(b"k", b"x"), timeout=1))
    (
        time.sleep(max(0, closed + 1.05 - time.monotonic())),
        sh(f"{cluster.inside(asked)} nft flush ruleset"),
        time.sleep(6),
    )
    return (
        not cluster.read("t")
        and f"the new topic's acknowledged record is gone: {cli_at(cluster, other, 'topic describe t').stderr.strip()}"
    )


@case(ci=True)
def closed_socket_repeats_its_acknowledgement(cluster):
    """A fetch, a deletion of a group and one of a topic are sent together. Then what the client sends is lost for 10 s. It reads the
    first answer and gives up, and the topic is made anew. The broker's kernel repeats that answer before the client's repeats its close.
    Its round trip is 30 ms. The control has no deletion of a group."""
    pack, far = struct.pack, [15_000 * ((a == 0) != (b == 0)) for a in range(16) for b in range(16)]
    with mock.patch("struct.pack", lambda layout, *values: pack(layout, *(far if layout == "256i" else values))):
        cluster.wire(3, lambda a, b: 0)  # The rig puts clients next to all.
    cluster.grow(3), cluster.create("t"), cluster.create("quiet")
    asked = cluster.leader("quiet")
    other = asked % 3 + 1
    fetch = struct.pack(">iiiibi", -1, 700, 1, 1 << 20, 0, 1) + string("quiet") + struct.pack(">iiqi", 1, 0, 0, 1 << 20)
    with connect(asked) as link:
        (
            link.sendall(frame(1, 4, fetch) + frame(42, 0, struct.pack(">i", 1) + string("g")) * FAULT + deletion("t")),
            time.sleep(0.15),
        )
        cluster.drop(asked, f"tcp sport {link.getsockname()[1]}")
        assert link.recv(4096)
        answered = time.monotonic()
        time.sleep(2.5)
    make_anew_and_write(cluster, other)
    assert time.monotonic() < answered + 11.5, "too slow"
    time.sleep(max(0, answered + 11.5 - time.monotonic())), cluster.mend(), time.sleep(8)
    return (
        not cluster.read("t")
        and f"the new topic's acknowledged record is gone: {cli_at(cluster, other, 'topic describe t').stderr.strip()}"
    )


@case(ci=True)
def stale_proof_after_a_freeze(cluster):
    """A fetch, a deletion of a group and one of a topic are sent together. The broker freezes while it awaits the acknowledgement of
    the first answer. The client gives up, its close is lost, and the topic is made anew. The control has no deletion of a group."""
    cluster.segment(3), cluster.grow(3), cluster.create("t"), cluster.create("quiet")
    asked = cluster.leader("quiet")
    other = asked % 3 + 1
    fetch = struct.pack(">iiiibi", -1, 700, 1, 1 << 20, 0, 1) + string("quiet") + struct.pack(">iiqi", 1, 0, 0, 1 << 20)
    with connect(asked) as link:
        port = f"tcp sport {link.getsockname()[1]}"
        (
            link.sendall(frame(1, 4, fetch) + frame(42, 0, struct.pack(">i", 1) + string("g")) * FAULT + deletion("t")),
            time.sleep(0.1),
        )
        cluster.drop(asked, port), time.sleep(0.9)  # only to make the wait long enough to hit
        cluster.running[asked].send_signal(signal.SIGSTOP)
        cluster.mend(), time.sleep(1.5), cluster.drop(asked, port)
    time.sleep(4)
    assert until(15, lambda: cli_at(cluster, other, "topic delete t --yes").returncode == 0)
    assert until(
        15,
        lambda: any(
            cli_at(cluster, other, f"topic create t --partitions 1 {flag}").returncode == 0
            for flag in ("--replicas 2", "")
        ),
    )
    look_through(cluster, other)
    assert until(8, lambda: cluster.write("t", batch(b"k", b"x"), timeout=1))
    cluster.running[asked].send_signal(signal.SIGCONT)
    time.sleep(10), cluster.mend(), time.sleep(5)
    return (
        not cluster.read("t")
        and f"the new topic's acknowledged record is gone: {cli_at(cluster, other, 'topic describe t').stderr.strip()}"
    )
