"""Writes that await no answer."""

import struct
import time
from contextlib import suppress

from shoal_rig.codec import about, batch, blob, pack
from shoal_rig.shell import until
from support.commands import do
from support.logins import enter, locked, log_in
from support.placement import place
from support.requests import produce_body, produce_frame
from support.rig import FAULT, case, connect, frame, hundred_records
from support.stock_clients import fill_by_librdkafka


@case
def unawaited_behind_a_poll(cluster):
    """A client sends a long poll, a write that wants an answer and 50 with acks=0, and closes at once."""
    hundred_records(cluster)
    poll = struct.pack(">iiiib", -1, 600_000, 1, 1 << 20, 0) + about("t", struct.pack(">qi", 100, 1 << 20))
    records = batch(b"k", b"unawaited")
    blind = struct.pack(">hhi", -1, 0, 5000) + about("t", struct.pack(">i", len(records)) + records)
    ahead = frame(1, 4, poll) + frame(0, 3, produce_body("t", batch(b"k", b"awaited"))) if FAULT else b""
    with connect(cluster.leader("t")) as link:
        link.sendall(ahead + frame(0, 3, blind) * 50)

    def stored():
        return cluster.cli("consume t").stdout.count("unawaited")

    return not until(10, lambda: stored() == 50) and f"{stored()} of 50 are stored"


@case(ci=True)
def tls_alert_drops_unawaited_writes(cluster):
    """P4. One of a client's writes with acks=0 fails, while a quota holds back the rest. The control has no TLS."""
    locked(cluster, tls=FAULT), do(cluster, "quota set --for-client * --produce 10000"), time.sleep(1)
    before, sound = len(cluster.read("t")), produce_frame(batch(b"k", b"v" * 1000), 0)
    failing = frame(0, 3, struct.pack("hhi", -1, 0, 5000) + about("old", blob(batch(b"k", b"v"))))
    with log_in(enter(1, timeout=30), "good") as link:
        link.sendall(30 * sound + failing + 20 * sound), time.sleep(0.5), link.sendall(50 * sound)
        with suppress(OSError):
            link.recv(1)
    until(20, lambda: len(cluster.read("t")) - before == 100)
    return (count := len(cluster.read("t")) - before) < 100 and f"{count} of the 100 sound writes are stored"


@case
def held_back_unawaited_writes_are_dropped(cluster):
    """P4. A client with a quota sends 101 writes with acks=0. The first is for a topic that exists only in the control."""
    cluster.grow(1), cluster.create("t")
    FAULT or cluster.create("old")
    do(cluster, "quota set --for-client * --produce 10000")
    time.sleep(1)
    with connect(1) as link:
        first = frame(0, 3, pack("hhi", -1, 0, 5000) + about("old", blob(batch(b"k", b"v"))))
        link.sendall(first + 100 * produce_frame(batch(b"k", b"v" * 1000), 0))
        until(25, lambda: len(cluster.read("t")) == 100)
    return (count := len(cluster.read("t"))) < 100 and f"{count} of the 100 sound writes are stored"


@case
def client_that_does_not_read_is_reset(cluster):
    """A live client leaves a megabyte unread for 150 s."""
    fill_by_librdkafka(cluster, 1000)
    with connect(1) as link, link.makefile("rb") as answer:
        request = struct.pack(">iiiib", -1, 500, 900_000, 1 << 20, 0) + about("t", struct.pack(">qi", 0, 1 << 20))
        link.sendall(frame(1, 4, request))
        time.sleep(150 if FAULT else 1)
        try:
            size = struct.unpack(">i", answer.read(4))[0]
            return len(answer.read(size)) < size and "its answer was cut short"
        except ConnectionResetError:
            return "it was reset"


@case(ci=True)
def failed_unawaited_write_drops_those_behind_it(cluster):
    """P4. A client sends 101 writes with acks=0 at once. The first is for a topic that was deleted, and the others are sound."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), place(cluster, "old", [1, 2, 3])
    FAULT and do(cluster, "topic delete old --yes")
    time.sleep(2)
    with connect(1) as link:
        link.sendall(
            frame(0, 3, pack("hhi", -1, 0, 5000) + about("old", blob(batch(b"k", b"v"))))
            + 100 * produce_frame(batch(b"k", b"v"), 0)
        )
        time.sleep(3)
    return (count := len(cluster.read("t"))) < 100 and f"{count} of the 100 sound writes are stored"
