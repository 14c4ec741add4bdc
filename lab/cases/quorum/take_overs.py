"""Survivors that take over from lost voters, and what the cluster forgets then."""

import os
import re
import shutil
import signal
import struct
import time

from confluent_kafka import Consumer, TopicPartition
from shoal_rig.codec import about, batch
from shoal_rig.shell import sh, until
from support.batches import WEEK_MS
from support.commands import at_broker, command_at, false_alarm, health_word, must, partition_of, status, status_at
from support.logins import logins, with_passwords
from support.machines import return_empty, start_with, take_over, take_over_by_runbook, term_to_give
from support.placement import place, place_with_configs, with_five_voters
from support.requests import in_sync, missing, new_producer, put, set_retention, voters
from support.rig import FAULT, ask, case, host, lost
from support.stock_clients import servers


@case
def take_over_forgets(cluster):
    """A user is deleted while one voter is stopped. After a blackout that voter takes over, beside one that knows of it."""
    with_passwords(cluster), with_five_voters(cluster, 5)
    assert cluster.cli("user set dismissed", "its-password\n").returncode == 0
    cluster.stop(4)
    time.sleep(1)
    assert command_at(cluster, 5, "user delete dismissed").returncode == 0 and not logins(
        cluster, 5, "dismissed", "its-password"
    )
    time.sleep(5)
    cluster.end(*cluster.running)
    cluster.start(4), cluster.start(5)
    chosen = 4 if FAULT else 5
    term = until(20, lambda: re.search(r"--take-over (\d+)", command_at(cluster, chosen, "status").stdout))
    if not term:  # It may rightly send the operator to the other.
        return None
    cluster.stop(chosen)
    cluster.flags[chosen] += f" --take-over {term[1]}"
    cluster.start(chosen)
    until(20, lambda: status(cluster).get("controller") is not None)
    time.sleep(3)
    opened = [broker for broker in (4, 5) if logins(cluster, broker, "dismissed", "its-password")]
    return (
        opened
        and f"the deleted user logs in again at brokers {opened}, although broker 5 had the deletion, and survived"
    )


@case
def two_survivors_take_over(cluster):
    """P72, P17, P19. Three voters of five are lost. Both survivors, 30 ms apart, are restarted together with --take-over."""
    cluster.wire(5, lambda a, b: 30), cluster.grow(5)
    assert until(30, lambda: len(status_at(cluster, 1)["voters"]) == 5)
    place(cluster, "t", [1, 2, 3]), must(cluster, "produce t", "v\n"), cluster.end(3, 4, 5)
    term = term_to_give(cluster, 1)
    cluster.end(1, 2, how=signal.SIGTERM)
    for broker in 1, 2:
        shutil.copytree(cluster.data(broker), cluster.folder / f"before-{broker}")
    for attempt in range(1, 21):
        cluster.start(1, take_over=term), cluster.start(2, **({"take_over": term} if FAULT else {})), time.sleep(6)
        is_split = lambda: all(status_at(cluster, it).get("controller") == it for it in (1, 2))  # noqa: E731
        if is_split() and not until(30, lambda: not is_split()):
            made = [at_broker(cluster, it, f"topic create n -c 1 -p {it}").stdout.strip() for it in (1, 2)]
            return f"in attempt {attempt}, both were controllers after 35 s, and each made a topic of one name: {made}"
        cluster.end(1, 2)
        for broker in 1, 2:
            cluster.wipe(broker), shutil.copytree(cluster.folder / f"before-{broker}", cluster.data(broker))


