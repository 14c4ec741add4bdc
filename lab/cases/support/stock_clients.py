"""Stock clients in Python, Java, Go and JavaScript."""

import os
import struct
import subprocess
import threading
import time

from confluent_kafka import Consumer, Producer, TopicPartition
from shoal_rig.client import call
from shoal_rig.codec import about, batch
from shoal_rig.shell import sh, until
from support.paths import FETCHED, NEAR_PROGRAMS, SOURCES, STOCK_PROGRAMS, TARGET, TRANSACTION_PROGRAMS
from support.placement import SEEDS, reassign_three, stock
from support.requests import offset_at, put
from support.rig import HERE, connect, frame, host

WAIT = 60
ROUND = 20
EAGER_CONFIGS = "cleanup.policy=compact segment.ms=1000 max.compaction.lag.ms=1000 delete.retention.ms=5000"
JAVA_STEPS = """import java.util.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

public class Steps {
    public static void main(String[] seeds) {
        Map<String, Object> settings = Map.of("bootstrap.servers", seeds[0], "transactional.id", "x", "linger.ms", 100);
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        producer.initTransactions();
        for (var lines = new Scanner(System.in); lines.hasNext(); ) {
            try {
                switch (lines.next()) {
                    case "begin" -> producer.beginTransaction();
                    case "send" -> producer.send(new ProducerRecord<>("t", 0, "k", "v" + System.nanoTime()));
                    case "others" -> List.of(1, 2, 3, 4, 5)
                        .forEach(index -> producer.send(new ProducerRecord<>("t", index, "k", "v")));
                    case "flush" -> producer.flush();
                    case "abort" -> producer.abortTransaction();
                    case "commit" -> producer.commitTransaction();
                }
                System.out.println();
            } catch (RuntimeException error) {
                System.out.println(error + " from " + error.getCause());
            }
        }
    }
}
"""


def build_go(cluster, text):
    (source := cluster.folder / "main.go").write_text(text)
    program, modules = cluster.folder / "lister", HERE.parents[1] / "crates/shoal/tests/clients/go"
    subprocess.run(["go", "build", "-o", program, source], cwd=modules, check=True)
    return program


def java_steps(cluster, jars):
    cluster.grow(3)
    (source := cluster.folder / "Steps.java").write_text(JAVA_STEPS)
    command = ["java", "-XX:-UsePerfData", "-cp", f"{jars}/*", source, SEEDS]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": (cluster.folder / "java.log").open("w")}
    program = subprocess.Popen(command, text=True, bufsize=1, **pipes)

    def step(deed):
        print(deed, file=program.stdin)
        assert (answer := program.stdout.readline()), "Java has ended"
        return answer.strip()

    return step


EAGER = (
    "--set cleanup.policy=compact --set delete.retention.ms=2000 --set segment.ms=1000 --set max.compaction.lag.ms=1000"
)


def everything(settings, topic, isolation="read_committed"):
    """All that a consumer can see of each record, by its partition and offset."""
    reading = {"group.id": "-", "enable.partition.eof": True, "enable.auto.commit": False, "isolation.level": isolation}
    consumer, found = Consumer({**settings, **reading}), {}
    left = set(consumer.list_topics(topic, 30).topics[topic].partitions)
    consumer.assign([TopicPartition(topic, index, -2) for index in left])
    while left:
        assert (it := consumer.poll(30)) is not None, f"{topic} cannot be read to its end"
        if it.error():
            assert it.error().name() == "_PARTITION_EOF", it.error()
            left.discard(it.partition())
        else:
            found[it.partition(), it.offset()] = it.timestamp(), it.key(), it.value(), it.headers()
    return found


def servers(cluster):
    return {"bootstrap.servers": ",".join(map(host, cluster.running)), "log_level": 0, "reconnect.backoff.max.ms": 500}


def last_values(cluster, topic):
    found = {it[1]: it[2] for _, it in sorted(everything(servers(cluster), topic).items())}
    return {key: value for key, value in found.items() if value is not None}


