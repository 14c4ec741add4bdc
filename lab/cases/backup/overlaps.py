"""Backups that run at the same time."""

import os
import time
from threading import Event

from shoal_rig.shell import until
from support.commands import do, put_lines, said, start_command
from support.rig import FAULT, case
from support.standbys import site
from support.tiering import Relay


@case(ci=True)
def overlapping_backups_leave_none(cluster):
    """A full and a regular backup overlap, with --keep 1, at a store that is slow for moments. In the control one follows the other."""
    cluster.grow(1), cluster.create("t"), put_lines(cluster, "t", range(100))
    relay = Relay(cluster)
    os.environ.update({name: it for name, it in cluster.environment.items() if name.startswith("AWS_")})
    do(cluster, backup := "backup --to s3://bucket/p --keep 1"), put_lines(cluster, "t", range(100, 110))
    manifests, deletions, pruning = [], [], Event()

    def slow(piece):
        if piece.startswith(b"PUT /bucket/p/backups/"):
            manifests.append(piece)
            until(5, lambda: len(manifests) > 1) if len(manifests) == 1 else pruning.wait(5)
        elif (b"<Key>p/records/1-" in piece or piece.startswith(b"DELETE /bucket/p/records/1-")) and not deletions:
            deletions.append(piece), pruning.set(), time.sleep(2)

    relay.before = slow
    full = start_command(cluster, f"{backup} --full")
    until(20, lambda: manifests) if FAULT else full.wait()
    codes = cluster.cli(backup).returncode, full.wait()
    relay.before = lambda piece: None
    done = (second := site(cluster, 5)).cli("restore --consumers-restarted --from s3://bucket/p", seconds=60)
    kept = len(list(relay.folder.glob("backups/*.json")))
    return (
        len(second.read("t")) != 110
        and f"the backups end with {codes}, and the store has {kept}. Its restore says: {said(done)[-150:]}"
    )
