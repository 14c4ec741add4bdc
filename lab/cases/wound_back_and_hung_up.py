"""Idempotent producers that take sequences back, and consumers of KafkaJS without a controller."""

import os
import re
import subprocess
import time
from collections import Counter
from functools import reduce

from confluent_kafka import Producer
from exactly_once import coordinator
from groups_behind_cuts import NODE, readers
from kafkajs_racks import lead
from rig import FAULT, HERE, case, host
from shoal_rig.shell import sh, until
from split_sends_and_cuts import kafkajs, lay_out

IDEMPOTENT = '{"idempotent": true, "maxInFlightRequests": 1}'

SENDERS = """const [seed, options, senders] = process.argv.slice(1)
let count = 0
for (let n = 0; n < 8; n++) {
  const producer = new (require('kafkajs').Kafka)({ brokers: [seed], logLevel: 0 }).producer(JSON.parse(options))
  producer.connect().then(() => Array.from({ length: senders }, async () => {
    for (;;) {
      const value = `${count++}`
      await producer.send({ topic: 't', messages: [{ partition: value % 6, value }] }).then(() => console.log(value), () => {})
    }
  }))
}"""

SARAMA = """package main

import (
    "fmt"
    "os"
    "time"

    "github.com/IBM/sarama"
)

func main() {
    config := sarama.NewConfig()
    config.Producer.Idempotent, config.Producer.RequiredAcks, config.Net.MaxOpenRequests = true, sarama.WaitForAll, 1
    config.Producer.Return.Successes = true
    producer, err := sarama.NewAsyncProducer(os.Args[1:2], config)
    if err != nil {
        panic(err)
    }
    go func() {
        for n := 0; ; n++ {
            value := make([]byte, 10)
            if n%500 == 499 && n < 4000 && os.Args[2] == "True" {
                value = make([]byte, 200_000)
            }
            producer.Input() <- &sarama.ProducerMessage{Topic: "t", Value: sarama.ByteEncoder(value)}
            time.Sleep(2 * time.Millisecond)
        }
    }()
    for range 4 {
        stored, failed := 0, 0
        for end := time.Now().Add(10 * time.Second); time.Now().Before(end); {
            select {
            case <-producer.Successes():
                stored++
            case <-producer.Errors():
                failed++
            case <-time.After(time.Second):
            }
        }
        fmt.Println(stored, failed)
    }
}
"""


@case
def concurrent_kafkajs_stores_twice(cluster):
    """P12. Eight idempotent producers each have 12 calls of send() under way, of one record for one partition. A
    leader is killed. No call is repeated. In the control each has one call under way, and the leader is killed too."""
    cluster.grow(3), lay_out(cluster, "t", *[[1, 2, 3], [2, 3, 1], [3, 1, 2]] * 2)
    command = ["node", "-e", SENDERS, f"{host(3)}:9092", IDEMPOTENT, "12" if FAULT else "1"]
    node = subprocess.Popen(command, env=os.environ | NODE, stdout=(said := cluster.folder / "confirmed").open("w"))
    assert until(30, lambda: said.stat().st_size > 2000)
    for _ in range(3):
        cluster.end(leader := cluster.leader("t")), time.sleep(3), cluster.start(leader)
        assert cluster.healthy()
        time.sleep(3)
    node.kill()
    stored, confirmed = Counter(cluster.read("t")), said.read_text().split()
    assert all(stored[it] for it in confirmed), "confirmed records are missing"
    twice = [it for it in confirmed if stored[it] > 1]
    return twice and f"{len(twice)} of {len(confirmed)} confirmed records are stored twice"


