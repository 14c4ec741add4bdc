"""A partition's name, leader epochs or offsets are used a second time."""

import os
import shutil
import struct
import time
from collections import Counter

from confluent_kafka import KafkaException, Producer
from confluent_kafka.admin import AdminClient, NewPartitions
from shoal_rig.codec import about, batch, compact_string, pack, string
from shoal_rig.disk import put_back
from shoal_rig.shell import sh, until
from support.commands import asking, refused, said, succeeds
from support.machines import take_over
from support.placement import OTHERS, VOTERS, eight_brokers, place, place_with_configs
from support.requests import look_through, produce_at, put, voters
from support.rig import FAULT, ask, case, host, lost
from support.stock_clients import ROUND, clients

COUNT = int(os.environ.get("PARTITIONS", 3000))


@case(ci=True)
def grown_twice_has_one_epoch(cluster, by_command=False):
    """A topic gains a partition after a backup. Four brokers of five are put back, and it gains that one again."""
    everyone = range(1, 6)
    settings = {"bootstrap.servers": f"{host(1)}:9092,{host(2)}:9092", "log_level": 0}

    def grow_and_write(word):
        admin = AdminClient(settings)
        assert until(40, lambda: not admin.create_partitions([NewPartitions("t", 2, [[1, 2, 5]])])["t"].exception())
        time.sleep(2)
        producer, errors = Producer(settings), []
        for _ in range(100):
            producer.produce("t", word, partition=1, on_delivery=lambda error, _: error and errors.append(error))
        assert producer.flush(40) == 0 and not errors, errors

    cluster.grow(5), time.sleep(3), place(cluster, "t", [1, 2, 5])
    cluster.cli("settings set auto.leader.rebalance.enable=false")
    by_command or cluster.go_unattended()
    time.sleep(2), cluster.end(*everyone)
    restored = everyone[:-1] if FAULT else everyone
    [sh(f"cp -a {cluster.data(b)} {cluster.folder}/{b}.snapshot") for b in restored]
    [cluster.start(b) for b in everyone]
    assert cluster.healthy()
    grow_and_write("lost")
    time.sleep(2), cluster.end(*everyone)
    [put_back(cluster.data(b), cluster.folder / f"{b}.snapshot") for b in restored]
    [cluster.start(b) for b in everyone[:-1]]
    by_command and cluster.go_on_without(5)
    time.sleep(12), grow_and_write("new")
    cluster.start(5), look_through(cluster, 1), time.sleep(15), cluster.cli("losses acknowledge")
    if not cluster.healthy(3):  # the runbook: "Stop it, move its `metadata` folder away, and start it again"
        cluster.end(5), shutil.rmtree(cluster.data(5) / "metadata"), cluster.start(5), time.sleep(8)
    cluster.cli("losses acknowledge")
    assert cluster.healthy()
    before = dict(Counter(cluster.read("t")))
    cluster.stop(1), time.sleep(1), cluster.stop(2), time.sleep(2), cluster.start(1), cluster.start(2)
    assert cluster.healthy()
    if (after := dict(Counter(cluster.read("t")))) != before:
        return f"the cluster is Healthy, and {before} has turned into {after}"
    is_kept = any((cluster.data(5) / "logs").glob("*t-1.0-100.committed"))
    return FAULT and not is_kept and "the records of the lost history were not set aside"


@case
def grown_twice_has_one_epoch_by_command(cluster):
    """The same under the defaults, with `shoal gone`."""
    return grown_twice_has_one_epoch(cluster, by_command=True)


@case(ci=True)
def recreated_topic_after_a_rolling_restart(cluster):
    """No fault at all: a rolling restart, and later the topic is made again under running consumers."""
    cluster.grow(3), cluster.create("t", f"--partitions {ROUND}")
    write, seen = clients(cluster)
    assert set(write("base", 60).values()) == {ROUND}
    for b in (1, 2, 3) * FAULT:
        cluster.stop(b), cluster.start(b)
        assert cluster.healthy()
    assert set(write("two", 60).values()) == {ROUND}
    time.sleep(6)
    assert cluster.cli("topic delete t --yes").returncode == 0
    time.sleep(2), cluster.create("t", f"--partitions {ROUND}")
    [write(word, 1) for word in "xyz"], write("w", 40)
    read = {client: len({it for it in lines if it[:2] in ("x ", "y ", "z ", "w ")}) for client, lines in seen.items()}
    return set(read.values()) != {4 * ROUND} and f"records read of {4 * ROUND}: {read}"


