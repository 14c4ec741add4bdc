"""`shoal losses read` on a segment that no checkpoint names."""

import subprocess
import time

from confluent_kafka import Producer
from shoal_rig.shell import until
from support.rig import FAULT, case
from support.stock_clients import servers


@case
def losses_read_calls_sound_records_damaged(cluster):
    """P41. A partition's first records go to a bundle, and its later ones to its own file. Both checkpoints are damaged."""
    cluster.grow(1), cluster.create("t", "--partitions 300")
    writer = Producer({**servers(cluster), "enable.idempotence": True, "batch.size": 2000})
    logs = cluster.data(1) / "logs"

    def write(partitions, count, size):
        [writer.produce("t", "v" * size, partition=index) for index in partitions for _ in range(count)]
        assert writer.flush(30) == 0

    [write(range(300), 1, 400) for _ in range(20)]
    assert until(40, lambda: list(logs.glob("bundle-*"))), "no bundle"
    time.sleep(2)
    has_a_file = [bool(list(logs.glob(f"0-{it}-*.log"))) for it in range(300)]
    busy = has_a_file.index(not FAULT)  # in the control, one whose first records went to its own file
    for _ in range(3):  # until the journal no longer reaches back to its start
        write([busy], 20_000, 1000), time.sleep(17)
    cluster.stop(1)
    for copy in logs.glob("checkpoint-?"):
        copy.write_bytes(b"?" * 100)
    cluster.start(1)
    assert (kept := until(60, lambda: list(logs.glob(f"0-{busy}-*.log.lost")))), "the segment is not kept"
    line = [cluster.shoal, "losses", "read", *kept]
    plain, unverified = (subprocess.run(line + it, capture_output=True, text=True) for it in ([], ["--unverified"]))
    printed, sound = (len(it.stdout.splitlines()) for it in (plain, unverified))
    assert sound > 20_000, "the segment has too few records"
    return (printed < sound or plain.returncode) and (
        f"of an undamaged file it prints {printed} of {sound} records, ends with {plain.returncode}, "
        f"and says {plain.stderr.strip().splitlines()[-1]!r}"
    )
