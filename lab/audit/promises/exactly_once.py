"""A transaction is seen whole or not at all, as its producer was told, and never holds readers up for good."""

from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

from history import PROMISED, History
from promises.records import highest_before
from record import BALANCE_LOGS, BILLED_PARTITIONS, BILLERS, LEDGER_LOGS, TRANSACTION_TIMEOUT

FINAL = "final ledger"
TAILS = ["ledger tail", "ledger in rack", "java tail"]
WRITERS = ["librdkafka-a", "librdkafka-b", "java-a", "java-b", "old-flow", "new-flow"]
LONGEST_HOLD = PROMISED + TRANSACTION_TIMEOUT  # seconds in which a well cluster ends any transaction
BILLING_LAG = 120  # seconds: several rounds of faults
Note = dict[str, Any]


def transactions(history: History) -> dict[str, Note]:
    """By name, each with its end, if its producer got that far."""
    ends = {end["name"]: end for end in history.notes["transaction end"]}
    unended = {"sent": float("inf"), "outcome": None, "error": None}
    return {
        it["name"]: {**it, "began": it["at"], **ends.get(it["name"], unended)} for it in history.notes["transaction"]
    }


def logs_read_by(history: History, reader: str) -> dict[str, list[tuple[int, str]]]:
    logs = defaultdict(list)
    for note in history.notes["committed reads"]:
        for log, offset, name in note["reads"] if note["reader"] == reader else []:
            logs[log].append((offset, name))
    return logs


def copies_in_the_ledger(history: History) -> dict[str, list[int]]:
    """For each transaction, how often the last reading found each of its records in the log to which it was sent."""
    final = logs_read_by(history, FINAL)
    found = Counter((log, name) for log in LEDGER_LOGS for _, name in final[log])
    return {
        it["name"]: [found[log, f"{it['name']}/{index}"] for index, (log, key) in enumerate(it["entries"]) if not key]
        for it in history.notes["transaction"]
    }


def nothing_aborted_is_read(history: History) -> Iterator[str]:
    """Nor anything before its producer has asked for the commit, nor what a fenced producer asked to commit."""
    known = transactions(history)
    for note in history.notes["committed reads"]:
        reads = (it for it in note["reads"] if it[0] in LEDGER_LOGS + BALANCE_LOGS and not it[2].startswith("plain:"))
        for log, offset, name in history.counted(nothing_aborted_is_read, reads):
            it = known.get(name.split("/")[0])
            if not it or it["plan"] != "commit" or it["outcome"] == "aborted" or note["at"] < it["sent"] < float("inf"):
                yield f"{history.when(note['at'])}: {note['reader']} got {name} at {log}@{offset}, of {it}"


def zombies_are_fenced(history: History) -> Iterator[str]:
    for it in history.counted(
        zombies_are_fenced, (it for it in transactions(history).values() if it["plan"] == "zombie")
    ):
        if it["outcome"] == "committed":
            yield f"{history.when(it['at'])}: {it} after its successor had begun"


def committed_transactions_stay(history: History) -> Iterator[str]:
    copies, committed = (
        copies_in_the_ledger(history),
        (it for it in transactions(history).values() if it["outcome"] == "committed"),
    )
    for it in history.counted(committed_transactions_stay, committed):
        if 0 in copies[it["name"]]:
            yield f"{history.when(it['at'])}: {it}, but its records are there {copies[it['name']]} times"


def transactions_are_whole_and_once(history: History) -> Iterator[str]:
    """Also those whose outcome nobody learnt."""
    for name, copies in history.counted(transactions_are_whole_and_once, copies_in_the_ledger(history).items()):
        if set(copies) not in ({0}, {1}):
            yield f"the records of {name} are there {copies} times"


