"""A moved store whose copy is not what it seems."""

import shutil
import signal

from support.requests import read_until
from support.rig import FAULT, case
from support.tiering import await_cold, files_of_partition, fill_tiered, with_store


@case
def claim_accepts_a_garbled_copy(cluster):
    """T8, N4. The store is moved as the guide says. One object of the copy has its size, but its second half was never written."""
    old, new = with_store(cluster, 3), cluster.folder / "copy"
    fill_tiered(cluster, 0, 100), await_cold(cluster, 100)
    cluster.end(1, 2, 3, how=signal.SIGTERM), shutil.copytree(old, new)
    if FAULT:
        whole = (first := min(files_of_partition(new))).read_bytes()
        first.write_bytes(whole[: len(whole) // 2].ljust(len(whole), b"\0"))
    cluster.environment["SHOAL_OBJECT_STORE"] = str(new)
    [cluster.start(broker) for broker in (1, 2, 3)], cluster.healthy(5)
    if "no longer needs" not in (done := cluster.cli("store claim --yes", seconds=60)).stdout:
        assert FAULT, done.stderr
        return None
    shutil.rmtree(old)
    if (read := read_until(cluster, "t", 100, 20)) < 100:
        return f"the claim says that the cluster no longer needs the old store, and then only {read} of 100 records can be read in order"
