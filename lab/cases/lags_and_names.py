"""Lags, the last N records, the names of deleted topics, and expiry after a take-over."""

import json
import re
import time

from confluent_kafka import Consumer
from operating import must, partition_of, status_at, take_over
from quorums import place
from rig import FAULT, case
from rolling import LAST_RELEASE, old_cluster, roll, start_as, writing
from shoal_rig.shell import until
from transactions import begin, producer, servers


def take_over_beside_old_brokers(cluster):
    old_cluster(cluster, 3, LAST_RELEASE), roll(cluster, cluster.shoal, [1] if FAULT else [1, 2, 3])
    place(cluster, "w", [2, 3, 1], 20_000), time.sleep(2), cluster.end(1)
    must(cluster, "topic set w retention.ms=-1"), must(cluster, "produce w", "invoice\n" * 100), time.sleep(22)
    cluster.end(*cluster.running), cluster.start(1), take_over(cluster, 1)
    assert until(30, lambda: status_at(cluster, 1).get("controller") == 1)
    for broker in 2, 3:
        start_as(cluster, broker, LAST_RELEASE if FAULT else cluster.shoal)
    time.sleep(15)


def expired_under_the_alarm(cluster):
    start = until(60, lambda: partition_of(cluster, "w")["start"])
    return start and f"{start} of 100 records were deleted while the status said that nothing expires"


@case
def old_broker_expires_while_the_alarm_says_that_nothing_does(cluster):
    """U1, P7. Amid an upgrade, retention is lifted while the new broker is down. That one takes over, and the old ones return."""
    take_over_beside_old_brokers(cluster)
    if verdict := expired_under_the_alarm(cluster):
        return verdict
    must(cluster, "topic set w retention.ms=-1"), must(cluster, "losses acknowledge")
    must(cluster, "produce w", "invoice\n")
    assert len(cluster.read("w")) == 101


@case
def old_controller_expires_while_the_alarm_says_that_nothing_does(cluster):
    """The same, but the new broker then dies, and an old one becomes the controller."""
    take_over_beside_old_brokers(cluster), cluster.end(1)
    return expired_under_the_alarm(cluster)


@case
def consumer_at_the_end_is_called_stuck(cluster):
    """P124. A consumer with librdkafka's defaults joins a quiet topic at its end, so it has nothing to read or commit."""
    cluster.grow(3), cluster.create("t", "--partitions 2"), must(cluster, "produce t -p 1", "old\n" * 20_000)
    member = Consumer({**servers(cluster), "group.id": "billing"})
    member.subscribe(["t"])
    for partition in (0,) if FAULT else (0, 1):
        assert until(40, lambda at=partition: (must(cluster, f"produce t -p {at}", "new\n"), member.poll(1))[1])
    member.consume(100, 7)
    why, lag = must(cluster, "group why billing"), json.loads(must(cluster, "group list --json"))[0]["lag"]
    if lag or "is behind" in why:
        advice = re.findall("shoal group seek.*", why)
        return (
            f"with nothing to read, the lag is {lag}, and `group why` says `{why.splitlines()[0]}` and advises {advice}"
        )


@case
def last_records_are_counted_from_an_open_transaction(cluster):
    """N90. A transaction is open, and 10,000 plain records follow it. A group is moved to the last two."""
    cluster.grow(3), cluster.create("t"), must(cluster, "produce t", "old\n" * 100)
    begin(writer := producer(cluster, "a"), "open", "t")
    FAULT or writer.commit_transaction(20)
    must(cluster, "produce t", "billed\n" * 10_000)
    done = cluster.cli("group seek billing t -2")
    FAULT and writer.commit_transaction(20)
    if done.returncode:
        return "transaction" not in done.stderr and done.stderr
    lag = json.loads(must(cluster, "group list --json"))[0]["lag"]
    return lag > 4 and f"it said `{done.stdout.strip()}`, and the group has a lag of {lag}"


