"""Idempotent producers that a partition has forgotten, and that write there again."""

import os
import signal
import subprocess
import sys
import time

from confluent_kafka import KafkaException, Producer
from shoal_rig.codec import batch, pack
from shoal_rig.shell import sh, until
from support.hours import let_hours_pass, with_both_clocks
from support.paths import OLD_PYTHON, TARGET
from support.placement import move, place_with_configs, stock
from support.requests import in_bulk, produce_frame, put
from support.rig import FAULT, case, frame
from support.stock_clients import server_list

PRODUCERS, RECORDS, RECORD_BYTES = 8, 6, 600_000
JAVA = """import java.util.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

public class Lines {
    public static void main(String[] seeds) {
        Map<String, Object> settings = Map.of("bootstrap.servers", seeds[0], "metadata.max.age.ms", 2000);
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        for (var lines = new Scanner(System.in); lines.hasNext(); ) {
            String topic = lines.next(), value = lines.next();
            producer.send(new ProducerRecord<>(topic, value), (at, error) -> System.out.println(value + " " + error));
        }
    }
}
"""
AIOKAFKA = """import asyncio, sys
from aiokafka import AIOKafkaProducer

async def main():
    producer = AIOKafkaProducer(bootstrap_servers=sys.argv[1], enable_idempotence=True)
    await producer.start()
    while size := await asyncio.to_thread(sys.stdin.readline):
        try:
            await asyncio.wait_for(producer.send_and_wait("t", bytes(int(size))), 60)
            print("ok", flush=True)
        except Exception as error:
            print(type(error).__name__, flush=True)

asyncio.run(main())
"""


def producers_that_have_written(cluster):
    cluster.segment(3), cluster.grow(3)
    place_with_configs(cluster, "t", [1, 2])
    producers = [Producer(stock(cluster, enable_idempotence=True)) for _ in range(PRODUCERS)]
    for producer in producers:
        producer.produce("t", b"first")
        assert producer.flush(20) == 0
    return producers


def lost_in_a_restart(cluster, producers):
    """Each sends a few large records over a shared line of 40 Mbit/s, while the follower is stopped and started."""
    confirmed = []

    def note(error, record):
        error or confirmed.append(record.value().split()[0].decode())

    leader, replicas = cluster.layout("t")
    (follower,) = set(replicas) - {leader}
    sh("tc qdisc add dev br0 root tbf rate 40mbit burst 200k latency 20ms")
    cluster.stop(follower)
    for name, producer in enumerate(producers):
        for number in range(RECORDS):
            producer.produce("t", f"{name}-{number} ".ljust(RECORD_BYTES, "."), on_delivery=note)
    time.sleep(6), cluster.start(follower)
    assert not any([producer.flush(60) for producer in producers]), "some records have no outcome"
    sh("tc qdisc del dev br0 root")
    assert cluster.healthy()
    missing = set(confirmed) - {line.split()[0] for line in cluster.read("t")}
    return missing and f"{len(missing)} of {len(confirmed)} confirmed records are not in the log"


@case
def quiet_producer_loses_confirmed_records(cluster):
    """P2, P12. Idempotent producers of librdkafka are silent for 50 hours, and write again while a follower restarts.

    In the control they are silent for 20 hours.
    """
    with_both_clocks(cluster)
    producers = producers_that_have_written(cluster)
    let_hours_pass(cluster, *((25, 50) if FAULT else (10, 20)))
    return lost_in_a_restart(cluster, producers)


@case
def evicted_producer_loses_confirmed_records(cluster):
    """P2, P12. The same with no time passing, after 200,000 other producers have written once. The control has 50,000."""
    producers = producers_that_have_written(cluster)
    for _ in range(20 if FAULT else 5):
        ids = in_bulk([frame(22, 0, pack("hi", -1, 0))] * 10_000)
        in_bulk(produce_frame(batch(b"k", b"v", producer=(int.from_bytes(it[10:18]), 0, 0))) for it in ids)
    assert not FAULT or until(5, lambda: cluster.metrics(1)["evicted_producers_total"]), "nobody was evicted"
    return lost_in_a_restart(cluster, producers)


