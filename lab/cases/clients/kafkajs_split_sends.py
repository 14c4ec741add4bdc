"""A `send()` of KafkaJS that goes to several brokers."""

import json
import os
import re
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from shoal_rig.codec import METADATA, pack, string, view
from shoal_rig.shell import sh, until
from support.commands import addresses
from support.groups import coordinator
from support.paths import NODE, PROGRAMS, TARGET
from support.placement import hand_over, lay_out, lead, names_shown, place, shown_leader
from support.proxy import DOOR, LOSE_REQUEST, Proxy, once
from support.requests import PRODUCE
from support.rig import FAULT, ask, case, connect, host
from support.stock_clients import kafkajs, pour

TRANSACT_AFTER_A_MOVE = "transaction().then(it => it.send({{ topic: 't', messages: {} }}).then(() => it.commit()))"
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


@case(ci=True)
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


@case(ci=True)
def needless_refusal_tears_a_transaction_of_kafkajs(cluster):
    """X1. No fault. A leader is moved away while KafkaJS sends single records, and later back. The client then gets new metadata of its
    own accord (here after 3 s, by default after 5 min), and sends four records without keys in each transaction.
    In the control it sends nothing while the leader is away."""
    cluster.grow(3), lay_out(cluster, "t", [1, 2, 3], [2, 3, 1], [3, 1, 2])
    coordinator(cluster, "biller", 1), time.sleep(2)
    step, confirmed = kafkajs([1, 2, 3], '{"transactionalId": "biller", "metadataMaxAge": 3000}'), []

    def transact(count, **more):
        values = [f"invoice-{len(confirmed) + n}" for n in range(count)]
        assert (said := step(TRANSACT_AFTER_A_MOVE.format([{"value": it, **more} for it in values]))) == "ok", said
        confirmed.extend(values)

    transact(1, partition=0), hand_over(cluster, 3, [2, 1, 3]), time.sleep(0.2)
    FAULT and transact(1, partition=0)
    hand_over(cluster, 3, [1, 2, 3]), time.sleep(6)
    transact(4), transact(4), time.sleep(2)
    read = Counter(cluster.read("t"))
    missing, twice = [it for it in confirmed if not read[it]], [it for it in confirmed if read[it] > 1]
    return (missing or twice) and f"every commit is confirmed, but {missing} are lost, and {twice} are there twice"


def kafkajs_loses_records(cluster, stop, *words, brokers=3):
    cluster.grow(brokers), cluster.create("t", "--partitions 6")
    environment = os.environ | {"NODE_PATH": f"{TARGET}/node-client/node_modules"}
    with open(told := cluster.folder / "confirmed", "w") as out:
        line = ["node", f"{PROGRAMS}/kafkajs/sender.js", addresses(cluster), *words]
        sender = subprocess.Popen(line, stdin=subprocess.PIPE, stdout=out, env=environment)
    for broker in (1, 2, 3) * 2:
        time.sleep(6)
        if FAULT:
            stop(broker), cluster.start(broker)
            assert cluster.healthy()
    sender.stdin.close(), sender.wait(60)
    assert len(confirmed := set(told.read_text().split())) > 600
    missing = confirmed - set(cluster.read("t"))
    return missing and f"{len(missing)} of {len(confirmed)} confirmed records are not in the log"


@case
def kafkajs_loses_records_in_a_rolling_restart(cluster):
    """Stock KafkaJS sends to six partitions in each call, while each broker is stopped cleanly and started, twice."""
    return kafkajs_loses_records(cluster, cluster.stop)


@case
def kafkajs_skips_records(cluster):
    """The same, but the brokers are killed."""
    return kafkajs_loses_records(cluster, lambda broker: (cluster.end(broker), time.sleep(3)))


@case
def idempotent_kafkajs_skips_records(cluster):
    """They are stopped cleanly, and the producer is idempotent."""
    return kafkajs_loses_records(cluster, cluster.stop, "idempotent")


@case
def thinly_split_send_loses_records(cluster):
    """They are stopped cleanly, and each of six brokers leads one partition."""
    return kafkajs_loses_records(cluster, cluster.stop, brokers=6)


