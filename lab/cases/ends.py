"""Consumers that wait at the end of a log, and leaders that may be out of date."""

import os
import subprocess
import sys
import threading
import time

from confluent_kafka import Consumer, Producer, TopicPartition
from folders import TARGET
from quorums import place, put
from record import offset_at
from rig import FAULT, NO_ANSWER, ask, case, connect, frame, host
from shoal_rig import codec
from shoal_rig.client import call
from shoal_rig.codec import about, batch, listing, pack
from shoal_rig.shell import until

WAIT = 60
READER = """
const { Kafka } = require('kafkajs'), [brokers, topics, rackId] = process.argv.slice(1)
const consumer = new Kafka({ brokers: brokers.split(','), logLevel: 0 }).consumer({ groupId: 'kafkajs', rackId })
consumer.on(consumer.events.GROUP_JOIN, () => console.log('joined'))
consumer.connect().then(() => consumer.subscribe({ topics: topics.split(','), fromBeginning: true }))
  .then(() => consumer.run({ eachMessage: async it => console.log(`${it.message.value}`) }))
"""
JAVA = """
import java.util.*; import org.apache.kafka.clients.consumer.*; import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*; import org.apache.kafka.common.serialization.*;
public class Plain { public static void main(String[] a) throws Exception {
  Map<String, Object> config = Map.of("bootstrap.servers", a[1], "auto.offset.reset", "earliest");
  if (a[0].startsWith("write")) for (var p = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());; Thread.sleep(300)) {
    if (a[0].endsWith("both")) p.send(new ProducerRecord<>("other", "v"));
    p.send(new ProducerRecord<>("t", "v"), (m, e) -> System.out.println(e == null ? "ok" : "failed")); }
  var c = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
  var t = new TopicPartition("t", 0);
  for (c.assign(List.of(t));; System.out.println("lag=" + c.currentLag(t).orElse(-1)))
    for (var r : c.poll(java.time.Duration.ofSeconds(1))) System.out.println(r.value());
}}
"""


def servers(cluster):
    return ",".join(f"{host(broker)}:9092" for broker in cluster.running)


def client(cluster, *line):
    """Starts it, and gives a function for the words that it has printed."""
    out, environment = (
        cluster.folder / "client.out",
        os.environ | {"NODE_PATH": str(TARGET / "node-client/node_modules")},
    )
    subprocess.Popen(line, env=environment, stdout=out.open("w"), stderr=(cluster.folder / "client.log").open("w"))

    def said():
        return out.read_text().split()

    assert until(60, lambda: {"first", "ok"} & set(said())), "the client did not start"
    return said


def kafkajs(cluster, topics, rack):
    assert put(cluster, "t", batch(b"k", b"first"))
    return client(cluster, "node", "-e", READER, servers(cluster), topics, rack)


def java(cluster, job):
    assert put(cluster, "t", batch(b"k", b"first"))
    (source := cluster.folder / "Plain.java").write_text(JAVA)
    return client(
        cluster,
        "java",
        "-XX:+UseSerialGC",
        "-XX:-UsePerfData",
        "-cp",
        f"{TARGET}/yardstick/lib/*",
        source,
        job,
        servers(cluster),
    )


def unless_read(cluster, said, who):
    assert put(cluster, "t", batch(b"k", b"last")), "the partition takes no writes"
    return not until(WAIT, lambda: "last" in said()) and f"{who} did not get an acknowledged record within {WAIT} s"


def cut_leader_off(cluster, side):
    cluster.cut(side)
    assert until(20, lambda: cluster.leader("t") in (2, 3)), "there is no new leader"


def unless_java_writes(cluster, side, job="write"):
    said = java(cluster, job)
    cut_leader_off(cluster, side)
    before = said().count("ok")
    assert put(cluster, "t", batch(b"k", b"v")), "the new leader takes no writes"
    stands = not until(WAIT, lambda: said().count("ok") > before)
    return (
        stands
        and f"Java's producer wrote nothing for {WAIT} s after the failover, and {said().count('failed')} sends failed"
    )


@case
def two_cut_off_brokers_keep_their_producers(cluster):
    """Brokers 1 and 4 of five lose the others but hear each other. A stock producer must find the new leader.
    In the control, 1 is cut off alone."""
    cluster.segment(5), cluster.grow(5), place(cluster, "t", [1, 2, 3]), place(cluster, "other", [1, 4, 5])
    return unless_java_writes(cluster, [1, 4] if FAULT else [1])


