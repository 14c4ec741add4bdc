"""Power cuts amid syncs that take about as long as the data thread waits for them."""

import re
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import count
from threading import Event

from quorums import place
from rig import case
from shoal_rig.codec import batch
from shoal_rig.disk import Disk
from shoal_rig.shell import each


@case
def power_cuts_amid_late_syncs_lose_nothing(cluster):
    """P1. Now and then a sync takes 4.5 to 5.5 ms. All disks lose power, and each must then hold every acknowledged record."""
    disks = {broker: Disk(cluster.data(broker)) for broker in (1, 2, 3)}
    each(lambda disk: disk.make("1G"), list(disks.values()))
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    numbers, acknowledged, over = count(), [], Event()

    def write():
        while not over.is_set():
            mark = b"<%08d>" % next(numbers)
            if cluster.write("t", batch(b"k", mark * 3), 1):
                acknowledged.append(mark)

    def delay_syncs(ms):
        for broker in disks:
            cluster.sync_ms[broker] = ms
            cluster.harm(broker)

    for _ in range(8):
        over.clear()
        before = len(acknowledged)
        with ThreadPoolExecutor(3) as pool:
            writers = [pool.submit(write) for _ in range(3)]
            for lap in range(150):
                delay_syncs(0), time.sleep(0.015), delay_syncs(4.5 + lap % 3 / 2), time.sleep(0.002)
            for process in cluster.running.values():
                process.kill()
            each(Disk.cut_power, list(disks.values())), over.set()
        cluster.end(*disks)
        for writer in writers:
            writer.result()
        assert len(acknowledged) > before
        delay_syncs(0), each(Disk.restore_power, list(disks.values()))
        for broker, disk in disks.items():
            held = b"".join(
                file.read_bytes().strip(b"\0") for file in (disk.folder / "logs").iterdir() if file.is_file()
            )
            if missing := set(acknowledged) - set(re.findall(rb"<\d{8}>", held)):
                return (
                    f"{len(missing)} of {len(acknowledged)} acknowledged records are not on the disk of broker {broker}"
                )
        for broker in disks:
            cluster.start(broker)
        assert cluster.healthy()
    missing = set(acknowledged) - set(re.findall(rb"<\d{8}>", "".join(cluster.read("t")).encode()))
    return missing and f"{len(missing)} of {len(acknowledged)} acknowledged records cannot be read"
