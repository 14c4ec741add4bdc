"""The whole of the guide to upgrading, under load, with transactions, tiers, backups and a standby."""

import os
import re
import threading
import time

from confluent_kafka import Producer, TopicPartition
from confluent_kafka.admin import AdminClient
from shoal_rig.shell import until
from support.commands import addresses, do, said
from support.copy_load import KEYED, OUTPUTS, PARTITIONS, TOPICS, Load, bounds, insist, read
from support.groups import member
from support.machines import found_anew, roll, start_all
from support.paths import LAST_RELEASE, OF_VERSION_11
from support.rig import case
from support.standbys import mirror, second_cluster, take_over
from support.stock_clients import servers
from support.tiering import claim


class Follower:
    """A member of a group that reads the committed records of a tiered topic, through all of it."""

    def __init__(self, settings):
        self.seen, self.over = {("tiered", it): {} for it in PARTITIONS}, threading.Event()
        self.thread = threading.Thread(target=self.work, args=[member(settings, "tiered")], daemon=True)
        self.thread.start()

    def work(self, consumer):
        while not self.over.is_set():
            if (it := consumer.poll(0.2)) is not None and not it.error():
                self.seen["tiered", it.partition()][it.offset()] = it.key().decode(), it.value()
        consumer.close()

    def has_seen(self, records):
        until(30, lambda: self.seen == records), self.over.set(), self.thread.join()
        return self.seen == records


def give_a_store(environment, folder):
    folder.mkdir()
    environment["SHOAL_OBJECT_STORE"] = str(folder)


def trim(settings, load):
    found = bounds(settings)
    load.floors |= {("trimmed", it): max(0, found["trimmed", it][1] - 20) for it in PARTITIONS}
    asked = [TopicPartition("trimmed", it, load.floors["trimmed", it]) for it in PARTITIONS]

    def delete():
        admin = AdminClient(settings)
        [it.result() for it in admin.delete_records(asked).values()]

    insist(delete)


def jobs_after_aborts(load):
    return {(worker, it + 1) for worker in OUTPUTS for it in load.aborted[worker]}


def failed_jobs(load, excused):
    for worker in OUTPUTS:
        done, aborted = set(load.done[worker]), set(load.aborted[worker])
        if failed := [it for it in range(1, max(done)) if it not in done | aborted and (worker, it) not in excused]:
            yield f"jobs {failed[:5]} of {worker} failed"


def journey(cluster, old):
    """Yields each stage, with what is wrong after it."""
    new, cluster.shoal = cluster.shoal, old
    give_a_store(cluster.environment, store := cluster.folder / "store"), cluster.grow(3)
    give_a_store(os.environ, cluster.folder / "standbys-store")
    standby, settings, source = second_cluster(cluster), servers(cluster), addresses(cluster)
    for topic, configs in TOPICS.items():
        do(cluster, f"topic create {topic} --partitions 2" + "".join(f" --set {it}" for it in configs.split()))
    # The mirror of 0.4.0 is not to be overtaken, which other cases try.
    [do(cluster, f"topic set {it} delete.retention.ms=1d") for it in KEYED]
    writer = Producer(settings)
    [writer.produce("input", "v", f"-{it}", 0) for it in range(10_000)]
    assert writer.flush(30) == 0, "no write is taken"
    load, follower, running = Load(settings), Follower(settings), mirror(source, standby)
    assert until(60, lambda: any(store.glob("*/*/0/*"))), "nothing is uploaded"

    backups = {}

    def back_up():
        began = time.monotonic()
        told = do(cluster, f"backup --to {cluster.folder}/backups")
        backups[re.search(r"Backup (\S+) holds", told)[1]] = began

    for stage, program in ("the upgrade", new), ("the way back", old), ("the second upgrade", new):
        cluster.shoal == old and back_up()
        for site in standby, cluster:
            trim(settings, load), roll(site, program, sorted(site.running)), time.sleep(2)
            site.shoal = program
        # Each of these stages restarts brokers of the old release: see restart-fails-the-transaction-after-an-abort.
        excused = jobs_after_aborts(load) if old == OF_VERSION_11 else set()
        yield stage, failed_jobs(load, excused)

    do(cluster, "raise-version 13"), claim(cluster), do(standby, "raise-version 13"), claim(standby)
    running.kill()
    running = mirror(source, standby)
    time.sleep(5), trim(settings, load), back_up()
    yield "the raise", failed_jobs(load, excused)

    cluster.end(1, 2, 3), start_all(cluster, (1, 2, 3)), claim(cluster), time.sleep(5), load.stop()
    yield "the blackout", load.check_promoted(settings, time.monotonic())
    if not follower.has_seen(read(settings, ["tiered"])):
        yield "the blackout", ["the group has seen other records than the log has"]

    verify = f"mirror verify --from {source}"
    if not until(30, lambda: standby.cli(verify).returncode == 0):
        yield "the last copy", [said(standby.cli(verify))]
    time.sleep(3), running.kill(), cluster.end(1, 2, 3), take_over(standby)
    yield "the forced promotion", load.check_promoted(servers(standby), time.monotonic())

    standby.end(7, 8, 9), start_all(cluster, (1, 2, 3))
    give_a_store(cluster.environment, cluster.folder / "new-store"), found_anew(cluster)
    assert len(backups) == 3, backups
    for name, began in backups.items():
        do(cluster, f"restore --from {cluster.folder}/backups --backup {name} --consumers-restarted")
        yield f"the restore of {name}", load.check_promoted(settings, began)
        [do(cluster, f"topic delete {it} --yes") for it in TOPICS]


def unless_whole(cluster, old):
    for stage, findings in journey(cluster, old):
        if wrong := list(findings):
            return f"after {stage}, {'; '.join(wrong[:4])}"


@case
def last_release_is_upgraded_taken_back_and_upgraded_whole(cluster):
    """U1 to U3, M1, M6. Both sites roll forward, back and forward, and are raised. No write may fail meanwhile. The source then has
    a blackout, and is lost. Two backups of the last release are restored, and one of this release that adds to them."""
    return unless_whole(cluster, LAST_RELEASE)


@case
def version_11_is_upgraded_taken_back_and_upgraded_whole(cluster):
    """The same from 0.4.0. While its brokers restart, the transaction after an abort may fail."""
    return unless_whole(cluster, OF_VERSION_11)
