"""A stopped share group, whose offsets a forced leader gives out again."""

import json
import time

from shoal_rig.codec import batch
from shoal_rig.shell import until
from support.commands import do, must, put_lines
from support.overrides import lose_the_disk
from support.placement import place
from support.requests import local_start
from support.rig import FAULT, case
from support.shares import Workers, configure_group, order
from support.stock_clients import everything, servers
from support.tiering import with_store


def work_off(cluster, count):
    configure_group(cluster)
    (workers := Workers(cluster)).start("librdkafka")
    assert until(60, lambda: len(workers.settled()) == count), "the group does not read"
    workers.stop()
    return workers


def unless_delivered(cluster, workers):
    due = {place for place, it in everything(servers(cluster), "t").items() if it[2] == b"new"}
    workers.start("librdkafka")

    def skipped():
        return due - {it.place for it in workers.events() if it.process == "librdkafka-1"}

    assert until(60, lambda: max(due) not in skipped()), "the group does not read"
    until(10, lambda: not skipped())
    lag = json.loads(must(cluster, "group list --json"))[0]["lag"]
    return skipped() and f"{len(skipped())} of {len(due)} new records are never delivered, and the lag is {lag}"


@case
def share_group_skips_new_records_of_a_tiered_topic(cluster):
    """A stopped share group has done 100 jobs. A leader is forced, and 150 new jobs move to the store. In the control they stay on the disk."""
    with_store(cluster, 4, replicas=[4], settings="remote.storage.enable=true")
    order(cluster, ["old"] * 100)
    workers = work_off(cluster, 100)
    lose_the_disk(cluster, 4), order(cluster, ["new"] * 150)
    if FAULT:
        do(cluster, "topic set t local.retention.ms=1000")
        assert until(60, lambda: local_start(cluster) >= 100), "nothing leaves the disk"
    return unless_delivered(cluster, workers)


@case
def share_group_skips_new_records_of_a_compacted_topic(cluster):
    """A stopped share group has done 100 jobs. A leader is forced, and the hundredth new job is compacted away. In the control the fiftieth is."""
    cluster.grow(4), place(cluster, "t", [4])
    do(cluster, "topic set t cleanup.policy=compact segment.ms=1000 max.compaction.lag.ms=1000")
    order(cluster, ["old"] * 100, keys=[f"old{it}" for it in range(100)])
    workers, replaced = work_off(cluster, 100), 99 if FAULT else 49
    lose_the_disk(cluster, 4)
    for key in *range(149), replaced:
        assert cluster.write("t", batch(b"%d" % key, b"new"))
    assert until(60, lambda: put_lines(cluster, "t", ["pad"]) or (0, replaced) not in everything(servers(cluster), "t"))
    return unless_delivered(cluster, workers)


@case
def share_lag_is_zero_after_a_forced_leader(cluster):
    """A stopped share group has done 100 jobs. A leader is forced, and 50 new jobs come. The control loses no disk."""
    cluster.grow(4), place(cluster, "t", [4]), order(cluster, ["old"] * 100), work_off(cluster, 100)
    FAULT and lose_the_disk(cluster, 4)
    order(cluster, ["new"] * 50), time.sleep(8)
    lag = json.loads(must(cluster, "group list --json"))[0]["lag"]
    pages = "".join(cluster.http(it, "/metrics/named") for it in cluster.running).splitlines()
    metrics = [it for it in pages if it.startswith(("shoal_group_lag_records", "shoal_group_unmeasured"))]
    return lag not in (50, None) and f"50 jobs wait, and the lag is {lag}: {metrics}"
