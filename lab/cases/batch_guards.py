"""What the guards of writes have got wrong."""

import os
import signal
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import KafkaException, Producer
from doors import do, produce
from exactly_once import commits, coordinator, librdkafka_apart_from_its_leader, servers
from folders import TARGET
from kafkajs_racks import lead
from mirrors import addresses
from quorums import place
from rig import FAULT, ask, case, connect, host
from rolling import LAST_RELEASE
from shoal_rig.codec import batch, compact_string, pack, string
from shoal_rig.shell import until

PASSWORD = "nothing-in-a-test-is-secret"


def kafkajs(cluster, script):
    """The lines that the body of an async function prints."""
    head = "const kafka = new (require('kafkajs').Kafka)({ brokers: process.argv[1].split(','), logLevel: 0 });"
    line = [
        "node",
        "-e",
        f"{head} const FAULT = {int(FAULT)}; (async () => {{ {script}; process.exit(0) }})()",
        servers(cluster),
    ]
    environment = os.environ | {"NODE_PATH": f"{TARGET}/node-client/node_modules"}
    return subprocess.check_output(line, env=environment, text=True, timeout=200).splitlines()


def hand_over(cluster, through, replicas):
    """Makes the first the leader of t. Only the broker `through`, which must be the last to have started, gets connections."""
    named = pack("iB", 0, len(replicas) + 1) + b"".join(pack("i", it) for it in replicas)
    ask(through, 45, 0, b"\0" + pack("i", 5000) + b"\2" + compact_string("t") + b"\2" + named + bytes(3))
    assert until(20, lambda: cluster.layout("t")[1] == replicas)
    election = pack("i", 1) + string("t") + pack("iii", 1, 0, 5000)
    assert until(20, lambda: ask(through, 43, 0, election) and cluster.leader("t") == replicas[0])


