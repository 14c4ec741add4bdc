"""Passwords and rights that are taken away."""

import os
import struct
import subprocess
import time
from contextlib import suppress

from shoal_rig.client import answer, call
from shoal_rig.codec import NO_ANSWER, about, array, batch, pack, string
from shoal_rig.shell import until
from support.commands import PASSWORD, asking, do
from support.floods import failures, flood, http_request, is_served
from support.logins import dial, enter, locked, log_in
from support.paths import FETCHED
from support.requests import fetching, write
from support.rig import FAULT, HERE, case, frame, host


@case
def revoked_admin(cluster):
    """A user loses Alter on the cluster while one broker is cut off. It then asks that broker to grant it everything."""
    cluster.segment(3)
    locked(cluster, 3)
    do(cluster, "acl allow nobody alter --cluster")
    time.sleep(1)
    apart_from = cluster.controller() % 3 + 1
    link, process = log_in(enter(apart_from, timeout=30), "nobody"), cluster.running.pop(apart_from)
    FAULT and cluster.cut([apart_from])
    time.sleep(8)
    do(cluster, "acl remove nobody alter --cluster")
    assert "nobody" not in do(cluster, "acl list")
    time.sleep(5)
    rule = b"\3" + string("User:nobody") + string("*") + b"\2\3"
    link.sendall(
        frame(30, 1, struct.pack(">i", 2) + b"\4" + string("kafka-cluster") + rule + b"\2" + string("*") + rule)
    )
    time.sleep(1)
    cluster.mend()
    with suppress(*NO_ANSWER):
        answer(link)
    cluster.running[apart_from] = process
    time.sleep(3)
    regained = until(3, lambda: any(write(log_in(enter(broker), "nobody")) == 0 for broker in cluster.running))
    return (
        regained and "5 s after its right was revoked, the user gave itself all rights for good, and wrote to a topic"
    )


def fetch(wait_ms, least_bytes):
    return frame(
        1, 4, struct.pack(">iiiib", -1, wait_ms, least_bytes, 1 << 20, 0) + about("t", struct.pack(">qi", 0, 1 << 20))
    )


@case
def revoked_fetch(cluster):
    """A fetch waits for more bytes than there are. Its user loses the right to read, and 5 s later the wait ends."""
    locked(cluster)
    do(cluster, "acl allow nobody read --topic t")
    assert write(log_in(enter(1), "good"), batch(b"k", b"secret", 100)) == 0
    link = log_in(enter(1, timeout=15), "nobody")
    FAULT and link.sendall(fetch(6000, 1 << 20))
    time.sleep(0.5)
    do(cluster, "acl remove nobody read --topic t")
    FAULT or link.sendall(fetch(6000, 1 << 20))
    with suppress(*NO_ANSWER):
        given = answer(link).data.count(b"secret")
        return given and f"{given} records were handed over 5 s after the right to read them was revoked"


def probes_failed():
    """The time-out is that of the Helm chart's probes."""
    failed = failures(10, lambda _: is_served(http_request("/livez")))
    return failed > 2 and f"{failed} of 10 calls of /livez, from another address, had no answer within 4 s"


