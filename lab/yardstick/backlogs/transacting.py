"""The rows about transactions."""

import json
import subprocess
import sys
import time
from collections.abc import Iterator

import systems
from shoal_rig.broker import Broker
from shoal_rig.shell import each

from backlogs.session import BUILT, HERE, Json, Session, spread

SETTLING_S, OUTAGE_S = 10, 20


def load(session: Session, verb: str, topic: str, number: int, client: str = "java") -> list[str]:
    program = systems.java(
        "-Xms1g", "-Xmx4g", "-XX:-UsePerfData", "-cp", f"{BUILT}:{systems.CLASSPATH}", "Transactions"
    )
    if client != "java":
        program = ["env", f"PYTHONPATH={BUILT.parent}/python-client", sys.executable, HERE / "commits.py"]
    servers = ",".join(f"{host}:{systems.CLIENT_PORT}" for host in session.cluster.bootstrap)
    backoff = [session.row.backoff_ms] if session.row.backoff_ms else []
    return session.command(*program, servers, verb, topic, session.widths[topic], number, *backoff)


def figures(session: Session, command: list[str]) -> Json:
    found: Json = json.loads(subprocess.check_output(command, timeout=session.row.patience_s))
    return found


def commits(session: Session) -> Iterator[Json]:
    session.create({client: spread(session.row.partitions) for client in session.row.clients})
    session.part_zones()
    for client in session.row.clients:
        found = figures(session, load(session, "commit", client, session.row.size, client))
        figures(session, load(session, "check", client, found.pop("commits")))
        yield {"client": client, **found}


def cost(session: Session) -> Iterator[Json]:
    session.create({"flow": spread(session.row.partitions)})
    session.part_zones()
    yield figures(session, load(session, "flow", "flow", session.row.size))


def rack_fails(session: Session) -> Iterator[Json]:
    """The coordinators are spread over all brokers, so the rack has a third of them, as it has of the leaders."""
    count = len(session.brokers)
    each(Broker.start, session.brokers[3:])
    session.expect("every broker", lambda: session.live_brokers() == count)
    session.create({"tail": [[(first + n) % count for n in range(3)] for first in range(session.row.partitions)]})
    with subprocess.Popen(
        load(session, "tail", "tail", session.row.size), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
    ) as tail:
        assert tail.stdout and tail.stdin
        tail.stdout.readline()
        time.sleep(SETTLING_S)
        print(file=tail.stdin, flush=True)
        with session.cluster.power([it for it in session.brokers if it.rack == 0]):
            time.sleep(OUTAGE_S)
        yield json.loads(tail.communicate(timeout=session.row.patience_s)[0])