def array(items):
    return struct.pack(">i", len(items)) + b"".join(items)


def write_all(cluster, value, count):
    """Offers the batch to every broker, until each partition has acknowledged it."""
    records, left = batch(b"k", value, count), set(range(COUNT))

    def offer():
        for broker in cluster.running:
            entries = array([struct.pack(">ii", it, len(records)) + records for it in left])
            reply = ask(broker, 0, 3, struct.pack(">hhi", -1, -1, 20000) + array([string("t") + entries]), 25)
            reply.take("i"), reply.string()
            left.difference_update(
                [it for it, error, _, _ in [reply.take("ihqq") for _ in range(reply.take("i"))] if not error]
            )
            if not left:
                return True

    assert until(60, offer), f"{len(left)} partitions take no write"


def held_by(broker):
    """What each partition that this broker leads serves."""
    wanted = array([struct.pack(">iqi", it, 0, 10000) for it in range(COUNT)])
    reply, found = (
        ask(broker, 1, 4, struct.pack(">iiiib", -1, 3000, 10**7, 10**7, 0) + array([string("t") + wanted]), 20),
        {},
    )
    reply.take("ii"), reply.string()
    for _ in range(reply.take("i")):
        partition, error, *_, size = reply.take("ihqqii")
        data = reply.take(f"{max(size, 0)}s")
        if not error and data:
            found[partition] = tuple(word.decode() for word in (b"BASE", b"LOST", b"NEW!", b"MORE") if word in data)
    return found


@case
def two_histories_among_many(cluster, by_command=False):
    """`two-histories-one-epoch` with 3000 partitions. The control puts the last broker back too."""
    everyone = range(1, 6)
    cluster.grow(5), time.sleep(3)
    layout = array([struct.pack(">5i", it, 3, 1, 2, 5) for it in range(COUNT)])
    ask(
        1,
        19,
        2,
        array([string("t") + struct.pack(">ih", -1, -1) + layout + array([])]) + struct.pack(">ib", 20000, 0),
        25,
    )
    cluster.cli("settings set auto.leader.rebalance.enable=false")
    by_command or cluster.go_unattended()
    write_all(cluster, b"BASE", 1), time.sleep(2), cluster.end(*everyone)
    restored = everyone[:-1] if FAULT else everyone
    [sh(f"cp -a {cluster.data(broker)} {cluster.folder}/{broker}.snapshot") for broker in restored]
    [cluster.start(broker) for broker in everyone]
    assert cluster.healthy()
    write_all(cluster, b"LOST", 5), time.sleep(2), cluster.end(*everyone)
    [put_back(cluster.data(broker), cluster.folder / f"{broker}.snapshot") for broker in restored]
    [cluster.start(broker) for broker in everyone[:-1]]
    by_command and cluster.go_on_without(5)
    write_all(cluster, b"NEW!", 5), write_all(cluster, b"MORE", 1)
    cluster.start(5), look_through(cluster, 1), time.sleep(15), cluster.cli("losses acknowledge")
    if not cluster.healthy(3):  # the runbook: "Stop it, move its `metadata` folder away, and start it again"
        cluster.end(5), shutil.rmtree(cluster.data(5) / "metadata"), cluster.start(5), time.sleep(8)
    assert until(90, lambda: cluster.cli("losses acknowledge") and cluster.healthy(2)), cluster.cli(
        "status"
    ).stdout.replace("\n", " ")
    files = len([*cluster.data(5).glob("logs/set-aside.*")])
    cluster.stop(1), time.sleep(1), cluster.stop(2), time.sleep(2), cluster.start(1), cluster.start(2)
    assert until(40, lambda: cluster.cli("losses acknowledge") and cluster.healthy(2))
    served = held_by(5)
    assert len(served) > COUNT * 0.9, f"broker 5 leads only {len(served)}"
    wrong = {partition: words for partition, words in served.items() if words != ("BASE", "NEW!", "MORE")}
    return (
        wrong
        and f"Healthy, {files} logs were set aside, and {len(wrong)} of {len(served)} partitions have lost acknowledged records: {[*wrong.items()][:6]}"
    )


