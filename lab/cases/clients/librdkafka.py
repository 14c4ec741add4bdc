"""Faults inside librdkafka."""

import os
import signal
import subprocess
import sys
import threading
import time

from confluent_kafka import OFFSET_BEGINNING, Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import NewTopic
from shoal_rig.codec import batch
from shoal_rig.shell import sh
from support.kafka import start_three_kafkas
from support.placement import place_partitions, stock
from support.rig import FAULT, HERE, case, host, hundred_records
from support.transactions import transactional


def unless_it_resumes(cluster, first_position):
    hundred_records(cluster)
    cluster.create("other")
    consumer = Consumer(stock(cluster, group_id="g", enable_auto_commit=False))
    consumer.list_topics("t", timeout=10)
    consumer.assign([TopicPartition("other", 0, 0)]), consumer.poll(2)
    leader = cluster.running[cluster.leader("t")]
    FAULT and leader.send_signal(signal.SIGSTOP)
    consumer.assign([TopicPartition("t", 0, first_position)]), time.sleep(0.3)
    consumer.assign([TopicPartition("t", 0, 80)]), time.sleep(0.1)
    leader.send_signal(signal.SIGCONT)
    offsets = [record.offset() for record in consumer.consume(200, timeout=5)]
    assert offsets, "nothing was read"
    return min(offsets) < 80 and f"it goes back to offset {min(offsets)}"


@case(ci=True, fails="it goes back to offset", flaky=True)
def librdkafka_rereads(cluster):
    """A consumer loses a partition while it asks for the earliest offset, and is given it back at offset 80."""
    return unless_it_resumes(cluster, OFFSET_BEGINNING)


@case
def librdkafka_that_starts_at_a_number_rereads_nothing(cluster):
    """The same, but its first position is a number, as it is after a commit."""
    return unless_it_resumes(cluster, 0)


@case
def librdkafka_reads_no_markers(cluster):
    """The topic of kafka-go-reads-markers-as-records: two commits, and an abort between them."""
    cluster.grow(3), place_partitions(cluster, "t", [1, 2, 3])
    (producer := Producer(stock(cluster, transactional_id="x"))).init_transactions(60)
    for value in "abc":
        producer.begin_transaction(), producer.produce("t", value), producer.flush()
        producer.abort_transaction() if value == "b" else producer.commit_transaction()
    (reader := Consumer(stock(cluster, group_id="g"))).assign([TopicPartition("t", 0, OFFSET_BEGINNING)])
    return (read := [it.value() for it in reader.consume(10, 8)]) != [b"a", b"c"] and f"it has read {read}"


VALIDATING_CONSUMERS = """
import os, sys, threading, time
from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, KafkaException, TopicPartition
heard, served = {}, set()
def read(number):
    settings = {"bootstrap.servers": sys.argv[1], "group.id": "g", "enable.auto.commit": False, "log_level": 0}
    consumer = Consumer(settings | {"statistics.interval.ms": 500, "stats_cb": lambda _: heard.update({number: time.monotonic()})})
    consumer.assign([TopicPartition("t", partition, 0, leader_epoch=0) for partition in range(200)])
    while True:
        served.update(number for record in consumer.consume(100, 0.2) if not record.error())
for number in range(20):
    threading.Thread(target=read, args=[number], daemon=True).start()
time.sleep(20)
print(len(heard), sum(at < time.monotonic() - 6 for at in heard.values()), len(served), flush=True)
os._exit(0)
"""


@case(ci=True, fails="have deadlocked", flaky=True)
def librdkafka_deadlock(cluster):
    """Consumers ask a leader where an epoch ended. It never answers, and is then fenced."""
    cluster.grow(3)
    place_partitions(cluster, "t", *[[3, 1, 2]] * 200)
    assert cluster.write("t", batch(b"k", b"v"))
    FAULT and cluster.drop(3, f"ip daddr {host(3)} tcp dport 9092")
    sh(f"cc -shared -fPIC -o {cluster.folder}/slow_lock.so {HERE}/programs/preload/slow_lock.c -ldl")
    slowed = {**os.environ, "LD_PRELOAD": f"{cluster.folder}/slow_lock.so"}
    consumers = subprocess.Popen(
        [sys.executable, "-c", VALIDATING_CONSUMERS, f"{host(1)}:9092"], env=slowed, stdout=subprocess.PIPE
    )
    time.sleep(5)
    cluster.end(3)
    ran, stopped, served = map(int, consumers.communicate()[0].split())
    assert ran == 20, "not every consumer ran"
    return (stopped or served < 20) and f"of 20 consumers, {stopped} have deadlocked and {served} have read the record"


@case(fails="the abort has not ended")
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
def librdkafka_deadlocks_on_kafka_too(cluster):
    """As librdkafka-deadlock."""
    admin = start_three_kafkas(cluster)
    admin.create_topics([NewTopic("t", 200, replica_assignment=[[3, 1, 2]] * 200)])["t"].result()
    producer = Producer({"bootstrap.servers": host(1), "log_level": 0})
    producer.produce("t", b"v", partition=0)
    assert producer.flush(60) == 0
    cluster.drop(3, f"ip daddr {host(3)} tcp dport 9092 tcp flags syn")
    sh(f"cc -shared -fPIC -o {cluster.folder}/slow_lock.so {HERE}/programs/preload/slow_lock.c -ldl")
    slowed = {**os.environ, "LD_PRELOAD": f"{cluster.folder}/slow_lock.so"}
    command = [sys.executable, "-c", VALIDATING_CONSUMERS, host(1)]
    consumers = subprocess.Popen(command, env=slowed, stdout=subprocess.PIPE)
    time.sleep(3)
    cluster.running[3].send_signal(signal.SIGKILL)
    ran, stopped, served = map(int, consumers.communicate()[0].split())
    print(f"of {ran} consumers, {stopped} have deadlocked and {served} have read the record", file=sys.stderr)
    return not stopped and "no consumer has deadlocked"
