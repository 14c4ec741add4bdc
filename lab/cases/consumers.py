"""Consumers that get no further in a partition, although nothing has failed."""

import os
import struct
import subprocess
import threading
import time

from rig import FAULT, HERE, ask, case, host
from shoal_rig.codec import batch, string
from shoal_rig.shell import until

JAVA = """
import java.util.*; import java.time.*; import org.apache.kafka.clients.consumer.*; import org.apache.kafka.common.serialization.*;
public class Slow { public static void main(String[] a) throws Exception {
 var p = new Properties(); p.put("bootstrap.servers", a[0]); p.put("group.id", "g"); p.put("auto.offset.reset", "earliest");
 var c = new KafkaConsumer<>(p, new ByteArrayDeserializer(), new ByteArrayDeserializer()); c.subscribe(List.of("old", "live"));
 int old = 0;
 for (int i = 0; i < 25; i++) {
  for (var r : c.poll(Duration.ofSeconds(1))) if (r.topic().equals("old")) old++;
  System.out.println(old); Thread.sleep(Long.parseLong(a[1]));
 }
 c.close(); }}
"""
PAUSE_S = 3 if FAULT else 0.5


def old_and_live(cluster):
    """One broker leads both topics. `old` has left memory, and `live` gets five records a second."""
    cluster.grow(1)
    for topic in ("old", "live"):
        cluster.create(topic)
    old = batch(b"k", b"v" * 10_000, 10)
    assert all(cluster.write("old", old) for _ in range(600))
    time.sleep(20)

    def trickle():
        while cluster.running:
            cluster.write("live", batch(b"k", b"v"))
            time.sleep(0.2)

    threading.Thread(target=trickle, daemon=True).start()
    time.sleep(1)


@case
def slow_consumer_starves(cluster):
    """Fetches, 3 s apart, name an old partition and a live one."""
    old_and_live(cluster)
    at = {b"old": 0, b"live": 0}
    for _ in range(10):
        topics = b"".join(string(topic.decode()) + struct.pack(">iiqi", 1, 0, at[topic], 1 << 20) for topic in at)
        reply = ask(1, 1, 4, struct.pack(">iiiibi", -1, 500, 1, 50 << 20, 0, 2) + topics)
        for _ in range(reply.take("ii")[1]):
            topic, (_, _, error, _, _, _, size) = reply.string(), reply.take("iihqqii")
            records = reply.take(f"{size}s")
            assert not error
            while records:
                base, length, last = struct.unpack_from(">qi11xi", records)
                at[topic], records = base + last + 1, records[12 + length :]
        time.sleep(PAUSE_S)
    return at[b"old"] < 100 and f"ten fetches gave {at[b'live']} live records, and {at[b'old']} of 6,000 old ones"


@case
def slow_java_consumer_starves(cluster):
    """The same with Java's consumer, with stock settings, whose application works for 3 s after each poll."""
    old_and_live(cluster)
    (cluster.folder / "Slow.java").write_text(JAVA)
    jars = HERE.parents[1] / "target/java-client"
    command = ["java", "-XX:-UsePerfData", "-cp", f"{jars}/*", cluster.folder / "Slow.java", f"{host(1)}:9092", str(int(PAUSE_S * 1000))]
    counts = [int(line) for line in subprocess.run(command, capture_output=True, text=True).stdout.split()]
    return counts[-1] == counts[-15] < 6000 and f"it has had {counts[-1]} of 6,000 old records, and none in its last 15 polls"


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
    cluster.create("t", "--partitions 1 --set cleanup.policy=compact --set segment.ms=40000 --set delete.retention.ms=1000")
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
        reader = subprocess.Popen(["node", "-e", READER, f"{host(1)}:9092"], env=modules, stdout=out, stderr=subprocess.DEVNULL)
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
