"""Backups that name their topics in full."""

from support.commands import do, put_lines, said
from support.rig import FAULT, case
from support.sites import two_sites


@case(ci=True)
def deleted_named_topic_stops_the_backup_after_next(cluster):
    """One of two named topics is deleted, and the same command runs three more times. The control chooses them by a prefix."""
    source, _ = two_sites(cluster, "app-old", "app-new")
    words = f"backup --to {cluster.folder}/backups --keep 48 --topics {'app-old,app-new' if FAULT else 'app-*'}"
    do(source, words), do(source, "topic delete app-old --yes")
    tries = [put_lines(source, "app-new", [it]) or source.cli(words) for it in range(3)]
    codes = [it.returncode for it in tries]
    return any(codes) and f"the backups end with {codes}: {said(tries[-1])}"
