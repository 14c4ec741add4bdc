"""A block that can no longer be read."""

import threading
import time
from contextlib import suppress

from shoal_rig.codec import NO_ANSWER, batch
from shoal_rig.disk import Disk
from shoal_rig.shell import compile_library, until
from support.paths import PROGRAMS
from support.requests import write_to
from support.rig import FAULT, case


@case
def bad_sector_ends_a_broker_after_every_start(cluster):
    """One broker of three has 900 busy partitions, and the last block of one segment goes bad. In the control its first does."""
    library = cluster.folder / "bad_block.so"
    compile_library(library, PROGRAMS / "preload/bad_block.c", "-w")
    plain_start = cluster.start
    cluster.start = lambda broker: plain_start(broker, ["env", f"LD_PRELOAD={library}"] * (broker == 1))
    Disk(cluster.data(1)).make("1200M", "-m0", "-b4096")
    cluster.grow(3), cluster.create("t", "--partitions 900")
    logs, over = cluster.data(1) / "logs", threading.Event()
    batches = {index: batch(b"k", b"v" * (300 + index % 600 if index else 1500)) for index in range(900)}

    def produce():
        """About 600 KB a second. Each broker takes what it leads."""
        while not over.wait(1):
            for broker in (1, 2, 3):
                with suppress(*NO_ANSWER):
                    write_to("t", dict(batches), broker)

    def with_two_blocks():
        return [it for it in logs.glob("*-0-*.log") if it.stat().st_size > 4096 and it.stat().st_size % 4096]

    (thread := threading.Thread(target=produce)).start()
    try:
        # Partition 0 is the busiest at first, so it gets a file. Its later pieces go to bundles.
        assert (segments := until(40, with_two_blocks)), "partition 0 has no file"
        batches[0] = batches[300]
        time.sleep(3)
        found = segments[0].stat()
        (cluster.folder / "1.harm.bad").write_text(f"{found.st_ino} {found.st_size // 4096 * 4096 * FAULT}")
        exits = 0
        while exits < 4 and until(40 if exits else 80, lambda: cluster.running[1].poll() is not None):
            exits += 1
            cluster.start(1)
    finally:
        over.set(), thread.join()
    return exits > 1 and f"the broker has exited {exits} times for one bad sector"
