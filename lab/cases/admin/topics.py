"""Topics' names and configs."""

import struct
import subprocess
import time

from shoal_rig.codec import CODEC, NO_ANSWER, Reply, about, batch, blob, pack, unsigned
from shoal_rig.shell import until
from support.commands import asking, do, headline, must, status_at
from support.placement import place
from support.requests import fetched, produce_at, put
from support.rig import FAULT, ask, case, connect, frame, host
from support.stock_clients import build_go

MESSAGE_TOO_LARGE, INVALID_TIMESTAMP, GZIP, APPEND_TIME = 10, 32, 1, 0x08
SARAMA_LISTER = """package main

import (
    "fmt"
    "os"
    "strings"
    "time"

    "github.com/IBM/sarama"
)

func main() {
    for range 10 {
        go func() {
            admin, _ := sarama.NewClusterAdmin(strings.Split(os.Args[1], ","), sarama.NewConfig())
            for ; ; time.Sleep(100 * time.Millisecond) {
                if topics, err := admin.ListTopics(); err == nil {
                    fmt.Println(topics["t"].ConfigEntries["retention.ms"] != nil)
                }
            }
        }()
    }
    select {}
}
"""


@case
def sarama_lists_topics_without_their_configs(cluster):
    """Sarama lists the topics again and again, while the controller is cut off from the other brokers, thrice."""
    program = build_go(cluster, SARAMA_LISTER)
    cluster.segment(3), cluster.grow(3), cluster.create("t")
    assert cluster.cli("topic set t retention.ms=999999999").returncode == 0
    seeds = ",".join(f"{host(broker)}:9092" for broker in cluster.running)
    lister = subprocess.Popen([program, seeds], stdout=subprocess.PIPE, text=True)
    for _ in range(3):
        time.sleep(2)
        if FAULT:
            cluster.cut([until(10, cluster.controller)])
        time.sleep(7)
        cluster.mend()
        assert cluster.healthy()
    lister.kill()
    answers = lister.communicate()[0].split()
    assert "true" in answers, "Sarama got no list"
    wrong = answers.count("false")
    return wrong and f"{wrong} of {len(answers)} lists without an error show the topic without its retention"


@case
def long_name(cluster):
    """One Fetch names 60,000 partitions of a topic whose name is 4 MB long."""
    cluster.grow(1)
    partitions = b"".join(struct.pack(">iiqiqib", n, -1, 0, -1, -1, 1000, 0) for n in range(60_000))
    topic = unsigned(4_000_001) + b"a" * 4_000_000 + unsigned(60_001) + partitions + b"\0"
    with connect(1) as link:
        try:
            link.sendall(
                frame(1, 12, struct.pack(">biiiibii", 0, -1, 0, 1, 1 << 20, 0, 0, -1) + b"\2" + topic + b"\1\1\0")
            )
        except OSError:
            pass
        time.sleep(0.5)
    try:
        ask(1, 18, 0, b"", timeout=1)
    except NO_ANSWER:
        return "the broker answers nobody"


@case(ci=True)
def name_stays_held_after_its_broker_is_back(cluster):
    """P122. A single copy's broker is down at the deletion. It starts at another address without its disk, and then with it."""
    cluster.grow(4), place(cluster, "t", [4]), must(cluster, "produce t", "v\n"), cluster.end(4), time.sleep(8)
    must(cluster, "topic delete t --yes"), cluster.harm(5)
    if FAULT:
        cluster.start(5, id=4, rack="r1")
        assert until(40, lambda: status_at(cluster, 5).get("registered")), "it did not return"
        cluster.stop(5)
    cluster.start(4)
    assert cluster.healthy()
    if not until(30, lambda: cluster.cli("topic create t").returncode == 0):
        return f"the broker is back on its disk, the status is Healthy, and yet `{cluster.cli('topic create t').stderr.strip()}`"


