"""Holds a run's record against each promise. Usage: check.py FOLDER [--short [FURTHER_CHECK]...]"""

import gc
import sys
from collections import Counter
from pathlib import Path
from statistics import median

from history import History
from promises import compaction, exactly_once, flood, followers, health, leaders, records, retention, tiering, timing, upgrade

CHECKS = [
    ("1", records.acknowledged_writes_stay),
    ("1", records.one_copy_acknowledges_nothing),
    ("1", records.a_lone_leader_acknowledges_nothing),
    ("1", records.acknowledged_records_are_served),
    ("1", flood.the_flood_stays_where_acknowledged),
    ("1", compaction.compaction_keeps_each_keys_last_record),
    ("1", retention.only_the_retention_in_force_deletes),
    ("2", flood.the_flood_reads_the_same_twice),
    ("2", flood.the_flood_is_dense_once_and_in_order),
    ("2", records.offsets_are_dense),
    ("2", records.offsets_only_grow),
    ("2", records.reads_stay),
    ("2", records.fetches_skip_nothing),
    ("2", compaction.compaction_keeps_the_order),
    ("2", records.nothing_is_invented),
    ("3", leaders.one_leader_an_epoch),
    ("3", leaders.stale_leaders_refuse),
    ("4", leaders.one_order_of_changes),
    ("4", leaders.brokers_agree_on_replicas),
    ("4", leaders.created_topics_stay),
    ("4", timing.writes_resume_within_15_s),
    ("4", timing.dead_leaders_are_replaced_within_15_s),
    ("4", timing.a_lone_replica_serves_reads),
    ("4", timing.refusals_are_prompt_and_retriable),
    ("4", timing.refusals_are_kafka_errors),
    ("4", health.full_disks_serve_reads),
    ("4", health.full_disks_serve_reads_after_restarts),
    ("4", health.full_disks_obey_a_shorter_retention),
    ("5", leaders.views_never_go_back),
    ("5", leaders.restarts_catch_up_before_answering),
    ("job", records.once_and_in_order),
    ("job", records.no_idempotent_write_fails),
    ("job", flood.the_flood_meets_no_error),
    ("job", timing.stalls_of_2_s_move_no_leader),
    ("job", health.a_well_cluster_does_nothing),
    ("docs", health.slowness_fails_no_readiness),
    ("docs", timing.overdue_writes_time_out),
    ("docs", records.no_fetch_is_out_of_range),
    ("docs", followers.followers_deny_no_record),
    ("docs", followers.a_consumer_in_a_rack_misses_nothing),
    ("docs", followers.it_leaves_a_failed_follower),
    ("docs", records.committed_offsets_stay),
    ("docs", records.the_group_skips_nothing),
    ("docs", timing.brokers_do_not_die_by_themselves),
    ("docs", timing.no_consumer_deadlocks),
    ("run", timing.each_kind_of_request_succeeds),
    ("run", timing.the_run_was_whole),
]
# What a run may add. Each has checks that any run can judge, checks that need a long one, and a description.
FEATURES = {"transactions": exactly_once, "tiering": tiering, "upgrade": upgrade}
NEED_FIVE_BROKERS = [timing.dead_leaders_are_replaced_within_15_s, timing.a_lone_replica_serves_reads]
# What a short run judges: that no record or commit is lost and no answer is wrong. Any minute of faults gives these their cases.
SHORT = [
    records.acknowledged_writes_stay, records.acknowledged_records_are_served, flood.the_flood_stays_where_acknowledged,
    compaction.compaction_keeps_each_keys_last_record, flood.the_flood_reads_the_same_twice, flood.the_flood_is_dense_once_and_in_order,
    records.offsets_are_dense, records.offsets_only_grow, records.reads_stay, records.fetches_skip_nothing,
    compaction.compaction_keeps_the_order, records.nothing_is_invented, leaders.one_leader_an_epoch, leaders.stale_leaders_refuse,
    leaders.one_order_of_changes, leaders.created_topics_stay, leaders.views_never_go_back, records.once_and_in_order,
    records.committed_offsets_stay, records.the_group_skips_nothing, timing.brokers_do_not_die_by_themselves,
    followers.followers_deny_no_record, followers.a_consumer_in_a_rack_misses_nothing, records.a_lone_leader_acknowledges_nothing,
    retention.only_the_retention_in_force_deletes, leaders.restarts_catch_up_before_answering, leaders.brokers_agree_on_replicas,
    records.no_fetch_is_out_of_range,
]


