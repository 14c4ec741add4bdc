"""Brokers whose thread or disk hangs."""

import os
import time
from contextlib import contextmanager, suppress
from pathlib import Path

from shoal_rig.codec import NO_ANSWER, batch
from shoal_rig.shell import until
from support.batches import ONE
from support.commands import http_code
from support.machines import TOO_LONG_S
from support.requests import write_error
from support.rig import FAULT, LIBC, case, connect, frame, hundred_records

EPOLL_WAIT = {"x86_64": "232", "aarch64": "22"}[os.uname().machine]


@contextmanager
def data_thread_stopped(cluster, broker, is_stopped=FAULT, anywhere=False):
    """By ptrace, between two turns. One that stops amid a sync is a disk that hangs: another thread then takes its turns."""
    tasks = Path(f"/proc/{cluster.running[broker].pid}/task").iterdir()
    task = next(task for task in tasks if (task / "comm").read_text() == "data\n")
    thread = int(task.name)

    def stop():
        assert LIBC.ptrace(0x4206, thread, 0, 0) == LIBC.ptrace(0x4207, thread, 0, 0) == 0  # seize, and interrupt
        os.waitpid(thread, 0x40000000)  # __WALL
        is_between_turns = anywhere or (task / "syscall").read_text().split()[0] == EPOLL_WAIT
        is_between_turns or LIBC.ptrace(17, thread, 0, 0)  # detach
        return is_between_turns

    assert not is_stopped or until(10, stop), "the data thread never rests"
    try:
        yield
    finally:
        LIBC.ptrace(17, thread, 0, 0)


@case(ci=True, fails="no Kafka error came")
def stuck_leader_gives_no_error(cluster):
    """P28, P31. The leader's data thread alone is stopped, by ptrace. A write must be refused with a Kafka error within 5 s."""
    leader = hundred_records(cluster)[0]
    with data_thread_stopped(cluster, leader):
        began = time.monotonic()
        try:
            write_error(leader, ONE)
        except NO_ANSWER:
            return f"no Kafka error came, and the connection ended after {time.monotonic() - began:.1f} s"


@case
def stuck_thread_keeps_its_clients(cluster):
    """The data thread alone is stopped, by ptrace. One client was connected before that, and one comes when it is fenced."""
    cluster.grow(3)
    link = connect(2, timeout=TOO_LONG_S)
    time.sleep(0.5)
    with data_thread_stopped(cluster, 2, anywhere=True):
        try:
            for client in ("an old client", "a newcomer"):
                link.sendall(frame(18, 0, b""))
                with suppress(ConnectionResetError):
                    link.recv(1)
                link = connect(2, timeout=TOO_LONG_S)
        except TimeoutError:
            return f"{client} still waits after {TOO_LONG_S} s"
    return not cluster.healthy() and "the broker does not come back"


def harmed_leader(cluster, records, timeout, **harm):
    leader, _, _ = hundred_records(cluster)
    cluster.harm(leader, **harm)
    gap = cluster.longest_gap("t", records, 40, timeout)
    assert cluster.writes_delayed(leader), f"no thread called {harm['thread']} wrote anything"
    return gap > 15 and f"no write was acknowledged for {gap} s"


@case
def hung_segments(cluster):
    """The leader's writes to segments and checkpoints hang, while its write-ahead log works."""
    return harmed_leader(cluster, batch(b"k", b"v" * 1000, 200), 6, delay_ms=-1, thread=b"background")


@case
def crawling_disk(cluster):
    """Each of the leader's writes to its write-ahead log takes 2.5 s, and the client gives up after 2 s."""
    return harmed_leader(cluster, batch(b"k", b"v"), 2, delay_ms=2500, thread=b"journal")


@case
def hung_thread_is_not_live(cluster):
    """P76. The data thread alone is stopped, by ptrace."""
    hundred_records(cluster)
    with data_thread_stopped(cluster, 1, True):
        began = time.monotonic()
        failed = until(25, lambda: http_code(1, "/livez") == 503) and time.monotonic() - began
        ready = http_code(1, "/readyz")
    back = until(30, lambda: http_code(1, "/livez") == 200)
    return (
        not (failed and failed > 9 and ready == 503 and back)
        and f"/livez failed after {failed} s, /readyz said {ready}, it came back: {back}"
    )
