"""Groups that `shoal mirror release-group` has exempted."""

from support.commands import addresses, do, put_lines, said
from support.groups import commit, committed, member, take
from support.rig import FAULT, case
from support.standbys import site
from support.stock_clients import servers


def moved_with_a_release(cluster):
    """The group g belongs to the new cluster, and is released while t moves there. In the control it is not."""
    cluster.grow(1), cluster.create("t"), put_lines(cluster, "t", range(100))
    do(second := site(cluster, 7), f"mirror --once --from {addresses(cluster)}")
    FAULT and do(second, "mirror release-group g")
    do(second, f"mirror promote --from {addresses(cluster)}"), cluster.end(1)
    commit(servers(second), 20), do(second, f"backup --to {cluster.folder}/backups")
    return second


@case(ci=True)
def restore_drops_a_released_groups_commit(cluster):
    """M5, M7. Long after a move, a topic is deleted by mistake and restored. No consumer runs meanwhile."""
    second = moved_with_a_release(cluster)
    do(second, "topic delete t --yes")
    done = second.cli(f"restore --consumers-restarted --from {cluster.folder}/backups --topics t")
    assert not done.returncode and len(second.read("t")) == 100, said(done)
    found = committed(servers(second))[0]
    if missed := set(range(20, 100)) - set(take(member(servers(second), **{"auto.offset.reset": "latest"}), 80)):
        return f"the group's commit is {found}, and it misses {len(missed)} of its 80 unread records: {said(done)}"


@case(ci=True)
def return_drops_a_released_groups_commit(cluster):
    """M2. After a move, the first site is made the standby, and the topic later comes back to the site that had released g."""
    cluster.grow(1), cluster.create("t"), put_lines(cluster, "t", range(100))
    second, here = site(cluster, 7), f"--from {addresses(cluster)}"
    (
        do(second, f"mirror --once {here}"),
        FAULT and do(second, "mirror release-group g"),
        do(second, f"mirror promote {here}"),
    )
    there = f"--from {addresses(second)}"
    do(cluster, "topic delete t --yes"), do(cluster, f"mirror --once {there}"), do(cluster, f"mirror promote {there}")
    commit(servers(cluster), 20), do(second, "topic delete t --yes"), do(second, f"mirror --once {here}")
    checked, done = second.cli(f"mirror verify {here}"), second.cli(f"mirror promote {here}")
    if not done.returncode and (found := committed(servers(second))[0]) != 20:
        return f"the commit is {found}, and not 20. verify ends with {checked.returncode}: {said(checked)} promote: {said(done)}"


@case(ci=True)
def restore_beside_a_standby_drops_a_released_groups_commit(cluster):
    """M5, M7. The cluster is still the standby of u, so the release stands. Its own topic t is restored."""
    cluster.grow(1), cluster.create("u"), do(second := site(cluster, 7), f"mirror --once --from {addresses(cluster)}")
    second.create("t"), put_lines(second, "t", range(100)), FAULT and do(second, "mirror release-group g")
    commit(servers(second), 20), do(second, f"backup --to {cluster.folder}/backups"), do(second, "topic delete t --yes")
    do(second, f"restore --consumers-restarted --from {cluster.folder}/backups --topics t")
    assert not FAULT or "released" in do(second, f"mirror check --from {addresses(cluster)}"), "the release has ended"
    return (found := committed(servers(second))[0]) != 20 and f"the group's commit is {found}, and not 20"
