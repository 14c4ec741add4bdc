"""Promise 1 while retention is changed: whatever goes had expired, at some moment, by the settings of that moment."""

from promises.records import highest_before
from record import AGING, SHORT_RETENTION

CLOCKS = 2  # seconds by which a clock may be wrong and pass for right


def short_spells(history, topic):
    """The times in which the short retention may have been in force: from asking for it until a longer one was acknowledged."""
    changes = [change for change in history.notes["retention"] if change["topic"] == topic]
    for change in changes:
        if change["short"]:
            ends = (later["at"] for later in changes if not later["short"] and not later["error"] and later["sent"] >= change["at"])
            yield change["sent"], next(ends, float("inf"))


def only_the_retention_in_force_deletes(history):
    spells = {topic: list(short_spells(history, topic)) for topic in AGING}
    writes, starts = history.answered("aging write"), history.answered("log start")
    for log in sorted({start["log"] for start in starts}):
        newest_below = highest_before((write["offset"], write["sent"]) for write in writes if write["log"] == log)
        first_seen = {start["offset"]: start for start in reversed(starts) if start["log"] == log and start["offset"]}
        for offset, start in history.counted(only_the_retention_in_force_deletes, first_seen.items()):
            last_short = max((min(end, start["at"]) for began, end in spells[log.split("/")[0]] if began < start["at"]), default=0)
            if newest_below(offset) + SHORT_RETENTION - CLOCKS > last_short:
                yield (f"{history.when(start['at'])}: broker {start['broker']} starts {log} at {offset}, without a record of "
                       f"{history.when(newest_below(offset))}, though {SHORT_RETENTION} s were last in force at {history.when(last_short)}")
