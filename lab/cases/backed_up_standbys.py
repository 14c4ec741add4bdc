"""Backups of a standby whose mirror is amid its transactions."""

import threading
import time
from collections import Counter

from closed_sources import drop_large
from copies import second_cluster
from copying import said
from doors import do
from mirrors import addresses, everything, mirror
from promotions import standby_founded_by, transact
from rig import FAULT, case, host
from rolling import LAST_RELEASE
from shoal_rig.codec import batch
from shoal_rig.shell import sh, until
from transactions import begin, committed_values, move, producer, servers


def back_up_between_markers(cluster, standbys_program, is_slow):
    """The mirror dies when t has a transaction's marker. That of u travels with a large record, and is lost if the link `is_slow`."""
    cluster.grow(1), cluster.create("t"), cluster.create("u")
    second = standby_founded_by(cluster, standbys_program)
    begin(writer := producer(cluster, "a", **{"transaction.timeout.ms": 300_000}), "both", "t", "u")
    do(second, f"mirror --once --from {addresses(cluster)}"), move(second, "t", [7, 8, 9]), move(second, "u", [8, 9, 7])
    writer.commit_transaction(20)
    assert until(20, lambda: committed_values(cluster, "u")) and cluster.write("u", batch(b"k", b"x" * 30_000))
    is_slow and drop_large(f"ip daddr {host(8)} tcp dport 9092")
    running = mirror(addresses(cluster), second)
    assert until(30, lambda: committed_values(second, "t")), "no marker is copied"
    time.sleep(1), running.kill()
    made = second.cli(f"backup --to {cluster.folder}/backups", seconds=70)
    assert made.returncode == 0 and bool(committed_values(second, "u")) != is_slow, said(made)
    sh("nft flush ruleset"), [do(cluster, f"topic delete {it} --yes") for it in "tu"]
    return made


def unless_backed_up_whole(cluster, standbys_program, is_slow):
    made = back_up_between_markers(cluster, standbys_program, is_slow)
    [do(cluster, f"restore --from {cluster.folder}/backups --topics t,u") for _ in range(2)]
    until(10, lambda: committed_values(cluster, "u"))
    found = [it for it in "tu" if "both" in committed_values(cluster, it)]
    return len(found) < 2 and f"the transaction is restored only in {found}: {said(made)}"


@case
def backup_of_a_standby_may_tear_a_transaction(cluster):
    """M8. In the control both markers are copied."""
    return unless_backed_up_whole(cluster, cluster.shoal, FAULT)


@case
def backup_of_an_unsure_standby_only_warns(cluster):
    """M8. The same at an upgraded standby whose version is not raised yet. In the control it has version 11."""
    return unless_backed_up_whole(cluster, LAST_RELEASE if FAULT else cluster.shoal, is_slow=True)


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
        do(cluster, f"restore --from {cluster.folder}/backups --topics t --backup {number}"), time.sleep(6)
        read = Counter(it[2].decode() for it in everything(servers(cluster), "t").values())
        assert read, "nothing is restored"
        if torn := {name: count for name, count in read.items() if count != int(name.split()[2])}:
            return f"backup {number} has a part of these transactions: {torn}"
