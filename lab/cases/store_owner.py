"""Which copy of a cluster may change the object store."""

import os
import re
import signal
import time

from doors import do
from old_data import Relay, files_of_partition, tier
from quorums import cli_at, place, start
from rig import FAULT, LIBC, Cluster, case, host
from shoal_rig.shell import sh, until
from tiers import await_cold, fill, with_store

NEW_NETWORK = 0x40000000


@case
def drill_in_containers_deletes_production_objects(cluster):
    """The runbook's drill, in a network of its own, with production's addresses and machine id. It deletes a tiered topic."""
    with_store(cluster, 3)
    values = fill(cluster, 0, 100)
    await_cold(cluster, 100), cluster.end(1, 2, 3, how=signal.SIGTERM)
    (cluster.folder / "drill").mkdir()
    drill = Cluster(cluster.shoal, cluster.folder / "drill")
    drill.environment, drill.size = cluster.environment, 3
    for broker in 1, 2, 3:
        sh(f"cp -a {cluster.data(broker)} {drill.data(broker)}"), cluster.start(broker)
    assert cluster.healthy()
    home = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
    assert LIBC.unshare(NEW_NETWORK) == 0
    sh("ip link set lo up")
    for broker in 1, 2, 3:
        drill.harm(broker), drill.start(broker)
    assert (adopted := drill.tell_seeds("adopt")).returncode == 0, adopted.stderr
    assert not FAULT or until(40, lambda: drill.cli("topic delete t --yes").returncode == 0)
    time.sleep(35), drill.end(1, 2, 3)
    assert LIBC.setns(home, 0) == 0 and cluster.leader("t") > 0
    read = cluster.cli("consume t", seconds=20).stdout.split()
    return read != values and f"production reads {len(read)} of its 100 acknowledged records"


@case
def drill_takes_the_store_from_a_real_recovery(cluster):
    """A drill, in which a tiered topic was deleted, still runs. Production is recovered, and is given the store."""
    store = with_store(cluster, 3)
    values = fill(cluster, 0, 100)
    await_cold(cluster, 100), cluster.end(1, 2, 3, how=signal.SIGTERM)
    for first in 4, 7:
        join = ",".join(f"{host(first + at)}:9093" for at in range(3))
        for at in range(3):
            sh(f"cp -a {cluster.data(1 + at)} {cluster.data(first + at)}")
            start(cluster, first + at, id=1 + at, join=join)
        assert cluster.tell_seeds("adopt", join).returncode == 0
    assert not FAULT or until(40, lambda: cli_at(cluster, 4, "topic delete t --yes").returncode == 0)
    advice = until(60, lambda: re.search(r"(\S+/owner/given-to-[\d-]+)", cli_at(cluster, 7, "status").stdout))
    assert advice, "the status does not say how to hand the store over"
    (store / advice[1]).touch()
    for _ in range(2):  # It must read after 15 s, and after the 30 s that the drill may take to begin deleting.
        time.sleep(15)
        if (read := cli_at(cluster, 7, "consume t").stdout.split()) != values:
            return f"the recovered production reads {len(read)} of its 100 acknowledged records"
    assert until(15, lambda: "object store" not in cli_at(cluster, 7, "status").stdout), "it has not got the store"
    assert cli_at(cluster, 7, "topic delete t --yes").returncode == 0
    return not until(15, lambda: not files_of_partition(store)) and "the new owner deletes nothing"


@case
def full_store_is_never_emptied_after_a_restart(cluster):
    """The store takes no put, but lists and deletes. The brokers are restarted, and a topic is deleted to make room."""
    store = Relay(cluster)
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), tier(cluster)
    fill(cluster, 0, 100), await_cold(cluster, 100)

    def refuse_puts(piece):
        if piece.startswith(b"PUT "):
            raise OSError

    store.before = refuse_puts
    for broker in (1, 2, 3) * FAULT:
        cluster.stop(broker), cluster.start(broker), cluster.healthy(6)
    do(cluster, "topic delete t --yes")
    return not until(100, lambda: not files_of_partition(store.folder)) and "the deleted topic's objects stay"
