"""Idempotent producers whose records carry the times of past events."""

import subprocess
import time
from collections import Counter

from confluent_kafka import Producer
from shoal_rig.codec import batch, pack
from shoal_rig.shell import sh
from support.commands import must
from support.paths import TARGET
from support.placement import place_with_configs, stock
from support.requests import in_bulk, produce_frame
from support.rig import FAULT, case, frame, host
from support.stock_clients import server_list

JAVA = """import java.util.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

public class Dated {
    public static void main(String[] seeds) {
        Map<String, Object> settings = Map.of("bootstrap.servers", seeds[0]);
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        for (var lines = new Scanner(System.in); lines.hasNext(); )
            producer.send(new ProducerRecord<>("t", 0, lines.nextLong(), "k", lines.next()),
                (at, error) -> System.out.println(error == null ? "ok" : error.getClass().getSimpleName()));
    }
}
"""


def retries_after_lost_answers(cluster, make_producer):
    cluster.segment(3), cluster.grow(3)
    must(cluster, "settings set producer.state.max.bytes=1000000")
    place_with_configs(cluster, "t", [1, 2, 3])
    send, next_outcome = make_producer()
    date = int(time.time() - 60 * (11 if FAULT else 5)) * 1000
    for number in range(20):
        send(date, f"s{number}")
        assert next_outcome() == "ok"
    ids = in_bulk([frame(22, 0, pack("hi", -1, 0))] * 5400)
    in_bulk(produce_frame(batch(b"k", b"v", producer=(int.from_bytes(it[10:18]), 0, 0))) for it in ids)
    chain = "add table ip lost; add chain ip lost in { type filter hook input priority 0; }"
    sh(f"nft '{chain}; add rule ip lost in ip saddr {host(1)} meta length > 80 drop'")
    for number in range(20, 25):
        send(date, f"s{number}"), time.sleep(0.05)
    time.sleep(3)
    assert not cluster.metrics(2)["evicted_producers_total"], "somebody was evicted"
    cluster.end(1), sh(f"ss -K -t dst {host(1)} >/dev/null")
    failed = Counter(it for _ in range(5) if (it := next_outcome()) != "ok")
    stored = Counter(it for it in cluster.read("t") if it != "v")
    twice = [it for it in stored if stored[it] > 1]
    return (failed or twice) and f"of 25 records {len(stored)} are stored, {twice} twice, and {dict(failed)} failed"


@case
def backdated_retries_are_refused(cluster):
    """P13, P15. A steady librdkafka dates its records eleven minutes back. One-off producers take 60% of the budget, and nobody
    is evicted. The leader's answers are lost for 3 s, and it dies. In the control the records are dated five minutes back."""

    def librdkafka():
        producer, outcomes = Producer(stock(cluster, enable_idempotence=True)), []

        def send(date, value):
            producer.produce("t", value, timestamp=date, on_delivery=lambda error, _: outcomes.append(error))

        def next_outcome():
            assert producer.flush(60) == 0
            return error.name() if (error := outcomes.pop(0)) else "ok"

        return send, next_outcome

    return retries_after_lost_answers(cluster, librdkafka)


@case
def backdated_records_are_stored_twice(cluster):
    """P12. The same with Java's defaults."""

    def java():
        (source := cluster.folder / "Dated.java").write_text(JAVA)
        line = ["java", "-XX:-UsePerfData", "-cp", f"{TARGET}/java-client/*", source, server_list(cluster)]
        process = subprocess.Popen(line, text=True, bufsize=1, stdin=-1, stdout=-1, stderr=subprocess.DEVNULL)
        return lambda *words: print(*words, file=process.stdin), lambda: process.stdout.readline().strip()

    return retries_after_lost_answers(cluster, java)
