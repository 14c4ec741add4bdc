"""Writes around an abort."""

import os
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from confluent_kafka import KafkaException, Producer
from shoal_rig.codec import pack, string
from shoal_rig.shell import sh, until
from support.groups import coordinator, coordinator_by
from support.network import deliver_late, lose_next
from support.placement import SEEDS, lead_from, place
from support.requests import PRODUCE
from support.rig import FAULT, case, frame, host
from support.stock_clients import java_steps, node, server_list
from support.transactions import ByHand, commits, unless_read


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
    }  # see docs/guides/clients.md
    biller = Producer({"bootstrap.servers": server_list(cluster), "transactional.id": "biller", **quick})
    (
        biller.init_transactions(20),
        biller.begin_transaction(),
        biller.produce("t", "first"),
        biller.commit_transaction(20),
    )
    return biller, replicas[0]


@case
def redone_write_lets_an_aborted_one_in(cluster):
    """X2. Two writes of librdkafka are held up in the network, so it aborts. It redoes the first alone. Both old ones arrive
    before its new connection does. In the control they arrive after it."""
    biller, leader = librdkafka_apart_from_its_leader(cluster)

    def is_under_way():
        return subprocess.check_output(f"ss -Htn state fin-wait-1 dst {host(leader)}:9092", shell=True, text=True)

    cluster.drop(leader, "tcp dport 9092")
    biller.begin_transaction(), biller.produce("t", "invoice"), time.sleep(0.3), biller.produce("t", "aborted")
    assert biller.flush(2)
    biller.abort_transaction(20)
    assert (closed := is_under_way()), "the client has closed no connection"
    port = closed.split()[2].split(":")[1]
    biller.begin_transaction(), biller.produce("t", "invoice"), time.sleep(0.5)
    only = f"flush chain ip cases in; add rule ip cases in tcp dport 9092 tcp sport {'!=' * FAULT} {port} drop"
    subprocess.check_call(f"{cluster.inside(leader)} nft '{only}'", shell=True)
    assert until(30, lambda: not is_under_way()) if FAULT else biller.flush(20) == 0
    cluster.mend()
    assert until(30, lambda: not is_under_way())
    if not commits(biller):
        (
            biller.abort_transaction(20),
            biller.begin_transaction(),
            biller.produce("t", "invoice"),
            biller.commit_transaction(20),
        )
    assert until(10, lambda: "invoice" in cluster.read("t"))
    return cluster.read("t") != ["first", "invoice"] and f"a committed reader gets {cluster.read('t')}"


def abort_after_a_lost_request(cluster, biller):
    """The coordinator dies before it has read a transaction's first request. Gives the error of the abort, if any."""
    broker = coordinator(cluster, "biller", 1)
    FAULT and cluster.running[broker].send_signal(signal.SIGSTOP)
    biller.begin_transaction(), biller.produce("t", b"aborted"), biller.flush(0.3)
    with ThreadPoolExecutor() as pool:
        abort = pool.submit(biller.abort_transaction, 30)
        FAULT and (time.sleep(0.2), cluster.end(broker))
        return abort.exception()


@case(ci=True)
def abort_after_a_lost_request_ends_librdkafka(cluster):
    """X1. The producer's last transaction was aborted. It aborts the lost one, and does the work again."""
    biller, _ = librdkafka_apart_from_its_leader(cluster)
    biller.begin_transaction(), biller.produce("t", b"aborted"), biller.flush(20), biller.abort_transaction(20)
    if error := abort_after_a_lost_request(cluster, biller):
        return f"the abort fails with {error}"
    biller.begin_transaction(), biller.produce("t", b"redone"), biller.commit_transaction(30)
    return not until(10, lambda: cluster.read("t")[1:] == ["redone"]) and f"the topic reads {cluster.read('t')}"


@case(ci=True)
def abort_after_a_commit_ends_librdkafka(cluster):
    """A limit: the same, but its last transaction was committed. The abort is refused, and a new producer does the work again."""
    biller, _ = librdkafka_apart_from_its_leader(cluster)
    error = abort_after_a_lost_request(cluster, biller)
    if (error and error.args[0].name()) != ("INVALID_TXN_STATE" if FAULT else None):
        return f"the abort ends with {error}"
    biller = Producer({"bootstrap.servers": server_list(cluster), "transactional.id": "biller", "log_level": 0})
    (
        biller.init_transactions(60),
        biller.begin_transaction(),
        biller.produce("t", "redone"),
        biller.commit_transaction(30),
    )
    return not until(10, lambda: cluster.read("t")[1:] == ["redone"]) and f"the topic reads {cluster.read('t')}"


def reset_and_commit(cluster, step):
    leader = host(cluster.leader("t"))
    chain = "add table ip t; add chain ip t in { type filter hook input priority 0; }"
    sh(f"nft '{chain}; add rule ip t in ip saddr {leader} tcp sport 9092 drop'")
    for _ in range(2):
        assert not step("send")
        time.sleep(0.15)
    sh(f"ss -K dst {leader} dport = 9092 && nft flush ruleset")
    began, error = time.monotonic(), step("commit")
    return error and f"after {time.monotonic() - began:.0f} s the commit fails with {error}"


