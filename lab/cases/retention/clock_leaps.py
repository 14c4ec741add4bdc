"""Wrong clocks must delete nothing."""

import os
import time

from shoal_rig.codec import batch
from shoal_rig.shell import until
from support.batches import DAY, DAY_S
from support.commands import do
from support.machines import start_with
from support.placement import place
from support.requests import await_date, put
from support.rig import FAULT, case, host, hundred_records, lost


@case
def all_clocks_ahead(cluster):
    """P49. All clocks are 20 days ahead after a restart. The grace is shortened from five minutes, so that the case is short."""
    hundred_records(cluster), do(cluster, "settings set retention.grace.ms=5000"), cluster.end(1, 2, 3)
    for broker in (1, 2, 3):
        cluster.harm(broker, clock_s=20 * DAY * FAULT), cluster.start(broker)
    assert cluster.healthy()
    time.sleep(70)
    return (missing := lost(cluster, "t", 100)) and f"after 70 s of a week's retention, {missing}"


@case(ci=True)
def dispute_and_restart_end_doubt_of_leap(cluster):
    """All clocks leap 4,000 s. For a while they are also 10 s apart, and one broker restarts. The control leaves out the restart."""
    cluster.grow(3), cluster.create("t", "--partitions 1 --set retention.ms=3600000")
    cluster.cli("settings set retention.grace.ms=5000"), time.sleep(3)  # only to shorten the wait
    assert put(cluster, "t", batch(b"k", b"v", 100))

    def set_clocks(apart):
        return [cluster.harm(broker, clock_s=4000 + apart * broker) for broker in (1, 2, 3)]

    set_clocks(0)
    await_date(cluster, 4000)
    time.sleep(4), set_clocks(10), time.sleep(12)
    FAULT and (cluster.stop(1), cluster.start(1))
    time.sleep(4), set_clocks(0)
    if until(
        25, lambda: time.sleep(1) or (ran := cluster.cli("consume t")).returncode == 0 and len(ran.stdout.split()) < 100
    ):
        return "100 records that are a minute old are gone, with retention.ms of an hour"


@case(ci=True)
def leap_into_a_dispute(cluster):
    """All clocks leap about 4,000 s, and land 10 s apart. One broker restarts, and then they agree. The control leaves out the restart."""
    cluster.grow(3), cluster.create("t", "--partitions 1 --set retention.ms=3600000")
    cluster.cli("settings set retention.grace.ms=5000"), time.sleep(3)  # only to shorten the wait
    assert put(cluster, "t", batch(b"k", b"v", 100))

    def set_clocks(apart):
        return [cluster.harm(broker, clock_s=4000 + apart * broker) for broker in (1, 2, 3)]

    set_clocks(10), time.sleep(12)
    FAULT and (cluster.stop(1), cluster.start(1))
    time.sleep(4), set_clocks(0)
    if until(
        25, lambda: time.sleep(1) or (ran := cluster.cli("consume t")).returncode == 0 and len(ran.stdout.split()) < 100
    ):
        return "100 records that are a minute old are gone, with retention.ms of an hour"


@case
def follower_clock(cluster):
    """A follower's clock is 8 days ahead for 5 s. Later the leader's disk is replaced."""
    leader, follower, _ = hundred_records(cluster)
    cluster.harm(follower, clock_s=8 * DAY_S)
    time.sleep(5)
    cluster.harm(follower)
    cluster.stop(leader), cluster.wipe(leader), cluster.start(leader)
    cluster.healthy()
    return lost(cluster, "t", 100)


@case
def leader_clock(cluster):
    """The leader's clock is 8 days ahead, and stays so."""
    leader, _, _ = hundred_records(cluster)
    cluster.harm(leader, clock_s=8 * DAY_S)
    time.sleep(15)
    return lost(cluster, "t", 100)


@case
def leap_back_is_believed_later(cluster):
    """BEHIND_S is the clocks' error. The control corrects them before they have run up to within an hour of where they were."""
    behind_s = int(os.environ.get("BEHIND_S", 3660))
    cluster.grow(3)
    cluster.create("t", "--partitions 1 --set retention.ms=3600000 --set message.timestamp.type=LogAppendTime")
    cluster.create("right")
    time.sleep(3)
    for broker in (1, 2, 3):
        cluster.harm(broker, clock_s=-behind_s)
    leapt = time.monotonic()
    await_date(cluster, -behind_s)
    assert cluster.write("right", batch(b"k", b"v"))
    if FAULT:
        time.sleep(max(0, leapt + behind_s - 3605 + 15 - time.monotonic()))
    accepted = cluster.write("right", batch(b"k", b"v"))
    assert cluster.write("t", batch(b"k", b"v", 100))
    written = time.monotonic()
    time.sleep(2)
    for broker in (1, 2, 3):
        cluster.harm(broker)
    if until(40, lambda: cluster.cli("consume t").returncode == 0 and len(cluster.read("t")) < 100):
        return f"{100 - len(cluster.read('t'))} of 100 records are gone {time.monotonic() - written:.0f} s after they were acknowledged, with retention.ms of an hour"
    return not accepted and "a right timestamp was refused"


