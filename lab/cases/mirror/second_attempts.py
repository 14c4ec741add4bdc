"""What the commands say after a drill, or after a move that was called off."""

import json
import time

from confluent_kafka import Producer
from shoal_rig.shell import until
from support.commands import addresses, do, put_lines
from support.kafka import KAFKA, start_kafka
from support.paths import LAST_RELEASE
from support.rig import FAULT, case
from support.sites import OF_KAFKA, await_cut, make, two_sites
from support.standbys import force, mirror, site, take_over, upgrade


@case(fails="the status ends with 0")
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
    return not done.returncode and f"the last cut is {age:.0f} s old, t lags by {copy['lag']}, and the status ends with 0"


def unless_whole_or_refused(source, target):
    done, counts = target.cli(f"mirror promote --from {addresses(source)}"), [len(it.read("t")) for it in (target, source)]
    is_wrong = not done.returncode and counts[0] < counts[1]
    return is_wrong and f"t has {counts[0]} of {counts[1]} records, but it ends with 0: {done.stdout.strip()}"


@case(fails="t has 10 of 110 records, but it ends with 0: Promoted 2 topics")
def second_move_passes_over_a_reopened_topic(cluster):
    """A move is called off, the source takes records, and the guide's steps are repeated. The control deletes the copies first."""
    source, target = two_sites(cluster, "t", "u")
    for words in "mirror --once", "mirror promote", "mirror reopen":
        do(target, f"{words} --from {addresses(source)}")
    put_lines(source, "t", range(100))
    FAULT or [do(target, f"topic delete {it} --yes") for it in "tu"]
    target.cli(f"mirror --once --from {addresses(source)}")
    return unless_whole_or_refused(source, target)


@case(fails="t has 10 of 110 records, but it ends with 0: Promoted 2 topics")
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


@case(fails="t is not copied again")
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
