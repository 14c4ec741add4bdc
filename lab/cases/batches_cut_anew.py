"""An idempotent Sarama 1.45.2 that writes to several partitions is taken for a KafkaJS that winds back."""

import subprocess
import time
from collections import Counter

from lost_counts import reset
from rig import FAULT, HERE, ask, case, host
from shoal_rig.codec import METADATA, Reply, about, pack, view
from shoal_rig.shell import until

SARAMA = """package main

import (
    "fmt"
    "os"
    "time"

    "github.com/IBM/sarama"
)

func write(name int) {
    config := sarama.NewConfig()
    config.Producer.Idempotent, config.Producer.RequiredAcks, config.Net.MaxOpenRequests = true, sarama.WaitForAll, 1
    config.Producer.Return.Successes = true
    config.Producer.Timeout, _ = time.ParseDuration(os.Args[1])
    config.ClientID = os.Args[2]
    producer, err := sarama.NewAsyncProducer(os.Args[3:], config)
    if err != nil {
        panic(err)
    }
    go func() {
        for n := 0; ; n++ {
            producer.Input() <- &sarama.ProducerMessage{Topic: "t", Value: sarama.StringEncoder(fmt.Sprint(name, "-", n))}
            time.Sleep(2 * time.Millisecond)
        }
    }()
    go func() {
        for it := range producer.Errors() {
            fmt.Fprintln(os.Stderr, it.Err)
        }
    }()
    for it := range producer.Successes() {
        fmt.Println(it.Value)
    }
}

func main() {
    for name := range 8 {
        go write(name)
    }
    select {}
}
"""


def judge(cluster, fault, client_id="billing"):
    (source := cluster.folder / "main.go").write_text(SARAMA)
    subprocess.run(
        ["go", "build", "-o", program := cluster.folder / "sarama", source],
        cwd=HERE / "programs/stock/traced",
        check=True,
    )
    cluster.sync_ms = dict.fromkeys((1, 2, 3), 30)
    cluster.grow(3), cluster.create("t", "--partitions 9")
    said, errors = cluster.folder / "confirmed", cluster.folder / "errors"
    command = [program, "30s" if FAULT else "29s", client_id, f"{host(2)}:9092", f"{host(3)}:9092"]
    writers = subprocess.Popen(command, stdout=said.open("w"), stderr=errors.open("w"))
    assert until(30, lambda: said.stat().st_size > 60000), "the writers do not write"
    fault(), time.sleep(12), writers.kill()
    stored, confirmed = Counter(with_epochs(cluster)), set(said.read_text().split()[:-1])
    values = Counter(value for value, _ in stored)
    lost, again = confirmed - set(values), [it for it in confirmed if values[it] > 1]
    twice = [it for it in stored if stored[it] > 1 and it[0] in confirmed]
    return (lost or twice) and (
        f"of {len(confirmed)} confirmed records {len(lost)} are lost, and {len(twice)} stored twice in one epoch: {twice[:3]}"
        f" ({len(again)} in two epochs, which is known)"
    )


def with_epochs(cluster):
    """Every value in t, with its producer's epoch."""
    for (topic, index), it in view(ask(2, *METADATA).data).partitions.items():
        offset, batches = 0, topic == "t"
        while batches:
            reply = ask(
                it.leader, 1, 4, pack("iiiib", -1, 300, 1, 1 << 24, 0) + about("t", pack("qi", offset, 1 << 24), index)
            )
            assert reply.take("i") == reply.partition("hqqi")[0] == 0
            for batch in (batches := list(Reply(reply.blob()).batches())):
                offset = batch.last_offset + 1
                yield from ((record.value.decode(), batch.producer_epoch) for record in batch.records)


@case
def wide_sarama_stores_twice(cluster):
    """P12. The producers have a client id of their own and a time-out of 30 s, and the topic has nine partitions. A broker
    is killed. In the control it is killed too, and the time-out is 29 s."""
    return judge(cluster, lambda: cluster.end(1))


@case
def wide_sarama_stores_twice_after_a_reset(cluster):
    """The same, but only the connections to one broker are reset."""
    return judge(cluster, reset)


@case
def wide_sarama_stores_twice_after_a_stop(cluster):
    """The same, but a broker is stopped cleanly, and they have the stock id."""
    return judge(cluster, lambda: cluster.stop(1), "sarama")