def committed_readers_agree(history: History) -> Iterator[str]:
    """What a reader got during the faults, also from followers, is how the last reading begins."""
    final = logs_read_by(history, FINAL)
    for reader in TAILS:
        for log, reads in logs_read_by(history, reader).items():
            pairs = history.counted(committed_readers_agree, zip(reads, [*final[log], None]))
            if difference := next(((got, due) for got, due in pairs if got != due), None):
                yield f"{reader} got {difference[0]} in {log}, where the last reading has {difference[1]}"


def compaction_keeps_the_last_committed_value(history: History) -> Iterator[str]:
    """Each key has one writer, whose transactions follow one another."""
    copies, final = copies_in_the_ledger(history), logs_read_by(history, FINAL)
    keys, due = {}, {}
    for it in history.notes["transaction"]:
        for index, (_, key) in enumerate(it["entries"]):
            keys[f"{it['name']}/{index}"] = key
            if key and any(copies[it["name"]]):
                due[key] = f"{it['name']}/{index}"
    found = {keys.get(name): name for log in BALANCE_LOGS for _, name in final[log]}
    for key in history.counted(compaction_keeps_the_last_committed_value, due.keys() | found.keys()):
        if found.get(key) != due.get(key):
            yield f"the key {key} has {found.get(key)}, and its last committed value is {due.get(key)}"


def the_stable_offset_is_true(history: History) -> Iterator[str]:
    """It never goes back, and never passes a transaction that was still to be committed."""
    known, final = transactions(history), logs_read_by(history, FINAL)
    for log in LEDGER_LOGS:
        answers = [it for it in history.answered("stable") if it["log"] == log]
        highest = highest_before((it["at"], it["offset"]) for it in answers)
        for it in history.counted(the_stable_offset_is_true, answers):
            if it["offset"] < highest(it["sent"]):
                yield f"{history.when(it['at'])}: {it} after {highest(it['sent'])} was told"
        for offset, name in final[log]:
            asked = known.get(name.split("/")[0], {"sent": 0})["sent"]
            if asked < float("inf") and highest(asked) > offset:
                yield f"{history.when(asked)}: {log} was stable up to {highest(asked)}, and {name} at {offset} was open"


def no_transaction_holds_readers_for_good(history: History) -> Iterator[str]:
    """When no fault has struck for a while, the stable offset has passed all that was written before that while."""
    final = logs_read_by(history, FINAL)
    for log in LEDGER_LOGS:
        writes = [it for it in history.answered("plain write") if it["log"] == log]
        written = highest_before((it["at"], it["offset"]) for it in writes if it["offset"] is not None)
        calm = (
            it
            for it in history.answered("stable")
            if it["log"] == log and not history.faults_during(it["sent"] - LONGEST_HOLD, it["at"])
        )
        for it in history.counted(no_transaction_holds_readers_for_good, calm):
            if it["offset"] <= written(it["sent"] - LONGEST_HOLD):
                yield f"{history.when(it['at'])}: {it}, though {written(it['sent'] - LONGEST_HOLD)} was written long before"
        read = Counter(name for _, name in final[log])
        if missed := [
            it for it in history.counted(no_transaction_holds_readers_for_good, writes) if read[it["name"]] != 1
        ]:
            yield f"the last reading of {log} did not get {len(missed)} plain records once, from {missed[0]} on"


def committed_readers_go_on(history: History) -> Iterator[str]:
    last = {
        (note["reader"], log): note["at"] for note in history.notes["committed reads"] for log, _, _ in note["reads"]
    }
    for reader, log in history.counted(
        committed_readers_go_on, ((reader, log) for reader in TAILS for log in LEDGER_LOGS)
    ):
        if last.get((reader, log), 0) < history.run["end"] - 10:
            yield f"{reader} fell silent on {log}"


def committed_readers_meet_no_error(history: History) -> Iterator[str]:
    for reader in history.counted(committed_readers_meet_no_error, [*TAILS, FINAL]):
        if errors := [it for it in history.notes["reader error"] if it["reader"] == reader]:
            yield f"{history.when(errors[0]['at'])}: {errors[0]}, and {len(errors) - 1} more"


