"""Retries of idempotent producers."""

import struct
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from unittest import mock

from confluent_kafka import KafkaException, Producer
from shoal_rig.client import call
from shoal_rig.codec import about, batch, batch_of
from shoal_rig.shell import sh, until
from support.commands import do
from support.paths import TARGET
from support.placement import move, place, place_with_configs, stock
from support.requests import new_producer, produce_batches, produce_body, produce_frame, put, write_error
from support.rig import FAULT, ask, case, connect, frame, host, hundred_records
from support.stock_clients import bootstrap, build_stock


def times_stored(cluster, settings):
    """The answer to one write is lost, while a record of the same producer for another topic waits for a stopped broker."""
    (
        cluster.segment(3),
        cluster.grow(3),
        place_with_configs(cluster, "t", [1, 2]),
        place_with_configs(cluster, "stopped", [3, 2, 1], "min.insync.replicas=3"),
    )
    producer = Producer(
        {
            "bootstrap.servers": host(2),
            "enable.idempotence": True,
            "message.timeout.ms": 20_000,
            "socket.timeout.ms": 2000,
            "request.timeout.ms": 2000,
            "socket.connection.setup.timeout.ms": 2000,
            "reconnect.backoff.max.ms": 500,
            "log_level": 0,
        }
        | settings
    )
    producer.produce("t", b"first"), producer.produce("stopped", b"first")
    assert producer.flush(10) == 0
    FAULT and cluster.stop(3)
    producer.produce("stopped", b"late"), time.sleep(14)
    sh(f"nft 'table ip cases {{ chain in {{ type filter hook input priority 0; ip saddr {host(1)} drop; }}; }}'")
    producer.produce("t", b"once"), time.sleep(11), sh("nft flush ruleset")
    # With the gapless guarantee a refusal is fatal.
    with suppress(*[KafkaException] * ("enable.gapless.guarantee" in settings)):
        producer.flush(20)
    return cluster.read("t").count("once")


def unless_stored(times, due):
    return times != due and f"a record that was sent once is stored {times} times, not {due}"


@case(ci=True)
def stored_again_in_a_new_epoch(cluster):
    """The other record times out, so librdkafka takes a new epoch, and sends the first again."""
    return unless_stored(times_stored(cluster, {}), 1)


@case
def stored_again_in_spite_of_the_gapless_guarantee(cluster):
    """The same with `enable.gapless.guarantee`."""
    return unless_stored(times_stored(cluster, {"enable.gapless.guarantee": True}), 1)


@case
def stored_once_without_a_delivery_time_out(cluster):
    """With `message.timeout.ms=0` it takes no new epoch."""
    return unless_stored(times_stored(cluster, {"message.timeout.ms": 0}), 1)


@case
def young_gap(cluster):
    """Once a second a producer's batch overtakes the one before it. The producer fills each gap at once."""
    cluster.grow(1)
    cluster.create("t")
    link = connect(1)

    def numbered(number):
        return batch(b"k", b"v", producer=(1 << 32 | 7, 0, number))

    def send(number):
        return call(link, frame(0, 3, produce_body("t", numbered(number)))).partition("h")

    assert send(0) == 0
    for second in range(15):
        if (FAULT or second in (0, 14)) and send(2 * second + 2) == 45:
            return f"after {second} s, a new gap gets OUT_OF_ORDER_SEQUENCE_NUMBER at its first try"
        assert send(2 * second + 1) == send(2 * second + 2) == 0
        time.sleep(1)


def frozen_by(cluster, *requests):
    """Sends the requests to the leader of t, one after the other, while another client asks it for its versions."""
    cluster.grow(3)
    cluster.create("t")
    leader, times = cluster.leader("t"), [time.monotonic()]
    sender = threading.Thread(
        target=lambda: [produce_batches(leader, "t", request) for request in requests], daemon=True
    )
    sender.start()
    while sender.is_alive() and time.monotonic() < times[0] + 60:
        until(1, lambda: ask(leader, 18, 0, b"", 30) and not times.append(time.monotonic()))
        time.sleep(0.05)
    gap, megabytes = max(b - a for a, b in zip(times, [*times[1:], time.monotonic()])), sum(map(len, requests[0])) / 1e6
    return gap > 3 and f"for a request of {megabytes:.0f} MB, the leader answered nobody for {gap:.0f} s"


@case
def many_batches_of_one_producer(cluster):
    """One request has 65,536 batches of one producer for one partition, and is sent again."""
    request = [batch(b"k", b"v", producer=(1 << 32 | 7, 0, n) if FAULT else (-1, -1, -1)) for n in range(65536)]
    return frozen_by(cluster, request, request)


