"""The leader epoch that a client commits beside an offset."""

import subprocess
import time

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient
from support.groups import member, take
from support.paths import TARGET
from support.rig import FAULT, case
from support.stock_clients import build_go, server_list, servers

SARAMA_WORKER = """package main

import (
    "os"
    "strings"

    "github.com/IBM/sarama"
)

func check(err error) {
    if err != nil {
        panic(err)
    }
}

// Copies the first 90 records of t, and commits their offsets in the same transaction, for each group that it is given.
func main() {
    seeds, config := strings.Split(os.Args[1], ","), sarama.NewConfig()
    config.Producer.Idempotent, config.Producer.RequiredAcks, config.Net.MaxOpenRequests = true, sarama.WaitForAll, 1
    config.Producer.Transaction.ID, config.Producer.Return.Successes = "x", true
    consumer, err := sarama.NewConsumer(seeds, config)
    check(err)
    input, err := consumer.ConsumePartition("t", 0, sarama.OffsetOldest)
    check(err)
    producer, err := sarama.NewSyncProducer(seeds, config)
    check(err)
    check(producer.BeginTxn())
    var last *sarama.ConsumerMessage
    for range 90 {
        last = <-input.Messages()
        _, _, err = producer.SendMessage(&sarama.ProducerMessage{Topic: "out", Value: sarama.ByteEncoder(last.Value)})
        check(err)
    }
    for _, group := range os.Args[2:] {
        check(producer.AddMessageToTxn(last, group, nil))
    }
    check(producer.CommitTxn())
}
"""
JAVA_READER = """import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.serialization.StringDeserializer;

public class First {
    public static void main(String[] seeds) {
        Map<String, Object> settings = Map.of("bootstrap.servers", seeds[0], "group.id", "j");
        var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        consumer.subscribe(List.of("t"));
        System.out.println(consumer.poll(Duration.ofSeconds(40)).iterator().next().offset());
        System.exit(0);
    }
}
"""


@case
def deleted_topic_rewinds_groups_of_later_topics(cluster):
    """Sarama commits 90 of 100 records, and Java and librdkafka take over. In the control no other topic was deleted before."""
    program = build_go(cluster, SARAMA_WORKER)
    cluster.grow(3), cluster.create("scratch")
    if FAULT:
        admin = AdminClient(servers(cluster))
        admin.delete_topics(["scratch"])["scratch"].result(30)
    cluster.create("t"), cluster.create("out")
    writer = Producer(servers(cluster))
    for number in range(100):
        writer.produce("t", str(number))
    assert writer.flush(30) == 0
    subprocess.run([program, server_list(cluster), "g", "j"], check=True, timeout=60)
    time.sleep(1)
    (source := cluster.folder / "First.java").write_text(JAVA_READER)
    java = ["java", "-XX:-UsePerfData", "-cp", f"{TARGET}/java-client/*", source, server_list(cluster)]
    with open(cluster.folder / "java.log", "w") as log:
        firsts = {"Java": int(subprocess.check_output(java, stderr=log, timeout=90))}
    firsts["librdkafka"] = take(member(servers(cluster)), 1, 40)[0]
    wrong = [f"{client} begins at offset {first}" for client, first in firsts.items() if first != 90]
    return wrong and f"after a commit of 90, {' and '.join(wrong)}"
