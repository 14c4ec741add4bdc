"""Backups and copies of a standby that cannot vouch for its transactions."""

import threading
import time

from backed_up_standbys import back_up_between_markers
from confluent_kafka.admin import NewTopic
from copies import second_cluster
from copying import said
from doors import do
from mirrors import KAFKA, addresses, everything, mirror, start_kafka
from promotions import backlog, lose_site_amid_a_backlog, standby_founded_by, transact
from rig import FAULT, Cluster, case, host
from rolling import LAST_RELEASE
from shoal_rig.broker import join_list
from shoal_rig.shell import until
from transactions import begin, committed_values, producer, servers


def unless_backed_up_after_a_backlog(cluster, is_once):
    ours, cluster.shoal = cluster.shoal, LAST_RELEASE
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


@case
def single_copy_leaves_its_backlog_note(cluster):
    """Likewise, with `mirror --once`."""
    return unless_backed_up_after_a_backlog(cluster, is_once=True)


@case
def copy_of_a_standby_of_kafka_fails(cluster):
    """A standby of a busy Kafka is copied once. In the control the producers have stopped."""
    admin, stop = start_kafka(cluster), threading.Event()
    admin.create_topics([NewTopic("t", 6)])["t"].result(), cluster.grow(1)
    (cluster.folder / "second").mkdir(), mirror(KAFKA["bootstrap.servers"], cluster)
    second = Cluster(cluster.shoal, cluster.folder / "second")
    second.size, second.seeds = 1, lambda: join_list([host(5)])
    second.harm(5), second.start(5), second.found(), second.healthy()
    writers = [threading.Thread(target=transact, args=(KAFKA, it, "t", stop)) for it in "abcd"]
    [it.start() for it in writers]
    try:
        assert until(60, lambda: len(cluster.read("t")) > 100)
        FAULT or (stop.set(), time.sleep(5))
        done = [second.cli(f"mirror --once --from {addresses(cluster)}") for _ in range(3)]
    finally:
        stop.set(), [it.join() for it in writers]
    return (bad := [it for it in done if it.returncode]) and f"{len(bad)} of 3 fail: {said(bad[0])}"


@case
def old_restore_drops_the_added_markers(cluster):
    """M8. 0.3.0 restores a backup that lacks a marker. In the control this release does."""
    back_up_between_markers(cluster, cluster.shoal, is_slow=True)
    cluster.shoal = LAST_RELEASE if FAULT else cluster.shoal
    if (done := cluster.cli(f"restore --from {cluster.folder}/backups --topics t,u")).returncode:
        return not (FAULT and "needs a later release" in done.stderr) and said(done)
    return (
        not until(10, lambda: all("both" in committed_values(cluster, it) for it in "tu"))
        and f"it is torn: {said(done)}"
    )


@case
def old_standby_backed_up_in_silence(cluster):
    """M8. The standby has version 10, and its mirror dies amid the first copy. In the control it has version 11."""
    program = LAST_RELEASE if FAULT else cluster.shoal
    second = lose_site_amid_a_backlog(cluster, lambda it: standby_founded_by(it, program))
    made = second.cli(f"backup --to {cluster.folder}/backups", seconds=90)
    counts = [len(everything(servers(second), it)) for it in "tu"]
    return counts[0] != counts[1] and "in part" not in made.stdout + made.stderr and f"{counts}: {said(made)}"
