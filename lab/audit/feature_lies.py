"""For `doctor.py`: a lie for each check of transactions, of tiered topics and of an upgrade."""

from typing import Any

from history import History
from promises.exactly_once import FINAL, copies_in_the_ledger, transactions
from record import BALANCES, BILLERS, KEPT, LEDGER_LOGS, TRIMMED

Note = dict[str, Any]


def reads_of(history: History, reader: str, prefix: str) -> list[list[Any]]:
    notes = (note for note in history.notes["committed reads"] if note["reader"] == reader)
    return [read for note in notes for read in note["reads"] if read[0].startswith(prefix)]


def hide(history: History, name: str) -> None:
    for note in history.notes["committed reads"]:
        note["reads"] = [read for read in note["reads"] if read[2] != name]


def ends(history: History, plan: str) -> list[Note]:
    known = transactions(history)
    return [end for end in history.notes["transaction end"] if known[end["name"]]["plan"] == plan]


def last(history: History, what: str, topic: str) -> Note:
    return [it for it in history.answered(what) if it["log"].startswith(topic) and it["offset"]][-1]


def nothing_aborted_is_read(history: History) -> None:
    reads_of(history, "java tail", LEDGER_LOGS[0])[-1][2] = ends(history, "abort")[0]["name"] + "/0"


def zombies_are_fenced(history: History) -> None:
    ends(history, "zombie")[0]["outcome"] = "committed"


def committed_transactions_stay(history: History) -> None:
    ends(history, "abort")[0]["outcome"] = "committed"


def transactions_are_whole_and_once(history: History) -> None:
    hide(history, next(name for name, copies in copies_in_the_ledger(history).items() if copies == [1, 1]) + "/1")


def committed_readers_agree(history: History) -> None:
    reads_of(history, "ledger in rack", LEDGER_LOGS[0])[5][1] += 1


def compaction_keeps_the_last_committed_value(history: History) -> None:
    hide(history, reads_of(history, FINAL, BALANCES)[-1][2])


def the_stable_offset_is_true(history: History) -> None:
    for answer in history.answered("stable"):
        answer["offset"] += 1000


def each_input_is_billed_once(history: History) -> None:
    again = reads_of(history, FINAL, BILLERS[0])[0]
    history.notes["committed reads"].append({"reader": FINAL, "at": history.run["end"], "reads": [again]})


def no_transaction_holds_readers_for_good(history: History) -> None:
    for answer in history.answered("stable"):
        answer["offset"] = min(answer["offset"], 10)


def committed_readers_go_on(history: History) -> None:
    history.notes["committed reads"] = [
        it for it in history.notes["committed reads"] if it["at"] < history.run["end"] - 11
    ]


def committed_readers_meet_no_error(history: History) -> None:
    history.notes["reader error"].append({"reader": FINAL, "at": history.run["end"], "error": "_BAD_MSG"})


def billing_goes_on(history: History) -> None:
    history.notes["billed up to"][0]["offsets"][LEDGER_LOGS[0]] = 0


def a_well_cluster_fails_no_transaction(history: History) -> None:
    history.faults.clear()
    next(it for it in ends(history, "commit") if it["outcome"] == "committed")["outcome"] = "unknown"


def each_transactional_client_finished(history: History) -> None:
    history.notes["finished"] = [it for it in history.notes["finished"] if it["client"] != "new-flow"]


def cold_writes_stay(history: History) -> None:
    reads = history.notes["cold reads"][0]["reads"]
    reads.remove(next(read for read in reads if read[0].startswith(KEPT)))


def cold_reads_are_what_was_written(history: History) -> None:
    last(history, "cold fetch", KEPT)["wanted"] -= 1


def nothing_cold_goes_early(history: History) -> None:
    next(it for it in history.answered("cold start") if it["log"].startswith(KEPT))["offset"] = 1


def nothing_cold_comes_back(history: History) -> None:
    last(history, "cold start", TRIMMED)["offset"] = 0


def a_cold_search_finds_the_first(history: History) -> None:
    next(it for it in history.answered("cold search") if it["log"].startswith(KEPT) and it["offset"] > 0)["offset"] += 1


def a_tiered_topic_begins_empty(history: History) -> None:
    for fetch in history.answered("reborn fetch"):
        fetch["life"] += 1


def tiering_goes_on(history: History) -> None:
    history.notes["local start"].clear()


def the_version_is_raised(history: History) -> None:
    history.notes["raise"].clear()
