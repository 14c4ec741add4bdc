"""Transactions that are open while an operator works, and producers that overstep."""

import struct
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from doors import PASSWORD, do, locked
from quorums import place
from rig import FAULT, ask, case, connect, frame, host
from shoal_rig import client
from shoal_rig.codec import CONTROL, TRANSACTIONAL, about, batch_of, blob, compact_string, pack, string
from shoal_rig.shell import until

RETRIABLE, INVALID_REQUEST, INVALID_TXN_STATE, INVALID_TRANSACTION_TIMEOUT = (14, 15, 16, 51), 42, 48, 50


def servers(cluster):
    return {"bootstrap.servers": ",".join(map(host, cluster.running)), "log_level": 0, "reconnect.backoff.max.ms": 500}


def producer(cluster, name, **settings):
    made = Producer({**servers(cluster), "transactional.id": name, **settings})
    made.init_transactions(20)
    return made


def begin(writer, value, *topics):
    writer.begin_transaction()
    for topic in topics:
        writer.produce(topic, value, value, partition=0)
    assert writer.flush(20) == 0


def committed_values(cluster, topic, **settings):
    """To the end that a `read_committed` consumer is told, with its errors among them."""
    usual = {
        "group.id": "reader",
        "enable.partition.eof": True,
        "auto.offset.reset": "earliest",
        "enable.auto.commit": False,
    }
    consumer, values = Consumer({**servers(cluster), **usual, **settings}), []
    consumer.assign([TopicPartition(topic, 0)])
    while (message := consumer.poll(10)) is not None and not (
        message.error() and message.error().name() == "_PARTITION_EOF"
    ):
        values.append(message.error().name() if message.error() else message.value().decode())
    return values


def unless_read(cluster, topic, due):
    if not until(20, lambda: committed_values(cluster, topic) == due):
        return f"{topic} reads {committed_values(cluster, topic)[:20]}, and not {due[:20]}"


def move(cluster, topic, replicas):
    listed = pack(f"b{len(replicas)}i", len(replicas) + 1, *replicas)
    ask(replicas[0], 45, 0, pack("bib", 0, 5000, 2) + compact_string(topic) + pack("bi", 2, 0) + listed + bytes(3))
    assert until(40, lambda: cluster.layout(topic) == (replicas[0], replicas)), "the partition did not move"


@case
def topic_is_deleted_under_a_transaction(cluster):
    """The rest of the transaction ends, and a new topic of that name is not held up."""
    cluster.grow(3), cluster.create("t"), cluster.create("doomed")
    writer = producer(cluster, "a")
    begin(writer, "first", "t", "doomed")
    FAULT and (do(cluster, "topic delete doomed --yes"), cluster.create("doomed"))
    writer.commit_transaction(20)
    writer = producer(cluster, "a")
    begin(writer, "second", "t", "doomed"), writer.commit_transaction(20)
    return unless_read(cluster, "t", ["first", "second"]) or unless_read(
        cluster, "doomed", ["first"] * (not FAULT) + ["second"]
    )


@case
def records_are_deleted_under_a_transaction(cluster):
    """DeleteRecords takes the first record of an open transaction, which then aborts. Every broker then restarts."""
    cluster.grow(3), cluster.create("t")
    writer = producer(cluster, "a")
    begin(writer, "aborted", "t", "t", "t")
    FAULT and cluster.delete_records("t", 2)
    early = committed_values(cluster, "t")
    cluster.end(1, 2, 3), [cluster.start(broker) for broker in (1, 2, 3)], cluster.healthy()
    early += committed_values(cluster, "t")
    writer.abort_transaction(20)
    begin(writer, "kept", "t"), writer.commit_transaction(20)
    return early and f"while it was open a consumer got {early}" or unless_read(cluster, "t", ["kept"])


@case
def partition_moves_under_transactions(cluster):
    """Three new copies must know what was aborted, and what is open."""
    cluster.grow(6), place(cluster, "t", [1, 2, 3]), do(cluster, "topic set t segment.bytes=2000")
    writer, will_commit, will_abort = (producer(cluster, name) for name in "abc")
    begin(will_commit, "late", "t"), begin(will_abort, "never", "t")
    for number in range(40):
        begin(writer, f"{number:0300}", "t")
        (writer.abort_transaction if number % 2 else writer.commit_transaction)(20)
    FAULT and move(cluster, "t", [4, 5, 6])
    early = committed_values(cluster, "t")
    will_commit.commit_transaction(20), will_abort.abort_transaction(20)
    return (
        early
        and f"{len(early)} records were read early"
        or unless_read(cluster, "t", ["late", *(f"{n:0300}" for n in range(0, 40, 2))])
    )


