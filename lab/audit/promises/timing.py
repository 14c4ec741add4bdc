"""The promises with a clock in them: a new leader within 15 s, and otherwise a prompt and retriable refusal."""

from bisect import bisect_left, bisect_right
from itertools import pairwise

from history import PROMISED, SKEW
from promises.leaders import progress
from promises.records import WITHOUT_PROCESS
from record import PARTITIONS, RACKS, TOPIC

PROMPT, OVERDUE = 5, 2.7
TIMED_OUT, TOO_FEW_REPLICAS = 7, (19, 20)
DEAD = (*WITHOUT_PROCESS, "pause", "unplug", "isolate")
RETRIABLE = {3, 5, 6, 7, 14, 15, 16, 19, 20, 56, 78}  # of the codes that Kafka's protocol guide calls so


def spells(history):
    """The times in which no fault began or ended: (start, end, faults in force, brokers harmed since all was well).

    A broker that was harmed may be out of sync or distrusted for a while, so it counts until all is seen to be well."""
    faults = [fault for fault in history.faults if fault["kind"] != "clock"]
    well = [(sent, at) for sent, at, _, view in history.sightings()
            if all(len(state[3]) >= 3 and state[0] >= 0 for state in view["partitions"].values())]
    edges = sorted({history.run["start"], history.run["end"] - 1, *(fault[edge] for fault in faults for edge in ("began", "at"))})
    for start, end in pairwise(edges):
        # A view just after a fault may not show it yet.
        calm = (sent for sent, at in reversed(well) if at < start and not any(f["began"] < at and sent < f["at"] + 3 for f in faults))
        since = next(calm, 0)
        harmed = {fault["broker"] for fault in faults if fault["began"] <= start and fault["at"] > since}
        yield start, end, [fault for fault in faults if fault["began"] <= start < fault["at"]], harmed


def waits(history):
    """Each gap between a partition's acknowledged probes, where a majority and two replicas were sure to be there.

    That is with harm in one rack only, or with no fault in force. Only a new fault starts the clock again."""
    acknowledged = [[p["at"] for p in history.answered("probe") if p["partition"] == each] for each in range(PARTITIONS)]
    strikes, stretches = {fault["began"] for fault in history.faults}, []
    for start, end, in_force, harmed in spells(history):
        if not in_force or len({broker % RACKS for broker in harmed}) == 1:
            if stretches and stretches[-1][1] == start and start not in strikes:
                stretches[-1][1] = end
            else:
                stretches.append([start, end])
    for start, end in stretches:
        for partition, moments in enumerate(acknowledged):
            inside = moments[bisect_right(moments, start):bisect_left(moments, end)]
            yield *max((b - a, a) for a, b in pairwise([start, *inside, end])), partition, end - start


def writes_resume_within_15_s(history):
    for wait, since, partition, _ in history.counted(writes_resume_within_15_s, (w for w in waits(history) if w[3] > PROMISED)):
        if wait > PROMISED:
            yield f"{history.when(since)}: partition {partition} acknowledged nothing for {wait:.1f} s"


def dead_leaders_are_replaced_within_15_s(history):
    """Five voters keep a majority through the death of any two brokers, even where one replica is all that is left."""
    sightings = list(history.sightings())
    for start, end, in_force, harmed in spells(history):
        if history.run["brokers"] >= 5 and len(harmed) <= 2 and all(fault["kind"] in DEAD for fault in in_force):
            dead = {fault["broker"] for fault in in_force}
            views = [s for s in sightings if dead and start + PROMISED < s[0] and s[1] < end - SKEW and s[2] not in harmed]
            for sent, _, broker, view in history.counted(dead_leaders_are_replaced_within_15_s, views):
                for name, (leader, _, _, in_sync) in view["partitions"].items():
                    if leader in {-1, *dead} and set(in_sync) - harmed:
                        yield f"{history.when(sent)}: broker {broker} says that {leader} leads {name}, with {in_sync} in sync"


def a_lone_replica_serves_reads(history):
    """Where two of a partition's three are dead. The first record was committed long before."""
    for start, end, in_force, harmed in spells(history):
        if history.run["brokers"] >= 5 and len(harmed) == 2 and all(fault["kind"] in DEAD for fault in in_force):
            dead = {fault["broker"] for fault in in_force}
            view = max((view for view in history.views if view["at"] < start + PROMISED), key=progress)  # Copies move during a run.
            replicas = [set(view["partitions"].get(f"{TOPIC}/{partition}", [0, 0, []])[2]) for partition in range(PARTITIONS)]
            fetches = [f for f in history.notes["fetch"] if start + PROMISED < f["sent"] and f["at"] < end - SKEW and not f["wanted"]
                       and replicas[f["partition"]] - dead == {f["broker"]}]
            for fetch in history.counted(a_lone_replica_serves_reads, fetches):
                if fetch["error"] or fetch["offset"] is None:
                    yield f"{history.when(fetch['sent'])}: {fetch} while only {dead} were dead"