@case
def thinly_split_send_skips_records(cluster):
    """The same, but they are killed."""
    return kafkajs_loses_records(cluster, lambda broker: (cluster.end(broker), time.sleep(3)), brokers=6)


@case(ci=True)
def one_move_tears_a_thinly_split_send(cluster):
    """P2. Each of three brokers leads one partition, and each send goes to all three. One leader moves between two sends."""
    cluster.grow(3), lay_out(cluster, "t", [1, 2, 3], [2, 3, 1], [3, 1, 2])
    step = kafkajs([1, 2, 3])
    assert step("send(to('t', 'early', 0, 1, 2))") == "ok"
    FAULT and lead(cluster, [2, 1, 3])
    time.sleep(1)
    said = step("send(to('t', 'late', 0, 1, 2))")
    missing = sorted({f"late{n}" for n in range(3)} - set(cluster.read("t")))
    return said == "ok" and missing and f"the send was confirmed, and {missing} are not in the log"


@case(ci=True)
def first_split_send_after_a_move_loses_records(cluster):
    """P2. KafkaJS has sent single records. A leader moves, and it then sends to two partitions at each broker.
    In the control it has made such a send before the move too."""
    cluster.grow(3), lay_out(cluster, "t", *[[1, 2, 3], [2, 3, 1], [3, 1, 2]] * 2)
    step = kafkajs([1, 2, 3])
    for partitions in range(6) if FAULT else ["0, 1, 2, 3, 4, 5"]:
        assert step(f"send(to('t', 'early', {partitions}))") == "ok"
    lead(cluster, [2, 1, 3]), time.sleep(3)
    said = step("send(to('t', 'late', 0, 1, 2, 3, 4, 5))")
    missing = sorted({f"late{n}" for n in range(6)} - set(cluster.read("t")))
    return said == "ok" and missing and f"the send was confirmed, and {missing} are not in the log"


@case
def send_to_two_topics_loses_records(cluster):
    """P2. Each sendBatch() goes to two partitions of t at broker 1, and two of another topic at broker 2.
    One of t then moves to broker 2. In the control nothing moves."""
    cluster.grow(3), lay_out(cluster, "t", *[[1, 2, 3]] * 2), lay_out(cluster, "other", *[[2, 3, 1]] * 2)
    step = kafkajs([1, 2, 3])
    both = "sendBatch({{ topicMessages: [to('t', '{0}', 0, 1), to('other', '{0}', 0, 1)] }})".format
    assert step(both("early")) == "ok"
    FAULT and lead(cluster, [2, 1, 3])
    time.sleep(3)
    said = step(both("late"))
    missing = sorted({"late0", "late1"} - set(cluster.read("t")))
    return said == "ok" and missing and f"the send was confirmed, and {missing} are not in the log"


@case
def bystander_lets_a_split_send_lose_records(cluster):
    """P2. Brokers 1 and 2 each lead two partitions of t, and get both in each send. Twelve producers have also written
    to a topic at broker 3. One leader of t moves. In the control they write only to t."""
    cluster.grow(3), lay_out(cluster, "t", *[[1, 2, 3], [2, 3, 1]] * 2), place(cluster, "other", [3, 1, 2])
    steps = [kafkajs([1, 2]) for _ in range(12)]
    for step in steps:
        assert not FAULT or step("send(to('other', 'early', 0))") == "ok"
        assert step("send(to('t', 'early', 0, 1, 2, 3))") == "ok"
    lead(cluster, [2, 1, 3]), time.sleep(3)
    confirmed = [n for n, step in enumerate(steps) if step(f"send(to('t', '{n}.', 0, 1, 2, 3))") == "ok"]
    missing = sorted({f"{n}.{it}" for n in confirmed for it in range(4)} - set(cluster.read("t")))
    return missing and f"{len(confirmed)} sends were confirmed, and {missing} are not in the log"


