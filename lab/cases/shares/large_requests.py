"""Honest requests of a share group that are large or dense."""

import time
from collections import Counter

from shoal_rig.shell import until
from support.rig import FAULT, case
from support.shares import Workers, configure_group, order


def one_broker(cluster):
    """The configs are only for the twin on Kafka."""
    cluster.more_configs = {
        f"share.coordinator.state.topic.{it}": 1 for it in ("replication.factor", "min.isr", "num.partitions")
    }
    cluster.grow(1)


def warning(cluster):
    """The first time that broker 1 has hung up on a client."""
    lines = (cluster.folder / "1.log").read_text().splitlines()
    return next((it.split(": ", 1)[1] for it in lines if "closed the connection of client" in it), "nothing")


@case(ci=True)
def large_poll_is_never_acknowledged(cluster):
    """Java polls up to 20,000 records, rejects every eighth and accepts the rest. In the control it polls the default 500."""
    one_broker(cluster), cluster.create("t", "--partitions 10"), configure_group(cluster)
    [order(cluster, (["v"] * 7 + ["reject"]) * 250, partition) for partition in range(10)]
    (workers := Workers(cluster)).start("Java", 1, f"max.poll.records={20_000 if FAULT else 500}")
    assert until(90, workers.events), "the group does not read"
    until(40, lambda: time.sleep(1) or len(workers.settled()) == 20_000)
    got = Counter(it.place for it in workers.events() if it.deed == "got")
    if again := [count for count in got.values() if count > 1]:
        return (
            f"with no fault, {len(again)} records came up to {max(again)} times, and {len(workers.settled())} of 20000 "
            f"are settled after 40 s; the broker says: {warning(cluster)}"
        )


@case(ci=True)
def share_member_of_many_partitions_gets_nothing(cluster):
    """A member of Java reads 4,200 partitions of one broker. In the control they are 4,000."""
    one_broker(cluster), cluster.create("t", f"--partitions {4200 if FAULT else 4000}"), configure_group(cluster)
    order(cluster, ["v"]), (workers := Workers(cluster)).start("Java")
    return not until(90, workers.settled) and f"no record has come in 90 s; the broker says: {warning(cluster)}"
