"""KafkaJS keeps a preferred replica even when that is dead."""

import os
import subprocess
import time
from exactly_once import coordinator, servers
from folders import TARGET
from quorums import place, put
from rig import FAULT, ask, case
from shoal_rig.codec import batch, compact_string, pack, string
from shoal_rig.shell import until

HEAD = """const { Kafka, logLevel } = require('kafkajs')
const kafka = () => new Kafka({ brokers: process.argv[1].split(','), logLevel: logLevel.NOTHING });"""
READER = """const consumer = kafka().consumer({ groupId: process.argv[2][0], rackId: process.argv[2].slice(1) })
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


def readers(cluster, script=READER):
    outs = [cluster.folder / group for group in "abcdef"]
    for out in outs:
        node(cluster, script, out.name + "r2" * FAULT, out.open("w"))

    def without(word):
        assert put(cluster, "t", batch(b"k", word.encode()))

        def missing():
            return [out.name for out in outs if word not in out.read_text().split()]

        return until(60, lambda: not missing()) is None and f"groups {missing()} got no record for 60 s"

    def stuck(stage):
        return next(filter(None, (without(f"{stage}{n}") or time.sleep(0.5) for n in range(30))), None)

    assert not stuck("first")
    return stuck


@case
def killed_follower_strands_kafkajs(cluster):
    """P109. Six KafkaJS groups read from the follower in their rack, which is killed. The controls name no rack."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    stuck = readers(cluster)
    cluster.end(2), time.sleep(2)
    return stuck("killed")


@case
def uncommitted_kafkajs_keeps_a_dead_follower(cluster):
    """P109. The same, with `readUncommitted`."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    stuck = readers(cluster, READER.replace("rackId:", "readUncommitted: true, rackId:"))
    cluster.end(2), time.sleep(2)
    return stuck("killed")


@case
def tuned_kafkajs_keeps_a_dead_follower(cluster):
    """P109. The same, with `maxBytes` too."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    stuck = readers(cluster, READER.replace("rackId:", "readUncommitted: true, maxBytes: 5e6, rackId:"))
    cluster.end(2), time.sleep(2)
    return stuck("killed")


@case
def returning_follower_strands_kafkajs(cluster):
    """P109. They start while that follower is stopped, and read from the leader. Then it is started again."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), coordinator(cluster, "a", 0), cluster.stop(2), time.sleep(2)
    stuck = readers(cluster)
    cluster.start(2)
    assert cluster.healthy()
    return stuck("back")


@case
def mended_cut_strands_kafkajs(cluster):
    """P109. That follower is cut off, and they go on at the leader. Then the cut ends."""
    cluster.segment(3), cluster.grow(3), place(cluster, "t", [1, 2, 3])
    stuck = readers(cluster)
    cluster.cut([2]), time.sleep(8)
    if verdict := stuck("cut"):
        return f"during the cut, {verdict}"
    cluster.mend()
    assert cluster.healthy()
    return stuck("mended")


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
    stuck = readers(cluster)
    lead(cluster, [3, 1, 2])
    assert not stuck("moved")
    cluster.end(3), time.sleep(2)
    return stuck("killed")


@case
def kafkajs_reads_across_racks(cluster):
    """P109. KafkaJS names the rack of a follower, which must serve it. In the control that broker leads."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3] if FAULT else [2, 1, 3]), readers(cluster)
    served = sum(value for name, value in cluster.metrics(2).items() if name.startswith("fetched_bytes_total"))
    return not served and "the broker in its rack served nothing"
