"""The audit log."""

import os
import signal
import socket
import struct
import subprocess
import time
from contextlib import suppress

from shoal_rig.client import call
from shoal_rig.codec import array, batch, pack, string
from shoal_rig.shell import sh, until
from support.commands import PASSWORD, do
from support.floods import dead
from support.groups import commit, commit_partitions, find_coordinator
from support.logins import as_user, enter, locked, log_in
from support.requests import write
from support.rig import FAULT, case, connect, frame, host
from support.stock_clients import servers


@case
def blocked_log(cluster):
    """Nobody reads the pipe that takes a broker's output, and 3,000 events are logged. The broker is then told to stop."""
    os.mkfifo(cluster.folder / "1.log")
    subprocess.Popen(f"exec {'sleep 300' if FAULT else 'cat'} < {cluster.folder}/1.log > /dev/null", shell=True)
    (cluster.folder / "both").write_text('exec "$@" >&2')
    cluster.inside = lambda _: f"sh {cluster.folder}/both"
    cluster.grow(1)
    cluster.create("t")
    for number in range(3000):
        topic = string(f"topic-{number}") + struct.pack(">ihii", 1, 1, 0, 0)
        with connect(1) as link:
            call(link, frame(19, 2, struct.pack(">i", 1) + topic + struct.pack(">ib", 5000, 0)))
    if not cluster.write("t", batch(b"k", b"v")):
        return "the broker takes no writes"
    cluster.running[1].send_signal(signal.SIGTERM)
    stuck = not until(40, lambda: dead(cluster))
    return stuck and "40 s after SIGTERM the process was still there, with its ports and the lock on its folder"


@case(ci=True)
def config_value_forges_an_audit_line(cluster):
    """A user who may change one topic's configs gives one a value with a line break."""
    locked(cluster)
    do(cluster, "acl allow good alter-configs --topic t")
    forged = '2027-01-08T05:00:00.000000Z  INFO audit: "User:admin" at 10.0.0.7 reads the credentials of all users'
    value = f"0:1\n{forged}\n\x1b[2J" if FAULT else "0:1"
    change = array(
        [pack("b", 2) + string("t") + array([string("leader.replication.throttled.replicas") + b"\0" + string(value)])]
    )
    call(log_in(enter(1), "good"), frame(44, 0, change + b"\0"))
    time.sleep(2)
    pages = {
        "the log": (cluster.folder / "1.log").read_text(),
        "shoal events": cluster.events(),
        "shoal topic settings": do(cluster, "topic settings t"),
    }
    fooled = [name for name, page in pages.items() if forged in map(str.strip, page.splitlines()) or "\x1b[2J" in page]
    return fooled and f"the user's own line, or its escape code, is in: {', '.join(fooled)}"


@case(ci=True)
def deleted_groups_leave_no_audit_line(cluster):
    """A user deletes forty groups. It resets each connection a moment after its request, and reads no answer."""
    locked(cluster, 3)
    do(cluster, "acl allow good delete --group *")
    links = {broker: log_in(enter(broker), "admin") for broker in cluster.running}
    groups = {group: find_coordinator(links[1], group) for group in map("payroll-{:02}".format, range(40))}
    for number, (group, home) in enumerate(groups.items()):
        assert commit_partitions(links[home], group, [0]) == 0
        with log_in(enter(home), "good") as link:
            link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            link.sendall(frame(42, 0, array([string(group)])))
            time.sleep(number / 100_000) if FAULT else link.recv(100, socket.MSG_PEEK) and time.sleep(0.3)
    time.sleep(3)
    left, logs = do(cluster, "group list"), "".join((cluster.folder / f"{broker}.log").read_text() for broker in links)
    gone = [group for group in groups if group not in left]
    untold = [group for group in gone if group not in logs]
    return untold and f"{len(gone)} groups were deleted, and no broker's log names {len(untold)} of them"


@case(ci=True)
def audit_lines_are_lost(cluster):
    """A topic is deleted at a broker that has `--log warn`. The control has the usual level."""
    cluster.environment["SHOAL_LOG"] = "warn" if FAULT else "info"
    locked(cluster)
    do(cluster, "topic delete t --yes")
    is_told = until(5, lambda: 'delete topic "t"' in (cluster.folder / "1.log").read_text())
    return not is_told and "no audit line tells who deleted the topic"


