"""Files and values as people really write them."""

import json
import os
import subprocess
import time

from confluent_kafka import Producer
from shoal_rig.broker import command, launch
from support.commands import addresses, must, said, shoal, write_file
from support.logins import lock
from support.rig import FAULT, case


@case
def librdkafkas_broker_list_leads_to_another_cluster(cluster):
    """Production is in SHOAL_BOOTSTRAP, and a file of librdkafka's names staging by metadata.broker.list. The control has bootstrap.servers."""
    cluster.grow(1), cluster.create("orders")
    must(cluster, "produce orders", "real\n")
    staging = "127.0.2.1"
    words = command(cluster.shoal, 1, "r", staging, cluster.folder / "staging", [staging])
    other = launch(words, cluster.folder / "staging.log", cluster.environment)

    def run(*words):
        environment = os.environ | {"SHOAL_BOOTSTRAP": addresses(cluster)}
        return subprocess.run([cluster.shoal, *map(str, words)], env=environment, text=True, capture_output=True)

    try:
        assert not cluster.found(f"{staging}:9093").returncode
        assert not run("status", "--wait", 30, "--bootstrap", f"{staging}:9092").returncode
        assert not run("topic", "create", "orders", "--bootstrap", f"{staging}:9092").returncode
        config = {
            "metadata.broker.list" if FAULT else "bootstrap.servers": f"{staging}:9092",
            "security.protocol": "plaintext",
        }
        assert [it.host for it in Producer(config).list_topics(timeout=10).brokers.values()] == [staging]
        file = write_file(cluster, "staging.properties", "".join(f"{name}={value}\n" for name, value in config.items()))
        done = run("topic", "delete", "orders", "--yes", "--command-config", file)
    finally:
        other.kill()
    return (
        cluster.read("orders") != ["real"] and f"the file names staging, and production lost its topic: '{said(done)}'"
    )


@case(ci=True)
def produce_writes_no_tombstone_for_a_windows_file(cluster):
    """The guide's line for a tombstone is fed keys from a file with CRLF and a byte-order mark. The control's file is clean."""
    cluster.grow(1), cluster.create("positions", "--partitions 1 --set cleanup.policy=compact")
    must(cluster, "produce positions --key-separator :", "truck7:here\ntruck8:there\n")
    lines = b"\xef\xbb\xbftruck7:\r\ntruck8:\r\n" if FAULT else b"truck7:\ntruck8:\n"
    line = [*shoal(cluster, "produce positions --key-separator :"), "--null-marker", ""]
    done = subprocess.run(line, input=lines, capture_output=True)
    last = {it["key"]: it["value"] for it in map(json.loads, must(cluster, "consume positions --json").splitlines())}
    if not done.returncode and done.stderr.count(b"\n") == 1 and any(it is not None for it in last.values()):
        return f"it said '{done.stderr.decode().strip()}', and the last values are {last!a}"


@case
def command_config_changes_passwords_that_clients_take(cluster):
    """Files of librdkafka's have a password with an umlaut, and one with a backslash. The control's passwords are plain."""
    lock(cluster), cluster.grow(1)
    refused = []
    for user, password in ("ann", "pässwört-long-enough"), ("bob", r"back\slash-long-enough"):
        password = password if FAULT else "a-plain-and-long-password"
        must(cluster, f"user set {user}", password + "\n")
        config = {"bootstrap.servers": addresses(cluster), "security.protocol": "sasl_plaintext"}
        config |= {"sasl.mechanisms": "SCRAM-SHA-256", "sasl.username": user, "sasl.password": password}
        assert Producer(config).list_topics(timeout=10).brokers
        file = cluster.folder / "kcat.conf"
        file.write_bytes("".join(f"{name}={value}\n" for name, value in config.items()).encode())
        done = subprocess.run([cluster.shoal, "quota", "--command-config", file], text=True, capture_output=True)
        if "invalid username or password" in done.stderr:
            refused.append(password)
    return refused and f"librdkafka logs in with {refused!a}, and the command calls them invalid"


@case
def zero_hours_of_retention_are_set_without_a_question(cluster):
    """A script sets log.retention.hours=0, meaning no limit. The control sets log.retention.ms=0."""
    cluster.grow(1), cluster.create("t"), must(cluster, "produce t", "invoice\n")
    done = cluster.cli(f"settings set log.retention.{'hours' if FAULT else 'ms'}=0", "")
    time.sleep(8)
    return not cluster.read("t") and f"every record is gone after '{said(done)}'"
