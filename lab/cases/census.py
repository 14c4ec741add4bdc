"""What every broker says of the replicas, while the cluster moves copies by itself."""

import struct
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import combinations, groupby

from rig import FAULT, ask, case
from shoal_rig.codec import string
from shoal_rig.shell import until

MOMENT_S = 3  # as in the storm


def replicas(broker):
    """Of each partition of the topic t."""
    reply = ask(broker, 3, 4, struct.pack(">i", 1) + string("t") + b"\0")
    numbers = lambda: tuple(reply.take("i") for _ in range(reply.take("i")))
    for _ in range(reply.take("ii")[1]):
        reply.take("i"), reply.string(), reply.take("i"), reply.string()
    reply.string(), reply.take("iih"), reply.string(), reply.take("b")
    return [(reply.take("hii"), numbers(), numbers())[1] for _ in range(reply.take("i"))]


def answers(broker, seconds):
    """When it was asked, when it had answered, and what."""
    seen, end = [], time.monotonic() + seconds
    while (asked := time.monotonic()) < end:
        layout = replicas(broker)
        seen.append((asked, time.monotonic(), layout)), time.sleep(0.05)
    return seen


def disagreement(seen):
    for partition, last in enumerate(seen[0][-1][2]):
        orders = [[it for it, _ in groupby(layout[partition] for *_, layout in one)] for one in seen]
        if any(order[-1] != last for order in orders):
            return f"partition {partition} ends as {[order[-1] for order in orders]}"
        if any([it for it in a if it in b] != [it for it in b if it in a] for a, b in combinations(orders, 2)):
            return f"partition {partition} went through {orders}"
        stale = [max((asked for asked, _, layout in one if layout[partition] != last), default=0) for one in seen]
        shown = min(answered for one, old in zip(seen, stale) for asked, answered, _ in one if asked > old)
        if max(stale) - shown > MOMENT_S:
            return f"a broker showed a move of partition {partition} over {max(stale) - shown:.1f} s after another"


@case
def moves_are_seen_alike(cluster):
    """A drain is taken back, and the cluster refills that broker. All six show each move in one order, and within a moment."""
    holds_copies = lambda: any(4 in it for it in replicas(1))
    cluster.grow(6), cluster.create("t", "--partitions 60"), cluster.cli("drain 4 --no-wait")
    assert until(60, lambda: not holds_copies()), "it was not drained"
    with ThreadPoolExecutor(6) as pool:
        seen = pool.map(lambda broker: answers(broker, 25), range(1, 7))
        time.sleep(1), FAULT and cluster.cli("drain 4 --cancel")
        seen = list(seen)
    assert holds_copies() == FAULT, "no copy came back"
    return disagreement(seen)
