"""Restores into a new cluster."""

import os
import time

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic
from shoal_rig.broker import join_list
from shoal_rig.codec import batch, batch_of
from shoal_rig.shell import until
from support.commands import do, put_lines, said, start_command
from support.groups import commit, commit_partitions, committed, find_coordinator
from support.logins import lock
from support.requests import send
from support.rig import FAULT, Cluster, case, connect, host
from support.standbys import access_follows, restored, second_cluster
from support.stock_clients import EAGER, everything, last_values, pad, servers, unless_equal
from support.stories import output_lags, trimmed_by_size, unless_redone
from support.tiering import await_cold, fill_tiered, with_store
from support.transactions import begin, producer, unless_read


@case
def restore_lets_a_producer_make_its_topic(cluster):
    """N75, M7. The old cluster made topics on first use. Its producer is already trying the new one. The control lacks that setting."""
    cluster.grow(3), cluster.create("trips"), put_lines(cluster, "trips", range(100))
    admin = AdminClient(servers(cluster))
    [it.result() for it in admin.create_topics([NewTopic(f"other-{n}", 1, 3) for n in range(200)]).values()]
    FAULT and do(cluster, "settings set auto.create.topics.enable=true")
    do(cluster, f"backup --to {(store := cluster.folder / 'backups')}")
    second, offsets = second_cluster(cluster), []
    writers = [Producer(servers(second)) for _ in range(20)]
    for writer in writers:
        (
            writer.produce("trips", "new", on_delivery=lambda error, it: error or offsets.append(it.offset())),
            time.sleep(0.05),
        )
    done = second.cli(f"restore --consumers-restarted --from {store}")
    [writer.flush(2) for writer in writers]
    if done.returncode or min(offsets, default=100) < 100:
        return f"{len(offsets)} writes are taken from offset {min(offsets, default=None)} on, and the restore says: {done.stderr.strip()}"


@case(ci=True)
def restore_claims_records_that_it_has_not_restored(cluster):
    """N75. In a cluster that was once restored, records are deleted by mistake. The control deletes the whole topic."""
    second, store = restored(cluster, lambda: None)
    second.delete_records("t", 100) if FAULT else do(second, "topic delete t --yes")
    done = second.cli(f"restore --consumers-restarted --from {store} --topics t")
    if done.returncode == 0 and (found := len(second.read("t"))) < 100:
        return f"{found} of 100 records are there, and the restore says: {said(done)}"


@case
def restore_cannot_be_run_again_after_its_last_step(cluster):
    """M7. The backup has an open transaction. The restore is killed when some of its topics are promoted, and is run again 10 s later."""
    cluster.grow(3), cluster.create("a")
    admin = AdminClient(servers(cluster))
    [it.result() for it in admin.create_topics([NewTopic(f"t{n}", 1, 3) for n in range(600)]).values()]
    begin(writer := producer(cluster, "a"), "open", "a")
    FAULT or writer.commit_transaction(20)
    do(cluster, f"backup --to {(store := cluster.folder / 'backups')}")
    second = second_cluster(cluster)
    running, log = (
        start_command(second, f"restore --consumers-restarted --from {store}"),
        open(second.folder / f"{second.controller()}.log"),
    )
    while "is promoted" not in log.read() and running.poll() is None:
        time.sleep(0.001)
    running.kill(), time.sleep(10)
    left = do(second, "mirror status").count("mirrored")
    assert left < 601, "no topic is promoted"
    return (
        done := second.cli(f"restore --consumers-restarted --from {store}")
    ).returncode and f"{left} topics refuse producers, and the restore says: {done.stderr.strip()}"


@case
def resumed_restore_mixes_two_backups(cluster):
    """M7, N75. A restore is killed. The source deletes a key and makes its next backup, and the restore is run again. In the control the first had not begun."""
    (
        cluster.grow(3),
        cluster.create("t", f"--partitions 1 {EAGER}"),
        put_lines(cluster, "t", ["order"]),
        pad(cluster, "t", 1000),
    )
    do(cluster, backup := f"backup --to {cluster.folder}/backups")
    second, restore = second_cluster(cluster), f"restore --consumers-restarted --from {cluster.folder}/backups"
    if FAULT:
        do(second, "quota set --for-client * --produce 1000000")
        running = start_command(second, restore)
        assert until(30, lambda: "order" in second.cli("consume t -n 1").stdout)
        running.kill(), do(second, "quota set --for-client * --produce 1000000000")
        assert running.wait() != 0, "the restore was too quick"
    assert cluster.write("t", batch(b"order", None))
    for n in range(15):
        put_lines(cluster, "t", [n]), time.sleep(1)
    do(cluster, backup)
    found = last_values(second, "t") if second.cli(restore).returncode == 0 else {}
    return b"order" in found and b"14" in found and "the restore succeeds, with a key that its backup does not have"


