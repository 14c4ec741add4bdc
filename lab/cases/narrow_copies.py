"""What standbys and clones still get wrong, when a fault comes at just the wrong moment."""

import os
import signal
import subprocess
import time
from contextlib import contextmanager

from closed_sources import drop_large
from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic
from copies import second_cluster
from copying import put, said
from doors import do
from mirrors import KAFKA, PROPERTIES, addresses, committed, everything, launch_kafka, mirror, start_kafka
from operators_tools import output_lags
from rig import FAULT, LIBC, Cluster, case, host
from rolling import LAST_RELEASE
from shoal_rig.shell import sh, until
from store_owner import NEW_NETWORK
from suspected import lose_disks, unless_sources_epoch_ends_at_10
from tiers import await_cold, fill, with_store
from transactions import begin, committed_values, move, producer, servers

# The key of IncrementalAlterConfigs, behind a TCP header with timestamps and the request's length.
CHANGES_CONFIGS = "tcp dport 9092 @th,288,16 44"


def unless_input_outlasts_a_hole(cluster, hole, meanwhile=lambda writers: None):
    """The output lags, and two transactions are open in the input. While the mirror restarts, a deletion passes the copy's end."""
    running, second = output_lags(cluster)

    def copied():
        return {offset for _, offset in everything(servers(second), "t", "read_uncommitted")}

    writers = [producer(cluster, name) for name in "ab"]
    [begin(it, "open", "t") for it in writers]
    assert until(30, lambda: 101 in copied()), "the open transactions are not copied"
    start = 102 + hole
    running.kill(), put(cluster, "t", range(102, start)), cluster.delete_records("t", start), put(cluster, "t", [start])
    assert set(everything(servers(cluster), "t", "read_uncommitted")) == {(0, start)}, (
        "the source has deleted too little"
    )
    meanwhile(writers)
    running = mirror(addresses(cluster), second)
    assert until(30, lambda: "before they were copied" in (second.folder / "mirror.log").read_text()), (
        "there is no hole"
    )
    time.sleep(4), running.kill(), cluster.end(1, 2, 3, 4)
    done = second.cli("mirror promote --force --yes")
    assert not second.read("out"), "the output has not lagged"
    kept = len(copied() & set(range(100)))
    return kept < 100 and f"the standby has {kept} of its 100 orders, and no invoice: {said(done)}"


@case
def small_hole_deletes_input_early(cluster):
    """M6. The hole has one offset, and in the control two."""
    return unless_input_outlasts_a_hole(cluster, 1 if FAULT else 2)


@case
def small_hole_before_commits_deletes_input_early(cluster):
    """M6. Likewise, but both transactions go on and commit before the mirror is back."""

    def commit(writers):
        [(it.produce("t", "more"), it.commit_transaction(20)) for it in writers]

    return unless_input_outlasts_a_hole(cluster, 1 if FAULT else 2, commit)


@case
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


def late_request_compacts(cluster):
    """A mirror is paused, and its request to make the copy compacted is delayed. Meanwhile the source is changed back, and
    another mirror copies 100 records of one key. In the control the request is not delayed."""
    cluster.grow(3), cluster.create("t", "--partitions 1 --set segment.ms=1000 --set max.compaction.lag.ms=1000")
    do(cluster, "topic set t cleanup.policy=delete")
    source, second = addresses(cluster), second_cluster(cluster)
    first = mirror(source, second)
    put(cluster, "t", ["old"])
    assert until(30, lambda: second.read("t"))
    chain = "add table ip held; add chain ip held in { type filter hook input priority 0; }"
    sh(f"nft '{chain}; add rule ip held in ip daddr 127.0.1.7-127.0.1.9 {CHANGES_CONFIGS} counter {'drop' * FAULT}'")
    do(cluster, "topic set t cleanup.policy=compact")
    assert until(20, lambda: b"packets 0" not in subprocess.check_output(["nft", "list", "ruleset"])), "it does not ask"
    first.send_signal(signal.SIGSTOP), do(cluster, "topic set t cleanup.policy=delete")
    put(cluster, "t", ["k"] * 100), do(second, f"mirror --once --from {source}")
    sh("nft flush ruleset"), time.sleep(10)
    return first, second


def unless_all_are_kept(cluster, second, done):
    assert len(cluster.read("t")) == 101
    return (kept := len(second.read("t"))) < 101 and f"the standby has {kept} of 101 records: {said(done)}"


@case
def second_mirror_compacts_a_copy(cluster):
    """M1. The paused mirror goes on, and the topic is promoted."""
    first, second = late_request_compacts(cluster)
    first.send_signal(signal.SIGCONT), time.sleep(5)
    return unless_all_are_kept(cluster, second, second.cli(f"mirror promote --from {addresses(cluster)}"))


@case
def late_request_compacts_a_promoted_copy(cluster):
    """M1. The paused mirror never goes on, and the topic is promoted by force."""
    _, second = late_request_compacts(cluster)
    done = second.cli("mirror promote --force --yes")
    time.sleep(10)
    return unless_all_are_kept(cluster, second, done)


@case
def early_promotion_has_no_noted_end(cluster):
    """T6, P14. An upgraded standby is forced at offset 10, and its version is raised. The tiered partition then loses every
    disk. In the control the version is raised before the promotion."""

    def upgraded_standby(_):
        ours, cluster.shoal = cluster.shoal, LAST_RELEASE
        second = second_cluster(cluster)
        second.shoal = cluster.shoal = ours
        for broker in 7, 8, 9:
            second.stop(broker), second.start(broker)
            assert second.healthy()
        FAULT or do(second, "raise-version 11")
        return second

    def raise_and_lose_disks(second):
        do(second, "raise-version 11"), lose_disks(second, are_lost=True)

    return unless_sources_epoch_ends_at_10(cluster, True, raise_and_lose_disks, upgraded_standby)


