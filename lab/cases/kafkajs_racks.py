"""KafkaJS keeps a preferred replica even when that is dead."""

import os
import subprocess
import time
from exactly_once import servers
from folders import TARGET
from quorums import place, put
from rig import FAULT, ask, case
from shoal_rig.codec import batch, compact_string, pack, string
from shoal_rig.shell import until

HEAD = """const { Kafka, logLevel } = require('kafkajs')
const kafka = () => new Kafka({ brokers: process.argv[1].split(','), logLevel: logLevel.NOTHING });"""
READER = """const consumer = kafka().consumer({ groupId: 'g', rackId: process.argv[2] })
consumer.connect().then(() => consumer.subscribe({ topic: 't', fromBeginning: true }))
  .then(() => consumer.run({ eachMessage: async ({ message }) => console.log(message.value.toString()) }))"""


def node(cluster, script, word, out):
    return subprocess.Popen(
        ["node", "-e", HEAD + script, servers(cluster), word],
        text=True,
        stdout=out,
        env=os.environ | {"NODE_PATH": f"{TARGET}/node-client/node_modules"},
        stderr=subprocess.DEVNULL,
    )


def reader(cluster, rack):
    node(cluster, READER, rack, (out := cluster.folder / "out").open("w"))

    def reads(word, seconds=60):
        assert put(cluster, "t", batch(b"k", word.encode()))
        return until(seconds, lambda: word in out.read_text().split())

    assert reads("first") and reads("second")
    return reads


def lead(cluster, replicas):
    named = pack("iB", 0, len(replicas) + 1) + b"".join(pack("i", it) for it in replicas)
    ask(replicas[0], 45, 0, b"\0" + pack("i", 5000) + b"\2" + compact_string("t") + b"\2" + named + bytes(3))
    assert until(20, lambda: cluster.layout("t")[1] == replicas)
    assert until(
        20,
        lambda: (
            ask(replicas[0], 43, 0, pack("i", 1) + string("t") + pack("iii", 1, 0, 5000))
            and cluster.leader("t") == replicas[0]
        ),
    )


@case
def way_back_pins_kafkajs_to_a_dead_leader(cluster):
    """P109, N68. Follower reads are OFF. The leader moves, and the new leader is later killed. The control names no rack."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    assert cluster.cli("settings set follower.fetching.enable=false").returncode == 0
    reads = reader(cluster, "r2" * FAULT)
    lead(cluster, [3, 1, 2])
    assert reads("moved")
    cluster.end(3), time.sleep(2)
    return not reads("killed") and "KafkaJS got no record for 60 s after the leader was killed"


@case
def killed_follower_strands_kafkajs(cluster):
    """P109. The follower in its rack is killed. The control names no rack."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    reads = reader(cluster, "r2" * FAULT)
    cluster.end(2), time.sleep(2)
    return not reads("killed") and "KafkaJS got no record for 60 s after its follower was killed"
