"""What KafkaJS meets only because a gateway stands between it and the leaders."""

import json
import os
import subprocess
import time
from collections import Counter

from confluent_kafka import Producer
from support.paths import NODE
from shoal_rig.shell import until
from support.placement import lay_out, lead, shown_leader
from support.rig import FAULT, case, host
from support.stock_clients import everything, servers
from support.wires import Wires

PROGRAM = """const [seed, clientId] = process.argv.slice(1)
const kafka = new (require('kafkajs').Kafka)({ brokers: [seed], clientId, logLevel: 0 })
const to = (topic, name, ...partitions) => ({ topic, messages: partitions.map(partition => ({ partition, value: `${name}${partition}` })) })
const transact = async (...sends) => {
  t = await p.transaction()
  try { for (const it of sends) await t.send(it) } catch (error) { await t.abort(); throw error }
  await t.commit()
}
let p, t, seen = []
;(async () => {
  for await (const line of require('readline').createInterface({ input: process.stdin }))
    console.log(await eval(`(async () => { ${line} })()`).then(it => it ?? 'ok', error => error.type ?? error.cause?.type ?? error.message))
})()"""
SPREAD = [[1, 2, 3], [2, 3, 1], [3, 1, 2]]
CONCURRENT = (
    "const p = kafka.producer({ idempotent: true }); await p.connect(); let n = 0;"
    "const three = () => [0, 1, 2, 3, 4, 5].sort(() => Math.random() - 0.5).slice(0, 3);"
    "const next = () => three().map(partition => ({ partition, key: `${n}`, value: `${n++}` }));"
    "const send = () => p.send({ topic: 't', messages: next() }).then(() => 'ok', error => error.cause?.type ?? 'other');"
    "const rest = () => new Promise(done => setTimeout(done, 20 * Math.random()));"
    "Array.from({ length: 8 }, async () => { for (;;) await send().then(it => seen.push(it)).then(rest) })"
)
TRANSACTIONAL = "p = kafka.producer({ transactionalId: clientId }); await p.connect()"


def program(name):
    """Gives a function that runs statements, and returns their result, "ok" or the error."""
    line = ["node", "-e", PROGRAM, f"{host(1)}:9092", name]
    node = subprocess.Popen(line, env=os.environ | NODE, text=True, stdin=-1, stdout=-1, stderr=subprocess.DEVNULL)
    return lambda line: print(line, file=node.stdin, flush=True) or node.stdout.readline().strip()


def names_with_gateway(broker, topic):
    """A release without gateways takes any name."""
    names = [f"c{it}" for it in range(60)]
    return [it for it in names if shown_leader(2, topic, it) == broker] or names


def values(cluster, topic):
    return [it[2].decode() for _, it in sorted(everything(servers(cluster), topic).items())]


def transactional(name):
    run = program(name)
    assert (said := run(TRANSACTIONAL)) == "ok", said
    return run


def later_transactions(run, *partitions):
    ends = [run(f"await transact(to('t', 'later{it}-', ...{list(partitions)}))") for it in range(5)]
    return set(ends) != {"ok"} and f"{5 - ends.count('ok')} of 5 later transactions failed: {ends[-1]}"


@case
def one_refused_record_fails_all_later_transactions(cluster):
    """P59. A send has a record that is too large, and one for another leader. The control aborts without the large one."""
    cluster.grow(3)
    lay_out(cluster, "t", *SPREAD)
    run = transactional("app")
    assert run("await transact(to('t', 'first', 0, 1))") == "ok"
    large = f"{{ partition: 1, value: 'x'.repeat({2_000_000 if FAULT else 1}) }}"
    said = run(
        f"t = await p.transaction(); await t.send({{ topic: 't', messages: [{{ partition: 0, value: 'v' }}, {large}] }})"
    )
    assert said == ("MESSAGE_TOO_LARGE" if FAULT else "ok") and run("await t.abort()") == "ok", said
    return later_transactions(run, 0, 1)


