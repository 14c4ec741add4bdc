"""Who is in the ISR, and who is listed there."""

import struct
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import combinations, groupby

from shoal_rig.codec import batch, string
from shoal_rig.shell import each, until
from support.commands import must, partition_of
from support.machines import replace_disk
from support.placement import (
    OTHERS,
    VOTERS,
    eight_brokers,
    place,
    place_with_configs,
    slow_to_copy,
    writes_beside_a_slow_follower,
)
from support.requests import in_sync, look_through, outage, put
from support.rig import FAULT, Cluster, ask, case, host

MOMENT_S = 3  # as in the storm


def replicas(broker):
    """Of each partition of the topic t."""
    reply = ask(broker, 3, 4, struct.pack(">i", 1) + string("t") + b"\0")

    def numbers():
        return tuple(reply.take("i") for _ in range(reply.take("i")))

    for _ in range(reply.take("ii")[1]):
        reply.take("i"), reply.string(), reply.take("i"), reply.string()
    reply.string(), reply.take("iih"), reply.string(), reply.take("b")
    return [(reply.take("hii"), numbers(), numbers())[1] for _ in range(reply.take("i"))]


def answers(broker, seconds):
    """When it was asked, when it had answered, and what."""
    seen, end = [], time.monotonic() + seconds
    while (asked := time.monotonic()) < end:
        layout = replicas(broker)
        seen.append((asked, time.monotonic(), layout)), time.sleep(0.05)
    return seen


def disagreement(seen):
    for partition, last in enumerate(seen[0][-1][2]):
        orders = [[it for it, _ in groupby(layout[partition] for *_, layout in one)] for one in seen]
        if any(order[-1] != last for order in orders):
            return f"partition {partition} ends as {[order[-1] for order in orders]}"
        if any([it for it in a if it in b] != [it for it in b if it in a] for a, b in combinations(orders, 2)):
            return f"partition {partition} went through {orders}"
        stale = [max((asked for asked, _, layout in one if layout[partition] != last), default=0) for one in seen]
        shown = min(answered for one, old in zip(seen, stale) for asked, answered, _ in one if asked > old)
        if max(stale) - shown > MOMENT_S:
            return f"a broker showed a move of partition {partition} over {max(stale) - shown:.1f} s after another"


@case
def moves_are_seen_alike(cluster):
    """A drain is taken back, and the cluster refills that broker. All six show each move in one order, and within a moment."""

    def holds_copies():
        return any(4 in it for it in replicas(1))

    cluster.grow(6), cluster.create("t", "--partitions 60"), cluster.cli("drain 4 --no-wait")
    assert until(60, lambda: not holds_copies()), "it was not drained"
    with ThreadPoolExecutor(6) as pool:
        seen = pool.map(lambda broker: answers(broker, 25), range(1, 7))
        time.sleep(1), FAULT and cluster.cli("drain 4 --cancel")
        seen = list(seen)
    assert holds_copies() == FAULT, "no copy came back"
    return disagreement(seen)


@case
def three_in_sync(cluster):
    """With min.insync.replicas=3: one replica dies, the next restarts and has 15 s, and then the leader dies."""
    cluster.grow(6)
    time.sleep(2)
    cluster.create("t", "--partitions 1 --set min.insync.replicas=3")
    leader, second, third = cluster.layout("t")[1]
    assert cluster.write("t", batch(b"k", b"v"))
    cluster.end(third)
    time.sleep(13)
    cluster.stop(second), cluster.start(second)
    time.sleep(15)
    cluster.end(leader)
    time.sleep(15)
    return cluster.leader("t") != second and "a live in-sync replica does not lead after 15 s"


def unless_writes_wait_for_a_slow_journal(cluster: Cluster, may_leave: bool) -> str | None:
    delay_ms = 300 if FAULT else 0
    writes = list(writes_beside_a_slow_follower(cluster, delay_ms=delay_ms, thread=b"journal"))
    for error, wait, is_in_sync in writes:
        if error or (is_in_sync and wait < delay_ms / 1000):
            return f"a write was answered with code {error} after {wait:.3f} s"
    return None if may_leave or any(is_in_sync for *_, is_in_sync in writes) else "the follower left at once"