@case
def colliding_producer_ids(cluster):
    """One request has a batch from each of 65,536 producers, whose ids were chosen to have the same place in a hash table."""
    inverse = pow(0xF1357AEA2E62A9C5, -1, 1 << 64)  # of the multiplier of FxHash
    colliding = [id for n in range(1, 140_000) if (id := n * inverse % (1 << 64)) < 1 << 63]
    return frozen_by(
        cluster, [batch(b"k", b"v", producer=(id, 0, 0)) for id in (colliding if FAULT else range(65536))[:65536]]
    )


@case
def steady_producer_outlives_a_flood(cluster):
    """P13. After sixteen batches of one producer, 200,000 others write once. Then it sends its last batch again."""
    leader = hundred_records(cluster)[0]
    steady = new_producer(leader)[:2]
    batches = [batch(b"k", b"steady", producer=(*steady, sequence)) for sequence in range(17)]
    assert all(put(cluster, "t", records) for records in batches[:16])
    link, ask_for_id = connect(leader, timeout=60), frame(22, 0, struct.pack(">hi", -1, 0))
    with link.makefile("rb") as answers:

        def answer():
            return answers.read(struct.unpack(">i", answers.read(4))[0])

        for _ in range(200):
            link.sendall(ask_for_id * 1000)
            flood = [batch(b"k", b"v", producer=(*struct.unpack_from(">qh", answer(), 10), 0)) for _ in range(1000)]
            link.sendall(b"".join(map(produce_frame, flood))), [answer() for _ in flood]
    assert until(5, lambda: cluster.metrics(leader)["evicted_producers_total"]), "nobody was evicted"
    errors, stored = (
        [write_error(cluster.leader("t"), records) for records in batches[15:]],
        cluster.read("t").count("steady"),
    )
    return (
        any(errors) or stored != 17
    ) and f"its retry and its next batch got the errors {errors}, and {stored} of 17 are stored"


def follows_a_thinned_batch(cluster, clock, is_retry=False):
    def dated(key, value):
        with mock.patch("time.time", clock):
            return batch_of([(key, value)], producer=producer)

    cluster.grow(6), place(cluster, "t", [1, 2, 3])
    do(cluster, "topic set t cleanup.policy=compact segment.ms=1000 max.compaction.lag.ms=1000")
    producer = until(10, lambda: new_producer(1))
    assert put(cluster, "t", dated(b"a", b"replaced"))
    assert put(cluster, "t", batch(b"a", b"newer"))
    assert until(60, lambda: put(cluster, "t", batch(b"z", b"filler")) and "replaced" not in cluster.read("t"))
    FAULT and move(cluster, "t", [4, 5, 6])
    time.sleep(3)
    if is_retry:
        is_known = cluster.write("t", dated(b"a", b"replaced")) and "replaced" not in cluster.read("t")
        return not is_known and "the retry is refused, or stored again"
    is_acknowledged = cluster.write("t", dated(b"b", b"invoice"))
    return (
        is_acknowledged and "invoice" not in cluster.read("t") and "the record is acknowledged, and is not in the log"
    )


@case(ci=True)
def thinned_batch_passes_for_a_retry(cluster):
    """Compaction thins a producer's last batch, and the partition moves. Other records then come with that sequence."""
    return follows_a_thinned_batch(cluster, time.time)


@case(ci=True)
def thinned_batch_of_the_same_date_passes_for_a_retry(cluster):
    """As above, but the application gives both the same timestamp."""
    now = time.time()
    return follows_a_thinned_batch(cluster, lambda: now)


@case(ci=True)
def retry_of_a_thinned_batch_fails_after_a_move(cluster):
    """As above, but the same batch comes again, and must be acknowledged."""
    now = time.time()
    return follows_a_thinned_batch(cluster, lambda: now, is_retry=True)


@case
def retry_with_another_header_is_stored_twice(cluster):
    """Idempotent producers of Sarama 1.45.2 have an interceptor that adds a header, and their leader is killed four times.
    Each acknowledged record must be there, and none twice. The control has no interceptor."""
    cluster.grow(3), cluster.create("t")
    stop, output = cluster.folder / "stop", cluster.folder / "acknowledged"
    line = [build_stock(cluster, "traced"), bootstrap(), "t", stop, "yes" if FAULT else "no"]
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


@case(ci=True)
def producer_outlives_its_topic(cluster):
    """An idempotent producer writes on after its topic was made again, however it times its retries."""
    kinds = {
        "stock": {},
        "three-quick-retries": {"retries": 3, "retry_backoff_max_ms": 100},
        "slow-retries": {"retry_backoff_ms": 5000, "retry_backoff_max_ms": 5000},
    }

    def trouble_of_a_write(producer, topic):
        outcomes = []
        producer.produce(topic, b"truck 7", on_delivery=lambda error, _: outcomes.append(error and error.name()))
        return "no outcome in 40 s" if producer.flush(40) else outcomes[0]

    def outlive(kind):
        cluster.create(kind)
        producer = Producer(stock(cluster, enable_idempotence=True, **kinds[kind]))
        assert not trouble_of_a_write(producer, kind)
        if FAULT:
            assert cluster.cli(f"topic delete {kind} --yes").returncode == 0
            assert until(10, lambda: cluster.cli(f"topic create {kind} --partitions 1").returncode == 0)
        trouble = trouble_of_a_write(producer, kind)
        return trouble and f"{kind}: {trouble}"

    cluster.grow(1)
    with ThreadPoolExecutor(3) as pool:
        return "; ".join(filter(None, pool.map(outlive, kinds)))


