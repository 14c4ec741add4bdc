"""What a backup and a restore make of topics that are tiered, being moved or damaged, and of a cluster that is not at rest."""

import time
from contextlib import suppress

from confluent_kafka import KafkaException, Producer
from shoal_rig.codec import batch
from shoal_rig.shell import until
from support.batches import FILLER
from support.commands import do, headline, put_lines, said, status
from support.disks import flip, push_out_of_memory, small_disks
from support.placement import place
from support.requests import put, read_until
from support.rig import FAULT, case
from support.standbys import second_cluster
from support.stock_clients import pad, servers
from support.tiering import await_cold


def restore_t(cluster, store, seconds=40):
    return cluster.cli(f"restore --consumers-restarted --from {store} --topics t", seconds=seconds)


@case
def backup_prunes_the_last_copy_of_given_up_records(cluster):
    """N78, N4. A compacted topic's record is backed up, damaged, and given up as the runbook says. In the control the topic is not compacted."""
    cluster.grow(1), cluster.create("t", f"--partitions 1 --set cleanup.policy={'compact' if FAULT else 'delete'}")
    assert put(cluster, "t", FILLER) and put(cluster, "t", batch(b"its own key", b"<spoilt>"))
    push_out_of_memory(cluster, "t"), push_out_of_memory(cluster, "t")
    do(cluster, hourly := f"backup --to {(store := cluster.folder / 'backups')} --keep 1")
    time.sleep(40)  # for a checkpoint, so that the journal is not needed
    flip(cluster, 1, "spoilt")
    assert until(90, lambda: read_until(cluster, "t", 802, 1) < 802 and status(cluster)["losses"]["open"])
    do(cluster, "topic set t unclean.record.skip.enable=true")
    assert until(60, lambda: cluster.cli("consume t --count 2").returncode == 0), "the record is not given up"
    done = cluster.cli(hourly, seconds=90)
    do(cluster, "topic delete t --yes")
    assert (restored := restore_t(cluster, store)).returncode == 0, said(restored)
    if "<spoilt>" not in cluster.cli("consume t --count 3").stdout:
        return f"the last copy of the record is gone, after a backup that ended with {done.returncode}: {said(done)}"


@case
def restore_of_a_tiered_topic_fills_the_disks(cluster):
    """N75, M7. A topic has 240 MB in the store, on a disk of 200 MB, and keeps two hours locally. In the control it keeps a second."""
    small_disks(cluster, 1, 200), (objects := cluster.folder / "store").mkdir()
    cluster.environment["SHOAL_OBJECT_STORE"] = str(objects)
    cluster.grow(1), cluster.create("u"), cluster.create("t")
    assert until(20, lambda: not cluster.cli("topic set t remote.storage.enable=true local.retention.ms=1s").returncode)
    # This stands for the days in which the records came, and left the disk.
    for turn in range(1, 13):
        pad(cluster, "t", 1000), await_cold(cluster, 1000 * turn - 500)
    FAULT and do(cluster, "topic set t local.retention.ms=2h")
    do(cluster, f"backup --to {(store := cluster.folder / 'backups')}"), do(cluster, "topic delete t --yes")
    assert cluster.healthy()
    if (done := restore_t(cluster, store, 120)).returncode:
        other = "takes" if cluster.write("u", batch(b"k", bytes(100_000))) else "refuses"
        assert "out of disk space" in cluster.cli("status").stdout, said(done)
        return f"the restore fills the disk and fails, and another topic {other} writes: {headline(cluster)}"


@case
def restore_beside_a_stopped_broker_keeps_one_replica(cluster):
    """N75. The default replication factor is Kafka's 1. A topic of three replicas is restored while one of three brokers restarts."""
    cluster.grow(3), do(cluster, "settings set default.replication.factor=1")
    cluster.create("t", "--partitions 1 --copies 3"), put_lines(cluster, "t", range(100))
    do(cluster, f"backup --to {(store := cluster.folder / 'backups')}"), do(cluster, "topic delete t --yes")
    time.sleep(2), FAULT and cluster.stop(3)
    done = restore_t(cluster, store)
    FAULT and cluster.start(3)
    assert cluster.healthy() and (done.returncode == 0 or restore_t(cluster, store).returncode == 0), said(done)
    if not until(20, lambda: len(cluster.layout("t")[1]) == 3):
        return f"the topic had 3 replicas, and is restored with {len(cluster.layout('t')[1])} for good: {headline(cluster)}"


