"""An idempotent KafkaJS with one send at a time, whose records repeat (a status for each device)."""

import os
import subprocess
import time

from folders import TARGET
from rig import FAULT, case, host

SENDER = """const [broker, repeats] = process.argv.slice(1)
const producer = new (require('kafkajs').Kafka)({ brokers: [broker], logLevel: 0 }).producer({ idempotent: true, maxInFlightRequests: 1 })
producer.connect().then(async () => {
  for (let n = 0; ; n++) {
    const messages = [0, 1].flatMap(partition => Array.from({ length: n <= 5 ? 2 : 3 },
      (_, i) => ({ partition, key: `device-${partition}-${i}`, value: repeats == 'yes' ? 'up' : `up-${n}` })))
    if (n == 5) messages[3].value = 'x'.repeat(3 << 20)
    await producer.send({ topic: 't', messages }).then(() => console.log(n, 'ok'), it => console.log(n, it.type || it.message))
    await new Promise(done => setTimeout(done, 100))
  }
})"""


@case
def kafkajs_with_repeated_records_stands_still(cluster):
    """One send fails for a record that is too large. Later ones have one more device. In the control no value repeats."""
    cluster.grow(1), cluster.create("t", "--partitions 2")
    command, said = ["node", "-e", SENDER, f"{host(1)}:9092", "yes" if FAULT else "no"], cluster.folder / "said"
    sender = subprocess.Popen(
        command, env=os.environ | {"NODE_PATH": f"{TARGET}/node-client/node_modules"}, stdout=said.open("w")
    )
    time.sleep(30), sender.kill()
    lines = said.read_text().splitlines()
    assert len(lines) > 5 and lines[4].endswith("ok") and not lines[5].endswith("ok"), lines[:8]
    good = sum(it.endswith("ok") for it in lines[6:])
    return good < 50 and f"{good} of {len(lines) - 6} later sends succeeded in 30 s: {lines[5:9]} .. {lines[-1]}"
