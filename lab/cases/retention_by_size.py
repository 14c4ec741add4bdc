"""retention.bytes counts writes that nobody has acknowledged, and that a failover then cuts off."""
import signal
import struct
import time

from rig import FAULT, case, connect, frame
from shoal_rig.codec import about, batch
from shoal_rig.shell import until


@case
def refused_bytes_expire_records(cluster):
    cluster.grow(5)
    cluster.create("t", "--partitions 1 --set retention.bytes=4000000 --set segment.bytes=1000000")
    assert cluster.write("t", batch(b"k", b"v", 100))  # 1 KB of the 4 MB that are to be kept
    leader, replicas = cluster.layout("t")
    followers = [broker for broker in replicas if broker != leader]
    large = batch(b"k", b"x" * 500_000)
    request = frame(0, 3, struct.pack(">hhi", -1, -1, 5000) + about("t", struct.pack(">i", len(large)) + large))
    for broker in followers:
        cluster.running[broker].send_signal(signal.SIGSTOP)
    with connect(leader) as link:
        # 10 MB, or in the control 3 MB. None of it is acknowledged.
        link.sendall(request * (20 if FAULT else 6))
        time.sleep(10)
    cluster.end(leader)
    for broker in followers:
        cluster.end(broker), cluster.start(broker)
    assert until(40, lambda: cluster.leader("t") in followers)
    cluster.start(leader)
    healthy = cluster.healthy()
    read = cluster.read("t")
    kept = sum(len(line) < 100 for line in read)
    return kept < 100 and f"{100 - kept} of 100 acknowledged records are gone; {sum(map(len, read))} bytes are kept of retention.bytes=4000000; healthy: {healthy}"
