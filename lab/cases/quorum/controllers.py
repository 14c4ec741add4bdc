"""Controllers and voters that are deposed, cut off, hung or far away."""

import os
import signal
import struct
import time
from collections import Counter

from confluent_kafka.admin import AdminClient, NewTopic
from shoal_rig.codec import batch
from shoal_rig.shell import sh, until
from support.batches import ONE, WEEK_MS
from support.commands import copies, status
from support.machines import cut_power
from support.placement import place
from support.requests import look_through, no_writes, put, set_retention, voters, write_error
from support.rig import FAULT, case, host, hundred_records, lost


@case(ci=True, fails="two brokers of three are up, and take no write")
def power_cut_beside_silent_voter(cluster):
    """P23. One broker of three has been without power for 10 s when another loses it for a moment."""
    cluster.segment(3), hundred_records(cluster), cut_power(cluster, 3), time.sleep(10)
    cluster.end(2)
    FAULT and cluster.reboot(2)
    cluster.start(2)
    return not put(cluster, "t", ONE, 20) and "two brokers of three are up, and take no write for 20 s"


@case
def writes_need_controller(cluster):
    """P29. Every voter is dead, and the partition's replicas are not. Writes go on, unless the setting forbids that."""
    cluster.grow(5), until(20, lambda: len(voters(cluster, 5)) == 5), cluster.grow(8)
    others = sorted(set(cluster.running) - (dead := voters(cluster, 8)))
    place(cluster, "t", others)
    for setting in ("false", "true"):
        assert cluster.healthy() and cluster.cli(f"settings set writes.need.controller={setting}").returncode == 0
        assert until(30, lambda: voters(cluster, 8) == dead and write_error(others[0], ONE) == 0)
        cluster.end(*dead), time.sleep(10)
        if bool(until(5, lambda: write_error(others[0], ONE) == 0)) == (setting == "true"):
            return f"with writes.need.controller={setting}, writes are {'taken' if setting == 'true' else 'refused'}"
        [cluster.start(broker) for broker in dead]


@case
def voters_and_copies_keep_to_racks(cluster):
    """P35, P65 and P67. Three brokers grow to nine, in three racks. Then a voter dies, and its copies are rebuilt."""

    def wrong():
        if max(Counter(broker % 3 for broker in status(cluster)["voters"]).values()) > 2:
            return f"one rack has most of the voters {status(cluster)['voters']}"
        return next(
            (f"the copies {it} share a rack" for it in copies(cluster, "t") if len({broker % 3 for broker in it}) < 3),
            None,
        )

    cluster.grow(3), cluster.create("t", "--partitions 36"), cluster.grow(9)

    def has_share(it):
        return 8 <= it["copies"] <= 16 and 2 <= it["leaders"] <= 6

    if not until(
        120, lambda: (seen := status(cluster))["health"] == "healthy" and all(map(has_share, seen["brokers"]))
    ):
        return f"the shares of leaders and copies are {[(it['leaders'], it['copies']) for it in status(cluster)['brokers']]}"
    if found := wrong():
        return found
    cluster.cli("settings set rebuild.after.ms=5000"), cluster.end(dead := status(cluster)["voters"][0])
    if not until(40, lambda: dead not in (seen := status(cluster)["voters"]) and len(seen) == 5):
        return "the dead voter was not replaced in 40 s"
    assert until(90, lambda: not any(dead in it for it in copies(cluster, "t"))), "its copies were not rebuilt"
    return wrong()


@case
def deposed_controller_says_yes(cluster):
    """The controller is frozen and cut off. Retention is shortened by mistake, and put back through it as it thaws."""
    cluster.segment(3), cluster.grow(3)
    old = cluster.controller()
    other, third = {1, 2, 3} - {old}
    place(cluster, "t", [other, third, old])
    frozen = cluster.running.pop(old)
    frozen.send_signal(signal.SIGSTOP), cluster.cut([old])
    assert until(20, lambda: set_retention(other, 15_000))
    time.sleep(4)
    frozen.send_signal(signal.SIGCONT)
    assert set_retention(old if FAULT else other, WEEK_MS) or until(20, lambda: set_retention(other, WEEK_MS))
    cluster.mend()
    cluster.running = {old: frozen, **cluster.running}
    assert put(cluster, "t", batch(b"k", b"v", 100))
    time.sleep(25)
    return lost(cluster, "t", 100)


