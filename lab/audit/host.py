"""One machine's side of a run: it keeps a broker running, and does to itself the faults that are aimed at it."""

import random
import signal
import socket
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import options
import schedule
import wire
from broker import Broker
from record import Recorder
from shoal_rig.broker import found, lose_memory
from shoal_rig.network import Uplink
from shoal_rig.shell import sleep_until

DAY = 86_400


class Host:
    def __init__(self, run):
        self.run, self.recorder = run, Recorder(run.out, f"host{run.id}")
        self.broker, self.network = Broker(run, self.recorder), Uplink(run.hosts[run.id])

    def harm(self, fault, victims, undo):
        """Puts a fault in force, and tells `undo` how to end it. Returns what was left to chance."""
        broker, network, dice, hold = self.broker, self.network, random.Random(fault.seed), undo.enter_context
        others = [host for number, host in enumerate(self.run.hosts) if number not in victims]
        everyone = [host for host in [*self.run.hosts, self.run.clients] if host != self.run.hosts[self.run.id]]
        match fault.kind:
            case "crash" | "stop":
                hold(broker.outage(signal.SIGKILL if fault.kind == "crash" else signal.SIGTERM))
                if dice.random() < 0.5:
                    broker.back_up()
            case "upgrade":
                broker.binaries = [self.run.shoal]
                hold(broker.outage(signal.SIGTERM))
            case "power":
                wire_out = ExitStack()
                wire_out.enter_context(network.dropping(everyone, everyone))
                hold(broker.outage())
                hold(wire_out)
                broker.lose_unsynced_writes()
            case "empty" | "old":
                hold(broker.outage())
                broker.forget(restore=fault.kind == "old")
                if dice.random() < 0.5:
                    lose_memory(broker.data)
            case "rot":
                hold(broker.outage())
                return broker.rot(dice)
            case "pause":
                hold(broker.paused())
            case "starve":
                hold(broker.starved(rivals := dice.choice([3, 6, 12])))
                return rivals
            case "hang":
                hold(broker.hung())
            case "full":
                hold(broker.full(spare := dice.choice([0, 1 << 20, 30 << 20])))
                return spare
            case "clock":  # Two of these together stay under the week after which committed offsets expire.
                broker.harm.set(seconds := dice.choice([-1, 1]) * dice.choice([5, 3600, 3 * DAY]))
                undo.callback(broker.harm.set)
                return seconds
            case "unplug":
                hold(network.dropping(everyone, everyone))
            case "isolate":
                hold(network.dropping(others, others))
            case "deafen":
                hold(network.dropping(senders=others))
            case "mute":
                hold(network.dropping(receivers=others))
            case "cut":
                some = dice.sample(others, dice.randint(1, len(others) - 1))
                senders, receivers = dice.choice([(some, some), (some, []), ([], some)])
                hold(network.dropping(senders, receivers))
                return {"from": senders, "to": receivers}
            case "delay":
                hold(network.delaying(others, seconds := dice.choice([0.03, 0.2, 0.7, 1.5])))
                return seconds
            case "slow":
                hold(network.delaying(others, 0.1))
                return network.overrun

    def suffer(self, fault, victims):
        if fault.kind == "old" and (fault.seed % 2 or not self.broker.copy.exists()):
            began = time.time()
            self.broker.back_up()
            self.recorder.note("fault", broker=self.run.id, kind="backup", aim=fault.aim, seed=fault.seed, began=began, held=[0, 0])
        sleep_until(fault.at)
        began = time.time()
        with ExitStack() as undo:
            detail = self.harm(fault, victims, undo)
            in_force = time.time()
            sleep_until(fault.at + fault.lasts)
            held = [in_force, time.time()]
        self.recorder.note("fault", broker=self.run.id, kind=fault.kind, aim=fault.aim, seed=fault.seed, began=began, held=held, detail=detail)

    def views(self):
        def ask(host):
            with suppress(OSError):
                return wire.view(wire.metadata(host, patience=1))

        with ThreadPoolExecutor() as pool:
            return list(pool.map(ask, self.run.hosts))

    def may_forget(self, fault, views):
        """One disk at a time, with Healthy in between, as the operator is told. All must agree on whose turn it is."""
        if not all(views) or any(fault.victims(len(views), view) != [self.run.id] for view in views):
            return False
        return subprocess.run([self.run.shoal, "status", "--bootstrap", self.run.bootstrap], capture_output=True).returncode == 0

    def note_busiest_thread(self):
        began, before = time.time(), self.broker.thread_times()
        time.sleep(1)
        used = [(seconds - before[thread], thread[1]) for thread, seconds in self.broker.thread_times().items() if thread in before]
        seconds, name = max(used, default=(0, None))
        self.recorder.note("busiest", broker=self.run.id, thread=name, share=round(seconds / (time.time() - began), 2),
                           has_io_threads=any(seconds > 0.05 and name == "sockets" for seconds, name in used))

    def follow_schedule(self):
        with ThreadPoolExecutor(8) as pool:
            rounds = schedule.rounds(self.run.seed, self.run.start, self.run.seconds, self.run.lone_every)
            for aimed_at, faults in schedule.with_upgrade(rounds, self.run) if self.run.upgrade_from else rounds:
                sleep_until(aimed_at)
                views, work = self.views(), []
                view = next(filter(None, views), {"controller": -1, "partitions": {}})
                for fault in faults:
                    victims = fault.victims(len(views), view)
                    if fault.kind in schedule.FORGETFUL and self.run.wipe_all:
                        fault.kind, victims = "empty", list(range(len(views)))
                    elif fault.kind in schedule.FORGETFUL and self.run.rot:  # Damage lies unseen, so only ever this disk forgets.
                        fault.kind, fault.aim, victims = "rot", "broker", [0]
                    elif fault.kind in schedule.FORGETFUL and not self.may_forget(fault, views):
                        fault.kind = "crash"
                    if self.run.id in victims:
                        work.append((fault, victims))
                for job in [pool.submit(self.suffer, *each) for each in work]:
                    job.result()
        self.recorder.note("finished", client=f"host{self.run.id}", unanswered=0)


def main():
    parser = options.parser(__doc__)
    parser.add_argument("--id", type=int, required=True)
    parser.add_argument("--seed", type=int, required=True)
    parser.add_argument("--shoal", required=True, help="the binary")
    parser.add_argument("--clients", type=socket.gethostbyname, required=True, help="the address where load.py runs")
    parser.add_argument("--scratch", type=Path, required=True, help="a new folder for the disk")
    parser.add_argument("--wipe-all", action="store_true", help="wipe every disk at once, to see the check fail")
    parser.add_argument("--rot", action="store_true", help="flip bits on broker 0's disk, in place of old and empty disks")
    parser.add_argument("--lone-every", type=int, default=5, help="one round in so many is a long fault by itself")
    host = Host(options.parse(parser))
    stopped = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stopped.set())
    host.broker.start()
    if host.run.id == 0:
        found(host.broker.binary, host.run.hosts[:3])
    host.broker.binaries = list({host.broker.binary, host.run.shoal})
    threading.Thread(target=host.follow_schedule, daemon=True).start()
    while time.time() < host.run.end + 600 and not stopped.is_set():
        host.note_busiest_thread()
        host.broker.revive()
    host.broker.end(signal.SIGKILL)
    lose_memory(host.broker.data)
    host.broker.disk.unmount()


if __name__ == "__main__":
    main()
