"""Transactions and exactly-once processing."""

import os
import struct
import subprocess
import time

from confluent_kafka import KafkaException, Producer
from quorums import place
from folders import PROGRAMS, TARGET
from rig import FAULT, ask, case, connect, frame, host
from shoal_rig import client
from shoal_rig.codec import TRANSACTIONAL, about, array, batch_of, blob, compact_string, pack, string, unsigned
from shoal_rig.shell import each, sh, until
from transactions import in_bulk

FILES = PROGRAMS / "exactly_once"
RETRIABLE = 14, 15, 16, 51
PRODUCE, OFFSET_COMMIT, INIT_PRODUCER_ID, TXN_OFFSET_COMMIT = 0, 8, 22, 28
BILLINGS_HOME = 9  # the partition of __consumer_offsets that keeps the group `billing`


def servers(cluster):
    return ",".join(f"{host(broker)}:9092" for broker in cluster.running)


def node(cluster, script, *words):
    environment = os.environ | {"NODE_PATH": f"{TARGET}/node-client/node_modules"}
    line = ["node", f"{FILES}/{script}", servers(cluster), *map(str, words)]
    return subprocess.Popen(line, env=environment, text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE)


class Java:
    """The stock producer, which takes the implicit flow."""

    def __init__(self, cluster, name, *settings):
        java = ["java", "-Xmx200m", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-cp", f"{TARGET}/java-client/*"]
        words = [f"{FILES}/Steps.java", f"bootstrap.servers={servers(cluster)}", f"transactional.id={name}", *settings]
        pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        self.process = subprocess.Popen([*java, *words], text=True, **pipes)

    def start(self, step):
        print(step, file=self.process.stdin, flush=True)

    def outcome(self):
        return self.process.stdout.readline().strip()

    def attempt(self, step):
        return self.start(step) or self.outcome()

    def do(self, *steps):
        for step in steps:
            assert (told := self.attempt(step)) == "ok", f"{step}: {told}"


def coordinator(cluster, name, kind):
    """Of a group (kind 0) or a transactional id (1)."""

    def look():
        reply = ask(list(cluster.running)[-1], 10, 1, string(name) + pack("b", kind))
        error, _, broker = reply.take("4xh"), reply.string(), reply.take("i")
        return not error and broker in cluster.running and broker

    assert (broker := until(30, look)), "there is no coordinator"
    return broker


def stable_offset(broker, group, topic):
    """In a list, or nothing while the group does not tell it."""
    named = compact_string(group) + b"\2" + compact_string(topic) + b"\2" + pack("i", 0)
    reply = ask(broker, 9, 7, b"\0" + named + b"\0\1\0")
    if reply.take("5xB") == 2:
        offset, error = reply.take(f"{len(topic) + 2}x4xq4xxh")
        return not error and [offset]


@case
def work_redone_after_an_abort_is_lost(cluster):
    """X1. KafkaJS sends five invoices and a scan in a transaction. The scan is too large, so it aborts, and sends the invoices
    alone in the next transaction. That must commit, and the invoices be there once. In the control the scan is small."""
    cluster.grow(3), place(cluster, "invoices", [1, 2, 3]), place(cluster, "scans", [1, 2, 3]), time.sleep(1)
    said = node(cluster, "redo.js", 2_000_000 if FAULT else 1000).communicate(timeout=100)[0].splitlines()
    assert said, "the producer did not run"
    invoices = [f"invoice-{number}" for number in range(1, 6)]
    if said[-1] != "committed" or not until(10, lambda: cluster.read("invoices") == invoices):
        return f"the producer says {said}, but a committed reader gets {len(cluster.read('invoices'))} of 5 invoices"


def lose_next(cluster, broker, api):
    """Drops the next request of this API, and all that follows on its connection. Other connections are left alone."""
    rules = (
        "add table ip cases; add chain ip cases in { type filter hook input priority 0; };"
        "add set ip cases cut { type inet_service; size 1; flags dynamic; };"
        f"add rule ip cases in tcp dport 9092 tcp doff 8 @th,288,16 {api} add @cut {{ tcp sport }};"
        "add rule ip cases in tcp dport 9092 tcp sport @cut drop"
    )
    sh(f"{cluster.inside(broker)} nft '{rules}'")


def deliver_late(cluster, broker):
    """Ends the loss, and waits until TCP has delivered the request and the close that follows it."""

    def is_under_way():
        return subprocess.check_output(f"ss -Htn state fin-wait-1 dst {host(broker)}:9092", shell=True)

    assert is_under_way(), "the client has closed no connection"
    cluster.mend()
    assert until(30, lambda: not is_under_way()), "the late request did not arrive"
    time.sleep(1)


def librdkafka_apart_from_its_leader(cluster):
    """A producer that has committed once, and the leader of t, which is not its coordinator."""
    cluster.segment(3), cluster.grow(3)
    broker = coordinator(cluster, "biller", 1)
    replicas = [*{1, 2, 3} - {broker}, broker]
    place(cluster, "t", replicas)
    quick = {
        "socket.timeout.ms": 1000,
        "socket.connection.setup.timeout.ms": 1000,
        "log_level": 0,
    }  # see docs/clients.md
    biller = Producer({"bootstrap.servers": servers(cluster), "transactional.id": "biller", **quick})
    (
        biller.init_transactions(20),
        biller.begin_transaction(),
        biller.produce("t", "first"),
        biller.commit_transaction(20),
    )
    return biller, replicas[0]


def commits(producer):
    try:
        return producer.commit_transaction(30) or True
    except KafkaException:
        return False


@case
def librdkafkas_redone_transaction_is_lost(cluster):
    """X1. The leader's answers do not reach a producer of librdkafka for 5 s. Its flush times out, so it aborts, and writes the
    same record in the next transaction. That may have to be aborted too, but then the record must land once. The control aborts too."""
    biller, leader = librdkafka_apart_from_its_leader(cluster)
    chain = "add table ip answers; add chain ip answers in { type filter hook input priority 0; }"
    FAULT and sh(f"nft '{chain}; add rule ip answers in ip saddr {host(leader)} drop'")
    biller.begin_transaction(), biller.produce("t", "invoice")
    assert biller.flush(5) == FAULT
    biller.abort_transaction(20)
    FAULT and sh("nft delete table ip answers")
    biller.begin_transaction(), biller.produce("t", "invoice")
    if not commits(biller):
        biller.abort_transaction(20), biller.begin_transaction(), biller.produce("t", "invoice")
        if not commits(biller):
            return "the invoice is refused twice"
    if not until(10, lambda: cluster.read("t") == ["first", "invoice"]):
        return f"the invoice's commit is confirmed, but a committed reader gets only {cluster.read('t')}"


@case
def librdkafkas_aborted_write_joins_the_next_transaction(cluster):
    """X2. A producer of librdkafka cannot reach the leader for 5 s, so it aborts. The next transaction writes another record, and
    then TCP delivers the first one. The guide says that this client is safe from that, since it takes a new epoch."""
    biller, leader = librdkafka_apart_from_its_leader(cluster)
    FAULT and (lose_next(cluster, leader, PRODUCE), cluster.drop(leader, "tcp dport 9092"))
    biller.begin_transaction(), biller.produce("t", "aborted")
    assert biller.flush(5) == FAULT
    biller.abort_transaction(20)
    FAULT and sh(f"{cluster.inside(leader)} nft 'flush chain ip cases in; add rule ip cases in tcp sport @cut drop'")
    biller.begin_transaction(), biller.produce("t", "second")
    assert biller.flush(20) == 0
    FAULT and deliver_late(cluster, leader)
    if not commits(biller):
        return "the late write has failed the next transaction"
    assert until(10, lambda: "second" in cluster.read("t"))
    return cluster.read("t") != ["first", "second"] and f"a committed reader gets {cluster.read('t')}"


@case
def late_offsets_undo_later_ones_of_their_transaction(cluster):
    """X3. Java sends offsets 1, 2 and 3 in one transaction, each after its invoice. The packets with 2 are lost for a while, so
    the client closes that connection and sends 2 again over another. The first try arrives after 3. The group must end at 3."""
    cluster.segment(3), cluster.grow(3)
    other = coordinator(cluster, "biller", 1)
    place(cluster, "t", [other, *{1, 2, 3} - {other}])
    group = next(name for name in map("g{}".format, range(50)) if coordinator(cluster, name, 0) != other)
    keeper, biller = coordinator(cluster, group, 0), Java(cluster, "biller", "request.timeout.ms=1000")
    biller.do("init", "begin", "send t invoice-1", f"offset {group} t 1", "send t invoice-2")
    FAULT and lose_next(cluster, keeper, TXN_OFFSET_COMMIT)
    biller.do(f"offset {group} t 2", "send t invoice-3", f"offset {group} t 3")
    FAULT and deliver_late(cluster, keeper)
    if biller.attempt("commit") == "ok":
        assert until(10, lambda: len(cluster.read("t")) == 3)
        (offset,) = until(10, lambda: stable_offset(keeper, group, "t"))
        return offset != 3 and f"three invoices are committed, but the group's offset is {offset}"
    return "the commit of the only producer fails"


@case
def kafkajs_cannot_commit_at_a_new_coordinator(cluster):
    """X7. KafkaJS has a transaction open while its coordinator is stopped cleanly. It writes on, and commits 5 s later."""
    cluster.grow(3), cluster.create("t", "--partitions 3")
    first = coordinator(cluster, "biller", 1)
    biller = node(cluster, "slow_commit.js")
    assert biller.stdout.readline() == "open\n"
    FAULT and cluster.stop(first)
    time.sleep(5)
    told = biller.communicate("\n", timeout=100)[0].strip()
    assert told, "the producer failed before its commit"
    return told != "committed" and f"its commit fails with `{told}`"


@case
def committed_transaction_is_called_fenced_after_a_failover(cluster):
    """X7. A commit of the implicit flow takes effect, and its coordinator is killed. A new producer of that id starts, and begins
    nothing. The first producer's retry of its commit must succeed, as it does without the kill."""
    cluster.grow(3), cluster.create("t")
    writer = Implicit(cluster, "biller")
    assert writer.write("t", b"invoice") == writer.end(True) == 0
    assert until(10, lambda: cluster.read("t") == ["invoice"])
    FAULT and cluster.end(coordinator(cluster, "biller", 1))
    Implicit(cluster, "biller")
    return (told := writer.end(True)) and f"the invoice is committed, but the retry of its commit gets error {told}"


class Implicit:
    """The implicit flow by hand. It stays in its first epoch."""

    def __init__(self, cluster, name):
        self.cluster, self.name = cluster, name
        error, *self.producer = self.ask(22, 0, string(name) + pack("i", 60_000), "4xhqh")
        assert error == 0

    def ask(self, api, version, body, layout):
        def once():
            told = ask(coordinator(self.cluster, self.name, 1), api, version, body).take(layout)
            return told[0] not in RETRIABLE and told

        return until(30, once)

    def write(self, topic, value):
        records = batch_of([(None, value)], producer=(*self.producer, 0), attributes=TRANSACTIONAL)
        named = b"\2" + compact_string(topic) + b"\2" + pack("i", 0) + unsigned(len(records) + 1) + records + bytes(3)
        reply = ask(self.cluster.leader(topic), 0, 12, b"\0" + compact_string(self.name) + pack("hi", -1, 5000) + named)
        return reply.take(f"{len(topic) + 4}x4xh")

    def end(self, commits):
        return self.ask(26, 5, b"\0" + compact_string(self.name) + pack("qh?x", *self.producer, commits), "5xhqh")[0]


@case
def new_producer_waits_for_a_partition_with_nothing_open(cluster):
    """X4. A Java producer once wrote to a topic with one copy, and then only to another topic. All its transactions have ended
    everywhere. The broker that has that copy, and is its coordinator, is killed. A new producer of that id must start."""
    cluster.grow(3)
    doomed = coordinator(cluster, "biller", 1)
    cluster.create("t"), place(cluster, "lone", [doomed])
    first = Java(cluster, "biller")
    first.do("init", "begin", f"send {'lone' if FAULT else 't'} early", "commit", "begin", "send t late", "commit")
    assert until(10, lambda: "CompleteCommit" in cluster.cli("transaction list --all").stdout)
    first.process.kill(), time.sleep(3), cluster.end(doomed)
    told = Java(cluster, "biller", "max.block.ms=30000").attempt("init")
    return (
        told != "ok"
        and f"it cannot start ({told[:100]}), and the id is `{' '.join(cluster.cli('transaction list').stdout.split()[6:])}`"
    )


@case
def late_start_aborts_a_later_transaction(cluster):
    """X6. The packets of a Java producer's InitProducerId are lost for a while, so it closes that connection and asks again
    over another. The first try arrives amid its third transaction, which must still commit."""
    cluster.segment(3), cluster.grow(3), cluster.create("t")
    broker = coordinator(cluster, "biller", 1)
    FAULT and lose_next(cluster, broker, INIT_PRODUCER_ID)
    biller = Java(cluster, "biller", "request.timeout.ms=1000")
    biller.do("init", *["begin", "send t x", "commit"] * 2, "begin", "send t x")
    FAULT and deliver_late(cluster, broker)
    return (told := biller.attempt("commit")) != "ok" and f"the only producer is told {told[:120]}"


@case
def evicted_transactional_id_is_refused_at_every_start(cluster):
    """A job starts, writes one record in a transaction, and ends. Another application, in its 300th transaction, writes one there
    too. Then a flood of short-lived producers evicts both. The job may be refused once, but a later run must get through."""
    cluster.grow(1), cluster.create("t"), cluster.create("other")
    assert cluster.cli("settings set producer.state.max.bytes=1048576").returncode == 0

    def run_job():
        job = Java(cluster, "job")
        job.do("init", "begin")
        told = job.attempt("send t report")
        job.do("commit" if told == "ok" else "abort"), job.process.kill()
        return told

    def flood(number):
        records = batch_of([(None, b"flood")], producer=(10**9 + number, 0, 0))
        return frame(0, 3, pack("hhi", -1, -1, 30_000) + about("t", blob(records)))

    assert run_job() == "ok"
    Java(cluster, "busy").do("init", *["begin", "send other x", "commit"] * 299, "begin", "send t x", "commit")
    in_bulk(map(flood, range(20_000 * FAULT)))
    if not any((told := run_job()) == "ok" for _ in range(8)):
        return f"8 runs of the job in a row fail with {told[:130]}"


@case
def late_plain_commit_drops_a_transactions_offsets(cluster):
    """X3. A Java consumer commits its starting offset 0. The packets are lost for a while, so it closes that connection and commits
    over another. The first try arrives while a transaction holds offset 1. The group must end at 1."""
    cluster.segment(3), cluster.grow(3), cluster.create("t")
    keeper, biller = coordinator(cluster, "g", 0), Java(cluster, "biller", "request.timeout.ms=1000")
    FAULT and lose_next(cluster, keeper, OFFSET_COMMIT)
    biller.do("plain g t 0", "init", "begin", "send t invoice-1", "offset g t 1")
    FAULT and deliver_late(cluster, keeper)
    if biller.attempt("commit") == "ok":
        assert until(10, lambda: len(cluster.read("t")) == 1)
        (offset,) = until(10, lambda: stable_offset(keeper, "g", "t"))
        return offset != 1 and f"the invoice is committed, but the group's offset is {offset}"
    return "the commit of the only producer fails"


def commit_many(cluster, name, times):
    """Commits the offsets of 1,000 partitions of t so many times, at a cluster of one. In the control the commits are plain."""
    group, offsets = "billing", [pack("iq", partition, 5) for partition in range(1000)]
    plain = string(group) + pack("ihqi", -1, 0, -1, 1) + string("t") + array([it + string("") for it in offsets])
    named = (
        b"\2" + compact_string("t") + unsigned(1001) + b"".join(it + pack("ibb", -1, 1, 0) for it in offsets) + b"\0\0"
    )
    producer, link, head = Implicit(cluster, name).producer, connect(1, timeout=30), b"\0" + compact_string(name)
    for _ in range(times):
        if FAULT:
            client.call(link, frame(28, 5, head + compact_string(group) + pack("qhibb", *producer, -1, 1, 0) + named))
            error, *producer = client.call(link, frame(26, 5, head + pack("qh?x", *producer, True))).take("5xhqh")
        else:
            error = client.call(link, frame(8, 2, plain)).partition("h")
        assert error == 0


@case
def transactional_offsets_are_not_compacted_for_a_day(cluster):
    """X7. A group commits its 1,000 offsets in 6,000 transactions, as Kafka Streams does in ten minutes. Once compaction has had
    a minute, the log that a new coordinator must read has to be small, as it is after as many plain commits."""
    cluster.grow(1), cluster.create("t", "--partitions 1000"), coordinator(cluster, "billing", 0), time.sleep(1)
    each(lambda name: commit_many(cluster, name, 1500), "abcd")

    def megabytes():
        """Of the group's partition, as a consumer is given it."""
        total = offset = 0
        while True:
            wanted = about("__consumer_offsets", pack("qi", offset, 1 << 24), BILLINGS_HOME)
            reply = ask(1, 1, 4, pack("iiiib", -1, 100, 1, 1 << 24, 0) + wanted, 20)
            (error, end), data, at = reply.take("i") or reply.partition("hq12x"), reply.blob(), 0
            while at < len(data):
                base, size, last = struct.unpack_from(">qi11xi", data, at)
                offset, at = base + last + 1, at + 12 + size
            total += len(data)
            if not error and 0 < end <= offset:
                return total >> 20

    if not until(60, lambda: time.sleep(5) or megabytes() < 50):
        cluster.stop(1), cluster.start(1), coordinator(cluster, "billing", 0)
        began = time.monotonic()
        assert until(60, lambda: stable_offset(1, "billing", "t")) == [5]
        return f"1,000 offsets take {megabytes()} MB, and a new coordinator loads them for {time.monotonic() - began:.1f} s"


@case
def one_cut_link_stops_transactions(cluster):
    """The coordinator cannot reach the other broker of its rack, which leads the topic and keeps the group. Java must still commit."""
    cluster.segment(6), cluster.grow(6)
    broker = coordinator(cluster, "biller", 1)
    replicas = [(broker + step) % 6 + 1 for step in (2, 3, 4)]
    place(cluster, "t", replicas)
    group = next(name for name in map("g{}".format, range(99)) if coordinator(cluster, name, 0) == replicas[0])
    FAULT and cluster.cut([broker], replicas[:1])
    biller = Java(cluster, "biller", "max.block.ms=30000")
    for step in "init", "begin", f"offset {group} t 1", "send t invoice", "commit":
        if (told := biller.attempt(step)) != "ok":
            return f"`{step}` fails: {told[:100]}"
    if not until(20, lambda: cluster.read("t") == ["invoice"] and stable_offset(replicas[0], group, "t") == [1]):
        return "the commit is confirmed, and does not show"


@case
def one_cut_link_holds_readers_past_the_time_out(cluster):
    """X5. The coordinator and a leader, two brokers of one rack, cannot reach each other. Both reach the four others. An open
    transaction times out after 10 s. Within 45 s, committed readers must get the plain record that follows it."""
    cluster.segment(6), cluster.grow(6)
    broker = coordinator(cluster, "biller", 1)
    replicas = [(broker + step) % 6 + 1 for step in (2, 3, 4)]
    place(cluster, "t", replicas)
    Java(cluster, "biller", "transaction.timeout.ms=10000").do("init", "begin", "send t open")
    FAULT and cluster.cut([broker], replicas[:1])
    assert cluster.write("t", batch_of([(None, b"plain")]))
    if not until(45, lambda: cluster.read("t") == ["plain"]):
        return (
            f"readers are still held up after 45 s, and the status is `{cluster.cli('status').stdout.splitlines()[0]}`"
        )


@case
def commit_stays_torn_below_the_minimum(cluster):
    """X1, X5. A transaction writes to two topics, of which one has min.insync.replicas=3. A follower is stopped, and then the
    producer commits. If that is confirmed, both records must become readable: each partition has a leader and two copies."""
    cluster.grow(3)
    broker = coordinator(cluster, "biller", 1)
    replicas = [broker, *{1, 2, 3} - {broker}]
    place(cluster, "t", replicas), place(cluster, "strict", replicas)
    assert cluster.cli("topic set strict min.insync.replicas=3").returncode == 0
    biller = Java(cluster, "biller", "transaction.timeout.ms=10000")
    biller.do("init", "begin", "send t x", "send strict x")
    FAULT and cluster.stop(replicas[2])
    if biller.attempt("commit") == "ok" and not until(30, lambda: cluster.read("t") == cluster.read("strict") == ["x"]):
        return f"30 s after the commit, one topic reads {cluster.read('t')} and the other {cluster.read('strict')}"
