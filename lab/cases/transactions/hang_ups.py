"""Connections that a broker closes so that librdkafka looks for its coordinator."""

import subprocess
import threading
import time

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from shoal_rig.shell import until
from support.rig import FAULT, Cluster, case, host
from support.stock_clients import servers

HIDDEN = {} if FAULT else {"client.software.name": "other", "client.software.version": "1"}


def transactional(cluster: Cluster, settings: dict[str, str]) -> Producer:
    cluster.grow(1)
    cluster.create("t", "--partitions 1 --copies 1")
    producer = Producer({"bootstrap.servers": host(1), "transactional.id": "x", "log_level": 0} | settings | HIDDEN)
    producer.init_transactions(30)
    return producer


def send_offsets(producer: Producer) -> None:
    member = Consumer({"group.id": "g", "log_level": 0}).consumer_group_metadata()
    producer.send_offsets_to_transaction([TopicPartition("t", 0, 1)], member, 40)


@case(fails="kcat exits with 1: .*All broker connections are down")
def innocent_connections_are_closed(cluster):
    """X11. A producer with kcat's library leaves amid a transaction, and a kcat then waits 4 s for its input.
    The control hides the producer's library."""
    told = subprocess.run(["kcat", "-V"], text=True, capture_output=True, check=True).stdout
    version = told.split("librdkafka ")[1].split()[0]
    producer = transactional(cluster, {"client.software.name": "librdkafka", "client.software.version": version})
    producer.begin_transaction()
    send_offsets(producer)
    del producer
    cluster.stop(1), cluster.start(1)
    assert cluster.healthy()
    kcat = subprocess.run(f"(sleep 4; echo line) | kcat -P -b {host(1)} -t t", shell=True, capture_output=True)
    return kcat.returncode != 0 and f"kcat exits with {kcat.returncode}: {kcat.stderr.decode().splitlines()[-1]}"


@case(ci=True)
def throttled_producer_is_hung_up_on(cluster: Cluster) -> str | bool:
    """A producer is over its quota, so its offsets wait behind its writes. Nothing has failed."""
    cluster.environment["SHOAL_LOG"] = "debug"
    producer = transactional(cluster, {})
    assert cluster.cli("quota set --for-client * --produce 100000").returncode == 0
    began = time.monotonic()
    for _ in range(6):
        producer.begin_transaction()
        for number in range(500):
            producer.produce("t", bytes(1000))
            if number % 100 == 0:
                time.sleep(0.02)
        send_offsets(producer)
        producer.commit_transaction(40)
    hang_ups = (cluster.folder / "1.log").read_text().count("coordinator that it has dropped")
    return hang_ups > 0 and f"it was hung up on {hang_ups} times, and took {time.monotonic() - began:.0f} s"


@case(ci=True)
def ended_transaction_ends_kcat(cluster: Cluster) -> str | bool:
    """A producer with kcat's library leaves before it commits. Once that has timed out, a kcat waits 4 s for its input."""
    about = subprocess.run(["kcat", "-V"], text=True, capture_output=True, check=True).stdout
    software = {
        "client.software.name": "librdkafka",
        "client.software.version": about.split("librdkafka ")[1].split()[0],
    }
    producer = transactional(cluster, software | {"transaction.timeout.ms": "10000"})
    producer.begin_transaction()
    send_offsets(producer)
    del producer
    time.sleep(15)
    assert "No transaction" in cluster.cli("transaction list").stdout
    kcat = subprocess.run(f"(sleep 4; echo line) | kcat -P -b {host(1)} -t t", shell=True, capture_output=True)
    return kcat.returncode != 0 and f"kcat exits with {kcat.returncode}"


def hangs_after_a_blackout(cluster, settings):
    cluster.grow(3), cluster.create("t")
    stock = {"bootstrap.servers": servers(cluster)["bootstrap.servers"], "log_level": 0}
    membership, commits = Consumer({**stock, "group.id": "g"}).consumer_group_metadata(), []
    writer = Producer({**stock, "transactional.id": "a", **settings})
    writer.init_transactions(20)

    def work():
        while True:
            writer.begin_transaction()
            try:
                writer.produce("t", b"x")
                writer.send_offsets_to_transaction([TopicPartition("t", 0, len(commits))], membership)
                writer.commit_transaction()
                commits.append(time.monotonic())
            except KafkaException:
                writer.abort_transaction()

    (worker := threading.Thread(target=work, daemon=True)).start()
    for _ in range(4):
        time.sleep(2), cluster.end(1, 2, 3), time.sleep(1), [cluster.start(broker) for broker in (1, 2, 3)]
        assert cluster.healthy()
        before = len(commits)
        if not until(30, lambda: len(commits) > before):
            assert worker.is_alive(), "the producer has failed"
            return "it has committed nothing for 30 s in a healthy cluster"


@case(ci=True)
def librdkafka_hangs_after_a_blackout(cluster):
    """P59. A stock producer commits offsets in each transaction, and every broker is killed, up to four times."""
    return hangs_after_a_blackout(cluster, {} if FAULT else {"metadata.recovery.strategy": "none"})


@case
def renamed_librdkafka_hangs_after_a_blackout(cluster):
    """P59. The same, under a wrapper that hides the library's name. The control does not hide it."""
    hidden = {"client.software.name": "other", "client.software.version": "1"}
    return hangs_after_a_blackout(cluster, hidden if FAULT else {})