def pad(cluster, topic, count, name="pad"):
    writer = Producer({**servers(cluster), "batch.size": 100_000})
    for n in range(count):
        writer.produce(topic, os.urandom(20_000), f"{name}-{n}", partition=0)
    assert writer.flush(60) == 0


JAVA_AT_THE_END = """
import java.util.*; import org.apache.kafka.clients.consumer.*; import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*; import org.apache.kafka.common.serialization.*;
public class Plain { public static void main(String[] a) throws Exception {
  Map<String, Object> config = Map.of("bootstrap.servers", a[1], "auto.offset.reset", "earliest");
  if (a[0].equals("write both")) for (int n = 0; n < 16; n++) { var name = "by" + n + "-"; int burst = n < 12 ? 30 : 1; new Thread(() -> { try {
    for (var p = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());;) {
      p.send(new ProducerRecord<>("t", "v"), (m, e) -> System.out.println(e == null ? "ok " + name : "failed"));
      for (int i = 0; i < burst; i++, Thread.sleep(300 / burst)) p.send(new ProducerRecord<>("other", "v")); }
    } catch (InterruptedException e) {} }).start(); }
  if (a[0].equals("write both")) return;
  if (a[0].equals("write")) for (var p = new KafkaProducer<>(config, new StringSerializer(), new StringSerializer());; Thread.sleep(300)) {
    p.send(new ProducerRecord<>("t", "v"), (m, e) -> System.out.println(e == null ? "ok" : "failed")); }
  var c = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer());
  var t = new TopicPartition("t", 0);
  for (c.assign(List.of(t));; System.out.println("lag=" + c.currentLag(t).orElse(-1)))
    for (var r : c.poll(java.time.Duration.ofSeconds(1))) System.out.println(r.value());
}}
"""


def server_list(cluster):
    return ",".join(f"{host(broker)}:9092" for broker in cluster.running)


def start_client(cluster, *line):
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


def java_at_the_end(cluster, job):
    assert put(cluster, "t", batch(b"k", b"first"))
    (source := cluster.folder / "Plain.java").write_text(JAVA_AT_THE_END)
    return start_client(
        cluster,
        "java",
        "-XX:+UseSerialGC",
        "-XX:-UsePerfData",
        "-cp",
        f"{TARGET}/yardstick/lib/*",
        source,
        job,
        server_list(cluster),
    )


