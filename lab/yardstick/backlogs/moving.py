"""Replicas that catch up or move, and leaders that return."""

import os
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import nullcontext

from backlogs.session import Json, Session, listed, spread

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
    """Times count from here, which leaves out the start of Kafka's virtual machine."""
    session.expect("broker 2 to answer", lambda: session.live_brokers(2))


def await_absence(session: Session) -> None:
    """Shoal keeps an absent broker in the in-sync set of a partition until that is written to."""
    session.expect("other leaders", lambda: all(it.leader in (0, 1) for it in session.partitions("old").values()))
    session.write("old", records=session.widths["old"], bytes=200)
    session.expect("broker 2 to leave", lambda: all(2 not in it.isr for it in session.partitions("old").values()))


def check_copy(session: Session) -> None:
    """Reads all that broker 2 holds."""
    session.expect("every copy", session.in_sync)
    if session.row.ms:
        session.cluster.set_round_trips(0)
    session.java("move", moves=[(*it, [2, 0, 1]) for it in session.partitions("old")])

    def leads() -> bool:
        session.java("elect")
        return all(it.leader == 2 for it in session.partitions("old").values())

    session.expect("broker 2 to lead", leads)
    session.check("old")


def rebuild(session: Session, has_writers: bool = True) -> Iterator[Json]:
    session.create({"old": spread(session.row.partitions)})
    session.fill("old", session.row.size)
    session.check("old")
    disk_mb_s = synced_mb_s(session)
    session.part_zones()
    if has_writers and session.row.ms:
        time.sleep(7)  # BBR believes in a connection's old round trip for 10 s.

    def timed(live: Callable[[], Json]) -> Json:
        with session.cluster.stop(session.brokers[2:]), session.cluster.wipe(session.brokers[2:]):
            await_absence(session)
            subprocess.run(["sync", session.cluster.folder], check=True)  # Discarding its blocks stalls the others.
            time.sleep(1.2)  # A broker takes its writers to be live for a second.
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
    session.create({"old": [[0, 1, 2]]})
    writer, large = session.client("java"), {"batch.size": 10**6, "linger.ms": 30}
    session.write("old", writer, "begin_writing", rate=3000, bytes=10_000, producers=6, settings=large)
    with session.live_writers() as live:
        with session.cluster.stop(session.brokers[2:]):
            left = time.monotonic()
            time.sleep(session.row.size)
        await_return(session)
        away_s, _, _ = time.monotonic() - left, live(), writer("waits")
        seconds = session.seconds_until(session.in_sync)
        yield {"s": seconds, "away_s": away_s, "load_mb_s": writer("waits")["records"] / 100 / seconds} | live()
        writer("end_writing")
    check_copy(session)


def many_small(session: Session) -> list[str]:
    topics = [f"old{n}" for n in range(session.row.size // TOPIC_PARTITIONS)]
    session.create(dict.fromkeys(topics, spread(TOPIC_PARTITIONS)))
    for topic in topics:
        session.write(topic, records=TOPIC_PARTITIONS, bytes=200)
    return topics


def drain(session: Session) -> Iterator[Json]:
    """Broker 3 is in broker 0's rack. Kafka has no such command, and is told each move."""
    topics = many_small(session)
    with session.live_writers() as live:
        session.brokers[3].start()
        session.expect("broker 3", lambda: session.live_brokers() == session.live_brokers(3) == 4)
        moves = [(*name, [node or 3 for node in it.replicas]) for name, it in session.partitions().items()]
        live()
        began = time.monotonic()
        if session.is_kafka:
            session.java("move", moves=moves)
        else:
            command = session.command(session.system, "drain", 0, "--no-wait", "--bootstrap", session.address())
            subprocess.run(command, check=True, capture_output=True)
        asking_s = time.monotonic() - began
        seconds = session.seconds_until(lambda: all(0 not in it.replicas for it in session.partitions().values()))
        yield {"s": asking_s + seconds} | live()
    check_small(session, topics)


def leaders(session: Session) -> Iterator[Json]:
    topics = many_small(session)

    def led() -> int:
        return sum(it.leader == 2 for it in session.partitions("old").values())

    with session.live_writers() as live:
        with session.cluster.kill(session.brokers[2:]):
            session.expect("other leaders", lambda: not led())
        await_return(session)
        live()
        yield {"s": session.seconds_until(lambda: led() >= session.row.size * 0.32)} | live()
    check_small(session, topics)


def check_small(session: Session, topics: list[str]) -> None:
    """A consumer that closes waits for its last fetch."""
    for topic in topics:
        session.check(topic, settings={"fetch.max.wait.ms": 1})
