"""Sources of Kafka 3, on ZooKeeper and on KRaft."""

import os
import re
import signal
import subprocess
import time

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient
from shoal_rig.shell import until
from support.kafka import KAFKA, PROPERTIES
from support.paths import TARGET
from support.rig import FAULT, case, host
from support.sites import OF_KAFKA, await_cut, make, unless_copied_once
from support.standbys import force, mirror, site


def java_of(version):
    assert os.path.isdir(jars := f"{TARGET}/kafka-{version}"), "run `cargo xtask fetch` first"
    return ["java", "-Xmx600m", "-XX:-UsePerfData", "-XX:TieredStopAtLevel=1", "-cp", f"{jars}/*"]


def format_3(version, file, log):
    words = ["kafka.tools.StorageTool", "format", "-t", "casescasescasescasesca", "-c", file]
    subprocess.run([*java_of(version), *words], stdout=log, stderr=log, check=True)


def start_kafka_3(cluster, version, has_zookeeper, more=""):
    """One broker, with ten records in each of the topics a, b and c. Gives its process."""
    java = java_of(version)
    file, log = cluster.folder / "kafka.properties", open(cluster.folder / "kafka.log", "w")
    common = f"\nadvertised.listeners=PLAINTEXT://{OF_KAFKA}\nlog.dirs={cluster.folder}/kafka\n{more}\n"
    if has_zookeeper:
        words = ["-Dzookeeper.admin.enableServer=false", "org.apache.zookeeper.server.ZooKeeperServerMain", "2181"]
        subprocess.Popen([*java, *words, cluster.folder / "zookeeper"], stdout=log, stderr=log)
        kept = re.sub(r"^(process|node|controller|listeners).*", "", PROPERTIES, flags=re.M)
        file.write_text(f"{kept}listeners=PLAINTEXT://{OF_KAFKA}\nzookeeper.connect=127.0.0.1:2181{common}")
    else:
        file.write_text(f"{PROPERTIES}listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT{common}")
        format_3(version, file, log)
    broker = subprocess.Popen([*java, "kafka.Kafka", file], stdout=log, stderr=log)
    (admin := AdminClient(KAFKA)).list_topics(timeout=90)
    make(admin, ["a", "b", "c"])
    writer, errors = Producer(KAFKA), []
    for topic in "abc" * 10:
        writer.produce(topic, "confirmed", on_delivery=lambda error, _: errors.append(error))
    assert not writer.flush(30) and errors == [None] * 30, "Kafka takes no writes"
    return broker


@case(ci=True)
def kafka_without_topic_ids_is_promoted_empty(cluster):
    """Kafka 3.0 still has the protocol version 2.7, so its topics have no ids. It is mirrored and lost, and the standby takes over."""
    kafka = start_kafka_3(cluster, "3.0.2", True, "inter.broker.protocol.version=2.7" * FAULT)
    running = mirror(OF_KAFKA, standby := site(cluster, 1))
    if not await_cut(standby):
        return FAULT and running.poll() is None and "the mirror neither takes a cut nor refuses this source"
    await_cut(standby), kafka.kill()
    done, counts = force(standby), {topic: len(standby.read(topic)) for topic in "abc"}
    is_wrong = done.returncode == 0 and set(counts.values()) != {10}
    return is_wrong and f"the topics have {counts} of 10 records each, but: {done.stderr.split('. Groups')[0]}"


@case(ci=True)
def kafka_3_on_zookeeper_cannot_be_mirrored(cluster):
    """Kafka 3.9 runs on ZooKeeper, with its defaults, and is mirrored. The control runs on KRaft."""
    start_kafka_3(cluster, "3.9.1", FAULT)
    return unless_copied_once(site(cluster, 1), OF_KAFKA)


@case
def early_kraft_cannot_be_mirrored(cluster):
    """Kafka 3.0 runs on KRaft, which has no request for users before 3.5, and is mirrored. The control runs on ZooKeeper."""
    start_kafka_3(cluster, "3.0.2", not FAULT)
    return unless_copied_once(site(cluster, 1), OF_KAFKA)


@case(ci=True)
def copy_of_kafka_3_0_joins_two_topics(cluster):
    """The mirror stalls for some seconds, in which Kafka 3.0 deletes a topic, makes it anew and fills it. In the control it runs."""
    start_kafka_3(cluster, "3.0.2", True)
    running, admin, writer = mirror(OF_KAFKA, standby := site(cluster, 1)), AdminClient(KAFKA), Producer(KAFKA)
    assert await_cut(standby), "there is no first cut"
    FAULT and running.send_signal(signal.SIGSTOP)
    time.sleep(1), admin.delete_topics(["a"])["a"].result(), time.sleep(2), make(admin, ["a"])
    for _ in range(15):
        writer.produce("a", "new"), writer.flush(20)
    running.send_signal(signal.SIGCONT), time.sleep(6)
    found = standby.read("a")
    return (
        "new" in found
        and f"the copy has {found.count('confirmed')} records of the deleted topic, and then {found.count('new')} of the new one"
    )


def copy_from_two_brokers(cluster, version, has_zookeeper):
    """Only among several brokers does the mirror ask which of them are current."""
    start_kafka_3(cluster, version, has_zookeeper)
    file, log = cluster.folder / "second.properties", open(cluster.folder / "second.log", "w")
    own = "broker.id=2" if has_zookeeper else "process.roles=broker\nnode.id=2"
    listeners = f"listeners=PLAINTEXT://{host(8)}:9092"
    lines = (cluster.folder / "kafka.properties").read_text(), own, listeners, f"advertised.{listeners}"
    file.write_text("\n".join(lines) + f"\nlog.dirs={cluster.folder}/second\n")
    has_zookeeper or format_3(version, file, log)
    subprocess.Popen([*java_of(version), "kafka.Kafka", file], stdout=log, stderr=log)
    admin = AdminClient(KAFKA)
    assert until(90, lambda: len(admin.list_topics(timeout=30).brokers) == 2), "the second broker does not join"
    return unless_copied_once(site(cluster, 1), OF_KAFKA)


@case
def two_brokers_of_early_kraft_are_mirrored(cluster):
    """Kafka 3.0 has two brokers, of which one is the controller."""
    return copy_from_two_brokers(cluster, "3.0.2", False)


@case
def two_brokers_on_zookeeper_are_mirrored(cluster):
    """Kafka 3.9 has two brokers, and neither takes DescribeQuorum."""
    return copy_from_two_brokers(cluster, "3.9.1", True)
