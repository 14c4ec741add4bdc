"""Apache Kafka, as a source of mirrors and as a twin."""

import os
import subprocess

from confluent_kafka.admin import AdminClient
from shoal_rig.shell import until
from support.rig import HERE, host

KAFKA = {"bootstrap.servers": f"{host(9)}:9092", "log_level": 0}
PROPERTIES = f"""
process.roles=broker,controller
node.id=1
controller.quorum.voters=1@{host(9)}:9093
controller.listener.names=CONTROLLER
listeners=PLAINTEXT://{host(9)}:9092,CONTROLLER://{host(9)}:9093
offsets.topic.replication.factor=1
offsets.topic.num.partitions=2
transaction.state.log.replication.factor=1
transaction.state.log.min.isr=1
transaction.state.log.num.partitions=2
group.initial.rebalance.delay.ms=0
log.cleaner.backoff.ms=500
log.retention.hours=720
"""


def launch_kafka(cluster, name, settings, environment=None):
    (properties := cluster.folder / f"{name}.properties").write_text(f"{settings}log.dirs={cluster.folder}/{name}")
    java = ["java", "-XX:-UsePerfData", "-XX:TieredStopAtLevel=1", "-cp", f"{HERE.parents[1]}/target/java-tools/*"]
    form = ["kafka.tools.StorageTool", "format", "-t", "casescasescasescasesca", "-c", properties]
    subprocess.run([*java, *form], check=True, capture_output=True)
    with open(cluster.folder / f"{name}.log", "w") as log:
        return subprocess.Popen([*java, "kafka.Kafka", properties], stdout=log, stderr=log, env=environment)


def start_kafka(cluster, properties=PROPERTIES):
    launch_kafka(cluster, "kafka", properties)
    (admin := AdminClient(KAFKA)).list_topics(timeout=120)
    return admin


def add_kafka_broker(cluster, admin, clock_s):
    """It has the id 2, and its clock is so far ahead."""
    own = f"process.roles=broker\nnode.id=2\nlisteners=PLAINTEXT://{host(8)}:9092\n"
    cluster.harm(8, clock_s=clock_s)
    broker = launch_kafka(cluster, "kafka-2", PROPERTIES + own, os.environ | cluster.harm_of(8).environment())
    assert until(90, lambda: len(admin.list_topics(timeout=30).brokers) == 2), "the second broker does not join"
    return broker


def start_three_kafkas(cluster):
    """Three brokers, of which the first is the controller."""
    java = ["java", "-Xmx1g", "-XX:TieredStopAtLevel=1", "-cp", f"{HERE.parents[1]}/target/java-tools/*"]
    for broker in (1, 2, 3):
        settings = {
            "process.roles": "broker" + ",controller" * (broker == 1),
            "node.id": broker,
            "log.dirs": cluster.data(broker),
            "controller.quorum.voters": f"1@{host(1)}:9093",
            "controller.listener.names": "CONTROLLER",
            "listeners": f"PLAINTEXT://{host(broker)}:9092" + f",CONTROLLER://{host(1)}:9093" * (broker == 1),
            "broker.session.timeout.ms": 3000,
            "broker.heartbeat.interval.ms": 500,
        }
        file = cluster.folder / f"{broker}.properties"
        file.write_text("".join(f"{key}={value}\n" for key, value in settings.items()))
        quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
        subprocess.check_call([*java, "kafka.tools.StorageTool", "format", "-t", "k" * 21 + "A", "-c", file], **quiet)
        cluster.running[broker] = subprocess.Popen([*java, "kafka.Kafka", file], **quiet)
    admin = AdminClient({"bootstrap.servers": host(1), "log_level": 0, "reconnect.backoff.max.ms": 500})
    assert until(90, lambda: len(admin.list_topics(timeout=90).brokers) == 3), "Kafka did not start"
    return admin