@case(ci=True)
def new_topic_inherits_forgotten_offsets(cluster):
    """P55, P72. A voter is down while a topic is made and read. Then the power fails, and the four other voters lose their disks.
    The runbook is followed. A topic of another name is made afterwards, and no group may have an offset in it."""
    cluster.grow(7), cluster.create("t"), must(cluster, "group seek first t start")
    assert until(30, lambda: len(status_at(cluster, 1)["voters"]) == 5)
    survivor, *lost = status_at(cluster, 1)["voters"]
    groups, rest = [f"g{n}" for n in range(8)], [it for it in cluster.running if it not in lost]
    if FAULT:
        cluster.end(survivor)
    cluster.create("orders"), must(cluster, "produce orders", "old\n" * 100)
    for group in groups:
        must(cluster, f"group seek {group} orders end")
    cluster.end(*cluster.running)
    for broker in rest:
        cluster.start(broker)
    take_over(cluster, survivor)
    until(60, lambda: "No leader for" in cluster.cli("status").stdout), time.sleep(5), cluster.cli("force-leader --yes")
    for broker in lost:
        cluster.wipe(broker), cluster.start(broker)
    assert until(
        60, lambda: cluster.cli("force-leader --yes") and cluster.cli("losses acknowledge") and cluster.healthy(3)
    )
    time.sleep(10), cluster.create("invoices"), must(cluster, "produce invoices", "new\n" * 150)
    skipped = {}
    for group in groups:
        member = Consumer({**servers(cluster), "group.id": group, "auto.offset.reset": "earliest"})
        member.assign([TopicPartition("invoices", 0)])
        skipped[group] = member.poll(30).offset()
        member.close()
    if any(skipped.values()):
        return f"{sum(map(bool, skipped.values()))} of 8 groups began to read the new topic at offset {max(skipped.values())}"


@case
def forgotten_retention_destroys_records(cluster):
    """P7, P41. Retention is lifted while broker 1 is down. That broker takes over, and then the others return with their disks.
    While the alarm is open, each record must be served or set aside."""
    cluster.grow(3), cluster.create("t", "--partitions 1 --set retention.ms=20s")
    FAULT and cluster.end(1)
    must(cluster, "topic set t retention.ms=-1"), must(cluster, "produce t", "invoice\n" * 100), time.sleep(22)
    cluster.end(*cluster.running), cluster.start(1)
    take_over(cluster, 1)
    assert until(30, lambda: status_at(cluster, 1).get("controller") == 1)
    cluster.start(2), cluster.start(3), time.sleep(30)
    if (start := partition_of(cluster, "t")["start"]) and not list(cluster.folder.glob("*/logs/set-aside.*")):
        return f"{start} of 100 records were deleted, and nothing was set aside"


@case
def old_replica_after_take_over(cluster):
    """The voter that takes over had missed some changes of leader. A replica that had not starts after the cluster is mended."""
    cluster.grow(3), cluster.grow(4)
    place(cluster, "t", [4, 3, 2])
    assert put(cluster, "t", batch(b"k", b"first", 10))
    time.sleep(2)
    FAULT and cluster.end(3)
    for broker in (4, 2, 4, 2):
        assert put(cluster, "t", batch(b"k", b"old", 10))
        cluster.stop(broker), cluster.start(broker)
        time.sleep(3)
    assert put(cluster, "t", batch(b"k", b"old", 10))
    cluster.end(*cluster.running)
    cluster.start(3)
    take_over_by_runbook(cluster, 3), return_empty(cluster, 1, 2)
    assert all(put(cluster, "t", batch(b"k", b"new", 10)) for _ in range(10)) and not missing(cluster, "new", 100)
    cluster.start(4)
    until(40, lambda: cluster.leader("t") == 4)
    time.sleep(2)
    wrong = missing(cluster, "new", 100)
    return wrong and f"{wrong}; {cluster.read('t').count('old')} from before the take-over are served in their place"


@case
def producer_id_after_take_over(cluster):
    """The voter that takes over had missed a restart. A producer from before, and a new one, write once all is mended."""
    cluster.grow(3), cluster.create("t")
    FAULT and cluster.stop(3)
    cluster.stop(2), cluster.start(2)
    old = until(20, lambda: new_producer(2))
    time.sleep(1)
    cluster.end(*cluster.running)
    cluster.start(3)
    take_over_by_runbook(cluster, 3), return_empty(cluster, 1, 2)
    assert cluster.healthy()
    new = new_producer(3)
    put(cluster, "t", batch(b"k", b"old", 100, producer=old), 5)
    written = 100 * bool(put(cluster, "t", batch(b"k", b"new", 100, producer=new), 5))
    wrong = missing(cluster, "new", written)
    return wrong and f"{wrong}, and the cluster is {health_word(cluster)}"


