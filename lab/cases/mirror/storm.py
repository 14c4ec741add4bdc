"""The real mirror, backup and restore under a seeded schedule of faults, which strike the brokers and the tools themselves.

A command may fail. The verdict is only about what a copy holds, and what a command that succeeded has claimed.
SEED chooses another schedule, and KEEP gets its story in storm.log.
"""

import itertools
import json
import os
import random
import re
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from signal import SIGCONT, SIGKILL, SIGSTOP

from confluent_kafka import Producer, TopicPartition
from confluent_kafka.admin import AdminClient
from shoal_rig.shell import sh, until
from support.commands import do, put_lines
from support.copy_load import KEYED, PARTITIONS, TIERED, TOPICS, Load, bounds, commits, insist, read
from support.logins import as_user, lock
from support.machines import found_anew
from support.rig import FAULT, HERE, case, host
from support.standbys import second_cluster, take_over, time_of_cut

ANY = -1
SOURCE, STANDBY = (",".join(f"{host(it)}:9092" for it in brokers) for brokers in ((1, 2, 3), (7, 8, 9)))
MIRROR = f"mirror --copies 3 --from {SOURCE} --bootstrap {STANDBY}"
PRODUCE, FETCH, COMMIT, DELETE_RECORDS, CREATE_ACLS, DELETE_ACLS, ALTER_CONFIGS = (
    1 << key for key in (0, 1, 8, 21, 30, 31, 44)
)


class Broken(Exception):
    """A promise."""


def refuse(when, findings):
    if findings := list(findings):
        raise Broken(f"{when}, {'; '.join(findings[:4])}")


def client(addresses):
    return {"bootstrap.servers": addresses, "log_level": 0, "reconnect.backoff.max.ms": 300, **as_user("admin")}


def order(cluster, words):
    """As `do`, through a failover."""
    for _ in range(3):
        if (done := cluster.cli(words)).returncode == 0:
            return done.stdout
        cluster.healthy()
    return do(cluster, words)


def rights(cluster):
    return {line for it in ("user list", "acl list") for line in re.sub(" +", " ", order(cluster, it)).splitlines()}


class Tool:
    """One run of a command, with the trap of trapped.c."""

    numbers = itertools.count()

    def __init__(self, cluster, words, **trap):
        self.log = cluster.folder / f"{words.split()[0]}-{next(self.numbers)}.log"
        self.set_trap(**trap)
        trapped = {"LD_PRELOAD": str(cluster.folder / "trapped.so"), "TRAP": str(self.log.with_suffix(".trap"))}
        with open(self.log, "w") as log:
            line = [cluster.shoal, *words.split()]
            self.process = subprocess.Popen(line, stdout=log, stderr=log, env=os.environ | trapped)

    def set_trap(self, failing=0, at=0, signal=SIGSTOP, spared=0):
        self.log.with_suffix(".new").write_text(f"{failing} {at} {signal:d} {spared}" * FAULT)
        self.log.with_suffix(".new").replace(self.log.with_suffix(".trap"))

    def has_ended(self):
        return self.process.poll() is not None

    def await_trap(self, seconds):
        stat = Path(f"/proc/{self.process.pid}/stat")
        return until(seconds, lambda: self.has_ended() or ") T " in stat.read_text())

    def finish(self, while_paused=lambda: None):
        """Whether it succeeds."""
        while self.await_trap(70) and not self.has_ended():
            while_paused(), self.process.send_signal(SIGCONT)
        return self.kill() == 0

    def kill(self):
        self.process.kill()
        return self.process.wait()

    def last_words(self):
        return "".join(self.log.read_text().splitlines()[-1:])


