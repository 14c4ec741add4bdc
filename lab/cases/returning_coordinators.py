"""Groups and transactions whose coordinator comes back, after an upgrade or a pause."""

import os
import subprocess
import time
from collections import Counter

from confluent_kafka import Consumer
from folders import TARGET
from quorums import place
from rig import FAULT, ask, case, connect, frame, host
from rolling import LAST_RELEASE
from shoal_rig.client import call
from shoal_rig.codec import array, batch, pack, string
from shoal_rig.shell import until
from transactions import producer, servers

IN_STEP = """const [seeds, ...ids] = process.argv.slice(1), open = []
const kafka = new (require('kafkajs').Kafka)({ brokers: seeds.split(','), logLevel: 0 })
const producers = ids.map(transactionalId => kafka.producer({ transactionalId, maxInFlightRequests: 1 }))
const steps = {
  connect: n => producers[n].connect(),
  begin: async n => (open[n] = await producers[n].transaction()).send({ topic: 't', messages: [{ value: 'x' }] }),
  commit: n => open[n].commit(),
}
require('readline').createInterface({ input: process.stdin }).on('line', async step => {
  console.log((await Promise.all(ids.map((_, n) => steps[step](n).then(() => 'ok', it => it.message)))).join('|'))
})"""


@case
def upgrade_locks_groups_out(cluster):
    """U1. 420 groups have offsets in 4,000 partitions, which take 60% of the last release's room. The control
    restarts that release."""
    new, cluster.shoal = cluster.shoal, LAST_RELEASE
    cluster.grow(1), cluster.create("wide", "--partitions 4000"), cluster.create("t")
    assert until(30, lambda: cluster.write("t", batch(b"k", b"v")))
    assert until(30, lambda: ask(1, 10, 0, string("g")).take("h") == 0)
    offsets = array([string("wide") + array([pack("iq", index, 0) + string("") for index in range(4000)])])
    with connect(1, timeout=30) as link:
        for group in range(420):
            commit = frame(8, 2, string(f"g{group}") + pack("i", -1) + string("") + pack("q", -1) + offsets)
            assert until(20, lambda commit=commit: call(link, commit).partition("h") == 0)

    def trouble_of_consumer():
        consumer = Consumer(
            {**servers(cluster), "group.id": "g1", "auto.offset.reset": "earliest", "enable.auto.commit": False}
        )
        consumer.subscribe(["t"])
        message = consumer.poll(40)
        consumer.close()
        return "nothing" if message is None else message.error() and message.error().name()

    assert not trouble_of_consumer()
    cluster.stop(1)
    if FAULT:
        cluster.shoal = new
    cluster.start(1)
    assert cluster.healthy()
    return (trouble := trouble_of_consumer()) and f"the cluster is Healthy, and a group's consumer gets {trouble}"


@case
def returning_coordinator_fails_commits_of_kafkajs(cluster):
    """X7. A coordinator is paused amid one transaction, and gets its job back amid the next. In the control it gets
    that back between the two."""
    cluster.grow(5), place(cluster, "t", [2, 3, 4]), producer(cluster, "first"), time.sleep(3)

    def at_broker_1(names):
        def coordinator(name):
            reply = ask(2, 10, 1, string(name) + b"\1")
            reply.take("ih"), reply.string()
            return reply.take("i")

        return [name for name in names if coordinator(name) == 1]

    names = at_broker_1(f"p{n}" for n in range(200))[:20]
    clients = subprocess.Popen(
        ["node", "-e", IN_STEP, ",".join(f"{host(it)}:9092" for it in cluster.running), *names],
        env=os.environ | {"NODE_PATH": f"{TARGET}/node-client/node_modules"},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )

    def errors(step):
        print(step, file=clients.stdin, flush=True)
        return Counter(it for it in clients.stdout.readline().strip().split("|") if it != "ok")

    def await_return():
        assert until(50, lambda: at_broker_1(names) == names), "the coordinator does not return"
        time.sleep(2)

    assert not errors("connect") and not errors("begin")
    cluster.pause(1, 5000), time.sleep(0.5)
    assert not at_broker_1(names), "the coordinator has not moved"
    assert not (early := errors("commit")), early
    FAULT or await_return()
    assert not (early := errors("begin")), early
    await_return()
    return (failed := errors("commit")) and f"{failed.total()} of {len(names)} commits fail with {sorted(failed)}"
