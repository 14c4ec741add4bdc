"""Stock clients of a broker that has lost power."""

import os
import subprocess
import time

from shoal_rig.codec import array, string
from shoal_rig.shell import until
from support.groups import group_coordinator
from support.machines import TOO_LONG_S, cut_power, floating
from support.placement import place
from support.rig import FAULT, HERE, Cluster, ask, case, host


@case(ci=True, fails="is not acknowledged after 10 s")
def stock_clients_wait_a_minute(cluster):
    """Without floating addresses or a proxy, a leader loses power under an untuned producer of librdkafka."""
    from confluent_kafka import Producer

    cluster.segment(3), cluster.grow(3), cluster.create("t")
    producer = Producer({"bootstrap.servers": ",".join(host(broker) for broker in cluster.running)})
    producer.produce("t", b"before")
    assert producer.flush(30) == 0
    if FAULT:
        cut_power(cluster, cluster.leader("t"))
    producer.produce("t", b"after")
    return producer.flush(TOO_LONG_S) and f"the record is not acknowledged after {TOO_LONG_S} s"


def rebalance_loses_its_coordinator(cluster, knows_survivor, seconds):
    from confluent_kafka import Consumer

    cluster.segment(3), cluster.grow(3), cluster.create("t")
    assert cluster.cli("produce t", "x\n").returncode == 0
    line = f"kcat -u -b {host(1)} -X session.timeout.ms=15000 -X enable.auto.commit=false -o beginning -G g t"
    first = subprocess.Popen(line.split(), stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
    assert first.stdout.readline()
    coordinator, servers = ask(1, 10, 0, string("g")).take("hi")[1], ",".join(map(host, cluster.running))
    for _ in range(50):  # It picks its broker by chance.
        second = Consumer(
            {"bootstrap.servers": servers, "group.id": "g", "auto.offset.reset": "earliest", "log_level": 0}
        )
        second.poll(1)
        peers = [
            it.split()[3]
            for it in subprocess.getoutput("ss -Htnp state established").splitlines()
            if f"pid={os.getpid()}," in it
        ]
        if len(peers) == 2 and (len(set(peers)) == 2) == knows_survivor:
            break
        second.close()
        second = None
    first.kill()
    assert cluster.cli("produce t", "unread, whatever kcat has committed\n").returncode == 0
    second.subscribe(["t"])
    assert second.poll(5) is None, "the rebalance did not wait"
    cut_power(cluster, coordinator) if FAULT else cluster.end(coordinator)
    return (
        not until(seconds, lambda: (it := second.poll(1)) and not it.error())
        and f"the group reads nothing for {seconds} s"
    )


@case(fails="the group reads nothing for 100 s")
def rebalance_stands_five_minutes(cluster):
    """P56. A rebalance waits for a killed member, and its coordinator loses power. The member that waits has no connection to
    another broker. In the control only the process dies."""
    return rebalance_loses_its_coordinator(cluster, False, 100)


@case
def rebalance_stands_beside_a_survivor(cluster):
    """The same, but the member has asked another broker for its coordinator."""
    return rebalance_loses_its_coordinator(cluster, True, 50)


def times_of_reads(cluster: Cluster, members: int, topic: str) -> tuple[list[float], int]:
    """In seconds since the coordinator lost power, with that moment and the end. Also how often the consumers crashed."""
    floating(cluster, 3)
    coordinator = group_coordinator(cluster, "reader")
    place(cluster, "elsewhere", [broker for broker in cluster.running if broker != coordinator])
    program, said = HERE.parents[1] / "crates/shoal/tests/clients/node/waits.js", cluster.folder / "said"
    bootstrap = ",".join(f"10.9.0.10{broker}:9092" for broker in cluster.running)
    with open(said, "w") as out:
        command = [
            "node",
            program,
            bootstrap,
            "stock",
            "plaintext",
            f"writer:write:{topic}:200",
            *[f"reader:read:{topic}"] * members,
        ]
        modules = {"NODE_PATH": str(HERE.parents[1] / "target/node-client/node_modules")}
        clients = subprocess.Popen(
            command, env={**os.environ, **modules}, stdin=subprocess.PIPE, stdout=out, stderr=subprocess.DEVNULL
        )

    def lines(event):
        return [line.split() for line in said.read_text().split("\n")[:-1] if line.startswith(event)]

    assert until(60, lambda: lines("reader read"))

    def is_whole():
        reply = ask(coordinator, 15, 0, array([string("reader")]))
        _, _, state, _, _ = reply.take("ih"), *(reply.string() for _ in range(4))
        return "Stable" in str(state) and reply.take("i") == members

    assert until(30, is_whole)
    if FAULT:
        cut_power(cluster, coordinator)
    since_ms = time.time() * 1000
    time.sleep(2 * TOO_LONG_S)
    clients.kill()
    times = [
        since_ms,
        *(int(words[2]) for words in lines("reader read") if int(words[2]) > since_ms),
        time.time() * 1000,
    ]
    return [(it - since_ms) / 1000 for it in times], len(lines("reader threw"))


def kafkajs_waits(cluster: Cluster, members: int, topic: str, too_long_s: int) -> str | bool:
    times, crashes = times_of_reads(cluster, members, topic)
    gap_s = max(b - a for a, b in zip(times, times[1:]))
    return (gap_s > too_long_s or crashes) and f"it read nothing for {gap_s:.0f} s, and reported {crashes} crashes"


@case(fails="it read nothing for 1[01] s, and reported 0 crashes", flaky=True)
def other_clients_wait(cluster):
    """With floating addresses, the coordinator of a consumer of KafkaJS loses power."""
    return kafkajs_waits(cluster, 1, "t", TOO_LONG_S)


@case(fails="it reads steadily again only after")
def kafkajs_waits_for_its_idle_fetchers(cluster):
    """The same. The fence comes after 2.4 s, and the consumer must read steadily 2 s later."""
    times, _ = times_of_reads(cluster, 1, "t")
    last_wait = max((b for a, b in zip(times, times[1:]) if b - a > 1), default=0)
    return last_wait > 4.5 and f"it reads steadily again only after {last_wait:.1f} s"


# As docs/guides/clients.md has it. KafkaJS twice waits 5 s for a fetcher that has nothing to fetch.
KAFKAJS_REJOINS_S = 15


@case(ci=True)
def kafkajs_loses_only_its_coordinator(cluster: Cluster) -> str | bool:
    """The same, but its topic lies on the other brokers, so that no change of a leader makes it join again."""
    return kafkajs_waits(cluster, 1, "elsewhere", KAFKAJS_REJOINS_S)


@case(ci=True, fails="it read nothing for", flaky=True)
def idle_kafkajs_holds_up_its_group(cluster: Cluster) -> str | bool:
    """The same, but the group has a second member, which has no partition to fetch from."""
    return kafkajs_waits(cluster, 2, "elsewhere", TOO_LONG_S)