def damage_decisions(cluster, decide):
    """Flips a bit where the lone broker stores the first of what `decide` has it decide. Leaves the broker stopped."""

    def files():
        return {
            file: file.read_bytes() for file in (cluster.data(1) / "metadata").iterdir() if "reserve" not in file.name
        }

    before = files()
    decide()
    cluster.create("later"), cluster.stop(1)
    file, after = max(
        files().items(), key=lambda it: len(it[1].rstrip(b"\0")) - len(before.get(it[0], b"").rstrip(b"\0"))
    )
    at = len(os.path.commonprefix([before[file], after])) + 20
    file.write_bytes(after[:at] + bytes([after[at] ^ 1]) + after[at + 1 :])


@case
def lone_take_over(cluster):
    """A lone broker's metadata is damaged, and it is started with the --take-over that it asks for. A new producer writes."""

    def restart_and_write():
        cluster.stop(1), cluster.start(1)
        assert put(cluster, "t", batch(b"k", b"old", 100, producer=until(20, lambda: new_producer(1))))

    cluster.grow(1), cluster.create("t")
    FAULT or restart_and_write()
    damage_decisions(cluster, restart_and_write if FAULT else lambda: None)
    cluster.start(1)
    assert cluster.running[1].wait(20), "the damage was not noticed"
    start_with(cluster, 1, take_over=re.findall(r"--take-over (\d+)", (cluster.folder / "1.log").read_text())[-1])
    time.sleep(8)
    cluster.cli("force-leader --yes")
    written = 100 * bool(put(cluster, "t", batch(b"k", b"new", 100, producer=until(20, lambda: new_producer(1))), 5))
    wrong = missing(cluster, "new", written)
    return wrong and f"{wrong}, and the cluster is {health_word(cluster)}"


@case
def lone_voter_passes_damage(cluster):
    """A lone broker's --join names a second that is yet to come. The decision that lengthened a retention is damaged."""
    cluster.grow(1)
    cluster.create("t", "--partitions 1 --set retention.ms=10000")
    damage_decisions(cluster, lambda: (set_retention(1, WEEK_MS), put(cluster, "t", batch(b"k", b"v", 100))))
    start_with(cluster, 1, join=f"{host(1)}:9093,{host(2)}:9093" if FAULT else f"{host(1)}:9093")
    time.sleep(20)
    return cluster.healthy(1) and lost(cluster, "t", 100) and f"it starts and is Healthy, and {lost(cluster, 't', 100)}"


@case
def survivor_is_not_asked(cluster):
    """Retention is lengthened just before a blackout. Two voters of five survive, and the one that had missed it takes over."""
    cluster.grow(3), cluster.grow(5)
    assert until(20, lambda: len(voters(cluster, 5)) == 5)
    place(cluster, "t", [5, 4, 1], retention_ms=30_000)
    cluster.stop(4)
    time.sleep(2)
    assert put(cluster, "t", batch(b"k", b"v", 100))
    written = time.monotonic()
    assert set_retention(5, WEEK_MS)
    time.sleep(0.05)
    cluster.end(*cluster.running)
    cluster.start(4), cluster.start(5)
    take_over_by_runbook(cluster, 4 if FAULT else 5, 5), return_empty(cluster, 1, 2, 3)
    time.sleep(max(written + 50 - time.monotonic(), 0))
    return lost(cluster, "t", 100)


@case
def backup_from_before_a_take_over(cluster):
    """Two brokers of three are lost, and the third takes over. Records are deleted, and one of the two gets a backup from before."""
    cluster.grow(3)
    place_with_configs(cluster, "t", [1, 2, 3])
    logs, copy = cluster.data(3) / "logs", cluster.folder / "3.backup"

    def write_and_back_up(is_the_time):
        assert until(20, lambda: cluster.write("t", batch(b"k", b"v", 100)))
        if is_the_time:
            cluster.stop(3), sh(f"cp -a {logs} {copy}"), cluster.start(3)
            assert cluster.healthy()

    write_and_back_up(FAULT)
    cluster.end(2, 3)
    take_over_by_runbook(cluster, 1), return_empty(cluster, 2, 3)
    assert cluster.healthy()
    write_and_back_up(not FAULT), write_and_back_up(False)
    assert ask(cluster.leader("t"), 21, 0, about("t", struct.pack(">q", 250)) + struct.pack(">i", 5000)), (
        "nothing was deleted"
    )
    cluster.stop(3), shutil.rmtree(logs), copy.rename(logs), cluster.start(3)
    assert until(30, lambda: len(in_sync("t")) == 3)
    return false_alarm(cluster)
