"""Transactions are whole in a backup."""

import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import Consumer, KafkaException, TopicPartition
from shoal_rig.shell import until
from support.commands import do, put_lines, start_command
from support.machines import crash_one
from support.rig import FAULT, case
from support.standbys import second_cluster
from support.stock_clients import EAGER, everything, last_values, pad, servers
from support.tiering import lose_a_marker
from support.transactions import begin, committed_values, producer, transacting


@case(ci=True)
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
    do(second, f"restore --consumers-restarted --from {cluster.folder}/backups")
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


@case(ci=True)
def restore_in_place_commits_an_aborted_transaction(cluster):
    """M4, M8. A transaction is open during the backup, and is aborted. Its topic is deleted and restored, and its producer commits the next. The control waits 10 s."""
    cluster.grow(3), cluster.create("t"), cluster.create("u")
    writer, store = producer(cluster, "a"), cluster.folder / "backups"
    begin(writer, "aborted", "t", "u"), do(cluster, f"backup --to {store}"), writer.abort_transaction(20)
    do(cluster, "topic delete t --yes"), do(cluster, f"restore --consumers-restarted --from {store} --topics t")
    time.sleep(0 if FAULT else 10)
    try:
        begin(writer, "next", "t", "u"), writer.commit_transaction(20)
    except KafkaException:
        begin(writer := producer(cluster, "a"), "next", "t", "u"), writer.commit_transaction(20)
    time.sleep(8)
    read = [committed_values(cluster, topic) for topic in "tu"]
    return read != [["next"], ["next"]] and f"a reader of committed records gets {read[0]} from t, and {read[1]} from u"


@case
def slow_backup_commits_an_aborted_transaction(cluster):
    """M4. A backup reads a compacted topic for longer than a marker lives. The transaction was aborted before it began. In the control markers live for a day."""
    cluster.grow(3), cluster.create("t", f"--partitions 1 {EAGER} --set min.compaction.lag.ms=1d")
    FAULT or do(cluster, "topic set t delete.retention.ms=1d")
    begin(writer := producer(cluster, "a"), "aborted", "t"), pad(cluster, "t", 1000), writer.abort_transaction(20)
    do(cluster, "quota set --for-client * --consume 500000")  # a narrow link
    running = start_command(cluster, f"backup --to {(store := cluster.folder / 'backups')}")
    assert until(20, lambda: list(store.glob("records/*/0")))
    do(cluster, "topic unset t min.compaction.lag.ms")  # so that the first pass comes only now
    for n in range(15):
        begin(writer, f"kept-{n}", "t"), writer.commit_transaction(20), time.sleep(1)
    output = running.communicate(timeout=200)[0]
    assert running.returncode == 0, output
    do(second := second_cluster(cluster), f"restore --consumers-restarted --from {store} --topics t")
    return (
        b"aborted" in last_values(second, "t")
        and "the backup gave no warning, and a reader of committed records gets the aborted one"
    )


@case(ci=True)
def slow_backup_tears_a_transaction_without_a_warning(cluster):
    """M8. A backup reads a compacted topic for longer than a tombstone lives. Meanwhile a transaction moves a key to another topic. In the control tombstones live for a day."""
    cluster.grow(3), cluster.create("closed"), cluster.create("open", f"--partitions 1 {EAGER}")
    FAULT or do(cluster, "topic set open delete.retention.ms=1d")
    put_lines(cluster, "open", ["order"]), pad(cluster, "open", 1000)
    do(cluster, "quota set --for-client * --consume 500000")  # a narrow link
    running = start_command(cluster, f"backup --to {(store := cluster.folder / 'backups')}")
    assert until(20, lambda: list(store.glob("records/*/0")))
    (writer := producer(cluster, "a")).begin_transaction()
    writer.produce("open", None, "order"), writer.produce("closed", "order", "order"), writer.commit_transaction(20)
    for n in range(15):
        put_lines(cluster, "open", [n]), time.sleep(1)
    assert running.poll() is None, "the backup was too quick"
    output = running.communicate(timeout=150)[0]
    assert running.returncode == 0, output
    do(second := second_cluster(cluster), f"restore --consumers-restarted --from {store} --topics open,closed")
    places = [topic for topic in ("open", "closed") if b"order" in last_values(second, topic)]
    return len(places) != 1 and f"the backup gave no warning, and the restored order is in {places}"


@case(ci=True)
def backup_of_a_forced_tier_guesses_outcomes(cluster):
    """M4. Likewise, but it is backed up and restored."""
    lose_a_marker(cluster)
    do(cluster, f"backup --to {cluster.folder}/backups"), do(cluster, "topic delete t --yes")
    do(cluster, f"restore --consumers-restarted --from {cluster.folder}/backups --topics t")
    until(20, lambda: committed_values(cluster, "t"))
    return (read := committed_values(cluster, "t")) != ["kept", "later"] and f"the restored topic has only {read}"


