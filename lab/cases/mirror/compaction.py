"""Compacted topics at a standby."""

import time

from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic
from shoal_rig.codec import batch
from shoal_rig.shell import until
from support.standbys import take_over
from support.commands import addresses, do, headline, said
from support.kafka import KAFKA, start_kafka
from support.logins import as_user, lock
from support.placement import place
from support.requests import look_through, put
from support.rig import FAULT, case
from support.standbys import mirror, second_cluster
from support.stock_clients import EAGER_CONFIGS, everything, servers
from support.stories import output_lags, unless_work_is_redone


@case
def standby_that_keeps_up_is_compacted(cluster):
    """The standby has 100 values of a key when the source begins to compact."""
    cluster.grow(1), cluster.create("t")
    writer = Producer(servers(cluster))
    [writer.produce("t", str(it), "key") for it in range(100)], writer.flush(20)
    mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 100)
    do(cluster, "topic set t cleanup.policy=compact segment.ms=1000 max.compaction.lag.ms=1000"), time.sleep(5)
    return not until(60, lambda: len(second.read("t")) == 1) and "the standby is not compacted after 60 s"


@case
def standby_compacts_what_the_source_keeps(cluster):
    """M1. Busy topics cease to be compacted, one after the other. In the control the key k is written only 8 s after the last."""
    cluster.grow(3)
    names, eager = [f"t{it}" for it in range(50)], "--set cleanup.policy=compact --set max.compaction.lag.ms=1000"
    [do(cluster, f"topic create {it} --partitions 1 {eager}") for it in names]
    mirror(source := addresses(cluster), second := second_cluster(cluster))
    writer = Producer(servers(cluster))
    [writer.produce(it, "v", "old") for it in names]
    assert until(30, lambda: second.read(names[-1]))
    FAULT or ([do(cluster, f"topic set {it} cleanup.policy=delete") for it in names], time.sleep(8))
    for turn, name in enumerate(names):
        do(cluster, f"topic set {name} cleanup.policy=delete"), time.sleep(0.1)
        for _ in range(10):
            [writer.produce(it, "v", "k" if at <= turn else "old") for at, it in enumerate(names)]
            writer.flush(20), time.sleep(0.03)
    done = second.cli(f"mirror promote --from {source}")
    due, kept = (
        sum(it[1] == b"k" for name in names for it in everything(servers(side), name).values())
        for side in (cluster, second)
    )
    return kept < due and f"the standby lacks {due - kept} of {due} records that came after the change: {said(done)}"


@case(ci=True)
def standby_compacts_before_it_has_the_new_policy(cluster):
    """M1. The same without luck, since the mirror may not change configs for a while. In the control it may."""
    lock(cluster), cluster.grow(3)
    cluster.create("t", "--partitions 1 --set cleanup.policy=compact --set max.compaction.lag.ms=1000")
    do(second := second_cluster(cluster), "user set copier")
    [do(second, f"acl allow copier all {it}") for it in ("--cluster", "--topic *", "--group *")]
    mirror(source := addresses(cluster), second, "--user copier --without-access")
    writer = Producer({**servers(cluster), **as_user("admin")})
    writer.produce("t", "v", "old")
    assert until(30, lambda: second.read("t"))
    FAULT and do(second, "acl deny copier alter-configs --topic t")
    do(cluster, "topic set t cleanup.policy=delete"), time.sleep(5)
    [writer.produce("t", "v", "k") for _ in range(100)]
    assert writer.flush(30) == 0
    time.sleep(6), do(second, f"mirror promote --from {source}")
    return (kept := len(second.read("t"))) < 101 and f"the standby has {kept} of 101 records"


@case
def standby_keeps_a_deleted_key(cluster):
    """No mirror runs while a tombstone comes and goes. It then runs again, and later the site is lost."""
    cluster.grow(3), cluster.create("t")
    do(
        cluster,
        "topic set t cleanup.policy=compact segment.ms=1000 max.compaction.lag.ms=1000 delete.retention.ms=5000",
    )
    second = second_cluster(cluster)
    copy = f"mirror --once --from {addresses(cluster)}"
    values_of_a = lambda it: [value for _, key, value, _ in everything(servers(it), "t").values() if key == b"a"]  # noqa: E731
    assert put(cluster, "t", batch(b"a", b"erased"))
    do(second, copy)
    assert put(cluster, "t", batch(b"a", None))
    FAULT or do(second, copy)
    assert until(
        120, lambda: put(cluster, "t", batch(b"z", b"filler")) and not time.sleep(1) and not values_of_a(cluster)
    )
    if (done := second.cli(copy)).returncode:
        assert "delete the copy" in done.stderr and second.cli("mirror status").returncode == 1, done.stderr
        do(second, "topic delete t --yes"), do(second, copy)
    cluster.end(1, 2, 3), take_over(second)
    return values_of_a(second)[-1:] == [b"erased"] and "the mirror ended with 0, and the deleted key has its value"


