"""Clients of brokers that are cut off from their peers."""

import os
import re
import signal
import struct
import subprocess
import time
from functools import reduce

from confluent_kafka import Producer
from shoal_rig.codec import about, batch, string
from shoal_rig.shell import until
from support.batches import ONE
from support.commands import http_code
from support.groups import coordinator
from support.network import cut_leader_off
from support.paths import NODE, STOCK_PROGRAMS, TARGET
from support.placement import lay_out, place
from support.requests import put, write_error
from support.rig import FAULT, ask, case, host, hundred_records
from support.stock_clients import WAIT, bootstrap, java_at_the_end, kafkajs


def unless_java_writes(cluster, side):
    said = java_at_the_end(cluster, "write")
    cut_leader_off(cluster, side)
    before = said().count("ok")
    assert put(cluster, "t", batch(b"k", b"v")), "the new leader takes no writes"
    stands = not until(WAIT, lambda: said().count("ok") > before)
    return (
        stands
        and f"Java's producer wrote nothing for {WAIT} s after the failover, and {said().count('failed')} sends failed"
    )


@case(ci=True)
def two_cut_off_brokers_keep_their_producers(cluster):
    """Brokers 1 and 4 of five lose the others but hear each other. A stock producer must find the new leader.
    In the control, 1 is cut off alone."""
    cluster.segment(5), cluster.grow(5), place(cluster, "t", [1, 2, 3]), place(cluster, "other", [1, 4, 5])
    return unless_java_writes(cluster, [1, 4] if FAULT else [1])


@case
def client_of_a_whole_minority_stays(cluster):
    """The same cut, and 16 producers also write to a partition that only 1 and 4 hold: twelve all the time, and four
    thrice a second. In the control, 5 holds it too."""
    cluster.segment(5), cluster.grow(5), place(cluster, "t", [1, 2, 3])
    place(cluster, "other", [1, 4] if FAULT else [1, 4, 5])
    said = java_at_the_end(cluster, "write both")

    def writers(since):
        return len({word for word in said()[since:] if word.startswith("by")})

    assert until(60, lambda: writers(0) == 16), "the clients did not start"
    cut_leader_off(cluster, [1, 4])
    before = len(said())
    assert put(cluster, "t", batch(b"k", b"v")), "the new leader takes no writes"
    until(WAIT, lambda: writers(before) == 16)
    return writers(before) < 16 and f"{16 - writers(before)} of 16 wrote nothing for {WAIT} s after the failover"


@case
def two_cut_off_brokers_keep_librdkafka(cluster):
    """The same cut, under 24 producers of librdkafka whose only seed is broker 4. In the control, 1 is cut off alone."""
    cluster.segment(5), cluster.grow(5), place(cluster, "t", [1, 2, 3]), place(cluster, "other", [1, 4, 5])
    producers = [Producer({"bootstrap.servers": host(4), "log_level": 0}) for _ in range(24)]
    [it.produce("t", b"first") for it in producers]
    assert not any(it.flush(30) for it in producers), "the clients did not start"
    cut_leader_off(cluster, [1, 4] if FAULT else [1]), [it.produce("t", b"last") for it in producers]
    began = time.monotonic()
    stuck = sum(it.flush(max(0, began + WAIT - time.monotonic())) for it in producers)
    return stuck and f"{stuck} of 24 wrote nothing for {WAIT} s after the failover"


GROUP_READERS = """const [seeds, ...groups] = process.argv.slice(1)
groups.forEach(async groupId => {
  const consumer = new (require('kafkajs').Kafka)({ brokers: seeds.split(','), logLevel: 0 }).consumer({ groupId })
  consumer.on(consumer.events.CRASH, ({ payload }) => payload.restart || console.log('ended', groupId, payload.error.message))
  await consumer.connect(), await consumer.subscribe({ topic: 't', fromBeginning: true })
  consumer.run({ eachMessage: async ({ message }) => console.log(`${message.value}`, groupId) })
})"""


def readers(cluster, brokers, groups):
    """Starts a consumer of t in each group. Gives what writes to partition 0, and what finds their lines by a word."""
    seeds, file = ",".join(f"{host(it)}:9092" for it in brokers), cluster.folder / "readers.log"
    producer = Producer({"bootstrap.servers": seeds, "log_level": 0})
    subprocess.Popen(["node", "-e", GROUP_READERS, seeds, *groups], env=os.environ | NODE, stdout=file.open("w"))

    def write(value):
        errors = []
        producer.produce("t", value, partition=0, on_delivery=lambda error, _: errors.append(error))
        assert not producer.flush(30) and errors == [None], "the write failed"

    def said(word):
        return {line for line in file.read_text().splitlines() if line.startswith(f"{word} ")}

    write("early")
    assert until(40, lambda: len(said("early")) == len(groups))
    time.sleep(3)
    return write, said


