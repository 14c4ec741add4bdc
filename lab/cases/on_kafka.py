"""Faults of clients, against Kafka itself. Each case holds for as long as Kafka has the limit that Shoal has."""

import os
import signal
import subprocess
import sys
import time

from answers import VALIDATING_CONSUMERS
from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic
from rig import HERE, case, host
from shoal_rig.shell import sh, until


def start_kafka(cluster):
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


@case
def librdkafka_deadlocks_on_kafka_too(cluster):
    """As librdkafka-deadlock."""
    admin = start_kafka(cluster)
    admin.create_topics([NewTopic("t", 200, replica_assignment=[[3, 1, 2]] * 200)])["t"].result()
    producer = Producer({"bootstrap.servers": host(1), "log_level": 0})
    producer.produce("t", b"v", partition=0)
    assert producer.flush(60) == 0
    cluster.drop(3, f"ip daddr {host(3)} tcp dport 9092 tcp flags syn")
    sh(f"cc -shared -fPIC -o {cluster.folder}/slow_lock.so {HERE}/slow_lock.c -ldl")
    slowed = {**os.environ, "LD_PRELOAD": f"{cluster.folder}/slow_lock.so"}
    command = [sys.executable, "-c", VALIDATING_CONSUMERS, host(1)]
    consumers = subprocess.Popen(command, env=slowed, stdout=subprocess.PIPE)
    time.sleep(3)
    cluster.running[3].send_signal(signal.SIGKILL)
    ran, stopped, served = map(int, consumers.communicate()[0].split())
    print(f"of {ran} consumers, {stopped} have deadlocked and {served} have read the record", file=sys.stderr)
    return not stopped and "no consumer has deadlocked"
