"""The first copy of a compacted partition passes a gap, and what has replaced those records is still held."""

import time

from copies import second_cluster
from copying import put, said
from mirrors import addresses, everything, mirror
from quorums import place
from rig import FAULT, case, host
from shoal_rig.shell import sh, until
from transactions import producer, servers


@case
def first_copy_of_a_compacted_topic_tears_a_transaction(cluster):
    """M6, X1. A new mirror cannot read c for some seconds, and then t. The site is lost. In the control no key is replaced."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), place(cluster, "c", [2, 3, 1])
    assert not cluster.cli("topic set c cleanup.policy=compact segment.ms=1000 max.compaction.lag.ms=1000").returncode
    second, writer = second_cluster(cluster), producer(cluster, "a")

    def transfer(key, note):
        writer.begin_transaction(), writer.produce("c", "1", key), writer.produce("t", note, key)
        writer.commit_transaction(20)

    def block(broker, packets):
        chain = f"add table ip far{broker}; add chain ip far{broker} in {{ type filter hook input priority 0; }}"
        sh(f"nft '{chain}; add rule ip far{broker} in {packets} drop'")

    def keys(of, topic):
        return [it[1].decode() for it in everything(servers(of), topic).values()]

    transfer("alice", "opened"), block(2, f"ip daddr {host(2)} tcp dport 9092 @th,288,16 1")  # fetches
    running = mirror(addresses(cluster), second)
    assert until(20, lambda: "opened" in second.cli("consume t --uncommitted").stdout)
    writer = producer(cluster, "b")
    time.sleep(1), block(1, f"ip saddr {host(1)} tcp sport 9092 meta length > 20000")
    transfer("bob", "x" * 30_000), put(cluster, "c", ["alice" if FAULT else "carol"])
    for _ in range(4):
        time.sleep(1), put(cluster, "c", ["other"])
    sh("nft delete table ip far2")
    until(15, lambda: "opened" in second.read("t")), time.sleep(3), running.kill()
    assert keys(cluster, "c").count("alice") == 1, "nothing is compacted"
    cluster.end(1, 2, 3)
    done = second.cli("mirror promote --force --yes")
    t, c = keys(second, "t"), keys(second, "c")
    is_torn = ("alice" in t) != ("alice" in c)
    return is_torn and not done.returncode and f"t has {t} and c has {c}, and the promotion ends with 0: {said(done)}"


def doubt_passes(cluster, copy):
    cluster.grow(3), cluster.create("c", "--partitions 1")
    assert not cluster.cli("topic set c cleanup.policy=compact segment.ms=1000 max.compaction.lag.ms=1000").returncode
    assert not cluster.cli("produce c -s =", "alice=old\nalice=new\n").returncode
    assert until(40, lambda: put(cluster, "c", ["other"]) or "old" not in cluster.read("c")), "nothing is compacted"
    copy(second := second_cluster(cluster))
    assert "new" in second.read("c"), "nothing is copied"
    cluster.end(1, 2, 3)
    return (done := second.cli("mirror promote --force --yes")).returncode and f"a doubt stays: {said(done)}"


@case
def doubt_of_a_compacted_gap_passes_in_one_run(cluster):
    """M6. A compacted topic is copied with --once. The site is lost."""

    def copy(second):
        assert not (done := second.cli(f"mirror --once --from {addresses(cluster)}")).returncode, said(done)

    return doubt_passes(cluster, copy)


@case
def doubt_of_a_compacted_gap_passes_at_a_standby(cluster):
    """M6. A mirror has caught up with a compacted topic. The site is lost."""

    def copy(second):
        running = mirror(addresses(cluster), second)
        until(30, lambda: "new" in second.read("c")), time.sleep(10), running.kill()

    return doubt_passes(cluster, copy)
