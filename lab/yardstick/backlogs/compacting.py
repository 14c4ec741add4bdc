"""A partition with twice as many records as keys, and which is then made a compacted one."""

import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor

from backlogs.session import SETTLING_S, Json, Session, listed, spread

SEGMENT_BYTES, QUIET_S = 32 << 20, 2.5
CONFIG = {"segment.bytes": SEGMENT_BYTES, "min.cleanable.dirty.ratio": 0.01}


def write_twice(session: Session, replicas: list[int]) -> None:
    """The second time, one key in a hundred is deleted. Large records then close the last segment."""
    keys = session.row.size
    session.delete("keyed")
    session.create({"keyed": [replicas]}, CONFIG)
    shape = dict(keys=keys, mixed=session.row.mixed, tombstone_every=100)
    session.write("keyed", records=2 * keys, **shape, bytes=50, settings={"batch.size": 200_000})
    large = 2 * SEGMENT_BYTES // 100_000
    session.write("keyed", records=large, keys=large, key_prefix="last-", bytes=100_000)


def compact_until_quiet(session: Session, at_start: Callable[[], object] = lambda: None) -> Json:
    """Neither system says when it begins or has finished, so this times the brokers' reading."""
    used = session.usage()
    for broker in session.brokers:
        broker.peak_mb = 0
    session.java("configure", topic="keyed", config={"cleanup.policy": "compact"})
    session.expect("a compaction", lambda: used()["read_mb"] > 2)
    at_start()
    figures, began, read_mb = {"s": 0.0} | used(), time.monotonic(), 0.0
    while time.monotonic() < began + figures["s"] + QUIET_S:
        time.sleep(0.05)
        now = used()
        if now["read_mb"] > read_mb + 0.5:
            figures = {"s": time.monotonic() - began} | now
        read_mb = now["read_mb"]
    return figures | {"peak_mb": max(it.peak_mb for it in session.brokers)}


def compact(session: Session) -> Iterator[Json]:
    def timed() -> Json:
        write_twice(session, [0])
        session.sync(empties_page_cache=True)
        figures = compact_until_quiet(session)
        old_values = session.check("keyed")["superseded"]
        shown = {name: figures[name] for name in ("s", "written_mb", "cpu_s", "peak_mb")}
        return shown | {"removed_percent": 100 - 100 * old_values / session.row.size}

    yield session.runs(timed)


def compact_beside_writers(session: Session) -> Iterator[Json]:
    def timed() -> Json:
        write_twice(session, [0, 1, 2])
        session.sync()
        time.sleep(SETTLING_S)
        seconds = compact_until_quiet(session, live)["s"]
        figures = {"s": seconds} | live(seconds)
        return figures | {"removed_percent": 100 - 100 * session.check("keyed")["superseded"] / session.row.size}

    with session.live_writers() as live:
        yield session.runs(timed)


def owed(session: Session) -> Iterator[Json]:
    """The preferred leader is away while the others compact, and is made the leader as soon as it can be."""
    clients = {kind: session.client(kind) for kind in session.row.clients}

    def leads() -> bool:
        session.java("elect")
        return session.partitions()["keyed", 0].leader == 2

    def timed() -> list[Json]:
        write_twice(session, [2, 0, 1])
        for client in clients.values():
            session.read("keyed", client, seconds=0.5)
        with session.cluster.stop(session.brokers[2:]):
            compact_until_quiet(session)
        session.expect("broker 2 to answer", lambda: session.live_brokers(2))
        leads_after = {"leads_after_s": session.seconds_until(leads)}
        with ThreadPoolExecutor() as pool:
            readers = pool.map(lambda it: session.check("keyed", by=it), clients.values())
            return [{"longest_wait_s": it["longest_s"], "old_values": it["superseded"]} | leads_after for it in readers]

    for kind, runs in zip(clients, zip(*(timed() for _ in range(session.row.runs)))):
        yield {"client": kind} | listed(list(runs))


def erase(session: Session) -> Iterator[Json]:
    """A record expires beside a large topic, whose batches must then leave the shared files."""
    hurry = session.command(
        session.system, "settings", "set", "erasure.deadline.ms=1", "--bootstrap", session.address()
    )
    if session.is_kafka or subprocess.run(hurry, capture_output=True).returncode:
        yield {"erases": False}
        return
    session.create({"old": spread(12), "tiny": spread(1)})
    session.fill("old", session.row.size)
    session.write("tiny", records=1, bytes=200)
    shared = [file for broker in session.brokers for file in broker.data.rglob("journal-shared-*")]
    with session.live_writers() as live:
        used = session.usage()
        session.java("configure", topic="tiny", config={"retention.ms": 1})
        yield {"s": session.seconds_until(lambda: not any(file.exists() for file in shared))} | used() | live()
    session.check("old")
