"""Floods of strangers, and of users without rights. Run these on a quiet machine."""

import multiprocessing
import select
import signal
import socket
import time

from shoal_rig.codec import unsigned
from shoal_rig.shell import sh
from support.logins import locked_three, login_at, write_small
from support.rig import FAULT, case, connect, frame, host


def flood(open_link, request, count, seconds):
    """Keeps `count` connections supplied with one request, and reads the answers, in a process of its own."""

    def run():
        end, links, poller = time.monotonic() + seconds, {}, select.epoll()
        data = memoryview(request * max(1, 16384 // len(request)))
        while time.monotonic() < end:
            for _ in range(min(count - len(links), 200)):
                try:
                    link = open_link()
                except (OSError, IndexError):
                    break
                link.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 32768), link.setblocking(False)
                links[link.fileno()] = [link, 0]
                poller.register(link, select.EPOLLIN | select.EPOLLOUT)
            for number, events in poller.poll(0.05):
                link, at = links[number]
                try:
                    if events & ~select.EPOLLOUT and not link.recv(1 << 20):
                        raise OSError
                    if events & select.EPOLLOUT:
                        links[number][1] = (at + link.send(data[at:])) % len(data)
                except BlockingIOError:
                    pass
                except OSError:
                    links.pop(number)[0].close()
            time.sleep(0.01)

    FAULT and multiprocessing.Process(target=run, daemon=True).start()


def longest_wait(cluster, leader, seconds, attack):
    """`good` writes again and again, and goes on to the next broker when it is refused."""
    links, times = {broker: login_at(broker, "good") for broker in cluster.running}, [time.monotonic()]
    attack()
    while time.monotonic() < times[0] + seconds:
        if write_small(links[leader]) == 0:
            times.append(time.monotonic())
        else:
            leader = leader % 3 + 1
        time.sleep(0.02)
    return max(b - a for a, b in zip(times, [*times[1:], time.monotonic()]))


@case(in_memory=True)
def nobody_freezes(cluster):
    """A user without rights pipelines ApiVersions on 4,000 connections, from four processes, for 30 s."""
    leader = locked_three(cluster)
    lots = [[login_at(leader, "nobody") for _ in range(1000)] for _ in range(4)]
    wait = longest_wait(cluster, leader, 30, lambda: [flood(links.pop, frame(18, 0, b""), 1000, 30) for links in lots])
    return wait > 2 and f"another user's write waited {wait:.1f} s"


@case(in_memory=True)
def stranger_stalls(cluster):
    """Someone without a password does the same."""
    leader = locked_three(cluster)

    def attack():
        return [flood(lambda: connect(leader), frame(18, 0, b""), 1000, 30) for _ in range(4)]

    wait = longest_wait(cluster, leader, 30, attack)
    return wait > 2 and f"a user's write waited {wait:.1f} s"


@case(in_memory=True)
def stranger_demotes(cluster):
    """Someone without a password sends the controller ApiVersions with 1,500 tagged fields, on 600 connections."""
    leader, target = locked_three(cluster), cluster.controller()
    request = frame(
        18, 3, b"\0\2a\2a" + unsigned(1500) + b"".join(unsigned(128 + n * 37 % 1500) + b"\0" for n in range(1500))
    )
    longest_wait(cluster, leader, 20, lambda: flood(lambda: connect(target), request, 600, 20))
    events = cluster.events()
    return (
        " demoted" in events or events.count("became controller") > 1
    ) and "a healthy broker was demoted, or replaced as the controller"


@case(in_memory=True)
def peer_flood_replaces_controller(cluster):
    """The controller, alone in its rack, stalls for 700 ms while a stranger fills its peer port's queue of connections."""
    sh("sysctl -qw net.core.somaxconn=16")
    cluster.grow(3)
    cluster.create("t")
    time.sleep(3)
    target, before = cluster.controller(), cluster.events()
    cluster.running[target].send_signal(signal.SIGSTOP)
    calls = [socket.socket() for _ in range(40 * FAULT)]
    for link in calls:
        link.setblocking(False), link.connect_ex((host(target), 9093))
    cluster.pause(target, 700)
    time.sleep(3)
    events = cluster.events()
    is_worse = any(events.count(it) > before.count(it) for it in ("became controller", " fenced", " dead"))
    return is_worse and f"it was taken for dead: {events[len(before) :].strip()}"
