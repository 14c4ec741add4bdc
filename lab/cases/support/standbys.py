"""A second cluster, and a mirror that feeds it."""

import json
import os
import re
import signal
import subprocess
from contextlib import suppress
from datetime import datetime

from confluent_kafka import KafkaException
from shoal_rig.broker import join_list
from shoal_rig.codec import batch
from shoal_rig.shell import until
from support.commands import addresses, do, put_lines, said
from support.groups import commit, committed
from support.logins import as_admin, enter, locked, log_in
from support.paths import OF_VERSION_11, OF_VERSION_10
from support.requests import write
from support.rig import Cluster, host
from support.stock_clients import EAGER, last_values, servers
from support.transactions import begin, committed_values, producer

COMPACT = "topic set c cleanup.policy=compact segment.ms=1000 max.compaction.lag.ms=1000"


def second_cluster(cluster):
    (cluster.folder / "second").mkdir()
    second = Cluster(cluster.shoal, cluster.folder / "second")
    second.environment = {
        name: value for name, value in cluster.environment.items() if name != "SHOAL_OBJECT_STORE"
    } | os.environ
    second.size, second.seeds = 3, lambda: join_list(map(host, (7, 8, 9)))
    for broker in 7, 8, 9:
        second.harm(broker), second.start(broker)
    assert second.found().returncode == 0 and second.healthy()
    return second


def force(site, flags=""):
    """A forced promotion. Earlier releases do not ask whether consumers were started anew."""
    confirmed = "" if site.shoal in (OF_VERSION_11, OF_VERSION_10) else "--consumers-restarted"
    return site.cli(f"mirror promote --force --yes {confirmed} {flags}", seconds=120)


def take_over(site, flags=""):
    """One that must succeed."""
    assert (done := force(site, flags)).returncode == 0, said(done)
    return done


def time_of_cut(told):
    """The Unix time that a forced promotion has printed."""
    return datetime.fromisoformat(re.search(r"had confirmed before (\S+)", told)[1]).timestamp()


def force_without_a_cut(site):
    """It must refuse at first, and leave the topics as they are. It goes on once the loss is accepted, and ends with 1."""
    refused = force(site)
    assert refused.returncode and "--accept-loss" in refused.stderr, f"it does not refuse: {said(refused)}"
    assert not site.write("t", batch(b"k", b"early")), "a refused promotion has opened the topic"
    assert (done := force(site, "--accept-loss")).returncode == 1, said(done)
    return done


def stored_commit(site):
    """That of the group g in t, as a tool sees it. A consumer would wait for a cut."""
    found = json.loads(site.cli("group describe g --json").stdout or "{}").get("positions", [])
    return next((it["committed"] for it in found if it["topic"] == "t"), None)


def upgrade(site, program):
    """By a full stop. The cluster version is not raised to 12."""
    brokers, site.shoal = list(site.running), program
    site.end(*brokers, how=signal.SIGTERM), [site.start(it) for it in brokers]
    assert site.healthy(60), "the site does not serve after its upgrade"


def access(cluster):
    return ["billing" in do(cluster, f"{it} list") for it in ("user", "acl")]


def restored(cluster, prepare):
    cluster.grow(3), cluster.create("t"), put_lines(cluster, "t", range(100)), prepare()
    do(cluster, f"backup --to {(store := cluster.folder / 'backups')}")
    second = second_cluster(cluster)
    cluster.end(1, 2, 3), do(second, f"restore --consumers-restarted --from {store}")
    return second, store


def lags(cluster, second):
    done = second.cli(f"mirror status --json --from {addresses(cluster)}")
    return done.returncode == 0 and {it["name"]: it["lag"] for it in json.loads(done.stdout)}


def work(cluster, turn):
    writer = producer(cluster, "a")
    begin(writer, f"aborted-{turn}", "t", "c"), writer.abort_transaction(20)
    begin(writer, f"kept-{turn}", "t", "c"), writer.commit_transaction(20), commit(servers(cluster), 4 * turn + 3)


def try_committed(cluster):
    """librdkafka does not ask again if the coordinator has just moved."""
    with suppress(KafkaException):
        return committed(servers(cluster))


def state(cluster):
    return committed_values(cluster, "t"), last_values(cluster, "c"), until(20, lambda: try_committed(cluster))


def on_version_11(cluster):
    new, cluster.shoal = cluster.shoal, OF_VERSION_11
    cluster.grow(3), cluster.create("t"), cluster.create("c", f"--partitions 1 {EAGER}"), work(cluster, 0)
    return new


def gap(cluster):
    cluster.create("c")
    assert not cluster.cli(COMPACT).returncode
    assert not cluster.cli("produce c -s =", "alice=old\nalice=new\n").returncode
    assert until(40, lambda: put_lines(cluster, "c", ["other"]) or "old" not in cluster.read("c")), (
        "nothing is compacted"
    )


def stays(second):
    assert "new" in second.read("c"), "nothing is copied"
    return (done := force(second)).returncode and f"a doubt stays: {said(done)}"


def site(cluster, n, shoal=None):
    (cluster.folder / f"s{n}").mkdir()
    it = Cluster(shoal or cluster.shoal, cluster.folder / f"s{n}")
    it.size, it.seeds = 1, lambda: join_list([host(n)])
    it.harm(n), it.start(n)
    assert it.found().returncode == 0 and it.healthy()
    return it


def mirror(source, target, flags=""):
    with open(target.folder / "mirror.log", "a") as log:
        line = [target.shoal, "mirror", "--from", source, "--bootstrap", addresses(target), *flags.split()]
        return subprocess.Popen(line, stdout=log, stderr=log)


def standby(cluster, records=10):
    cluster.grow(3), cluster.create("t")
    second = second_cluster(cluster)
    assert cluster.write("t", batch(b"k", b"old", records))
    running = mirror(addresses(cluster), second)
    assert until(30, lambda: len(second.read("t")) == records), "nothing is copied"
    return second, running


def access_follows(cluster, copy, lists):
    locked(cluster, 3), commit(as_admin(cluster), 1)
    for words in (
        "quota set --for-user good --produce 1000000",
        "topic set t retention.ms=30d",
        "settings set num.partitions=7",
    ):
        do(cluster, words)
    copy(second := second_cluster(cluster))
    for words in lists:
        if do(cluster, words) != do(second, words):
            return f"`shoal {words}` gives {do(second, words)}"
    taken = [
        user for user in ("good", "nobody") for broker in second.running if write(log_in(enter(broker), user)) == 0
    ]
    found = committed(as_admin(second))
    return taken != ["good"] and f"{taken} can write" or found != (1, "a note") and f"the group's commit is {found}"
