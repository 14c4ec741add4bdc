"""A consumer that names its rack is told nothing by a follower that the leader would not tell it."""

from collections.abc import Iterator

from history import History
from record import PARTITIONS, TOPIC


def followers_deny_no_record(history: History) -> Iterator[str]:
    """Asked for an acknowledged record, a follower serves it, refuses, or tells no end. Only what it served is counted."""
    history.counted(followers_deny_no_record, (it for it in history.answered("rack fetch") if it["offset"] is not None))
    for fetch in history.notes["rack fetch"]:
        if fetch["error"] == 1 or fetch["offset"] not in (None, fetch["wanted"]):
            yield f"{history.when(fetch['at'])}: {fetch}"


def a_consumer_in_a_rack_misses_nothing(history: History) -> Iterator[str]:
    due = [0] * PARTITIONS
    for at, partition, offsets in history.counted(a_consumer_in_a_rack_misses_nothing, history.batches["in_rack"]):
        if offsets != list(range(due[partition], due[partition] + len(offsets))):
            yield f"{history.when(at)}: it got {offsets} of partition {partition}, where {due[partition]} was due"
        due[partition] = offsets[-1] + 1


def it_leaves_a_failed_follower(history: History) -> Iterator[str]:
    """After all the faults it still gets each partition's records, as the consumer without a rack must."""
    last = {partition: at for at, partition, _ in history.batches["in_rack"]}
    for partition in history.counted(it_leaves_a_failed_follower, range(PARTITIONS)):
        if last.get(partition, 0) < history.run["end"] - 10:
            yield f"the consumer that names its rack fell silent on {TOPIC}/{partition}"
