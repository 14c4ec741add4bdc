"""Whether a build has lost speed against an older one."""

from statistics import median
from typing import NamedTuple

# The share of a rate that may be lost, or by which a wait or a cost may grow.
FIFTH = 0.2
RATES = {"write_mb_s", "read_mb_s", "records_per_s"}
COSTS = {"mean_ms", "p50_ms", "p99_ms", "cores", "write_s_gb", "read_s_gb", "cpu_us_per_msg"}


class Run(NamedTuple):
    system: str
    row: str
    # Empty if the run did not finish, a write failed, or its check found something.
    figures: dict[str, float]


def values(runs: list[Run], system: str, row: str, figure: str) -> list[float]:
    return [run.figures[figure] for run in runs if (run.system, run.row) == (system, row) and figure in run.figures]


def is_lost(figure: str, old: list[float], new: list[float]) -> bool:
    """The new median must also be worse than every old run, since a shared disk alone can move a run by a fifth."""
    if figure in RATES:
        return median(new) <= median(old) * (1 - FIFTH) and median(new) < min(old)
    return figure in COSTS and median(new) >= median(old) * (1 + FIFTH) and median(new) > max(old)


def losses(runs: list[Run], old: str, new: str) -> list[str]:
    """A row that cannot be compared counts as a loss, so that a broken rig passes nothing."""
    found = []
    for row in dict.fromkeys(run.row for run in runs):
        olds, news = ([run.figures for run in runs if (run.system, run.row) == (it, row)] for it in (old, new))
        if not news or not all(news):
            found.append(f"{row}: a run of {new} is missing, or failed")
        elif not any(olds):
            found.append(f"{row}: no run of {old} finished")
        else:
            for figure in news[0]:
                before, after = (values(runs, it, row, figure) for it in (old, new))
                if is_lost(figure, before, after):
                    found.append(f"{row}: {figure} went from {median(before):g} to {median(after):g}")
    return found
