"""An idempotent KafkaJS with one send at a time, whose retry deals out its records without keys anew and is not failed."""

import os
import subprocess
import time
from collections import Counter

from folders import TARGET
from keyless_sends import reset
from rig import FAULT, case, host

SENDER = """const [broker, keyed] = process.argv.slice(1)
for (let name = 0; name < 8; name++) {
  const producer = new (require('kafkajs').Kafka)({ brokers: [broker], logLevel: 0 }).producer({ idempotent: true, maxInFlightRequests: 1 })
  producer.connect().then(async () => {
    for (let n = 0; !process.stdin.readableEnded; n++) {
      const values = Array.from({ length: 20 }, (_, i) => `${name}-${n}-${i}`)
      await producer.send({ topic: 't', messages: values.map((value, i) => ({ value, key: i < keyed ? `device-${i}` : null })) })
        .then(() => console.log(...values), () => console.log('failed'))
    }
    await producer.disconnect()
  })
}
process.stdin.resume()"""


def judge(cluster, keyed, dropped):
    """Of each send's 20 records, so many have keys. In the control all have."""
    cluster.sync_ms = dict.fromkeys((1, 2, 3), 30)
    cluster.grow(3), cluster.create("t", "--partitions 9")
    command, said = ["node", "-e", SENDER, f"{host(2)}:9092", str(keyed if FAULT else 20)], cluster.folder / "said"
    env = os.environ | {"NODE_PATH": f"{TARGET}/node-client/node_modules"}
    sender = subprocess.Popen(command, env=env, stdin=subprocess.PIPE, stdout=said.open("w"))
    while said.read_text().count("\n") < 100:
        assert sender.poll() is None, "the sender has ended"
        time.sleep(0.2)
    cluster.drop(1, dropped), time.sleep(0.3), reset()
    time.sleep(6), sender.communicate(timeout=60)
    stored, told = Counter(it.split()[-1] for it in cluster.read("t")), Counter(said.read_text().split())
    failed = told.pop("failed", 0)
    lost, twice = set(told) - set(stored), [it for it in told if stored[it] > 1]
    verdict = (
        f"of {len(told)} confirmed records {len(lost)} are lost, and {len(twice)} stored twice; {failed} sends failed"
    )
    return (lost or twice) and verdict


@case
def keyless_kafkajs_loses_records(cluster):
    """P1. Sends without keys go to nine partitions. Requests to one broker are lost for 0.3 s, and its connections reset."""
    return judge(cluster, 0, f"ip daddr {host(1)} tcp dport 9092")


@case
def half_keyed_kafkajs_stores_twice(cluster):
    """P12. Half of the records have keys. One broker's answers are lost for 0.3 s, and its connections reset."""
    return judge(cluster, 10, f"ip saddr {host(1)} tcp sport 9092")
