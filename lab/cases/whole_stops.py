"""Clients of librdkafka that outlast a clean stop of every broker."""

import os
import signal
import subprocess
import sys
import time

from confluent_kafka import Producer
from rig import FAULT, HERE, case, host
from shoal_rig.shell import sh, until

CONSUMERS = """
import sys, threading, time
from confluent_kafka import Consumer, TopicPartition
heard, served = {}, set()
def read(number):
    settings = {"bootstrap.servers": sys.argv[1], "group.id": "g", "enable.auto.commit": False, "log_level": 0}
    consumer = Consumer(settings | {"statistics.interval.ms": 500, "stats_cb": lambda _: heard.update({number: time.monotonic()})})
    consumer.assign([TopicPartition("t", partition, 0) for partition in range(60)])
    while True:
        served.update(number for record in consumer.consume(100, 0.2) if not record.error())
for number in range(20):
    threading.Thread(target=read, args=[number], daemon=True).start()
for _ in sys.stdin:
    print(len(served), sum(at < time.monotonic() - 8 for at in heard.values()), flush=True)
"""
SEEDS = ",".join(map(host, (1, 2, 3)))


def writes(producer, partitions=1):
    errors = []
    for partition in range(partitions):
        producer.produce("t", b"v", partition=partition, on_delivery=lambda error, _: errors.append(error))
    return producer.flush(20) == 0 and not any(errors)


def restart_all(cluster, seconds_apart):
    """Broker 3 is told to stop just after broker 1. Its thread in each consumer is slowed, as in librdkafka-deadlock."""
    cluster.sync_ms, how = dict.fromkeys((1, 2, 3), 30), signal.SIGTERM if FAULT else signal.SIGKILL
    cluster.grow(3), cluster.create("t", "--partitions 60")
    assert writes(Producer({"bootstrap.servers": SEEDS}), 60)
    sh(f"cc -shared -fPIC -o {cluster.folder}/slow_lock.so {HERE}/slow_lock.c -ldl")
    slowed, pipe = {**os.environ, "LD_PRELOAD": f"{cluster.folder}/slow_lock.so"}, subprocess.PIPE
    consumers = subprocess.Popen(
        [sys.executable, "-c", CONSUMERS, SEEDS], env=slowed, stdin=pipe, stdout=pipe, text=True
    )

    def served_and_stopped():
        print(file=consumers.stdin, flush=True)
        return [int(it) for it in consumers.stdout.readline().split()]

    assert until(30, lambda: served_and_stopped() == [20, 0]), "the consumers do not read"
    for _ in range(6):
        time.sleep(4), cluster.running[1].send_signal(how)
        time.sleep(seconds_apart), cluster.running[3].send_signal(how)
        time.sleep(0.2), cluster.end(1, 2, 3, how=how), time.sleep(3)
        [cluster.start(broker) for broker in (1, 2, 3)]
        assert cluster.healthy()
    time.sleep(10)
    stopped = served_and_stopped()[1]
    return stopped and f"of 20 consumers, {stopped} have deadlocked"


@case
def consumer_stands_still_after_a_whole_restart(cluster):
    """All brokers stop and start again. Two get SIGTERM 5 ms apart. The control sends SIGKILL."""
    return restart_all(cluster, 0.005)


@case
def only_the_last_broker_is_listed(cluster):
    """The brokers stop one by one, and the last does not return. The producer has been told never to go back to its seeds.
    In the control it has the stock setting."""
    cluster.grow(3), cluster.create("t")
    strategy = "none" if FAULT else "rebootstrap"
    producer = Producer({"bootstrap.servers": SEEDS, "metadata.recovery.strategy": strategy, "log_level": 0})
    assert writes(producer)
    cluster.stop(1), cluster.stop(2)
    assert until(20, lambda: list(producer.list_topics("t", timeout=20).brokers) == [3])
    cluster.stop(3), cluster.start(1), cluster.start(2), cluster.go_on_without(3)
    assert writes(Producer({"bootstrap.servers": SEEDS, "log_level": 0})), "the cluster takes no writes"
    return not writes(producer) and "a new producer writes, but the old one does not"
