"""A plain commit of offsets beside a transaction."""

import threading
import time

from confluent_kafka import Consumer, Producer, TopicPartition
from support.rig import FAULT, case, host


class Worker:
    """Stock librdkafka: the only member of its group, and its transactional producer."""

    def __init__(self, cluster):
        cluster.grow(3), cluster.create("in"), cluster.create("out")
        common = {"bootstrap.servers": ",".join(f"{host(broker)}:9092" for broker in (1, 2, 3)), "log_level": 0}
        self.consumer = Consumer(common | {"group.id": "g", "enable.auto.commit": False})
        self.consumer.subscribe(["in"])
        while not self.consumer.assignment():
            self.consumer.poll(0.2)
        self.producer = Producer(common | {"transactional.id": "x"})
        self.producer.init_transactions(30)
        self.offset = 0

    def step(self):
        self.offset += 1
        return [TopicPartition("in", 0, self.offset)]

    def transact(self, work_s=0.0):
        self.producer.begin_transaction(), self.producer.produce("out", b"v")
        self.producer.send_offsets_to_transaction(self.step(), self.consumer.consumer_group_metadata(), 30)
        work_s and time.sleep(work_s)
        self.producer.commit_transaction(30)

    def mismatch(self):
        """The last confirmed offset and the group's stable one, if they still differ after a second."""
        for wait in (0.02, 1):
            time.sleep(wait)
            if (told := self.consumer.committed([TopicPartition("in", 0)], 30)[0].offset) == self.offset:
                return []
        return [(self.offset, told)]


@case
def commit_after_a_transaction_is_confirmed_and_dropped(cluster):
    """P55. One thread commits two transactions with offsets, and then the next offset by a plain, synchronous commit, as for an
    input without output. The group must have that offset. The control waits 0.2 s before the plain commit."""
    worker, wrong, rounds, end = Worker(cluster), [], 0, time.monotonic() + (90 if FAULT else 40)
    while time.monotonic() < end and len(wrong) < 3:
        worker.transact(), worker.transact()
        FAULT or time.sleep(0.2)
        assert not worker.consumer.commit(offsets=worker.step(), asynchronous=False)[0].error
        wrong, rounds = wrong + worker.mismatch(), rounds + 1
    return wrong and f"{len(wrong)} of {rounds} confirmed commits were dropped; (confirmed, told): {wrong}"


@case
def held_commit_drops_a_later_transactions_offsets(cluster):
    """X3. A member commits offset n asynchronously. 15 ms later, long after that has reached the broker, it commits n + 1 in a
    transaction that lasts 0.1 s. The group must have n + 1. The control waits 0.7 s in place of 15 ms."""
    worker, wrong, rounds, end = Worker(cluster), [], 0, time.monotonic() + 30
    while time.monotonic() < end and len(wrong) < 3:
        worker.transact(), time.sleep(0.02)
        worker.consumer.commit(offsets=worker.step(), asynchronous=True)
        time.sleep(0.015 if FAULT else 0.7)
        worker.transact(0.1)
        wrong, rounds = wrong + worker.mismatch(), rounds + 1
    return wrong and f"{len(wrong)} of {rounds} committed transactions lost their offsets; (committed, told): {wrong}"


@case
def commit_beside_pending_offsets_is_confirmed_and_dropped(cluster):
    """P55. No fault. A transaction holds offset n. The member then commits n + 1 plainly, and 0.1 s later the transaction commits.
    Both are confirmed. The group must have n + 1, as in Kafka and in 0.3.0. The control waits 0.8 s in place of 0.1 s."""
    worker, wrong = Worker(cluster), []
    for _ in range(10):
        worker.producer.begin_transaction(), worker.producer.produce("out", b"v")
        worker.producer.send_offsets_to_transaction(worker.step(), worker.consumer.consumer_group_metadata(), 30)
        (end := threading.Timer(0.1 if FAULT else 0.8, worker.producer.commit_transaction, [30])).start()
        assert not worker.consumer.commit(offsets=worker.step(), asynchronous=False)[0].error
        end.join()
        wrong += worker.mismatch()
    return wrong and f"{len(wrong)} of 10 confirmed commits were dropped; (confirmed, told): {wrong[:3]}"


@case
def commit_after_one_transaction_is_dropped(cluster):
    """P55. No fault, one thread: a transaction with offset n is confirmed, and then a plain commit of n + 1."""
    worker, wrong, rounds, end = Worker(cluster), [], 0, time.monotonic() + 40
    while time.monotonic() < end:
        worker.transact()
        FAULT or time.sleep(0.2)
        assert not worker.consumer.commit(offsets=worker.step(), asynchronous=False)[0].error
        wrong, rounds = wrong + worker.mismatch(), rounds + 1
    return wrong and f"{len(wrong)} of {rounds} confirmed commits were dropped"


@case
def queued_commit_undoes_a_later_transaction(cluster):
    """X3. No fault, one thread. After a transaction, a member commits n and n + 1 asynchronously, as for inputs without output.
    0.1 s later it commits n + 2 in a transaction. The group must end at n + 2. The control waits 1.2 s in place of 0.1 s."""
    worker, wrong, rounds, end = Worker(cluster), [], 0, time.monotonic() + 100
    while time.monotonic() < end and len(wrong) < 3:
        worker.transact()
        for _ in range(2):
            worker.consumer.commit(offsets=worker.step(), asynchronous=True)
        time.sleep(0.1 if FAULT else 1.2)
        worker.transact()
        wrong, rounds = wrong + worker.mismatch(), rounds + 1
    return wrong and f"{len(wrong)} of {rounds} committed transactions lost their offsets; (committed, told): {wrong}"


@case
def queued_commit_undoes_later_offsets_of_an_open_transaction(cluster):
    """X3. The same without a race: the two plain commits are sent while the transaction holds an earlier offset."""
    worker, wrong = Worker(cluster), []
    producer, consumer = worker.producer, worker.consumer
    for _ in range(5):
        producer.begin_transaction(), producer.produce("out", b"v")
        producer.send_offsets_to_transaction(worker.step(), consumer.consumer_group_metadata(), 30)
        for _ in range(2):
            consumer.commit(offsets=worker.step(), asynchronous=True)
        time.sleep(0.2 if FAULT else 1.2), producer.produce("out", b"v")
        producer.send_offsets_to_transaction(worker.step(), consumer.consumer_group_metadata(), 30)
        producer.commit_transaction(30)
        wrong += worker.mismatch()
    return wrong and f"{len(wrong)} of 5 committed transactions lost their offsets; (committed, told): {wrong}"
