"""One broker: its command line, its process, its clock, and what it keeps in its machine's memory."""

import os
import re
import signal
import struct
import subprocess
from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, suppress
from pathlib import Path

from shoal_rig.client import CLIENT_PORT, PEER_PORT
from shoal_rig.disk import Disk
from shoal_rig.shell import HERE, compile_library, pinned

SECRET = {"SHOAL_CLUSTER_SECRET": "nothing-in-a-test-is-secret-0123456789"}


def join_list(seeds: Iterable[str]) -> str:
    return ",".join(f"{seed}:{PEER_PORT}" for seed in seeds)


def command(
    shoal: object, node: int, rack: str, host: str, data: Path, seeds: Iterable[str], /, **more: object
) -> list[str]:
    """Each further keyword is a flag, which is added or replaces the usual one."""
    flags = dict(id=node, rack=rack, data_dir=data, listen=f"{host}:{CLIENT_PORT}", peer_listen=f"{host}:{PEER_PORT}")
    flags |= {"join": join_list(seeds), **more}
    words = (word for name, value in flags.items() for word in ("--" + name.replace("_", "-"), str(value)))
    return [str(shoal), "broker", *words]


def found(shoal: object, seeds: Iterable[str], prefix: Sequence[str] = ()) -> None:
    """Runs `shoal init`. The brokers of a build that lacks the command found the cluster by themselves."""
    if subprocess.run([str(shoal), "init", "--help"], capture_output=True).returncode == 0:
        words = [*prefix, str(shoal), "init", "--join", join_list(seeds)]
        subprocess.run(words, env={**os.environ, **SECRET}, check=True, stdout=subprocess.DEVNULL)


def launch(words: Sequence[str], log: Path, environment: Mapping[str, str]) -> subprocess.Popen[bytes]:
    with open(log, "a") as file:
        return subprocess.Popen(words, env=environment, stdout=file, stderr=file)


def memos(folder: Path | str) -> list[Path]:
    """What the brokers with data in or under this folder keep in memory. It outlives a crash, and not a reboot."""
    return list(Path("/dev/shm").glob(f"shoal{re.sub('[^a-zA-Z0-9]', '-', str(Path(folder).resolve()))}-*"))


def lose_memory(folder: Path | str) -> None:
    for memo in memos(folder):
        memo.unlink(missing_ok=True)


def cpu_seconds(process: subprocess.Popen[bytes]) -> float:
    stat = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(stat[11]) + int(stat[12])) / os.sysconf("SC_CLK_TCK")


def memory_mb(process: subprocess.Popen[bytes]) -> int:
    """Page cache aside."""
    return int(Path(f"/proc/{process.pid}/status").read_text().split("RssAnon:")[1].split()[0]) // 1024


class Harm:
    """The file by which `harm.c` is told, while a broker runs, to shift its clock or to slow its writes."""

    SOURCE = HERE / "harm.c"

    def __init__(self, file: Path) -> None:
        self.file, self.library = file, file.with_name("harm.so")

    @classmethod
    def compile(cls, folder: Path, *more_sources: Path) -> None:
        compile_library(folder / "harm.so", cls.SOURCE, *more_sources)

    def environment(self) -> dict[str, str]:
        return {"LD_PRELOAD": str(self.library), "HARM": str(self.file)}

    def set(self, clock_s: int = 0, delay_ms: int = 0, thread: bytes = b"", sync_ms: float = 0) -> None:
        file = os.open(self.file, os.O_RDWR | os.O_CREAT)
        os.pwrite(file, struct.pack("qq16sqq", clock_s, delay_ms, thread, 0, int(1000 * sync_ms)), 0)
        os.close(file)

    def writes_delayed(self) -> int:
        return struct.unpack_from("32xq", self.file.read_bytes())[0]


class Broker:
    """A subclass gives the command. The data is in `folder`, on which a disk of its own may be mounted."""

    def __init__(self, node: int, host: str, folder: Path, log: Path) -> None:
        self.node, self.host, self.log = node, host, log
        self.folder, self.data = folder, folder / "data"
        self.disk: Disk | None = None
        self.environment = {**os.environ, **SECRET}
        self.process: subprocess.Popen[bytes] | None = None
        self.outages = 0  # the faults in force that keep it from running
        self.cpu_before, self.cpu_now, self.peak_mb = 0.0, 0.0, 0

    def command(self) -> list[str]:
        raise NotImplementedError

    def start(self) -> None:
        self.cpu_before, self.cpu_now = self.cpu_before + self.cpu_now, 0
        self.process = launch(self.command(), self.log, self.environment)

    def send(self, number: int) -> None:
        if process := self.process:
            process.send_signal(number)

    def end(self, number: int = signal.SIGKILL) -> None:
        self.sample()
        process, self.process = self.process, None
        if process:
            self.dismiss(process, number)

    @staticmethod
    def dismiss(process: subprocess.Popen[bytes], number: int) -> bool:
        """Whether the signal ended the process within a minute, paused or not. Otherwise it is killed."""
        process.send_signal(number)
        process.send_signal(signal.SIGCONT)
        with suppress(subprocess.TimeoutExpired):
            process.wait(60)
            return True
        process.kill()
        process.wait()
        return False

    def sample(self) -> float:
        """Notes its memory, and returns the CPU seconds of all its lives."""
        if process := self.process:
            with suppress(OSError, IndexError):
                self.cpu_now = cpu_seconds(process)
                self.peak_mb = max(self.peak_mb, memory_mb(process))
        return self.cpu_before + self.cpu_now

    def threads(self) -> list[Path]:
        if process := self.process:
            with suppress(OSError):
                return list(Path(f"/proc/{process.pid}/task").iterdir())
        return []

    def confine(self, cores: Iterable[int]) -> None:
        for thread in self.threads():
            with suppress(OSError):
                os.sched_setaffinity(int(thread.name), cores)

    @contextmanager
    def paused(self) -> Iterator[None]:
        self.send(signal.SIGSTOP)
        yield
        self.send(signal.SIGCONT)

    @contextmanager
    def starved(self, rivals: int) -> Iterator[None]:
        """It shares one core with busy loops, so that the load is more than it can do."""
        cores = os.sched_getaffinity(0)
        core = sorted(cores)[self.node % len(cores)]
        loops = [subprocess.Popen(pinned([core], ["sh", "-c", "while :; do :; done"])) for _ in range(rivals)]
        self.confine({core})
        yield
        self.confine(cores)
        for loop in loops:
            loop.kill()
            loop.wait()

    def own_disk(self) -> Disk:
        if not self.disk:
            raise ValueError("this fault needs a broker with a disk of its own")
        return self.disk

    def lose_unsynced_writes(self) -> None:
        if self.disk:
            self.disk.cut_power()
            self.disk.restore_power()
