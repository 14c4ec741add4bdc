"""Promises 3, 4 and 5, as far as they need no clock: one leader an epoch, one order, and no answer from the past."""

from collections import defaultdict
from itertools import combinations, pairwise

from promises.records import highest_before
from record import TOPIC

CALM = 5  # seconds without a fault, after as many more


def behind(view, other):
    """The partitions of which `other` knows more."""
    return [name for name, state in other["partitions"].items() if view["partitions"].get(name, [0, -2])[1] < state[1]]


def progress(view):
    return sum(state[1] + 2 for state in view["partitions"].values())


def one_leader_an_epoch(history):
    leaders = defaultdict(set)
    for view in history.views:
        for name, (leader, epoch, *_) in view["partitions"].items():
            leaders[name, epoch] |= {leader} - {-1}
    for probe in history.answered("probe"):
        name, epoch = history.stored(probe["partition"], probe["offset"])
        if name == probe["name"]:
            leaders[f"{TOPIC}/{probe['partition']}", epoch].add(probe["broker"])
    for (name, epoch), brokers in history.counted(one_leader_an_epoch, leaders.items()):
        if len(brokers) > 1:
            yield f"brokers {brokers} each led {name} or acknowledged for it in epoch {epoch}"


def stale_leaders_refuse(history):
    """A leader is stale for certain once a later one has acknowledged a write."""
    for partition, log in enumerate(history.final):
        for (offset, _, before), (_, _, after) in pairwise(log):
            if after < before:
                yield f"epoch {after} follows {before} at {partition}@{offset}"
        probes = [(p, history.stored(partition, p["offset"])[1] or 0) for p in history.answered("probe") if p["partition"] == partition]
        newest = highest_before((probe["at"], epoch) for probe, epoch in probes)
        for probe, epoch in probes:
            if epoch < newest(probe["sent"]):
                yield f"{history.when(probe['at'])}: {probe} in epoch {epoch}, after epoch {newest(probe['sent'])} had acknowledged"
    history.counted(stale_leaders_refuse, (probe for probe in history.notes["probe"] if probe["error"] == 6))


def one_order_of_changes(history):
    """Of any two views, by any brokers at any times, one has every topic and epoch that the other has."""
    for earlier, later in history.counted(one_order_of_changes, pairwise(sorted(history.views, key=progress))):
        if behind(later, earlier) or earlier["cluster"] != later["cluster"]:
            both = " and ".join(f"broker {view['broker']} at {history.when(view['at'])}" for view in (earlier, later))
            yield f"{both} cannot both be right about {behind(later, earlier)[:3] or 'the cluster'}"


def brokers_agree_on_replicas(history):
    """Replicas change within an epoch too. But in a calm spell any two brokers must show one state of a partition alike."""
    spells = defaultdict(dict)
    for sent, _, broker, view in history.sightings():
        spells[int(sent // CALM) * CALM].setdefault(broker, {})[view["at"]] = view["partitions"]
    for start, views in spells.items():
        if not history.faults_during(start - CALM, start + CALM) and history.run["start"] <= start <= history.run["end"] - CALM:
            names = set.intersection(*(set(view) for own in views.values() for view in own.values()))
            for name in history.counted(brokers_agree_on_replicas, sorted(names)):
                states = {broker: {str(view[name]) for view in own.values()} for broker, own in views.items()}
                if any(not ours & theirs for ours, theirs in combinations(states.values(), 2)):
                    yield f"{history.when(start)}: for {CALM} s brokers differ about {name}: {states}"


def views_never_go_back(history):
    for broker in range(history.run["brokers"]):
        for earlier, later in history.counted(views_never_go_back, pairwise(v for v in history.views if v["broker"] == broker)):
            if behind(later, earlier):
                yield f"{history.when(later['at'])}: broker {broker} went back on {behind(later, earlier)[:3]}"


def restarts_catch_up_before_answering(history):
    sightings = list(history.sightings())
    known = highest_before((view["at"], progress(view)) for view in history.views)
    for start in history.counted(restarts_catch_up_before_answering, history.notes["start"]):
        first = next((view for sent, _, broker, view in sightings if broker == start["broker"] and sent > start["at"] + 0.2), None)
        if first and progress(first) < known(start["at"] - 0.2):
            yield f"{history.when(first['at'])}: broker {start['broker']} knows less than was known before it started"


def created_topics_stay(history):
    last = {view["broker"]: view["partitions"] for view in history.views}
    for create in history.counted(created_topics_stay, history.answered("create")):
        later = (view for view in history.views if view["broker"] == create["broker"] and view["sent"] > create["at"])
        if any(create["topic"] + "/0" not in view["partitions"] for view in later):
            yield f"{history.when(create['at'])}: {create} was later unknown to the broker that answered"
        for broker, partitions in last.items():
            if sum(name.startswith(create["topic"] + "/") for name in partitions) != create["partitions"]:
                yield f"{history.when(create['at'])}: {create} is not how broker {broker} has it in the end"
