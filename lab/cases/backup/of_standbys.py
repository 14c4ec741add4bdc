"""Backups of a standby."""

import itertools
import threading
import time
from collections import Counter

from confluent_kafka import Producer
from shoal_rig.shell import sh, until
from support.commands import addresses, do, put_lines, said
from support.groups import committed, member, take
from support.network import drop_large, lag_from
from support.paths import OF_VERSION_11, OF_VERSION_10
from support.placement import move, place
from support.rig import FAULT, case, host
from support.standbys import mirror, second_cluster, site, take_over, upgrade
from support.stock_clients import EAGER, everything, last_values, servers
from support.stories import lose_site_amid_a_backlog, move_and_work, output_lags, try_to_commit
from support.transactions import backlog, begin, committed_values, producer, transact


@case(ci=True)
def backup_of_a_standby_hides_its_flaw(cluster):
    """M4, N83. A standby that has missed a tombstone under 0.4.0 is backed up. In the control it is made again first."""
    ours, cluster.shoal = cluster.shoal, OF_VERSION_11
    cluster.grow(3), cluster.create("t", f"--partitions 1 {EAGER}")
    (writer := Producer(servers(cluster))).produce("t", "v", "gone"), writer.flush(20)
    do(second := second_cluster(cluster), copy := f"mirror --once --from {addresses(cluster)}")
    writer.produce("t", None, "gone")
    for _ in range(100):
        writer.produce("t", "v", "other"), writer.flush(20), time.sleep(0.2)
    second.cli(copy), upgrade(second, ours), do(second, "raise-version 12"), second.cli(copy)
    assert second.cli(f"mirror verify --from {addresses(cluster)}").returncode, "the copy has no flaw"
    FAULT or (do(second, "topic delete t --yes"), do(second, copy))
    if (made := second.cli(f"backup --to {cluster.folder}/backups", seconds=90)).returncode:
        return not (FAULT and "last value only in the copy" in made.stdout + made.stderr) and said(made)
    restore(second, cluster.folder / "backups", "t")
    return b"gone" in last_values(second, "t") and f"the deleted key is back: {said(made)}"


def restore(site, store, topics):
    """In the place of the site's own topics of those names, which are letters."""
    [do(site, f"topic delete {it} --yes") for it in topics]
    do(site, f"restore --consumers-restarted --from {store} --topics {','.join(topics)}")


def stop_between_markers(cluster, slow_link):
    """The mirror dies when the standby has a transaction's marker of t. That of u travels with a large record.

    If the link from the "source" is slow, it never arrives. If that to the "copy" is, a cut covers it, and it stays in the stage.
    """
    cluster.grow(2), place(cluster, "t", [1]), place(cluster, "u", [2])
    second, writer = second_cluster(cluster), producer(cluster, "a", **{"transaction.timeout.ms": 300_000})
    do(second, once := f"mirror --once --from {addresses(cluster)}")
    begin(writer, "first", "t", "u"), writer.commit_transaction(20), begin(writer, "both", "t", "u"), do(second, once)
    for topic in "t", "t~stage", "u~stage":
        move(second, topic, [7, 8, 9])
    move(second, "u", [8, 9, 7]), writer.produce("u", "x" * 30_000), writer.commit_transaction(20)
    assert until(20, lambda: all("both" in committed_values(cluster, it) for it in "tu"))
    slow_link == "source" and lag_from(2)
    slow_link == "copy" and drop_large(f"ip daddr {host(8)} tcp dport 9092")
    running = mirror(addresses(cluster), second)
    assert slow_link == "source" or until(30, lambda: "both" in committed_values(second, "t")), "no marker is copied"
    time.sleep(6), running.kill()
    assert ("both" in committed_values(second, "u")) == (not slow_link), "the link was not slow"
    sh("nft flush ruleset")
    return second


def unless_restored(cluster, due):
    restore(cluster, cluster.folder / "backups", "tu")
    [put_lines(cluster, it, ["last"]) for it in "tu"]
    assert until(30, lambda: all("last" in committed_values(cluster, it) for it in "tu")), "a transaction stays open"
    found = [[value for value in committed_values(cluster, it) if value in ("first", "both")] for it in "tu"]
    return found != [due, due] and f"t and u are restored with {found}, and not with {due}"


@case(ci=True)
def backup_of_a_standby_may_tear_a_transaction(cluster):
    """M8. Only t has been given its marker. In the control both have."""
    do(stop_between_markers(cluster, FAULT and "copy"), f"backup --to {cluster.folder}/backups")
    return unless_restored(cluster, ["first", "both"])


