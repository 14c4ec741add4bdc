"""What a record of clients through an upgrade, under faults, has led to."""

import os
import subprocess
import threading
import time
from contextlib import suppress

from confluent_kafka import KafkaException, Producer
from exactly_once import (
    PRODUCE,
    TXN_OFFSET_COMMIT,
    Java,
    commits,
    coordinator,
    deliver_late,
    librdkafka_apart_from_its_leader,
    lose_next,
    servers,
    stable_offset,
)
from folders import TARGET
from quorums import place
from rig import FAULT, case, host
from rolling import LAST_RELEASE
from shoal_rig.shell import sh, until


def mute(cluster, broker, packets=""):
    """Drops what the broker sends, until the cluster is mended."""
    chain = "add table ip cases; add chain ip cases out { type filter hook output priority 0; }"
    sh(f"{cluster.inside(broker)} nft '{chain}; add rule ip cases out {packets} drop'")


def librdkafka_that_has_wound_back(cluster, settings):
    """A producer whose last write was stored, unconfirmed and aborted, with the leader of t and the coordinator."""
    cluster.segment(3), cluster.grow(3)
    keeper = coordinator(cluster, "biller", 1)
    leader, third = {1, 2, 3} - {keeper}
    place(cluster, "t", [leader, third, keeper])
    usual = {"bootstrap.servers": servers(cluster), "transactional.id": "biller", "log_level": 0}
    biller = Producer(usual | {"socket.timeout.ms": 8000} | settings)
    biller.init_transactions(20), biller.begin_transaction(), biller.produce("t", "first")
    biller.commit_transaction(20)
    mute(cluster, leader, "tcp sport 9092")
    biller.begin_transaction(), biller.produce("t", "invoice-1")
    assert biller.flush(11) == 1
    biller.abort_transaction(20), cluster.mend()
    place(cluster, "other", [leader, third, keeper])
    biller.begin_transaction(), biller.produce("other", "all is well again"), biller.commit_transaction(30)
    time.sleep(0.5)
    return biller, leader, keeper


def verdict_on_invoices(cluster, biller):
    if not commits(biller):
        biller.abort_transaction(20), biller.begin_transaction()
        biller.produce("t", "invoice-1"), biller.produce("t", "invoice-2")
        if not commits(biller):
            return "the invoices are refused twice"
    if not until(10, lambda: cluster.read("t") == ["first", "invoice-1", "invoice-2"]):
        return f"the commit of two invoices is confirmed, but a committed reader gets {cluster.read('t')}"


@case
def batch_behind_a_reused_sequence_confirms_it(cluster):
    """X1. Librdkafka aborts a write whose answer was lost, and later does the work again, in two batches. Meanwhile the
    leader's packets are lost for 2.3 s. In the control they are not."""
    biller, leader, _ = librdkafka_that_has_wound_back(cluster, {"linger.ms": 300})
    biller.begin_transaction(), biller.produce("t", "invoice-1"), time.sleep(0.2)
    FAULT and mute(cluster, leader)
    with suppress(KafkaException):
        time.sleep(1.9), biller.produce("t", "invoice-2")
    time.sleep(0.4), cluster.mend()
    return verdict_on_invoices(cluster, biller)


@case
def stalled_coordinator_loses_a_redone_batch(cluster):
    """X1. The same, but the coordinator stalls for 2.3 s as the first batch is on its way, and the client asks for metadata
    between the two. In the control nobody stalls."""
    settings = {"linger.ms": 300, "topic.metadata.refresh.interval.ms": 400, "metadata.max.age.ms": 900000}
    biller, _, keeper = librdkafka_that_has_wound_back(cluster, settings)
    biller.begin_transaction(), biller.produce("t", "invoice-1"), time.sleep(0.2)
    FAULT and threading.Thread(target=cluster.pause, args=(keeper, 2300)).start()
    with suppress(KafkaException):
        time.sleep(1.3), biller.produce("t", "invoice-2")
    return verdict_on_invoices(cluster, biller)


