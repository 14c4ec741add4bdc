"""Groups whose clients still reach brokers that are cut off from the others."""

import os
import subprocess
import time

from confluent_kafka import Producer
from folders import TARGET
from rig import FAULT, case, host
from shoal_rig.shell import until

NODE = {"NODE_PATH": f"{TARGET}/node-client/node_modules"}
READERS = """const [seeds, ...groups] = process.argv.slice(1)
groups.forEach(async groupId => {
  const consumer = new (require('kafkajs').Kafka)({ brokers: seeds.split(','), logLevel: 0 }).consumer({ groupId })
  consumer.on(consumer.events.CRASH, ({ payload }) => payload.restart || console.log('ended', groupId, payload.error.message))
  await consumer.connect(), await consumer.subscribe({ topic: 't', fromBeginning: true })
  consumer.run({ eachMessage: async ({ message }) => console.log(`${message.value}`, groupId) })
})"""


def readers(cluster, brokers, groups):
    """Starts a consumer of t in each group. Gives what writes to partition 0, and what finds their lines by a word."""
    seeds, file = ",".join(f"{host(it)}:9092" for it in brokers), cluster.folder / "readers.log"
    producer = Producer({"bootstrap.servers": seeds, "log_level": 0})
    subprocess.Popen(["node", "-e", READERS, seeds, *groups], env=os.environ | NODE, stdout=file.open("w"))

    def write(value):
        errors = []
        producer.produce("t", value, partition=0, on_delivery=lambda error, _: errors.append(error))
        assert not producer.flush(30) and errors == [None], "the write failed"

    def said(word):
        return {line for line in file.read_text().splitlines() if line.startswith(f"{word} ")}

    write("early")
    assert until(40, lambda: len(said("early")) == len(groups))
    time.sleep(3)
    return write, said


@case
def hang_ups_end_consumers_of_kafkajs(cluster):
    """P56, N54. Three brokers are cut from each other for 10 s, and clients still reach all. It takes some luck, so
    that is done up to five times. The control has no cut."""
    cluster.segment(3), cluster.grow(3), cluster.create("t", "--partitions 6")
    write, said = readers(cluster, (1, 2, 3), [f"g{n}" for n in range(20)])
    for n in range(5):
        FAULT and (cluster.cut([1]), cluster.cut([2]))
        time.sleep(10), cluster.mend()
        assert cluster.healthy()
        write(value := f"late{n}")
        until(60, lambda value=value: len(said(value) | said("ended")) == 20)
        if ended := sorted(said("ended")):
            return f"after cut {n + 1}, {len(ended)} of 20 consumers have ended for good: {ended[0]}"
        time.sleep(1 + n)
    return None
