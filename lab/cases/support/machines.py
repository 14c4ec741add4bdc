"""Faults of machines: restarts, snapshots, power cuts and names."""

import random
import re
import shutil
import signal
import struct
import threading
import time
from collections.abc import Sequence
from contextlib import contextmanager
from pathlib import Path

from confluent_kafka import Producer
from shoal_rig.codec import batch, string
from shoal_rig.disk import put_back
from shoal_rig.shell import sh, until
from support.commands import at_broker, cli_at, status_at
from support.paths import OF_VERSION_11
from support.placement import place_with_configs
from support.requests import in_sync, put, set_retention
from support.rig import FAULT, Cluster, ask, host
from support.stock_clients import servers


def start_without_logs(cluster):
    cluster.end(1, 2, 3)
    for broker in (1, 2, 3):
        (cluster.data(broker) / "logs").rename(cluster.folder / f"logs-{broker}")
        cluster.start(broker)
    time.sleep(3)


def floating(cluster, size):
    cluster.segment(size)
    cluster.flags = {broker: f"--floating-ip 10.9.0.10{broker}" for broker in range(1, size + 1)}
    cluster.grow(3)
    cluster.create("t", "--partitions 6")


def snapshots(cluster, brokers, meanwhile, others=(), pause_s=0, unattended=False):
    """After a blackout of five, these brokers start from snapshots of their devices that lack what was done meanwhile."""
    cluster.grow(5), place_with_configs(cluster, "t", [1, 2, 3])
    unattended and cluster.go_unattended()
    assert put(cluster, "t", batch(b"k", b"v", 100))
    time.sleep(3)
    for broker in brokers:
        (
            cluster.running[broker].send_signal(signal.SIGSTOP),
            sh(f"cp -a {cluster.data(broker)} {cluster.folder}/{broker}.old"),
        )
        cluster.running[broker].send_signal(signal.SIGCONT)
    assert until(10, meanwhile)
    time.sleep(pause_s), cluster.end(*cluster.running)
    for broker in brokers:
        FAULT and put_back(cluster.data(broker), cluster.folder / f"{broker}.old")
    for broker in (*brokers, *others):
        cluster.start(broker)


def setting_after_snapshots(cluster, more, by_command=False):
    """Whether a longer retention stands. Four voters come back from snapshots that lack it, and the fifth starts 15 s later."""

    def later():
        return all(set_retention(1, 1_234_567_890 + n) for n in range(more + 1))

    snapshots(cluster, [1, 2, 4, 5], later, pause_s=3, unattended=not by_command)
    by_command and cluster.go_on_without(3)
    time.sleep(15), cluster.start(3), time.sleep(15)

    def described():
        return ask(1, 32, 1, struct.pack(">ib", 1, 2) + string("t") + struct.pack(">ib", -1, 0)).data

    assert until(20, lambda: b"retention.ms" in described())
    return b"123456789" in described()


# No client with stock settings gives up on a silent broker by itself as soon as this.
TOO_LONG_S = 10


def cut_power(cluster, broker):
    sh(f"ip link set v{broker} down")
    cluster.end(broker)


def crash_one(cluster):
    victim = random.choice(list(cluster.running))
    cluster.end(victim), time.sleep(random.uniform(0, 2)), cluster.start(victim)


def found_anew(cluster):
    cluster.end(1, 2, 3), [cluster.wipe(broker) for broker in (1, 2, 3)]
    cluster.size = 0
    cluster.grow(3)


def start_with(cluster, broker, before=(), **changes):
    """Starts a broker as `cluster.start` does, but with some flags changed, and perhaps through another command."""
    cluster.harm(broker)
    cluster.start(broker, before, **changes)


def adopt_backups(cluster, first):
    join = ",".join(f"{host(first + at)}:9093" for at in range(3))
    for at in range(3):
        sh(f"cp -a {cluster.data(1 + at)}.backup {cluster.data(first + at)}")
        start_with(cluster, first + at, id=1 + at, join=join)
    assert cluster.tell_seeds("adopt", join).returncode == 0


