"""Clients that wait for no lost coordinator, and are hung up on as if they did. The controls hide the library's name."""

import subprocess
import time

from confluent_kafka import Consumer, Producer, TopicPartition

from rig import FAULT, Cluster, case, host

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


@case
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


@case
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
