"""What is lost or told wrongly after a restore, a promotion, an override or damage."""

import signal
import struct
import time
from contextlib import suppress

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import NewTopic
from copies import second_cluster
from copying import EAGER, last_values, member, put, take
from disks import push_out_of_memory
from doors import do
from exactly_once import coordinator
from guards import commit as commit_over
from mirrors import KAFKA, addresses, commit, committed, everything, mirror, start_kafka
from operators_tools import output_lags, unless_backups_outlast_a_recovery
from quorums import place
from rig import FAULT, ask, case, connect
from rolling import LAST_RELEASE
from shoal_rig.codec import about, batch, batch_of, crc32c, pack
from shoal_rig.shell import until
from transactions import begin, committed_values, producer, servers, unless_read

SEAL, SEALED = 4, 21  # A segment has a seal before each batch, which covers its first bytes.


def segments_with(cluster, broker, text):
    return [file for file in cluster.data(broker).glob("logs/*.log") if text in file.read_bytes()]


def sealed(records, file_number, position):
    reversed_number = int(f"{file_number % 2**32:032b}"[::-1], 2)
    return struct.pack("<I", crc32c(records[:SEALED]) ^ position ^ reversed_number) + records


@case
def source_that_cannot_be_closed_keeps_late_writes(cluster):
    """M3. A forgotten producer writes to Kafka after the promotion. In the control it writes before."""
    admin, source = start_kafka(cluster), KAFKA["bootstrap.servers"]
    admin.create_topics([NewTopic("t", 1, 1)])["t"].result()
    writer, errors = Producer(KAFKA), []

    def write():
        writer.produce("t", "v", on_delivery=lambda error, _: errors.append(error)), writer.flush(30)

    cluster.grow(1), write(), FAULT or write()
    mirror(source, cluster)
    assert until(60, lambda: len(cluster.read("t")) == len(errors)), "nothing is copied"
    do(cluster, f"mirror promote --from {source}")
    FAULT and write()
    if not until(5, lambda: len(cluster.read("t")) == errors.count(None)):
        return f"the promoted topic has {len(cluster.read('t'))} of {errors.count(None)} acknowledged records"


@case
def lost_topic_passes_for_a_deleted_one(cluster):
    """As `backup-overlooks-a-lost-topic`, with its control, but an earlier topic of that name has been deleted."""
    cluster.grow(3), cluster.create("t"), do(cluster, "topic delete t --yes")
    FAULT or cluster.create("t", "--partitions 2")
    time.sleep(2)
    return unless_backups_outlast_a_recovery(cluster, lambda _: cluster.create("t", "--partitions 2"))


@case
def old_place_passes_once_the_log_has_regrown(cluster):
    """M7. A consumer has read past a backup's end. After the restore it commits that place, without a leader epoch, once new
    records have passed it. In the control it commits before they are written."""
    cluster.grow(1), cluster.create("t"), put(cluster, "t", range(100)), commit(servers(cluster), 100)
    do(cluster, f"backup --to {cluster.folder}/backups"), put(cluster, "t", range(100, 150))
    assert len(take(reader := member(servers(cluster), **{"enable.auto.commit": False}), 50)) == 50
    do(cluster, "topic delete t --yes"), take(reader, 1, 10)
    do(cluster, f"restore --from {cluster.folder}/backups --topics t"), take(reader, 1, 3)
    FAULT and put(cluster, "t", range(1000, 1100))
    with suppress(KafkaException):
        reader.commit(offsets=[TopicPartition("t", 0, 150)], asynchronous=False)
    reader.close()
    FAULT or put(cluster, "t", range(1000, 1100))
    missed = set(range(100, 200)) - set(take(member(servers(cluster)), 100))
    return missed and f"the group misses {len(missed)} of 100 new records"


