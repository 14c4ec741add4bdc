"""Drills that the rules for drills do not see."""

from shoal_rig.shell import until
from support.commands import addresses, do, put_lines, said
from support.rig import FAULT, case
from support.sites import await_cut, two_sites
from support.standbys import force, mirror, site, take_over


def mirrored(cluster):
    source, standby = two_sites(cluster, "t", "u")
    running = mirror(addresses(source), standby)
    assert await_cut(standby), "there is no first cut"
    return source, standby, running


@case
def move_that_names_a_drills_topic_passes_over_it(cluster):
    """Topics move one by one, and one has not been deleted since its drill. In the control it has."""
    source, target, _ = mirrored(cluster)
    take_over(target, "--topics u"), put_lines(source, "u", range(100))
    if not FAULT:
        do(target, "topic delete u --yes"), until(20, lambda: len(target.read("u")) == 110)
    done = target.cli(f"mirror promote --topics u --from {addresses(source)}")
    if done.returncode:
        return not FAULT and f"the move fails: {said(done)}"
    found = len(target.read("u"))
    return found < 110 and f"u has {found} of 110 records, but it ends with 0: {done.stdout.strip()}"


@case
def next_standby_keeps_the_records_of_a_drill(cluster):
    """A standby has its own when the guide's drill is run to its end. Then two sites are lost. The control has no drill."""
    source, standby, _ = mirrored(cluster)
    mirror(addresses(standby), third := site(cluster, 3))
    assert await_cut(third), "the third site has no first cut"
    if FAULT:
        take_over(standby, "--topics u"), put_lines(standby, "u", ["rehearsal"])
        until(5, lambda: "rehearsal" in third.read("u")), do(standby, "topic delete u --yes")
    put_lines(source, "u", range(100))
    assert until(30, lambda: len(standby.read("u")) == 110), "the standby does not copy u again"
    await_cut(third, 10), source.end(1), standby.end(2)
    if (done := force(third)).returncode:
        return not FAULT and f"the promotion fails: {said(done)}"
    is_wrong = "rehearsal" in third.read("u")
    return is_wrong and f"u has the drill's record, and the promotion ends with 0: {done.stderr.split('. Groups')[0]}"


@case
def first_backup_after_a_drill_passes_for_whole(cluster):
    """The mirror is down when a drill's topic is deleted, and the standby gets its first backup. The control has no drill."""
    _, standby, running = mirrored(cluster)
    FAULT and take_over(standby, "--topics u")
    assert await_cut(standby), "the mirror does not go on"
    running.kill(), FAULT and do(standby, "topic delete u --yes")
    if (done := standby.cli(f"backup --to {cluster.folder}/backups")).returncode:
        return not FAULT and f"the backup fails: {said(done)}"
    do(third := site(cluster, 3), f"restore --consumers-restarted --from {cluster.folder}/backups")
    return len(third.read("u")) < 10 and f"the backup lacks u, but it ends with 0: {said(done)}"


@case
def backup_that_names_a_drills_topic_prunes_its_copy(cluster):
    """Only the drill's topic is backed up: amid the drill, and once it is deleted while the mirror is down. The control has no drill."""
    _, standby, running = mirrored(cluster)
    do(standby, backup := f"backup --topics u --keep 1 --to {cluster.folder}/backups")
    if not FAULT:
        return standby.cli(backup).returncode and "the backup fails"
    take_over(standby, "--topics u"), put_lines(standby, "u", ["rehearsal"])
    if not (done := standby.cli(backup)).returncode:
        return f"the backup amid the drill ends with 0: {said(done)}"
    running.kill(), do(standby, "topic delete u --yes")
    if not (done := standby.cli(backup)).returncode:
        return f"the backup after the drill ends with 0: {said(done)}"
    do(third := site(cluster, 3), f"restore --consumers-restarted --from {cluster.folder}/backups")
    return (len(found := third.read("u")) != 10) and f"the restored u has {found}"


@case
def next_standby_of_only_a_drills_topic_keeps_its_records(cluster):
    """The third site has copied only that topic since before the drill, and takes over amid it. The control has no drill."""
    source, standby, _ = mirrored(cluster)
    mirror(addresses(standby), third := site(cluster, 3), "--topics u")
    assert await_cut(third), "the third site has no first cut"
    if FAULT:
        take_over(standby, "--topics u"), put_lines(standby, "u", ["rehearsal"])
    until(8, lambda: "rehearsal" in third.read("u")), source.end(1), standby.end(2), take_over(third)
    return "rehearsal" in third.read("u") and "u has the drill's record"


@case
def standby_is_whole_without_a_drills_topic_that_its_source_has_deleted(cluster):
    """That topic never returns, and neither a first backup nor a further standby may wait for it."""
    source, standby, _ = mirrored(cluster)
    take_over(standby, "--topics u"), do(source, "topic delete u --yes"), do(standby, "topic delete u --yes")
    do(standby, f"backup --to {cluster.folder}/backups")
    do(third := site(cluster, 3), f"mirror --once --from {addresses(standby)}"), take_over(third)
    return len(third.read("t")) != 10 and "t is not whole"