def features_of(history):
    return {name: module for name, module in FEATURES.items() if history.run.get(name)}


def checks_of(history, short=False, further=()):
    checks = [(promise, check) for promise, check in CHECKS if not short or check in SHORT or check.__name__ in further]
    return checks + [(name[:4], check) for name, it in features_of(history).items() for check in it.SHORT + it.LONG * (not short)]


def tally(things):
    return ", ".join(f"{count} {thing}" for thing, count in Counter(things).most_common())


def describe(history):
    faults = {(fault["seed"], fault["kind"]): fault for fault in history.faults if fault["kind"] != "backup"}.values()
    loads, waits = [note["load"] for note in history.notes["machine"]], sorted(timing.waits(history))
    print(f"{history.run['brokers']} brokers, {history.when(history.run['end'])}")
    print(f"{len(faults)} faults: {tally(fault['kind'] for fault in faults)}")
    print(f"  aimed at: {tally(fault['aim'] for fault in faults)}")
    print(f"{len(history.writes)} writes, {len(history.acknowledged())} acknowledged; others: {tally(w.error for w in history.writes if w.error)}")
    print(f"{history.seen.total()} records read during the faults, {sum(map(len, history.final))} at the end")
    rates, busy = [note["records"] for note in history.notes["flood rate"]], [n for n in history.notes["busiest"] if n["share"] >= 0.9]
    print(f"the flood: {sum(rates)} records, a second {median(rates):.0f} in the median and {max(rates)} at most; "
          f"writers' batches averaged {sorted(round(note['bytes'], 0) for note in history.notes['batches'])} bytes")
    print(f"seconds in which a broker's thread had work for 90% of the time: {tally(note['thread'] for note in busy) or 'none'}")
    print(f"seconds in which a broker's I/O threads had work: {sum(note['has_io_threads'] for note in history.notes['busiest'])}")
    print(f"compaction left {sum(len(note['reads']) for note in history.notes['keyed reads'])} records "
          f"of {sum(len(note['writes']) for note in history.notes['keyed writes'])}")
    print(f"answered: {', '.join(f'{len(history.answered(what))} {what}' for what in ('probe', 'latest', 'fetch', 'commit', 'committed', 'create'))}")
    print(f"{len(history.views)} views; consumers' errors: {tally(note['error'] for note in history.notes['reader error']) or 'none'}")
    for feature in features_of(history).values():
        print(feature.describe(history))
    print(f"longest wait where 15 s are promised: {waits[-1][0]:.1f} s, from {history.when(waits[-1][1])}")
    print(f"load average: median {median(loads):.0f}, most {max(loads):.0f}; "
          f"a 1 s sleep was at most {max(note['late'] for note in history.notes['machine']):.2f} s late\n")


def judge(history, check):
    """The verdict and the violations. A check without cases has shown nothing, so it does not pass."""
    violations = list(check(history))
    if violations:
        return "BROKEN", violations
    if history.cases[check.__name__]:
        return "held", []
    return "does not apply" if check in NEED_FIVE_BROKERS and history.run["brokers"] < 5 else "WITHOUT CASES", []


def main():
    gc.disable()
    history, verdicts = History(Path(sys.argv[1])), []
    describe(history)
    for promise, check in checks_of(history, short=sys.argv[2:3] == ["--short"], further=sys.argv[3:]):
        verdict, violations = judge(history, check)
        times = f" {len(violations)} times" if violations else ""
        print(f"{promise:>4}  {check.__name__.replace('_', ' '):<42}{history.cases[check.__name__]:>9} cases  {verdict}{times}")
        for violation in violations[:: max(1, len(violations) // 6)]:
            print(f"        {violation}")
        verdicts.append(verdict)
    print(f"\n{tally(verdicts)}")
    sys.exit(verdicts.count("BROKEN") + verdicts.count("WITHOUT CASES"))


if __name__ == "__main__":
    main()
