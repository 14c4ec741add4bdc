"""Small steps of an operator's procedures: unsetting an override, stopping a drained broker, and making a user."""

import re
import signal
import time

from quorums import cli_at, start, voters
from rig import FAULT, case, hundred_records
from shoal_rig.shell import until


@case
def unset_unknown_name(cluster):
    """The runbook's last step, "unset it again", with a name that is not quite right."""
    hundred_records(cluster)
    assert cluster.cli("settings set unclean.topic.recreation.enable=true").returncode == 0
    ran = cluster.cli("settings unset unclean.topic.recreation" + ".enable" * (not FAULT))
    return ran.returncode == 0 and "true (set)" in cluster.cli("settings").stdout and f"it says '{ran.stdout.strip()}', and the override stays on"


@case
def drained_broker_rejoins(cluster):
    """A drained broker is cut off for 40 s before the operator gets round to stopping it. Nobody but systemd starts it."""
    cluster.segment(4), cluster.grow(4), cluster.create("t", "--partitions 12 --copies 1"), cluster.create("three", "--partitions 12")
    assert cluster.cli("produce t -s :", "".join(f"{n}:{n}\n" for n in range(600))).returncode == 0
    assert "holds nothing now" in cluster.cli("drain 4").stdout
    FAULT and cluster.cut([4])
    time.sleep(40), cluster.mend()
    if until(15, cluster.running[4].poll):  # Restart=on-failure, RestartSec=2
        time.sleep(2), cluster.start(4)
    time.sleep(15)
    cluster.stop(4), time.sleep(3)  # the runbook's next line: systemctl disable --now shoal
    ran = cluster.cli("status")
    said = [line for line in (cluster.folder / "4.log").read_text().splitlines() if line.startswith("error")]
    return ran.returncode and f"{said}, and once it is stopped for good: {ran.stdout.splitlines()[0]}"


@case
def drained_broker_reboots(cluster):
    """A drained broker's machine is down for 40 s before the operator gets round to it, and starts the broker as it boots."""
    cluster.grow(4), cluster.create("t", "--partitions 12 --copies 1")
    assert "holds nothing now" in cluster.cli("drain 4").stdout
    if FAULT:
        cluster.end(4), time.sleep(40), cluster.start(4)
    time.sleep(15)
    cluster.stop(4), time.sleep(3)
    ran = cluster.cli("status")
    return ran.returncode and f"once it is stopped for good: {ran.stdout.splitlines()[0]}"


@case
def user_stops_restarts(cluster):
    """A user is made in an open cluster, as one does before locking it. Later there is a power cut."""
    hundred_records(cluster)
    made = cluster.cli("user set billing", "a-long-password\n") if FAULT else None
    time.sleep(3)
    before = cluster.cli("status")
    assert before.returncode == 0
    has_warned = "sasl" in before.stdout + (made.stdout + made.stderr if made else "")
    cluster.end(1, 2, 3)
    for _ in range(5):  # as systemd does
        [cluster.start(broker) for broker in (1, 2, 3) if broker not in cluster.running or cluster.running[broker].poll()]
        time.sleep(4)
    last = (cluster.folder / "1.log").read_text().splitlines()[-1]
    return not has_warned and not cluster.healthy(5) and f"'{made.stdout.strip()}' Healthy. After the power cut: {last}"


@case
def forgotten_broker_ends_as_drained(cluster):
    """Broker 6 joins while 1 is down. The other voters are lost, and 1 takes over while 6 is out of touch. The control has 1 up all along."""
    cluster.grow(5), until(20, lambda: len(voters(cluster, 1)) == 5), cluster.create("t")
    FAULT and cluster.end(1)
    cluster.harm(6), cluster.start(6)
    assert until(10, lambda: "registered" in (cluster.folder / "6.log").read_text())
    time.sleep(1.5), cluster.running[6].send_signal(signal.SIGSTOP)
    cluster.end(2, 3, 4, 5), FAULT or cluster.end(1), cluster.start(1)
    term = until(30, lambda: re.search(r"--take-over (\d+)", cli_at(cluster, 1, "status").stdout))
    cluster.stop(1), start(cluster, 1, take_over=term[1])
    time.sleep(5), cluster.running[6].send_signal(signal.SIGCONT)
    if until(15, cluster.running[6].poll):  # Restart=on-failure
        cluster.start(6), time.sleep(5)
    return cluster.running[6].poll() == 0 and f"it ends with 0, and stays down: {(cluster.folder / '6.log').read_text().splitlines()[-1]}"
