"""A stranger's flood at a broker that is short of processor time."""

import os
import subprocess
import sys
import time
from contextlib import suppress

from rig import FAULT, HERE, ask, case
from shoal_rig.shell import sh

PASSWORD = "a-long-password"


@case
def newcomer_waits_behind_a_flood(cluster):
    """A broker shares one core with 24 busy loops, while a stranger pipelines on 4,000 connections. The control has no stranger."""
    cluster.environment.update(SHOAL_SASL="true", SHOAL_ADMIN_PASSWORD=PASSWORD)
    os.environ.update(SHOAL_USER="admin", SHOAL_PASSWORD=PASSWORD, PYTHONPATH=str(HERE))
    cluster.segment(3), sh("ip addr add 10.9.0.253/24 dev br0"), cluster.grow(3)
    core = str(max(os.sched_getaffinity(0)))
    sh(f"taskset -apc {core} {cluster.running[1].pid}")
    others = [subprocess.Popen(["taskset", "-c", core, "sh", "-c", "while :; do :; done"]) for _ in range(24)]
    if FAULT:
        attack = [sys.executable, HERE.parent / "storm/attack.py", "1", "12"]
        others.append(subprocess.Popen(attack, start_new_session=True, stdout=subprocess.DEVNULL))
    longest, end = 0, time.monotonic() + 12
    while (began := time.monotonic()) < end:
        with suppress(TimeoutError):
            ask(1, 18, 0, b"")
        longest = max(longest, time.monotonic() - began)
        time.sleep(0.05)
    for process in others:
        process.kill()
    return longest > 2 and f"a new connection waited {longest:.1f} s for its first answer"
