"""Consumers of old data."""

import time
from array import array
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from statistics import median

from backlogs.session import Client, Json, Session, listed, spread

CONSUMERS, LONGEST_READ_S = 16, 20
# A consumer that fetches ahead to the end of the log then waits out its own long poll. librdkafka goes 64 MB ahead.
UNREAD_MB = 80


def warm_clients(session: Session) -> dict[str, Client]:
    """Gives the compilers of Java's consumer and of Kafka something to work on first."""
    if not session.consumers:
        session.create({"warm": spread(3)})
        session.fill("warm", 30)
        session.consumers = {kind: session.client(kind) for kind in session.row.clients}
        for client in session.consumers.values():
            session.read("warm", client, again=True, seconds=2)
    return session.consumers


def crowd(session: Session) -> Iterator[Json]:
    """Each consumer reads its own part again and again, which stands for a backlog without end."""
    session.provide_old([[0]], session.row.size + UNREAD_MB)
    share = session.row.size / (session.row.size + UNREAD_MB) / CONSUMERS
    clients, parts = warm_clients(session), [(n * share, (n + 1) * share) for n in range(CONSUMERS)]

    def timed(client: Client) -> Json:
        readers = session.read("old", client, ranges=parts, again=True, seconds=4)
        rates = [it["bytes"] / 1e6 / it["s"] for it in readers]
        shares = {"mb_s": sum(rates), "least_mb_s": min(rates), "most_mb_s": max(rates)}
        return {"longest_wait_s": max(it["longest_s"] for it in readers)} | shares

    with session.live_writers() as live:
        for kind, client in clients.items():
            yield {"client": kind} | listed([timed(client) | live() for _ in range(session.row.runs)])


def replay(session: Session) -> Iterator[Json]:
    return read_once(session, spread(session.row.partitions), cold=True)


def behind(session: Session) -> Iterator[Json]:
    return read_once(session, [spread(3)[session.row.leader]] * session.row.partitions, cold=False)


def read_once(session: Session, replicas: list[list[int]], cold: bool) -> Iterator[Json]:
    session.provide_old(replicas, session.row.size, cached=not cold)
    clients = warm_clients(session)
    session.part_zones()

    def timed(client: Client, before: Callable[[], object] = lambda: None) -> Json:
        if cold:
            session.sync(empties_page_cache=True)
        before()
        used = session.usage()
        settings = {"max.partition.fetch.bytes": session.row.fetch_mb << 20}
        [reader] = session.read("old", client, seconds=LONGEST_READ_S, settings=settings)
        spent, mb = used(), reader["bytes"] / 1e6
        return {
            "mb_s": mb / reader["s"],
            "read_per_served": max(spent["read_mb"], spent["disk_read_mb"]) / mb,
            "cpu_s_per_gb": spent["cpu_s"] / mb * 1000,
        }

    # The brokers' costs are those of a read with nothing beside it.
    runs = range(session.row.runs)
    alone = {kind: listed([timed(client) for _ in runs]) for kind, client in clients.items()}
    if not session.row.beside_writers:
        yield from ({"client": kind} | figures for kind, figures in alone.items())
        return
    with session.live_writers() as live:
        for kind, client in clients.items():
            beside = [{"beside_writers_mb_s": timed(client, live)["mb_s"]} | live() for _ in runs]
            yield {"client": kind} | alone[kind] | listed(beside)


class Tailing:
    """A writer of records that bear their time, and consumers at the end of its topic."""

    def __init__(self, session: Session, replicas: list[list[int]]) -> None:
        session.create({"new": replicas})
        session.part_zones()
        self.session, self.writer = session, session.client("java")
        self.runs: list[Json] = []
        stamped: Json = {"bytes": 1000, "stamped": True, "settings": {"linger.ms": 0}}
        session.write("new", self.writer, "begin_writing", rate=session.row.size, **stamped)

    def read(self, client: Client, seconds: int, rack: str) -> Json:
        call = {"partitions": self.session.row.partitions, "seconds": seconds, "settings": {"client.rack": rack}}
        run = client("tail", topic="new", **call)
        self.runs.append(run)
        return run

    def check(self) -> None:
        self.writer("end_writing")
        folder = self.session.cluster.folder / "ledgers"
        ledgers = [array("I", (folder / f"new-{it}").read_bytes()) for it in range(self.session.row.partitions)]
        for run in self.runs:
            due: dict[int, int] = {}
            for partition, offset, checksum, _ in run["records"]:
                assert offset == due.get(partition, offset) and ledgers[partition][offset] == checksum
                due[partition] = offset + 1
            assert len(due) == len(ledgers)


def in_rack(session: Session) -> Iterator[Json]:
    """Clients are next to every broker here, so a consumer saves no time by staying in its rack."""

    def ages(name: str, run: Json) -> Json:
        # The first quarter includes finding the brokers.
        ms = sorted(age for *_, age in run["records"][len(run["records"]) // 4 :])
        return {f"{name}_p50_ms": ms[len(ms) // 2], f"{name}_p99_ms": ms[len(ms) * 99 // 100]}

    tailing = Tailing(session, spread(session.row.partitions))
    for kind in session.row.clients:
        client = session.client(kind)
        tailing.read(client, 10 if session.is_kafka else 4, "rack1")
        anywhere, local = tailing.read(client, 8, ""), tailing.read(client, 8, "rack1")
        percent = 100 * local["bytes"].get("1", 0) / sum(local["bytes"].values())
        yield {"client": kind, "percent_in_rack": percent} | ages("leader", anywhere) | ages("rack", local)
    tailing.check()


def rack_fails(session: Session) -> Iterator[Json]:
    """The broker in the consumers' rack leads nothing, so only they are held up for long."""
    tailing = Tailing(session, [[0, 1, 2]] * session.row.partitions)
    clients = {kind: session.client(kind) for kind in session.row.clients}
    for fault, seconds in {"stop": 15, "kill": 15, "isolate": 15, "power": 80}.items():
        session.expect("all copies", session.in_sync)
        with ThreadPoolExecutor() as pool:
            begun = {kind: pool.submit(tailing.read, it, 3 + seconds, "rack1") for kind, it in clients.items()}
            time.sleep(3)
            with getattr(session.cluster, fault)([session.brokers[1]]):
                runs = {kind: it.result() for kind, it in begun.items()}
        for kind, run in runs.items():
            has_resumed = len(run["records"]) > 0.8 * (3 + seconds) * session.row.size
            longest_s = max(age for *_, age in run["records"]) / 1000 if has_resumed else float("inf")
            kb_in_rack = run["bytes"].get("1", 0) // 1000
            yield {"client": kind, "fault": fault, "kb_in_rack": kb_in_rack, "longest_wait_s": longest_s}
    tailing.check()


def by_time(session: Session) -> Iterator[Json]:
    session.create({"old": spread(session.row.partitions)})
    began = time.time()
    session.fill("old", session.row.size)
    took = time.time() - began
    session.part_zones()
    call = {"topic": "old", "partitions": session.row.partitions, "settings": {"max.partition.fetch.bytes": 1}}
    # The first ten warm the compilers up.
    moments = [began + took * (7 * turn % 20) / 20 for turn in range(20)]
    ms = [session.java("find", unix_ms=int(it * 1000), **call)["ms"] for it in moments][10:]
    yield {"median_ms": median(ms), "longest_ms": max(ms)}
