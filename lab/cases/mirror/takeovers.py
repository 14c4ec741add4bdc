"""Topics that were promoted earlier, and what later mirrors, promotions and backups make of them."""

import time

from shoal_rig.shell import until
from support.commands import addresses, do, put_lines, said
from support.rig import FAULT, case
from support.sites import await_cut, two_sites
from support.standbys import force, mirror, site, take_over


@case
def deleted_topic_comes_back_after_a_takeover(cluster):
    """All is promoted by force, and one topic is deleted. The source returns with its mirror, and gets a new topic. In the control it gets none."""
    source, standby = two_sites(cluster, "billing", "orders")
    running = mirror(addresses(source), standby)
    assert await_cut(standby), "there is no first cut"
    running.kill(), source.end(1), take_over(standby), do(standby, "topic delete billing --yes")
    source.start(1)
    assert source.healthy(), "the source does not return"
    FAULT and source.create("audit")
    mirror(addresses(source), standby)
    back = until(20, lambda: standby.read("billing"))
    return back and f"the deleted topic is back with {len(back)} old records"


@case
def repeated_promotion_objects_to_an_old_deletion(cluster):
    """One topic was promoted early, and another's copy was made anew long before the takeover, which is run twice. The control keeps that copy."""
    source, standby = two_sites(cluster, "billing", "orders", "early")
    running = mirror(addresses(source), standby)
    assert await_cut(standby), "there is no first cut"
    take_over(standby, "--topics early")
    assert await_cut(standby), "the mirror does not go on"
    FAULT and do(standby, "topic delete billing --yes"), time.sleep(5)
    assert await_cut(standby), "no cut follows"
    running.kill(), source.end(1), take_over(standby)
    return (done := force(standby)).returncode and f"the second run ends with {done.returncode}: {said(done)}"


@case
def standbys_backup_vouches_for_a_reopened_topic(cluster):
    """A move of t is called off, the source takes more records, and the standby is backed up. The control also deletes the promoted copy."""
    source, standby = two_sites(cluster, "t", "u")
    mirror(addresses(source), standby)
    assert await_cut(standby), "there is no first cut"
    do(standby, f"mirror promote --topics t --from {addresses(source)}")
    do(standby, f"mirror reopen --from {addresses(source)}"), FAULT or do(standby, "topic delete t --yes")
    put_lines(source, "t", range(10, 110)), time.sleep(5)
    assert await_cut(standby), "the mirror does not go on"
    if (done := standby.cli(f"backup --to {cluster.folder}/backups")).returncode:
        return not FAULT and f"the backup fails: {said(done)}"
    do(third := site(cluster, 3), f"restore --consumers-restarted --from {cluster.folder}/backups")
    return (found := len(third.read("t"))) < 110 and f"its restore has {found} of 110 records, but: {said(done)}"
