"""Brokers on wires with delays, rates, queues and loss; and writers that keep a record, with its checker."""

import math
import mmap
import os
import random
import re
import struct
import subprocess
import threading
import time
from contextlib import contextmanager
from pathlib import Path

from shoal_rig import codec
from shoal_rig.client import call
from shoal_rig.codec import NO_ANSWER, about, batch_of, pack
from shoal_rig.network import tunnel
from shoal_rig.shell import sh
from support.rig import ask, connect, frame, host

N = 64
PIPES, DARK = 32 * N * N, 32 * N * N + 40 * N


class Wires:
    """Clients are next to every broker. Only the ways between brokers are ever slow."""

    def __init__(self, cluster, size, mtu=9000, tcp="cubic"):
        self.cluster, self.brokers, tunnels = cluster, range(1, size + 1), []

        def plug_in(broker):
            tunnels.append(tunnel("tun0"))
            sh(f"ip addr add 10.9.0.{broker or 254}/32 dev tun0 && ip link set tun0 mtu {mtu} txqueuelen 10000 up")
            sh(f"ip route add 10.9.0.0/24 dev tun0 congctl {tcp}")

        plug_in(0), cluster.own_networks(size, plug_in)
        program, file = cluster.folder / "wires", cluster.folder / "wires.settings"
        sh(f"cc -O2 -w -o {program} {Path(__file__).with_name('wires.c')} -lm")
        file.write_bytes(bytes(DARK + 8 * N))
        self.memory = mmap.mmap(os.open(file, os.O_RDWR), 0)
        subprocess.Popen([program, file, *map(str, tunnels)], pass_fds=tunnels)

    def ways(self, round_trip_ms, jitter_ms=0, loss=0, pipe=lambda a, b: a):
        """By default each broker sends through a pipe of its own, which is its uplink."""
        for a in self.brokers:
            for b in self.brokers:
                ms = round_trip_ms(a, b) if callable(round_trip_ms) else round_trip_ms
                lost = loss(a, b) if callable(loss) else loss
                way = int(500 * ms), int(1000 * jitter_ms), int(1e6 * lost), pipe(a, b)
                struct.pack_into("4q", self.memory, 32 * (a * N + b), *way)

    def rate(self, mbit, queue_ms, pipes=None):
        for pipe in pipes or range(1, N):
            struct.pack_into("2q", self.memory, PIPES + 40 * pipe, int(mbit * 125_000), int(1000 * queue_ms))

    def pipe(self, pipe):
        """The bytes that it has sent, the packets that it has dropped, and the microseconds that its last one waited."""
        return struct.unpack_from("3q", self.memory, PIPES + 40 * pipe + 16)

    def dark(self, brokers, on=True):
        for broker in brokers:
            struct.pack_into("q", self.memory, DARK + 8 * broker, on)

    def power_off(self, *brokers):
        self.dark(brokers), self.cluster.end(*brokers), self.cluster.reboot(*brokers)

    def power_on(self, *brokers):
        for broker in brokers:  # A kernel that has rebooted knows none of its old connections.
            subprocess.run(f"{self.cluster.inside(broker)} ss -K -t", shell=True, capture_output=True)
        self.dark(brokers, False)
        for broker in brokers:
            self.cluster.start(broker)


def view(cluster, broker=None):
    """The metadata of one running broker, or nothing."""
    for it in [broker] if broker else random.sample(list(cluster.running), len(cluster.running)):
        try:
            return codec.view(ask(it, *codec.METADATA, timeout=2).data)
        except NO_ANSWER:
            pass


def short(cluster, broker=None):
    """How many partitions lack a copy in sync, and how many there are."""
    seen = view(cluster, broker)
    partitions = list(seen.partitions.values()) if seen else []
    return sum(len(it.isr) < len(it.replicas) for it in partitions), len(partitions)


