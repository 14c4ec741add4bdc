"""Promises 1 and 2: what was acknowledged or read is where it was, in a log that only grows."""

from bisect import bisect_left
from collections import Counter, defaultdict
from itertools import accumulate, pairwise
from math import inf

from history import PROMISED, SKEW
from record import PARTITIONS, TOPIC

IDEMPOTENT = ("idempotent", "java")
WITHOUT_PROCESS = ("crash", "stop", "upgrade", "power", "empty", "old", "rot")
GROUP_LAG = 120  # seconds: several rounds of faults


def highest_before(pairs):
    """From (moment, value) pairs, a function that gives the highest value before any moment."""
    pairs = sorted(pairs)
    moments, highest = [moment for moment, _ in pairs], [-1, *accumulate((value for _, value in pairs), max)]
    return lambda moment: highest[bisect_left(moments, moment - 0.001)]


def known_offsets(history):
    """For each partition, the highest offset that any client had been told of, by any moment."""
    told = [[] for _ in range(PARTITIONS)]
    for write in history.acknowledged():
        told[write.partition].append((write.at, write.offset))
    for at, partition, offsets in (batch for batches in history.batches.values() for batch in batches):
        told[partition].append((at, max(offsets)))
    for latest in history.answered("latest"):
        told[latest["partition"]].append((latest["at"], latest["offset"] - 1))
    return [highest_before(pairs) for pairs in told]


def acknowledged_writes_stay(history):
    for write in history.counted(acknowledged_writes_stay, history.acknowledged()):
        found, _ = history.stored(write.partition, write.offset)
        if found != write.name:
            yield f"{history.when(write.at)}: {write} but that offset holds {found}"


def one_copy_acknowledges_nothing(history):
    replicas = [{b for view in history.views for b in view["partitions"].get(f"{TOPIC}/{p}", [0, 0, []])[2]} for p in range(PARTITIONS)]
    stopped = [fault for fault in history.faults if fault["kind"] in (*WITHOUT_PROCESS, "hang")]
    for probe in history.notes["probe"]:
        down = {f["broker"] for f in stopped if f["held"][0] + SKEW < probe["sent"] and probe["at"] < f["held"][1] - SKEW}
        if len(replicas[probe["partition"]] - down) < 2:
            history.counted(one_copy_acknowledges_nothing, [probe])
            if probe["error"] == 0:
                yield f"{history.when(probe['at'])}: {probe} while brokers {down} could sync nothing"


def a_lone_leader_acknowledges_nothing(history):
    """Not a broker whose own Metadata, both before and after the write, has fewer than two replicas in sync.

    A follower that has restarted confirms writes before it is listed again. It counts only until then, and only if its
    disk was seen to take that very record before the answer came. It must be listed within 5 s, unless a fault is in the way.
    """
    views = {broker: [view for view in history.views if view["broker"] == broker] for broker in range(history.run["brokers"])}
    first_synced = {(note["probe"], note["broker"]): note["at"] for note in reversed(history.notes["synced"])}
    last_listed = defaultdict(lambda: history.run["start"])  # by partition and broker: throughout an acknowledged write

    def has_confirmed(start, probe):
        synced = first_synced.get((probe["name"].rpartition(":")[0], start["broker"]), inf)
        skew = 0 if start["clock"] == history.run["clock"] else SKEW
        has_restarted = last_listed[probe["partition"], start["broker"]] < start["at"] < probe["at"]
        soon = [view["partitions"].get(f"{TOPIC}/{probe['partition']}") for view in views[probe["broker"]] if 0 <= view["at"] - probe["at"] < 5]
        rejoins = any(state and start["broker"] in state[3] for state in soon) or history.faults_during(probe["at"], probe["at"] + 5)
        return has_restarted and synced < probe["at"] + skew and rejoins

    for probe in history.counted(a_lone_leader_acknowledges_nothing, history.answered("probe")):
        own = views[probe["broker"]]
        before, after = (bisect_left(own, moment, key=lambda view: view["at"]) for moment in (probe["sent"], probe["at"]))
        states = [view["partitions"].get(f"{TOPIC}/{probe['partition']}") for view in own[max(0, before - 1):after + 1]]
        if not states or not all(states):
            continue
        restarts = (start for start in history.notes["start"] if start["broker"] != probe["broker"])
        if all(len(state[3]) < 2 for state in states) and not any(has_confirmed(start, probe) for start in restarts):
            yield f"{history.when(probe['at'])}: {probe} while only {states[0][3]} was in sync"
        for broker in set.intersection(*(set(state[3]) for state in states)):
            last_listed[probe["partition"], broker] = probe["sent"]


def reads_stay(history):
    for partition, offset, name, epoch in history.counted(reads_stay, history.seen):
        if history.stored(partition, offset) != (name, epoch):
            yield f"{name} of epoch {epoch} was read at {partition}@{offset}, which holds {history.stored(partition, offset)}"


def offsets_are_dense(history):
    tailed = [[] for _ in range(PARTITIONS)]
    for _, partition, offsets in history.batches["tail"]:
        tailed[partition] += offsets
    for reader, logs in ("tail", tailed), ("final", [[offset for offset, _, _ in log] for log in history.final]):
        for partition, offsets in enumerate(logs):
            for before, offset in history.counted(offsets_are_dense, pairwise([-1, *offsets])):
                if offset != before + 1:
                    yield f"{reader} got {partition}@{offset} after {before}"
    for error in history.notes["reader error"]:
        if error["error"] in ("_AUTO_OFFSET_RESET", "OFFSET_OUT_OF_RANGE", "_LOG_TRUNCATION", "_BAD_MSG"):
            yield f"{history.when(error['at'])}: {error}"


