"""docs/guides/coming-from-kafka.md, followed by a user: a move from a real Kafka, and a standby."""

import shutil
import subprocess
import threading
import time

from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, ConfigResource, NewPartitions, NewTopic
from shoal_rig.codec import about, batch, blob, pack
from shoal_rig.shell import until
from support.standbys import take_over
from support.commands import addresses, do
from support.groups import commit, committed
from support.kafka import KAFKA, start_kafka
from support.machines import crash_one
from support.rig import FAULT, ask, case, host
from support.standbys import mirror, second_cluster, standby
from support.stock_clients import everything, servers, unless_equal
from support.transactions import begin, committed_values, producer, transacting, unless_read

POLICY_VIOLATION = 44


@case
def mirror_copies_transactions_through_kills(cluster):
    """Two mirrors run at once and are killed, and so are brokers on both sides."""
    (
        cluster.grow(3),
        cluster.create("t"),
        cluster.create("u", "--partitions 1 --set cleanup.policy=compact --set segment.bytes=4000"),
    )
    second = second_cluster(cluster)
    source = ",".join(f"{host(broker)}:9092" for broker in (1, 2, 3))
    line = [
        cluster.shoal,
        "mirror",
        "--from",
        source,
        "--bootstrap",
        ",".join(f"{host(broker)}:9092" for broker in (7, 8, 9)),
    ]
    start = lambda: subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)  # noqa: E731
    mirrors = [start(), start()]
    with transacting(cluster, ["t", "u"]):
        for turn in range(12):
            time.sleep(2)
            if FAULT:
                mirrors[turn % 2].kill(), crash_one((cluster, second)[turn % 2])
                mirrors[turn % 2] = start()
    assert cluster.healthy() and second.healthy()
    time.sleep(3)
    if (promoted := second.cli(f"mirror promote --from {source}")).returncode:
        return f"it is not promoted: {promoted.stderr}"
    writer = producer(second, "a")
    begin(writer, "new", "t", "u"), writer.commit_transaction(20)
    due = [*committed_values(cluster, "t"), "new"]
    return unless_read(second, "t", due) or unless_read(second, "u", [*committed_values(cluster, "u"), "new"])


def read_as_group(settings, topic, most):
    """The places of the records that a new member gets. It commits them, and leaves."""
    member = Consumer({**settings, "group.id": "g", "auto.offset.reset": "earliest"})
    member.subscribe([topic])
    places = []
    while len(places) < most and (it := member.poll(5 if places else 40)) is not None:
        places.append((it.partition(), it.offset()))
    member.close()
    return places


def write_all_kinds(rounds):
    codecs = [
        Producer({**KAFKA, "compression.type": it, "enable.idempotence": True})
        for it in ("none", "gzip", "snappy", "lz4", "zstd")
    ]
    (biller := Producer({**KAFKA, "transactional.id": "a"})).init_transactions(60)
    for turn in range(rounds):
        writer = codecs[turn % 5]
        for n in range(30):
            writer.produce(
                "plain",
                f"{turn}.{n}" * n or None,
                headers={"n": str(n), "none": None},
                partition=n % 3,
                timestamp=int(time.time() - n) * 1000,
            )
            writer.produce("keyed", f"{turn}.{n}" if n % 7 else None, str(turn * n % 50))
        writer.produce("stamped", "x")
        assert writer.flush(60) == 0
        begin(biller, str(turn), "billed")
        (biller.commit_transaction if turn % 3 else biller.abort_transaction)(60)
        time.sleep(0.2)


