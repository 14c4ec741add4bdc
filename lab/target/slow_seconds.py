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

    from collections import Counter
    bad = {at for at in run.seconds if (percentile_ms(run.waits[at], 99) or 0) > 300}
    counts = Counter(), Counter()
    for log in folder.glob("broker*.log"):
        for line in log.read_text(errors="replace").splitlines():
            if line.startswith("MARK "):
                _, at, name = line.split(" ", 2)
                at = int(at) // 5 - opens
                if at in run.seconds:
                    counts[at in bad][name] += 1
    good = max(len(run.seconds) - len(bad), 1)
    score = lambda name: counts[1][name] / max(len(bad), 1) / (counts[0][name] / good + 0.3)
    short = lambda name: " ".join(w[:7] for w in name.partition(": ")[2].split() if w not in ("a", "the", "is", "of", "an", "are", "for", "its", "to", "that"))[:30]
    yield f"bad {len(bad)} good {good}"
    for name in sorted(counts[1], key=score, reverse=True)[:20]:
        yield f"{short(name)} {counts[1][name]}/{counts[0][name]}"
    retried = Counter()
    import re
    for log in folder.glob("load*.log"):
        for line in log.read_text().splitlines():
            if line.startswith("Retried"):
                for n, what in re.findall(r"(\d+) (\w+)", line):
                    retried[what] += int(n)
    yield str(dict(retried))
