"""Idempotent producers whose retries a broker takes for those of a KafkaJS that has lost count."""

import subprocess
import time
from collections import Counter

from kafkajs_racks import lead
from rig import FAULT, HERE, case, host
from shoal_rig.shell import sh, until
from split_sends_and_cuts import kafkajs, lay_out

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
    config.Producer.Return.Successes, config.Producer.Return.Errors = true, false
    config.ClientID, config.Producer.Retry.Max, config.Producer.Timeout = os.Args[1], 100, 30*time.Second
    producer, err := sarama.NewAsyncProducer(os.Args[2:], config)
    if err != nil {
        panic(err)
    }
    go func() {
        for n := 0; ; n++ {
            producer.Input() <- &sarama.ProducerMessage{Topic: "t", Value: sarama.StringEncoder(fmt.Sprint(name, "-", n))}
            time.Sleep(5 * time.Millisecond)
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


def judge(cluster, command, fault):
    """Runs writers that print each confirmed WRITER-NUMBER through one fault, and compares that with the log."""
    cluster.sync_ms = dict.fromkeys((1, 2, 3), 30)
    cluster.grow(3), lay_out(cluster, "t", [1, 2, 3])
    writers = subprocess.Popen(command, stdout=(said := cluster.folder / "confirmed").open("w"))
    assert until(30, lambda: said.stat().st_size > 5000), "the writers do not write"
    fault(), time.sleep(18), writers.kill()
    log, confirmed = cluster.read("t"), set(said.read_text().split()[:-1])
    stored, last, late = Counter(log), {}, 0
    for writer, number in (it.split("-") for it in stored if it in confirmed):
        late += int(number) < last.get(writer, 0)
        last[writer] = int(number)
    lost, twice = confirmed - set(stored), [it for it in stored if it in confirmed and stored[it] > 1]
    places = {it: [at for at, value in enumerate(log) if value == it] for it in twice[:2]}
    return (lost or twice or late) and (
        f"of {len(confirmed)} confirmed records {len(lost)} are lost, {late} out of order, and {len(twice)} stored twice: {places}"
    )


def sarama(cluster):
    (source := cluster.folder / "main.go").write_text(SARAMA)
    program = cluster.folder / "sarama"
    subprocess.run(["go", "build", "-o", program, source], cwd=HERE / "programs/stock/traced", check=True)
    return [program, "billing" if FAULT else "sarama", f"{host(2)}:9092", f"{host(3)}:9092"]


def reset():
    sh(f"ss -K dst {host(1)} dport = 9092 > /dev/null")


@case
def named_sarama_stores_twice(cluster):
    """P12. Idempotent producers of Sarama 1.45.2 have a client id of their own and a time-out of 30 s. Their leader is
    killed once. In the control it is killed too, and they have the stock id."""
    return judge(cluster, sarama(cluster), lambda: cluster.end(1))


@case
def named_sarama_stores_twice_after_a_reset(cluster):
    """The same, but only their connections are reset."""
    return judge(cluster, sarama(cluster), reset)


@case
def deleted_batches_fail_new_sends_of_kafkajs(cluster):
    """P15. An idempotent KafkaJS wrote under four earlier leaders, and those records have been deleted. One answer is
    then lost with its connection while other sends wait. In the control nothing was deleted."""
    cluster.grow(3), lay_out(cluster, "t", [1, 2, 3])
    step = kafkajs([2], '{"idempotent": true, "maxInFlightRequests": 1}')
    for n, replicas in enumerate([[2, 1, 3], [1, 2, 3]] * 2):
        assert step(f"send(to('t', 'old{n}-', 0))") == "ok"
        lead(cluster, replicas), time.sleep(1)
    assert step("send(to('t', 'recent', 0))") == "ok"
    FAULT and cluster.delete_records("t", 4)
    time.sleep(2)
    cluster.drop(1, f"ip saddr {host(1)} tcp sport 9092")
    sends = "[0, 1, 2, 3, 4, 5, 6, 7].map(n => producer.send(to('t', `new${n}-`, 0)))"
    assert step(f"connect().then(() => void (all = Promise.allSettled({sends})))") == "ok"
    time.sleep(0.5), reset(), sh("nft flush ruleset")
    assert step("connect().then(() => all)") == "ok"
    missing = sorted({f"new{n}-0" for n in range(8)} - set(cluster.read("t")))
    return missing and f"{missing} were refused for good, although they repeat nothing"


@case
def lost_refusal_lets_kafkajs_store_twice(cluster):
    """P12. Two sends of one record are under way, and the leader never changes. The first one's answer is lost with its
    connection, and so is the answer to its retry. In the control only the first answer is lost."""
    cluster.grow(3), lay_out(cluster, "t", [1, 2, 3])
    step = kafkajs([2], '{"idempotent": true, "maxInFlightRequests": 1, "retry": {"initialRetryTime": 3000}}')
    assert step("send(to('t', 'early', 0))") == "ok"
    cluster.drop(1, answers := f"ip saddr {host(1)} tcp sport 9092 ip length 105")  # those to Produce
    sends = "['a', 'b'].map(it => producer.send(to('t', it, 0)).then(() => 'ok', error => error.message))"
    assert step(f"connect().then(() => void (both = {sends}))") == "ok"
    time.sleep(0.5), reset(), sh("nft flush ruleset")
    assert step("connect().then(() => Promise.race(both))") == "ok"
    if FAULT:
        cluster.drop(1, answers), time.sleep(6), reset(), sh("nft flush ruleset")
    said = step("connect().then(() => Promise.all(both)).then(it => { throw Error(it) })")
    return len(log := cluster.read("t")) > 3 and f"the sends said {said}, and the log holds {log}"