class Storm:
    def __init__(self, source, seed):
        self.source, self.dice, self.began = source, random.Random(int(os.environ.get("SEED", seed))), time.monotonic()
        sh(f"cc -O2 -shared -fPIC -o {source.folder}/trapped.so {HERE}/programs/preload/trapped.c")
        lock(source), self.give_a_store(source.environment, "store"), source.grow(3)
        self.give_a_store(os.environ, "standbys-store")
        self.standby = second_cluster(source)
        for topic, configs in TOPICS.items():
            do(source, f"topic create {topic} --partitions 2" + "".join(f" --set {it}" for it in configs.split()))
        self.write(SOURCE, ["input"], 10_000)
        self.users, self.backups = itertools.count(), []
        self.hire()
        self.load, self.mirrors = Load(client(SOURCE)), []
        self.run_mirrors(2)

    def tell(self, words):
        with open(self.source.folder / "storm.log", "a") as log:
            print(f"{time.monotonic() - self.began:5.1f} {words}", file=log)

    def give_a_store(self, environment, name):
        (store := self.source.folder / name).mkdir()
        environment["SHOAL_OBJECT_STORE"] = str(store)

    def write(self, addresses, topics, count):
        writer = Producer(client(addresses))
        [writer.produce(topic, "v", f"-{it}", 0) for topic in topics for it in range(count)]
        assert writer.flush(60) == 0, "no write is taken"

    def hire(self):
        self.user = f"user{next(self.users)}"
        do(self.source, f"user set {self.user}"), order(self.source, f"acl allow {self.user} write --topic plain")

    def trim(self):
        found = bounds(client(SOURCE))
        self.load.deletions.append((time.monotonic(), dict(self.load.floors)))
        for place in (("trimmed", index) for index in PARTITIONS):
            self.load.floors[place] = max(self.load.floors[place], found[place][1] - self.dice.choice([0, 10, 20]))
        asked = [TopicPartition("trimmed", index, self.load.floors["trimmed", index]) for index in PARTITIONS]

        def delete():
            admin = AdminClient(client(SOURCE))
            [it.result() for it in admin.delete_records(asked).values()]

        insist(delete)

    def run_mirrors(self, count):
        running = [it for it in self.mirrors if not it.has_ended()]
        [it.kill() for it in running[count:]]
        self.mirrors = running[:count] + [Tool(self.source, MIRROR) for _ in range(count - len(running))]

    def any_trap(self, requests):
        return {"at": ANY, "signal": self.dice.choice([SIGSTOP, SIGKILL]), "spared": self.dice.randrange(requests)}

    # The faults

    def rage(self):
        """Each fault comes once, beside a backup that has one of its own."""
        faults = [(it, side) for it in (self.crash, self.pause) for side in (self.source, self.standby)]
        faults += [(self.strike_mirrors, it) for it in (SIGKILL, SIGSTOP)] + [(self.turn,), (self.overtake,)]
        self.dice.shuffle(faults), time.sleep(3)
        with ThreadPoolExecutor() as pool:
            for fault, *arguments in faults:
                self.tell(fault.__name__)
                FAULT and self.dice.random() < 0.3 and self.damage_a_backup()
                backup = pool.submit(self.back_up, SOURCE, self.dice.uniform(0, 6), **self.any_trap(150))
                fault(*arguments) if FAULT else time.sleep(2)
                backup.result(), self.source.healthy(), self.standby.healthy(), self.trim(), self.run_mirrors(2)
        # From here on no copy is overtaken, so a promotion has no reason to fail.
        [order(self.source, f"topic set {it} delete.retention.ms=1d min.compaction.lag.ms=1d") for it in KEYED]
        self.run_mirrors(0), self.catch_up()

    def crash(self, side):
        side.end(victim := self.dice.choice(sorted(side.running)))
        self.dice.choice([side.wipe, side.reboot, lambda _: None])(victim)
        time.sleep(self.dice.uniform(0, 2)), side.start(victim)

    def pause(self, side):
        side.pause(self.dice.choice(sorted(side.running)), self.dice.uniform(500, 4000))

    def strike_mirrors(self, signal):
        self.run_mirrors(0), self.run_mirrors(2)
        for it in self.mirrors:
            it.set_trap(at=self.dice.choice([PRODUCE, FETCH, ANY]), signal=signal, spared=self.dice.randrange(60))
        [it.await_trap(10) for it in self.mirrors]
        self.trim(), time.sleep(self.dice.uniform(0, 4))
        [(it.set_trap(), it.process.send_signal(SIGCONT)) for it in self.mirrors]

    def turn(self):
        order(self.source, f"topic set turned cleanup.policy=delete {TIERED}")

    def damage_a_backup(self):
        """In a new file, since the backups that were set aside share the old one."""
        share = self.dice.random()
        if objects := sorted(self.source.folder.glob("backups/records/*/[0-9]*")):
            victim = objects[int(share * len(objects))]
            damaged = bytes(it ^ 1 for it in victim.read_bytes())
            victim.unlink(), victim.write_bytes(damaged)

    def overtake(self):
        """No mirror runs while a user goes, and compaction purges tombstones and the marker of a transaction that the copy has."""

        def keyed(addresses):
            found = read(client(addresses), ["keyed"], "read_uncommitted")
            return {it for records in found.values() for it in records.values()}

        key = self.load.hold_a_transaction()
        until(30, lambda: "keyed" in order(self.standby, "topic list"))
        is_copied = until(10, lambda: (key, key.encode()) in keyed(STANDBY))
        self.run_mirrors(0), self.load.may_end.set()
        self.source.healthy(), do(self.source, f"user delete {self.user}"), self.hire(), time.sleep(1)
        tombstones = {it for it in keyed(SOURCE) if it[1] is None}
        is_purged = until(20, lambda: time.sleep(0.5) or not tombstones & keyed(SOURCE))
        self.tell(f"{key} is copied: {is_copied}, and purged: {is_purged}")
        self.catch_up()

    def trap_mirrors(self):
        """Gives mirrors that are each paused just before another kind of change."""
        causes = {
            DELETE_RECORDS: lambda: (time.sleep(2), self.trim()),
            ALTER_CONFIGS: lambda: order(self.source, "topic set plain retention.ms=30d"),
            CREATE_ACLS: lambda: order(self.source, "acl allow guest write --topic plain"),
            DELETE_ACLS: lambda: do(self.source, f"acl remove {self.user} write --topic plain"),
            COMMIT: lambda: None,
            PRODUCE: lambda: None,
        }
        trapped = []
        for request, cause in causes.items():
            trapped.append(Tool(self.source, MIRROR, failing=DELETE_RECORDS & ~request, at=request))
            cause(), self.tell(f"a mirror is trapped at key {request.bit_length() - 1}: {trapped[-1].await_trap(10)}")
        return trapped

    # The commands, and what each must leave

    def catch_up(self):
        """Copies once, and does as the command advises until it succeeds."""
        self.caught_up = time.monotonic()
        for _ in range(6):
            is_whole = (tool := Tool(self.source, f"{MIRROR} --once")).finish()
            self.tell(f"{tool.log.name}: {tool.last_words()}")
            when = f"after a copy that {'succeeded' if is_whole else 'failed'}"
            if is_whole or TOPICS.keys() <= set(order(self.standby, "topic list").split()):
                refuse(when, self.load.check_standby(client(STANDBY), may_keep_keys=not is_whole))
            if is_whole:
                return refuse(when, (f"one side has `{it}`" for it in rights(self.source) ^ rights(self.standby)))
            for topic in KEYED:
                if f"{topic}-" in tool.last_words() and "delete the copy" in tool.last_words():
                    do(self.standby, f"topic delete {topic} --yes")
        raise Broken(f"the mirror's advice does not help: {tool.last_words()}")

    def back_up(self, addresses, pause=0, **trap):
        store, began = self.source.folder / ("backups" if addresses == SOURCE else "standbys-backups"), time.monotonic()
        tool = Tool(self.source, f"backup --to {store} --keep 2 --json --bootstrap {addresses}", **trap)
        if tool.finish(lambda: time.sleep(pause)):
            claim = next(json.loads(it) for it in tool.log.read_text().splitlines() if "began_unix_ms" in it)
            sh(f"cp -al {store} {store}-{claim['name']}")
            self.backups.append((f"{store}-{claim['name']}", claim, began if addresses == SOURCE else None))
        self.tell(f"{tool.log.name} ends with {tool.process.returncode}: {tool.last_words()[:150]}")

    def see_through(self, words, requests, while_paused=lambda: time.sleep(3)):
        """Runs a command into a trap, and then again if it has failed."""
        for trap in self.any_trap(requests), {}, {}:
            has_succeeded = (tool := Tool(self.source, words, **trap)).finish(while_paused)
            self.tell(f"{tool.log.name} ends with {tool.process.returncode}: {tool.last_words()[:150]}")
            if has_succeeded:
                return tool
        raise Broken(f"`{words}` fails again and again: {tool.last_words()}")

    def wake(self, trapped):
        """The promoted cluster is put to use, and the paused mirrors then go on."""

        def state():
            found = read(client(STANDBY), TOPICS.keys() - {"input", *KEYED}, "read_uncommitted")
            told = {"commits": commits(client(STANDBY)), "rights": rights(self.standby)}
            return found | told | {"configs": order(self.standby, "topic settings plain")}

        self.write(STANDBY, TOPICS, 10), order(self.standby, "topic set plain retention.ms=20d")
        self.standby.cli("acl remove guest write --topic plain")
        order(self.standby, f"acl allow {self.user} write --topic plain")
        before = state()
        [it.process.send_signal(SIGCONT) for it in trapped]
        until(10, lambda: all(it.has_ended() for it in trapped)), [it.kill() for it in trapped], time.sleep(1)
        after = state()
        refuse("after the promotion", (f"a mirror has changed {it}" for it in before if before[it] != after[it]))

    def restore_each_backup(self):
        self.standby.end(*self.standby.running)
        self.give_a_store(self.source.environment, "new-store"), found_anew(self.source)
        assert self.backups, "no backup has succeeded"
        for store, claim, began in self.backups:
            self.see_through(
                f"restore --from {store} --consumers-restarted --bootstrap {SOURCE}",
                100,
                lambda: self.crash(self.source),
            )
            self.source.healthy()
            when = f"in backup {claim['name']}"
            if began:
                refuse(when, self.load.check_promoted(client(SOURCE), began))
            else:
                refuse(when, self.check_cut(SOURCE, claim["cut_unix_ms"] / 1000))
            found = bounds(client(SOURCE))
            for it in claim["partitions"]:
                start, end = found[it["topic"], it["partition"]]
                if start != it["start"] or end < it["end"]:
                    raise Broken(f"{when}, {it} is restored from {start} to {end}")
            [do(self.source, f"topic delete {it} --yes") for it in TOPICS]

    def lose_the_site(self):
        """The last mirror still reads commits, but copies no records."""
        lagging = Tool(self.source, MIRROR, failing=DELETE_RECORDS)
        time.sleep(3), lagging.set_trap(failing=DELETE_RECORDS | PRODUCE), time.sleep(4), lagging.kill()
        self.back_up(STANDBY)
        tool = self.see_through(f"{MIRROR} promote --force --yes --consumers-restarted", 80)
        self.load.stop()
        refuse("after the forced promotion", self.check_cut(STANDBY, time_of_cut(tool.log.read_text())))

    def check_cut(self, addresses, unix_time):
        if (cut_time := unix_time - time.time() + time.monotonic()) < self.caught_up:
            return ["its cut is older than the last whole copy"]
        return self.load.check_cut(client(addresses), cut_time, self.caught_up)

    def move(self):
        self.load.stop(), self.see_through(f"{MIRROR} promote", 400)
        refuse("after the promotion", self.load.check_promoted(client(STANDBY), time.monotonic()))


