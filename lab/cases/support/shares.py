"""Stock members of share groups, and the record of what they did.

Each takes a record's value for an order. It rejects "reject", always releases "poison", releases "retry" once, and accepts
anything else. Java also holds "overrun" for 4 s the first time, and renews "renew" for that long.
"""

import subprocess
import sys
from collections import defaultdict
from dataclasses import dataclass

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource
from shoal_rig.shell import until
from support.kafka import JAVA
from support.paths import PROGRAMS, TARGET
from support.rig import Cluster
from support.stock_clients import build_go, server_list, servers

TAKES_LETTERS = "errors.deadletterqueue.group.enable=true"
LETTERS = {"errors_deadletterqueue_topic_name": "dlq", "errors_deadletterqueue_copy_record_enable": "true"}

WORKERS = PROGRAMS / "shares"
Place = tuple[int, int]


@dataclass(frozen=True)
class Event:
    """A delivery ("got"), or a verdict on one along with the broker's answer."""

    process: str
    deed: str
    place: Place
    delivery: int
    ms: int
    outcome: str = ""


class Workers:
    def __init__(self, cluster: Cluster, group: str = "g", topic: str = "t") -> None:
        self.cluster, self.words = cluster, [server_list(cluster), group, topic]
        self.folder = cluster.folder / f"workers-{group}"
        self.folder.mkdir()
        self.running: list[subprocess.Popen[bytes]] = []

    def start(self, client: str = "Java", members: int = 1, *settings: str) -> subprocess.Popen[bytes]:
        if client == "Java":
            java = ["java", "-Xmx300m", "-XX:TieredStopAtLevel=1", "-XX:-UsePerfData", "-cp", f"{TARGET}/java-client/*"]
            line = [*java, str(WORKERS / "Worker.java"), *self.words, str(members), *settings]
        elif client == "librdkafka":
            line = [sys.executable, str(WORKERS / "worker.py"), *self.words]
        else:
            line = [build_go(self.cluster, (WORKERS / "worker.go").read_text()), *self.words]
        name = f"{client}-{len(self.running)}"
        with open(self.folder / name, "w") as out, open(self.cluster.folder / f"{name}.log", "a") as log:
            self.running.append(subprocess.Popen(line, stdin=subprocess.PIPE, stdout=out, stderr=log))
        return self.running[-1]

    def stop(self) -> None:
        for process in self.running:
            if process.returncode is None:
                process.communicate(timeout=60)

    def events(self) -> list[Event]:
        lines = [
            [file.name, *line.split()] for file in self.folder.iterdir() for line in file.read_text().split("\n")[:-1]
        ]
        events = [Event(by, deed, (int(p), int(o)), int(n), int(ms), *rest) for by, deed, p, o, n, ms, *rest in lines]
        return sorted(events, key=lambda it: it.ms)

    def stories(self) -> dict[Place, list[str]]:
        """For each record, such as ["got 1", "release 1 ok", "got 2", "accept 2 ok"]."""
        stories = defaultdict(list)
        for it in sorted(self.events(), key=lambda it: it.delivery):
            if (told := f"{it.deed} {it.delivery} {it.outcome}".strip()) not in stories[it.place][-1:]:
                stories[it.place].append(told)
        return dict(stories)

    def settled(self) -> set[Place]:
        return {it.place for it in self.events() if it.deed in ("accept", "reject") and it.outcome == "ok"}

    def unless_told(self, due: dict[Place, list[str]], seconds: float = 60) -> str | None:
        """The stories must come to be these, and stay so."""
        until(seconds, lambda: self.stories() == due)
        until(1.5, lambda: self.stories() != due)
        told = self.stories()
        wrong = sorted(place for place in due.keys() | told.keys() if due.get(place) != told.get(place))
        return f"{len(wrong)} records differ: {wrong[0]} had {told.get(wrong[0])}" if wrong else None


def configure_group(cluster: Cluster, group: str = "g", **configs: object) -> None:
    """A name has _ for each dot. The group begins at the earliest record unless it is told otherwise."""
    given = {"share_auto_offset_reset": "earliest", **configs}
    operation, admin = AlterConfigOpType.SET, AdminClient(servers(cluster))
    entries = [ConfigEntry(k.replace("_", "."), str(v), incremental_operation=operation) for k, v in given.items()]
    for done in admin.incremental_alter_configs([ConfigResource("group", group, incremental_configs=entries)]).values():
        done.result(30)


def order(cluster: Cluster, values: list[str], partition: int = 0, keys: list[str] | None = None) -> None:
    writer = Producer({**servers(cluster), "enable.idempotence": True, "linger.ms": 50})
    for at, value in enumerate(values):
        writer.produce("t", value, keys[at] if keys else None, partition)
    assert writer.flush(30) == 0, "the orders were not written"


def kafka_tool(cluster: Cluster, tool: str, words: str) -> str:
    line = [*JAVA, f"org.apache.kafka.tools.{tool}", "--bootstrap-server", server_list(cluster), *words.split()]
    return subprocess.run(line, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, timeout=120).stdout
