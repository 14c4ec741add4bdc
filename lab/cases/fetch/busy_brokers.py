"""Consumers of a broker that has I/O threads, which then answer their fetches."""

import itertools
import signal
import threading
import time

from confluent_kafka import Consumer, Producer, TopicPartition
from shoal_rig.shell import until
from support.rig import case, connect, frame, host

PARTITIONS, CROWD, API_VERSIONS = 6, 600, 18


def keep_crowded(cluster, broker, over):
    """A broker that has stood still finds all these requests at once, and employs an I/O thread for a moment."""
    crowd = [connect(broker) for _ in range(CROWD)]
    while not over.wait(0.05):
        cluster.running[broker].send_signal(signal.SIGSTOP)
        for it in crowd:
            it.sendall(frame(API_VERSIONS, 0, b""))
        cluster.running[broker].send_signal(signal.SIGCONT)
        for it in crowd:
            it.recv(1 << 16)


@case(ci=True)
def io_threads_serve_each_record_once(cluster):
    """Librdkafka reads at leaders and at a follower, while I/O threads come and go and another broker is killed."""
    cluster.grow(3)
    cluster.create("t", f"--partitions {PARTITIONS}")
    servers = {"bootstrap.servers": ",".join(map(host, (1, 2, 3))), "reconnect.backoff.max.ms": 500, "log_level": 0}
    written, read = [], {"": [], "r1": []}
    has_written, over = threading.Event(), threading.Event()

    def write():
        producer = Producer({**servers, "enable.idempotence": True})
        for number in itertools.takewhile(lambda _: not has_written.wait(0.003), itertools.count()):
            note = lambda error, it: written.append(error or (it.partition(), it.offset(), it.value()))  # noqa: E731
            producer.produce("t", b"%d" % number, partition=number % PARTITIONS, on_delivery=note)
            producer.poll(0)
        producer.flush(60)

    def consume(rack):
        consumer = Consumer({**servers, "client.rack": rack, "group.id": "g", "enable.auto.commit": False})
        consumer.assign([TopicPartition("t", partition, 0) for partition in range(PARTITIONS)])
        while not over.is_set():
            read[rack] += [
                (it.partition(), it.offset(), it.value()) for it in consumer.consume(500, 0.1) if not it.error()
            ]

    def await_io_threads():
        answered = lambda: cluster.metrics(1)["io_thread_fetches_total"]  # noqa: E731
        before = answered()
        assert until(60, lambda: answered() > before + 200), "no I/O thread answers the consumers"

    writer = threading.Thread(target=write)
    others = [threading.Thread(target=consume, args=[rack]) for rack in read]
    others.append(threading.Thread(target=keep_crowded, args=[cluster, 1, over]))
    try:
        for thread in writer, *others:
            thread.start()
        await_io_threads()
        cluster.end(2)
        time.sleep(2)
        await_io_threads()
        has_written.set()
        writer.join()
        until(30, lambda: all(len(records) >= len(written) for records in read.values()))
    finally:
        has_written.set(), over.set()
        for thread in others:
            thread.join()
    for rack, records in read.items():
        if sorted(records, key=lambda it: it[0]) != sorted(written):
            return f"a consumer in the rack {rack!r} has read {len(records)} records, which are not the {len(written)} written"
