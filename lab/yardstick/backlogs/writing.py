"""Producers that wait: for each record, or for the end of a file."""

import os
import subprocess
import time
from collections.abc import Iterator
from functools import partial

from backlogs.session import Json, Session, spread


def lone(session: Session) -> Iterator[Json]:
    session.create({"lone": [[0, 1, 2]]})
    clients = {kind: session.client(kind) for kind in session.row.clients}
    call = dict(bytes=200, one_by_one=True, settings={"linger.ms": 0, "enable.idempotence": True})
    for client in clients.values():
        session.write("lone", client, records=5000 if session.is_kafka else 500, **call)
        client("waits")
    session.part_zones()
    for kind, client in clients.items():
        session.write("lone", client, records=session.row.size, **call)
        waits = client("waits")
        yield {"client": kind, "p50_ms": waits["p50_ms"], "p99_ms": waits["p99_ms"]}
    session.check("lone")


def lines(session: Session) -> Iterator[Json]:
    file, at = session.cluster.folder / "lines", session.address()
    written = [f"{n}:{os.urandom(46).hex()}" for n in range(session.row.size)]
    file.write_text("\n".join(written) + "\n")

    def timed(keyed: bool) -> Json:
        tools = {"kcat": ["kcat", "-P", "-b", at, *["-K:"] * keyed, "-t"]}
        if not session.is_kafka:
            tools["shoal"] = [session.system, "produce", "--bootstrap", at, *["-s:"] * keyed]
        figures = {}
        for tool, words in tools.items():
            session.delete("lines")
            session.create({"lines": spread(session.row.partitions)})
            began = time.monotonic()
            with open(file) as source:
                subprocess.run(session.command(*words, "lines"), stdin=source, check=True, capture_output=True)
            figures[f"{tool}_s"] = time.monotonic() - began
            read = session.command("kcat", "-Ceq", "-b", at, "-t", "lines", "-Xqueued.min.messages=10000000")
            found = subprocess.check_output([*read, *["-K:"] * keyed], text=True).splitlines()
            assert len(found) == len(written) and set(found) == set(written), f"{tool} has written other lines"
        return figures

    session.part_zones()
    for keyed in False, True:
        yield {"keyed": keyed} | session.runs(partial(timed, keyed))
