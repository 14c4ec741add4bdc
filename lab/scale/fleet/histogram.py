"""Waits as pairs of microseconds and count, which can be added up across machines and seconds."""

import math
from collections import Counter

STEP = 1.01


def coarsen(pairs):
    """Rounds each wait up to the next step, so that a long run's files stay small and no figure gets kinder."""
    counts = Counter()
    for micros, count in pairs:
        counts[math.ceil(STEP ** math.ceil(math.log(max(micros, 1), STEP)))] += count
    return sorted(counts.items())


def together(histograms):
    counts = Counter()
    for pairs in histograms:
        counts.update(dict(pairs))
    return sorted(counts.items())


def percentile_ms(pairs, percent):
    remaining = sum(count for _, count in pairs) * percent / 100
    for micros, count in pairs:
        remaining -= count
        if remaining <= 0:
            return round(micros / 1000, 1)
    return None