@case(ci=True)
def whole_restore_after_one_topic_drops_access(cluster):
    """M5, N75. Into a new cluster the most urgent topic is restored first, and then everything."""
    lock(cluster), cluster.grow(3), cluster.create("t"), cluster.create("u"), put_lines(cluster, "t", range(10))
    for words in (
        "user set billing",
        "acl allow billing write --topic u",
        "quota set --for-user billing --produce 1000000",
        "settings set num.partitions=7",
    ):
        do(cluster, words)
    do(cluster, f"backup --to {(store := cluster.folder / 'backups')}")
    second = second_cluster(cluster)
    FAULT and do(second, f"restore --consumers-restarted --from {store} --topics t")
    done = second.cli(f"restore --consumers-restarted --from {store}")
    lacking = [it for it in ("user list", "acl list", "quota list", "settings") if do(cluster, it) != do(second, it)]
    return (
        lacking
        and done.returncode == 0
        and f"{lacking} are not restored, and the restore ends with 0: {' '.join((done.stderr + done.stdout).split())[:300]}"
    )


@case(ci=True)
def restore_claims_an_earlier_backups_commits(cluster):
    """M5, N75. A group was moved to the end by mistake between two backups. The newest is restored, and then the earlier. The control restores only that."""
    cluster.grow(3), cluster.create("t"), put_lines(cluster, "t", range(100)), commit(servers(cluster), 20)
    (
        do(cluster, backup := f"backup --to {(store := cluster.folder / 'backups')}"),
        commit(servers(cluster), 100),
        do(cluster, backup),
    )
    second = second_cluster(cluster)
    FAULT and do(second, f"restore --consumers-restarted --from {store}")
    done = second.cli(f"restore --consumers-restarted --from {store} --backup 1")
    return (
        done.returncode == 0
        and (found := committed(servers(second))[0]) != 20
        and f"the commit is {found}, not 20: {said(done)}"
    )


@case
def large_group_cannot_be_restored(cluster):
    """One group commits 9,000 offsets with 4,000 bytes of metadata, a thousand at a time. A backup succeeds, and is restored into a new cluster."""
    cluster.grow(1)
    cluster.create("t", "--partitions 9000")
    link = connect(1, timeout=30)
    find_coordinator(link, "g")
    assert send(link, batch_of([(None, b"before")])) == 0
    for first in range(0, 9000, 1000):
        assert commit_partitions(link, "g", range(first, first + 1000), "x" * (4000 if FAULT else 3000)) == 0
    made = cluster.cli(f"backup --to {cluster.folder}/backups", seconds=80)
    assert made.returncode == 0, made.stderr
    cluster.end(1), cluster.wipe(1)
    cluster.size = 0
    cluster.grow(1)
    for _ in range(2):
        if (
            restored := cluster.cli(f"restore --consumers-restarted --from {cluster.folder}/backups", seconds=90)
        ).returncode == 0:
            return None
    error = send(connect(1), batch_of([(None, b"after")]))
    return f"two restores failed ({restored.stderr.strip().splitlines()[-1]}), and a write gets error {error}"


@case(ci=True)
def second_whole_restore_brings_a_deleted_user_back(cluster):
    """P87. A restored cluster deletes a user. Its topic is deleted by mistake, and is restored again. In the control it has another."""
    lock(cluster), cluster.grow(3), cluster.create("t"), FAULT or cluster.create("u")
    do(cluster, "user set fired"), do(cluster, "acl allow fired write --topic t")
    do(cluster, f"backup --to {cluster.folder}/backups")
    do(second := second_cluster(cluster), restore := f"restore --consumers-restarted --from {cluster.folder}/backups")
    do(second, "user delete fired"), second.cli("acl remove fired write --topic t"), do(second, "topic delete t --yes")
    do(second, restore)
    return second.cli("produce t --user fired", "x\n").returncode == 0 and "the deleted user logs in and writes"


