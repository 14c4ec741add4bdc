"""A copy that was rebuilt from thinned batches is only cut after an override, and keeps its holes."""
import time

from quorums import look_through, place, voters
from rig import FAULT, case
from shoal_rig.shell import until


@case
def rebuilt_copy_keeps_its_holes(cluster):
    """Broker 5 gets a new disk before the override. In the control it keeps its own."""
    cluster.grow(7), until(20, lambda: len(voters(cluster, 1)) == 5), place(cluster, "t", [4, 5, 3]), look_through(cluster, 1)
    cluster.cli("settings set auto.leader.rebalance.enable=false")
    assert cluster.cli("topic set t cleanup.policy=compact segment.ms=1000").returncode == 0
    write = lambda keys, value: cluster.cli("produce t -s :", "".join(f"{key}:{value}\n" for key in keys)).returncode == 0
    read = lambda: cluster.cli("consume t -s :").stdout.splitlines()
    assert write([*range(100), "tail"], "first")  # one batch, which keeps one record
    time.sleep(2), cluster.stop(3), time.sleep(14)
    assert write(range(100), "second")
    for n in range(25):  # for compaction
        write([f"filler{n}"], "x"), time.sleep(1)
    assert "0:first" not in read(), "compaction did not do as planned"
    assert cluster.cli("topic set t segment.ms=604800000").returncode == 0  # the default
    if FAULT:
        cluster.stop(5), cluster.wipe(5), cluster.start(5), time.sleep(12)
    cluster.end(4), time.sleep(14), cluster.end(5), time.sleep(4), cluster.start(3), time.sleep(10)
    assert "Forced" in cluster.cli("force-leader --yes").stdout
    cluster.start(4), cluster.start(5), time.sleep(8)
    assert until(40, lambda: cluster.cli("losses acknowledge") and cluster.healthy(1)) and write(["after"], "x")
    seen = {}
    for _ in range(5):
        leader = cluster.leader("t")
        seen[leader] = len(read())
        if 5 in seen:
            break
        cluster.stop(4), time.sleep(1), cluster.stop(3), time.sleep(2), cluster.start(3), cluster.start(4)
        assert cluster.healthy()
    assert 5 in seen
    return len(set(seen.values())) > 1 and f"the status is Healthy, and the number of keys that each leader serves is {seen}"
