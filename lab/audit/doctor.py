"""Shows that each check can fail, by planting one lie at a time in a real record. Usage: doctor.py FOLDER"""

import sys
from pathlib import Path

import feature_lies
from check import checks_of
from history import History
from record import TOPIC


def fault(history, broker, kind):
    start, end = history.run["start"], history.run["end"]
    return {"broker": broker, "kind": kind, "began": start, "held": [start, end], "at": end}


def amend(log, index, **changes):
    log[index] = tuple({**dict(zip(("offset", "name", "epoch"), log[index])), **changes}.values())


def acknowledged_writes_stay(history):
    write = history.acknowledged()[-1]
    amend(history.final[write.partition], write.offset, name="probe:0:0")


def one_copy_acknowledges_nothing(history):
    history.faults += [fault(history, broker, "crash") for broker in range(1, history.run["brokers"])]


def the_flood_stays_where_acknowledged(history):
    history.streaks["acknowledged", "drip/0"][-1][1] += 1


def compaction_keeps_each_keys_last_record(history):
    history.notes["keyed reads"][0]["reads"].pop()


def only_the_retention_in_force_deletes(history):
    start = history.answered("log start")[-1]
    start["offset"] += 1_000_000


def full_disks_serve_reads(history):
    history.faults[:] = [fault(history, 0, "full")]
    history.notes["fetch"] = [fetch for fetch in history.notes["fetch"] if fetch["partition"]]


def full_disks_serve_reads_after_restarts(history):
    history.faults[:] = [fault(history, broker, "full") for broker in range(history.run["brokers"])]
    history.faults.append({**fault(history, 0, "crash"), "at": history.run["start"] + 1})
    history.notes["latest"] = [latest for latest in history.notes["latest"] if latest["partition"]]


def full_disks_obey_a_shorter_retention(history):
    history.faults[:] = [fault(history, broker, "full") for broker in range(history.run["brokers"])]
    for start in history.notes["log start"]:
        start["offset"] = 0


def overdue_writes_time_out(history):
    probe = history.answered("probe")[0]
    history.notes["probe"].append({**probe, "at": probe["sent"] + 2.8, "error": 19})


def a_well_cluster_does_nothing(history):
    history.faults[:] = [{**fault(history, 0, "crash"), "began": history.run["end"]}]


def slowness_fails_no_readiness(history):
    history.faults[:] = [fault(history, 0, "slow")]
    history.notes["ready"] = [{**history.notes["ready"][-10], "error": "503 planted"}]


def the_flood_reads_the_same_twice(history):
    history.streaks["tail", "bulk/0"][5][4] += 1


def the_flood_is_dense_once_and_in_order(history):
    history.streaks["behind", "bulk/0"][5][3] -= 1


def the_flood_meets_no_error(history):
    history.notes["flood error"].append({"at": history.run["end"], "client": "behind", "error": "OffsetOutOfRangeException"})


def no_fetch_is_out_of_range(history):
    history.notes["fetch"][-1]["error"] = 1


def a_lone_replica_serves_reads(history):
    early = [view for view in history.views if view["at"] < history.run["start"] + 15][-1]
    history.faults[:] = [fault(history, broker, "crash") for broker in early["partitions"][f"{TOPIC}/0"][2][1:]]
    for fetch in history.notes["fetch"]:
        fetch["error"] = 6


def offsets_are_dense(history):
    del history.batches["tail"][50]


def offsets_only_grow(history):
    history.answered("latest")[-1]["offset"] -= 100


def reads_stay(history):
    history.seen[0, len(history.final[0]), "java:0:0", 0] += 1


def nothing_is_invented(history):
    history.final[0].append((len(history.final[0]), "java:0:0", 0))


def one_leader_an_epoch(history):
    history.answered("probe")[-1]["broker"] += 1


def stale_leaders_refuse(history):
    probe = max(history.answered("probe"), key=lambda probe: history.stored(probe["partition"], probe["offset"])[1])
    probe.update(sent=history.run["end"], offset=0)


