"""Backups of a cluster that is in use."""

import itertools
import json
import os
import re
import time

from confluent_kafka.admin import NewPartitions
from shoal_rig.codec import batch
from shoal_rig.shell import until
from support.commands import do, put_lines, said, start_command
from support.groups import commit, commit_partitions, find_coordinator, member, take, with_groups
from support.logins import locked
from support.placement import place
from support.requests import look_through
from support.rig import FAULT, case, connect
from support.standbys import second_cluster
from support.stock_clients import EAGER, everything, pad, servers
from support.stories import unless_backups_outlast_a_recovery
from support.tiering import Relay, await_cold, fill_tiered, with_store
from support.transactions import unless_read


@case(ci=True)
def backup_deletes_input_whose_output_it_lacks(cluster):
    """M5. The store is slow. After the cut, the application does 100 orders and deletes them. The control deletes none."""
    store, puts = Relay(cluster), itertools.count()
    del cluster.environment["SHOAL_OBJECT_STORE"]
    os.environ.clear(), os.environ.update(cluster.environment)
    cluster.grow(3), cluster.create("t"), cluster.create("out")
    put_lines(cluster, "t", range(100)), commit(servers(cluster), 0)

    def order(count):
        assert all(cluster.write("t", batch(b"k", b"o" * 900_000, 1)) for _ in range(count))

    def work():
        put_lines(cluster, "out", range(100)), commit(servers(cluster), 100)
        FAULT and cluster.delete_records("t", 100)

    def meanwhile(piece):
        # A backup catches up twice, takes its cut, and copies the rest.
        if re.match(rb"PUT \S+/records/", piece) and (turn := next(puts)) < 3:
            [lambda: order(1), lambda: order(20), work][turn]()

    store.before = meanwhile
    do(cluster, "backup --to s3://bucket/backups")
    assert len(cluster.read("out")) == 100
    told = do(second := second_cluster(cluster), "restore --consumers-restarted --from s3://bucket/backups")
    redone = [it for it in take(member(servers(second)), 121) if it < 100]
    if len(redone) + (made := len(second.read("out"))) < 100:
        return f"there are {made} invoices, and the group does {len(redone)} of 100 orders again: {told.split()[-8:]}"


@case
def backup_follows_a_topic_that_is_made_again(cluster):
    """And one that is tiered, into a cluster without a store."""
    with_store(cluster, 3), cluster.create("again")
    backup = f"backup --to {cluster.folder}/backups --keep 1"
    values = fill_tiered(cluster, 0, 100)
    cluster.cli("produce again", "old\n" * 5), await_cold(cluster, 90), do(cluster, backup)
    do(cluster, "topic delete again --yes"), cluster.create("again"), cluster.cli("produce again", "new\n" * 9)
    values += fill_tiered(cluster, 100, 50)
    await_cold(cluster, 140), cluster.delete_records("t", 33), do(cluster, backup)
    second = second_cluster(cluster)
    do(second, f"restore --consumers-restarted --from {cluster.folder}/backups")
    return unless_read(second, "again", ["new"] * 9) or unless_read(second, "t", values[33:])


@case
def backup_overlooks_a_compacted_topics_loss(cluster):
    """N78. The only disk of a compacted topic is lost, and a leader is forced. In the control the topic is not compacted."""
    cluster.grow(3), place(cluster, "t", [3])
    FAULT and do(cluster, "topic set t cleanup.policy=compact")
    put_lines(cluster, "t", range(100)), do(cluster, backup := f"backup --to {cluster.folder}/backups --keep 1")
    cluster.end(3), cluster.wipe(3), cluster.start(3)
    assert until(40, lambda: cluster.cli("force-leader t --yes").returncode == 0 and cluster.leader("t") == 3)
    assert until(20, lambda: cluster.write("t", batch(b"k", b"new"))) and cluster.read("t") == ["new"]
    if (done := cluster.cli(backup, seconds=90)).returncode == 0:
        return f"the cluster has lost 100 records of the last backup, and the next says: {said(done)}"


@case(ci=True)
def backup_amid_a_restore_takes_the_place_of_the_whole_topic(cluster):
    """M7, N4. The restore of a deleted topic is interrupted, and the hourly backup runs. The restore is run again, and its advice is followed."""
    cluster.grow(3), cluster.create("t"), pad(cluster, "t", 1000)
    do(cluster, backup := f"backup --to {cluster.folder}/backups --keep 48"), do(cluster, "topic delete t --yes")
    do(cluster, "quota set --for-client * --produce 1000000")
    running = start_command(
        cluster, restore := f"restore --consumers-restarted --from {cluster.folder}/backups --topics t"
    )
    time.sleep(4), running.kill()
    assert running.wait() != 0, "the restore was too quick"
    do(cluster, "quota set --for-client * --produce 1000000000")
    FAULT and cluster.cli(backup)
    if "delete it here" in (first := cluster.cli(restore)).stderr:
        do(cluster, "topic delete t --yes")
    if cluster.cli(restore).returncode == 0 and (found := len(everything(servers(cluster), "t"))) < 1000:
        return (
            f"the second run says `{first.stderr.strip()[:100]}`, and the third succeeds with {found} of 1000 records"
        )


