"""Members' requests that arrive over closed sockets."""

import os
import subprocess
import time

from shoal_rig.codec import batch
from shoal_rig.shell import until
from support.groups import coordinator
from support.network import deliver_late, lose_next
from support.paths import PROGRAMS, TARGET
from support.requests import put
from support.rig import FAULT, case
from support.stock_clients import Java, server_list

MEMBER = """
import java.util.*; import org.apache.kafka.clients.consumer.*; import org.apache.kafka.common.serialization.*;
public class Member { public static void main(String[] args) throws Exception {
  var settings = new HashMap<String, Object>();
  for (var arg : args) settings.put(arg.split("=")[0], arg.split("=")[1]);
  var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
  var lines = new Scanner(System.in); System.out.println("ready");
  for (String held = "";;) try {
    if (consumer.subscription().isEmpty() || System.in.available() > 0) consumer.subscribe(List.of(lines.nextLine().split(" ")));
    for (var record : consumer.poll(java.time.Duration.ofMillis(100))) System.out.println(record.value());
    if (!held.equals(held = "" + consumer.assignment())) System.out.println(held);
  } catch (Exception error) { System.out.println(error); System.exit(1); } } }"""


class Member:
    """A stock Java consumer. Each line that it is told is its new subscription."""

    def __init__(self, cluster, name, *settings):
        (source := cluster.folder / "Member.java").write_text(MEMBER)
        self.out = cluster.folder / name
        line = [
            "java",
            "-Xmx200m",
            "-XX:TieredStopAtLevel=1",
            "-XX:-UsePerfData",
            "-cp",
            f"{TARGET}/java-client/*",
            source,
            f"bootstrap.servers={server_list(cluster)}",
            "group.id=g",
            "auto.offset.reset=earliest",
            *settings,
        ]
        self.process = subprocess.Popen(
            line, text=True, stdin=subprocess.PIPE, stdout=self.out.open("w"), stderr=open(f"{self.out}.log", "w")
        )
        assert until(60, lambda: "ready" in self.said())

    def subscribe(self, topics):
        print(topics, file=self.process.stdin, flush=True)

    def said(self):
        return self.out.read_text().splitlines()


@case
def late_heartbeat_undoes_a_later_subscription(cluster):
    """P97. The first heartbeat of a Java member (group.protocol=consumer) is lost for a while, so it closes that connection and
    joins over another. It later subscribes to a second topic too, which is made only at the end. Then the first try arrives. It must go on reading both."""
    cluster.segment(3), cluster.grow(3), cluster.create("a")
    keeper = coordinator(cluster, "g", 0)
    member = Member(cluster, "m", "group.protocol=consumer", "request.timeout.ms=1500")
    FAULT and lose_next(cluster, keeper, 68)
    member.subscribe("a"), put(cluster, "a", batch(b"k", b"first"))
    assert until(20, lambda: "first" in member.said())
    member.subscribe("a b"), time.sleep(4)
    FAULT and deliver_late(cluster, keeper)
    cluster.create("b"), put(cluster, "b", batch(b"k", b"later"))
    return (
        not until(60, lambda: "later" in member.said())
        and f"it reads nothing of b for 60 s, with no error: {member.said()}"
    )


def is_caught(cluster, broker):
    return b"elements" in subprocess.check_output(f"{cluster.inside(broker)} nft list set ip cases cut", shell=True)


@case
def late_join_fences_a_static_members_successor(cluster):
    """P97. A static classic member is killed while its JoinGroup is under way. It is started again, and reads. Then the join arrives."""
    cluster.segment(3), cluster.grow(3), cluster.create("a")
    keeper = coordinator(cluster, "g", 0)
    first, second = (Member(cluster, name, "group.instance.id=i") for name in "mn")
    FAULT and lose_next(cluster, keeper, 11)
    first.subscribe("a"), time.sleep(2)
    assert not FAULT or until(20, lambda: is_caught(cluster, keeper))
    first.process.kill(), first.process.wait(), second.subscribe("a"), put(cluster, "a", batch(b"k", b"first"))
    assert until(20, lambda: "first" in second.said())
    FAULT and deliver_late(cluster, keeper)
    return until(10, second.process.poll) and f"the only member ends with {second.said()[-1][:120]}"


