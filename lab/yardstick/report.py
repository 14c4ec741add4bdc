"""Verdicts, tables and a plot from the lines of `compare run`. Runs are set side by side only within one series."""

import csv
from fractions import Fraction
from math import isnan, nan

import plot
import systems
from series import EARLIER, FIGURES, PLOTTED, SERIES

# Every run has these, but they say little of a small cluster.
ONLY_WITH_A_GOAL = {"form_cluster_s", "create_topics_s"}


def cell(figure):
    if figure == "" or isnan(float(figure)):
        return ""
    return f"{float(figure):,.0f}" if float(figure) >= 100 else f"{float(figure):.3g}"


def row(*cells):
    return f"| {' | '.join(cells)} |"


def verdicts(name, series, runs):
    """A goal is met only if every run of Shoal meets it, and finishes with no failed write and no violation."""
    shoal, *earlier = ([run for run in runs if run["system"] == system] for system in ("shoal", *EARLIER))
    kafka = [run for run in runs if run["system"] in systems.KAFKAS]
    sound = all(run["failed"] == run["violations"] == "0" for run in shoal)
    for figure, limit in SERIES[name].goals if shoal else []:
        worse, better, sign = (min, max, "≥") if figure == "acked_per_s" else (max, min, "≤")

        def worst(runs):
            """Unknown if any run lacks the figure."""
            return worse(float(run[figure]) for run in runs) if runs and all(run[figure] for run in runs) else nan

        ours, theirs = worst(shoal), better((float(run[figure]) for run in kafka if run[figure]), default=nan)
        goal = f"{sign} {cell(limit)}"
        if isinstance(limit, Fraction):
            limit, goal = limit * theirs, f"{sign} {limit} of Kafka's"
        met = sound and (ours >= limit if sign == "≥" else ours <= limit)
        verdict = "no Kafka to compare with" if isnan(limit) else "met" if met else "**missed**"
        yield row(name, series, FIGURES[figure], goal, cell(ours), *map(cell, map(worst, earlier)), cell(theirs), verdict)


def table(name, runs):
    hidden = ONLY_WITH_A_GOAL - dict(SERIES[name].goals).keys()
    titles = {"warmup_s": "Warm-up, s", **FIGURES, "stolen_s": "Stolen, s"}
    shown = [figure for figure in titles if figure not in hidden and any(run[figure] for run in runs)]
    yield row("System", *(titles[figure] for figure in shown))
    yield "|---|" + "--:|" * len(shown)
    for run in runs:
        remark = "" if run["p50_ms"] else f", not finished after {run['took_s']} s"
        yield row(f"{run['system']} {run['commit']}".strip() + remark, *(cell(run[figure]) for figure in shown))


def write(path):
    """The file may hold the output of several `compare run`s. The plot is of the last series that has its workload."""
    groups = {}
    for run in csv.DictReader(path.open()):
        if run["series"] != "series":
            groups.setdefault((run["workload"], run["series"]), []).append(run)
    groups = sorted(groups.items(), key=lambda group: list(SERIES).index(group[0][0]))

    print(row("Workload", "Series", "Figure", "Goal", "Shoal's worst", *(f"{it}'s worst" for it in EARLIER), "Kafka's best", ""))
    print("|---|---|---|" + "--:|" * (3 + len(EARLIER)) + "---|")
    for (name, series), runs in groups:
        for verdict in verdicts(name, series, runs):
            print(verdict)
    for (name, series), runs in groups:
        print(f"\n### {name}, {series}\n", *table(name, runs), sep="\n")
        if lines := [(run["system"], list(map(float, run["p99_ms_by_second"].split()))) for run in runs if run["p99_ms_by_second"]]:
            fault = systems.workload(PLOTTED)["faults"][0]
            path.with_name(f"{PLOTTED}.svg").write_text(plot.waits_by_second(lines, fault["at_s"], fault["for_s"]))
