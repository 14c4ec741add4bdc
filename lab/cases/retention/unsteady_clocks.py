"""A wall clock that dips while deciders are busy."""

import threading
import time

from shoal_rig.codec import about, batch, blob, pack
from shoal_rig.shell import until
from support.requests import write_to
from support.rig import FAULT, ask, case


def earliest(topic, partition=0, broker=1):
    error, _, offset = ask(broker, 2, 1, pack("i", -1) + about(topic, pack("q", -2), partition)).partition("hqq")
    return None if error else offset


@case
def restart_ages_records_after_an_unsteady_clock(cluster):
    """The wall clock dips by an hour now and then while one decider is busy. Later a backfill arrives, and the broker restarts."""
    cluster.environment["SHOAL_DECIDERS"] = "2"  # the default, with four cores or more
    cluster.grow(1), cluster.create("t", "--partitions 4 --set retention.ms=40s")
    over, old = threading.Event(), batch(b"k", b"v", age_s=86_400)

    def dip():
        while FAULT and not over.wait(0.13):
            cluster.harm(1, clock_s=-3600), time.sleep(0.01), cluster.harm(1)

    (thread := threading.Thread(target=dip)).start()
    began = time.monotonic()
    while time.monotonic() < began + 70:
        write_to("t", {0: old}), time.sleep(0.002)
    over.set(), thread.join(), time.sleep(5)

    offset = ask(1, 0, 3, pack("hhi", -1, -1, 5000) + about("t", blob(old))).partition("hq")[1]
    arrived = time.monotonic()
    assert write_to("t", {index: old for index in (1, 2, 3)}) == 3
    cluster.stop(1), cluster.start(1)
    if until(30, lambda: (earliest("t") or 0) > offset):
        return f"a record was deleted {time.monotonic() - arrived:.0f} s after it arrived, with retention.ms=40s"