@case
def deleted_onlooker(cluster):
    """A user looks at the dashboard once, and is deleted. It goes on sending its old password, on 400 connections."""
    locked(cluster)
    do(cluster, "acl allow nobody describe --cluster")
    time.sleep(1)
    assert is_served(http_request("/overview.json" if FAULT else "/", "nobody"))
    do(cluster, "user delete nobody")
    time.sleep(1)
    if is_served(http_request("/overview.json", "nobody")):
        return "the deleted user still sees the dashboard"
    for _ in range(4):
        flood(lambda: dial(1, 9094, 0.01), http_request("/", "nobody"), 100, 20)
    time.sleep(3)
    return probes_failed()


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
    run("KafkaJS", "node", HERE / "programs/kafkajs/echo.js", both["bootstrap.servers"], PASSWORD)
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
        20, lambda: call(log_in(dial(1), "admin"), frame(19, 2, creation)) and write(log_in(dial(6), "good")) == 0
    )
    do(cluster, "acl allow nobody describe --cluster")
    step = start_stock_clients(cluster)
    assert until(90, lambda: len(step(0)) == 9), step(0)
    cluster.end(1, 2, 3)
    until(150, lambda: not step(0))
    if (codes := [write(log_in(dial(6), user)) for user in ("good", "admin")]) != [6, 0]:
        return f"the writes of a user and of admin got {codes}"
    for user in "nobody", "admin":
        os.environ["SHOAL_USER"] = user
        if "turns users away" not in (status := cluster.cli("status")).stdout:
            return f"{user} is told: {status.stdout} {status.stderr}"
    for broker in 1, 2, 3:
        cluster.start(broker)
    since = time.time()
    return not until(120, lambda: len(step(since)) == 9) and f"only these read and write again: {step(since)}"


@case
def deleted_user_reads_behind_a_cut(cluster):
    """A partition's three brokers are cut off from the voters, and a user is deleted. Three minutes later it logs in there."""
    cluster.segment(8), locked(cluster, 5), cluster.grow(8)
    do(cluster, "topic delete t --yes"), do(cluster, "acl allow good read --topic t --group g")
    creation = array([string("t") + pack("ihiii3ii", -1, -1, 1, 0, 3, 6, 7, 8, 0)]) + pack("ib", 5000, 0)
    assert until(
        20, lambda: call(log_in(dial(1), "admin"), frame(19, 2, creation)) and write(log_in(dial(6), "good")) == 0
    )
    FAULT and cluster.cut([6, 7, 8])
    time.sleep(8)
    with asking(cluster, [1, 2, 3]):
        assert until(30, lambda: cluster.cli("user delete good") and "good" not in do(cluster, "user list"))
    time.sleep(180 if FAULT else 1)
    with suppress(*NO_ANSWER):
        link = log_in(dial(6), "good")
        has_written, has_read = write(link) == 0, len(call(link, fetching(0, 1000)).data) > 100
        return (has_written or has_read) and f"the deleted user logs in (writes: {has_written}, reads: {has_read})"


@case(ci=True)
def old_password_behind_a_cut(cluster):
    """P87. A password is changed while one broker is cut off from the others, and tried there 20 s later.
    It may log in only at a broker that the command has named, and must write nothing."""
    cluster.segment(3), locked(cluster, 3)
    if FAULT:
        cluster.cut([3])
    time.sleep(6)
    with asking(cluster, [1, 2]):
        change = until(20, lambda: (ran := cluster.cli("user set good", PASSWORD + "-new")).returncode == 0 and ran)
    assert change
    for broker, wait in (1, 0), (2, 0), (3, 20):
        time.sleep(wait)
        with suppress(*NO_ANSWER):
            link = log_in(dial(broker), "good")
            if f"broker {broker} did not confirm" not in change.stderr:
                return f"the old password logs in at broker {broker}, of which the command said nothing"
            if write(link) == 0:
                return "the old password writes"
    return None


@case(ci=True)
def right_is_removed_behind_a_cut(cluster):
    """The broker that is cut off has the only copy of a partition, and goes on serving it. So the command must fail."""
    cluster.segment(3), locked(cluster, 3)
    assert cluster.cli("topic create single --partitions 3 --copies 1").returncode == 0
    if FAULT:
        cluster.cut([3])
    time.sleep(6)
    with asking(cluster, [1, 2]):
        removal = cluster.cli("acl remove good write --topic t")
        assert "write" not in cluster.cli("acl list good").stdout, removal.stderr
    is_told = removal.returncode != 0 and "broker 3 did not confirm" in removal.stderr
    return is_told != FAULT and f"the command ended with {removal.returncode}: {removal.stdout} {removal.stderr}"
