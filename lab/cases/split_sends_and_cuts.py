"""What the guard of KafkaJS's split sends, the doubt of a minority and the spellings of subjects have got wrong."""

import os
import signal
import subprocess
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka import Producer
from doors import NEW_KEY, dial, enter, locked, login, trusting
from exactly_once import coordinator
from folders import TARGET
from guards import send
from kafkajs_racks import lead
from quorums import place
from rig import FAULT, ask, case, frame, host
from shoal_rig.client import call
from shoal_rig.codec import array, batch_of, pack, string
from shoal_rig.shell import sh, until

STEPS = """const [brokers, options] = process.argv.slice(1)
const producer = new (require('kafkajs').Kafka)({ brokers: brokers.split(','), logLevel: 0, ...JSON.parse(options).client }).producer(JSON.parse(options))
const to = (topic, name, ...partitions) => ({ topic, messages: partitions.map(partition => ({ partition, value: `${name}${partition}` })) })
producer.connect().then(async () => {
  for await (const line of require('readline').createInterface({ input: process.stdin }))
    console.log(await eval(line).then(() => 'ok', error => error.message))
})"""


def kafkajs(brokers, options="{}"):
    """Gives a function that has one producer evaluate a call, and returns "ok" or the error."""
    process = subprocess.Popen(
        ["node", "-e", STEPS, ",".join(f"{host(it)}:9092" for it in brokers), options],
        env=os.environ | {"NODE_PATH": f"{TARGET}/node-client/node_modules"},
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )

    def step(line):
        print(f"producer.{line}", file=process.stdin, flush=True)
        return process.stdout.readline().strip()

    return step


def lay_out(cluster, topic, *partitions):
    """Creates a topic with these replicas for each partition."""
    layout = b"".join(pack(f"ii{len(it)}i", n, len(it), *it) for n, it in enumerate(partitions))
    body = pack("i", 1) + string(topic) + pack("ihi", -1, -1, len(partitions)) + layout + pack("iib", 0, 5000, 0)
    ask(1, 19, 2, body)
    assert until(10, lambda: cluster.leader(topic) == partitions[0][0])
    time.sleep(1)


@case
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


@case
def added_partitions_fail_a_send_of_kafkajs(cluster):
    """P59. A topic gets more partitions, and no leader moves. KafkaJS renews its metadata after 5 s, not 5 minutes."""
    cluster.grow(3), cluster.create("t", "--partitions 6")
    step = kafkajs([1, 2, 3], '{"metadataMaxAge": 5000}')
    assert step("send(to('t', 'v', 0, 1, 2, 3, 4, 5))") == "ok"
    FAULT and ask(1, 37, 0, pack("i", 1) + string("t") + pack("iiib", 9, -1, 5000, 0))
    said = Counter(time.sleep(0.2) or step("send(to('t', 'v', 0, 1, 2, 3, 4, 5))") for _ in range(80))
    return len(said) > 1 and f"sends fail in a healthy cluster: {dict(said)}"


def without_a_controller(cluster):
    """Gives what silences all but brokers 1 and 4, which alone hold partition 0."""
    cluster.grow(5), lay_out(cluster, "t", [1, 4], [1, 2], [4, 3])

    def silence():
        for broker in (2, 3, 5) if FAULT else ():
            cluster.running[broker].send_signal(signal.SIGSTOP)
        time.sleep(12)

    return silence


@case
def kafkajs_is_shut_out_without_a_controller(cluster):
    """P29. Three brokers of five fall silent. A new KafkaJS writes to a partition that only the other two hold."""
    without_a_controller(cluster)()
    said = kafkajs([1, 4])("send(to('t', 'v', 0))")
    return said != "ok" and f"it cannot write to a partition whose replicas all answer: {said}"


@case
def minority_hangs_up_on_a_working_producer(cluster):
    """P29. The same silence. librdkafka writes to that partition, and now and then to one that needs a silent broker."""
    silence, waits = without_a_controller(cluster), []
    producer = Producer({"bootstrap.servers": f"{host(1)},{host(4)}", "log_level": 0})
    producer.produce("t", "first", partition=0), producer.flush(20), silence()
    for n in range(3000):
        producer.produce("t", "v", partition=0, on_delivery=lambda error, it: error or waits.append(it.latency()))
        n % 20 or producer.produce("t", "other", partition=1)
        producer.poll(0), time.sleep(0.01)
    producer.flush(3)
    late = 3000 - sum(it < 2 for it in waits)
    return (
        late
        and f"{late} of 3000 writes to a partition whose replicas all answer took over 2 s, up to {max(waits):.1f} s"
    )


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


@case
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
    missing = sorted({f"late.{n}.{it}" for n in confirmed for it in range(6)} - set(cluster.read("t")))
    return missing and f"{len(confirmed)} transactions were committed, and {missing} are not in the log"


@case
def kafkajs_commits_half_a_split_send(cluster):
    """P2. One leader moves between two transactions, with every broker up. In the control nothing moves."""
    transact = transactional(cluster, 3)
    FAULT and lead(cluster, [2, 1, 3])
    return loses_records(cluster, transact)


@case
def send_after_a_refusal_commits_half_a_transaction(cluster):
    """P2. Broker 1 is killed between two transactions. The next two fail, and it is back for the third. In the control it stays up."""
    transact = transactional(cluster, 2)
    if FAULT:
        cluster.end(1), time.sleep(1), transact("failed"), transact("failed"), cluster.start(1)
        assert until(20, lambda: cluster.http(1, "/readyz"))
    return loses_records(cluster, transact)


@case
def denial_with_kafkas_escapes_does_not_bind(cluster):
    """Everybody may write to t, but for one certificate, which is named as Java and so Kafka name it.
    Its subject has a number sign, and in the control a comma."""
    cluster.environment.update(SHOAL_TLS_CLIENT_CA=f"{cluster.folder}/ca.crt")
    locked(cluster, tls=True)
    sign = "#" if FAULT else ","
    signed = "-CA ca.crt -CAkey ca.key -addext basicConstraints=CA:FALSE -keyout app.key -out app.crt"
    sh(f"cd {cluster.folder} && {NEW_KEY} -subj '/OU=Team {sign}1/CN=app' {signed} && cat app.crt app.key > app.pem")
    rules = [
        pack("b", 2) + string("t") + pack("b", 3) + string(f"User:{user}") + string("*") + pack("bb", 4, kind)
        for user, kind in ((f"CN=app,OU=Team \\{sign}1", 2), ("*", 3))
    ]
    assert call(login(enter(1), "admin"), frame(30, 1, array(rules))).take("8xh") == 0
    error = send(trusting(chain=f"{cluster.folder}/app.pem").wrap_socket(dial(1)), batch_of([(None, b"v")]))
    return error == 0 and "the denied client's write was stored"
