"""Coordinators that move, crash or lose records."""

import os
import signal
import struct
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import KafkaException
from shoal_rig.codec import about, batch, batch_of, blob, compact_string, pack, string
from shoal_rig.shell import until
from support.commands import do
from support.groups import coordinator, coordinator_by
from support.network import deliver_late, lose_next
from support.paths import TARGET
from support.placement import lead_from, place
from support.requests import INIT_PRODUCER_ID, INVALID_TXN_STATE, RETRIABLE, in_bulk
from support.rig import FAULT, HERE, ask, case, frame, host
from support.stock_clients import Java, java_steps, node
from support.transactions import ByHand, Implicit, begin, committed_values, producer, unless_read


@case
def given_up_transaction_state(cluster, deletes_marker=False):
    """X5. A broker is away while a transaction commits. It has one of the two partitions, and a copy of the coordinator's log,
    which is forced to lead because the other two disks are lost. In the control they return."""
    cluster.grow(5)
    writer = producer(cluster, "a", **{"transaction.timeout.ms": 20000})
    states = writer.list_topics("__transaction_state", 20).topics["__transaction_state"].partitions
    *knowing, away = replicas = states[ord("a") % len(states)].replicas
    assert coordinator(cluster, "a", 1) in knowing
    place(cluster, "t", sorted(set(cluster.running) - set(replicas))), place(cluster, "lone", [away])
    begin(writer, "x", "t", "lone"), cluster.stop(away), writer.commit_transaction(30)
    assert not unless_read(cluster, "t", ["x"])
    if deletes_marker:
        cluster.delete_records("t", 2)
    cluster.end(*knowing, how=signal.SIGTERM)
    for broker in [away] if FAULT else replicas:
        cluster.start(broker)
    if FAULT:
        assert until(60, lambda: cluster.leader("lone") == away), "it does not return"
        time.sleep(5), do(cluster, "force-leader __transaction_state --yes")
        for broker in knowing:
            cluster.wipe(broker), cluster.start(broker)
    assert until(60, lambda: cluster.write("lone", batch(b"k", b"later")))
    if deletes_marker and FAULT:
        if not until(40, lambda: "deleted or forgotten" in cluster.cli("transaction describe a").stdout):
            return f"it is not in doubt, and {committed_values(cluster, 'lone')} can be read"
        assert "InDoubt" in do(cluster, "transaction list") and not committed_values(cluster, "lone")
        assert "may have committed" in cluster.cli("transaction abort a").stderr
        do(cluster, "transaction resolve a commit")
    assert until(60, lambda: "later" in committed_values(cluster, "lone")), "the transaction does not end"
    found = [committed_values(cluster, topic).count("x") for topic in ("t", "lone")]
    return found != [not deletes_marker, 1] and f"{sum(found)} of the 2 records of a committed transaction can be read"


@case
def lost_decision_waits_for_an_operator(cluster):
    """X5. The same, but the only marker has been deleted with its records."""
    return given_up_transaction_state(cluster, deletes_marker=True)


def described_state(asked):
    """What DescribeTransactions says, unless it fails."""
    reply = ask(coordinator_by(asked), 65, 0, b"\0\2" + compact_string("x") + b"\0")
    error, length = reply.take("6xh2xB")
    return not error and reply.take(f"{length - 1}s").decode()


@case
def open_transaction_is_described_as_committed(cluster):
    """Java 4 commits a transaction and writes in the next. Its coordinator is stopped, and the successor is asked."""
    step = java_steps(cluster, HERE.parents[1] / "target/java-client")
    assert not step("flush")
    first = coordinator_by(1)
    lead_from(cluster, other := first % 3 + 1)
    for deed in ("begin", "send", "commit", "begin", "send", "flush"):
        assert not (error := step(deed)), error
    assert described_state(other) == "Ongoing"
    if FAULT:
        cluster.stop(first)
    state, listed = until(20, lambda: described_state(other)), cluster.cli("transaction list").stdout
    began = time.monotonic()
    assert until(20, lambda: described_state(other) == "Ongoing") and not step("abort")
    lasted = time.monotonic() - began
    return state != "Ongoing" and f"for {lasted:.1f} s the open transaction is {state}, and the list says {listed!r}"


