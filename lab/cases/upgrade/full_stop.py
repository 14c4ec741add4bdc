"""Clusters below version 11, which this release takes only after a full stop, and then raises to 11."""

import signal
import time

from shoal_rig.shell import sh, until
from support.commands import must, partition_of, status_at
from support.groups import commit, committed
from support.machines import files_of, old_cluster, roll, start_as, take_over, upgrade_by_full_stop, writing
from support.paths import OF_VERSION_11, OF_VERSION_9, OF_VERSION_10
from support.placement import place
from support.rig import FAULT, Cluster, case
from support.stock_clients import servers
from support.transactions import begin, producer, unless_read

VALUES = [str(number) for number in range(100)]


def fill(cluster: Cluster, size: int, release: str) -> None:
    old_cluster(cluster, size, release)
    must(cluster, "produce t", "\n".join(VALUES) + "\n"), commit(servers(cluster), 7)


def log_of(cluster: Cluster, broker: int) -> str:
    return (cluster.folder / f"{broker}.log").read_text()


def unless_all_is_there(cluster: Cluster, version: int) -> str | None:
    if (found := status_at(cluster, min(cluster.running))["cluster_version"]) != version:
        return f"the cluster version is {found}"
    if (offset := committed(servers(cluster))[0]) != 7:
        return f"the commit is {offset}"
    if "alarm" in (said := cluster.cli("status").stdout):
        return f"the status says {said}"
    return unless_read(cluster, "t", VALUES)


def unless_it_waits_for(cluster: Cluster, broker: int) -> str | None:
    words = f"waiting for broker {broker} to start on this release"
    if not until(20, lambda: words in cluster.cli("status").stdout and words in log_of(cluster, 1)):
        return f"the status says {cluster.cli('status').stdout}"
    return "it serves meanwhile" if cluster.http(1, "/readyz") else None


def unless_refused(cluster: Cluster, broker: int, words: str) -> str | None:
    before = files_of(cluster, broker)
    cluster.start(broker)
    if not until(10, cluster.running[broker].poll):
        return "the new broker does not exit with an error"
    del cluster.running[broker]
    if words not in (last := log_of(cluster, broker)[-600:]):
        return f"its last words are {last}"
    changed = set(files_of(cluster, broker).items()) ^ set(before.items())
    return f"it has changed {sorted({name for name, _ in changed})}" if changed else None


def raise_after(cluster: Cluster, release: str, how: signal.Signals) -> str | None:
    fill(cluster, 4, release), cluster.end(*cluster.running, how=how)
    for broker in 1, 2, 3:
        cluster.start(broker)
    if verdict := unless_it_waits_for(cluster, 4):
        return verdict
    cluster.start(4)
    assert cluster.healthy(), cluster.cli("status").stdout
    cluster.create("u"), begin(writer := producer(cluster, "a"), "x", "u"), writer.commit_transaction(20)
    verdict = unless_all_is_there(cluster, 11) or unless_read(cluster, "u", ["x"])
    must(cluster, "raise-version 12")
    return verdict or unless_all_is_there(cluster, 12)


@case(ci=True)
def cluster_of_version_10_raises_itself(cluster: Cluster) -> str | None:
    """U1, P106. Four brokers of 0.3.0 are stopped. Three start on this release, and the last one later."""
    return raise_after(cluster, OF_VERSION_10, signal.SIGTERM)


@case(ci=True)
def cluster_of_version_9_raises_itself(cluster: Cluster) -> str | None:
    """U1, P106. The same from 0.2.0, after a blackout."""
    return raise_after(cluster, OF_VERSION_9, signal.SIGKILL)


@case(ci=True)
def new_broker_refuses_a_running_old_cluster(cluster: Cluster) -> str | None:
    """U1. One broker of a running cluster of 0.3.0 is replaced, under a writer. The operator then does as it says."""
    old_cluster(cluster, 3, OF_VERSION_10)
    with writing(cluster) as sent:
        for how in signal.SIGTERM, signal.SIGKILL:
            cluster.end(3, how=how)
            if verdict := unless_refused(cluster, 3, "`shoal raise-version 11`"):
                return verdict
            start_as(cluster, 3, OF_VERSION_10)
            assert cluster.healthy()
        roll(cluster, OF_VERSION_11), cluster.stop(3)
        if verdict := unless_refused(cluster, 3, "`shoal raise-version 11`"):
            return f"beside 0.4.0 at version 10, {verdict}"
        start_as(cluster, 3, OF_VERSION_11), cluster.healthy(), must(cluster, "raise-version 11")
        roll(cluster, cluster.shoal)
    return unless_read(cluster, "t", sent)


@case(ci=True)
def full_stop_is_undone_before_the_raise(cluster: Cluster) -> str | None:
    """U2. Three of four brokers of 0.2.0 have started on this release, and wait. Then all go back."""
    fill(cluster, 4, OF_VERSION_9), cluster.end(*cluster.running)
    for broker in 1, 2, 3:
        cluster.start(broker)
    if verdict := unless_it_waits_for(cluster, 4):
        return verdict
    time.sleep(3), cluster.stop(1), cluster.end(2, 3)
    for broker in 1, 2, 3, 4:
        start_as(cluster, broker, OF_VERSION_9)
    assert cluster.healthy(), cluster.cli("status").stdout
    return unless_all_is_there(cluster, 9)


