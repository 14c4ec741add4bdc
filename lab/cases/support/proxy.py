"""A proxy before each broker that reads requests, so that a case can hold or lose exactly one of them."""

import queue
import socket
import struct
import time
from contextlib import suppress
from threading import Event, Thread

from shoal_rig.codec import blob
from support.rig import host

DOOR = 9192
LOSE_REQUEST, LOSE_ANSWER = "lose the request", "lose the answer"


def spawn(work, *words):
    Thread(target=work, args=words, daemon=True).start()


def whole(stream):
    return stream.read(struct.unpack(">i", stream.read(4))[0])


class Proxy:
    """Starts three brokers behind it.

    `faults[client id]` is called with the broker, the API and the client's socket before each request goes on. It may wait,
    and may return LOSE_REQUEST or LOSE_ANSWER, which also close the connection. `before_loss[client id]` runs before that close.
    """

    def __init__(self, cluster):
        self.faults, self.before_loss = {}, {}
        for broker in 1, 2, 3:
            cluster.flags[broker] = f"--advertise {host(broker)}:{DOOR}"
            spawn(self.listen, broker)
        cluster.grow(3)

    def listen(self, broker):
        door = socket.create_server((host(broker), DOOR))
        while True:
            spawn(self.serve, door.accept()[0], broker)

    def serve(self, client, broker):
        doomed = {}

        def close():
            with suppress(OSError):
                client.shutdown(socket.SHUT_RDWR)

        def pass_answers(stream):
            with suppress(OSError, struct.error, ValueError):
                while answer := whole(stream):
                    if answer[:4] in doomed:
                        doomed[answer[:4]](), close()
                    with suppress(OSError):
                        client.sendall(blob(answer))
            close()

        with suppress(OSError, struct.error), socket.create_connection((host(broker), 9092)) as server:
            spawn(pass_answers, server.makefile("rb"))
            stream = client.makefile("rb")
            while request := whole(stream):
                api, size = struct.unpack_from(">h6xh", request)
                name = request[10 : 10 + max(size, 0)].decode()
                fault = self.faults.get(name, lambda *_: None)(broker, api, client)
                if fault == LOSE_REQUEST:
                    break
                if fault == LOSE_ANSWER:
                    doomed[request[4:8]] = self.before_loss.get(name, lambda: time.sleep(0.3))
                server.sendall(blob(request))
            time.sleep(0.3)
        close()


def once(api, broker, deed):
    """A fault that strikes the first such request."""
    left = [deed]
    return lambda at, its, _: left.pop()() if (its, at) == (api, broker) and left else None


class Hold:
    """A fault that, once it is on, keeps back all that comes over the connections known by then. They stay open towards the broker."""

    def __init__(self, only_at=None):
        self.known, self.is_on, self.turns, self.only_at = set(), False, queue.Queue(), only_at

    def __call__(self, broker, api, link):
        if not self.is_on:
            self.known.add(link)
        elif link in self.known and self.only_at in (None, broker):
            self.turns.put(turn := Event())
            turn.wait()

    def let_one_through(self):
        self.turns.get(timeout=10).set()

    def end(self):
        self.is_on = False
        while not self.turns.empty():
            self.let_one_through()
