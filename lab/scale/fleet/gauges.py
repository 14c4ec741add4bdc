"""What the machine itself was doing in each second, so that a long wait can be traced to its cause.

None of this needs a broker: the network is timed to another machine's kernel, and the disk with a file of our own.
"""

import os
import random
import socket
import subprocess
import tempfile
import threading
import time
from collections import defaultdict
from pathlib import Path

from accounts import Accounts
from cluster import Broker
from segments import Segments

# Nobody listens here, so the other kernel answers at once with a reset.
CLOSED_PORT = 9089
KNOCK_EVERY_S, SYNC_EVERY_S, NAP_S = 0.1, 0.5, 0.02
# A knock is given up before the kernel would send it again.
KNOCK_LOST_S = 0.9


class Gauges:
    def __init__(self, plan, me, folder, brokers, accounts_s=0):
        self.plan, self.brokers, self.cores = plan, brokers, os.sched_getaffinity(0)
        self.others = [address for host, address in plan.addresses.items() if host != me]
        folder.mkdir(parents=True, exist_ok=True)
        self.file = tempfile.TemporaryFile(dir=folder)
        self.by_second = defaultdict(lambda: defaultdict(list))
        self.over = threading.Event()
        self.ticks, self.totals = None, {}
        route = subprocess.check_output(["ip", "route", "get", self.others[0]], text=True).split()
        self.device = route[route.index("dev") + 1]
        gauges = [(self.knock, KNOCK_EVERY_S), (self.sync, SYNC_EVERY_S), (self.nap, 0), (self.usage, 1)]
        if accounts_s:
            gauges.append((Accounts(folder).since_last, accounts_s))
        self.threads = [threading.Thread(target=self.repeat, args=gauge) for gauge in gauges]
        if accounts_s:
            self.threads.append(threading.Thread(target=self.count_segments))

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self.over.set()
        for thread in self.threads:
            thread.join()

    def repeat(self, gauge, every_s):
        self.over.wait(max(-self.plan.second() - 2, 0))
        while (second := self.plan.second()) < self.plan.scenario["seconds"] and not self.over.is_set():
            for name, value in gauge().items():
                if second >= 0:
                    self.by_second[int(second)][name].append(round(value, 2))
            if every_s:
                self.over.wait(every_s - self.plan.second() % every_s)

    def count_segments(self) -> None:
        """Only over the first period, since reading thousands of sockets takes a moment."""
        segments, (begin, end) = Segments(), next(iter(self.plan.scenario["periods"].values()))
        for second in begin, end:
            if self.over.wait(max(second - self.plan.second(), 0)):
                return
            for name, count in segments.since_last().items():
                self.by_second[begin][name].append(count)

    def knock(self, address=None):
        began = time.monotonic()
        try:
            socket.create_connection((address or random.choice(self.others), CLOSED_PORT), KNOCK_LOST_S).close()
        except ConnectionRefusedError:
            pass
        except OSError:
            return {"knocks_lost": 1}
        return {"round_trip_ms": ms_since(began)}

    def sync(self):
        began = time.monotonic()
        os.pwrite(self.file.fileno(), os.urandom(4096), 0)
        os.fdatasync(self.file.fileno())
        return {"sync_ms": ms_since(began)}

    def nap(self):
        """A sleep that ends late shows a machine that was frozen, or had no core to spare."""
        began = time.monotonic()
        time.sleep(NAP_S)
        late = ms_since(began) - NAP_S * 1000
        return {"late_ms": late} if late > 10 else {}

    def packets_sent(self) -> int:
        """From /proc, which shows this process's own network namespace, as /sys need not."""
        rows = dict(line.strip().split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:])
        return int(rows[self.device].split()[9])

    def usage(self):
        rows = {row[0]: row for row in map(str.split, Path("/proc/stat").read_text().splitlines())}
        ticks = [sum(int(rows[f"cpu{core}"][column]) for core in self.cores) for column in range(1, 9)]
        totals = {"brokers_cpu_s": sum(map(Broker.sample, self.brokers)), "packets": self.packets_sent()}
        spent = [now - then for now, then in zip(ticks, self.ticks or ticks)]
        _user, _nice, _system, idle, waiting, _hard, _soft, stolen = spent
        total = max(sum(spent), 1)
        result = {
            "busy": 1 - (idle + waiting + stolen) / total,
            "stolen": stolen / total,
            **{name: total - self.totals.get(name, total) for name, total in totals.items()},
        }
        self.ticks, self.totals = ticks, totals
        return result


def ms_since(began):
    return (time.monotonic() - began) * 1000
