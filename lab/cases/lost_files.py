"""`shoal losses read` does not look at seals."""

import subprocess
import time

from after_recoveries import segments_with
from disks import push_out_of_memory
from rig import FAULT, case
from shoal_rig.codec import batch
from shoal_rig.shell import until


@case
def lost_file_shows_a_hidden_batch(cluster):
    """A record's value is a batch. One byte of the batch around it is damaged, and both checkpoints. In the control only those."""
    cluster.grow(1), cluster.create("t")
    assert cluster.write("t", batch(b"k", b"padding" + batch(b"other", b"forged")))
    for _ in range(3):  # until the journal no longer reaches back to its start
        push_out_of_memory(cluster, "t"), time.sleep(17)
    cluster.stop(1)
    (file,) = segments_with(cluster, 1, b"forged")
    FAULT and file.write_bytes(file.read_bytes().replace(b"padding", b"pudding"))
    for copy in file.parent.glob("checkpoint-?"):
        copy.write_bytes(b"?" * 100)
    cluster.start(1)
    assert until(20, (lost := file.with_suffix(".log.lost")).exists), "the segment is not kept"
    read = subprocess.run([cluster.shoal, "losses", "read", lost], capture_output=True)
    first = read.stdout.split(b"\n")[0]
    return (
        b"forged" in first
        and b"dding" not in first
        and f"it prints {first}, which nobody wrote, and says {read.stderr}"
    )
