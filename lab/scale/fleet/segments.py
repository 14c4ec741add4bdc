"""The packets that a machine has sent on its TCP connections, by what each connection is for."""

import re
import subprocess
from collections import Counter
from collections.abc import Iterator

from shoal_rig.client import CLIENT_PORT

# The brokers of a machine have a port for clients and one for peers each, in turn, from CLIENT_PORT.
PORTS = range(CLIENT_PORT, CLIENT_PORT + 40)


class Segments:
    def __init__(self) -> None:
        self.before: Counter[tuple[str, str]] = Counter()

    def since_last(self) -> dict[str, int]:
        """A connection that has ended meanwhile is missed."""
        now = Counter(dict(totals()))
        sent: Counter[str] = Counter()
        for (name, _), count in (now - self.before).items() if self.before else ():
            sent[f"sent {name}"] += count
        self.before = now
        return dict(sent)


def totals() -> Iterator[tuple[tuple[str, str], int]]:
    for line in subprocess.check_output(["ss", "-tinHO", "state", "established"], text=True).splitlines():
        ends = line.split()[2:4]
        here, there = (int(end.rpartition(":")[2]) for end in ends)
        figures = Counter({name: int(number) for name, number in re.findall(r"(\w+):(\d+)", line)})
        if here in PORTS or there in PORTS:
            kind = kind_of(here, there, figures["bytes_sent"] > figures["bytes_received"])
            yield (f"{kind}, data", " ".join(ends)), figures["data_segs_out"]
            yield (f"{kind}, bare ACKs", " ".join(ends)), figures["segs_out"] - figures["data_segs_out"]


def kind_of(here: int, there: int, sends_more: bool) -> str:
    """A producer sends more bytes than it gets, and a reader fewer."""
    if ((here if here in PORTS else there) - CLIENT_PORT) % 2:
        return "between brokers"
    if here in PORTS:
        return "to readers" if sends_more else "to producers"
    return "by producers" if sends_more else "by readers"