@case
def old_place_passes_in_a_transaction(cluster):
    """M7. A worker has read past a backup's end, and commits that place in a transaction after the restore. The control's is plain."""
    cluster.grow(1), cluster.create("t"), cluster.create("out"), put(cluster, "t", range(100))
    commit(servers(cluster), 100), do(cluster, f"backup --to {cluster.folder}/backups")
    put(cluster, "t", range(100, 150)), do(cluster, "topic delete t --yes")
    do(cluster, f"restore --from {cluster.folder}/backups --topics t")
    worker, group = producer(cluster, "a"), Consumer({**servers(cluster), "group.id": "g"}).consumer_group_metadata()

    def work(place):
        begin(worker, "invoice", "out"), worker.send_offsets_to_transaction([TopicPartition("t", 0, place)], group, 20)
        worker.commit_transaction(20)

    work(150) if FAULT else commit(servers(cluster), 150)
    if (found := committed(servers(cluster))[0]) != 100:
        return f"the log ends at 100, and the group is at {found}"
    put(cluster, "t", range(1000, 1020)), work(120)
    return (found := committed(servers(cluster))[0]) != 120 and f"a commit of 120 new and old records became {found}"


@case
def moved_group_is_forgotten_in_a_failover(cluster):
    """M6. As `moved-group-outruns-its-output`, but the standby's coordinator restarts before the group's first commit there."""
    running, second = output_lags(cluster)
    put(cluster, "t", [100])
    assert take(moved := member(servers(second), **{"enable.auto.commit": False}), 1) == [100]
    if FAULT:
        second.stop(home := coordinator(second, "g", 0)), second.start(home), second.healthy(10)

    def commits():
        moved.poll(0.5)
        with suppress(KafkaException):
            return moved.commit(offsets=[TopicPartition("t", 0, 101)], asynchronous=False)

    assert until(40, commits), "the group cannot commit"
    moved.close(), running.kill(), cluster.end(1, 2, 3, 4)
    do(second, "mirror promote --force --yes")
    if (found := committed(servers(second))[0]) != 0:
        return f"the standby has {len(second.read('out'))} of 100 invoices, and the group goes on at {found}"


@case
def overtaken_mirror_must_be_made_again(cluster):
    """M9. The mirror is paused while a tombstone comes and goes. The standby's version is 10, and in the control 11."""
    cluster.grow(1), cluster.create("t", f"--partitions 1 {EAGER}"), put(cluster, "t", ["order"])
    new, cluster.shoal = cluster.shoal, LAST_RELEASE
    second = second_cluster(cluster)
    cluster.shoal = second.shoal = new
    for broker in 7, 8, 9:
        second.stop(broker), second.start(broker)
        assert second.healthy()
    FAULT or do(second, "raise-version 11")
    running = mirror(addresses(cluster), second)
    assert until(30, lambda: second.read("t")), "nothing is copied"
    running.send_signal(signal.SIGSTOP), time.sleep(2)
    assert cluster.write("t", batch(b"order", None))

    def is_purged():
        put(cluster, "t", ["filler"]), time.sleep(1)
        return all(record[1] != b"order" for record in everything(servers(cluster), "t").values())

    assert until(60, is_purged)
    running.send_signal(signal.SIGCONT)
    assert until(30, lambda: "filler" in second.read("t")), "the mirror does not go on"
    time.sleep(3), cluster.end(1)
    is_silent = second.cli("mirror promote --force --yes").returncode == 0
    return is_silent and b"order" in last_values(second, "t") and "the deleted key stays, and the promotion ends with 0"


@case
def given_up_transaction_state(cluster):
    """X5. A broker is away while a transaction commits. It has one of the two partitions, and a copy of the coordinator's log,
    which is forced to lead because the other two disks are lost. In the control they return."""
    cluster.grow(5)
    writer = producer(cluster, "a", **{"transaction.timeout.ms": 20000})
    states = writer.list_topics("__transaction_state", 20).topics["__transaction_state"].partitions
    *knowing, away = replicas = states[ord("a") % len(states)].replicas
    assert coordinator(cluster, "a", 1) in knowing
    place(cluster, "t", sorted(set(cluster.running) - set(replicas))), place(cluster, "lone", [away])
    begin(writer, "x", "t", "lone"), cluster.stop(away), writer.commit_transaction(30)
    assert not unless_read(cluster, "t", ["x"])
    cluster.end(*knowing, how=signal.SIGTERM)
    for broker in [away] if FAULT else replicas:
        cluster.start(broker)
    if FAULT:
        assert until(60, lambda: cluster.leader("lone") == away), "it does not return"
        time.sleep(5), do(cluster, "force-leader __transaction_state --yes")
        for broker in knowing:
            cluster.wipe(broker), cluster.start(broker)
    assert until(60, lambda: cluster.write("lone", batch(b"k", b"later")))
    assert until(60, lambda: "later" in committed_values(cluster, "lone")), "the transaction does not end"
    found = [committed_values(cluster, topic).count("x") for topic in ("t", "lone")]
    return found != [1, 1] and f"{sum(found)} of the 2 records of a committed transaction can be read"


