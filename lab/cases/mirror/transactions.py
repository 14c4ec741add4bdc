"""Transactions are whole at a standby."""

import json
import os
import random
import re
import socket
import subprocess
import threading
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from shoal_rig.codec import CONTROL, about, pack
from shoal_rig.shell import sh, until
from support.standbys import force
from support.standbys import take_over
from support.stories import await_a_cut
from support.groups import committed
from support.commands import addresses, do, put_lines, said, status
from support.disks import push_out_of_memory
from support.kafka import KAFKA, PROPERTIES, add_kafka_broker, start_kafka
from support.network import drop_large
from support.placement import move
from support.requests import read_until
from support.rig import FAULT, ask, case, host
from support.standbys import lags, mirror, second_cluster
from support.stock_clients import EAGER, everything, last_values, servers
from support.tiering import lose_a_marker
from support.transactions import begin, committed_values, producer, transact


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


@case
def copy_of_a_compacted_topic_has_a_transaction_that_never_ends(cluster):
    """M1, N82. 400 transactional ids have written to a compacted topic before the mirror starts. The control has 200."""
    cluster.grow(3), cluster.create("t", f"--partitions 1 {EAGER}")
    filler = Producer(servers(cluster))
    for n in range(400 if FAULT else 200):
        writer = producer(cluster, f"job-{n}", **{"retry.backoff.ms": 1, "linger.ms": 0})
        writer.list_topics("t", 20), begin(writer, "state", "t"), writer.commit_transaction(20)
        filler.produce("t", os.urandom(100_000), f"key-{n}"), filler.flush(20)
    for _ in range(15):
        put_lines(cluster, "t", ["last"]), time.sleep(1)
    due = last_values(cluster, "t")
    mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(60, lambda: lags(cluster, second) == {"t": 0}), "the mirror has not caught up"
    if not until(20, lambda: last_values(second, "t") == due):
        done = second.cli(f"mirror promote --from {addresses(cluster)}")
        return f"a reader of committed records gets {len(last_values(second, 't'))} of {len(due)} keys from the copy, and promote says: {said(done)}"


@case(ci=True)
def mirror_stops_at_replaced_transactions(cluster):
    """M1. The mirror is killed amid two transactions. They commit and are replaced, and their markers stay for a day. The control commits first."""
    cluster.grow(3), cluster.create("t", "--partitions 1 --set cleanup.policy=compact --set max.compaction.lag.ms=1000")
    running = mirror(source := addresses(cluster), second := second_cluster(cluster))
    writers = {name: producer(cluster, name) for name in "ab"}
    [begin(writer, name, "t") for name, writer in writers.items()]
    assert until(30, lambda: len(second.cli("consume t --uncommitted").stdout.split()) == 2), "nothing is copied"
    FAULT and running.kill()
    writers["a"].produce("t", "a", "a"), [it.commit_transaction(20) for it in writers.values()]
    time.sleep(2), running.kill()
    [(begin(writer, name, "t"), writer.commit_transaction(20)) for name, writer in writers.items()]
    assert until(60, lambda: time.sleep(1) or len(everything(servers(cluster), "t")) == 2), "nothing is compacted"
    return (done := second.cli(f"mirror --once --from {source}", seconds=120)).returncode and said(done)


@case(ci=True)
def standby_aborts_a_committed_tombstone(cluster):
    """M1. The standby has a tombstone, and the mirror is away until its commit marker is purged. The control copies that."""
    cluster.grow(3), cluster.create("t", f"--partitions 1 {EAGER}"), put_lines(cluster, "t", ["erased"])
    second = second_cluster(cluster)
    (writer := producer(cluster, "a")).begin_transaction(), writer.produce("t", None, "erased"), writer.flush(20)
    do(second, copy := f"mirror --once --from {addresses(cluster)}"), writer.commit_transaction(20), time.sleep(1)
    FAULT or do(second, copy)
    for _ in range(25):
        begin(writer, "other", "t"), writer.commit_transaction(20), time.sleep(1)
    running = mirror(addresses(cluster), second)
    time.sleep(8)
    status = second.cli(f"mirror status --from {addresses(cluster)}")
    running.kill(), cluster.end(1, 2, 3)
    promoted = force(second)
    if b"erased" in last_values(second, "t"):
        return f"the deleted key has its value; status ended with {status.returncode}, and the promotion with {promoted.returncode}"


