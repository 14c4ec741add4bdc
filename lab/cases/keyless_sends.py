"""An idempotent KafkaJS with one send at a time, whose retry deals its records out anew."""

import os
import subprocess
import time
from collections import Counter

from folders import TARGET
from rig import FAULT, case, host
from shoal_rig.shell import sh

SENDER = """const [broker, keys] = process.argv.slice(1)
for (let name = 0; name < 4; name++) {
  const producer = new (require('kafkajs').Kafka)({ brokers: [broker], logLevel: 0 }).producer({ idempotent: true, maxInFlightRequests: 1 })
  producer.connect().then(async () => {
    for (let n = 0; ; n++) {
      const values = Array.from({ length: 20 }, (_, i) => `${name}-${n}-${i}`)
      await producer.send({ topic: 't', messages: values.map(value => ({ value, key: keys == 'keys' ? value : null })) })
        .then(() => console.log(...values), () => console.log('failed'))
    }
  })
}"""


def judge(cluster, fault):
    cluster.sync_ms = dict.fromkeys((1, 2, 3), 30)
    cluster.grow(3), cluster.create("t", "--partitions 9")
    command, said = ["node", "-e", SENDER, f"{host(2)}:9092", "none" if FAULT else "keys"], cluster.folder / "said"
    sender = subprocess.Popen(
        command, env=os.environ | {"NODE_PATH": f"{TARGET}/node-client/node_modules"}, stdout=said.open("w")
    )
    time.sleep(3), fault(), time.sleep(20), sender.kill()
    stored, told = Counter(cluster.read("t")), Counter(said.read_text().split()[:-1])
    failed = told.pop("failed", 0)
    assert told, "nothing was confirmed"
    lost, twice = set(told) - set(stored), [it for it in told if stored[it] > 1]
    return (
        lost or twice
    ) and f"of {len(told)} confirmed records {len(lost)} are lost, and {len(twice)} stored twice; {failed} sends failed"


def reset():
    sh(f"ss -K dst {host(1)} dport = 9092 > /dev/null; nft flush ruleset")


@case
def keyless_kafkajs_stores_twice(cluster):
    """P12. Sends of 20 records without keys go to nine partitions, and one broker's connections are reset. The control has keys."""
    return judge(cluster, reset)


@case
def keyless_kafkajs_after_a_lost_answer(cluster):
    """The same, but that broker's answers are lost for 0.3 s before the reset, so the other brokers have answered."""
    return judge(cluster, lambda: (cluster.drop(1, f"ip saddr {host(1)} tcp sport 9092"), time.sleep(0.3), reset()))
