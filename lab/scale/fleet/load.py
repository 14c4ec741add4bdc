"""A machine that runs one share of the load, and checks every record of it. The first also watches the cluster."""

import json
import socket
import subprocess
import tempfile
import time
from contextlib import contextmanager, nullcontext
from pathlib import Path

import probe
import systems
from histogram import coarsen
from plan import HTTP_PORT, STILL_LOADING_PORT
from trial import NO_ANSWER
from watch import Watch


def flags(options):
    return [f"--{key}={value}" for key, value in options.items()]


class LoadMachine:
    brokers_here = []

    def __init__(self, plan, args):
        self.plan, self.args, self.share = plan, args, args.loads.index(args.me)
        self.bootstrap = ",".join(f"{seed}:{systems.CLIENT_PORT}" for seed in plan.seeds)

    def play(self):
        with socket.create_server(("", STILL_LOADING_PORT)), open(self.args.out / f"load{self.share}.log", "w") as log:
            self.await_brokers()
            if self.args.set:
                settings = [self.args.system, "settings", "set", *self.args.set, "--bootstrap", self.bootstrap]
                subprocess.run(settings, stdout=log, stderr=log, check=True)
            with Watch(self.plan, self.bootstrap) if self.share == 0 else nullcontext() as watch:
                with self.agent() if self.args.agent else nullcontext():
                    load = self.run_load(log)
        return {"load": load, **(watch.result() if watch else {})}

    @contextmanager
    def agent(self):
        command = [self.args.system, "agent", "--watch", ",".join(f"{seed}:{HTTP_PORT}" for seed in self.plan.seeds)]
        with open(self.args.out / f"agent{self.share}.log", "w") as log:
            with subprocess.Popen([*command, "--log", "info"], stdout=log, stderr=log) as agent:
                try:
                    yield
                finally:
                    agent.terminate()

    def await_brokers(self):
        while self.plan.second() < 0:
            try:
                if len(probe.view(self.plan.seeds[0]).brokers) == len(self.plan.places):
                    return
            except NO_ANSWER:
                pass
            time.sleep(0.5)
        raise SystemExit("the cluster did not form")

    def run_load(self, log):
        return self.java(log) if self.args.java else self.bench(self.plan.stream, log)

    def run_bench(self, command, _stream, options, log):
        start = {"start-at": self.plan.opens - self.plan.scenario["warmup_s"]}
        subprocess.run(command + flags(options | start), stdout=log, stderr=log)

    def bench(self, stream, log):
        scenario = self.plan.scenario
        with tempfile.NamedTemporaryFile() as file:
            options = {
                **{key: stream[key] for key in ("topics", "partitions", "producers", "rate", "keys", "zipf")},
                "bytes": "-".join(map(str, stream["bytes"])),
                "linger-ms": stream["linger_ms"],
                "read-pause-ms": scenario["read_pause_ms"],
                "warm-up": scenario["warmup_s"],
                "seconds": scenario["seconds"],
                "share": f"{self.share}/{len(self.args.loads)}",
                "bootstrap": self.bootstrap,
                "json": file.name,
                **({"request-timeout-ms": 30_000} if scenario["stock_clients"] else {}),
            }
            self.run_bench([self.args.bench or self.args.system, "bench", "--keep-topics"], stream, options, log)
            if not (text := Path(file.name).read_text()):
                return None
        report = json.loads(text)
        return {
            **{key: report[key] for key in ("failed", "failures", "retries", "checked", "unread", "replayed", "violations")},
            "stream": stream.get("name"),
            "read_p99_ms": report["read"]["p99_ms"],
            "lateness_p99_ms": report["load_lateness"]["p99_ms"],
            "waits": [coarsen(second["histogram"]) for second in report["write_by_second"]],
            "reads": [coarsen(second["histogram"]) for second in report["read_by_second"]],
        }

    def run_java(self, workload, log):
        command = systems.load(workload | {"streams": [self.plan.stream], "measure_at": self.plan.opens}, self.plan.seeds)
        return subprocess.run(command, stdout=subprocess.PIPE, stderr=log, text=True).stdout

    def java(self, log):
        output = self.run_java(self.plan.scenario | {"share": [self.share, len(self.args.loads)]}, log)
        if not (text := output.partition("RESULT ")[2]):
            return None
        report = json.loads(text)
        return {
            **{key: report[key] for key in ("failed", "read_p99_ms", "checked", "unread", "replayed")},
            "failures": report["errors"],
            "violations": report["examples"],
            "waits": [coarsen(second) for second in report["histogram_by_second"]],
            **{kind: [coarsen(second) for second in report[f"{kind}_by_second"]] for kind in ("reads", "commits")},
        }
