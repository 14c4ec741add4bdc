"""Idempotent producers of KafkaJS that their partitions have forgotten. Nothing fails."""

import json
import os
import subprocess
from collections import Counter

from support.hours import let_hours_pass, with_both_clocks
from support.machines import roll
from support.paths import LAST_RELEASE, TARGET
from support.placement import lay_out, shown_leader
from support.rig import FAULT, case
from support.stock_clients import server_list

PROGRAM = """
const { Kafka } = require("kafkajs");
const [brokers, sizes] = [process.argv[1].split(","), JSON.parse(process.argv[2])];
(async () => {
  const producers = sizes.map(() => new Kafka({ brokers, logLevel: 0 }).producer({ idempotent: true }));
  await Promise.all(producers.map((it) => it.connect()));
  for await (const line of require("readline").createInterface({ input: process.stdin })) {
    const [word, sends] = line.split(" "), confirmed = [], failed = [];
    await Promise.all(producers.map(async (producer, name) => {
      for (let send = 0; send < sends; send++) {
        const values = Array.from({ length: sizes[name] }, (_, at) => `${word}-${name}-${send}-${at}`);
        await producer.send({ topic: "t", messages: values.map((value) => ({ value })) })
          .then(() => confirmed.push(...values), (error) => failed.push(error.message));
      }
    }));
    console.log(JSON.stringify([confirmed, failed]));
  }
})();
"""


def spread(cluster, partitions):
    cluster.grow(3), cluster.create("t", f"--partitions {partitions}")


def upgraded(cluster, partitions):
    """The topic is made last, so that none of its leaders moves back, which could tear a send by itself."""
    new, cluster.shoal = cluster.shoal, LAST_RELEASE
    cluster.grow(3), roll(cluster, new), cluster.create("t", f"--partitions {partitions}")
    cluster.shoal = new


def at_one_leader(cluster, partitions):
    cluster.grow(3), cluster.create("sample")
    gateway = shown_leader(1, "sample", "kafkajs")
    lay_out(cluster, "t", *[[gateway, *({1, 2, 3} - {gateway})]] * partitions)
    assert shown_leader(1, "t", "kafkajs") == gateway, "writes would go through a tunnel, whose gateway repeats them"


def after_a_silence(cluster, partitions, sizes, sends, begin=spread):
    """Each producer makes one send at a time, of so many records without keys. Returns the confirmed values, and the errors."""
    with_both_clocks(cluster), begin(cluster, partitions)
    node = subprocess.Popen(
        ["node", "-e", PROGRAM, server_list(cluster), json.dumps(sizes)],
        env=os.environ | {"NODE_PATH": str(TARGET / "node-client/node_modules")},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
        bufsize=1,
    )

    def send(word, count):
        print(word, count, file=node.stdin)
        return json.loads(node.stdout.readline())

    assert not send("before", partitions)[1], "a send failed before the silence"
    let_hours_pass(cluster, *((25, 50) if FAULT else (10, 20)))
    return send("after", sends)


def unless_stored_once(cluster, begin):
    confirmed, _ = after_a_silence(cluster, 9, [*range(2, 9)] * 3, sends=4, begin=begin)
    copies = Counter(cluster.read("t"))
    lost, twice = sum(not copies[it] for it in confirmed), sum(copies[it] > 1 for it in confirmed)
    return (
        lost or twice
    ) and f"of {len(confirmed)} confirmed records, {lost} are not in the log and {twice} are there twice"


@case(ci=True)
def quiet_kafkajs_loses_confirmed_records(cluster):
    """P2, P12. Producers are silent for 50 hours, and then send 2 to 8 records at a time. In the control it is 20 hours."""
    return unless_stored_once(cluster, spread)


@case
def quiet_kafkajs_loses_records_before_the_raise(cluster):
    """P2, P12. The same, on brokers that have been upgraded, while the cluster's version is not yet raised."""
    return unless_stored_once(cluster, upgraded)


@case
def quiet_kafkajs_stores_twice_at_one_leader(cluster):
    """P12. The same, in a new cluster, where one broker leads the whole topic and is not the producers' seed."""
    return unless_stored_once(cluster, at_one_leader)


@case
def quiet_kafkajs_fails_its_sends(cluster):
    """P15. A producer is silent for 50 hours, and then sends single records to 12 partitions. In the control it is 20 hours."""
    _, failed = after_a_silence(cluster, 12, [1], sends=3)
    return failed and f"{len(failed)} of 3 sends failed: {failed[0]}"
