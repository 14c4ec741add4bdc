"""Consumers of KafkaJS, which keep a preferred replica and a torn answer."""

import os
import subprocess
import time

from shoal_rig.codec import batch
from shoal_rig.shell import until
from support.groups import coordinator
from support.paths import TARGET
from support.placement import lead, place, shown_leader
from support.requests import put
from support.rig import FAULT, HERE, case, host
from support.stock_clients import server_list

READER = """const consumer = kafka().consumer({ groupId: process.argv[2][0], rackId: process.argv[2].slice(1) })
consumer.connect().then(() => consumer.subscribe({ topic: 't', fromBeginning: true }))
  .then(() => consumer.run({ eachMessage: async ({ message }) => console.log(message.value.toString()) }))"""
HEAD = """const { Kafka, logLevel } = require('kafkajs')
const kafka = () => new Kafka({ brokers: process.argv[1].split(','), logLevel: logLevel.NOTHING });"""


def node(cluster, script, word, out):
    return subprocess.Popen(
        ["node", "-e", HEAD + script, server_list(cluster), word],
        text=True,
        stdout=out,
        env=os.environ | {"NODE_PATH": f"{TARGET}/node-client/node_modules"},
        stderr=subprocess.DEVNULL,
    )


def readers(cluster, script=READER):
    outs = [cluster.folder / group for group in "abcdef"]
    for out in outs:
        node(cluster, script, out.name + "r2" * FAULT, out.open("w"))

    def without(word):
        assert put(cluster, "t", batch(b"k", word.encode()))

        def missing():
            return [out.name for out in outs if word not in out.read_text().split()]

        return until(60, lambda: not missing()) is None and f"groups {missing()} got no record for 60 s"

    def stuck(stage):
        return next(filter(None, (without(f"{stage}{n}") or time.sleep(0.5) for n in range(30))), None)

    assert not stuck("first")
    return stuck


@case(ci=True)
def killed_follower_strands_kafkajs(cluster):
    """P109. Six KafkaJS groups read from the follower in their rack, which is killed. The controls name no rack."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    stuck = readers(cluster)
    cluster.end(2), time.sleep(2)
    return stuck("killed")


@case
def uncommitted_kafkajs_keeps_a_dead_follower(cluster):
    """P109. The same, with `readUncommitted`."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    stuck = readers(cluster, READER.replace("rackId:", "readUncommitted: true, rackId:"))
    cluster.end(2), time.sleep(2)
    return stuck("killed")


@case
def tuned_kafkajs_keeps_a_dead_follower(cluster):
    """P109. The same, with `maxBytes` too."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    stuck = readers(cluster, READER.replace("rackId:", "readUncommitted: true, maxBytes: 5e6, rackId:"))
    cluster.end(2), time.sleep(2)
    return stuck("killed")


@case
def returning_follower_strands_kafkajs(cluster):
    """P109. They start while that follower is stopped, and read from the leader. Then it is started again."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), coordinator(cluster, "a", 0), cluster.stop(2), time.sleep(2)
    stuck = readers(cluster)
    cluster.start(2)
    assert cluster.healthy()
    return stuck("back")


@case
def mended_cut_strands_kafkajs(cluster):
    """P109. That follower is cut off, and they go on at the leader. Then the cut ends."""
    cluster.segment(3), cluster.grow(3), place(cluster, "t", [1, 2, 3])
    stuck = readers(cluster)
    cluster.cut([2]), time.sleep(8)
    if verdict := stuck("cut"):
        return f"during the cut, {verdict}"
    cluster.mend()
    assert cluster.healthy()
    return stuck("mended")


@case(ci=True)
def way_back_pins_kafkajs_to_a_dead_leader(cluster):
    """P109, N68. Follower reads are OFF. The leader moves, and the new leader is later killed. The control names no rack."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    assert cluster.cli("settings set follower.fetching.enable=false").returncode == 0
    stuck = readers(cluster)
    lead(cluster, [3, 1, 2])
    assert not stuck("moved")
    cluster.end(3), time.sleep(2)
    return stuck("killed")


@case(fails="served nothing")
def kafkajs_reads_across_racks(cluster):
    """P109. KafkaJS names the rack of a follower, which must serve it. In the control that broker leads."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3] if FAULT else [2, 1, 3]), readers(cluster)
    served = sum(value for name, value in cluster.metrics(2).items() if name.startswith("fetched_bytes_total"))
    return not served and "the broker in its rack served nothing"


