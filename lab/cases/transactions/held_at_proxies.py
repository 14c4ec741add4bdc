"""Requests of the explicit flow that a proxy keeps, over an open socket, until the next transaction."""

import os
import subprocess
import time
from threading import Event

from confluent_kafka import Consumer, TopicPartition
from shoal_rig.client import call
from shoal_rig.codec import TRANSACTIONAL, about, batch_of, blob, compact_string, pack, string
from shoal_rig.shell import until
from support.groups import coordinator
from support.paths import NODE
from support.placement import place
from support.proxy import DOOR, Proxy, spawn
from support.rig import ask, case, connect, frame, host
from support.stock_clients import servers

ADD_OFFSETS, COMMIT_OFFSETS = 25, 28
BILLER = """const [seed, name, consumerGroupId] = process.argv.slice(1)
const kafka = new (require('kafkajs').Kafka)({ brokers: [seed], clientId: name, logLevel: 0, requestTimeout: 3000 })
let producer, it
const anew = () => (producer = kafka.producer({ transactionalId: name, idempotent: true, maxInFlightRequests: 1 })).connect()
const begin = async () => (it = await producer.transaction()).send({ topic: 't', messages: [{ value: 'invoice' }] })
const offsets = (topic, offset) => it.sendOffsets({ consumerGroupId, topics: [{ topic, partitions: [{ partition: 0, offset }] }] })
;(async () => {
  for await (const line of require('readline').createInterface({ input: process.stdin }))
    console.log(await eval(line).then(() => 'ok', error => error.message))
})()"""


def offset_after_two_time_outs(cluster, is_made_anew):
    """KafkaJS commits offset 1. Offset 100 then times out twice, and is aborted. Both arrive amid the next transaction, 0.5 s apart."""
    proxy = Proxy(cluster)
    for topic in "t", "north", "south":
        place(cluster, topic, [2, 3, 1])
    name = next(it for it in map("p{}".format, range(99)) if coordinator(cluster, it, 1) == 2)
    group = next(it for it in map("g{}".format, range(99)) if coordinator(cluster, it, 0) == 1)
    line = ["node", "-e", BILLER, f"{host(2)}:{DOOR}", name, group]
    biller = subprocess.Popen(line, env=os.environ | NODE, text=True, stdin=-1, stdout=-1)
    released, held = Event(), []

    def step(line):
        return print(line, file=biller.stdin, flush=True) or biller.stdout.readline().strip()

    def hold(broker, api, link):
        if api == COMMIT_OFFSETS and (not held or link is held[0]):
            held.append(link), released.wait(), time.sleep(0.5 * (len(held) == 2))

    def release_amid_offsets(broker, api, link):
        api == ADD_OFFSETS and spawn(lambda: time.sleep(0.3) or released.set())
        hold(broker, api, link)

    assert (said := [step(it) for it in ("anew()", "begin()", "offsets('north', '1')", "it.commit()")]) == ["ok"] * 4, (
        said
    )
    time.sleep(1), step("begin()")
    proxy.faults[name] = hold
    assert all("timed out" in step("offsets('north', '100')") for _ in range(2)) and step("it.abort()") == "ok"
    time.sleep(1), is_made_anew and step("anew()"), step("begin()")
    proxy.faults[name] = hold if is_made_anew else release_amid_offsets
    assert step("offsets('south', '7')") == "ok"
    released.set(), time.sleep(2)
    assert step("it.commit()") == "ok"
    return Consumer(servers(cluster) | {"group.id": group}).committed([TopicPartition("north", 0)], 30)[0].offset


@case
def second_given_up_offsets_count(cluster):
    """The second passes for a live client's repeat, and must give way to the client's own."""
    return (offset := offset_after_two_time_outs(cluster, False)) != 1 and f"the offset is {offset}"


@case
def given_up_offsets_of_a_replaced_producer_do_not_count(cluster):
    """The application makes a new producer after the time-outs."""
    return (offset := offset_after_two_time_outs(cluster, True)) != 1 and f"the offset is {offset}"


@case
def late_end_after_a_move_away_and_back(cluster):
    """A limit. Raw requests in KafkaJS's versions. A commit is repeated at another coordinator, which then hands its job back. The first
    request arrives amid the next transaction, and commits that."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    old = connect(home := coordinator(cluster, "x", 1), timeout=60)
    start = frame(22, 1, string("x") + pack("i", 60_000))
    *_, id, epoch = until(30, lambda: (it := call(old, start).take("ihqh"))[1] == 0 and it)
    who, log = string("x") + pack("qh", id, epoch), "__transaction_state"
    index = ord("x") % len(Consumer(servers(cluster) | {"group.id": "-"}).list_topics(log, 30).topics[log].partitions)

    def end(link, commits):
        return call(link, frame(26, 1, who + pack("b", commits))).take("ih")[1]

    def write(link, value, sequence):
        assert until(10, lambda: call(link, frame(24, 1, who + about("t", b""))).data[-2:] == b"\0\0")
        records = batch_of([(None, value)], producer=(id, epoch, sequence), attributes=TRANSACTIONAL)
        assert ask(1, 0, 7, string("x") + pack("hi", -1, 5000) + about("t", blob(records))).partition("h") == 0

    def move(to):
        def has_moved():
            wanted = pack("iBiii", index, 4, to, *{1, 2, 3} - {to})
            ask(2, 45, 0, b"\0" + pack("i", 5000) + b"\2" + compact_string(log) + b"\2" + wanted + bytes(3))
            ask(2, 43, 0, pack("i", 1) + string(log) + pack("iii", 1, index, 5000))
            return coordinator(cluster, "x", 1) == to

        assert until(30, has_moved)
        time.sleep(2)

    write(old, b"first", 0), move(other := home % 3 + 1)
    assert end(new := connect(other), True) == 0
    write(new, b"meant-to-abort", 1), move(home)
    late = end(old, True)
    time.sleep(1)
    call(own := connect(home), frame(18, 0, b""))
    outcome = late, end(own, False), cluster.read("t")
    return outcome != (0, 48, ["first", "meant-to-abort"]) and f"the late commit, the abort and a reader get {outcome}"
