"""Backups while topics are deleted, or have no leader."""

import os
import threading
import time

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient
from shoal_rig.shell import until
from support.commands import do, put_lines, said
from support.groups import commit_partitions, find_coordinator
from support.rig import FAULT, case, connect
from support.sites import make, two_sites
from support.slow_store import S3
from support.standbys import site
from support.stock_clients import servers


@case
def backup_never_ends_while_topics_are_deleted(cluster):
    """A cluster with 4,000 partitions and 150 groups is backed up into a store 100 ms away, while old topics are deleted, two a second."""
    source, over = site(cluster, 1), threading.Event()
    admin, old = AdminClient(servers(source)), [f"old-{it}" for it in range(300)]
    S3(source, delay_s=0.1), make(admin, ["t"], 4000), make(admin, old)
    with connect(1, timeout=30) as link:
        for group in (f"g{it}" for it in range(150)):
            find_coordinator(link, group)
            assert until(10, lambda: not commit_partitions(link, group, range(4000)))

    def work():
        writer = Producer(servers(source))
        while not over.wait(0.5):
            [writer.produce("t", "value", os.urandom(4)) for _ in range(100)]
            FAULT and old and admin.delete_topics([old.pop()])

    (worker := threading.Thread(target=work)).start()
    done = source.cli("backup --to s3://bucket/backups", seconds=120)
    over.set(), worker.join()
    return done.returncode == 124 and "the backup has neither ended nor said why after 120 s"


@case
def leaderless_partition_stops_every_backup(cluster):
    """A broker dies that has the only copy of a scratch topic, and a backup is made. In the control that has three copies."""
    cluster.grow(3), cluster.create("t"), put_lines(cluster, "t", range(10))
    cluster.create("scratch", f"--partitions 1 --copies {1 if FAULT else 3}")
    cluster.end(cluster.leader("scratch")), time.sleep(10)
    done = cluster.cli(f"backup --to {cluster.folder}/backups", seconds=120)
    return not list(cluster.folder.glob("backups/backups/*.json")) and said(done)


@case(ci=True)
def deleted_compacted_topic_fails_a_backup(cluster):
    """A compacted topic is deleted while a backup checks what it keeps of the last one. The control's is not compacted."""
    store, left = S3(source := site(cluster, 1)), ["topic delete c --yes"]
    source.create("t"), source.create("c", "--partitions 1" + " --set cleanup.policy=compact" * FAULT)
    put_lines(source, "t", range(10)), put_lines(source, "c", range(10)), do(source, "backup --to s3://bucket/backups")
    store.before = lambda verb, key: verb == "GET" and "/records/" in key and left and do(source, left.pop())
    done = source.cli("backup --to s3://bucket/backups", seconds=100)
    assert not left, "the backup has read nothing of the last"
    return done.returncode and said(done)


@case
def deleted_named_topic_stops_every_backup(cluster):
    """Backups name two topics with --topics, and one of those is deleted. The control chooses them by a prefix."""
    source, _ = two_sites(cluster, "app-old", "app-new")
    words, chosen = f"backup --to {cluster.folder}/backups --topics", "app-old,app-new" if FAULT else "app-*"
    do(source, f"{words} {chosen}"), do(source, "topic delete app-old --yes")
    tries = [source.cli(f"{words} {it}") for it in (chosen, "app-new", "app-new --full", f"{chosen} --exclude app-old")]
    return (
        all(it.returncode for it in tries)
        and f"{said(tries[0]).split(';')[0]}; without it: {said(tries[2]).split('backups ')[-1]}"
    )