@case(ci=True)
def audit_log_names_who_did_what(cluster):
    """A denial that is repeated is told once, and neither a password nor a line of a client's making is logged."""
    locked(cluster)
    link = log_in(enter(1), "nobody")
    assert [write(link) for _ in range(50)] == 50 * [29]
    group = 'g"\nforged'
    for words in ["group", "seek", group, "t", "end"], ["group", "delete", group]:
        subprocess.run([cluster.shoal, *words, "--bootstrap", f"{host(1)}:9092"], check=True, capture_output=True)
    do(cluster, "topic set t retention.ms=5ms"), cluster.cli("topic set t retention.ms=soon")
    do(cluster, "topic delete t --yes")
    time.sleep(0.5)
    log = (cluster.folder / "1.log").read_text()
    lines = [line.split("audit: ")[1] for line in log.splitlines() if "audit: " in line]
    for who, what in [
        ("nobody", 'is denied Write on Topic "t"'),
        ("admin", 'set the SCRAM-SHA-256 password of "good"'),
        ("admin", 'allow "User:good" at host "*" Write on Topic "t"'),
        ("admin", 'configure topic "t" with "retention.ms"="5"'),
        ("admin", "(1) InvalidConfig"),
        ("admin", 'delete topic "t"'),
        ("admin", r'has deleted the groups ["g\"\nforged"]'),
    ]:
        if sum(line.startswith(f'"User:{who}" at 127.') and what in line for line in lines) != 1:
            return f"it does not say once that {who} {what}: {lines}"
    return (PASSWORD in log or not lines[-1].endswith(": done")) and f"the log is {log}"


def fill_up(log):
    """Adds empty lines until the file or pipe takes no more."""
    file = os.open(log, os.O_WRONLY | os.O_APPEND | os.O_NONBLOCK)
    with suppress(OSError):
        while os.write(file, b"\n"):
            pass
    os.close(file)


def is_told(log, name):
    return any("audit:" in line and name in line for line in log.read_text().splitlines())


@case(fails="no audit line tells who deleted the topic")
def waiting_audit_lines_end_with_their_broker(cluster):
    """A topic is deleted while the disk of the broker's log is full. The broker is stopped cleanly, the disk gets room, and
    the broker starts. In the control the disk gets room before the stop."""
    disk = cluster.folder / "var"
    sh(f"mkdir {disk} && mount -t tmpfs -o size=256k tmpfs {disk} && ln -s {disk}/log {cluster.folder}/1.log")
    locked(cluster), cluster.create("payroll")
    assert is_told(disk / "log", 'create topic "payroll"'), "there is no audit log"
    fill_up(disk / "log"), do(cluster, "topic delete payroll --yes")
    FAULT and cluster.stop(1)
    sh(f"mount -o remount,size=4m {disk}"), time.sleep(3)
    FAULT or cluster.stop(1)
    cluster.start(1)
    assert cluster.healthy() and "payroll" not in do(cluster, "topic list")
    return not is_told(disk / "log", 'delete topic "payroll"') and "no audit line tells who deleted the topic"


@case
def stalled_audit_lines_end_with_their_broker(cluster):
    """A group's deletion is asked for while the reader of the broker's log stands still. The broker is killed, the reader
    goes on, and the broker starts. In the control the reader goes on before the kill."""
    os.mkfifo(pipe := cluster.folder / "1.log")
    with open(log := cluster.folder / "read", "w") as file:
        reader = subprocess.Popen(["cat"], stdin=os.open(pipe, os.O_RDWR), stdout=file)
    locked(cluster), commit(servers(cluster) | as_user("admin"), 0)
    assert is_told(log, 'create topic "t"'), "there is no audit log"
    reader.send_signal(signal.SIGSTOP), time.sleep(1), fill_up(pipe), pipe.unlink()
    cluster.cli("group delete g", seconds=7)
    FAULT and cluster.end(1)
    reader.send_signal(signal.SIGCONT), time.sleep(3)
    FAULT or cluster.end(1)
    cluster.start(1)
    assert cluster.healthy()
    if "g" in do(cluster, "group list").split():
        do(cluster, "group delete g")
    assert "g" not in do(cluster, "group list").split()
    sh(f"cat {cluster.folder}/1.log >> {log}")
    return not is_told(log, '"g"') and "no audit line tells who deleted the group"