@case
def absent_copy_misses_a_purged_marker(cluster):
    """It holds an open transaction, and is away while that aborts and compaction purges the marker. Then it leads."""
    cluster.grow(4), place(cluster, "t", [1, 2, 3])
    do(
        cluster,
        "topic set t cleanup.policy=compact segment.bytes=1024 delete.retention.ms=1000 min.cleanable.dirty.ratio=0.01 max.compaction.lag.ms=1000",
    )
    writer = producer(cluster, "a")
    begin(writer, "aborted", "t")
    FAULT and cluster.stop(1)
    writer.abort_transaction(20)
    for _ in range(100):
        begin(writer, "k" * 200, "t"), writer.commit_transaction(20), time.sleep(0.2)
    FAULT and cluster.start(1)
    assert until(40, lambda: cluster.leader("t") == 1), "it does not lead again"
    begin(writer, "last", "t"), writer.commit_transaction(20)
    if not until(20, lambda: set(committed_values(cluster, "t")) == {"k" * 200, "last"}):
        return f"it serves {sorted({value[:20] for value in committed_values(cluster, 't')})}"


@case
def aborted_offsets_never_count(cluster):
    """Offsets that are pending at a blackout, in a transaction that then times out."""
    cluster.grow(3), cluster.create("t")
    consumer, writer = (
        Consumer({**servers(cluster), "group.id": "g"}),
        producer(cluster, "a", **{"transaction.timeout.ms": 8000}),
    )
    for offset in 5, 9:
        begin(writer, "x", "t")
        writer.send_offsets_to_transaction([TopicPartition("t", 0, offset)], consumer.consumer_group_metadata(), 20)
        offset == 5 and writer.commit_transaction(20)
    FAULT and (cluster.end(1, 2, 3), [cluster.start(broker) for broker in (1, 2, 3)], cluster.healthy())
    try:
        (found,) = consumer.committed([TopicPartition("t", 0)], 40)
    except KafkaException as failure:
        return f"the group's offset is withheld: {failure}"
    return found.offset != 5 and f"the group's offset is {found.offset}" or unless_read(cluster, "t", ["x"])


@case
def first_broker_grows_with_its_transactions(cluster):
    """A transaction begins on a cluster of one, and is committed after the cluster has grown and lost that broker."""
    cluster.grow(1), cluster.create("t")
    writer = Producer({**servers(cluster), "bootstrap.servers": "127.0.1.1,127.0.1.2", "transactional.id": "a"})
    writer.init_transactions(20), begin(writer, "x", "t")
    cluster.grow(3)
    assert until(40, lambda: all(len(cluster.layout(topic)[1]) == 3 for topic in ("t", "__transaction_state"))), (
        "no copies were added"
    )
    time.sleep(10), cluster.healthy()
    FAULT and cluster.end(1)
    writer.commit_transaction(30)
    return unless_read(cluster, "t", ["x"])


class ByHand:
    """The old flow, at a cluster of one."""

    def __init__(self, name, user=None):
        self.name, self.user, self.sequence = name, user, 0
        self.link = self.connect()
        until(20, lambda: self.call(10, 1, string(name) + b"\1").take("ih")[1] == 0)
        self.producer = until(
            20, lambda: (it := self.call(22, 0, string(name) + pack("i", 60_000)).take("4xhqh"))[0] == 0 and it[1:]
        )

    def connect(self):
        return client.login(connect(1), self.user, PASSWORD) if self.user else connect(1)

    def call(self, api, version, body):
        return client.call(self.link, frame(api, version, body))

    def add(self):
        reply = self.call(24, 0, string(self.name) + pack("qh", *self.producer) + about("t", b""))
        return reply.take("i") or reply.partition("h")

    def write(self, value, attributes=TRANSACTIONAL, key=None):
        records = batch_of([(key, value)], producer=(*self.producer, self.sequence), attributes=attributes)
        error = self.call(0, 3, string(self.name) + pack("hi", -1, 5000) + about("t", blob(records))).partition("h")
        self.sequence += not error
        return error

    def end(self, commit):
        return self.call(26, 0, string(self.name) + pack("qh?", *self.producer, commit)).take("4xh")


