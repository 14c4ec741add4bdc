"""Consumers that ask where a leader epoch ended, or whose epochs go back."""

import os
import signal
import struct
import subprocess
import threading
import time

from confluent_kafka import Producer
from shoal_rig.codec import about, batch, string
from shoal_rig.disk import put_back
from shoal_rig.shell import sh, until
from support.batches import ONE
from support.requests import look_through, put
from support.rig import FAULT, HERE, ask, case, host, hundred_records
from support.stock_clients import ROUND, clients

RESUME = """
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
    (cluster.folder / "Resume.java").write_text(RESUME)
    java = [
        "java",
        "-XX:-UsePerfData",
        "-cp",
        f"{HERE.parents[1]}/target/java-client/*",
        cluster.folder / "Resume.java",
        f"{host(leader)}:9092",
    ]

    def consume():
        return int(subprocess.run(java, text=True, capture_output=True).stdout)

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
    return (
        read < 50
        and f"the group got {read} of its last 50 acknowledged records in 40 s; a plain read gets {plain}; OffsetForLeaderEpoch gives error {error}"
    )


RESUME_MANY = """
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

    def layout():
        return producer.list_topics("t", 10).topics["t"].partitions.values()

    mine = [it.id for it in layout() if it.leader == 1]

    def write(partitions):
        return [producer.produce("t", b"v", partition=it) for it in partitions]

    (cluster.folder / "Resume.java").write_text(RESUME_MANY)
    java = [
        "java",
        "-XX:-UsePerfData",
        "-cp",
        f"{HERE.parents[1]}/target/java-client/*",
        cluster.folder / "Resume.java",
        f"{host(1)}:9092",
        str(count),
    ]

    def consume():
        return subprocess.run(java, text=True, capture_output=True).stdout.strip()

    write(range(count)), producer.flush(30)
    assert consume().startswith(f"{count} ")
    write(range(count)), producer.flush(30)
    if "SUCCESSOR" in os.environ:
        cluster.stop(1), cluster.start(1), cluster.healthy()
        while sum(it.leader == 1 for it in layout()) < len(mine):
            time.sleep(1)
    cluster.running[2].send_signal(signal.SIGSTOP)
    FAULT and write(mine), producer.poll(0.3), cluster.end(2), time.sleep(10)
    began = time.monotonic()
    reply = ask(
        1,
        23,
        2,
        struct.pack(">i", 1)
        + string("t")
        + struct.pack(">i", len(mine))
        + b"".join(struct.pack(">iii", it, -1, 0) for it in mine),
        30,
    )
    took, _, _ = time.monotonic() - began, reply.take("ii"), reply.string()
    errors = [error for _ in range(reply.take("i")) if (error := reply.take("hiiq")[0])]
    java = consume()
    return (
        (took > 2 or errors or int(java.split()[0]) < count)
        and f"the answer for {len(mine)} partitions took {took:.1f} s, with {len(errors)} errors {set(errors)}; Java got {java}"
    )


