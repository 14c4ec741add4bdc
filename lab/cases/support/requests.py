"""Kafka's requests about topics, built by hand."""

import struct
import threading
import time

from shoal_rig.client import answer, call
from shoal_rig.codec import NO_ANSWER, about, array, batch, blob, compact_string, pack, string
from shoal_rig.shell import until
from support.batches import ONE
from support.commands import asking, cli_at
from support.rig import ask, connect, frame

VERSIONS = frame(18, 0, b"")
COORDINATOR_ERRORS = 14, 15, 16, 51
PRODUCE, OFFSET_COMMIT, INIT_PRODUCER_ID, TXN_OFFSET_COMMIT = 0, 8, 22, 28
AGAIN = (14, 15, 16, 51)
EARLIEST, GREATEST_TIME = -2, -3
MAX_TIMESTAMP, EARLIEST_LOCAL = -3, -4
RETRIABLE, INVALID_REQUEST, INVALID_TXN_STATE, INVALID_TRANSACTION_TIMEOUT = (14, 15, 16, 51), 42, 48, 50


def once(look):
    """What `look` gives, or nothing if the broker waits or hangs up."""
    try:
        return look()
    except NO_ANSWER:
        return None


def produce_body(topic, records):
    return struct.pack(">hhi", -1, -1, 5000) + about(topic, struct.pack(">i", len(records)) + records)


def latest_offset(broker, topic):
    """`None` if the broker does not give it."""
    error, _, offset = ask(broker, 2, 1, pack("i", -1) + about(topic, pack("q", -1))).partition("hqq")
    return None if error else offset


def read_until(cluster, topic, end, seconds, offset=0):
    """The offset that a consumer reaches, trying again for so long."""
    deadline = time.monotonic() + seconds
    while offset < end and time.monotonic() < deadline:
        body = struct.pack(">iiiib", -1, 200, 1, 4 << 20, 0) + about(topic, struct.pack(">qi", offset, 4 << 20))
        try:
            reply = ask(cluster.leader(topic), 1, 4, body)
            reply.take("i"), reply.partition("hqqi"), reply.take("i")
        except NO_ANSWER:
            reply = None
        if not reply or reply.at == len(reply.data):
            time.sleep(0.1)
        while reply and reply.at < len(reply.data):
            base, size, last = reply.take("qi11xi")
            offset, reply.at = base + last + 1, reply.at + size - 15
    return offset


def unreadable(cluster, topic, end, seconds, offset=0):
    missing = end - read_until(cluster, topic, end, seconds, offset)

    def verdict():
        return "Healthy" if cluster.healthy(3) else "not Healthy"

    return (
        missing > 0
        and f"{missing} of {end - offset} acknowledged records cannot be read, and the status is {verdict()}"
    )


def produce_batches(broker, topic, batches):
    """Sends the batches in one request, all to partition 0, and returns how many were acknowledged."""
    head = struct.pack(">hhii", -1, -1, 30_000, 1) + string(topic) + struct.pack(">i", len(batches))
    entries = b"".join(struct.pack(">ii", 0, len(records)) + records for records in batches)
    try:
        reply = ask(broker, 0, 7, head + entries, 60)
        reply.take("i"), reply.string()
        return sum(reply.take("ihqqq")[1] == 0 for _ in range(reply.take("i")))
    except NO_ANSWER:
        return 0


def ask_another_first(cluster, broker):
    """So that a topic's leader is looked up at a sound broker."""
    cluster.running = {broker: cluster.running[broker], **cluster.running}


def produce_frame(records, acks=-1):
    return frame(0, 3, struct.pack(">hhi", -1, acks, 30_000) + about("t", blob(records)))


def write(link, records=batch(b"k", b"v")):
    """The error code, or -1 if the broker gave none."""
    try:
        return call(link, produce_frame(records)).partition("h")
    except NO_ANSWER:
        return -1


def retention(topic, ms):
    return frame(
        44,
        0,
        struct.pack(">ib", 1, 2)
        + string(topic)
        + struct.pack(">i", 1)
        + string("retention.ms")
        + b"\0"
        + string(str(ms))
        + b"\0",
    )


def deletion(topic):
    return frame(20, 1, struct.pack(">i", 1) + string(topic) + struct.pack(">i", 30_000))