@case(ci=True)
def other_contents_pass_for_a_retry(cluster):
    """As KafkaJS may, a producer uses one sequence for batch after batch, and dates its retries anew."""
    cluster.grow(3)
    cluster.create("t")

    def restart_all():
        cluster.end(1, 2, 3)
        for broker in (1, 2, 3):
            cluster.start(broker)

    def kill_leader():
        assert cluster.healthy()  # Rebooted followers cannot succeed it until it has vouched for them.
        cluster.end(cluster.leader("t"))

    steps = [lambda: None, lambda: None, restart_all, kill_leader]
    for number, step in enumerate(steps):
        step()
        for age_s in (9, 0):
            records = batch(b"k", b"%d" % number, age_s=age_s, producer=(7, 0, 0 if FAULT else number))
            assert until(40, lambda records=records: cluster.write("t", records))
    stored = cluster.read("t")
    return stored != ["0", "1", "2", "3"] and f"0 to 3 were acknowledged, and the log has {stored}"


@case
def eviction_without_evicting(cluster):
    """A compacted partition's leader gets a new disk and leads again. Then a delayed copy of an old batch reaches it."""
    cluster.grow(3)
    cluster.create("t", "--partitions 1 --set cleanup.policy=compact --set segment.ms=1000")
    leader = cluster.leader("t")
    producer = ask(leader, 22, 0, struct.pack(">hi", -1, 1000)).take("6xqh")
    batches = [batch(b"k", b"v", producer=(*producer, sequence)) for sequence in range(30)]
    for records in batches:
        assert until(10, lambda: cluster.write("t", records))
        time.sleep(0.2)
    assert until(30, lambda: cluster.write("t", batch(b"k", b"new")) and cluster.read("t").count("v") < 15), (
        "nothing was compacted"
    )
    cluster.stop(leader), FAULT and cluster.wipe(leader), cluster.start(leader)
    assert cluster.healthy() and until(
        30, lambda: cluster.leader("t") == leader and cluster.write("t", batch(b"k", b"v"))
    )
    late = struct.pack(">hhi", -1, -1, 5000) + about("t", struct.pack(">i", len(batches[3])) + batches[3])
    error = ask(leader, 0, 3, late).partition("h")
    blamed = until(5, lambda: "evict" in cluster.cli("status").stdout)
    return (
        blamed
        and f"the cluster has had one producer, and status says that a broker is evicting them; the batch got error {error}"
    )


OVERSIZED_RECORDS = """import java.util.*; import org.apache.kafka.clients.producer.*; import org.apache.kafka.common.serialization.*;
public class Oversized { public static void main(String[] words) throws Exception {
  Map<String, Object> settings = Map.of("bootstrap.servers", words[0], "batch.size", 65536, "linger.ms", 0);
  var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
  var dice = new Random(1);
  for (long end = System.nanoTime() + 100_000_000_000L; System.nanoTime() < end; ) {
    long began = System.nanoTime();
    for (int n = 0; n < 300; n++) {
      producer.send(new ProducerRecord<>("t", new byte[dice.nextInt(60) == 0 ? 30000 : 100 + dice.nextInt(1500)]));
      if (dice.nextInt(8) == 0) Thread.sleep(dice.nextInt(3));
    }
    producer.flush();
    System.out.println((System.nanoTime() - began) / 1e9);
  }
}}"""


@case
def oversized_record_stalls_its_producer(cluster):
    """P15. For 100 s Java sends rounds of 300 records, with a `batch.size` above the topic's limit. One record in 60 is too
    large by itself. Without the fix about one round in 200 waited 12 s. In the control the topic takes all."""
    cluster.grow(3), cluster.create("t", f"--partitions 1 --set max.message.bytes={20_000 if FAULT else 200_000}")
    (source := cluster.folder / "Oversized.java").write_text(OVERSIZED_RECORDS)
    slowed = ["-XX:TieredStopAtLevel=1", "-Dorg.slf4j.simpleLogger.defaultLogLevel=debug"]  # which widens the race
    line = ["java", "-XX:-UsePerfData", *slowed, "-cp", TARGET / "java-client/*", source, bootstrap()]
    rounds = list(map(float, subprocess.check_output(line, stderr=subprocess.DEVNULL).split()))
    return max(rounds) > 10 and f"one of {len(rounds)} rounds has taken {max(rounds):.0f} s"
