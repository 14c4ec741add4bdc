"""Founding a cluster is a command."""

from rig import FAULT, batch, case, hundred_records, lost, until


@case
def seeds_wait_for_init(cluster):
    """Every seed starts before its disk is mounted. Later the disks are there, and `shoal init` is run once more."""
    hundred_records(cluster)
    cluster.end(1, 2, 3)
    for broker in (1, 2, 3) * FAULT:
        cluster.data(broker).rename(cluster.folder / f"{broker}.disk")
        cluster.start(broker)
    if FAULT:
        log = cluster.folder / "2.log"
        if not until(20, lambda: f"`shoal init --join {cluster.seeds()}`" in log.read_text()):
            return f"no log asks for the command, and the status is: {cluster.cli('status').stdout[:60]}"
        status = cluster.cli("status")
        assert status.returncode == 4 and "shoal init --join" in status.stdout, status.stdout
        secret = cluster.environment.pop("SHOAL_CLUSTER_SECRET")
        assert "a different SHOAL_CLUSTER_SECRET" in cluster.found().stderr
        cluster.environment["SHOAL_CLUSTER_SECRET"] = secret
        cluster.end(1, 2, 3)
        for broker in (1, 2, 3):
            cluster.wipe(broker)
            (cluster.folder / f"{broker}.disk").rename(cluster.data(broker))
    for broker in (1, 2, 3):
        cluster.start(broker)
    again = cluster.found()
    assert again.returncode == 0 and "exists already" in again.stdout, again
    assert cluster.healthy() and cluster.write("t", batch(b"k", b"v"))
    return lost(cluster, "t", 101)