def first_marker(cluster, start=0):
    request = pack("iiiib", -1, 500, 1, 1 << 20, 0) + about("t", pack("qi", start, 1 << 20))
    reply = ask(cluster.leader("t"), 1, 4, request)
    reply.take("i"), reply.partition("hqqii")
    return next((it.last_offset for it in reply.batches() if it.attributes & CONTROL and it.records), None)


@case(ci=True)
def standby_commits_an_aborted_record(cluster):
    """A compacted topic. No mirror runs while a transaction that it has copied is aborted, and the marker is purged."""
    cluster.grow(3), cluster.create("t")
    do(
        cluster,
        "topic set t cleanup.policy=compact segment.ms=1000 max.compaction.lag.ms=1000 delete.retention.ms=5000",
    )
    second, writer = second_cluster(cluster), producer(cluster, "a")
    copy = f"mirror --once --from {addresses(cluster)}"
    begin(writer, "aborted", "t"), do(second, copy), writer.abort_transaction(20)
    assert until(10, lambda: first_marker(cluster) == 1), "no marker came"
    FAULT or do(second, copy)

    def is_purged():
        begin(writer, "kept", "t"), writer.commit_transaction(20), time.sleep(1)
        return first_marker(cluster) != 1

    assert until(120, is_purged), "the marker stays"
    do(cluster, "topic set t delete.retention.ms=1d")
    begin(writer, "kept", "t"), writer.commit_transaction(20), time.sleep(1)
    do(second, copy)
    assert "aborted" not in committed_values(cluster, "t"), "the source serves it"
    assert "kept" in (values := committed_values(second, "t")), "the standby's readers are held up"
    return "aborted" in values and "a committed reader of the standby gets the aborted record"


@case(ci=True)
def standby_commits_an_aborted_record_of_its_stage(cluster):
    """Likewise, but the record lies in the stage, since a topic that cannot be copied keeps every cut from coming."""
    cluster.grow(1), cluster.create("t")
    do(cluster, "topic set t cleanup.policy=compact segment.ms=1000 max.compaction.lag.ms=1000 delete.retention.ms=5s")
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: last_cut(second))
    second.create("x"), cluster.create("x"), time.sleep(3)
    first, writer = producer(cluster, "first"), producer(cluster, "a")
    begin(first, "first", "t"), first.commit_transaction(20), time.sleep(1), begin(writer, "aborted", "t")
    assert until(20, lambda: "aborted" in second.cli("consume t~stage --uncommitted").stdout), "it is not staged"
    assert "aborted" not in second.cli("consume t --uncommitted").stdout, "it is in the copy"
    running.kill(), writer.abort_transaction(20)
    assert until(10, lambda: first_marker(cluster, 3) == 3), "no marker came"

    def is_purged():
        begin(writer, "kept", "t"), writer.commit_transaction(20), time.sleep(1)
        return first_marker(cluster, 3) != 3

    assert until(120, is_purged), "the marker stays"
    do(cluster, "topic set t delete.retention.ms=1d")
    begin(writer, "kept", "t"), writer.commit_transaction(20), time.sleep(1)
    do(second, "topic delete x --yes"), do(second, f"mirror --once --from {addresses(cluster)}")
    values = [it[2] for it in everything(servers(second), "t").values()]
    assert b"kept" in values, "the standby's readers are held up"
    return b"aborted" in values and "a committed reader of the standby gets the aborted record"


@case
def kafkas_older_markers_are_tied_by_clocks(cluster):
    """X1, M6. The clocks of Kafka's leaders of t and u are 5 s apart. While the mirror restarts, two transactions write to
    both, a second apart. Its last write to u is slow, and the site is lost. In the control the clocks agree."""
    cluster.grow(3), add_kafka_broker(cluster, admin := start_kafka(cluster), 5 * FAULT)
    topics = [NewTopic(name, 1, replica_assignment=[[broker]]) for broker, name in enumerate("tu", 1)]
    [it.result() for it in admin.create_topics(topics).values()]
    (writer := Producer({**KAFKA, "transactional.id": "a"})).init_transactions(60)
    begin(writer, "first", "t", "u"), writer.commit_transaction(20)
    running = mirror(source := KAFKA["bootstrap.servers"], cluster)
    assert until(60, lambda: all(cluster.read(it) and committed_values(cluster, it) for it in "tu"))
    await_a_cut(cluster), running.kill(), move(cluster, "t", [1, 2, 3]), move(cluster, "u", [2, 3, 1])
    for size in 1, 30_000:
        begin(writer, "small", "t"), writer.produce("u", "x" * size), writer.commit_transaction(20), time.sleep(1)
    drop_large(f"ip daddr {host(2)} tcp dport 9092")
    running = mirror(source, cluster)
    time.sleep(8), running.kill(), sh("nft flush ruleset")
    done = force(cluster)
    time.sleep(6)
    t, u = (len(committed_values(cluster, it)) for it in "tu")
    return (t != u or done.returncode) and f"t has {t} and u has {u}, and the promotion says: {said(done)}"


