"""Apache Kafka, as a source of mirrors and as a twin."""

import os
import re
import subprocess
import time
from collections.abc import Mapping
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource, NewTopic
from shoal_rig.broker import launch
from shoal_rig.shell import until
from support.rig import HERE, Cluster, connect, host
from support.stock_clients import everything, servers

JAVA = ["java", "-XX:-UsePerfData", "-XX:TieredStopAtLevel=1", "-cp", f"{HERE.parents[1]}/target/java-tools/*"]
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


def format_kafka(properties):
    form = ["kafka.tools.StorageTool", "format", "-t", "casescasescasescasesca", "-c", properties]
    subprocess.run([*JAVA, *form], check=True, capture_output=True)


def launch_kafka(cluster, name, settings, environment=None):
    (properties := cluster.folder / f"{name}.properties").write_text(f"{settings}log.dirs={cluster.folder}/{name}")
    format_kafka(properties)
    with open(cluster.folder / f"{name}.log", "w") as log:
        return subprocess.Popen([*JAVA, "kafka.Kafka", properties], stdout=log, stderr=log, env=environment)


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


def configure(settings, topic, configs):
    entries = [ConfigEntry(*it, incremental_operation=AlterConfigOpType.SET) for it in configs.items()]
    admin = AdminClient(settings)
    [
        it.result(30)
        for it in admin.incremental_alter_configs(
            [ConfigResource("topic", topic, incremental_configs=entries)]
        ).values()
    ]


def retention(site):
    admin = AdminClient(servers(site))
    return next(
        it.result(30)["retention.ms"].value for it in admin.describe_configs([ConfigResource("topic", "t")]).values()
    )


class KafkaCluster(Cluster):
    """Kafka under an unchanged case. As in Shoal, the first three brokers vote, and topics have three replicas with two in sync."""

    jvm = (*JAVA, "-Xmx512m", "-XX:+UseSerialGC")
    more_configs: Mapping[str, object] = {}
    voters = 3

    def grow(self, size):
        new, self.size = range(self.size + 1, size + 1), size
        with ThreadPoolExecutor(size) as pool:
            list(pool.map(self.format, new))
        for broker in new:
            self.start(broker)
        assert self.healthy(150), "Kafka did not start"

    def format(self, broker):
        here, votes, replicas = host(broker), broker <= self.voters, min(self.size, 3)
        told = re.search(r"--advertise (\S+)", self.flags.get(broker, ""))
        configs = {
            "process.roles": "broker" + ",controller" * votes,
            "node.id": broker,
            "log.dirs": self.data(broker),
            "controller.quorum.voters": ",".join(
                f"{it}@{host(it)}:9093" for it in range(1, min(self.size, self.voters) + 1)
            ),
            "controller.listener.names": "CONTROLLER",
            "inter.broker.listener.name": "PEERS",
            "listener.security.protocol.map": "CLIENTS:PLAINTEXT,PEERS:PLAINTEXT,CONTROLLER:PLAINTEXT",
            "listeners": f"CLIENTS://{here}:9092,PEERS://{here}:9095" + f",CONTROLLER://{here}:9093" * votes,
            "advertised.listeners": f"CLIENTS://{told[1] if told else here + ':9092'},PEERS://{here}:9095",
            "broker.session.timeout.ms": 5000,
            "broker.heartbeat.interval.ms": 500,
            "auto.create.topics.enable": "false",
            "default.replication.factor": replicas,
            "min.insync.replicas": min(replicas, 2),
            "offsets.topic.replication.factor": replicas,
            "transaction.state.log.replication.factor": replicas,
            "transaction.state.log.min.isr": min(replicas, 2),
            "offsets.topic.num.partitions": 6,
            "transaction.state.log.num.partitions": 6,
            "log.retention.check.interval.ms": 2000,
            "log.initial.task.delay.ms": 2000,
            "leader.imbalance.check.interval.seconds": 5,
            "log.cleaner.dedupe.buffer.size": 4 << 20,
            **self.more_configs,
        }
        self.properties(broker).write_text("".join(f"{name}={value}\n" for name, value in configs.items()))
        format_kafka(self.properties(broker))

    def properties(self, broker):
        return self.folder / f"{broker}.properties"

    def start(self, broker):
        words = [*self.inside(broker).split(), *self.jvm, "kafka.Kafka", str(self.properties(broker))]
        self.running[broker] = launch(words, self.folder / f"{broker}.log", os.environ)

    def healthy(self, seconds=90):
        admin = AdminClient(servers(self))

        def is_whole():
            for broker in self.running:
                connect(broker).close()
            try:
                seen = admin.list_topics(timeout=3)
            except KafkaException:
                return False
            partitions = [it for topic in seen.topics.values() for it in topic.partitions.values()]
            return len(seen.brokers) == self.size and all(len(it.isrs) == len(it.replicas) for it in partitions)

        return until(seconds, is_whole) and not time.sleep(1)

    def cli(self, words, feed=None, seconds=40):
        noun, verb, topic, *_ = words.split()
        assert noun == "topic" and verb in ("create", "set"), f"`shoal {noun} {verb}` has no twin on Kafka"
        configs, admin = dict(re.findall(r"(\S+)=(\S+)", words)), AdminClient(servers(self))
        if verb == "create":
            partitions = int(re.search(r"--partitions (\d+)", words)[1])
            futures = admin.create_topics([NewTopic(topic, partitions, config=configs)])
        else:
            entries = [ConfigEntry(*it, incremental_operation=AlterConfigOpType.SET) for it in configs.items()]
            futures = admin.incremental_alter_configs([ConfigResource("topic", topic, incremental_configs=entries)])
        error = next(iter(futures.values())).exception(seconds)
        return subprocess.CompletedProcess(words, int(bool(error)), "", str(error))

    def read(self, topic):
        return [value.decode() for _, (_, _, value, _) in sorted(everything(servers(self), topic).items())]
