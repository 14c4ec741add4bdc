"""One row's cluster and clients, and what the rows ask of them."""

import json
import os
import resource
import ssl
import struct
import subprocess
import sys
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any, NamedTuple

import probe
import systems
from cluster import Cluster
from shoal_rig.codec import view
from shoal_rig.network import on_host
from shoal_rig.shell import compile_library, run
from zones import Zones

Json = dict[str, Any]
HERE = Path(__file__).resolve().parent
BUILT = systems.HERE.parents[1] / "target/backlog"
CLIENTS = ("java", "librdkafka")
# Kafka's timers are shortened, so that a row times its work and not its sleep.
PROMPT_KAFKA = {
    "log.cleaner.backoff.ms": 100,
    "log.segment.delete.delay.ms": 0,
    "log.initial.task.delay.ms": 1000,
    "leader.imbalance.check.interval.seconds": 3,
}
# So are the consumers'. One waits out its last fetch at the end of a log, and librdkafka rests whenever its queue is full.
PROMPT_CONSUMER = {"fetch.max.wait.ms": 20, "fetch.queue.backoff.ms": 5}
# With its stock buffers Kafka copies 2.5 MB a second over 40 ms.
FAR_KAFKA = {
    "socket.send.buffer.bytes": -1,
    "socket.receive.buffer.bytes": -1,
    "replica.socket.receive.buffer.bytes": -1,
    "replica.fetch.max.bytes": 10 << 20,
}
RACK_AWARE_KAFKA = {"replica.selector.class": "org.apache.kafka.common.replica.RackAwareReplicaSelector"}
TLS_KAFKA = {
    "listener.security.protocol.map": "PLAINTEXT:SSL,CONTROLLER:PLAINTEXT",
    "inter.broker.listener.name": "PLAINTEXT",
    "ssl.keystore.type": "PEM",
    "ssl.truststore.type": "PEM",
}
LIVE_RATE, SETTLING_S, USUAL_S = 2000, 1, 3


class Row(NamedTuple):
    about: str
    measure: Callable[[Any], Iterator[Json]]
    size: int  # of the small run, in the unit that `about` names
    partitions: int = 1
    batch_kb: int = 100  # 0 for batches of one record of 200 bytes
    ms: float = 0  # the round trip between brokers
    far_ms: float = 0  # and to the last of them
    brokers: int = 3
    leader: int = 0  # of a consumer that is behind; the first broker is usually the controller
    fetch_mb: int = 1  # of one partition, for a replay
    beside_writers: bool = True
    preload: str = ""  # the source of a library that slows the brokers' disks
    mixed: bool = False  # keys are uneven, and every segment has old values
    backoff_ms: int | None = None  # of the retries of clients, and of Kafka's within a transaction
    floating_ips: bool = False
    tls: bool = False  # for clients, and between brokers
    runs: int = 3  # in one cluster
    cluster: str = ""  # neighbouring rows that name the same one share it
    needs_kcat: bool = False
    patience_s: float = 200
    clients: Sequence[str] = CLIENTS


def prepare() -> None:
    systems.prepare()
    run("javac", "-proc:none", "-cp", systems.CLASSPATH, "-d", BUILT, HERE / "Client.java", HERE / "Transactions.java")


class Client:
    def __init__(self, kind: str, cluster: Cluster, cores: Sequence[int]) -> None:
        if kind == "java":
            options = ["-Xms1g", "-Xmx4g", "-XX:ActiveProcessorCount=4", "-XX:-UsePerfData"]
            command = systems.java(*options, "-cp", f"{BUILT}:{systems.CLASSPATH}", "Client")
        else:
            command = ["env", f"PYTHONPATH={BUILT.parent}/python-client", sys.executable, HERE / "librdkafka.py"]
        servers = ",".join(f"{host}:{systems.CLIENT_PORT}" for host in cluster.bootstrap)
        command = on_host("clients", cores, [*command, servers, cluster.folder / "ledgers"])
        command += [str(cluster.certificate)] if cluster.certificate else []
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def __call__(self, verb: str, **call: Any) -> Json:
        assert self.process.stdout
        print(json.dumps({"verb": verb, **call}), file=self.process.stdin, flush=True)
        return json.loads(self.process.stdout.readline() or sys.exit(f"the client failed to {verb}"))


