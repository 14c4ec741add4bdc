"""One thread of a busy broker stops."""

import json
import struct
import threading
import time
from contextlib import ExitStack, suppress
from pathlib import Path

from shoal_rig.client import answer, call
from shoal_rig.codec import blob, string
from support.requests import fetching, fill_megabytes
from support.rig import FAULT, LIBC, NO_ANSWER, batch, case, connect, frame, until

PARTITIONS = 24


class Writers:
    """One connection for each partition of `t`. Each writes to its leader, and waits 30 s for an answer, as Java does."""

    def __init__(self, cluster):
        self.cluster, self.acknowledged_at = cluster, [time.monotonic()] * PARTITIONS
        self.look_up()
        for part in range(PARTITIONS):
            threading.Thread(target=self.write, args=(part,), daemon=True).start()

    def look_up(self):
        with suppress(ValueError):
            self.leaders = [
                it["leader"] for it in json.loads(self.cluster.cli("topic describe t --json", seconds=3).stdout)
            ]

    def write(self, part):
        body = (
            struct.pack(">hhii", -1, -1, 30_000, 1)
            + string("t")
            + struct.pack(">ii", 1, part)
            + blob(batch(b"k", b"v"))
        )
        while True:
            with suppress(*NO_ANSWER), connect(self.leaders[part] or 1, timeout=30) as link:
                while call(link, frame(0, 3, body)).partition("h") == 0:
                    self.acknowledged_at[part] = time.monotonic()
                    time.sleep(0.05)
            time.sleep(0.3), self.look_up()

    def waiting(self, seconds):
        return sum(time.monotonic() - at > seconds for at in self.acknowledged_at)


def replay(broker):
    """Twelve consumers read a backlog, a megabyte at a time. That is enough for a broker to hand its clients to an I/O thread."""
    while True:
        with suppress(*NO_ANSWER), ExitStack() as stack:
            links = [stack.enter_context(connect(broker, timeout=2)) for _ in range(12)]
            while True:
                [link.sendall(fetching(0)) for link in links], [answer(link) for link in links], time.sleep(0.05)
        time.sleep(0.1)


def first_thread(cluster, broker, name):
    with suppress(OSError):
        tasks = Path(f"/proc/{cluster.running[broker].pid}/task").iterdir()
        return min((int(task.name) for task in tasks if (task / "comm").read_text() == name + "\n"), default=None)


def one_thread_stops(cluster, broker, name):
    """Stops one thread by ptrace, as the cases of the data thread do."""
    writers = Writers(cluster)
    thread = until(30, lambda: first_thread(cluster, broker, name))
    assert thread, f"no thread is called {name}"
    for _ in range(3):  # It may stop at a place where the data thread waits for it, and that is noticed.
        time.sleep(2)
        if FAULT:
            assert LIBC.ptrace(0x4206, thread, 0, 0) == LIBC.ptrace(0x4207, thread, 0, 0) == 0  # seize, and interrupt
        try:
            time.sleep(25)
            if stuck := writers.waiting(20):
                status = cluster.cli("status", seconds=8).stdout.partition("\n")[0]
                pages = [cluster.http(broker, it).strip() or "503" for it in ("/livez", "/readyz")]
                return f"{stuck} writers have had no answer for over 20 s; their broker says {pages}, and the status: {status}"
        finally:
            LIBC.ptrace(17, thread, 0, 0)  # detach
        cluster.healthy(10)


@case
def stuck_io_thread_goes_unnoticed(cluster):
    """P31, P28, P76. A broker's I/O thread stops. Its producers must be refused within 5 s, and write again within 15 s."""
    cluster.grow(3), cluster.create("t", f"--partitions {PARTITIONS}"), fill_megabytes(cluster, "t", 2)
    leader = cluster.leader("t")
    threading.Thread(target=replay, args=(leader,), daemon=True).start()
    return one_thread_stops(cluster, leader, "sockets")


@case
def stuck_decider_thread_goes_unnoticed(cluster):
    """P31, P28, P76, Q2. A decider's thread stops between two turns. Its partitions must take writes again within 15 s."""
    cluster.environment |= {"SHOAL_DECIDERS": "2", "SHOAL_PIN_DECIDERS": "true"}
    cluster.grow(3), cluster.create("t", f"--partitions {PARTITIONS}")
    return one_thread_stops(cluster, cluster.leader("t"), "decider")
