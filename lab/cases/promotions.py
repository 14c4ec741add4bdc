"""Promotions amid transactions, slow clients and groups that have moved."""

import random
import threading
import time
from collections import Counter

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic
from copies import second_cluster
from doors import do
from mirrors import KAFKA, addresses, everything, mirror, start_kafka
from rig import FAULT, case
from shoal_rig.shell import until
from transactions import servers


def transact(settings, name, topic, stop):
    """Each record tells its transaction, and how many records that has."""
    writer = Producer({**settings, "transactional.id": name, "linger.ms": 0, "retry.backoff.ms": 1})
    writer.init_transactions(60), writer.list_topics(topic, 20)
    for number in range(10**9):
        partitions, commits = random.sample(range(6), random.randint(1, 5)), number % 7 > 0
        writer.begin_transaction()
        [writer.produce(topic, f"{name} {number} {len(partitions) * commits}", partition=it) for it in partitions]
        writer.flush(30)
        writer.commit_transaction(30) if commits else writer.abort_transaction(30)
        if stop.is_set():
            return


def unless_promoted_whole(source, standby, turn):
    """In every other turn, one broker of the standby stands still while the mirror's last writes come."""
    admin, topic, stop = AdminClient(source), f"t{turn}", threading.Event()
    admin.create_topics([NewTopic(topic, 6)])[topic].result(), time.sleep(1)
    running = mirror(source["bootstrap.servers"], standby, f"--topics {topic}")
    writers = [threading.Thread(target=transact, args=(source, f"{it}{turn}", topic, stop)) for it in "abcd"]
    [it.start() for it in writers]
    try:
        assert until(90, lambda: len(standby.cli(f"consume {topic}").stdout.splitlines()) > 100), "nothing is copied"
        time.sleep(random.random())
        if turn % 2:
            standby.end(victim := min(standby.running)), time.sleep(0.15)
        if FAULT:
            running.kill()
    finally:
        stop.set(), [it.join() for it in writers]
    if turn % 2:
        standby.start(victim), standby.healthy()
    FAULT or time.sleep(5)
    do(standby, f"mirror promote --force --yes --topics {topic}"), running.kill(), time.sleep(6)
    read = Counter(it[2].decode() for it in everything(servers(standby), topic).values())
    if torn := {name: count for name, count in read.items() if count != int(name.split()[2])}:
        return f"of {len(read)} transactions, a committed reader gets a part of these: {torn}"


@case
def busy_standby_has_whole_transactions(cluster):
    """X1, M6. The mirror is killed amid transactions of four producers, and the standby is promoted by force. In the control it has caught up."""
    cluster.grow(3)
    source, second = {**servers(cluster), "bootstrap.servers": addresses(cluster)}, second_cluster(cluster)
    return next(filter(None, (unless_promoted_whole(source, second, turn) for turn in range(4))), None)


@case
def busy_standby_of_kafka_has_whole_transactions(cluster):
    """X1, M6. Likewise from Kafka, whose markers have no numbers."""
    start_kafka(cluster), cluster.grow(3)
    return next(filter(None, (unless_promoted_whole(KAFKA, cluster, turn) for turn in range(4))), None)
