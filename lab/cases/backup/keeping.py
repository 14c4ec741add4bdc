"""Backups that are pruned, damaged or interrupted."""

import json
import os
import signal
import subprocess
import time
from contextlib import suppress

from confluent_kafka import KafkaException
from shoal_rig.codec import batch
from shoal_rig.shell import until
from support.commands import addresses, do, produce_lines, put_lines, start_command
from support.machines import crash_one
from support.placement import place
from support.rig import FAULT, case
from support.standbys import second_cluster
from support.stock_clients import everything, pad, servers, unless_equal
from support.transactions import begin, committed_values, producer

STALL = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>
int rename(const char *from, const char *to) {
    if (strstr(to, ".json")) sleep(4);
    return ((int (*)(const char *, const char *))dlsym(RTLD_NEXT, "rename"))(from, to);
}
"""


@case(ci=True)
def keep_deletes_the_newer_of_two_backups(cluster):
    """N76, M4. A backup is stalled at its end, as by a slow store, while the next begins. In the control it has ended."""
    cluster.grow(3), cluster.create("t"), pad(cluster, "t", 10)
    (source := cluster.folder / "stall.c").write_text(STALL)
    subprocess.check_call(["cc", "-shared", "-fPIC", "-o", library := cluster.folder / "stall.so", source, "-ldl"])
    backup = f"backup --to {cluster.folder}/backups --keep 1"
    for turn in range(12):
        os.environ["LD_PRELOAD"] = str(library)
        first = start_command(cluster, backup)
        del os.environ["LD_PRELOAD"]
        time.sleep(1.5) if FAULT else first.wait()
        pad(cluster, "t", 10)
        done, _ = cluster.cli(backup), first.communicate()
        if done.returncode:
            return None
        name = done.stdout.split("Backup ")[1].split()[0]
        kept = json.loads(do(cluster, f"backup list --json --to {cluster.folder}/backups"))
        if (end := kept[-1]["partitions"][0]["end"]) < 10 * turn + 20:
            return f"backup {name} had {10 * turn + 20} records, and the store keeps only {[it['name'] for it in kept]}, with {end}"


@case
def keep_deletes_the_objects_of_a_backup_under_way(cluster):
    """N76, N4. A full backup is paused while two of the regular ones run. In the control those have no --keep."""
    cluster.grow(3), cluster.create("t"), pad(cluster, "t", 1000)
    do(cluster, backup := f"backup --to {(store := cluster.folder / 'backups')}")
    do(cluster, "quota set --for-client * --consume 1000000")
    running = start_command(cluster, f"{backup} --full")
    assert until(20, lambda: list(store.glob("records/2-*/0")))
    running.send_signal(signal.SIGSTOP)
    assert not list(store.glob("backups/2-*")), "the backup was too quick"
    [cluster.cli(backup + " --keep 48" * FAULT) for _ in range(2)]
    running.send_signal(signal.SIGCONT)
    output = running.communicate(timeout=150)[0]
    return (
        running.returncode
        and f"with four backups and --keep 48, the full one says: {output.splitlines()[-1].replace(str(store), 'STORE')}"
    )


@case(ci=True)
def killed_backup_leaves_a_part_of_an_object(cluster):
    """A put to a folder writes KEY#1 and renames it. A killed backup has left two such files, and one that is under way has a third."""
    cluster.grow(1), cluster.create("t"), put_lines(cluster, "t", range(10))
    store = cluster.folder / "backups"
    files = [store / it for it in ("records/1-0badcafe/0#1", "backups/1-0badcafe.json#1", "records/2-00c0ffee/0#1")]
    for file in files if FAULT else files[2:]:
        file.parent.mkdir(parents=True), file.write_text("a part")
    [do(cluster, f"backup --to {store} --keep 1") for _ in range(2)]
    return (left := [it.exists() for it in files]) != [False, False, True] and f"of those files, these are left: {left}"


