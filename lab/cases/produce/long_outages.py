"""Idempotent producers that wait out a long cut."""

import subprocess
import time
from collections import Counter

from shoal_rig.codec import batch, pack
from shoal_rig.shell import sh
from support.commands import must
from support.paths import TARGET
from support.placement import place_with_configs
from support.requests import in_bulk, produce_frame
from support.rig import FAULT, case, frame, host
from support.stock_clients import server_list

GROUP = 4321
JAVA = """import java.util.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

public class Patient {
    public static void main(String[] seeds) {
        Map<String, Object> settings = Map.of("bootstrap.servers", seeds[0], "delivery.timeout.ms", 3600000);
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        for (var lines = new Scanner(System.in); lines.hasNext(); )
            producer.send(new ProducerRecord<>("t", 0, "k", lines.next()),
                (at, error) -> System.out.println(error == null ? "ok" : error.getClass().getSimpleName()));
    }
}
"""


@case(needs="LONG_CASES")
def retries_after_a_long_cut_are_stored_twice(cluster):
    """P12, P13. Java has a delivery time-out of an hour. It loses five answers, and is cut off for eleven minutes. Others take
    60% of the producers' budget, and nobody is evicted. A topic with a short retention keeps the sweeps going.
    In the control there are no others."""
    cluster.segment(3), cluster.grow(3)
    must(cluster, "settings set producer.state.max.bytes=1000000")
    place_with_configs(cluster, "t", [1, 2, 3]), place_with_configs(cluster, "brief", [1, 2, 3], "retention.ms=3000")
    (source := cluster.folder / "Patient.java").write_text(JAVA)
    line = ["java", "-Xmx200m", "-XX:-UsePerfData", "-cp", f"{TARGET}/java-client/*", source, server_list(cluster)]
    java = subprocess.Popen(line, text=True, bufsize=1, stdin=-1, stdout=-1, stderr=subprocess.DEVNULL, group=GROUP)
    for number in range(20):
        print(f"s{number}", file=java.stdin)
        assert java.stdout.readline() == "ok\n"
    chains = "; ".join(f"add chain ip lost {it} {{ type filter hook {it} priority 0; }}" for it in ("input", "output"))
    sh(f"nft 'add table ip lost; {chains}; add rule ip lost input ip saddr {host(1)} meta length > 80 drop'")
    for number in range(20, 25):
        print(f"s{number}", file=java.stdin), time.sleep(0.1)
    time.sleep(2), sh(f"nft add rule ip lost output meta skgid {GROUP} drop")
    sh(f"ss -K -t dst {host(1)} >/dev/null && nft flush chain ip lost input")
    assert len(cluster.read("t")) == 25, "the unanswered records were not stored"
    if FAULT:
        ids = in_bulk([frame(22, 0, pack("hi", -1, 0))] * 5400)
        in_bulk(produce_frame(batch(b"k", b"v", producer=(int.from_bytes(it[10:18]), 0, 0))) for it in ids)
    for _ in range(128):
        cluster.write("brief", batch(b"k", b"v")), time.sleep(5)
    assert not cluster.metrics(1)["evicted_producers_total"], "somebody was evicted"
    sh("nft flush ruleset")
    failed = Counter(it for _ in range(5) if (it := java.stdout.readline().strip()) != "ok")
    stored = Counter(it for it in cluster.read("t") if it != "v")
    twice = [it for it in stored if stored[it] > 1]
    return (failed or twice) and f"of 25 records {len(stored)} are stored, {twice} twice, and {dict(failed)} failed"
