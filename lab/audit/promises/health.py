"""What a cluster keeps doing when it is well, when one broker is only slow, and when every disk is full."""

from itertools import pairwise, product

from history import PROMISED
from promises.records import highest_before
from promises.timing import spells
from record import PARTITIONS

SETTLED = 5  # seconds after the start of the load, by which its topics exist
LAST_MOMENT = 2  # seconds before a blackout in which a write shows that a disk may have been filling just then


def a_well_cluster_does_nothing(history):
    """Under load, before the first fault: no leader moves, and no copy leaves an in-sync set."""
    end = min(fault["began"] for fault in history.faults)
    for broker in range(history.run["brokers"]):
        views = [view for view in history.views if view["broker"] == broker and view["at"] < end]
        for earlier, later in pairwise(views):
            if later["at"] > history.run["start"] + SETTLED:
                for name, before in history.counted(a_well_cluster_does_nothing, earlier["partitions"].items()):
                    after = later["partitions"][name]
                    if before[0] >= 0 and (after[:2] != before[:2] or set(before[3]) - set(after[3])):
                        yield f"{history.when(later['at'])}: broker {broker} says that {name} went from {before} to {after}"


def slowness_fails_no_readiness(history):
    """Where one broker's being slow is the only fault, and every broker was ready just before."""
    answers = history.notes["ready"]
    for fault in history.faults:
        if fault["kind"] == "slow" and history.faults_during(fault["began"] - 3, fault["at"]) == [fault]:
            if all(answer["error"] == 0 for answer in answers if fault["began"] - 3 < answer["at"] < fault["began"]):
                during = (answer for answer in answers if fault["began"] < answer["sent"] and answer["at"] < fault["at"])
                for answer in history.counted(slowness_fails_no_readiness, during):
                    if answer["error"]:
                        yield f"{history.when(answer['at'])}: while broker {fault['broker']} was slow, broker {answer['broker']} said {answer['error']}"


def full_disks_serve_reads(history):
    """Where only full disks have been wrong for a while. A leader may have to move, so a wait of 15 s is borne."""
    answers = {"its newest record": [fetch for fetch in history.answered("fetch") if fetch["wanted"] and fetch["offset"] is not None],
               "its latest offset": history.answered("latest")}
    for start, end, in_force, _ in spells(history):
        if end - start > PROMISED and in_force and all(f["kind"] in ("full", "clock") for f in history.faults_during(start - PROMISED, end - 1)):
            for partition, what in history.counted(full_disks_serve_reads, product(range(PARTITIONS), answers)):
                served = [answer["at"] for answer in answers[what] if answer["partition"] == partition and start < answer["at"] < end]
                wait, since = max((b - a, a) for a, b in pairwise([start, *served, end]))
                if wait > PROMISED:
                    yield f"{history.when(since)}: partition {partition} did not give {what} for {wait:.1f} s"


def spells_of_full_disks(history):
    """Over 15 s in which every disk is full and nothing else is wrong, with the faults that ended since they filled."""
    for start, end, in_force, _ in spells(history):
        if end - start > PROMISED and {f["kind"] for f in in_force} == {"full"} and len({f["broker"] for f in in_force}) == history.run["brokers"]:
            filled = min(fault["began"] for fault in in_force)
            yield start, end, [fault for fault in history.faults_during(filled, start) if fault not in in_force]


def full_disks_serve_reads_after_restarts(history):
    """Only where all restart just as a disk may have been filling can the latest offset and the last records be withheld."""
    fetches = [fetch for fetch in history.answered("fetch") if fetch["offset"] is not None]
    answers = {"its first record": [fetch for fetch in fetches if not fetch["wanted"]],
               "its newest record": [fetch for fetch in fetches if fetch["wanted"]], "its latest offset": history.answered("latest")}
    for start, end, restarts in spells_of_full_disks(history):
        demands = set(product(range(PARTITIONS), answers)) if restarts else set()
        if len({fault["broker"] for fault in restarts}) == history.run["brokers"]:
            struck = min(fault["began"] for fault in restarts)
            for partition in {write.partition for write in history.acknowledged() if struck - LAST_MOMENT < write.at < start}:
                demands -= {(partition, "its newest record"), *product(range(PARTITIONS), ["its latest offset"])}
        for partition, what in history.counted(full_disks_serve_reads_after_restarts, sorted(demands)):
            served = [answer["at"] for answer in answers[what] if answer["partition"] == partition and start < answer["at"] < end]
            wait, since = max((b - a, a) for a, b in pairwise([start, *served, end]))
            if wait > PROMISED:
                yield f"{history.when(since)}: partition {partition} did not give {what} for {wait:.1f} s"


def full_disks_obey_a_shorter_retention(history):
    """No time is promised, so of the topics that have their turn in such a spell only one must lose its oldest records."""
    starts = history.answered("log start")
    for start, end, _ in history.counted(full_disks_obey_a_shorter_retention, spells_of_full_disks(history)):
        shortened = {change["topic"] for change in history.answered("retention") if change["short"] and start < change["sent"] < end}
        before = {log: highest_before((s["at"], s["offset"]) for s in starts if s["log"] == log)(start)
                  for log in {s["log"] for s in starts} if log.split("/")[0] in shortened}
        if not any(start < s["at"] < end and s["log"] in before and s["offset"] > max(0, before[s["log"]]) for s in starts):
            yield f"{history.when(start)}: for {end - start:.0f} s nothing expired, and a shorter retention was acknowledged for {sorted(shortened)}"
