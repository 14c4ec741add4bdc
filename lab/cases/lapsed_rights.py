"""A locked cluster that is without a controller for longer than its brokers' lease on rights."""

import os
import subprocess
import time

from doors import PASSWORD, call, dial, do, locked, login, write
from rig import case, frame, host
from shoal_rig.codec import array, pack, string
from shoal_rig.shell import until
from stock_admins import FETCHED, HERE


def start_stock_clients(cluster):
    """Each writes its name and the time, and reads in a group. Returns a step, which gives whose word each has read since then."""
    from confluent_kafka import Consumer, Producer

    both = {
        "bootstrap.servers": f"{host(6)}:9092",
        "security.protocol": "SASL_PLAINTEXT",
        "sasl.mechanism": "SCRAM-SHA-256",
    }
    module = f'org.apache.kafka.common.security.scram.ScramLoginModule required username="good" password="{PASSWORD}";'
    (cluster.folder / "java").write_text(
        "".join(f"{key}={value}\n" for key, value in (both | {"sasl.jaas.config": module}).items())
    )
    flags = [
        "--bootstrap-server",
        both["bootstrap.servers"],
        "--topic",
        "t",
        "--command-config",
        cluster.folder / "java",
    ]
    java, environment = (
        ["java", "-cp", FETCHED / "java-tools/*"],
        os.environ | {"NODE_PATH": str(FETCHED / "node-client/node_modules")},
    )

    def run(name, *words):
        with open(cluster.folder / name, "w") as out:
            return subprocess.Popen(
                words, stdin=subprocess.PIPE, stdout=out, stderr=subprocess.DEVNULL, env=environment, bufsize=0
            )

    of_java = run("written", *java, "org.apache.kafka.tools.ConsoleProducer", *flags)
    run("Java", *java, "org.apache.kafka.tools.consumer.ConsoleConsumer", *flags, "--group", "Java")
    run("KafkaJS", "node", HERE / "programs/rights/echo.js", both["bootstrap.servers"], PASSWORD)
    both |= {"sasl.username": "good", "sasl.password": PASSWORD, "log_level": 0}
    producer, consumer, read = (
        Producer(both | {"enable.idempotence": True}),
        Consumer(both | {"group.id": "librdkafka"}),
        [],
    )
    consumer.subscribe(["t"])

    def step(since):
        of_java.stdin.write(f"Java {time.time()}\n".encode())
        producer.produce("t", f"librdkafka {time.time()}"), producer.poll(0)
        read.extend(it.value().decode() for it in consumer.consume(10_000, 0.5) if not it.error())
        lines = {name: (cluster.folder / name).read_text().split("\n")[:-1] for name in ("Java", "KafkaJS")} | {
            "librdkafka": read
        }
        words = [(reader, *line.split()) for reader in lines for line in lines[reader] if " " in line]
        return {(reader, writer) for reader, writer, at in words if float(at) > since}

    return step


@case
def stock_clients_outlast_lapsed_rights(cluster):
    """Three of five voters are down for two and a half minutes. The partition's brokers stay up."""
    locked(cluster, 5), cluster.grow(8)
    do(cluster, "topic delete t --yes"), do(cluster, "acl allow good read --topic t --group *")
    creation = array([string("t") + pack("ihiii3ii", -1, -1, 1, 0, 3, 6, 7, 8, 0)]) + pack("ib", 5000, 0)
    assert until(
        20, lambda: call(login(dial(1), "admin"), frame(19, 2, creation)) and write(login(dial(6), "good")) == 0
    )
    do(cluster, "acl allow nobody describe --cluster")
    step = start_stock_clients(cluster)
    assert until(90, lambda: len(step(0)) == 9), step(0)
    cluster.end(1, 2, 3)
    until(150, lambda: not step(0))
    if (codes := [write(login(dial(6), user)) for user in ("good", "admin")]) != [6, 0]:
        return f"the writes of a user and of admin got {codes}"
    for user in "nobody", "admin":
        os.environ["SHOAL_USER"] = user
        if "turns users away" not in (status := cluster.cli("status")).stdout:
            return f"{user} is told: {status.stdout} {status.stderr}"
    for broker in 1, 2, 3:
        cluster.start(broker)
    since = time.time()
    return not until(120, lambda: len(step(since)) == 9) and f"only these read and write again: {step(since)}"
