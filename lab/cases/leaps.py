"""Records that were stamped while all clocks were behind must outlast the clocks' correction."""
import os
import time

from rig import FAULT, case
from running_time import await_date
from shoal_rig.codec import batch
from shoal_rig.shell import until


@case
def leap_back_is_believed_later(cluster):
    """BEHIND_S is the clocks' error. The control corrects them before they have run up to within an hour of where they were."""
    behind_s = int(os.environ.get("BEHIND_S", 3660))
    cluster.grow(3)
    cluster.create("t", "--partitions 1 --set retention.ms=3600000 --set message.timestamp.type=LogAppendTime")
    cluster.create("right")
    time.sleep(3)
    for broker in (1, 2, 3):
        cluster.harm(broker, clock_s=-behind_s)
    leapt = time.time()
    await_date(cluster, -behind_s)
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


@case
def restart_ends_doubt_of_leap_back(cluster):
    """The clocks fall BEHIND_S behind, and all brokers are then down for OUTAGE_S. With OUTAGE_S=0 they restart one by one.
    The control leaves out the restart. After one, no broker can tell a right timestamp from one that is ahead, so it
    may be refused, and must then not be stored."""
    behind_s, outage_s = int(os.environ.get("BEHIND_S", 7000)), int(os.environ.get("OUTAGE_S", 3500))
    cluster.grow(3)
    cluster.create("t", "--partitions 1 --set retention.ms=3600000 --set message.timestamp.type=LogAppendTime"), cluster.create("right")
    time.sleep(3)
    set_clocks = lambda seconds: [cluster.harm(broker, clock_s=seconds) for broker in (1, 2, 3)]
    set_clocks(-behind_s)
    await_date(cluster, -behind_s)
    time.sleep(0 if outage_s else behind_s - 3590)
    passed_s = outage_s if FAULT else 0
    if passed_s:
        cluster.end(1, 2, 3), set_clocks(passed_s - behind_s), [cluster.start(broker) for broker in (1, 2, 3)]
    elif FAULT:
        for broker in (1, 2, 3):
            cluster.stop(broker), cluster.start(broker), cluster.healthy()
    cluster.healthy(), time.sleep(8)
    accepted = cluster.write("right", batch(b"k", b"v", age_s=-passed_s))
    assert cluster.write("t", batch(b"k", b"v", 100))
    time.sleep(2), set_clocks(passed_s)
    if until(40, lambda: cluster.cli("consume t").returncode == 0 and len(cluster.read("t")) < 100):
        return f"{100 - len(cluster.read('t'))} of 100 records that are seconds old are gone, with retention.ms of an hour; a right timestamp was accepted: {accepted}"
    if FAULT:
        return len(cluster.read("right")) != bool(accepted) and "the answer to a right timestamp was wrong"
    return not accepted and "a right timestamp was refused"