@case
def name_stays_held_after_its_broker_is_back(cluster):
    """P122. A single copy's broker is down at the deletion. It starts at another address without its disk, and then with it."""
    cluster.grow(4), place(cluster, "t", [4]), must(cluster, "produce t", "v\n"), cluster.end(4), time.sleep(8)
    must(cluster, "topic delete t --yes"), cluster.harm(5)
    if FAULT:
        cluster.start(5, id=4, rack="r1")
        assert until(40, lambda: status_at(cluster, 5).get("registered")), "it did not return"
        cluster.stop(5)
    cluster.start(4)
    assert cluster.healthy()
    if not until(30, lambda: cluster.cli("topic create t").returncode == 0):
        return f"the broker is back on its disk, the status is Healthy, and yet `{cluster.cli('topic create t').stderr.strip()}`"


@case
def last_records_wait_for_each_open_transaction(cluster):
    """P78, N90. A transaction is open in each of 1,000 partitions, and `shoal consume` is asked for the last record of each."""
    cluster.grow(3), cluster.create("t", "--partitions 1000")
    writer = producer(cluster, "a", **{"transaction.timeout.ms": 120_000})
    for is_left_open in False, FAULT:
        writer.begin_transaction()
        for partition in range(1000):
            writer.produce("t", "v", partition=partition)
        assert writer.flush(20) == 0
        is_left_open or writer.commit_transaction(20)
    began, done = time.monotonic(), cluster.cli("consume t --from -1", seconds=60)
    if (took := time.monotonic() - began) > 10 or done.returncode:
        return f"on a healthy cluster it took {took:.0f} s, and ended with {done.returncode}"


@case
def status_hides_a_name_that_a_drained_broker_holds(cluster):
    """P122. A single copy's broker dies, its topic is deleted, and it is drained. By the runbook the status tells of a held name."""
    cluster.grow(4), place(cluster, "t", [4]), must(cluster, "produce t", "v\n")
    cluster.end(4) if FAULT else cluster.stop(4)
    time.sleep(8), must(cluster, "topic delete t --yes"), must(cluster, "drain 4")
    assert until(150, lambda: len(status_at(cluster, 1)["brokers"]) == 3), "it was not forgotten"
    made, status = cluster.cli("topic create t"), cluster.cli("status").stdout
    if made.returncode and "recreation" not in status:
        return f"the status says only `{status.splitlines()[0]}`, and a creation gets `{made.stderr.strip()}`"


@case
def seek_of_last_records_fails_beside_retention(cluster):
    """N90. Retention is at work on a topic that is being written. A group is moved to its last N records, again and again."""
    cluster.grow(3), cluster.create("t", f"-p 1 --set retention.ms={'2s' if FAULT else -1} --set segment.ms=200")
    with writing(cluster):
        began, runs = time.monotonic(), 0
        while time.monotonic() < began + 90:
            runs += 1
            if (done := cluster.cli(f"group seek billing t -{150 + runs * 7 % 200}")).returncode:
                return f"on a healthy cluster, run {runs} ended with `{done.stderr.strip()}`"


@case
def why_refuses_for_a_partition_without_a_commit(cluster):
    """P124. A member is stuck in one topic. Another of its topics, in which it has no commit, is offline."""
    cluster.grow(4), place(cluster, "t", [1, 2, 3]), place(cluster, "quiet", [4])
    must(cluster, "produce t", "poison\n"), must(cluster, "group seek billing t start")
    member = Consumer({**servers(cluster), "group.id": "billing", "enable.auto.commit": False})
    if FAULT:
        cluster.end(4), time.sleep(8)
    member.subscribe(["t", "quiet"])
    assert member.poll(40) and len(member.assignment()) == 2
    done = cluster.cli("group why billing")
    return "t-0 stands at offset 0" not in done.stdout and f"`group why` says `{(done.stdout + done.stderr).strip()}`"