def offsets_only_grow(history):
    """A write lands after, and a latest offset counts, all that anyone had been told of before it was sent."""
    known = known_offsets(history)
    for write in history.counted(offsets_only_grow, history.acknowledged()):
        if write.offset <= known[write.partition](write.sent):
            yield f"{history.when(write.at)}: {write} after offset {known[write.partition](write.sent)} was known"
    for latest in history.counted(offsets_only_grow, history.answered("latest")):
        least, most = known[latest["partition"]](latest["sent"]) + 1, len(history.final[latest["partition"]])
        if not least <= latest["offset"] <= most:
            yield f"{history.when(latest['at'])}: {latest} is outside {least}..{most}"


def no_fetch_is_out_of_range(history):
    """Any broker, however stale, is asked for a record that has been acknowledged."""
    for fetch in history.counted(no_fetch_is_out_of_range, history.notes["fetch"]):
        if fetch["error"] == 1 or fetch["offset"] is not None and fetch["offset"] < fetch["wanted"]:
            yield f"{history.when(fetch['at'])}: {fetch}"


def fetches_skip_nothing(history):
    """A probe's record is a batch by itself, so a fetch of it ends at it. The first batch always ends at the same offset."""
    first_batch = {}
    for fetch in history.counted(fetches_skip_nothing, (f for f in history.answered("fetch") if f["offset"] is not None)):
        due = fetch["wanted"] or first_batch.setdefault(fetch["partition"], fetch["offset"])
        if fetch["offset"] != due:
            yield f"{history.when(fetch['at'])}: {fetch} should have ended at {due}"


def acknowledged_records_are_served(history):
    """A new leader may answer with nothing at first. A well cluster may not, nor a process that has acknowledged that far."""
    acknowledged = defaultdict(list)
    for probe in history.answered("probe"):
        acknowledged[probe["broker"], probe["partition"]].append(probe)
    for fetch in history.counted(acknowledged_records_are_served, (f for f in history.answered("fetch") if f["wanted"])):
        if fetch["offset"] is None:
            started = max(s["at"] for s in history.notes["start"] if s["broker"] == fetch["broker"] and s["at"] < fetch["at"])
            own = (p for p in acknowledged[fetch["broker"], fetch["partition"]] if started < p["sent"] and p["at"] < fetch["sent"])
            if any(p["offset"] >= fetch["wanted"] for p in own) or not history.faults_during(fetch["sent"] - PROMISED, fetch["at"]):
                yield f"{history.when(fetch['at'])}: {fetch} came back empty"
        elif fetch["offset"] < fetch["wanted"]:
            yield f"{history.when(fetch['at'])}: {fetch} was told an end before an acknowledged record"


def the_group_skips_nothing(history):
    """Its member may read a record twice after a rebalance, and may end a little behind."""
    read, known = defaultdict(set), known_offsets(history)
    for _, partition, offsets in history.batches["member"]:
        read[partition].update(offsets)
    for partition in range(PARTITIONS):
        last = max(0, known[partition](history.run["end"] - GROUP_LAG), *read[partition])
        if missed := [offset for offset in history.counted(the_group_skips_nothing, range(last + 1)) if offset not in read[partition]]:
            yield f"the group never got {len(missed)} records of partition {partition}, from offset {missed[0]} on"


def nothing_is_invented(history):
    sent = {write.name: write.partition for write in history.writes}
    for partition, log in enumerate(history.final):
        for offset, name, _ in history.counted(nothing_is_invented, log):
            if sent.get(name) != partition:
                yield f"nobody sent {name} to {partition}@{offset}"


def once_and_in_order(history):
    """Only a producer that retries without being idempotent may repeat or reorder."""
    for partition, log in enumerate(history.final):
        numbers = defaultdict(list)
        for _, name, _ in log:
            writer, number, _ = name.split(":")
            numbers[writer].append(int(number))
        for writer in IDEMPOTENT:
            for before, after in history.counted(once_and_in_order, pairwise(numbers[writer])):
                if after <= before:
                    yield f"partition {partition} has {writer}:{after} after {writer}:{before}"
        for writer in "noretry", "probe":
            for number, copies in history.counted(once_and_in_order, Counter(numbers[writer]).items()):
                if copies > 1:
                    yield f"partition {partition} has {writer}:{number} {copies} times"


def no_idempotent_write_fails(history):
    for write in history.counted(no_idempotent_write_fails, (w for w in history.writes if w.name.startswith(IDEMPOTENT))):
        if write.error:
            yield f"{history.when(write.at)}: {write}"


def committed_offsets_stay(history):
    """One client commits 0, 1, 2... It closes each socket before the next commit, so not even an unanswered one may undo that."""
    for group in sorted({commit["group"] for commit in history.notes["commit"]}):
        commits = {commit["value"]: commit for commit in history.notes["commit"] if commit["group"] == group}
        floor = highest_before((commit["at"], value) for value, commit in commits.items() if commit["error"] == 0)
        for read in history.counted(committed_offsets_stay, (r for r in history.answered("committed") if r["group"] == group)):
            commit = commits.get(read["offset"], {"sent": 0 if read["offset"] == -1 else float("inf")})
            if commit["sent"] > read["at"] or read["offset"] < floor(read["sent"]):
                yield f"{history.when(read['at'])}: {read} after {floor(read['sent'])} was committed"
