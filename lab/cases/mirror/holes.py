"""Records that the source has deleted before they were copied."""

import time

from shoal_rig.shell import until
from support.commands import addresses, do, put_lines, said
from support.rig import FAULT, case
from support.standbys import mirror, second_cluster, take_over
from support.stock_clients import everything, servers
from support.stories import output_lags, unless_backups_outlast_a_recovery
from support.transactions import begin, committed_values, producer


@case(ci=True)
def lost_topic_passes_for_a_deleted_one(cluster):
    """As `backup-overlooks-a-lost-topic`, with its control, but an earlier topic of that name has been deleted."""
    cluster.grow(3), cluster.create("t"), do(cluster, "topic delete t --yes")
    FAULT or cluster.create("t", "--partitions 2")
    time.sleep(2)
    return unless_backups_outlast_a_recovery(cluster, lambda _: cluster.create("t", "--partitions 2"))


def unless_input_outlasts_a_hole(cluster, hole, meanwhile=lambda writers: None):
    """The output lags, and two transactions are open in the input. While the mirror restarts, a deletion passes the copy's end."""
    running, second = output_lags(cluster)

    def copied():
        return {offset for _, offset in everything(servers(second), "t", "read_uncommitted")}

    writers = [producer(cluster, name) for name in "ab"]
    [begin(it, "open", "t") for it in writers]
    assert until(30, lambda: 101 in copied()), "the open transactions are not copied"
    start = 102 + hole
    (
        running.kill(),
        put_lines(cluster, "t", range(102, start)),
        cluster.delete_records("t", start),
        put_lines(cluster, "t", [start]),
    )
    assert set(everything(servers(cluster), "t", "read_uncommitted")) == {(0, start)}, (
        "the source has deleted too little"
    )
    meanwhile(writers)
    running = mirror(addresses(cluster), second)
    assert until(30, lambda: "before they were copied" in (second.folder / "mirror.log").read_text()), (
        "there is no hole"
    )
    time.sleep(4), running.kill(), cluster.end(1, 2, 3, 4)
    done = take_over(second)
    assert not second.read("out"), "the output has not lagged"
    kept = len(copied() & set(range(100)))
    return kept < 100 and f"the standby has {kept} of its 100 orders, and no invoice: {said(done)}"


@case(ci=True)
def small_hole_deletes_input_early(cluster):
    """M6. The hole has one offset, and in the control two."""
    return unless_input_outlasts_a_hole(cluster, 1 if FAULT else 2)


@case(ci=True)
def small_hole_before_commits_deletes_input_early(cluster):
    """M6. Likewise, but both transactions go on and commit before the mirror is back."""

    def commit(writers):
        [(it.produce("t", "more"), it.commit_transaction(20)) for it in writers]

    return unless_input_outlasts_a_hole(cluster, 1 if FAULT else 2, commit)


@case(ci=True)
def small_hole_gets_the_abort_that_it_held(cluster):
    """M1. Three transactions are open at a standby. The last is aborted, and the source deletes just that marker. The control keeps it."""
    cluster.grow(1), cluster.create("t")
    second, writers = second_cluster(cluster), [producer(cluster, name) for name in "abc"]
    for writer in writers:
        [begin(it, "early", "t") for it in writers], do(second, once := f"mirror --once --from {addresses(cluster)}")
        end = max(everything(servers(cluster), "t", "read_uncommitted"))[1] + 1
        writer.abort_transaction(20), begin(writer, "late", "t"), cluster.delete_records("t", end + FAULT)
        do(second, once), [it.commit_transaction(20) for it in writers], time.sleep(1), do(second, once)
        if (found := committed_values(second, "t")) != ["late"]:
            return f"the standby serves {found}"
        do(second, f"mirror verify --from {addresses(cluster)}")
