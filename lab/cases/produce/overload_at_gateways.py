"""KafkaJS offers more than a leader's link can carry, by way of several gateways."""

import json
import os
import subprocess
import time

from support.paths import NODE
from support.placement import lay_out
from support.rig import FAULT, case
from support.stock_clients import everything, server_list, servers
from support.wires import verdict, wired

MBIT, RECORD_BYTES, SECONDS = 40, 200_000, 50
PROGRAM = """const [brokers, lanes, bytes, seconds] = process.argv.slice(1), ends = { confirmed: 0, failed: 0 }
for (let name = 0; name < 18; name++) {
  const producer = new (require('kafkajs').Kafka)({ brokers: brokers.split(','), clientId: `c${name}`, logLevel: 0 }).producer()
  let count = 0
  const send = () => producer.send({ topic: 't', messages: [{ partition: 0, key: `${name}-${count++}`, value: Buffer.alloc(+bytes) }] })
  const work = async () => { for (;;) await send().then(() => ends.confirmed++, () => ends.failed++) }
  producer.connect().then(() => Array.from({ length: +lanes }, work))
}
setTimeout(() => (console.log(JSON.stringify(ends)), process.exit()), 1000 * seconds)"""


@case(in_memory=True)
def kafkajs_passes_the_admission_of_writes(cluster):
    """P62, N7. Eighteen producers each have eight sends to one partition under way, on uplinks of 40 Mbit/s. In the control it is one."""
    wires, writers = wired(cluster, 6, 6)
    lay_out(cluster, "t", *[[(first + n) % 6 + 1 for n in range(3)] for first in range(6)])
    wires.rate(MBIT, queue_ms=100)
    words = map(str, [server_list(cluster), 8 if FAULT else 1, RECORD_BYTES, SECONDS])
    ran = subprocess.run(["node", "-e", PROGRAM, *words], env=os.environ | NODE, capture_output=True, check=True)
    wires.rate(0, 0), cluster.healthy(40), time.sleep(2)
    ends, keys = json.loads(ran.stdout), [it[1] for it in everything(servers(cluster), "t").values()]
    share = ends["confirmed"] * RECORD_BYTES / SECONDS / (MBIT * 125_000 / 2)
    harm = share < 0.5 and (
        f"{share:.2f} of the limit was confirmed, {ends['failed']} sends failed,"
        f" and the log has {len(keys) - len(set(keys))} repeats beside {len(set(keys))} records"
    )
    return verdict(wires, writers, harm)