@case
def hang_ups_end_consumers_of_kafkajs(cluster):
    """P56, N54. Three brokers are cut from each other for 10 s, and clients still reach all. It takes some luck, so
    that is done up to five times. The control has no cut."""
    cluster.segment(3), cluster.grow(3), cluster.create("t", "--partitions 6")
    write, said = readers(cluster, (1, 2, 3), [f"g{n}" for n in range(20)])
    for n in range(5):
        FAULT and (cluster.cut([1]), cluster.cut([2]))
        time.sleep(10), cluster.mend()
        assert cluster.healthy()
        write(value := f"late{n}")
        until(60, lambda value=value: len(said(value) | said("ended")) == 20)
        if ended := sorted(said("ended")):
            return f"after cut {n + 1}, {len(ended)} of 20 consumers have ended for good: {ended[0]}"
        time.sleep(1 + n)
    return None


READERS = """const { Kafka } = require('kafkajs')
for (let n = 0; n < 48; n++) {
  const consumer = new Kafka({ brokers: process.argv[1].split(','), logLevel: 0 }).consumer({ groupId: `g${n}` })
  consumer.on(consumer.events.CRASH, it => it.payload.restart || console.log(`crash-${n}`))
  consumer.connect().then(() => consumer.subscribe({ topics: ['t'], fromBeginning: true }))
    .then(() => consumer.run({ eachMessage: async it => console.log(`${it.message.value}-${n}`) }))
}"""


@case
def kafkajs_stops_reading_after_a_cut(cluster):
    """P23, P59. A leader's rack, two brokers of five, is cut off from the rest. Meanwhile 48 consumers of KafkaJS start again
    through that leader. Once the cut has ended, all must read on within 50 s. The control has no cut."""
    cluster.segment(5), cluster.grow(5), place(cluster, "t", [1, 4, 2])
    assert cluster.write("t", batch(b"k", b"first"))
    coordinator(cluster, "g0", 0), time.sleep(2)
    environment, said = os.environ | {"NODE_PATH": f"{TARGET}/node-client/node_modules"}, cluster.folder / "said"

    def start():
        return subprocess.Popen(["node", "-e", READERS, f"{host(1)}:9092"], env=environment, stdout=said.open("w"))

    def count(word):
        return len({it for it in said.read_text().split() if it.startswith(word)})

    readers = start()
    assert until(40, lambda: count("first") == 48), "they did not start"
    time.sleep(2), readers.kill(), time.sleep(22)
    FAULT and cluster.cut([1, 4])
    time.sleep(10), start(), time.sleep(8), cluster.mend()
    assert cluster.healthy() and until(20, lambda: cluster.write("t", batch(b"k", b"last")))
    if not until(50, lambda: count("last") == 48):
        return f"50 s after the cut, {48 - count('last')} of 48 read nothing, and {count('crash')} have given up"


@case
def cut_off_broker_says_so(cluster):
    """P33, P76 and P82. A leader is cut off from all its peers, and clients and a proxy go on asking it."""
    cluster.segment(3)
    leader, other, third = hundred_records(cluster)

    def verdicts(at):
        return [http_code(at, f"/brokers/{broker}/verdict") for broker in (leader, other, third)]

    said = {"before": (verdicts(other), http_code(leader, "/readyz"))}
    cluster.cut([leader]), time.sleep(15)
    fetched = ask(
        leader, 1, 4, struct.pack(">iiiib", -1, 0, 0, 1 << 20, 0) + about("t", struct.pack(">qi", 0, 1 << 20))
    )
    said["reads and writes are refused"] = (
        bool(fetched.take("i") + fetched.partition("h")),
        bool(write_error(leader, ONE)),
    )
    said["metadata is given"] = bool(until(1, lambda: ask(leader, 3, 1, struct.pack(">i", -1))))
    said["during"] = verdicts(other), verdicts(leader), http_code(leader, "/readyz"), http_code(leader, "/livez")
    cluster.mend(), cluster.healthy(), until(10, lambda: http_code(leader, "/readyz") == 200)
    said["after"] = verdicts(other), http_code(leader, "/readyz")
    promised = [([200] * 3, 200), (True, True), False, ([410, 200, 200], [503] * 3, 503, 200), ([200] * 3, 200)]
    return list(said.values()) != promised and f"{said}"


@case
def hangs_up_without_controller(cluster):
    """After a blackout one broker of three is started, and a producer writes to it."""
    hundred_records(cluster)
    cluster.end(1, 2, 3)
    for broker in (1,) if FAULT else (1, 2, 3):
        cluster.start(broker)
    time.sleep(8)
    write = struct.pack(">hhi", -1, -1, 5000) + about("t", struct.pack(">i", len(ONE)) + ONE)
    return not until(10, lambda: ask(1, 0, 3, write)) and "the write gets a closed connection, and no Kafka error"


