"""Events that are too large for a wave. Each begins on a healthy cluster, under the load, and may lose nothing."""

import re
import shutil
import signal
import subprocess
import sys
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from nemesis import CUTS
from support.rig import host
from shoal_rig.disk import put_back
from shoal_rig.shell import sh, until
from talk import in_sync, note, now, producer_id

DRILLS = ["long_cut", "rolling_restart", "hostile_client", "read_errors", "two_old_disks", "two_old_disks_first",
          "rack_does_not_return", "gone_past_blank", "forced_past_blank", "forced_past_old", "take_over"]
BEYOND = ["melee"]  # only if asked for, so that a seed keeps its draws


class Drills:
    """A drill yields what it finds wrong. It fails too if it cannot be carried out."""

    def __init__(self, nemesis, operator, clients):
        self.nemesis, self.operator, self.clients = nemesis, operator, clients
        self.cluster, self.brokers, self.dice = nemesis.cluster, nemesis.brokers, nemesis.dice

    def run(self, name):
        start, self.nemesis.victims = now(), self.brokers
        try:
            wrong = [it for it in getattr(self, name)() if it]
        except AssertionError as reason:
            wrong = [f"it could not go on: {reason}; {self.cluster.cli('status').stdout}"]
        self.cluster.flags.clear()
        self.start([broker for broker in self.brokers if broker not in self.cluster.running])
        note("drill", start, drill=name, wrong=wrong)
        note("wave", start, promised=name in DRILLS[:4], faults=[name], victims=self.brokers)

    def racks(self):
        return self.dice.sample([self.brokers[n::3] for n in range(3)], 3)

    def start(self, brokers):
        for broker in brokers:
            self.cluster.start(broker)

    def ask(self, broker, words, feed=""):
        command = ["timeout", "20", self.cluster.shoal, *words.split(), "--bootstrap", f"{host(broker)}:9092"]
        return subprocess.run(command, input=feed, text=True, capture_output=True).stdout

    def offline(self, broker):
        status = self.operator.status(broker)
        return status and status["controller"] is not None and status["partitions"]["offline"]

    def blackout_in_sync(self):
        """Every copy is in sync at the moment of the blackout, so any one rack has all that was acknowledged."""
        assert until(60, lambda: self.operator.well() and in_sync(self.cluster.controller())), "not every copy is in sync"
        self.cluster.end(*self.brokers)

    def restart_to_take_over(self, heir, term):
        self.cluster.flags[heir] = f"--take-over {term}"
        self.cluster.stop(heir), self.cluster.start(heir)
        assert until(60, self.cluster.controller), "the survivor did not take over"
        until(15, lambda: self.offline(heir)), self.cluster.flags.clear()

    def say_gone(self, survivor: int, dead: list[int]) -> list[int]:
        """Runs the command that the status names, and gives the brokers in it."""
        named = until(30, lambda: re.search(r"`shoal (gone ([\d ]+))`", self.ask(survivor, "status")))
        assert named, "status names no command"
        gone = [int(broker) for broker in named[2].split()]
        assert set(gone) <= set(dead), f"status names {gone}, but {dead} are dead"
        assert "goes on without" in self.ask(survivor, f"{named[1]} --yes"), "the command failed"
        return gone

    def give_up(self, survivors: list[int], dead: list[int]) -> Iterator[str | bool]:
        """The survivors wait until they are told, and the dead then rejoin without an alarm."""
        self.start(survivors), time.sleep(12)
        yield bool(until(1, self.cluster.controller)) and "restarted voters outvoted the absent"
        if self.say_gone(survivors[0], dead) != dead and until(10, lambda: self.operator.status(survivors[0])["awaited"]):
            time.sleep(3), self.say_gone(survivors[0], dead)
        yield not until(15, lambda: self.offline(survivors[0]) == 0) and "partitions have no leader after the command"
        time.sleep(4), self.start(dead)
        yield not until(90, self.operator.well) and "it is not healthy once the rack has returned"

    def force(self, survivors, dead):
        self.start(survivors)
        if not until(10, self.cluster.controller):  # Voters that have restarted wait for the rest.
            voters = until(10, lambda: self.operator.status(survivors[0])["voters"]) or []
            heir = min(survivors, key=lambda broker: broker not in voters)
            self.restart_to_take_over(heir, int(self.cluster.metrics(heir)["cluster_term"]))
        offline = lambda: self.offline(survivors[0])
        until(20, offline), time.sleep(6)
        yield not (waiting := offline()) and "no partition waited for an override"
        self.ask(survivors[0], "force-leader", "no\n"), time.sleep(1)
        yield waiting and offline() == 0 and "leaders were forced although nobody said yes"
        self.ask(survivors[0], "force-leader --yes")
        assert until(20, lambda: offline() == 0), "partitions have no leader after the override"
        time.sleep(4)
        yield self.after_an_override(dead)

    def back_up(self, brokers, piece=""):
        """Gives the copy of each folder, some seconds later."""
        copies = {self.cluster.data(broker) / piece: self.cluster.folder / f"{broker}.backup" for broker in brokers}
        for broker, (folder, copy) in zip(brokers, copies.items()):
            next(frozen := self.nemesis.pause([broker]))
            sh(f"rm -rf {copy} && cp -a {folder} {copy}"), next(frozen), time.sleep(2)
        time.sleep(4)
        return copies

    def restore(self, copies):
        """As snapshots, which a broker cannot tell by the age of its files."""
        for folder, copy in copies.items():
            put_back(folder, copy), shutil.rmtree(copy)

    def after_an_override(self, lost):
        """The lost brokers return with empty disks. The alarm must stand until it is acknowledged."""
        for broker in lost:
            self.cluster.wipe(broker), self.cluster.start(broker)

        def whole():
            status = self.operator.status(self.dice.choice(self.brokers))
            up = status and status["controller"] is not None and all(it["state"] == "up" for it in status["brokers"])
            return up and not any(status["partitions"][what] for what in ("offline", "short")) and status

        assert (status := until(90, whole)), "the copies were not rebuilt in 90 s"
        self.cluster.cli("losses acknowledge")
        return (status["health"] == "healthy" or not status["losses"]["open"]) and "no alarm stood after the override"

    @contextmanager
    def clients_held(self):
        clients = list(self.clients.values())
        [client.send_signal(signal.SIGSTOP) for client in clients]
        try:
            yield time.sleep(2)
        finally:
            [client.send_signal(signal.SIGCONT) for client in clients]

    def long_cut(self):
        """A broker is cut off for 22 s, and clients go on asking it. If users have rights, they lose them meanwhile."""
        with self.operator.busy:
            victim, self.operator.broker = self.dice.sample(self.brokers, 2)
            keeper, start = self.operator.keeper, now()
            keeper and [keeper.grant(key, True) for key in keeper.granted]
            time.sleep(2), next(cut := self.nemesis.sever([victim], "cut"))
            in_force = now()
            time.sleep(8)
            keeper and [keeper.grant(key, False) for key in keeper.granted]
            time.sleep(14)
            note("fault", start, fault="cut", victims=[victim], span=[in_force - start, now() - start], held=next(cut))
            yield time.sleep(5)

    def rolling_restart(self):
        """As the runbook has it. The operator rests, since a move or a drain would keep the cluster from being Healthy."""
        with self.operator.busy:
            assert until(60, self.operator.well), "it is not healthy"
            start = now()
            for broker in self.brokers:
                asked = now()
                self.cluster.stop(broker)
                yield now() - asked > 15 and f"broker {broker} took {now() - asked:.0f} s to stop, and systemd would have killed it"
                self.cluster.start(broker)
                assert until(90, lambda: self.cluster.http(broker, "/readyz")) and self.cluster.healthy(), f"broker {broker} is not back"
            note("gentle", start, what="a rolling restart", limit=5)

    def hostile_client(self):
        start, target = now(), until(5, self.cluster.controller) or 1
        subprocess.run([sys.executable, "-B", Path(__file__).with_name("attack.py"), str(target), "20"], check=True)
        note("gentle", start, what=f"an attack on broker {target}", limit=2)
        yield

    def read_errors(self):
        """The storage that all brokers share fails reads of segments for a moment, while old records are read."""
        faults = [self.nemesis.unreadable([broker]) for broker in self.brokers]
        for attempt in faults:
            next(attempt)
        time.sleep(4)
        yield not sum(map(next, faults)) and "no read met the fault"

    def melee(self):
        """For 40 s up to four faults overlap, each on a broker of its own choice, while the operator works. One disk may forget."""
        nemesis, dice, struck, end = self.nemesis, self.dice, {}, now() + 40
        kinds = [kind for kind in nemesis.kinds if kind != "blackout"]
        while struck or now() < end:
            if now() < end and self.cluster.running and len(struck) < dice.choice([2, 3, 4]) and (free := [kind for kind in kinds if kind not in struck]):
                kind = dice.choice(free + [it for it in free if it in ("kill", "restart", "pause")] * 2)
                victim = dice.choice(sorted(self.cluster.running))
                kinds = [it for it in kinds if not {it, kind} <= {"wipe", "restore"}]
                note("remark", text=f"{kind} strikes broker {victim}")
                struck[kind] = nemesis.sever([victim], kind) if kind in CUTS else getattr(nemesis, kind)([victim])
                next(struck[kind])
            else:
                note("remark", text=f"{(kind := dice.choice(list(struck)))} ends"), next(struck.pop(kind))
            time.sleep(dice.choice([0, 0.05, 0.3, 1, 3]))
        yield

    def two_old_disks(self, late=2):
        """After a blackout, brokers of two racks come back with disks from some seconds before. One of the third rack starts last."""
        *old, last = [self.dice.choice(rack) for rack in self.racks()]
        copies = self.back_up(old)
        with self.operator.busy:
            self.blackout_in_sync()
        self.restore(copies)
        self.start(broker for broker in self.brokers if broker != last), time.sleep(late)
        yield

    def two_old_disks_first(self):
        return self.two_old_disks(late=12)

    def rack_does_not_return(self) -> Iterator[str | bool]:
        """After a blackout one rack stays down."""
        dead, *others = self.racks()
        with self.operator.busy:
            self.blackout_in_sync()
            yield from self.give_up(sum(others, []), dead)

    def gone_past_blank(self) -> Iterator[str | bool]:
        yield from self.forced_past_blank(self.give_up)

    def forced_past_blank(self, go_on=None):
        """After a blackout one rack stays dead, and another has lost its logs. The third has everything."""
        dead, blank, good = self.racks()
        with self.operator.busy:
            self.blackout_in_sync()
            for broker in blank:
                shutil.rmtree(self.cluster.data(broker) / "logs")
            yield from (go_on or self.force)(good + blank, dead)

    def forced_past_old(self):
        """One rack stays dead, and another has logs from a backup. The third had stopped just before, and has everything."""
        dead, old, good = self.racks()
        with self.operator.busy:
            copies = self.back_up(old, "logs")
            with self.clients_held():
                assert until(60, lambda: self.operator.well() and in_sync(self.cluster.controller())), "not every copy is in sync"
                self.cluster.end(*good, how=signal.SIGTERM), time.sleep(1), self.cluster.end(*dead, *old)
            self.restore(copies)
            yield from self.force(old + good, dead)

    def take_over(self):
        """Two racks are lost for good. The voter that takes over has missed the last decisions, but no write."""
        with self.operator.busy:
            assert until(60, self.operator.well), "it is not healthy"
            with self.clients_held():
                assert until(60, lambda: in_sync(self.cluster.controller())), "not every copy is in sync"
                # Only now, since the operator's last act may be a drain that changes them.
                assert (voters := until(10, lambda: self.operator.status(1)["voters"])), "status names no voters"
                survivors = max(self.racks(), key=lambda rack: len(set(rack) & set(voters)))
                heir, *others = sorted(survivors, key=lambda broker: broker not in voters)
                lost = [broker for broker in self.brokers if broker not in survivors]
                self.cluster.stop(heir)
                for broker in lost[:2]:  # Each registers anew, and then gives out producers' ids that the heir knows nothing of.
                    self.cluster.stop(broker), self.cluster.start(broker), until(10, lambda: producer_id(broker))
                if others:  # Another survivor knows of this decision, so it must stay.
                    self.operator.broker, mark = others[0], str(10**9 + self.dice.randrange(10**9))
                    self.operator.set("retention", "trimmed", "retention.ms", mark), time.sleep(1)
                self.cluster.end(*self.cluster.running)
            self.start(survivors)
            assert (term := until(30, lambda: re.search(r"--take-over (\d+)", self.ask(heir, "status")))), "status names no term"
            self.restart_to_take_over(heir, term[1]), time.sleep(6)
            self.ask(heir, "force-leader --yes"), time.sleep(3)
            yield self.after_an_override(lost)
