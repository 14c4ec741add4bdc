"""What an independent check found in gateways."""

import os
import subprocess
import time
from collections import Counter

from shoal_rig.codec import batch
from shoal_rig.shell import sh, until
from support.paths import NODE
from support.placement import lay_out, lead, shown_leader
from support.requests import offset_at
from support.rig import FAULT, case, host
from support.shares import order
from support.slow_store import S3
from support.stock_clients import build_go, server_list
from support.tiering import await_cold, fill_tiered, tier

READER_OF_KAFKA_2_0 = """package main

import ("context"; "fmt"; "os"; "strings"; "github.com/twmb/franz-go/pkg/kgo"; "github.com/twmb/franz-go/pkg/kversion")

func main() {
	seeds := kgo.SeedBrokers(strings.Split(os.Args[1], ",")...)
	client, _ := kgo.NewClient(seeds, kgo.ClientID(os.Args[2]), kgo.ConsumeTopics("t"), kgo.MaxVersions(kversion.V2_0_0()))
	for {
		for _, it := range client.PollFetches(context.Background()).Records() {
			fmt.Println(string(it.Value))
		}
	}
}
"""
READERS = """const [seeds, topics, ...names] = process.argv.slice(1), { Kafka } = require('kafkajs')
const kafka = clientId => new Kafka({ brokers: seeds.split(','), clientId, logLevel: 0 })
names.forEach(async name => {
  const consumer = kafka(name).consumer({ groupId: name, metadataMaxAge: 1000, maxWaitTimeInMs: 1000 })
  let joins = 0
  consumer.on(consumer.events.GROUP_JOIN, () => joins++ || console.log('join'))
  await consumer.subscribe({ topics: topics.split(','), fromBeginning: true })
  await consumer.run({ autoCommit: false, eachMessage: async it => console.log(`${name}/${joins}/${it.topic}/${it.message.offset}`) })
})"""
BURST = """const [seeds, clientId, acks, count] = process.argv.slice(1)
const producer = new (require('kafkajs').Kafka)({ brokers: seeds.split(','), clientId, logLevel: 0 }).producer()
const send = (value, acks) => producer.send({ topic: 't', acks, messages: [{ value }] })
;(async () => {
  await producer.connect(), await send('first', -1)
  const ends = await Promise.allSettled(Array.from({ length: count }, (_, it) => send(`${it}`, +acks)))
  console.log(ends.filter(it => it.status == 'rejected').length)
})()"""


def names_with_gateway(broker, topic="t"):
    """A release without gateways takes any name."""
    names = [f"c{it}" for it in range(60)]
    return [it for it in names if shown_leader(2, topic, it) == broker] or names


@case
def fetch_session_stands_at_its_gateway(cluster):
    """P59, P16. A consumer for Kafka 2.0 has its leader as its gateway, and the leader moves. The control has another gateway."""
    cluster.grow(3)
    lay_out(cluster, "t", [1, 2, 3])
    name, out = names_with_gateway(1 if FAULT else 2)[0], cluster.folder / "read"
    subprocess.Popen([build_go(cluster, READER_OF_KAFKA_2_0), server_list(cluster), name], stdout=out.open("w"))
    order(cluster, ["before"])
    assert until(30, lambda: "before" in out.read_text()), "the consumer does not begin"
    time.sleep(1)
    lead(cluster, [3, 1, 2])
    order(cluster, ["after"])
    return not until(60, lambda: "after" in out.read_text()) and "a minute after the move, the consumer reads nothing"


def readers(cluster, topics, names):
    """Each is a group of its own. Gives a function that counts what they were handed in each generation."""
    out = cluster.folder / "read"
    line = ["node", "-e", READERS, server_list(cluster), topics, *names]
    subprocess.Popen(line, env=os.environ | NODE, stdout=out.open("w"))

    def seen():
        return Counter(out.read_text().split())

    assert until(30, lambda: seen()["join"] == len(names)), "the consumers did not join"
    return seen


def trickle(cluster, count):
    for _ in range(count):
        order(cluster, ["v"])
        time.sleep(0.6)


