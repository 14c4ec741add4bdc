"""The record of stock members of a share group, while brokers and members fail."""

import os
import random
import threading
import time
from collections import defaultdict

from confluent_kafka import Producer
from shoal_rig.shell import until
from support.groups import coordinator
from support.machines import cut_power
from support.rig import case
from support.shares import Workers, configure_group
from support.stock_clients import servers

# A client may have fetched a record so long before it shows it.
PREFETCHED_MS = 15_000


class Load:
    """Confirmed values by their places, about 2,000 a second."""

    def __init__(self, cluster, values):
        self.written, self.is_writing = {}, True
        self.writer = Producer({**servers(cluster), "enable.idempotence": True})
        self.thread = threading.Thread(target=self.write, args=[values], daemon=True)
        self.thread.start()

    def write(self, values):
        def note(error, it):
            if not error:
                self.written[it.partition(), it.offset()] = it.value()

        while self.is_writing:
            for n in range(20):
                self.writer.produce("t", values[n % len(values)], os.urandom(4), on_delivery=note)
            self.writer.poll(0), time.sleep(0.01)

    def finish(self):
        self.is_writing = False
        self.thread.join()
        assert self.writer.flush(60) == 0, "the load was not written"


def unless_promises_hold(workers, written):
    def skipped():
        events = workers.events()
        # The killed members may have accepted what they had last got, and had no time to say so.
        # One thread may show a second delivery before another has said that it released the first.
        last = {it.place: it for it in sorted(events, key=lambda it: it.delivery) if it.process == "Java-0"}
        unjudged = (it for it in last.values() if it.deed == "got")
        untold = {it.place for it in unjudged if (written.get(it.place), it.delivery) != (b"retry", 1)}
        return written.keys() - untold - {it.place for it in events if it.deed == "accept"}

    if not until(60, lambda: not skipped()):
        first = min(places := skipped())
        story = [it for it in workers.events() if it.place == first]
        return f"{len(places)} of {len(written)} records were skipped, such as {written[first]} at {first}: {story}"
    workers.stop()
    stories = defaultdict(list)
    for it in workers.events():
        stories[it.place].append(it)
    for place, story in stories.items():
        confirmed = [it for it in story if it.outcome == "ok"]
        accepted = [it for it in confirmed if it.deed == "accept"]
        if len(accepted) > 1 or len({it.delivery for it in confirmed}) < len(confirmed):
            return f"two members had a lock on {place}: {story}"
        for last in accepted:
            again = (it.delivery > last.delivery or it.ms > last.ms + PREFETCHED_MS for it in story if it.deed == "got")
            if any(again):
                return f"{place} was delivered again after its acknowledgement was confirmed: {story}"
    return None


@case(ci=True)
def share_group_through_faults(cluster):
    """Members of three clients work while brokers are killed, paused and cut off, a rack is lost, and all power fails."""
    cluster.segment(6), cluster.grow(6), cluster.create("t", "--partitions 6")
    configure_group(cluster, share_record_lock_duration_ms=4000, share_delivery_count_limit=25)
    workers, load, dice = Workers(cluster), Load(cluster, ["v"] * 9 + ["retry"]), random.Random(1)
    workers.start("Java", 6), workers.start("librdkafka"), workers.start("franz-go")
    assert until(60, workers.settled), "the group does not read"

    def kill(*brokers):
        cluster.end(*brokers), time.sleep(2)
        [cluster.start(it) for it in brokers]

    def cut(broker):
        cluster.cut([broker]), time.sleep(4), cluster.mend()

    def replace_members():
        workers.running[0].kill(), workers.running[0].wait(), workers.start("Java", 6)

    for fault in (
        lambda: kill(coordinator(cluster, "g", 0)),
        lambda: cut(cluster.leader("t")),
        lambda: cluster.pause(cluster.leader("t"), 4000),
        replace_members,
        lambda: kill(rack := dice.randint(1, 3), rack + 3),
        lambda: cut(coordinator(cluster, "g", 0)),
        lambda: kill(*cluster.running),
    ):
        fault()
        assert cluster.healthy(60), "the cluster does not heal"
        time.sleep(1)
    load.finish()
    return unless_promises_hold(workers, load.written)


def longest_stall(cluster, client, lose):
    """The longest time for which a partition had no confirmed acknowledgement, around the loss of the coordinator's rack."""
    cluster.create("t", "--partitions 6"), configure_group(cluster)
    workers, load = Workers(cluster), Load(cluster, ["v"])
    [workers.start(client) for _ in range(2)]
    assert until(60, lambda: len({it[0] for it in workers.settled()}) == 6), "the group does not read"
    time.sleep(6)
    began, first = time.time() * 1000, coordinator(cluster, "g", 0)
    lose(first, (first + 2) % 6 + 1), time.sleep(8)
    ended, times = time.time() * 1000, defaultdict(list)
    for it in workers.events():
        if it.outcome == "ok" and began < it.ms < ended:
            times[it.place[0]].append(it.ms)
    load.finish()
    stall = max(b - a for p in range(6) for a, b in zip([began, *times[p]], [*times[p], ended]))
    return stall >= int(os.environ.get("LIMIT_MS", 2000)) and f"a partition stood for {stall:.0f} ms"


@case
def share_group_through_a_crashed_rack(cluster):
    """A rack's brokers are killed, and no partition stands for 2 s. CLIENT and LIMIT_MS name another client and time."""
    cluster.grow(6)
    return longest_stall(cluster, os.environ.get("CLIENT", "Java"), cluster.end)


@case
def share_group_through_a_dark_rack(cluster):
    """The same for a rack that loses power, and whose addresses float."""
    cluster.segment(6)
    cluster.flags = {broker: f"--floating-ip 10.9.0.10{broker}" for broker in range(1, 7)}
    cluster.grow(6)
    return longest_stall(
        cluster, os.environ.get("CLIENT", "Java"), lambda *rack: [cut_power(cluster, it) for it in rack]
    )
