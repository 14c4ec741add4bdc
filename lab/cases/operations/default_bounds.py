"""The default bounds that have least room for 4,000 producers, as many consumers, and 40,000 partitions."""

import resource
import threading
import time
from collections import Counter

from shoal_rig.client import call
from shoal_rig.codec import NO_ANSWER, Reply, about, array, batch, blob, compact_string, pack, string, unsigned
from shoal_rig.shell import until
from support.groups import find_coordinator
from support.logins import enter, locked, log_in, write_small
from support.requests import in_bulk, write_to
from support.rig import ask, case, connect, frame
from support.transactions import ByHand

CLIENTS, TOPICS, PARTITIONS = 4000, 8, 5000


def with_all_partitions(cluster):
    cluster.grow(1)
    names = [f"t{it}" for it in range(TOPICS)]
    [cluster.create(name, f"--partitions {PARTITIONS}") for name in names]
    assert until(120, lambda: all(write_to(name, {PARTITIONS - 1: batch(b"k", b"v")}) for name in names))
    return names


def listing(names, fields=b""):
    return array([string(name) + array([pack("i", it) + fields for it in range(PARTITIONS)]) for name in names])


def refusals(what, error_codes):
    refused = Counter(filter(None, error_codes))
    return refused and f"{what} got these error codes: {dict(refused)}"


def heartbeats(api, body, names):
    """All join one group, and subscribe to these topics."""
    topics = unsigned(len(names) + 1) + b"".join(map(compact_string, names))
    joins = [
        frame(api, 1, b"\0" + compact_string("g") + compact_string(f"m{it}") + body(topics)) for it in range(CLIENTS)
    ]
    assert until(30, lambda: find_coordinator(connect(1), "g") and in_bulk(joins[:1])[0][9:11] == b"\0\0")
    return refusals("members", (int.from_bytes(it[9:11]) for it in in_bulk(joins)))


@case(in_memory=True)
def share_group_takes_the_briefs_members(cluster):
    cluster.grow(1), cluster.create("t", "--partitions 100")
    return heartbeats(76, lambda topics: pack("ib", 0, 0) + topics + b"\0", ["t"])


@case(in_memory=True)
def consumer_group_takes_the_briefs_members_and_partitions(cluster):
    names = with_all_partitions(cluster)
    return heartbeats(68, lambda topics: pack("ibbi", 0, 0, 0, 60_000) + topics + b"\0\0\1\0", names)


@case(in_memory=True)
def classic_group_takes_the_briefs_members(cluster):
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * [resource.getrlimit(resource.RLIMIT_NOFILE)[1]])
    cluster.grow(1), cluster.create("t"), find_coordinator(connect(1), "g")
    subscription = pack("h", 0) + array([string(f"topic-of-parcels-{it}") for it in range(400)]) + pack("i", -1)
    body = string("g") + pack("ii", 60_000, 60_000) + string("") + string("consumer")
    join = frame(11, 2, body + array([string("range") + blob(subscription)]))
    assert until(30, lambda: call(connect(1, timeout=30), join).take("4xh") == 0)
    links = [connect(1, timeout=120) for _ in range(CLIENTS)]
    [link.sendall(join) for link in links]

    def error_code(link):
        with link.makefile("rb") as answers:
            return int.from_bytes(answers.read(int.from_bytes(answers.read(4)))[8:10])

    return refusals("members", map(error_code, links))


@case(in_memory=True)
def one_commit_takes_all_of_the_briefs_partitions(cluster):
    names = with_all_partitions(cluster)
    find_coordinator(connect(1), "g")
    body = string("g") + pack("i", -1) + string("") + pack("q", -1) + listing(names, pack("q", 0) + string(""))
    assert until(30, lambda: ask(1, 8, 2, body[:17] + about("t0", pack("q", 0) + string(""))).partition("h") == 0)
    reply = ask(1, 8, 2, body, 60)
    return refusals("offsets", [reply.take("h") for _ in reply.partitions()])


@case(in_memory=True)
def one_transaction_takes_all_of_the_briefs_partitions(cluster):
    names, writer = with_all_partitions(cluster), ByHand("x")
    writer.link.settimeout(60)
    for _ in range(2):
        reply = writer.call(24, 0, string("x") + pack("qh", *writer.producer) + listing(names))
        reply.take("i")
        if harm := refusals("partitions", [reply.take("h") for _ in reply.partitions()]):
            return harm
        if error_code := writer.end(True):
            return f"the commit got error code {error_code}"
    return not cluster.healthy(30) and "the cluster is not Healthy"


@case(in_memory=True)
def the_briefs_producers_begin_at_once(cluster):
    """Each has its own connection, and five writes of 1.5 KB in flight."""
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * [resource.getrlimit(resource.RLIMIT_NOFILE)[1]])
    cluster.grow(1), cluster.create("t")
    assert until(30, lambda: cluster.write("t", batch(b"k", b"v")))
    given = [Reply(it[4:]).take("4xhqh") for it in in_bulk([frame(22, 0, pack("hi", -1, 60_000))] * CLIENTS)]

    def writes(producer):
        batches = [batch(None, b"v" * 1500, producer=(*producer, sequence)) for sequence in range(5)]
        return b"".join(frame(0, 3, pack("hhi", -1, -1, 30_000) + about("t", blob(it))) for it in batches)

    sends = [(connect(1, timeout=60), writes(it[1:])) for it in given]
    [link.sendall(requests) for link, requests in sends]
    answers = [link.makefile("rb") for link, _ in sends]
    replies = (Reply(it.read(int.from_bytes(it.read(4)))[4:]) for it in answers for _ in range(5))
    return refusals("writes", (it.partition("h") for it in replies))


@case
def the_briefs_clients_log_in_at_once(cluster):
    """Producers and consumers, each from its own address, with TLS and SCRAM. One that is hung up on connects again."""
    locked(cluster, tls=True)
    threading.stack_size(256 << 10)
    go, inside = threading.Event(), []

    def come_in(number):
        go.wait()
        while True:
            try:
                link = log_in(enter(1, timeout=30, source=f"127.2.{number // 250}.{number % 250 + 1}"), "good")
                return inside.append((link, write_small(link)))
            except NO_ANSWER:
                time.sleep(1)

    [threading.Thread(target=come_in, args=[it], daemon=True).start() for it in range(2 * CLIENTS)]
    go.set()
    until(90, lambda: len(inside) == 2 * CLIENTS)
    if len(inside) < 2 * CLIENTS:
        return f"only {len(inside)} were inside after 90 s"
    return refusals("writes", (error_code for _, error_code in inside))
