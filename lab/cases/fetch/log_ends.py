"""Consumers at the end of a log, and leaders that may be out of date."""

import signal
import struct
import subprocess
import sys
import threading
import time
from contextlib import suppress

from confluent_kafka import Consumer, TopicPartition
from shoal_rig import codec
from shoal_rig.client import call
from shoal_rig.codec import NO_ANSWER, Reply, about, batch, listing, pack
from shoal_rig.shell import until
from support.network import cut_leader_off
from support.placement import made_anew, place, place_partitions, three_on_a_segment
from support.requests import fetching, once, put
from support.rig import FAULT, ask, case, connect, frame
from support.stock_clients import WAIT, java_at_the_end, server_list, start_client


@case(ci=True)
def stale_leader_resets_consumer(cluster):
    """A topic is created anew while its old leader's metadata is a second late. A consumer of the new topic asks that broker."""
    controller, stale, third = three_on_a_segment(cluster)
    place_partitions(cluster, "t", [stale, controller, third])
    assert cluster.write("t", batch(b"k", b"old", 10))
    made_anew(cluster, controller, stale, third)

    def latest():
        return ask(stale, 2, 1, struct.pack(">i", -1) + about("t", struct.pack(">q", -1))).partition("hqq")

    def fetch():
        return ask(stale, 1, 4, struct.pack(">iiiib", -1, 500, 1, 1000, 0) + about("t", struct.pack(">qi", 50, 1000)))

    (error, _, end), refusal = once(latest) or (-1, -1, -1), once(lambda: Reply(fetch().data[4:]).partition("h"))
    wrong = [f"it gives {end} as the latest offset, after 100 acknowledged records"] * (error == 0 and end < 100)
    return ", and ".join(wrong + ["a fetch at 50 gets OFFSET_OUT_OF_RANGE"] * (refusal == 1))


def unless_read(cluster, said, who):
    assert put(cluster, "t", batch(b"k", b"last")), "the partition takes no writes"
    return not until(WAIT, lambda: "last" in said()) and f"{who} did not get an acknowledged record within {WAIT} s"


@case
def deposed_leader_keeps_a_session_at_its_old_end(cluster):
    """Brokers 1 and 4 of five lose the others. Java's consumer, with no rack, waits at the end of 1's log.
    It must get what the new leader acknowledges. In the control, 1 is cut off alone."""
    cluster.segment(5), cluster.grow(5), place(cluster, "t", [1, 2, 3]), place(cluster, "other", [1, 4, 5])
    said = java_at_the_end(cluster, "read")
    time.sleep(8), cut_leader_off(cluster, [1, 4] if FAULT else [1])
    verdict = unless_read(cluster, said, "Java's consumer")
    return verdict and f"{verdict}, and says {said()[-1]}"


@case(ci=True)
def deposed_leader_answers_a_session_with_no_news(cluster):
    """The same on the wire. An incremental fetch that leaves a partition out says that its end has not moved."""
    cluster.segment(5), cluster.grow(5), place(cluster, "t", [1, 2, 3]), place(cluster, "other", [1, 4, 5])
    assert put(cluster, "t", batch(b"k", b"first"))
    time.sleep(3)
    link, session, epoch = connect(1), 0, 0

    def fetch():
        nonlocal session, epoch
        wanted = pack("i", 0) if epoch else about("t", pack("qqi", 1, -1, 1 << 20))
        reply = call(link, frame(1, 7, pack("iiiibii", -1, 500, 1, 1 << 20, 0, session, epoch) + wanted + pack("i", 0)))
        (error, session, topics), epoch = reply.take("4xhii"), epoch + 1
        return error or topics

    assert fetch() and not fetch()
    cut_leader_off(cluster, [1, 4] if FAULT else [1])
    assert put(cluster, "t", batch(b"k", b"last", 10))
    return (
        not until(30, fetch)
        and f"{epoch - 2} fetches in 30 s were told no error and no change, ten acknowledged records before the end"
    )


READER = """
const { Kafka } = require('kafkajs'), [brokers, topics, rackId] = process.argv.slice(1)
const consumer = new Kafka({ brokers: brokers.split(','), logLevel: 0 }).consumer({ groupId: 'kafkajs', rackId })
consumer.on(consumer.events.GROUP_JOIN, () => console.log('joined'))
consumer.connect().then(() => consumer.subscribe({ topics: topics.split(','), fromBeginning: true }))
  .then(() => consumer.run({ eachMessage: async it => console.log(`${it.message.value}`) }))
"""


def kafkajs(cluster, topics, rack):
    assert put(cluster, "t", batch(b"k", b"first"))
    return start_client(cluster, "node", "-e", READER, server_list(cluster), topics, rack)


@case
def idle_partition_behind_a_cut_link_fails_every_fetch(cluster):
    """The link between the two copies of an idle topic is cut. Both reach the controller.
    A KafkaJS consumer of that topic and of a well one must go on calmly. The control has no cut."""
    cluster.segment(3), cluster.grow(3)
    one, other = [broker for broker in (1, 2, 3) if broker != cluster.controller()]
    (
        place(cluster, "t", [one, cluster.controller()]),
        place(cluster, "t2", [other, cluster.controller()]),
        place(cluster, "idle", [one, other]),
    )
    assert put(cluster, "idle", batch(b"k", b"v"))
    said, waits = kafkajs(cluster, "t,t2,idle", ""), []
    if FAULT:
        cluster.cut([one], [other])
    end = time.monotonic() + WAIT
    while (began := time.monotonic()) < end:
        assert put(cluster, ("t", "t2")[len(waits) % 2], batch(b"k", (value := f"n{len(waits)}").encode()))
        until(30, lambda: value in said()), waits.append(time.monotonic() - began), time.sleep(0.2)
    joins = said().count("joined")
    return (
        joins > 10 or max(waits) > 10
    ) and f"KafkaJS joined its group {joins} times, and a record of a well topic waited {max(waits):.0f} s"