@case
def move_from_kafka_keeps_every_offset(cluster):
    """M1, M2. Every kind of record is written to Kafka, while the mirror and Shoal's brokers are killed. A group then moves."""
    cluster.grow(3)
    admin, source = start_kafka(cluster), KAFKA["bootstrap.servers"]
    configs = {
        "plain": {},
        "keyed": {"cleanup.policy": "compact", "segment.ms": "500", "min.cleanable.dirty.ratio": "0.01"},
        "stamped": {"message.timestamp.type": "LogAppendTime"},
        "billed": {},
        "large": {"max.message.bytes": "6000000"},
        "emptied": {},
    }
    made = admin.create_topics(
        [NewTopic(name, 3 if name == "plain" else 1, 1, config=it) for name, it in configs.items()]
    )
    [topic.result() for topic in made.values()]
    writer = Producer({**KAFKA, "message.max.bytes": 6000000})
    writer.produce("large", b"x" * 5_000_000), writer.produce("emptied", "x"), writer.flush(60), write_all_kinds(10)
    [
        it.result()
        for it in admin.delete_records([TopicPartition("plain", 0, 3), TopicPartition("emptied", 0, 1)]).values()
    ]
    (load := threading.Thread(target=write_all_kinds, args=[40])).start()
    running = mirror(source, cluster, "--copies 3")
    while load.is_alive():
        time.sleep(2)
        if FAULT:
            running.kill(), crash_one(cluster)
            running = mirror(source, cluster, "--copies 3")
    admin.create_partitions([NewPartitions("plain", 4)])["plain"].result()
    assert until(20, lambda: len(writer.list_topics("plain", 20).topics["plain"].partitions) == 4)
    writer.produce("plain", "in a new partition", partition=3), writer.flush(60)
    places = read_as_group(KAFKA, "plain", 555)
    assert cluster.healthy()
    if (promoted := cluster.cli(f"mirror promote --from {source}")).returncode:
        return f"it is not promoted: {promoted.stderr}"
    for topic in configs:
        for isolation in "read_committed", "read_uncommitted":
            due, found = everything(KAFKA, topic, isolation), everything(servers(cluster), topic, isolation)
            if topic == "keyed":  # Each side compacts in its own time.
                due, found = ({it[1]: (place, it) for place, it in side.items()} for side in (due, found))
            if wrong := unless_equal(topic, due, found):
                return wrong
    new = Producer({**servers(cluster), "enable.idempotence": True})
    new.produce("plain", "new", partition=0), new.produce("emptied", "new"), new.flush(30)
    places += read_as_group(servers(cluster), "plain", 10**6)
    if sorted(places) != (due := sorted([*everything(KAFKA, "plain"), (0, 500)])):
        return f"the group got {len(places)} records for {len(due)}, and differs in {sorted({*places} ^ {*due})[:5]}"
    if (offsets := list(everything(servers(cluster), "emptied"))) != [(0, 1)]:
        return f"a topic that was empty at offset 1 goes on with {offsets}"
    (answer,) = (here := AdminClient(servers(cluster))).describe_configs([ConfigResource("topic", "plain")]).values()
    if (retention := answer.result()["retention.ms"].value) != str(720 * 3_600_000):
        return f"the inherited retention has become {retention} ms"
    copies = len(here.list_topics("plain", 20).topics["plain"].partitions[3].replicas)
    return (
        copies != 3
        and f"the new partition has {copies} copies"
        or running.wait(30)
        and "the mirror ends with a failure"
    )


@case
def copy_waits_for_its_promotion(cluster):
    """M3. A producer tries the copy. Promotion is tried under a writer, an open transaction, and a group with records left."""
    second, _ = standby(cluster)
    promote = lambda: second.cli(f"mirror promote --from {addresses(cluster)}")  # noqa: E731
    request = pack("hhi", -1, -1, 5000) + about("t", blob(batch(b"k", b"early")))
    if (error := ask(second.leader("t"), 0, 3, request).partition("h")) != POLICY_VIOLATION:
        return f"a producer at the copy gets error {error}"
    over = threading.Event()
    (
        writing := threading.Thread(
            target=lambda: until(99, lambda: cluster.write("t", batch(b"k", b"v")) and over.is_set())
        )
    ).start()
    early = promote().returncode == 0 and "under a writer"
    over.set(), writing.join(), begin(writer := producer(cluster, "a"), "open", "t")
    early = early or promote().returncode == 0 and "under an open transaction"
    writer.commit_transaction(20)
    (member := Consumer({**servers(cluster), "group.id": "g", "auto.offset.reset": "earliest"})).subscribe(["t"])
    member.commit(member.poll(30), asynchronous=False)
    early = early or promote().returncode == 0 and "under a group with records left"
    member.close()
    if early or (promoted := promote()).returncode:
        return f"it is promoted {early}" if early else f"it is not promoted: {promoted.stderr}"
    wrong = unless_equal("t", everything(servers(cluster), "t"), everything(servers(second), "t"))
    return wrong or not second.write("t", batch(b"k", b"v")) and "it takes no write after its promotion"


