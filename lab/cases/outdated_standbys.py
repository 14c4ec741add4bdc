"""What a standby holds for a group, through upgrades, restores and topics that are made again."""

import threading
import time

from confluent_kafka import Consumer, Producer, TopicPartition
from confluent_kafka.admin import AdminClient
from copies import second_cluster
from copying import member, put, said, take
from doors import do
from mirrors import addresses, commit, committed, mirror
from operators_tools import output_lags, place
from rig import FAULT, Cluster, ask, case, host
from rolling import LAST_RELEASE, roll
from shoal_rig.broker import join_list
from shoal_rig.codec import batch, string
from shoal_rig.shell import sh, until
from transactions import servers


def trimmed_by_size(cluster):
    """The source has deleted the 100 orders by retention.bytes. The standby holds them, since it has no invoice."""
    running, second = output_lags(cluster)
    do(cluster, "topic set t retention.bytes=5000")
    for _ in range(8):
        assert cluster.write("t", batch(b"k", b"x" * 1000, 1))
    assert until(90, lambda: len(cluster.read("t")) <= 8)
    time.sleep(5)
    assert len(second.read("t")) == 108
    return running, second


def unless_redone(site, done):
    redone = [it for it in take(member(servers(site)), 100) if it < 100]
    if len(redone) + (made := len(site.read("out"))) < 100 and not done.returncode:
        return f"there are {made} invoices, and the group does {len(redone)} of 100 orders again: {said(done)}"
    assert not done.returncode, said(done)


def restored(cluster, running, second):
    running.kill(), cluster.end(1, 2, 3, 4)
    made = second.cli(f"backup --to {cluster.folder}/backups", seconds=70)
    assert not made.returncode, said(made)
    second.end(7, 8, 9)
    (cluster.folder / "third").mkdir()
    third = Cluster(cluster.shoal, cluster.folder / "third")
    third.size, third.seeds = 1, lambda: join_list([host(10)])
    third.harm(10), third.start(10)
    assert third.found().returncode == 0 and third.healthy()
    done = third.cli(f"restore --from {cluster.folder}/backups")
    time.sleep(15)
    return unless_redone(third, done)


@case
def restore_trims_held_input(cluster):
    """M5. In the control the source has no limit of size."""
    return restored(cluster, *(trimmed_by_size if FAULT else output_lags)(cluster))


@case
def restore_compacts_held_input(cluster):
    """M5. In the control other keys get the tombstones."""
    running, second = output_lags(cluster)
    do(cluster, "topic set t cleanup.policy=compact segment.ms=1000 max.compaction.lag.ms=1000"), time.sleep(5)
    writer = Producer(servers(cluster))
    [writer.produce("t", None, str(it if FAULT else -1 - it)) for it in range(100)]
    for _ in range(20):
        writer.produce("t", "v", "other"), writer.flush(20), time.sleep(0.5)
    return restored(cluster, running, second)


def safe_at_500(cluster):
    """Gives the mirror, the standby, and the broker that leads the output."""
    cluster.grow(4), place(cluster, "t", [1, 2, 3]), put(cluster, "t", range(500)), commit(servers(cluster), 500)
    far = next(broker for broker in (4, 3) if broker != ask(1, 10, 0, string("g")).take("hi")[1])
    place(cluster, "out", [far, 1, 2])
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 500 and committed(servers(second))[0] == 500)
    time.sleep(3)
    return running, second, far


@case
def stale_safe_commit(cluster):
    """M6. The input is deleted and made again, and so is its copy, as the guide says. The control restarts the mirror meanwhile."""
    running, second, far = safe_at_500(cluster)
    do(cluster, "topic delete t --yes"), time.sleep(8), do(second, "topic delete t --yes"), time.sleep(3)
    place(cluster, "t", [1, 2, 3]), put(cluster, "t", range(100))
    assert until(30, lambda: len(second.read("t")) == 100)
    if not FAULT:
        running.kill()
        running = mirror(addresses(cluster), second)
    time.sleep(10), lag(far)
    assert len(take(worker := member(servers(cluster), **{"enable.auto.commit": False}), 100)) == 100
    assert cluster.write("out", batch(b"k", b"i" * 1000, 100))
    worker.commit(asynchronous=False), time.sleep(8)
    assert not second.read("out")
    running.kill(), cluster.end(1, 2, 3, 4)
    return unless_redone(second, second.cli("mirror promote --force --yes"))


def lag(far):
    chain = "add table ip far; add chain ip far in { type filter hook input priority 0; }"
    sh(f"nft '{chain}; add rule ip far in ip saddr {host(far)} tcp sport 9092 meta length > 20000 drop'")


@case
def safe_commit_of_a_deleted_group(cluster):
    """M6. While all is well, a group is deleted so that it begins again. The control restarts the mirror then."""
    running, second, far = safe_at_500(cluster)
    admin = AdminClient(servers(cluster))
    admin.delete_consumer_groups(["g"])["g"].result()
    time.sleep(5)
    if not FAULT:
        running.kill()
        running = mirror(addresses(cluster), second)
    time.sleep(10), lag(far)
    assert len(take(worker := member(servers(cluster), **{"enable.auto.commit": False}), 100)) == 100
    assert cluster.write("out", batch(b"k", b"i" * 1000, 100))
    worker.commit(asynchronous=False), time.sleep(8)
    assert not second.read("out")
    running.kill(), cluster.end(1, 2, 3, 4)
    return unless_redone(second, second.cli("mirror promote --force --yes"))


