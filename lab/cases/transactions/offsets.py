"""Offsets that are committed in a transaction."""

import os
import struct
import subprocess
import time

from confluent_kafka import Consumer, KafkaException, TopicPartition
from shoal_rig import client
from shoal_rig.client import call
from shoal_rig.codec import about, array, compact_string, pack, string, unsigned
from shoal_rig.shell import each, sh, until
from support.commands import do
from support.groups import coordinator, stable_offset
from support.network import deliver_late, lose_next
from support.paths import TARGET
from support.placement import place
from support.requests import OFFSET_COMMIT, TXN_OFFSET_COMMIT
from support.rig import FAULT, ask, case, connect, frame
from support.stock_clients import Java, server_list, servers
from support.transactions import ByHand, Implicit, begin, producer, unless_read

BILLINGS_HOME = 9  # the partition of __consumer_offsets that keeps the group `billing`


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
def late_offsets_join_the_next_transaction(cluster):
    """The old flow. A TxnOffsetCommit is given up, and its transaction aborted. It arrives in the next one, before that one's own."""
    cluster.grow(1), cluster.create("t"), cluster.create("u")
    writer = ByHand("a")
    assert until(20, lambda: ask(1, 10, 0, string("g")).take("h") == 0)
    identity = pack("qh", *writer.producer)

    def offsets(topic, offset):
        return frame(28, 0, string("a") + string("g") + identity + about(topic, pack("q", offset) + string("")))

    def add_group():
        return until(10, lambda: writer.call(25, 0, string("a") + identity + string("g")).take("4xh") == 0)

    def committed_in(topic):
        return ask(1, 9, 1, string("g") + about(topic, b"")).partition("q")

    with connect(1) as old:
        call(old, frame(18, 0, b""))
        assert add_group() and writer.add() == writer.write(b"aborted") == 0
        chain = "add table ip late; add chain ip late in { type filter hook input priority 0; }"
        sh(f"nft '{chain}; add rule ip late in tcp sport {old.getsockname()[1]} drop'")
        FAULT and old.sendall(offsets("t", 50))
    assert writer.end(False) == 0 and add_group()
    sh("nft delete table ip late"), time.sleep(3)
    reply = call(writer.connect(), offsets("u", 7))
    assert (reply.take("i") or reply.partition("h")) == 0 and writer.end(True) == 0
    assert until(10, lambda: committed_in("u") == 7)
    return committed_in("t") != -1 and f"the aborted transaction's offset {committed_in('t')} is committed"


@case(ci=True)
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
def aborted_offsets_count_over_an_open_socket(cluster):
    """X3, X6. The packets of KafkaJS to its group's coordinator are lost for 3 s. Its offsets time out, and it aborts. Its next
    transaction has offsets of another topic. In the control no packet is lost."""
    cluster.segment(3), cluster.grow(3)
    other = coordinator(cluster, "biller", 1)
    for topic in ("t", "north", "south"):
        place(cluster, topic, [other, *{1, 2, 3} - {other}])
    group = next(name for name in map("g{}".format, range(50)) if coordinator(cluster, name, 0) != other)
    keeper = coordinator(cluster, group, 0)
    script = """
        const [brokers, consumerGroupId] = [process.argv[1].split(','), process.argv[2]];
        const kafka = new (require('kafkajs').Kafka)({ brokers, logLevel: 0, requestTimeout: 1500 });
        const producer = kafka.producer({ transactionalId: 'biller', idempotent: true, maxInFlightRequests: 1 });
        const begin = async () => {
            const transaction = await producer.transaction();
            await transaction.send({ topic: 't', messages: [{ value: 'invoice' }] });
            return transaction;
        };
        const at = (topic, offset) => ({ consumerGroupId, topics: [{ topic, partitions: [{ partition: 0, offset }] }] });
        (async () => {
            await producer.connect();
            let it = await begin();
            await it.sendOffsets(at('north', '1')), await it.commit();
            console.log('ready'), await new Promise(go => process.stdin.once('data', go));
            it = await begin();
            await it.sendOffsets(at('north', '100')).catch(() => {}), await it.abort(), console.log('aborted');
            it = await begin();
            await it.sendOffsets(at('south', '7')).catch(async () => {
                await it.abort(), (it = await begin()), await it.sendOffsets(at('south', '7'));
            });
            await it.commit(), console.log('committed'), process.exit(0);
        })()"""
    environment = os.environ | {"NODE_PATH": f"{TARGET}/node-client/node_modules"}
    pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    biller = subprocess.Popen(["node", "-e", script, server_list(cluster), group], env=environment, text=True, **pipes)
    assert biller.stdout.readline() == "ready\n"
    FAULT and lose_next(cluster, keeper, TXN_OFFSET_COMMIT)
    print(file=biller.stdin, flush=True)
    assert biller.stdout.readline() == "aborted\n"
    time.sleep(1), cluster.mend()
    assert biller.stdout.readline() == "committed\n"
    assert until(10, lambda: stable_offset(keeper, group, "south") == [7])
    (offset,) = until(10, lambda: stable_offset(keeper, group, "north"))
    return offset != 1 and f"the group is at offset {offset}, which only an aborted transaction has sent"
