"""What a fetch returns, and how much."""

import random
import struct
import subprocess
import threading
import time

from shoal_rig.codec import Reply, batch, string
from shoal_rig.shell import until
from support.requests import fetched
from support.rig import FAULT, HERE, ask, case, host
from support.stock_clients import fill_by_librdkafka, skipped_by_brod, write_numbers

PAUSE_S = 3 if FAULT else 0.5


def old_and_live(cluster):
    """One broker leads both topics. `old` has left memory, and `live` gets five records a second."""
    cluster.grow(1)
    for topic in ("old", "live"):
        cluster.create(topic)
    old = batch(b"k", b"v" * 10_000, 10)
    assert all(cluster.write("old", old) for _ in range(600))
    time.sleep(20)

    def trickle():
        while cluster.running:
            cluster.write("live", batch(b"k", b"v"))
            time.sleep(0.2)

    threading.Thread(target=trickle, daemon=True).start()
    time.sleep(1)


@case
def slow_consumer_starves(cluster):
    """Fetches, 3 s apart, name an old partition and a live one."""
    old_and_live(cluster)
    at = {b"old": 0, b"live": 0}
    for _ in range(10):
        topics = b"".join(string(topic.decode()) + struct.pack(">iiqi", 1, 0, at[topic], 1 << 20) for topic in at)
        reply = ask(1, 1, 4, struct.pack(">iiiibi", -1, 500, 1, 50 << 20, 0, 2) + topics)
        for _ in range(reply.take("ii")[1]):
            topic, (_, _, error, _, _, _, size) = reply.string(), reply.take("iihqqii")
            records = reply.take(f"{size}s")
            assert not error
            while records:
                base, length, last = struct.unpack_from(">qi11xi", records)
                at[topic], records = base + last + 1, records[12 + length :]
        time.sleep(PAUSE_S)
    return at[b"old"] < 100 and f"ten fetches gave {at[b'live']} live records, and {at[b'old']} of 6,000 old ones"


JAVA = """
import java.util.*; import java.time.*; import org.apache.kafka.clients.consumer.*; import org.apache.kafka.common.serialization.*;
public class Slow { public static void main(String[] a) throws Exception {
 var p = new Properties(); p.put("bootstrap.servers", a[0]); p.put("group.id", "g"); p.put("auto.offset.reset", "earliest");
 var c = new KafkaConsumer<>(p, new ByteArrayDeserializer(), new ByteArrayDeserializer()); c.subscribe(List.of("old", "live"));
 int old = 0;
 for (int i = 0; i < 25; i++) {
  for (var r : c.poll(Duration.ofSeconds(1))) if (r.topic().equals("old")) old++;
  System.out.println(old); Thread.sleep(Long.parseLong(a[1]));
 }
 c.close(); }}
"""


@case
def slow_java_consumer_starves(cluster):
    """The same with Java's consumer, with stock settings, whose application works for 3 s after each poll."""
    old_and_live(cluster)
    (cluster.folder / "Slow.java").write_text(JAVA)
    jars = HERE.parents[1] / "target/java-client"
    command = [
        "java",
        "-XX:-UsePerfData",
        "-cp",
        f"{jars}/*",
        cluster.folder / "Slow.java",
        f"{host(1)}:9092",
        str(int(PAUSE_S * 1000)),
    ]
    counts = [int(line) for line in subprocess.run(command, capture_output=True, text=True).stdout.split()]
    return (
        counts[-1] == counts[-15] < 6000
        and f"it has had {counts[-1]} of 6,000 old records, and none in its last 15 polls"
    )


@case
def responses_follow_the_fetch_size(cluster):
    """P111. Old batches of 10 kB are fetched from anywhere with any two sizes. Each answer begins there, and has whole batches that fit."""
    cluster.grow(3), cluster.create("t", "--partitions 1 --set segment.bytes=1MB")
    write_numbers(cluster)
    FAULT and (cluster.end(1, 2, 3), [cluster.start(broker) for broker in (1, 2, 3)], cluster.healthy(), time.sleep(5))
    dice, largest = random.Random(1), 0
    for _ in range(200):
        offset, *sizes = dice.randrange(2000), int(2 ** dice.uniform(8, 25)), int(2 ** dice.uniform(8, 25))
        data = until(15, lambda: fetched(cluster, offset, *sizes))
        records = [record for whole in Reply(data).batches() for record in whole.records]
        if not records or [(it.offset, int(it.value[-9:])) for it in records] != [
            (n, n) for n in range(offset, offset + len(records))
        ]:
            return f"a fetch at {offset} gets other records"
        if len(records) > 1 and len(data) > min(sizes):
            return f"a fetch of {sizes} bytes gets {len(data)}"
        largest = max(largest, len(data))
    return largest <= 2 << 20 and f"no response was over {largest} bytes"


@case(ci=True)
def empty_answer_from_a_slow_disk(cluster):
    """The same consumer reads old records, and each read of a file takes 0.3 s."""
    fill_by_librdkafka(cluster, 90_000)
    cluster.stop(1)
    cluster.start(1)
    assert cluster.healthy()
    slow = f"-e trace=pread64 -e inject=pread64:delay_enter={300 if FAULT else 1}ms -p {cluster.running[1].pid}"
    with subprocess.Popen(f"strace -f -qq -o /dev/null {slow}".split()) as tracer:
        try:
            time.sleep(1)
            began = time.monotonic()
            verdict = skipped_by_brod("t", 1000, "free")
            assert not FAULT or time.monotonic() - began > 1, "the disk was not slow"
            return verdict
        finally:
            tracer.terminate()
