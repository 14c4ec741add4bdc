"""A follower that succeeds a leader which died under load never tells a Java consumer where the last epoch ended."""
import struct
import subprocess
import threading
import time

from confluent_kafka import Producer
from rig import FAULT, HERE, ask, case, host
from shoal_rig.codec import string

JAVA = """
import java.util.*; import java.time.*; import org.apache.kafka.clients.consumer.*; import org.apache.kafka.common.serialization.*;
public class Resume { public static void main(String[] args) {
  var settings = Map.<String, Object>of("bootstrap.servers", args[0], "group.id", "g", "auto.offset.reset", "earliest");
  var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
  consumer.subscribe(List.of("t"));
  var seen = new TreeSet<Integer>();
  for (long end = System.nanoTime() + 40_000_000_000L; seen.size() < 12 && System.nanoTime() < end; )
    for (var record : consumer.poll(Duration.ofMillis(200))) seen.add(record.partition());
  consumer.commitSync(); consumer.close(); seen.forEach(System.out::println);
} }
"""


@case
def lone_successor_stalls_java_consumer(cluster):
    """One broker of three is killed under a steady load on a topic of two copies. The control ends the load first."""
    cluster.grow(3), cluster.create("t", "--partitions 12 --copies 2"), cluster.healthy()
    producer, done = Producer({"bootstrap.servers": host(1), "log_level": 0, "linger.ms": 0}), threading.Event()
    (cluster.folder / "Resume.java").write_text(JAVA)
    java = ["java", "-XX:-UsePerfData", "-cp", f"{HERE.parents[1]}/target/java-client/*", cluster.folder / "Resume.java", f"{host(1)}:9092"]
    unread = lambda: sorted(set(range(12)) - set(map(int, subprocess.run(java, text=True, capture_output=True, check=True).stdout.split())))
    write = lambda: [producer.produce("t", b"v", partition=it) for it in range(12)]
    write(), producer.flush(30)
    assert not unread()

    def load():
        while not done.is_set():
            write(), producer.poll(0), time.sleep(0.005)

    threading.Thread(target=load, daemon=True).start(), time.sleep(2)
    FAULT or (done.set(), producer.flush(30), time.sleep(1))
    cluster.end(2), time.sleep(2), done.set(), time.sleep(8)
    stalled, layout = unread(), producer.list_topics("t", 10).topics["t"].partitions
    question = lambda it: struct.pack(">i", 1) + string("t") + struct.pack(">iiii", 1, it, -1, 0)
    errors = [ask(layout[it].leader, 23, 2, question(it)).take(f"{len(string('t')) + 12}xh") for it in stalled]
    return stalled and f"in 40 s the group got nothing of partitions {stalled}, for which OffsetForLeaderEpoch gives the errors {errors}"
