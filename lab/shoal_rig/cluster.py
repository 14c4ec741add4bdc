"""Brokers that are hosts of their own behind a router. Each fault is a context manager: in force inside, and undone on the way out."""

import random
import shutil
import signal
import threading
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext

from shoal_rig.broker import Broker
from shoal_rig.disk import Disk
from shoal_rig.network import Router
from shoal_rig.shell import each, pulsing, run

Victims = Sequence[Broker]
Fault = AbstractContextManager[None]


def namespace(broker: Broker) -> str:
    return f"broker{broker.node}"


def send(victims: Victims, number: int) -> None:
    for broker in victims:
        broker.send(number)


def copy_disk(broker: Broker) -> None:
    """Keeps what `Cluster.rollback` puts back."""
    with broker.paused():
        run("cp", "-a", "--sparse=always", "-T", broker.data, f"{broker.folder}.old")


class Cluster:
    def __init__(self, brokers: Sequence[Broker], router: str, clients: str) -> None:
        self.brokers, self.router, self.clients = brokers, Router(router), clients

    def build(self) -> None:
        self.router.start()
        self.add_host("clients", self.clients)
        for broker in self.brokers:
            self.add_host(namespace(broker), broker.host)

    def add_host(self, name: str, address: str) -> None:
        self.router.add_host(name, address)

    def sides(self, victims: Victims) -> tuple[list[str], list[str]]:
        return [it.host for it in victims], [it.host for it in self.brokers if it not in victims]

    @contextmanager
    def outage(self, victims: Victims, number: int = signal.SIGKILL) -> Iterator[None]:
        for broker in victims:
            broker.outages += 1
        each(lambda broker: broker.end(number), victims)
        yield
        for broker in victims:
            broker.outages -= 1
        each(Broker.start, [broker for broker in victims if not broker.outages])

    def kill(self, victims: Victims) -> Fault:
        return self.outage(victims)

    def stop(self, victims: Victims) -> Fault:
        return self.outage(victims, signal.SIGTERM)

    @contextmanager
    def power(self, victims: Victims) -> Iterator[None]:
        with self.router.cutting_off(it.host for it in victims), self.unplugged(victims), self.outage(victims):
            each(Broker.lose_unsynced_writes, victims)
            yield

    def unplugged(self, victims: Victims) -> Fault:
        """Whatever else these machines forget when they lose power."""
        return nullcontext()

    @contextmanager
    def wipe(self, victims: Victims) -> Iterator[None]:
        with self.outage(victims):
            each(lambda broker: shutil.rmtree(broker.data), victims)
            yield

    @contextmanager
    def rollback(self, victims: Victims) -> Iterator[None]:
        with self.wipe(victims):
            each(lambda broker: run("cp", "-a", "-T", f"{broker.folder}.old", broker.data), victims)
            yield

    @contextmanager
    def pause(self, victims: Victims) -> Iterator[None]:
        send(victims, signal.SIGSTOP)
        yield
        send(victims, signal.SIGCONT)

    def stutter(self, victims: Victims, off_ms: float = 100, on_ms: float = 50) -> Fault:
        return pulsing(lambda: send(victims, signal.SIGSTOP), lambda: send(victims, signal.SIGCONT), off_ms, on_ms)

    @contextmanager
    def hiccups(self, victims: Victims, off_ms: float = 60, every_s: float = 10) -> Iterator[None]:
        over = threading.Event()

        def hiccup(broker: Broker) -> None:
            while not over.wait(random.expovariate(1 / every_s)):
                with broker.paused():
                    time.sleep(off_ms / 1000)

        with ThreadPoolExecutor(len(victims)) as pool:
            pool.map(hiccup, victims)
            try:
                yield
            finally:
                over.set()

    @contextmanager
    def freeze_disk(self, victims: Victims) -> Iterator[None]:
        disks = [broker.own_disk() for broker in victims]
        each(Disk.freeze, disks)
        try:
            yield
        finally:
            each(Disk.thaw, disks)

    @contextmanager
    def slow_disk(self, victims: Victims, off_ms: float = 100, on_ms: float = 20) -> Iterator[None]:
        with ExitStack() as stack:
            for broker in victims:
                stack.enter_context(broker.own_disk().stuttering(off_ms, on_ms))
            yield

    @contextmanager
    def slow_link(self, victims: Victims, kbit: int = 20_000) -> Iterator[None]:
        narrow = f"qdisc add dev eth0 root tbf rate {kbit}kbit burst 32k latency 100ms"
        for broker in victims:
            run("tc", "-n", namespace(broker), *narrow.split())
        yield
        for broker in victims:
            run("tc", "-n", namespace(broker), *"qdisc del dev eth0 root".split())

    @contextmanager
    def isolate(self, victims: Victims) -> Iterator[None]:
        inside, outside = self.sides(victims)
        with self.router.dropping(inside, outside), self.router.dropping(outside, inside):
            yield

    def deafen(self, victims: Victims) -> Fault:
        inside, outside = self.sides(victims)
        return self.router.dropping(outside, inside)
