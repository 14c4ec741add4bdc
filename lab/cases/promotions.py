"""Promotions amid transactions, slow clients and groups that have moved."""

import random
import threading
import time
from collections import Counter
from contextlib import suppress

from confluent_kafka import KafkaException, Producer
from confluent_kafka.admin import AdminClient, NewTopic
from copies import second_cluster
from copying import EAGER, lags, last_values, member, put, said, take
from doors import do
from mirrors import KAFKA, addresses, commit, committed, everything, mirror, standby, start_kafka
from operators_tools import output_lags
from quorums import place
from rig import FAULT, ask, case, host
from shoal_rig.codec import pack
from shoal_rig.shell import sh, until
from tiers import with_store
from transactions import begin, committed_values, producer, servers

GUESSED = "had found that only Kafka's clocks told a producer's last transactions apart, so one may be here in part"


def transact(settings, name, topic, stop):
    """Each record tells its transaction, and how many records that has."""
    writer = Producer({**settings, "transactional.id": name, "linger.ms": 0, "retry.backoff.ms": 1})
    writer.init_transactions(60), writer.list_topics(topic, 20)
    for number in range(10**9):
        partitions, commits = random.sample(range(6), random.randint(1, 5)), number % 7 > 0
        writer.begin_transaction()
        [writer.produce(topic, f"{name} {number} {len(partitions) * commits}", partition=it) for it in partitions]
        writer.flush(30)
        writer.commit_transaction(30) if commits else writer.abort_transaction(30)
        if stop.is_set():
            return


def unless_promoted_whole(source, second, turn, may_doubt=True):
    """In every other turn, one broker of the standby stands still while the mirror's last writes come."""
    admin, topic, stop = AdminClient(source), f"t{turn}", threading.Event()
    admin.create_topics([NewTopic(topic, 6)])[topic].result(), time.sleep(1)
    running = mirror(source["bootstrap.servers"], second, f"--topics {topic}")
    writers = [threading.Thread(target=transact, args=(source, f"{it}{turn}", topic, stop)) for it in "abcd"]
    [it.start() for it in writers]
    try:
        assert until(90, lambda: len(second.cli(f"consume {topic}").stdout.splitlines()) > 100), "nothing is copied"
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
    done = second.cli(f"mirror promote --force --yes --topics {topic}")
    assert done.returncode == 0 or (FAULT and source is KAFKA and done.stderr.strip().endswith(GUESSED)), said(done)
    if done.returncode and not may_doubt:
        return "the promotion doubts Kafka's clocks"
    running.kill(), time.sleep(6)
    read = Counter(it[2].decode() for it in everything(servers(second), topic).values())
    if torn := {name: count for name, count in read.items() if count != int(name.split()[2])}:
        return f"of {len(read)} transactions, a committed reader gets a part of these: {torn}"


@case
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


@case
def busy_standby_of_kafka_is_promoted_without_doubt(cluster):
    """M6. Likewise, and each promotion must end with 0."""
    start_kafka(cluster), cluster.grow(3)
    return next(filter(None, (unless_promoted_whole(KAFKA, cluster, turn, False) for turn in range(4))), None)


@case
def move_from_a_busy_kafka_has_whole_transactions(cluster):
    """M1. Doubts about Kafka's clocks fail neither a single copy nor an ordinary promotion. The control makes no single copy."""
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
def moved_group_outruns_its_output(cluster):
    """M6. A group moves, and works on at the standby, while its last invoices are being copied. The site is then lost. In the control they arrive."""
    running, second = output_lags(cluster)
    put(cluster, "t", [100])
    assert take(moved := member(servers(second)), 1) == [100]
    moved.commit(asynchronous=False)
    FAULT or (sh("nft flush ruleset"), until(60, lambda: second.read("out")), time.sleep(5))
    running.kill(), cluster.end(1, 2, 3, 4)
    if (early := second.cli("mirror promote --force --yes")).returncode != int(FAULT):
        return f"the group still runs, and the promotion says: {said(early)}"
    moved.close(), do(second, "mirror promote --force --yes")
    if (found := committed(servers(second))[0]) != (0 if FAULT else 101):
        return f"the standby has {len(second.read('out'))} of 100 invoices, and the group goes on at {found}"