@case(ci=True)
def added_partitions_fail_a_send_of_kafkajs(cluster):
    """P59. A topic gets more partitions, and no leader moves. KafkaJS renews its metadata after 5 s, not 5 minutes."""
    cluster.grow(3), cluster.create("t", "--partitions 6")
    step = kafkajs([1, 2, 3], '{"metadataMaxAge": 5000}')
    assert step("send(to('t', 'v', 0, 1, 2, 3, 4, 5))") == "ok"
    FAULT and ask(1, 37, 0, pack("i", 1) + string("t") + pack("iiib", 9, -1, 5000, 0))
    said = Counter(time.sleep(0.2) or step("send(to('t', 'v', 0, 1, 2, 3, 4, 5))") for _ in range(80))
    return len(said) > 1 and f"sends fail in a healthy cluster: {dict(said)}"


TRANSACT = """transaction().then(it => it.send(to('t', '{}', 0, 1, 2, 3, 4, 5)).then(() => it.commit(), \
error => it.abort().catch(first => it.abort().catch(() => {{ throw Error(`abort: ${{first.message}}`) }})).then(() => {{ throw error }})))"""


def transactional(cluster, home):
    """Twelve producers whose coordinator is `home`. Gives what has each try a transaction, and abort it if its send fails."""
    cluster.grow(3), lay_out(cluster, "t", *[[1, 2, 3], [2, 3, 1], [3, 1, 2]] * 2)
    names = [name for name in map("p{}".format, range(99)) if coordinator(cluster, name, 1) == home][:12]
    steps = [
        kafkajs([1, 2, 3], f'{{"transactionalId": "{name}", "maxInFlightRequests": 1, "idempotent": true}}')
        for name in names
    ]

    def transact(value):
        with ThreadPoolExecutor(12) as pool:
            return list(pool.map(lambda n: steps[n](TRANSACT.format(f"{value}.{n}.")), range(12)))

    assert set(transact("early")) == {"ok"}
    return transact


@case(ci=True)
def refused_metadata_ends_a_transactional_kafkajs(cluster):
    """P59. One leader is moved away from the producers' coordinator, with every broker up. In the control nothing moves."""
    transact = transactional(cluster, 1)
    FAULT and lead(cluster, [2, 1, 3])
    said = [time.sleep(0.5) or transact("late") for _ in range(10)]
    stuck, aborts = [it for it in said[-1] if it != "ok"], {it for row in said for it in row if "abort:" in it}
    return stuck and f"{len(stuck)} of 12 producers fail for good with {stuck[0]!r}, after {aborts}"


def loses_records(cluster, transact):
    confirmed = [n for n, said in enumerate(transact("late")) if said == "ok"]
    time.sleep(3)
    # A producer that has failed may have left its transaction open, and that would hide the others' from the reader.
    for name in re.findall(r"^(p\d+) +Ongoing", cluster.cli("transaction list").stdout, re.M):
        assert cluster.cli(f"transaction abort {name}").returncode == 0
    missing = sorted({f"late.{n}.{it}" for n in confirmed for it in range(6)} - set(cluster.read("t")))
    return missing and f"{len(confirmed)} transactions were committed, and {missing} are not in the log"


@case(ci=True)
def kafkajs_commits_half_a_split_send(cluster):
    """P2. One leader moves between two transactions, with every broker up. In the control nothing moves."""
    transact = transactional(cluster, 3)
    FAULT and lead(cluster, [2, 1, 3])
    return loses_records(cluster, transact)


@case(ci=True)
def send_after_a_refusal_commits_half_a_transaction(cluster):
    """P2. Broker 1 is killed between two transactions. The next two fail, and it is back for the third. In the control it stays up."""
    transact = transactional(cluster, 2)
    if FAULT:
        cluster.end(1), time.sleep(1), transact("failed"), transact("failed"), cluster.start(1)
        assert until(20, lambda: cluster.http(1, "/readyz"))
    return loses_records(cluster, transact)


