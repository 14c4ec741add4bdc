"""Clocks that leapt back are believed again as soon as they have run up to within an hour of the date on record."""
import os
import time

from rig import FAULT, batch, case, until


@case
def leap_back_is_believed_later(cluster):
    """BEHIND_S is the clocks' error. The doubt lasts for BEHIND_S - 3605 s. The control corrects the clocks before that."""
    behind_s = int(os.environ.get("BEHIND_S", 3660))
    cluster.grow(3)
    cluster.create("t", "--partitions 1 --set retention.ms=3600000 --set message.timestamp.type=LogAppendTime")
    cluster.create("right")
    time.sleep(3)
    is_doubted = lambda: "clocks are all" in cluster.cli("status").stdout
    for broker in (1, 2, 3):
        cluster.harm(broker, clock_s=-behind_s)
    leapt = time.time()
    assert until(30, is_doubted), "the leap was not noticed"
    assert cluster.write("right", batch(b"k", b"v"))
    if FAULT:
        time.sleep(max(0, leapt + behind_s - 3605 + 15 - time.time()))
    accepted = cluster.write("right", batch(b"k", b"v"))
    assert cluster.write("t", batch(b"k", b"v", 100))
    written = time.time()
    time.sleep(2)
    for broker in (1, 2, 3):
        cluster.harm(broker)
    if until(40, lambda: cluster.cli("consume t").returncode == 0 and len(cluster.read("t")) < 100):
        return f"{100 - len(cluster.read('t'))} of 100 records are gone {time.time() - written:.0f} s after they were acknowledged, with retention.ms of an hour"
    return not accepted and "a right timestamp was refused"
