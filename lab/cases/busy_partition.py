"""never-catches-up again, with one busy partition whose follower must be fed from the segments."""
import os
import struct
import subprocess
import threading
import time

from catching_up import partitions
from quorums import place
from rig import FAULT, case, connect, frame
from shoal_rig.codec import about, batch


@case
def busy_partition_never_catches_up(cluster):
    """30 MB a second in batches of 100 KB, and syncs of 40 ms. The control has a fifth of the load. Needs 4 GB of disk."""
    rate = int(os.environ.get("RATE", 300 if FAULT else 60))
    cluster.sync_ms = dict.fromkeys((1, 2, 3), int(os.environ.get("SYNC_MS", 40)))
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    one, done = batch(b"k", b"v" * 100_000), threading.Event()
    request = frame(0, 3, struct.pack(">hhi", -1, -1, 5000) + about("t", struct.pack(">i", len(one)) + one))

    def write():
        link, due = connect(1, timeout=60), time.time()
        threading.Thread(target=lambda: all(iter(lambda: link.recv(1 << 20), b"")), daemon=True).start()
        while not done.is_set():
            link.sendall(5 * request)
            due += 10 / rate
            time.sleep(max(0, due - time.time()))

    held = lambda broker: int(subprocess.getoutput(f"du -sm --apparent-size {cluster.data(broker)}/logs 2>/dev/null").split()[0])
    [threading.Thread(target=write, daemon=True).start() for _ in range(2)]
    time.sleep(8)
    assert partitions()[0] == (1, 3), "three copies do not carry this load"
    cluster.stop(3), time.sleep(4), cluster.start(3)
    behind = [time.sleep(10) or held(1) - held(3) for _ in range(3)]
    in_sync = partitions()[0][1]
    done.set()
    return in_sync < 3 and f"after a restart of 4 s it is {behind} MB behind, at steps of 10 s"
