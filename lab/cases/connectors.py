"""What a check of clients and connectors found."""

import os
import subprocess
import time

from confluent_kafka import KafkaException, Producer
from confluent_kafka.admin import AdminClient, NewTopic
from rig import FAULT, HERE, ask, case, host
from shoal_rig.codec import about, compact_string, pack, string
from shoal_rig.shell import sh, until

SEEDS = ",".join(f"{host(broker)}:9092" for broker in (1, 2, 3))

KAFKA_GO_LISTER = """package main

import (
    "context"
    "fmt"
    "os"
    "strings"
    "time"

    "github.com/segmentio/kafka-go"
)

func main() {
    client := kafka.Client{Addr: kafka.TCP(strings.Split(os.Args[1], ",")...)}
    for ; ; time.Sleep(50 * time.Millisecond) {
        list, err := client.ListGroups(context.Background(), &kafka.ListGroupsRequest{})
        if err == nil && list.Error == nil {
            fmt.Println(len(list.Groups))
        }
    }
}
"""

SARAMA_LISTER = """package main

import (
    "fmt"
    "os"
    "strings"
    "time"

    "github.com/IBM/sarama"
)

func main() {
    for range 10 {
        go func() {
            admin, _ := sarama.NewClusterAdmin(strings.Split(os.Args[1], ","), sarama.NewConfig())
            for ; ; time.Sleep(100 * time.Millisecond) {
                if topics, err := admin.ListTopics(); err == nil {
                    fmt.Println(topics["t"].ConfigEntries["retention.ms"] != nil)
                }
            }
        }()
    }
    select {}
}
"""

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


def build(cluster, text):
    (source := cluster.folder / "main.go").write_text(text)
    program, modules = cluster.folder / "lister", HERE.parents[1] / "crates/shoal/tests/clients/go"
    subprocess.run(["go", "build", "-o", program, source], cwd=modules, check=True)
    return program


def commit_as_outsider(group):
    error, coordinator = ask(1, 10, 0, string(group)).take("hi")
    body = string(group) + pack("i", -1) + string("") + pack("q", -1) + about("t", pack("q", 0) + string(""))
    return not error and ask(coordinator, 8, 2, body).partition("h") == 0


@case
def kafka_go_lists_some_groups_without_an_error(cluster):
    """kafka-go lists 100 groups again and again, while one broker is cleanly restarted."""
    program = build(cluster, KAFKA_GO_LISTER)
    cluster.grow(3)
    cluster.create("t")
    for group in range(100):
        assert until(20, lambda group=group: commit_as_outsider(f"g{group}"))
    time.sleep(3)
    lister = subprocess.Popen([program, SEEDS], stdout=subprocess.PIPE, text=True)
    time.sleep(1)
    if FAULT:
        cluster.stop(3)
        cluster.start(3)
    time.sleep(45)
    lister.kill()
    counts = [int(line) for line in lister.communicate()[0].split()]
    assert counts, "kafka-go got no list"
    short = [count for count in counts if count < 100]
    return short and f"{len(short)} of {len(counts)} lists without an error lack groups: as few as {min(short)} of 100"


@case
def sarama_lists_topics_without_their_configs(cluster):
    """Sarama lists the topics again and again, while the controller is cut off from the other brokers, thrice."""
    program = build(cluster, SARAMA_LISTER)
    cluster.segment(3), cluster.grow(3), cluster.create("t")
    assert cluster.cli("topic set t retention.ms=999999999").returncode == 0
    seeds = ",".join(f"{host(broker)}:9092" for broker in cluster.running)
    lister = subprocess.Popen([program, seeds], stdout=subprocess.PIPE, text=True)
    for _ in range(3):
        time.sleep(2)
        if FAULT:
            cluster.cut([until(10, cluster.controller)])
        time.sleep(7)
        cluster.mend()
        assert cluster.healthy()
    lister.kill()
    answers = lister.communicate()[0].split()
    assert "true" in answers, "Sarama got no list"
    wrong = answers.count("false")
    return wrong and f"{wrong} of {len(answers)} lists without an error show the topic without its retention"


