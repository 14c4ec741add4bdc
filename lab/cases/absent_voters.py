"""Voters that have restarted wait for an absent one, until `shoal gone` or the setting says otherwise."""

import json
import os
import pty
import subprocess
import time
from contextlib import suppress

from admitted import setting_after_snapshots, snapshots
from quorums import ONE, cli_at, place, put, voters
from rig import FAULT, case, host, hundred_records, lost
from shoal_rig.shell import until


def awaited(cluster, broker):
    return json.loads(cli_at(cluster, broker, "status --json").stdout or "{}").get("awaited")


def blackout_without(cluster, *absent):
    """Every broker that returns must name those that do not, and the command."""
    returning = [broker for broker in cluster.running if broker not in absent]
    time.sleep(2)
    cluster.end(*cluster.running)
    for broker in returning:
        cluster.start(broker)
    command = f"`shoal gone {' '.join(map(str, absent))}`"
    assert until(30, lambda: all(command in cli_at(cluster, it, "status").stdout for it in returning)), "not named"


def refusal(cluster, words):
    ran = cluster.cli(words)
    assert ran.returncode != 0, f"{words}: {ran.stdout}"
    return ran.stderr


def asking(cluster, broker):
    """Runs `shoal gone` on a terminal as far as its question. Gives a function that answers it."""
    ours, its = pty.openpty()
    words = [cluster.shoal, "gone", str(broker), "--bootstrap", f"{host(1)}:9092"]
    command = subprocess.Popen(words, stdin=its, stdout=subprocess.DEVNULL, stderr=its)
    said = b""
    while b"to go ahead" not in said:
        said += os.read(ours, 9999)
        assert b"error" not in said.lower(), said

    def answer():
        os.write(ours, b"go on\n")
        code, said = command.wait(40), b""
        os.close(its)
        # A terminal hands its output on in pieces, and ends it with an error.
        with suppress(OSError):
            while piece := os.read(ours, 9999):
                said += piece
        return code, said.decode()

    return answer


@case
def four_snapshots_wait_for_the_fifth(cluster):
    """Four voters of five come back from snapshots that lack a topic, and the fifth starts 12 s later."""

    def decide():
        place(cluster, "later", [5, 1, 2])
        return put(cluster, "later", ONE)

    snapshots(cluster, [1, 2, 3, 4], decide)
    time.sleep(12)
    cluster.start(5)
    cluster.healthy()
    return lost(cluster, "later", 1)


def unseen_after_gone(cluster, more):
    stands = setting_after_snapshots(cluster, more, by_command=True)
    return not stands and cluster.healthy(5) and "a confirmed setting is gone, and it is Healthy"


@case
def gone_voter_returns_with_one_decision(cluster):
    """The voter that was said to be gone had the only copy of a decision, and must raise the alarm."""
    return unseen_after_gone(cluster, 0)


@case
def gone_voter_returns_with_three_decisions(cluster):
    """The same with three."""
    return unseen_after_gone(cluster, 2)


@case
def gone_without_a_controller(cluster):
    """Two voters of five do not return from a blackout. The operator fumbles, and asks a broker without a vote."""
    cluster.grow(6)
    assert until(30, lambda: len(voters(cluster, 1)) == 5)
    seated = voters(cluster, 1)
    (spare,) = set(cluster.running) - seated
    first = next(it for it in (1, 2, 3) if {it, it + 3} <= seated)
    live = min(seated - {first, first + 3})
    cluster.create("t")
    assert put(cluster, "t", ONE)
    place(cluster, "single", [first])
    assert f"broker {live} is up" in refusal(cluster, f"gone {live} --yes")
    assert "has no broker 77" in refusal(cluster, "gone 77 --yes")
    blackout_without(cluster, first, first + 3)
    assert "is a number" in refusal(cluster, "gone four --yes")
    assert f"broker {live} is up" in refusal(cluster, f"gone {first} {first + 3} {live} --yes")
    assert "name all of them" in refusal(cluster, f"gone {first} --yes")
    assert "name all of them" in refusal(cluster, "gone 77 --yes")
    assert "add --yes" in cluster.cli(f"gone {first} {first + 3}", "go on\n").stderr
    assert awaited(cluster, live) == [first, first + 3]
    ran = cli_at(cluster, spare, f"gone {first}, {first + 3} --yes")
    assert ran.returncode == 0 and "may be lost" in ran.stdout and "still have no leader" in ran.stdout, ran
    assert put(cluster, "t", ONE, 15) and f"broker {first} is gone" in cluster.cli("events").stdout
    cluster.start(first)
    cluster.start(first + 3)
    assert cluster.healthy(60)
    return lost(cluster, "t", 2)


@case
def late_gone_excuses_nothing(cluster):
    """The command waits at its question while the broker returns and is lost again, with and without a controller."""
    hundred_records(cluster)
    for lose in (lambda: cluster.end(3), lambda: blackout_without(cluster, 3)):
        lose()
        answer = asking(cluster, 3)
        if FAULT:
            cluster.start(3)
            assert cluster.healthy(60)
            lose()
            time.sleep(4)
        code, said = answer()
        if FAULT and (code == 0 or "shoal status" not in said):
            return f"the late command exits with {code}: {said}"
        assert FAULT or code == 0, said
        is_waiting = awaited(cluster, 1) == [3]
        cluster.start(3)
        assert cluster.healthy(60)
    return FAULT and not is_waiting and "the voters went on"


@case
def gone_needs_the_administrator(cluster):
    """With logins, nobody but a super user makes the voters go on."""
    password = "a-long-password"
    cluster.flags = dict.fromkeys((1, 2, 3), "--sasl")
    cluster.environment["SHOAL_ADMIN_PASSWORD"] = password
    os.environ.update(SHOAL_USER="admin", SHOAL_PASSWORD=password)
    cluster.grow(3)
    cluster.create("t")
    assert cluster.cli("user set ann", password).returncode == 0
    assert cluster.cli("produce t", "before\n").returncode == 0
    blackout_without(cluster, 3)
    os.environ["SHOAL_USER"] = "ann"
    assert "admin" in refusal(cluster, "gone 3 --yes")
    del os.environ["SHOAL_USER"]
    assert "--user" in refusal(cluster, "gone 3 --yes")
    os.environ["SHOAL_USER"] = "admin"
    assert awaited(cluster, 1) == [3]
    ran = cluster.cli("gone 3 --yes")
    assert ran.returncode == 0, ran
    assert cluster.cli("produce t", "after\n").returncode == 0
    return cluster.read("t") != ["before", "after"] and f"it serves {cluster.read('t')}"


@case
def half_deaf_voter(cluster):
    """After a blackout, two voters of five are heard by all, and each hears only one other. In the control they hear nobody."""
    cluster.segment(5), cluster.grow(5)
    assert until(30, lambda: len(voters(cluster, 1)) == 5)
    time.sleep(2), cluster.end(*cluster.running)
    for broker in 4, 5:
        cluster.drop(broker, f"iif eth0 ip saddr {host(1)}-{host(5)}" + f" ip saddr != {host(broker - 3)}" * FAULT)
    for broker in range(1, 6):
        cluster.start(broker)

    def goes_on():
        for broker in 1, 2, 3:
            for names in "4 5", "4", "5":
                cli_at(cluster, broker, f"gone {names} --yes")
        return any(cluster.metrics(broker).get("is_controller") for broker in (1, 2, 3))

    if not until(30, goes_on):
        return f"there is no controller, and `shoal gone` says: {cli_at(cluster, 1, 'gone 4 5 --yes').stderr.strip()}"
