"""For a run on one machine: which streams and seconds had the slow writes, and what else happened then."""

from collections.abc import Iterator, Sequence
from pathlib import Path

from episodes import logged
from histogram import percentile_ms, together
from recorder import Recorder
from timeline import read_logs
from verdicts import ZonedRun

SHOWN = 2


def explain(folder: Path, limit_ms: int, recorder: Recorder) -> Iterator[str]:
    run, lines = ZonedRun(folder), read_logs(folder)
    opens, loads = run.plan["opens"], [share["load"] for share in run.shares]
    streams = sorted({load.get("stream", "java") for load in loads})

    def waits(seconds: Sequence[int], percents: Sequence[float], among: Sequence[str]) -> str:
        pairs = together(it["waits"][at] for it in loads if it.get("stream", "java") in among for at in seconds)
        return "/".join(f"{percentile_ms(pairs, percent) or 0:.0f}" for percent in percents)

    def slow_ms(second: int) -> float:
        slow = sum(count for micros, count in run.waits[second] if micros > 1000 * limit_ms)
        return 1000 * slow / max(sum(count for _, count in run.waits[second]), 1)

    for row, (begins, ends) in run.plan["scenario"]["periods"].items():
        seconds, times = range(begins, ends), (opens + begins, opens + ends)
        each = " ".join(f"{stream[:4]} {waits(seconds, (50, 99), [stream])}" for stream in streams)
        yield f"{row} {waits(seconds, (50, 99, 99.9, 100), streams)}: {each}"
        yield f" {recorder.describe(*times)} {recorder.describe_threads(*times, 5)}"
        yield " " + " ".join(waits([second], [99], streams) for second in seconds[:30])
        for second in sorted(sorted(seconds, key=slow_ms)[-SHOWN:]):
            times = opens + second, opens + second + 1
            machine = f"{recorder.describe(*times)} {logged(lines, *times, 3)}"
            yield f" {second - begins}s slow {slow_ms(second):.0f} <{waits([second], [100], streams)} {machine}"
