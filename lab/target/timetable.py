"""The scenario at a fraction of its size, with some of its rows one after the other."""

import threading
import time
import tomllib
from argparse import Namespace
from collections.abc import Iterator
from fractions import Fraction
from pathlib import Path
from typing import Any

from meeting import PATIENCE_S, Meetings
from plan import RACKS, Place, Plan

Table = dict[str, Any]
# So that every machine has learnt the time before it comes.
NOTICE_S = 2


def whole_scenario() -> Table:
    return tomllib.loads(Path(__file__).with_name("scenario.toml").read_text())


def change(scenario: Table, text: str) -> None:
    """Takes KEY=NUMBER for the scenario, NAME.KEY=NUMBER for a stream or a row, or streams.KEY=NUMBER."""
    name, _, number = text.partition("=")
    owner, _, key = name.strip().rpartition(".")
    streams = [stream for stream in scenario["streams"] if owner in (stream["name"], "streams")]
    rows = [row for name, row in scenario["rows"].items() if (owner, key) == (name, "row_s")]
    tables = [scenario] if not owner and isinstance(scenario.get(key), int) else streams + rows
    if not tables or not number.strip().isdigit():
        raise SystemExit(f"--change {text}: give a key, a stream or a row of scenario.toml, and a whole number")
    for table in tables:
        table[key] = int(number)


def parts_of_streams(scenario: Table, fraction: Fraction) -> Iterator[Table]:
    """What Java runs of each stream, and what `shoal bench` does."""
    for stream in scenario["streams"]:
        javas = 100 if "transaction_ms" in stream else scenario["java_percent"] if stream.get("mixed") else 0
        for is_java, percent in (True, javas), (False, 100 - javas):
            share = fraction * percent / 100
            counts = {key: max(round(stream[key] * share), 1) for key in ("topics", "producers")}
            if (rate := float(stream["rate"] * share)) > 0:
                yield dict(zipf=0, linger_ms=5) | stream | counts | dict(rate=rate, is_java=is_java)


def scenario_of(args: Namespace, rows: list[str]) -> Table:
    scenario = whole_scenario()
    for text in args.change:
        change(scenario, text)
    for key in "broker_cores", "connections":
        scenario[key] = round(scenario[key] * args.fraction)
    scenario["streams"] = list(parts_of_streams(scenario, args.fraction))

    scenario |= dict(fraction=str(args.fraction), changes=args.change, addresses=args.addresses, brokers_a_machine=1)
    scenario |= dict(seconds=0, periods={}, faults=[], replays=[])
    for name in rows:
        row, begins = scenario["rows"][name], scenario["seconds"]
        length = row.get("row_s", scenario["row_s"])
        scenario["seconds"] += length
        scenario["periods"][name] = [begins, begins + length]
        if fault := row.get("fault"):
            times = dict(at_s=begins + fault["at"] * length, for_s=fault.get("lasts", 0) * length)
            scenario["faults"].append(times | fault | {"row": name})
        if "replay_times" in row:
            scenario["replays"].append(dict(at_s=begins, for_s=length, times=row["replay_times"]))
        if name == "upgrade":
            # The last release has no transactions, so they begin once the cluster takes them.
            for stream in scenario["streams"]:
                stream["from_s"] = begins
    return scenario


def pair(zone: int, other: int) -> str:
    return f"{min(zone, other)}-{max(zone, other)}"


class Timetable(Plan):
    def __init__(self, args: Namespace, rows: list[str], meetings: Meetings) -> None:
        self.scenario, self.meetings, self.is_fixed = scenario_of(args, rows), meetings, threading.Event()
        self.lay_out(args, self.scenario)
        self.begin_load_at(time.time() + PATIENCE_S - self.scenario["warmup_s"])
        self.zones = {host: place % RACKS for hosts in (args.brokers, args.loads) for place, host in enumerate(hosts)}
        self.certificate, self.key = args.keys / "certificate.pem", args.keys / "key.pem"

    def fix(self, is_ready: bool = True) -> None:
        """The load begins once all its shares are set up. If one cannot be, the whole run is put in the past."""
        if not self.is_fixed.is_set():
            if not (met := self.meetings.meet(is_ready)):
                self.load_has_ended.set()
            self.begin_load_at(round(met or 0) + NOTICE_S)
            self.is_fixed.set()

    def sleep_until(self, second: float) -> None:
        self.is_fixed.wait()
        super().sleep_until(second)

    def victims(self, fault: Table) -> list[Place]:
        return self.places if fault["target"] == "all" else super().victims(fault)