FRANZ = """package main
import ("bufio"; "context"; "fmt"; "os"; "strings"; "github.com/twmb/franz-go/pkg/kgo"; "github.com/twmb/franz-go/pkg/kmsg")
func main() { ctx := context.Background()
  c, _ := kgo.NewClient(kgo.SeedBrokers(strings.Split(os.Args[1], ",")...), kgo.TransactionalID("biller"))
  for lines := bufio.NewScanner(os.Stdin); lines.Scan(); { var err error
    switch lines.Text() {
    case "connect": _, err = kmsg.NewPtrListGroupsRequest().RequestWith(ctx, c)
    case "init": _, _, err = c.ProducerID(ctx)
    case "begin": err = c.BeginTransaction()
    case "commit": err = c.EndTransaction(ctx, kgo.TryCommit)
    default: err = c.ProduceSync(ctx, &kgo.Record{Topic: "t"}).FirstErr() }
    if err == nil { fmt.Println("ok") } else { fmt.Println(err) } } }"""


class Franz(Java):
    """A producer of franz-go that has a connection to each broker."""

    def __init__(self, cluster):
        (source := cluster.folder / "main.go").write_text(FRANZ)
        subprocess.run(
            ["go", "build", "-o", cluster.folder / "franz", source],
            cwd=PROGRAMS / "stock/in_rack",
            env=os.environ | {"GOPROXY": "off"},
            check=True,
        )
        self.process = subprocess.Popen(
            [cluster.folder / "franz", server_list(cluster)], text=True, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        self.do("connect")


@case
def late_start_fences_a_standby(cluster):
    """X6. A standby producer is connected. The active one is killed while its InitProducerId is under way. The standby starts, and
    commits. The late start arrives amid its next transaction. In the control the standby connects only after the kill."""
    cluster.segment(3), cluster.grow(3), cluster.create("t")
    broker = coordinator(cluster, "biller", 1)
    standby = FAULT and Franz(cluster)
    lose_next(cluster, broker, 22)
    (active := Java(cluster, "biller")).start("init")
    assert until(40, lambda: is_caught(cluster, broker))
    active.process.kill(), active.process.wait()
    standby = standby or Franz(cluster)
    standby.do("init", "begin", "send t x", "commit", "begin", "send t x")
    deliver_late(cluster, broker)
    return (told := standby.attempt("commit")) != "ok" and f"the only producer is told {told[:120]}"


STEPS = """const { Kafka, logLevel } = require('kafkajs');
(async () => { let t
  const p = new Kafka({ brokers: process.argv[1].split(','), logLevel: logLevel.NOTHING }).producer({ transactionalId: 'biller', maxInFlightRequests: 1 })
  for await (const line of require('readline').createInterface({ input: process.stdin })) try {
    const [step, group, offset] = line.split(' ')
    if (step == 'connect') await p.connect()
    else if (step == 'begin') t = await p.transaction()
    else if (step == 'send') await t.send({ topic: 't', messages: [{ value: 'x' }] })
    else if (step == 'offset') await t.sendOffsets({ consumerGroupId: group, topics: [{ topic: 't', partitions: [{ partition: 0, offset }] }] })
    else await t[step]()
    console.log('ok')
  } catch (error) { console.log(error.message) } })()"""


class KafkaJS(Java):
    def __init__(self, cluster):
        self.process = subprocess.Popen(
            ["node", "-e", STEPS, server_list(cluster)],
            text=True,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            env=os.environ | {"NODE_PATH": f"{TARGET}/node-client/node_modules"},
            stderr=subprocess.DEVNULL,
        )
        self.do("connect")


@case
def kafkajs_standby_cannot_send_offsets(cluster):
    """P59, X4. No fault. A standby connects before the producer that it later replaces. In the control it connects afterwards."""
    cluster.grow(3), cluster.create("t"), coordinator(cluster, "biller", 1)
    group = next(name for name in map("g{}".format, range(50)) if coordinator(cluster, name, 0) == 1)
    standby = FAULT and KafkaJS(cluster)
    KafkaJS(cluster).do("begin", "send", f"offset {group} 1", "commit")
    (standby := standby or KafkaJS(cluster)).do("begin", "send")
    return (told := standby.attempt(f"offset {group} 2")) != "ok" and f"its offsets fail with `{told}`"
