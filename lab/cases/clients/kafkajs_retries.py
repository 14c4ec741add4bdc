"""An idempotent KafkaJS whose retries take other sequences, or other records."""

import json
import os
import subprocess
import time
from collections import Counter

from shoal_rig.shell import sh, until
from support.network import reset
from support.paths import NODE, TARGET
from support.placement import lay_out, lead, names_shown, place, shown_leader
from support.rig import FAULT, case, host
from support.stock_clients import kafkajs, server_list

IDEMPOTENT = '{"idempotent": true, "maxInFlightRequests": 1}'


def at_broker_1(options, name=None):
    """A producer whose gateway is the broker at which the faults strike."""
    parsed = json.loads(options)
    client = parsed.get("client", {}) | {"clientId": name or names_shown(1)[0]}
    return kafkajs([2], json.dumps(parsed | {"client": client}))


def traced_kafkajs(cluster, script):
    """The lines that the body of an async function prints."""
    head = "const kafka = new (require('kafkajs').Kafka)({ brokers: process.argv[1].split(','), logLevel: 0 });"
    line = [
        "node",
        "-e",
        f"{head} const FAULT = {int(FAULT)}; (async () => {{ {script}; process.exit(0) }})()",
        server_list(cluster),
    ]
    environment = os.environ | {"NODE_PATH": f"{TARGET}/node-client/node_modules"}
    return subprocess.check_output(line, env=environment, text=True, timeout=200).splitlines()


@case
def kafkajs_is_refused_for_good_over_a_header(cluster):
    """An idempotent KafkaJS sends pings that differ only in a header. One shares its request with a scan that is too large.
    The later pings must be taken. In the control the scan is small."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), place(cluster, "scans", [1, 2, 3]), time.sleep(1)
    said = traced_kafkajs(
        cluster,
        """const producer = kafka.producer({ idempotent: true, maxInFlightRequests: 1 })
        const ping = n => ({ topic: 't', messages: [{ key: 'truck', value: 'alive', headers: { id: `${n}` } }] })
        const scan = { topic: 'scans', messages: [{ value: 'x'.repeat(FAULT ? 2e6 : 9) }] }
        await producer.connect()
        await producer.sendBatch({ topicMessages: [ping(0), scan] }).catch(() => {})
        for (let n = 1; n <= 20; n++) console.log(await producer.send(ping(n)).then(() => 'ok', error => error.type))""",
    )
    return said[-1] != "ok" and f"{20 - said.count('ok')} of 20 later pings fail with {said[-1]}"


KEYLESS_SENDER = """const [broker, keys, clientId] = process.argv.slice(1)
for (let name = 0; name < 4; name++) {
  const producer = new (require('kafkajs').Kafka)({ brokers: [broker], clientId, logLevel: 0 }).producer({ idempotent: true, maxInFlightRequests: 1 })
  producer.connect().then(async () => {
    for (let n = 0; ; n++) {
      const values = Array.from({ length: 20 }, (_, i) => `${name}-${n}-${i}`)
      await producer.send({ topic: 't', messages: values.map(value => ({ value, key: keys == 'keys' ? value : null })) })
        .then(() => console.log(...values), () => console.log('failed'))
    }
  })
}"""


def judge_keyless(cluster, fault):
    cluster.sync_ms = dict.fromkeys((1, 2, 3), 30)
    cluster.grow(3), cluster.create("t", "--partitions 9")
    command, said = (
        ["node", "-e", KEYLESS_SENDER, f"{host(2)}:9092", "none" if FAULT else "keys", names_shown(1)[0]],
        cluster.folder / "said",
    )
    sender = subprocess.Popen(
        command, env=os.environ | {"NODE_PATH": f"{TARGET}/node-client/node_modules"}, stdout=said.open("w")
    )
    time.sleep(3), fault(), time.sleep(20), sender.kill()
    stored, told = Counter(cluster.read("t")), Counter(said.read_text().split()[:-1])
    failed = told.pop("failed", 0)
    assert told, "nothing was confirmed"
    lost, twice = set(told) - set(stored), [it for it in told if stored[it] > 1]
    return (
        lost or twice
    ) and f"of {len(told)} confirmed records {len(lost)} are lost, and {len(twice)} stored twice; {failed} sends failed"


def reset_sender():
    sh(f"ss -K dst {host(1)} dport = 9092 > /dev/null; nft flush ruleset")


@case
def keyless_kafkajs_stores_twice(cluster):
    """P12. Sends of 20 records without keys go to nine partitions, and one broker's connections are reset. The control has keys."""
    return judge_keyless(cluster, reset_sender)


