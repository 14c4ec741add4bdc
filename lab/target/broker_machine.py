"""A machine that runs one broker with TLS, and upgrades it, empties it or cuts its power when its time comes."""

import os
import shutil
import socket
import threading
from argparse import Namespace
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import probe
import systems
from brokers import BrokerMachine, LocalBroker
from shoal_rig.broker import lose_memory
from shoal_rig.client import CLIENT_PORT, HTTP_PORT
from shoal_rig.shell import pinned, run, until
from timetable import Table, Timetable

# Below any range of ephemeral ports, since the proxy shares its machine with clients.
FIRST_PROXY_PORT = 10_000
# A machine listens here once its broker is upgraded and in sync, which tells the next one to begin.
UPGRADED_PORT = 9088
# The upgrades are spread over this share of their row, unless they take longer.
UPGRADES_SHARE = 0.8
FORGET_EVERY_S = 10


class ZonedBroker(LocalBroker):
    def command(self) -> list[str]:
        plan = self.cluster.plan
        return pinned(plan.args.cores, super().command() + self.flags() if plan.is_shoal else self.tuned_kafka())

    def flags(self) -> list[str]:
        plan, args = self.cluster.plan, self.cluster.plan.args
        flags = ["--tls-cert", plan.certificate, "--tls-key", plan.key, "--http", f"{args.me}:{HTTP_PORT}"]
        if args.addresses == "proxy":
            flags += ["--advertise", f"127.0.0.1:{FIRST_PROXY_PORT + self.node}"]
        if args.addresses == "floating":
            flags += ["--floating-ip", args.floating_ips[self.node]]
            flags += ["--floating-ip-hook", args.floating_ip_hook] if args.floating_ip_hook else []
        return list(map(str, flags))

    def tuned_kafka(self) -> list[str]:
        plan, cores = self.cluster.plan, len(self.cluster.plan.args.cores)
        self.data.mkdir(parents=True, exist_ok=True)
        keystore = self.data / "keystore.pem"
        keystore.write_text(plan.key.read_text() + plan.certificate.read_text())
        settings = systems.KAFKAS[self.cluster.system] | {
            "listener.security.protocol.map": "PLAINTEXT:SSL,CONTROLLER:SSL",
            "inter.broker.listener.name": "PLAINTEXT",
            "ssl.keystore.type": "PEM",
            "ssl.keystore.location": keystore,
            "ssl.truststore.type": "PEM",
            "ssl.truststore.location": plan.certificate,
            "replica.selector.class": "org.apache.kafka.common.replica.RackAwareReplicaSelector",
            "num.network.threads": max(cores, 3),
            # There is a fetcher for each leader, so only a small cluster needs more.
            "num.replica.fetchers": 2 if len(plan.places) < 12 else 1,
            "socket.send.buffer.bytes": -1,
            "socket.receive.buffer.bytes": -1,
            "replica.socket.receive.buffer.bytes": -1,
            "socket.listen.backlog.size": 4096,
            "max.incremental.fetch.session.cache.slots": 20_000,
        }
        node, host, _, zone = self.place
        return systems.kafka(settings, node, f"rack{zone}", host, CLIENT_PORT, plan.seeds, self.data, heap_gb=6)


class ZonedBrokerMachine(BrokerMachine):
    def __init__(self, plan: Timetable, args: Namespace) -> None:
        super().__init__(plan, args)
        self.broker = ZonedBroker(self, plan.places[args.brokers.index(args.me)])
        self.brokers_here = [self.broker]
        self.upgraded = socket.socket()
        self.upgraded.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self.upgraded_at: list[float] = []
        if plan.is_shoal and "upgrade" in plan.scenario["periods"]:
            self.system = args.old

    def play(self) -> Table:
        threading.Thread(target=self.plan.fix, daemon=True).start()
        for replay in self.plan.scenario["replays"]:
            threading.Thread(target=self.keep_cold, args=[replay], daemon=True).start()
        with self.upgraded:
            return super().play() | {"upgraded_at": self.upgraded_at}

    def suffer(self, faults: list[Table]) -> list[Table]:
        """One at a time, so that an upgrade which runs late is not cut short."""
        return [struck for fault in faults if (struck := self.harm(fault))]

    def keep_cold(self, replay: Table) -> None:
        """Drops the broker's files from the page cache again and again, since old data would not be there."""
        for second in range(replay["at_s"], replay["at_s"] + replay["for_s"], FORGET_EVERY_S):
            self.plan.sleep_until(second)
            for folder, _, names in os.walk(self.broker.data):
                for name in names:
                    drop_from_cache(Path(folder, name))

    @contextmanager
    def power(self, victims: list[ZonedBroker]) -> Iterator[None]:
        with super().power(victims):
            for address in self.plan.args.floating_ips:
                run("ip", "addr", "flush", "to", f"{address}/32")
            yield

    @contextmanager
    def replace(self, victims: list[ZonedBroker]) -> Iterator[None]:
        """The old files are only moved aside, since deleting them would busy a disk that is meant to be new."""
        with self.stop(victims):
            shutil.move(self.broker.data, self.broker.folder / "replaced")
            lose_memory(self.broker.folder)
            yield

    @contextmanager
    def upgrade(self, victims: list[ZonedBroker]) -> Iterator[None]:
        """As docs/guides/upgrading.md says: one at a time, each once all copies are in sync."""
        plan, node = self.plan, self.broker.node
        hosts, seconds = plan.args.brokers, plan.scenario["seconds"]
        begins, ends = plan.scenario["periods"]["upgrade"]
        plan.sleep_until(begins + UPGRADES_SHARE * (ends - begins) * node / len(hosts))
        if node == 0 or until(seconds - plan.second(), lambda: is_upgraded(hosts[node - 1])):
            with self.stop(victims):
                self.system = plan.args.system
            if until(seconds - plan.second(), self.is_whole):
                self.upgraded.bind(("", UPGRADED_PORT))
                self.upgraded.listen()
                self.upgraded_at.append(round(plan.second(), 1))
        yield

    def is_whole(self) -> bool:
        view = probe.view(self.me)
        in_sync = [len(it.isr) == len(it.replicas) for it in view.partitions.values()]
        return self.broker.node in view.brokers and bool(in_sync) and all(in_sync)


def drop_from_cache(path: Path) -> None:
    with suppress(FileNotFoundError), open(path, "rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def is_upgraded(host: str) -> bool:
    socket.create_connection((host, UPGRADED_PORT), timeout=1).close()
    return True