class Writers:
    """One writer for each partition of a topic, with one small record in flight. It asks for metadata after each failure."""

    def __init__(self, cluster, topic, partitions, pause=0.05, timeout=4):
        self.cluster, self.topic, self.pause, self.timeout, self.over = cluster, topic, pause, timeout, False
        self.acknowledged = {it: [] for it in range(partitions)}  # sent, answered, offset, value
        self.refused, self.sent = [], set()  # sent, answered, partition, error
        self.threads = [threading.Thread(target=self.write, args=(it,), daemon=True) for it in range(partitions)]
        for thread in self.threads:
            thread.start()

    def leader(self, partition):
        broker = random.choice(list(self.cluster.running))
        body = pack("i", 1) + codec.string(self.topic) + b"\0"
        return codec.view(ask(broker, 3, 7, body, timeout=1).data).partitions[self.topic, partition].leader

    def write(self, partition):
        link, serial = None, 0
        while not self.over:
            began, error, serial = time.monotonic(), "no answer", serial + 1
            try:
                if not link:
                    leader = self.leader(partition)
                    link = connect(leader, timeout=1) if leader > 0 else None
                if link:
                    link.settimeout(self.timeout)
                    self.sent.add(value := b"%d-%d" % (partition, serial))
                    body = pack("hhi", -1, -1, 30000) + about(
                        self.topic, codec.blob(batch_of([(None, value)])), partition
                    )
                    error, offset = call(link, frame(0, 3, body)).partition("hq")
                else:
                    error = "no leader"
            except (*NO_ANSWER, KeyError, IndexError):
                pass
            if error:
                self.refused.append((began, time.monotonic(), partition, error))
                link and link.close()
                link = None
            else:
                self.acknowledged[partition].append((began, time.monotonic(), offset, value))
            time.sleep(max(self.pause, 0.1 * bool(error)))

    def gaps(self, since, until=None):
        """For each partition, the longest time without an acknowledgement."""
        until, gaps = until or time.monotonic(), {}
        for partition, writes in self.acknowledged.items():
            times = [since, *(it[1] for it in writes if since < it[1] < until), until]
            gaps[partition] = round(max(b - a for a, b in zip(times, times[1:])), 1)
        return gaps

    def waits(self, since, until=None):
        until = until or time.monotonic()
        return sorted(b - a for writes in self.acknowledged.values() for a, b, *_ in writes if since < b < until)

    def refusals(self, since, until=None):
        errors = [it[3] for it in self.refused if since < it[1] < (until or time.monotonic())]
        return {error: errors.count(error) for error in set(errors)}

    def read(self, partition):
        records, end = [], None
        while end is None or len(records) < end:
            fields = pack("qi", len(records), 1 << 20)
            reply = ask(
                self.leader(partition),
                1,
                4,
                pack("iiiib", -1, 500, 1, 1 << 20, 0) + about(self.topic, fields, partition),
            )
            reply.take("i")
            error, end, _ = reply.partition("hqq")
            if error:
                raise OSError(f"error {error}")
            reply.array(lambda: reply.take("qq")), reply.take("i")
            records += [it for batch in reply.batches() for it in batch.records if it.offset >= len(records)]
        return records

    def check(self, seconds=30):
        """Ends the writers. Offsets are dense, each acknowledged record is at its own, and none is invented or there twice."""
        self.over, wrong, end = True, [], time.monotonic() + seconds
        for thread in self.threads:
            thread.join()
        for partition, writes in self.acknowledged.items():
            records = None
            while records is None:
                try:
                    records = self.read(partition)
                except (*NO_ANSWER, KeyError) as error:
                    if time.monotonic() > end:
                        return [*wrong, f"partition {partition} cannot be read: {error}"]
                    time.sleep(0.2)
            values = [it.value for it in records]
            if [it.offset for it in records] != list(range(len(records))):
                wrong.append(f"the offsets of partition {partition} are not dense")
            if len(set(values)) < len(values) or not self.sent.issuperset(values):
                wrong.append(f"partition {partition} has a record twice, or one that was never sent")
            if lost := [offset for *_, offset, value in writes if values[offset : offset + 1] != [value]]:
                wrong.append(f"partition {partition} has lost the acknowledged offsets {lost[:5]}")
        return wrong


