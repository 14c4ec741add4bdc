"""Questions put to each broker directly, whatever the others think of it: this is how a stale leader is caught."""

import itertools
import random
import threading
import time
from contextlib import suppress

import aging
import cold
import wire
from record import LEDGER, LEDGER_LOGS, PARTITIONS, RACKS, TOPIC, Recorder, name_of
from shoal_rig.shell import sleep_until


class Probes:
    def __init__(self, run):
        self.run, self.recorder = run, Recorder(run.out, "probes")
        self.views, self.written = {}, [0] * PARTITIONS
        self.numbers = itertools.count()

    def until_the_end(self, pause):
        while time.time() < self.run.end:
            yield
            time.sleep(random.uniform(0.5, 1.5) * pause)

    def ask(self, what, broker, request, *arguments, **fields):
        sent = time.time()
        try:
            error, offset = request(self.run.hosts[broker], *arguments)
        except wire.Unsent:
            return
        except OSError as failure:
            error, offset = "silent" if isinstance(failure, TimeoutError) else "closed", None
        self.recorder.note(what, broker=broker, sent=sent, error=error, offset=offset, **fields)
        return offset if error == 0 else None

    def watch(self, broker):
        last, noted = None, 0
        for _ in self.until_the_end(0.2):
            sent = time.time()
            with suppress(OSError):
                data = wire.metadata(self.run.hosts[broker])
                if data != last:
                    last, noted, self.views[broker] = data, sent, wire.view(data)
                    self.recorder.note("view", broker=broker, sent=sent, **self.views[broker])
                elif sent > noted + 1:
                    noted = sent
                    self.recorder.note("same view", broker=broker, sent=sent)

    def watch_readiness(self, broker):
        for _ in self.until_the_end(0.5):
            self.ask("ready", broker, wire.ready)

    def worth_asking(self, broker, partition):
        """Always if it says that it leads, and now and then if not."""
        state = self.views.get(broker, {}).get("partitions", {}).get(f"{TOPIC}/{partition}")
        return (state and state[0] == broker) or random.random() < 0.05

    def write(self, broker, partition):
        for _ in self.until_the_end(0.3):
            if self.worth_asking(broker, partition):
                value, acks = b"probe:%d " % next(self.numbers), random.choice([1, -1])
                offset = self.ask("probe", broker, wire.produce, TOPIC, partition, acks, value, partition=partition, name=name_of(value))
                self.written[partition] = max(self.written[partition], offset or 0)

    def measure(self, broker, partition):
        wants_newest = itertools.cycle([True, False])
        for _ in self.until_the_end(0.6):
            if self.worth_asking(broker, partition):
                self.ask("latest", broker, wire.latest_offset, TOPIC, partition, partition=partition)
                offset = self.written[partition] if next(wants_newest) else 0
                self.ask("fetch", broker, wire.fetch, TOPIC, partition, offset, partition=partition, wanted=offset)

    def read_at_follower(self, broker, partition):
        """The newest acknowledged record, from a broker that says that it holds a copy and does not lead."""
        for _ in self.until_the_end(0.6):
            state = self.views.get(broker, {}).get("partitions", {}).get(f"{TOPIC}/{partition}")
            if (offset := self.written[partition]) and state and state[0] != broker and broker in state[2]:
                rack = f"rack{broker % RACKS}"
                self.ask("rack fetch", broker, wire.fetch_in_rack, TOPIC, partition, offset, rack, partition=partition, wanted=offset)

    def measure_stability(self, broker):
        for _ in self.until_the_end(0.4):
            for partition, log in enumerate(LEDGER_LOGS):
                if self.views.get(broker, {}).get("partitions", {}).get(log, [-1])[0] == broker:
                    self.ask("stable", broker, wire.stable_offset, LEDGER, partition, log=log)

    def with_coordinator(self, group):
        """Whichever broker some broker names, so a stale coordinator is asked too."""
        for _ in self.until_the_end(0.3):
            with suppress(OSError):
                error, broker = wire.coordinator(random.choice(self.run.hosts), group)
                if not error:
                    yield broker

    def commit(self, group):
        for offset, broker in enumerate(self.with_coordinator(group)):
            self.ask("commit", broker, wire.commit, group, TOPIC, offset, group=group, value=offset)

    def read_commits(self, group):
        for broker in self.with_coordinator(group):
            self.ask("committed", broker, wire.committed, group, TOPIC, group=group)

    def create(self, partitions):
        """Rivals ask for the same name at the same moment, each with its own number of partitions."""
        for number, moment in enumerate(range(int(self.run.start), int(self.run.end) - 20, 13)):
            sleep_until(moment)
            broker, topic = random.randrange(len(self.run.hosts)), f"race{number}"
            self.ask("create", broker, wire.create_topic, topic, partitions, topic=topic, partitions=partitions)

    def all(self):
        brokers = range(len(self.run.hosts))
        jobs = [*itertools.product([self.watch, self.watch_readiness], brokers), (self.create, 1), (self.create, 2)]
        jobs += itertools.product([self.write, self.measure, self.read_at_follower], brokers, range(PARTITIONS))
        jobs += itertools.product([self.commit, self.read_commits], [f"group{number}" for number in range(6)])
        jobs += itertools.product([self.measure_stability] * self.run.transactions, brokers)
        for work, *arguments in jobs:
            threading.Thread(target=work, args=arguments).start()
        aging.start(self)
        if self.run.store:
            cold.Questions(self).start()
