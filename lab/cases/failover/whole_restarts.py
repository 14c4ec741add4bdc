"""Clients that outlast a clean stop of every broker."""

import os
import signal
import struct
import subprocess
import sys
import time
from collections import Counter
from contextlib import suppress
from threading import Event, Thread

from confluent_kafka import Producer
from shoal_rig.codec import NO_ANSWER
from shoal_rig.shell import sh, until
from support.rig import FAULT, HERE, ask, case, host

SEEDS = ",".join(map(host, (1, 2, 3)))
CLIENT = """
import sys, time
from confluent_kafka import Consumer, Producer
boot, name = sys.argv[1:]
common = {"bootstrap.servers": boot, "debug": "metadata"}  # Only to see what it was told.
say = lambda: print(flush=True)
if name.startswith("producer"):
    producer = Producer(common)
    while True:
        producer.produce("t", b"x", on_delivery=lambda error, _: error or say()), producer.poll(0), time.sleep(0.05)
consumer = Consumer({**common, "group.id": name})
consumer.subscribe(["t"])
while True:
    any(not record.error() for record in consumer.consume(100, 0.1)) and say()
"""


@case(fails=r"these do nothing: .*told of no brokers: \[\]", flaky=True)
def clean_stop_lists_no_brokers(cluster):
    """SIZE brokers get SIGTERM together, and start again. CONTROL=1 sends SIGKILL instead."""
    size, wait = int(os.environ.get("SIZE", 3)), int(os.environ.get("WAIT", 60))
    cluster.grow(size), cluster.create("t", "--partitions 3")
    brokers, names = list(cluster.running), [f"{kind}{n}" for kind in ("producer", "consumer") for n in range(8)]

    def file(name, end):
        return cluster.folder / f"{name}.{end}"

    for name in names:
        subprocess.Popen(
            [sys.executable, "-c", CLIENT, ",".join(map(host, brokers)), name],
            stdout=open(file(name, "out"), "w"),
            stderr=open(file(name, "err"), "w"),
        )

    def silent():
        return [
            name
            for name in names
            if not file(name, "out").stat().st_size or time.time() - file(name, "out").stat().st_mtime > 2
        ]

    assert until(30, lambda: not silent())
    for round in range(1, int(os.environ.get("ROUNDS", 8)) + 1):
        cluster.end(*brokers, how=signal.SIGTERM if FAULT else signal.SIGKILL), time.sleep(2)
        [cluster.start(broker) for broker in brokers]
        assert cluster.healthy()
        if not until(wait, lambda: not silent()):
            told = [name for name in names if " 0 brokers, " in file(name, "err").read_text()]
            return f"{wait} s after restart {round} the cluster is Healthy, and these do nothing: {silent()}; told of no brokers: {told}"
    told = sum(" 0 brokers, " in file(name, "err").read_text() for name in names)
    return told and f"{told} were told of no brokers"


@case
def stop_all_strands_clients(cluster):
    """Upgrades: "stop every broker, and then start the new ones". The control stops them with SIGKILL."""
    everyone, listed = range(1, int(os.environ.get("BROKERS", 3)) + 1), Counter()
    cluster.grow(len(everyone)), cluster.create("t", "--partitions 6")
    end = time.monotonic() + 100
    for round in range(1, 99):
        settings = {"bootstrap.servers": ",".join(map(host, everyone)), "enable.idempotence": True, "log_level": 0}
        producers, done = [Producer(settings) for _ in range(12)], Event()

        def write():
            while not done.wait(0.03):
                for producer in producers:
                    len(producer) < 100 and producer.produce("t", b"v", os.urandom(2)), producer.poll(0)

        def watch(broker):
            while not done.wait(0.01):
                with suppress(*NO_ANSWER):
                    listed[ask(broker, 3, 1, struct.pack(">i", 0), 1).take("i")] += 1

        threads = [Thread(target=write), *(Thread(target=watch, args=(broker,)) for broker in everyone)]
        [thread.start() for thread in threads], time.sleep(1.5)
        cluster.end(*everyone, how=signal.SIGTERM if FAULT else signal.SIGKILL)
        [cluster.start(broker) for broker in everyone]
        assert cluster.healthy()
        done.set(), [thread.join() for thread in threads]
        late = time.monotonic() + 60
        if stuck := sum(producer.flush(max(0.1, late - time.monotonic())) > 0 for producer in producers):
            return f"in round {round}, {stuck} of 12 producers deliver nothing for 60 s to a Healthy cluster; answers by count of brokers: {dict(listed)}"
        if time.monotonic() > end:
            return None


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
    sh(f"cc -shared -fPIC -o {cluster.folder}/slow_lock.so {HERE}/programs/preload/slow_lock.c -ldl")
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


@case(fails="have deadlocked", flaky=True)
def consumer_stands_still_after_a_whole_restart(cluster):
    """All brokers stop and start again. Two get SIGTERM 5 ms apart. The control sends SIGKILL."""
    return restart_all(cluster, 0.005)


@case(fails="but the old one does not")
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
