"""Batches that compaction has left without records."""

import os
import re
import subprocess
import sys
import time

from shoal_rig.client import call
from shoal_rig.codec import batch, pack
from shoal_rig.shell import each, until
from support.commands import addresses, do
from support.logins import enter
from support.paths import FETCHED, OLD_PYTHON, PROGRAMS, TARGET
from support.requests import produce_frame, put, write
from support.rig import FAULT, HERE, case, connect, frame, host
from support.stock_clients import EAGER_CONFIGS

READER = """
const { Kafka, logLevel } = require("kafkajs");
const consumer = new Kafka({ brokers: [process.argv[1]], logLevel: logLevel.NOTHING }).consumer({ groupId: "g" });
consumer.on(consumer.events.FETCH, () => console.log("fetch"));
(async () => {
  await consumer.subscribe({ topic: "t", fromBeginning: true });
  await consumer.run({ eachMessage: async ({ message }) => console.log(String(message.key)) });
})();
"""


def end_with_a_purged_tombstone(cluster):
    cluster.grow(3)
    cluster.create(
        "t", "--partitions 1 --set cleanup.policy=compact --set segment.ms=40000 --set delete.retention.ms=1000"
    )
    for key, value in ((b"a", b"1"), (b"b", b"1"), (b"c", b"1"), (b"b", None if FAULT else b"2")):
        assert cluster.write("t", batch(key, value))
    assert until(90, lambda: len(cluster.read("t")) == (2 if FAULT else 3))


@case
def empty_last_batch(cluster):
    """The last write deletes a key, and the topic is then quiet until that tombstone has gone. A consumer starts, and writes resume."""
    end_with_a_purged_tombstone(cluster)
    said = cluster.folder / "said"
    modules = {"NODE_PATH": str(HERE.parents[1] / "target/node-client/node_modules"), **os.environ}
    with open(said, "w") as out:
        reader = subprocess.Popen(
            ["node", "-e", READER, f"{host(1)}:9092"], env=modules, stdout=out, stderr=subprocess.DEVNULL
        )
    assert until(30, lambda: "c" in said.read_text().split())
    assert cluster.write("t", batch(b"new", b"1"))
    has_read = until(25, lambda: "new" in said.read_text().split())
    reader.kill()
    return not has_read and f"after 25 s and {said.read_text().count('fetch')} fetches it has not got the new record"


KAFKA_GO = """
package main

import ("context"; "fmt"; "os"; "time"; "github.com/segmentio/kafka-go")

func main() {
	reader := kafka.NewReader(kafka.ReaderConfig{Brokers: os.Args[1:], Topic: "t", MaxWait: time.Second, Dialer: &kafka.Dialer{ClientID: "own"}})
	for {
		if record, err := reader.ReadMessage(context.Background()); err == nil {
			fmt.Println(string(record.Key))
		}
	}
}
"""


@case
def empty_last_batch_rewinds_kafka_go(cluster):
    """The same for kafka-go, which reads while the topic stays quiet for 5 s. It needs Go, with the modules of the clients' tests."""
    (cluster.folder / "main.go").write_text(KAFKA_GO)
    build = ["go", "build", "-o", cluster.folder / "reader", cluster.folder / "main.go"]
    subprocess.run(build, cwd=HERE.parents[1] / "crates/shoal/tests/clients/go", check=True)
    end_with_a_purged_tombstone(cluster)
    said = cluster.folder / "said"
    with open(said, "w") as out:
        reader = subprocess.Popen([cluster.folder / "reader", f"{host(1)}:9092"], stdout=out)
    assert until(30, lambda: "c" in said.read_text().split())
    time.sleep(5)
    assert cluster.write("t", batch(b"new", b"1"))
    until(25, lambda: "new" in said.read_text().split()), reader.kill()
    keys = said.read_text().split()
    return keys != ["a", "c", *["b"] * (not FAULT), "new"] and f"it has delivered {len(keys)} records: {keys[:8]}"