@case
def client_of_a_whole_minority_stays(cluster):
    """The same cut, and the producer also writes to a partition that only 1 and 4 hold. In the control, 5 holds it too."""
    cluster.segment(5), cluster.grow(5), place(cluster, "t", [1, 2, 3])
    place(cluster, "other", [1, 4] if FAULT else [1, 4, 5])
    return unless_java_writes(cluster, [1, 4], "write both")


@case
def two_cut_off_brokers_keep_librdkafka(cluster):
    """The same cut, under a producer of librdkafka whose only seed is broker 4. In the control, 1 is cut off alone."""
    cluster.segment(5), cluster.grow(5), place(cluster, "t", [1, 2, 3]), place(cluster, "other", [1, 4, 5])
    producer = Producer({"bootstrap.servers": host(4)})
    producer.produce("t", b"first")
    assert producer.flush(30) == 0, "the client did not start"
    cut_leader_off(cluster, [1, 4] if FAULT else [1]), producer.produce("t", b"last")
    return producer.flush(WAIT) and f"librdkafka wrote nothing for {WAIT} s after the failover"


@case
def deposed_leader_keeps_a_session_at_its_old_end(cluster):
    """Brokers 1 and 4 of five lose the others. Java's consumer, with no rack, waits at the end of 1's log.
    It must get what the new leader acknowledges. In the control, 1 is cut off alone."""
    cluster.segment(5), cluster.grow(5), place(cluster, "t", [1, 2, 3]), place(cluster, "other", [1, 4, 5])
    said = java(cluster, "read")
    time.sleep(8), cut_leader_off(cluster, [1, 4] if FAULT else [1])
    verdict = unless_read(cluster, said, "Java's consumer")
    return verdict and f"{verdict}, and says {said()[-1]}"


@case
def deposed_leader_answers_a_session_with_no_news(cluster):
    """The same on the wire. An incremental fetch that leaves a partition out says that its end has not moved."""
    cluster.segment(5), cluster.grow(5), place(cluster, "t", [1, 2, 3]), place(cluster, "other", [1, 4, 5])
    assert put(cluster, "t", batch(b"k", b"first"))
    time.sleep(3)
    link, session, epoch = connect(1), 0, 0

    def fetch():
        nonlocal session, epoch
        wanted = pack("i", 0) if epoch else about("t", pack("qqi", 1, -1, 1 << 20))
        reply = call(link, frame(1, 7, pack("iiiibii", -1, 500, 1, 1 << 20, 0, session, epoch) + wanted + pack("i", 0)))
        (error, session, topics), epoch = reply.take("4xhii"), epoch + 1
        return error or topics

    assert fetch() and not fetch()
    cut_leader_off(cluster, [1, 4] if FAULT else [1])
    assert put(cluster, "t", batch(b"k", b"last", 10))
    return (
        not until(30, fetch)
        and f"{epoch - 2} fetches in 30 s were told no error and no change, ten acknowledged records before the end"
    )


@case
def idle_partition_behind_a_cut_link_fails_every_fetch(cluster):
    """The link between the two copies of an idle topic is cut. Both reach the controller.
    A KafkaJS consumer of that topic and of a well one must go on calmly. The control has no cut."""
    cluster.segment(3), cluster.grow(3)
    one, other = [broker for broker in (1, 2, 3) if broker != cluster.controller()]
    (
        place(cluster, "t", [one, cluster.controller()]),
        place(cluster, "t2", [other, cluster.controller()]),
        place(cluster, "idle", [one, other]),
    )
    assert put(cluster, "idle", batch(b"k", b"v"))
    said, waits = kafkajs(cluster, "t,t2,idle", ""), []
    if FAULT:
        cluster.cut([one], [other])
    end = time.monotonic() + WAIT
    while (began := time.monotonic()) < end:
        assert put(cluster, ("t", "t2")[len(waits) % 2], batch(b"k", (value := f"n{len(waits)}").encode()))
        until(30, lambda: value in said()), waits.append(time.monotonic() - began), time.sleep(0.2)
    joins = said().count("joined")
    return (
        joins > 10 or max(waits) > 10
    ) and f"KafkaJS joined its group {joins} times, and a record of a well topic waited {max(waits):.0f} s"


