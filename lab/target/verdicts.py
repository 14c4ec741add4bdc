"""From the machines' files to a summary of each run, and from summaries to the tables and the plot."""

import json
import statistics
from collections.abc import Iterator, Sequence
from itertools import zip_longest
from pathlib import Path

from drawing import draw
from histogram import percentile_ms, together
from summary import Run, keep, spread, wait
from table import line
from timetable import Table

PERCENTS = 99, 99.9, 100
TROUBLES = {
    "failures": "writes failed",
    "violations": "the check found",
    "without_result": "no result came from",
    "brokers_that_exited": "these brokers exited by themselves",
    "unread": "the readers ended short by",
    "left_out": "these did not happen",
}


class ZonedRun(Run):
    def shares_of(self, machine: Table) -> list[Table]:
        """Only Java's part has commits."""
        nothing = dict.fromkeys(("commits", "java"), [()] * len(self.seconds))
        parts = [it | ({"java": it["waits"]} if "commits" in it else nothing) for it in machine["load"]]
        return [{"host": machine["host"], "load": part} for part in parts]

    def summary(self) -> Table:
        scenario, loads = self.plan["scenario"], [share["load"] for share in self.shares]
        summary = super().summary() | {
            key: sum(load[key] for load in loads) for key in ("checked", "unread", "replayed")
        }
        summary["commits"] = sum(count for load in loads for second in load["commits"] for _, count in second)
        summary["cores"] = [sum(machine["cores"] for machine in self.side(side)) for side in ("broker", "load")]
        for fault in self.gathered("faults"):
            summary["periods"][fault["row"]]["whole_after_s"] = self.whole_after_s(fault)
        happened = {fault["row"]: "whole_after_s" in summary["periods"][fault["row"]] for fault in scenario["faults"]}
        if "upgrade" in happened:
            happened["upgrade"] = len(self.gathered("upgraded_at")) == self.plan["brokers"]
        if scenario["replays"]:
            happened["replay"] = summary["replayed"] > 0
        if any("transaction_ms" in stream for stream in scenario["streams"]):
            happened["transactions"] = summary["commits"] > 0
        left_out = [name for name, has in happened.items() if not has]
        return summary | {"left_out": left_out, "upgraded_at": sorted(self.gathered("upgraded_at"))}

    def side(self, name: str) -> list[Table]:
        return [machine for machine in self.machines if machine["host"] in self.plan[f"{name}_hosts"]]

    def whole_after_s(self, fault: Table) -> float | None:
        """From the fault's end, or an upgrade's start, until all copies were in sync for the rest of the row."""
        ended, (_, closes) = fault["at_s"] + fault["for_s"], self.plan["scenario"]["periods"][fault["row"]]
        whole_from = None
        for view in self.views:
            if ended < view["second"] < closes:
                whole_from = None if view["short_percent"] else whole_from or view["second"]
        return whole_from and round(whole_from - ended, 1)

    def period(self, seconds: range) -> Table:
        def waits_ms(kind: str) -> list[float | None]:
            waits = together(share["load"][kind][second] for share in self.shares for second in seconds)
            return [percentile_ms(waits, percent) for percent in PERCENTS]

        def means(name: str, machines: list[Table]) -> list[float]:
            return sorted(statistics.mean(self.readings(name, seconds, [it]) or [0]) for it in machines)

        pairs = ["0-0", *self.plan["scenario"]["round_trip_ms"]]
        return super().period(seconds) | {
            **{f"{kind}_ms": waits_ms(kind) for kind in ("waits", "java", "reads", "commits")},
            **{f"{side}_busy": spread(means("busy", self.side(side))) for side in ("broker", "load")},
            "crossed_mb_per_s": round(sum(means("crossed_bytes", self.machines)) / 1e6, 1),
            "connections": round(sum(means("connections", self.side("broker")))),
            "round_trips_ms": {pair: spread(self.readings(f"round_trip_ms {pair}", seconds)) for pair in pairs},
        }


def read(paths: Sequence[Path]) -> dict[str, list[Table]]:
    """A path is the --out of some runs, or a folder with copies of every machine's, or the file that sums up either."""
    series = {}
    for path in paths:
        if path.is_dir():
            names = {file.parent.name for file in path.rglob("*.json.gz")}
            runs = [ZonedRun(path, f"{name}/*.json.gz").summary() for name in names]
            if not runs:
                raise SystemExit(f"no machine has left a result in {path}")
            path = keep(path, {"+".join(run["periods"]): run for run in sorted(runs, key=lambda run: run["opens"])})
        series[path.name.removesuffix(".json")] = list(json.loads(path.read_text()).values())
    return series


