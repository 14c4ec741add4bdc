"""What `pairs` and `rebuilds` share: their options, and a cluster in a network and a process space of its own."""

import argparse
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager

from support.rig import Cluster
from shoal_rig.shell import PRIVATE, sh


def say(words: object) -> None:
    print(f"{time.strftime('%T')} {words}", flush=True)


@contextmanager
def apart(parser: argparse.ArgumentParser) -> Iterator[tuple[Cluster, argparse.Namespace]]:
    """Fails if a broker has panicked."""
    parser.add_argument("shoal")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--minutes", type=float, default=3)
    parser.add_argument("--keep", help="a folder for the brokers' logs")
    options = parser.parse_args()
    if os.getpid() != 1:
        sys.exit(subprocess.call([*PRIVATE, sys.executable, *sys.argv]))
    sh("ip link set lo up")
    os.environ["STORM_HISTORY"] = os.devnull
    with tempfile.TemporaryDirectory() as folder:
        cluster = Cluster(os.path.abspath(options.shoal), folder)
        try:
            yield cluster, options
        finally:
            (cluster.folder / "events.log").write_text(cluster.events())
            cluster.end(*cluster.running)
            sh(f"umount -lq {folder}/* || true")
            logs = list(cluster.folder.glob("*.log"))
            for log in logs if options.keep else []:
                os.makedirs(options.keep, exist_ok=True)
                shutil.copy(log, options.keep)
            panics = [it for log in logs for it in re.findall(r"panicked.*\n.*", log.read_text())]
            assert not panics, panics
