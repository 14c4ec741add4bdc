"""Transactions in which the producer is silent for a while."""

import os
import subprocess

from support.paths import NODE
from support.rig import FAULT, case
from support.stock_clients import server_list

PROGRAM = """const kafka = new (require('kafkajs').Kafka)({ brokers: [process.argv[1]], logLevel: 0 })
const producer = kafka.producer({ transactionalId: 'slow', transactionTimeout: 600000, maxInFlightRequests: 1 })
const send = transaction => transaction.send({ topic: 't', messages: [0, 1, 2].map(partition => ({ partition, value: 'v' })) })
producer.connect().then(async () => {
  const first = await producer.transaction()
  await send(first), await first[process.argv[2]]()
  for (let attempt = 0; attempt < 2; attempt++) {
    const transaction = await producer.transaction()
    try {
      await send(transaction), await new Promise(go => setTimeout(go, 125000)), await send(transaction)
      await transaction.commit()
      console.log('ok'), process.exit()
    } catch (error) {
      console.log(error.type || error.message), await transaction.abort()
    }
  }
  process.exit()
})"""


@case
def slow_transaction_of_kafkajs_never_commits(cluster):
    """P59. No fault. After one abort, KafkaJS writes twice in a transaction, 125 s apart and well within its time-out.
    If that fails, it aborts and tries again. In the control the first transaction is committed."""
    cluster.grow(3), cluster.create("t", "--partitions 3")
    line = ["node", "-e", PROGRAM, server_list(cluster).split(",")[0], "abort" if FAULT else "commit"]
    outcomes = subprocess.run(line, env=os.environ | NODE, text=True, capture_output=True).stdout.splitlines()
    return outcomes != ["ok"] and f"its attempts end with {outcomes}"
