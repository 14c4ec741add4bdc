"""Kafka's configs, as librdkafka's clients set and meet them. Usage: configs.py FUNCTION BOOTSTRAP."""

import sys
import time

from confluent_kafka import Consumer, KafkaError, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource, NewTopic

BASE = {"bootstrap.servers": sys.argv[2], "log_level": 0}
FOREVER = 2**63 - 1
FROM_TOPIC, FROM_CLUSTER = 1, 3
# All that Kafka 4.4 has, with its defaults.
KAFKAS = f"""cleanup.policy=delete compression.gzip.level=-1 compression.lz4.level=9 compression.type=producer
compression.zstd.level=3 delete.retention.ms=86400000 errors.deadletterqueue.group.enable=false
file.delete.delay.ms=60000 flush.messages={FOREVER} flush.ms={FOREVER} follower.replication.throttled.replicas=
index.interval.bytes=4096 leader.replication.throttled.replicas= local.retention.bytes=-2 local.retention.ms=-2
max.compaction.lag.ms={FOREVER} max.decompressed.message.bytes=2147483639 max.message.bytes=1048588
message.timestamp.after.max.ms=3600000 message.timestamp.before.max.ms={FOREVER} message.timestamp.type=CreateTime
min.cleanable.dirty.ratio=0.5 min.compaction.lag.ms=0 min.insync.replicas=1 preallocate=false remote.copy.lag.bytes=-1
remote.copy.lag.ms=0 remote.log.copy.disable=false remote.log.delete.on.disable=false remote.storage.enable=false
retention.bytes=-1 retention.ms=604800000 segment.bytes=1073741824 segment.index.bytes=10485760 segment.jitter.ms=0
segment.ms=604800000 unclean.leader.election.enable=false""".split()
IN_COMMON_USE = """max.compaction.lag.ms=86400000 compression.type=zstd compression.type=uncompressed preallocate=true
max.message.bytes=2147483647 segment.jitter.ms=60000 index.interval.bytes=8192 compression.zstd.level=6""".split()

admin = AdminClient(BASE)


def only(futures):
    return next(iter(futures.values()))


def create(name, *configs, copies=-1):
    return only(admin.create_topics([NewTopic(name, 1, copies, config=dict(it.split("=") for it in configs))]))


def described(kind, name):
    return only(admin.describe_configs([ConfigResource(kind, name)])).result()


def alter(topic, name, value, operation=AlterConfigOpType.SET):
    entry = ConfigEntry(name, value, incremental_operation=operation)
    only(admin.incremental_alter_configs([ConfigResource("topic", topic, incremental_configs=[entry])])).result()


def write(topic, values, settings=()):
    errors, producer = [], Producer(BASE | {"enable.idempotence": True} | dict(settings))
    for value in values:
        producer.produce(topic, value, b"key", on_delivery=lambda error, _: errors.append(error))
    assert producer.flush(30) == 0 and not any(errors), errors[:3]


def read(topic):
    consumer = Consumer(BASE | {"group.id": "g", "enable.partition.eof": True, "check.crcs": True})
    consumer.assign([TopicPartition(topic, 0, -2)])
    values = []
    while not (message := consumer.poll(30)).error():
        values.append(message.value())
    assert message.error().code() == KafkaError._PARTITION_EOF, message.error()
    consumer.close()
    return values


def eventually(holds):
    deadline = time.monotonic() + 40
    while not holds():
        assert time.monotonic() < deadline
        time.sleep(0.2)


def all_are_taken_and_told():
    broker = described("broker", str(min(admin.list_topics(timeout=30).brokers)))
    told = [broker[name].value for name in ("message.max.bytes", "default.replication.factor", "min.insync.replicas")]
    assert told == ["1048588", "1", "1"], told
    assert len(KAFKAS) == 37
    for number, config in enumerate(KAFKAS + IN_COMMON_USE):
        name, value = config.split("=")
        create(f"t{number}", config).result()
        found = described("topic", f"t{number}")[name]
        assert (found.value, found.source) == (value, FROM_TOPIC), found
    assert "need remote.storage.enable=true" in str(create("tiered", "local.retention.ms=1000").exception())
    assert "a topic has retention.ms" in str(create("mixed-up", "log.retention.hours=1").exception())

    create("typed", " Cleanup.Policy = Compact , DELETE\r\n", "message.timestamp.type=logappendtime").result()
    alter("typed", "COMPRESSION.TYPE ", " Zstd")
    alter("typed", "cleanup.policy", "Delete ", AlterConfigOpType.SUBTRACT)
    given = {it.value for it in described("topic", "typed").values() if it.source == FROM_TOPIC}
    assert given == {"compact", "LogAppendTime", "zstd"}, given


def one_copy_takes_writes():
    create("scratch", "min.insync.replicas=2", copies=1).result()
    write("scratch", [b"kept"])
    assert read("scratch") == [b"kept"]


def batches_are_recompressed():
    """Large batches go to other threads and small ones do not, and all must stay in order."""
    values = [b"%d " % number * (20_000 if number % 7 == 0 else 5) for number in range(300)]
    codecs = ["uncompressed", "gzip", "snappy", "lz4", "zstd"]
    for stored, sent in zip(codecs, ["zstd", "none", "gzip", "snappy", "none"], strict=True):
        create(stored, f"compression.type={stored}").result()
        write(stored, values, {"compression.type": sent, "batch.num.messages": 2})
        assert read(stored) == values, stored


def compaction_has_a_deadline():
    for topic, lag_ms in ("patient", FOREVER), ("prompt", 1000):
        create(topic, "cleanup.policy=compact", f"max.compaction.lag.ms={lag_ms}").result()
        write(topic, [b"secret", b"erased"])
    eventually(lambda: read("prompt") == [b"erased"])
    assert read("patient") == [b"secret", b"erased"]


def before_the_default():
    create("inherits").result()
    create("keeps", "retention.ms=-1").result()
    for topic in "keeps", "inherits":
        write(topic, [b"old"])


def under_the_default():
    """The cluster now has log.retention.ms=1000 and log.cleanup.policy=compact,delete."""
    found = described("topic", "inherits")["retention.ms"]
    assert (found.value, found.source, list(found.synonyms)) == ("1000", FROM_CLUSTER, ["log.retention.ms"]), found
    eventually(lambda: read("inherits") == [])
    assert read("keeps") == [b"old"]
    assert described("topic", "__consumer_offsets")["retention.ms"].value == "604800000"
    alter("keeps", "cleanup.policy", "delete", AlterConfigOpType.SUBTRACT)
    assert described("topic", "keeps")["cleanup.policy"].value == "compact"


def join_with_a_short_session():
    consumer = Consumer(BASE | {"group.id": "hasty", "session.timeout.ms": 5000, "heartbeat.interval.ms": 500})
    consumer.subscribe(["trips"])
    while not (message := consumer.poll(0.1)) and not consumer.assignment():
        pass
    print(message.error().name() if message else "joined")


globals()[sys.argv[1]]()
