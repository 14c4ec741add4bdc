"""Kafka's tool for share groups."""

import re

from shoal_rig.shell import until
from support.groups import coordinator
from support.rig import case
from support.shares import Workers, configure_group, kafka_tool, order


@case(ci=True)
def share_groups_tool(cluster):
    """kafka-share-groups.sh lists, describes, resets and deletes."""
    cluster.grow(3), cluster.create("t", "--partitions 2"), configure_group(cluster)
    order(cluster, ["v"] * 10), (workers := Workers(cluster)).start()
    assert until(60, lambda: len(workers.settled()) == 10), "the group does not read"

    def unless_says(words, pattern):
        said = kafka_tool(cluster, "consumer.group.ShareGroupCommand", words)
        return not re.search(pattern, said, re.M) and f"{words} says {said[-400:]!r}"

    if wrong := (
        unless_says("--list --state", r"^g +Stable")
        or unless_says("--describe --group g --members", r" 2 +t:0,1|t:0,1")
        or unless_says("--delete --group g", "not EMPTY|not empty")
    ):
        return wrong
    workers.stop(), order(cluster, ["v"] * 5)
    if not re.search(r"^g +Empty +0 +5 +t", listed := cluster.cli("group list").stdout, re.M):
        return f"`shoal group list` says {listed!r}"
    page = cluster.http(coordinator(cluster, "g", 0), "/metrics/named")
    if 'shoal_group_lag_records{group="g",topic="t"} 5' not in page:
        return "the metrics lack the lag"
    if wrong := (
        unless_says("--describe --group g --offsets", r"^g +t +0 +10 +5\b")
        or unless_says("--reset-offsets --group g --topic t --to-earliest --execute", r"^g +t +0 +0\b")
    ):
        return wrong
    workers.start()
    if not until(60, lambda: sum(it.deed == "accept" for it in workers.events()) == 25):
        return "the reset group does not read everything again"
    workers.stop()
    return (
        unless_says("--delete-offsets --group g --topic t", r"^t +Successful")
        or unless_says("--describe --group g --offsets", "has no offset")
        or unless_says("--delete --group g", "was successful")
        or unless_says("--list", r"\A(?![\s\S]*^g$)")
    )
