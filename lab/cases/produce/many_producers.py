"""Thousands of steady idempotent producers on each replica."""

import random
import struct
import subprocess
from collections import Counter

from confluent_kafka import Producer
from shoal_rig.codec import METADATA, batch, blob, pack, string, view
from shoal_rig.shell import each
from support.commands import do
from support.paths import TARGET
from support.requests import in_bulk
from support.rig import FAULT, ask, case, connect, frame
from support.stock_clients import server_list, servers

PARTITIONS = 400


JAVA_ROUNDS = """import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

public class Rounds {
    public static void main(String[] seeds) {
        Map<String, Object> settings = Map.of("bootstrap.servers", seeds[0]);
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        for (var lines = new Scanner(System.in); lines.hasNext(); ) {
            var value = lines.next();
            var errors = new ConcurrentLinkedQueue<String>();
            for (int index = 0; index < 400; index++)
                producer.send(new ProducerRecord<>("t", index, "java", value), (stored, error) -> {
                    if (error != null) errors.add(error.getClass().getSimpleName());
                });
            producer.flush();
            System.out.println(String.join(" ", errors));
        }
    }
}
"""


class Crowd:
    """Steady idempotent producers, by hand. After a refusal one takes a new epoch, as stock clients do."""

    def __init__(self, size):
        given = [struct.unpack_from(">8xhqh", it) for it in in_bulk([frame(22, 0, pack("hi", -1, 60_000))] * size)]
        assert not any(error for error, *_ in given)
        self.members = [[producer_id, epoch, 0] for _, producer_id, epoch in given]

    def write(self, members):
        """Each of these writes one record to each partition."""
        led, refused = {}, set()
        for (_, index), partition in view(ask(1, *METADATA).data).partitions.items():
            led.setdefault(partition.leader, []).append(pack("i", index))
        batches = [blob(batch(None, b"v", producer=it)) for it in members]

        def send(leader):
            head = pack("hhii", -1, -1, 30_000, 1) + string("t") + pack("i", len(led[leader]))
            with connect(leader, timeout=60) as link, link.makefile("rb") as answers:
                for at in range(0, len(members), 25):
                    some = batches[at : at + 25]
                    link.sendall(b"".join(frame(0, 3, head + it.join(led[leader]) + it) for it in some))
                    for number in range(at, at + len(some)):
                        error_codes = answers.read(int.from_bytes(answers.read(4)))[20:-4:22]
                        any(error_codes) and refused.add(number)

        each(send, list(led))
        for number, it in enumerate(members):
            it[1:] = (it[1] + 1, 0) if number in refused else (it[1], it[2] + 1)


@case
def steady_producers_of_the_brief_are_refused(cluster):
    """N2, P59. 4,000 idempotent producers each write seven records to each of a broker's 400 replicas, and nothing fails."""
    cluster.grow(1), cluster.create("t", f"--partitions {PARTITIONS}")
    FAULT or do(cluster, "settings set producer.state.max.bytes=1073741824")
    (source := cluster.folder / "Rounds.java").write_text(JAVA_ROUNDS)
    line = ["java", "-Xmx300m", "-XX:-UsePerfData", "-cp", f"{TARGET}/java-client/*", source, server_list(cluster)]
    java = subprocess.Popen(line, text=True, bufsize=1, stdin=-1, stdout=-1, stderr=subprocess.DEVNULL)
    writers = [Producer({**servers(cluster), "enable.idempotence": True}) for _ in range(3)]
    crowd, failed, rounds = Crowd(3996), Counter(), 7

    def note(error, _):
        error and failed.update([f"librdkafka's {error.name()}"])

    for number in range(rounds):
        random.shuffle(crowd.members)
        for turn, writer in enumerate(writers):
            crowd.write(crowd.members[turn::4])
            [writer.produce("t", str(number), "librdkafka", it, on_delivery=note) for it in range(PARTITIONS)]
            assert writer.flush(60) == 0
        crowd.write(crowd.members[3::4]), print(number, file=java.stdin)
        assert (errors := java.stdout.readline()), "Java has ended"
        failed.update(f"Java's {it}" for it in errors.split())
    java.kill()
    status, sent = "Healthy" if cluster.healthy(10) else "not Healthy", rounds * PARTITIONS * 4
    return failed and f"{failed.total()} of {sent} stock writes failed for good: {dict(failed)}. The status is {status}"