@case
def two_histories_among_many_by_command(cluster):
    """The same under the defaults, with `shoal gone`."""
    return two_histories_among_many(cluster, by_command=True)


def hand_over(cluster, replicas):
    """Makes the first of the replicas of t its leader."""
    listed = pack(f"b{len(replicas)}i", len(replicas) + 1, *replicas)
    ask(replicas[0], 45, 0, pack("bib", 0, 5000, 2) + compact_string("t") + pack("bi", 2, 0) + listed + bytes(3))
    deadline = time.monotonic() + 20
    while cluster.leader("t") != replicas[0]:
        assert time.monotonic() < deadline, "the leader does not move"
        ask(replicas[0], 43, 0, about("t", pack("i", 5000)))


@case
def very_old_log_raises_a_false_alarm(cluster):
    """A follower is away while 1,100 leaders each take a record, all are deleted, and a voter takes over, which loses
    nothing. In the control there are 100 leaders."""
    cluster.grow(5), cluster.grow(6), place(cluster, "t", [4, 5, 6]), look_through(cluster, 4)
    assert put(cluster, "t", batch(b"k", b"v", 100)) and until(20, lambda: voters(cluster, 1) == {1, 2, 3, 4, 5})
    time.sleep(3), cluster.stop(6)
    for turn in range(reigns := 1100 if FAULT else 100):
        hand_over(cluster, [4, 5, 6] if turn % 2 else [5, 4, 6])
        assert put(cluster, "t", batch(b"k", b"v"))
    cluster.delete_records("t", 100 + reigns), time.sleep(3), cluster.end(1, 2, 3), take_over(cluster, 4)
    for broker in 1, 2, 3:
        cluster.wipe(broker), cluster.start(broker)
    assert until(40, lambda: cluster.cli("topic create later").returncode == 0), "the take-over has failed"
    for replicas in [5, 4, 6], [4, 5, 6]:
        time.sleep(10), hand_over(cluster, replicas)
        assert put(cluster, "t", batch(b"k", b"v"))
    # A restart may bring the old reigns back from the WAL, and only a deletion forgets them.
    cluster.delete_records("t", 101 + reigns), time.sleep(3), cluster.cli("losses acknowledge")
    assert until(10, lambda: "loss alarm" not in cluster.cli("status").stdout), "the take-over's own alarm stays"
    cluster.start(6)
    if until(20, lambda: "loss alarm" in cluster.cli("status").stdout):
        return f"nothing is lost, and there is an alarm: {said(cluster.cli('losses'))}"
    assert cluster.healthy()


@case(ci=True)
def recreated_topic(cluster):
    """A partition's three brokers are cut off together. The topic is deleted and made again, and a producer goes on."""
    eight_brokers(cluster)
    place_with_configs(cluster, "t", OTHERS)
    assert cluster.write("t", batch(b"k", b"old"))
    FAULT and cluster.cut(OTHERS)
    time.sleep(6)
    with asking(cluster, VOTERS):
        if refused(cluster, "topic delete t --yes", "topic create t --partitions 1"):
            return
    time.sleep(10)
    acknowledged = produce_at(6, "t", batch(b"k", b"new", 100)) is not None
    cluster.mend()
    assert cluster.healthy() and (acknowledged or until(15, lambda: cluster.write("t", batch(b"k", b"new", 100))))
    return lost(cluster, "t", 100)