def restored_from_a_standby(cluster, running, second):
    running.kill(), cluster.end(1, 2, 3, 4)
    made = second.cli(f"backup --to {cluster.folder}/backups", seconds=70)
    assert not made.returncode, said(made)
    second.end(7, 8, 9)
    (cluster.folder / "third").mkdir()
    third = Cluster(cluster.shoal, cluster.folder / "third")
    third.size, third.seeds = 1, lambda: join_list([host(10)])
    third.harm(10), third.start(10)
    assert third.found().returncode == 0 and third.healthy()
    done = third.cli(f"restore --consumers-restarted --from {cluster.folder}/backups")
    time.sleep(15)
    return unless_redone(third, done)


@case(ci=True)
def restore_trims_held_input(cluster):
    """M5. In the control the source has no limit of size."""
    return restored_from_a_standby(cluster, *(trimmed_by_size if FAULT else output_lags)(cluster))


@case
def restore_compacts_held_input(cluster):
    """M5. In the control other keys get the tombstones."""
    running, second = output_lags(cluster)
    do(cluster, "topic set t cleanup.policy=compact segment.ms=1000 max.compaction.lag.ms=1000"), time.sleep(5)
    writer = Producer(servers(cluster))
    [writer.produce("t", None, str(it if FAULT else -1 - it)) for it in range(100)]
    for _ in range(20):
        writer.produce("t", "v", "other"), writer.flush(20), time.sleep(0.5)
    return restored_from_a_standby(cluster, running, second)


@case
def restore_brings_back_access(cluster):
    """M5. Users with their passwords, ACLs, quotas, settings and a commit."""
    store = cluster.folder / "backups"

    def copy(second):
        do(cluster, f"backup --to {store}"), do(second, f"restore --consumers-restarted --from {store}")

    return access_follows(cluster, copy, ["user list", "acl list", "quota list", "settings"])


@case
def records_outlive_stricter_configs(cluster):
    """M4. No record would be taken by the configs that its topic has since got. They go to one broker, and from its backup to three."""
    cluster.grow(3), cluster.create("t"), cluster.create("u")
    assert all(cluster.write(topic, batch(None, b"v" * 5000, 3, age_s=9000)) for topic in "ttuu")
    for words in (
        "topic set t max.message.bytes=1000 message.timestamp.before.max.ms=1000 compression.type=zstd min.insync.replicas=3",
        "topic set u cleanup.policy=compact message.timestamp.type=LogAppendTime max.decompressed.message.bytes=2000",
        "settings set default.replication.factor=3 min.insync.replicas=2 message.max.bytes=2000",
    ):
        FAULT and do(cluster, words)
    due = {topic: everything(servers(cluster), topic) for topic in "tu"}
    for size in 1, 3:
        do(cluster, f"backup --to {(store := cluster.folder / f'for-{size}')}")
        brokers = list(cluster.running)
        cluster.end(*brokers), [cluster.wipe(broker) for broker in brokers]
        cluster.size = 0
        cluster.grow(size), do(cluster, f"restore --consumers-restarted --from {store}")
        for topic in "tu":
            if wrong := unless_equal(topic, due[topic], everything(servers(cluster), topic)):
                return wrong
    return not cluster.write("t", batch(b"k", b"v")) and "it takes no write"


@case
def restored_producers_hinder_no_new_one(cluster):
    """M4, P12. Twenty idempotent producers have each written one record. After a restore twenty more write just the same."""
    cluster.grow(3), cluster.create("t")
    stamp = int(time.time() * 1000)

    def write_twenty(target):
        for _ in range(20):
            writer = Producer({**servers(target), "enable.idempotence": True})
            writer.produce("t", "same", timestamp=stamp), writer.flush(20)

    write_twenty(cluster), do(cluster, f"backup --to {cluster.folder}/backups")
    (
        do(second := second_cluster(cluster), f"restore --consumers-restarted --from {cluster.folder}/backups"),
        write_twenty(second),
    )
    return unless_read(second, "t", ["same"] * 40)


@case
def tiered_topic_is_restored_beside_its_source(cluster):
    """M4, T3. Both clusters and the backups share one store. The source then deletes its topic, and its backup."""
    store = with_store(cluster, 3)
    values = fill_tiered(cluster, 0, 100)
    await_cold(cluster, 90), do(cluster, f"backup --to {store}")
    os.environ["SHOAL_OBJECT_STORE"] = str(store)
    do(second := second_cluster(cluster), f"restore --consumers-restarted --from {store}"), await_cold(second, 90)
    FAULT and (do(cluster, "topic delete t --yes"), do(cluster, f"backup --to {store} --keep 1"), time.sleep(15))
    return unless_read(second, "t", values)
