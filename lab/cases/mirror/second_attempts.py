"""What the commands say after a drill, or after a move that was called off."""

import json
import time

from confluent_kafka import Producer
from shoal_rig.shell import until
from support.commands import addresses, do, put_lines, said
from support.groups import commit
from support.kafka import KAFKA, start_kafka
from support.paths import LAST_RELEASE
from support.rig import FAULT, case
from support.sites import OF_KAFKA, await_cut, make, two_sites
from support.standbys import force, mirror, site, stored_commit, take_over, upgrade
from support.stock_clients import servers


@case
def drill_silences_the_alert_of_a_dead_mirror(cluster):
    """The mirror dies, and the guide's drill follows with one of two topics. The control has no drill."""
    source, standby = two_sites(cluster, "t", "u")
    running = mirror(addresses(source), standby)
    assert await_cut(standby), "there is no first cut"
    running.kill(), put_lines(source, "t", range(100))
    if FAULT:
        take_over(standby, "--topics u"), do(standby, "topic delete u --yes")
    time.sleep(36)
    done = standby.cli(f"mirror status --json --from {addresses(source)}")
    copy = next(it for it in json.loads(done.stdout) if it["name"] == "t")
    age = time.time() - copy["cut_unix_ms"] / 1000
    return (
        not done.returncode and f"the last cut is {age:.0f} s old, t lags by {copy['lag']}, and the status ends with 0"
    )


def unless_whole_or_refused(source, target):
    done, counts = (
        target.cli(f"mirror promote --from {addresses(source)}"),
        [len(it.read("t")) for it in (target, source)],
    )
    is_wrong = not done.returncode and counts[0] < counts[1]
    return is_wrong and f"t has {counts[0]} of {counts[1]} records, but it ends with 0: {done.stdout.strip()}"


@case(ci=True)
def second_move_passes_over_a_reopened_topic(cluster):
    """A move is called off, the source takes records, and the guide's steps are repeated. The control deletes the copies first."""
    source, target = two_sites(cluster, "t", "u")
    for words in "mirror --once", "mirror promote", "mirror reopen":
        do(target, f"{words} --from {addresses(source)}")
    put_lines(source, "t", range(100))
    FAULT or [do(target, f"topic delete {it} --yes") for it in "tu"]
    target.cli(f"mirror --once --from {addresses(source)}")
    return unless_whole_or_refused(source, target)


@case
def move_passes_over_the_topic_of_a_drill(cluster):
    """A drill's topic has not been deleted when the move comes. In the control it has."""
    source, target = two_sites(cluster, "t", "u")
    mirror(addresses(source), target)
    assert await_cut(target), "there is no first cut"
    take_over(target, "--topics t"), put_lines(source, "t", range(100))
    FAULT or do(target, "topic delete t --yes")
    return unless_whole_or_refused(source, target)


def write_to_kafka(count):
    writer = Producer(KAFKA)
    [writer.produce(topic, "confirmed") for topic in "tu" * count]
    assert not writer.flush(30), "Kafka takes no writes"


@case
def topic_that_was_reopened_before_the_raise_is_never_copied_again(cluster):
    """A move from Kafka is called off under the last release. After the upgrade its promoted topic is deleted, as the guide says.

    The control reopens it after the raise.
    """
    make(start_kafka(cluster), ["t", "u"]), write_to_kafka(10)
    target, source = site(cluster, 1, LAST_RELEASE), f"--from {OF_KAFKA}"
    do(target, f"mirror --once {source}"), do(target, f"mirror promote --topics t {source}")
    FAULT and do(target, f"mirror reopen {source}")
    if cluster.shoal != LAST_RELEASE:
        upgrade(target, cluster.shoal), do(target, "raise-version 13")
    FAULT or do(target, f"mirror reopen {source}")
    write_to_kafka(100), mirror(OF_KAFKA, target), do(target, "topic delete t --yes")
    if not until(20, lambda: len(target.read("t")) == 110):
        codes = [target.cli(f"mirror {it} {source}").returncode for it in ("status", "verify")]
        return f"t is not copied again, and the status, verify and a forced promotion end with {[*codes, force(target).returncode]}"


def work_amid_a_drill(source, standby):
    """The group g reads t and writes u, which the drill has taken. In the control the drill has ended."""
    take_over(standby, "--topics u"), put_lines(standby, "u", ["rehearsal"])
    FAULT or do(standby, "topic delete u --yes")
    put_lines(source, "t", range(10, 110)), put_lines(source, "u", range(10, 110)), commit(servers(source), 110)
    time.sleep(3)
    assert await_cut(standby), "the mirror does not go on"


def unless_output_is_there(copy, claim):
    found = copy.read("u")
    output = len(found) - found.count("rehearsal")
    return (
        output < 110
        and f"u has {output} of 110 records and the drill's, and g is at {stored_commit(copy)}, but: {claim}"
    )


@case
def backup_amid_a_drill_passes_for_whole(cluster):
    """A standby is backed up while a topic is promoted for the guide's drill, and that backup is restored."""
    source, standby = two_sites(cluster, "t", "u")
    mirror(addresses(source), standby)
    assert await_cut(standby), "there is no first cut"
    do(standby, backup := f"backup --to {cluster.folder}/backups --keep 1"), work_amid_a_drill(source, standby)
    if (done := standby.cli(backup)).returncode:
        return not FAULT and f"the backup fails: {said(done)}"
    do(third := site(cluster, 3), f"restore --consumers-restarted --from {cluster.folder}/backups")
    return unless_output_is_there(third, said(done))


@case
def next_standby_vouches_for_the_topic_of_a_drill(cluster):
    """A standby is mirrored on while a topic is promoted there for the guide's drill. Both sites are lost, and the third takes over."""
    source, standby = two_sites(cluster, "t", "u")
    mirror(addresses(source), standby)
    assert await_cut(standby), "there is no first cut"
    work_amid_a_drill(source, standby), mirror(addresses(standby), third := site(cluster, 3))
    if not await_cut(third):
        return not FAULT and "the third site gets no cut"
    source.end(1), standby.end(2)
    return not (done := force(third)).returncode and unless_output_is_there(third, done.stderr.split(". Groups")[0])


@case
def backup_after_a_drill_prunes_the_last_copy_of_its_topic(cluster):
    """The source is lost amid a drill, whose topic is then deleted. The standby's next backup follows. The control has no drill."""
    source, standby = two_sites(cluster, "t", "u")
    mirror(addresses(source), standby)
    assert await_cut(standby), "there is no first cut"
    do(standby, backup := f"backup --to {cluster.folder}/backups --keep 1")
    FAULT and take_over(standby, "--topics u")
    assert await_cut(standby), "the mirror does not go on"
    source.end(1), FAULT and do(standby, "topic delete u --yes")
    done, third = standby.cli(backup), site(cluster, 3)
    do(third, f"restore --consumers-restarted --from {cluster.folder}/backups")
    return len(third.read("u")) < 10 and f"no backup has u any more, after: {said(done)}"
