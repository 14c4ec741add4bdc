"""A machine in one zone that runs a share of the stock Java clients, their proxy, and the idle connections."""

import socket
import subprocess
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from subprocess import PIPE
from typing import TextIO

import probe
import systems
from broker_machine import is_upgraded
from load import LoadMachine
from networks import start_proxy
from plan import RACKS
from shoal_rig.shell import run, until
from timetable import Table, Timetable

# What the check keeps of each record, with room for its arrays to grow.
HEAP_BYTES_A_RECORD = 64
# The collector needs room for a few seconds of garbage.
HEAP_BYTES_A_RECORD_A_SECOND = 100_000


class ZonedLoadMachine(LoadMachine):
    def __init__(self, plan: Timetable, args: Namespace) -> None:
        super().__init__(plan, args)
        self.idle: list[socket.socket] = []

    def play(self) -> Table:
        with ExitStack() as stack:
            stack.callback(self.plan.fix, is_ready=False)
            if self.args.addresses == "proxy":
                addresses = [self.plan.addresses[host] for host in self.args.brokers]
                proxy = stack.enter_context(start_proxy(addresses, self.plan.certificate, self.args.out))
                stack.callback(proxy.terminate)
            if self.share == 0 and self.plan.is_shoal and "upgrade" in self.plan.scenario["periods"]:
                stack.callback(stack.enter_context(ThreadPoolExecutor()).submit(self.raise_version).result)
            result = super().play()
        for connection in self.idle:
            connection.close()
        return result

    def raise_version(self) -> None:
        self.plan.sleep_until(0)
        if until(self.plan.scenario["seconds"] - self.plan.second(), lambda: is_upgraded(self.args.brokers[-1])):
            version = subprocess.check_output([self.args.system, "--version"], text=True).split()[-1]
            run(self.args.system, "raise-version", version, "--bootstrap", self.bootstrap)

    def run_java(self, workload: Table, log: TextIO) -> str:
        with subprocess.Popen(self.java_command(workload), stdin=PIPE, stdout=PIPE, stderr=log, text=True) as java:
            self.open_idle_connections()
            assert java.stdout
            self.plan.fix(is_ready="READY\n" in java.stdout)
            return java.communicate(f"{self.plan.opens}\n")[0]

    def java_command(self, workload: Table) -> list[str]:
        plan, scenario = self.plan, self.plan.scenario
        access = {
            "security.protocol": "SSL",
            "ssl.truststore.type": "PEM",
            "ssl.truststore.location": str(plan.certificate),
            "client.rack": f"rack{plan.zones[self.args.me]}",
        }
        rate = sum(stream["rate"] for stream in scenario["streams"]) / len(self.args.loads)
        heap = rate * (
            HEAP_BYTES_A_RECORD * (scenario["warmup_s"] + scenario["seconds"]) + HEAP_BYTES_A_RECORD_A_SECOND
        )
        entrances = {"proxy": ["127.0.0.1"], "floating": self.args.floating_ips[:RACKS], "fixed": plan.seeds}
        workload = workload | {"ask_when": True, "access": access, "heap_gb": 1 + int(heap / 1e9)}
        return systems.load(workload, entrances[self.args.addresses])

    def open_idle_connections(self) -> None:
        """This machine's share of those that the scenario has beyond what its clients are likely to need."""
        scenario, hosts = self.plan.scenario, self.args.brokers
        needed = sum(
            stream["producers"] * min(stream["partitions"], len(hosts))
            + stream["topics"] * scenario["readers"] * min(stream["partitions"], len(hosts) // RACKS)
            for stream in scenario["streams"]
        )
        for turn in range((scenario["connections"] - needed) // len(self.args.loads)):
            self.idle.append(probe.idle_connection(hosts[turn % len(hosts)]))
