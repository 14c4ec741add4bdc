"""Producers whose leader moves."""

import threading
import time

from confluent_kafka import KafkaException, Producer
from shoal_rig.shell import until
from support.commands import addresses, do
from support.groups import coordinator
from support.placement import hand_over, lead, place
from support.rig import FAULT, ask, case
from support.stock_clients import server_list
from support.transactions import commits


@case
def returning_leader_hangs_up_for_ever(cluster):
    """P23. Amid a transaction of librdkafka, the leadership moves away and back. No other client connects to the leader.
    In the control one does, once."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    name = next(name for name in map("b{}".format, range(99)) if coordinator(cluster, name, 1) != 1)
    biller = Producer({"bootstrap.servers": server_list(cluster), "transactional.id": name, "log_level": 0})
    (
        biller.init_transactions(20),
        biller.begin_transaction(),
        biller.produce("t", "first"),
        biller.commit_transaction(20),
    )
    biller.begin_transaction(), biller.produce("t", "second")
    assert biller.flush(20) == 0
    FAULT or ask(1, 18, 0, b"")
    hand_over(cluster, 3, [2, 1, 3]), hand_over(cluster, 3, [1, 2, 3]), time.sleep(1)
    biller.produce("t", "third")
    if biller.flush(40):
        return "the producer cannot write for 40 s in a healthy cluster"
    assert commits(biller) and until(10, lambda: cluster.read("t") == ["first", "second", "third"])


@case
def dismissed_producer_never_hears_of_the_new_leader(cluster):
    """librdkafka writes to two topics with acks=0, at 1.3 times its quota. One topic's leader moves. The control has no quota."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), place(cluster, "stays", [1, 2, 3])
    FAULT and do(cluster, "quota set --for-client z --produce 100KB")
    producer = Producer({"bootstrap.servers": addresses(cluster), "acks": 0, "client.id": "z", "log_level": 0})
    (move := threading.Timer(3, lead, (cluster, [2, 1, 3]))).start()
    began, moved, late = time.monotonic(), None, 0
    for n in range(25 * 130):
        time.sleep(max(0, began + n / 130 - time.monotonic()))
        moved = moved or not move.is_alive() and time.monotonic()
        late += (is_late := bool(moved) and time.monotonic() > moved + 5)
        producer.produce("stays", bytes(1000)), producer.produce("t", b"late" if is_late else b"early")
    assert late and producer.flush(30) == 0
    time.sleep(12)
    missing = late - cluster.read("t").count("late")
    return missing > 0 and f"{missing} of {late} records that were sent over 5 s after the move are not stored"


@case(ci=True)
def returning_leader_refuses_every_batch(cluster):
    """P23, P59. No fault. Between transactions of librdkafka, a leader is moved away and later back. The transaction in between has
    three batches, and commits. The next must commit too. In the control it has one batch."""
    cluster.sync_ms = dict.fromkeys((1, 2, 3), 10)
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    biller = Producer({"bootstrap.servers": server_list(cluster), "transactional.id": "biller", "log_level": 0})
    biller.init_transactions(30)

    def transact(*values):
        biller.begin_transaction()
        for value in values:
            biller.produce("t", value)
        biller.commit_transaction(90)

    transact("first"), hand_over(cluster, 3, [2, 1, 3]), time.sleep(1)
    transact(*[bytes(600_000)] * (3 if FAULT else 1))
    hand_over(cluster, 3, [1, 2, 3]), time.sleep(1)
    began = time.monotonic()
    try:
        transact("last")
    except KafkaException as error:
        return (
            f"in a healthy cluster one write waits {time.monotonic() - began:.0f} s, and the commit fails with {error}"
        )
    return (took := time.monotonic() - began) > 15 and f"in a healthy cluster one write waits {took:.0f} s"