@case
def new_coordinator_calls_an_open_transaction_committed(cluster):
    """P16, X10. Java's second transaction has an acknowledged write when its coordinator is stopped cleanly."""
    cluster.grow(3)
    keeper = coordinator(cluster, "biller", 1)
    place(cluster, "t", [*{1, 2, 3} - {keeper}, keeper])
    biller = Java(cluster, "biller")
    biller.do("init", "begin", "send t first", "commit", "begin", "send t open")
    FAULT and cluster.stop(keeper)
    wrong, began = [], time.monotonic()
    while time.monotonic() < began + 20:
        listed = cluster.cli("transaction list --all")
        if "Ongoing" in listed.stdout:
            break
        if listed.returncode == 0:
            wrong = listed.stdout.split()
    seconds = time.monotonic() - began
    biller.do("abort")
    assert cluster.read("t") == ["first"]
    return wrong and f"for {seconds:.0f} s the open transaction is listed as `{' '.join(wrong[6:8])}`"


@case
def abort_of_librdkafka_stalls_the_next_transaction(cluster):
    """P59, X7. With no fault, librdkafka aborts every other transaction a few milliseconds after its last write. No step may
    take 5 s. In the control it flushes first."""
    cluster.grow(3), cluster.create("t", "--partitions 30")
    biller = Producer(
        {
            "bootstrap.servers": servers(cluster),
            "transactional.id": "biller",
            "log_level": 0,
            "transaction.timeout.ms": 15000,
        }
    )
    biller.init_transactions(20)
    end, number = time.monotonic() + 25, 0
    while (began := time.monotonic()) < end:
        number += 1
        try:
            biller.begin_transaction()
            for partition in range(30):
                biller.produce("t", str(number), partition=partition)
            time.sleep(number % 97 / 10000) if FAULT else biller.flush(20)
            biller.abort_transaction(100) if number % 4 else biller.commit_transaction(100)
        except KafkaException as error:
            if not error.args[0].txn_requires_abort():
                return f"transaction {number} ends the producer with {error.args[0].name()}"
            biller.abort_transaction(100)
        if (took := time.monotonic() - began) > 5:
            return f"transaction {number} stands for {took:.0f} s in a healthy cluster, and so do committed readers"


@case
def new_coordinator_lets_an_aborted_write_in(cluster):
    """X2. Librdkafka cannot reach the leader of t, and aborts. Its next transaction writes only to another topic. The coordinator
    is stopped cleanly, and then TCP delivers the aborted write. In the control the coordinator stays."""
    biller, leader = librdkafka_apart_from_its_leader(cluster)
    keeper = coordinator(cluster, "biller", 1)
    place(cluster, "other", [*{1, 2, 3} - {leader, keeper}, leader, keeper])
    biller.begin_transaction(), biller.produce("other", "first"), biller.commit_transaction(20)
    lose_next(cluster, leader, PRODUCE), cluster.drop(leader, "tcp dport 9092")
    biller.begin_transaction(), biller.produce("t", "aborted")
    assert biller.flush(5) == 1
    biller.abort_transaction(20)
    sh(f"{cluster.inside(leader)} nft 'flush chain ip cases in; add rule ip cases in tcp sport @cut drop'")
    biller.begin_transaction(), biller.produce("other", "second")
    assert biller.flush(20) == 0
    FAULT and cluster.stop(keeper)
    deliver_late(cluster, leader)
    if not commits(biller):
        return "the late write has failed the next transaction"
    assert until(10, lambda: "second" in cluster.read("other"))
    time.sleep(1)
    return cluster.read("t") != ["first"] and f"a committed reader gets {cluster.read('t')}"