CONSUMERS = """
(async () => {
  for (let n = 0; n < 6; n++) {
    const consumer = kafka.consumer({ groupId: 'g' + n }); await consumer.connect(); await consumer.subscribe({ topics: ['t'] })
    await consumer.run({ eachMessage: async () => {} })
  }
  const producer = kafka.producer(); await producer.connect(); console.log('asking')
  for (const end = Date.now() + 45000; Date.now() < end; await nap(20)) await producer.send({ topic: 't', messages: [{ value: 'v' }] }).catch(() => {})
  console.log('well'); process.exit()
})()"""
PRELUDE = """
// Only in the control: a byte that comes alone is held back until more follows, and is dropped with its socket.
const socketFactory = ({ host, port, onConnect }) => {
  const socket = require('net').connect({ host, port }, onConnect), emit = socket.emit.bind(socket); let held = []
  socket.emit = (name, data, ...rest) => {
    if (name != 'data') return emit(name, data, ...rest)
    held.push(data); return data.length > 1 && emit(name, Buffer.concat(held.splice(0)))
  }
  return socket
}
const kafka = new (require('kafkajs').Kafka)({ brokers: process.argv.slice(1), logLevel: 0, ...process.env.CONTROL && { socketFactory } })
const nap = ms => new Promise(done => setTimeout(done, ms));
"""


def begin(cluster, script):
    words = ["timeout", "100", "node", "-e", PRELUDE + script, *(f"{host(it)}:9092" for it in cluster.running)]
    client = subprocess.Popen(
        words, cwd=HERE.parents[1] / "target/node-client", text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE
    )
    assert client.stdout.readline() == "asking\n", client.stderr.read()
    return client


def verdict(client):
    said, errors = client.communicate()
    if "ERR_BUFFER_OUT_OF_BOUNDS" in errors or "ERR_OUT_OF_RANGE" in errors:
        return "the application has ended with an uncaught RangeError" + " in Connection.processData" * (
            "processData" in errors
        )
    assert "well" in said, f"{client.returncode} {errors}"


def reset(cluster, broker):
    subprocess.run(f"{cluster.inside(broker)} ss -K -t state connected sport = :9092", shell=True, capture_output=True)


@case
def probe_ends_consumers_of_kafkajs(cluster):
    """P56, P59. Clients' connections to one broker after another are reset. Nothing is aimed."""
    cluster.sync_ms = dict.fromkeys((1, 2, 3), 10)
    cluster.segment(3), cluster.grow(3), cluster.create("t")
    client, count = begin(cluster, CONSUMERS), 0
    while client.poll() is None:
        count += 1
        reset(cluster, count % 3 + 1), time.sleep(0.1)
    return (found := verdict(client)) and f"{found}, after {count} resets"


THROUGH_A_GATEWAY = """(async () => {
  const [producer, consumer, admin] = [kafka().producer(), kafka().consumer({ groupId: 'g', maxWaitTimeInMs: 500 }), kafka().admin()]
  const read = new Set(), nap = ms => new Promise(done => setTimeout(done, ms)), partitions = [0, 1, 2, 3, 4, 5]
  await Promise.all([producer.connect(), consumer.connect(), admin.connect()])
  await consumer.subscribe({ topic: 't', fromBeginning: true })
  await consumer.run({ eachMessage: async ({ message }) => void read.add(`${message.key}`) })
  for (let n = 0; n < 100; n++) {
    if (n == 50) console.log('half'), await nap(200)
    await producer.send({ topic: 't', messages: partitions.map(partition => ({ partition, key: `${n}.${partition}`, value: 'v'.repeat(5e4) })) })
  }
  while (read.size < 600) await nap(50)
  await admin.fetchTopicOffsets('t') // A deletion does not load the metadata that it needs.
  await admin.deleteTopicRecords({ topic: 't', partitions: partitions.map(partition => ({ partition, offset: '40' })) })
  console.log(...(await admin.fetchTopicOffsets('t')).map(it => it.high >= 100 && it.low))
})().catch(error => console.log(error.stack, error.partitions)).then(() => process.exit())"""


@case
def kafkajs_writes_reads_and_trims_through_a_gateway(cluster):
    """P2, P59. A producer, a consumer and an admin use six partitions at three brokers. Their gateway is killed halfway."""
    cluster.grow(3), cluster.create("t", "--partitions 6")
    client = node(cluster, THROUGH_A_GATEWAY, "", subprocess.PIPE)
    assert client.stdout.readline() == "half\n"
    FAULT and cluster.end(shown_leader(1, "t", "kafkajs"))
    said = client.communicate(timeout=120)[0].split()
    return said != ["40"] * 6 and f"the partitions begin at {said}"
