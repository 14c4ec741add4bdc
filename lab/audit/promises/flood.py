"""Promises 1 and 2 under the heavy load, whose record is of streaks: consecutive records of one writer at consecutive offsets."""

from collections import Counter
from itertools import zip_longest

from record import FLOODED

LOGS = [f"{topic}/{partition}" for topic, (partitions, _) in FLOODED.items() for partition in range(partitions)]


def joined(streaks):
    """Without their epochs, which a writer is not told, and so as long as they can be."""
    whole = []
    for offset, count, writer, number, _ in sorted(streaks):
        if whole and (offset, writer, number) == (whole[-1][0] + whole[-1][1], whole[-1][2], whole[-1][3] + whole[-1][1]):
            whole[-1][1] += count
        else:
            whole.append([offset, count, writer, number])
    return whole


def logs(history, check, client):
    for log in LOGS:
        history.cases[check.__name__] += sum(streak[1] for streak in history.streaks[client, log])
        yield log, history.streaks[client, log]


def first_difference(ours, theirs):
    return next(((a, b) for a, b in zip_longest(ours, theirs) if a != b), None)


def the_flood_stays_where_acknowledged(history):
    """No write of the flood may fail, so the later reading must be exactly what was acknowledged."""
    for log, streaks in logs(history, the_flood_stays_where_acknowledged, "acknowledged"):
        if difference := first_difference(joined(streaks), joined(history.streaks["behind", log])):
            yield f"{log}: (offset, count, writer, number) was acknowledged as {difference[0]} and read as {difference[1]}"


def the_flood_reads_the_same_twice(history):
    for log, streaks in logs(history, the_flood_reads_the_same_twice, "tail"):
        if difference := first_difference(streaks, history.streaks["behind", log]):
            yield f"{log}: (offset, count, writer, number, epoch) was read as {difference[0]} and later as {difference[1]}"


def the_flood_is_dense_once_and_in_order(history):
    for log, streaks in logs(history, the_flood_is_dense_once_and_in_order, "behind"):
        end, newest, numbers = 0, 0, Counter()
        for offset, count, writer, number, epoch in streaks:
            if writer < 0 or offset != end or number != numbers[writer] or epoch < newest:
                yield f"{log}@{offset} has {writer}:{number} of epoch {epoch}, where @{end} and {writer}:{numbers[writer]} were due after epoch {newest}"
            end, newest, numbers[writer] = offset + count, epoch, number + count


def the_flood_meets_no_error(history):
    """No write fails, no log is truncated under a reader, and retention keeps at least what it is told to."""
    history.cases[the_flood_meets_no_error.__name__] += sum(note["records"] for note in history.notes["flood rate"])
    for note in history.notes["flood error"]:
        yield f"{history.when(note['at'])}: {note['client']}: {note['error']}"