@case(ci=True)
def backup_of_a_standby_aborts_what_no_cut_covers(cluster):
    """M8. Only the stage of t has the marker. In the control a cut covers both."""
    do(stop_between_markers(cluster, FAULT and "source"), f"backup --to {cluster.folder}/backups")
    return unless_restored(cluster, ["first"] if FAULT else ["first", "both"])


@case(ci=True)
def backup_inherits_no_commit_that_a_promotion_has_aborted(cluster):
    """M8. Likewise, but the standby is then promoted by force, and backed up again."""
    do(second := stop_between_markers(cluster, FAULT and "source"), backup := f"backup --to {cluster.folder}/backups")
    take_over(second), do(second, f"{backup} --keep 1")
    return unless_restored(cluster, ["first"] if FAULT else ["first", "both"])


@case
def backups_of_a_busy_standby_are_whole(cluster):
    """M8. A standby is backed up eight times while four producers commit. In the control they have stopped."""
    cluster.grow(1), cluster.create("t", "--partitions 6")
    running, stop = mirror(addresses(cluster), second := second_cluster(cluster)), threading.Event()
    writers = [threading.Thread(target=transact, args=(servers(cluster), it, "t", stop)) for it in "abcd"]
    [it.start() for it in writers]
    try:
        assert until(90, lambda: len(second.cli("consume t").stdout.splitlines()) > 100), "nothing is copied"
        FAULT or (stop.set(), time.sleep(5))
        [do(second, f"backup --to {cluster.folder}/backups") for _ in range(8)]
    finally:
        stop.set(), [it.join() for it in writers], running.kill()
    for number in range(1, 9):
        do(cluster, "topic delete t --yes")
        (
            do(cluster, f"restore --consumers-restarted --from {cluster.folder}/backups --topics t --backup {number}"),
            time.sleep(6),
        )
        read = Counter(it[2].decode() for it in everything(servers(cluster), "t").values())
        assert read, "nothing is restored"
        if torn := {name: count for name, count in read.items() if count != int(name.split()[2])}:
            return f"backup {number} has a part of these transactions: {torn}"


@case(ci=True)
def backup_of_a_standby_keeps_a_moved_groups_place(cluster):
    """M5. A group moves ahead of its invoices, and the standby is backed up. In the control the group does not try to commit there."""
    running, second, worker = move_and_work(cluster)
    FAULT and try_to_commit(worker, 100)
    running.kill(), cluster.end(1, 2, 3, 4), sh("nft flush ruleset")
    do(second, f"backup --to {(store := cluster.folder / 'backups')}"), take_over(second)
    safe = committed(servers(second))[0]
    [do(second, f"topic delete {it} --yes") for it in ("t", "out")]
    do(second, f"restore --consumers-restarted --from {store} --topics t,out")
    if (found := committed(servers(second))[0]) > (made := len(second.read("out"))):
        return f"the restored group goes on at {found}, with {made} invoices; the promotion took it back to {safe}"


def unless_backed_up_after_a_backlog(cluster, is_once):
    ours, cluster.shoal = cluster.shoal, OF_VERSION_10
    cluster.grow(1)
    cluster.shoal = ours
    [cluster.create(it) for it in "tuv"]
    second, slow = second_cluster(cluster), producer(cluster, "slow", **{"transaction.timeout.ms": 600_000})
    begin(slow, "done", "v"), slow.commit_transaction(20)
    begin(slow, "open", "v"), FAULT or slow.commit_transaction(20)
    backlog(cluster)
    if is_once:
        do(second, f"mirror --once --from {addresses(cluster)}")
    else:
        mirror(addresses(cluster), second)
    assert until(60, lambda: all(len(second.cli(f"consume {it}").stdout.splitlines()) >= 1200 for it in "tu"))
    made = second.cli(f"backup --to {cluster.folder}/backups", seconds=90)
    return made.returncode and f"all is copied, and: {said(made)}"


@case
def finished_backlog_fails_backups(cluster):
    """A mirror of 0.3.0's cluster has caught up, beside one open transaction. In the control that has ended."""
    return unless_backed_up_after_a_backlog(cluster, is_once=False)


@case(ci=True)
def single_copy_leaves_its_backlog_note(cluster):
    """Likewise, with `mirror --once`."""
    return unless_backed_up_after_a_backlog(cluster, is_once=True)


@case
def backup_of_a_standby_takes_the_unsafe_commit(cluster):
    """M5, M6. Backups are made of the standby, and one is restored. In the control the copy has caught up."""
    running, second = output_lags(cluster)
    FAULT or (sh("nft flush ruleset"), until(60, lambda: second.read("out")))
    do(second, f"backup --to {cluster.folder}/backups"), running.kill(), cluster.end(1, 2, 3, 4)
    [do(second, f"topic delete {it} --yes") for it in ("t", "u", "out")]
    do(second, f"restore --consumers-restarted --from {cluster.folder}/backups")
    if len(redone := take(member(servers(second)), 100)) + len(second.read("out")) < 100:
        return f"there is no invoice, and the group does {len(redone)} of 100 orders again"


