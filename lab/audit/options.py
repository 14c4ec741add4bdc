"""What every process of a run is told. They share nothing else: each works out the same faults from the seed."""

import argparse
from pathlib import Path

from shoal_rig.client import CLIENT_PORT

CALM_END = 25  # seconds of load after the last fault, more than the 15 that are promised


def parser(description):
    options = argparse.ArgumentParser(description=description)
    options.add_argument("--out", type=Path, required=True, help="the folder for the record")
    options.add_argument("--hosts", type=lambda text: text.split(","), required=True, help="brokers' addresses, by id")
    options.add_argument("--start", type=int, required=True, help="when load and faults begin, in Unix time")
    options.add_argument("--seconds", type=int, required=True, help="how long the faults go on")
    return options


def parse(options):
    run = options.parse_args()
    run.out.mkdir(parents=True, exist_ok=True)
    run.end = run.start + run.seconds + CALM_END
    run.bootstrap = ",".join(f"{host}:{CLIENT_PORT}" for host in run.hosts)
    return run
