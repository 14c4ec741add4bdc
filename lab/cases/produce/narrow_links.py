"""Backlogs, bursts and catching up, on links that carry little."""

import time

from shoal_rig.shell import until
from support.rig import FAULT, case
from support.wires import Stock, not_the_controller, now, short, verdict, view, wired


@case(in_memory=True)
def backlog_becomes_a_storm_of_retries(cluster):
    """Stock librdkafka fills 35% of three uplinks of 40 Mbit/s. One machine is off for 20 s. A minute after its return, all should be well."""
    wires, writers = wired(cluster, 3, 6)
    wires.rate(40, queue_ms=100)
    cluster.create("stock", "--partitions 12")
    stock = Stock(cluster, "stock", 6, 250, 10_000, {"enable.idempotence": "false"})
    time.sleep(10)
    if FAULT:
        wires.power_off(victim := not_the_controller(cluster))
    time.sleep(20)
    if FAULT:
        wires.power_on(victim)
    time.sleep(60)
    since, waited = now(), stock.waiting()
    time.sleep(50)
    rate, waiting, gap, lacking = stock.rate(50), stock.waiting(), max(writers.gaps(since).values()), short(cluster)
    stock.stop(), wires.rate(0, 0), cluster.healthy(30)
    wrong, repeats = stock.check(cluster)
    collapse = (waiting > max(waited, 2500) or gap > 15) and (
        f"60 to 110 s after the return, {rate:.0f} of 250 records a second were acknowledged, the backlog went from {waited} to {waiting},"
        f" a light writer got nothing through for {gap} s, {lacking[0]} of {lacking[1]} partitions lacked a copy,"
        f" and the log has {repeats} repeats beside {len(stock.acknowledged)} acknowledged records"
    )
    return verdict(wires, writers, "; ".join(filter(None, [collapse, *wrong])))


@case(in_memory=True)
def burst_on_narrow_links_moves_leaders(cluster):
    """No fault. Idempotent librdkafka writes 200 MB at once, over uplinks of 40 Mbit/s, with shedding on. The control writes 5 MB."""
    wires, writers = wired(cluster, 3, 6)
    assert cluster.cli("settings set load.shedding.enable=true").returncode == 0
    wires.rate(40, queue_ms=100)
    cluster.create("stock", "--partitions 12")
    stock = Stock(cluster, "stock", 12, 10, 10_000, {"enable.idempotence": True})
    time.sleep(5)
    since, before, stock.extra = now(), view(cluster).partitions, 20_000 if FAULT else 500
    until(150, lambda: len(stock.acknowledged) > stock.extra + 100)
    took, gap, refused = now() - since, max(writers.gaps(since).values()), writers.refusals(since).get(7, 0)
    stock.stop(), wires.rate(0, 0), cluster.healthy(40)
    moved = sum(it.epoch != before[name].epoch for name, it in view(cluster).partitions.items())
    wrong, repeats = stock.check(cluster)
    harm = (refused or moved) and (
        f"in a burst of {took:.0f} s light writers were refused {refused} times and got nothing through for {gap} s,"
        f" and {moved} of {len(before)} partitions changed their leaders"
    )
    return verdict(
        wires, writers, "; ".join(filter(None, [harm, *wrong, repeats and f"{repeats} records are stored twice"]))
    )


@case(in_memory=True)
def catching_up_buries_live_writes(cluster):
    """A broker that has missed 400 MB returns over uplinks of 50 Mbit/s with queues of 1 s. Nobody writes but six light writers."""
    wires, writers = wired(cluster, 3, 6, pause=0.1)
    cluster.create("stock", "--partitions 6")
    cluster.stop(away := not_the_controller(cluster))
    stock = Stock(cluster, "stock", 1, 200, 100_000)
    assert until(90, lambda: len(stock.acknowledged) >= (4000 if FAULT else 1))
    stock.stop(), wires.ways(40), wires.rate(50, queue_ms=1000)
    time.sleep(4)
    calm = now()
    time.sleep(4)
    since = now()
    cluster.start(away)
    time.sleep(5)
    until(120, lambda: short(cluster)[0] == 0)
    usual, waits, refused = writers.waits(calm, since), writers.waits(since + 3), writers.refusals(since).get(7, 0)
    usual, typical = 1000 * usual[len(usual) // 2], 1000 * waits[len(waits) // 2]
    harm = (refused or typical > 8 * usual) and (
        f"for {now() - since:.0f} s the median write took {typical:.0f} ms where it had taken {usual:.0f}, and {refused} timed out"
    )
    return verdict(wires, writers, harm)
