"""Stock producers offer three times what the links can carry."""

import time

from shoal_rig.shell import until
from support.placement import place
from support.requests import in_sync
from support.rig import FAULT, case
from support.wires import Stock, now, verdict, view, wired

MBIT, RECORD_BYTES, SECONDS = 40, 10_000, 50


def unless_it_slows_down_evenly(cluster, leaders, create):
    wires, writers = wired(cluster, 3, 6)
    wires.rate(MBIT, queue_ms=100), create()
    limit = leaders * MBIT * 125_000 / 2 / RECORD_BYTES
    since, before = now(), view(cluster).partitions
    stock = Stock(cluster, "stock", 6, 3 * limit, RECORD_BYTES, {"queue.buffering.max.kbytes": 30_000})
    time.sleep(5 + SECONDS)
    share, gap, refusals = stock.rate(SECONDS) / limit, max(writers.gaps(since).values()), writers.refusals(since)
    moved = sum(it.epoch != before[name].epoch for name, it in view(cluster).partitions.items())
    stock.stop()
    harm = (share < 0.8 or gap >= 5 or refusals or moved) and (
        f"{share:.2f} of the limit was acknowledged, light writers waited {gap} s and got {refusals}, and {moved} leaders moved"
    )
    return verdict(wires, writers, harm)


@case(in_memory=True)
def threefold_load_fills_narrow_links(cluster):
    """P62. Three brokers lead and follow over uplinks of 40 Mbit/s. 80% of the limit gets through, and so do light writers."""
    return unless_it_slows_down_evenly(cluster, 3, lambda: cluster.create("stock", "--partitions 12"))


@case(in_memory=True)
def threefold_load_moves_no_lone_leader(cluster):
    """P62. The same, if one broker leads all of that load."""
    return unless_it_slows_down_evenly(cluster, 1, lambda: place(cluster, "stock", [1, 2, 3]))


@case(in_memory=True)
def follower_stays_out_while_links_are_full(cluster):
    """P115. A follower is away for 3 s, while its leader is offered three times what its uplink carries."""
    wires, writers = wired(cluster, 3, 6)
    wires.rate(MBIT, queue_ms=100), place(cluster, "stock", [1, 2, 3])
    rate = (3 if FAULT else 0.3) * MBIT * 125_000 / 2 / RECORD_BYTES
    stock = Stock(cluster, "stock", 6, rate, RECORD_BYTES, {"queue.buffering.max.kbytes": 30_000})
    time.sleep(8), cluster.end(3), time.sleep(3), cluster.start(3), time.sleep(2)
    since, is_back = now(), until(60, lambda: 3 in in_sync("stock"))
    gap = max(writers.gaps(since).values())
    stock.stop()
    harm = (not is_back and "it is not in sync after 60 s") or (gap >= 5 and f"light writers waited {gap} s")
    return verdict(wires, writers, harm)