@case
def backup_amid_a_backlog_passes_for_whole(cluster):
    """M8. The standby has lost its source amid its first copy, and is backed up. In the control it has caught up."""
    second, store = lose_site_amid_a_backlog(cluster, is_first_copy=True), cluster.folder / "backups"
    made = second.cli(f"backup --to {store}", seconds=120)
    found = made.returncode, "no cut of" in made.stderr, "no backup" in do(second, f"backup list --to {store}")
    return found != (FAULT,) * 3 and said(made)


@case
def backup_amid_a_later_backlog_is_whole(cluster):
    """M8. Likewise, but the standby had a cut before the backlog. The stage of t holds 360 MB."""
    second, store = lose_site_amid_a_backlog(cluster), cluster.folder / "backups"
    made = second.cli(f"backup --to {store}", seconds=120)
    assert not made.returncode, said(made)
    restore(second, store, "tu"), time.sleep(10)
    counts = [len(everything(servers(second), it)) for it in "tu"]
    return counts != [0 if FAULT else 400] * 2 and f"t and u have {counts} records: {said(made)}"


def transact_without_rest(cluster, workers, seconds):
    """Each worker begins a transaction as soon as its last has ended."""

    def work(writer, delay):
        time.sleep(delay)
        for turn in itertools.count():
            begin(writer, str(turn), "tu"[turn % 2]), time.sleep(seconds), writer.commit_transaction(30)

    for it in range(workers):
        threading.Thread(target=work, args=(producer(cluster, f"w{it}"), it * seconds / workers), daemon=True).start()


@case(ci=True)
def standby_beside_long_transactions_gets_no_backup(cluster):
    """M4. The standby of a busy source of 0.3.0 is backed up three times. Transactions take 20 s, and in the control 2 s."""
    ours, cluster.shoal = cluster.shoal, OF_VERSION_10
    cluster.grow(1), cluster.create("t"), cluster.create("u")
    cluster.shoal, store = ours, cluster.folder / "backups"
    mirror(addresses(cluster), second := second_cluster(cluster))
    transact_without_rest(cluster, 6, 20 if FAULT else 2), time.sleep(40)
    for _ in range(3):
        if not (made := second.cli(f"backup --to {store} --keep 1", seconds=70)).returncode:
            return None
    status = second.cli(f"mirror status --from {addresses(cluster)}").returncode
    restored = said(second.cli(f"restore --consumers-restarted --from {store}"))[-50:]
    return f"three backups fail, though the mirror's status ends with {status}: {said(made)} A restore: {restored}"


@case(ci=True)
def doubt_of_a_deleted_topic_fails_every_backup(cluster):
    """M4. A copy has a hole, its topic is deleted at the source, and the standby catches up. The control keeps the topic."""
    running, second = output_lags(cluster)
    (
        running.kill(),
        put_lines(cluster, "t", range(100, 103)),
        cluster.delete_records("t", 103),
        put_lines(cluster, "t", [103, 104]),
    )
    mirror(addresses(cluster), second)
    assert until(30, lambda: any("104" in it for it in second.read("t")))
    FAULT and do(cluster, "topic delete t --yes")
    sh("nft flush ruleset")
    assert until(90, lambda: len(second.read("out")) == 100)
    time.sleep(15)
    made = second.cli(f"backup --to {cluster.folder}/backups", seconds=70)
    status = second.cli(f"mirror status --from {addresses(cluster)}").returncode
    return made.returncode and f"the standby has all, its status ends with {status}, and its backup says: {said(made)}"


@case
def old_restore_drops_the_staged_marker(cluster):
    """M8. Only t has been given its marker. Each earlier release must refuse that standby's backup, or restore it whole, into
    brokers of its own. In the control both topics have their markers."""
    do(stop_between_markers(cluster, FAULT and "copy"), f"backup --to {cluster.folder}/backups")
    for broker, release in (10, OF_VERSION_11), (11, OF_VERSION_10):
        done = (old := site(cluster, broker, release)).cli(f"restore --from {cluster.folder}/backups", seconds=90)
        if done.returncode:
            if "needs a later release" not in done.stderr:
                return said(done)
        elif not until(20, lambda old=old: all("both" in committed_values(old, it) for it in "tu")):
            return f"the transaction is restored in part: {said(done)}"
