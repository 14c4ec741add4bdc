"""What the guards of transactional writes, and the answers behind a cut, have cost innocent clients."""

import os
import subprocess
import time
from collections import Counter

from batch_guards import hand_over
from confluent_kafka import KafkaException, Producer
from connectors import commit_as_outsider
from exactly_once import coordinator, servers
from folders import PROGRAMS, TARGET
from quorums import place
from rig import FAULT, case, host
from shoal_rig.codec import batch
from shoal_rig.shell import until
from split_sends_and_cuts import kafkajs, lay_out


@case
def returning_leader_refuses_every_batch(cluster):
    """P23, P59. No fault. Between transactions of librdkafka, a leader is moved away and later back. The transaction in between has
    three batches, and commits. The next must commit too. In the control it has one batch."""
    cluster.sync_ms = dict.fromkeys((1, 2, 3), 10)
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    biller = Producer({"bootstrap.servers": servers(cluster), "transactional.id": "biller", "log_level": 0})
    biller.init_transactions(30)

    def transact(*values):
        biller.begin_transaction()
        for value in values:
            biller.produce("t", value)
        biller.commit_transaction(90)

    transact("first"), hand_over(cluster, 3, [2, 1, 3]), time.sleep(1)
    transact(*[bytes(600_000)] * (3 if FAULT else 1))
    hand_over(cluster, 3, [1, 2, 3]), time.sleep(1)
    began = time.monotonic()
    try:
        transact("last")
    except KafkaException as error:
        return (
            f"in a healthy cluster one write waits {time.monotonic() - began:.0f} s, and the commit fails with {error}"
        )
    return (took := time.monotonic() - began) > 15 and f"in a healthy cluster one write waits {took:.0f} s"


READERS = """const { Kafka } = require('kafkajs')
for (let n = 0; n < 48; n++) {
  const consumer = new Kafka({ brokers: process.argv[1].split(','), logLevel: 0 }).consumer({ groupId: `g${n}` })
  consumer.on(consumer.events.CRASH, it => it.payload.restart || console.log(`crash-${n}`))
  consumer.connect().then(() => consumer.subscribe({ topics: ['t'], fromBeginning: true }))
    .then(() => consumer.run({ eachMessage: async it => console.log(`${it.message.value}-${n}`) }))
}"""


@case
def kafkajs_stops_reading_after_a_cut(cluster):
    """P23, P59. A leader's rack, two brokers of five, is cut off from the rest. Meanwhile 48 consumers of KafkaJS start again
    through that leader. Once the cut has ended, all must read on within 50 s. The control has no cut."""
    cluster.segment(5), cluster.grow(5), place(cluster, "t", [1, 4, 2])
    assert cluster.write("t", batch(b"k", b"first"))
    coordinator(cluster, "g0", 0), time.sleep(2)
    environment, said = os.environ | {"NODE_PATH": f"{TARGET}/node-client/node_modules"}, cluster.folder / "said"

    def start():
        return subprocess.Popen(["node", "-e", READERS, f"{host(1)}:9092"], env=environment, stdout=said.open("w"))

    def count(word):
        return len({it for it in said.read_text().split() if it.startswith(word)})

    readers = start()
    assert until(40, lambda: count("first") == 48), "they did not start"
    time.sleep(2), readers.kill(), time.sleep(22)
    FAULT and cluster.cut([1, 4])
    time.sleep(10), start(), time.sleep(8), cluster.mend()
    assert cluster.healthy() and until(20, lambda: cluster.write("t", batch(b"k", b"last")))
    if not until(50, lambda: count("last") == 48):
        return f"50 s after the cut, {48 - count('last')} of 48 read nothing, and {count('crash')} have given up"


TRANSACT = "transaction().then(it => it.send({{ topic: 't', messages: {} }}).then(() => it.commit()))"


@case
def needless_refusal_tears_a_transaction_of_kafkajs(cluster):
    """X1. No fault. A leader is moved away while KafkaJS sends single records, and later back. The client then gets new metadata of its
    own accord (here after 3 s, by default after 5 min), and sends four records without keys in each transaction.
    In the control it sends nothing while the leader is away."""
    cluster.grow(3), lay_out(cluster, "t", [1, 2, 3], [2, 3, 1], [3, 1, 2])
    coordinator(cluster, "biller", 1), time.sleep(2)
    step, confirmed = kafkajs([1, 2, 3], '{"transactionalId": "biller", "metadataMaxAge": 3000}'), []

    def transact(count, **more):
        values = [f"invoice-{len(confirmed) + n}" for n in range(count)]
        assert (said := step(TRANSACT.format([{"value": it, **more} for it in values]))) == "ok", said
        confirmed.extend(values)

    transact(1, partition=0), hand_over(cluster, 3, [2, 1, 3]), time.sleep(0.2)
    FAULT and transact(1, partition=0)
    hand_over(cluster, 3, [1, 2, 3]), time.sleep(6)
    transact(4), transact(4), time.sleep(2)
    read = Counter(cluster.read("t"))
    missing, twice = [it for it in confirmed if not read[it]], [it for it in confirmed if read[it] > 1]
    return (missing or twice) and f"every commit is confirmed, but {missing} are lost, and {twice} are there twice"


LISTER = """package main

import ("fmt"; "os"; "strings"; "time"; "github.com/IBM/sarama")

func main() {
    admin, _ := sarama.NewClusterAdmin(strings.Split(os.Args[1], ","), sarama.NewConfig())
    for ; ; time.Sleep(20 * time.Millisecond) {
        groups, err := admin.ListConsumerGroups()
        fmt.Println(len(groups), err)
    }
}
"""


@case
def hang_up_ends_the_admin_of_an_older_sarama(cluster):
    """P59. Sarama 1.45 lists the groups again and again. A broker is cut off from its peers for 7 s, but not from clients.
    Within 30 s of that, lists must work again. The control has no cut."""
    (source := cluster.folder / "main.go").write_text(LISTER)
    program, said = cluster.folder / "lister", cluster.folder / "said"
    subprocess.run(["go", "build", "-o", program, source], cwd=PROGRAMS / "stock/traced", check=True)
    cluster.segment(3), cluster.grow(3), cluster.create("t")
    assert until(20, lambda: commit_as_outsider("g"))
    time.sleep(3), subprocess.Popen([program, servers(cluster)], stdout=said.open("w"))
    assert until(10, lambda: said.read_text().endswith("1 <nil>\n"))
    FAULT and cluster.cut([3])
    time.sleep(7), cluster.mend()
    assert cluster.healthy()
    if not until(30, lambda: said.read_text().endswith("1 <nil>\n")):
        return (
            f"the cluster has been healthy for 30 s, and each list fails with{said.read_text().split(':')[-1]}".strip()
        )
