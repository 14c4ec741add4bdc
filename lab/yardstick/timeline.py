"""The parts of a failover, read from the brokers' logs. The last two need `SHOAL_LOG=debug`."""

import re
import statistics
from collections.abc import Iterator
from contextlib import suppress
from datetime import datetime
from pathlib import Path
from typing import NamedTuple

UNITS_MS = {"ns": 1e-6, "µs": 1e-3, "ms": 1.0, "s": 1e3}
STEPS = {"applied": "a change of brokers is applied", "in force": "a change of brokers is in force"}


class Line(NamedTuple):
    at: float
    broker: int
    text: str


def read_logs(folder: Path) -> list[Line]:
    return sorted(line for log in folder.glob("broker*.log") for line in read_log(log))


def read_log(log: Path, kind: str = "broker") -> Iterator[Line]:
    for line in log.read_text(errors="replace").splitlines():
        with suppress(ValueError):
            when, text = line.split(maxsplit=1)
            yield Line(datetime.fromisoformat(when).timestamp(), int(log.stem.removeprefix(kind)), text)


def duration_ms(line: Line, name: str) -> float:
    found = re.search(rf"{name}=([0-9.]+)(\w+)", line.text)
    return float(found[1]) * UNITS_MS[found[2]] if found else 0


def index_in(line: Line) -> int:
    return int(line.text.partition("index=")[2].split()[0])


def spread(numbers: list[float]) -> str:
    return f"{min(numbers):.0f}/{statistics.median(numbers):.0f}/{max(numbers):.0f}"


def failover(lines: list[Line], began: float, ended: float) -> str | None:
    """Milliseconds from the start of a fault. Three figures are those of the first, the median and the last broker."""
    later = [line._replace(at=(line.at - began) * 1e3) for line in lines if began <= line.at < ended]
    fence = next((line for line in later if " fenced: " in line.text), None)
    if fence is None:
        return None
    verdict = fence.at - duration_ms(fence, "took")
    parts = [f"elected {line.at:.0f}" for line in later if line.at < fence.at and "elected controller" in line.text]
    parts += [f"verdict {verdict:.0f}", f"committed {fence.at:.0f}"]
    own = (line for line in later if line.broker == fence.broker and line.at >= fence.at)
    index = next((index_in(line) for line in own if STEPS["applied"] in line.text), 0)
    for step, words in STEPS.items():
        steps = (line for line in reversed(later) if words in line.text and index_in(line) >= index)
        firsts = {line.broker: line for line in steps}.values()
        if firsts:
            turns = [duration_ms(line, "turn") for line in firsts]
            parts.append(f"{step} {spread([line.at for line in firsts])} in turns of {spread(turns)}")
    return ", ".join(parts)
