"""A machine in one zone that runs a share of the clients, their proxy, and the idle connections."""

import os
import socket
import subprocess
from argparse import Namespace
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from itertools import cycle, islice
from queue import SimpleQueue
from subprocess import PIPE, STDOUT
from typing import TextIO

import probe
import systems
from broker_machine import FIRST_PROXY_PORT, is_upgraded
from load import LoadMachine, flags
from networks import start_proxy
from plan import RACKS
from shoal_rig.shell import run, until
from timetable import Table, Timetable

BENCH_THREADS = 3
HANDSHAKES_AT_ONCE = 32
# What the check keeps of each record, with room for its arrays to grow.
HEAP_BYTES_A_RECORD = 64
# The collector needs room for a few seconds of garbage.
HEAP_BYTES_A_RECORD_A_SECOND = 100_000


class ZonedLoadMachine(LoadMachine):
    def __init__(self, plan: Timetable, args: Namespace) -> None:
        super().__init__(plan, args)
        self.idle: list[socket.socket] = []
        self.readiness: SimpleQueue[bool] = SimpleQueue()
        self.rack = f"rack{plan.zones[args.me]}"
        entrances = {"proxy": ["127.0.0.1"], "floating": args.floating_ips[:RACKS], "fixed": plan.seeds}
        self.entrances = entrances[args.addresses]
        self.javas = [stream for stream in plan.scenario["streams"] if stream["is_java"]]
        self.benched = [stream for stream in plan.scenario["streams"] if not stream["is_java"]]

    def play(self) -> Table:
        with ExitStack() as stack:
            stack.callback(self.plan.fix, is_ready=False)
            if self.args.addresses == "proxy":
                addresses = [self.plan.addresses[host] for host in self.args.brokers]
                proxy = stack.enter_context(
                    start_proxy(addresses, self.plan.certificate, self.args.out, first_port=FIRST_PROXY_PORT)
                )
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

    def run_load(self, log: TextIO) -> list[Table] | None:
        """Runs one Java process, and a `shoal bench` for each stream that has a topic here."""
        with ThreadPoolExecutor(len(self.benched) + 1) as pool:
            parts = [pool.submit(self.bench, it, log) for it in self.benched if self.share_of(it) < it["topics"]]
            if sum(stream["topics"] for stream in self.javas) > self.share:
                parts.append(pool.submit(self.java, log))
            for part in parts:
                part.add_done_callback(lambda _: self.readiness.put(False))
            is_ready = False
            try:
                self.open_idle_connections()
                is_ready = all(self.readiness.get() for _ in parts)
            finally:
                self.plan.fix(is_ready)
            results = [part.result() for part in parts]
        return results if all(results) else None

    def share_of(self, stream: Table) -> int:
        """The topics of all streams are dealt to the machines in one round."""
        before = sum(it["topics"] for it in self.benched[: self.benched.index(stream)])
        return (self.share - before) % len(self.args.loads)

    def await_opening(self, is_ready: bool) -> int:
        self.readiness.put(is_ready)
        self.plan.is_fixed.wait()
        return self.plan.opens

    def run_bench(self, command: list[str], stream: Table, options: Table, log: TextIO) -> None:
        scenario = self.plan.scenario
        options |= dict(share=f"{self.share_of(stream)}/{len(self.args.loads)}", readers=scenario["readers"])
        options |= dict(rack=self.rack, threads=min(len(os.sched_getaffinity(0)), BENCH_THREADS))
        options |= dict(bootstrap=",".join(f"{host}:{systems.CLIENT_PORT}" for host in self.entrances))
        options |= {"replay": f"{it['at_s']}-{it['at_s'] + it['for_s']}" for it in scenario["replays"]}
        command += [*flags(options), "--ask-when"]
        with subprocess.Popen(command, stdin=PIPE, stdout=PIPE, stderr=STDOUT, text=True) as bench:
            assert bench.stdout
            said = [bench.stdout.readline() for _ in ("preparing", "ready")]
            begins = self.await_opening(said[-1] == "ready\n") - scenario["warmup_s"]
            print(stream["name"], "".join(said) + bench.communicate(f"{begins}\n")[0], file=log, flush=True)

    def run_java(self, workload: Table, log: TextIO) -> str:
        with subprocess.Popen(self.java_command(workload), stdin=PIPE, stdout=PIPE, stderr=log, text=True) as java:
            assert java.stdout
            opens = self.await_opening("READY\n" in java.stdout)
            return java.communicate(f"{opens}\n")[0]

    def java_command(self, workload: Table) -> list[str]:
        plan, scenario = self.plan, self.plan.scenario
        access = {
            "security.protocol": "SSL",
            "ssl.truststore.type": "PEM",
            "ssl.truststore.location": str(plan.certificate),
            "client.rack": self.rack,
        }
        rate = sum(stream["rate"] for stream in self.javas) / len(self.args.loads)
        heap = rate * (
            HEAP_BYTES_A_RECORD * (scenario["warmup_s"] + scenario["seconds"]) + HEAP_BYTES_A_RECORD_A_SECOND
        )
        workload |= {"streams": self.javas, "ask_when": True, "access": access, "heap_gb": 1 + int(heap / 1e9)}
        return systems.load(workload, self.entrances)

    def open_idle_connections(self) -> None:
        """This machine's share of those that the scenario has beyond what its clients are likely to need."""
        scenario, hosts = self.plan.scenario, self.args.brokers
        needed = sum(
            stream["producers"] * min(stream["partitions"], len(hosts))
            + stream["topics"] * scenario["readers"] * min(stream["partitions"], len(hosts) // RACKS)
            for stream in scenario["streams"]
        )
        count = max(scenario["connections"] - needed, 0) // len(self.args.loads)
        with ThreadPoolExecutor(HANDSHAKES_AT_ONCE) as pool:
            self.idle += pool.map(probe.idle_connection, islice(cycle(hosts), count))