def unless_promoted_whole(source, second, turn):
    """In every other turn, one broker of the standby stands still while the mirror's last writes come."""
    admin, topic, stop = AdminClient(source), f"t{turn}", threading.Event()
    admin.create_topics([NewTopic(topic, 6)])[topic].result(), time.sleep(1)
    running = mirror(source["bootstrap.servers"], second, f"--topics {topic}")
    writers = [threading.Thread(target=transact, args=(source, f"{it}{turn}", topic, stop)) for it in "abcd"]
    [it.start() for it in writers]
    try:
        assert until(90, lambda: len(second.cli(f"consume {topic}").stdout.splitlines()) > 100), "nothing is copied"
        committed(servers(second), topic)  # It waits for a cut.
        time.sleep(random.random())
        if turn % 2:
            second.end(victim := min(second.running)), time.sleep(0.15)
        if FAULT:
            running.kill()
    finally:
        stop.set(), [it.join() for it in writers]
    if turn % 2:
        second.start(victim), second.healthy()
    FAULT or time.sleep(5)
    take_over(second, f"--topics {topic}")
    running.kill(), time.sleep(6)
    read = Counter(it[2].decode() for it in everything(servers(second), topic).values())
    if torn := {name: count for name, count in read.items() if count != int(name.split()[2])}:
        return f"of {len(read)} transactions, a committed reader gets a part of these: {torn}"


@case(ci=True)
def busy_standby_has_whole_transactions(cluster):
    """X1, M6. The mirror is killed amid transactions of four producers, and the standby is promoted by force. In the control it has caught up."""
    cluster.grow(3)
    source, second = {**servers(cluster), "bootstrap.servers": addresses(cluster)}, second_cluster(cluster)
    return next(filter(None, (unless_promoted_whole(source, second, turn) for turn in range(4))), None)


@case
def busy_standby_of_kafka_has_whole_transactions(cluster):
    """X1, M6. Likewise from Kafka, whose markers have no numbers."""
    start_kafka(cluster), cluster.grow(3)
    return next(filter(None, (unless_promoted_whole(KAFKA, cluster, turn) for turn in range(4))), None)


def serve_from_afar(port, to, delay):
    """A proxy on Kafka's host, which holds everything back for so many seconds each way."""

    def pump(ours, theirs):
        with suppress(OSError), theirs:
            while data := ours.recv(1 << 22):
                time.sleep(delay), theirs.sendall(data)

    def accept(listener):
        while client := listener.accept()[0]:
            server = socket.create_connection((host(9), to))
            for ends in (client, server), (server, client):
                threading.Thread(target=pump, args=ends, daemon=True).start()

    threading.Thread(target=accept, args=[socket.create_server((host(9), port))], daemon=True).start()


def start_a_far_kafka(cluster):
    """It has the topic t. Gives the address at which it is half a second away."""
    near, far = f"PLAINTEXT://{host(9)}:9092", f"FAR://{host(9)}"
    listeners = (
        f"listeners={near},{far}:9094,CONTROLLER://{host(9)}:9093\nadvertised.listeners={near},{far}:9194\n"
        "listener.security.protocol.map=PLAINTEXT:PLAINTEXT,FAR:PLAINTEXT,CONTROLLER:PLAINTEXT\n"
    )
    admin = start_kafka(cluster, PROPERTIES + listeners)
    admin.create_topics([NewTopic("t", 6)])["t"].result(), cluster.grow(3), serve_from_afar(9194, 9094, 0.25)
    return f"{host(9)}:9194"