@case
def mirror_never_cuts_its_copy(cluster):
    """M3. Every disk of the source is put back, and it takes other records at the offsets that it has lost, and beyond them."""
    second, running = standby(cluster)
    restart = lambda: ([cluster.start(broker) for broker in (1, 2, 3)], cluster.healthy(5))  # noqa: E731
    cluster.end(1, 2, 3)
    for broker in 1, 2, 3:
        shutil.copytree(cluster.data(broker), cluster.folder / f"{broker}.copy")
    restart()
    assert until(20, lambda: cluster.write("t", batch(b"k", b"lost", 10))) and until(
        30, lambda: "lost" in second.read("t")
    )
    copied = second.read("t")
    if FAULT:
        running.kill(), cluster.end(1, 2, 3)
        for broker in 1, 2, 3:
            cluster.wipe(broker), shutil.copytree(cluster.folder / f"{broker}.copy", cluster.data(broker))
        restart(), cluster.tell_seeds("adopt")
        assert until(40, lambda: cluster.write("t", batch(b"k", b"other", 10))) and cluster.write(
            "t", batch(b"k", b"more")
        )
        mirror(addresses(cluster), second)
        if not until(30, lambda: "other records" in (second.folder / "mirror.log").read_text()):
            return f"the mirror does not warn, and the copy ends with {second.read('t')[-1]}"
        if not all(second.cli(f"mirror {it} --from {addresses(cluster)}").returncode for it in ("verify", "promote")):
            return "the copy passes for an equal one"
    return unless_read(second, "t", copied)


@case
def standby_is_promoted_by_force(cluster):
    """M6. The first site is lost with a transaction open, and with a group that is further on than the copy."""
    second, running = standby(cluster)
    begin(producer(cluster, "a", **{"transaction.timeout.ms": 600_000}), "open", "t"), commit(servers(cluster), 99)
    assert until(30, lambda: len(everything(servers(second), "t", "read_uncommitted")) == 11)
    time.sleep(8)
    source = addresses(cluster)
    cluster.end(1, 2, 3)
    if second.cli(f"mirror status --json --from {source}").returncode != 1:
        return "the status does not exit with 1"
    take_over(second)
    assert second.write("t", batch(b"k", b"new"))
    if (offset := committed(servers(second))[0]) > 11:
        return f"the group is at {offset}, and would miss records"
    return unless_read(second, "t", ["old"] * 10 + ["new"])


@case
def first_site_is_returned_to(cluster):
    """M2, M6. The standby takes over, and a group goes on there. The topic is then deleted at the first site, and mirrored back."""
    second, _ = standby(cluster)
    commit(servers(cluster), 4), do(second, f"mirror promote --from {addresses(cluster)}")
    begin(writer := producer(second, "a"), "aborted", "t"), writer.abort_transaction(20)
    begin(writer, "there", "t"), writer.commit_transaction(20), commit(servers(second), 9)
    do(cluster, "topic delete t --yes"), mirror(addresses(second), cluster)
    assert until(30, lambda: "there" in cluster.read("t")), "nothing is copied back"
    do(cluster, f"mirror promote --from {addresses(second)}")
    begin(writer := producer(cluster, "a"), "back", "t"), writer.commit_transaction(20)
    offset = committed(servers(cluster))[0]
    return offset != 9 and f"the group is at {offset}" or unless_read(cluster, "t", ["old"] * 10 + ["there", "back"])
