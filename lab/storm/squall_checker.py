"""Holds a squall's history against its promises. A check yields, for each case, what was wrong or something false."""

from bisect import bisect_left
from collections import Counter
from itertools import accumulate
from math import inf
from types import SimpleNamespace

from checker import grouped, highest, load, register

CHECKS = {}


def check(kind, lie):
    """`lie` holds the fields that the self-test plants in the events of that kind."""
    return lambda function: CHECKS.setdefault(function.__name__, (function, kind, lie))


class History:
    def __init__(self, events):
        first = events[0]["start"]
        self.all = grouped([SimpleNamespace(**it | {"start": it["start"] - first, "end": it["end"] - first}) for it in events], lambda it: it.kind)
        self.logs = grouped(self.all["last"], part)
        acks = grouped(self.all["ack"] + self.all["read"], part)
        self.told = {where: highest((it.end, it.offset) for it in them) for where, them in acks.items()}
        self.greatest = {where: list(accumulate((it.stamp for it in log), max)) for where, log in self.logs.items()}


def part(it):
    return it.topic, it.partition


def say(it):
    return f"{it.start:.2f} to {it.end:.2f} s: {({name: value for name, value in vars(it).items() if name not in ('start', 'end', 'names', 'lines')})}"


@check("read", {"digest": 1})
def keys_headers_and_times_are_as_written(h):
    sent = {it.name: it.digest for it in h.all["sent"]}
    yield from (sent.get(it.name) != it.digest and say(it) for it in h.all["read"] + h.all["last"])


@check("ack", {"offset": 0})
def records_stay_once_and_in_order(h):
    yield from map(say, h.all["failed"])
    for it in h.all["ack"] + h.all["read"]:
        yield [one.name for one in h.logs[part(it)][it.offset:it.offset + 1]] != [it.name] and say(it)
    for log in h.logs.values():
        last = {}
        for offset, it in enumerate(log):
            writer, number = it.name.split("/")
            yield (it.offset != offset or int(number) <= last.get(writer, 0)) and say(it)
            last[writer] = int(number)


@check("by time", {"offset": -1})
def a_search_by_time_finds_the_first(h):
    for it in h.all["by time"]:
        log, first = h.logs[part(it)], bisect_left(h.greatest[part(it)], it.wanted)
        right = first > h.told[part(it)](it.start) if it.offset < 0 else first < len(log) and (it.offset, it.stamp) == (first, log[first].stamp)
        yield not right and f"{say(it)}, and the first is {first}"


@check("greatest", {"offset": 0})
def the_greatest_time_is_not_stale(h):
    for it in h.all["greatest"]:
        log, greatest, told = h.logs[part(it)], h.greatest[part(it)], h.told[part(it)](it.start)
        is_true = 0 <= it.offset < len(log) and log[it.offset].stamp == it.stamp == greatest[it.offset]
        yield not (is_true and (told < 0 or it.stamp >= greatest[told]) or it.offset < 0 and told < 0) and say(it)


@check("epoch end", {"offset": 0})
def epochs_end_where_the_log_says(h):
    epochs = {where: [it.epoch for it in log] for where, log in h.logs.items()}
    for it in h.all["epoch end"]:
        end, told = bisect_left(epochs[part(it)], it.epoch + 1), h.told[part(it)](it.start)
        yield (it.offset != end if end <= told else it.offset <= told) and f"{say(it)}, and it ends at {end}"


@check("three", {"error": 0})
def a_minimum_of_three_refuses_without_one(h):
    for fault in (it for it in h.all["fault"] if it.fault in ("kill", "restart") and it.held):
        for it in h.all["three"]:
            if set(fault.victims) & set(it.replicas) and fault.start + fault.span[0] < it.start and it.end < fault.start + fault.span[1]:
                yield not it.error and say(it)
    yield all(it.error for it in h.all["three"]) and "no write ever succeeded"


@check("placed", {"replicas": [1, 2, 3]})
def replicas_placed_by_hand_stay(h):
    yield from (it.replicas != it.wanted and say(it) for it in h.all["placed"])


@check("printed", {"lines": []})
def consume_prints_all_that_produce_wrote(h):
    for it in h.all["printed"]:
        runs = grouped((line.split("/") for line in it.lines), lambda line: int(line[0]))
        begun = {one.run for one in h.all["lines"] if one.start < it.end}
        wrong = [run for run, lines in runs.items() if run not in begun or [int(n) for _, n in lines] != list(range(len(lines)))]
        missing = [one.run for one in h.all["lines"] if one.ok and one.end < it.start and len(runs[one.run]) != 4]
        yield (wrong or missing) and f"{say(it)}: wrong are {wrong[:5]}, and missing {missing[:5]}"


