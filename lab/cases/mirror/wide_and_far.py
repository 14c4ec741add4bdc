"""Cuts with many producers, topics or groups, and with a standby that is far away."""

import os
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from confluent_kafka import Consumer, Producer
from confluent_kafka.admin import AdminClient
from shoal_rig.broker import join_list
from shoal_rig.client import call
from shoal_rig.codec import NO_ANSWER, about, pack, string
from shoal_rig.shell import until
from support.commands import addresses, put_lines, said
from support.groups import commit_partitions, find_coordinator
from support.paths import NEAR_PROGRAMS
from support.rig import FAULT, Cluster, case, connect, frame, host
from support.sites import (
    await_cut,
    cut_time,
    last_warning,
    make,
    two_sites,
)
from support.standbys import mirror, site
from support.stock_clients import servers


def far_site(cluster):
    """One broker, which its clients reach with a round trip of 40 ms."""
    subprocess.Popen([sys.executable, NEAR_PROGRAMS / "far.py", host(2), "40"]), (cluster.folder / "far").mkdir()
    it = Cluster(cluster.shoal, cluster.folder / "far")
    it.size, it.seeds, it.flags[2] = 1, lambda: join_list([host(2)]), f"--advertise {host(2)}:9192"
    it.harm(2), it.start(2)
    assert it.found().returncode == 0 and it.healthy()
    return it


@case
def many_producers_stop_a_standbys_cuts(cluster):
    """270 idempotent producers have written to 400 partitions of one broker, and then one transaction does. The control has 200."""
    source, standby = two_sites(cluster)
    source.create("t", "--partitions 400")

    def write(writer, value="plain"):
        [writer.produce("t", value, partition=index) for index in range(400)]
        assert not writer.flush(60)

    with ThreadPoolExecutor(8) as pool:
        idempotent = {**servers(source), "enable.idempotence": True}
        list(pool.map(lambda _: write(Producer(idempotent)), range(270 if FAULT else 200)))
    mirror(addresses(source), standby)
    assert await_cut(standby), "there is no first cut"
    (writer := Producer({**servers(source), "transactional.id": "a"})).init_transactions(20)
    writer.begin_transaction(), write(writer, "committed"), time.sleep(4), writer.commit_transaction(20)
    if not await_cut(standby, 60):
        seen, status = standby.read("t").count("committed"), standby.cli(f"mirror status --from {addresses(source)}")
        return (
            f"the source has been idle for 60 s, and no cut has come. The standby shows {seen} of 400 committed records, "
            f"its status ends with {status.returncode}, and the mirror says: {last_warning(standby)}"
        )


@case
def first_transaction_stops_a_far_standby(cluster):
    """The standby is 40 ms away. The first transaction after the first copy writes to 1,000 partitions. The control writes plainly."""
    source, standby = site(cluster, 1), far_site(cluster)
    source.create("t", "--partitions 1000"), source.create("other"), mirror(addresses(source), standby)
    assert await_cut(standby), "there is no first cut"
    writer = Producer({**servers(source), **({"transactional.id": "a"} if FAULT else {})})
    FAULT and (writer.init_transactions(20), writer.begin_transaction())
    [writer.produce("t", "value", partition=index) for index in range(1000)], writer.flush(20)
    FAULT and writer.commit_transaction(20)
    time.sleep(1), put_lines(source, "other", ["plain"])
    began = time.time()
    until(200, lambda: standby.read("other"))
    record_s, _ = time.time() - began, until(10, lambda: cut_time(standby) > began)
    return (
        record_s > 20
        and f"a plain record of another topic took {record_s:.0f} s, and the mirror says: {last_warning(standby)}"
    )


def far_standby_of_busy_groups(cluster):
    """The source has 3,000 groups, or 100 in the control. Each commits every five seconds."""
    source, standby, count = site(cluster, 1), far_site(cluster), 3000 if FAULT else 100
    source.create("t"), put_lines(source, "t", range(1000))

    def commit(groups):
        with suppress(*NO_ANSWER), connect(1, timeout=30) as link:
            find_coordinator(link, "any"), time.sleep(2)
            for offset in range(1000):
                due, rest = time.monotonic() + 5, pack("i", -1) + string("") + pack("q", -1)
                for group in groups:
                    call(link, frame(8, 2, string(f"g{group}") + rest + about("t", pack("q", offset) + string(""))))
                time.sleep(max(0, due - time.monotonic()))

    [threading.Thread(target=commit, args=[range(it, count, 4)], daemon=True).start() for it in range(4)]
    time.sleep(10), mirror(addresses(source), standby)
    assert until(60, lambda: time.sleep(1) or cut_time(standby)), "there is no first cut"
    return source, standby


@case
def moved_group_starves_between_slow_cuts(cluster):
    """The standby is 40 ms away, and the source has 3,000 running groups. One more group starts at the standby."""
    (_, standby), cuts = far_standby_of_busy_groups(cluster), set()
    (reader := Consumer({**servers(standby), "group.id": "moved", "auto.offset.reset": "earliest"})).subscribe(["t"])
    if not until(120, lambda: cuts.add(cut_time(standby)) or reader.poll(2)):
        print(f"the group has got no record in 120 s, although {len(cuts) - 1} cuts were done", flush=True)
        os._exit(0)  # The consumer would not close.


@case
def verify_fails_between_slow_cuts(cluster):
    """The standby is 40 ms away, and the source has 3,000 running groups. A sound copy is verified three times."""
    source, standby = far_standby_of_busy_groups(cluster)
    tries = [standby.cli(f"mirror verify --from {addresses(source)}", seconds=60) for _ in range(3)]
    failed = [it for it in tries if it.returncode]
    return failed and f"{len(failed)} of 3 fail: {said(failed[0])[-110:]}"


@case
def many_topics_put_off_the_first_cut(cluster):
    """A source has 12,000 empty topics of one partition. The control has as many partitions in 120 topics."""
    (source, standby), count = two_sites(cluster), 12_000 if FAULT else 120
    make(AdminClient(servers(source)), [f"t{it}" for it in range(count)], 12_000 // count)
    with connect(1, timeout=30) as link:
        assert find_coordinator(link, "g") and until(10, lambda: not commit_partitions(link, "g", [0], topic="t0"))
    mirror(addresses(source), standby)
    is_made = until(210, lambda: time.sleep(2) or len(standby.cli("topic list").stdout.splitlines()) > count)
    assert is_made, "the copies are not made"
    # Only a cut brings the group. `shoal mirror status` would take as long as the mirror does.
    if not until(45, lambda: time.sleep(1) or "\ng " in standby.cli("group list").stdout):
        return f"every copy has existed for 45 s, with nothing to copy, and no cut has come. The mirror gives {last_warning(standby)}"
