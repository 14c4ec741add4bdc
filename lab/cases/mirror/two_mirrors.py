"""Mirrors that run on after a promotion, or beside another."""

import json
import os
import signal
import subprocess
import time

from confluent_kafka import Producer
from shoal_rig.codec import batch
from shoal_rig.shell import sh, until
from support.standbys import force
from support.standbys import take_over
from support.commands import PASSWORD, addresses, do, put_lines, said
from support.groups import committed
from support.commands import start_command
from support.transactions import begin, producer
from support.logins import enter, log_in
from support.rig import FAULT, case, host
from support.standbys import access, mirror, second_cluster
from support.stock_clients import servers


@case(ci=True)
def old_mirror_deletes_the_promoted_standbys_records(cluster):
    """N4, M3. The first site is cut off, and goes on writing and expiring. The standby is promoted, and takes writes. Then the link is mended. The control ends the mirror by hand."""
    cluster.grow(3)
    second, sites = second_cluster(cluster), ", ".join(map(host, cluster.running))
    for turn in range(4):
        cluster.create(topic := f"t{turn}", "--partitions 1 --set retention.bytes=100000 --set segment.bytes=20000")
        put_lines(cluster, topic, range(10))
        line = [
            cluster.shoal,
            "mirror",
            "--from",
            addresses(cluster),
            "--bootstrap",
            addresses(second),
            "--topics",
            topic,
        ]
        running = subprocess.Popen(
            line, stdout=open(cluster.folder / "mirror.log", "a"), stderr=subprocess.STDOUT, group=4242
        )
        assert until(30, lambda: len(second.read(topic)) == 10), "nothing is copied"
        committed(servers(second), topic)  # It waits for a cut.
        chain = "add table ip cases; add chain ip cases out { type filter hook output priority 0; }"
        sh(f"nft '{chain}; add rule ip cases out meta skgid 4242 ip daddr {{ {sites} }} drop'"), time.sleep(1)
        for _ in range(50):
            assert until(10, lambda: cluster.write(topic, batch(b"k", b"v" * 1000, 10)))
        take_over(second), put_lines(second, topic, range(10, 110))
        FAULT or running.kill()
        time.sleep(20)
        assert len(cluster.read(topic)) < 300 and len(second.read(topic)) == 110, (
            "the link is not cut, or nothing has expired"
        )
        sh("nft flush ruleset")
        until(20, lambda: running.poll() is not None), running.kill(), time.sleep(1)
        if (left := len(second.read(topic))) < 110:
            return f"in turn {turn} the promoted standby has {left} of its 110 records, of which it had acknowledged 100 itself"


@case
def mirror_repeats_a_deletion_after_the_promotion(cluster):
    """N4, M3. A script promotes, and then empties the source. There is no fault. The control waits until the mirror has ended."""
    cluster.grow(3)
    second = second_cluster(cluster)
    for turn in range(6):
        cluster.create(topic := f"t{turn}"), put_lines(cluster, topic, range(100))
        running = mirror(addresses(cluster), second, f"--topics {topic}")
        assert until(30, lambda: len(second.read(topic)) == 100), "nothing is copied"
        time.sleep(turn / 3), do(second, f"mirror promote --topics {topic} --from {addresses(cluster)}")
        FAULT or running.wait(30)
        cluster.delete_records(topic, 100), running.wait(30), time.sleep(1)
        if (left := len(second.read(topic))) < 100:
            return f"in turn {turn} the promoted topic has {left} of its 100 records"


@case(ci=True)
def returning_mirror_displaces_a_promotion(cluster):
    """M3. A mirror has been displaced, finds its topics free again, and is slow to reach the source. A promotion begins meanwhile,
    and waits for a transaction to end. In the control the mirror is not slow."""
    cluster.grow(1), cluster.create("t"), put_lines(cluster, "t", range(1000))
    second, source = second_cluster(cluster), addresses(cluster)
    line = [cluster.shoal, "mirror", "--from", source, "--bootstrap", addresses(second)]
    running = subprocess.Popen(line, stdout=subprocess.DEVNULL, group=4242)
    assert until(30, lambda: len(second.read("t")) == 1000), "nothing is copied"
    begin(writer := producer(cluster, "a"), "open", "t"), time.sleep(2)
    chain = "add table ip cases; add chain ip cases out { type filter hook output priority 0; }"
    FAULT and sh(f"nft '{chain}; add rule ip cases out meta skgid 4242 ip daddr {host(1)} drop'")
    do(second, f"mirror --once --from {source}"), time.sleep(4)
    promoting = start_command(second, f"mirror promote --wait 60s --from {source}")
    time.sleep(1), sh("nft flush ruleset"), time.sleep(12), writer.commit_transaction(20)
    told = promoting.communicate(timeout=90)[0]
    return promoting.returncode and told[-200:] or running.wait(30) and "the mirror ends with a failure"


