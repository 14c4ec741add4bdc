"""A copy that is cut back after an override keeps the holes that compaction made for the records which it has now lost."""
import subprocess
import time

from quorums import look_through, place, voters
from rig import FAULT, case
from shoal_rig.shell import until


@case
def cut_copy_keeps_its_holes(cluster):
    """The control lets nothing be compacted before the override."""
    cluster.grow(7), until(20, lambda: len(voters(cluster, 1)) == 5), place(cluster, "t", [4, 5, 3]), look_through(cluster, 1)
    cluster.cli("settings set auto.leader.rebalance.enable=false")  # only so that the change of leader comes when the case wants it
    lag = "" if FAULT else "min.compaction.lag.ms=3600000"
    assert cluster.cli(f"topic set t cleanup.policy=compact segment.ms=1000 {lag}").returncode == 0
    write = lambda keys, value: cluster.cli("produce t -s :", "".join(f"{key}:{value}\n" for key in keys)).returncode == 0
    read = lambda: cluster.cli("consume t -s :").stdout.splitlines()
    assert write(range(100), "first") and write(["tail"], "x")
    time.sleep(2), cluster.stop(3), time.sleep(14)
    assert write(range(100), "second")
    for n in range(25):  # for compaction
        write([f"filler{n}"], "x"), time.sleep(1)
    assert FAULT != ("0:first" in read()), "compaction did not do as planned"
    cluster.end(4), time.sleep(14), cluster.end(5), time.sleep(4), cluster.start(3), time.sleep(10)
    assert "Forced" in cluster.cli("force-leader --yes").stdout
    cluster.start(4), cluster.start(5), time.sleep(8)
    assert until(40, lambda: cluster.cli("losses acknowledge") and cluster.healthy(1)) and write(["after"], "x")
    leader, before = cluster.leader("t"), read()
    assert len(before) == 102
    cluster.stop(leader), cluster.wipe(leader), cluster.start(leader)  # the runbook's "A lost disk"
    assert cluster.healthy()
    gone = set(before) - set(read())
    files = [file for broker in (3, 4, 5) for file in cluster.data(broker).glob("logs/set-aside.*")]
    kept = subprocess.run([cluster.shoal, "losses", "read", "-s", ":", *files], text=True, capture_output=True).stdout.splitlines()
    return gone and f"{len(gone)} of the {len(before)} keys that broker {leader} served after the repair are gone, {len(gone - set(kept))} from every disk; the status is Healthy"
