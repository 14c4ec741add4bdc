"""Transactions by hand, in both flows, whose requests come late or come again, as they can after a time-out."""

import itertools
import random
import socket
import time
from argparse import Namespace
from collections import Counter, deque
from collections.abc import Callable
from contextlib import suppress
from typing import NamedTuple

import wire
from record import TRANSACTION_TIMEOUT, Recorder
from shoal_rig import client
from shoal_rig.codec import (
    NO_ANSWER,
    TRANSACTIONAL,
    Reply,
    about,
    batch_of,
    blob,
    compact_string,
    frame,
    pack,
    string,
    unsigned,
)
from transactions import LAST_TRANSACTION, Entry, draw_entries, place, value_of

# The errors after which a client asks again: no leader or coordinator there, too few replicas, and CONCURRENT_TRANSACTIONS.
RETRIABLE = {3, 5, 6, 7, 13, 14, 15, 16, 19, 20, 51, 56}


class Request(NamedTuple):
    log: str | None  # for whose leader it is, if not for the coordinator
    frame: bytes
    error: Callable[[Reply], int]


class Refused(Exception):
    pass


class Replayer:
    def __init__(self, run: Namespace, name: str, is_new_flow: bool) -> None:
        self.run, self.name, self.is_new_flow = run, name, is_new_flow
        self.recorder = Recorder(run.out, name)
        self.links: dict[str | None, socket.socket] = {}
        self.past: deque[Request] = deque(maxlen=12)
        self.sequences: Counter[str] = Counter()
        self.producer = (-1, -1)

    def host_of(self, log: str | None) -> str:
        asked = random.choice(self.run.hosts)
        if log:
            broker = wire.view(wire.metadata(asked, patience=1))["partitions"].get(log, [-1])[0]
        else:
            reply = wire.call(asked, 10, 1, string(self.name) + pack("b", 1), patience=1)
            _, _, broker = reply.take("ih"), reply.string(), reply.take("i")
        if broker < 0:
            raise ConnectionRefusedError
        return self.run.hosts[broker]

    def deliver(self, request: Request) -> Reply:
        """Repeats it until the answer is definite, and returns what follows the error."""
        while time.time() < self.run.end:
            with suppress(*NO_ANSWER):
                if request.log not in self.links:
                    self.links[request.log] = client.connect(self.host_of(request.log), 3)
                reply = client.call(self.links[request.log], request.frame)
                if not (error := request.error(reply)):
                    return reply
                if error not in RETRIABLE:
                    raise Refused(error)
            if link := self.links.pop(request.log, None):
                link.close()
            time.sleep(0.1)
        raise Refused("the run ended")

    def replay(self, request: Request) -> None:
        """Once, and on a connection of its own."""
        with suppress(*NO_ANSWER), client.connect(self.host_of(request.log), 3) as connection:
            error = request.error(client.call(connection, request.frame))
            self.recorder.note("replay", client=self.name, log=request.log, error=error)

    def start_over(self) -> None:
        body = string(self.name) + pack("i", TRANSACTION_TIMEOUT * 1000)
        self.producer = self.deliver(Request(None, frame(22, 0, body), lambda reply: reply.take("4xh"))).take("qh")
        self.sequences.clear()

    def add_partition(self, log: str) -> Request:
        body = string(self.name) + pack("qh", *self.producer) + about(place(log)[0], b"", place(log)[1])
        return Request(None, frame(24, 0, body), lambda reply: (reply.take("i"), reply.partition("h"))[1])

    def produce(self, entry: Entry, name: str) -> Request:
        (log, key), (topic, partition) = entry, place(entry[0])
        pair = key.encode() if key else None, value_of(name)
        records = batch_of([pair], producer=(*self.producer, self.sequences[log]), attributes=TRANSACTIONAL)
        if not self.is_new_flow:
            body = string(self.name) + pack("hi", -1, 2500) + about(topic, blob(records), partition)
            return Request(log, frame(0, 3, body), lambda reply: reply.partition("h"))
        data = (
            b"\2" + compact_string(topic) + pack("bi", 2, partition) + unsigned(len(records) + 1) + records + bytes(3)
        )
        body = b"\0" + compact_string(self.name) + pack("hi", -1, 2500) + data
        return Request(log, frame(0, 12, body), lambda reply: reply.take(f"{len(topic) + 8}xh"))

    def end(self, commit: bool) -> Request:
        fields = pack("qh?", *self.producer, commit)
        if self.is_new_flow:
            return Request(
                None, frame(26, 5, b"\0" + compact_string(self.name) + fields + b"\0"), lambda reply: reply.take("5xh")
            )
        return Request(None, frame(26, 0, string(self.name) + fields), lambda reply: reply.take("4xh"))

    def write(self, name: str, entries: list[Entry], will_abort: bool) -> Request | None:
        """Returns the write, if any, that the application gave up before it had arrived.

        The old flow cannot tell one transaction from the next, so there only writes that were stored come again inside one."""
        for index, entry in enumerate(entries):
            if not self.is_new_flow:
                self.deliver(self.add_partition(entry[0]))
            request = self.produce(entry, f"{name}/{index}")
            if will_abort and index > 0 and random.random() < 0.5:
                return request
            self.deliver(request)
            self.sequences[entry[0]] += 1
            self.past.append(request)
            self.replay(random.choice(self.past))
        return None

    def transact(self, name: str) -> None:
        entries, plan = draw_entries(self.name), random.choice(["commit", "commit", "abort"])
        self.recorder.note("transaction", name=name, entries=entries, plan=plan)
        sent, outcome, error = time.time(), "aborted", None
        try:
            late = self.write(name, entries, plan == "abort")
            sent, outcome = time.time(), "unknown"
            reply = self.deliver(end := self.end(plan == "commit"))
            outcome = "committed" if plan == "commit" else "aborted"
        except Refused as refusal:
            error = str(refusal)
            raise
        finally:
            self.recorder.note("transaction end", name=name, sent=sent, outcome=outcome, error=error)
        if self.is_new_flow:
            self.producer = reply.take("qh")
            self.sequences.clear()
            self.past += filter(None, [late, end])
            if late:
                self.replay(late)
        elif late:
            self.replay(late)
            self.start_over()  # as a client does after a write whose fate it does not know

    def work(self) -> None:
        names = (f"{self.name}:{number}" for number in itertools.count())
        while time.time() < self.run.end - LAST_TRANSACTION:
            try:
                self.start_over()
                while time.time() < self.run.end - LAST_TRANSACTION:
                    self.transact(next(names))
                    time.sleep(random.choice([0, 0.4]))
            except Refused:
                time.sleep(0.5)
        self.recorder.note("finished", client=self.name, unanswered=0)
