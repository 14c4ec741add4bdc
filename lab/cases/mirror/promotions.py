"""Planned promotions."""

import os
import signal
import time
from contextlib import suppress

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from shoal_rig.codec import batch
from shoal_rig.shell import until
from support.standbys import force
from support.standbys import take_over
from support.standbys import upgrade
from support.paths import OF_VERSION_10
from support.commands import addresses, do, put_lines, said, start_command
from support.groups import commit, committed, find_coordinator, member, take
from support.kafka import KAFKA, add_kafka_broker, start_kafka
from support.rig import FAULT, case, connect
from support.standbys import mirror, second_cluster, site, standby
from support.stock_clients import everything, servers
from support.stories import output_lags, promote_beside, trimmed_by_size, unless_redone, unless_work_is_redone
from support.tiering import TIERED, await_cold, fill_tiered, lose_disks, unless_sources_epoch_ends_at_10
from support.transactions import begin


@case(ci=True)
def promotion_keeps_an_old_retention(cluster):
    """M2, M9, N4. The topic is told to keep its records for ever."""
    cluster.grow(3)
    second, told = promote_beside(
        cluster, lambda: do(cluster, "topic set t retention.ms=-1"), "--set retention.ms=30000"
    )
    time.sleep(45)
    assert len(cluster.read("t")) == 100
    return (found := len(second.read("t"))) < 100 and f"the promoted copy has {found} of 100 records: {told}"


@case(ci=True)
def promotion_brings_deleted_records_back(cluster):
    """N82, M9. Sixty records are deleted."""
    cluster.grow(3)
    second, told = promote_beside(cluster, lambda: cluster.delete_records("t", 60))
    assert len(cluster.read("t")) == 40
    return (found := len(second.read("t"))) > 40 and f"the source has 40 records, and the promoted copy {found}: {told}"


@case(ci=True)
def promote_leaves_out_a_partition_that_is_added_meanwhile(cluster):
    """M3, M9. While promote waits for the producers to stop, the topic grows, and is written to in its new partition. The control writes to the old one."""
    second, running = standby(cluster)
    running.kill()
    running = start_command(second, f"mirror promote --wait 60s --from {addresses(cluster)}")
    for turn in range(20):
        turn == 10 and do(cluster, "topic grow t --partitions 2")
        turn == 15 and cluster.cli(f"produce t -p {int(FAULT)}", "x\n" * 100)
        assert cluster.write("t", batch(b"k", b"v")) and not time.sleep(0.2)
    if running.wait() == 0 and (ours := len(second.read("t"))) < (theirs := len(cluster.read("t"))):
        return f"it is promoted with {ours} of {theirs} records, and verify says: {said(second.cli(f'mirror verify --from {addresses(cluster)}'))}"


@case(ci=True)
def promote_passes_over_a_running_group(cluster):
    """M3. A member has yet to make its first commit, and has 90 records left. In the control it has committed."""
    second, _ = standby(cluster, 100)
    reader = member(servers(cluster), **{"enable.auto.commit": False})
    assert take(reader, 10) == list(range(10))
    FAULT or reader.commit(asynchronous=False)
    done = second.cli(f"mirror promote --wait 5s --from {addresses(cluster)}")
    return done.returncode == 0 and f"a group has a member with 90 records left, and promote says: {said(done)}"


def offsets_in_transaction(settings):
    worker = Producer({**settings, "transactional.id": "a"})
    worker.init_transactions(30), begin(worker, "invoice", "out")
    group = Consumer({**settings, "group.id": "g"}).consumer_group_metadata()
    worker.send_offsets_to_transaction([TopicPartition("t", 0, 10)], group, 20)
    return worker


@case(ci=True)
def promotion_overlooks_a_first_commit_at_kafka(cluster):
    """M2, M3. An open transaction at Kafka has a group's first offset of a partition. In the control that is its second."""
    admin = start_kafka(cluster)
    [it.result() for it in admin.create_topics([NewTopic(it, 1, 1) for it in ("t", "out")]).values()]
    writer = Producer(KAFKA)
    [writer.produce("t", "order") for _ in range(10)], writer.flush(20)
    FAULT or commit(KAFKA, 0)
    cluster.grow(3), mirror(source := KAFKA["bootstrap.servers"], cluster)
    assert until(30, lambda: len(cluster.read("t")) == 10)
    worker = offsets_in_transaction(KAFKA)
    if not cluster.cli(f"mirror promote --topics t --from {source}").returncode:
        worker.commit_transaction(20), time.sleep(5)
        if (theirs := committed(KAFKA)[0]) != (ours := committed(servers(cluster))[0]):
            return f"it was promoted amid a transaction: Kafka has the commit {theirs}, and the copy {max(ours, -1)}"


