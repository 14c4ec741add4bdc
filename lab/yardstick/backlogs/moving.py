"""Replicas that catch up or move, and leaders that return."""

import os
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import nullcontext

from shoal_rig.network import on_host

from backlogs.session import SETTLING_S, Json, Session, listed, spread

TOPIC_PARTITIONS = 100


def synced_mb_s(session: Session) -> float:
    """What the disk takes, with a sync after every 16 MB."""
    block, began = os.urandom(16 * 10**6), time.monotonic()
    with open(session.cluster.folder / "synced", "wb", buffering=0) as file:
        for _ in range(16):
            file.write(block)
            os.fdatasync(file)
        return file.tell() / 1e6 / (time.monotonic() - began)


def await_return(session: Session) -> None:
    """Times count from here, which leaves out the start of Kafka's virtual machine. Kafka may copy before it answers."""

    def received() -> int:
        devices = subprocess.check_output(on_host("broker2", session.cluster.load_cores, ["cat", "/proc/net/dev"]))
        return sum(int(line.split(b":")[1].split()[0]) for line in devices.splitlines()[2:])

    before = received()
    answering = ThreadPoolExecutor(1).submit(session.seconds_until, lambda: session.live_brokers(2))
    session.expect("broker 2 to return", lambda: answering.done() or received() > before + 5e6)


def await_absence(session: Session) -> None:
    """Shoal keeps an absent broker in the in-sync set of a partition until that is written to."""
    session.expect("other leaders", lambda: all(it.leader in (0, 1) for it in session.partitions("old").values()))
    session.write("old", records=session.widths["old"], bytes=200)
    session.expect("broker 2 to leave", lambda: all(2 not in it.isr for it in session.partitions("old").values()))


def check_copy(session: Session) -> None:
    """Reads all that broker 2 holds."""
    session.expect("every copy", session.in_sync)
    session.join_zones()
    before = {name: list(it.replicas) for name, it in session.partitions("old").items()}
    reorder(session, dict.fromkeys(before, [2, 0, 1]))
    session.check("old")
    reorder(session, before)


def reorder(session: Session, replicas: dict[tuple[str, int], list[int]]) -> None:
    def have_moved() -> bool:
        session.java("elect")
        return all(it.leader == replicas[name][0] for name, it in session.partitions("old").items())

    session.java("move", moves=[(*name, it) for name, it in replicas.items()])
    session.expect("the preferred leaders", have_moved)


def rebuild(session: Session, has_writers: bool = True) -> Iterator[Json]:
    session.provide_old(spread(session.row.partitions), session.row.size, cached=True)
    disk_mb_s = synced_mb_s(session)
    session.part_zones()

    def timed(live: Callable[[], Json]) -> Json:
        with session.cluster.stop(session.brokers[2:]), session.cluster.wipe(session.brokers[2:]):
            await_absence(session)
            subprocess.run(["sync", session.cluster.folder], check=True)  # Discarding its blocks stalls the others.
            time.sleep(0 if session.is_kafka else 1.2)  # Shoal takes its writers to be live for a second.
        await_return(session)
        live()
        used, seconds = session.usage(), session.seconds_until(session.in_sync)
        return {"s": seconds, "mb_s": session.row.size / seconds, "cpu_s": used()["cpu_s"]} | live()

    with session.live_writers() if has_writers else nullcontext(dict[str, float]) as live:
        runs = [timed(live)]
        while len(runs) < session.row.runs and runs[-1]["s"] < float("inf"):
            runs.append(timed(live))
        yield listed(runs) | {"disk_mb_s": disk_mb_s}
    if runs[-1]["s"] < float("inf"):
        check_copy(session)


def rebuild_alone(session: Session) -> Iterator[Json]:
    return rebuild(session, has_writers=False)


def away(session: Session) -> Iterator[Json]:
    session.part_zones()
    session.delete("old")
    session.create({"old": [[0, 1, 2]]})
    writer, large = session.client("java"), {"batch.size": 10**6, "linger.ms": 30}
    session.write("old", writer, "begin_writing", rate=3000, bytes=10_000, producers=6, settings=large)

    def timed() -> Json:
        with session.cluster.stop(session.brokers[2:]):
            left = time.monotonic()
            time.sleep(session.row.size)
        await_return(session)
        away_s, _, _ = time.monotonic() - left, live(), writer("waits")
        seconds = session.seconds_until(session.in_sync)
        return {"s": seconds, "away_s": away_s, "load_mb_s": writer("waits")["records"] / 100 / seconds} | live()

    with session.live_writers() as live:
        yield session.runs(timed)
        writer("end_writing")
    check_copy(session)


def many_small(session: Session) -> list[str]:
    topics = [f"old{n}" for n in range(session.row.size // TOPIC_PARTITIONS)]
    session.create(dict.fromkeys(topics, spread(TOPIC_PARTITIONS)))
    for topic in topics:
        session.write(topic, records=TOPIC_PARTITIONS, bytes=200)
    return topics


def drain(session: Session) -> Iterator[Json]:
    """Brokers 0 and 3 share a rack, and pass its replicas to and fro. Kafka has no such command, and is told each move."""
    pair = [0, 3]

    def tell_shoal(*words: object) -> None:
        if not session.is_kafka:
            command = session.command(session.system, "drain", *words, "--bootstrap", session.address())
            subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def timed() -> Json:
        (full, empty), found = pair, session.partitions()
        moves = [(*name, [empty if node == full else node for node in it.replicas]) for name, it in found.items()]
        live()
        began = time.monotonic()
        if session.is_kafka:
            session.java("move", moves=moves)
        tell_shoal(empty, "--cancel")
        tell_shoal(full, "--no-wait")
        asking_s = time.monotonic() - began
        seconds = session.seconds_until(lambda: all(full not in it.replicas for it in session.partitions().values()))
        figures = {"s": asking_s + seconds} | live()
        pair.reverse()
        time.sleep(SETTLING_S)
        return figures

    if session.brokers[3].process:
        tell_shoal(0, "--cancel")
    else:
        session.brokers[3].start()
    session.expect("broker 3", lambda: session.live_brokers() == session.live_brokers(3) == 4)
    tell_shoal(3, "--no-wait")
    topics = many_small(session)
    with session.live_writers() as live:
        yield session.runs(timed)
    check_small(session, topics)


def leaders(session: Session) -> Iterator[Json]:
    topics = many_small(session)

    def led() -> int:
        return sum(it.leader == 2 for it in session.partitions("old").values())

    def timed() -> Json:
        session.expect("every copy", session.in_sync)
        with session.cluster.kill(session.brokers[2:]):
            session.expect("other leaders", lambda: not led())
        await_return(session)
        live()
        return {"s": session.seconds_until(lambda: led() >= session.row.size * 0.32)} | live()

    with session.live_writers() as live:
        yield session.runs(timed)
    check_small(session, topics)


def check_small(session: Session, topics: list[str]) -> None:
    for topic in topics:
        session.check(topic, settings={"fetch.max.wait.ms": 1})
