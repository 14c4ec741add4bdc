"""kafka-go and franz-go."""

import subprocess
import time

from shoal_rig.shell import until
from support.requests import offset_at
from support.rig import FAULT, case, host
from support.stock_clients import NearReader, build_go
from support.transactions import transactional

READER = """package main

import ("context"; "fmt"; "os"; "github.com/segmentio/kafka-go")

func main() {
    reader := kafka.NewReader(kafka.ReaderConfig{Brokers: os.Args[1:], Topic: "t", IsolationLevel: kafka.ReadCommitted})
    for {
        if it, err := reader.ReadMessage(context.Background()); err == nil {
            fmt.Printf("%q\\n", it.Value)
        }
    }
}
"""


@case(fails='it has read "a" ".x00')
def kafka_go_reads_markers_as_records(cluster):
    """P11. Of three transactions the second is aborted. The control writes without transactions."""
    program, producer = build_go(cluster, READER), transactional(cluster)
    for value in "abc" * FAULT:
        producer.begin_transaction(), producer.produce("t", value), producer.flush()
        producer.abort_transaction() if value == "b" else producer.commit_transaction()
    FAULT or cluster.cli("produce t", "a\nc\n")
    read = subprocess.run(["timeout", "13", program, f"{host(1)}:9092"], text=True, capture_output=True).stdout.split()
    return read != ['"a"', '"c"'] and f"it has read {' '.join(read)}"


DRAINER = """package main

import ("context"; "os"; "github.com/segmentio/kafka-go")

func main() {
    reader := kafka.NewReader(kafka.ReaderConfig{Brokers: os.Args[1:], Topic: "t", IsolationLevel: kafka.ReadCommitted})
    for {
        if _, err := reader.ReadMessage(context.Background()); err == nil && reader.Lag() == 0 {
            return
        }
    }
}
"""


@case
def kafka_go_reaches_an_end_of_markers(cluster):
    """It reads until its lag is zero, which it never is if the last marker is kept from it."""
    program, producer = build_go(cluster, DRAINER), transactional(cluster)
    producer.begin_transaction(), producer.produce("t", "a"), producer.commit_transaction()
    time.sleep(1)
    return (
        subprocess.run(["timeout", "13", program, f"{host(1)}:9092"]).returncode != 0
        and "after 13 s its lag is not zero"
    )


@case
def tiering_strands_franz_go(cluster):
    """A consumer of franz-go names its rack, and is busy until its next records are only in the object store. It must read on."""
    (cluster.folder / "objects").mkdir()
    cluster.flags = dict.fromkeys((1, 2, 3), f"--object-store {cluster.folder}/objects")
    cluster.grow(3)
    reader = NearReader(cluster, f"--set remote.storage.enable=true --set local.retention.ms={'4s' if FAULT else '1h'}")
    reader.gate.touch()
    reader.write(20)
    assert until(20, lambda: offset_at(1, "t", -4)[2] == reader.written) or not FAULT, "the records stayed on the disks"
    reader.gate.unlink()
    return reader.verdict("it began to poll again")


@case
def retention_strands_franz_go(cluster):
    """A consumer of franz-go names its rack, and is busy until its next records have expired. It must get the later ones."""
    cluster.grow(3)
    reader = NearReader(cluster, "--set retention.ms=3s --set segment.ms=1s" if FAULT else "")
    reader.gate.touch()
    reader.write(20)
    assert until(20, lambda: offset_at(1, "t", -2)[2] == reader.written) or not FAULT, "nothing expired"
    assert cluster.cli("topic set t retention.ms=1d").returncode == 0, "the retention was not raised"
    reader.gate.unlink()
    return reader.verdict("it began to poll again")
