"""With --locked: users whose rights and passwords keep changing, and who go on trying them at every broker."""

import itertools
import os
import random
import struct
from contextlib import suppress
from pathlib import Path

from support.rig import connect, frame
from shoal_rig.client import call
from shoal_rig.codec import NO_ANSWER, batch, string
from shoal_rig.codec import listing
from talk import PASSWORD, login, note, now

DENIED = (29, 31)  # on a topic, and on the cluster
RIGHTS = {"guest right": "guest read,write --topic plain", "deputy right": "deputy alter --cluster"}
PARTS = [("plain", partition) for partition in range(4)]
numbers, standing = itertools.count(), {}


def rovers_password(number):
    return f"{PASSWORD}-{number}"


def newest_password():
    """The file whose size is the number of the last password that `rover` may have been given."""
    return Path(os.environ["STORM_HISTORY"] + ".password")


def enter(broker, user):
    """These users' passwords never change, so a broker that calls one wrong has given a wrong answer."""
    start = now()
    try:
        return login(connect(broker, timeout=25), user)
    except PermissionError:
        note("turned away", start, user=user, by=broker)
        raise


def guest_writes(broker):
    start, names = now(), {part: f"probe/guest{next(numbers)}" for part in PARTS}
    note("send", start, keys=dict.fromkeys(names.values(), "probe"))
    records = lambda part: struct.pack(">i", len(data := batch(b"probe", names[part].encode()))) + data
    with enter(broker, "guest") as link:
        reply = call(link, frame(0, 3, struct.pack(">hhi", -1, -1, 5000) + listing(PARTS, records)))
    answers = {part: reply.take("hqq")[:2] for part in reply.partitions()}
    for part, (error, offset) in answers.items():
        error or note("ack", start, name=names[part], topic=part[0], partition=part[1], offset=offset, by=broker)
    for error in {error for error, _ in answers.values()} & {0, *DENIED}:
        note("access", start, key="guest right", value=True, by=broker, allowed=not error, how="a write")


def guest_waits(broker, ends):
    """The fetch wants more bytes than will come. What counts is the moment at which it is answered."""
    tails = listing(PARTS, lambda part: struct.pack(">qi", max(0, ends.get(part, 0) - 5), 1 << 22))
    with enter(broker, "guest") as link:
        reply = call(link, frame(1, 4, struct.pack(">iiiib", -1, 9000, 1 << 22, 1 << 24, 0) + tails))
    if b"probe/" in reply.data:
        note("access", key="guest right", value=True, by=broker, allowed=True, how="a waiting fetch")


def deputy_grants(broker):
    """A change of rights, which the controller decides. So no broker has the excuse of not having heard."""
    start, rule = now(), b"\2" + string("none") + b"\3" + string("User:nobody") + string("*") + b"\3\3"
    with enter(broker, "deputy") as link:
        unique = rule.replace(b"none", b"%04x" % (next(numbers) % 65536))
        error = call(link, frame(30, 1, struct.pack(">i", 1) + unique)).take("iih")[2]
    if error in (0, *DENIED):
        note("access", start, key="deputy right", value=True, by=broker, allowed=not error, how="a grant")


def rover_logs_in(broker):
    """With its last two passwords, and on the connections that it has from earlier ones."""
    newest = newest_password().stat().st_size
    for number in range(max(1, newest - 1), newest + 1):
        start, link = now(), None
        with suppress(PermissionError):
            link = login(connect(broker), "rover", rovers_password(number))
        note("access", start, key="rover password", value=number, by=broker, allowed=bool(link), how="a login")
        link and standing.setdefault((broker, number), link)
    for number in range(max(1, newest - 2), newest + 1):
        if link := standing.pop((broker, number), None):
            start = now()
            with suppress(*NO_ANSWER):
                call(link, frame(3, 1, struct.pack(">i", 0)))
                note("access", start, key="rover password", value=number, by=broker, allowed=True, how="a standing connection")
                standing[broker, number] = link


def stranger_tries(broker):
    """It asks for the metadata without a login, or guesses a password."""
    start, allowed = now(), False
    with connect(broker) as link, suppress(*NO_ANSWER):
        allowed = bool(call(link, frame(3, 1, struct.pack(">i", -1))) if random.random() < 0.5 else login(link, "admin", "a guess"))
    note("access", start, key="stranger", value=True, by=broker, allowed=allowed, how="a stranger's request")


def probes(ends):
    return [guest_writes, lambda broker: guest_waits(broker, ends), deputy_grants, rover_logs_in, stranger_tries]


class Keeper:
    """The operator's acts on users and rights. Each stays for a while, so that it can be put to the test."""

    def __init__(self, operator):
        self.operator, self.due, self.granted = operator, {}, dict.fromkeys(RIGHTS, False)
        newest_password().touch()
        for words in [*(f"user set {user}" for user in ("app", "guest", "deputy")), "acl allow app all --topic *", "acl allow app all --group *"]:
            operator.shoal(1, words, feed=PASSWORD)

    def grant(self, key, value):
        self.granted[key], words = value, f"acl {'allow' if value else 'remove'} {RIGHTS[key]}"
        self.operator.act("right", key, value, lambda: self.operator.shoal(self.operator.broker, words))

    def change(self):
        operator, key = self.operator, self.operator.dice.choice([*RIGHTS, "rover password"])
        if now() < self.due.get(key, 0):
            return
        if key in RIGHTS:
            self.grant(key, not self.granted[key])
        else:
            os.truncate(newest_password(), value := newest_password().stat().st_size + 1)
            operator.act("password", key, value, lambda: operator.shoal(operator.broker, "user set rover", feed=rovers_password(value)))
        self.due[key] = now() + operator.dice.choice([3, 10, 20])
