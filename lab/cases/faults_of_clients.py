"""Faults of clients around transactions. With KAFKA=1 they run against Kafka."""

import os
import subprocess
import threading
import time

from confluent_kafka import KafkaException, Producer
from confluent_kafka.admin import NewTopic
from connectors import build
from on_kafka import start_kafka
from rig import FAULT, case, host
from shoal_rig.shell import sh
from split_sends_and_cuts import lay_out

READER = """package main

import ("context"; "fmt"; "os"; "github.com/segmentio/kafka-go")

func main() {
    reader := kafka.NewReader(kafka.ReaderConfig{Brokers: os.Args[1:], Topic: "t", IsolationLevel: kafka.ReadCommitted})
    for {
        if it, err := reader.ReadMessage(context.Background()); err == nil {
            fmt.Printf("%q\\n", it.Value)
        }
    }
}
"""

DRAINER = """package main

import ("context"; "os"; "github.com/segmentio/kafka-go")

func main() {
    reader := kafka.NewReader(kafka.ReaderConfig{Brokers: os.Args[1:], Topic: "t", IsolationLevel: kafka.ReadCommitted})
    for {
        if _, err := reader.ReadMessage(context.Background()); err == nil && reader.Lag() == 0 {
            return
        }
    }
}
"""


def transactional(cluster):
    if "KAFKA" in os.environ:
        admin = start_kafka(cluster)
        admin.create_topics([NewTopic("t", 1, replica_assignment=[[1, 2, 3]])])["t"].result()
    else:
        cluster.grow(3), lay_out(cluster, "t", [1, 2, 3])
    producer = Producer({"bootstrap.servers": host(2), "transactional.id": "x", "log_level": 0})
    producer.init_transactions(60)
    return producer


@case
def abort_of_librdkafka_hangs_after_a_reset(cluster):
    """It aborts while a write awaits its answer, and the connection is then reset. The control flushes before it aborts."""
    producer = transactional(cluster)
    producer.begin_transaction(), producer.produce("t", "a"), producer.flush()
    cluster.drop(1, f"ip saddr {host(1)} tcp sport 9092")
    producer.produce("t", "b"), time.sleep(0.1)
    threading.Timer(0.4, sh, [f"ss -K dst {host(1)} dport = 9092 > /dev/null; nft flush ruleset"]).start()
    FAULT or producer.flush()
    try:
        producer.abort_transaction(25)
    except KafkaException as error:
        return f"after 25 s the abort has not ended: {error.args[0].name()}"
    return None


@case
def kafka_go_reads_markers_as_records(cluster):
    """P11. Of three transactions the second is aborted. The control writes without transactions."""
    program, producer = build(cluster, READER), transactional(cluster)
    for value in "abc" * FAULT:
        producer.begin_transaction(), producer.produce("t", value), producer.flush()
        producer.abort_transaction() if value == "b" else producer.commit_transaction()
    FAULT or cluster.cli("produce t", "a\nc\n")
    read = subprocess.run(["timeout", "13", program, f"{host(1)}:9092"], text=True, capture_output=True).stdout.split()
    return read != ['"a"', '"c"'] and f"it has read {' '.join(read)}"


@case
def kafka_go_reaches_an_end_of_markers(cluster):
    """It reads until its lag is zero, which it never is if the last marker is kept from it."""
    program, producer = build(cluster, DRAINER), transactional(cluster)
    producer.begin_transaction(), producer.produce("t", "a"), producer.commit_transaction()
    time.sleep(1)
    return (
        subprocess.run(["timeout", "13", program, f"{host(1)}:9092"]).returncode != 0
        and "after 13 s its lag is not zero"
    )