@case
def late_abort_tears_the_next_transaction(cluster):
    """The old flow's abort comes on a connection that the producer has given up, in the middle of its next transaction."""
    cluster.grow(1), cluster.create("t")
    writer = ByHand("a")
    assert writer.add() == writer.write(b"aborted") == 0
    old, writer.link = writer.link, writer.connect()
    assert writer.end(False) == writer.add() == writer.write(b"one") == 0
    FAULT and (old.sendall(frame(26, 0, string("a") + pack("qh?", *writer.producer, False))), time.sleep(1))
    told = writer.write(b"two"), writer.end(True)
    return any(told) and f"the producer is told {told}" or unless_read(cluster, "t", ["one", "two"])


@case
def producer_forges_a_marker(cluster):
    """Or writes outside its open transaction, which must not end it."""
    cluster.grow(1), cluster.create("t")
    writer = ByHand("a")
    assert writer.add() == writer.write(b"aborted") == 0
    forged = FAULT and writer.write(pack("hi", 0, 0), TRANSACTIONAL | CONTROL, pack("hh", 0, 1)) == 0
    outside = FAULT and writer.write(b"outside", 0) == 0
    assert writer.end(False) == writer.add() == writer.write(b"kept") == writer.end(True) == 0
    return forged and "the marker was taken" or unless_read(cluster, "t", ["outside"] * outside + ["kept"])


@case
def user_writes_into_anothers_transaction(cluster):
    """Both may write to the topic, and each has the right to a transactional id of their own."""
    locked(cluster)
    for user in "ann", "bob":
        do(cluster, f"user set {user}"), do(cluster, f"acl allow {user} write --topic t")
        do(cluster, f"acl allow {user} write --transactional-id {user}")
    ann, bob = ByHand("ann", "ann"), ByHand("bob", "bob")
    assert ann.add() == ann.write(b"hers") == 0
    bob.producer, bob.sequence = ann.producer, ann.sequence
    if FAULT and bob.end(False) == 0:
        return "another user ended her transaction"
    if FAULT and bob.write(b"his") == 0:
        return "another user wrote into her transaction"
    assert ann.end(True) == 0


@case
def epochs_run_out(cluster):
    """An application has started 33,000 times. Its first instance must still be fenced, and the last must work."""
    cluster.grow(1), cluster.create("t")
    first, last = ByHand("a"), ByHand("a")
    with last.link.makefile("rb") as answers:
        for _ in range(330 * FAULT):
            last.link.sendall(frame(22, 0, string("a") + pack("i", 60_000)) * 100)
            told = [struct.unpack(">12xhqh", answers.read(24)) for _ in range(100)]
    last = ByHand("a")
    assert not FAULT or last.producer[0] != first.producer[0], f"the epochs did not run out: {told[-1]}"
    if first.add() == 0:
        return "the first instance is not fenced"
    assert last.add() == last.write(b"x") == last.end(True) == 0
    return unless_read(cluster, "t", ["x"])


@case
def zombie_member_commits_offsets(cluster):
    """In either protocol of groups, a member that has lost its partition to another tries to commit its offset in a transaction."""
    cluster.grow(3), cluster.create("t")
    for protocol in "classic", "consumer":
        settings = {**servers(cluster), "group.id": protocol, "group.protocol": protocol, "enable.auto.commit": False}
        zombie, heir, writer = Consumer(settings), Consumer(settings), producer(cluster, protocol)
        zombie.subscribe(["t"])
        assert until(30, lambda: zombie.poll(0.1) is None and zombie.assignment())
        membership = zombie.consumer_group_metadata()
        FAULT and (
            zombie.close(),
            heir.subscribe(["t"]),
            until(30, lambda: heir.poll(0.1) is None and heir.assignment()),
        )
        writer.begin_transaction()
        try:
            (
                writer.send_offsets_to_transaction([TopicPartition("t", 0, 7)], membership, 20),
                writer.commit_transaction(20),
            )
        except KafkaException:
            assert FAULT
        else:
            if FAULT:
                return f"a former member of a {protocol} group has committed"


@case
def dead_partition_holds_no_other(cluster):
    """One partition of a transaction has a single copy, which is down at the commit and for a while."""
    cluster.grow(6), place(cluster, "t", [1, 2, 3]), place(cluster, "lone", [6])
    writer = producer(cluster, "a")
    begin(writer, "x", "t", "lone")
    FAULT and cluster.end(6)
    writer.commit_transaction(30)
    wrong = unless_read(cluster, "t", ["x"])
    FAULT and (cluster.end(1, 2, 3, 4, 5), [cluster.start(broker) for broker in range(1, 7)])
    return wrong or unless_read(cluster, "lone", ["x"])


