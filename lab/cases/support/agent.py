"""`shoal agent` on the router of a segment, which stands for a machine of clients, with a container behind it."""

import os
import socket
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from shoal_rig.shell import sh, until
from support.rig import LIBC, Cluster, host

CLONE_NEWNET = 0x40000000
TCP_ESTABLISHED = 1


def machines(cluster: Cluster, size: int) -> None:
    """The agent must see no namespace but the case's own, so the names of this machine's are hidden."""
    assert os.getpid() == 1, "a case has a process space of its own"
    sh("mkdir -p /run/netns && mount -t tmpfs names /run/netns")
    cluster.segment(size)


def add_container(name: str, number: int) -> None:
    """Its packets are routed by the clients' machine, as a pod's are."""
    sh(f"ip netns add {name} && ip link add {name} up type veth peer name eth0 netns {name}")
    sh(f"ip addr add 10.8.{number}.1/24 dev {name} && echo 1 > /proc/sys/net/ipv4/ip_forward")
    for words in "link set lo up", "link set eth0 up", f"addr add 10.8.{number}.2/24 dev eth0":
        sh(f"ip -n {name} {words}")
    sh(f"ip -n {name} route add default via 10.8.{number}.1")


@contextmanager
def in_container(name: str) -> Iterator[None]:
    with open("/proc/thread-self/ns/net") as home, open(f"/run/netns/{name}") as there:
        assert LIBC.setns(there.fileno(), CLONE_NEWNET) == 0
        try:
            yield
        finally:
            assert LIBC.setns(home.fileno(), CLONE_NEWNET) == 0


class Agent:
    def __init__(self, cluster: Cluster, *flags: str, name: str = "agent", before: Sequence[str] = ()) -> None:
        self.log = cluster.folder / f"{name}.log"
        watch = [] if "--watch" in flags else ["--watch", f"{host(1)}:9094"]
        with open(self.log, "w") as log:
            self.process = subprocess.Popen([*before, cluster.shoal, "agent", *watch, *flags], stderr=log)

    def says(self, words: str, within_s: float = 15) -> bool:
        return bool(until(within_s, lambda: words in self.log.read_text()))


def watching(cluster: Cluster, *flags: str) -> Agent:
    """An agent that is given only the first broker, once it has found the others."""
    agent = Agent(cluster, *flags)
    assert agent.says("watching the cluster"), agent.log.read_text()

    def count() -> int:
        return subprocess.getoutput("ss -Htn state established dport = :9094").count(":9094")

    assert until(15, lambda: count() >= 3), agent.log.read_text()
    return agent


def dial(address: str, port: int = 9092) -> socket.socket:
    return socket.create_connection((address, port), 3)


def is_open(link: socket.socket) -> bool:
    """By what this end's kernel believes. It sends nothing."""
    return link.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == TCP_ESTABLISHED


def is_refused(address: str, port: int = 9092) -> bool:
    try:
        socket.create_connection((address, port), 0.3).close()
    except OSError as error:
        return isinstance(error, ConnectionRefusedError)
    return False


def fall_silent(cluster: Cluster, broker: int) -> None:
    """The broker's machine loses power. Its neighbours' caches are pinned, or their kernels would report it unreachable."""
    sh(f"ip neigh replace {host(broker)} dev br0 lladdr 02:00:00:00:00:0{broker} nud permanent")
    sh(f"ip link set v{broker} down")
    cluster.end(broker)


def come_back(cluster: Cluster, broker: int) -> None:
    sh(f"ip link set v{broker} up")
    cluster.start(broker)
