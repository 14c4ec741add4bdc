"""Stock clients that run on while their partitions' leader epochs go back."""
import subprocess, threading, time
from rig import FAULT, HERE, case, host
from shoal_rig.disk import put_back
from shoal_rig.shell import sh, until
JAVA = """
import java.util.*; import java.time.*; import org.apache.kafka.clients.consumer.*; import org.apache.kafka.common.serialization.*;
public class Tail { public static void main(String[] a) {
  var c = new KafkaConsumer<>(Map.<String,Object>of("bootstrap.servers", a[0], "group.id", "j", "auto.offset.reset", "earliest"), new StringDeserializer(), new StringDeserializer());
  c.subscribe(List.of("t"));
  while (true) try { for (var r : c.poll(Duration.ofMillis(200))) System.out.println(r.value() + " " + r.partition()); } catch (Exception e) { System.out.println("error " + e); }
}}"""
N = 20

def clients(cluster):
    from confluent_kafka import Consumer, Producer
    servers = ",".join(f"{host(b)}:9092" for b in (1, 2, 3))
    (cluster.folder / "Tail.java").write_text(JAVA)
    java = subprocess.Popen(["java", "-XX:-UsePerfData", "-cp", HERE.parents[1] / "target/java-client/*", cluster.folder / "Tail.java", servers], text=True, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    seen = {"java": [], "librdkafka": []}
    def rd():
        c = Consumer({"bootstrap.servers": servers, "group.id": "r", "auto.offset.reset": "earliest", "log_level": 0}); c.subscribe(["t"])
        while True:
            if (m := c.poll(0.2)) is not None:
                seen["librdkafka"].append(f"error {m.error()}" if m.error() else f"{m.value().decode()} {m.partition()}")
    threading.Thread(target=rd, daemon=True).start()
    threading.Thread(target=lambda: [seen["java"].append(l.strip()) for l in java.stdout], daemon=True).start()
    def round(word, seconds):
        p = Producer({"bootstrap.servers": servers, "log_level": 0})
        [p.produce("t", word, partition=n) for n in range(N)]
        assert p.flush(30) == 0
        got = lambda: {k: len({l for l in list(v) if l.startswith(word + " ")}) for k, v in seen.items()}
        until(seconds, lambda: set(got().values()) == {N})
        return got()
    cluster.java = java
    return round, seen

def blackout(cluster, meanwhile=lambda: None):
    time.sleep(1), cluster.end(1, 2, 3), meanwhile(), [cluster.start(b) for b in (1, 2, 3)]
    assert cluster.healthy()

@case
def restore_strands_consumers(cluster):
    """See restore-strands-consumers.md and recreated-topic-strands-consumers.md."""
    cluster.grow(3), cluster.create("t", f"--partitions {N}")
    round, seen = clients(cluster)
    assert set(round("base", 40).values()) == {N}
    time.sleep(6)
    blackout(cluster, lambda: [sh(f"cp -a {cluster.data(b)} {cluster.folder}/{b}.snapshot") for b in (1, 2, 3)])
    time.sleep(25)  # nothing is written, so nothing is lost
    blackout(cluster, lambda: [put_back(cluster.data(b), cluster.folder / f"{b}.snapshot") for b in (1, 2, 3) if FAULT])
    got = round("after", 70)
    return set(got.values()) != {N} and f"partitions read of {N}: {got}; errors {[l for v in seen.values() for l in v if l.startswith('error')][:3]}"


def recreate_after_a_blackout(cluster):
    cluster.grow(3), cluster.create("t", f"--partitions {N}")
    round, _ = clients(cluster)
    assert set(round("base", 40).values()) == {N}
    FAULT and blackout(cluster)
    assert set(round("two", 50).values()) == {N}
    time.sleep(6)
    assert cluster.cli("topic delete t --yes").returncode == 0
    time.sleep(2), cluster.create("t", f"--partitions {N}")
    [round(word, 1) for word in "xyz"]
    return round("again", 20)


@case
def recreated_topic_strands_consumers(cluster):
    """A topic is made again after a blackout, under running consumers. The control has no blackout."""
    got = recreate_after_a_blackout(cluster)
    return set(got.values()) != {N} and f"partitions read of {N}: {got}"


@case
def stranded_consumer_strands_the_next(cluster):
    """The same, and the Java consumer is then replaced by a new one of its group."""
    recreate_after_a_blackout(cluster), cluster.java.kill()
    round, _ = clients(cluster)
    got = round("next", 80)["java"]
    return got != N and f"the new consumer read {got} of {N} partitions"