class Session:
    """It runs in a namespace of its own, whose end is that of every process."""

    def __init__(self, system: str, rows: Sequence[Row], data: Path, logs: Path) -> None:
        row, self.has_far_broker = rows[0], any(it.far_ms for it in rows)
        self.system, self.row, self.is_kafka = system, row, system in systems.KAFKAS
        shape = {"brokers": row.brokers, "racks": 3, "floating_ips": row.floating_ips}
        self.cluster = (Zones if any(it.ms for it in rows) else Cluster)(system, shape, data, logs)
        self.brokers = self.cluster.brokers
        # Live writers must not wait for a core behind the consumers or the switches.
        cores = self.cluster.load_cores
        self.writers_cores, self.cluster.load_cores = cores[: len(cores) // 4], cores[len(cores) // 4 :]
        self.widths: dict[str, int] = {}
        # What one row leaves for the next: the topic `old`, and clients whose compilers have done their work.
        self.old: tuple[list[list[int]], int, int] | None = None
        self.consumers: dict[str, Client] = {}
        self.writers: dict[str, Client] = {}

    def start(self) -> None:
        resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
        if self.is_kafka:
            systems.KAFKAS[self.system] |= PROMPT_KAFKA | RACK_AWARE_KAFKA | (FAR_KAFKA if self.has_far_broker else {})
            if self.row.backoff_ms:
                systems.KAFKAS[self.system]["add.partitions.to.txn.retry.backoff.ms"] = self.row.backoff_ms
        (self.cluster.folder / "ledgers").mkdir()
        self.cluster.build()
        if self.row.preload:
            compile_library(self.cluster.folder / "slow.so", HERE / self.row.preload)
            for broker in self.brokers:
                broker.environment["LD_PRELOAD"] = str(self.cluster.folder / "slow.so")
        if self.row.tls:
            self.encrypt()
        self.cluster.found(self.brokers[:3])
        self.java = self.client("java")
        self.expect("three brokers", lambda: all(self.live_brokers(node) == 3 for node in range(3)))

    def measure(self, row: Row) -> Iterator[Json]:
        self.row = row
        self.join_zones()
        self.delete(*self.widths.keys() - {"old"})
        yield from row.measure(self)
        ended = [it.name for it in self.brokers if it.process and it.process.poll() is not None]
        assert not ended, f"{ended} ended by themselves"

    def encrypt(self) -> None:
        self.cluster.certify()
        certificate, both = Path(str(self.cluster.certificate)), self.cluster.folder / "both.pem"
        probe.tls = ssl.create_default_context(cafile=certificate)
        if self.is_kafka:
            both.write_text((self.cluster.folder / "key.pem").read_text() + certificate.read_text())
            files = {"ssl.keystore.location": both, "ssl.truststore.location": certificate}
            systems.KAFKAS[self.system] |= TLS_KAFKA | files

    def client(self, kind: str, cores: Sequence[int] = ()) -> Client:
        return Client(kind, self.cluster, cores or self.cluster.load_cores)

    def command(self, *words: Any) -> list[str]:
        return on_host("clients", self.cluster.load_cores, list(map(str, words)))

    def address(self) -> str:
        return f"{self.brokers[1].host}:{systems.CLIENT_PORT}"

    def part_zones(self) -> None:
        """Rows call this once their data is written."""
        if self.row.ms:
            self.cluster.set_round_trips(self.row.ms, self.row.far_ms)

    def join_zones(self) -> None:
        if isinstance(self.cluster, Zones):
            self.cluster.set_round_trips(0)

    def live_brokers(self, asked: int = 1) -> int:
        return len(view(probe.ask(self.brokers[asked].host, 3, 7, bytes(5)).data).brokers)

    def partitions(self, prefix: str = "") -> dict[tuple[str, int], Any]:
        found = probe.view(self.brokers[1].host).partitions
        return {(topic, n): it for (topic, n), it in found.items() if topic.startswith(prefix)}

    def in_sync(self) -> bool:
        found = [it for (topic, _), it in self.partitions().items() if topic in self.widths]
        whole = sum(it.leader >= 0 and len(it.isr) == len(it.replicas) for it in found)
        return whole == sum(self.widths.values())

    def seconds_until(self, holds: Callable[[], object]) -> float:
        """Infinite if the row's patience ran out."""
        began = time.monotonic()
        while time.monotonic() < began + self.row.patience_s:
            with suppress(OSError, struct.error):
                if holds():
                    return time.monotonic() - began
            time.sleep(0.02)
        return float("inf")

    def expect(self, what: str, holds: Callable[[], object]) -> None:
        if self.seconds_until(holds) == float("inf"):
            sys.exit(f"waited in vain for {what}")

    def create(self, topics: dict[str, list[list[int]]], config: Json | None = None) -> None:
        """Takes the replicas of each partition."""
        for topic, replicas in topics.items():
            least = {"min.insync.replicas": min(len(replicas[0]), 2)}
            self.java("create", topic=topic, replicas=replicas, config=least | (config or {}))
            self.widths[topic] = len(replicas)
        self.expect("the new topics", self.in_sync)
        # A producer may never get past a first batch that has come too early for Kafka's leader.
        for topic in topics if self.is_kafka else ():
            self.java("await_leaders", topic=topic, partitions=self.widths[topic])

    def delete(self, *topics: str) -> None:
        if topics := tuple(it for it in topics if self.widths.pop(it, 0)):
            self.java("delete", topics=topics)
            self.expect("topics to go", lambda: all(topic not in topics for topic, _ in self.partitions()))
        for ledger in (self.cluster.folder / "ledgers").iterdir():
            if ledger.name.rsplit("-", 1)[0] in topics:
                ledger.unlink()

    def provide_old(self, replicas: list[list[int]], mb: int, cached: bool = False) -> None:
        """Fills the topic `old`, unless the last row has left just such a one."""
        if self.old != (wanted := (replicas, mb, self.row.batch_kb)):
            self.delete("old")
            self.create({"old": replicas})
            self.fill("old", mb)
            self.old = wanted
            self.sync()
            if cached:
                self.check("old")

    def write(self, topic: str, by: Client | None = None, verb: str = "write", **call: Any) -> None:
        (by or self.java)(verb, topic=topic, partitions=self.widths[topic], **call)

    def fill(self, topic: str, mb: int) -> None:
        """With batches of the row's size."""
        if self.row.batch_kb:
            full = {"batch.size": self.row.batch_kb * 1010, "linger.ms": 1000, "buffer.memory": 256 << 20}
            self.write(topic, records=mb * 100, bytes=10_000, producers=2, settings=full)
            return
        # An idempotent producer has five requests in flight at most, and Kafka takes one at a time.
        single = {"batch.size": 1, "linger.ms": 0, "enable.idempotence": False, "acks": 1, "buffer.memory": 1 << 20}
        single["max.in.flight.requests.per.connection"] = 200
        self.write(topic, records=mb * 10**6 // 270, bytes=200, producers=4, settings=single)

    def read(self, topic: str, by: Client | None = None, **changes: Any) -> list[Json]:
        """What each consumer got. A wrong or missing record ends the run."""
        call = dict(ranges=[(0, 1)], seconds=self.row.patience_s, again=False)
        changes["settings"] = PROMPT_CONSUMER | changes.get("settings", {})
        return (by or self.java)("read", topic=topic, partitions=self.widths[topic], **call | changes)["readers"]

    def check(self, topic: str, **changes: Any) -> Json:
        [reader] = self.read(topic, **changes)
        assert reader["whole"], f"{topic} could not be read to its end"
        return reader

    @contextmanager
    def live_writers(self) -> Iterator[Callable[..., Json]]:
        """Gives a function that tells their p99 since it was last called, or for so many seconds from then, and their usual one."""
        is_warm, kinds = bool(self.writers), self.row.clients
        writers = self.writers = self.writers or {kind: self.client(kind, self.writers_cores) for kind in kinds}
        self.create({f"live-{kind}": spread(6) for kind in kinds})
        call: Json = dict(rate=LIVE_RATE / len(kinds), bytes=200, settings={"linger.ms": 0, "enable.idempotence": True})
        for kind, writer in writers.items():
            self.write(f"live-{kind}", writer, "begin_writing", **call)

        def p99s(name: str, seconds: float = 1e6) -> Json:
            return {f"{kind}_{name}_ms": it("waits", seconds=seconds)["p99_ms"] for kind, it in writers.items()}

        time.sleep(SETTLING_S if is_warm else 15 if self.is_kafka else 4)
        p99s("earlier")
        time.sleep(USUAL_S)
        usual = p99s("usual")
        yield lambda *seconds: dict(sorted((p99s("p99", *seconds) | usual).items()))
        for kind, writer in writers.items():
            writer("end_writing")
            self.check(f"live-{kind}")
        self.delete(*(f"live-{kind}" for kind in kinds))

    def usage(self) -> Callable[[], Json]:
        """Gives a function that tells what the brokers have used since."""

        def totals() -> Json:
            texts = [Path(f"/proc/{it.process.pid}/io").read_text() for it in self.brokers if it.process]
            counters = {"read_mb": "rchar:", "disk_read_mb": "read_bytes:", "written_mb": "\nwrite_bytes:"}
            mb = {name: sum(int(it.split(key)[1].split()[0]) for it in texts) / 1e6 for name, key in counters.items()}
            return mb | {"cpu_s": sum(it.sample() for it in self.brokers)}

        before = totals()
        return lambda: {name: amount - before[name] for name, amount in totals().items()}

    def sync(self, empties_page_cache: bool = False) -> None:
        """Kafka leaves its writes to the kernel, which would otherwise make them while a row is timed."""
        for broker in self.brokers:
            for folder, _, names in os.walk(broker.data):
                for name in names:
                    with suppress(FileNotFoundError), open(f"{folder}/{name}", "rb") as file:
                        if os.fstat(file.fileno()).st_blocks > 64:
                            os.fdatasync(file)
                            if empties_page_cache:
                                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    def runs(self, timed: Callable[[], Json]) -> Json:
        return listed([timed() for _ in range(self.row.runs)])


def listed(runs: list[Json]) -> Json:
    """Each figure of all the runs, in their order. What is usual was measured once for all of them."""
    figures = {key: [run[key] for run in runs[: 1 if "usual" in key else None]] for key in runs[0]}
    return {key: ",".join(f"{it:.{0 if it >= 100 else 2}f}" for it in each) for key, each in figures.items()}


def spread(partitions: int) -> list[list[int]]:
    """On the first three brokers, which take turns to lead."""
    return [[(first + n) % 3 for n in range(3)] for first in range(partitions)]