def storm(cluster, seed, promote):
    it = Storm(cluster, seed)
    try:
        it.rage(), it.back_up(SOURCE)
        trapped = it.trap_mirrors()
        promote(it), it.wake(trapped), it.restore_each_backup(), it.tell("the end")
    except Broken as broken:
        return str(broken)
    finally:
        it.load.may_end.set(), it.load.stop(), it.standby.end(*it.standby.running)


@case(ci=True)
def copy_storm_with_a_lost_site(cluster):
    """M1, M4 to M8. It ends with a forced promotion."""
    return storm(cluster, 1, Storm.lose_the_site)


@case(ci=True)
def copy_storm_with_a_move(cluster):
    """M1 to M5, M7, M8. It ends with a planned promotion."""
    return storm(cluster, 2, Storm.move)


@case(ci=True)
def late_deletion_of_a_mirror_reaches_a_promoted_copy(cluster):
    """M7. A mirror is paused just before it repeats a deletion in a copy, and goes on after a forced promotion. The storm's trap
    springs at a stage instead, and t has none. In the control the mirror is not paused, and the source deletes nothing."""
    sh(f"cc -O2 -shared -fPIC -o {cluster.folder}/trapped.so {HERE}/programs/preload/trapped.c")
    cluster.grow(3), cluster.create("t"), put_lines(cluster, "t", range(100))
    do(second := second_cluster(cluster), f"mirror --once --from {SOURCE}")
    late = Tool(cluster, MIRROR, at=DELETE_RECORDS)
    if FAULT:
        cluster.delete_records("t", 60)
        assert late.await_trap(30) and not late.has_ended(), "the mirror repeats no deletion"
    take_over(second), put_lines(second, "t", range(100, 110)), late.process.send_signal(SIGCONT)
    until(10, late.has_ended), late.kill(), time.sleep(1)
    return (left := len(second.read("t"))) != 110 and f"the promoted topic has {left} of its 110 records"