def without_a_controller(cluster):
    """Gives what silences all but brokers 1 and 4, which alone hold partition 0."""
    cluster.grow(5), lay_out(cluster, "t", [1, 4], [1, 2], [4, 3])

    def silence():
        for broker in (2, 3, 5) if FAULT else ():
            cluster.running[broker].send_signal(signal.SIGSTOP)
        time.sleep(12)

    return silence


@case
def kafkajs_is_shut_out_without_a_controller(cluster):
    """P29. Three brokers of five fall silent. A new KafkaJS writes to a partition that only the other two hold."""
    without_a_controller(cluster)()
    said = kafkajs([1, 4])("send(to('t', 'v', 0))")
    return said != "ok" and f"it cannot write to a partition whose replicas all answer: {said}"


@case
def minority_hangs_up_on_a_working_producer(cluster):
    """P29. The same silence. librdkafka writes to that partition, and now and then to one that needs a silent broker."""
    silence, waits = without_a_controller(cluster), []
    producer = Producer({"bootstrap.servers": f"{host(1)},{host(4)}", "log_level": 0})
    producer.produce("t", "first", partition=0), producer.flush(20), silence()
    for n in range(3000):
        producer.produce("t", "v", partition=0, on_delivery=lambda error, it: error or waits.append(it.latency()))
        n % 20 or producer.produce("t", "other", partition=1)
        producer.poll(0), time.sleep(0.01)
    producer.flush(3)
    late = 3000 - sum(it < 2 for it in waits)
    return (
        late
        and f"{late} of 3000 writes to a partition whose replicas all answer took over 2 s, up to {max(waits):.1f} s"
    )


@case(ci=True)
def cut_off_broker_keeps_new_clients_out(cluster):
    """The first broker of a bootstrap list is cut off from the others, which go on. A new KafkaJS consumer must read.
    In the control that broker is killed instead."""
    cluster.segment(3), cluster.grow(3), place(cluster, "t", [2, 3])
    assert put(cluster, "t", batch(b"k", b"v"))
    assert until(20, lambda: ask(2, 10, 0, string("kafkajs")).take("h") == 0), "the group has no coordinator"
    cluster.cut([1]) if FAULT else cluster.end(1)
    time.sleep(15)
    assert put(cluster, "t", batch(b"k", b"v")), "the other brokers take no writes"
    output, environment = cluster.folder / "out", os.environ | {"NODE_PATH": str(TARGET / "node-client/node_modules")}
    line = ["node", STOCK_PROGRAMS / "in_rack.js", bootstrap(), "t", "", output]
    reader = subprocess.Popen(line, env=environment, stdout=output.open("w"), stderr=subprocess.STDOUT)
    until(60, lambda: reader.poll() is not None or "1" in output.read_text().splitlines())
    errors = re.findall(r"KafkaJS\w+: .*", output.read_text())
    return "1" not in output.read_text().splitlines() and f"KafkaJS read nothing: {errors[:1]}"


KAFKA_GO_MEMBER = """
package main

import ("context"; "os"; "strings"; "github.com/segmentio/kafka-go")

func main() {
	reader := kafka.NewReader(kafka.ReaderConfig{Brokers: strings.Split(os.Args[1], ","), Topic: "t", GroupID: "g"})
	for {
		if _, err := reader.FetchMessage(context.Background()); err == nil {
			return
		}
	}
}
"""


def unless_kafka_go_joins(cluster, is_coordinator):
    (source := cluster.folder / "main.go").write_text(KAFKA_GO_MEMBER)
    program, modules = cluster.folder / "reader", STOCK_PROGRAMS.parents[3] / "crates/shoal/tests/clients/go"
    subprocess.run(["go", "build", "-o", program, source], cwd=modules, check=True)
    cluster.segment(3), cluster.grow(3)
    assert until(20, lambda: ask(2, 10, 0, string("g")).take("h") == 0), "the group has no coordinator"
    first = ask(2, 10, 0, string("g")).take("2xi") if is_coordinator else 1
    place(cluster, "t", others := [it for it in (1, 2, 3) if it != first])
    cluster.cut([first]) if FAULT else cluster.end(first)
    time.sleep(15)
    assert put(cluster, "t", batch(b"k", b"v")), "the other brokers take no writes"
    reader = subprocess.Popen([program, ",".join(f"{host(it)}:9092" for it in (first, *others))])
    return not until(40, lambda: reader.poll() == 0) and "kafka-go read nothing"


@case
def cut_off_broker_keeps_kafka_go_out(cluster):
    """The first broker of a bootstrap list is cut off, and a new member of kafka-go must read. The control kills it."""
    return unless_kafka_go_joins(cluster, is_coordinator=False)


@case
def cut_off_coordinator_keeps_kafka_go_out(cluster):
    """The same, and that broker was the group's coordinator."""
    return unless_kafka_go_joins(cluster, is_coordinator=True)


@case(fails="were awaited for", flaky=True)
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
