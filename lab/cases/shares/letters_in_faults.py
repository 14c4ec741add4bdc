"""Dead letters while links are cut, leaders stall, clocks are wrong and records are deleted."""

import signal
import threading
import time

from confluent_kafka import AcknowledgeType, ShareConsumer
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource
from shoal_rig.codec import batch
from shoal_rig.shell import until
from support.commands import do
from support.placement import place
from support.requests import put
from support.rig import FAULT, case, host
from support.shares import LETTERS, TAKES_LETTERS, Workers, configure_group, order
from support.stock_clients import everything, servers


def holding(cluster, count=1):
    """A member of librdkafka, and the records that it holds."""
    member = ShareConsumer({**servers(cluster), "group.id": "g", "share.acknowledgement.mode": "explicit"})
    member.subscribe(["t"])
    records = until(40, lambda: list(member.poll(0.2)))
    assert records and len(records) == count, "the member does not get the records"
    return member, records


def reject(member, records):
    [member.acknowledge(it, AcknowledgeType.REJECT) for it in records]
    assert list(member.commit_sync().values()) == [None], "the rejection was not confirmed"


@case
def one_cut_link_stops_dead_letters(cluster):
    """The leaders of a queue and of its dead letters cannot reach each other. Both reach the four other brokers."""
    cluster.segment(6), cluster.grow(6), place(cluster, "t", [1, 2, 3]), place(cluster, "dlq", [4, 5, 6])
    do(cluster, f"topic set dlq {TAKES_LETTERS}")
    configure_group(cluster, share_partition_max_record_locks=100, **LETTERS)
    (workers := Workers(cluster)).start("librdkafka"), order(cluster, ["reject"])
    assert until(40, lambda: len(cluster.read("dlq")) == 1), "there is no first dead letter"
    FAULT and cluster.cut([1], [4])
    time.sleep(3), order(cluster, ["reject"] * 100), order(cluster, ["v"] * 100)
    if until(60, lambda: len(workers.settled()) == 201):
        return None
    letters, state = len(cluster.read("dlq")) - 1, cluster.cli("status").stdout.split(".")[0]
    assert cluster.write("dlq", batch(b"k", b"v")), "the topic for dead letters takes no writes"
    waiting = 201 - len(workers.settled())
    return f"after 60 s, {letters} of 100 letters are written and {waiting} good records wait; the status is {state}"


@case
def stalled_leader_drops_a_dead_letter(cluster):
    """A leader stalls for 1.5 s. The group is given a topic for dead letters, and after that answer a member rejects a record."""
    cluster.grow(3)
    leader, other = {1, 2, 3} - {controller := cluster.controller()}
    place(cluster, "t", [leader, controller, other]), cluster.create("dlq", f"--partitions 1 --set {TAKES_LETTERS}")
    configure_group(cluster), order(cluster, ["v"])
    member, records = holding(cluster)
    (admin := AdminClient({"bootstrap.servers": host(controller)})).list_topics(timeout=10)
    if FAULT:
        cluster.running[leader].send_signal(signal.SIGSTOP)
        threading.Timer(1.5, cluster.running[leader].send_signal, [signal.SIGCONT]).start()
    entry = ConfigEntry("errors.deadletterqueue.topic.name", "dlq", incremental_operation=AlterConfigOpType.SET)
    [
        it.result(30)
        for it in admin.incremental_alter_configs([ConfigResource("group", "g", incremental_configs=[entry])]).values()
    ]
    time.sleep(1), reject(member, records)
    if not until(20, lambda: cluster.cli("topic describe dlq").stdout.split()[-1] != "0"):
        return f"the rejection is confirmed, and has no dead letter; {cluster.cli('group describe g').stdout.splitlines()[0]}"


@case
def dead_letter_is_dated_by_one_clock(cluster):
    """The clock of a queue's leader is a year ahead. Its dead letter goes to a topic with LogAppendTime, on another leader."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), place(cluster, "dlq", [2, 3, 1])
    do(cluster, f"topic set dlq {TAKES_LETTERS} message.timestamp.type=LogAppendTime")
    configure_group(cluster, **LETTERS), order(cluster, ["v"])
    cluster.harm(1, clock_s=365 * 86400 * FAULT), time.sleep(5)
    reject(*holding(cluster))
    assert until(20, lambda: cluster.read("dlq")) and put(cluster, "dlq", batch(b"k", b"v")), "there is no dead letter"
    days = [
        round((it[0][1] / 1000 - time.time()) / 86400) for _, it in sorted(everything(servers(cluster), "dlq").items())
    ]
    return any(days) and f"the letter and the next record are dated {days} days ahead"


@case
def dead_letter_copies_a_deleted_record(cluster):
    """A member holds two records. The first is deleted, and then both are rejected. In the control it has a batch of its own."""
    cluster.grow(1), cluster.create("t"), cluster.create("dlq", f"--partitions 1 --set {TAKES_LETTERS}")
    [order(cluster, values) for values in ([["secret", "v"]] if FAULT else [["secret"], ["v"]])]
    configure_group(cluster, **LETTERS)
    member, records = holding(cluster, 2)
    cluster.delete_records("t", 1)
    assert cluster.read("t") == ["v"], "the record was not deleted"
    reject(member, records)
    assert until(20, lambda: "v" in cluster.read("dlq")), "there is no dead letter"
    return (
        "secret" in cluster.read("dlq")
        and "the value of the deleted record was written into the topic for dead letters"
    )
