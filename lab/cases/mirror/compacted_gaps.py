"""Gaps that the source's compaction has left before the mirror read them."""

import signal
import time

from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic
from shoal_rig.codec import batch
from shoal_rig.shell import sh, until
from support.commands import addresses, put_lines, said
from support.kafka import KAFKA, start_kafka
from support.placement import place
from support.rig import FAULT, case, host
from support.standbys import COMPACT, force, gap, mirror, second_cluster, stays
from support.stock_clients import EAGER, everything, last_values, servers
from support.transactions import producer


def unless_deleted_keys_go(cluster, source, settings, make_site):
    """Ten of a hundred keys get tombstones, which come and go while the mirror is paused. The source is then lost."""
    writer = Producer({**settings, "linger.ms": 100, "compression.type": "lz4"})

    def write(keys, value="v"):
        [writer.produce("t", value, str(it)) for it in keys]

    write(range(100)), writer.flush(20)
    running = mirror(source, second := make_site())
    assert until(60, lambda: len(second.read("t")) == 100), "nothing is copied"
    FAULT and running.send_signal(signal.SIGSTOP)
    time.sleep(2), write(range(3), None), writer.flush(20)
    # These share a batch with a value that stays.
    write(range(3, 7), None), write(["stays"]), write(range(7, 10), None), writer.flush(20)

    def is_purged():
        write(["filler"]), writer.flush(20), time.sleep(1)
        return len({record[1] for record in everything(settings, "t").values()}) == 92

    assert until(90, is_purged), "the tombstones stay"
    running.send_signal(signal.SIGCONT), write(["last"]), writer.flush(20)
    assert until(30, lambda: b"last" in last_values(second, "t")), "the mirror does not go on"
    verified, status = (second.cli(f"mirror {it} --from {source}") for it in ("verify", "status"))
    # Until the next cut, a made-up tombstone rightly bars a promotion.
    assert until(30, lambda: '"cut_unix_ms":1' in second.cli("mirror status --json").stdout.replace(" ", "")), "no cut"
    running.kill()
    done = force(second)
    if left := [it for it in range(10) if str(it).encode() in last_values(second, "t")]:
        return f"the deleted keys {left} stay, and the promotion ends with {done.returncode}"
    assert len(last_values(second, "t")) == 93, "keys are lacking"
    return next((said(it) for it in (verified, status, done) if it.returncode), None)


@case(ci=True)
def overtaken_mirror_must_be_made_again(cluster):
    """M9. The source is a Shoal. In the control the mirror is not paused."""
    cluster.grow(1), cluster.create("t", f"--partitions 1 {EAGER}")
    return unless_deleted_keys_go(cluster, addresses(cluster), servers(cluster), lambda: second_cluster(cluster))


@case
def overtaken_mirror_of_kafka_deletes_its_keys(cluster):
    """M9. Likewise, from Kafka."""
    eager = {"cleanup.policy": "compact", "segment.ms": "500", "delete.retention.ms": "1000"}
    admin = start_kafka(cluster)
    admin.create_topics([NewTopic("t", 1, 1, config=eager | {"min.cleanable.dirty.ratio": "0"})])["t"].result()
    return unless_deleted_keys_go(cluster, KAFKA["bootstrap.servers"], KAFKA, lambda: (cluster.grow(1), cluster)[1])


@case
def running_mirror_misses_a_tombstone_in_silence(cluster):
    """M9. The mirror is paused while a tombstone comes and goes. The key must go, and nothing may tell of a flaw."""
    cluster.grow(3), cluster.create("t", f"--partitions 1 {EAGER}"), put_lines(cluster, "t", ["order"])
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: second.read("t")), "nothing is copied"
    FAULT and running.send_signal(signal.SIGSTOP)
    time.sleep(2)
    assert cluster.write("t", batch(b"order", None))
    keys = lambda: [it[1] for it in everything(servers(cluster), "t").values()]  # noqa: E731
    assert until(60, lambda: put_lines(cluster, "t", ["filler"]) or time.sleep(1) or b"order" not in keys())
    running.send_signal(signal.SIGCONT)
    is_told = bool(until(30, lambda: "TROUBLE" in second.cli("mirror status").stdout))
    cluster.end(1, 2, 3)
    found = is_told, force(second).returncode != 0, b"order" in last_values(second, "t")
    log = (second.folder / "mirror.log").read_text().split("\n")
    return any(found) and f"that the status tells, the promotion tells, and the key is left are {found}: {log}"