@case(fails="ECONNREFUSED")
def dead_bystander_ends_a_transactional_kafkajs(cluster):
    """P59. A broker is killed that is neither the producer's gateway nor its coordinator. KafkaJS repeats a request as often as by
    default, but sooner, so that a chance of one in 729 is soon met. In the control the broker stays up."""
    cluster.grow(3), lay_out(cluster, "t", *[[2, 3, 1]] * 6)
    name = next(it for it in map("p{}".format, range(99)) if coordinator(cluster, it, 1) == 2)
    client = {"clientId": names_shown(2)[0], "retry": {"initialRetryTime": 1}}
    step = kafkajs([2], json.dumps({"transactionalId": name, "client": client, "retry": client["retry"]}))
    assert step(TRANSACT.format("early")) == "ok"
    FAULT and cluster.end(1)
    time.sleep(5)
    return next((said for _ in range(4000) if (said := step(TRANSACT.format("late"))) != "ok"), None)


def wide_sender(cluster, options="{}", brokers=3):
    """Gives a function that sends 120 records with keys to twelve partitions, or one record to a given one, until that succeeds."""
    cluster.grow(brokers), cluster.create("t", "--partitions 12")
    step = kafkajs(cluster.running, options)

    def send(name, partition=None):
        wide = f"Array.from({{ length: 120 }}, (_, n) => ({{ key: `truck-${{n}}`, value: `{name}:${{n}}` }}))"
        call = f"{{ topic: 't', messages: {wide} }}" if partition is None else f"to('t', '{name}', {partition})"
        assert until(40, lambda: step(f"send({call})") == "ok"), "no send succeeds"

    return send


def unless_all_stored(cluster, name):
    missing = 120 - len({it for it in cluster.read("t") if it.startswith(f"{name}:")})
    return missing > 0 and f"the call has succeeded, but {missing} of its 120 records are not in the log"


def twelve_leaders(cluster):
    partitions = view(ask(list(cluster.running)[-1], *METADATA).data).partitions
    return [partitions["t", index].leader for index in range(12)]


@case
def quiet_kafkajs_loses_records_in_a_rolling_restart(cluster):
    """P2, P15. An idempotent KafkaJS is quiet while three brokers are restarted cleanly in turn, and sends as the last comes back.
    Every broker gets four partitions of each call. In the control it also sends before the last one stops."""
    send = wide_sender(cluster, '{"idempotent": true}')
    send("first")
    before = twelve_leaders(cluster)
    for broker in (1, 2):
        cluster.stop(broker), cluster.start(broker)
        assert cluster.healthy() and until(90, lambda: twelve_leaders(cluster) == before), "the leaders did not return"
    FAULT or send("between")
    cluster.stop(3), cluster.start(3)
    assert until(10, lambda: not connect(3).close()), "the broker did not start"
    send("last")
    return unless_all_stored(cluster, "last")


def drain_and_send(cluster, send):
    cluster.cli("drain 4 --no-wait")
    assert until(60, lambda: 4 not in twelve_leaders(cluster)), "the leaders did not move"
    time.sleep(1), send("last")
    return unless_all_stored(cluster, "last")


@case(ci=True)
def kafkajs_with_new_connections_loses_records(cluster):
    """P2. No fault. A stock KafkaJS has written one record, to broker 4, which is then drained. Its next call has keys, and
    gives every broker three partitions. In the control its first call is like that one, so it is connected to all before."""
    send = wide_sender(cluster, brokers=4)
    send("first", twelve_leaders(cluster).index(4) if FAULT else None)
    return drain_and_send(cluster, send)


@case
def reconnected_kafkajs_loses_records(cluster):
    """P2. The same, but both calls are wide, and its idle connections are reset between them. In the control they stay."""
    send = wide_sender(cluster, brokers=4)
    send("first")
    FAULT and sh("ss -K -t state connected sport = 9092 > /dev/null 2>&1")
    return drain_and_send(cluster, send)


