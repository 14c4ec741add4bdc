"""A standby's commits and configs, when the source loses records, returns, or deletes what it has read."""

import signal
import time

from confluent_kafka import (
    Consumer,
    ConsumerGroupTopicPartitions,
    Producer,
    TopicPartition,
)
from confluent_kafka.admin import AdminClient, NewPartitions
from copies import second_cluster, transacting
from copying import EAGER, as_user, member, put, said, take
from copying_again import lock
from deeds_and_alarms import adopt_backups, put_deed
from doors import do
from mirrors import addresses, commit, committed, everything, mirror
from quorums import cli_at, look_through, place
from rig import FAULT, ask, case, host
from rolling import LAST_RELEASE
from shoal_rig.codec import batch, string
from shoal_rig.shell import sh, until
from tiers import TIERED, await_cold, fill
from transactions import begin, producer, servers


def source_loses_a_disk(cluster, regrown):
    """The standby has 100 records, of which the group has read 20. The source loses them, and is given so many others."""
    cluster.grow(4), place(cluster, "t", [4]), look_through(cluster, 1)
    put(cluster, "t", range(100)), commit(servers(cluster), 20)
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 100 and committed(servers(second))[0] == 20)
    cluster.end(4), cluster.reboot(4), cluster.wipe(4), cluster.start(4), time.sleep(3)
    assert until(60, lambda: cluster.cli("force-leader --yes") and cluster.write("t", batch(b"k", b"new", regrown)))
    assert until(30, lambda: "so it has lost" in (second.folder / "mirror.log").read_text())
    return running, second


@case
def mirror_copies_commits_of_a_partition_that_has_parted(cluster):
    """M6, N83. The group reads the source's new records, and the standby is then promoted by force. The control ends the mirror first."""
    running, second = source_loses_a_disk(cluster, 90)
    FAULT or running.kill()
    take(reader := member(servers(cluster)), 90), reader.close(), time.sleep(5)
    running.kill()
    told = said(second.cli("mirror promote --force --yes"))
    if missed := set(range(20, 100)) - set(take(member(servers(second)), 100)):
        return f"the group never gets {len(missed)} of the records that only the standby has: {told}"


@case
def mirror_status_overlooks_a_source_that_has_regrown(cluster):
    """N84. The source has lost records, and has grown past the copy's end again. In the control it is still shorter."""
    _, second = source_loses_a_disk(cluster, 101 if FAULT else 99)
    done = second.cli(f"mirror status --from {addresses(cluster)}")
    return done.returncode == 0 and f"the mirror has stopped for good, and the status ends with 0: {said(done)}"


def output_lags(cluster, look=committed):
    """A group has made 100 invoices of 100 orders. The standby has the orders and the commit, but no invoice."""
    cluster.grow(4), place(cluster, "t", [1, 2, 3]), commit(servers(cluster), 0), place(cluster, "u", [1, 2, 3])
    far = next(broker for broker in (4, 3) if broker != ask(1, 10, 0, string("g")).take("hi")[1])
    place(cluster, "out", [far, 1, 2]), put(cluster, "t", range(100))
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 100 and committed(servers(second))[0] == 0)
    time.sleep(3)
    chain = "add table ip far; add chain ip far in { type filter hook input priority 0; }"
    sh(f"nft '{chain}; add rule ip far in ip saddr {host(far)} tcp sport 9092 meta length > 20000 drop'")
    assert cluster.write("out", batch(b"k", b"i" * 1000, 100))
    worker = Consumer({**servers(cluster), "group.id": "g"})
    worker.commit(offsets=[TopicPartition("t", 0, 100, "state after 100")], asynchronous=False), time.sleep(4)
    assert not second.read("out") and look(servers(second))[0] == 100
    return running, second


@case
def later_promotion_undoes_a_forced_ones_take_back(cluster):
    """M6. The link is lost, and t and out are promoted by force. It returns, and the rest is promoted. The control names that rest."""
    running, second = output_lags(cluster)
    running.kill(), do(second, "mirror promote --force --yes --topics t,out")
    assert committed(servers(second))[0] == 0
    sh("nft flush ruleset")
    done = second.cli(f"mirror promote --from {addresses(cluster)}" + ("" if FAULT else " --topics u"))
    if len(redone := take(member(servers(second)), 100)) + len(second.read("out")) < 100:
        return f"there is no invoice, and the group does {len(redone)} of 100 orders again: {said(done)}"


