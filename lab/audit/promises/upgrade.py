"""The other checks hold through an upgrade. These show that there was one."""

from collections.abc import Callable, Iterator

from history import History

RAISE_WITHIN = 120  # seconds: several rounds of faults


def the_version_is_raised(history: History) -> Iterator[str]:
    """Soon after every broker has the new binary, and not while one still runs the old."""
    upgraded = max(fault["at"] for fault in history.faults if fault["kind"] == "upgrade")
    tries = history.counted(the_version_is_raised, history.notes["raise"])
    if not any(it["error"] == 0 and it["at"] < upgraded + RAISE_WITHIN for it in tries):
        yield f"the version was not raised within {RAISE_WITHIN} s: {tries[-1:]}"
    for it in history.answered("raise"):
        running = {start["broker"]: start["is_old"] for start in history.notes["start"] if start["at"] < it["at"]}
        if any(running.values()):
            yield f"{history.when(it['at'])}: the version was raised, and by broker the old binary ran at {running}"


def describe(history: History) -> str:
    starts = [it["is_old"] for it in history.notes["start"]]
    raised = ", ".join(history.when(it["at"]) for it in history.answered("raise")) or "no time"
    return f"the old binary was started {sum(starts)} times and the new one {starts.count(False)}; the version was raised at {raised}"


SHORT = [the_version_is_raised]
LONG: list[Callable[[History], Iterator[str]]] = []