@case
def returning_leader_hangs_up_for_ever(cluster):
    """P23. Amid a transaction of librdkafka, the leadership moves away and back. No other client connects to the leader.
    In the control one does, once."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    name = next(name for name in map("b{}".format, range(99)) if coordinator(cluster, name, 1) != 1)
    biller = Producer({"bootstrap.servers": servers(cluster), "transactional.id": name, "log_level": 0})
    (
        biller.init_transactions(20),
        biller.begin_transaction(),
        biller.produce("t", "first"),
        biller.commit_transaction(20),
    )
    biller.begin_transaction(), biller.produce("t", "second")
    assert biller.flush(20) == 0
    FAULT or ask(1, 18, 0, b"")
    hand_over(cluster, 3, [2, 1, 3]), hand_over(cluster, 3, [1, 2, 3]), time.sleep(1)
    biller.produce("t", "third")
    if biller.flush(40):
        return "the producer cannot write for 40 s in a healthy cluster"
    assert commits(biller) and until(10, lambda: cluster.read("t") == ["first", "second", "third"])


@case
def upgrade_ends_anonymous_producers(cluster):
    """U1. ACLs let User:ANONYMOUS write on a plain listener. One broker has been upgraded. Twelve idempotent producers start,
    and write to a leader of the last release. In the control none has been upgraded."""
    new, cluster.shoal = cluster.shoal, LAST_RELEASE
    cluster.environment["SHOAL_ADMIN_PASSWORD"] = PASSWORD
    plain = "--sasl --listen-protocol PLAINTEXT --listener secure=SASL_PLAINTEXT://{}:9095"
    cluster.flags = {b: plain.format(host(b)) + " --super-users User:admin;User:ANONYMOUS" for b in (1, 2, 3)}
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    for words in "acl allow ANONYMOUS all --topic t", "acl allow ANONYMOUS all --cluster":
        assert (done := cluster.cli(words)).returncode == 0, done.stderr
    for broker in 1, 2, 3:
        cluster.flags[broker] = plain.format(host(broker))
        cluster.shoal = new if FAULT and broker == 3 else LAST_RELEASE
        cluster.stop(broker), cluster.start(broker)
        assert cluster.healthy()
    hand_over(cluster, 3, [1, 2, 3])
    errors = []
    for _ in range(12):
        producer = Producer({"bootstrap.servers": servers(cluster), "enable.idempotence": True, "log_level": 0})
        try:
            (
                producer.produce("t", "v", on_delivery=lambda error, _: error and errors.append(error.name())),
                producer.flush(20),
            )
        except (KafkaException, SystemError) as error:
            errors.append(str(error.__cause__ or error))
    stored = len(cluster.read("t"))
    return stored < 12 and f"{12 - stored} of 12 producers fail: {errors[:1]}"


@case
def redone_write_lets_an_aborted_one_in(cluster):
    """X2. Two writes of librdkafka are held up in the network, so it aborts. It redoes the first alone. Both old ones arrive
    before its new connection does. In the control they arrive after it."""
    biller, leader = librdkafka_apart_from_its_leader(cluster)

    def is_under_way():
        return subprocess.check_output(f"ss -Htn state fin-wait-1 dst {host(leader)}:9092", shell=True, text=True)

    cluster.drop(leader, "tcp dport 9092")
    biller.begin_transaction(), biller.produce("t", "invoice"), time.sleep(0.3), biller.produce("t", "aborted")
    assert biller.flush(2)
    biller.abort_transaction(20)
    assert (closed := is_under_way()), "the client has closed no connection"
    port = closed.split()[2].split(":")[1]
    biller.begin_transaction(), biller.produce("t", "invoice"), time.sleep(0.5)
    only = f"flush chain ip cases in; add rule ip cases in tcp dport 9092 tcp sport {'!=' * FAULT} {port} drop"
    subprocess.check_call(f"{cluster.inside(leader)} nft '{only}'", shell=True)
    assert until(30, lambda: not is_under_way()) if FAULT else biller.flush(20) == 0
    cluster.mend()
    assert until(30, lambda: not is_under_way())
    if not commits(biller):
        (
            biller.abort_transaction(20),
            biller.begin_transaction(),
            biller.produce("t", "invoice"),
            biller.commit_transaction(20),
        )
    assert until(10, lambda: "invoice" in cluster.read("t"))
    return cluster.read("t") != ["first", "invoice"] and f"a committed reader gets {cluster.read('t')}"


@case
def kafkajs_is_refused_for_good_over_a_header(cluster):
    """An idempotent KafkaJS sends pings that differ only in a header. One shares its request with a scan that is too large.
    The later pings must be taken. In the control the scan is small."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), place(cluster, "scans", [1, 2, 3]), time.sleep(1)
    said = kafkajs(
        cluster,
        """const producer = kafka.producer({ idempotent: true, maxInFlightRequests: 1 })
        const ping = n => ({ topic: 't', messages: [{ key: 'truck', value: 'alive', headers: { id: `${n}` } }] })
        const scan = { topic: 'scans', messages: [{ value: 'x'.repeat(FAULT ? 2e6 : 9) }] }
        await producer.connect()
        await producer.sendBatch({ topicMessages: [ping(0), scan] }).catch(() => {})
        for (let n = 1; n <= 20; n++) console.log(await producer.send(ping(n)).then(() => 'ok', error => error.type))""",
    )
    return said[-1] != "ok" and f"{20 - said.count('ok')} of 20 later pings fail with {said[-1]}"