def creation(name):
    return frame(19, 2, struct.pack(">i", 1) + string(name) + struct.pack(">ihiiib", 1, 3, 0, 0, 30000, 0))


def look_through(cluster, broker):
    """Makes this the broker that tells `cluster.write` who leads."""
    cluster.running[broker] = cluster.running.pop(broker)


def make_anew_and_write(cluster, broker):
    assert until(10, lambda: cli_at(cluster, broker, "topic delete t --yes").returncode == 0)
    assert until(10, lambda: cli_at(cluster, broker, "topic create t --partitions 1").returncode == 0)
    look_through(cluster, broker)
    assert until(5, lambda: cluster.write("t", batch(b"k", b"x"), timeout=1))


def call_broker(broker, api, version, body, client="cases"):
    with connect(broker) as link:
        link.sendall(frame(api, version, body, client))
        return answer(link)


def insist(ask):
    """The first answer that does not say to ask again. Its first field is the error."""
    for _ in range(200):
        if (answer := ask())[0] not in AGAIN:
            break
        time.sleep(0.05)
    return answer


def send(link, records, name=None):
    body = (string(name) if name else pack("h", -1)) + pack("hi", -1, 5000) + about("t", blob(records))
    return call(link, frame(0, 7, body)).partition("h")


def quietly(link, request):
    try:
        return call(link, request)
    except NO_ANSWER:
        return None


def offset_at_time(cluster, when):
    """The error and the offset."""
    body = pack("xibb", -1, 0, 2) + compact_string("t") + pack("biiq3x", 2, 0, -1, when)
    return ask(cluster.leader("t"), 2, 8, body, 15).take("13xh8xq")


def fetched(cluster, offset, most, most_of_partition):
    reply = ask(
        cluster.leader("t"),
        1,
        4,
        pack("iiiib", -1, 500, 1, most, 0) + about("t", pack("qi", offset, most_of_partition)),
    )
    reply.take("i"), reply.partition("hqqi")
    return reply.blob()


def write_error(broker, records):
    return ask(
        broker, 0, 3, struct.pack(">hhi", -1, -1, 5000) + about("t", struct.pack(">i", len(records)) + records), 10
    ).partition("h")


def put(cluster, topic, records, seconds=20):
    """Writes until it is acknowledged, or the time is up."""
    return until(seconds, lambda: cluster.write(topic, records))


def set_retention(broker, ms, timeout=10):
    """Whether this broker confirms the new retention.ms of t."""
    change = (
        struct.pack(">ib", 1, 2) + string("t") + struct.pack(">i", 1) + string("retention.ms") + b"\0" + string(str(ms))
    )
    try:
        return ask(broker, 44, 0, change + b"\0", timeout).take("iih")[2] == 0
    except NO_ANSWER:
        return False


def new_producer(broker):
    """The id, the epoch and the first sequence number."""
    _, error, *producer = ask(broker, 22, 0, struct.pack(">hi", -1, 60_000)).take("ihqh")
    return not error and (*producer, 0)


def voters(cluster, broker):
    """As this broker's DescribeQuorum names them."""
    reply = ask(broker, 55, 0, b"\0\2\x13__cluster_metadata\2\0\0\0\0\0\0\0")
    reply.take("bhb"), reply.take(f"{reply.take('b') - 1}s"), reply.take("bihiiq")
    return {reply.take("iqb")[0] for _ in range(reply.take("b") - 1)}


def missing(cluster, value, written):
    absent = written - cluster.read("t").count(value)
    return absent > 0 and f"{absent} of {written} acknowledged records cannot be read"


def no_writes(cluster, seconds=30):
    gap = cluster.longest_gap("t", ONE, seconds, timeout=2)
    return gap > 15 and f"no write was acknowledged for {gap} s"


def offset_at(broker, topic, when, isolation=0, timeout=6):
    """The error, the timestamp and the offset that ListOffsets gives for partition 0."""
    body = b"\0" + struct.pack(">ibBB", -1, isolation, 2, len(topic) + 1) + topic.encode()
    reply = ask(broker, 2, 8, body + struct.pack(">Biiq", 2, 0, -1, when) + b"\0\0\0", timeout)
    return reply.take(f"BiBB{len(topic)}sBihqq")[-3:]