def term_to_give(cluster, broker):
    return until(30, lambda: re.search(r"--take-over (\d+)", at_broker(cluster, broker, "status").stdout))[1]


def take_over(cluster, broker):
    term = term_to_give(cluster, broker)
    cluster.stop(broker), cluster.start(broker, take_over=term)


def replace_disk(cluster, broker):
    cluster.stop(broker), cluster.wipe(broker), cluster.reboot(broker), cluster.start(broker)
    assert until(20, lambda: status_at(cluster, broker).get("registered")), "it did not return"


def take_over_by_runbook(cluster, *survivors):
    """Follows the runbook for a lost majority, as far as the forcing of leaders. If one survivor refuses, the next is asked."""

    def takes_over(survivor):
        term = until(20, lambda: re.search(r"--take-over (\d+)", cli_at(cluster, survivor, "status").stdout))
        if term:
            cluster.stop(survivor), start_with(cluster, survivor, take_over=term[1])
            return until(15, cluster.controller) or cluster.end(survivor) or cluster.start(survivor)

    assert any(map(takes_over, survivors)), "nobody took over"
    time.sleep(5)
    cluster.cli("force-leader --yes")


def return_empty(cluster, *brokers):
    for broker in brokers:
        cluster.wipe(broker), cluster.start(broker)
    time.sleep(4)
    cluster.cli("losses acknowledge")


def name_hosts(cluster, **brokers):
    """Makes these names, and no others, stand for the addresses of these brokers."""
    hosts, is_first = cluster.folder / "hosts", not (cluster.folder / "hosts").exists()
    hosts.write_text("".join(f"{host(broker)} {name}\n" for name, broker in brokers.items()))
    is_first and sh(f"mount --bind {hosts} /etc/hosts")


def found_by_names(cluster, join, **brokers):
    name_hosts(cluster, **brokers)
    cluster.size = 3
    for broker in (1, 2, 3):
        start_with(cluster, broker, join=join)
    cluster.found(join)
    if len(brokers) == 1:
        # The only seed takes nobody in until its own list names another.
        assert until(20, lambda: cluster.http(1, "/readyz"))
        cluster.stop(1), start_with(cluster, 1, join=f"{join},{host(2)}:9093")
    assert cluster.healthy()
    cluster.create("t")
    assert put(cluster, "t", batch(b"k", b"v", 100))


def back_up(cluster, broker):
    cluster.stop(broker)
    shutil.copytree(cluster.data(broker) / "logs", cluster.folder / "backup")
    cluster.start(broker)
    assert until(20, lambda: broker in in_sync("t"))
    time.sleep(3)


def restore(cluster, broker):
    shutil.rmtree(cluster.data(broker) / "logs")
    (cluster.folder / "backup").rename(cluster.data(broker) / "logs")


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


def old_cluster(cluster, size, release=OF_VERSION_11):
    new, cluster.shoal = cluster.shoal, release
    cluster.grow(size), cluster.create("t")
    cluster.shoal = new


def files_of(cluster: Cluster, broker: int) -> dict[str, int]:
    return {str(file): hash(file.read_bytes()) for file in cluster.data(broker).rglob("*") if file.is_file()}


def upgrade_by_full_stop(cluster: Cluster) -> None:
    """The only way on from a cluster version below 11. The cluster raises itself to that."""
    brokers = list(cluster.running)
    cluster.end(*brokers, how=signal.SIGTERM)
    for broker in brokers:
        cluster.start(broker)
    assert cluster.healthy(60), "the cluster does not serve after its upgrade"


def take_snapshots(cluster, brokers):
    for broker in brokers:
        cluster.running[broker].send_signal(signal.SIGSTOP)
        sh(f"cp -a --sparse=always {cluster.data(broker)} {cluster.data(broker)}.old")
        cluster.running[broker].send_signal(signal.SIGCONT)


def go_back(cluster, brokers):
    for broker in brokers if FAULT else ():
        put_back(cluster.data(broker), Path(f"{cluster.data(broker)}.old"))


def start_all(cluster: Cluster, brokers: Sequence[int]) -> None:
    for broker in brokers:
        cluster.start(broker)
