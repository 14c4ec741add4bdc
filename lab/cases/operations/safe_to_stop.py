"""Replicas stay spread over racks, and leave to stop stays true."""

import time

from support.commands import must, status
from support.rig import FAULT, case


@case
def topic_replicas_pins_two_replicas_to_one_rack(cluster):
    """A topic goes from two replicas to three while one rack is in maintenance. Long after, another rack is lost. The control has no maintenance."""
    cluster.grow(6), cluster.create("t", "--partitions 6 --copies 2")
    for broker in (3, 6) * FAULT:
        must(cluster, f"maintenance start {broker}")
    done = cluster.cli("topic replicas t 3")
    for broker in 3, 6:
        must(cluster, f"maintenance end {broker}")
    if done.returncode:
        must(cluster, "topic replicas t 3")
    time.sleep(20)
    assert cluster.healthy()
    cluster.end(1, 4), time.sleep(8)
    refusing = status(cluster)["partitions"]["read_only"]
    return (
        refusing and f"it said '{done.stdout.strip()}' without asking; one rack's loss stops {refusing} of 6 partitions"
    )


@case(ci=True)
def can_stop_page_says_yes_after_another_broker_has_stopped(cluster):
    """Prometheus scrapes broker 2. Broker 1 is stopped cleanly, and once it has exited, broker 2 is asked. The control has no scrape."""
    cluster.grow(3), cluster.create("t", "--partitions 6")
    yeses = 0
    for _ in range(5):
        assert cluster.healthy()
        time.sleep(1)
        assert not FAULT or cluster.http(2, "/metrics")
        cluster.stop(1)
        yeses += bool(cluster.http(2, "/can-stop"))
        assert cluster.cli("status --can-stop 2").returncode == 3
        cluster.start(1)
    return yeses and f"/can-stop gave 200 in {yeses} of 5 rounds, though that stop would end the quorum and all writes"


@case
def topic_replicas_takes_back_a_leave_to_stop(cluster):
    """In two racks, broker 2 has leave to stop. Another operator lowers a topic to two replicas, and then broker 2 stops. In the control it stops first."""
    type(cluster).racks = 2
    cluster.grow(3), cluster.create("t", "--partitions 6")
    assert "can be stopped" in must(cluster, "maintenance start 2")
    FAULT or cluster.stop(2)
    done = cluster.cli("topic replicas t 2 --yes")
    time.sleep(5)
    FAULT and cluster.stop(2)
    time.sleep(10)
    refusing = status(cluster)["partitions"]["read_only"]
    return (
        refusing
        and f"it said '{done.stdout.strip()}', and after the stop with leave {refusing} of 6 partitions take no writes"
    )
