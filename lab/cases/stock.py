"""Stock clients that get from Shoal what Kafka would not give them."""

import os
import re
import subprocess
import time
from collections import Counter

from confluent_kafka import Producer
from quorums import place, put
from folders import PROGRAMS, TARGET
from rig import FAULT, ask, case, host
from shoal_rig.codec import batch, compact_string, pack, string
from shoal_rig.shell import until

SOURCES = PROGRAMS / "stock"
GREATEST_TIME, EARLIEST_LOCAL = -3, -4


def bootstrap():
    return ",".join(f"{host(broker)}:9092" for broker in (1, 2, 3))


def build(cluster, name):
    """Its modules must have been downloaded, since a case has no network."""
    program = cluster.folder / name
    line = ["go", "build", "-buildvcs=false", "-o", program, "."]
    built = subprocess.run(line, cwd=SOURCES / name, env=os.environ | {"GOPROXY": "off"}, capture_output=True)
    assert built.returncode == 0, f"run `go mod download` in stock/{name}"
    return program


class InRack:
    """Consumers of franz-go and KafkaJS. They are in the rack of broker 2, which follows broker 1."""

    def __init__(self, cluster):
        self.go_on = cluster.folder / "go-on"
        programs = {"franz-go": [build(cluster, "in_rack")], "KafkaJS": ["node", SOURCES / "in_rack.js"]}
        self.outputs = {name: cluster.folder / f"{name}.out" for name in programs}
        environment = os.environ | {"NODE_PATH": str(TARGET / "node-client/node_modules")}
        for name, program in programs.items():
            line = [*program, bootstrap(), "t", "r2", self.go_on]
            subprocess.Popen(line, env=environment, stdout=self.outputs[name].open("w"), stderr=subprocess.DEVNULL)
        assert until(60, lambda: not self.without(0)), "the consumers did not start"

    def lines(self, name):
        return self.outputs[name].read_text().split()

    def without(self, offset):
        return [name for name in self.outputs if str(offset) not in self.lines(name)]

    def unless_they_read(self, offset):
        self.go_on.touch()
        until(60, lambda: not self.without(offset))
        stuck, joins = " and ".join(self.without(offset)), self.lines("KafkaJS").count("joined")
        return stuck and f"{stuck} did not get offset {offset} within 60 s; KafkaJS joined its group {joins} times"


def reading_at_the_end(cluster):
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    assert put(cluster, "t", batch(b"k", b"v"))
    readers = InRack(cluster)
    assert put(cluster, "t", batch(b"k", b"v")) and not readers.unless_they_read(1), "the consumers do not read"
    return readers


def far_behind(cluster):
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    writer = Producer({"bootstrap.servers": bootstrap(), "enable.idempotence": True, "batch.size": 100_000})
    for _ in range(10_000):
        writer.produce("t", b"v" * 1000)
    assert writer.flush(60) == 0
    return InRack(cluster)


def list_offset(cluster, timestamp, isolation=0):
    """The error and the offset."""
    body = pack("xibb", -1, isolation, 2) + compact_string("t") + pack("biiq3x", 2, 0, -1, timestamp)
    return ask(cluster.leader("t"), 2, 8, body, timeout=30).take("13xh8xq")


@case
def follower_strands_a_consumer_of_uploaded_records(cluster):
    """Consumers read in their rack and fall behind. The records that they would fetch next move to the object store.
    Nothing is deleted, so they must read to the end."""
    (store := cluster.folder / "store").mkdir()
    cluster.environment["SHOAL_OBJECT_STORE"] = str(store)
    readers = far_behind(cluster)
    tiered = "topic set t remote.storage.enable=true" + " local.retention.ms=1000" * FAULT
    assert until(20, lambda: cluster.cli(tiered).returncode == 0), "the topic is not tiered"
    assert not FAULT or until(60, lambda: list_offset(cluster, EARLIEST_LOCAL)[1] > 9000), "the records stay local"
    time.sleep(5)
    return readers.unless_they_read(9999)


@case
def follower_strands_an_overtaken_consumer(cluster):
    """Consumers read in their rack and fall behind. The records that they would fetch next are deleted.
    They must go on with what is left, as their reset policy says."""
    readers = far_behind(cluster)
    if FAULT:
        cluster.delete_records("t", 9990)
        assert until(10, lambda: len(cluster.read("t")) == 10), "nothing was deleted"
    return readers.unless_they_read(9999)


