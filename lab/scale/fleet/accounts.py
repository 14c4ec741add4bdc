"""Where a machine's time has gone, as its kernel counts it: by kind, by thread, and at the disk. All in milliseconds."""

import os
import re
from collections import Counter
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

# Reading every thread takes some milliseconds, so it is done only this often.
ACCOUNTS_S = 2
KINDS = "user", "user", "kernel", "idle", "disk wait", "interrupts", "interrupts", "stolen"
MS_A_TICK = 1000 / os.sysconf("SC_CLK_TCK")


class Accounts:
    def __init__(self, folder: Path) -> None:
        device = folder.stat().st_dev
        self.disk = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        self.before: dict[tuple[str, str], float] = {}

    def since_last(self) -> dict[str, float]:
        """A thread that has ended meanwhile is missed, but for its share of `cores`."""
        now = {(name, whose): total for name, whose, total in (*cores(), *threads(), *self.disk_totals())}
        spent: Counter[str] = Counter()
        for (name, whose), total in now.items() if self.before else ():
            spent[name] += round(total - self.before.get((name, whose), 0))
        self.before = now
        return dict(+spent)

    def disk_totals(self) -> Iterator[tuple[str, str, float]]:
        with suppress(FileNotFoundError):
            yield "disk busy", "", int(self.disk.read_text().split()[9])


def cores() -> Iterator[tuple[str, str, float]]:
    ticks = Path("/proc/stat").read_text().split(maxsplit=len(KINDS) + 1)[1:]
    for column, (kind, count) in enumerate(zip(KINDS, ticks)):
        yield f"cores {kind}", str(column), int(count) * MS_A_TICK


def threads() -> Iterator[tuple[str, str, float]]:
    for process in Path("/proc").glob("[0-9]*"):
        with suppress(OSError):
            program = kind_of(process)
            for thread in (process / "task").iterdir():
                ran, queued, _ = (thread / "schedstat").read_text().split()
                name = f"{program}/{kind_of(thread)}"
                yield f"ran {name}", thread.name, int(ran) / 1e6
                yield f"queued {name}", thread.name, int(queued) / 1e6


def kind_of(task: Path) -> str:
    """Its name, without the number that tells it from its fellows."""
    return re.sub(r"[-/# ]*\d.*", "", (task / "comm").read_text().strip())