@case(ci=True)
def planned_promotion_trims_held_input(cluster):
    """M2, M6. After a forced promotion the topics move on, by a planned one. In the control the group starts before that move."""
    running, second = trimmed_by_size(cluster)
    running.kill(), cluster.end(1, 2, 3, 4)
    done = force(second)
    assert not done.returncode, said(done)
    third = site(cluster, 10)
    mirror(addresses(second), third)
    assert until(30, lambda: len(third.read("t")) == 108)
    if FAULT:
        done = third.cli(f"mirror promote --from {addresses(second)}")
    time.sleep(15)
    assert len(second.read("t")) == 108
    return unless_redone(third if FAULT else second, done)


@case(ci=True)
def promotion_trims_a_held_tiered_input(cluster):
    """M6. A group has 100 orders left at a forced promotion. They move to the store, and are more than `retention.bytes`.
    They may go only once as much has been written behind them. In the control the topic is not tiered."""
    cluster.grow(1), cluster.create("t"), fill_tiered(cluster, 0, 100), commit(servers(cluster), 0)
    (store := cluster.folder / "store").mkdir()
    os.environ["SHOAL_OBJECT_STORE"] = str(store)
    do(second := second_cluster(cluster), f"mirror --once --from {addresses(cluster)}"), cluster.end(1)
    do(second, f"topic set t retention.bytes=10000 {TIERED if FAULT else 'segment.bytes=4000'}")
    take_over(second)
    for end in 110, 120:
        fill_tiered(second, end - 10, 10), FAULT and await_cold(second, end)
    time.sleep(4)
    if (left := len(second.read("t"))) < 120:
        return f"the group had 120 records to read, and {left} are left"
    for end in 170, 220, 270:
        fill_tiered(second, end - 50, 50), FAULT and await_cold(second, end)
    is_trimmed = until(20, lambda: 30 <= len(second.read("t")) <= 110)
    return FAULT and not is_trimmed and f"the limit is about 37 records, and {len(second.read('t'))} stay"


@case(ci=True)
def early_promotion_has_no_noted_end(cluster):
    """T6, P14. A standby of 0.3.0 is forced at offset 10, and is upgraded. The tiered partition then loses every disk.
    In the control it is of this release from the start."""
    ours = cluster.shoal

    def old_standby(_):
        cluster.shoal = OF_VERSION_10 if FAULT else ours
        return second_cluster(cluster)

    def raise_and_lose_disks(second):
        upgrade(second, ours), do(second, "raise-version 12"), lose_disks(second, are_lost=True)

    return unless_sources_epoch_ends_at_10(cluster, True, raise_and_lose_disks, old_standby)


@case(ci=True)
def promotion_leaves_what_kafka_does_not_serve_yet(cluster):
    """M3. Kafka takes a write with acks=1 while its follower is paused. In the control it is not."""
    admin = start_kafka(cluster)
    cluster.grow(1), find_coordinator(connect(9), "g")  # So the first broker coordinates all groups.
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


@case(ci=True)
def promote_keeps_a_commit_that_the_source_has_deleted(cluster):
    """M2. After a single copy the group is deleted, so as to read all again. The control copies once more before it promotes."""
    cluster.grow(3), cluster.create("t"), put_lines(cluster, "t", range(100)), commit(servers(cluster), 100)
    do(second := second_cluster(cluster), copy := f"mirror --once --from {addresses(cluster)}")
    (admin := AdminClient(servers(cluster))).list_topics(timeout=20)
    admin.delete_consumer_groups(["g"])["g"].result()
    FAULT or do(second, copy)
    do(second, f"mirror promote --from {addresses(cluster)}")
    read = [len(take(member(servers(side)), 100)) for side in (cluster, second)]
    return read != [100, 100] and f"the group gets {read[0]} records at the source, and {read[1]} here"


@case(ci=True)
def promote_misses_a_slow_writer(cluster):
    """M3. A job writes now and then, and a reader that is no member commits now and then. Both are idle at the promotion. The control has neither."""
    second, _ = standby(cluster)
    commit(servers(cluster), 5), do(second, f"mirror promote --from {addresses(cluster)}")
    cluster.end(1, 2, 3), [cluster.start(it) for it in (1, 2, 3)], cluster.healthy()
    if FAULT and "shoal mirror reopen" not in said(done := cluster.cli("produce t", "late\n")):
        return f"the promoted topic lacks a write to the source: {said(done)}"
    with suppress(KafkaException):
        FAULT and commit(servers(cluster), 7)
    if committed(servers(cluster)) != committed(servers(second)):
        return "the promoted topic lacks a commit at the source"
    do(cluster, "mirror reopen"), put_lines(cluster, "t", ["again"]), commit(servers(cluster), 7)


@case
def promotion_expires_the_input_that_was_held(cluster):
    """M6. The source expires the orders, and the standby holds them until it is promoted. In the control they do not expire."""
    running, second = output_lags(cluster)
    if FAULT:
        do(cluster, "topic set t retention.ms=40000")
        assert until(90, lambda: not cluster.read("t"))
    time.sleep(15)
    assert len(second.read("t")) == 100
    return unless_work_is_redone(cluster, running, second)
