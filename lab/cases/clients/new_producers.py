"""Transactional producers of franz-go that start while a broker cannot serve."""

import signal
import subprocess
import time

from support.paths import TRANSACTION_PROGRAMS
from support.proxy import spawn
from support.rig import FAULT, case
from support.stock_clients import build_go, server_list


def newcomers(cluster, meanwhile):
    """300 producers of franz-go start within 15 s, and each commits a record. A thread makes the fault, and mends it."""
    program = build_go(cluster, (TRANSACTION_PROGRAMS / "newcomers.go").read_text())
    (
        cluster.create("t", "--partitions 3"),
        subprocess.run([program, seeds := server_list(cluster), "1"], capture_output=True, timeout=60),
    )
    spawn(meanwhile)
    said = subprocess.run([program, seeds, "15"], text=True, capture_output=True, timeout=150).stdout.splitlines()
    assert len(said) == 300 and cluster.healthy(), "the producers have not all ended, or the cluster is not whole again"
    failed = [it for it in said if "closed the connection immediately" in it]
    return failed and f"{len(failed)} of 300 producers fail: {max(failed, key=failed.count)}"


@case
def cut_off_broker_fails_new_producers_of_franz_go(cluster):
    """One of three brokers is cut off from the others for 14 s, while transactional producers start. The control has no cut."""
    cluster.segment(3), cluster.grow(3)
    return newcomers(cluster, lambda: (FAULT and cluster.cut([3]), time.sleep(14), cluster.mend()))


@case
def waiting_broker_fails_new_producers_of_franz_go(cluster):
    """All brokers are stopped, and one is back 6 s before the others, while transactional producers start. The control has no stop."""
    cluster.grow(3)

    def restart():
        cluster.end(1, 2, 3, how=signal.SIGTERM), cluster.start(3), time.sleep(6), cluster.start(1), cluster.start(2)

    return newcomers(cluster, restart if FAULT else lambda: None)
