"""Consumers of old data."""

from collections.abc import Callable, Iterator

from backlogs.session import Client, Json, Session, spread

CONSUMERS, LONGEST_READ_S = 16, 20


def warm_clients(session: Session) -> dict[str, Client]:
    """Gives the compilers of Java's consumer and of Kafka something to work on first."""
    session.create({"warm": spread(3)})
    session.fill("warm", 30)
    clients = {kind: session.client(kind) for kind in session.row.clients}
    for client in clients.values():
        session.read("warm", client, again=True, seconds=2)
    return clients


def crowd(session: Session) -> Iterator[Json]:
    """Each consumer reads its own part again and again, which stands for a backlog without end."""
    session.create({"old": [[0]]})
    session.fill("old", session.row.size)
    clients, parts = warm_clients(session), [(n / CONSUMERS, (n + 1) / CONSUMERS) for n in range(CONSUMERS)]
    with session.live_writers() as live:
        for kind, client in clients.items():
            readers = session.read("old", client, ranges=parts, again=True, seconds=10)
            rates = [it["bytes"] / 1e6 / it["s"] for it in readers]
            shares = {"mb_s": sum(rates), "least_mb_s": min(rates), "most_mb_s": max(rates)}
            yield {"client": kind, "longest_wait_s": max(it["longest_s"] for it in readers)} | shares | live()


def replay(session: Session) -> Iterator[Json]:
    return read_once(session, spread(session.row.partitions), cold=True)


def behind(session: Session) -> Iterator[Json]:
    return read_once(session, [[0, 1, 2]] * session.row.partitions, cold=False)


def read_once(session: Session, replicas: list[list[int]], cold: bool) -> Iterator[Json]:
    session.create({"old": replicas})
    session.fill("old", session.row.size)
    clients = warm_clients(session)
    if not cold:
        session.check("old")
    session.part_zones()

    def timed(client: Client, before: Callable[[], object] = lambda: None) -> Json:
        if cold:
            session.empty_page_cache()
        before()
        used = session.usage()
        [reader] = session.read("old", client, seconds=LONGEST_READ_S)
        spent, mb = used(), reader["bytes"] / 1e6
        return {
            "mb": round(mb),
            "mb_s": mb / reader["s"],
            "read_per_served": max(spent["read_mb"], spent["disk_read_mb"]) / mb,
            "cpu_s_per_gb": spent["cpu_s"] / mb * 1000,
        }

    # The brokers' costs are those of a read with nothing beside it.
    alone = {kind: timed(client) for kind, client in clients.items()}
    with session.live_writers() as live:
        for kind, client in clients.items():
            yield {"client": kind} | alone[kind] | {"beside_writers_mb_s": timed(client, live)["mb_s"]} | live()