@case
def idle_consumers_wake_each_other(cluster):
    """300 consumers without sessions wait at the end of the same 100 partitions of a broker, 500 ms at a time, as librdkafka's do.
    Nobody writes. That must not take the whole data thread. The control has 25."""
    cluster.grow(3), cluster.create("t", "--partitions 300")
    mine = [
        key
        for key, it in codec.view(ask(1, *codec.METADATA).data).partitions.items()
        if it.leader == 1 and key[0] == "t"
    ]
    request = frame(1, 4, pack("iiiib", -1, 500, 1, 1 << 20, 0) + listing(mine, lambda _: pack("qi", 0, 1 << 20)))

    def idle():
        link = connect(1, timeout=60)
        try:
            while call(link, request):
                pass
        except NO_ANSWER:
            pass

    for _ in range(300 if FAULT else 25):
        threading.Thread(target=idle, daemon=True).start(), time.sleep(0.0213)

    def ticks():
        return sum(map(int, open(f"/proc/{cluster.running[1].pid}/stat").read().split()[13:15]))

    before, _ = ticks(), time.sleep(10)
    return (share := (ticks() - before) // 10) > 50 and f"idle consumers take {share}% of a core"


WRITER = """
import sys, time, confluent_kafka
p = confluent_kafka.Producer({"bootstrap.servers": sys.argv[1], "linger.ms": 0})
while True: p.produce("busy", b"v" * 100), p.poll(0), time.sleep(0.001)"""


def time_to_end(cluster, far_ms):
    cluster.wire(5, lambda a, b: far_ms if (a > 3) != (b > 3) else 1), cluster.grow(5)
    place(cluster, "busy", [4, 5]), place(cluster, "quiet", [4, 1, 2]), put(cluster, "quiet", batch(b"k", b"v"))
    FAULT and subprocess.Popen([sys.executable, "-c", WRITER, server_list(cluster)])
    time.sleep(3)
    waits = []
    for _ in range(5):
        reader = Consumer(
            {
                "bootstrap.servers": server_list(cluster),
                "group.id": "g",
                "enable.partition.eof": True,
                "enable.auto.commit": False,
            }
        )
        reader.assign([TopicPartition("busy", 0, 0), TopicPartition("quiet", 0, 0)])
        began = time.monotonic()
        while time.monotonic() < began + 20 and not (
            (it := reader.poll(0.1)) is not None and it.error() and it.topic() == "quiet"
        ):
            pass
        waits.append(round(time.monotonic() - began, 1)), reader.close()
    return max(waits) > 5 and f"the end of the quiet partition was told after {waits} s (20 is never)"


@case
def busy_partition_hides_a_quiet_ones_end(cluster):
    """P59. No fault. A leader has a busy partition, whose follower is near, and a quiet one, whose followers are 30 ms away.
    librdkafka reads both, and must be told the quiet one's end. In the control nobody writes."""
    return time_to_end(cluster, 30)


@case
def lease_uses_up_the_wait_for_the_disk(cluster):
    """Both followers stall for 1.8 s, while a fetch that may wait 500 ms, as stock clients' do, asks for records that have left memory."""
    cluster.grow(3), cluster.create("t")
    assert all(cluster.write("t", batch(b"k", b"v" * 10_000, 10)) for _ in range(200))
    time.sleep(20)
    leader, replicas = cluster.layout("t")
    for follower in set(replicas) - {leader}:
        threading.Thread(target=cluster.pause, args=[follower, 1800 if FAULT else 500]).start()
    time.sleep(0.05)
    asked, reply = (
        time.monotonic(),
        ask(leader, 1, 4, struct.pack(">iiiib", -1, 500, 1, 1 << 20, 0) + about("t", struct.pack(">qi", 0, 1 << 20))),
    )
    waited, _, (error, end, _, _, size) = time.monotonic() - asked, reply.take("i"), reply.partition("hqqii")
    time.sleep(1)
    return (
        not error
        and size <= 0
        and f"after {waited:.1f} s a fetch of offset 0 gave no error and no record, though the log ends at {end}"
    )


@case(ci=True)
def deposed_leader_tells_an_old_end(cluster):
    """A leader is paused behind a cut, and its successor acknowledges ten records. A reader then fetches at the old end."""
    cluster.segment(3), cluster.grow(3), place(cluster, "t", [1, 2, 3])
    assert put(cluster, "t", batch(b"k", b"v", 100))
    with connect(1) as link:
        call(link, fetching(100))
        if FAULT:
            cluster.running[1].send_signal(signal.SIGSTOP), cluster.cut([1])
            assert until(20, lambda: cluster.leader("t") in (2, 3))
        assert put(cluster, "t", batch(b"k", b"later", 10))
        cluster.running[1].send_signal(signal.SIGCONT)
        with suppress(*NO_ANSWER):
            reply = call(link, fetching(100))
            error, end = reply.take("i") or reply.partition("hq")
            return (
                not error
                and 0 <= end < 110
                and f"110 records are acknowledged, and the partition is said to end at {end}"
            )