@case
def concurrent_kafkajs_is_refused_for_good(cluster):
    """P15. A leader has stored a send of three records, whose answer is lost, and the leadership moves. A second send
    reaches the successor before the first one's connection is reset. In the control there is no second send."""
    cluster.grow(3), lay_out(cluster, "t", [1, 2, 3], [2, 3, 1]), lay_out(cluster, "other", [2, 3])
    # Some will ask the old leader for metadata, and get none in time.
    steps = [kafkajs([2], IDEMPOTENT) for _ in range(6)]

    def begin(*sends):
        for step in steps:
            chain = "".join(f".then(() => producer.send(to({it})))" for it in sends)
            assert step(f"connect().then(() => void Promise.resolve(){chain}.catch(() => {{}}))") == "ok"

    assert {step("send(to('t', 'early', 0, 1))") for step in steps} == {"ok"}
    cluster.drop(1, f"ip saddr {host(1)} tcp sport 9092")
    begin("'t', 'first', 0, 0, 0"), time.sleep(0.5)
    lead(cluster, [2, 1, 3])
    FAULT and begin("'other', 'v', 0", "'t', 'second', 0, 0")
    time.sleep(2)
    sh(f"ss -K dst {host(1)} dport = 9092; nft flush ruleset")
    time.sleep(20)
    assert cluster.healthy()
    for step in steps:
        said = [step(f"send(to('t', 'late', {it}))") for it in ("0", "0, 0", "0, 0, 0")]
        if "ok" not in said:
            return f"in a healthy cluster, every send to the partition fails with {set(said)}"
    return None


@case
def one_refusal_stops_an_older_sarama(cluster):
    """P59. No fault. Four idempotent producers of Sarama 1.45.2 each send 400 records a second, and eight of
    the first 4,000 are too large. They must get over that. In the control none is too large."""
    (source := cluster.folder / "main.go").write_text(SARAMA)
    program = cluster.folder / "sarama"
    subprocess.run(["go", "build", "-o", program, source], cwd=HERE / "programs/stock/traced", check=True)
    cluster.sync_ms = dict.fromkeys((1, 2, 3), 10)  # so that records wait in the client
    cluster.grow(3), cluster.create("t", "--partitions 6 --config max.message.bytes=100000")
    producers = [subprocess.Popen([program, f"{host(1)}:9092", str(FAULT)], stdout=subprocess.PIPE) for _ in range(4)]
    last = [tuple(map(int, it.communicate()[0].split()[-2:])) for it in producers]
    return any(failed for _, failed in last) and f"in the last 10 s of 40, so many were stored and failed: {last}"


@case
def kafkajs_cannot_read_a_whole_partition_without_a_controller(cluster):
    """P29. Three brokers of seven still hear each other. They hold partition 0 and the groups, and lead partition 1,
    which needs the others. In the control they hold all of that too."""
    cluster.segment(7), cluster.grow(7), coordinator(cluster, "g", 0)
    voters = set(map(int, re.search(r"^voters +(.+)", cluster.cli("status").stdout, re.M)[1].split(",")))
    topics = Producer({"bootstrap.servers": host(1), "log_level": 0}).list_topics(timeout=20).topics
    homes = topics["__consumer_offsets"].partitions.values()
    home = next(it for it in homes if 2 * len(voters & set(it.replicas)) < len(voters))
    names = map("g{}".format, range(999))
    groups = [name for name in names if reduce(lambda sum, it: 31 * sum + ord(it), name, 0) % 50 == home.id][:5]
    side, rest = home.replicas, [it for it in cluster.running if it not in home.replicas]
    lay_out(cluster, "t", side, [side[0], *rest[:2]] if FAULT else side)
    write, said = readers(cluster, side, groups)
    for broker in rest:
        cluster.drop(broker, f"ip saddr {host(1)}-{host(7)}")
    time.sleep(10)
    waits = []
    for n in range(4):
        write(value := f"late{n}")
        began = time.monotonic()
        until(20, lambda value=value: len(said(value)) == len(groups))
        waits.append(round(time.monotonic() - began)), time.sleep(2)
    return max(waits) > 3 and f"the records of a partition whose replicas all answer were awaited for {waits} s"