def add_kafka_broker(cluster, admin, clock_s):
    """It has the id 2, and its clock is so far ahead."""
    own = f"process.roles=broker\nnode.id=2\nlisteners=PLAINTEXT://{host(8)}:9092\n"
    cluster.harm(8, clock_s=clock_s)
    broker = launch_kafka(cluster, "kafka-2", PROPERTIES + own, os.environ | cluster.harm_of(8).environment())
    assert until(90, lambda: len(admin.list_topics(timeout=30).brokers) == 2), "the second broker does not join"
    return broker


@case
def kafkas_older_markers_are_tied_by_clocks(cluster):
    """X1, M6. The clocks of Kafka's leaders of t and u are 5 s apart. While the mirror restarts, two transactions write to
    both, a second apart. Its last write to u is slow, and the site is lost. In the control the clocks agree."""
    cluster.grow(3), add_kafka_broker(cluster, admin := start_kafka(cluster), 5 * FAULT)
    topics = [NewTopic(name, 1, replica_assignment=[[broker]]) for broker, name in enumerate("tu", 1)]
    [it.result() for it in admin.create_topics(topics).values()]
    (writer := Producer({**KAFKA, "transactional.id": "a"})).init_transactions(60)
    begin(writer, "first", "t", "u"), writer.commit_transaction(20)
    running = mirror(source := KAFKA["bootstrap.servers"], cluster)
    assert until(60, lambda: all(cluster.read(it) and committed_values(cluster, it) for it in "tu"))
    running.kill(), move(cluster, "t", [1, 2, 3]), move(cluster, "u", [2, 3, 1])
    for size in 1, 30_000:
        begin(writer, "small", "t"), writer.produce("u", "x" * size), writer.commit_transaction(20), time.sleep(1)
    drop_large(f"ip daddr {host(2)} tcp dport 9092")
    running = mirror(source, cluster)
    time.sleep(8), running.kill()
    done = cluster.cli("mirror promote --force --yes")
    time.sleep(6)
    t, u = (len(committed_values(cluster, it)) for it in "tu")
    return t != u and f"a transaction is torn: t has {t} and u has {u}, and the promotion ends with {done.returncode}"


@case
def promotion_leaves_what_kafka_does_not_serve_yet(cluster):
    """M3. Kafka takes a write with acks=1 while its follower is paused. In the control it is not."""
    admin = start_kafka(cluster)
    cluster.grow(1), committed(KAFKA)  # So the first broker coordinates all groups.
    follower = add_kafka_broker(cluster, admin, 0)
    topic = NewTopic("t", 1, replica_assignment=[[1, 2]], config={"min.insync.replicas": "2"})
    admin.create_topics([topic])["t"].result()
    writer, source, errors = Producer({**KAFKA, "acks": 1}), KAFKA["bootstrap.servers"], []

    def write():
        writer.produce("t", "v", on_delivery=lambda error, _: errors.append(error)), writer.flush(30)

    write()
    assert until(30, lambda: everything(KAFKA, "t"))
    do(cluster, f"mirror --once --from {source}")
    FAULT and follower.send_signal(signal.SIGSTOP)
    assert until(60, lambda: len(AdminClient(KAFKA).list_topics(timeout=30).brokers) == 2 - FAULT)
    write()
    assert errors == [None, None]
    if (done := cluster.cli(f"mirror promote --from {source}", seconds=90)).returncode:
        assert FAULT and "does not serve yet" in done.stderr, said(done)
        follower.send_signal(signal.SIGCONT)
        assert until(90, lambda: len(everything(KAFKA, "t")) == 2)
        do(cluster, f"mirror promote --from {source}")
    return (kept := len(cluster.read("t"))) < 2 and f"the promoted topic has {kept} of 2 acknowledged records"


@contextmanager
def another_network():
    home = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
    assert LIBC.unshare(NEW_NETWORK) == 0
    sh("ip link set lo up")
    yield
    assert LIBC.setns(home, 0) == 0


@case
def clone_at_the_same_addresses_uploads_at_first(cluster):
    """A clone starts in a network of its own, with its running original's addresses, and is written to at once.
    In the control that is 30 s later."""
    with_store(cluster, 3), fill(cluster, 0, 100), await_cold(cluster, 100), cluster.end(1, 2, 3, how=signal.SIGTERM)
    (cluster.folder / "clone").mkdir()
    clone = Cluster(cluster.shoal, cluster.folder / "clone")
    clone.environment, clone.size = cluster.environment, 3
    for broker in 1, 2, 3:
        sh(f"cp -a {cluster.data(broker)} {clone.data(broker)}"), cluster.start(broker)
    assert cluster.healthy()
    time.sleep(28)  # The original then holds the store.
    with another_network():
        for broker in 1, 2, 3:
            clone.harm(broker), clone.start(broker)
        assert clone.tell_seeds("adopt --moved").returncode == 0
        time.sleep(0 if FAULT else 30), put(clone, "t", ["drill"] * 50)
        time.sleep(10), clone.end(1, 2, 3)
    fill(cluster, 100, 100), await_cold(cluster, 200), cluster.delete_records("t", 190), time.sleep(5)
    assert len(cluster.read("t")) == 10
    status = cluster.cli("status").stdout
    return "loss alarm" in status and f"production has lost nothing, and says: {status.splitlines()[0]}"
