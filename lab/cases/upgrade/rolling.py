"""Upgrades one broker at a time, their undoing, and the raise of the cluster version."""

import time

from shoal_rig.codec import batch
from shoal_rig.shell import sh, until
from support.commands import do, must
from support.groups import commit, committed
from support.machines import files_of, old_cluster, roll, start_as, writing
from support.paths import LAST_RELEASE, OF_VERSION_11
from support.placement import place
from support.requests import put
from support.rig import FAULT, case
from support.stock_clients import servers
from support.transactions import begin, producer, unless_read


@case(ci=True)
def stop_before_the_raise_is_not_believed(cluster):
    """A broker is stopped cleanly to move its folder, and the cluster version is raised meanwhile."""
    old_cluster(cluster, 4), place(cluster, "one", [4]), must(cluster, "produce one", "v\n")
    roll(cluster, cluster.shoal, [1, 2, 3, 4])
    FAULT or must(cluster, "raise-version 12")
    time.sleep(2), cluster.stop(4), must(cluster, "raise-version 12")
    sh(f"cd {cluster.folder} && cp -a 4 new && rm -r 4 && mv new 4"), cluster.start(4)
    return not cluster.healthy(20) and "it needs an operator: " + cluster.cli("status").stdout.splitlines()[2]


def unlimited_local_retention():
    return f"topic set t local.retention.bytes={-1 if FAULT else -2}"


@case
def new_config_value_stops_the_controller(cluster):
    """U1, U2, P23. One broker of three is upgraded, and is the controller. A topic is given local.retention.bytes=-1. Then a leader dies."""
    old_cluster(cluster, 3), roll(cluster, cluster.shoal, [1])
    for _ in range(12):
        if (controller := until(10, cluster.controller)) != 1:
            roll(cluster, OF_VERSION_11, [controller]), time.sleep(1)
    assert until(10, cluster.controller) == 1, "the new broker did not become the controller"
    place(cluster, "w", [3, 2, 1]), cluster.cli(unlimited_local_retention()), time.sleep(5)
    said = cluster.cli("status").stdout.split(".")[0]
    cluster.end(3)
    if not put(cluster, "w", batch(b"k", b"v"), 45):
        return f"the status said {said}; then a leader was killed, and 45 s later its partition still took no write"


def last_words(cluster, broker):
    return (cluster.folder / f"{broker}.log").read_text().splitlines()[-1]


@case
def new_config_value_bars_the_way_back(cluster):
    """P107, U2. Every broker is upgraded, and the version is not raised. A topic is given local.retention.bytes=-1. One broker goes back."""
    old_cluster(cluster, 3), roll(cluster, cluster.shoal)
    cluster.cli(unlimited_local_retention()), cluster.cli("topic unset t local.retention.bytes")
    cluster.stop(1), start_as(cluster, 1, OF_VERSION_11)
    if not cluster.healthy(20):
        return f"at cluster version 11 the old binary does not serve: `{last_words(cluster, 1)}`"


def unless_undone(cluster, old):
    old_cluster(cluster, 3, old)
    with writing(cluster) as sent:
        roll(cluster, cluster.shoal), commit(servers(cluster), 7)
        (
            cluster.create("keyed", "--partitions 1 --set cleanup.policy=compact"),
            cluster.cli("produce keyed --key k", "v\n"),
        )
        for words in "topic set t remote.storage.enable=true", f"backup --to {cluster.folder}/b", "transaction list":
            cluster.cli(words)
        if FAULT:
            cluster.end(1), start_as(cluster, 1, old), cluster.healthy(), roll(cluster, old, (2, 3))
    found = committed(servers(cluster))
    return (
        unless_read(cluster, "t", sent)
        or unless_read(cluster, "keyed", ["v"])
        or found[0] != 7
        and f"the commit is {found}"
    )


@case(ci=True)
def upgrade_from_the_last_release_is_undone(cluster):
    """U1, U2. While every broker is new, the operator does all that the new command line allows. Then all go back."""
    return unless_undone(cluster, LAST_RELEASE)


@case(ci=True)
def upgrade_from_version_11_is_undone(cluster):
    """The same from 0.4.0."""
    return unless_undone(cluster, OF_VERSION_11)


def unless_the_raise_waits(cluster, old):
    old_cluster(cluster, 4, old)
    with writing(cluster) as sent:
        roll(cluster, cluster.shoal)
        early = cluster.cli("raise-version 13").returncode == 0
        cluster.stop(4)
        if early or cluster.cli("raise-version 13").returncode == 0:
            return "the version is raised past an old broker"
        cluster.start(4), cluster.healthy()
        do(cluster, "raise-version 13"), cluster.create("u")
        begin(writer := producer(cluster, "a"), "x", "u"), writer.commit_transaction(20)
        cluster.end(4)
        before = files_of(cluster, 4)
        start_as(cluster, 4, old)
        if not until(20, cluster.running[4].poll) or files_of(cluster, 4) != before:
            return "the old binary runs on a folder of the new version, or has changed it"
        cluster.start(4)
        assert cluster.healthy()
    return unless_read(cluster, "t", sent) or unless_read(cluster, "u", ["x"])


@case
def raise_waits_for_every_broker(cluster):
    """U2, U3. One broker is old, and then down too. After the raise its folder is given to the old binary again."""
    return unless_the_raise_waits(cluster, LAST_RELEASE)


@case
def raise_from_version_11_waits_for_every_broker(cluster):
    """The same from 0.4.0."""
    return unless_the_raise_waits(cluster, OF_VERSION_11)