@case
def hung_voter_of_bare_majority(cluster):
    """Two voters of five are dead. The write-ahead log of a third hangs, and it leads a partition with two healthy followers."""
    cluster.grow(3), cluster.grow(5)
    assert until(20, lambda: len(voters(cluster, 5)) == 5)
    controller = cluster.controller()
    leader, follower, *dead = {1, 2, 3, 4, 5} - {controller}
    place(cluster, "t", [leader, follower, controller])
    cluster.end(*dead if FAULT else dead[:1])
    time.sleep(5)
    look_through(cluster, follower)
    cluster.harm(leader, delay_ms=-1, thread=b"journal")
    wrong = no_writes(cluster)
    assert cluster.writes_delayed(leader) and cluster.controller()
    return wrong


@case
def long_probation(cluster):
    """The broker with a partition's only copy is frozen for 4 s, seven times, each time once it takes writes again."""
    cluster.grow(3), cluster.grow(4)
    place(cluster, "t", [4])
    look_through(cluster, 1)
    waits = []
    for _ in range(7 if FAULT else 2):
        cluster.pause(4, 4000)
        thawed = time.monotonic()
        time.sleep(0.3)
        put(cluster, "t", ONE, 40)
        waits.append(round(time.monotonic() - thawed, 1))
    return (
        max(waits) > 15
        and f"with the broker up and well, the partition took no write for {', '.join(map(str, waits))} s"
    )


@case
def crash_beside_silent_voter(cluster):
    """One broker of three has been without power for 20 s. A partition's leader crashes, and is started again at once."""
    cluster.segment(3), cluster.grow(3)
    leader, silent = {1, 2, 3} - {cluster.controller()}
    place(cluster, "t", [leader, cluster.controller(), silent])
    FAULT and sh(f"ip link set v{silent} down")
    cluster.end(silent)
    time.sleep(20)
    cluster.end(leader), cluster.start(leader)
    return no_writes(cluster)


@case
def many_acls_slow_restart(cluster):
    """One user has 100,000 ACLs, and is given more one at a time for a minute. Then the power fails, and returns."""
    from confluent_kafka import admin

    password = "a-long-enough-password"
    cluster.environment.update(SHOAL_SASL="true", SHOAL_ADMIN_PASSWORD=password)
    os.environ.update(SHOAL_USER="admin", SHOAL_PASSWORD=password)
    cluster.grow(3)
    login = {"sasl.mechanism": "SCRAM-SHA-256", "sasl.username": "admin", "sasl.password": password}
    client = admin.AdminClient(
        {"bootstrap.servers": host(1), "security.protocol": "SASL_PLAINTEXT", "log_level": 0, **login}
    )

    def allow(numbers):
        def user(number):
            return "User:app" if FAULT else f"User:app{number // 100}"

        acls = [
            admin.AclBinding("topic", f"t{number}", "literal", user(number), "*", "read", "allow") for number in numbers
        ]
        return sum(not future.exception() for future in client.create_acls(acls).values())

    assert sum(allow(range(first, first + 5000)) for first in range(0, 100_000, 5000)) == 100_000
    added, end = 0, time.monotonic() + 60
    while time.monotonic() < end and added < 3000:
        added += allow([100_000 + added])
    cluster.end(1, 2, 3)
    began = time.monotonic()
    for broker in (1, 2, 3):
        cluster.start(broker)
    until(90, lambda: cluster.healthy(5))
    took = time.monotonic() - began
    return took > 15 and f"after {added} such changes, the cluster took {took:.0f} s to return"


@case
def cut_off_voter_returns(cluster):
    """One broker of three is cut off for 25 s. The controller loses power just as the cut is mended."""
    cluster.segment(3), cluster.grow(3)
    controller = cluster.controller()
    FAULT and cluster.cut([controller % 3 + 1])
    time.sleep(25)
    sh(f"ip link set v{controller} down"), cluster.end(controller), cluster.mend()
    return not until(30, cluster.controller) and "two voters of three answer, and there is no controller for 30 s"


@case(ci=True)
def very_far_admin_row_times_out(cluster):
    """Stock librdkafka asks for 10 deletions together over a round trip of 1.7 s. The control's is 600 ms."""
    cluster.wire(3, lambda a, b: 0), cluster.grow(3)
    admin, names = AdminClient({"bootstrap.servers": host(1), "log_level": 0}), [f"t{n}" for n in range(11)]
    [it.result() for it in admin.create_topics([NewTopic(name, 1, 3) for name in names]).values()]
    one_way = 500 * int(os.environ.get("RTT", 1700 if FAULT else 600))
    with open(cluster.folder / "delays", "r+b") as delays:
        delays.write(struct.pack("256i", *[one_way * ((a == 0) != (b == 0)) for a in range(16) for b in range(16)]))
    time.sleep(2)
    futures = [admin.delete_topics([name])[name] for name in names[:10]]
    errors = [str(it.exception()) for it in futures if it.exception()]
    return errors and f"{len(errors)} of 10 refused: {set(errors)}"
