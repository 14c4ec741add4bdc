"""Hosts in network namespaces, and faults between them. Nothing is refused: packets vanish or come late, as on a real wire."""

import fcntl
import itertools
import os
import queue
import socket
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

from shoal_rig.shell import HERE, pinned, run, sleep_until

TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001


def ip(lines: Iterable[str], host: str | None = None) -> None:
    """Runs these commands of `ip` here, or on that host."""
    run("ip", *(["-n", host] if host else []), "-batch", "-", text="\n".join(lines) + "\n")


def on_host(name: str, cores: Iterable[int], command: Iterable[object]) -> list[str]:
    return ["nsenter", f"--net=/run/netns/{name}", *pinned(cores, command)]


def tunnel(name: str) -> int:
    """Makes a device here, and returns the descriptor from which its packets are read."""
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), TUN_WITHOUT_HEADER))
    return device


@contextmanager
def routing_rules(rules: Sequence[str]) -> Iterator[None]:
    ip(f"rule add {rule}" for rule in rules)
    yield
    ip(f"rule del {rule}" for rule in rules)


class Router:
    """This process's namespace, which must be a private one, with a wire to each host."""

    def __init__(self, address: str) -> None:
        self.address, self.tables = address, itertools.count(1000)

    def start(self) -> None:
        os.makedirs("/run/netns", exist_ok=True)
        run("mount", "-t", "tmpfs", "netns", "/run/netns")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")

    def add_host(self, name: str, address: str) -> None:
        wire = [f"netns add {name}", f"link add {name} type veth peer name eth0 netns {name}"]
        ip(
            [
                *wire,
                f"addr add {self.address}/32 dev {name}",
                f"link set {name} up",
                f"route add {address}/32 dev {name}",
            ]
        )
        route = f"route add default via {self.address} dev eth0 onlink"
        ip(["link set lo up", f"addr add {address}/32 dev eth0", "link set eth0 up", route], name)

    @contextmanager
    def dropping(self, senders: Iterable[str], receivers: Iterable[str]) -> Iterator[None]:
        table = next(self.tables)
        ip(f"route add blackhole {receiver} table {table}" for receiver in receivers)
        with routing_rules([f"from {sender} lookup {table} priority {table}" for sender in senders]):
            yield

    @contextmanager
    def cutting_off(self, hosts: Iterable[str]) -> Iterator[None]:
        """All at one moment. A packet costs two look-ups, where `dropping` has it pass a rule for each sender."""
        table, addresses = f"table ip cut{next(self.tables)}", ", ".join(hosts)
        rules = f"ip saddr {{ {addresses} }} drop; ip daddr {{ {addresses} }} drop;"
        run("nft", f"{table} {{ chain forward {{ type filter hook forward priority 0; {rules} }}; }}")
        yield
        run("nft", f"delete {table}")


class Switch:
    """Passes packets between tunnels, with a delay for each pair, since not every kernel has netem.

    A host's port is the last four bits of its address."""

    PORTS = 16

    def __init__(self, folder: Path) -> None:
        self.program, self.delays = folder / "switch", folder / "delays"
        self.delays.write_bytes(bytes(4 * self.PORTS**2))
        run("cc", "-O2", "-w", "-o", self.program, HERE / "switch.c")

    def start(self, tunnels: Sequence[int], prefix: Sequence[str] = ()) -> None:
        """The tunnels are in the order of their ports, with -1 where there is no host."""
        command = [*prefix, str(self.program), str(self.delays), *map(str, tunnels)]
        subprocess.Popen(command, pass_fds=[it for it in tunnels if it >= 0])

    def set_round_trips(self, ms_between_ports: Callable[[int, int], float]) -> None:
        one_way_us = [int(ms_between_ports(a, b) * 500) for a in range(self.PORTS) for b in range(self.PORTS)]
        with open(self.delays, "r+b") as delays:
            delays.write(struct.pack(f"{len(one_way_us)}i", *one_way_us))


class Uplink:
    """The faults that a host does to its own packets. They need no router, and so work on real machines too."""

    VOID, SLOW = 71, 72  # routing tables
    RELEASED = 1  # the mark of a packet that has served its delay

    def __init__(self, address: str) -> None:
        self.void, self.slow = tunnel("void"), tunnel("slow")
        for name, table in ("void", self.VOID), ("slow", self.SLOW):
            ip([f"link set {name} up txqueuelen 10000", f"route add default dev {name} src {address} table {table}"])
        self.delay, self.serial = 0.0, itertools.count()
        self.held: queue.SimpleQueue[tuple[float, bytes]] = queue.SimpleQueue()
        self.overrun = {"seconds": 0.0, "packets": 0}  # the most by which a packet left late, and of how many
        # Delivery to this host is the kernel's first rule. Ours must come before it.
        ip(["rule add priority 30000 lookup local"])
        subprocess.run("ip rule del priority 0".split(), capture_output=True)
        for work in (self.hold, self.release):
            threading.Thread(target=work, daemon=True).start()

    def hold(self) -> None:
        while packet := os.read(self.slow, 65536):
            if packet[0] >> 4 == 4:
                self.held.put((time.time() + self.delay, packet))

    def release(self) -> None:
        raw = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
        raw.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, self.RELEASED)
        while True:
            due, packet = self.held.get()
            sleep_until(due)
            late = max(self.overrun["seconds"], time.time() - due)
            self.overrun.update(seconds=late, packets=self.overrun["packets"] + 1)
            raw.sendto(packet, (socket.inet_ntoa(packet[16:20]), 0))

    def rules(self, rank: int, rules: Iterable[str]) -> AbstractContextManager[None]:
        return routing_rules([f"priority {rank + next(self.serial) % 10_000} {rule}" for rule in rules])

    def dropping(self, senders: Iterable[str] = (), receivers: Iterable[str] = ()) -> AbstractContextManager[None]:
        inwards = [f"from {sender} blackhole" for sender in senders]
        return self.rules(1, inwards + [f"to {receiver} iif lo lookup {self.VOID}" for receiver in receivers])

    def delaying(self, receivers: Iterable[str], seconds: float) -> AbstractContextManager[None]:
        self.delay, self.overrun = seconds, {"seconds": 0.0, "packets": 0}
        return self.rules(10_001, [f"to {it} iif lo fwmark 0/{self.RELEASED} lookup {self.SLOW}" for it in receivers])