@case(ci=True)
def backup_inherits_a_damaged_object(cluster):
    """A bit flips in the first backup. Three more are made from the sound cluster, and the last is restored."""
    cluster.grow(3), cluster.create("t"), produce_lines(cluster, "t", 3000)
    do(cluster, f"backup --to {(store := cluster.folder / 'backups')}")
    if FAULT:
        largest = max(store.rglob("*"), key=lambda file: file.stat().st_size)
        damaged = bytearray(largest.read_bytes())
        damaged[len(damaged) // 2] ^= 1
        largest.write_bytes(damaged)
    for _ in range(3):
        produce_lines(cluster, "t", 10)
        do(cluster, f"backup --to {store} --keep 2")
    second = second_cluster(cluster)
    if (done := second.cli(f"restore --consumers-restarted --from {store}", seconds=90)).returncode:
        return f"three later backups succeeded, and the last cannot be restored: {done.stderr.strip()[-120:]}"
    return unless_equal("t", everything(servers(cluster), "t"), everything(servers(second), "t"))


@case
def damaged_backup_is_named(cluster):
    """M5. A bit flips in the largest object. The other topic is then restored, and later the object is put back."""
    (
        cluster.grow(3),
        cluster.create("t"),
        cluster.create("u"),
        produce_lines(cluster, "t", 3000),
        produce_lines(cluster, "u", 10),
    )
    do(cluster, f"backup --to {(store := cluster.folder / 'backups')}")
    second, largest = second_cluster(cluster), max(store.rglob("*"), key=lambda file: file.stat().st_size)
    if FAULT:
        damaged = bytearray(sound := largest.read_bytes())
        damaged[len(sound) // 2] ^= 1
        largest.write_bytes(damaged)
        if (
            done := second.cli(f"restore --consumers-restarted --from {store}", seconds=90)
        ).returncode == 0 or largest.name not in done.stderr:
            return f"the restore ends with {done.returncode}: {done.stderr}"
        if second.write("t", batch(b"k", b"early")):
            return "a topic that is restored in part takes a write"
        do(second, f"restore --consumers-restarted --from {store} --exclude t")
        if second.write("t", batch(b"k", b"early")) or len(second.read("u")) != 10:
            return "--exclude has not restored just the other topic"
        largest.write_bytes(sound)
    do(second, f"restore --consumers-restarted --from {store} --topics t")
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

    (
        produce_lines(cluster, "t", 20_000),
        interrupt(cluster, f"backup --to {store} --keep 2", lambda: produce_lines(cluster, "t", 2000)),
    )
    interrupt(second, f"restore --consumers-restarted --from {store}", lambda: crash_one(second))
    wrong = unless_equal("t", everything(servers(cluster), "t"), everything(servers(second), "t"))
    return wrong or not until(20, lambda: second.write("t", batch(b"k", b"v"))) and "it takes no write"


@case(ci=True)
def torn_backup_takes_the_place_of_the_whole_one(cluster):
    """M8, X1, N4. A commit's marker waits for a topic whose only broker is down, and which the regular backup leaves out."""
    cluster.grow(4), place(cluster, "t", [1, 2, 3]), place(cluster, "u", [4])
    writer, store = producer(cluster, "a"), cluster.folder / "backups"
    begin(writer, "first", "t", "u"), writer.commit_transaction(20)
    do(cluster, backup := f"backup --to {store} --keep 1 --exclude u")
    begin(writer, "second", "t", "u")
    FAULT and (cluster.end(4), time.sleep(2))
    with suppress(KafkaException):
        writer.commit_transaction(20)
    assert until(20, lambda: "second" in committed_values(cluster, "t")), "the commit was not decided"
    done = cluster.cli(backup, seconds=150)
    torn = [it["may_be_torn"] for it in json.loads(do(cluster, f"backup list --to {store} --json"))]
    assert torn[-1] == FAULT, "the marker was not held back"
    (
        cluster.end(*cluster.running),
        do(second := second_cluster(cluster), f"restore --consumers-restarted --from {store}"),
    )
    found = done.returncode, torn, committed_values(second, "t")
    due = (1, [False, True], ["first"]) if FAULT else (0, [False], ["first", "second"])
    return found != due and f"the exit code, which backups are torn, and what is restored are {found}"
