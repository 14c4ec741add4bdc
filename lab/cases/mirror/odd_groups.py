"""One odd group at the source must hold up only itself."""

import re

from confluent_kafka import Consumer
from shoal_rig.shell import until
from support.commands import addresses, do
from support.groups import commit_partitions, find_coordinator
from support.kafka import start_kafka
from support.logins import as_user
from support.rig import FAULT, case, connect
from support.sites import (
    OF_KAFKA,
    make,
    sites_with_logins,
    unless_copied_once,
)
from support.standbys import site
from support.stock_clients import servers


@case
def another_applications_group_stops_cuts(cluster):
    """The mirror has the guide's rights for its topic. Another topic's group uses group.protocol=consumer, or classic in the control."""
    source, target = sites_with_logins(cluster, "orders", "other")
    protocol = {"group.protocol": "consumer" if FAULT else "classic", "auto.offset.reset": "earliest"}
    (reader := Consumer({**servers(source), **as_user("admin"), "group.id": "g", **protocol})).subscribe(["other"])
    assert reader.poll(30).value() == b"0", "the other application reads nothing"
    reader.commit(asynchronous=False)
    wrong = unless_copied_once(target, addresses(source), "--topics orders")
    return reader.close() or wrong


def unless_mirrored_beside(cluster, group, topic):
    """Kafka has the topics t and other, and this group's commit in one of them. Only t is mirrored."""
    make(start_kafka(cluster), ["t", "other"])
    with connect(9, timeout=30) as link:
        find_coordinator(link, "any")
        assert until(30, lambda: not commit_partitions(link, group, [0], topic=topic)), "Kafka takes no commit"
    told = do(target := site(cluster, 1), f"mirror check --from {OF_KAFKA} --topics t").splitlines()[-1]
    return (wrong := unless_copied_once(target, OF_KAFKA, "--topics t")) and f"the check says '{told}', but {wrong}"


@case
def nameless_group_of_kafka_stops_cuts(cluster):
    """A consumer without a group id has once committed at Kafka, as old clients do, in a topic that is not mirrored."""
    return unless_mirrored_beside(cluster, "" if FAULT else "g", "other")


@case
def long_named_group_of_kafka_stops_cuts(cluster):
    """A group of Kafka has an id of 600 bytes, which Shoal does not take. The control's has 500."""
    wrong = unless_mirrored_beside(cluster, "g" * (600 if FAULT else 500), "t")
    return wrong and re.sub("g{9,}", "ggg...", wrong)