def fetching(offset, wait_ms=0):
    return frame(1, 4, pack("iiiib", -1, wait_ms, 1, 1 << 20, 0) + about("t", pack("qi", offset, 1 << 20)))


def in_sync(topic, broker=1):
    reply = ask(broker, 3, 4, struct.pack(">i", 1) + string(topic) + b"\0")
    for _ in range(reply.take("ii")[1]):
        reply.take("i"), reply.string(), reply.take("i"), reply.string()
    reply.string(), reply.take("iih"), reply.string(), reply.take("bihii")
    return [[reply.take("i") for _ in range(reply.take("i"))] for _ in ("replicas", "in sync")][1]


def produce_at(broker, topic, records):
    """The offset at which this broker acknowledged the batch, or `None`."""
    body = struct.pack(">hhi", -1, -1, 5000) + about(topic, struct.pack(">i", len(records)) + records)
    try:
        error, offset = ask(broker, 0, 3, body).partition("hq")
    except NO_ANSWER:
        return None
    return None if error else offset


def readable(broker, topic, offset):
    """Whether a fetch at this offset brings records."""
    reply = ask(
        broker, 1, 4, struct.pack(">iiiib", -1, 500, 1, 1000, 0) + about(topic, struct.pack(">qi", offset, 1000))
    )
    reply.take("i")
    error, _, _, _, size = reply.partition("hqqii")
    return error == 0 and size > 0


def fill_megabytes(cluster, topic, megabytes):
    records = batch(b"k", b"v" * 1000, 100)
    assert all(until(15, lambda: cluster.write(topic, records)) for _ in range(10 * megabytes))


def small_batches(cluster, topic, values):
    """Writes a batch for each value, and waits until a checkpoint has left them to their segments."""
    assert all(until(15, lambda: cluster.write(topic, batch(b"k", value))) for value in values)
    time.sleep(17)


def outage(cluster, seconds=35):
    with asking(cluster, [1]):
        gap = cluster.longest_gap("t", batch(b"k", b"v"), seconds)
        return (
            gap > 15 and f"no write was acknowledged for {gap} s of {seconds}, and broker {cluster.leader('t')} leads"
        )


def await_date(cluster, clock_s):
    """Until the brokers go by a date that is so far ahead. Otherwise a case might pass before its fault had begun."""
    cluster.create("date", "--partitions 1 --set message.timestamp.type=LogAppendTime")

    def is_stamped_so():
        records = batch(b"k", b"v")
        body = struct.pack(">hhi", -1, -1, 5000) + about("date", struct.pack(">i", len(records)) + records)
        error, _, stamp_ms = ask(cluster.leader("date"), 0, 3, body).partition("hqq")
        return not error and abs(stamp_ms / 1000 - time.time() - clock_s) < 30

    time.sleep(7)
    assert until(22, is_stamped_so), "the leap was not noticed"


def list_offset(cluster, timestamp, isolation=0):
    """The error and the offset."""
    body = pack("xibb", -1, isolation, 2) + compact_string("t") + pack("biiq3x", 2, 0, -1, timestamp)
    return ask(cluster.leader("t"), 2, 8, body, timeout=30).take("13xh8xq")


def local_start(cluster):
    body = pack("xibb", -1, 0, 2) + compact_string("t") + pack("biiq3x", 2, 0, -1, -4)
    return ask(cluster.leader("t"), 2, 8, body).take("13xh8xq")[1]


def in_bulk(frames):
    """Sends them to broker 1 without waiting, and gives the answers."""
    frames = list(frames)
    with connect(1, timeout=60) as link, link.makefile("rb") as answers:
        threading.Thread(target=link.sendall, args=[b"".join(frames)]).start()
        return [answers.read(int.from_bytes(answers.read(4))) for _ in frames]


def write_to(topic, batches, broker=1):
    """One batch for each of these partitions. Gives how many were acknowledged."""
    named = array([string(topic) + array([pack("i", index) + blob(it) for index, it in batches.items()])])
    reply = ask(broker, 0, 3, pack("hhi", -1, -1, 20_000) + named, 30)
    return sum(reply.take("hqq")[0] == 0 for _ in reply.partitions())