SENDER = """const { Kafka, Partitioners, logLevel } = require('kafkajs')
const [brokers, name, traits, calls] = process.argv.slice(1)
const is = (trait) => traits.split(' ').includes(trait)
const kafka = new Kafka({ brokers: brokers.split(','), logLevel: logLevel.NOTHING })
const producer = kafka.producer({
  createPartitioner: Partitioners.DefaultPartitioner, idempotent: is('idempotent'), ...(is('once') && { retry: { retries: 0 } })
})
let isOver = false, call = 0
process.stdin.on('end', () => (isOver = true)).resume()
async function sends() {
  while (!isOver && call < +calls) {
    const id = call++, began = Date.now()
    const values = [...Array(is('keyed') ? 6 : is('keyless') ? 4 : 1).keys()].map((n) => `${name}.${id}.${n}`)
    const messages = values.map((value) => (is('keyless') ? { value } : { key: value, value }))
    const outcome = await producer.send({ topic: 't', messages }).then(() => 'ok', (e) => e.type || e.name)
    console.log(outcome, Date.now() - began, ...values)
    await new Promise((wake) => setTimeout(wake, is('parallel') ? 100 * Math.random() : 10))
  }
}
producer.connect().then(() => Promise.all([...Array(is('parallel') ? 20 : 1)].map(sends))).then(() => process.exit())"""


class Sender:
    def __init__(self, cluster, name, kind, calls=10**9):
        self.out = cluster.folder / f"{name}.out"
        self.process = subprocess.Popen(
            ["node", "-e", SENDER, addresses(cluster), name, kind, str(calls)],
            stdin=subprocess.PIPE,
            stdout=self.out.open("w"),
            env=os.environ | {"NODE_PATH": f"{TARGET}/node-client/node_modules"},
        )

    def wait(self):
        assert self.process.wait(60) == 0
        return [line.split() for line in self.out.read_text().splitlines()]

    def end(self):
        self.process.stdin.close()
        return self.wait()


def tally(cluster, sends):
    stored = Counter(line.split()[-1] for line in cluster.read("t"))
    confirmed = [value for outcome, _, *values in sends if outcome == "ok" for value in values]
    return {
        "confirmed": len(confirmed),
        "lost": sum(not stored[value] for value in confirmed),
        "doubled": sum(stored[value] > 1 for value in confirmed),
        "failed sends": dict(Counter(outcome for outcome, *_ in sends if outcome != "ok")),
    }


def unless_clean(counts):
    return (counts["lost"] or counts["doubled"] or counts["failed sends"]) and str(counts)


def with_another_topic(cluster):
    """Gives what moves the leader of that other topic. Those of `t` stay where they are."""
    cluster.grow(3), cluster.create("t", "--partitions 3"), cluster.grow(4), place(cluster, "other", [4, 2, 3])
    return lambda: (FAULT and cluster.stop(4), time.sleep(5))


@case
def another_topics_move_makes_kafkajs_lose_records(cluster):
    """P2. KafkaJS sends four records without keys in each call. A broker that has no part in its topic is stopped."""
    move = with_another_topic(cluster)
    sender = Sender(cluster, "a", "keyless")
    time.sleep(4), move()
    return unless_clean(tally(cluster, sender.end()))


@case
def new_kafkajs_loses_records_after_a_move(cluster):
    """P2. Ten such producers start one after another, 20 s after a restart is over, and each sends once."""
    with_another_topic(cluster)()
    FAULT and cluster.start(4)
    assert cluster.healthy()
    time.sleep(20)
    return unless_clean(tally(cluster, [it for n in range(10) for it in Sender(cluster, f"p{n}", "keyless", 1).wait()]))


def split_sends_through(cluster, stop):
    cluster.grow(3), cluster.create("t", "--partitions 12")
    kinds = [
        "single",
        "keyed",
        "keyless",
        "keyed parallel",
        "keyless parallel",
        "keyed idempotent",
        "keyless idempotent",
    ]
    senders = {kind: Sender(cluster, kind.replace(" ", "-"), kind) for kind in kinds}
    for broker in (1, 2, 3):
        time.sleep(6)
        if FAULT:
            stop(broker), cluster.start(broker)
            assert cluster.healthy()
    time.sleep(10)
    sends = {kind: sender.end() for kind, sender in senders.items()}
    counts = {kind: tally(cluster, it) | {"goes on": it[-1][0] == "ok"} for kind, it in sends.items()}
    wrong = {
        kind: it
        for kind, it in counts.items()
        if it["lost"] or not it["goes on"] or kind == "single" and it["failed sends"]
    }
    return wrong and f"confirmed records are lost, or sends fail for no reason: {wrong}"


