"""When the slow writes of a run were due, and what else happened then. README.md says how to read it."""

import re
from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import accumulate, groupby, pairwise
from typing import Any

from recorder import Recorder
from timeline import Line, duration_ms

# The load counts each tenth's writes by the whole milliseconds of their waits.
Tenths = Sequence[Sequence[int]]
# A tenth belongs to an episode if this share of its writes were slow.
NOTABLE = 0.02
SHOWN = 12
# After a fault's start or end, the cluster is taken to be settling for so long.
SETTLING_S = 5


def slow_ms(tenths: Tenths, limit_ms: int) -> list[float]:
    """The slow writes of each tenth, as the milliseconds in which so many are due. A minute's p99 allows 600."""
    return [100 * sum(waits[limit_ms:]) / max(sum(waits), 1) for waits in tenths]


def percentile_ms(tenths: Tenths, percent: float) -> int:
    counts = list(accumulate(map(sum, zip(*tenths))))
    return next(ms for ms, count in enumerate(counts) if count >= counts[-1] * percent / 100)


def logged(lines: Sequence[Line], began: float, ended: float, most: int) -> str:
    """The commonest messages, by their first words, with the longest time that any of them names."""
    counts, longest = Counter[str](), Counter[str]()
    for line in lines:
        if began <= line.at <= ended:
            words = "_".join(re.findall(r"[a-z]{3,}", line.text.partition("took=")[0])[:2])
            counts[words] += 1
            longest[words] = max(longest[words], round(duration_ms(line, "took")))
    return " ".join(f"{it}*{count}" + f"<{longest[it]}" * bool(longest[it]) for it, count in counts.most_common(most))


def explain(
    result: dict[str, Any], limit_ms: int, opened: float, edges_s: list[int], recorder: Recorder, lines: Sequence[Line]
) -> Iterator[str]:
    tenths, pauses = result.pop("waits_by_tenth"), result["load_pause_ms_by_tenth"]
    slow, longest = slow_ms(tenths, limit_ms), list(zip(*result["max_ms_by_leader_and_tenth"].values()))

    import os
    if slots := int(os.environ.get("SLOTS", 0)):
        scores = {}
        for variant in range(slots):
            mine = [t for t in range(len(tenths)) if int((opened + t / 10) // 3) % slots == variant and 0.3 < (opened + t / 10) % 3 < 2.9]
            waits = "/".join(str(percentile_ms([tenths[t] for t in mine], p)) for p in (50, 90, 99, 99.9))
            busy = sum(1 - recorder.rates(opened + t / 10, opened + t / 10 + 0.1)["idle brokers"] for t in mine) / len(mine)
            scores[variant] = 600 * sum(slow[t] for t in mine) / len(mine)
            each = [round(sum(slow[t] for t in run)) for _, run in groupby(mine, lambda t: (opened + t / 10) // 3)]
            yield f"variant {variant} slow a minute {scores[variant]:.0f} {each} {waits} busy {busy:.3f} pauses {sum(pauses[t] > 7 for t in mine)}"
    edges = {0, len(tenths) // 10} | {it + after for it in edges_s for after in (0, SETTLING_S)}
    for first, end in pairwise(sorted(edge for edge in edges if edge <= len(tenths) // 10)):
        part, times = slice(10 * first, 10 * end), (opened + first, opened + end)
        waits = "/".join(str(percentile_ms(tenths[part], percent)) for percent in (50, 90, 99))
        machine = f"{recorder.describe(*times)} {recorder.describe_threads(*times, 3)}"
        yield f"{first}-{end}s slow {sum(slow[part]):.0f} {waits}ms {machine}"

    runs = groupby(range(len(slow)), lambda tenth: slow[tenth] >= 100 * NOTABLE)
    episodes = [slice(each[0], each[-1] + 1) for each in (list(run) for is_slow, run in runs if is_slow)]
    episodes.sort(key=lambda part: -sum(slow[part]))
    for part in sorted(episodes[:SHOWN], key=lambda part: part.start):
        times = opened + part.start / 10, opened + part.stop / 10
        by_leader = [max(waits) for waits in zip(*longest[part])]
        waits = f"<{max(by_leader)} at {sum(it > limit_ms for it in by_leader)} pause {max(pauses[part])}"
        machine = f"{recorder.describe(*times)} {logged(lines, times[0], times[1] + 0.05, 3)}"
        yield f"{part.start / 10}+{(part.stop - part.start) / 10} slow {sum(slow[part]):.0f} {waits} {machine}"
    rest = sum(slow) - sum(sum(slow[part]) for part in episodes[:SHOWN])
    yield f"slow {sum(slow):.0f} in all, {rest:.0f} elsewhere"
