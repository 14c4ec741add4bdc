"""The clients' side of a run: all of them at once, and then one last reading of everything."""

import os
import subprocess
import time
from contextlib import suppress
from multiprocessing import Process
from pathlib import Path

import clients
import options
import wire
from probes import Probes
from record import PARTITIONS, TOPIC, Recorder, sleep_until


def create_topic(run):
    while time.time() < run.start + 30:
        with suppress(OSError):
            wire.create_topic(run.hosts[0], TOPIC, PARTITIONS)
            if f"{TOPIC}/0" in wire.view(wire.metadata(run.hosts[0]))["partitions"]:
                return
        time.sleep(0.5)
    raise SystemExit("the cluster did not form")


def java(run, writer):
    words = [Path(__file__).with_name("Writer.java"), run.bootstrap, TOPIC, PARTITIONS, run.rate, run.end, run.out / f"{writer}.jsonl", writer]
    with open(run.out / f"{writer}.log", "w") as log:
        subprocess.run(["java", "-Xmx300m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-cp", run.jars, *map(str, words)], stderr=log)


def main():
    parser = options.parser(__doc__)
    parser.add_argument("--rate", type=int, default=200, help="records a second, for each of four producers")
    parser.add_argument("--large-every", type=int, default=5000, help="one record in so many has 70 KB")
    parser.add_argument("--jars", required=True, help="a class path with kafka-clients and slf4j-api")
    run = options.parse(parser)
    recorder = Recorder(run.out, "run")
    recorder.note("run", brokers=len(run.hosts), start=run.start, end=run.end)
    sleep_until(run.start - 8)
    create_topic(run)
    jobs = [Process(target=clients.write, args=(run, writer)) for writer in clients.WRITERS]
    jobs += [Process(target=work, args=(run,)) for work in (clients.tail, clients.member, clients.reread)]
    jobs += [Process(target=java, args=(run, writer)) for writer in ("java", "noretry")]
    jobs += [Process(target=lambda: Probes(run).all())]
    for job in jobs:
        job.start()
    while any(job.is_alive() for job in jobs):
        due = time.time() + 1
        sleep_until(due)
        recorder.note("machine", load=os.getloadavg()[0], late=time.time() - due)
    clients.read_everything(run)


if __name__ == "__main__":
    main()
