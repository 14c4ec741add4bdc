"""Each broker's share of the traffic, seen from outside: how fast the partitions that it leads and holds grow."""

import struct
import time
from collections import Counter
from time import monotonic

import probe
from shoal_rig.codec import listing, pack

EVERY_S = 1
WINDOW_S = 5
TOLERANCE = 0.2


def ends(host, partitions):
    """ListOffsets v1: the latest offset of those partitions that this broker still leads."""
    reply = probe.ask(host, 2, 1, pack("i", -1) + listing(partitions, lambda _: pack("q", -1)))
    answers = {partition: reply.take("hqq") for partition in reply.partitions()}
    return {partition: offset for partition, (error, _, offset) in answers.items() if not error}


def held_since(times, holds):
    """The first time from which it held to the end, or None."""
    since = None
    for when, is_so in zip(times, holds):
        since = (when if since is None else since) if is_so else None
    return since


class Shares:
    def __init__(self, brokers):
        self.brokers, self.offsets = brokers, {}
        self.looks = []  # (seconds into the run, records led by broker, records stored by broker)
        self.partitions, self.leader_moves, self.copies_moved, self.last_move_s = {}, 0, 0, None

    def watch(self, start, end):
        while (now := monotonic()) < end:
            try:
                self.look(now - start)
            except (OSError, struct.error, IndexError):
                pass
            time.sleep(max(now + EVERY_S - monotonic(), 0))

    def look(self, when):
        partitions = probe.view(self.brokers[0].host).partitions
        for name, now in partitions.items():
            before = self.partitions.get(name, now)
            arrivals = len(set(now.replicas) - set(before.replicas))
            self.leader_moves += now.leader != before.leader
            self.copies_moved += arrivals
            if arrivals or now.leader != before.leader:
                self.last_move_s = round(when)
        self.partitions, latest, led, stored = partitions, {}, Counter(), Counter()
        for broker in self.brokers:
            if its := [name for name, partition in partitions.items() if partition.leader == broker.node]:
                latest |= ends(broker.host, its)
        for name, offset in latest.items():
            records = offset - self.offsets.get(name, offset)
            led[partitions[name].leader] += records
            stored.update({node: records for node in partitions[name].isr})
        self.offsets |= latest
        self.looks.append((when, led, stored))

    def ratios(self, column):
        """For each look, its time and each broker's part over the seconds before it, with 1 for the mean."""
        for when, *_ in self.looks:
            counts = sum((look[column] for look in self.looks if when - WINDOW_S < look[0] <= when), Counter())
            if total := counts.total():
                yield round(when), [counts[broker.node] * len(self.brokers) / total for broker in self.brokers]

    def result(self, added):
        """`even_s`: from when the busiest leader stayed within the tolerance, and the `added` brokers too."""
        times, led = zip(*self.ratios(1))
        _, stored = zip(*self.ratios(2))
        is_even = lambda ratios: max(ratios) <= 1 + TOLERANCE and all(it >= 1 - TOLERANCE for it in ratios[len(ratios) - added :])
        return {
            "even_s": held_since(times, map(is_even, led)),
            "stored_even_s": held_since(times, map(is_even, stored)),
            "worst": round(max(map(max, led)), 2),
            "led_at_end": [round(ratio, 2) for ratio in led[-1]],
            "stored_at_end": [round(ratio, 2) for ratio in stored[-1]],
            "leader_moves": self.leader_moves,
            "copies_moved": self.copies_moved,
            "last_move_s": self.last_move_s,
        }