@case
def first_tunnel_fails_the_transaction_after_an_abort(cluster):
    """P59. After an abort, a transaction writes at its gateway, at another leader, and at its gateway. The control commits first."""
    cluster.grow(3)
    lay_out(cluster, "t", *SPREAD)
    run = transactional(names_with_gateway(1, "t")[0])
    assert (
        run(f"t = await p.transaction(); await t.send(to('t', 'x', 0)); await t.{'abort' if FAULT else 'commit'}()")
        == "ok"
    )
    said = run("await transact(to('t', 'a', 0), to('t', 'b', 1), to('t', 'c', 0))")
    return said != "ok" and f"the transaction after an abort failed: {said}"


def amid_a_restart(cluster, partitions, size):
    """Twelve producers each send so many records in a transaction, while the last partition lacks a replica.
    In the control the records have keys."""
    cluster.grow(5)
    lay_out(cluster, "t", *[[1, 2], [2, 3], [3, 1]][: partitions - 1], [3, 5])
    runs = {it: transactional(it) for it in names_with_gateway(1, "t")[:12]}
    for run in runs.values():
        assert run(f"await transact(to('t', 'first', ...Array({partitions}).keys()))") == "ok"
    cluster.stop(5)
    for name, run in runs.items():
        records = [{"key": None if FAULT else str(it), "value": f"{name}-{it}"} for it in range(size)]
        run(f"seen = transact({json.dumps({'topic': 't', 'messages': records})}).then(() => 'ok', () => 'failed')")
    time.sleep(2)
    cluster.start(5)
    assert cluster.healthy()
    return runs.values(), sum(run("return await seen") == "ok" for run in runs.values())


@case
def transaction_without_keys_commits_records_twice(cluster):
    """X1, P12. A broker restarts amid sends of two records to four partitions, and no answer is lost."""
    _, commits = amid_a_restart(cluster, 4, 2)
    read = Counter(it for it in values(cluster, "t") if not it.startswith("first"))
    twice, missing = sum(it > 1 for it in read.values()), 2 * commits - len(read)
    return any((twice, missing)) and f"of {2 * commits} committed records, {twice} are read twice, and {missing} never"


@case
def restart_fails_all_later_transactions_without_keys(cluster):
    """P15, P59. A broker restarts amid sends of four records to three partitions."""
    ends = [later_transactions(run, 0, 1, 2) or "" for run in amid_a_restart(cluster, 3, 4)[0]]
    stuck = [it for it in ends if it.startswith("5 of 5")]
    return bool(stuck) and f"{len(stuck)} of {len(ends)} producers fail all later transactions ({stuck[0]})"


def twelve_consumers():
    """Their gateway is broker 3. They read t, and have paused u."""
    run = program("writer")
    for name in names_with_gateway(3, "sample")[:12]:
        said = run(
            f"const c = new kafka.constructor({{ brokers: [seed], clientId: '{name}', logLevel: 0 }})"
            f".consumer({{ groupId: '{name}', metadataMaxAge: 1000, maxWaitTimeInMs: 1000 }});"
            "await c.connect(); await c.subscribe({ topics: ['t', 'u'] });"
            "c.on(c.events.GROUP_JOIN, () => (c.pause([{ topic: 'u' }]), seen.push('join')));"
            f"c.run({{ autoCommit: false, eachMessage: async it => seen.push(`{name}/${{it.message.offset}}`) }})"
        )
        assert said == "ok", said
    assert until(30, lambda: run("return seen.length") == "12"), "the consumers did not join"
    run("p = kafka.producer(); await p.connect(); setInterval(() => p.send(to('t', 'v', 0)), 730)")
    return run


def unless_delivered_once(run):
    seen = Counter(run("return seen.join(' ')").split())
    assert seen.pop("join") == 12 and len(seen) > 300, "the groups rebalanced, or read too little"
    twice = sum(it > 1 for it in seen.values())
    return twice and f"{twice} of {len(seen)} records were delivered twice, with no rebalance"


@case
def two_gateways_deliver_a_record_twice(cluster):
    """P16, P59. The leader of a topic that consumers have paused moves, so their gateway changes. In the control it stays."""
    cluster.grow(3)
    lay_out(cluster, "t", *SPREAD[:2]), lay_out(cluster, "u", SPREAD[2]), lay_out(cluster, "sample", *SPREAD)
    run = twelve_consumers()
    for replicas in [[1, 2, 3], [3, 1, 2]] * 5:
        if FAULT:
            lead(cluster, replicas, "u")
        time.sleep(3)
    return unless_delivered_once(run)


