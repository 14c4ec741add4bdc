"""Brokers that are put back give out the same leader epochs again, so a copy of the lost history passes for one of the new."""
import os
import shutil
import time
from collections import Counter

from quorums import look_through, place, put
from rig import FAULT, case
from shoal_rig.codec import batch
from shoal_rig.disk import put_back
from shoal_rig.shell import sh


@case
def two_histories_one_epoch(cluster, by_command=False):
    """All brokers but the last are put back to a cold snapshot, and the last returns late. The control puts that back too."""
    last = int(os.environ.get("BROKERS", 5))
    everyone = range(1, last + 1)
    cluster.grow(last), time.sleep(3), place(cluster, "t", [1, 2, last])
    cluster.cli("settings set auto.leader.rebalance.enable=false")
    by_command or cluster.go_unattended()
    assert put(cluster, "t", batch(b"k", b"base", 10))
    time.sleep(2), cluster.end(*everyone)
    restored = everyone[:-1] if FAULT else everyone
    [sh(f"cp -a {cluster.data(broker)} {cluster.folder}/{broker}.snapshot") for broker in restored]
    [cluster.start(broker) for broker in everyone]
    assert cluster.healthy() and put(cluster, "t", batch(b"k", b"lost", 100))
    time.sleep(2), cluster.end(*everyone)
    [put_back(cluster.data(broker), cluster.folder / f"{broker}.snapshot") for broker in restored]
    [cluster.start(broker) for broker in everyone[:-1]]
    by_command and cluster.go_on_without(last)
    assert put(cluster, "t", batch(b"k", b"new", 100), 40) and put(cluster, "t", batch(b"k", b"more", 10))
    cluster.start(last), look_through(cluster, 1), time.sleep(15)
    cluster.cli("losses acknowledge")
    if not cluster.healthy(3):  # the runbook: "Stop it, move its `metadata` folder away, and start it again"
        cluster.end(last), shutil.rmtree(cluster.data(last) / "metadata"), cluster.start(last), time.sleep(8)
    cluster.cli("losses acknowledge")
    seen = {}
    for broker in (1, 2, 1, 2, None):
        assert cluster.healthy()
        seen[cluster.leader("t")] = dict(Counter(cluster.read("t")))
        if broker == 1:
            cluster.stop(1), time.sleep(1), cluster.stop(2), time.sleep(2), cluster.start(1), cluster.start(2)
    return len(set(map(str, seen.values()))) > 1 and f"the cluster is Healthy, and its leaders serve {seen}"


@case
def two_histories_one_epoch_by_command(cluster):
    """The same under the defaults, with `shoal gone`."""
    return two_histories_one_epoch(cluster, by_command=True)
