"""docs/backup.md, followed by an operator."""

import os
import random
import subprocess
import time

from copies import crash_one, second_cluster
from doors import PASSWORD, do, enter, locked, login, write
from mirrors import addresses, commit, committed, everything, unless_equal
from rig import FAULT, case
from shoal_rig.codec import batch
from shoal_rig.shell import until
from transactions import servers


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