class Stock:
    """Producers of librdkafka with its default settings, which write at a steady rate, whatever becomes of their records."""

    def __init__(self, cluster, topic, producers, a_second, size, settings=None):
        from confluent_kafka import Producer

        seeds = ",".join(f"{host(it)}:9092" for it in cluster.running)
        self.producers = [
            Producer({"bootstrap.servers": seeds, "log_level": 0, **(settings or {})}) for _ in range(producers)
        ]
        self.topic, self.a_second, self.size, self.over = topic, a_second, size, False
        self.sent, self.acknowledged, self.failed, self.extra = 0, [], [], 0
        self.thread = threading.Thread(target=self.write, daemon=True)
        self.thread.start()

    def report(self, error, record):
        if error:
            self.failed.append(error.name())
        else:
            self.acknowledged.append(
                (time.monotonic(), record.latency(), record.partition(), record.offset(), record.key())
            )

    def write(self):
        began, value = time.monotonic(), bytes(self.size)
        while not self.over:
            while self.sent < (time.monotonic() - began) * self.a_second + self.extra:
                producer = self.producers[self.sent % len(self.producers)]
                try:
                    producer.produce(self.topic, value, b"%d" % self.sent, on_delivery=self.report)
                except BufferError:
                    self.failed.append("the producer's queue is full")
                self.sent += 1
            for producer in self.producers:
                producer.poll(0)
            time.sleep(0.02)

    def waiting(self):
        return self.sent - len(self.acknowledged) - len(self.failed)

    def rate(self, seconds):
        """The records that were acknowledged in each of the last so many seconds, in the mean."""
        return sum(it[0] > time.monotonic() - seconds for it in self.acknowledged) / seconds

    def stop(self):
        """The producers give up what they still hold."""
        self.over = True
        self.thread.join()
        for producer in self.producers:
            producer.purge(), producer.flush(1)

    def check(self, cluster, seconds=60):
        """Reads the topic. Returns what is wrong, and how many records are there more than once."""
        from confluent_kafka import Consumer, TopicPartition

        seeds = ",".join(f"{host(it)}:9092" for it in cluster.running)
        consumer = Consumer(
            {"bootstrap.servers": seeds, "group.id": "check", "enable.partition.eof": True, "log_level": 0}
        )
        keys = self.keys = {index: [] for topic, index in view(cluster).partitions if topic == self.topic}
        consumer.assign([TopicPartition(self.topic, it, 0) for it in keys])
        unread, wrong, end = set(keys), [], time.monotonic() + seconds
        while unread and time.monotonic() < end:
            for record in consumer.consume(1000, 0.2):
                if record.error():
                    unread.discard(record.partition())
                elif record.offset() != len(keys[record.partition()]):
                    return [f"partition {record.partition()} has a gap before offset {record.offset()}"], 0
                else:
                    keys[record.partition()].append(record.key())
        if unread:
            return [f"partitions {sorted(unread)} cannot be read to their ends"], 0
        if lost := sum(
            keys[partition][offset : offset + 1] != [key]
            for *_, partition, offset, key in self.acknowledged
            if offset is not None
        ):
            wrong.append(f"{lost} acknowledged records are not at their offsets")
        return wrong, sum(len(it) - len(set(it)) for it in keys.values())


@contextmanager
def wandering(wires, median_ms, p99_ms, every_s=0.25):
    """Each machine's own delay is drawn anew again and again, as on virtual machines whose hosts are busy."""
    over, spread = threading.Event(), math.log(p99_ms / median_ms) / 2.33

    def wander():
        own = {it: median_ms / 2 for it in wires.brokers}
        while not over.wait(every_s / len(own)):
            own[random.choice(wires.brokers)] = median_ms / 2 * math.exp(random.gauss(-0.15, spread * 1.35))
            wires.ways(lambda a, b: min(own[a] + own[b], 2 * p99_ms))

    thread = threading.Thread(target=wander, daemon=True)
    thread.start()
    yield
    over.set(), thread.join()


now = time.monotonic


def wired(cluster, size, partitions, pause=0.2):
    """A cluster on quick wires, and light writers to the topic w."""
    wires = Wires(cluster, size)
    wires.ways(2)
    cluster.grow(size)
    cluster.create("w", f"--partitions {partitions}")
    return wires, Writers(cluster, "w", partitions, pause)


def not_the_controller(cluster):
    return int(re.search(r"^controller +broker (\d+)", cluster.cli("status").stdout, re.M)[1]) % 3 + 1


def verdict(wires, writers, wrong):
    """Mends the wires, and adds whatever the checker finds."""
    wires.ways(2), wires.rate(0, 0)
    return "; ".join(filter(None, [wrong, *writers.check()]))