@case
def group_that_moves_without_a_mirror_loses_its_place(cluster):
    """M2. A group makes its first commit while the mirror is away, and moves before that is back. The control waits for it."""
    cluster.grow(3), cluster.create("t"), put(cluster, "t", range(100))
    do(second := second_cluster(cluster), copy := f"mirror --once --from {addresses(cluster)}")
    commit(servers(cluster), 40), FAULT or do(second, copy)
    read = take(member(servers(second), **{"auto.offset.reset": "latest"}), 60)
    return read != list(range(40, 100)) and f"the group had 60 records left, and gets {len(read)}"


@case
def killed_backup_leaves_a_part_of_an_object(cluster):
    """A put to a folder writes KEY#1 and renames it. A killed backup has left two such files, and one that is under way has a third."""
    cluster.grow(1), cluster.create("t"), put(cluster, "t", range(10))
    store = cluster.folder / "backups"
    files = [store / it for it in ("records/1-0badcafe/0#1", "backups/1-0badcafe.json#1", "records/2-00c0ffee/0#1")]
    for file in files if FAULT else files[2:]:
        file.parent.mkdir(parents=True), file.write_text("a part")
    [do(cluster, f"backup --to {store} --keep 1") for _ in range(2)]
    return (left := [it.exists() for it in files]) != [False, False, True] and f"of those files, these are left: {left}"


@case
def mirrored_producer_ids_collide(cluster):
    """Two runs can give out one id only if all but the last 32 bits of their ids agree."""
    cluster.grow(3), second_cluster(cluster)
    ids = [[ask(broker, 22, 0, pack("hi", -1, 0)).take("ihq")[2] for broker in it] for it in ((1, 2, 3), (7, 8, 9))]
    assert min(ids[0] + ids[1]) >= 0, ids
    return {it >> 32 for it in ids[0]} & {it >> 32 for it in ids[1]} and f"both clusters draw from the same ids: {ids}"


def lose_a_marker(cluster, commits=True):
    """A committed record is in the store, and its marker is lost with every disk. The control loses none."""
    with_store(cluster, 6, replicas=(4, 5, 6))
    first, other = producer(cluster, "a"), producer(cluster, "b")
    begin(first, "kept", "t"), begin(other, "open", "t")
    first.commit_transaction(20) if commits else first.abort_transaction(20)
    assert until(40, lambda: any(cluster.folder.glob("store/*/*/0/*"))), "nothing is uploaded"
    time.sleep(3)
    if FAULT:
        cluster.end(4, 5, 6), cluster.reboot(4, 5, 6), [(cluster.wipe(it), cluster.start(it)) for it in (4, 5, 6)]
        assert until(60, lambda: cluster.cli("force-leader --yes") and cluster.leader("t") > 0)
    FAULT or other.abort_transaction(20)
    commits and put(cluster, "t", ["later"])
    assert until(30, lambda: committed_values(cluster, "t") == ["kept", "later"] * commits)


@case
def copy_of_a_forced_tier_guesses_outcomes(cluster):
    """M1. A partition that has lost a marker is mirrored, and promoted."""
    lose_a_marker(cluster)
    second = second_cluster(cluster)
    [do(second, f"mirror {it} --from {addresses(cluster)}") for it in ("--once", "promote")]
    until(20, lambda: committed_values(second, "t"))
    return (read := committed_values(second, "t")) != ["kept", "later"] and f"the promoted topic has only {read}"


@case
def backup_of_a_forced_tier_guesses_outcomes(cluster):
    """M4. Likewise, but it is backed up and restored."""
    lose_a_marker(cluster)
    do(cluster, f"backup --to {cluster.folder}/backups"), do(cluster, "topic delete t --yes")
    do(cluster, f"restore --from {cluster.folder}/backups --topics t")
    until(20, lambda: committed_values(cluster, "t"))
    return (read := committed_values(cluster, "t")) != ["kept", "later"] and f"the restored topic has only {read}"


@case
def backup_of_a_forced_tier_keeps_an_abort(cluster):
    """M4. Likewise, but the record is aborted, and is the last of its log."""
    lose_a_marker(cluster, commits=False)
    do(cluster, f"backup --to {cluster.folder}/backups"), do(cluster, "topic delete t --yes")
    do(cluster, f"restore --from {cluster.folder}/backups --topics t"), put(cluster, "t", ["later"])
    until(20, lambda: committed_values(cluster, "t"))
    return (read := committed_values(cluster, "t")) != ["later"] and f"the restored topic has {read}"