@case
def keyless_kafkajs_after_a_lost_answer(cluster):
    """The same, but that broker's answers are lost for 0.3 s before the reset, so the other brokers have answered."""
    return judge_keyless(
        cluster, lambda: (cluster.drop(1, f"ip saddr {host(1)} tcp sport 9092"), time.sleep(0.3), reset_sender())
    )


@case
def deleted_batches_fail_new_sends_of_kafkajs(cluster):
    """P15. An idempotent KafkaJS wrote under four earlier leaders, and those records have been deleted. One answer is
    then lost with its connection while other sends wait. In the control nothing was deleted."""
    cluster.grow(3), lay_out(cluster, "t", [1, 2, 3])
    step = at_broker_1('{"idempotent": true, "maxInFlightRequests": 1}')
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


def unless_each_once(cluster, said):
    is_wrong = sorted(log := cluster.read("t")) != ["a0", "b0", "early0"]
    return is_wrong and f"the sends said {said}, and the log holds {log}"


@case
def lost_refusal_lets_kafkajs_store_twice(cluster):
    """P12. Two sends of one record are under way, and the leader never changes. The first one's answer is lost with its
    connection, and so is the answer to its retry. In the control only the first answer is lost."""
    cluster.grow(3), lay_out(cluster, "t", [1, 2, 3])
    step = at_broker_1('{"idempotent": true, "maxInFlightRequests": 1, "retry": {"initialRetryTime": 3000}}')
    assert step("send(to('t', 'early', 0))") == "ok"
    cluster.drop(1, answers := f"ip saddr {host(1)} tcp sport 9092 ip length 105")  # those to Produce
    sends = "['a', 'b'].map(it => producer.send(to('t', it, 0)).then(() => 'ok', error => error.message))"
    assert step(f"connect().then(() => void (both = {sends}))") == "ok"
    time.sleep(0.5), reset(), sh("nft flush ruleset")
    assert step("connect().then(() => Promise.race(both))") == "ok"
    if FAULT:
        cluster.drop(1, answers), time.sleep(6), reset(), sh("nft flush ruleset")
    said = step("connect().then(() => Promise.all(both)).then(it => { throw Error(it) })")
    return unless_each_once(cluster, said)


REDEALING_SENDER = """const [broker, keyed, clientId] = process.argv.slice(1)
for (let name = 0; name < 8; name++) {
  const producer = new (require('kafkajs').Kafka)({ brokers: [broker], clientId, logLevel: 0 }).producer({ idempotent: true, maxInFlightRequests: 1 })
  producer.connect().then(async () => {
    for (let n = 0; !process.stdin.readableEnded; n++) {
      const values = Array.from({ length: 20 }, (_, i) => `${name}-${n}-${i}`)
      await producer.send({ topic: 't', messages: values.map((value, i) => ({ value, key: i < keyed ? `device-${i}` : null })) })
        .then(() => console.log(...values), () => console.log('failed'))
    }
    await producer.disconnect()
  })
}
process.stdin.resume()"""


