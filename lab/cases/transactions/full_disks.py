"""Transactions that are open while the disks fill."""

import os
import time

from confluent_kafka import KafkaException
from shoal_rig.codec import batch
from shoal_rig.shell import until
from support.commands import do
from support.disks import small_disks
from support.rig import FAULT, case
from support.stock_clients import everything, servers
from support.transactions import begin, producer


@case
def full_disks_tear_a_confirmed_commit(cluster):
    """The disks fill behind an open transaction. Retention is shortened, as the runbook says, and put back. The control does not fill."""
    small_disks(cluster, 3, 150), cluster.grow(3), cluster.create("u")
    cluster.create("t", "--partitions 1 --set segment.bytes=10000000")
    begin(writer := producer(cluster, "a", **{"transaction.timeout.ms": 250_000}), "debit", "t")
    filler, failures = batch(b"k", os.urandom(500_000)), 0
    for _ in range(400 if FAULT else 60):
        if (failures := failures + (not cluster.write("t", filler))) > 5:
            break
    assert (failures > 5) == FAULT, "the disks are not full"
    time.sleep(5), do(cluster, "topic set t retention.ms=1000"), time.sleep(15)
    assert until(90, lambda: time.sleep(1) or cluster.write("t", batch(b"k", b"v"))), "no write is taken"
    do(cluster, "topic set t retention.ms=7d"), time.sleep(2)
    try:
        writer.produce("u", "credit", partition=0), writer.commit_transaction(30)
        outcome, whole = "committed", ["debit", "credit"]
    except KafkaException as error:
        assert FAULT and error.args[0].name() == "_FENCED", f"the commit fails with {error}"
        outcome, whole = "refused", []
    time.sleep(2)
    got = [
        it[2].decode() for topic in "tu" for it in everything(servers(cluster), topic).values() if len(it[2]) in (5, 6)
    ]
    return got != whole and f"debit and credit were {outcome} together, and a reader gets {got}"
