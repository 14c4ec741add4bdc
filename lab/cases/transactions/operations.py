"""Transactions that are open while an operator works."""

import time

from confluent_kafka import Producer
from shoal_rig.codec import about, batch_of, blob, pack, string
from shoal_rig.shell import until
from support.commands import do
from support.placement import move, place
from support.requests import INVALID_REQUEST, INVALID_TRANSACTION_TIMEOUT, in_bulk
from support.rig import FAULT, case, frame
from support.stock_clients import servers
from support.transactions import ByHand, begin, committed_values, producer, unless_read


@case(ci=True)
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


@case(ci=True)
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