@case
def restart_ends_doubt_of_leap_back(cluster):
    """The clocks fall BEHIND_S behind, and all brokers are then down for OUTAGE_S. With OUTAGE_S=0 they restart one by one.
    The control leaves out the restart. After one, no broker can tell a right timestamp from one that is ahead, so it
    may be refused, and must then not be stored."""
    behind_s, outage_s = int(os.environ.get("BEHIND_S", 7000)), int(os.environ.get("OUTAGE_S", 3500))
    cluster.grow(3)
    (
        cluster.create("t", "--partitions 1 --set retention.ms=3600000 --set message.timestamp.type=LogAppendTime"),
        cluster.create("right"),
    )
    time.sleep(3)

    def set_clocks(seconds):
        return [cluster.harm(broker, clock_s=seconds) for broker in (1, 2, 3)]

    set_clocks(-behind_s)
    await_date(cluster, -behind_s)
    time.sleep(0 if outage_s else behind_s - 3590)
    passed_s = outage_s if FAULT else 0
    if passed_s:
        cluster.end(1, 2, 3), set_clocks(passed_s - behind_s), [cluster.start(broker) for broker in (1, 2, 3)]
    elif FAULT:
        for broker in (1, 2, 3):
            cluster.stop(broker), cluster.start(broker), cluster.healthy()
    cluster.healthy(), time.sleep(8)
    accepted = cluster.write("right", batch(b"k", b"v", age_s=-passed_s))
    assert cluster.write("t", batch(b"k", b"v", 100))
    time.sleep(2), set_clocks(passed_s)
    if until(40, lambda: cluster.cli("consume t").returncode == 0 and len(cluster.read("t")) < 100):
        return f"{100 - len(cluster.read('t'))} of 100 records that are seconds old are gone, with retention.ms of an hour; a right timestamp was accepted: {accepted}"
    if FAULT:
        return len(cluster.read("right")) != bool(accepted) and "the answer to a right timestamp was wrong"
    return not accepted and "a right timestamp was refused"


@case(ci=True)
def restart_ends_doubt_of_leap_forward(cluster):
    """All clocks leap AHEAD_S ahead. Then the brokers restart one by one. The control leaves out the restart."""
    cluster.grow(3), cluster.create("t", "--partitions 1 --set retention.ms=3600000"), time.sleep(3)
    assert cluster.write("t", batch(b"k", b"v", 100))
    ahead_s = int(os.environ.get("AHEAD_S", 4000))
    [cluster.harm(broker, clock_s=ahead_s) for broker in (1, 2, 3)]
    await_date(cluster, ahead_s)
    for broker in (1, 2, 3) * FAULT:
        cluster.stop(broker), cluster.start(broker), time.sleep(3)
    if until(30, lambda: time.sleep(1) or cluster.cli("consume t").returncode == 0 and len(cluster.read("t")) < 100):
        return f"{100 - len(cluster.read('t'))} of 100 records that are under a minute old are gone, with retention.ms of an hour"


@case
def one_machines_clock(cluster):
    """Two machines, each a rack, run two brokers each. The clock of one machine is 8 days ahead for 10 s."""
    machine = {1: 1, 2: 2, 3: 1, 4: 2}
    cluster.size, cluster.racks, join = 4, 2, f"{host(1)}:9101,{host(2)}:9102,{host(1)}:9103"
    for broker in machine:
        peers = f"{host(machine[broker])}:{9100 + broker}"
        start_with(cluster, broker, peer_listen=peers, join=join)
    cluster.found(join)
    assert cluster.healthy()
    place(cluster, "t", [2, 4, 1])
    assert put(cluster, "t", batch(b"k", b"v", 100))
    for broker in (1, 3) if FAULT else (2, 4):  # the first machine has two of the three voters
        cluster.harm(broker, clock_s=8 * DAY)
    time.sleep(10)
    for broker in machine:
        cluster.harm(broker)
    time.sleep(5)
    return lost(cluster, "t", 100)


@case
def clocks_reset_apart(cluster):
    """All clocks are 8 days behind after a blackout, 10 s from each other, until their time service has started. Every retention
    is the default. In the control they are just as far behind, but agree."""
    (
        cluster.grow(3),
        cluster.create("t", "--partitions 1 --set message.timestamp.type=LogAppendTime"),
        cluster.create("right"),
    )
    cluster.cli("settings set retention.grace.ms=5000")  # only to shorten the wait from five minutes
    time.sleep(3), cluster.end(1, 2, 3)
    for broker in (1, 2, 3):
        cluster.harm(broker, clock_s=-8 * DAY_S - 10 * broker * FAULT), cluster.start(broker)
    time.sleep(12)
    assert put(cluster, "t", batch(b"k", b"v", 100))
    is_accepted, written = bool(put(cluster, "right", batch(b"k", b"v"), 5)), time.monotonic()
    [cluster.harm(broker) for broker in (1, 2, 3)]
    if until(
        45, lambda: time.sleep(1) or (ran := cluster.cli("consume t")).returncode == 0 and len(ran.stdout.split()) < 100
    ):
        return f"100 records are gone {time.monotonic() - written:.0f} s after they were acknowledged, under a week's retention; a right timestamp was accepted: {is_accepted}"
    return not is_accepted and "a right timestamp was refused"
