"""KafkaJS names the partitions of each fetch in another order."""

import os
import signal
import subprocess
import time

from shoal_rig.shell import until
from support.paths import NODE
from support.placement import shown_leader
from support.rig import FAULT, case
from support.stock_clients import server_list

SERVICE = """const [brokers, clientId] = process.argv.slice(1)
const kafka = new (require('kafkajs').Kafka)({ brokers: brokers.split(','), clientId, logLevel: 0 })
const [consumer, producer] = [kafka.consumer({ groupId: clientId }), kafka.producer()]
const send = () => producer.send({ topic: 'other', messages: [{ value: 'v' }] }).catch(() => {})
producer.connect().then(() => setInterval(send, 200))
consumer.subscribe({ topic: 't', fromBeginning: true })
  .then(() => consumer.run({ eachMessage: async it => console.log(`${it.message.value}`) }))
"""


@case
def kafkajs_is_hung_up_on_for_good(cluster):
    """P59, P16. A service of KafkaJS starts while its usual gateway is paused. It reads twelve partitions, or one in the control."""
    cluster.segment(3), cluster.grow(3)
    cluster.create("t", f"--partitions {12 if FAULT else 1}"), cluster.create("other")
    gateway = min({1, 2, 3} - {cluster.controller()})
    name = next((it for it in map("c{}".format, range(60)) if shown_leader(2, "t", it) == gateway), "c")
    assert cluster.cli("produce t", "record\n").returncode == 0
    cluster.running[gateway].send_signal(signal.SIGSTOP), time.sleep(1)
    with open(out := cluster.folder / "out", "w") as file:
        seeds = ",".join(it for it in server_list(cluster).split(",") if f".{gateway}:" not in it)
        subprocess.Popen(["node", "-e", SERVICE, seeds, name], env=os.environ | NODE, stdout=file)
    time.sleep(10), cluster.running[gateway].send_signal(signal.SIGCONT)
    assert cluster.healthy(60)
    if not until(60, out.read_text):
        counter = 'client_connections_closed_total{reason="gateway_changed"}'
        closed = sum(cluster.metrics(it).get(counter, 0) for it in cluster.running)
        return f"the consumer has read nothing for 60 s in a Healthy cluster, and was hung up on {closed:.0f} times"