@case
def gateway_that_comes_and_goes_delivers_a_record_twice(cluster):
    """P16, P59. The link between the consumers' seed and their gateway is cut three times. In the control it stays."""
    cluster.segment(3), cluster.grow(3)
    lay_out(cluster, "t", [2, 1], [2, 1]), lay_out(cluster, "u", [2, 1]), lay_out(cluster, "sample", *SPREAD)
    run = twelve_consumers()
    for _ in range(3):
        FAULT and cluster.cut([1], [3])
        time.sleep(8), cluster.mend(), time.sleep(8)
    return unless_delivered_once(run)


@case
def write_of_a_dead_kafkajs_undoes_a_later_one(cluster):
    """N8, P16. KafkaJS sends and is killed, while its gateway is cut off from the leader for a second. The control has no cut."""
    cluster.segment(3), cluster.grow(3), lay_out(cluster, "t", [1, 3], [2, 3])
    run, later = program(names_with_gateway(1, "t")[0]), Producer(servers(cluster))
    assert run("p = kafka.producer(); await p.connect(); await p.send(to('t', 'first', 0, 1))") == "ok"
    later.produce("t", "second", partition=1), later.flush(10)
    if FAULT:
        cluster.cut([1], [2])
    run("p.send(to('t', 'old', 1)); setTimeout(() => process.kill(process.pid, 'SIGKILL'), 300)")
    time.sleep(0.8)
    later.produce("t", "new", partition=1)
    assert later.flush(10) == 0, "the later write was not confirmed"
    cluster.mend(), time.sleep(6)
    log = values(cluster, "t")
    return log[-1] != "new" and f"the dead producer's record lies behind one that was sent after its death: {log}"


@case
def concurrent_kafkajs_never_recovers(cluster):
    """P15, P59. Idempotent producers have eight sends to three partitions under way. One link is cut for 8 s, but not in the control."""
    cluster.segment(3), cluster.grow(3), lay_out(cluster, "t", *SPREAD * 2)
    runs = [program(it) for it in names_with_gateway(1, "t")[:4]]
    assert {run(CONCURRENT) for run in runs} == {"ok"}
    time.sleep(5)
    if FAULT:
        cluster.cut([1], [2]), time.sleep(8), cluster.mend()
    time.sleep(30)
    assert cluster.healthy()
    [run("seen = []") for run in runs], time.sleep(20)
    ends = [Counter(run("return seen.join(' ')").split()) for run in runs]
    stuck = [dict(it) for it in ends if it["ok"] < 40]
    return bool(stuck) and f"{len(stuck)} of 4 producers have not recovered; 30 to 50 s later their sends got {stuck}"


@case(in_memory=True)
def far_leaders_are_out_of_a_gateways_reach(cluster):
    """P59. Healthy brokers are 480 ms apart, and KafkaJS sends to three leaders once a second. In the control it is 300 ms."""
    (wires := Wires(cluster, 3)).ways(2), cluster.grow(3), lay_out(cluster, "t", *SPREAD)
    wires.ways(480 if FAULT else 300), time.sleep(8)
    run, other = program("app"), Producer(servers(cluster))
    [other.produce("t", "other", partition=it) for it in range(3)]
    assert other.flush(10) == 0 and cluster.healthy(), "librdkafka cannot write either"
    assert run("p = kafka.producer(); await p.connect()") == "ok"
    for number in range(30):
        run(f"seen.push(p.send(to('t', '{number}-', 0, 1, 2)).then(() => 'ok', () => 'failed'))"), time.sleep(1)
    failed = run("return (await Promise.all(seen)).join(' ')").split().count("failed")
    wires.ways(2)
    repeats = sum(it - 1 for value, it in Counter(values(cluster, "t")).items() if value != "other")
    return any((failed, repeats)) and f"{failed} of 30 sends failed, and the log has {repeats} repeats"
