"""One broker's process, clock and disk. The disk is an ext4 image, so that it can lose what was not synced."""

import fcntl
import os
import re
import shutil
import signal
import struct
import subprocess
import threading
from contextlib import contextmanager, suppress
from pathlib import Path

from record import CLIENT_PORT, HTTP_PORT, PEER_PORT, RACKS

EXT4_SHUTDOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)
SECRET = {"SHOAL_CLUSTER_SECRET": "nothing in an audit is secret"}


def shell(*words):
    subprocess.run([str(word) for word in words], check=True)


class Broker:
    def __init__(self, run, recorder):
        self.run, self.recorder = run, recorder
        self.image, self.disk, self.copy, self.clock = (run.scratch / name for name in ("image", "disk", "copy", "clock"))
        self.data = self.disk / "data"
        self.seeds = ",".join(f"{seed}:{PEER_PORT}" for seed in run.hosts[:3])
        self.process, self.outages, self.lock = None, 0, threading.RLock()
        self.disk.mkdir(parents=True)
        self.clock.write_bytes(bytes(8))
        shell("cc", "-O2", "-shared", "-fPIC", "-o", run.scratch / "clock.so", Path(__file__).with_name("clock.c"))
        shell("truncate", "-s", "4G", self.image)
        shell("mkfs.ext4", "-q", "-m0", "-N20000", "-E", "lazy_itable_init=0,lazy_journal_init=0", self.image)
        self.mount()

    def mount(self):
        shell("mount", "-o", "loop,discard", self.image, self.disk)  # The image gives back the room that it no longer uses.

    def start(self):
        run, host = self.run, self.run.hosts[self.run.id]
        command = [run.shoal, "broker", "--id", str(run.id), "--rack", f"rack{run.id % RACKS}", "--data-dir", self.data,
                   "--listen", f"{host}:{CLIENT_PORT}", "--peer-listen", f"{host}:{PEER_PORT}", "--http", f"{host}:{HTTP_PORT}",
                   "--join", self.seeds]
        settings = {**SECRET, "LD_PRELOAD": run.scratch / "clock.so", "AUDIT_CLOCK": self.clock}
        self.recorder.note("start", broker=run.id)
        with open(run.out / f"broker{run.id}.log", "a") as log:
            self.process = subprocess.Popen(command, env={**os.environ, **settings}, stdout=log, stderr=log)

    def found(self) -> None:
        """A build from before `shoal init` refuses the command, and its brokers found the cluster by themselves."""
        with open(self.run.out / "init.log", "a") as log:
            subprocess.run([self.run.shoal, "init", "--join", self.seeds], env={**os.environ, **SECRET}, stdout=log, stderr=log)

    def revive(self):
        """What a service manager does, but a death that nobody asked for goes on the record."""
        with self.lock:
            if self.process and self.process.poll() is not None:
                self.recorder.note("died", broker=self.run.id, code=self.process.returncode)
                self.start()

    def threads(self):
        with suppress(OSError, AttributeError):
            return list(Path(f"/proc/{self.process.pid}/task").iterdir())
        return []

    def thread_times(self):
        """The seconds for which each of its threads has run, or has waited for a core."""
        times = {}
        for thread in self.threads():
            with suppress(OSError):
                times[thread.name, (thread / "comm").read_text().strip()] = sum(map(int, (thread / "schedstat").read_text().split()[:2])) / 1e9
        return times

    def send(self, number):
        with self.lock:
            if self.process:
                self.process.send_signal(number)

    def end(self, number):
        with self.lock:
            self.revive()
            process, self.process = self.process, None
        if process:
            process.send_signal(number)
            process.send_signal(signal.SIGCONT)
            with suppress(subprocess.TimeoutExpired):
                process.wait(60)
            if process.poll() is None:
                self.recorder.note("died", broker=self.run.id, code="did not exit within 60 s of a signal")
                process.kill()
                process.wait()

    @contextmanager
    def outage(self, number=signal.SIGKILL):
        with self.lock:
            self.outages += 1
            self.end(number)
        yield
        with self.lock:
            self.outages -= 1
            if not self.outages:
                self.start()

    @contextmanager
    def paused(self):
        self.send(signal.SIGSTOP)
        yield
        self.send(signal.SIGCONT)

    def confine(self, cores):
        for thread in self.threads():
            with suppress(OSError):
                os.sched_setaffinity(int(thread.name), cores)

    @contextmanager
    def starved(self, rivals):
        """It shares one core with busy loops, so that the load is more than it can do."""
        cores = os.sched_getaffinity(0)
        core = sorted(cores)[self.run.id % len(cores)]
        loops = [subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]) for _ in range(rivals)]
        self.confine({core})
        yield
        self.confine(cores)
        for loop in loops:
            loop.kill()
            loop.wait()

    def shift_clock(self, seconds):
        with open(self.clock, "r+b") as clock:
            clock.write(struct.pack("q", seconds))

    def lose_unsynced_writes(self):
        with self.lock:
            root = os.open(self.disk, os.O_RDONLY)
            fcntl.ioctl(root, EXT4_SHUTDOWN, WITHOUT_FLUSH)
            os.close(root)
            shell("umount", self.disk)
            self.mount()
            self.lose_memory()

    def lose_memory(self):
        """What the broker keeps in its machine's memory outlives a crash, and not a power cut."""
        for memo in Path("/dev/shm").glob(f"shoal{re.sub('[^a-zA-Z0-9]', '-', str(self.data.resolve()))}-*"):
            memo.unlink()

    def back_up(self):
        with self.lock, self.paused():
            shutil.rmtree(self.copy, ignore_errors=True)
            self.data.mkdir(exist_ok=True)
            shell("cp", "-a", "--sparse=always", self.data, self.copy)

    def forget(self, restore):
        with self.lock:
            shutil.rmtree(self.data, ignore_errors=True)
            if restore:
                subprocess.run(["cp", "-a", self.copy, self.data]).returncode and shutil.rmtree(self.data)  # it may be full
            shell("sync", "-f", self.disk)

    def rot(self, dice):
        """Flips one bit in each of a few files, where there is data."""
        with self.lock:
            files, flipped = sorted(path for path in self.data.rglob("*") if path.is_file() and path.stat().st_size), []
            for path in dice.sample(files, min(20, len(files))):
                data = path.read_bytes().rstrip(b"\0")
                if len(data) > 1024:
                    position = dice.randrange(len(data))
                    with open(path, "r+b") as file:
                        os.pwrite(file.fileno(), bytes([data[position] ^ 1 << dice.randrange(8)]), position)
                    flipped.append(f"{path.relative_to(self.data)}@{position}")
            shell("sync", "-f", self.disk)
            return flipped

    @contextmanager
    def full(self, spare):
        filler = self.disk / f"filler{threading.get_ident()}"
        with self.lock, suppress(OSError), open(filler, "wb") as file:
            os.posix_fallocate(file.fileno(), 0, max(1, shutil.disk_usage(self.disk).free - spare))
            os.fsync(file.fileno())
        yield
        with self.lock:
            filler.unlink(missing_ok=True)
            shell("sync", "-f", self.disk)

    @contextmanager
    def hung(self):
        shell("fsfreeze", "-f", self.disk)
        yield
        shell("fsfreeze", "-u", self.disk)
