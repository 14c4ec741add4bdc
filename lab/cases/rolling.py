"""Changes that are made one restart at a time, under a writer: an upgrade, its undoing, and a new secret."""

import threading
import time
from contextlib import contextmanager

from confluent_kafka import KafkaException, Producer
from doors import do
from mirrors import commit, committed
from rig import FAULT, HERE, case
from shoal_rig.shell import until
from transactions import begin, producer, servers, unless_read

LAST_RELEASE = str(HERE.parents[1] / "target/last-release/shoal")
OF_VERSION_9 = str(HERE.parents[1] / "target/release-0.2.0/shoal")


@contextmanager
def writing(cluster):
    """An idempotent producer writes to t. Gives the values that it sends."""
    writer, sent, over = Producer({**servers(cluster), "enable.idempotence": True}), [], threading.Event()

    def work():
        while not over.wait(0.01):
            sent.append(str(len(sent))), writer.produce("t", sent[-1]), writer.poll(0)

    (thread := threading.Thread(target=work)).start()
    try:
        yield sent
    finally:
        over.set(), thread.join(), writer.flush(30)


def start_as(cluster, broker, program):
    usual, cluster.shoal = cluster.shoal, program
    cluster.start(broker)
    cluster.shoal = usual


def roll(cluster, program, brokers=(1, 2, 3)):
    for broker in brokers:
        cluster.stop(broker), start_as(cluster, broker, program)
        assert until(60, lambda: cluster.http(broker, "/readyz")) and cluster.healthy(), f"broker {broker} is not back"


def old_cluster(cluster, size, release=OF_VERSION_9):
    new, cluster.shoal = cluster.shoal, release
    cluster.grow(size), cluster.create("t")
    cluster.shoal = new


@case
def upgrade_is_undone(cluster):
    """U1, U2. While every broker is new, the operator does all that the new command line allows. Then all go back."""
    return go_forward_and_back(cluster, OF_VERSION_9)


@case
def upgrade_from_the_last_release_is_undone(cluster):
    """U1, U2. The same, from the last release."""
    return go_forward_and_back(cluster, LAST_RELEASE)


def go_forward_and_back(cluster, release):
    old_cluster(cluster, 3, release)
    with writing(cluster) as sent:
        roll(cluster, cluster.shoal), commit(servers(cluster), 7)
        (
            cluster.create("keyed", "--partitions 1 --set cleanup.policy=compact"),
            cluster.cli("produce keyed --key k", "v\n"),
        )
        for words in "topic set t remote.storage.enable=true", f"backup --to {cluster.folder}/b", "transaction list":
            cluster.cli(words)
        if FAULT:
            cluster.end(1), start_as(cluster, 1, release), cluster.healthy(), roll(cluster, release, (2, 3))
    found = committed(servers(cluster))
    return (
        unless_read(cluster, "t", sent)
        or unless_read(cluster, "keyed", ["v"])
        or found[0] != 7
        and f"the commit is {found}"
    )


@case
def raise_waits_for_every_broker(cluster):
    """U2, U3, X8. One broker is old, and then down too. After the raise its folder is given to the old binary again."""
    old_cluster(cluster, 4)
    with writing(cluster) as sent:
        roll(cluster, cluster.shoal)
        early = cluster.cli("raise-version 10").returncode == 0
        cluster.stop(4)
        if early or cluster.cli("raise-version 10").returncode == 0:
            return "the version is raised past an old broker"
        cluster.start(4), cluster.healthy()
        began = time.monotonic()
        try:
            return producer(cluster, "a") is not None and "a transactional producer starts at version 9"
        except KafkaException as failure:
            if not failure.args[0].fatal() or time.monotonic() > began + 10:
                return f"a transactional producer is not stopped at once: {failure}"
        do(cluster, "raise-version 10"), cluster.create("u")
        begin(writer := producer(cluster, "a"), "x", "u"), writer.commit_transaction(20)
        cluster.end(4)
        files = lambda: {file: hash(file.read_bytes()) for file in cluster.data(4).rglob("*") if file.is_file()}  # noqa: E731
        before = files()
        start_as(cluster, 4, OF_VERSION_9)
        if not until(20, cluster.running[4].poll) or files() != before:
            return "the old binary runs on a folder of the new version, or has changed it"
        cluster.start(4)
        assert cluster.healthy()
    return unless_read(cluster, "t", sent) or unless_read(cluster, "u", ["x"])


@case
def secret_is_changed_under_a_writer(cluster):
    """P120. The three rounds of docs/security.md. A broker with the old secret must then stay out."""
    cluster.grow(3), cluster.create("t")
    old, new = cluster.environment["SHOAL_CLUSTER_SECRET"], "another secret, and long enough for it"
    with writing(cluster) as sent:
        for secret, accepted in (old, new), (new, old), (new, None):
            cluster.environment.update(SHOAL_CLUSTER_SECRET=secret, SHOAL_ACCEPTED_SECRET=accepted)
            accepted or cluster.environment.pop("SHOAL_ACCEPTED_SECRET")
            before = len(sent)
            roll(cluster, cluster.shoal)
            if len(cluster.read("t")) <= before:
                return "no write was taken in a round"
    cluster.environment.update(SHOAL_CLUSTER_SECRET=old), cluster.harm(4), cluster.start(4)
    return (
        cluster.cli("status --wait 8 --expect 4").returncode == 0
        and "the old secret works"
        or unless_read(cluster, "t", sent)
    )