@case
def turning_follower_reads_off_strands_consumers(cluster):
    """Consumers read in their rack, and an operator sets `follower.fetching.enable=false`. They must go on at the leader."""
    readers = reading_at_the_end(cluster)
    if FAULT:
        assert cluster.cli("settings set follower.fetching.enable=false").returncode == 0
    time.sleep(8)
    assert put(cluster, "t", batch(b"k", b"v"))
    return readers.unless_they_read(2)


@case
def cut_off_follower_keeps_its_consumers(cluster):
    """The follower that consumers read from is cut off from the other brokers. They must go on at the leader."""
    cluster.segment(3)
    readers = reading_at_the_end(cluster)
    if FAULT:
        cluster.cut([2])
    time.sleep(8)
    assert put(cluster, "t", batch(b"k", b"v"))
    return readers.unless_they_read(2)


@case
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
    line = ["node", SOURCES / "in_rack.js", bootstrap(), "t", "", output]
    reader = subprocess.Popen(line, env=environment, stdout=output.open("w"), stderr=subprocess.STDOUT)
    until(60, lambda: reader.poll() is not None or "1" in output.read_text().splitlines())
    errors = re.findall(r"KafkaJS\w+: .*", output.read_text())
    return "1" not in output.read_text().splitlines() and f"KafkaJS read nothing: {errors[:1]}"


@case
def retry_with_another_header_is_stored_twice(cluster):
    """Idempotent producers of Sarama 1.45.2 have an interceptor that adds a header, and their leader is killed four times.
    Each acknowledged record must be there, and none twice. The control has no interceptor."""
    cluster.grow(3), cluster.create("t")
    stop, output = cluster.folder / "stop", cluster.folder / "acknowledged"
    line = [build(cluster, "traced"), bootstrap(), "t", stop, "yes" if FAULT else "no"]
    writers = subprocess.Popen(line, stdout=output.open("w"))
    for _ in range(4):
        time.sleep(2)
        cluster.end(leader := cluster.leader("t")), cluster.start(leader)
        assert cluster.healthy(), "the cluster did not recover"
    stop.touch(), writers.wait(60)
    acknowledged, stored = output.read_text().split(), Counter(cluster.read("t"))
    assert len(acknowledged) > 100, "the producers did not write"
    twice, lost = [value for value in stored if stored[value] > 1], set(acknowledged) - set(stored)
    return (
        twice or lost
    ) and f"of {len(acknowledged)} records, {len(twice)} are stored twice, and {len(lost)} are lost"


@case
def greatest_time_waits_for_an_open_transaction(cluster):
    """A committed reader asks for the offset of the greatest timestamp while a transaction is open.
    It must get an answer without an error within 5 s: no offset, or a stable one."""
    cluster.grow(3), cluster.create("t")
    assert put(cluster, "t", batch(b"k", b"v", age_s=60))
    writer = Producer({"bootstrap.servers": bootstrap(), "transactional.id": "billing", "log_level": 0})
    writer.init_transactions(60), writer.begin_transaction(), writer.produce("t", b"v")
    assert writer.flush(30) == 0
    if not FAULT:
        writer.commit_transaction(30)
    began = time.monotonic()
    error, offset = list_offset(cluster, GREATEST_TIME, isolation=1)
    took = time.monotonic() - began
    return (error or took > 5 or FAULT and offset > 0) and f"error {error} and offset {offset} came after {took:.0f} s"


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


@case
def cut_off_broker_keeps_kafka_go_out(cluster):
    """The first broker of a bootstrap list is cut off, and a new member of kafka-go must read. The control kills it."""
    return unless_kafka_go_joins(cluster, is_coordinator=False)


@case
def cut_off_coordinator_keeps_kafka_go_out(cluster):
    """The same, and that broker was the group's coordinator."""
    return unless_kafka_go_joins(cluster, is_coordinator=True)


def unless_kafka_go_joins(cluster, is_coordinator):
    (source := cluster.folder / "main.go").write_text(KAFKA_GO_MEMBER)
    program, modules = cluster.folder / "reader", SOURCES.parents[3] / "crates/shoal/tests/clients/go"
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