def each_input_is_billed_once(history: History) -> Iterator[str]:
    """An application's output is its input up to its committed offsets, in order, and nothing more."""
    final, reached = logs_read_by(history, FINAL), {it["group"]: it["offsets"] for it in history.notes["billed up to"]}
    for group, offsets in reached.items():
        for partition, log in enumerate(LEDGER_LOGS):
            output = final[f"{group}/{partition % BILLED_PARTITIONS}"]
            billed = [int(name.split("@")[1]) for _, name in output if name.startswith(f"{log}@")]
            due = history.counted(
                each_input_is_billed_once, (offset for offset, _ in final[log] if offset < offsets[log])
            )
            if billed != due:
                twice, wrong = (
                    [it for it, times in Counter(billed).items() if times > 1],
                    sorted(set(billed) ^ set(due)),
                )
                yield f"{group} has committed {offsets[log]} of {log}; billed twice are {twice[:5]}, and wrongly or never {wrong[:5]}"


def billing_goes_on(history: History) -> Iterator[str]:
    reached = {it["group"]: it["offsets"] for it in history.notes["billed up to"]}
    for group, log in history.counted(billing_goes_on, ((group, log) for group in BILLERS for log in LEDGER_LOGS)):
        old = (
            it
            for it in history.answered("plain write")
            if it["log"] == log and it["at"] < history.run["end"] - BILLING_LAG
        )
        due = max((it["offset"] or 0 for it in old), default=0)
        if reached.get(group, {}).get(log, 0) <= due:
            yield f"{group} has not got beyond {due} of {log}: {reached.get(group)}"


def a_well_cluster_fails_no_transaction(history: History) -> Iterator[str]:
    """Not even for the late and repeated requests of earlier ones."""
    planned = (
        it
        for it in transactions(history).values()
        if it["plan"] in ("commit", "abort") and it["began"] < history.run["end"] - 10
    )
    calm = (it for it in planned if not history.faults_during(it["began"] - PROMISED, it["at"] + TRANSACTION_TIMEOUT))
    for it in history.counted(a_well_cluster_fails_no_transaction, calm):
        if it["outcome"] != {"commit": "committed", "abort": "aborted"}[it["plan"]]:
            yield f"{history.when(it['began'])}: {it}"


def each_transactional_client_finished(history: History) -> Iterator[str]:
    """Each writer also committed something after the last fault."""
    calm = max((fault["at"] for fault in history.faults), default=0)
    late = {
        it["name"].split(":")[0]
        for it in history.notes["transaction end"]
        if it["outcome"] == "committed" and it["at"] > calm
    }
    for name in history.counted(each_transactional_client_finished, [*WRITERS, *TAILS, "plain", FINAL]):
        if not any(note["client"] == name and not note["unanswered"] for note in history.notes["finished"]):
            yield f"{name} did not finish"
        if name in WRITERS and name not in late:
            yield f"{name} committed nothing after the last fault"


def describe(history: History) -> str:
    outcomes = Counter(f"{it['plan']} {it['outcome'] or 'unended'}" for it in transactions(history).values())
    errors = Counter(it["error"] for it in history.notes["transaction end"] if it["error"])
    replays = Counter(
        f"{it['client']} {'write' if it['log'] else 'end'} {it['error']}" for it in history.notes["replay"]
    )
    return f"transactions: {dict(outcomes)}\n  their errors: {dict(errors)}\n  late or repeated requests, by error: {dict(replays)}"


SHORT = [
    nothing_aborted_is_read,
    zombies_are_fenced,
    committed_transactions_stay,
    transactions_are_whole_and_once,
    committed_readers_agree,
    committed_readers_meet_no_error,
    compaction_keeps_the_last_committed_value,
    the_stable_offset_is_true,
    each_input_is_billed_once,
]
LONG = [
    no_transaction_holds_readers_for_good,
    committed_readers_go_on,
    billing_goes_on,
    a_well_cluster_fails_no_transaction,
    each_transactional_client_finished,
]