def judge_redealt(cluster, keyed, dropped):
    """Of each send's 20 records, so many have keys. In the control all have."""
    cluster.sync_ms = dict.fromkeys((1, 2, 3), 30)
    cluster.grow(3), cluster.create("t", "--partitions 9")
    command, said = (
        ["node", "-e", REDEALING_SENDER, f"{host(2)}:9092", str(keyed if FAULT else 20), names_shown(1)[0]],
        cluster.folder / "said",
    )
    env = os.environ | {"NODE_PATH": f"{TARGET}/node-client/node_modules"}
    sender = subprocess.Popen(command, env=env, stdin=subprocess.PIPE, stdout=said.open("w"))
    while said.read_text().count("\n") < 100:
        assert sender.poll() is None, "the sender has ended"
        time.sleep(0.2)
    cluster.drop(1, dropped), time.sleep(0.3), reset_sender()
    time.sleep(6), sender.communicate(timeout=60)
    stored, told = Counter(it.split()[-1] for it in cluster.read("t")), Counter(said.read_text().split())
    failed = told.pop("failed", 0)
    lost, twice = set(told) - set(stored), [it for it in told if stored[it] > 1]
    verdict = (
        f"of {len(told)} confirmed records {len(lost)} are lost, and {len(twice)} stored twice; {failed} sends failed"
    )
    return (lost or twice) and verdict


@case(ci=True)
def keyless_kafkajs_loses_records(cluster):
    """P1. Sends without keys go to nine partitions. Requests to one broker are lost for 0.3 s, and its connections reset."""
    return judge_redealt(cluster, 0, f"ip daddr {host(1)} tcp dport 9092")


@case
def half_keyed_kafkajs_stores_twice(cluster):
    """P12. Half of the records have keys. One broker's answers are lost for 0.3 s, and its connections reset."""
    return judge_redealt(cluster, 10, f"ip saddr {host(1)} tcp sport 9092")


REPEATING_SENDER = """const [broker, repeats] = process.argv.slice(1)
const producer = new (require('kafkajs').Kafka)({ brokers: [broker], logLevel: 0 }).producer({ idempotent: true, maxInFlightRequests: 1 })
producer.connect().then(async () => {
  for (let n = 0; ; n++) {
    const messages = [0, 1].flatMap(partition => Array.from({ length: n <= 5 ? 2 : 3 },
      (_, i) => ({ partition, key: `device-${partition}-${i}`, value: repeats == 'yes' ? 'up' : `up-${n}` })))
    if (n == 5) messages[3].value = 'x'.repeat(3 << 20)
    await producer.send({ topic: 't', messages }).then(() => console.log(n, 'ok'), it => console.log(n, it.type || it.message))
    await new Promise(done => setTimeout(done, 100))
  }
})"""


@case
def kafkajs_with_repeated_records_stands_still(cluster):
    """One send fails for a record that is too large. Later ones have one more device. In the control no value repeats."""
    cluster.grow(1), cluster.create("t", "--partitions 2")
    command, said = (
        ["node", "-e", REPEATING_SENDER, f"{host(1)}:9092", "yes" if FAULT else "no"],
        cluster.folder / "said",
    )
    sender = subprocess.Popen(
        command, env=os.environ | {"NODE_PATH": f"{TARGET}/node-client/node_modules"}, stdout=said.open("w")
    )
    time.sleep(30), sender.kill()
    lines = said.read_text().splitlines()
    assert len(lines) > 5 and lines[4].endswith("ok") and not lines[5].endswith("ok"), lines[:8]
    good = sum(it.endswith("ok") for it in lines[6:])
    return good < 50 and f"{good} of {len(lines) - 6} later sends succeeded in 30 s: {lines[5:9]} .. {lines[-1]}"


def with_a_time_out_of(cluster, seconds):
    cluster.grow(3), lay_out(cluster, "t", [1, 2, 3])
    options = '"idempotent": true, "maxInFlightRequests": 1, "retry": {"initialRetryTime": 3000}'
    step = at_broker_1(f'{{{options}, "client": {{"requestTimeout": {1000 * seconds}}}}}')
    assert step("send(to('t', 'early', 0))") == "ok"
    cluster.drop(1, answers := f"ip saddr {host(1)} tcp sport 9092 ip length 105")  # those to Produce
    sends = "['a', 'b'].map(it => producer.send(to('t', it, 0)).then(() => 'ok', error => error.message))"
    assert step(f"connect().then(() => void (both = {sends}))") == "ok"
    time.sleep(0.5), reset(), sh("nft flush ruleset")
    assert step("connect().then(() => Promise.race(both))") == "ok"
    if FAULT:
        cluster.drop(1, answers), time.sleep(seconds + 6), sh("nft flush ruleset")
    said = step("connect().then(() => Promise.all(both)).then(it => { throw Error(it) })")
    return unless_each_once(cluster, said)


