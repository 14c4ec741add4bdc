"""What changes or fails while a copy, a backup, a promotion or a move is under way."""

import itertools
import os
import re
import signal
import time

from closed_sources import drop_large
from confluent_kafka import Producer
from copies import second_cluster
from copying import EAGER, last_values, member, put, said, start, take
from copying_again import lock
from doors import do
from mirrors import addresses, commit, mirror
from old_data import Relay, hang_up
from operators_tools import output_lags
from quorums import place
from rig import FAULT, case, host
from rolling import LAST_RELEASE
from shoal_rig.broker import join_list
from shoal_rig.codec import batch
from shoal_rig.shell import sh, until
from tiers import TIERED, await_cold, fill
from transactions import begin, committed_values, producer, servers


def promote_beside(cluster, change, flags=""):
    """The source confirms the change a second before the promotion closes it. In the control that is before the promotion."""
    cluster.create("t", f"--partitions 1 {flags}"), put(cluster, "t", range(100))
    do(second := second_cluster(cluster), f"mirror --once --from {addresses(cluster)}")
    FAULT or change()
    promoting = start(second, f"mirror promote --from {addresses(cluster)}")
    FAULT and (time.sleep(1), change())
    assert promoting.poll() is None, "the promotion came first"
    told = promoting.communicate(timeout=60)[0].strip()
    assert promoting.returncode == 0, told
    return second, f"{told} {said(second.cli(f'mirror verify --from {addresses(cluster)}'))}"


@case
def promotion_keeps_an_old_retention(cluster):
    """M2, M9, N4. The topic is told to keep its records for ever."""
    cluster.grow(3)
    second, told = promote_beside(
        cluster, lambda: do(cluster, "topic set t retention.ms=-1"), "--set retention.ms=30000"
    )
    time.sleep(45)
    assert len(cluster.read("t")) == 100
    return (found := len(second.read("t"))) < 100 and f"the promoted copy has {found} of 100 records: {told}"


@case
def promotion_brings_deleted_records_back(cluster):
    """N82, M9. Sixty records are deleted."""
    cluster.grow(3)
    second, told = promote_beside(cluster, lambda: cluster.delete_records("t", 60))
    assert len(cluster.read("t")) == 40
    return (found := len(second.read("t"))) > 40 and f"the source has 40 records, and the promoted copy {found}: {told}"


@case
def promotion_keeps_a_revoked_right(cluster):
    """M2. A user loses the right to write."""
    lock(cluster), cluster.grow(3), do(cluster, "user set fired"), do(cluster, "acl allow fired write --topic t")
    second, told = promote_beside(cluster, lambda: do(cluster, "acl remove fired write --topic t"))
    return second.cli("produce t --user fired", "x\n").returncode == 0 and f"the user still writes: {told}"


@case
def single_copy_deletes_all_input_whose_output_it_lacks(cluster):
    """M6. During a slow `mirror --once`, the application does 140 orders and deletes them. The control deletes 100."""
    cluster.grow(3), place(cluster, "out", [1, 2, 3]), place(cluster, "t", [2, 3, 1])
    put(cluster, "t", range(100)), commit(servers(cluster), 0)
    do(second := second_cluster(cluster), copy := f"mirror --once --from {addresses(cluster)}")
    for _ in range(40):
        assert cluster.write("t", batch(b"k", b"o" * 900_000, 1))
    drop_large(f"ip saddr {host(2)} tcp sport 9092")
    copying = start(second, copy)
    time.sleep(2), put(cluster, "out", range(140)), commit(servers(cluster), 140)
    cluster.delete_records("t", 140 if FAULT else 100)
    sh("nft flush ruleset"), copying.communicate(timeout=90), cluster.end(1, 2, 3)
    done = second.cli("mirror promote --force --yes")
    redone = [it for it in take(member(servers(second)), 140) if it < 100]
    if len(redone) + (made := len(second.read("out"))) < 100:
        return f"the standby has {made} invoices, and the group does {len(redone)} of 100 orders again: {said(done)}"


