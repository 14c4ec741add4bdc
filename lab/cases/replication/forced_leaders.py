"""`shoal force-leader`, and what it tells the operator."""

import os
import pty
import re
import shutil
import subprocess
import time

from shoal_rig.codec import batch
from shoal_rig.shell import until
from support.batches import FILLER
from support.commands import cli_at, refused
from support.machines import back_up, restore, return_empty, start_with, start_without_logs
from support.placement import OTHERS, eight_brokers, place, place_with_configs
from support.requests import in_sync, look_through, produce_frame, put, voters
from support.rig import FAULT, case, connect, host, hundred_records, lost


@case(ci=True)
def old_start_after_force(cluster):
    """A replica that was once rebuilt is away during force-leader. It returns, catches up, and leads."""
    absent, _, _ = hundred_records(cluster)
    cluster.delete_records("t", 60)
    if FAULT:
        cluster.stop(absent), cluster.wipe(absent), cluster.start(absent)
        assert cluster.healthy()
    time.sleep(2)
    start_without_logs(cluster)
    cluster.stop(absent)
    assert cluster.cli("force-leader t --yes").returncode == 0
    time.sleep(2)
    assert all(cluster.write("t", batch(b"k", b"new", count)) for count in (50, 10, 40)) and not lost(cluster, "t", 100)
    (
        shutil.rmtree(cluster.data(absent) / "logs"),
        (cluster.folder / f"logs-{absent}").rename(cluster.data(absent) / "logs"),
    )
    cluster.start(absent)
    time.sleep(12)
    assert cluster.leader("t") == absent, "it did not get its leadership back"
    return lost(cluster, "t", 100)


def force(cluster, while_it_asks):
    """Runs it on a terminal, as a person does. Gives the exit code and all that it said."""
    ours, its = pty.openpty()
    command = subprocess.Popen(
        [cluster.shoal, "force-leader", "--bootstrap", f"{host(1)}:9092"], stdin=its, stdout=its, stderr=its
    )
    os.close(its)
    said = ""
    while "lose writes" not in said:
        said += os.read(ours, 9999).decode()
    while_it_asks(), os.write(ours, b"lose writes\n"), command.wait(30)
    return command.returncode, re.sub(r"\x1b\[\d+m|\r", "", said + os.read(ours, 9999).decode())


def seven(cluster):
    cluster.grow(7), until(20, lambda: len(voters(cluster, 1)) == 5), time.sleep(2)
    spare = [broker for broker in range(2, 8) if broker not in voters(cluster, 1)]
    return spare + [next(broker for broker in range(2, 8) if broker not in spare)]


@case
def force_acts_on_old_risk(cluster):
    """The sound in-sync copy that the warning is about goes down while the operator reads it."""
    stale, sound, gone = seven(cluster)
    place(cluster, "t", [sound, gone, stale]), look_through(cluster, 1)
    assert put(cluster, "t", batch(b"k", b"v", 100))
    cluster.stop(stale), time.sleep(2)
    assert put(cluster, "t", batch(b"k", b"v", 100))
    (
        cluster.end(sound, gone),
        cluster.reboot(sound, gone),
        time.sleep(3),
        cluster.start(sound),
        cluster.start(stale),
        time.sleep(8),
    )
    _, said = force(cluster, lambda: FAULT and (cluster.end(sound), cluster.reboot(sound), time.sleep(4)))
    FAULT and cluster.start(sound)
    cluster.start(gone), time.sleep(10)
    return (
        missing := lost(cluster, "t", 200)
    ) and f"the operator agreed to lose '{re.search('may lose (.*)', said)[1]}', and {missing}"


@case
def force_stops_halfway(cluster):
    """One topic finds a leader by itself between the listing and the forcing."""
    first, second, third = seven(cluster)
    place(cluster, "a", [first, third]), place(cluster, "b", [first, second]), look_through(cluster, 1)
    assert put(cluster, "a", batch(b"k", b"v")) and put(cluster, "b", batch(b"k", b"v"))
    (
        cluster.end(first, second, third),
        cluster.reboot(first, second, third),
        time.sleep(3),
        cluster.start(first),
        time.sleep(5),
    )
    code, said = force(cluster, lambda: FAULT and (cluster.start(third), time.sleep(8)))
    return (time.sleep(1) or cluster.leader("b") < 0) and f"b is not forced; exit {code}: {said.splitlines()[-1]}"