@case
def first_writes_trim_held_input(cluster):
    """M6. retention.bytes is 10 MB, and after the promotion 4.5 MB is written. The control writes nothing then."""
    running, second = output_lags(cluster)
    do(cluster, "topic set t retention.bytes=10000000 segment.bytes=20000000"), time.sleep(5)
    for _ in range(1000):
        assert cluster.write("t", batch(b"k", b"x" * 32000, 1))
    assert until(90, lambda: len(cluster.read("t")) <= 1000)
    time.sleep(5)
    assert len(second.read("t")) == 1100
    running.kill(), cluster.end(1, 2, 3, 4)
    done = second.cli("mirror promote --force --yes")
    time.sleep(10)
    assert len(second.read("t")) == 1100
    for _ in range(450 * FAULT):
        assert second.write("t", batch(b"k", b"x" * 10000, 1))
    time.sleep(20)
    return unless_redone(second, done)


@case
def safe_commit_of_a_reset_application(cluster):
    """M6. Input and output are made again, beside a busy group, and no link fails. Only the input's copy has been made again
    when the source is lost. The control restarts the mirror meanwhile."""
    cluster.grow(1), cluster.create("t"), cluster.create("out"), cluster.create("u")
    put(cluster, "t", range(500)), put(cluster, "u", range(1000)), commit(servers(cluster), 500)
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 500 and committed(servers(second))[0] == 500)
    other = Consumer({**servers(cluster), "group.id": "other"})

    def busy():
        for it in range(1000):
            other.commit(offsets=[TopicPartition("u", 0, it)]), time.sleep(0.2)

    threading.Thread(target=busy, daemon=True).start(), time.sleep(3)
    do(cluster, "topic delete out --yes"), cluster.create("out"), time.sleep(3)
    do(cluster, "topic delete t --yes"), cluster.create("t")
    put(cluster, "t", range(100)), put(cluster, "out", range(100)), commit(servers(cluster), 100), time.sleep(8)
    if not FAULT:
        running.kill()
        running = mirror(addresses(cluster), second)
    do(second, "topic delete t --yes")
    assert until(30, lambda: len(second.read("t")) == 100)
    time.sleep(8), running.kill(), cluster.end(1)
    return unless_redone(second, second.cli("mirror promote --force --yes"))


@case
def remade_output_makes_a_commit_safe(cluster):
    """M6. The copy of the output, which is behind, is deleted so that it is made again. The control leaves it."""
    running, second = output_lags(cluster)
    FAULT and do(second, "topic delete out --yes")
    time.sleep(20), running.kill(), cluster.end(1, 2, 3, 4)
    return unless_redone(second, second.cli("mirror promote --force --yes"))


@case
def raise_leaves_compaction_unlimited(cluster):
    """M6. An upgraded standby is raised to version 11 while its output lags. All work is done after the raise.
    The control restarts the standby's brokers after the raise."""
    cluster.grow(4), place(cluster, "t", [1, 2, 3]), commit(servers(cluster), 0)
    far = next(broker for broker in (4, 3) if broker != ask(1, 10, 0, string("g")).take("hi")[1])
    place(cluster, "out", [far, 1, 2]), put(cluster, "t", range(100))
    do(cluster, "topic set t cleanup.policy=compact segment.ms=1000 max.compaction.lag.ms=1000")
    ours, cluster.shoal = cluster.shoal, LAST_RELEASE
    second = second_cluster(cluster)
    cluster.shoal = second.shoal = ours
    roll(second, ours, (7, 8, 9))
    running = mirror(addresses(cluster), second)
    assert until(30, lambda: len(second.read("t")) == 100 and committed(servers(second))[0] == 0)
    lag(far)
    assert cluster.write("out", batch(b"k", b"e" * 100000, 1))
    do(second, "raise-version 11")
    FAULT or roll(second, ours, (7, 8, 9))
    time.sleep(15)
    assert cluster.write("out", batch(b"k", b"i" * 1000, 100))
    commit(servers(cluster), 100)
    writer = Producer(servers(cluster))
    [writer.produce("t", None, str(it)) for it in range(100)]
    for _ in range(20):
        writer.produce("t", "v", "other"), writer.flush(20), time.sleep(0.5)
    running.kill(), cluster.end(1, 2, 3, 4)
    return unless_redone(second, second.cli("mirror promote --force --yes"))


@case
def safe_commit_of_a_group_that_went_back(cluster):
    """M6. While the mirror is away, a group begins again and makes 100 invoices, which lag. In the control they are copied."""
    running, second, far = safe_at_500(cluster)
    running.kill(), FAULT and lag(far), commit(servers(cluster), 0)
    assert cluster.write("out", batch(b"k", b"i" * 1000, 100))
    commit(servers(cluster), 100)
    running = mirror(addresses(cluster), second)
    assert until(30, lambda: committed(servers(second))[0] == 100)
    time.sleep(5), running.kill(), cluster.end(1, 2, 3, 4)
    done = second.cli("mirror promote --force --yes")
    assert FAULT or committed(servers(second))[0] == 100
    return unless_redone(second, done)