def last_cut(site):
    return next((it["cut_unix_ms"] for it in json.loads(do(site, "mirror status --json"))), None)


@case
def restless_java_gets_cuts_from_afar(cluster):
    """M6. Java commits every 50 ms at Kafka 4, with an epoch for each transaction, and the mirror is half a second away."""
    source = start_a_far_kafka(cluster)
    java = ["java", "-XX:-UsePerfData", "-cp", "target/java-tools/*", "org.apache.kafka.tools.ProducerPerformance"]
    load = "--topic t --num-records 1000000 --record-size 10 --throughput 500 --transaction-duration-ms 50"
    settings = f"--bootstrap-server {KAFKA['bootstrap.servers']} --command-property batch.size=100"
    writer = subprocess.Popen([*java, *load.split(), *settings.split()], stdout=subprocess.DEVNULL)
    assert until(60, lambda: len(everything(KAFKA, "t")) > 0), "nothing is written"
    mirror(source, cluster)
    has_cuts = (first := until(90, lambda: last_cut(cluster))) and until(90, lambda: last_cut(cluster) > first)
    assert writer.poll() is None, "the producer has ended"
    return not has_cuts and f"no cuts come: {(cluster.folder / 'mirror.log').read_text()[-300:]}"


@case(fails="no cut comes while the producer commits")
def restless_producer_of_kafka_stops_cuts(cluster):
    """librdkafka commits without a pause, and the mirror is half a second away. A cut comes once the producer rests."""
    source, stop = start_a_far_kafka(cluster), threading.Event()
    (writer := threading.Thread(target=transact, args=(KAFKA, "a", "t", stop))).start()
    is_named = lambda: "has been committing in every round" in (cluster.folder / "mirror.log").read_text()  # noqa: E731
    try:
        assert until(60, lambda: len(everything(KAFKA, "t")) > 0), "nothing is written"
        mirror(source, cluster)
        if not until(90, lambda: is_named() or last_cut(cluster)):
            return f"the last cut is {last_cut(cluster)}, and the mirror says: {(cluster.folder / 'mirror.log').read_text()[-300:]}"
        stood = not last_cut(cluster)
    finally:
        stop.set(), writer.join()
    assert until(60, lambda: last_cut(cluster)), "no cut comes, though the producer rests"
    return stood and "no cut comes while the producer commits"


@case
def move_from_a_busy_kafka_has_whole_transactions(cluster):
    """M1. A single copy and an ordinary promotion of a Kafka whose producers never rest. The control makes no single copy."""
    admin, source, stop = start_kafka(cluster), KAFKA["bootstrap.servers"], threading.Event()
    admin.create_topics([NewTopic("t", 6)])["t"].result(), cluster.grow(3)
    writers = [threading.Thread(target=transact, args=(KAFKA, it, "t", stop)) for it in "abcd"]
    [it.start() for it in writers]
    try:
        time.sleep(10), FAULT and do(cluster, f"mirror --once --from {source}")
        mirror(source, cluster), time.sleep(5)
    finally:
        stop.set(), [it.join() for it in writers]
    [do(cluster, f"mirror {it} --from {source}") for it in ("promote", "verify")]
    return everything(KAFKA, "t") != everything(servers(cluster), "t") and "the committed records differ"


@case
def mirrored_producer_ids_collide(cluster):
    """Two runs can give out one id only if all but the last 32 bits of their ids agree."""
    cluster.grow(3), second_cluster(cluster)
    ids = [[ask(broker, 22, 0, pack("hi", -1, 0)).take("ihq")[2] for broker in it] for it in ((1, 2, 3), (7, 8, 9))]
    assert min(ids[0] + ids[1]) >= 0, ids
    return {it >> 32 for it in ids[0]} & {it >> 32 for it in ids[1]} and f"both clusters draw from the same ids: {ids}"


@case(ci=True)
def copy_of_a_forced_tier_guesses_outcomes(cluster):
    """M1. A partition that has lost a marker is mirrored, and promoted."""
    lose_a_marker(cluster)
    second = second_cluster(cluster)
    [do(second, f"mirror {it} --from {addresses(cluster)}") for it in ("--once", "promote")]
    until(20, lambda: committed_values(second, "t"))
    return (read := committed_values(second, "t")) != ["kept", "later"] and f"the promoted topic has only {read}"