@case
def kafkajs_cannot_commit_at_a_new_coordinator(cluster):
    """X7. KafkaJS has a transaction open while its coordinator is stopped cleanly. It writes on, and commits 5 s later."""
    cluster.grow(3), cluster.create("t", "--partitions 3")
    first = coordinator(cluster, "biller", 1)
    biller = node(cluster, "slow_commit.js")
    assert biller.stdout.readline() == "open\n"
    FAULT and cluster.stop(first)
    time.sleep(5)
    told = biller.communicate("\n", timeout=100)[0].strip()
    assert told, "the producer failed before its commit"
    return told != "committed" and f"its commit fails with `{told}`"


@case
def committed_transaction_is_called_fenced_after_a_failover(cluster):
    """X7. A commit of the implicit flow takes effect, and its coordinator is killed. A new producer of that id starts, and begins
    nothing. The first producer's retry of its commit must succeed, as it does without the kill."""
    cluster.grow(3), cluster.create("t")
    writer = Implicit(cluster, "biller")
    assert writer.write("t", b"invoice") == writer.end(True) == 0
    assert until(10, lambda: cluster.read("t") == ["invoice"])
    FAULT and cluster.end(coordinator(cluster, "biller", 1))
    Implicit(cluster, "biller")
    return (told := writer.end(True)) and f"the invoice is committed, but the retry of its commit gets error {told}"


@case
def new_producer_waits_for_a_partition_with_nothing_open(cluster):
    """X4. A Java producer once wrote to a topic with one copy, and then only to another topic. All its transactions have ended
    everywhere. The broker that has that copy, and is its coordinator, is killed. A new producer of that id must start."""
    cluster.grow(3)
    doomed = coordinator(cluster, "biller", 1)
    cluster.create("t"), place(cluster, "lone", [doomed])
    first = Java(cluster, "biller")
    first.do("init", "begin", f"send {'lone' if FAULT else 't'} early", "commit", "begin", "send t late", "commit")
    assert until(10, lambda: "CompleteCommit" in cluster.cli("transaction list --all").stdout)
    first.process.kill(), time.sleep(3), cluster.end(doomed)
    told = Java(cluster, "biller", "max.block.ms=30000").attempt("init")
    return (
        told != "ok"
        and f"it cannot start ({told[:100]}), and the id is `{' '.join(cluster.cli('transaction list').stdout.split()[6:])}`"
    )


@case
def late_start_aborts_a_later_transaction(cluster):
    """X6. The packets of a Java producer's InitProducerId are lost for a while, so it closes that connection and asks again
    over another. The first try arrives amid its third transaction, which must still commit."""
    cluster.segment(3), cluster.grow(3), cluster.create("t")
    broker = coordinator(cluster, "biller", 1)
    FAULT and lose_next(cluster, broker, INIT_PRODUCER_ID)
    biller = Java(cluster, "biller", "request.timeout.ms=1000")
    biller.do("init", *["begin", "send t x", "commit"] * 2, "begin", "send t x")
    FAULT and deliver_late(cluster, broker)
    return (told := biller.attempt("commit")) != "ok" and f"the only producer is told {told[:120]}"