@case
def unreadable_coordinator_is_not_told(cluster):
    """P75. A stored commit gets a key that makes no sense, with sound checksums. The control rewrites it as it was."""
    cluster.grow(1), cluster.create("t"), coordinator(cluster, "marked", 0)
    with connect(1) as link:  # So many that the first is in a segment.
        assert not any(commit_over(link, "marked", [0], "n" * 4000) for _ in range(2000))
    time.sleep(17), cluster.stop(1)  # after a checkpoint
    (file,) = segments_with(cluster, 1, b"marked")
    stored, position = bytearray(file.read_bytes()), 0
    name = stored.index(b"marked")
    while (end := position + SEAL + 12 + struct.unpack_from(">i", stored, position + SEAL + 8)[0]) < name:
        position = end
    if FAULT:
        stored[name - 2 : name + 6] = b"\x7f" + b"\xff" * 7
    records = stored[position + SEAL : end]
    records[SEALED - 4 : SEALED] = pack("I", crc32c(records[SEALED:]))
    stored[position:end] = sealed(records, int(file.stem.rsplit("-", 1)[1]), position)
    file.write_bytes(stored), cluster.start(1)
    if until(10, lambda: "cannot read" in (cluster.folder / "1.log").read_text()):
        time.sleep(10)
        return cluster.healthy(5) and "the coordinator cannot read its log, and the status is Healthy"
    assert commit_over(connect(1), "marked", [0]) == 0


@case
def seal_can_be_forged(cluster):
    """P11. A topic's first record holds batches that are sealed for the first 16 files. The header around them is damaged.
    In the control their seals are wrong."""
    cluster.grow(1)
    return forge_seals(cluster, 0)


@case
def seal_of_a_known_file_can_be_forged(cluster):
    """P11. The same, by a writer who knows the number of the broker's latest segment."""
    cluster.grow(1), cluster.create("earlier", "--partitions 1"), push_out_of_memory(cluster, "earlier")
    files = cluster.data(1).glob("logs/*.log")
    return forge_seals(cluster, max(int(file.stem.rsplit("-", 1)[1]) for file in files))


def forge_seals(cluster, least_number):
    cluster.create("t", "--partitions 1 --set unclean.record.skip.enable=true")
    inner = bytearray(batch(b"k", b"forged"))
    inner[:8], inner[12:16] = pack("q", 1), pack("i", 0)  # the offset and the leader epoch
    size = SEAL + len(inner)
    first = SEAL + batch(b"k", b"?" * 16 * size).index(b"?" * size) + (not FAULT)
    value = b"".join(sealed(inner, least_number + number, first + number * size) for number in range(16))
    assert cluster.write("t", batch_of([(b"k", value), (b"k", b"true")])) and cluster.write("t", batch(b"k", b"later"))
    push_out_of_memory(cluster, "t"), time.sleep(17), cluster.stop(1)  # after a checkpoint
    (file,) = segments_with(cluster, 1, b"forged")
    with open(file, "r+b") as opened:
        opened.seek(SEAL), opened.write(b"=")
    cluster.start(1)

    def fetch(offset):
        return ask(1, 1, 4, pack("iiiib", -1, 500, 1, 1000, 0) + about("t", pack("qi", offset, 1000))).data

    assert until(40, lambda: b"vvvv" in fetch(3)), "the damage is not passed"
    return until(20, lambda: fetch(1).count(inner) == 1) and "a batch that was hidden in a record is served"
