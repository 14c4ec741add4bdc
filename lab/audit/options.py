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
    options.add_argument("--transactions", action="store_true", help="add transactions of both flows, and their checks")
    options.add_argument("--store", help="the address where store.py runs, which adds tiered topics and their checks")
    options.add_argument("--upgrade-from", metavar="OLD-SHOAL", help="the binary that founds the cluster, and is replaced amid the faults")
    return options


def parse(options):
    run = options.parse_args()
    run.out.mkdir(parents=True, exist_ok=True)
    run.end = run.start + run.seconds + CALM_END
    run.upgraded = run.start + run.seconds / 4  # Until then a broker may go back to the old binary.
    run.bootstrap = ",".join(f"{host}:{CLIENT_PORT}" for host in run.hosts)
    return run