def talk_to(line, **environment):
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    return subprocess.Popen(line, env=os.environ | environment, text=True, bufsize=1, **pipes)


@case
def quiet_producer_of_java_fails_in_a_failover(cluster):
    """P15. With three replicas, Java is silent for 50 hours. Its next record goes to a leader that has just been paused,
    and the one after that to the successor. In the control it is silent for 20 hours."""
    with_both_clocks(cluster), cluster.grow(3)
    place_with_configs(cluster, "t", [1, 2, 3])
    (source := cluster.folder / "Lines.java").write_text(JAVA)
    java = talk_to(["java", "-XX:-UsePerfData", "-cp", f"{TARGET}/java-client/*", source, server_list(cluster)])
    print("t first", file=java.stdin)
    assert java.stdout.readline() == "first null\n"
    let_hours_pass(cluster, *((25, 50) if FAULT else (10, 20)))
    for broker in 1, 2, 3:  # Java needs a connection to the leader, and another over which to ask for metadata.
        place_with_configs(cluster, f"at{broker}", [broker])
        print(f"at{broker} connects", file=java.stdin)
        assert java.stdout.readline() == "connects null\n"
    leader = cluster.running[cluster.leader("t")]
    leader.send_signal(signal.SIGSTOP), print("t second", file=java.stdin), time.sleep(10)
    print("t third", file=java.stdin), time.sleep(2), leader.send_signal(signal.SIGCONT)
    outcomes = [java.stdout.readline().strip() for _ in range(2)]
    return "; ".join(it[:90] for it in outcomes if not it.endswith(" null"))


@case
def refused_first_batch_is_forgotten_in_a_restart(cluster):
    """P100. The first record of an idempotent aiokafka is too large. The leader restarts, and a small one follows.

    The control has no restart.
    """
    cluster.grow(3)
    place_with_configs(cluster, "t", [1, 2, 3], "max.message.bytes=10000")
    producer = talk_to([sys.executable, "-c", AIOKAFKA, server_list(cluster)], **OLD_PYTHON)

    def outcome_of(size):
        print(size, file=producer.stdin)
        return producer.stdout.readline().strip()

    assert (refusal := outcome_of(20_000)) == "MessageSizeTooLargeError", refusal
    if FAULT:
        cluster.stop(1), cluster.start(1)
        assert cluster.healthy()
    outcomes = [outcome_of(10) for _ in range(2)]
    return outcomes != ["ok", "ok"] and f"its next two records end with {outcomes}"


@case
def quiet_producer_dies_at_a_new_replica(cluster):
    """P15, P114. No fault. Two producers of librdkafka are silent for 50 hours, and others replace their latest values.
    The compacted partition then moves to other brokers. In the control they are silent for 20 hours."""

    def trouble_of_a_write(producer, key):
        outcomes = []
        producer.produce("t", b"v", key, on_delivery=lambda error, _: outcomes.append(error))
        try:
            return "no outcome in 40 s" if producer.flush(40) else outcomes[0] and outcomes[0].name()
        except (KafkaException, SystemError) as raised:  # The wrapper can raise a fatal error amid a record's report.
            error = (raised.__cause__ or raised).args[0]
            return error.name() + ", which is fatal" * error.fatal()

    with_both_clocks(cluster), cluster.grow(6)
    place_with_configs(cluster, "t", [1, 2, 3], "cleanup.policy=compact segment.ms=1000")
    keys = {"one with no value left": [b"k"], "one with an old value left": [b"own", b"k"]}
    producers = {name: Producer(stock(cluster, enable_idempotence=True)) for name in keys}
    assert not any(trouble_of_a_write(producers[name], key) for name in keys for key in keys[name])
    let_hours_pass(cluster, *((25, 50) if FAULT else (10, 20)))
    for _ in range(4):
        assert put(cluster, "t", batch(b"k", b"later"))
        time.sleep(2)
    assert until(20, lambda: cluster.read("t").count("v") == 1), "nothing was compacted"
    move(cluster, "t", [4, 5, 6])
    troubles = {name: trouble_of_a_write(producer, b"k") for name, producer in producers.items()}
    return "; ".join(f"{name} cannot write: {trouble}" for name, trouble in troubles.items() if trouble)
