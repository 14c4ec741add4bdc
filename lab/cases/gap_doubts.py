"""The doubt of a compacted gap: where it passes without cause, and where it stays without cause."""

import time

from copies import second_cluster
from copying import put, said
from mirrors import addresses, everything, mirror
from rolling import LAST_RELEASE
from quorums import place
from rig import FAULT, case, host
from shoal_rig.shell import sh, until
from transactions import producer, servers

COMPACT = "topic set c cleanup.policy=compact segment.ms=1000 max.compaction.lag.ms=1000"


def block(broker, packets):
    chain = f"add table ip far{broker}; add chain ip far{broker} in {{ type filter hook input priority 0; }}"
    sh(f"nft '{chain}; add rule ip far{broker} in {packets} drop'")


def keys(of, topic):
    return [it[1].decode() for it in everything(servers(of), topic).values()]


@case
def orphan_loses_its_doubt_of_a_gap(cluster):
    """M6. As first-copy-of-a-compacted-topic-tears-a-transaction, but c is then deleted at the source. In the control it is not."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), place(cluster, "c", [2, 3, 1])
    assert not cluster.cli(COMPACT).returncode
    second, writer = second_cluster(cluster), producer(cluster, "a")

    def transfer(key, note):
        writer.begin_transaction(), writer.produce("c", "1", key), writer.produce("t", note, key)
        writer.commit_transaction(20)

    transfer("alice", "opened"), block(2, f"ip daddr {host(2)} tcp dport 9092 @th,288,16 1")
    running = mirror(addresses(cluster), second)
    assert until(20, lambda: "opened" in second.cli("consume t --uncommitted").stdout)
    writer = producer(cluster, "b")
    time.sleep(1), block(1, f"ip saddr {host(1)} tcp sport 9092 meta length > 20000")
    transfer("bob", "x" * 30_000), put(cluster, "c", ["alice"])
    for _ in range(4):
        time.sleep(1), put(cluster, "c", ["other"])
    sh("nft delete table ip far2")
    until(15, lambda: "opened" in second.read("t"))
    assert keys(cluster, "c").count("alice") == 1, "nothing is compacted"
    if FAULT:
        assert not (done := cluster.cli("topic delete c --yes")).returncode, said(done)
    time.sleep(5), sh("nft delete table ip far1")
    assert until(40, lambda: len(second.read("t")) == 2)
    time.sleep(6), running.kill(), cluster.end(1, 2, 3)
    done = second.cli("mirror promote --force --yes")
    time.sleep(3)
    t, c = keys(second, "t"), keys(second, "c")
    return (
        set(t) - set(c)
        and not done.returncode
        and f"t has {t} and c has {c}, and the promotion ends with 0: {said(done)}"
    )


def gap(cluster):
    cluster.create("c")
    assert not cluster.cli(COMPACT).returncode
    assert not cluster.cli("produce c -s =", "alice=old\nalice=new\n").returncode
    assert until(40, lambda: put(cluster, "c", ["other"]) or "old" not in cluster.read("c")), "nothing is compacted"


def stays(second):
    assert "new" in second.read("c"), "nothing is copied"
    return (done := second.cli("mirror promote --force --yes")).returncode and f"a doubt stays: {said(done)}"


@case
def one_run_from_the_last_release_leaves_a_doubt(cluster):
    """A transaction is open in another topic of a source of 0.3.0. In the control it has ended."""
    new, cluster.shoal = cluster.shoal, LAST_RELEASE
    cluster.grow(3), gap(cluster), cluster.create("t")
    writer = producer(cluster, "a", **{"transaction.timeout.ms": 200_000})
    writer.begin_transaction(), writer.produce("t", "x"), writer.flush(), FAULT or writer.commit_transaction()
    cluster.shoal = new
    second = second_cluster(cluster)
    assert not (done := second.cli(f"mirror --once --from {addresses(cluster)}")).returncode, said(done)
    return stays(second)


@case
def one_run_amid_new_topics_leaves_a_doubt(cluster):
    """Unrelated topics are made at the source during --once."""
    cluster.grow(3), gap(cluster)
    running, count = mirror(addresses(cluster), second := second_cluster(cluster), "--once"), 0
    while running.poll() is None:
        cluster.cli(f"topic create n{(count := count + 1)} --partitions 1") if FAULT else time.sleep(0.1)
    assert not running.returncode
    return stays(second)


@case
def remade_topic_keeps_the_doubt_of_another(cluster):
    """t is made anew at the source. The mirror then passes a gap of c, and has all of c for 15 s."""
    cluster.grow(3), cluster.create("t"), put(cluster, "t", ["x"])
    assert not mirror(addresses(cluster), second := second_cluster(cluster), "--once").wait()
    cluster.create("u"), mirror(addresses(cluster), second, "--once").wait()
    if FAULT:
        cluster.cli("topic delete t --yes"), cluster.create("t")
    gap(cluster)
    running = mirror(addresses(cluster), second)
    until(30, lambda: "new" in second.read("c")), time.sleep(15), running.kill()
    return stays(second)