@case(ci=True)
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
    transfer("bob", "x" * 30_000), put_lines(cluster, "c", ["alice" if FAULT else "carol"])
    for _ in range(4):
        time.sleep(1), put_lines(cluster, "c", ["other"])
    sh("nft delete table ip far2")
    until(15, lambda: "opened" in second.read("t")), time.sleep(3), running.kill()
    assert keys(cluster, "c").count("alice") == 1, "nothing is compacted"
    cluster.end(1, 2, 3)
    done = force(second)
    t, c = keys(second, "t"), keys(second, "c")
    is_torn = ("alice" in t) != ("alice" in c)
    return is_torn and not done.returncode and f"t has {t} and c has {c}, and the promotion ends with 0: {said(done)}"


def doubt_passes(cluster, copy):
    cluster.grow(3), cluster.create("c", "--partitions 1")
    assert not cluster.cli("topic set c cleanup.policy=compact segment.ms=1000 max.compaction.lag.ms=1000").returncode
    assert not cluster.cli("produce c -s =", "alice=old\nalice=new\n").returncode
    assert until(40, lambda: put_lines(cluster, "c", ["other"]) or "old" not in cluster.read("c")), (
        "nothing is compacted"
    )
    copy(second := second_cluster(cluster))
    assert "new" in second.read("c"), "nothing is copied"
    cluster.end(1, 2, 3)
    return (done := force(second)).returncode and f"a doubt stays: {said(done)}"


@case(ci=True)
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


def block(broker, packets):
    chain = f"add table ip far{broker}; add chain ip far{broker} in {{ type filter hook input priority 0; }}"
    sh(f"nft '{chain}; add rule ip far{broker} in {packets} drop'")


def keys(of, topic):
    return [it[1].decode() for it in everything(servers(of), topic).values()]


def orphan_tears(cluster, is_read):
    """As first-copy-of-a-compacted-topic-tears-a-transaction, but c is then deleted at the source. In the control it is not."""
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
    transfer("bob", "x" * 30_000), put_lines(cluster, "c", ["alice"])
    for _ in range(4):
        time.sleep(1), put_lines(cluster, "c", ["other"])
    if is_read:
        sh("nft delete table ip far2")
        assert until(30, lambda: second.cli("consume c~stage --uncommitted").stdout), "nothing of c is copied"
        assert keys(cluster, "c").count("alice") == 1, "nothing is compacted"
    if FAULT:
        assert not (done := cluster.cli("topic delete c --yes")).returncode, said(done)
    is_read or sh("nft delete table ip far2")
    time.sleep(5), sh("nft delete table ip far1")
    assert until(40, lambda: len(second.read("t")) == 2)
    time.sleep(6), running.kill(), cluster.end(1, 2, 3)
    done = force(second)
    time.sleep(3)
    t, c = keys(second, "t"), keys(second, "c")
    return (
        set(t) - set(c)
        and not done.returncode
        and f"t has {t} and c has {c}, and the promotion ends with 0: {said(done)}"
    )


@case(ci=True)
def orphan_loses_its_doubt_of_a_gap(cluster):
    """M6. The mirror has read the topic that is deleted."""
    return orphan_tears(cluster, is_read=True)


@case(ci=True)
def unread_orphan_tears_a_transaction(cluster):
    """M6. It has not."""
    return orphan_tears(cluster, is_read=False)


@case(ci=True)
def one_run_amid_new_topics_leaves_a_doubt(cluster):
    """Unrelated topics are made at the source during --once."""
    cluster.grow(3), gap(cluster)
    running, count = mirror(addresses(cluster), second := second_cluster(cluster), "--once"), 0
    while running.poll() is None:
        cluster.cli(f"topic create n{(count := count + 1)} --partitions 1") if FAULT else time.sleep(0.1)
    assert not running.returncode
    return stays(second)


@case(ci=True)
def remade_topic_keeps_the_doubt_of_another(cluster):
    """t is made anew at the source. The mirror then passes a gap of c, and has all of c for 15 s."""
    cluster.grow(3), cluster.create("t"), put_lines(cluster, "t", ["x"])
    assert not mirror(addresses(cluster), second := second_cluster(cluster), "--once").wait()
    cluster.create("u"), mirror(addresses(cluster), second, "--once").wait()
    if FAULT:
        cluster.cli("topic delete t --yes"), cluster.create("t")
    gap(cluster)
    running = mirror(addresses(cluster), second)
    until(30, lambda: "new" in second.read("c")), time.sleep(15), running.kill()
    return stays(second)
