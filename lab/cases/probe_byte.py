"""A probe sends an answer's first byte by itself. KafkaJS keeps that byte if the connection then ends, and misreads its next one."""

import subprocess
import time

from rig import HERE, case, host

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
