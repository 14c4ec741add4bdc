"""Three machines in miniature: brokers on loopback, each kept to its own cores, with `shoal bench` on the rest."""

import json
import os
import resource
import shutil
import signal
import socket
import ssl
import struct
import subprocess
import tempfile
import time
from pathlib import Path

import systems

MACHINES = 3
SHAPES = {
    "one-record": dict(topics=8, partitions=12, producers=1000, zipf=0, linger_ms=0, batch_bytes=1),
    "full": dict(topics=12, partitions=6, producers=24, zipf=0, linger_ms=10, batch_bytes=16384),
}
# Every trial deletes its topics, which Kafka would otherwise keep on disk for a minute.
systems.KAFKAS["kafka"]["log.segment.delete.delay.ms"] = 500
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def pinned(cores, command):
    return ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]


def request(key, version, body):
    frame = struct.pack(">hhih", key, version, 0, 0) + body
    return struct.pack(">i", len(frame)) + frame


def cpu_seconds(process):
    stat = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK")


def p99(seconds):
    """Of several seconds of a report together, in milliseconds."""
    buckets = sorted(bucket for second in seconds for bucket in second["histogram"])
    left = sum(count for _, count in buckets) * 0.01
    for micros, count in reversed(buckets):
        left -= count
        if left < 0:
            return micros / 1000
    return float("nan")


class Rig:
    """With `sharded`, a machine runs one broker on each of its cores instead of one on all of them."""

    def __init__(self, system, shoal, cores, data=None, sharded=False, tls=False):
        self.system, self.shoal, self.folder = system, shoal, Path(tempfile.mkdtemp(dir=data))
        self.all_cores, self.shards = sorted(os.sched_getaffinity(0)), cores if sharded else 1
        self.hosts = [f"127.77.0.{node + 1}" for node in range(MACHINES * self.shards)]
        self.brokers, self.loads = [], []
        self.divide(cores)
        self.authority = self.folder / "ca.crt" if tls else None

    def certify(self):
        """Makes an authority and a certificate for all the brokers, and returns their flags."""
        new = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:prime256v1", "-nodes"]
        names = ",".join(f"IP:{host}" for host in self.hosts)
        for words in ["-keyout ca.key -out ca.crt -subj /CN=authority",
                      "-keyout broker.key -out broker.crt -subj /CN=broker -CA ca.crt -CAkey ca.key"
                      f" -addext subjectAltName={names} -addext basicConstraints=CA:false"]:
            subprocess.run(new + words.split(), cwd=self.folder, check=True, capture_output=True)
        return ["--tls-cert", self.folder / "broker.crt", "--tls-key", self.folder / "broker.key"]

    def divide(self, cores):
        """Gives each machine this many cores, at once if it is running."""
        self.load_cores, theirs = self.all_cores[: -MACHINES * cores], self.all_cores[-MACHINES * cores :]
        self.cores = [theirs[node :: len(self.hosts)] for node in range(len(self.hosts))]
        for broker, own in zip(self.brokers, self.cores):
            subprocess.run(["taskset", "-apc", ",".join(map(str, own)), str(broker.pid)], stdout=subprocess.DEVNULL)

    def __enter__(self):
        flags = self.certify() if self.authority else []
        for node, host in enumerate(self.hosts):
            folder = self.folder / str(node)
            command = systems.broker(self.system, node, f"rack{node % MACHINES}", host, self.hosts[:MACHINES], folder) + flags
            with open(folder.with_suffix(".log"), "w") as log:
                self.brokers.append(subprocess.Popen(pinned(self.cores[node], command), stdout=log, stderr=log))
        try:
            systems.found(self.system, self.hosts[:MACHINES])
        except subprocess.CalledProcessError:
            self.__exit__()
            raise
        for _ in range(600):
            try:
                if all(self.metadata(host)[0] == len(self.hosts) for host in self.hosts):
                    return self
            except (OSError, struct.error):
                pass
            time.sleep(0.1)
        self.__exit__()
        raise SystemExit("the brokers did not start")

    def __exit__(self, *_):
        for process in self.loads + self.brokers:
            process.kill()
            process.wait()
        shutil.rmtree(self.folder)

    def connect(self, host):
        connection = socket.create_connection((host, systems.CLIENT_PORT), timeout=10)
        if self.authority:
            context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
            context.load_verify_locations(self.authority)
            return context.wrap_socket(connection, server_hostname=host)
        return connection

    def metadata(self, host):
        """The number of brokers, and each partition's leader and its epoch."""
        with self.connect(host) as connection, connection.makefile("rb") as reply:
            connection.sendall(request(3, 7, struct.pack(">i?", -1, False)))
            take = lambda form: struct.unpack(f">{form}", reply.read(struct.calcsize(f">{form}")))
            text = lambda: reply.read(max(take("h")[0], 0)).decode()
            brokers, leaders = take("12xi")[0], {}
            for _ in range(brokers):
                take("i"), text(), take("i"), text()
            text()
            for _ in range(take("4xi")[0]):
                _, topic = take("h"), text()
                for _ in range(take("xi")[0]):
                    partition, *leaders[topic, partition] = take("2xiii")
                    for _ in range(3):
                        take(f"{take('i')[0]}i")
            return brokers, leaders

    def client(self, *words):
        command = [self.shoal, *words, "--bootstrap", f"{self.hosts[0]}:{systems.CLIENT_PORT}"]
        command += ["--tls-ca", self.authority] if self.authority else []
        self.loads.append(subprocess.Popen(pinned(self.load_cores, command), stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True))
        return self.loads[-1]

    def bench(self, *flags, **options):
        """Starts `shoal bench`, and returns a function that waits for its report."""
        file = self.folder / f"{len(self.loads)}.json"
        words = [word for name, value in options.items() for word in (f"--{name.replace('_', '-')}", value)]
        load = self.client("bench", "--json", file, *flags, *words)
        said = []
        lines = (said.append(line) or line for line in load.stderr)
        any(line.startswith("measuring") for line in lines)
        began = self.usage(load)

        def report(before_checking=None):
            any(line.startswith("draining") for line in lines)
            ended = self.usage(load)
            if before_checking:
                any(line.startswith("checking") for line in lines)
                load.send_signal(signal.SIGSTOP)
                before_checking()
                load.send_signal(signal.SIGCONT)
            said.extend(load.stderr)
            load.wait()
            if not file.read_text():
                raise RuntimeError(f"the load failed: {said[-1]}")
            found = json.loads(file.read_text())
            if found["violations"]:
                raise SystemExit(f"a promise was broken: {found['violations']}")
            seconds, brokers, itself, disk = (after - before for before, after in zip(began, ended))
            busy = dict(broker_cores=brokers / MACHINES, load_busy=itself / len(self.load_cores), disk_mb=disk / 1e6)
            return found | {name: amount / seconds for name, amount in busy.items()}

        return report

    def usage(self, load):
        """The time, the CPU seconds of the brokers and of the load, and the bytes that this machine has written."""
        written_kb = int(Path("/proc/vmstat").read_text().split("pgpgout ")[1].split()[0])
        return time.monotonic(), self.broker_cpu(), cpu_seconds(load), written_kb * 1024

    def broker_cpu(self):
        return sum(map(cpu_seconds, self.brokers))

    def memory_mb(self):
        """Of the largest broker, page cache aside."""
        status = (Path(f"/proc/{broker.pid}/status").read_text() for broker in self.brokers)
        return max(int(text.split("RssAnon:")[1].split()[0]) for text in status) // 1024