@case
def restarted_mirror_deletes_input_whose_output_it_lacks(cluster):
    """M6. While the mirror restarts, one more order is done, and all are deleted. The control keeps that last one."""
    running, second = output_lags(cluster)
    running.kill(), put(cluster, "t", [100]), commit(servers(cluster), 101)
    cluster.delete_records("t", 101 if FAULT else 100)
    running = mirror(addresses(cluster), second)
    time.sleep(6), running.kill(), cluster.end(1, 2, 3, 4)
    done = second.cli("mirror promote --force --yes")
    if len(take(member(servers(second)), 100)) + len(second.read("out")) < 100:
        return f"the standby has {len(second.read('t'))} of its 100 orders, and no invoice: {said(done)}"


@case
def single_copy_deletes_input_whose_output_lacks_its_marker(cluster):
    """M6. The invoice's commit is confirmed while its follower is dead, and the orders are deleted. In the control it lives."""
    cluster.grow(3), cluster.create("t"), put(cluster, "t", range(100)), commit(servers(cluster), 0)
    worker = producer(cluster, "a")
    cluster.grow(4), place(cluster, "out", [1, 4])
    do(second := second_cluster(cluster), copy := f"mirror --once --from {addresses(cluster)}")
    begin(worker, "invoice", "out")
    FAULT and (cluster.end(4), time.sleep(5))
    worker.commit_transaction(20), commit(servers(cluster), 100), cluster.delete_records("t", 100)
    copied = second.cli(copy, seconds=90)
    cluster.end(*cluster.running)
    done = second.cli("mirror promote --force --yes")
    if len(redone := take(member(servers(second)), 100)) < 100 and not committed_values(second, "out"):
        return f"there is no invoice, and the group does {len(redone)} of 100 orders again: {said(copied)} {said(done)}"


@case
def backup_deletes_input_whose_output_it_lacks(cluster):
    """M5. The store is slow. After the cut, the application does 100 orders and deletes them. The control deletes none."""
    store, puts = Relay(cluster), itertools.count()
    del cluster.environment["SHOAL_OBJECT_STORE"]
    os.environ.clear(), os.environ.update(cluster.environment)
    cluster.grow(3), cluster.create("t"), cluster.create("out")
    put(cluster, "t", range(100)), commit(servers(cluster), 0)

    def order(count):
        assert all(cluster.write("t", batch(b"k", b"o" * 900_000, 1)) for _ in range(count))

    def work():
        put(cluster, "out", range(100)), commit(servers(cluster), 100)
        FAULT and cluster.delete_records("t", 100)

    def meanwhile(piece):
        # A backup catches up twice, takes its cut, and copies the rest.
        if re.match(rb"PUT \S+/records/", piece) and (turn := next(puts)) < 3:
            [lambda: order(1), lambda: order(20), work][turn]()

    store.before = meanwhile
    do(cluster, "backup --to s3://bucket/backups")
    assert len(cluster.read("out")) == 100
    told = do(second := second_cluster(cluster), "restore --from s3://bucket/backups")
    redone = [it for it in take(member(servers(second)), 121) if it < 100]
    if len(redone) + (made := len(second.read("out"))) < 100:
        return f"there are {made} invoices, and the group does {len(redone)} of 100 orders again: {told.split()[-8:]}"


def marker_is_late(cluster, standbys_program):
    """A source of 0.3.0 commits in t and u, whose follower is dead. The producer goes on, and the site is lost."""
    ours, cluster.shoal = cluster.shoal, LAST_RELEASE
    cluster.grow(3), cluster.create("t"), cluster.create("v")
    writer = producer(cluster, "a")
    cluster.grow(4), place(cluster, "u", [1, 4])
    cluster.shoal = standbys_program
    (second := second_cluster(cluster)).shoal = ours
    for broker in 7, 8, 9:
        second.stop(broker), second.start(broker)
        assert second.healthy()
    running = mirror(addresses(cluster), second)
    begin(writer, "both", "t", "u"), time.sleep(3), cluster.end(4), time.sleep(5)
    writer.commit_transaction(20), begin(writer, "next", "v"), time.sleep(20)
    running.kill(), cluster.end(1, 2, 3)
    return second