def one_order_of_changes(history):
    history.views[len(history.views) // 2]["partitions"][f"{TOPIC}/0"][1] += 1000


def created_topics_stay(history):
    history.answered("create")[0]["partitions"] += 1


def writes_resume_within_15_s(history):
    history.notes["probe"] = [p for p in history.notes["probe"] if p["partition"] or not 2 < history.run["end"] - p["at"] < 18]


def dead_leaders_are_replaced_within_15_s(history):
    history.faults[:] = [fault(history, 0, "crash")]


def refusals_are_prompt_and_retriable(history):
    history.notes["probe"][-1]["error"] = "silent"


def views_never_go_back(history):
    history.views[-1]["partitions"][f"{TOPIC}/0"][1] = -1


def restarts_catch_up_before_answering(history):
    start = history.notes["start"][-1]
    history.views.append({**history.views[0], "broker": start["broker"], "sent": start["at"] + 0.2001, "at": start["at"] + 0.2002})


def once_and_in_order(history):
    history.final[0].append(next(entry for entry in history.final[0] if entry[1].startswith("java")))


def no_idempotent_write_fails(history):
    history.writes.append(history.writes[0]._replace(name="java:0:0", error="TimeoutException"))


def stalls_of_2_s_move_no_leader(history):
    leader, moment = history.views[0]["partitions"][f"{TOPIC}/0"][0], history.views[1]["at"]
    history.views[1:] = [{**history.views[-1], "at": moment}]
    history.views[1]["partitions"][f"{TOPIC}/0"][1] += 1
    history.faults[:] = [{"broker": leader, "kind": "pause", "seed": 0, "began": moment - 0.001, "at": moment + 2}]


def committed_offsets_stay(history):
    history.answered("committed")[-1]["offset"] = -1


def committed_offsets_stay_too(history):
    read = history.answered("committed")[-1]
    first = next(commit for commit in history.notes["commit"] if commit["group"] == read["group"])
    first["error"], read["offset"] = "closed", first["value"]


def brokers_do_not_die_by_themselves(history):
    history.notes["died"].append({"broker": 0, "at": history.run["end"], "code": 1})


def no_consumer_deadlocks(history):
    history.notes["deadlock"].append({"client": "tail", "at": history.run["end"]})


def the_run_was_whole(history):
    history.notes["finished"] = [note for note in history.notes["finished"] if note["client"] != "final"]


def a_lone_leader_acknowledges_nothing(history):
    for view in history.views:
        for state in view["partitions"].values():
            state[3] = state[3][:1]


def a_lone_leader_acknowledges_nothing_too(history):
    """One answer comes a millisecond before its followers sync. They have just restarted, and are listed right afterwards."""
    probe = history.answered("probe")[-1]
    leader, log = probe["broker"], f"{TOPIC}/{probe['partition']}"
    everyone = list(range(history.run["brokers"]))
    history.views[:] = [view for view in history.views if view["at"] < probe["sent"] - 0.001]
    for at, in_sync in (probe["sent"] - 0.001, [leader]), (probe["at"] + 0.001, [leader]), (probe["at"] + 0.002, everyone):
        history.views.append({"at": at, "broker": leader, "partitions": {log: [leader, 0, everyone, in_sync]}})
    for broker in everyone:
        history.faults.append({"kind": "power", "broker": broker, "began": probe["sent"] - 1, "at": probe["sent"]})
        history.notes["start"].append({"at": probe["sent"], "broker": broker, "clock": history.run["clock"]})
    for note in history.notes["synced"]:
        if probe["name"].startswith(f"{note['probe']}:") and note["broker"] != leader:
            note["at"] = probe["at"] + 0.001


def acknowledged_records_are_served(history):
    for fetch in history.answered("fetch"):
        fetch["offset"] = None if fetch["wanted"] else fetch["offset"]


def fetches_skip_nothing(history):
    for fetch in history.answered("fetch"):
        fetch["offset"] = fetch["wanted"] + 1000


def compaction_keeps_the_order(history):
    reads = history.notes["keyed reads"][0]["reads"]
    reads.append(reads[-1])


def brokers_agree_on_replicas(history):
    for view in history.views:
        if view["broker"] == 0 and "drip/0" in view["partitions"]:
            view["partitions"]["drip/0"][2:] = [[7, 8, 9], [7, 8, 9]]


def refusals_are_kafka_errors(history):
    for probe in history.notes["probe"]:
        probe["error"] = probe["error"] and "closed"


def the_group_skips_nothing(history):
    del history.batches["member"][::2]


def each_kind_of_request_succeeds(history):
    for commit in history.notes["commit"]:
        commit["error"] = 16


def followers_deny_no_record(history):
    fetch = history.answered("rack fetch")[-1]
    fetch["offset"] = fetch["wanted"] - 1


def a_consumer_in_a_rack_misses_nothing(history):
    del history.batches["in_rack"][::2]


def it_leaves_a_failed_follower(history):
    del history.batches["in_rack"][1:]


def main():
    missed = 0
    for _, check in checks_of(History(Path(sys.argv[1]))):
        lies = globals() | vars(feature_lies)
        for lie in filter(None, (lies[check.__name__], lies.get(f"{check.__name__}_too"))):
            history = History(Path(sys.argv[1]))
            before = set(check(history))
            lie(history)
            caught = bool(set(check(history)) - before)
            print(f"{lie.__name__.replace('_', ' '):<42}{'caught its lie' if caught else 'MISSED its lie'}")
            missed += not caught
    sys.exit(missed)


if __name__ == "__main__":
    main()