@case
def force_takes_the_shorter(cluster):
    """The leader's disk is gone, and one follower is restored from a backup. The other had just stopped, and has all."""
    eight_brokers(cluster)
    place_with_configs(cluster, "t", OTHERS)
    assert cluster.write("t", batch(b"k", b"v", 100))
    back_up(cluster, 7)
    assert cluster.write("t", batch(b"k", b"v", 900)) and len(in_sync("t")) == 3
    time.sleep(2)
    cluster.stop(8)
    cluster.end(6, 7)
    FAULT and restore(cluster, 7)
    cluster.start(7), cluster.start(8)
    time.sleep(8)
    if refused(cluster, "force-leader t --yes"):
        return
    assert until(20, lambda: cluster.write("t", batch(b"k", b"v")))
    return lost(cluster, "t", 1001)


@case
def force_understates_loss(cluster):
    """The survivor of a lost majority had been down. Its disk has forgotten nothing, and force-leader says that only that is at risk."""
    hundred_records(cluster)
    FAULT and (cluster.end(1), time.sleep(5))
    assert put(cluster, "t", batch(b"k", b"v", 100))
    cluster.end(*cluster.running), cluster.start(1)
    term = until(30, lambda: re.search(r"--take-over (\d+)", cli_at(cluster, 1, "status").stdout))
    cluster.stop(1), start_with(cluster, 1, take_over=term[1])
    until(30, lambda: "No leader for" in cluster.cli("status").stdout), time.sleep(2)
    risk = re.search("may lose (.*)", cluster.cli("force-leader --yes").stdout)[1]
    return_empty(cluster, 2, 3), cluster.healthy()
    is_understated = re.fullmatch(
        r"any acknowledged write that the disk of broker 1 has forgotten(, even if .*)?", risk
    )
    return (
        is_understated and (missing := lost(cluster, "t", 200)) and f"it said that it may lose '{risk}', and {missing}"
    )


@case
def force_understates_new_disk(cluster):
    """No take-over. The only copy that is up is on a disk that was replaced after its broker had left the in-sync set."""
    (
        cluster.grow(7),
        until(20, lambda: len(voters(cluster, 1)) == 5),
        place(cluster, "t", [4, 5, 3]),
        look_through(cluster, 1),
    )
    assert put(cluster, "t", batch(b"k", b"v", 100))
    time.sleep(2), cluster.stop(3), FAULT and cluster.wipe(3), time.sleep(14)  # Nothing is written from here on.
    cluster.end(4), time.sleep(14), cluster.end(5), time.sleep(4), cluster.start(3), time.sleep(12)
    risk = re.search("may lose (.*)", cluster.cli("force-leader --yes").stdout)[1]
    return_empty(cluster, 4, 5), cluster.healthy()
    return (
        risk.rstrip(".").endswith("since broker 3 fell out of sync")
        and (missing := lost(cluster, "t", 100))
        and f"it said '{risk}', and {missing}"
    )


@case(ci=True)
def override_prefers_a_tail_that_nobody_acknowledged(cluster):
    """P38, P73. One copy died with 1,000 unacknowledged records. Another is half rebuilt, with acknowledged ones, when the third
    is lost. A leader is forced. In the control the first has no such tail."""
    eight_brokers(cluster), place(cluster, "t", [6, 7, 8]), look_through(cluster, 1)
    assert put(cluster, "t", batch(b"k", b"first"))
    with connect(6) as link:
        for broker in 7, 8:
            cluster.drop(broker, f"ip saddr {host(6)} meta length > 1000")
        FAULT and link.sendall(produce_frame(batch(b"k", b"stale", 1000)))
        time.sleep(0.3), cluster.end(6), cluster.cut([6], [7, 8])
    assert put(cluster, "t", batch(b"k", b"acknowledged", 10))
    assert all(put(cluster, "t", FILLER) for _ in range(600))
    cluster.end(7), cluster.reboot(6, 7), cluster.wipe(7), cluster.mend()
    assert until(20, lambda: cluster.leader("t") == 8)
    cluster.drop(7, f"ip saddr {host(8)} meta length > 1000 quota over 20 mbytes"), cluster.start(7), time.sleep(12)
    cluster.end(8), cluster.mend(), cluster.start(6), look_through(cluster, 1), time.sleep(6)
    assert until(60, lambda: cluster.cli("force-leader --yes") and cluster.leader("t") > 0) and put(
        cluster, "t", batch(b"k", b"v"), 30
    )
    read = cluster.read("t")
    files = list((cluster.data(7) / "logs").glob("set-aside*"))
    return (
        "acknowledged" not in read
        and f"it serves {read.count('stale')} unacknowledged records, and the acknowledged ones are in {[it.suffix for it in files]}"
    )
