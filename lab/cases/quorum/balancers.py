"""Brokers that find each other through one virtual address."""

import time
from collections import Counter

from shoal_rig.codec import batch, pack
from shoal_rig.disk import put_back
from shoal_rig.shell import sh, until
from support.commands import cli_at
from support.requests import put
from support.rig import FAULT, ask, case, host


@case
def join_through_a_balancer_forks_the_cluster(cluster):
    """--join is one virtual address. After a blackout the first broker starts first, on an early snapshot. The control lists the brokers."""
    rule = f"add rule ip lb out ip daddr {host(100)} dnat to {host(1)}"
    sh(f"nft 'add table ip lb; add chain ip lb out {{ type nat hook output priority -100; }}; {rule}'")
    if FAULT:
        cluster.seeds = lambda: f"{host(100)}:9093"
    cluster.grow(1), cluster.create("t"), cluster.stop(1)
    sh(f"cp -a {cluster.data(1)} {cluster.folder}/snapshot"), cluster.start(1), cluster.grow(3)
    ask(1, 45, 0, b"\0" + pack("i", 5000) + b"\2\2t\2" + pack("ib3i", 0, 4, 1, 2, 3) + b"\0\0\0")
    assert until(20, lambda: len(cluster.layout("t")[1]) == 3) and not time.sleep(5) and cluster.healthy()
    assert put(cluster, "t", batch(b"k", b"before", 100))
    cluster.end(1, 2, 3), put_back(cluster.data(1), cluster.folder / "snapshot"), cluster.start(1)
    alone = 50 * bool(put(cluster, "t", batch(b"k", b"alone", 50), 20))
    seen = dict(Counter(cluster.read("t") if alone else []))
    cluster.start(2), cluster.start(3), cluster.healthy(40)
    return (count := len(cluster.read("t"))) != 100 + alone and (
        f"100 records were confirmed before. Broker 1 alone confirmed {alone} more, and served {seen}. "
        f"With all three back {count} can be read, and broker 2 says: {cli_at(cluster, 2, 'status').stdout.partition(chr(10))[0]}"
    )