@case
def late_refusal_lets_kafkajs_store_twice(cluster):
    """P12. As lost-refusal-lets-kafkajs-store-twice, but the retry times out, and its connection stays open. In the control
    only the first answer is lost."""
    return with_a_time_out_of(cluster, 30)


@case
def late_refusal_lets_a_hasty_kafkajs_store_twice(cluster):
    """The same with a `requestTimeout` of 2 s."""
    return with_a_time_out_of(cluster, 2)


SENDERS = """const [seed, options, senders] = process.argv.slice(1)
let count = 0
for (let n = 0; n < 8; n++) {
  const producer = new (require('kafkajs').Kafka)({ brokers: [seed], logLevel: 0 }).producer(JSON.parse(options))
  producer.connect().then(() => Array.from({ length: senders }, async () => {
    for (;;) {
      const value = `${count++}`
      await producer.send({ topic: 't', messages: [{ partition: value % 6, value }] }).then(() => console.log(value), () => {})
    }
  }))
}"""


@case
def concurrent_kafkajs_stores_twice(cluster):
    """P12. Eight idempotent producers each have 12 calls of send() under way, of one record for one partition. A
    leader is killed. No call is repeated. In the control each has one call under way, and the leader is killed too."""
    cluster.grow(3), lay_out(cluster, "t", *[[1, 2, 3], [2, 3, 1], [3, 1, 2]] * 2)
    command = ["node", "-e", SENDERS, f"{host(3)}:9092", IDEMPOTENT, "12" if FAULT else "1"]
    node = subprocess.Popen(command, env=os.environ | NODE, stdout=(said := cluster.folder / "confirmed").open("w"))
    assert until(30, lambda: said.stat().st_size > 2000)
    for _ in range(3):
        cluster.end(leader := cluster.leader("t")), time.sleep(3), cluster.start(leader)
        assert cluster.healthy()
        time.sleep(3)
    node.kill()
    stored, confirmed = Counter(cluster.read("t")), said.read_text().split()
    if lost := [it for it in confirmed if not stored[it]]:
        return f"{len(lost)} of {len(confirmed)} confirmed records are missing"
    twice = [it for it in confirmed if stored[it] > 1]
    return twice and f"{len(twice)} of {len(confirmed)} confirmed records are stored twice"


@case
def concurrent_kafkajs_is_refused_for_good(cluster):
    """P15. A leader has stored a send of three records, whose answer is lost, and the client's usual gateway returns. A second
    send reaches that before the first one's connection is reset. In the control there is no second send."""
    cluster.grow(4), lay_out(cluster, "t", [1, 2, 3], [2, 3, 1]), lay_out(cluster, "other", [2, 3])
    usual = names_shown(4)
    cluster.stop(4)
    name = next(it for it in names_shown(1) if it in usual)
    # Some will ask the old leader for metadata, and get none in time.
    steps = [at_broker_1(IDEMPOTENT, name) for _ in range(6)]

    def begin(*sends):
        for step in steps:
            chain = "".join(f".then(() => producer.send(to({it})))" for it in sends)
            assert step(f"connect().then(() => void Promise.resolve(){chain}.catch(() => {{}}))") == "ok"

    assert {step("send(to('t', 'early', 0, 1))") for step in steps} == {"ok"}
    cluster.drop(1, f"ip saddr {host(1)} tcp sport 9092")
    begin("'t', 'first', 0, 0, 0"), time.sleep(0.5)
    lead(cluster, [2, 1, 3]), cluster.start(4)
    assert until(20, lambda: shown_leader(2, "t", name) == 4)
    FAULT and begin("'other', 'v', 0", "'t', 'second', 0, 0")
    time.sleep(2)
    sh(f"ss -K dst {host(1)} dport = 9092; nft flush ruleset")
    time.sleep(20)
    assert cluster.healthy()
    for step in steps:
        said = [step(f"send(to('t', 'late', {it}))") for it in ("0", "0, 0", "0, 0, 0")]
        if "ok" not in said:
            return f"in a healthy cluster, every send to the partition fails with {set(said)}"
    return None
