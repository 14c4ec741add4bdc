"""Every set-up of docs/guides/clients.md, side by side. A run is summed up in one line, and the tables are made from such lines."""

import csv
import itertools
import json
import os
import queue
import subprocess
import sys
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor

import waits

HELPED = {"routed": "Routed, with the hook", "segment": "One segment", "nat": "Behind NAT", "proxy": "Behind HAProxy"}
UNHELPED = {"plain": "Shoal, with no floating addresses and no proxy", "kafka": "Kafka 4.4.0"}
# The slow cells come first, so that the quick ones can fill the gaps.
CELLS = ["kafka", *(network + tls for network in ["plain", *HELPED] for tls in ("", "+tls")), "routed+pairs"]
VARIANTS = {"": [], "tls": ["--tls"], "pairs": ["--members", "2"]}
COLUMNS = ["cell", *waits.LIBRARIES, "feeders", "troubles"]
HELPED_OFF_S, UNHELPED_OFF_S = 20, 45
GIVE_UP_S = 400


def flags(cell, shoal):
    network, _, variant = cell.partition("+")
    system = ["plain", "--system", "kafka", "--shoal", shoal] if network == "kafka" else [network, "--system", shoal]
    return [*system, "--off", str(HELPED_OFF_S if network in HELPED else UNHELPED_OFF_S), *VARIANTS[variant]]


def seconds(wait):
    return f"{wait:.1f}" if wait < 9.95 else f"{wait:.0f}"


def summary(cell, result):
    """Under each library is the longest wait of each kind of client, in the order of `waits.KINDS`."""
    libraries = (" ".join(seconds(waits.longest(result, f"{library}.{kind}.")) for kind in waits.KINDS) for library in waits.LIBRARIES)
    counts = defaultdict(int, cut=len(result["healthy_brokers_cut_off"]))
    for name, client in result["clients"].items():
        for what in waits.never_allowed(name):
            counts[f"{name.split('.')[0]}:{what}"] += client[what]
    troubles = " ".join(f"{what}={count}" for what, count in counts.items() if count)
    return ",".join([cell, *libraries, seconds(waits.longest(result, "feed")), troubles])


def run(program, cells, shoal, repeat, cores_each, out):
    """Each run has namespaces and cores of its own. Returns whether all of them finished."""
    cores, free = sorted(os.sched_getaffinity(0)), queue.Queue()
    lanes = max(len(cores) // cores_each, 1)
    for lane in range(lanes):
        free.put(",".join(map(str, cores[lane * cores_each :][:cores_each])))

    def one(cell, turn):
        logs, own = out / f"{cell}.{turn}", free.get()
        logs.mkdir(parents=True, exist_ok=True)
        with open(logs / "said", "w") as said:
            command = ["timeout", "--signal=KILL", str(GIVE_UP_S), "taskset", "-c", own, program, *flags(cell, shoal), "--out", logs]
            failed = subprocess.run(command, stdout=said, stderr=said).returncode
        free.put(own)
        print(f"== {logs}\n{(logs / 'said').read_text()}", flush=True)
        return None if failed else summary(cell, json.loads((logs / "result.json").read_text()))

    runs = list(itertools.product(cells, range(repeat)))
    with ThreadPoolExecutor(lanes) as pool:
        lines = list(pool.map(one, *zip(*runs)))
    print(",".join(COLUMNS))
    for (cell, _), line in zip(runs, lines):
        print(line or f"{cell}{',' * (len(COLUMNS) - 1)}did not finish")
    return all(lines)


def table(rows, setups):
    """The worst of each cell's runs: without TLS, and then with it."""
    print("| Set-up | Client | Busy producer | Quiet | Synchronous | Busy consumer | Quiet | Synchronous | One partition |")
    print("|---|---|" + "--:|" * len(waits.KINDS))
    for (network, title), library in itertools.product(setups.items(), waits.LIBRARIES):
        runs = ([row[library].split() for row in rows if row["cell"] == network + tls and row[library]] for tls in ("", "+tls"))
        worst = ([max(kind, key=float) for kind in zip(*alike)] for alike in runs if alike)
        heading = f"**{title}**" if library == waits.LIBRARIES[0] else ""
        print("| " + " | ".join([heading, library, *map(", ".join, zip(*worst))]) + " |")
    print()


if __name__ == "__main__":
    # `python3 matrix.py < LINES` prints the tables of docs/guides/clients.md from the lines of any number of runs.
    rows = [row for row in csv.DictReader(sys.stdin, COLUMNS) if row["cell"] in CELLS]
    table(rows, HELPED)
    table(rows, {"routed+pairs": "Routed, and two members in each group"})
    table(rows, UNHELPED)
    for row in rows:
        if row["troubles"]:
            print(f"{row['cell']}: {row['troubles']}")
