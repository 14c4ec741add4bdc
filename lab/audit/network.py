"""One host's network faults. Nothing is refused: packets vanish or come late, as on a real wire."""

import fcntl
import itertools
import os
import queue
import socket
import struct
import subprocess
import threading
import time
from contextlib import contextmanager

from record import sleep_until

TUNSETIFF, TUN_WITHOUT_HEADER = 0x400454CA, 0x1001
RELEASED = 1  # the mark of a packet that has served its delay


def ip(*lines):
    subprocess.run(["ip", "-batch", "-"], input="\n".join(lines) + "\n", text=True, check=True)


def tunnel(name, table, address):
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", name.encode(), TUN_WITHOUT_HEADER))
    ip(f"link set {name} up txqueuelen 10000", f"route add default dev {name} src {address} table {table}")
    return device


class Network:
    VOID, SLOW = 71, 72  # routing tables

    def __init__(self, address):
        self.void, self.slow = tunnel("void", self.VOID, address), tunnel("slow", self.SLOW, address)
        self.delay, self.held, self.serial = 0, queue.SimpleQueue(), itertools.count()
        self.overrun = {"seconds": 0.0, "packets": 0}  # the most by which a packet left late, and of how many
        # Delivery to this host is the kernel's first rule. Ours must come before it.
        ip("rule add priority 30000 lookup local")
        subprocess.run("ip rule del priority 0".split(), capture_output=True)
        for work in (self.hold, self.release):
            threading.Thread(target=work, daemon=True).start()

    def hold(self):
        while packet := os.read(self.slow, 65536):
            if packet[0] >> 4 == 4:
                self.held.put((time.time() + self.delay, packet))

    def release(self):
        raw = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
        raw.setsockopt(socket.SOL_SOCKET, socket.SO_MARK, RELEASED)
        while True:
            due, packet = self.held.get()
            sleep_until(due)
            self.overrun.update(seconds=max(self.overrun["seconds"], time.time() - due), packets=self.overrun["packets"] + 1)
            raw.sendto(packet, (socket.inet_ntoa(packet[16:20]), 0))

    @contextmanager
    def rules(self, rank, rules):
        rules = [f"priority {rank + next(self.serial) % 10_000} {rule}" for rule in rules]
        ip(*(f"rule add {rule}" for rule in rules))
        yield
        ip(*(f"rule del {rule}" for rule in rules))

    def dropping(self, senders=(), receivers=()):
        return self.rules(1, [f"from {a} blackhole" for a in senders] + [f"to {a} iif lo lookup {self.VOID}" for a in receivers])

    def delaying(self, receivers, seconds):
        self.delay, self.overrun = seconds, {"seconds": 0.0, "packets": 0}
        return self.rules(10_001, [f"to {a} iif lo fwmark 0/{RELEASED} lookup {self.SLOW}" for a in receivers])
