"""A consumer group that checks itself, with a thread for each member. See faults/rig/members.rs.

It keeps as many members as a file says, and ends when that says 0. A failed check ends it with status 1.
It steers clear of two races in librdkafka, which journal/bugs/librdkafka-rereads.md tells of.
"""

import os
import sys
import threading
import time
import traceback
from collections import defaultdict
from pathlib import Path

from confluent_kafka import Consumer, KafkaError, KafkaException, TopicPartition

bootstrap, topic, group, protocol, count_path = sys.argv[1:]

# By partition: the offset after the furthest record that any member has read, and the highest acknowledged commit.
furthest, committed = defaultdict(int), defaultdict(int)
lock = threading.Lock()


class Member(threading.Thread):
    def __init__(self):
        super().__init__()
        self.leaving = False
        # By partition that it owns: the lowest offset that it may begin at, and then the offset that is due.
        self.floor, self.due = {}, {}
        # The last record that it took, and by partition one that it took just as a rebalance began.
        self.last, self.may_repeat = {}, {}
        self.start()

    def run(self):
        settings = {"bootstrap.servers": bootstrap, "group.id": group, "group.protocol": protocol}
        consumer = Consumer(settings | {"auto.offset.reset": "error", "enable.auto.commit": False})
        consumer.subscribe([topic], on_assign=self.gain, on_revoke=self.lose, on_lost=self.lose)
        while not self.leaving:
            # One record at a time, so that no rebalance falls between reading a record and checking it.
            until = time.monotonic() + 0.1
            while time.monotonic() < until:
                if (record := consumer.poll(0.05)) is None:
                    continue
                if error := record.error():
                    assert error.code() != KafkaError._AUTO_OFFSET_RESET, f"{self.name} has lost its place: {error}"
                else:
                    self.check(record.partition(), record.offset())
            self.commit(consumer)
        consumer.close()

    def gain(self, _, partitions):
        print(self.name, "gains", [it.partition for it in partitions], flush=True)
        self.may_repeat |= self.last
        with lock:
            self.floor |= {it.partition: committed[it.partition] for it in partitions}

    def lose(self, _, partitions):
        self.may_repeat |= self.last
        for it in partitions:
            self.last.pop(it.partition, None)
            self.may_repeat.pop(it.partition, None)
            self.floor.pop(it.partition, None)
            self.due.pop(it.partition, None)

    def check(self, partition, offset):
        self.last = {partition: offset}
        if self.may_repeat.pop(partition, None) == offset:
            return print(self.name, "is given offset", offset, "of partition", partition, "again by its client", flush=True)
        with lock:
            where = f"{self.name} read offset {offset} of partition {partition}"
            assert offset >= self.floor[partition], f"{where}, though {self.floor[partition]} was committed"
            assert offset <= furthest[partition], f"{where}, though nobody had read {furthest[partition]}"
            assert offset == self.due.get(partition, offset), f"{where}, though {self.due[partition]} was due"
            self.due[partition] = offset + 1
            furthest[partition] = max(furthest[partition], offset + 1)

    def commit(self, consumer):
        offsets = [TopicPartition(topic, partition, offset) for partition, offset in self.due.items()]
        if not offsets:
            return
        try:
            # It asks first, since a new commit would hide the loss of an old one.
            with lock:
                known = committed.copy()
            for it in consumer.committed(offsets, timeout=1):
                is_kept = it.error or it.offset >= known[it.partition]
                assert is_kept, f"partition {it.partition} is back at {it.offset} from {known[it.partition]}"
            answers = consumer.commit(offsets=offsets, asynchronous=False)
        except KafkaException as error:
            return print(self.name, "cannot commit:", error, flush=True)
        with lock:
            for it in answers:
                if not it.error:
                    committed[it.partition] = max(committed[it.partition], it.offset)


def commit_the_start():
    """So that no member ever asks for the earliest offset, and any loss of its place is an error."""
    outsider = Consumer({"bootstrap.servers": bootstrap, "group.id": group})
    while True:
        try:
            partitions = outsider.list_topics(topic, timeout=5).topics[topic].partitions
            offsets = [TopicPartition(topic, partition, 0) for partition in partitions]
            if offsets and not any(it.error for it in outsider.commit(offsets=offsets, asynchronous=False)):
                return outsider.close()
        except KafkaException as error:
            print("the start cannot be committed:", error, flush=True)
        time.sleep(0.1)


def fail(failure):
    traceback.print_exception(failure.exc_value)
    sys.stderr.flush()
    os._exit(1)


def wanted():
    """None while the file is missing or being written."""
    try:
        return int(Path(count_path).read_text())
    except (FileNotFoundError, ValueError):
        return None


threading.excepthook = fail
commit_the_start()
members = []
while (count := wanted()) != 0:
    if count is not None and len(members) < count:
        members.append(Member())
    elif count is not None and len(members) > count:
        # The oldest leaves, since in the classic protocol it is likely to be the leader.
        members.pop(0).leaving = True
    time.sleep(0.01)
for member in members:
    member.leaving = True
