"""Idempotent producers that a partition has forgotten, and that write through a gateway."""

import os
import signal
import subprocess
import time

from support.commands import do
from support.hours import let_hours_pass, with_both_clocks
from support.paths import NODE
from support.placement import lay_out, shown_leader
from support.rig import FAULT, case
from support.stock_clients import server_list

KAFKAJS = """const { Kafka } = require('kafkajs'), [seeds, ...names] = process.argv.slice(1)
const producers = names.map(clientId => new Kafka({ brokers: seeds.split(','), clientId, logLevel: 0 }).producer({ idempotent: true }))
;(async () => {
  await Promise.all(producers.map(it => it.connect()))
  for await (const line of require('readline').createInterface({ input: process.stdin })) {
    const [sends, large] = line.split(' ').map(Number)
    const failures = await Promise.all(producers.map(async (producer, name) => {
      let failed = 0, seed = name + 1
      const next = () => seed = seed * 16807 % 2147483647
      for (let send = 0; send < sends; send++) {
        const messages = Array.from({ length: large ? 12 : 4 + next() % 12 }, () => ({ key: `${next()}`, value: `${Math.random()}` }))
        if (large) messages.push({ key: 'large', value: 'x'.repeat(2e6) })
        await producer.send({ topic: 't', messages }).catch(() => failed++)
      }
      return failed
    }))
    console.log(failures.join(' '))
  }
})()"""
JAVA = """import java.util.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

public class Lines {
    public static void main(String[] words) {
        Map<String, Object> settings =
            Map.of("bootstrap.servers", words[0], "client.id", words[1], "enable.idempotence", true, "metadata.max.age.ms", 2000);
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        for (var lines = new Scanner(System.in); lines.hasNext(); )
            producer.send(
                new ProducerRecord<>(lines.next(), "v"), (at, error) -> System.out.println(error == null ? "ok" : error.getClass().getSimpleName()));
    }
}
"""


def talk_to(line, environment):
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    return subprocess.Popen(line, env=os.environ | environment, text=True, bufsize=1, **pipes)


def stay_silent(cluster):
    let_hours_pass(cluster, *((25, 50) if FAULT else (10, 20)))


def six_kafkajs(cluster):
    """Gives a function that has each make so many sends of records with keys, and returns how many of each one's failed."""
    cluster.grow(3)
    cluster.create("t", "--partitions 6")
    node = talk_to(["node", "-e", KAFKAJS, server_list(cluster), *(f"c{it}" for it in range(6))], NODE)

    def failures(sends, large=0):
        print(sends, large, file=node.stdin)
        return [int(it) for it in node.stdout.readline().split()]

    assert failures(20) == [0] * 6
    return failures


def after_a_large_record(failures):
    assert failures(1, large=1) == [1] * 6
    later = failures(200)
    return any(later) and f"{sum(later)} of 1200 later sends failed: {later}"


@case
def kafkajs_that_outlived_its_topic_fails_send_after_send(cluster):
    """P100, P59. No fault. Idempotent producers go on in a topic that was made again, and later each has a record refused as too large.

    In the control the topic stays.
    """
    failures = six_kafkajs(cluster)
    if FAULT:
        do(cluster, "topic delete t --yes")
        cluster.create("t", "--partitions 6")
    assert failures(20) == [0] * 6
    return after_a_large_record(failures)


@case
def once_forgotten_kafkajs_fails_send_after_send(cluster):
    """P59. The same with one such record, some time after a silence of 50 hours. In the control it is 20 hours."""
    with_both_clocks(cluster)
    failures = six_kafkajs(cluster)
    stay_silent(cluster)
    assert failures(20) == [0] * 6
    return after_a_large_record(failures)


@case(needs="JARS_OF_KAFKA_2_0")
def gateways_repeat_passes_for_the_producers(cluster):
    """P15. Java's idempotent producer of Kafka 2.0.1 is silent for 50 hours, and writes again while its gateway is paused for 10 s.

    In the control it is silent for 20 hours. The variable names a folder with that client's jars.
    """
    with_both_clocks(cluster)
    cluster.grow(4)
    lay_out(cluster, "t", [1, 2, 3])
    name = next((it for it in map(str, range(60)) if shown_leader(1, "t", it) == 4), "c")
    (source := cluster.folder / "Lines.java").write_text(JAVA)
    java = ["java", "-XX:-UsePerfData", "-cp", f"{os.environ['JARS_OF_KAFKA_2_0']}/*", source]
    producer = talk_to([*java, server_list(cluster), name], {})
    print("t", file=producer.stdin)
    assert producer.stdout.readline() == "ok\n"
    stay_silent(cluster)
    time.sleep(3)
    gateway = cluster.running[shown_leader(1, "t", name)]
    gateway.send_signal(signal.SIGSTOP)
    for _ in range(100):
        print("t", file=producer.stdin)
        time.sleep(0.1)
    gateway.send_signal(signal.SIGCONT)
    during = [producer.stdout.readline().strip() for _ in range(100)]
    later = [print("t", file=producer.stdin) or producer.stdout.readline().strip() for _ in range(5)]
    failed = [it for it in during if it != "ok"]
    return failed and f"{len(failed)} of 100 writes failed with {set(failed)}, and the next five end with {later}"