def delivered_twice(seen, members):
    assert seen.pop("join") == members and len(seen) > 100, "the groups read too little"
    twice = sum(it > 1 for it in seen.values())
    return twice and f"{twice} of {len(seen)} records were delivered twice, with no rebalance between"


@case
def gateway_follows_the_clients_address(cluster):
    """P59. Each broker sees KafkaJS at another address, as behind NAT or proxies. Nothing fails. In the control all see one."""
    cluster.segment(3)
    for broker in 1, 2, 3:
        sh(f"ip addr add 10.9.0.10{broker}/32 dev br0")
        sh(f"ip route add {host(broker)} dev br0 src 10.9.0.10{broker if FAULT else 1}")
    cluster.grow(3)
    lay_out(cluster, "t", [1, 2, 3])
    seen = readers(cluster, "t", [f"c{it}" for it in range(12)])
    trickle(cluster, 40)
    return delivered_twice(seen(), 12)


@case
def demoted_gateway_delivers_a_record_twice(cluster):
    """P16, P59. The link between a gateway and one other broker is cut for 25 s, but not in the control."""
    cluster.segment(3)
    cluster.grow(3)
    lay_out(cluster, "t", [1, 2, 3])
    gateway, other = {1, 2, 3} - {cluster.controller()}
    seen = readers(cluster, "t", names := names_with_gateway(gateway)[:12])
    if FAULT:
        cluster.cut([gateway], [other])
    trickle(cluster, 40)
    return delivered_twice(seen(), len(names))


@case
def cold_partition_holds_up_a_gateways_fetch(cluster):
    """N6. KafkaJS reads a live topic, and one of another leader from a store that takes 6 s. The control's store is quick."""
    store = S3(cluster)
    cluster.environment["SHOAL_OBJECT_STORE"] = "s3://bucket/p"
    cluster.grow(3)
    lay_out(cluster, "t", [1, 2, 3]), lay_out(cluster, "live", [2, 3, 1])
    tier(cluster, "remote.storage.enable=true local.retention.ms=1000 segment.bytes=4000")
    fill_tiered(cluster, 0, 300), await_cold(cluster, 250)
    store.delay_s = 6 if FAULT else 0
    seen, waits = readers(cluster, "t,live", ["c"]), []
    for offset in range(4):
        assert cluster.write("live", batch(b"k", b"v"))
        began = time.monotonic()
        until(30, lambda: seen()[f"c/1/live/{offset}"])
        waits.append(round(time.monotonic() - began, 1))
    return min(waits[1:]) > 3 and f"live records waited {waits} s"


def burst(cluster, acks, count):
    """Brokers are 30 ms apart. The control's gateway is the leader. Gives the number of failed sends, and the stored values."""
    cluster.wire(3, lambda *_: 30)
    cluster.grow(3)
    lay_out(cluster, "t", [2, 3, 1])
    line = ["node", "-e", BURST, server_list(cluster), names_with_gateway(1 if FAULT else 2)[0], str(acks), str(count)]
    failed = int(subprocess.Popen(line, env=os.environ | NODE, stdout=subprocess.PIPE).stdout.readline())
    end = None
    while end != (end := offset_at(2, "t", -1)):
        time.sleep(6)
    return failed, Counter(cluster.read("t")[1:])


@case
def gateway_drops_a_burst_without_acks(cluster):
    """P4, P62. Nothing fails. KafkaJS makes 20,000 small sends at once with acks=0, and stays connected."""
    failed, stored = burst(cluster, 0, 20_000)
    assert not failed, "sends have failed"
    return len(stored) < 20_000 and f"{20_000 - len(stored)} of 20000 records are not stored"


@case
def gateway_times_a_burst_out(cluster):
    """P59, P62. The same with KafkaJS's default, which awaits each answer."""
    failed, stored = burst(cluster, -1, 20_000)
    twice = sum(it > 1 for it in stored.values())
    return (failed or twice) and f"{failed} of 20000 sends failed, and {twice} records are stored twice"