@case
def mirror_joins_two_histories_of_a_compacted_topic(cluster):
    """N83, M1. The source loses its only disk, and goes on from offset 0. Compaction empties the offset at which the copy ends.
    In the control each new record has its own key."""
    cluster.grow(4), place(cluster, "t", [4]), do(cluster, f"topic set t {EAGER_CONFIGS}"), look_through(cluster, 1)
    second, copy = second_cluster(cluster), f"mirror --once --from {addresses(cluster)}"
    assert all(put(cluster, "t", batch(b"old%d" % number, b"old")) for number in range(10))
    do(second, copy), cluster.end(4), cluster.reboot(4), cluster.wipe(4), cluster.start(4), time.sleep(3)
    assert until(60, lambda: cluster.cli("force-leader --yes") and cluster.leader("t") == 4)
    for number in range(20):
        assert put(cluster, "t", batch(b"k" if FAULT and number > 4 else b"new%d" % number, b"new"))
    assert not FAULT or until(
        60,
        lambda: (
            put(cluster, "t", batch(b"k", b"new"))
            and not time.sleep(1)
            and (0, 9) not in everything(servers(cluster), "t")
        ),
    )
    done = second.cli(copy, seconds=20)
    read = second.read("t")
    return (
        {"old", "new"} <= set(read)
        and f"the mirror ends with {done.returncode}; its copy has {read.count('old')} lost records, and then {read.count('new')} of the new history"
    )


def values_of(cluster, key):
    return [
        value
        for _, its, value, _ in everything(servers(cluster) | {"receive.message.max.bytes": 10**9}, "t").values()
        if its == key
    ]


@case
def deleted_key_stays_in_a_huge_mirrored_batch(cluster):
    """P53, P50. Kafka has a batch that inflates to 70 MB. It is mirrored and promoted by force, and one of its keys is deleted. The control's has 50 MB."""
    cluster.grow(3)
    admin = start_kafka(cluster)
    admin.create_topics([NewTopic("t", 1, 1, config={"cleanup.policy": "compact"})])["t"].result(60)
    large = {"message.max.bytes": 10**8, "batch.size": 10**8, "linger.ms": 3000, "compression.type": "zstd"}
    (writer := Producer({**KAFKA, **large})).list_topics("t", 30), time.sleep(2), writer.produce("t", "erased", "a", 0)
    for number in range(70 if FAULT else 50):
        writer.produce("t", bytes(10**6), f"k{number}", 0)
    assert writer.flush(60) == 0
    if cluster.cli(f"mirror --once --from {KAFKA['bootstrap.servers']}").returncode:
        return not FAULT and "the mirror failed"
    take_over(cluster), do(cluster, f"topic set t {EAGER_CONFIGS}")
    assert put(cluster, "t", batch(b"a", None))
    until(
        60,
        lambda: (
            put(cluster, "t", batch(b"z", b"filler")) and not time.sleep(2) and None not in values_of(cluster, b"a")
        ),
    )
    return (
        values_of(cluster, b"a") == [b"erased"]
        and f"the tombstone is gone, and the deleted key has its value: {headline(cluster)}"
    )


@case
def standby_compacts_input_whose_output_it_lacks(cluster):
    """M6. The orders are compacted, and each gets a tombstone once it is done. In the control other keys get those."""
    running, second = output_lags(cluster)
    do(cluster, "topic set t cleanup.policy=compact segment.ms=1000 max.compaction.lag.ms=1000"), time.sleep(5)
    writer = Producer(servers(cluster))
    [writer.produce("t", None, str(it if FAULT else -1 - it)) for it in range(100)]
    for _ in range(20):
        writer.produce("t", "v", "other"), writer.flush(20), time.sleep(0.5)
    return unless_work_is_redone(cluster, running, second)