@case
def backup_of_a_forced_tier_keeps_an_abort(cluster):
    """M4. Likewise, but the record is aborted, and is the last of its log."""
    lose_a_marker(cluster, commits=False)
    do(cluster, f"backup --to {cluster.folder}/backups"), do(cluster, "topic delete t --yes")
    (
        do(cluster, f"restore --consumers-restarted --from {cluster.folder}/backups --topics t"),
        put_lines(cluster, "t", ["later"]),
    )
    until(20, lambda: committed_values(cluster, "t"))
    return (read := committed_values(cluster, "t")) != ["later"] and f"the restored topic has {read}"


@case(ci=True)
def next_commit_revives_an_abort_of_a_forced_tier(cluster):
    """M4. Likewise, but its producer then commits another record."""
    lose_a_marker(cluster, commits=False)
    begin(writer := producer(cluster, "a"), "later", "t"), writer.commit_transaction(30)
    do(cluster, f"backup --to {cluster.folder}/backups"), do(cluster, "topic delete t --yes")
    do(cluster, f"restore --consumers-restarted --from {cluster.folder}/backups --topics t")
    until(20, lambda: committed_values(cluster, "t"))
    return (read := committed_values(cluster, "t")) != ["later"] and f"the restored topic has {read}"


def count_in_transactions(cluster, name, over):
    """The nth commit writes n to t, to u and to its key in `keyed`, and makes n its group's offset."""
    membership = Consumer({**servers(cluster), "group.id": name}).consumer_group_metadata()
    settings = {"metadata.recovery.strategy": "none", "linger.ms": 0}
    writer = producer(cluster, name, **settings)
    for n in itertools.takewhile(lambda _: not over.is_set(), itertools.count(1)):
        try:
            writer.begin_transaction()
            for topic in "t", "u", "keyed":
                writer.produce(topic, str(n), name, partition=0 if topic == "keyed" else n % 3)
            writer.send_offsets_to_transaction([TopicPartition("input", 0, n)], membership)
            (writer.commit_transaction if n % 5 else writer.abort_transaction)()
        except KafkaException:
            writer = producer(cluster, name, **settings)


def unless_whole(cluster, names):
    time.sleep(10)  # What was open is aborted "a few seconds after the restore".
    read = {topic: everything(servers(cluster), topic).values() for topic in ("t", "u", "keyed")}
    for name in names:
        t, u, keyed = (sorted(int(it[2]) for it in records if it[1] == name.encode()) for records in read.values())
        (offset,) = Consumer({**servers(cluster), "group.id": name}).committed([TopicPartition("input", 0)], 30)
        if t != u or not t[-1:] == keyed[-1:] == [offset.offset]:
            return f"{name} ends with {t[-2:]} in t, {u[-2:]} in u, {keyed[-1:]} at its key, and offset {offset.offset}"


@case
def backups_hold_whole_transactions(cluster):
    """M8. Six producers commit without a pause, also to a topic that is compacted at once. Two backups run together, while a broker crashes."""
    (
        cluster.grow(3),
        cluster.create("t", "--partitions 3"),
        cluster.create("u", "--partitions 3"),
        cluster.create("input"),
    )
    cluster.create(
        "keyed", "--partitions 1 --set cleanup.policy=compact --set segment.bytes=2000 --set max.compaction.lag.ms=1000"
    )
    cluster.cli("produce input", "x\n" * 100_000)
    second, over, names = second_cluster(cluster), threading.Event(), "abcdef"
    for name in names:
        threading.Thread(target=count_in_transactions, args=(cluster, name, over), daemon=True).start()
    assert until(40, lambda: len(cluster.read("t")) > 300)
    for turn in range(4):
        with ThreadPoolExecutor() as pool:
            FAULT and turn and pool.submit(crash_one, cluster)
            made = list(
                pool.map(lambda it: cluster.cli(f"backup --to {cluster.folder}/backups-{it}", seconds=120), (0, 1))
            )
        if made[turn % 2].returncode or "in part" in made[turn % 2].stderr + made[turn % 2].stdout:
            return f"backup {turn} says: {made[turn % 2].stderr}"
        do(second, f"restore --consumers-restarted --from {cluster.folder}/backups-{turn % 2}")
        if wrong := unless_whole(second, names):
            return f"in backup {turn}, {wrong}"
        for words in (
            *(f"topic delete {it}" for it in ("t", "u", "keyed", "input")),
            *(f"group delete {it}" for it in names),
        ):
            second.cli(f"{words} --yes")