@case
def split_sends_lose_records_in_a_rolling_restart(cluster):
    """P2. Seven producers of KafkaJS write with and without keys, idempotence and parallel sends, while each broker is restarted.
    Each must go on, and one that sends a record at a time must see no error."""
    return split_sends_through(cluster, cluster.stop)


@case
def split_sends_lose_records_in_crashes(cluster):
    """The same, but the brokers are killed."""
    return split_sends_through(cluster, lambda broker: (cluster.end(broker), time.sleep(3)))


@case
def dismissed_producer_never_hears_of_the_new_leader(cluster):
    """librdkafka writes to two topics with acks=0, at 1.3 times its quota. One topic's leader moves. The control has no quota."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), place(cluster, "stays", [1, 2, 3])
    FAULT and do(cluster, "quota set --for-client z --produce 100KB")
    producer = Producer({"bootstrap.servers": addresses(cluster), "acks": 0, "client.id": "z", "log_level": 0})
    (move := threading.Timer(3, lead, (cluster, [2, 1, 3]))).start()
    began, moved, late = time.monotonic(), None, 0
    for n in range(25 * 130):
        time.sleep(max(0, began + n / 130 - time.monotonic()))
        moved = moved or not move.is_alive() and time.monotonic()
        late += (is_late := bool(moved) and time.monotonic() > moved + 5)
        producer.produce("stays", bytes(1000)), producer.produce("t", b"late" if is_late else b"early")
    assert late and producer.flush(30) == 0
    time.sleep(12)
    missing = late - cluster.read("t").count("late")
    return missing > 0 and f"{missing} of {late} records that were sent over 5 s after the move are not stored"


@case
def slow_crowd_stalls_a_quick_producer(cluster):
    """P89. 450 producers each send 1 MB at 25 kB/s. Five of librdkafka write 30 kB at a time to another topic. The control has 200."""
    cluster.grow(3), place(cluster, "t", [1]), place(cluster, "quick", [1, 2, 3])
    write = memoryview(produce(batch(b"k", os.urandom(1_000_000))))
    links = [connect(1, timeout=90) for _ in range(450 if FAULT else 200)]

    def trickle(link):
        for at in range(0, len(write), 10_000):
            link.sendall(write[at : at + 10_000]), time.sleep(0.4)

    threads = [threading.Thread(target=trickle, args=(link,)) for link in links]
    [thread.start() for thread in threads]

    def longest_wait(pause):
        producer, waits = Producer({"bootstrap.servers": addresses(cluster), "log_level": 0}), []
        while any(thread.is_alive() for thread in threads):
            began = time.monotonic()
            producer.produce("quick", bytes(30_000)), producer.flush(90)
            waits.append(time.monotonic() - began), time.sleep(pause)
        return round(max(waits), 1)

    with ThreadPoolExecutor(5) as pool:
        waits = list(pool.map(longest_wait, (0.1, 0.2, 0.3, 0.5, 0.7)))
    return max(waits) > 5 and f"the quick producers waited up to {waits} s for one write"


@case
def abort_after_a_lost_request_ends_librdkafka(cluster):
    """X1. The coordinator dies before it has read a transaction's first request. The producer aborts, and does the work again."""
    biller, _ = librdkafka_apart_from_its_leader(cluster)
    broker = coordinator(cluster, "biller", 1)
    FAULT and cluster.running[broker].send_signal(signal.SIGSTOP)
    biller.begin_transaction(), biller.produce("t", b"aborted"), biller.flush(0.3)
    with ThreadPoolExecutor() as pool:
        abort = pool.submit(biller.abort_transaction, 30)
        FAULT and (time.sleep(0.2), cluster.end(broker))
        if error := abort.exception():
            return f"the abort fails with {error}"
    biller.begin_transaction(), biller.produce("t", b"redone"), biller.commit_transaction(30)
    return not until(10, lambda: cluster.read("t")[1:] == ["redone"]) and f"the topic reads {cluster.read('t')}"
