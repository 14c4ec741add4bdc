"""Each partition draws its own skip of epochs, so among thousands of partitions some draw the same one in both histories."""
import os
import shutil
import struct
import time

from quorums import look_through
from rig import FAULT, ask, case
from shoal_rig.codec import batch, string
from shoal_rig.disk import put_back
from shoal_rig.shell import sh, until

COUNT = int(os.environ.get("PARTITIONS", 3000))


def array(items):
    return struct.pack(">i", len(items)) + b"".join(items)


def write_all(cluster, value, count):
    """Offers the batch to every broker, until each partition has acknowledged it."""
    records, left = batch(b"k", value, count), set(range(COUNT))

    def offer():
        for broker in cluster.running:
            entries = array([struct.pack(">ii", it, len(records)) + records for it in left])
            reply = ask(broker, 0, 3, struct.pack(">hhi", -1, -1, 20000) + array([string("t") + entries]), 25)
            reply.take("i"), reply.string()
            left.difference_update([it for it, error, _, _ in [reply.take("ihqq") for _ in range(reply.take("i"))] if not error])
            if not left:
                return True

    assert until(60, offer), f"{len(left)} partitions take no write"


def held_by(broker):
    """What each partition that this broker leads serves."""
    wanted = array([struct.pack(">iqi", it, 0, 10000) for it in range(COUNT)])
    reply, found = ask(broker, 1, 4, struct.pack(">iiiib", -1, 3000, 10**7, 10**7, 0) + array([string("t") + wanted]), 20), {}
    reply.take("ii"), reply.string()
    for _ in range(reply.take("i")):
        partition, error, *_, size = reply.take("ihqqii")
        data = reply.take(f"{max(size, 0)}s")
        if not error and data:
            found[partition] = tuple(word.decode() for word in (b"BASE", b"LOST", b"NEW!", b"MORE") if word in data)
    return found


@case
def two_histories_among_many(cluster, by_command=False):
    """`two-histories-one-epoch` with 3000 partitions. The control puts the last broker back too."""
    everyone = range(1, 6)
    cluster.grow(5), time.sleep(3)
    layout = array([struct.pack(">5i", it, 3, 1, 2, 5) for it in range(COUNT)])
    ask(1, 19, 2, array([string("t") + struct.pack(">ih", -1, -1) + layout + array([])]) + struct.pack(">ib", 20000, 0), 25)
    cluster.cli("settings set auto.leader.rebalance.enable=false")
    by_command or cluster.go_unattended()
    write_all(cluster, b"BASE", 1), time.sleep(2), cluster.end(*everyone)
    restored = everyone[:-1] if FAULT else everyone
    [sh(f"cp -a {cluster.data(broker)} {cluster.folder}/{broker}.snapshot") for broker in restored]
    [cluster.start(broker) for broker in everyone]
    assert cluster.healthy()
    write_all(cluster, b"LOST", 5), time.sleep(2), cluster.end(*everyone)
    [put_back(cluster.data(broker), cluster.folder / f"{broker}.snapshot") for broker in restored]
    [cluster.start(broker) for broker in everyone[:-1]]
    by_command and cluster.go_on_without(5)
    write_all(cluster, b"NEW!", 5), write_all(cluster, b"MORE", 1)
    cluster.start(5), look_through(cluster, 1), time.sleep(15), cluster.cli("losses acknowledge")
    if not cluster.healthy(3):  # the runbook: "Stop it, move its `metadata` folder away, and start it again"
        cluster.end(5), shutil.rmtree(cluster.data(5) / "metadata"), cluster.start(5), time.sleep(8)
    assert until(90, lambda: cluster.cli("losses acknowledge") and cluster.healthy(2)), cluster.cli("status").stdout.replace("\n", " ")
    files = len([*cluster.data(5).glob("logs/set-aside.*")])
    cluster.stop(1), time.sleep(1), cluster.stop(2), time.sleep(2), cluster.start(1), cluster.start(2)
    assert until(40, lambda: cluster.cli("losses acknowledge") and cluster.healthy(2))
    served = held_by(5)
    assert len(served) > COUNT * 0.9, f"broker 5 leads only {len(served)}"
    wrong = {partition: words for partition, words in served.items() if words != ("BASE", "NEW!", "MORE")}
    return wrong and f"Healthy, {files} logs were set aside, and {len(wrong)} of {len(served)} partitions have lost acknowledged records: {[*wrong.items()][:6]}"


@case
def two_histories_among_many_by_command(cluster):
    """The same under the defaults, with `shoal gone`."""
    return two_histories_among_many(cluster, by_command=True)
