"""A leader that is left alone with one unacknowledged record never tells a Java consumer where its own epoch ends."""
import os
import signal
import struct
import subprocess
import time

from rig import FAULT, HERE, ask, case, host
from shoal_rig.codec import about, batch
from shoal_rig.shell import until

JAVA = """
import java.util.*; import java.time.*; import org.apache.kafka.clients.consumer.*; import org.apache.kafka.common.serialization.*;
public class Resume { public static void main(String[] args) {
  var settings = Map.<String, Object>of("bootstrap.servers", args[0], "group.id", "g", "auto.offset.reset", "earliest", "max.poll.records", 50);
  var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
  consumer.subscribe(List.of("t"));
  int read = 0;
  for (long end = System.nanoTime() + 40_000_000_000L; read < 50 && System.nanoTime() < end; ) read += consumer.poll(Duration.ofMillis(200)).count();
  consumer.commitSync(); consumer.close(); System.out.println(read);
} }
"""


@case
def lone_leader_stalls_java_consumer(cluster):
    """The control has no write under way when the follower dies. With SUCCESSOR=1 the leader is left alone in a later epoch."""
    copies = int(os.environ.get("COPIES", 2))
    cluster.grow(2 * copies - 1)
    cluster.create("t", f"--partitions 1 --copies {copies}")
    leader, replicas = cluster.layout("t")
    for _ in range(2):
        assert cluster.write("t", batch(b"k", b"v", 50))
    (cluster.folder / "Resume.java").write_text(JAVA)
    java = ["java", "-XX:-UsePerfData", "-cp", f"{HERE.parents[1]}/target/java-client/*", cluster.folder / "Resume.java", f"{host(leader)}:9092"]
    consume = lambda: int(subprocess.run(java, text=True, capture_output=True).stdout)
    assert consume() == 50
    if "SUCCESSOR" in os.environ:
        cluster.stop(leader), cluster.start(leader)
        assert cluster.healthy() and until(100, lambda: cluster.leader("t") == leader)
    followers = [broker for broker in replicas if broker != leader]
    for broker in followers:
        cluster.running[broker].send_signal(signal.SIGSTOP)
        os.waitpid(cluster.running[broker].pid, os.WUNTRACED)  # Until then its threads may still copy a write.
    assert not (FAULT and cluster.write("t", batch(b"k", b"x")))
    cluster.end(*followers), time.sleep(10)
    reply = ask(leader, 23, 2, about("t", struct.pack(">ii", -1, 0)))
    reply.take("ii"), reply.string(), reply.take("i")
    error, plain, read = reply.take("h"), len(cluster.read("t")), consume()
    return read < 50 and f"the group got {read} of its last 50 acknowledged records in 40 s; a plain read gets {plain}; OffsetForLeaderEpoch gives error {error}"