@case
def pending_offsets_outlive_their_topic(cluster):
    """A topic is deleted and made again between a transaction's offsets and its commit. The group must not skip the new records."""
    cluster.grow(3), cluster.create("t"), cluster.create("input")
    cluster.cli("produce input", "old\n" * 5)
    consumer, writer = Consumer({**servers(cluster), "group.id": "g"}), producer(cluster, "a")
    begin(writer, "x", "t")
    writer.send_offsets_to_transaction([TopicPartition("input", 0, 5)], consumer.consumer_group_metadata(), 20)
    FAULT or writer.commit_transaction(20)
    do(cluster, "topic delete input --yes"), cluster.create("input"), cluster.cli("produce input", "new\n" * 9)
    FAULT and writer.commit_transaction(20)
    (found,) = consumer.committed([TopicPartition("input", 0)], 30)
    return found.offset > 0 and f"the group begins the new topic at {found.offset}"


@case
def offset_is_reset_under_a_transaction(cluster):
    """A plain commit comes after the transaction's offset, and before its end. As in Kafka, the later write counts."""
    cluster.grow(3), cluster.create("t")
    consumer, writer = Consumer({**servers(cluster), "group.id": "g"}), producer(cluster, "a")
    begin(writer, "x", "t")
    writer.send_offsets_to_transaction([TopicPartition("t", 0, 5)], consumer.consumer_group_metadata(), 20)
    FAULT or (writer.commit_transaction(20), time.sleep(1))
    consumer.commit(offsets=[TopicPartition("t", 0, 1)], asynchronous=False)
    FAULT and writer.commit_transaction(20)
    before = consumer.committed([TopicPartition("t", 0)], 30)[0].offset
    cluster.end(1, 2, 3), [cluster.start(broker) for broker in (1, 2, 3)], cluster.healthy()
    after = Consumer({**servers(cluster), "group.id": "g"}).committed([TopicPartition("t", 0)], 30)[0].offset
    return (before, after) != (1, 1) and f"the offset is {before}, and after a restart {after}"


@case
def librdkafka_hangs_after_a_blackout(cluster):
    """P59. A stock producer commits offsets in each transaction, and every broker is killed, up to four times."""
    return hangs_after_a_blackout(cluster, {} if FAULT else {"metadata.recovery.strategy": "none"})


@case
def transactional_producer_hangs_behind_proxies(cluster):
    """P59. The same, under a wrapper that hides the library's name. The control does not hide it."""
    hidden = {"client.software.name": "other", "client.software.version": "1"}
    return hangs_after_a_blackout(cluster, hidden if FAULT else {})


def hangs_after_a_blackout(cluster, settings):
    cluster.grow(3), cluster.create("t")
    stock = {"bootstrap.servers": servers(cluster)["bootstrap.servers"], "log_level": 0}
    membership, commits = Consumer({**stock, "group.id": "g"}).consumer_group_metadata(), []
    writer = Producer({**stock, "transactional.id": "a", **settings})
    writer.init_transactions(20)

    def work():
        while True:
            writer.begin_transaction()
            try:
                writer.produce("t", b"x")
                writer.send_offsets_to_transaction([TopicPartition("t", 0, len(commits))], membership)
                writer.commit_transaction()
                commits.append(time.monotonic())
            except KafkaException:
                writer.abort_transaction()

    (worker := threading.Thread(target=work, daemon=True)).start()
    for _ in range(4):
        time.sleep(2), cluster.end(1, 2, 3), time.sleep(1), [cluster.start(broker) for broker in (1, 2, 3)]
        assert cluster.healthy()
        before = len(commits)
        if not until(30, lambda: len(commits) > before):
            assert worker.is_alive(), "the producer has failed"
            return "it has committed nothing for 30 s in a healthy cluster"


@case
def commit_is_retried_after_a_crash(cluster):
    """X7. The coordinator is killed with the transaction open, and again just after its commit. The commit is then repeated."""
    cluster.grow(1), cluster.create("t")
    writer = ByHand("a")

    def after_a_crash(request):
        FAULT and (cluster.end(1), cluster.start(1), cluster.healthy())
        writer.link = writer.connect()
        return until(20, lambda: (error := request()) not in RETRIABLE and [error])

    assert writer.add() == writer.write(b"x") == 0
    told = [after_a_crash(lambda: writer.end(commit)) for commit in (True, True, False)]
    return told != [[0], [0], [INVALID_TXN_STATE]] and f"it is told {told}" or unless_read(cluster, "t", ["x"])