@case(ci=True)
def status_hides_a_name_that_a_drained_broker_holds(cluster):
    """P122. A single copy's broker dies, its topic is deleted, and it is drained. By the runbook the status tells of a held name."""
    cluster.grow(4), place(cluster, "t", [4]), must(cluster, "produce t", "v\n")
    cluster.end(4) if FAULT else cluster.stop(4)
    time.sleep(8), must(cluster, "topic delete t --yes"), must(cluster, "drain 4")
    assert until(150, lambda: len(status_at(cluster, 1)["brokers"]) == 3), "it was not forgotten"
    made, status = cluster.cli("topic create t"), cluster.cli("status").stdout
    if made.returncode and "recreation" not in status:
        return f"the status says only `{status.splitlines()[0]}`, and a creation gets `{made.stderr.strip()}`"


@case
def configs_do_what_their_page_says(cluster):
    """P21, P120. Each is set, as a topic's own or as the cluster's default, and is tried by the very next write."""
    cluster.grow(1), cluster.create("t")
    for words, records, due in [
        ("settings set message.max.bytes=2KiB", batch(b"k", b"v" * 3000), MESSAGE_TOO_LARGE),
        ("topic set t Max.Message.Bytes=4KiB", batch(b"k", b"v" * 3000), 0),
        ("topic unset t max.message.bytes", batch(b"k", b"v" * 3000), MESSAGE_TOO_LARGE),
        ("topic set t message.timestamp.before.max.ms=1h", batch(b"k", b"v", age_s=4000), INVALID_TIMESTAMP),
        ("topic set t message.timestamp.after.max.ms=1min", batch(b"k", b"v", age_s=-400), INVALID_TIMESTAMP),
        ("topic set t message.timestamp.type=LogAppendTime compression.type=GZIP", batch(b"k", b"last", age_s=4000), 0),
    ]:
        do(cluster, words)
        if (error := ask(1, 0, 3, pack("hhi", -1, -1, 5000) + about("t", blob(records))).partition("h")) != due:
            return f"after `shoal {words}` a write gets error {error}"
    (last,) = Reply(fetched(cluster, 1, 1 << 20, 1 << 20)).batches()
    if last.attributes & (CODEC | APPEND_TIME) != GZIP | APPEND_TIME or last.records[0].value != b"last":
        return f"the last batch is {last}"
    refused = "unclean.leader.election.enable=true", "remote.copy.lag.ms=5"
    return (taken := [it for it in refused if cluster.cli(f"topic set t {it}").returncode == 0]) and f"it takes {taken}"


def write_under_an_old_name(cluster, act):
    cluster.segment(9), cluster.grow(5), time.sleep(3), cluster.grow(8), place(cluster, "t", [6, 7, 8])
    assert put(cluster, "t", batch(b"k", b"old"))
    cluster.cut([6, 7, 8]), time.sleep(8)
    with asking(cluster, [1, 2, 3]):
        assert until(30, lambda: cluster.cli("topic delete t --yes").returncode == 0)
        FAULT and act()
        if not until(40, lambda: cluster.cli("topic create t --partitions 1").returncode == 0):
            return None
        if produce_at(6, "t", batch(b"k", b"invoice")) is None:
            return None
        cluster.mend(), time.sleep(25)
        return (
            "invoice" not in cluster.read("t")
            and f"a write to t was acknowledged after its creation, and is not there: {headline(cluster)}"
        )


@case
def draining_frees_a_name_that_still_takes_writes(cluster):
    """P122, P2. A topic's three brokers are cut off. It is deleted, they are drained, and it is made again. The control does not drain."""
    return write_under_an_old_name(
        cluster, lambda: [cluster.cli(f"drain {broker}", seconds=20) for broker in (6, 7, 8)]
    )


@case(ci=True)
def replacement_frees_a_name_that_still_takes_writes(cluster):
    """P122, P2. The same, but one of the three is taken for dead, and a new machine is started with its id."""
    return write_under_an_old_name(cluster, lambda: (cluster.harm(9), cluster.start(9, id=8, rack="r2")))
