"""Sarama's retries and its admin client."""

import subprocess
import time
from collections import Counter

from shoal_rig.codec import METADATA, Reply, about, pack, view
from shoal_rig.shell import until
from support.groups import commit_as_outsider
from support.network import reset
from support.paths import PROGRAMS
from support.placement import lay_out
from support.rig import FAULT, HERE, ask, case, host
from support.stock_clients import server_list

WIDE_SARAMA = """package main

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


def judge_wide(cluster, fault, client_id="billing"):
    (source := cluster.folder / "main.go").write_text(WIDE_SARAMA)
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


@case(ci=True)
def wide_sarama_stores_twice(cluster):
    """P12. The producers have a client id of their own and a time-out of 30 s, and the topic has nine partitions. A broker
    is killed. In the control it is killed too, and the time-out is 29 s."""
    return judge_wide(cluster, lambda: cluster.end(1))


@case
def wide_sarama_stores_twice_after_a_reset(cluster):
    """The same, but only the connections to one broker are reset."""
    return judge_wide(cluster, reset)


@case
def wide_sarama_stores_twice_after_a_stop(cluster):
    """The same, but a broker is stopped cleanly, and they have the stock id."""
    return judge_wide(cluster, lambda: cluster.stop(1), "sarama")


def judge_named(cluster, command, fault):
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


NAMED_SARAMA = """package main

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


def sarama(cluster):
    (source := cluster.folder / "main.go").write_text(NAMED_SARAMA)
    program = cluster.folder / "sarama"
    subprocess.run(["go", "build", "-o", program, source], cwd=HERE / "programs/stock/traced", check=True)
    return [program, "billing" if FAULT else "sarama", f"{host(2)}:9092", f"{host(3)}:9092"]


@case(ci=True)
def named_sarama_stores_twice(cluster):
    """P12. Idempotent producers of Sarama 1.45.2 have a client id of their own and a time-out of 30 s. Their leader is
    killed once. In the control it is killed too, and they have the stock id."""
    return judge_named(cluster, sarama(cluster), lambda: cluster.end(1))


@case
def named_sarama_stores_twice_after_a_reset(cluster):
    """The same, but only their connections are reset."""
    return judge_named(cluster, sarama(cluster), reset)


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
    time.sleep(3), subprocess.Popen([program, server_list(cluster)], stdout=said.open("w"))
    assert until(10, lambda: said.read_text().endswith("1 <nil>\n"))
    FAULT and cluster.cut([3])
    time.sleep(7), cluster.mend()
    assert cluster.healthy()
    if not until(30, lambda: said.read_text().endswith("1 <nil>\n")):
        return (
            f"the cluster has been healthy for 30 s, and each list fails with{said.read_text().split(':')[-1]}".strip()
        )


OLDER_SARAMA = """package main

import (
    "fmt"
    "os"
    "time"

    "github.com/IBM/sarama"
)

func main() {
    config := sarama.NewConfig()
    config.Producer.Idempotent, config.Producer.RequiredAcks, config.Net.MaxOpenRequests = true, sarama.WaitForAll, 1
    config.Producer.Return.Successes = true
    producer, err := sarama.NewAsyncProducer(os.Args[1:2], config)
    if err != nil {
        panic(err)
    }
    go func() {
        for n := 0; ; n++ {
            value := make([]byte, 10)
            if n%500 == 499 && n < 4000 && os.Args[2] == "True" {
                value = make([]byte, 200_000)
            }
            producer.Input() <- &sarama.ProducerMessage{Topic: "t", Value: sarama.ByteEncoder(value)}
            time.Sleep(2 * time.Millisecond)
        }
    }()
    for range 4 {
        stored, failed := 0, 0
        for end := time.Now().Add(10 * time.Second); time.Now().Before(end); {
            select {
            case <-producer.Successes():
                stored++
            case <-producer.Errors():
                failed++
            case <-time.After(time.Second):
            }
        }
        fmt.Println(stored, failed)
    }
}
"""


@case
def one_refusal_stops_an_older_sarama(cluster):
    """P59. No fault. Four idempotent producers of Sarama 1.45.2 each send 400 records a second, and eight of
    the first 4,000 are too large. They must get over that. In the control none is too large."""
    (source := cluster.folder / "main.go").write_text(OLDER_SARAMA)
    program = cluster.folder / "sarama"
    subprocess.run(["go", "build", "-o", program, source], cwd=HERE / "programs/stock/traced", check=True)
    cluster.sync_ms = dict.fromkeys((1, 2, 3), 10)  # so that records wait in the client
    cluster.grow(3), cluster.create("t", "--partitions 6 --config max.message.bytes=100000")
    producers = [subprocess.Popen([program, f"{host(1)}:9092", str(FAULT)], stdout=subprocess.PIPE) for _ in range(4)]
    last = [tuple(map(int, it.communicate()[0].split()[-2:])) for it in producers]
    return any(failed for _, failed in last) and f"in the last 10 s of 40, so many were stored and failed: {last}"