@case
def safe_commit_has_the_newest_ones_metadata(cluster):
    """M2, M6. A forced promotion takes the group back to an earlier commit. In the control the copy catches up first."""
    running, second = output_lags(cluster)
    FAULT or (sh("nft flush ruleset"), until(60, lambda: second.read("out")), time.sleep(4))
    running.kill(), cluster.end(1, 2, 3, 4), do(second, "mirror promote --force --yes")
    if (found := committed(servers(second))) not in [(0, "a note"), (0, None), (100, "state after 100")]:
        return f"the group is given {found}, which it has never committed"


@case
def standby_deletes_input_whose_output_it_lacks(cluster):
    """M6. The application deletes the orders that it has done, and the site is lost. The control deletes none."""
    running, second = output_lags(cluster)
    FAULT and cluster.delete_records("t", 100)
    time.sleep(4), running.kill(), cluster.end(1, 2, 3, 4)
    done = second.cli("mirror promote --force --yes")
    if len(take(member(servers(second)), 100)) + len(second.read("out")) < 100:
        return f"the standby has {len(second.read('t'))} of its 100 orders, and no invoice: {said(done)}"


@case
def listed_commits_skip_work_before_a_forced_promotion(cluster):
    """M6. The site is lost. A program lists its group's commits, and assigns itself those. The control names its partition."""
    running, second = output_lags(cluster)
    running.kill(), cluster.end(1, 2, 3, 4), time.sleep(10)
    asked = ConsumerGroupTopicPartitions("g", None if FAULT else [TopicPartition("t", 0)])
    admin = AdminClient(servers(second))
    places = admin.list_consumer_group_offsets([asked])["g"].result().topic_partitions
    (reader := Consumer({**servers(second), "group.id": "g"})).assign(places)
    done = second.cli("mirror promote --force --yes")
    put(second, "t", [100])
    if len(redone := take(reader, 101)) < 101:
        return f"there is no invoice, and the program reads only {redone}: {said(done)}"


@case
def moving_group_repeats_beside_a_deleted_topic(cluster):
    """M2. A group reads t and t-old by a pattern, and moves while the mirror runs and u has an open transaction. The control keeps t-old."""
    cluster.grow(3), [cluster.create(it) for it in ("t", "t-old", "u")]
    put(cluster, "t", range(100)), commit(servers(cluster), 0)
    mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 100)
    FAULT and do(cluster, "topic delete t-old --yes")
    time.sleep(5), begin(writer := producer(cluster, "a"), "open", "u")
    assert len(take(reader := member(servers(cluster), "^t.*"), 100)) == 100
    reader.close()
    repeated = take(member(servers(second), "^t.*"), 100, 20)
    writer.commit_transaction(20)
    return repeated and f"the group gets {len(repeated)} of its 100 records again"


@case
def second_whole_restore_brings_a_deleted_user_back(cluster):
    """P87. A restored cluster deletes a user. Its topic is deleted by mistake, and is restored again. In the control it has another."""
    lock(cluster), cluster.grow(3), cluster.create("t"), FAULT or cluster.create("u")
    do(cluster, "user set fired"), do(cluster, "acl allow fired write --topic t")
    do(cluster, f"backup --to {cluster.folder}/backups")
    do(second := second_cluster(cluster), restore := f"restore --from {cluster.folder}/backups")
    do(second, "user delete fired"), second.cli("acl remove fired write --topic t"), do(second, "topic delete t --yes")
    do(second, restore)
    return second.cli("produce t --user fired", "x\n").returncode == 0 and "the deleted user logs in and writes"


@case
def promote_keeps_a_commit_that_the_source_has_deleted(cluster):
    """M2. After a single copy the group is deleted, so as to read all again. The control copies once more before it promotes."""
    cluster.grow(3), cluster.create("t"), put(cluster, "t", range(100)), commit(servers(cluster), 100)
    do(second := second_cluster(cluster), copy := f"mirror --once --from {addresses(cluster)}")
    (admin := AdminClient(servers(cluster))).list_topics(timeout=20)
    admin.delete_consumer_groups(["g"])["g"].result()
    FAULT or do(second, copy)
    do(second, f"mirror promote --from {addresses(cluster)}")
    read = [len(take(member(servers(side)), 100)) for side in (cluster, second)]
    return read != [100, 100] and f"the group gets {read[0]} records at the source, and {read[1]} here"


