"""Backups of a cluster that has an open loss alarm."""

import time

from support.commands import do, put_lines, said
from support.groups import commit
from support.machines import take_over_by_runbook
from support.rig import FAULT, case
from support.standbys import site, stored_commit
from support.stock_clients import servers


@case
def backup_prunes_the_commits_that_its_cluster_has_lost(cluster):
    """A survivor that has missed a group's first commit takes over, and the regular backup runs. In the control it has missed nothing."""
    cluster.grow(3), cluster.create("t"), cluster.create("u"), put_lines(cluster, "t", range(100))
    do(cluster, "group seek other u end"), FAULT or commit(servers(cluster), 60), time.sleep(2)
    cluster.stop(3), time.sleep(2), FAULT and commit(servers(cluster), 60)
    do(cluster, backup := f"backup --to {cluster.folder}/backups --keep 1")
    cluster.end(1, 2), cluster.start(3), take_over_by_runbook(cluster, 3), time.sleep(8)
    cluster.cli("force-leader --yes"), [(cluster.wipe(it), cluster.start(it)) for it in (1, 2)], time.sleep(15)
    assert "open loss" in cluster.cli("losses").stdout, "there is no alarm"
    done = cluster.cli(backup, seconds=80)
    do(second := site(cluster, 7), f"restore --consumers-restarted --from {cluster.folder}/backups")
    return (
        stored_commit(second) != 60
        and f"no backup has the commit, and the last ends with {done.returncode}: {said(done)}"
    )
