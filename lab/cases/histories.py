"""A partition's name, epochs and offsets are used a second time."""

import shutil
import time
from collections import Counter

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewPartitions
from lower_epochs import N, clients
from quorums import look_through, place
from rig import FAULT, case, host
from shoal_rig.disk import put_back
from shoal_rig.shell import sh, until


@case
def grown_twice_has_one_epoch(cluster, by_command=False):
    """A topic gains a partition after a backup. Four brokers of five are put back, and it gains that one again."""
    everyone = range(1, 6)
    settings = {"bootstrap.servers": f"{host(1)}:9092,{host(2)}:9092", "log_level": 0}

    def grow_and_write(word):
        admin = AdminClient(settings)
        assert until(40, lambda: not admin.create_partitions([NewPartitions("t", 2, [[1, 2, 5]])])["t"].exception())
        time.sleep(2)
        producer, errors = Producer(settings), []
        for _ in range(100):
            producer.produce("t", word, partition=1, on_delivery=lambda error, _: error and errors.append(error))
        assert producer.flush(40) == 0 and not errors, errors

    cluster.grow(5), time.sleep(3), place(cluster, "t", [1, 2, 5])
    cluster.cli("settings set auto.leader.rebalance.enable=false")
    by_command or cluster.go_unattended()
    time.sleep(2), cluster.end(*everyone)
    restored = everyone[:-1] if FAULT else everyone
    [sh(f"cp -a {cluster.data(b)} {cluster.folder}/{b}.snapshot") for b in restored]
    [cluster.start(b) for b in everyone]
    assert cluster.healthy()
    grow_and_write("lost")
    time.sleep(2), cluster.end(*everyone)
    [put_back(cluster.data(b), cluster.folder / f"{b}.snapshot") for b in restored]
    [cluster.start(b) for b in everyone[:-1]]
    by_command and cluster.go_on_without(5)
    time.sleep(12), grow_and_write("new")
    cluster.start(5), look_through(cluster, 1), time.sleep(15), cluster.cli("losses acknowledge")
    if not cluster.healthy(3):  # the runbook: "Stop it, move its `metadata` folder away, and start it again"
        cluster.end(5), shutil.rmtree(cluster.data(5) / "metadata"), cluster.start(5), time.sleep(8)
    cluster.cli("losses acknowledge")
    assert cluster.healthy()
    before = dict(Counter(cluster.read("t")))
    cluster.stop(1), time.sleep(1), cluster.stop(2), time.sleep(2), cluster.start(1), cluster.start(2)
    assert cluster.healthy()
    if (after := dict(Counter(cluster.read("t")))) != before:
        return f"the cluster is Healthy, and {before} has turned into {after}"
    is_kept = any((cluster.data(5) / "logs").glob("*t-1.0-100.committed"))
    return FAULT and not is_kept and "the records of the lost history were not set aside"


@case
def grown_twice_has_one_epoch_by_command(cluster):
    """The same under the defaults, with `shoal gone`."""
    return grown_twice_has_one_epoch(cluster, by_command=True)


@case
def recreated_topic_after_a_rolling_restart(cluster):
    """No fault at all: a rolling restart, and later the topic is made again under running consumers."""
    cluster.grow(3), cluster.create("t", f"--partitions {N}")
    write, seen = clients(cluster)
    assert set(write("base", 60).values()) == {N}
    for b in (1, 2, 3) * FAULT:
        cluster.stop(b), cluster.start(b)
        assert cluster.healthy()
    assert set(write("two", 60).values()) == {N}
    time.sleep(6)
    assert cluster.cli("topic delete t --yes").returncode == 0
    time.sleep(2), cluster.create("t", f"--partitions {N}")
    [write(word, 1) for word in "xyz"], write("w", 40)
    read = {client: len({it for it in lines if it[:2] in ("x ", "y ", "z ", "w ")}) for client, lines in seen.items()}
    return set(read.values()) != {4 * N} and f"records read of {4 * N}: {read}"
