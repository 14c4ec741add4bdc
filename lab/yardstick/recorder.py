"""What the machine and its brokers' threads were doing in each tenth of a second, read from /proc."""

import os
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from pathlib import Path

EVERY_S = 0.1
# Columns of /proc/diskstats.
DISK = dict(read=5, writes=7, written=9, write_ms=10, discard_ms=17, flushes=18)
SECTORS_A_MB = 1e6 / 512
Counts = defaultdict[str, float]


class Recorder:
    """`sides` names groups of cores. It finds the brokers by itself, so it must run in the cluster's own namespaces."""

    def __init__(self, folder: Path, sides: Mapping[str, Sequence[int]]) -> None:
        device = folder.stat().st_dev
        self.device, self.sides = [str(os.major(device)), str(os.minor(device))], sides
        self.samples: list[tuple[float, Counts]] = []
        self.totals: dict[tuple[str, str], float] = {}
        self.is_over = threading.Event()
        threading.Thread(target=self.record, daemon=True).start()

    def record(self) -> None:
        while not self.is_over.wait(EVERY_S - time.time() % EVERY_S):
            now, counts = time.time(), defaultdict[str, float](float)
            totals = {(name, owner): total for name, owner, total in (*self.machine(), *threads())}
            for (name, owner), total in totals.items():
                counts[name] += total - self.totals.get((name, owner), total)
            self.totals = totals
            self.samples.append((now, counts))

    def machine(self) -> Iterator[tuple[str, str, float]]:
        for row in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
            if row[:2] == self.device:
                yield from ((name, "", int(row[column])) for name, column in DISK.items())
        rows = {row[0]: row for row in map(str.split, Path("/proc/stat").read_text().splitlines())}
        ticks = os.sysconf("SC_CLK_TCK")
        yield "stolen", "", int(rows["cpu"][8]) / ticks
        for side, cores in self.sides.items():
            idle = sum(int(rows[f"cpu{core}"][column]) for core in cores for column in (4, 5))
            yield f"idle {side}", "", idle / ticks / len(cores)

    def rates(self, began: float, ended: float) -> Counts:
        """For each second between these Unix times."""
        samples = [counts for at, counts in self.samples if began < at - EVERY_S / 2 <= ended]
        rates = defaultdict[str, float](float)
        for counts in samples:
            for name, count in counts.items():
                rates[name] += count / len(samples) / EVERY_S
        return rates

    def describe(self, began: float, ended: float) -> str:
        """The percent of each side's cores that was busy, the cores stolen, and the disk's MB a second and ms a write."""
        it = self.rates(began, ended)
        busy = "/".join(f"{100 * (1 - it[f'idle {side}']):.0f}" for side in self.sides)
        stolen = f" stolen {it['stolen']:.1f}" if it["stolen"] >= 0.2 else ""
        read = f" read {it['read'] / SECTORS_A_MB:.0f}" if it["read"] >= SECTORS_A_MB else ""
        discards = f" discard {it['discard_ms']:.0f}" if it["discard_ms"] >= 20 else ""
        disk = f"{it['written'] / SECTORS_A_MB:.0f}MB {it['write_ms'] / max(it['writes'], 1):.1f}ms"
        return f"{busy}%{stolen} {disk}{read}{discards}"

    def describe_threads(self, began: float, ended: float, most: int) -> str:
        """The cores that each kind of the brokers' threads took, and after a plus those for which it waited."""
        it = self.rates(began, ended)
        ran = Counter({name.removeprefix("ran "): cores for name, cores in it.items() if name.startswith("ran ")})
        busiest = (item for item in ran.most_common(most) if item[1] >= 0.1)
        return " ".join(f"{name[:4]} {cores:.1f}+{it[f'waited {name}']:.1f}" for name, cores in busiest)


def threads() -> Iterator[tuple[str, str, float]]:
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            if (process / "cmdline").read_bytes().split(b"\0")[1:2] == [b"broker"]:
                for thread in (process / "task").iterdir():
                    yield from times_of(thread)


def times_of(thread: Path) -> Iterator[tuple[str, str, float]]:
    with suppress(OSError, ValueError):
        name, (ran, waited, _) = (thread / "comm").read_text().strip(), (thread / "schedstat").read_text().split()
        yield f"ran {name}", thread.name, int(ran) / 1e9
        yield f"waited {name}", thread.name, int(waited) / 1e9
