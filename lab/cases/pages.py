"""What docs/configs.md, docs/reading.md and docs/catching-up.md say, tried with no fault but a flipped bit."""

import random
import time

from confluent_kafka import Producer
from doors import do
from rig import FAULT, ask, case
from shoal_rig.codec import CODEC, Reply, about, batch, blob, pack
from shoal_rig.shell import until
from transactions import servers

MESSAGE_TOO_LARGE, INVALID_TIMESTAMP, GZIP, APPEND_TIME = 10, 32, 1, 0x08


def write_numbers(cluster):
    writer = Producer({**servers(cluster), "batch.num.messages": 1, "enable.idempotence": True})
    [writer.produce("t", f"{n:010000}") for n in range(2000)]
    assert writer.flush(60) == 0


def fetched(cluster, offset, most, most_of_partition):
    reply = ask(
        cluster.leader("t"),
        1,
        4,
        pack("iiiib", -1, 500, 1, most, 0) + about("t", pack("qi", offset, most_of_partition)),
    )
    reply.take("i"), reply.partition("hqqi")
    return reply.blob()


@case
def configs_do_what_their_page_says(cluster):
    """P21, P120. Each is set, as a topic's own or as the cluster's default, and is tried by the very next write."""
    cluster.grow(1), cluster.create("t")
    for words, records, due in [
        ("settings set message.max.bytes=2KiB", batch(b"k", b"v" * 3000), MESSAGE_TOO_LARGE),
        ("topic set t Max.Message.Bytes=4KiB", batch(b"k", b"v" * 3000), 0),
        ("topic unset t max.message.bytes", batch(b"k", b"v" * 3000), MESSAGE_TOO_LARGE),
        ("topic set t message.timestamp.before.max.ms=1h", batch(b"k", b"v", age_s=4000), INVALID_TIMESTAMP),
        ("topic set t message.timestamp.after.max.ms=1min", batch(b"k", b"v", age_s=-400), INVALID_TIMESTAMP),
        ("topic set t message.timestamp.type=LogAppendTime compression.type=GZIP", batch(b"k", b"last", age_s=4000), 0),
    ]:
        do(cluster, words)
        if (error := ask(1, 0, 3, pack("hhi", -1, -1, 5000) + about("t", blob(records))).partition("h")) != due:
            return f"after `shoal {words}` a write gets error {error}"
    (last,) = Reply(fetched(cluster, 1, 1 << 20, 1 << 20)).batches()
    if last.attributes & (CODEC | APPEND_TIME) != GZIP | APPEND_TIME or last.records[0].value != b"last":
        return f"the last batch is {last}"
    refused = "unclean.leader.election.enable=true", "remote.copy.lag.ms=5", "errors.deadletterqueue.group.enable=true"
    return (taken := [it for it in refused if cluster.cli(f"topic set t {it}").returncode == 0]) and f"it takes {taken}"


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


@case
def scrub_keeps_its_period(cluster):
    """P40, P119. A bit flips in a follower's old segment that nobody reads. With a period of a minute it must be mended in 90 s."""
    (
        cluster.grow(3),
        cluster.create("t", "--partitions 1 --set segment.bytes=1MB"),
        do(cluster, "settings set scrub.period.ms=1min"),
    )
    write_numbers(cluster)
    follower, sound = cluster.layout("t")[1][-1], f"{1000:010000}".encode()
    cluster.stop(follower), cluster.start(follower), cluster.healthy(), time.sleep(10)
    holders = lambda: [file for file in cluster.data(follower).rglob("*.log") if sound in file.read_bytes()]  # noqa: E731
    (segment,) = holders()
    with open(segment, "r+b") as file:
        file.seek(segment.read_bytes().index(sound)), file.write(b"1" if FAULT else b"0")
    return (
        not until(90, holders) and "the damage is still there" or not cluster.healthy() and "the cluster is not healthy"
    )