@case
def idle_consumers_wake_each_other(cluster):
    """300 consumers without sessions wait at the end of the same 100 partitions of a broker, 500 ms at a time, as librdkafka's do.
    Nobody writes. That must not take the whole data thread. The control has 25."""
    cluster.grow(3), cluster.create("t", "--partitions 300")
    mine = [
        key
        for key, it in codec.view(ask(1, *codec.METADATA).data).partitions.items()
        if it.leader == 1 and key[0] == "t"
    ]
    request = frame(1, 4, pack("iiiib", -1, 500, 1, 1 << 20, 0) + listing(mine, lambda _: pack("qi", 0, 1 << 20)))

    def idle():
        link = connect(1, timeout=60)
        try:
            while call(link, request):
                pass
        except NO_ANSWER:
            pass

    for _ in range(300 if FAULT else 25):
        threading.Thread(target=idle, daemon=True).start(), time.sleep(0.0213)

    def ticks():
        return sum(map(int, open(f"/proc/{cluster.running[1].pid}/stat").read().split()[13:15]))

    before, _ = ticks(), time.sleep(10)
    return (share := (ticks() - before) // 10) > 50 and f"idle consumers take {share}% of a core"


@case
def greatest_time_names_a_record_with_another_time(cluster):
    """An aborted batch has the greatest stable time, but not in its last record, and an open transaction has a greater one.
    The offset and the time that a committed reader is told must belong together. The control has no open transaction."""
    cluster.grow(3), cluster.create("t")
    writer, now = (
        Producer({"bootstrap.servers": servers(cluster), "transactional.id": "x", "linger.ms": 200}),
        int(time.time() * 1000),
    )
    writer.init_transactions(60), writer.list_topics("t"), writer.begin_transaction()
    times = {}
    for stamp in (now + 60_000, now - 5_000, now - 9_000):
        writer.produce(
            "t",
            b"v",
            partition=0,
            timestamp=stamp,
            on_delivery=lambda _, it: times.update({it.offset(): it.timestamp()[1]}),
        )
    time.sleep(1), writer.flush(30)
    if FAULT:
        other = Producer({"bootstrap.servers": servers(cluster), "transactional.id": "y"})
        (
            other.init_transactions(60),
            other.begin_transaction(),
            other.produce("t", b"v", timestamp=now + 70_000),
            other.flush(30),
        )
    writer.abort_transaction(30), time.sleep(1)
    error, stamp, offset = offset_at(cluster.leader("t"), "t", -3, isolation=1, timeout=30)
    assert not error, f"error {error}"
    return (
        times[offset] != stamp and f"offset {offset} is told with a time {stamp - times[offset]} ms after its record's"
    )


WRITER = """
import sys, time, confluent_kafka
p = confluent_kafka.Producer({"bootstrap.servers": sys.argv[1], "linger.ms": 0})
while True: p.produce("busy", b"v" * 100), p.poll(0), time.sleep(0.001)"""


def time_to_end(cluster, far_ms):
    cluster.wire(5, lambda a, b: far_ms if (a > 3) != (b > 3) else 1), cluster.grow(5)
    place(cluster, "busy", [4, 5]), place(cluster, "quiet", [4, 1, 2]), put(cluster, "quiet", batch(b"k", b"v"))
    FAULT and subprocess.Popen([sys.executable, "-c", WRITER, servers(cluster)])
    time.sleep(3)
    waits = []
    for _ in range(5):
        reader = Consumer(
            {
                "bootstrap.servers": servers(cluster),
                "group.id": "g",
                "enable.partition.eof": True,
                "enable.auto.commit": False,
            }
        )
        reader.assign([TopicPartition("busy", 0, 0), TopicPartition("quiet", 0, 0)])
        began = time.monotonic()
        while time.monotonic() < began + 20 and not (
            (it := reader.poll(0.1)) is not None and it.error() and it.topic() == "quiet"
        ):
            pass
        waits.append(round(time.monotonic() - began, 1)), reader.close()
    return max(waits) > 5 and f"the end of the quiet partition was told after {waits} s (20 is never)"


@case
def busy_partition_hides_a_quiet_ones_end(cluster):
    """P59. No fault. A leader has a busy partition, whose follower is near, and a quiet one, whose followers are 30 ms away.
    librdkafka reads both, and must be told the quiet one's end. In the control nobody writes."""
    return time_to_end(cluster, 30)