@case
def backup_fails_if_a_topic_is_deleted(cluster):
    """M4. A topic is deleted while a backup of the running cluster is under way."""
    cluster.grow(3), cluster.create("t"), cluster.create("u"), pad(cluster, "t", 300), pad(cluster, "u", 600)
    do(cluster, "quota set --for-client * --consume 1000000")
    running = start_command(cluster, f"backup --to {cluster.folder}/backups")
    time.sleep(2), FAULT and do(cluster, "topic delete u --yes")
    output = running.communicate(timeout=150)[0]
    return running.returncode and output.splitlines()[-1]


@case(ci=True)
def backup_overlooks_a_loss_that_has_grown_over(cluster):
    """N78. A compacted topic loses its only disk, and grows past the last backup's end, which compaction then empties."""
    cluster.grow(4), place(cluster, "t", [4]), do(cluster, f"topic set t {EAGER.replace('--set ', '')}")
    look_through(cluster, 1), put_lines(cluster, "t", range(10))
    do(cluster, backup := f"backup --to {cluster.folder}/backups --keep 1")
    cluster.end(4), FAULT and (cluster.reboot(4), cluster.wipe(4)), cluster.start(4), time.sleep(3)
    assert until(60, lambda: cluster.cli("force-leader --yes") and cluster.write("t", batch(b"k", b"new", 20)))
    write = lambda: cluster.write("t", batch(b"k", b"new")) and not time.sleep(1)  # noqa: E731
    assert until(60, lambda: write() and (0, 19) not in everything(servers(cluster), "t"))
    return bool((done := cluster.cli(backup)).returncode) != FAULT and f"the backup says: {said(done)}"


def failure_of_backup(cluster):
    made = cluster.cli(f"backup --to {cluster.folder}/backups", seconds=200)
    return (
        made.returncode
        and f"the backup ended with {made.returncode}: {' '.join(made.stderr.strip().splitlines()[-1:])}"
    )


@case
def short_group_names_stop_every_backup(cluster):
    """8,000 groups with names of four characters have each committed one offset. Then a backup is made. The control's names have eight."""
    with_groups(cluster, [f"{number:0{4 if FAULT else 8}}" for number in range(8000)])
    return failure_of_backup(cluster)


@case
def large_groups_stop_every_backup(cluster):
    """Sixty groups have committed an offset in each of 10,000 partitions, which is a quarter of a broker's room for groups. Then a backup is made."""
    cluster.grow(1)
    cluster.create("t", "--partitions 10000")
    link = connect(1, timeout=30)
    find_coordinator(link, "g")
    for number in range(60 if FAULT else 40):
        assert commit_partitions(link, f"group-{number}", range(10_000)) == 0
    return failure_of_backup(cluster)


@case(ci=True)
def backup_overlooks_a_lost_partition(cluster):
    """N78, N4. A topic grows, and the cluster is then recovered from older copies of its folders. In the control it grows before those."""
    cluster.grow(3), cluster.create("t", f"--partitions {1 if FAULT else 2}")
    return unless_backups_outlast_a_recovery(
        cluster, lambda admin: admin.create_partitions([NewPartitions("t", 2)])["t"].result()
    )


@case(ci=True)
def backup_overlooks_a_lost_topic(cluster):
    """N78, N4. The same, with a topic that is made after those copies. In the control it is made before."""
    cluster.grow(3), FAULT or cluster.create("t", "--partitions 2")
    return unless_backups_outlast_a_recovery(cluster, lambda _: cluster.create("t", "--partitions 2"))


@case(ci=True)
def backup_leaves_out_a_topic_in_silence(cluster):
    """M4, N76. The backup's user loses Describe on one topic. The next backup, with --without-access and --keep, must tell."""
    locked(cluster, 3), cluster.create("u"), do(cluster, "user set saver")
    for rights in (
        "read --topic * --group *",
        "describe-configs --topic * --cluster",
        "describe --cluster",
        "alter --cluster",
    ):
        do(cluster, f"acl allow saver {rights}")
    store = cluster.folder / "backups"
    back_up = lambda: cluster.cli(f"backup --to {store} --without-access --keep 1 --user saver")  # noqa: E731

    def saved():
        return {
            it["topic"]
            for one in json.loads(do(cluster, f"backup list --to {store} --json"))
            for it in one["partitions"]
        }

    assert (done := back_up()).returncode == 0 and saved() == {"t", "u"}, done.stderr
    FAULT and do(cluster, "acl deny saver describe --topic t")
    done = back_up()
    return (
        "t" not in saved()
        and f"no backup has t now; the command ended with {done.returncode}, and said {(done.stdout + done.stderr)!r}"
    )
