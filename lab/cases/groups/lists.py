"""Lists of groups while coordinators move."""

import struct
import subprocess
import time
from collections import Counter
from contextlib import suppress
from threading import Thread

from confluent_kafka import ConsumerGroupTopicPartitions, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient
from shoal_rig.codec import crc32c, pack, string
from shoal_rig.shell import each, until
from support.commands import cli_at
from support.disks import segments_with
from support.groups import commit_as_outsider, commit_group, commit_partitions, coordinator
from support.paths import TARGET
from support.placement import SEEDS
from support.rig import FAULT, ask, case, connect, host, hundred_records
from support.seals import KEY, PREAMBLE, SEAL, SEALED, with_seal
from support.stock_clients import build_go, servers


@case(ci=True)
def unreadable_coordinator_is_not_told(cluster):
    """P75. A stored commit gets a key that makes no sense, with sound checksums. The control rewrites it as it was."""
    cluster.grow(1), cluster.create("t"), coordinator(cluster, "marked", 0)
    with connect(1) as link:  # So many that the first is in a segment.
        assert not any(commit_partitions(link, "marked", [0], "n" * 4000) for _ in range(2000))
    time.sleep(17), cluster.stop(1)  # after a checkpoint
    (file,) = segments_with(cluster, 1, b"marked")
    stored, position = bytearray(file.read_bytes()), PREAMBLE
    name = stored.index(b"marked")
    while (end := position + SEAL + 12 + struct.unpack_from(">i", stored, position + SEAL + 8)[0]) < name:
        position = end
    if FAULT:
        stored[name - 2 : name + 6] = b"\x7f" + b"\xff" * 7
    records = stored[position + SEAL : end]
    records[SEALED - 4 : SEALED] = pack("I", crc32c(records[SEALED:]))
    stored[position:end] = with_seal(records, stored[KEY], position)
    file.write_bytes(stored), cluster.start(1)
    if until(10, lambda: "cannot read" in (cluster.folder / "1.log").read_text()):
        time.sleep(10)
        return cluster.healthy(5) and "the coordinator cannot read its log, and the status is Healthy"
    assert commit_partitions(connect(1), "marked", [0]) == 0


@case
def groups_vanish_while_moving(cluster):
    """The tool's ListGroups to the coordinator is lost until the group has moved, and then gets through."""
    cluster.segment(3), cluster.grow(3), cluster.create("t")
    assert cluster.cli("group seek g t start").returncode == 0
    coordinator = ask(1, 10, 0, string("g")).take("hi")[1]
    wrong = set()
    cluster.drop(coordinator, "tcp dport 9092 @th,288,16 16")  # the API's key, behind a header of 32 bytes
    runs = []
    for words in ["list", "describe g"] * 2:
        command = [cluster.shoal, "group", *words.split(), "--bootstrap", f"{host(coordinator % 3 + 1)}:9092"]
        runs.append(subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True))
        time.sleep(0.05)
    time.sleep(0.5)
    if FAULT:
        cluster.pause(coordinator, 4500)
    cluster.mend()
    for run in runs:
        said = run.communicate()[0].strip()
        if "no group" in said and (run.returncode == 0 or "describe" in run.args):
            wrong.add(f"`{run.args[2]}` exits {run.returncode} with: {said}")
    return "; ".join(sorted(wrong))


KAFKA_GO_LISTER = """package main

import (
    "context"
    "fmt"
    "os"
    "strings"
    "time"

    "github.com/segmentio/kafka-go"
)

func main() {
    client := kafka.Client{Addr: kafka.TCP(strings.Split(os.Args[1], ",")...)}
    for ; ; time.Sleep(50 * time.Millisecond) {
        list, err := client.ListGroups(context.Background(), &kafka.ListGroupsRequest{})
        if err == nil && list.Error == nil {
            fmt.Println(len(list.Groups))
        }
    }
}
"""


@case
def kafka_go_lists_some_groups_without_an_error(cluster):
    """kafka-go lists 100 groups again and again, while one broker is cleanly restarted."""
    program = build_go(cluster, KAFKA_GO_LISTER)
    cluster.grow(3)
    cluster.create("t")
    for group in range(100):
        assert until(20, lambda group=group: commit_as_outsider(f"g{group}"))
    time.sleep(3)
    lister = subprocess.Popen([program, SEEDS], stdout=subprocess.PIPE, text=True)
    time.sleep(1)
    if FAULT:
        cluster.stop(3)
        cluster.start(3)
    time.sleep(45)
    lister.kill()
    counts = [int(line) for line in lister.communicate()[0].split()]
    assert counts, "kafka-go got no list"
    short = [count for count in counts if count < 100]
    return short and f"{len(short)} of {len(counts)} lists without an error lack groups: as few as {min(short)} of 100"


