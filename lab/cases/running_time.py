"""Only running time permits deletion."""

import struct
import time

from quorums import put
from rig import FAULT, ask, case
from shoal_rig.codec import about, batch
from shoal_rig.shell import until

DAY = 86_400


def await_date(cluster, clock_s):
    """Until the brokers go by a date that is so far ahead. Otherwise a case might pass before its fault had begun."""
    cluster.create("date", "--partitions 1 --set message.timestamp.type=LogAppendTime")

    def is_stamped_so():
        records = batch(b"k", b"v")
        body = struct.pack(">hhi", -1, -1, 5000) + about("date", struct.pack(">i", len(records)) + records)
        error, _, stamp_ms = ask(cluster.leader("date"), 0, 3, body).partition("hqq")
        return not error and abs(stamp_ms / 1000 - time.time() - clock_s) < 30

    time.sleep(7)
    assert until(22, is_stamped_so), "the leap was not noticed"


@case
def producer_clock_deletes_early(cluster):
    """One producer's clock is 8 days behind, and every setting is the default. Ten minutes pass on all wall clocks."""
    cluster.grow(3)
    cluster.create("t")
    time.sleep(4)
    assert put(cluster, "t", batch(b"k", b"v", 100, age_s=8 * DAY * FAULT))
    for broker in (1, 2, 3):
        cluster.harm(broker, clock_s=600)

    def is_empty():
        time.sleep(1)
        ran = cluster.cli("consume t")
        return ran.returncode == 0 and not ran.stdout

    return until(15, is_empty) and "100 acknowledged records are gone after ten minutes of a week's retention"
