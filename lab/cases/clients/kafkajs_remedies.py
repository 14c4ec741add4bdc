"""Eight exact histories in which KafkaJS loses or repeats records on any broker, and the two ways to avoid that."""

import json
import os
import subprocess
import time
from collections import Counter
from threading import Event

from shoal_rig.shell import until
from support.paths import NODE, PROGRAMS
from support.placement import lay_out, lead, names_shown, shown_leader
from support.proxy import DOOR, LOSE_ANSWER, LOSE_REQUEST, Proxy, once, spawn
from support.requests import PRODUCE
from support.rig import FAULT, case, host


def producer(**settings):
    """Gives a function that makes some sends together, and returns how each ended."""
    line = ["node", PROGRAMS / "kafkajs/calls.js", json.dumps({"seed": f"{host(2)}:{DOOR}", **settings})]
    modules = {"NODE_PATH": f"{NODE['NODE_PATH']}:{os.environ.get('OTHER_NODE_MODULES', '')}"}
    node = subprocess.Popen(line, env=os.environ | modules, text=True, stdin=-1, stdout=-1, stderr=subprocess.DEVNULL)
    return lambda *sends: print(json.dumps(sends), file=node.stdin, flush=True) or json.loads(node.stdout.readline())


def placed(word):
    return [{"partition": it, "value": f"{word}{it}"} for it in range(3)]


def dealt(word, keyed=0):
    return [{"value": f"{word}{it}", **({"key": f"k{it}"} if it < keyed else {})} for it in range(20)]


def single(word):
    return [{"partition": 0, "value": word}]


def histories(cluster, library):
    """For each history: its title, and how many confirmed records are lost, and stored twice. Each strikes at broker 1,
    which leads partition 0, and is the client's gateway if it has one."""
    proxy = Proxy(cluster)
    lay_out(cluster, "sample", *(spread := [[1, 2, 3], [2, 3, 1], [3, 1, 2]]))
    names = (it for it in map("t{}".format, range(999)) if shown_leader(2, "sample", it, DOOR) == 1)

    def move(topic):
        lead(cluster, [2, 1, 3], topic)

    def lose_request_after(seconds):
        return lambda _=None: time.sleep(seconds) or LOSE_REQUEST

    def lose_answer_and_move(topic):
        spawn(lambda: time.sleep(2) or move(topic))
        return LOSE_ANSWER

    def move_and_delay_the_next(topic):
        proxy.faults[topic] = once(PRODUCE, 1, lose_request_after(4))
        proxy.before_loss[topic] = lambda: (move(topic), time.sleep(1))
        return LOSE_ANSWER

    def crash(topic):
        time.sleep(0.5), cluster.end(1), until(40, lambda: cluster.leader(topic) == 2)
        return LOSE_REQUEST

    idempotent, two = {"idempotent": True}, [single("a"), single("b")]
    hasty = {"client": {"requestTimeout": 2000}, "retry": {"initialRetryTime": 2000}}
    patient = idempotent | {"retry": {"initialRetryTime": 8000}}
    table = {
        "a leader moves": ({}, placed, [placed("late")], None),
        "it moves, in a transaction": (idempotent | {"transactional": True}, placed, [placed("late")], None),
        "no keys, a request is lost": (idempotent, dealt, [dealt("late")], lose_request_after(0.3)),
        "no keys, it times out first": (hasty, dealt, [dealt("late")], lose_request_after(2.3)),
        "half with keys, an answer is lost": (idempotent, dealt, [dealt("late", 10)], lambda _: LOSE_ANSWER),
        "two sends, a lost answer, a move": (patient, single, two, lose_answer_and_move),
        "two sends, a lost answer, the second hangs": (idempotent, single, two, move_and_delay_the_next),
        "a leader crashes": ({}, placed, [placed("late")], crash),
    }
    for title, (settings, early, sends, fault) in table.items():
        lay_out(cluster, topic := next(names), *spread)
        send, struck = producer(name=topic, library=library, **settings), Event()
        assert (said := send(early("early"))) == ["ok"], f"{title}: {said}"
        if fault:
            proxy.faults[topic] = once(PRODUCE, 1, lambda: struck.set() or fault(topic))
        else:
            move(topic), time.sleep(2), struck.set()
        said = send(*sends)
        assert struck.is_set() and (library == "stock" or set(said) == {"ok"}), f"{title}: {said}"
        time.sleep(1)
        stored = Counter(it.split()[-1] for it in cluster.read(topic))
        confirmed = [it["value"] for records, end in zip(sends, said) if end == "ok" for it in records]
        yield title, sum(not stored[it] for it in confirmed), sum(stored[it] > 1 for it in confirmed)


def harm(outcomes):
    return "; ".join(f"{title}: {lost} lost, {twice} twice" for title, lost, twice in outcomes if lost or twice)


@case
def stock_kafkajs_in_exact_histories(cluster):
    """P2, P12. KafkaJS with its own retries."""
    return harm(histories(cluster, "stock"))


@case(fails="stored twice")
def second_send_hangs_at_a_former_gateway(cluster):
    """P12. Of two sends, the first one's answer is lost, and the second hangs, while the client's usual gateway returns.
    In the control that stays away."""
    proxy = Proxy(cluster)
    lay_out(cluster, "t", [1, 2, 3])
    usual = names_shown(3, DOOR)
    cluster.stop(3)
    name = next(it for it in names_shown(1, DOOR) if it in usual)
    lay_out(cluster, name, [1, 2])

    def lose_answer():
        proxy.faults[name] = once(PRODUCE, 1, lambda: time.sleep(4) or LOSE_REQUEST)
        proxy.before_loss[name] = lambda: FAULT and (cluster.start(3), cluster.healthy())
        return LOSE_ANSWER

    send = producer(name=name, library="stock", idempotent=True)
    assert send(single("early")) == ["ok"]
    proxy.faults[name] = once(PRODUCE, 1, lose_answer)
    assert send(single("a"), single("b")) == ["ok", "ok"]
    stored = sorted(it.split()[-1] for it in cluster.read(name))
    assert set(stored) == {"a", "b", "early"}, stored
    return len(stored) > 3 and f"a record is stored twice: {stored}"


@case
def keyless_record_is_stored_again_in_another_partition(cluster):
    """P12. An idempotent KafkaJS sends one record without a key, and the answer is lost. In the control it has a key."""
    proxy = Proxy(cluster)
    lay_out(cluster, "t", *[[1, 2, 3]] * 2)
    send = producer(name="t", library="stock", idempotent=True)
    proxy.faults["t"] = once(PRODUCE, shown_leader(2, "t", "t", DOOR), lambda: LOSE_ANSWER)
    assert send(dealt("v", 0 if FAULT else 1)[:1]) == ["ok"]
    return (count := len(cluster.read("t"))) != 1 and f"the send was confirmed, and its record is stored {count} times"


@case
def kafkajs_without_retries_loses_nothing(cluster):
    """With `retry: { retries: 0 }` and no idempotence, the application repeats each failed call. That may store records twice."""
    return harm(it for it in histories(cluster, "careful") if it[1])


@case(needs="OTHER_NODE_MODULES")
def confluent_javascript_loses_and_repeats_nothing(cluster):
    """@confluentinc/kafka-javascript with idempotence. The variable names a node_modules folder that has it."""
    return harm(histories(cluster, "confluent"))
