"""A plain commit of offsets that waits for the broker's own probe, beside a transaction. No fault, and no request is late."""

import time

from confluent_kafka import Consumer, Producer, TopicPartition
from rig import FAULT, case, host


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