def backlog(cluster):
    """More transactions in t and u than a mirror writes one by one."""
    writer = producer(cluster, "a", **{"linger.ms": 0, "retry.backoff.ms": 1})
    for number in range(1200):
        begin(writer, str(number), "t", "u"), writer.commit_transaction(20)
    return writer


@case
def standby_is_whole_again_after_a_backlog(cluster):
    """M1, M6. A single copy meets a long chain of transactions, and a running mirror 300 MB of them. One more stays open."""
    cluster.grow(3), cluster.create("t"), cluster.create("u")
    second, writer = second_cluster(cluster), backlog(cluster)
    do(second, f"mirror --once --from {addresses(cluster)}")
    for _ in range(200 if FAULT else 0):
        writer.begin_transaction(), [writer.produce(it, "x" * 750_000) for it in "tu"], writer.commit_transaction(20)
    begin(writer, "open", "t"), mirror(addresses(cluster), second)
    assert until(60, lambda: lags(cluster, second) == {"t": 0, "u": 0}), "the mirror does not catch up"
    do(second, f"mirror verify --from {addresses(cluster)}"), time.sleep(5)
    return (done := second.cli("mirror promote --force --yes")).returncode and said(done)


def standby_founded_by(cluster, program):
    """It is then upgraded, and its version is not raised."""
    ours, cluster.shoal = cluster.shoal, program
    second = second_cluster(cluster)
    second.shoal = cluster.shoal = ours
    for broker in (7, 8, 9) * (program != ours):
        second.stop(broker), second.start(broker)
        assert second.healthy()
    return second


def lose_site_amid_a_backlog(cluster, make_standby=second_cluster):
    """A mirror returns to more transactions than it can hold, and cannot read one of their topics. The site is then lost."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), place(cluster, "u", [2, 3, 1])
    second, writer = make_standby(cluster), producer(cluster, "a")
    for _ in range(400):
        writer.begin_transaction(), writer.produce("t", "x" * 900_000), writer.produce("u", "x" * 30_000)
        writer.commit_transaction(20)
    chain = "add table ip far; add chain ip far in { type filter hook input priority 0; }"
    FAULT and sh(f"nft '{chain}; add rule ip far in ip saddr {host(2)} tcp sport 9092 meta length > 20000 drop'")
    running = mirror(addresses(cluster), second)
    until(60, lambda: (lags(cluster, second) or {}).get("t") == 0), time.sleep(5), running.kill(), cluster.end(1, 2, 3)
    return second


@case
def backup_amid_a_backlog_passes_for_whole(cluster):
    """M8. The standby is backed up after that. In the control it has caught up."""
    made = lose_site_amid_a_backlog(cluster).cli(f"backup --to {cluster.folder}/backups", seconds=120)
    return (made.returncode, "a backlog" in made.stdout + made.stderr) != (FAULT, FAULT) and said(made)


@case
def promotion_amid_a_backlog_tears_transactions(cluster):
    """X1. It is promoted instead."""
    second = lose_site_amid_a_backlog(cluster)
    done = second.cli("mirror promote --force --yes")
    t, u = (len(everything(servers(second), topic)) for topic in "tu")
    return t != u and f"a reader gets {t} records of t and {u} of u, and the promotion ends with {done.returncode}"


@case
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
    do(cluster, "mirror reopen"), put(cluster, "t", ["again"]), commit(servers(cluster), 7)


@case
def source_is_lost_before_a_gap_is_compared(cluster):
    """M1. A mirror returns after a tombstone has come and gone, and the site is lost as soon as it has caught up. The control deletes nothing."""
    cluster.grow(3), cluster.create("t", f"--partitions 1 {EAGER}"), put(cluster, "t", ["erased"])
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: second.read("t"))
    if FAULT:
        running.kill(), (writer := Producer(servers(cluster))).produce("t", None, "erased"), writer.flush(20)
        while b"erased" in [it[1] for it in everything(servers(cluster), "t").values()]:
            put(cluster, "t", ["other"]), time.sleep(1)
        running = mirror(addresses(cluster), second)
    put(cluster, "t", ["last"])
    assert until(30, lambda: "last" in second.read("t"))
    running.kill(), cluster.end(1, 2, 3)
    done = second.cli("mirror promote --force --yes")
    return b"erased" in last_values(second, "t") and not done.returncode and f"a deleted key is there: {said(done)}"