@check("got", {"value": None})
def settings_and_quotas_are_never_stale(h):
    """A change that was not confirmed may take effect, but not over a later one that was."""
    for key, reads in grouped(h.all["got"], lambda it: it.key).items():
        writes, until = [(-2, -1, None, True)], inf
        for it in reversed([it for it in h.all["set"] if it.key == key]):
            writes.append((it.start, it.end if it.ok else until, it.value, it.ok))
            until = it.start - 1e-6 if it.ok else until
        yield from (wrong and say(it) for wrong, it in zip(register(writes, [(it.start, it.end, it.value) for it in reads]), reads))
        yield until == inf and f"no change of {key} was confirmed"


@check("listed", {"names": []})
def lists_of_acls_users_and_groups_are_never_stale(h):
    for key, reads in grouped(h.all["listed"], lambda it: it.key).items():
        times = lambda kind, ok, field: {it.name: getattr(it, field) for it in h.all[kind] if it.key == key and it.ok == ok}
        made, going, gone = times("made", True, "end"), times("removed", False, "start"), times("removed", True, "end")
        for it in reads:
            missing = [name for name, when in made.items() if when < it.start and going.get(name, inf) > it.end and name not in it.names]
            back = [name for name in it.names if gone.get(name, inf) < it.start]
            yield (missing or back) and f"{say(it)}: missing are {missing[:4]}, and back {back[:4]}"
        yield not gone and f"no {key} was ever removed"


@check("member commits", {"error": 0})
def an_old_generation_commits_nothing(h):
    newest = highest((it.end, it.generation) for it in h.all["synced"])
    yield from (not it.error and say(it) for it in h.all["member commits"] if it.generation < newest(it.start))
    yield all(it.error for it in h.all["member commits"]) and "no commit ever succeeded"


@check("synced", {"generation": 1})
def a_generation_has_one_leader_and_its_shares(h):
    leaders, newest = {}, highest((it.end, it.generation) for it in h.all["synced"])
    for it in h.all["synced"]:
        is_stale = it.generation < newest(it.start) or leaders.setdefault(it.generation, it.leader) != it.leader
        yield (is_stale or it.share != f"{it.generation} {it.leader} {it.member}") and say(it)


@check("fault", {"fault": "restart", "span": [6, 7]})
def sigterm_ends_a_broker_within_5_s(h):
    yield from (it.span[0] > 5 and say(it) for it in h.all["fault"] if it.fault == "restart" and it.held)


@check("log", {"secrets": True})
def it_heals_with_no_alarm_exit_or_logged_secret(h):
    """A single copy that has been unreadable for 10 s must raise an alarm, so that one is no violation."""
    yield from map(say, h.all["exit"])
    for it in h.all["alarm"]:
        since = max(calm.end for calm in h.all["calm"] if calm.end < it.start)
        is_due = any(one.fault == "unreadable" and one.span[1] > 10 and since < one.start < it.start for one in h.all["fault"])
        yield not (is_due and all("cannot read solo-" in line for line in it.text.splitlines() if line.startswith("- "))) and say(it)
    yield from (it.trouble and say(it) for it in h.all["calm"])
    yield from ((it.panicked or it.secrets) and say(it) for it in h.all["log"])


def report(folder, finished=True):
    history, failed = History(load(folder)), int(not finished)
    print("faults that took hold:", dict(Counter(it.fault for it in history.all["fault"] if it.held)))
    print("writes acknowledged:", len(history.all["ack"]))
    for name, (function, *_) in CHECKS.items():
        cases = list(function(history))
        violations = [*filter(None, cases)] or ["too little was checked"] * (len(cases) < 3)
        failed += bool(violations)
        print(f"{name}: {f'{len(violations)} VIOLATIONS' if violations else 'holds'} in {len(cases)} cases", *violations[:4], sep="\n    ")
    print("the run DID NOT FINISH\n" * (not finished) + f"{len(CHECKS) + (not finished) - failed} passed, {failed} failed")
    return int(failed > 0)


def self_test(folder):
    """Each check must find more with its lie than without."""
    events, missed = load(folder), 0
    for name, (function, kind, lie) in CHECKS.items():
        lied = [it | lie if it["kind"] == kind else it for it in events]
        before, after = (sum(map(bool, function(History(them)))) for them in (events, lied))
        print(f"{name}: {'caught' if after > before else 'MISSED'}")
        missed += after <= before
    return int(missed > 0)
