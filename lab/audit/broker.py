"""One host's broker, with the faults of its process and its disk. Several may be in force at once."""

import os
import random
import shutil
import signal
import subprocess
import threading
from contextlib import contextmanager, suppress
from pathlib import Path

import store
from record import CLOCK, RACKS
from shoal_rig import broker, shell
from shoal_rig.client import HTTP_PORT
from shoal_rig.disk import FORMAT_AT_ONCE, Disk


class Broker(broker.Broker):
    def __init__(self, run, recorder):
        super().__init__(run.id, run.hosts[run.id], run.scratch / "disk", run.out / f"broker{run.id}.log")
        self.run, self.recorder, self.lock = run, recorder, threading.RLock()
        self.copy, self.harm = run.scratch / "copy", broker.Harm(run.scratch / "harm")
        self.disk = Disk(self.folder, discard=True)
        self.disk.make("4G", "-m0", "-N20000", *FORMAT_AT_ONCE)
        self.harm.compile(run.scratch)
        self.harm.set()
        self.environment |= self.harm.environment() | (store.environment(run.store) if run.store else {})
        shell.compile_library(synced := run.scratch / "synced.so", Path(__file__).with_name("synced.c"))
        self.environment["LD_PRELOAD"] += f" {synced}"
        self.environment |= {"SYNCED": str(run.out / f"synced{run.id}.jsonl"), "SYNCED_BY": str(run.id)}
        self.binaries = [run.upgrade_from or run.shoal]  # from which each start takes one by chance

    def command(self):
        run, rack = self.run, f"rack{self.node % RACKS}"
        flags = {"object_store": store.URL} if run.store and self.binary == run.shoal else {}
        return broker.command(self.binary, self.node, rack, self.host, self.data, run.hosts[:3], http=f"{self.host}:{HTTP_PORT}", **flags)

    def start(self):
        self.binary = random.choice(self.binaries)
        self.recorder.note("start", broker=self.node, is_old=self.binary != self.run.shoal, clock=CLOCK)
        super().start()

    def revive(self):
        """What a service manager does, but a death that nobody asked for goes on the record."""
        with self.lock:
            if self.process and self.process.poll() is not None:
                self.recorder.note("died", broker=self.run.id, code=self.process.returncode)
                self.start()

    def thread_times(self):
        """The seconds for which each of its threads has run, or has waited for a core."""
        times = {}
        for thread in self.threads():
            with suppress(OSError):
                times[thread.name, (thread / "comm").read_text().strip()] = sum(map(int, (thread / "schedstat").read_text().split()[:2])) / 1e9
        return times

    def send(self, number):
        with self.lock:
            super().send(number)

    def end(self, number):
        with self.lock:
            self.revive()
            process, self.process = self.process, None
        if process and not self.dismiss(process, number):
            self.recorder.note("died", broker=self.run.id, code="did not exit within 60 s of a signal")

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

    def lose_unsynced_writes(self):
        with self.lock:
            super().lose_unsynced_writes()
            broker.lose_memory(self.data)

    def back_up(self):
        with self.lock, self.paused():
            shutil.rmtree(self.copy, ignore_errors=True)
            self.data.mkdir(exist_ok=True)
            shell.run("cp", "-a", "--sparse=always", self.data, self.copy)

    def forget(self, restore):
        with self.lock:
            shutil.rmtree(self.data, ignore_errors=True)
            if restore:
                subprocess.run(["cp", "-a", self.copy, self.data]).returncode and shutil.rmtree(self.data)  # it may be full
            shell.run("sync", "-f", self.folder)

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
            shell.run("sync", "-f", self.folder)
            return flipped

    @contextmanager
    def full(self, spare):
        filler = self.folder / f"filler{threading.get_ident()}"
        with self.lock, suppress(OSError), open(filler, "wb") as file:
            os.posix_fallocate(file.fileno(), 0, max(1, shutil.disk_usage(self.folder).free - spare))
            os.fsync(file.fileno())
        yield
        with self.lock:
            filler.unlink(missing_ok=True)
            shell.run("sync", "-f", self.folder)

    @contextmanager
    def hung(self):
        self.disk.freeze()
        yield
        self.disk.thaw()
