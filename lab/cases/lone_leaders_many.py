"""A leader that is left alone answers OffsetForLeaderEpoch one partition after another, each after an echo of its own."""
import os
import signal
import struct
import subprocess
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
  int read = 0; long began = System.nanoTime();
  while (read < Integer.parseInt(args[1]) && System.nanoTime() < began + 90_000_000_000L) read += consumer.poll(Duration.ofMillis(200)).count();
  System.out.println(read + " records in " + (System.nanoTime() - began) / 1000000 + " ms"); consumer.commitSync(); consumer.close();
} }
"""


@case
def lone_leader_answers_one_by_one(cluster):
    """The control has no write under way when the follower dies. SUCCESSOR=1 asks a leader of a later epoch."""
    count = int(os.environ.get("PARTITIONS", 1200))
    cluster.grow(3), cluster.create("t", f"--partitions {count} --copies 2"), cluster.healthy()
    producer = Producer({"bootstrap.servers": host(1), "log_level": 0})
    layout = lambda: producer.list_topics("t", 10).topics["t"].partitions.values()
    mine = [it.id for it in layout() if it.leader == 1]
    write = lambda partitions: [producer.produce("t", b"v", partition=it) for it in partitions]
    (cluster.folder / "Resume.java").write_text(JAVA)
    java = ["java", "-XX:-UsePerfData", "-cp", f"{HERE.parents[1]}/target/java-client/*", cluster.folder / "Resume.java", f"{host(1)}:9092", str(count)]
    consume = lambda: subprocess.run(java, text=True, capture_output=True).stdout.strip()
    write(range(count)), producer.flush(30)
    assert consume().startswith(f"{count} ")
    write(range(count)), producer.flush(30)
    if "SUCCESSOR" in os.environ:
        cluster.stop(1), cluster.start(1), cluster.healthy()
        while sum(it.leader == 1 for it in layout()) < len(mine):
            time.sleep(1)
    cluster.running[2].send_signal(signal.SIGSTOP)
    FAULT and write(mine), producer.poll(0.3), cluster.end(2), time.sleep(10)
    began = time.time()
    reply = ask(1, 23, 2, struct.pack(">i", 1) + string("t") + struct.pack(">i", len(mine)) + b"".join(struct.pack(">iii", it, -1, 0) for it in mine), 30)
    took, _, _ = time.time() - began, reply.take("ii"), reply.string()
    errors = [error for _ in range(reply.take("i")) if (error := reply.take("hiiq")[0])]
    java = consume()
    return (took > 2 or errors or int(java.split()[0]) < count) and f"the answer for {len(mine)} partitions took {took:.1f} s, with {len(errors)} errors {set(errors)}; Java got {java}"
