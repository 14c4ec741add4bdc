"""docs/backup.md, followed by an operator."""

import itertools
import os
import random
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import tiers
from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from copies import crash_one, second_cluster
from doors import PASSWORD, do, enter, locked, login, write
from mirrors import addresses, commit, committed, everything, unless_equal
from rig import FAULT, case
from shoal_rig.codec import batch
from shoal_rig.shell import until
from tiers import await_cold, with_store
from transactions import producer, servers, unless_read


def fill(cluster, topic, lines):
    done = cluster.cli(f"produce {topic}", "".join(f"{random.randbytes(500).hex()}\n" for _ in range(lines)))
    assert done.returncode == 0, done.stderr


def as_admin(cluster):
    scram = {"security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "SCRAM-SHA-256"}
    return {**servers(cluster), **scram, "sasl.username": "admin", "sasl.password": PASSWORD}


def access_follows(cluster, copy, lists):
    locked(cluster, 3), commit(as_admin(cluster), 1)
    for words in (
        "quota set --for-user good --produce 1000000",
        "topic set t retention.ms=30d",
        "settings set num.partitions=7",
    ):
        do(cluster, words)
    copy(second := second_cluster(cluster))
    for words in lists:
        if do(cluster, words) != do(second, words):
            return f"`shoal {words}` gives {do(second, words)}"
    taken = [user for user in ("good", "nobody") for broker in second.running if write(login(enter(broker), user)) == 0]
    found = committed(as_admin(second))
    return taken != ["good"] and f"{taken} can write" or found != (1, "a note") and f"the group's commit is {found}"


@case
def restore_brings_back_access(cluster):
    """M5. Users with their passwords, ACLs, quotas, settings and a commit."""
    store = cluster.folder / "backups"
    copy = lambda second: (do(cluster, f"backup --to {store}"), do(second, f"restore --from {store}"))  # noqa: E731
    return access_follows(cluster, copy, ["user list", "acl list", "quota list", "settings"])


@case
def mirror_brings_users_and_rights(cluster):
    """M2. From one locked Shoal to another."""
    os.environ.update(SHOAL_FROM="127.0.1.1:9092", SHOAL_FROM_USER="admin", SHOAL_FROM_PASSWORD=PASSWORD)
    copy = lambda second: (do(second, "mirror --once"), do(second, "mirror promote"))  # noqa: E731
    return access_follows(cluster, copy, ["user list", "acl list"])


@case
def damaged_backup_is_named(cluster):
    """M5. A bit flips in the largest object. The other topic is then restored, and later the object is put back."""
    cluster.grow(3), cluster.create("t"), cluster.create("u"), fill(cluster, "t", 3000), fill(cluster, "u", 10)
    do(cluster, f"backup --to {(store := cluster.folder / 'backups')}")
    second, largest = second_cluster(cluster), max(store.rglob("*"), key=lambda file: file.stat().st_size)
    if FAULT:
        damaged = bytearray(sound := largest.read_bytes())
        damaged[len(sound) // 2] ^= 1
        largest.write_bytes(damaged)
        if (
            done := second.cli(f"restore --from {store}", seconds=90)
        ).returncode == 0 or largest.name not in done.stderr:
            return f"the restore ends with {done.returncode}: {done.stderr}"
        if second.write("t", batch(b"k", b"early")):
            return "a topic that is restored in part takes a write"
        do(second, f"restore --from {store} --exclude t")
        if second.write("t", batch(b"k", b"early")) or len(second.read("u")) != 10:
            return "--exclude has not restored just the other topic"
        largest.write_bytes(sound)
    do(second, f"restore --from {store} --topics t")
    return unless_equal("t", everything(servers(cluster), "t"), everything(servers(second), "t"))


@case
def interrupted_backups_and_restores(cluster):
    """M4, M7. Each command is killed ever later, until it has been let end. Brokers crash during the restore."""
    cluster.grow(3), cluster.create("t", "--partitions 4")
    second, store = second_cluster(cluster), cluster.folder / "backups"

    def interrupt(target, words, meanwhile):
        for seconds in (0.02 * 1.5**n for n in range(12 * FAULT)):
            line = [cluster.shoal, *words.split(), "--bootstrap", addresses(target)]
            running = subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
            time.sleep(seconds), running.kill(), meanwhile()
            if running.wait() == 0 and target is second:
                return
        do(target, words)

    fill(cluster, "t", 20_000), interrupt(cluster, f"backup --to {store} --keep 2", lambda: fill(cluster, "t", 2000))
    interrupt(second, f"restore --from {store}", lambda: crash_one(second))
    wrong = unless_equal("t", everything(servers(cluster), "t"), everything(servers(second), "t"))
    return wrong or not until(20, lambda: second.write("t", batch(b"k", b"v"))) and "it takes no write"


@case
def deleted_topic_is_restored_in_place(cluster):
    """M7. The cluster's other topic, and the group's place in that, have gone on since the backup, and must stay as they are."""
    cluster.grow(3), cluster.create("t"), cluster.create("u"), fill(cluster, "t", 50), fill(cluster, "u", 50)
    commit(here := servers(cluster), 20), commit(here, 20, "u")
    do(cluster, f"backup --to {(store := cluster.folder / 'backups')}")
    fill(cluster, "u", 50), commit(here, 70, "u")
    due = {topic: everything(here, topic) for topic in "tu"}
    if FAULT and cluster.cli(f"restore --from {store}").returncode == 0:
        return "a restore over topics that exist succeeds"
    do(cluster, "topic delete t --yes"), do(cluster, f"restore --from {store} --topics t")
    offsets = [committed(here, topic)[0] for topic in "tu"]
    wrong = [unless_equal(topic, due[topic], everything(here, topic)) for topic in "tu"]
    return wrong[0] or wrong[1] or offsets != [20, 70] and f"the group is at {offsets}"


@case
def records_outlive_stricter_configs(cluster):
    """M4. No record would be taken by the configs that its topic has since got. They go to one broker, and from its backup to three."""
    cluster.grow(3), cluster.create("t"), cluster.create("u")
    assert all(cluster.write(topic, batch(None, b"v" * 5000, 3, age_s=9000)) for topic in "ttuu")
    for words in (
        "topic set t max.message.bytes=1000 message.timestamp.before.max.ms=1000 compression.type=zstd min.insync.replicas=3",
        "topic set u cleanup.policy=compact message.timestamp.type=LogAppendTime max.decompressed.message.bytes=2000",
        "settings set default.replication.factor=3 min.insync.replicas=2 message.max.bytes=2000",
    ):
        FAULT and do(cluster, words)
    due = {topic: everything(servers(cluster), topic) for topic in "tu"}
    for size in 1, 3:
        do(cluster, f"backup --to {(store := cluster.folder / f'for-{size}')}")
        brokers = list(cluster.running)
        cluster.end(*brokers), [cluster.wipe(broker) for broker in brokers]
        cluster.size = 0
        cluster.grow(size), do(cluster, f"restore --from {store}")
        for topic in "tu":
            if wrong := unless_equal(topic, due[topic], everything(servers(cluster), topic)):
                return wrong
    return not cluster.write("t", batch(b"k", b"v")) and "it takes no write"


@case
def restored_producers_hinder_no_new_one(cluster):
    """M4, P12. Twenty idempotent producers have each written one record. After a restore twenty more write just the same."""
    cluster.grow(3), cluster.create("t")
    stamp = int(time.time() * 1000)

    def write_twenty(target):
        for _ in range(20):
            writer = Producer({**servers(target), "enable.idempotence": True})
            writer.produce("t", "same", timestamp=stamp), writer.flush(20)

    write_twenty(cluster), do(cluster, f"backup --to {cluster.folder}/backups")
    do(second := second_cluster(cluster), f"restore --from {cluster.folder}/backups"), write_twenty(second)
    return unless_read(second, "t", ["same"] * 40)


@case
def tiered_topic_is_restored_beside_its_source(cluster):
    """M4, T3. Both clusters and the backups share one store. The source then deletes its topic, and its backup."""
    store = with_store(cluster, 3)
    values = tiers.fill(cluster, 0, 100)
    await_cold(cluster, 90), do(cluster, f"backup --to {store}")
    os.environ["SHOAL_OBJECT_STORE"] = str(store)
    do(second := second_cluster(cluster), f"restore --from {store}"), await_cold(second, 90)
    FAULT and (do(cluster, "topic delete t --yes"), do(cluster, f"backup --to {store} --keep 1"), time.sleep(15))
    return unless_read(second, "t", values)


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
        do(second, f"restore --from {cluster.folder}/backups-{turn % 2}")
        if wrong := unless_whole(second, names):
            return f"in backup {turn}, {wrong}"
        for words in (
            *(f"topic delete {it}" for it in ("t", "u", "keyed", "input")),
            *(f"group delete {it}" for it in names),
        ):
            second.cli(f"{words} --yes")