def locked_standby(cluster):
    """Both sites take logins, and `billing` may write to t. The first is then lost, and the standby is promoted."""
    cluster.environment.update(SHOAL_SASL="true", SHOAL_ADMIN_PASSWORD=PASSWORD)
    os.environ.update(
        SHOAL_USER="admin", SHOAL_PASSWORD=PASSWORD, SHOAL_FROM_USER="admin", SHOAL_FROM_PASSWORD=PASSWORD
    )
    cluster.grow(3), cluster.create("t"), put_lines(cluster, "t", range(10))
    do(cluster, "user set billing"), do(cluster, "acl allow billing write --topic t")
    second = second_cluster(cluster)
    running = mirror(addresses(cluster), second)
    assert until(30, lambda: len(second.read("t")) == 10 and "billing" in do(second, "acl list")), "nothing is copied"
    assert until(30, lambda: json.loads(do(second, "mirror status --json"))[0]["cut_unix_ms"]), "no cut is done"
    cluster.end(1, 2, 3), take_over(second)
    # "The mirror ends by itself once all its topics are promoted."
    FAULT or running.kill()
    until(40, lambda: running.poll() is not None)
    return second


@case
def old_mirror_strips_the_promoted_standby(cluster):
    """N4, N81. After a forced promotion the first site is founded anew, at its old addresses. The control ends the mirror by hand."""
    second = locked_standby(cluster)
    assert access(second) == [True, True]
    [cluster.wipe(broker) for broker in (1, 2, 3)]
    cluster.size = 0
    cluster.grow(3)
    if until(30, lambda: access(second) != [True, True]):
        time.sleep(2)
        return (
            f"the promoted standby has lost its user and ACL: {do(second, 'user list')!r}, {do(second, 'acl list')!r}"
        )


@case
def old_mirror_brings_back_a_deleted_user(cluster):
    """N4, N81. A user and its ACL are deleted at the promoted standby. The first site then gets its power back."""
    second = locked_standby(cluster)
    do(second, "user delete billing"), do(second, "acl remove billing write --topic t")
    assert access(second) == [False, False]
    [cluster.start(broker) for broker in (1, 2, 3)]
    assert cluster.healthy()
    if until(30, lambda: access(second) != [False, False]):
        time.sleep(2), log_in(enter(7), "billing")
        return f"the deleted user logs in with its old password, and the ACLs are {do(second, 'acl list').split()[-6:]}"


@case(ci=True)
def stale_plan_compacts_a_copy(cluster):
    """M1. A topic is compacted for a moment, while the standby stands still. The control leaves its policy alone."""
    cluster.grow(3), cluster.create("t", "--partitions 1 --set segment.ms=1000 --set max.compaction.lag.ms=1000")
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    (writer := Producer(servers(cluster))).produce("t", "v", "old")
    assert until(30, lambda: second.read("t"))
    [it.send_signal(signal.SIGSTOP) for it in (running, *second.running.values())]
    FAULT and do(cluster, "topic set t cleanup.policy=compact")
    running.send_signal(signal.SIGCONT), time.sleep(3), do(cluster, "topic set t cleanup.policy=delete")
    [writer.produce("t", "v", "k") for _ in range(100)]
    assert writer.flush(30) == 0
    [it.send_signal(signal.SIGCONT) for it in second.running.values()]
    time.sleep(8), do(second, f"mirror promote --from {addresses(cluster)}")
    assert len(cluster.read("t")) == 101
    return (kept := len(second.read("t"))) < 101 and f"the standby has {kept} of 101 records"


# The key of IncrementalAlterConfigs, behind a TCP header with timestamps and the request's length.
CHANGES_CONFIGS = "tcp dport 9092 @th,288,16 44"


def late_request_compacts(cluster):
    """A mirror is paused, and its request to make the copy compacted is delayed. Meanwhile the source is changed back, and
    another mirror copies 100 records of one key. In the control the request is not delayed."""
    cluster.grow(3), cluster.create("t", "--partitions 1 --set segment.ms=1000 --set max.compaction.lag.ms=1000")
    do(cluster, "topic set t cleanup.policy=delete")
    source, second = addresses(cluster), second_cluster(cluster)
    first = mirror(source, second)
    put_lines(cluster, "t", ["old"])
    assert until(30, lambda: second.read("t"))
    chain = "add table ip held; add chain ip held in { type filter hook input priority 0; }"
    sh(f"nft '{chain}; add rule ip held in ip daddr 127.0.1.7-127.0.1.9 {CHANGES_CONFIGS} counter {'drop' * FAULT}'")
    do(cluster, "topic set t cleanup.policy=compact")
    assert until(20, lambda: b"packets 0" not in subprocess.check_output(["nft", "list", "ruleset"])), "it does not ask"
    first.send_signal(signal.SIGSTOP), do(cluster, "topic set t cleanup.policy=delete")
    put_lines(cluster, "t", ["k"] * 100), do(second, f"mirror --once --from {source}")
    sh("nft flush ruleset"), time.sleep(10)
    return first, second


def unless_all_are_kept(cluster, second, done):
    assert len(cluster.read("t")) == 101
    return (kept := len(second.read("t"))) < 101 and f"the standby has {kept} of 101 records: {said(done)}"


@case(ci=True)
def second_mirror_compacts_a_copy(cluster):
    """M1. The paused mirror goes on, and the topic is promoted."""
    first, second = late_request_compacts(cluster)
    first.send_signal(signal.SIGCONT), time.sleep(5)
    return unless_all_are_kept(cluster, second, second.cli(f"mirror promote --from {addresses(cluster)}"))


@case(ci=True)
def late_request_compacts_a_promoted_copy(cluster):
    """M1. The paused mirror never goes on, and the topic is promoted by force."""
    _, second = late_request_compacts(cluster)
    done = force(second)
    time.sleep(10)
    return unless_all_are_kept(cluster, second, done)