@case(ci=True)
def backup_amid_a_move_raises_the_replication_factor(cluster):
    """N75. A topic's only partition is on its way to a broker that restarts, when the backup is made. In the control it has arrived."""
    cluster.grow(4), place(cluster, "t", [1, 2, 3]), put_lines(cluster, "t", range(100))
    FAULT and cluster.stop(4)
    do(cluster, "topic move t 0 --to 4,2,3" + " --no-wait" * FAULT)
    do(cluster, f"backup --to {(store := cluster.folder / 'backups')}")
    FAULT and cluster.start(4)
    assert cluster.healthy() and until(30, lambda: cluster.layout("t")[1] == [4, 2, 3]), "the move does not end"
    do(cluster, "topic delete t --yes")
    assert (done := restore_t(cluster, store)).returncode == 0, said(done)
    if (count := len(cluster.layout("t")[1])) != 3:
        return f"the topic has always been meant to have 3 replicas, and is restored with {count}"


@case(ci=True)
def restore_cannot_go_on_beside_a_topic_that_it_let_be_made(cluster):
    """M7. The old cluster made topics on first use. The restore stops at its question, and the producer of a topic that is newer
    than the backup reaches the new cluster. The control has no such producer."""
    cluster.grow(1), do(cluster, "settings set auto.create.topics.enable=true")
    cluster.create("t"), put_lines(cluster, "t", range(100))
    do(cluster, f"backup --to {(store := cluster.folder / 'backups')}")
    second = second_cluster(cluster)
    assert "Then run this again" in second.cli(f"restore --from {store}", "").stderr
    if FAULT:
        (writer := Producer(servers(second))).produce("newer", "x"), writer.flush(10)
    if (again := second.cli(f"restore --from {store} --consumers-restarted")).returncode:
        return f"the restore cannot be run again, and t takes no writes: {again.stderr.strip().splitlines()[-1]}"


@case
def restore_ends_a_quiet_idempotent_producer(cluster):
    """M7, P59. A producer of librdkafka writes before and after the backup, and is silent while its topic is deleted and restored.
    In the control the topic is made again, empty."""
    cluster.grow(3), cluster.create("t")
    fatal, settings = [], {"enable.idempotence": True, "topic.metadata.refresh.interval.ms": 1000}
    writer = Producer({**servers(cluster), **settings, "message.timeout.ms": 15_000})

    def send(value):
        with suppress(SystemError):
            try:
                writer.produce("t", value), writer.flush(20)
            except KafkaException as error:
                fatal.append(error.args[0].name())

    send("backed up"), do(cluster, f"backup --to {(store := cluster.folder / 'backups')}"), send("later")
    do(cluster, "topic delete t --yes"), time.sleep(3)
    assert not FAULT or restore_t(cluster, store).returncode == 0
    FAULT or cluster.create("t")
    time.sleep(3), [send(f"new {number}") for number in range(3)]
    if "new 2" not in cluster.read("t"):
        assert fatal, "the producer has told of no error"
        return f"the producer fails for good, with {fatal[0]}"


@case
def share_group_with_an_old_name_stops_a_restore(cluster):
    """M7. After the backup, a consumer group of t is deleted, and a share group of u takes its name. In the control it takes another."""
    cluster.grow(1), cluster.create("t"), cluster.create("u"), put_lines(cluster, "t", range(10))
    do(cluster, "group seek workers t 3"), do(cluster, f"backup --to {(store := cluster.folder / 'backups')}")
    do(cluster, "group delete workers"), do(cluster, f"group seek {'workers' if FAULT else 'others'} u start --share")
    do(cluster, "topic delete t --yes")
    if restore_t(cluster, store).returncode and (again := restore_t(cluster, store)).returncode:
        later = "fail too" if cluster.cli(f"backup --to {store}").returncode else "go on"
        return f"the topic cannot be restored, and backups {later}: {again.stderr.strip().splitlines()[-1]}"
