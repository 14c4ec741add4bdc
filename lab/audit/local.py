"""A whole run on this machine, as root: each host in a network namespace of its own, and then the check."""

import argparse
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from shoal_rig.network import Router
from shoal_rig.shell import PRIVATE

HERE = Path(__file__).parent
ROUTER, CLIENTS = Router("10.98.0.254"), "10.98.0.100"
STORE = "10.98.0.101"


def start_on(name, address, program, *words):
    ROUTER.add_host(name, address)
    return subprocess.Popen(["ip", "netns", "exec", name, sys.executable, HERE / program, *map(str, words)])


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--out", type=Path, required=True, help="a new folder for the record")
    parser.add_argument("--shoal", default="target/release/shoal")
    parser.add_argument("--jars", default="target/java-client/*")
    parser.add_argument("--brokers", type=int, default=6)
    parser.add_argument("--seconds", type=int, default=1800)
    parser.add_argument("--seed", type=int, default=int(time.time()))
    parser.add_argument("--rate", type=int, default=200)
    parser.add_argument("--flood", type=int, default=40_000)
    parser.add_argument("--large-every", type=int, default=5000)
    parser.add_argument("--short", nargs="*", metavar="CHECK", help="judge only what any run of a minute can show, and these")
    parser.add_argument("--transactions", action="store_true", help="add transactions of both flows")
    parser.add_argument("--tiering", action="store_true", help="add an object store with faults of its own, and tiered topics")
    parser.add_argument("--s3-server", default="target/s3-server/versitygw")
    parser.add_argument("--upgrade-from", metavar="OLD-SHOAL", help="begin with this binary, and upgrade amid the faults")
    run, for_hosts = parser.parse_known_args()
    if os.getpid() != 1:  # Whatever the run starts, mounts or routes ends with it.
        os.execvp("unshare", [*PRIVATE, sys.executable, *sys.argv])
    run.out.mkdir(parents=True)
    ROUTER.start()

    print(f"seed {run.seed}", flush=True)
    addresses = [f"10.98.0.{number + 1}" for number in range(run.brokers)]
    shared = ["--out", run.out, "--hosts", ",".join(addresses), "--start", int(time.time()) + 15, "--seconds", run.seconds]
    shared += ["--transactions"] * run.transactions + ["--store", STORE] * run.tiering
    shared += ["--upgrade-from", run.upgrade_from] if run.upgrade_from else []
    hosts = [start_on(f"host{number}", address, "host.py", *shared, "--id", number, "--seed", run.seed, "--shoal", run.shoal,
                      "--clients", CLIENTS, "--scratch", run.out / "disks" / str(number), *for_hosts)
             for number, address in enumerate(addresses)]
    if run.tiering:
        hosts.append(start_on("store", STORE, "store.py", *shared, "--seed", run.seed, "--s3-server", run.s3_server,
                              "--scratch", run.out / "disks/store"))
    start_on("clients", CLIENTS, "load.py", *shared, "--rate", run.rate, "--flood", run.flood,
             "--large-every", run.large_every, "--jars", run.jars, "--shoal", run.shoal).wait()
    for host in hosts:
        host.terminate()
    for host in hosts:
        host.wait()
    shutil.rmtree(run.out / "disks")
    short = [] if run.short is None else ["--short", *run.short]
    sys.exit(subprocess.run([sys.executable, HERE / "check.py", run.out, *short]).returncode)


if __name__ == "__main__":
    main()
