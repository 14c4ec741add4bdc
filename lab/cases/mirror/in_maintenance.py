"""Copies into a cluster that has a broker in maintenance."""

from support.commands import addresses, do, put_lines, said
from support.rig import FAULT, case
from support.sites import await_cut
from support.standbys import mirror, site

STRICT = "--partitions 1 --set min.insync.replicas=3"


@case
def maintenance_stops_a_mirror_that_does_not_need_it(cluster):
    """A copy has five replicas and needs three. Its mirror restarts while a broker is in maintenance. In the control none is."""
    cluster.grow(5), (source := site(cluster, 7)).create("t", STRICT), put_lines(source, "t", range(10))
    do(cluster, f"mirror --once --from {addresses(source)}"), do(cluster, "topic replicas t 5")
    FAULT and do(cluster, "maintenance start 3")
    put_lines(source, "t", range(100)), mirror(addresses(source), cluster)
    if not await_cut(cluster, 20):
        told = (cluster.folder / "mirror.log").read_text().splitlines()[-1]
        return f"no cut comes, and t has {len(cluster.read('t'))} of 110 records: {told}"


@case
def maintenance_stops_a_restore_that_does_not_need_it(cluster):
    """Such a topic is restored while a broker is in maintenance. In the control none is."""
    cluster.grow(5), cluster.create("t", f"{STRICT} --copies 5"), put_lines(cluster, "t", range(10))
    do(cluster, f"backup --to {cluster.folder}/backups"), do(cluster, "topic delete t --yes")
    FAULT and do(cluster, "maintenance start 3")
    cluster.create("alike", f"{STRICT} --copies 5")
    done = cluster.cli(f"restore --consumers-restarted --from {cluster.folder}/backups --topics t")
    return done.returncode and f"the restore fails: {said(done)}"