def stalls_of_2_s_move_no_leader(history):
    """Only where nothing else was wrong, and of the leaders that the balancer has no reason to move."""
    for stall in history.faults:
        around = history.faults_during(stall["began"] - 3, stall["at"] + 3)
        if stall["kind"] == "pause" and stall["at"] - stall["began"] < 2.1 and all(fault["seed"] == stall["seed"] for fault in around):
            before, after = (max((v for v in history.views if v["at"] < moment), key=progress) for moment in (stall["began"], stall["at"] + 3))
            led = [name for name, (leader, _, replicas, _) in before["partitions"].items() if leader == replicas[0] == stall["broker"]]
            for name in history.counted(stalls_of_2_s_move_no_leader, led):
                if after["partitions"][name][:2] != before["partitions"][name][:2]:
                    yield f"{history.when(stall['began'])}: {name} went from {before['partitions'][name]} to {after['partitions'][name]}"


def refusals_are_prompt_and_retriable(history):
    """Lateness is excused only where the broker did not run, or no packet passed between it and the client."""
    for call in history.counted(refusals_are_prompt_and_retriable, (c for what in ("probe", "latest", "fetch", "commit", "committed")
                                                                    for c in history.notes[what] if c["error"])):
        if call["error"] == "silent" or call["at"] - call["sent"] > PROMPT:
            faults = history.faults_during(call["sent"], call["at"])
            if not any(fault["broker"] == call["broker"] and fault["kind"] in ("pause", "backup", "power", "unplug") for fault in faults):
                yield f"{history.when(call['sent'])}: {call} took {call['at'] - call['sent']:.1f} s"
        if call["error"] not in ("silent", "closed", *RETRIABLE):
            yield f"{history.when(call['sent'])}: {call} cannot be retried"


def refusals_are_kafka_errors(history):
    """A connection may close in place of an answer only at a broker that has just been harmed itself."""
    for probe in history.counted(refusals_are_kafka_errors, (probe for probe in history.notes["probe"] if probe["error"])):
        if probe["error"] == "closed":
            if not any(fault["broker"] == probe["broker"] for fault in history.faults_during(probe["sent"] - PROMPT, probe["at"])):
                yield f"{history.when(probe['at'])}: {probe} at a broker that nothing had harmed"


def overdue_writes_time_out(history):
    """A write that has waited is not told of too few replicas by a broker that lists enough in sync, on disks with room.

    A fenced replica can stay in the set. So one does not count if the run harmed it and the broker has left it out of Metadata."""
    sightings = list(history.sightings())
    for probe in history.notes["probe"]:
        if probe["error"] in (TIMED_OUT, *TOO_FEW_REPLICAS) and probe["at"] - probe["sent"] > OVERDUE:
            harmed = {fault["broker"] for fault in history.faults_during(probe["sent"] - PROMISED, probe["at"])}
            in_sync = [(sent, set(view["partitions"][f"{TOPIC}/{probe['partition']}"][3]) - (harmed - set(view.get("brokers", []))))
                       for sent, at, broker, view in sightings if broker == probe["broker"] and probe["sent"] - 2 < at < probe["at"] + 2]
            enough = any(sent > probe["at"] for sent, _ in in_sync) and all(len(replicas) >= 2 for _, replicas in in_sync)
            if enough and not any(fault["kind"] == "full" for fault in history.faults_during(probe["sent"] - 3, probe["at"])):
                history.counted(overdue_writes_time_out, [probe])
                if probe["error"] != TIMED_OUT:
                    yield f"{history.when(probe['sent'])}: {probe} while {in_sync[-1][1]} were in sync"


def brokers_do_not_die_by_themselves(history):
    history.counted(brokers_do_not_die_by_themselves, history.notes["start"])
    for death in history.notes["died"]:
        yield f"{history.when(death['at'])}: {death}"


def no_consumer_deadlocks(history):
    """Unmodified clients are promised to work, whoever is to blame. One that hangs is replaced only so that the other checks have cases."""
    history.counted(no_consumer_deadlocks, history.batches)
    for note in history.notes["deadlock"]:
        yield f"{history.when(note['at'])}: the consumer `{note['client']}` had shown no sign of life for 10 s"


def each_kind_of_request_succeeds(history):
    """A cluster that refused all of one kind would tell no lie about it."""
    for what in history.counted(each_kind_of_request_succeeds, ("probe", "latest", "fetch", "commit", "committed", "create", "retention")):
        if not history.answered(what):
            yield f"no {what} succeeded, of {len(history.notes[what])}"


def the_run_was_whole(history):
    """A client or host that died early would leave the other checks with nothing to find."""
    awaited = {"idempotent", "acks1", "noretry", "java", "tail", "member", "reread", "final", "flood", "keyed"}
    awaited |= {f"host{broker}" for broker in range(history.run["brokers"])}
    for name in history.counted(the_run_was_whole, sorted(awaited)):
        if not any(note["client"] == name and not note["unanswered"] for note in history.notes["finished"]):
            yield f"{name} did not finish"
    tailed = {partition: at for at, partition, _ in history.batches["tail"]}
    for partition in range(PARTITIONS):
        if tailed.get(partition, 0) < history.run["end"] - 10:
            yield f"the tailing consumer fell silent on {TOPIC}/{partition}"
