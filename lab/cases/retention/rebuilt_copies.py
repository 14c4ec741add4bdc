"""A replica of a compacted topic that is rebuilt after a marker was given up."""

import os
import time

from confluent_kafka import Producer
from shoal_rig.shell import sh, until
from support.commands import do
from support.placement import lead, place_with_configs
from support.rig import FAULT, case
from support.stock_clients import everything, servers
from support.transactions import producer


def spoil_marker_behind(cluster, broker, value):
    """Flips a bit of the marker that follows this value. Gives whether a file had it."""
    is_found = False
    for file in (cluster.data(broker) / "logs").glob("*.log"):
        data = file.read_bytes()
        if (at := data.find(value)) >= 0 and (key := data.find(b"\x08\0\0\0", at, at + 400)) >= 0:
            with open(file, "r+b") as opened:
                opened.seek(key + 8), opened.write(bytes([data[key + 8] ^ 1]))
            is_found = True
    return is_found


def accounts(cluster):
    """The last committed value of each account."""
    found = sorted(everything(servers(cluster), "t").items())
    return {key.decode(): value.decode() for _, (_, key, value, _) in found if key.startswith(b"account")}


@case
def rebuilt_copy_compacts_a_committed_record_away(cluster):
    """X1, P114. A commit's marker is given up, and its producer's next transaction aborted. A copy is rebuilt, and leads."""
    cluster.segment(3), cluster.grow(3)
    place_with_configs(cluster, "t", [1, 2, 3], "cleanup.policy=compact unclean.record.skip.enable=true")
    writer = producer(cluster, "a")
    for key, value in [("account-1", "<old>"), ("account-1", "<committed>"), ("account-2", "<aborted>")]:
        writer.begin_transaction(), writer.produce("t", value, key, partition=0)
        assert writer.flush(20) == 0
        writer.abort_transaction(20) if value == "<aborted>" else writer.commit_transaction(20)
    filler = Producer({**servers(cluster), "batch.size": 500_000})
    for number in range(1200):
        filler.produce("t", os.urandom(100_000), f"other-{number}", partition=0)
        assert number % 100 < 99 or filler.flush(60) == 0
    time.sleep(17)  # until a checkpoint
    due = {"account-1": "<committed>"}
    assert not FAULT or all([spoil_marker_behind(cluster, it, b"<committed>") for it in (1, 2, 3)]), "no marker"
    assert until(60, lambda: accounts(cluster) == due), "readers do not get past the damage"
    time.sleep(4), do(cluster, "topic set t unclean.record.skip.enable=false"), do(cluster, "losses acknowledge")
    assert cluster.healthy() and accounts(cluster) == due
    cluster.stop(3), cluster.wipe(3)
    sh("tc qdisc add dev v3 root tbf rate 100mbit burst 200k latency 20ms")  # so the copy takes 10 s
    cluster.start(3)
    assert cluster.healthy(35) or cluster.healthy(35), "it does not catch up"
    lead(cluster, [3, 1, 2])
    status = "Healthy" if cluster.healthy(5) else "not Healthy"
    return (
        found := accounts(cluster)
    ) != due and f"a consumer read {due}, and now reads {found}. The status is {status}"
