"""A cluster whose brokers are some milliseconds apart. Clients stay next to all of them."""

import fcntl
import os
import struct
import subprocess
from itertools import permutations
from pathlib import Path

import systems
from cluster import Cluster, ip, on_host, run

TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
# The switch tells hosts by the last four bits of their addresses.
PORTS = 16


class Zones(Cluster):
    """Packets between brokers go through the switch of `lab/cases/wire.c`, since not every kernel has netem."""

    def build(self) -> None:
        super().build()
        assert len(self.brokers) < PORTS
        tunnels = [os.open("/dev/net/tun", os.O_RDWR) for _ in self.brokers]
        for broker, tunnel in zip(self.brokers, tunnels):
            fcntl.ioctl(tunnel, TUNSETIFF, struct.pack("16sH", b"zones", TUN_WITHOUT_HEADER))
            ip([f"link set zones netns {broker.name}"])
            routes = [f"route add {it.host}/32 dev zones src {broker.host}" for it in self.brokers if it is not broker]
            ip(["link set zones mtu 60000 txqueuelen 10000 up", *routes], "-n", broker.name)
        self.delays: Path = self.folder / "delays"
        self.delays.write_bytes(bytes(4 * PORTS * PORTS))
        run("cc", "-O2", "-w", "-o", self.folder / "wire", systems.HERE.parent / "cases/wire.c")
        switch = [self.folder / "wire", self.delays, "-1", *map(str, tunnels)]
        subprocess.Popen(on_host("clients", self.load_cores, switch), pass_fds=tunnels)

    def set_round_trips(self, ms: float, far_ms: float = 0) -> None:
        """Between any two brokers, and to the last broker if that is further."""
        one_way_us = [0] * PORTS * PORTS
        for a, b in permutations(self.brokers, 2):
            round_trip = max(ms, far_ms) if self.brokers[-1] in (a, b) else ms
            one_way_us[(a.node + 1) * PORTS + b.node + 1] = int(round_trip * 500)
        with open(self.delays, "r+b") as delays:
            delays.write(struct.pack(f"{len(one_way_us)}i", *one_way_us))
