"""Taking a broker out of the cluster."""

import json
import re
import signal
import subprocess
import time

from shoal_rig.shell import until
from support.commands import cli_at, command_at, must
from support.machines import replace_disk, start_with
from support.placement import place, with_five_voters
from support.requests import voters
from support.rig import FAULT, case, host, hundred_records


@case
def drain_waits_for_ever(cluster):
    """A broker that is gone for good held the only copy of one partition. It is drained, as the runbook says it can be."""
    cluster.grow(4)
    cluster.create("t", "--partitions 4 -c " + ("1" if FAULT else "2"))
    cluster.end(4)
    time.sleep(1)
    drain = cluster.cli("drain 4")
    return (
        drain.returncode == 124
        and not drain.stdout + drain.stderr
        and "in 40 s `shoal drain` neither ends nor says why"
    )


@case(ci=True)
def drained_too_soon(cluster):
    """One rack is cut from the others, and one of its brokers is in --bootstrap. A broker that joined since is drained."""
    cluster.segment(7), with_five_voters(cluster, 6)
    FAULT and cluster.cut([3, 6])
    cluster.harm(7), cluster.start(7)
    time.sleep(8)
    assert command_at(cluster, 1, "settings set rebuild.bytes.per.second=10000").returncode == 0
    assert command_at(cluster, 1, "topic create t --partitions 7 -c 1").returncode == 0
    for partition in range(7):
        command_at(cluster, 1, f"produce t -p {partition}", f"{'v' * 1000}\n" * 5000)

    def held():
        return sum(
            it["copies"]
            for it in json.loads(command_at(cluster, 1, "status --json").stdout)["brokers"]
            if it["id"] == 7
        )

    assert held()
    drain = [
        "timeout",
        "20",
        cluster.shoal,
        "drain",
        "7",
        "--bootstrap",
        f"{host(1)}:9092,{host(2)}:9092,{host(3)}:9092",
    ]
    is_done = subprocess.run(drain, capture_output=True).returncode == 0
    return (
        is_done
        and held()
        and f"`shoal drain` said that it holds nothing, and it still has {held()} of the single copies"
    )


@case
def drained_broker_rejoins(cluster):
    """A drained broker is cut off for 40 s before the operator gets round to stopping it. Nobody but systemd starts it."""
    (
        cluster.segment(4),
        cluster.grow(4),
        cluster.create("t", "--partitions 12 --copies 1"),
        cluster.create("three", "--partitions 12"),
    )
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


@case(ci=True)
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
        [
            cluster.start(broker)
            for broker in (1, 2, 3)
            if broker not in cluster.running or cluster.running[broker].poll()
        ]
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
    cluster.stop(1), start_with(cluster, 1, take_over=term[1])
    time.sleep(5), cluster.running[6].send_signal(signal.SIGCONT)
    if until(15, cluster.running[6].poll):  # Restart=on-failure
        cluster.start(6), time.sleep(5)
    return (
        cluster.running[6].poll() == 0
        and f"it ends with 0, and stays down: {(cluster.folder / '6.log').read_text().splitlines()[-1]}"
    )


@case
def drain_of_a_live_broker_never_ends(cluster):
    """P68. A broker that held a single copy has lost its disk. It runs on a new one, and is drained. The command must end."""
    cluster.grow(4), place(cluster, "t", [4]), must(cluster, "produce t", "v\n")
    replace_disk(cluster, 4) if FAULT else cluster.stop(4)
    done = cluster.cli("drain 4", seconds=60)
    return done.returncode == 124 and f"it had not ended after 60 s, and had printed {done.stdout + done.stderr!r}"


@case(ci=True)
def drain_overlooks_set_aside_records(cluster):
    """P68. The only copy of a record lies in a set-aside file of broker 7, which is drained. The command must tell of it."""
    cluster.grow(7), place(cluster, "t", [5, 6, 7]), cluster.stop(5), must(cluster, "produce t", "v\n" * FAULT)
    time.sleep(12), cluster.stop(6), time.sleep(12), cluster.stop(7), cluster.start(5)
    assert until(30, lambda: "Forced" in cluster.cli("force-leader t --yes").stdout)
    cluster.wipe(6), cluster.start(6), cluster.start(7), time.sleep(8)
    done = cluster.cli("drain 7")
    said, files = (done.stdout + done.stderr).strip(), [it.name for it in cluster.data(7).glob("logs/*.committed")]
    return files and "aside" not in said and f"it said `{said}`, and the broker has {files}"