@case
def safe_commit_falls_behind_the_start(cluster):
    """M6. Ten old orders go, the site is lost, and a group with the stock auto.offset.reset fails over early. The control promotes first."""
    return unless_all_is_redone_from_the_start(cluster, is_start_forced=False)


@case
def safe_commit_falls_behind_a_start_that_had_to_rise(cluster):
    """As above, but the standby's operator deletes those orders too, so its start cannot wait for the safe commit."""
    return unless_all_is_redone_from_the_start(cluster, is_start_forced=True)


def listed_commit(settings):
    """Whoever names the partition might be the group itself, moving ahead of its output."""
    admin = AdminClient(settings)
    (found,) = admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions("g")])["g"].result(30).topic_partitions
    return found.offset, found.metadata


def lose_the_site_after_a_deletion(cluster, is_start_forced, look):
    running, second = output_lags(cluster, look)
    cluster.delete_records("t", 10)
    if is_start_forced:
        second.delete_records("t", 10)
        assert until(10, lambda: min(everything(servers(second), "t")) == (0, 10)), "the standby keeps its start"
    time.sleep(8), running.kill(), cluster.end(1, 2, 3, 4)
    FAULT or do(second, "mirror promote --force --yes")
    return second


def unless_all_is_redone_from_the_start(cluster, is_start_forced, look=listed_commit):
    second = lose_the_site_after_a_deletion(cluster, is_start_forced, look)
    redone = take(moved := member(servers(second), **{"auto.offset.reset": "latest"}), 90)
    if (done := second.cli("mirror promote --force --yes")).returncode:
        return f"the group began at {redone[:1]}, and the promotion is refused: {said(done)}"
    put(second, "t", [100])
    redone += take(moved, 101)
    return set(range(10, 101)) - set(redone) and f"90 orders have no invoice, and the group reads only {redone}"


@case
def backup_of_a_standby_takes_the_unsafe_commit(cluster):
    """M5, M6. Backups are made of the standby, and one is restored. In the control the copy has caught up."""
    running, second = output_lags(cluster)
    FAULT or (sh("nft flush ruleset"), until(60, lambda: second.read("out")))
    do(second, f"backup --to {cluster.folder}/backups"), running.kill(), cluster.end(1, 2, 3, 4)
    [do(second, f"topic delete {it} --yes") for it in ("t", "u", "out")]
    do(second, f"restore --from {cluster.folder}/backups")
    if len(redone := take(member(servers(second)), 100)) + len(second.read("out")) < 100:
        return f"there is no invoice, and the group does {len(redone)} of 100 orders again"


@case
def output_to_a_topic_made_anew_passes_for_copied(cluster):
    """M6. The source's topic of invoices is deleted and made again, and so is not copied. The control keeps the first."""
    cluster.grow(3), cluster.create("t"), cluster.create("out"), put(cluster, "t", range(100))
    commit(servers(cluster), 0)
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 100 and committed(servers(second))[0] == 0)
    FAULT and (do(cluster, "topic delete out --yes"), cluster.create("out"))
    put(cluster, "out", range(100)), commit(servers(cluster), 100), time.sleep(8)
    running.kill(), cluster.end(1, 2, 3)
    done = second.cli("mirror promote --force --yes")
    if len(redone := take(member(servers(second)), 100)) + len(second.read("out")) < 100:
        return f"there is no invoice, and the group does {len(redone)} of 100 orders again: {said(done)}"


def unless_backups_outlast_a_recovery(cluster, make_the_partition):
    cluster.end(1, 2, 3, how=signal.SIGTERM)
    for broker in 1, 2, 3:
        sh(f"cp -a {cluster.data(broker)} {cluster.data(broker)}.backup"), cluster.start(broker)
    assert cluster.healthy()
    admin, writer = AdminClient(servers(cluster)), Producer(servers(cluster))
    FAULT and (make_the_partition(admin), time.sleep(1))
    [writer.produce("t", "v", partition=1) for _ in range(100)]
    assert writer.flush(20) == 0 and len(cluster.read("t")) == 100
    do(cluster, backup := f"backup --to {cluster.folder}/backups --keep 1")
    cluster.end(1, 2, 3), [cluster.wipe(broker) for broker in (1, 2, 3)], adopt_backups(cluster, 1), time.sleep(8)
    done = cluster.cli(backup, seconds=90)
    do(second := second_cluster(cluster), f"restore --from {cluster.folder}/backups")
    return (found := len(second.read("t"))) < 100 and f"the backups have {found} of 100 records left: {said(done)}"


