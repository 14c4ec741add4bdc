"""How machines agree on a time without a leader: each shows when it became ready, and all take the latest."""

import socket
import threading
import time
from collections.abc import Sequence
from contextlib import suppress
from functools import partial

from shoal_rig.shell import until

FIRST_PORT = 9100
PATIENCE_S = 300


def show(port: int, text: str) -> None:
    """Tells it to whoever connects, for as long as this process runs."""
    listener = socket.create_server(("", port), backlog=1024)

    def serve() -> None:
        while True:
            with suppress(OSError), listener.accept()[0] as visitor:
                visitor.sendall(text.encode())

    threading.Thread(target=serve, daemon=True).start()


def shown(host: str, port: int, name: str) -> str:
    """Nothing, if the host is still ending a run of another name."""
    with socket.create_connection((host, port), timeout=2) as link, link.makefile() as stream:
        came, _, theirs = stream.read().partition(" ")
    return came if theirs == name else ""


class Meetings:
    """Every machine comes to each of them, in the same order."""

    def __init__(self, hosts: Sequence[str], name: str) -> None:
        self.hosts, self.name, self.port = hosts, name, FIRST_PORT

    def meet(self, is_ready: bool = True) -> float | None:
        """When the last machine came, unless one stayed away or could not get ready."""
        self.port += 1
        show(self.port, f"{time.time() if is_ready else 0} {self.name}")
        latest = 0.0
        for host in self.hosts:
            if not (came := float(until(PATIENCE_S, partial(shown, host, self.port, self.name)) or 0)):
                print(f"{host} did not get ready", flush=True)
                return None
            latest = max(latest, came)
        return latest