@case
def recreated_for_producer(cluster):
    """A topic is deleted and made again under an idempotent producer that goes on running."""
    cluster.grow(3)
    cluster.create("t")
    producer = Producer({"bootstrap.servers": host(1), "enable.idempotence": True, "log_level": 0})
    producer.produce("t", b"old"), producer.flush(20)
    assert cluster.read("t") == ["old"]
    if FAULT:
        assert succeeds(cluster, "topic delete t --yes")
        cluster.create("t")
    began = time.monotonic()
    try:
        producer.produce("t", b"new"), producer.flush(40), producer.produce("t", b"newer"), producer.flush(20)
    except KafkaException as failure:
        return f"the producer dies of {failure.args[0].name()} after {time.monotonic() - began:.0f} s"
    return cluster.read("t")[-2:] != ["new", "newer"] and "its next writes are not stored"


@case
def false_truncation(cluster):
    """Epoch 0 has 100 records. Compaction removes the last 99, a replica is rebuilt, and it leads."""
    cluster.grow(3)
    place_with_configs(cluster, "t", [3, 2, 1], f"cleanup.policy={'compact' if FAULT else 'delete'} segment.ms=1000")
    assert cluster.write("t", batch(b"first", b"v")) and cluster.write("t", batch(b"k", b"v", 99))
    cluster.stop(3)
    for _ in range(8):
        assert until(15, lambda: cluster.write("t", batch(b"k", b"v")))
        time.sleep(1)
    cluster.wipe(3), cluster.start(3)
    assert cluster.healthy() and until(30, lambda: cluster.leader("t") == 3), "it did not get its leadership back"
    reply = ask(3, 23, 2, about("t", struct.pack(">ii", -1, 0)))
    reply.take("ii"), reply.string()
    _, error, _, _, end = reply.take("ihiiq")
    assert error == 0
    return end < 100 and f"OffsetForLeaderEpoch says that epoch 0 ended at {end}, though it could be read up to 100"


@case
def two_histories_one_epoch(cluster, by_command=False):
    """All brokers but the last are put back to a cold snapshot, and the last returns late. The control puts that back too."""
    last = int(os.environ.get("BROKERS", 5))
    everyone = range(1, last + 1)
    cluster.grow(last), time.sleep(3), place(cluster, "t", [1, 2, last])
    cluster.cli("settings set auto.leader.rebalance.enable=false")
    by_command or cluster.go_unattended()
    assert put(cluster, "t", batch(b"k", b"base", 10))
    time.sleep(2), cluster.end(*everyone)
    restored = everyone[:-1] if FAULT else everyone
    [sh(f"cp -a {cluster.data(broker)} {cluster.folder}/{broker}.snapshot") for broker in restored]
    [cluster.start(broker) for broker in everyone]
    assert cluster.healthy() and put(cluster, "t", batch(b"k", b"lost", 100))
    time.sleep(2), cluster.end(*everyone)
    [put_back(cluster.data(broker), cluster.folder / f"{broker}.snapshot") for broker in restored]
    [cluster.start(broker) for broker in everyone[:-1]]
    by_command and cluster.go_on_without(last)
    assert put(cluster, "t", batch(b"k", b"new", 100), 40) and put(cluster, "t", batch(b"k", b"more", 10))
    cluster.start(last), look_through(cluster, 1), time.sleep(15)
    cluster.cli("losses acknowledge")
    if not cluster.healthy(3):  # the runbook: "Stop it, move its `metadata` folder away, and start it again"
        cluster.end(last), shutil.rmtree(cluster.data(last) / "metadata"), cluster.start(last), time.sleep(8)
    cluster.cli("losses acknowledge")
    seen = {}
    for broker in (1, 2, 1, 2, None):
        assert cluster.healthy()
        seen[cluster.leader("t")] = dict(Counter(cluster.read("t")))
        if broker == 1:
            cluster.stop(1), time.sleep(1), cluster.stop(2), time.sleep(2), cluster.start(1), cluster.start(2)
    return len(set(map(str, seen.values()))) > 1 and f"the cluster is Healthy, and its leaders serve {seen}"


@case
def two_histories_one_epoch_by_command(cluster):
    """The same under the defaults, with `shoal gone`."""
    return two_histories_one_epoch(cluster, by_command=True)
