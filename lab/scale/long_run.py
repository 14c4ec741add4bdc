"""A long run is a series of rounds. Each has a `shoal bench` of its own, with new topics and producers and a check of
every record, and ends with a line of samples. Meanwhile `tenants.py` uses the cluster without a break."""

import csv
import itertools
import json
import os
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path
from time import monotonic

import probe
from cluster import Cluster
from shoal_rig.network import on_host
from systems import CLIENT_PORT

HERE = Path(__file__).resolve().parent
CLUSTER = {"brokers": 6, "racks": 3, "own_disks": True, "disk_size": "2G"}
# By default these take days or millions of producers to come into play.
SETTINGS = ["offsets.retention.minutes=1", "producer.state.max.bytes=500000"]
BENCH = {"rate": 3000, "topics": 2, "partitions": 12, "producers": 20, "warm-up": 2, "seconds": 30, "threads": 1}
ROUNDS_A_FAULT, FAULT_AT_S, FAULT_FOR_S = 4, 5, 10
# A restart would hide a leak. So only this rack's processes are ever ended, and only the others' are sampled.
MORTAL_RACK = 2
FAULTS = [
    ("kill", "mortal"), ("pause", "controller"), ("power", "mortal rack"), ("freeze_disk", "survivor"),
    ("stop", "mortal"), ("isolate", "controller"), ("wipe", "mortal"), ("stutter", "survivor"),
]


class LongRun:
    def __init__(self, shoal, folder, logs):
        self.shoal, self.logs = shoal, logs
        self.cluster = Cluster(shoal, CLUSTER, folder, logs)
        self.cluster.share_cores()
        self.brokers = self.cluster.brokers
        self.mortals = [broker for broker in self.brokers if broker.rack == MORTAL_RACK]
        self.survivors = [broker for broker in self.brokers if broker.rack != MORTAL_RACK]
        self.bootstrap = ",".join(f"{seed}:{CLIENT_PORT}" for seed in self.cluster.seeds)

    def run(self, minutes):
        self.form()
        with open(self.logs / "tenants.log", "w") as log:
            tenants = self.client(sys.executable, HERE / "tenants.py", self.bootstrap, stdin=subprocess.PIPE, stdout=log)
        began = monotonic()
        with open(self.logs / "samples.csv", "w", buffering=1) as file:
            samples = csv.writer(file, lineterminator="\n")
            for number in itertools.takewhile(lambda _: monotonic() < began + 60 * minutes, itertools.count()):
                found = self.round(number)
                if any(process.poll() is not None for process in [tenants, *(it.process for it in self.brokers)]):
                    self.fail("a broker exited, or a tenant's check failed", "tenants.log")
                row = {"minute": round((monotonic() - began) / 60, 1), **found}
                samples.writerows([row.keys(), row.values()] if number == 0 else [row.values()])
        tenants.stdin.close()
        if tenants.wait():
            self.fail("a tenant's last check failed", "tenants.log")
        print(self.last_lines("tenants.log", 1))

    def form(self):
        self.cluster.build()
        self.cluster.found(self.brokers)
        for _ in range(600):
            time.sleep(0.1)
            with suppress(OSError):
                if len(probe.view(self.brokers[0].host).brokers) == len(self.brokers):
                    break
        if self.client(self.shoal, "settings", "set", *SETTINGS, "--bootstrap", self.bootstrap).wait():
            self.fail("no cluster formed", "broker0.log")

    def client(self, *command, **streams):
        command = on_host("clients", self.cluster.load_cores, command)
        return subprocess.Popen(command, stderr=subprocess.STDOUT, text=True, **streams)

    def round(self, number):
        options = BENCH | {"bootstrap": self.bootstrap, "json": self.logs / "bench.json"}
        bench = self.client(self.shoal, "bench", *(f"--{k}={v}" for k, v in options.items()), stdout=subprocess.PIPE)
        with open(self.logs / "bench.log", "a") as log:
            lines = (log.write(line) and line for line in bench.stdout)
            any(line.startswith("measuring") for line in lines)
            faults, rest = divmod(number, ROUNDS_A_FAULT)
            fault = self.harm(faults) if rest == 1 else ""
            any(line.startswith("draining") for line in lines)
            used = self.sample()
            log.write(bench.stdout.read())
        if bench.wait():
            self.fail(f"a write or a check failed in round {number}", "bench.log")
        report = json.loads((self.logs / "bench.json").read_text())
        waits = {name: round(report["write"][name], 1) for name in ("p50_ms", "p99_ms", "max_ms")}
        return {"fault": fault, "checked": report["checked"], **waits, **used}

    def harm(self, number):
        lap, place = divmod(number, len(FAULTS))
        kind, target = FAULTS[place]
        time.sleep(FAULT_AT_S)
        victims = {
            "mortal": lambda: [self.mortals[lap % len(self.mortals)]],
            "mortal rack": lambda: self.mortals,
            "survivor": lambda: [self.survivors[lap % len(self.survivors)]],
            "controller": lambda: [self.brokers[probe.controller(self.brokers[0].host)]],
        }[target]()
        with getattr(self.cluster, kind)(victims):
            time.sleep(FAULT_FOR_S)
        return " ".join([kind, *(str(victim.node) for victim in victims)])

    def sample(self):
        """Each figure is that of the broker that has most."""
        found = [of_process(it.process.pid) for it in self.survivors] + [of_disk(it) for it in self.brokers]
        names = dict.fromkeys(name for figures in found for name in figures)
        return {name: max(figures.get(name, 0) for figures in found) for name in names}

    def last_lines(self, log, count):
        return "\n".join(line[:200] for line in (self.logs / log).read_text().splitlines()[-count:])

    def fail(self, what, log):
        raise SystemExit(f"FAILED: {what}. The end of {self.logs / log}:\n{self.last_lines(log, 5)}")


def of_process(pid):
    status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    return {
        "memory_mb": round(int(status.get("RssAnon", "0").split()[0]) / 1024, 1),
        "open_files": len(os.listdir(f"/proc/{pid}/fd")),
        "threads": int(status["Threads"]),
    }


def of_disk(broker):
    """As the file system counts, so that a deleted file that is still open counts too."""
    disk, log = os.statvfs(broker.folder), broker.data / "metadata/log"
    return {
        "disk_mb": (disk.f_blocks - disk.f_bfree) * disk.f_frsize >> 20,
        "files": disk.f_files - disk.f_ffree,
        "metadata_log_kb": log.stat().st_size >> 10 if log.exists() else 0,
    }
