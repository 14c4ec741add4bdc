"""Restarted voters wait for an absent one, until `shoal gone` or a config says otherwise."""

import json
import os
import pty
import subprocess
import time
from contextlib import suppress

from shoal_rig.codec import batch
from shoal_rig.shell import until
from support.batches import ONE
from support.commands import cli_at
from support.machines import setting_after_snapshots, snapshots
from support.placement import place
from support.requests import put, voters
from support.rig import FAULT, case, host, hundred_records, lost

PASSWORD = "a-long-password"


@case(ci=True)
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


@case(ci=True)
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


@case(ci=True)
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


@case(ci=True)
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


@case(ci=True)
def absentee_returns_with_more(cluster):
    """P39, P41, P42. An operator gives up the one good copy. What only that one held is kept, and raises an alarm."""
    snapshots(cluster, [1, 2], lambda: cluster.write("t", batch(b"k", b"later", 10)), others=[4, 5])
    if not until(30, lambda: "shoal gone 3" in cluster.cli("status").stdout):
        return "the status does not name the command"
    if not until(10, lambda: cluster.metrics(1).get("cluster_brokers_awaited") == 1):
        return "no metric tells of the wait"
    assert (gone := cluster.cli("gone 3 --yes")).returncode == 0, gone.stderr
    # Now and then the metadata has just recorded how far the two disks had got, and then knows them to be old.
    if "came back with" in cluster.cli("status").stdout:
        assert cluster.cli("force-leader --yes").returncode == 0
    if not put(cluster, "t", batch(b"k", b"meanwhile", 20), 15):
        return "the other two do not go on"

    cluster.start(3)
    if not FAULT:
        return not cluster.healthy() or lost(cluster, "t", 130)
    if not until(30, lambda: "broker 3 held committed records" in cluster.cli("losses").stdout):
        return "ten acknowledged records are gone with no alarm"
    (file,) = (cluster.data(3) / "logs").glob("set-aside.*.committed")
    return (kept := file.read_bytes().count(b"later")) < 10 and f"only {kept} of the ten records are set aside"


@case(ci=True)
def crashed_processes_need_no_operator(cluster):
    """P23. Every process is killed at once, on machines that stay up, and one is never started again."""
    hundred_records(cluster)
    processes = [cluster.running.pop(broker) for broker in (1, 2, 3)]
    for process in processes:
        process.kill()
    for process in processes:
        process.wait()
    for broker in (1, 2) if FAULT else (1, 2, 3):
        cluster.start(broker)
    if not put(cluster, "t", batch(b"k", b"v", 1), 15):
        return "two processes that have lost nothing take no write for 15 s"
    return lost(cluster, "t", 101)


@case(ci=True)
def locked_status_after_blackout(cluster):
    """docs/guides/security.md: "To do without [admin], name another user in --super-users and unset the variable". Then a blackout,
    after which one voter of three returns. The control keeps `admin`, and asks as that user."""
    cluster.flags = dict.fromkeys((1, 2, 3), "--sasl --super-users User:admin;User:ops")
    cluster.environment["SHOAL_ADMIN_PASSWORD"] = PASSWORD
    os.environ.update(SHOAL_USER="admin", SHOAL_PASSWORD=PASSWORD)
    cluster.grow(3), cluster.create("t")
    assert cluster.cli("user set ops", PASSWORD).returncode == 0
    if FAULT:
        del cluster.environment["SHOAL_ADMIN_PASSWORD"]
        os.environ["SHOAL_USER"] = "ops"
    for broker in (1, 2, 3):
        cluster.stop(broker), cluster.start(broker)
        assert cluster.healthy()
    time.sleep(2), cluster.end(1, 2, 3), cluster.start(1), time.sleep(12)
    ran = cluster.cli("status")
    return (
        ran.returncode != 4 or "--take-over" not in ran.stdout
    ) and f"status exits with {ran.returncode}: {ran.stderr.strip()}"
