"""A broker that reaches the object store, but not its peers."""

import signal
import time

from shoal_rig.shell import until
from support.requests import local_start
from support.rig import FAULT, case
from support.tiering import await_cold, fill_tiered, with_store


def restart_beside_a_cut_off_broker(cluster, size, replicas):
    (
        cluster.segment(size),
        with_store(cluster, size, replicas),
        fill_tiered(cluster, 0, 50),
        await_cold(cluster, 50),
        time.sleep(3),
    )
    away = cluster.running.pop(3)  # Clients no longer ask it.
    cluster.cut([3]), time.sleep(10), fill_tiered(cluster, 50, 10)
    FAULT or away.kill()
    cluster.end(*(others := list(cluster.running)), how=signal.SIGTERM), [cluster.start(it) for it in others]
    assert until(40, lambda: cluster.leader("t") in others), "there is no leader"
    fill_tiered(cluster, 60, 100)
    if not until(70, lambda: local_start(cluster) >= 160):
        status, start = " ".join(cluster.cli("status").stdout.split()), local_start(cluster)
        away.kill()
        began = time.monotonic()
        await_cold(cluster, 160)
        return f"nothing is uploaded for 70 s (local start {start} of 160), until {time.monotonic() - began:.0f} s after broker 3 is killed: {status[:900]}"


@case(ci=True)
def cut_off_broker_stops_all_uploads(cluster):
    """N70. Broker 3 is cut off from its peers, but reaches the store. The other two restart. In the control broker 3 is dead."""
    return restart_beside_a_cut_off_broker(cluster, 3, (1, 2, 3))


@case
def cut_off_broker_of_five_stops_all_uploads(cluster):
    """The same with five brokers. Broker 3 has no copy of the topic."""
    return restart_beside_a_cut_off_broker(cluster, 5, (1, 2, 4))


@case(ci=True)
def cut_off_broker_stops_all_deletions(cluster):
    """Broker 3 is cut off from its peers, the other two restart, and all records are deleted. In the control broker 3 is dead."""
    cluster.segment(3)
    store = with_store(cluster, 3)
    first = fill_tiered(cluster, 0, 50)[0].encode()
    await_cold(cluster, 50), time.sleep(3)
    objects = [it for it in store.rglob("*") if it.is_file() and first in it.read_bytes()]
    assert objects, "no object has the record"
    away = cluster.running.pop(3)
    cluster.cut([3]), time.sleep(10)
    FAULT or away.kill()
    cluster.end(1, 2, how=signal.SIGTERM), cluster.start(1), cluster.start(2)
    assert until(40, lambda: cluster.leader("t") in (1, 2)), "there is no leader"
    fill_tiered(cluster, 50, 1), cluster.delete_records("t", 51)
    return not until(100, lambda: not any(it.exists() for it in objects)) and "the object is still there after 100 s"