@case
def evicted_transactional_id_is_refused_at_every_start(cluster):
    """A job starts, writes one record in a transaction, and ends. Another application, in its 300th transaction, writes one there
    too. Then a flood of short-lived producers evicts both. The job may be refused once, but a later run must get through."""
    cluster.grow(1), cluster.create("t"), cluster.create("other")
    assert cluster.cli("settings set producer.state.max.bytes=1048576").returncode == 0

    def run_job():
        job = Java(cluster, "job")
        job.do("init", "begin")
        told = job.attempt("send t report")
        job.do("commit" if told == "ok" else "abort"), job.process.kill()
        return told

    def flood(number):
        records = batch_of([(None, b"flood")], producer=(10**9 + number, 0, 0))
        return frame(0, 3, pack("hhi", -1, -1, 30_000) + about("t", blob(records)))

    assert run_job() == "ok"
    Java(cluster, "busy").do("init", *["begin", "send other x", "commit"] * 299, "begin", "send t x", "commit")
    in_bulk(map(flood, range(20_000 * FAULT)))
    if not any((told := run_job()) == "ok" for _ in range(8)):
        return f"8 runs of the job in a row fail with {told[:130]}"


IN_STEP = """const [seeds, ...ids] = process.argv.slice(1), open = []
const kafka = new (require('kafkajs').Kafka)({ brokers: seeds.split(','), logLevel: 0 })
const producers = ids.map(transactionalId => kafka.producer({ transactionalId, maxInFlightRequests: 1 }))
const steps = {
  connect: n => producers[n].connect(),
  begin: async n => (open[n] = await producers[n].transaction()).send({ topic: 't', messages: [{ value: 'x' }] }),
  commit: n => open[n].commit(),
}
require('readline').createInterface({ input: process.stdin }).on('line', async step => {
  console.log((await Promise.all(ids.map((_, n) => steps[step](n).then(() => 'ok', it => it.message)))).join('|'))
})"""


@case(ci=True)
def returning_coordinator_fails_commits_of_kafkajs(cluster):
    """X7. A coordinator is paused amid one transaction, and gets its job back amid the next. In the control it gets
    that back between the two."""
    cluster.grow(5), place(cluster, "t", [2, 3, 4]), producer(cluster, "first"), time.sleep(3)

    def at_broker_1(names):
        def coordinator(name):
            reply = ask(2, 10, 1, string(name) + b"\1")
            reply.take("ih"), reply.string()
            return reply.take("i")

        return [name for name in names if coordinator(name) == 1]

    names = at_broker_1(f"p{n}" for n in range(200))[:20]
    clients = subprocess.Popen(
        ["node", "-e", IN_STEP, ",".join(f"{host(it)}:9092" for it in cluster.running), *names],
        env=os.environ | {"NODE_PATH": f"{TARGET}/node-client/node_modules"},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        stderr=subprocess.DEVNULL,
        text=True,
    )

    def errors(step):
        print(step, file=clients.stdin, flush=True)
        return Counter(it for it in clients.stdout.readline().strip().split("|") if it != "ok")

    def await_return():
        assert until(50, lambda: at_broker_1(names) == names), "the coordinator does not return"
        time.sleep(2)

    assert not errors("connect") and not errors("begin")
    cluster.pause(1, 5000), time.sleep(0.5)
    assert not at_broker_1(names), "the coordinator has not moved"
    assert not (early := errors("commit")), early
    FAULT or await_return()
    assert not (early := errors("begin")), early
    await_return()
    return (failed := errors("commit")) and f"{failed.total()} of {len(names)} commits fail with {sorted(failed)}"


@case
def epochs_run_out(cluster):
    """An application has started 33,000 times. Its first instance must still be fenced, and the last must work."""
    cluster.grow(1), cluster.create("t")
    first, last = ByHand("a"), ByHand("a")
    with last.link.makefile("rb") as answers:
        for _ in range(330 * FAULT):
            last.link.sendall(frame(22, 0, string("a") + pack("i", 60_000)) * 100)
            told = [struct.unpack(">12xhqh", answers.read(24)) for _ in range(100)]
    last = ByHand("a")
    assert not FAULT or last.producer[0] != first.producer[0], f"the epochs did not run out: {told[-1]}"
    if first.add() == 0:
        return "the first instance is not fenced"
    assert last.add() == last.write(b"x") == last.end(True) == 0
    return unless_read(cluster, "t", ["x"])