def troubles(run: Table) -> list[str]:
    return [f"{words}: {run[key]}" for key, words in TROUBLES.items() if run[key]]


def verdict(run: Table, name: str) -> str:
    row, period = run["scenario"]["rows"][name], run["periods"][name]
    figures = zip(("p99", "p99.9", "longest"), period["waits_ms"], period["java_ms"], row["bounds"])
    missed = [figure for figure, ms, javas_ms, bound in figures if ms is None or max(ms, javas_ms or 0) > bound]
    missed += ["leaders"] if row.get("moves_no_leader") and period["leaders_moved"] else []
    return "not clean" if troubles(run) else f"misses {', '.join(missed)}" if missed else "holds"


def waits(figures: Sequence[float | None]) -> str:
    return ", ".join(map(wait, figures))


def clients_saw(run: Table, name: str) -> dict[str, str]:
    row, it = run["scenario"]["rows"][name], run["periods"][name]
    whole = it.get("whole_after_s")
    begins, ends = run["scenario"]["periods"][name]
    return {
        "Row": row["title"],
        "Seconds": str(ends - begins),
        "Median": wait(it["p50_ms"]),
        "p99, p99.9, longest": waits(it["waits_ms"]),
        "Of Java's alone": waits(it["java_ms"]),
        "Verdict": verdict(run, name),
        "Readers' p99, longest": waits(it["reads_ms"][::2]),
        "Commits' p99": wait(it["commits_ms"][0]),
        "Leaders moved": f"{it['leaders_moved']:,}",
        "Whole after": "" if "fault" not in row else "not in the row" if whole is None else f"{whole:.0f} s",
    }


def machines_did(run: Table, name: str) -> dict[str, str]:
    it = run["periods"][name]
    written_mb = sum(stream["rate"] * statistics.mean(stream["bytes"]) for stream in run["scenario"]["streams"]) / 1e6
    return {
        "Row": f"`{name}`",
        "Across zones, MB/s; times the written": f"{it['crossed_mb_per_s']:,.0f}; {it['crossed_mb_per_s'] / written_mb:.1f}",
        "Broker CPU a record": f"{it['cpu_us_per_msg']:.0f} µs",
        "Brokers' machines busy: median, most": ", ".join(f"{share or 0:.0%}" for share in it["broker_busy"][::2]),
        "The load's": ", ".join(f"{share or 0:.0%}" for share in it["load_busy"][::2]),
        "Most stolen": f"{it['stolen'][2]:.0%}",
        "Farthest round trip: median, p99": "{}, {} ms".format(*it["round_trips_ms"]["1-2"]),
        "Sync: median, p99": "{}, {} ms".format(*it["sync_ms"]),
    }


def tables(title: str, runs: list[Table]) -> Iterator[str]:
    first, scenario = runs[0], runs[0]["scenario"]
    rate = sum(stream["rate"] for stream in scenario["streams"])
    connections = max(period["connections"] for run in runs for period in run["periods"].values())
    yield (
        f"{title}: {scenario['fraction']} of the target, with {scenario['addresses']} addresses."
        f" {first['brokers']} brokers had {first['cores'][0]} cores, {rate:,.0f} records a second"
        f" and {connections:,} connections. {sum(run['checked'] for run in runs):,} records were checked."
    )
    for run in runs:
        for replay in run["scenario"]["replays"]:
            yield f"The replay ran at {run['replayed'] / replay['for_s'] / rate:.1f} times the write rate."
        yield from (f"In `{'+'.join(run['periods'])}`, {trouble}" for trouble in troubles(run))
    for cells in clients_saw, machines_did:
        rows = [cells(run, name) for run in runs for name in run["periods"]]
        yield from ("", line(rows[0]), "|---|" + "--:|" * (len(rows[0]) - 1))
        yield from (line(row.values()) for row in rows)
    yield ""


def plot(series: dict[str, list[Table]]) -> str:
    lines = [[ms for run in runs for ms in run["p99_ms_by_second"]] for runs in series.values()]
    rows = ", ".join(name for run in next(iter(series.values())) for name in run["periods"])
    points = [(second, *waits) for second, waits in enumerate(zip_longest(*lines))]
    return "\n".join(
        draw("p99 wait in ms of the writes due in each second", None, [f"seconds of {rows}", *series], points)
    )