def reset_amid_two_writes(cluster, step):
    """After an aborted transaction, the connection is reset while two batches of the next await their answers.

    The control commits the first transaction, and keeps the reset."""
    for deed in ("begin", "send", "flush", "abort" if FAULT else "commit", "begin", "send", "flush"):
        assert not (error := step(deed)), error
    return reset_and_commit(cluster, step)


def reset_and_commit(cluster, step):
    leader = host(cluster.leader("t"))
    chain = "add table ip t; add chain ip t in { type filter hook input priority 0; }"
    sh(f"nft '{chain}; add rule ip t in ip saddr {leader} tcp sport 9092 drop'")
    for _ in range(2):
        assert not step("send")
        time.sleep(0.15)
    sh(f"ss -K dst {leader} dport = 9092 && nft flush ruleset")
    began, error = time.monotonic(), step("commit")
    return error and f"after {time.monotonic() - began:.0f} s the commit fails with {error}"


@case
def retry_after_an_earlier_abort_is_refused(cluster):
    """With librdkafka."""
    cluster.grow(3)
    cluster.create("t")
    producer = Producer({"bootstrap.servers": SEEDS, "transactional.id": "x", "log_level": 0})
    producer.init_transactions(30)
    deeds = {
        "begin": producer.begin_transaction,
        "send": lambda: producer.produce("t", b"v"),
        "flush": producer.flush,
        "abort": producer.abort_transaction,
        "commit": producer.commit_transaction,
    }

    def step(deed):
        try:
            deeds[deed]()
        except KafkaException as error:
            return error.args[0].name()
        return None

    return reset_amid_two_writes(cluster, step)


def lead_from(cluster, leader):
    admin = AdminClient({"bootstrap.servers": SEEDS, "log_level": 0})
    replicas = [leader, *({1, 2, 3} - {leader})]
    admin.create_topics([NewTopic("t", 6, replica_assignment=[replicas] * 6)])["t"].result()
    assert until(10, lambda: cluster.leader("t") == leader)


def coordinator(asked):
    reply = ask(asked, 10, 1, string("x") + b"\1")
    reply.take("ih"), reply.string()
    return reply.take("i")


def java(cluster, jars):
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


def described_state(asked):
    """What DescribeTransactions says, unless it fails."""
    reply = ask(coordinator(asked), 65, 0, b"\0\2" + compact_string("x") + b"\0")
    error, length = reply.take("6xh2xB")
    return not error and reply.take(f"{length - 1}s").decode()


@case
def open_transaction_is_described_as_committed(cluster):
    """Java 4 commits a transaction and writes in the next. Its coordinator is stopped, and the successor is asked."""
    step = java(cluster, HERE.parents[1] / "target/java-client")
    assert not step("flush")
    first = coordinator(1)
    lead_from(cluster, other := first % 3 + 1)
    for deed in ("begin", "send", "commit", "begin", "send", "flush"):
        assert not (error := step(deed)), error
    assert described_state(other) == "Ongoing"
    if FAULT:
        cluster.stop(first)
    state, listed = until(20, lambda: described_state(other)), cluster.cli("transaction list").stdout
    began = time.monotonic()
    assert until(20, lambda: described_state(other) == "Ongoing") and not step("abort")
    lasted = time.monotonic() - began
    return state != "Ongoing" and f"for {lasted:.1f} s the open transaction is {state}, and the list says {listed!r}"


# It names a folder with kafka-clients 3.x and slf4j. Java 4 takes the implicit flow, and is not affected.
if "JAVA_3" in os.environ:

    @case
    def java_3s_retry_after_an_earlier_abort_is_refused(cluster):
        """The same with Java 3."""
        step = java(cluster, os.environ["JAVA_3"])
        lead_from(cluster, 1)
        return reset_amid_two_writes(cluster, step)

    @case
    def java_3_retries_in_vain_after_an_earlier_abort(cluster):
        """The same where the abort came before any write to the partition. Java then stands until its time-out."""
        step = java(cluster, os.environ["JAVA_3"])
        assert not step("flush")
        lead_from(cluster, coordinator(1) % 3 + 1)
        for deed in ("begin", "others", "flush", "send", "abort" if FAULT else "commit", "begin"):
            assert not (error := step(deed)), error
            time.sleep(0.03)
        assert not step("others") and not step("flush")
        return reset_and_commit(cluster, step)