@case
def commit_is_retried_after_a_crash(cluster):
    """X7. The coordinator is killed with the transaction open, and again just after its commit. The commit is then repeated."""
    cluster.grow(1), cluster.create("t")
    writer = ByHand("a")

    def after_a_crash(request):
        FAULT and (cluster.end(1), cluster.start(1), cluster.healthy())
        writer.link = writer.connect()
        return until(20, lambda: (error := request()) not in RETRIABLE and [error])

    assert writer.add() == writer.write(b"x") == 0
    told = [after_a_crash(lambda: writer.end(commit)) for commit in (True, True, False)]
    return told != [[0], [0], [INVALID_TXN_STATE]] and f"it is told {told}" or unless_read(cluster, "t", ["x"])


@case
def open_transactions_outlive_every_coordinator(cluster):
    """X7. Ten are open while each broker is killed in turn."""
    cluster.grow(3), cluster.create("t")
    writers = [producer(cluster, str(n), **{"transaction.timeout.ms": 200_000}) for n in range(10)]
    for n, writer in enumerate(writers):
        begin(writer, str(n), "t")
    for broker in (1, 2, 3) * FAULT:
        cluster.end(broker), time.sleep(6), cluster.start(broker), cluster.healthy()
    try:
        [writer.commit_transaction(30) for writer in writers]
    except KafkaException as failure:
        return f"a commit fails: {failure}"
    return unless_read(cluster, "t", list(map(str, range(10))))


@case
def transactions_past_their_bounds(cluster):
    """docs/limits.md, Transactions: too long an id or time-out, too many partitions, and too many ids."""
    cluster.grow(1), cluster.create("t"), cluster.create("wide", "--partitions 20001")
    writer = ByHand("a")

    def init(name, timeout_ms=60_000):
        return frame(22, 0, string(name) + pack("i", timeout_ms))

    def errors(frames):
        return [struct.unpack_from(">8xh", answer)[0] for answer in in_bulk(frames)]

    def add(count):
        named = pack("i", 1) + string("wide") + pack(f"i{count}i", count, *range(count))
        reply = writer.call(24, 0, string("a") + pack("qh", *writer.producer) + named)
        return reply.take("i") or reply.partition("h")

    told = [*errors([init("x" * 512), init("x" * 513), init("b", 900_000), init("b", 900_001)]), add(20_001)]
    if told != [0, 42, 0, 50, 44] or add(20_000) or writer.end(False):
        return f"at and past the bounds it is told {told}"
    assert until(30, lambda: writer.add() == 0) and writer.end(False) == 0
    with ThreadPoolExecutor(100) as pool:
        parts = pool.map(lambda part: errors(init(f"{part:256}{n:256}") for n in range(2500)), range(100))
        counts = Counter(error for part in parts for error in part)
    if set(counts) != {0, 44} or counts[0] < 200_000:
        return f"250,000 long ids are told {counts}"
    told = writer.add(), writer.write(b"kept"), writer.end(True)
    return any(told) and f"an earlier producer is told {told}" or unless_read(cluster, "t", ["kept"])


@case
def new_coordinator_calls_an_open_transaction_committed(cluster):
    """P16, X10. Java's second transaction has an acknowledged write when its coordinator is stopped cleanly."""
    cluster.grow(3)
    keeper = coordinator(cluster, "biller", 1)
    place(cluster, "t", [*{1, 2, 3} - {keeper}, keeper])
    biller = Java(cluster, "biller")
    biller.do("init", "begin", "send t first", "commit", "begin", "send t open")
    FAULT and cluster.stop(keeper)
    wrong, began = [], time.monotonic()
    while time.monotonic() < began + 20:
        listed = cluster.cli("transaction list --all")
        if "Ongoing" in listed.stdout:
            break
        if listed.returncode == 0:
            wrong = listed.stdout.split()
    seconds = time.monotonic() - began
    biller.do("abort")
    assert cluster.read("t") == ["first"]
    return wrong and f"for {seconds:.0f} s the open transaction is listed as `{' '.join(wrong[6:8])}`"
