"""What a drill or the deletion of a promoted topic leaves behind at a standby."""

import os
import time

from support.commands import addresses, do
from support.paths import LAST_RELEASE
from support.rig import FAULT, case
from support.sites import await_cut, last_warning, sites_with_logins, two_sites
from support.standbys import mirror, take_over


@case
def user_that_is_deleted_amid_a_drill_stays_at_the_standby(cluster):
    """The source deletes one user and changes another's password amid the guide's drill. In the control the drill has ended."""
    source, standby = sites_with_logins(cluster, "orders", "billing")
    os.environ["SHOAL_FROM_USER"] = "admin"
    for user in "ann", "bob":
        do(source, f"user set {user}")
    do(source, "acl allow * read --topic orders"), mirror(addresses(source), standby)
    assert await_cut(standby), "there is no first cut"
    take_over(standby, "--topics billing")
    assert await_cut(standby), "the mirror does not go on"
    FAULT or (do(standby, "topic delete billing --yes"), time.sleep(8))
    do(source, "user delete ann")
    assert not source.cli("user set bob", "another-long-password").returncode, "the password is not changed"
    time.sleep(8), FAULT and do(standby, "topic delete billing --yes"), time.sleep(10)
    assert await_cut(standby) and len(standby.read("billing")) == 10, "the drill's topic is not copied again"
    verified = standby.cli(f"mirror verify --from {addresses(source)}").returncode
    source.end(1), take_over(standby)
    readers = [it for it in ("ann", "bob") if os.environ.update(SHOAL_USER=it) or standby.read("orders")]
    return readers and f"{readers} still logs in with the old password and reads, and `verify` exits with {verified}"


@case
def deleted_promoted_topic_stops_an_older_mirror(cluster):
    """The last release's mirror feeds an upgraded standby, where one topic is promoted and deleted. The control's mirror is upgraded too."""
    source, standby = two_sites(cluster, "billing", "orders")
    standby.shoal = LAST_RELEASE if FAULT else cluster.shoal
    mirror(addresses(source), standby)
    standby.shoal = cluster.shoal
    assert await_cut(standby), "there is no first cut"
    do(standby, f"mirror promote --from {addresses(source)} --topics billing")
    assert await_cut(standby), "the mirror does not go on"
    do(standby, "topic delete billing --yes"), time.sleep(3)
    if not await_cut(standby):
        return f"no cut comes, after {last_warning(standby)}"
    return (
        back := standby.cli("consume billing", seconds=10).stdout.split()
    ) and f"{len(back)} deleted records are back"
