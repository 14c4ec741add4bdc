"""A mirror and backups of a cluster that is in use, and fails."""

import itertools
import os
import random
import re
import subprocess
import threading
import time
from contextlib import contextmanager
from pathlib import Path

from confluent_kafka import Consumer, KafkaException, TopicPartition
from disks import push_out_of_memory, read_until
from doors import do
from promises import status
from rig import FAULT, Cluster, case, host
from shoal_rig.broker import join_list
from shoal_rig.shell import until
from tiers import await_cold, fill, with_store
from transactions import begin, committed_values, producer, servers, unless_read


def second_cluster(cluster):
    (cluster.folder / "second").mkdir()
    second = Cluster(cluster.shoal, cluster.folder / "second")
    second.environment = {
        name: value for name, value in cluster.environment.items() if name != "SHOAL_OBJECT_STORE"
    } | os.environ
    second.size, second.seeds = 3, lambda: join_list(map(host, (7, 8, 9)))
    for broker in 7, 8, 9:
        second.harm(broker), second.start(broker)
    assert second.found().returncode == 0 and second.healthy()
    return second


@contextmanager
def transacting(cluster, topics):
    """Three producers commit and abort. Gives the values whose commits were acknowledged."""
    over, committed = threading.Event(), []

    def work(name):
        writer = producer(cluster, name)
        for number in itertools.takewhile(lambda _: not over.wait(0.02), itertools.count()):
            try:
                begin(writer, value := f"{name}.{number}.{'commit' if number % 3 else 'abort'}", *topics)
                (writer.commit_transaction if number % 3 else writer.abort_transaction)(30)
                committed.extend([value] * bool(number % 3))
            except KafkaException:
                writer = producer(cluster, name)

    threads = [threading.Thread(target=work, args=[name]) for name in "abc"]
    for thread in threads:
        thread.start()
    try:
        yield committed
    finally:
        over.set()
        for thread in threads:
            thread.join()


def crash_one(cluster):
    victim = random.choice(list(cluster.running))
    cluster.end(victim), time.sleep(random.uniform(0, 2)), cluster.start(victim)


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


@case
def backups_keep_committed_transactions(cluster):
    """Each backup adds to the last, while brokers crash, and the older ones are deleted."""
    (
        cluster.grow(3),
        cluster.create("t"),
        cluster.create("u", "--partitions 1 --set cleanup.policy=compact --set segment.bytes=4000"),
    )
    backup = f"backup --to {cluster.folder}/backups --keep 1"
    with transacting(cluster, ["t", "u"]) as committed:
        for _ in range(5):
            time.sleep(2)
            crash = threading.Thread(target=lambda: FAULT and crash_one(cluster))
            crash.start(), cluster.cli(backup), crash.join()
        before = set(committed)
        do(cluster, backup)
    second = second_cluster(cluster)
    do(second, f"restore --from {cluster.folder}/backups")
    writer = producer(second, "a")
    begin(writer, "new.commit", "t", "u"), writer.commit_transaction(20)
    time.sleep(12)
    for topic in "tu":
        read = committed_values(second, topic)
        if wrong := [
            *(before | {"new.commit"}) - set(read),
            *(value for value in read if not value.endswith("commit")),
        ]:
            return f"in {topic} {len(wrong)} records are missing or were aborted: {wrong[:5]}"


@case
def backup_follows_a_topic_that_is_made_again(cluster):
    """And one that is tiered, into a cluster without a store."""
    with_store(cluster, 3), cluster.create("again")
    backup = f"backup --to {cluster.folder}/backups --keep 1"
    values = fill(cluster, 0, 100)
    cluster.cli("produce again", "old\n" * 5), await_cold(cluster, 90), do(cluster, backup)
    do(cluster, "topic delete again --yes"), cluster.create("again"), cluster.cli("produce again", "new\n" * 9)
    values += fill(cluster, 100, 50)
    await_cold(cluster, 140), cluster.delete_records("t", 33), do(cluster, backup)
    second = second_cluster(cluster)
    do(second, f"restore --from {cluster.folder}/backups")
    return unless_read(second, "again", ["new"] * 9) or unless_read(second, "t", values[33:])


@case
def copy_lacks_a_marker_that_was_given_up(cluster):
    """Two transactions lose their abort markers. One producer then commits another, and one never writes again."""
    cluster.grow(1), cluster.create("t", "--partitions 1 --set unclean.record.skip.enable=true")
    writers = [producer(cluster, name) for name in "ab"]
    [begin(writer, "aborted", "t") for writer in writers], [writer.abort_transaction(20) for writer in writers]
    time.sleep(1), begin(writers[0], "kept", "t"), writers[0].commit_transaction(20)
    push_out_of_memory(cluster, "t"), time.sleep(17), cluster.stop(1)  # after a checkpoint
    for file in filter(Path.is_file, cluster.data(1).glob("logs/*")) if FAULT else []:
        with open(file, "r+b") as opened:
            for abort in re.finditer(b"\x08\0\0\0\0\x1c\0\0", opened.read()):
                opened.seek(abort.end()), opened.write(b"=")
    cluster.start(1), cluster.healthy(10)
    assert read_until(cluster, "t", 5, 60) >= 5 and status(cluster)["losses"]["open"] or not FAULT, (
        "the markers were not given up"
    )
    second, log = second_cluster(cluster), cluster.folder / "mirror.log"
    line = [cluster.shoal, "mirror", "--from", f"{host(1)}:9092", "--bootstrap", f"{host(7)}:9092"]
    subprocess.Popen(line, stdout=log.open("w"), stderr=subprocess.STDOUT)
    advice = FAULT and until(30, lambda: re.search(r"records before offset (\d+)", log.read_text()))
    if FAULT and not advice:
        return f"the mirror does not stop: {log.read_text()[-300:]}"
    reader, seen = Consumer({**servers(second), "group.id": "reader", "auto.offset.reset": "earliest"}), []
    reader.assign([TopicPartition("t", 0)]), reader.poll(1) if FAULT else None
    FAULT and cluster.delete_records("t", int(advice[1]))
    while b"kept" not in seen and (message := reader.poll(20)) is not None:
        seen += [] if message.error() else [message.value()]
    return seen != [b"kept"] and f"a reader of committed records at the standby got {seen[:5]}"