def unless_whole_or_told(second):
    done = second.cli("mirror promote --force --yes")
    time.sleep(12)
    found = [committed_values(second, it) for it in "tu"]
    return done.returncode == 0 and found[0] != found[1] and f"t and u have {found}: {said(done)}"


@case
def standby_of_version_10_tears_a_transaction_in_silence(cluster):
    """M6. The standby is upgraded, but its version is not raised yet. In the control it has version 11."""
    return unless_whole_or_told(marker_is_late(cluster, LAST_RELEASE if FAULT else cluster.shoal))


@case
def repeated_forced_promotion_forgets_its_doubts(cluster):
    """M6. The command is interrupted just after it has promoted, and is run again. In the control it runs once."""
    second = marker_is_late(cluster, cluster.shoal)
    for broker in second.running:
        second.sync_ms[broker] = 30
        second.harm(broker)
    if FAULT:
        first, logs = start(second, "mirror promote --force --yes"), list(second.folder.glob("?.log"))
        while first.poll() is None and all(it.read_text().count("is promoted") < 3 for it in logs):
            time.sleep(0.002)
        first.kill()
        assert "in part" not in first.communicate()[0], "the command has ended too soon"
    return unless_whole_or_told(second)


@case
def forced_promotion_tells_its_doubts_each_time(cluster):
    """M6. As above without a race: the first run ends, but nobody sees what it says. In the control it runs once."""
    second = marker_is_late(cluster, cluster.shoal)
    FAULT and second.cli("mirror promote --force --yes")
    return unless_whole_or_told(second)


@case
def moved_cluster_never_uploads_to_a_store_with_hiccups(cluster):
    """T1. All brokers restart at new addresses, and the store fails for 3 s in every 25. In the control it is well."""
    store = Relay(cluster)
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    assert until(20, lambda: cluster.cli(f"topic set t {TIERED}").returncode == 0)
    fill(cluster, 0, 100), await_cold(cluster, 100), cluster.end(1, 2, 3, how=signal.SIGTERM)
    places = 4, 5, 6
    for broker, new in enumerate(places, 1):
        cluster.data(broker).rename(cluster.data(new)), cluster.harm(new)
        cluster.start(new, id=broker, join=join_list(map(host, places)))
    assert cluster.healthy()
    put(cluster, "t", ["after-the-move"])

    def is_uploaded():
        return any(it.is_file() and b"after-the-move" in it.read_bytes() for it in store.folder.glob("*/*/0/*"))

    for turn in range(6):
        time.sleep(22)
        if is_uploaded():
            return None
        status = cluster.cli("status").stdout.splitlines()[0]
        if turn and "Healthy" in status and not until(4, is_uploaded):
            return f"nothing is uploaded in {25 * turn + 22} s, and the status says: {status}"
        working, store.before = store.before, hang_up if FAULT else store.before
        time.sleep(3)
        store.before = working
    return f"nothing is uploaded in 150 s, and the status says: {status}"


@case
def backup_of_a_standby_hides_its_flaw(cluster):
    """M4, N83. A standby that is known to have missed a tombstone is backed up. In the control it is made again first."""
    cluster.grow(3), cluster.create("t", f"--partitions 1 {EAGER}")
    (writer := Producer(servers(cluster))).produce("t", "v", "gone"), writer.flush(20)
    do(second := second_cluster(cluster), copy := f"mirror --once --from {addresses(cluster)}")
    writer.produce("t", None, "gone")
    for _ in range(100):
        writer.produce("t", "v", "other"), writer.flush(20), time.sleep(0.2)
    second.cli(copy)
    assert second.cli(f"mirror verify --from {addresses(cluster)}").returncode, "the copy has no flaw"
    FAULT or (do(second, "topic delete t --yes"), do(second, copy))
    if (made := second.cli(f"backup --to {cluster.folder}/backups")).returncode or "warning" in made.stderr:
        return None
    do(cluster, "topic delete t --yes"), do(cluster, f"restore --from {cluster.folder}/backups")
    return b"gone" in last_values(cluster, "t") and f"the deleted key is back: {said(made)}"
