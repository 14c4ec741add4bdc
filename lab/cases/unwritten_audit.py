"""A broker ends while lines of its audit log wait to be written."""

import os
import signal
import subprocess
import time
from contextlib import suppress

from copying import as_user
from doors import do, locked
from mirrors import commit
from rig import FAULT, case
from shoal_rig.shell import sh
from transactions import servers


def fill_up(log):
    """Adds empty lines until the file or pipe takes no more."""
    file = os.open(log, os.O_WRONLY | os.O_APPEND | os.O_NONBLOCK)
    with suppress(OSError):
        while os.write(file, b"\n"):
            pass
    os.close(file)


def is_told(log, name):
    return any("audit:" in line and name in line for line in log.read_text().splitlines())


@case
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