def reset_amid_two_writes(cluster, step):
    """After an aborted transaction, the connection is reset while two batches of the next await their answers.

    The control commits the first transaction, and keeps the reset."""
    for deed in ("begin", "send", "flush", "abort" if FAULT else "commit", "begin", "send", "flush"):
        assert not (error := step(deed)), error
    return reset_and_commit(cluster, step)


@case(ci=True)
def retry_after_an_earlier_abort_is_refused(cluster):
    """With librdkafka."""
    cluster.grow(3)
    cluster.create("t")
    producer = Producer({"bootstrap.servers": SEEDS, "transactional.id": "x", "log_level": 0})
    producer.init_transactions(30)
    deeds = {
        "begin": producer.begin_transaction,
        "send": lambda: producer.produce("t", b"v"),
        "flush": producer.flush,
        "abort": producer.abort_transaction,
        "commit": producer.commit_transaction,
    }

    def step(deed):
        try:
            deeds[deed]()
        except KafkaException as error:
            return error.args[0].name()
        return None

    return reset_amid_two_writes(cluster, step)


@case(needs="JAVA_3")
def java_3s_retry_after_an_earlier_abort_is_refused(cluster):
    """The same with Java 3, whose jars and slf4j's are in the folder JAVA_3. Java 4 is not affected."""
    step = java_steps(cluster, os.environ["JAVA_3"])
    lead_from(cluster, 1)
    return reset_amid_two_writes(cluster, step)

    @case
    def java_3_retries_in_vain_after_an_earlier_abort(cluster):
        """The same where the abort came before any write to the partition. Java then stands until its time-out."""
        step = java_steps(cluster, os.environ["JAVA_3"])
        assert not step("flush")
        lead_from(cluster, coordinator_by(1) % 3 + 1)
        for deed in ("begin", "others", "flush", "send", "abort" if FAULT else "commit", "begin"):
            assert not (error := step(deed)), error
            time.sleep(0.03)
        assert not step("others") and not step("flush")
        return reset_and_commit(cluster, step)


@case(ci=True)
def work_redone_after_an_abort_is_lost(cluster):
    """X1. KafkaJS sends five invoices and a scan in a transaction. The scan is too large, so it aborts, and sends the invoices
    alone in the next transaction. That must commit, and the invoices be there once. In the control the scan is small."""
    cluster.grow(3), place(cluster, "invoices", [1, 2, 3]), place(cluster, "scans", [1, 2, 3]), time.sleep(1)
    said = node(cluster, "redo.js", 2_000_000 if FAULT else 1000).communicate(timeout=100)[0].splitlines()
    assert said, "the producer did not run"
    invoices = [f"invoice-{number}" for number in range(1, 6)]
    if said[-1] != "committed" or not until(10, lambda: cluster.read("invoices") == invoices):
        return f"the producer says {said}, but a committed reader gets {len(cluster.read('invoices'))} of 5 invoices"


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


@case(ci=True)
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
    usual = {"bootstrap.servers": server_list(cluster), "transactional.id": "biller", "log_level": 0}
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
def abort_of_librdkafka_stalls_the_next_transaction(cluster):
    """P59, X7. With no fault, librdkafka aborts every other transaction a few milliseconds after its last write. No step may
    take 5 s. In the control it flushes first."""
    cluster.grow(3), cluster.create("t", "--partitions 30")
    biller = Producer(
        {
            "bootstrap.servers": server_list(cluster),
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


@case(fails="transactions that follow an abort fail")
def transaction_after_an_abort_can_fail(cluster):
    """P59. With no fault, librdkafka aborts a few milliseconds after its last write, and then commits a transaction. In the
    control it flushes before the abort."""
    cluster.grow(3), cluster.create("t", "--partitions 30")
    settings = {"bootstrap.servers": server_list(cluster), "transactional.id": "biller", "log_level": 0}

    def write():
        biller.begin_transaction()
        [biller.produce("t", "x", partition=partition) for partition in range(30)]

    end, number, biller = time.monotonic() + 90, 0, None
    while time.monotonic() < end:
        if biller is None:
            (biller := Producer(settings | {"transaction.timeout.ms": 15000})).init_transactions(60)
        write(), time.sleep((number := number + 1) % 97 / 10000) if FAULT else biller.flush(20)
        try:
            biller.abort_transaction(100)
        except KafkaException:  # Kafka ends the producer if the abort is of nothing.
            biller = None
            continue
        try:
            write(), biller.commit_transaction(100)
        except KafkaException as error:
            return f"transactions that follow an abort fail, the first with {error.args[0].name()} after {number}"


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
    biller = Producer(
        {"bootstrap.servers": server_list(cluster), "transactional.id": "biller", "linger.ms": 2000, **quick}
    )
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
