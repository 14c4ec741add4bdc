"""What stock members of a share group are given."""

import time

from confluent_kafka import Producer
from shoal_rig.shell import until
from support.rig import case
from support.shares import Workers, configure_group, order
from support.stock_clients import EAGER, everything, servers

ACCEPTED = ["got 1", "accept 1 ok"]
STORIES = {
    "accept": ACCEPTED,
    "reject": ["got 1", "reject 1 ok"],
    "retry": ["got 1", "release 1 ok", "got 2", "accept 2 ok"],
    "poison": [told for n in (1, 2, 3) for told in (f"got {n}", f"release {n} ok")],
}


@case(ci=True)
def share_verdicts_of_stock_clients(cluster):
    """Java, librdkafka and franz-go accept, release and reject. What is rejected or given up has a dead letter."""
    cluster.grow(3), cluster.create("t", "--partitions 3")
    cluster.create("dlq.t", "--partitions 2 --set errors.deadletterqueue.group.enable=true")
    values, workers = [*STORIES] * 10, {}
    for client in ("Java", "librdkafka", "franz-go"):
        letters = {"errors_deadletterqueue_topic_name": "dlq.t", "errors_deadletterqueue_copy_record_enable": "true"}
        configure_group(cluster, client, share_delivery_count_limit=3, **letters)
        workers[client] = Workers(cluster, client)
        workers[client].start(client, 2)
    [order(cluster, values, partition) for partition in range(3)]
    due = {(partition, offset): STORIES[value] for partition in range(3) for offset, value in enumerate(values)}
    for client, its in workers.items():
        if wrong := its.unless_told(due):
            return f"{client}: {wrong}"

    def letters():
        found = [(dict(headers), value) for _, _, value, headers in everything(servers(cluster), "dlq.t").values()]
        names = ("group", "partition", "offset", "delivery.count")
        return {(*(headers[f"__dlq.errors.{it}"].decode() for it in names), value) for headers, value in found}

    dead = [(offset, value) for offset, value in enumerate(values) if value in ("reject", "poison")]
    counts = {"reject": "1", "poison": "3"}
    owed = {(it, str(p), str(o), counts[v], v.encode()) for it in workers for p in range(3) for o, v in dead}
    return not until(20, lambda: letters() == owed) and f"the dead letters differ in {sorted(letters() ^ owed)[:3]}"


@case(ci=True)
def share_locks_run_out_unless_renewed(cluster):
    """A lock lasts 2 s. One member takes 4 s and loses its record, and one renews for that long and keeps it."""
    cluster.grow(1), cluster.create("t"), configure_group(cluster, share_record_lock_duration_ms=2000)
    workers = Workers(cluster)
    workers.start("Java", 3, "share.acquire.mode=record_limit", "max.poll.records=1")
    order(cluster, ["renew", "overrun", "accept"])
    overrun = ["got 1", "accept 1 InvalidRecordStateException", "got 2", "accept 2 ok"]
    end = time.monotonic() + 60
    until(60, lambda: (0, 1) in workers.settled() and len(workers.stories()[0, 1]) in (4, 6))
    at = {(it.deed, it.delivery): it.ms for it in workers.events() if it.place == (0, 1)}
    # Java may go on fetching for the member that sleeps. If that gets the record again, it sees it only after a second whole lock.
    if len(at) == 6 and at["got", 2] >= at["accept", 1] and at["got", 3] - at["got", 1] > 3500:
        overrun[-1:] = ["accept 2 InvalidRecordStateException", "got 3", "accept 3 ok"]
    due = {(0, 0): ["got 1", "renew 1 ok", "accept 1 ok"], (0, 1): overrun, (0, 2): ACCEPTED}
    return workers.unless_told(due, max(0, end - time.monotonic()))


@case(ci=True)
def share_isolation_levels(cluster):
    """A committed, an aborted and an open transaction, each of two records and a marker, and then a plain record."""
    cluster.grow(1), cluster.create("t")
    writer = Producer({**servers(cluster), "transactional.id": "x", "transaction.timeout.ms": 600_000})
    writer.init_transactions()
    for end in (writer.commit_transaction, writer.abort_transaction, lambda: None):
        writer.begin_transaction(), writer.produce("t", "v"), writer.produce("t", "v"), writer.flush(), end()
    order(cluster, ["v"])
    groups = {level: Workers(cluster, level) for level in ("read_committed", "read_uncommitted")}
    for level, workers in groups.items():
        configure_group(cluster, level, share_isolation_level=level), workers.start()

    def unless_given(level, *offsets):
        return groups[level].unless_told({(0, offset): ACCEPTED for offset in offsets})

    wrong = unless_given("read_uncommitted", 0, 1, 3, 4, 6, 7, 8) or unless_given("read_committed", 0, 1)
    writer.commit_transaction()
    return wrong or unless_given("read_committed", 0, 1, 6, 7, 8)


@case
def share_gaps_and_starts(cluster):
    """A group passes what compaction has removed. One that begins at the end gets all of a partition that is added later."""
    cluster.grow(1), cluster.create("t", f"--partitions 1 {EAGER}")
    for first in range(0, 6000, 1000):
        order(cluster, ["v"] * 1000, keys=[str(n if n % 7 == 0 else -1) for n in range(first, first + 1000)])
        time.sleep(1.1)
    assert until(60, lambda: len(everything(servers(cluster), "t")) < 900), "nothing was compacted"
    kept, early, late = set(everything(servers(cluster), "t")), Workers(cluster), Workers(cluster, "late")
    configure_group(cluster), early.start(), late.start()
    if wrong := early.unless_told(dict.fromkeys(kept, ACCEPTED)):
        return wrong
    assert until(30, lambda: order(cluster, ["v"], keys=["probe"]) or late.settled()), "the late group does not read"
    late.stop()
    assert cluster.cli("topic grow t --partitions 2").returncode == 0
    order(cluster, ["v"], 1, ["added"]), late.start()
    if not until(30, lambda: (1, 0) in late.settled()):
        return "the first record of an added partition was skipped"
    return bool(late.settled() & kept) and "a group that begins at the end got old records"