def raise_without(cluster: Cluster, size: int, dead: int) -> str | None:
    fill(cluster, size, OF_VERSION_10), cluster.end(*cluster.running)
    for broker in set(range(1, size + 1)) - {dead}:
        cluster.start(broker)
    assert until(30, lambda: "`shoal gone" in cluster.cli("status").stdout), cluster.cli("status").stdout
    must(cluster, f"gone {dead} --yes")
    if verdict := unless_all_is_there(cluster, 11):
        return verdict
    start_as(cluster, dead, OF_VERSION_10)
    if not until(10, cluster.running[dead].poll):
        return "the old binary runs on in the raised cluster"
    cluster.start(dead)
    return None if cluster.healthy() else "the broker that was gone does not rejoin"


@case(ci=True)
def raise_does_without_a_voter_that_is_gone(cluster: Cluster) -> str | None:
    """One of three brokers of 0.3.0 does not return from the full stop, until the operator has gone on without it."""
    return raise_without(cluster, 3, 3)


@case
def raise_does_without_a_broker_that_is_gone(cluster: Cluster) -> str | None:
    """The same with one of four, so that the voters may elect a controller by themselves."""
    return raise_without(cluster, 4, 4)


@case(ci=True)
def raise_keeps_a_users_transaction_topic(cluster: Cluster) -> str | None:
    """A cluster of 0.2.0 has a topic named __transaction_state, which the operator forgets to delete before the upgrade."""
    fill(cluster, 3, OF_VERSION_9)
    if FAULT:
        cluster.create("__transaction_state"), cluster.end(1, 2, 3, how=signal.SIGTERM)
        for broker in 1, 2, 3:
            if verdict := unless_refused(cluster, broker, "__transaction_state"):
                return verdict
        for broker in 1, 2, 3:
            start_as(cluster, broker, OF_VERSION_9)
        cluster.healthy(), must(cluster, "topic delete __transaction_state --yes")
    upgrade_by_full_stop(cluster)
    cluster.create("u"), begin(writer := producer(cluster, "a"), "x", "u"), writer.commit_transaction(20)
    return unless_all_is_there(cluster, 11) or unless_read(cluster, "u", ["x"])


@case
def old_metadata_bars_a_start(cluster: Cluster) -> str | None:
    """A voter is down while that topic is deleted, and while the others are raised. The control has no such topic."""
    fill(cluster, 3, OF_VERSION_9)
    FAULT and cluster.create("__transaction_state")
    assert cluster.healthy()
    cluster.stop(3)
    FAULT and must(cluster, "topic delete __transaction_state --yes")
    cluster.end(1, 2, how=signal.SIGTERM), cluster.start(1), cluster.start(2)
    assert until(30, lambda: "`shoal gone" in cluster.cli("status").stdout), cluster.cli("status").stdout
    must(cluster, "gone 3 --yes")
    assert until(60, lambda: cluster.http(1, "/readyz")), "the others do not serve"
    cluster.start(3)
    until(60, lambda: cluster.running[3].poll() or cluster.http(3, "/readyz"))
    if cluster.running[3].poll():
        return f"it exits: {log_of(cluster, 3)[-300:]}"
    return unless_all_is_there(cluster, 11) if cluster.healthy(60) else "the cluster is not healthy"


@case(ci=True)
def folder_is_moved_in_the_full_stop(cluster: Cluster) -> str | None:
    """A broker of 0.3.0, which has the only copy of a topic, is stopped cleanly. Its folder is moved before the upgrade."""
    old_cluster(cluster, 4, OF_VERSION_10), place(cluster, "one", [4]), must(cluster, "produce one", "v\n")
    time.sleep(2), cluster.stop(4), cluster.end(1, 2, 3, how=signal.SIGTERM)
    sh(f"cd {cluster.folder} && cp -a 4 new && rm -r 4 && mv new 4")
    for broker in 1, 2, 3, 4:
        cluster.start(broker)
    if not cluster.healthy(20):
        return "it needs an operator: " + cluster.cli("status").stdout
    return unless_read(cluster, "one", ["v"])


@case(ci=True)
def brokers_of_version_10_return_to_a_take_over(cluster: Cluster) -> str | None:
    """U1, P7. A broker of 0.3.0 misses the lifting of a retention. It is upgraded and takes over, and the others return
    on 0.3.0. They cannot pause expiry, so they must get no part in the cluster."""
    old_cluster(cluster, 3, OF_VERSION_10), place(cluster, "w", [2, 3, 1], 20_000), time.sleep(2), cluster.end(1)
    must(cluster, "topic set w retention.ms=-1"), must(cluster, "produce w", "invoice\n" * 100), time.sleep(22)
    cluster.end(2, 3), cluster.start(1), take_over(cluster, 1)
    assert until(30, lambda: status_at(cluster, 1).get("controller") == 1)
    for broker in 2, 3:
        start_as(cluster, broker, OF_VERSION_10)
    if not until(15, cluster.running[1].poll):
        return "this release shares a cluster with 0.3.0"
    cluster.end(1, 2, 3, how=signal.SIGTERM)
    for broker in 1, 2, 3:
        cluster.start(broker)
    assert until(60, lambda: len(cluster.read("w")) == 100), cluster.cli("status").stdout
    start = until(20, lambda: partition_of(cluster, "w")["start"])
    return f"{start} of 100 records were deleted" if start else None
