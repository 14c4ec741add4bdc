"""Groups whose clients still reach brokers that are cut off from the others."""

import os
import subprocess
import time

from confluent_kafka import Producer
from copying import put
from doors import do
from folders import TARGET
from mirrors import commit, committed
from quorums import look_through, voters
from rig import FAULT, ask, case, host
from shoal_rig.codec import about, batch, compact_string, pack, string
from shoal_rig.shell import until
from transactions import move, servers

NODE = {"NODE_PATH": f"{TARGET}/node-client/node_modules"}
READERS = """const [seeds, ...groups] = process.argv.slice(1)
groups.forEach(async groupId => {
  const consumer = new (require('kafkajs').Kafka)({ brokers: seeds.split(','), logLevel: 0 }).consumer({ groupId })
  consumer.on(consumer.events.CRASH, ({ payload }) => payload.restart || console.log('ended', groupId, payload.error.message))
  await consumer.connect(), await consumer.subscribe({ topic: 't', fromBeginning: true })
  consumer.run({ eachMessage: async ({ message }) => console.log(`${message.value}`, groupId) })
})"""


@case
def deposed_leader_takes_a_commit_back(cluster):
    """P55, P14. A cut leaves a group's coordinator with the old leader of a restored topic. The control's was never restored."""
    cluster.segment(6), cluster.grow(6), time.sleep(5)
    voting = voters(cluster, 1)
    ranked = sorted(cluster.running, key=lambda it: (it in voting, it == cluster.controller()))
    few, many = ranked[:3], ranked[3:]
    cluster.create("t"), put(cluster, "t", range(10)), commit(servers(cluster), 5)
    if FAULT:
        do(cluster, f"backup --to {(store := cluster.folder / 'backups')}"), do(cluster, "topic delete t --yes")
        do(cluster, f"restore --from {store} --topics t")
    move(cluster, "t", [few[0], *many[:2]])
    home = compact_string("__consumer_offsets") + pack("bib3i", 2, ord("g") % 50, 4, *few)
    ask(1, 45, 0, pack("bib", 0, 5000, 2) + home + bytes(3))
    assert until(40, lambda: ask(1, 10, 0, string("g")).take("hi")[1] == few[0]), "the group did not move"
    time.sleep(3), cluster.cut(few), look_through(cluster, many[0])
    assert until(30, lambda: cluster.leader("t") in many) and cluster.write("t", batch(b"k", b"v", 100))
    asked = string("g") + pack("i", -1) + string("") + pack("q", -1) + about("t", pack("q", 110) + string(""))
    is_confirmed = ask(few[0], 8, 2, asked).partition("h") == 0
    cluster.mend(), cluster.healthy()
    if is_confirmed and (found := committed(servers(cluster))[0]) != 110:
        return (
            f"the log has {len(cluster.read('t'))} records, a commit of 110 was confirmed, and the group is at {found}"
        )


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
