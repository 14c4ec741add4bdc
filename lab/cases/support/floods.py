"""Hostile clients."""

import base64
import multiprocessing
import select
import socket
import struct
import threading
import time
from contextlib import suppress

from shoal_rig.client import call
from shoal_rig.codec import NO_ANSWER, string
from support.commands import PASSWORD
from support.logins import dial, enter, log_in
from support.requests import VERSIONS
from support.rig import frame


def dead(cluster):
    return [broker for broker, process in cluster.running.items() if process.poll() is not None]


def apart(seconds, work, processes=1):
    """Does the work again and again, in other processes."""

    def run(end=time.monotonic() + seconds):
        while time.monotonic() < end:
            with suppress(*NO_ANSWER):
                work()

    for _ in range(processes):
        multiprocessing.Process(target=run, daemon=True).start()


def flood(open_link, request, count, seconds):
    """Keeps `count` connections supplied with one request, and reads the answers, in a process of its own."""
    links, poller, data = {}, select.epoll(), memoryview(request * max(1, 16384 // len(request)))

    def turn():
        with suppress(OSError, IndexError):
            for _ in range(min(count - len(links), 200)):
                link = open_link()
                link.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 32768), link.setblocking(False)
                links[link.fileno()] = [link, 0]
                poller.register(link, select.EPOLLIN | select.EPOLLOUT)
        for number, events in poller.poll(0.05, count):
            link, at = links[number]
            try:
                if events & ~select.EPOLLOUT and not link.recv(1 << 20):
                    raise OSError
                if events & select.EPOLLOUT:
                    links[number][1] = (at + link.send(data[at:])) % len(data)
            except BlockingIOError:
                pass
            except OSError:
                with suppress(OSError):
                    poller.unregister(link)
                links.pop(number)[0].close()
        time.sleep(0.002)

    apart(seconds, turn)


def failures(tries, attempt, spacing=0.5):
    """How many of these attempts, each on a thread of its own, fail or give something falsy."""
    good = []

    def run(number):
        with suppress(*NO_ANSWER):
            attempt(number) and good.append(number)

    threads = [threading.Thread(target=run, args=[number]) for number in range(tries)]
    for thread in threads:
        thread.start(), time.sleep(spacing)
    [thread.join() for thread in threads]
    return tries - len(good)


def http_request(path, user=None):
    words = f"Authorization: Basic {base64.b64encode(f'{user}:{PASSWORD}'.encode()).decode()}\r\n" if user else ""
    return f"GET {path} HTTP/1.1\r\nHost: shoal\r\n{words}\r\n".encode()


def is_served(request, seconds=4):
    began = time.monotonic()
    with dial(1, 9094, seconds, "127.0.0.2") as link:
        link.sendall(request)
        return link.recv(12).endswith(b"200") and time.monotonic() < began + seconds


def burst(broker, count, version):
    """`nobody` asks for 500,000 offsets on each connection. One request ends first, and then all the others together."""
    request = frame(
        9, version, string("g") + struct.pack(">i", 1) + string("t") + struct.pack(">i", 500_000) + bytes(2_000_000)
    )
    links = [log_in(enter(broker, timeout=30), "nobody") for _ in range(count)]
    for piece, some in ((request[:-1], links), (request[-1:], links[:1]), (request[-1:], links[1:])):
        for link in some:
            with suppress(OSError):
                link.sendall(piece)
        time.sleep(0.04)
    return links


def longest_silence(link, seconds):
    times = [time.monotonic()]
    while time.monotonic() < times[0] + seconds:
        call(link, VERSIONS), time.sleep(0.02), times.append(time.monotonic())
    return max(b - a for a, b in zip(times, times[1:]))


def http_get(path, seconds=60, user=None, source="127.0.0.1", scheme="Basic"):
    login = f"Authorization: {scheme} {base64.b64encode(f'{user}:{PASSWORD}'.encode()).decode()}\r\n" if user else ""
    with dial(1, 9094, seconds, source) as link:
        link.sendall(f"GET {path} HTTP/1.0\r\n{login}\r\n".encode())
        return link.makefile("rb").read().decode()