@case
def slow_journal_fails_no_write(cluster: Cluster) -> str | None:
    """P1 and P4. Each `pwrite` of one follower's journal thread takes 300 ms. Writes wait for it, or it is dropped."""
    return unless_writes_wait_for_a_slow_journal(cluster, may_leave=True)


@case(fails="the follower left at once", flaky=True)
def slow_journal_costs_a_follower_its_place(cluster: Cluster) -> str | None:
    """The same, but some write must be acknowledged while that follower is in sync."""
    return unless_writes_wait_for_a_slow_journal(cluster, may_leave=False)


@case(ci=True)
def empty_disk_is_listed_in_sync(cluster):
    """P16, P59. Both disks under a topic of two copies are replaced in turn. As with Kafka, the operator waits until all are in sync."""
    slow_to_copy(cluster, 3, [1, 2]), replace_disk(cluster, 2)
    began = time.monotonic()
    assert FAULT or cluster.healthy(35) or cluster.healthy(35)
    assert until(
        90, lambda: len(partition_of(cluster, "t")["in_sync"]) == 2 and "in sync" in must(cluster, "topic list")
    )
    waited = time.monotonic() - began
    time.sleep(2), replace_disk(cluster, 1)
    if not (cluster.healthy(35) or cluster.healthy(35)):
        cluster.cli("force-leader --yes"), time.sleep(10)
    if (end := partition_of(cluster, "t")["end"]) != 10_000:
        return f"both copies were listed in sync {waited:.1f} s after the empty start, and the log now ends at {end}, not 10000"


@case
def unvouched_leader_stays(cluster):
    """After a power cut of a partition's three brokers, the one that is elected reaches the controller but neither follower."""
    eight_brokers(cluster)
    place_with_configs(cluster, "t", OTHERS)
    assert cluster.write("t", batch(b"k", b"v"))
    time.sleep(1)
    FAULT and cluster.end(*range(1, 9))
    cluster.cut([6], [7, 8])
    for broker in range(1, 9) if FAULT else []:
        cluster.start(broker)
    assert until(20, lambda: cluster.leader("t") > 0)
    return outage(cluster)


@case
def proposed_without_controller(cluster):
    """While there is no controller, a follower that was out of sync catches up, and then dies. The other two are well."""
    eight_brokers(cluster)
    place_with_configs(cluster, "t", OTHERS)
    cluster.cut([6], [8])
    assert until(20, lambda: cluster.write("t", batch(b"k", b"v")) and sorted(in_sync("t")) == [6, 7])
    time.sleep(1)
    cluster.end(*VOTERS)
    time.sleep(6)
    FAULT and cluster.mend()
    time.sleep(8)
    cluster.end(8)
    assert sorted(in_sync("t", 7)) == [6, 7]
    gap = cluster.longest_gap("t", batch(b"k", b"v"), 25)
    return gap > 15 and f"the whole in-sync set answers, and no write was acknowledged for {gap} s of 25"


@case
def leader_of_two_copies_stalls_again_and_again(cluster):
    """P30, P31. Large packets of its peers do not reach a leader of two copies. Another topic gets large writes.
    From 20 s on, small writes must flow."""
    cluster.segment(3), cluster.grow(3)
    bad, second, third = sorted(cluster.running, key=lambda broker: broker == cluster.controller())
    place(cluster, "t", [bad, second]), place(cluster, "large", [second, third, bad]), look_through(cluster, third)
    FAULT and cluster.drop(bad, f"ip saddr {{ {host(second)}, {host(third)} }} meta length > 1400")
    began, waits = time.monotonic(), []

    def write(topic):
        while (at := time.monotonic()) < began + 100:
            put(cluster, topic, batch(b"k", b"v" * (1 if topic == "t" else 5000)))
            if topic == "t" and at > began + 20 and time.monotonic() > at + 1:
                waits.append(round(time.monotonic() - at, 1))
            time.sleep(0.05)

    each(write, ["t", "large"])
    return (
        len(waits) > 3
        and cluster.leader("t") == bad
        and f"it still leads after 100 s; in the last 80 s, writes stood {len(waits)} times, for {sum(waits):.0f} s"
    )
