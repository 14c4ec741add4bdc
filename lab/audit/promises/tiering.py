"""A tiered topic is one log: nothing is lost, moves or comes back from deletion, whatever the store and the brokers suffer."""

from bisect import bisect_left
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple

from history import History
from promises.records import highest_before
from record import COLD_LOGS, COLD_RECORD_BYTES, SIZED, SIZED_BYTES, TRIMMED

OUT_OF_RANGE = 1
SIZED_RECORDS = SIZED_BYTES // (COLD_RECORD_BYTES + 100)  # the fewest that have that size, with a batch for each
Note = dict[str, Any]


class Write(NamedTuple):
    name: str
    stamp: int


def logs(history: History) -> dict[str, list[Write]]:
    """One idempotent producer wrote each, so its records must be at the offsets 0, 1, 2... in the order in which they were sent."""
    found = defaultdict(list)
    for log, name, stamp, _, _ in (write for note in history.notes["cold writes"] for write in note["writes"]):
        found[log].append(Write(name, stamp))
    return {log: sorted(found[log], key=lambda it: it.stamp) for log in COLD_LOGS}


def of_log(notes: list[Note], log: str) -> list[Note]:
    return [it for it in notes if it["log"] == log]


def deletable(history: History, log: str, writes: list[Write]) -> Callable[[float], int]:
    """The highest start that the log may have at any moment."""
    if log.startswith(SIZED):
        return lambda at: max(0, bisect_left(writes, at * 1000 + 1, key=lambda it: it.stamp) - SIZED_RECORDS)
    asked = highest_before((it["sent"] - 0.002, it["wanted"]) for it in of_log(history.notes["trim"], log))
    return lambda at: max(0, asked(at))


def cold_writes_stay(history: History) -> Iterator[str]:
    """Each is acknowledged at its place, and the last reading has all from the start on."""
    written, reads = logs(history), [read for note in history.notes["cold reads"] for read in note["reads"]]
    for log, name, stamp, offset, error in (write for note in history.notes["cold writes"] for write in note["writes"]):
        if error or offset is not None and written[log][offset : offset + 1] != [(name, stamp)]:
            yield f"{name} was answered with {error or offset} in {log}"
    for log, writes in written.items():
        found, start = (
            {offset: name for it, offset, name, _ in reads if it == log},
            deletable(history, log, writes)(float("inf")),
        )
        due = history.counted(cold_writes_stay, range(start, len(writes)))
        if wrong := [
            offset
            for offset in {*due, *found}
            if [it.name for it in writes[offset : offset + 1]] != [found.get(offset)]
        ]:
            yield f"the last reading of {log} lacks or has changed {len(wrong)} records, from {min(wrong)} on"


def cold_reads_are_what_was_written(history: History) -> Iterator[str]:
    """With no gap, and in the same leader epoch at every broker. Only those below the local start are counted."""
    epochs = {(log, offset): epoch for note in history.notes["cold reads"] for log, offset, _, epoch in note["reads"]}
    for log, writes in logs(history).items():
        local = highest_before((it["at"], it["offset"]) for it in of_log(history.answered("local start"), log))
        for fetch in (it for it in of_log(history.answered("cold fetch"), log) if it["offset"]):
            history.counted(cold_reads_are_what_was_written, [fetch] * (fetch["wanted"] < local(fetch["sent"])))
            for due, (offset, name, epoch) in enumerate(fetch["offset"], fetch["wanted"]):
                is_right = offset == due and [it.name for it in writes[due : due + 1]] == [name]
                if not is_right or epochs.setdefault((log, offset), epoch) != epoch:
                    yield f"{history.when(fetch['at'])}: broker {fetch['broker']} gave {name} of epoch {epoch} at {offset} for {log}@{due}"
                    break


def nothing_cold_goes_early(history: History) -> Iterator[str]:
    for log, writes in logs(history).items():
        most = deletable(history, log, writes)
        for it in history.counted(nothing_cold_goes_early, of_log(history.answered("cold start"), log)):
            if it["offset"] > most(it["at"]):
                yield f"{history.when(it['at'])}: {it}, and only {most(it['at'])} records may have gone"
        for it in history.counted(nothing_cold_goes_early, of_log(history.notes["cold fetch"], log)):
            if it["error"] == OUT_OF_RANGE and it["wanted"] >= most(it["at"]):
                yield f"{history.when(it['at'])}: {it}, and only {most(it['at'])} records may have gone"