OLD_KAFKA_PYTHON = """
import kafka, sys
consumer, partition = kafka.KafkaConsumer(bootstrap_servers=sys.argv[1]), kafka.TopicPartition("t", 0)
consumer.assign([partition]), consumer.seek(partition, 3), print("ready", flush=True)
for record in consumer:
    print(record.key.decode(), flush=True)
"""


@case
def emptied_batch_makes_old_kafka_python_throw(cluster):
    """The same for kafka-python 2.0.2, which resumes behind the last value."""
    end_with_a_purged_tombstone(cluster)
    line, said = [sys.executable, "-c", OLD_KAFKA_PYTHON, f"{host(1)}:9092"], cluster.folder / "said"
    reader = subprocess.Popen(line, env=os.environ | OLD_PYTHON, stdout=said.open("w"), stderr=subprocess.STDOUT)
    assert until(30, lambda: "ready" in said.read_text().split())
    time.sleep(5)
    assert cluster.write("t", batch(b"new", b"1"))
    until(25, lambda: "new" in said.read_text().split()), reader.kill()
    keys = said.read_text().splitlines()
    return keys != ["ready", *["b"] * (not FAULT), "new"] and f"its last words were {keys[-1]!r}"


@case
def kafkajs_stops_at_emptied_batches(cluster):
    """P59. 50,000 short-lived idempotent producers each write one key of a compacted topic. The control has 5,000."""
    cluster.grow(1), cluster.create("t"), do(cluster, "topic set t cleanup.policy=compact")
    assert put(cluster, "t", batch(b"first", b"first"))

    def jobs(_):
        with connect(1, timeout=30) as link:
            for _ in range(2500 if FAULT else 250):
                error, *identity = call(link, frame(22, 0, pack("hi", -1, 60_000))).take("4xhqh")
                assert (
                    error == 0 == call(link, produce_frame(batch(b"k", b"v", producer=(*identity, 0)))).partition("h")
                )

    each(jobs, range(20)), do(cluster, f"topic set t {EAGER_CONFIGS}")
    assert until(
        100, lambda: put(cluster, "t", batch(b"k", b"last")) and not time.sleep(1) and "v" not in cluster.read("t")
    )
    assert "last" in cluster.read("t")
    environment = os.environ | {"NODE_PATH": f"{TARGET}/node-client/node_modules"}
    said = subprocess.check_output(
        ["node", f"{PROGRAMS}/kafkajs/reader.js", addresses(cluster)], env=environment, text=True
    ).split()
    assert "first" in said, said
    return "last" not in said and f"in 30 s and {said[-1]} fetches KafkaJS gets only {said[:-1]}"


@case
def kafka_go_stops_at_emptied_batches(cluster):
    """P59. 50,000 short-lived idempotent producers each write one key of a compacted topic. The control has 5,000."""
    cluster.grow(1), cluster.create("t"), do(cluster, "topic set t cleanup.policy=compact")
    assert write(enter(1), batch(b"first", b"first")) == 0

    def jobs(_):
        with enter(1, timeout=30) as link:
            for _ in range(1000 if FAULT else 100):
                error, *identity = call(link, frame(22, 0, pack("hi", -1, 60_000))).take("4xhqh")
                assert error == 0 == write(link, batch(b"last", b"v", producer=(*identity, 0)))

    def is_compacted():
        return write(enter(1), batch(b"last", b"last")) == 0 and not time.sleep(1) and "v" not in cluster.read("t")

    each(jobs, range(50)), do(cluster, f"topic set t {EAGER_CONFIGS}")
    assert until(100, is_compacted) and "last" in cluster.read("t")
    words = [
        "timeout",
        "40",
        FETCHED / "go-clients/waits",
        "kafka-go",
        f"{host(1)}:9092",
        "stock",
        "plaintext",
        "g:read:t",
    ]
    said = subprocess.run(words, input="", text=True, capture_output=True).stdout
    keys = re.findall(r"g read \d+ (\w+)", said)
    assert "first" in keys, said
    return "last" not in keys and f"in 40 s kafka-go gets only {keys}"