RESUME_AT_SUCCESSOR = """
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
    (cluster.folder / "Resume.java").write_text(RESUME_AT_SUCCESSOR)
    java = [
        "java",
        "-XX:-UsePerfData",
        "-cp",
        f"{HERE.parents[1]}/target/java-client/*",
        cluster.folder / "Resume.java",
        f"{host(1)}:9092",
    ]

    def unread():
        return sorted(
            set(range(12))
            - set(map(int, subprocess.run(java, text=True, capture_output=True, check=True).stdout.split()))
        )

    def write():
        return [producer.produce("t", b"v", partition=it) for it in range(12)]

    write(), producer.flush(30)
    assert not unread()

    def load():
        while not done.is_set():
            write(), producer.poll(0), time.sleep(0.005)

    threading.Thread(target=load, daemon=True).start(), time.sleep(2)
    FAULT or (done.set(), producer.flush(30), time.sleep(1))
    cluster.end(2), time.sleep(2), done.set(), time.sleep(8)
    stalled, layout = unread(), producer.list_topics("t", 10).topics["t"].partitions

    def question(it):
        return struct.pack(">i", 1) + string("t") + struct.pack(">iiii", 1, it, -1, 0)

    errors = [ask(layout[it].leader, 23, 2, question(it)).take(f"{len(string('t')) + 12}xh") for it in stalled]
    return (
        stalled
        and f"in 40 s the group got nothing of partitions {stalled}, for which OffsetForLeaderEpoch gives the errors {errors}"
    )


def blackout(cluster, meanwhile=lambda: None):
    time.sleep(1), cluster.end(1, 2, 3), meanwhile(), [cluster.start(b) for b in (1, 2, 3)]
    assert cluster.healthy()


@case(ci=True)
def restore_strands_consumers(cluster):
    """See restore-strands-consumers.md and recreated-topic-strands-consumers.md."""
    cluster.grow(3), cluster.create("t", f"--partitions {ROUND}")
    round, seen = clients(cluster)
    assert set(round("base", 40).values()) == {ROUND}
    time.sleep(6)
    blackout(cluster, lambda: [sh(f"cp -a {cluster.data(b)} {cluster.folder}/{b}.snapshot") for b in (1, 2, 3)])
    time.sleep(25)  # nothing is written, so nothing is lost
    blackout(cluster, lambda: [put_back(cluster.data(b), cluster.folder / f"{b}.snapshot") for b in (1, 2, 3) if FAULT])
    got = round("after", 70)
    return (
        set(got.values()) != {ROUND}
        and f"partitions read of {ROUND}: {got}; errors {[it for v in seen.values() for it in v if it.startswith('error')][:3]}"
    )


def recreate_after_a_blackout(cluster):
    cluster.grow(3), cluster.create("t", f"--partitions {ROUND}")
    round, _ = clients(cluster)
    assert set(round("base", 40).values()) == {ROUND}
    FAULT and blackout(cluster)
    assert set(round("two", 50).values()) == {ROUND}
    time.sleep(6)
    assert cluster.cli("topic delete t --yes").returncode == 0
    time.sleep(2), cluster.create("t", f"--partitions {ROUND}")
    [round(word, 1) for word in "xyz"]
    return round("again", 20)


@case(ci=True)
def recreated_topic_strands_consumers(cluster):
    """A topic is made again after a blackout, under running consumers. The control has no blackout."""
    got = recreate_after_a_blackout(cluster)
    return set(got.values()) != {ROUND} and f"partitions read of {ROUND}: {got}"


@case
def stranded_consumer_strands_the_next(cluster):
    """The same, and the Java consumer is then replaced by a new one of its group."""
    recreate_after_a_blackout(cluster), cluster.java.kill()
    round, _ = clients(cluster)
    got = round("next", 80)["java"]
    return got != ROUND and f"the new consumer read {got} of {ROUND} partitions"


@case
def own_epoch_ends_too_late(cluster):
    """P16. A leader that has just been cut off appends a record that is never committed, and is asked where its epoch ends."""
    cluster.segment(3)
    leader, other, _ = hundred_records(cluster)

    def end(broker):
        reply = ask(broker, 23, 2, about("t", struct.pack(">ii", -1, 0)))
        error, _, _, offset = reply.take(f"{len(string('t')) + 12}xhiiq")
        return None if error else offset

    FAULT and cluster.cut([leader])
    cluster.write("t", ONE, timeout=0.5)
    told = end(leader)
    FAULT or cluster.cut([leader])
    look_through(cluster, other)
    assert until(20, lambda: cluster.leader("t") not in (leader, -1)) and put(cluster, "t", ONE)
    final = until(10, lambda: end(cluster.leader("t")))
    return told not in (None, final) and f"it says {told}, and the epoch ends at {final}"
