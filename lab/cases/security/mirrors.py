"""Users who act in a mirror's term."""

import json
import os
import re
import time

from confluent_kafka import Producer
from shoal_rig.client import call
from shoal_rig.codec import about, compact_string, pack, unsigned
from shoal_rig.shell import until
from support.by_hand import configure, listed, place_as_admin, tagged, text, user
from support.commands import PASSWORD, addresses, command_at, do, put_lines, said
from support.logins import as_admin, lock, login_at
from support.rig import FAULT, case, frame
from support.standbys import mirror, site
from support.transactions import begin


def envelope(link, **question):
    """One of the questions that the `shoal` command asks. Gives the error code, and the answer."""
    reply = call(link, frame(58, 0, b"\0" + compact_string(json.dumps(question)) + b"\0\5\x7f\0\0\1\0"))
    reply.take("b")
    told, error = text(reply), reply.take("h")
    return error, told.decode() if error else json.loads(told)


def megabytes(process, what="VmRSS"):
    return int(re.search(rf"{what}:\s+(\d+)", open(f"/proc/{process.pid}/status").read())[1]) >> 10


def locked_standby(cluster):
    """Gives a second cluster of one broker. The first has ten records in t."""
    lock(cluster), cluster.grow(1), cluster.create("t"), put_lines(cluster, "t", range(10))
    os.environ.update(SHOAL_SASL="true", SHOAL_ADMIN_PASSWORD=PASSWORD)
    return site(cluster, 7)


@case(ci=True)
def user_of_one_group_stops_the_mirror(cluster):
    """At a standby, a user who may only configure one group does so in the mirror's term. In the control it names no term."""
    standby = locked_standby(cluster)
    user(cluster, "eve", "alter-configs --group mine"), user(cluster, "left", "read --topic t")
    mirror(addresses(cluster), standby)
    assert until(30, lambda: len(standby.read("t")) == 10 and "left" in do(standby, "acl list")), "nothing is copied"
    stamp = bytes(16) + unsigned(1) + unsigned(2**64 - 1) if FAULT else b""
    configure(login_at(7, "eve"), {"mine": {"share.delivery.count.limit": "3"}}, stamp)
    do(cluster, "acl remove left read --topic t")
    if until(40, lambda: time.sleep(1) or "left" not in do(standby, "acl list")):
        return None
    (cut,) = [it["cut"]["unix_ms"] for it in envelope(login_at(7, "admin"), ask="copies")[1]["topics"].values()]
    read = len(command_at(standby, 7, "consume t", SHOAL_USER="left").stdout.splitlines())
    return f"the last cut is {time.time() - cut / 1000:.0f} s old, and a user whose right the source has taken back reads {read} records"


@case
def user_empties_a_stage_and_leaves_no_audit_line(cluster):
    """While no cut is taken, a user with Delete on t deletes its staged records in the mirror's term. In the control it names no term."""
    (
        lock(cluster),
        cluster.grow(3),
        cluster.create("t"),
        place_as_admin(cluster, "u", 3),
        user(cluster, "eve", "delete --topic t"),
    )
    os.environ.update(SHOAL_SASL="true", SHOAL_ADMIN_PASSWORD=PASSWORD)
    standby, writer = site(cluster, 7), Producer({**as_admin(cluster), "transactional.id": "x"})
    writer.init_transactions(20), put_lines(cluster, "t", ["first"]), mirror(addresses(cluster), standby)
    assert until(30, lambda: standby.read("t") and "eve" in do(standby, "acl list")), "nothing is copied"
    time.sleep(3), cluster.stop(3), time.sleep(3)
    for value in "abc":
        begin(writer, value, "t"), writer.commit_transaction(20)
    link = login_at(7, "eve")

    def offset(which):
        return call(link, frame(2, 1, pack("i", -1) + about("t~stage", pack("q", which)))).partition("hqq")[2]

    assert until(30, lambda: offset(-1) == 7), "the records are not staged"
    before, named = offset(-2), listed([compact_string("t~stage") + listed([pack("iqb", 0, -1, 0)]) + b"\0"])
    call(link, frame(21, 2, b"\0" + named + pack("i", 5000) + tagged(unsigned(1) + b"\0" if FAULT else b"")))
    time.sleep(2)
    deleted, is_logged = offset(-2) - before, 'audit: "User:eve"' in (standby.folder / "7.log").read_text()
    cluster.start(3)
    if until(40, lambda: len(standby.read("t")) == 4):
        return None
    told = said(standby.cli(f"mirror status --from {addresses(cluster)}"))
    return f"{deleted} staged offsets are deleted, {'with an' if is_logged else 'with no'} audit line; the mirror says: {told}"


@case(ci=True)
def one_note_of_flaws_takes_gigabytes(cluster):
    """A user with Alter on the cluster notes 3,600 flaws of one copy, in a request of 850 KB. In the control it notes 36."""
    standby = locked_standby(cluster)
    running = mirror(addresses(cluster), standby)
    assert until(30, lambda: len(standby.read("t")) == 10), "nothing is copied"
    running.kill(), (link := login_at(7, "admin"))
    (copy,) = envelope(link, ask="copies")[1]["topics"]
    facts = [{"Flaw": {"topic": copy, "index": n, "words": "w" * 150}} for n in range(3600 if FAULT else 36)]
    began = time.monotonic()
    envelope(link, ask="copying", change={"InTerm": [1, {"Note": {"serial": 10**6, "facts": facts}}]})
    took, peak = time.monotonic() - began, megabytes(standby.running[7], "VmHWM")
    return peak > 2048 and f"the request took {took:.1f} s, and the broker grew to {peak} MiB"