@case
def group_list_misses_groups(cluster):
    """P16. A broker is paused for 4 s, and the groups are listed meanwhile. The command must list them all, or fail."""
    hundred_records(cluster)
    names = [f"group-{number}-" for number in range(30)]
    assert all(commit_group(cluster, name, 1) for name in names)
    paused, asked = sorted(cluster.running, key=lambda broker: broker == cluster.controller())[:2]
    for _ in range(4):
        (pause := Thread(target=cluster.pause, args=[paused, 4000 if FAULT else 1])).start(), time.sleep(1.5)
        listed = cli_at(cluster, asked, "group list")
        if not listed.returncode and (missing := sum(name not in listed.stdout for name in names)):
            return f"it exits with 0, and leaves out {missing} of 30 groups"
        pause.join(), cluster.healthy(), until(40, lambda: ask(paused, 16, 0, b"").take("hi")[1])


@case
def stock_list_misses_groups_in_a_clean_restart(cluster):
    """P16. librdkafka lists 200 groups again and again, while each broker is stopped cleanly and started."""
    cluster.grow(3), cluster.create("t")
    admin = AdminClient(servers(cluster))
    for number in range(200):
        offsets = ConsumerGroupTopicPartitions(f"g{number}", [TopicPartition("t", 0, 0)])
        admin.alter_consumer_group_offsets([offsets])[f"g{number}"].result(30)
    counts, end = [], time.monotonic() + 90

    def goes_on():
        return time.monotonic() < end and min(counts, default=200) == 200

    def restarts():
        for broker in (1, 2, 3) * 20:
            if FAULT and goes_on():
                cluster.stop(broker), cluster.start(broker), cluster.healthy(), time.sleep(3)

    def lists():
        while goes_on():
            with suppress(KafkaException):
                listed = admin.list_consumer_groups(request_timeout=3).result()
                listed.errors or counts.append(len(listed.valid))
            time.sleep(0.002)

    each(lambda work: work(), [restarts, lists])
    return min(counts) < 200 and f"list {len(counts)} has {min(counts)} of the 200 groups, and no error"


JAVA_LISTER = """import java.util.*; import org.apache.kafka.clients.admin.*;
public class Lister { public static void main(String[] words) {
  for (String kind : List.of("transactions", "groups")) new Thread(() -> {
    Admin admin = Admin.create(Map.of("bootstrap.servers", words[0]));
    while (true) try {
      Thread.sleep(5);
      var names = kind.equals("groups")
        ? admin.listGroups().all().get().stream().map(GroupListing::groupId)
        : admin.listTransactions().all().get().stream().map(TransactionListing::transactionalId);
      System.out.println(kind + ":" + names.distinct().count());
    } catch (Exception e) { System.out.println(kind + ":" + e.getCause().getClass().getSimpleName()); e.printStackTrace(); }
  }).start();
}}"""


@case(ci=True)
def lists_fail_in_a_clean_restart(cluster):
    """P15. Java's admin client lists 40 groups and 40 transactional ids again and again, while three brokers restart cleanly one
    by one. Every list must name all. In the control no broker restarts."""
    cluster.grow(3), cluster.create("t")
    for number in range(40):
        commit_group(cluster, f"g{number}", 0)
    each(
        lambda number: Producer(servers(cluster) | {"transactional.id": f"x{number}"}).init_transactions(60), range(40)
    )
    (source := cluster.folder / "Lister.java").write_text(JAVA_LISTER)
    line, said = ["java", "-XX:-UsePerfData", "-cp", TARGET / "java-client/*", source, SEEDS], cluster.folder / "lists"
    lister = subprocess.Popen(line, stdout=said.open("w"), stderr=(cluster.folder / "java.log").open("w"))
    whole = {"groups:40", "transactions:40"}
    assert until(90, lambda: whole <= set(said.read_text().split())), "the lister did not start"
    for broker in (1, 2, 3) * FAULT:
        cluster.stop(broker), time.sleep(1), cluster.start(broker)
        assert cluster.healthy()
        time.sleep(3)
    before = len(said.read_text())
    assert until(30, lambda: whole <= set(said.read_text()[before:].split())), "the lists have stopped"
    lister.kill()
    answers = Counter(said.read_text().split("\n")[:-1])
    # Java fails by itself, as on Kafka, if a broker that it means to ask is missing from its own cache.
    own = (cluster.folder / "java.log").read_text().count("handleNodeUnavailable")
    answers -= Counter({"transactions:IllegalArgumentException": own})
    return answers.keys() != whole and f"the lists were {dict(answers)}"
