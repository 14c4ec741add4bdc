"""The clients' side of a run: all of them at once, and then one last reading of everything."""

import os
import subprocess
import time
from contextlib import suppress
from multiprocessing import Process
from pathlib import Path

import clients
import features
import keyed
import options
import wire
from probes import Probes
from record import AGING, AGING_PARTITIONS, CLOCK, FLOODED, KEYED, KEYED_PARTITIONS, PARTITIONS, TOPIC, Recorder
from shoal_rig.shell import sleep_until


def create_topic(run, topic, partitions, settings=None):
    while time.time() < run.start + 30:
        with suppress(OSError):
            wire.create_topic(run.hosts[0], topic, partitions, settings)
            if f"{topic}/0" in wire.view(wire.metadata(run.hosts[0]))["partitions"]:
                return
        time.sleep(0.5)
    raise SystemExit("the cluster did not form")


def java(run, name, flags, program, *words):
    with open(run.out / f"{name}.log", "w") as log:
        subprocess.run(["java", *flags.split(), "-cp", run.jars, Path(__file__).with_name(program), run.bootstrap, *map(str, words)], stderr=log)


def write(run, writer):
    java(run, writer, "-Xmx300m -XX:+UseSerialGC -XX:TieredStopAtLevel=1", "Writer.java",
         TOPIC, PARTITIONS, run.rate, run.end, run.out / f"{writer}.jsonl", writer)


def flood(run):
    os.nice(5)  # Where cores are short, the clients that take times come first.
    java(run, "flood", "-Xmx2g -XX:+UseParallelGC -Dorg.slf4j.simpleLogger.defaultLogLevel=error", "Flood.java",
         run.end, run.out / "flood.jsonl", run.flood, *FLOODED["bulk"], *FLOODED["drip"])


def main():
    parser = options.parser(__doc__)
    parser.add_argument("--rate", type=int, default=200, help="records a second, for each of four producers")
    parser.add_argument("--flood", type=int, default=40_000, help="records a second of the heavy load, between its surges")
    parser.add_argument("--large-every", type=int, default=5000, help="one record in so many has 70 KB")
    parser.add_argument("--jars", required=True, help="a class path with kafka-clients and slf4j-api")
    parser.add_argument("--shoal", help="the new binary, if there is an upgrade")
    run = options.parse(parser)
    recorder = Recorder(run.out, "run")
    recorder.note("run", brokers=len(run.hosts), start=run.start, end=run.end, clock=CLOCK,
                  transactions=run.transactions, tiering=bool(run.store), upgrade=bool(run.upgrade_from))
    sleep_until(run.start - 8)
    create_topic(run, TOPIC, PARTITIONS)
    create_topic(run, KEYED, KEYED_PARTITIONS, {"cleanup.policy": "compact", "segment.bytes": 1 << 20})
    for topic, (partitions, retained) in FLOODED.items():
        create_topic(run, topic, partitions, {"retention.bytes": retained, "segment.bytes": max(retained // 4, 1 << 20)})
    for topic in AGING:
        create_topic(run, topic, AGING_PARTITIONS)
    jobs = [Process(target=clients.write, args=(run, writer)) for writer in clients.WRITERS]
    readers = clients.tail, clients.in_rack, clients.member, clients.reread
    jobs += [Process(target=clients.outliving_deadlocks, args=(run, read)) for read in readers]
    jobs += [Process(target=work, args=(run,)) for work in (keyed.write, flood)]
    jobs += [Process(target=write, args=(run, writer)) for writer in ("java", "noretry")]
    jobs += [Process(target=lambda: Probes(run).all())]
    jobs += [Process(target=features.use, args=(run,))] * bool(run.transactions or run.store or run.upgrade_from)
    for job in jobs:
        job.start()
    while any(job.is_alive() for job in jobs) and time.time() < run.end + 90:
        due = time.time() + 1
        sleep_until(due)
        recorder.note("machine", load=os.getloadavg()[0], late=time.time() - due)
    for job in jobs:
        job.kill()
    clients.read_everything(run)
    keyed.read(run)
    features.read_everything(run)


if __name__ == "__main__":
    main()