@case
def backup_overlooks_a_lost_partition(cluster):
    """N78, N4. A topic grows, and the cluster is then recovered from older copies of its folders. In the control it grows before those."""
    cluster.grow(3), cluster.create("t", f"--partitions {1 if FAULT else 2}")
    return unless_backups_outlast_a_recovery(
        cluster, lambda admin: admin.create_partitions([NewPartitions("t", 2)])["t"].result()
    )


@case
def backup_overlooks_a_lost_topic(cluster):
    """N78, N4. The same, with a topic that is made after those copies. In the control it is made before."""
    cluster.grow(3), FAULT or cluster.create("t", "--partitions 2")
    return unless_backups_outlast_a_recovery(cluster, lambda _: cluster.create("t", "--partitions 2"))


@case
def single_copy_stalls_behind_a_deletion(cluster):
    """M1. The source has deleted past the copy's end, and is busy with transactions. The control deletes nothing."""
    cluster.grow(3), cluster.create("t"), cluster.create("u")
    begin(writer := producer(cluster, "slow"), "first", "t")
    do(second := second_cluster(cluster), copy := f"mirror --once --from {addresses(cluster)}")
    writer.commit_transaction(20), put(cluster, "t", range(10))
    begin(writer, "last", "t"), writer.commit_transaction(20)
    FAULT and cluster.delete_records("t", 12)
    with transacting(cluster, ["u"]):
        assert until(30, lambda: cluster.read("u"))
        done = second.cli(copy, seconds=120)
    return (done.returncode or "last" not in str(second.read("t"))) and f"the copy does not end: {said(done)}"


@case
def promote_forgets_a_flaw_once_compaction_ends(cluster):
    """M1. The copy misses a tombstone, and the mirror says so. The topic then ceases to be compacted. In the control it stays so."""
    cluster.grow(3), cluster.create("t", f"--partitions 1 {EAGER}")
    (writer := Producer(servers(cluster))).produce("t", "v", "gone"), writer.flush(20)
    do(second := second_cluster(cluster), copy := f"mirror --once --from {addresses(cluster)}")
    writer.produce("t", None, "gone")

    def has_the_key(side):
        return b"gone" in (it[1] for it in everything(servers(side), "t").values())

    assert until(60, lambda: writer.produce("t", "v", "other") or writer.flush(20) == 0 and not has_the_key(cluster))
    assert "delete the copy" in second.cli(copy).stderr
    FAULT and do(cluster, "topic set t cleanup.policy=delete")
    done = second.cli(f"mirror promote --from {addresses(cluster)}")
    return done.returncode == 0 and has_the_key(second) and f"the deleted key is back: {said(done)}"


@case
def drill_of_backups_without_a_store_passes_for_the_owner(cluster):
    """N4. Production is recovered, and later gets a store. A drill of the same backups does as its alarm says, and deletes the topic.
    In the control the store is there from the start."""
    (store := cluster.folder / "store").mkdir()
    FAULT or cluster.environment.update(SHOAL_OBJECT_STORE=str(store))
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), time.sleep(3), cluster.end(1, 2, 3, how=signal.SIGTERM)
    [sh(f"mv {cluster.data(broker)} {cluster.data(broker)}.backup") for broker in (1, 2, 3)]
    adopt_backups(cluster, 1), fill(cluster, 0, 100)
    cluster.end(1, 2, 3, how=signal.SIGTERM), cluster.environment.update(SHOAL_OBJECT_STORE=str(store))
    [cluster.start(broker) for broker in (1, 2, 3)]
    assert until(30, lambda: cluster.cli(f"topic set t {TIERED}").returncode == 0)
    FAULT or put_deed(cluster, store)
    await_cold(cluster, 100), adopt_backups(cluster, 4)
    for words in "topic set t remote.storage.enable=true", "topic delete t --yes":
        assert until(40, lambda words=words: cli_at(cluster, 4, words).returncode == 0)
    time.sleep(15), cluster.end(4, 5, 6)
    read = len(cluster.cli("consume t", seconds=20).stdout.split())
    return read < 100 and f"production reads {read} of its 100 acknowledged records"