@case
def open_transactions_outlive_every_coordinator(cluster):
    """X7. Ten are open while each broker is killed in turn."""
    cluster.grow(3), cluster.create("t")
    writers = [producer(cluster, str(n), **{"transaction.timeout.ms": 200_000}) for n in range(10)]
    for n, writer in enumerate(writers):
        begin(writer, str(n), "t")
    for broker in (1, 2, 3) * FAULT:
        cluster.end(broker), time.sleep(6), cluster.start(broker), cluster.healthy()
    try:
        [writer.commit_transaction(30) for writer in writers]
    except KafkaException as failure:
        return f"a commit fails: {failure}"
    return unless_read(cluster, "t", list(map(str, range(10))))


@case
def operator_ends_a_transaction(cluster):
    """X10. It is listed and aborted, and its producer is fenced. Ids and time-outs at their limits are taken, and those past them are not."""
    cluster.grow(1), cluster.create("t")
    writer = ByHand("biller")
    assert writer.add() == writer.write(b"aborted") == 0
    cluster.cli("produce t", "behind\n")
    if "biller" not in do(cluster, "transaction list") or committed_values(cluster, "t"):
        return "it is not listed, or holds no reader up"
    do(cluster, "transaction abort biller")
    if writer.end(True) == 0 or "biller" in do(cluster, "transaction list"):
        return "it can still commit, or is still listed"
    asked = ("x" * 512, 900_000), ("x" * 513, 1000), ("x", 900_001)
    told = [writer.call(22, 0, string(name) + pack("i", timeout)).take("4xh") for name, timeout in asked]
    due = [0, INVALID_REQUEST, INVALID_TRANSACTION_TIMEOUT]
    return told != due and f"at the limits it is told {told}" or unless_read(cluster, "t", ["behind"])


@case
def late_write_of_an_evicted_producer(cluster):
    """A write of the old flow comes again after a flood. It is refused as any evicted producer's retry is, and not stored."""
    cluster.grow(1), cluster.create("t")
    assert cluster.cli("settings set producer.state.max.bytes=1048576").returncode == 0
    writer = ByHand("a")
    assert writer.add() == writer.write(b"once") == writer.end(True) == 0

    def flood(number):
        records = batch_of([(None, b"flood")], producer=(10**9 + number, 0, 0))
        return frame(0, 3, pack("hhi", -1, -1, 30_000) + about("t", blob(records)))

    in_bulk(map(flood, range(20_000 * FAULT)))
    writer.sequence = 0
    told = writer.add(), writer.write(b"once"), writer.end(True)
    stored = cluster.read("t").count("once")
    return (told, stored) != ((0, -FAULT, 0), 1) and f"it is told {told}, and stored {stored} times"


def in_bulk(frames):
    """Sends them to broker 1 without waiting, and gives the answers."""
    frames = list(frames)
    with connect(1, timeout=60) as link, link.makefile("rb") as answers:
        threading.Thread(target=link.sendall, args=[b"".join(frames)]).start()
        return [answers.read(int.from_bytes(answers.read(4))) for _ in frames]


@case
def transactions_past_their_bounds(cluster):
    """docs/transactions.md, Limits: too long an id or time-out, too many partitions, and too many ids."""
    cluster.grow(1), cluster.create("t"), cluster.create("wide", "--partitions 20001")
    writer = ByHand("a")

    def init(name, timeout_ms=60_000):
        return frame(22, 0, string(name) + pack("i", timeout_ms))

    def errors(frames):
        return [struct.unpack_from(">8xh", answer)[0] for answer in in_bulk(frames)]

    def add(count):
        named = pack("i", 1) + string("wide") + pack(f"i{count}i", count, *range(count))
        reply = writer.call(24, 0, string("a") + pack("qh", *writer.producer) + named)
        return reply.take("i") or reply.partition("h")

    told = [*errors([init("x" * 512), init("x" * 513), init("b", 900_000), init("b", 900_001)]), add(20_001)]
    if told != [0, 42, 0, 50, 44] or add(20_000) or writer.end(False):
        return f"at and past the bounds it is told {told}"
    assert until(30, lambda: writer.add() == 0) and writer.end(False) == 0
    with ThreadPoolExecutor(100) as pool:
        parts = pool.map(lambda part: errors(init(f"{part:256}{n:256}") for n in range(2500)), range(100))
        counts = Counter(error for part in parts for error in part)
    if set(counts) != {0, 44} or counts[0] < 200_000:
        return f"250,000 long ids are told {counts}"
    told = writer.add(), writer.write(b"kept"), writer.end(True)
    return any(told) and f"an earlier producer is told {told}" or unless_read(cluster, "t", ["kept"])
