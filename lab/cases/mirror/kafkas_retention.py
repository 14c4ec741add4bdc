"""What Kafka still serves must outlast the promotion of its copy."""

import time

from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import NewTopic
from shoal_rig.shell import until
from support.commands import do, said
from support.kafka import KAFKA, PROPERTIES, launch_kafka, start_kafka
from support.rig import FAULT, case, host
from support.standbys import mirror, site, take_over
from support.stock_clients import everything, servers

OF_KAFKA = KAFKA["bootstrap.servers"]


def write_to_kafka(topic, count):
    writer, errors = Producer(KAFKA), []
    [writer.produce(topic, "confirmed", on_delivery=lambda error, _: errors.append(error)) for _ in range(count)]
    assert not writer.flush(30) and errors == [None] * count, "Kafka takes no writes"


@case
def another_kafka_brokers_retention_empties_the_copy(cluster):
    """One of Kafka's two brokers has a short retention in its own file, and no copy of the topics. In the control the files agree."""
    own = f"process.roles=broker\nnode.id=2\nlisteners=PLAINTEXT://{host(8)}:9092\n"
    admin = start_kafka(cluster)
    launch_kafka(cluster, "kafka-2", PROPERTIES + own + "log.retention.ms=10000\n" * FAULT)
    assert until(90, lambda: len(admin.list_topics(timeout=30).brokers) == 2), "the second broker does not join"
    topics = "abcd"  # The broker that answers last counts, so each promotion is a draw.
    for topic in topics:
        (
            admin.create_topics([NewTopic(topic, 1, replica_assignment=[[1]])])[topic].result(30),
            write_to_kafka(topic, 100),
        )
    check = (target := site(cluster, 1)).cli(f"mirror check --from {OF_KAFKA}")
    for topic in topics:
        mirror(OF_KAFKA, target, flags := f"--topics {topic}")
        assert until(40, lambda: len(target.read(topic)) == 100), "nothing is copied"
        assert until(60, lambda: not target.cli(f"mirror promote --from {OF_KAFKA} {flags}").returncode), (
            "nothing is promoted"
        )
    until(30, lambda: time.sleep(1) or not all(map(target.read, topics)))
    here, there = [len(target.read(it)) for it in topics], [len(everything(KAFKA, it)) for it in topics]
    return (
        here != there
        and f"Kafka keeps {there} records for 30 days, and the promoted copies have {here}. The check said: {said(check)[-20:]}"
    )


@case
def planned_promotion_expires_what_a_group_has_yet_to_read(cluster):
    """Kafka still serves overdue records from its open segment, and a stopped group has not read them. The control promotes by force."""
    admin = start_kafka(cluster, PROPERTIES + "log.retention.check.interval.ms=1000\nlog.initial.task.delay.ms=1000\n")
    (
        admin.create_topics([NewTopic("t", 1, 1, config={"retention.ms": "40000"})])["t"].result(30),
        write_to_kafka("t", 100),
    )
    group = {"group.id": "g", "enable.auto.commit": False, "auto.offset.reset": "earliest"}
    (reader := Consumer(KAFKA | group)).commit(offsets=[TopicPartition("t", 0, 10)], asynchronous=False), reader.close()
    mirror(OF_KAFKA, target := site(cluster, 1))
    for _ in range(30):
        time.sleep(2), write_to_kafka("t", 1)
    assert until(10, lambda: len(target.read("t")) == 130), "the copy is not whole"
    do(target, f"mirror promote --from {OF_KAFKA}") if FAULT else take_over(target)
    time.sleep(10), (reader := Consumer(servers(target) | group)).subscribe(["t"])
    first, there = reader.poll(20).offset(), min(everything(KAFKA, "t"))[1]
    assert there == 0, "Kafka has expired them too"
    return first != 10 and f"the group had committed 10, and gets {first} next. Kafka still serves every record"
