"""What changes while `shoal force-leader` waits for the operator's answer."""

import os
import pty
import re
import subprocess
import time

from quorums import look_through, place, put, voters
from rig import FAULT, case, host, lost
from shoal_rig.codec import batch
from shoal_rig.shell import until


def force(cluster, while_it_asks):
    """Runs it on a terminal, as a person does. Gives the exit code and all that it said."""
    ours, its = pty.openpty()
    command = subprocess.Popen([cluster.shoal, "force-leader", "--bootstrap", f"{host(1)}:9092"], stdin=its, stdout=its, stderr=its)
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
    cluster.end(sound, gone), cluster.reboot(sound, gone), time.sleep(3), cluster.start(sound), cluster.start(stale), time.sleep(8)
    _, said = force(cluster, lambda: FAULT and (cluster.end(sound), cluster.reboot(sound), time.sleep(4)))
    FAULT and cluster.start(sound)
    cluster.start(gone), time.sleep(10)
    return (missing := lost(cluster, "t", 200)) and f"the operator agreed to lose '{re.search('may lose (.*)', said)[1]}', and {missing}"


@case
def force_stops_halfway(cluster):
    """One topic finds a leader by itself between the listing and the forcing."""
    first, second, third = seven(cluster)
    place(cluster, "a", [first, third]), place(cluster, "b", [first, second]), look_through(cluster, 1)
    assert put(cluster, "a", batch(b"k", b"v")) and put(cluster, "b", batch(b"k", b"v"))
    cluster.end(first, second, third), cluster.reboot(first, second, third), time.sleep(3), cluster.start(first), time.sleep(5)
    code, said = force(cluster, lambda: FAULT and (cluster.start(third), time.sleep(8)))
    return (time.sleep(1) or cluster.leader("b") < 0) and f"b is not forced; exit {code}: {said.splitlines()[-1]}"
