"""Topics that are deleted around a promotion."""

import os
import time

from confluent_kafka import Consumer
from shoal_rig.shell import until
from support.commands import addresses, do, put_lines, said
from support.rig import FAULT, case
from support.sites import (
    await_cut,
    cut_time,
    last_warning,
    two_sites,
)
from support.standbys import mirror, site
from support.stock_clients import servers


@case
def deleted_promoted_topic_comes_back(cluster):
    """One of a mirror's two topics is promoted, used and then deleted. The control has a mirror for each."""
    source, target = two_sites(cluster, "billing", "orders")
    for flags in [""] if FAULT else ["--topics billing", "--topics orders"]:
        mirror(addresses(source), target, flags)
    assert until(30, lambda: len(target.read("billing") + target.read("orders")) == 20), "nothing is copied"
    do(target, f"mirror promote --from {addresses(source)} --topics billing"), put_lines(target, "billing", ["new"])
    time.sleep(3), do(target, "topic delete billing --yes")
    back = until(20, lambda: target.read("billing"))
    return (
        back
        and f"the deleted topic is back with {len(back)} old records, and: {said(target.cli('topic create billing'))}"
    )


def moved_without(cluster, is_deleted):
    """Two topics are mirrored, and all are promoted as planned. The source may have deleted one that was copied whole."""
    source, target = two_sites(cluster, "orders-eu", "orders-old")
    running = mirror(addresses(source), target)
    assert await_cut(target), "there is no first cut"
    is_deleted and do(source, "topic delete orders-old --yes")
    assert await_cut(target), "no cut follows"
    do(target, f"mirror promote --from {addresses(source)}")
    assert running.wait(30) == 0, "the mirror has failed"
    return target


@case(ci=True)
def deleted_topic_stops_a_group_after_the_move(cluster):
    """The source deletes one of two mirrored topics. After the planned promotion a consumer subscribes to both by a pattern."""
    target, seen = moved_without(cluster, FAULT), []
    (reader := Consumer({**servers(target), "group.id": "g", "auto.offset.reset": "earliest"})).subscribe(
        ["^orders-.*"]
    )
    until(60, lambda: seen.extend(it for it in reader.consume(100, 1) if it.topic() == "orders-eu") or len(seen) == 10)
    if len(seen) < 10:
        print(f"the group has read {len(seen)} of the promoted topic's 10 records in 60 s", flush=True)
        os._exit(0)  # The consumer would not close.


@case
def deleted_topic_stops_the_next_standbys_clock(cluster):
    """The source deletes one of two mirrored topics. After the planned promotion the new cluster gets a standby of its own."""
    target, standby = moved_without(cluster, FAULT), site(cluster, 3)
    mirror(addresses(target), standby), put_lines(target, "orders-eu", ["new"])
    if not await_cut(standby, 40):
        age = time.time() - cut_time(standby)
        return f"the standby's last cut stays at the time of the move, {age:.0f} s ago, with {last_warning(standby)}"