def nothing_cold_comes_back(history: History) -> Iterator[str]:
    """From a deletion that was confirmed."""
    for log in (log for log in COLD_LOGS if log.startswith(TRIMMED)):
        gone = highest_before((it["at"], it["wanted"]) for it in of_log(history.answered("trim"), log))
        told = [
            (it, it["offset"]) for it in of_log(history.answered("cold start") + history.answered("cold search"), log)
        ]
        told += [(it, it["offset"][0][0]) for it in of_log(history.answered("cold fetch"), log) if it["offset"]]
        for it, offset in history.counted(nothing_cold_comes_back, told):
            if 0 <= offset < gone(it["sent"]):
                yield f"{history.when(it['at'])}: broker {it['broker']} answered a {it['what']} of {log} with {offset}, below {gone(it['sent'])}"


def a_cold_search_finds_the_first(history: History) -> Iterator[str]:
    for log, writes in logs(history).items():
        most, ends = deletable(history, log, writes), of_log(history.answered("cold end"), log)
        known = highest_before((it["at"], it["offset"]) for it in ends)
        for it in history.counted(a_cold_search_finds_the_first, of_log(history.answered("cold search"), log)):
            first = bisect_left(writes, it["stamp"], key=lambda write: write.stamp)
            last = max(first, most(it["at"]))
            if not (first <= it["offset"] <= last or it["offset"] == -1 and last >= known(it["sent"])):
                yield f"{history.when(it['at'])}: {it}, and the first is {first}"


def a_tiered_topic_begins_empty(history: History) -> Iterator[str]:
    """A write that was never answered may land in a later life of the name. One that was acknowledged is in its own."""
    acknowledged = {it["name"]: it for it in history.answered("reborn write")}
    for fetch in history.answered("reborn fetch"):
        for offset, name, _ in history.counted(a_tiered_topic_begins_empty, fetch["offset"]):
            if name in acknowledged and (acknowledged[name]["life"], acknowledged[name]["offset"]) != (
                fetch["life"],
                offset,
            ):
                yield f"{history.when(fetch['at'])}: life {fetch['life']} has at {offset} the record of {acknowledged[name]}"


def tiering_goes_on(history: History) -> Iterator[str]:
    """At the end the brokers have let go of most of each log, and retention has shortened those that it should."""
    for log, writes in history.counted(tiering_goes_on, logs(history).items()):
        local, start = (
            max([0, *(it["offset"] for it in of_log(history.answered(what), log))])
            for what in ("local start", "cold start")
        )
        if local < len(writes) // 2:
            yield f"{log} has {len(writes)} records, and its local start is {local}"
        if log.startswith(SIZED) and len(writes) > 3 * SIZED_RECORDS and start < len(writes) // 3:
            yield f"{log} has {len(writes)} records, should keep about {SIZED_RECORDS}, and starts at {start}"
    for name in "cold", "final cold":
        if not any(note["client"] == name and not note["unanswered"] for note in history.notes["finished"]):
            yield f"{name} did not finish"


def describe(history: History) -> str:
    faults, sizes = Counter(it["kind"] for it in history.notes["store fault"]), history.notes["objects"][0]["sizes"]
    errors = {
        what: dict(Counter(it["error"] for it in history.notes[what])) for what in ("cold fetch", "cold search", "trim")
    }
    objects = f"{len(sizes)} objects of {sum(sizes.values()) >> 20} MB at the end"
    return f"the store: {dict(faults)}; {objects}; {len(history.notes['reborn deleted'])} topics deleted\n  answers, by error: {errors}"


SHORT = [
    cold_writes_stay,
    cold_reads_are_what_was_written,
    nothing_cold_goes_early,
    nothing_cold_comes_back,
    a_cold_search_finds_the_first,
    a_tiered_topic_begins_empty,
]
LONG = [tiering_goes_on]
