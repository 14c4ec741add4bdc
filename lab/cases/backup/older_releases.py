"""Backups and commands of earlier releases."""

from shoal_rig.shell import until
from support.commands import do, said
from support.paths import LAST_RELEASE
from support.rig import FAULT, case
from support.standbys import on_the_last_release, second_cluster, standby_founded_by, state, work
from support.stock_clients import everything, servers
from support.stories import back_up_between_markers, lose_site_amid_a_backlog
from support.transactions import committed_values


@case(ci=True)
def backups_of_the_last_release_are_restored(cluster):
    """M4. The last release makes a backup, and this one the next. Each is restored, and the later one into old brokers."""
    new, store = on_the_last_release(cluster), cluster.folder / "backups"
    do(cluster, f"backup --to {store}")
    cluster.shoal, first = new, state(cluster)
    work(cluster, 1), do(cluster, f"backup --to {store}")
    last = state(cluster)
    do(second := second_cluster(cluster), f"restore --from {store} --backup 1")
    [do(cluster, f"topic delete {it} --yes") for it in "tc"], do(cluster, f"restore --from {store} --topics t,c")
    return (found := (state(second), state(cluster))) != (first, last) and f"{found} is not {(first, last)}"


@case(ci=True)
def old_restore_drops_the_added_markers(cluster):
    """M8. 0.3.0 restores a backup that lacks a marker. In the control this release does."""
    back_up_between_markers(cluster, cluster.shoal, is_slow=True)
    cluster.shoal = LAST_RELEASE if FAULT else cluster.shoal
    if (done := cluster.cli(f"restore --from {cluster.folder}/backups --topics t,u")).returncode:
        return not (FAULT and "needs a later release" in done.stderr) and said(done)
    return (
        not until(10, lambda: all("both" in committed_values(cluster, it) for it in "tu"))
        and f"it is torn: {said(done)}"
    )


@case(ci=True)
def old_standby_backed_up_in_silence(cluster):
    """M8. The standby has version 10, and its mirror dies amid the first copy. In the control it has version 11."""
    program = LAST_RELEASE if FAULT else cluster.shoal
    second = lose_site_amid_a_backlog(cluster, lambda it: standby_founded_by(it, program))
    made = second.cli(f"backup --to {cluster.folder}/backups", seconds=90)
    counts = [len(everything(servers(second), it)) for it in "tu"]
    return counts[0] != counts[1] and "in part" not in made.stdout + made.stderr and f"{counts}: {said(made)}"