def node(cluster, script, *words):
    environment = os.environ | {"NODE_PATH": f"{TARGET}/node-client/node_modules"}
    line = ["node", f"{TRANSACTION_PROGRAMS}/{script}", server_list(cluster), *map(str, words)]
    return subprocess.Popen(line, env=environment, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


class Java:
    """The stock producer, which takes the implicit flow."""

    def __init__(self, cluster, name, *settings):
        java = ["java", "-Xmx200m", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-cp", f"{TARGET}/java-client/*"]
        words = [
            f"{TRANSACTION_PROGRAMS}/Steps.java",
            f"bootstrap.servers={server_list(cluster)}",
            f"transactional.id={name}",
            *settings,
        ]
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        self.process = subprocess.Popen([*java, *words], text=True, **pipes)

    def start(self, step):
        print(step, file=self.process.stdin, flush=True)

    def outcome(self):
        return self.process.stdout.readline().strip()

    def attempt(self, step):
        return self.start(step) or self.outcome()

    def do(self, *steps):
        for step in steps:
            assert (told := self.attempt(step)) == "ok", f"{step}: {told}"


JAVA_ROUNDS = """
import java.util.*; import java.time.*; import org.apache.kafka.clients.consumer.*; import org.apache.kafka.common.serialization.*;
public class Tail { public static void main(String[] a) {
  var c = new KafkaConsumer<>(Map.<String,Object>of("bootstrap.servers", a[0], "group.id", "j", "auto.offset.reset", "earliest"), new StringDeserializer(), new StringDeserializer());
  c.subscribe(List.of("t"));
  while (true) try { for (var r : c.poll(Duration.ofMillis(200))) System.out.println(r.value() + " " + r.partition()); } catch (Exception e) { System.out.println("error " + e); }
}}"""


def clients(cluster):
    from confluent_kafka import Consumer, Producer

    servers = ",".join(f"{host(b)}:9092" for b in (1, 2, 3))
    (cluster.folder / "Tail.java").write_text(JAVA_ROUNDS)
    java = subprocess.Popen(
        [
            "java",
            "-XX:-UsePerfData",
            "-cp",
            HERE.parents[1] / "target/java-client/*",
            cluster.folder / "Tail.java",
            servers,
        ],
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
    )
    seen = {"java": [], "librdkafka": []}

    def rd():
        c = Consumer({"bootstrap.servers": servers, "group.id": "r", "auto.offset.reset": "earliest", "log_level": 0})
        c.subscribe(["t"])
        while True:
            if (m := c.poll(0.2)) is not None:
                seen["librdkafka"].append(
                    f"error {m.error()}" if m.error() else f"{m.value().decode()} {m.partition()}"
                )

    threading.Thread(target=rd, daemon=True).start()
    threading.Thread(target=lambda: [seen["java"].append(line.strip()) for line in java.stdout], daemon=True).start()

    def round(word, seconds):
        p = Producer({"bootstrap.servers": servers, "log_level": 0})
        [p.produce("t", word, partition=n) for n in range(ROUND)]
        assert p.flush(30) == 0

        def got():
            return {k: len({it for it in list(v) if it.startswith(word + " ")}) for k, v in seen.items()}

        until(seconds, lambda: set(got().values()) == {ROUND})
        return got()

    cluster.java = java
    return round, seen


def unless_equal(topic, due, found):
    if wrong := sorted(place for place in due.keys() | found.keys() if due.get(place) != found.get(place)):
        return f"{len(wrong)} of {len(due)} records of {topic} differ, first at {wrong[0]}"


def pour(cluster, topic, count, size):
    """Each record's key is its number, and their timestamps rise."""
    settings = {"bootstrap.servers": f"{host(1)}:9092", "enable.idempotence": True, "log_level": 0}
    writer, errors, first_ms = Producer(settings), [], int(time.time() * 1000) - count
    for number in range(count):
        value = f"secret-{number}".ljust(size)
        writer.produce(topic, value, str(number), 0, lambda error, _: errors.append(error), timestamp=first_ms + number)
    assert writer.flush(90) == 0 and not any(errors), "the records were not written"


def write_numbers(cluster):
    writer = Producer({**servers(cluster), "batch.num.messages": 1, "enable.idempotence": True})
    [writer.produce("t", f"{n:010000}") for n in range(2000)]
    assert writer.flush(60) == 0


class NearReader:
    """franz-go with only its rack set, reading the topic `t`, whose copies are on 1, 2 and 3, from follower 2."""

    def __init__(self, cluster, flags=""):
        self.cluster, self.written, folder = cluster, 0, cluster.folder / "near"
        self.gate, self.out = folder / "gate", folder / "out"
        module = HERE.parent.parent / "crates/shoal/tests/clients/go"
        sh(
            f"mkdir {folder} && cd {folder} && cp {module}/go.* {NEAR_PROGRAMS}/near.go . && go build -buildvcs=false -o near ."
        )
        cluster.create("t", f"--partitions 1 {flags}")
        reassign_three("t", [1, 2, 3])
        assert until(40, lambda: cluster.layout("t") == (1, [1, 2, 3])) and cluster.healthy(), "the copies did not move"
        subprocess.Popen([folder / "near", f"{host(1)}:9092", "t", "r2", self.gate], stdout=open(self.out, "w"))
        self.write(10)
        assert self.has_all(15), "the consumer did not begin"
        served = sum(value for name, value in cluster.metrics(2).items() if name.startswith("fetched_bytes_total"))
        assert served > 0, "the consumer does not read from the follower"

    def write(self, batches):
        for _ in range(batches):
            assert until(20, lambda: self.cluster.write("t", batch(b"k", b"v", 10))), "a write failed"
            time.sleep(0.2)
        self.written = offset_at(1, "t", -1)[2]

    def position(self):
        return int(["-1", *self.out.read_text().split()][-1]) + 1

    def has_all(self, seconds):
        return until(seconds, lambda: self.position() == self.written)

    def verdict(self, after):
        self.write(5)
        if not self.has_all(60):
            assert self.cluster.read("t"), "nobody can read the topic"
            return f"a minute after {after}, the consumer is at offset {self.position()} of {self.written}"


STEPS = """const [brokers, options] = process.argv.slice(1)
const producer = new (require('kafkajs').Kafka)({ brokers: brokers.split(','), logLevel: 0, ...JSON.parse(options).client }).producer(JSON.parse(options))
const to = (topic, name, ...partitions) => ({ topic, messages: partitions.map(partition => ({ partition, value: `${name}${partition}` })) })
producer.connect().then(async () => {
  for await (const line of require('readline').createInterface({ input: process.stdin }))
    console.log(await eval(line).then(() => 'ok', error => error.message))
})"""


def kafkajs(brokers, options="{}"):
    """Gives a function that has one producer evaluate a call, and returns "ok" or the error."""
    process = subprocess.Popen(
        ["node", "-e", STEPS, ",".join(f"{host(it)}:9092" for it in brokers), options],
        env=os.environ | {"NODE_PATH": f"{TARGET}/node-client/node_modules"},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )

    def step(line):
        print(f"producer.{line}", file=process.stdin, flush=True)
        return process.stdout.readline().strip()

    return step


def bootstrap():
    return ",".join(f"{host(broker)}:9092" for broker in (1, 2, 3))


def build_stock(cluster, name):
    """Its modules must have been downloaded, since a case has no network."""
    program = cluster.folder / name
    line = ["go", "build", "-buildvcs=false", "-o", program, "."]
    built = subprocess.run(line, cwd=STOCK_PROGRAMS / name, env=os.environ | {"GOPROXY": "off"}, capture_output=True)
    assert built.returncode == 0, f"run `go mod download` in stock/{name}"
    return program


ADMIN_PROGRAMS = {
    "Java": ["java", "-cp", FETCHED / "java-client/*", SOURCES / "java/LongLivedAdmin.java"],
    "librdkafka": ["python3", SOURCES / "clients/python/admin.py"],
    "Sarama": [FETCHED / "go-clients/admins", "sarama"],
    "franz-go": [FETCHED / "go-clients/admins", "franz-go"],
    "KafkaJS": ["node", SOURCES / "clients/node/admin.js"],
}


def skipped_by_brod(topic, count, client):
    """Reads as brod does, which skips an offset when an answer has no error, no records and a later end."""
    offset, skipped = 0, 0
    with connect(1, timeout=30) as link:
        while offset < count:
            request = struct.pack(">iiiib", -1, 10000, 0, 1 << 20, 0) + about(
                topic, struct.pack(">qi", offset, 1 << 20)
            )
            reply = call(link, frame(1, 4, request, client))
            if reply.take("ii")[1] == 0:
                continue
            reply.string()
            _, _, error, end, _, _, size = reply.take("iihqqii")
            if not error and size <= 0 and offset < end:
                offset, skipped = offset + 1, skipped + 1
            while reply.at < len(reply.data):
                base, length, last = struct.unpack_from(">qi11xi", reply.data, reply.at)
                offset, reply.at = base + last + 1, reply.at + 12 + length
    return skipped and f"{skipped} of {count} records were skipped"


def fill_by_librdkafka(cluster, count):
    cluster.grow(1)
    cluster.create("t")
    producer = Producer(stock(cluster, batch_size=16000, linger_ms=50))
    for _ in range(count):
        producer.produce("t", bytes(1000))
    assert producer.flush(30) == 0