@case(ci=True)
def kafkajs_is_named_in_the_log(cluster):
    """A broker warns once of each client id of KafkaJS, with or without transactions, and not of librdkafka."""
    cluster.grow(1), cluster.create("t")
    for name in "pings", "pings":
        step = kafkajs([1], f'{{"client": {{"clientId": "{name}"}}}}')
        assert [step("send(to('t', 'v', 0))") for _ in range(2)] == ["ok"] * 2
    step = kafkajs([1], '{"transactionalId": "x", "idempotent": true, "client": {"clientId": "bills"}}')
    assert step(TRANSACT_AFTER_A_MOVE.format("[{ value: 'v' }]")) == "ok"
    pour(cluster, "t", 3, 10)
    named = re.findall(r'client id "(\w+)" writes as KafkaJS', (cluster.folder / "1.log").read_text())
    return named != ["pings", "bills"] and f"the log names {named}"


STRADDLING_SENDER = """const [seed, slow, clientId, ms = 5000] = process.argv.slice(1), net = require('net')
const socketFactory = ({ host, port, onConnect }) => {
  const socket = new net.Socket().on('connect', onConnect)
  return setTimeout(() => socket.connect({ host, port }), host == slow ? +ms : 0), socket
}
const options = { brokers: [seed], clientId, socketFactory, connectionTimeout: 9000, logLevel: 0 }
const producer = new (require('kafkajs').Kafka)(options).producer({ metadataMaxAge: 500 })
const to = topic => ({ topic, messages: [{ partition: 0, value: topic }] })
producer.connect().then(async () => {
  const both = producer.sendBatch({ topicMessages: [to('t'), to('other')] })
  console.log('sending'), await new Promise(done => setTimeout(done, 4000))
  await producer.send(to('other')), await both, console.log('ok'), process.exit()
})"""


@case
def send_to_two_topics_straddles_two_gateways(cluster):
    """P2. A sendBatch() to two topics takes 5 s to connect to its gateway. Meanwhile that loses its leaderships, and a second
    send brings new metadata. The first request to it is then lost. In the control it is not."""
    proxy = Proxy(cluster)
    lay_out(cluster, "t", [1, 2, 3]), lay_out(cluster, "other", [2, 3, 1]), lay_out(cluster, "both", [1, 2], [2, 1])
    name = next(it for it in map("p{}".format, range(99)) if shown_leader(3, "both", it, DOOR) == 1)
    proxy.faults[name] = once(PRODUCE, 1, lambda: time.sleep(0.5) or FAULT and LOSE_REQUEST)
    line = ["node", "-e", STRADDLING_SENDER, f"{host(3)}:{DOOR}", host(1), name]
    sender = subprocess.Popen(line, env=os.environ | NODE, text=True, stdout=subprocess.PIPE)
    assert sender.stdout.readline() == "sending\n"
    time.sleep(0.5), lead(cluster, [2, 1, 3])
    assert sender.stdout.readline() == "ok\n"
    return not cluster.read("t") and "the call was confirmed, and t has no record"


def straddles_a_return(cluster, connects_ms):
    proxy = Proxy(cluster)
    lay_out(cluster, "t", [1, 2, 3]), lay_out(cluster, "other", [1, 2, 3])
    usual = names_shown(2, DOOR)
    cluster.stop(2)
    name = next(it for it in names_shown(1, DOOR) if it in usual)
    proxy.faults[name] = once(PRODUCE, 1, lambda: time.sleep(0.5) or FAULT and LOSE_REQUEST)
    line = ["node", "-e", STRADDLING_SENDER, f"{host(3)}:{DOOR}", host(1), name, str(connects_ms)]
    sender = subprocess.Popen(line, env=os.environ | NODE, text=True, stdout=subprocess.PIPE)
    assert sender.stdout.readline() == "sending\n"
    time.sleep(0.5), cluster.start(2)
    assert sender.stdout.readline() == "ok\n"
    return not cluster.read("t") and "the call was confirmed, and t has no record"


@case
def send_straddles_a_gateway_that_returns(cluster):
    """P2. The same, but the gateway changes because the client's usual one is back."""
    return straddles_a_return(cluster, 5000)


@case(fails="the call was confirmed, and t has no record")
def slow_connection_straddles_a_gateway_that_returns(cluster):
    """P2. The same, but the connection takes 4 s more after the second send, where it took one."""
    return straddles_a_return(cluster, 8000)