@case
def returning_leader_takes_an_aborted_write(cluster):
    """X2. The leader of t is off the network for 7 s, just as librdkafka sends it its first two batches for t. The producer aborts,
    and its next transaction writes at the next leader. The first one leads again, and TCP delivers the two. In the control
    the producer has written to t before."""
    cluster.segment(3), cluster.grow(3)
    keeper = coordinator(cluster, "biller", 1)
    leader, third = sorted({1, 2, 3} - {keeper})
    place(cluster, "t", [leader, third, keeper]), place(cluster, "other", [leader, third, keeper])
    quick = {"socket.timeout.ms": 1000, "socket.connection.setup.timeout.ms": 1000, "log_level": 0}
    biller = Producer({"bootstrap.servers": servers(cluster), "transactional.id": "biller", "linger.ms": 2000, **quick})
    biller.init_transactions(20), biller.list_topics("t", 10), biller.begin_transaction()
    biller.produce("other" if FAULT else "t", "first"), biller.commit_transaction(20), time.sleep(0.5)
    biller.begin_transaction(), biller.produce("t", "aborted-1"), time.sleep(0.2)
    mute(cluster, leader), cluster.drop(leader, "")
    began = time.monotonic()
    biller.flush(0.2), biller.produce("t", "aborted-2")
    assert biller.flush(2) == 2
    biller.abort_transaction(30), biller.begin_transaction(), biller.produce("t", "second")
    assert biller.flush(30) == 0
    time.sleep(max(0, began + 7 - time.monotonic())), cluster.mend()
    assert until(
        40, lambda: not subprocess.check_output(f"ss -Htn state fin-wait-1 dst {host(leader)}:9092", shell=True)
    )
    assert cluster.leader("t") == leader, "the late writes came before the leadership"
    time.sleep(1)
    if not commits(biller):
        return "the late writes have failed the next transaction"
    assert until(10, lambda: "second" in cluster.read("t"))
    return any("aborted" in it for it in cluster.read("t")) and f"a committed reader gets {cluster.read('t')}"


@case
def old_broker_answers_a_detour(cluster):
    """U1, P26. Two of three brokers, which are 4 ms apart, are upgraded. The transaction's coordinator stalls for 1.5 s, while Java commits offsets in
    transactions. None may take 10 s. In the control all three are upgraded."""
    new, cluster.shoal = cluster.shoal, LAST_RELEASE
    cluster.wire(3, lambda a, b: 4), cluster.grow(3), cluster.create("t")
    keeper = coordinator(cluster, "biller", 1)
    group = next(name for name in map("g{}".format, range(50)) if coordinator(cluster, name, 0) != keeper)
    homes, cluster.shoal = [keeper, coordinator(cluster, group, 0)], new
    for broker in homes if FAULT else (1, 2, 3):
        cluster.stop(broker), cluster.start(broker)
        assert cluster.healthy()
    assert until(60, lambda: [coordinator(cluster, "biller", 1), coordinator(cluster, group, 0)] == homes)
    biller = Java(cluster, "biller")
    biller.do("init", "begin", "send t first", f"offset {group} t 1", "commit", "begin", "send t second")
    threading.Thread(target=cluster.pause, args=(keeper, 1500)).start()
    time.sleep(0.05)
    for number in range(2, 22):
        began = time.monotonic()
        biller.do(f"offset {group} t {number}", "commit", "begin", "send t next")
        if (took := time.monotonic() - began) > 10:
            return f"after a stall of 1.5 s a transaction stands for {took:.0f} s"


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
    biller = subprocess.Popen(["node", "-e", script, servers(cluster), group], env=environment, text=True, **pipes)
    assert biller.stdout.readline() == "ready\n"
    FAULT and lose_next(cluster, keeper, TXN_OFFSET_COMMIT)
    print(file=biller.stdin, flush=True)
    assert biller.stdout.readline() == "aborted\n"
    time.sleep(1), cluster.mend()
    assert biller.stdout.readline() == "committed\n"
    assert until(10, lambda: stable_offset(keeper, group, "south") == [7])
    (offset,) = until(10, lambda: stable_offset(keeper, group, "north"))
    return offset != 1 and f"the group is at offset {offset}, which only an aborted transaction has sent"
