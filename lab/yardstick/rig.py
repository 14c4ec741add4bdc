"""Three machines in miniature: brokers on loopback, each kept to its own cores, with `shoal bench` on the rest."""

import json
import os
import resource
import shutil
import signal
import ssl
import subprocess
import tempfile
import time
from pathlib import Path

import systems
from shoal_rig import client, codec
from shoal_rig.broker import cpu_seconds, launch, memory_mb
from shoal_rig.shell import pinned

MACHINES = 3
SHAPES = {
    "one-record": dict(topics=8, partitions=12, producers=1000, zipf=0, linger_ms=0, batch_bytes=1),
    "full": dict(topics=12, partitions=6, producers=24, zipf=0, linger_ms=10, batch_bytes=16384),
}
# Every trial deletes its topics, which Kafka would otherwise keep on disk for a minute.
systems.KAFKAS["kafka"]["log.segment.delete.delay.ms"] = 500
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)


def request(key, version, body):
    return codec.frame(key, version, body, "")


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
            self.brokers.append(launch(pinned(self.cores[node], command), folder.with_suffix(".log"), os.environ))
        try:
            systems.found(self.system, self.hosts[:MACHINES])
        except subprocess.CalledProcessError:
            self.__exit__()
            raise
        for _ in range(600):
            try:
                if all(len(self.view(host).brokers) == len(self.hosts) for host in self.hosts):
                    return self
            except codec.NO_ANSWER:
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
        return client.connect(host, 10, tls=ssl.create_default_context(cafile=self.authority) if self.authority else None)

    def view(self, host):
        with self.connect(host) as connection:
            return codec.view(client.call(connection, request(*codec.METADATA)).data)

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
        return max(map(memory_mb, self.brokers))