@case
def verify_passes_a_group_that_went_back_to_the_source(cluster):
    """M9, M2. A group tries the new cluster, commits there, and goes on at the source. In the control it does not try."""
    cluster.grow(3), cluster.create("t"), put(cluster, "t", range(20))
    mirror(source := addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 20)
    FAULT and (take(trial := member(servers(second)), 20), trial.close())
    put(cluster, "t", range(20, 100)), take(reader := member(servers(cluster)), 100), reader.close()
    verified, promoted = (second.cli(f"mirror {it} --from {source}") for it in ("verify", "promote"))
    if verified.returncode == promoted.returncode == 0 and (repeated := take(member(servers(second)), 100)):
        return f"the group gets {len(repeated)} records again, and verify said: {said(verified)}"


@case
def standby_compacts_what_the_source_keeps(cluster):
    """M1. Busy topics cease to be compacted, one after the other. In the control the key k is written only 8 s after the last."""
    cluster.grow(3)
    names, eager = [f"t{it}" for it in range(50)], "--set cleanup.policy=compact --set max.compaction.lag.ms=1000"
    [do(cluster, f"topic create {it} --partitions 1 {eager}") for it in names]
    mirror(source := addresses(cluster), second := second_cluster(cluster))
    writer = Producer(servers(cluster))
    [writer.produce(it, "v", "old") for it in names]
    assert until(30, lambda: second.read(names[-1]))
    FAULT or ([do(cluster, f"topic set {it} cleanup.policy=delete") for it in names], time.sleep(8))
    for turn, name in enumerate(names):
        do(cluster, f"topic set {name} cleanup.policy=delete"), time.sleep(0.1)
        for _ in range(10):
            [writer.produce(it, "v", "k" if at <= turn else "old") for at, it in enumerate(names)]
            writer.flush(20), time.sleep(0.03)
    done = second.cli(f"mirror promote --from {source}")
    due, kept = (
        sum(it[1] == b"k" for name in names for it in everything(servers(side), name).values())
        for side in (cluster, second)
    )
    return kept < due and f"the standby lacks {due - kept} of {due} records that came after the change: {said(done)}"


@case
def standby_compacts_before_it_has_the_new_policy(cluster):
    """M1. The same without luck, since the mirror may not change configs for a while. In the control it may."""
    lock(cluster), cluster.grow(3)
    cluster.create("t", "--partitions 1 --set cleanup.policy=compact --set max.compaction.lag.ms=1000")
    do(second := second_cluster(cluster), "user set copier")
    [do(second, f"acl allow copier all {it}") for it in ("--cluster", "--topic *", "--group *")]
    mirror(source := addresses(cluster), second, "--user copier --without-access")
    writer = Producer({**servers(cluster), **as_user("admin")})
    writer.produce("t", "v", "old")
    assert until(30, lambda: second.read("t"))
    FAULT and do(second, "acl deny copier alter-configs --topic t")
    do(cluster, "topic set t cleanup.policy=delete"), time.sleep(5)
    [writer.produce("t", "v", "k") for _ in range(100)]
    assert writer.flush(30) == 0
    time.sleep(6), do(second, f"mirror promote --from {source}")
    return (kept := len(second.read("t"))) < 101 and f"the standby has {kept} of 101 records"


@case
def last_releases_tool_promotes_past_the_safe_commit(cluster):
    """M6, U1. Brokers and mirror are new, but the operator's own command is the last release's. In the control that is new too."""
    running, second = output_lags(cluster)
    running.kill(), cluster.end(1, 2, 3, 4)
    second.shoal = LAST_RELEASE if FAULT else second.shoal
    done = second.cli("mirror promote --force --yes")
    if done.returncode == 0 and len(redone := take(member(servers(second)), 100)) < 100:
        return f"there is no invoice, and the group does {len(redone)} of 100 orders again: {said(done)}"
