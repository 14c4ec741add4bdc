"""The price of the cluster's reactions, as a client can see it: leaders moved, copies short, and elections."""

import json
import random
import subprocess
import tempfile
import threading

import probe
from shoal_rig.codec import view
from trial import NO_ANSWER

EVERY_S = 1


class Watch:
    def __init__(self, plan, bootstrap):
        self.plan, self.bootstrap = plan, bootstrap
        self.answers = []  # (second, controller, metadata); reading the metadata is slow, and waits for the end
        self.events, self.follower = tempfile.TemporaryFile("w+"), None
        self.thread = threading.Thread(target=self.run, daemon=True)

    def __enter__(self):
        if self.plan.is_shoal:
            command = [self.plan.args.system, "events", "--follow", "--json", "--bootstrap", self.bootstrap]
            self.follower = subprocess.Popen(command, stdout=self.events)
        self.thread.start()
        return self

    def __exit__(self, *_):
        if self.follower:
            self.follower.kill()

    def run(self):
        self.plan.sleep_until(-EVERY_S)
        while (second := self.plan.second()) < self.plan.scenario["seconds"]:
            host = random.choice(self.plan.args.brokers)
            try:
                controller, metadata = probe.controller(host), probe.metadata(host)
            except NO_ANSWER:
                self.plan.sleep_until(second + EVERY_S / 10)
                continue
            if self.answers and metadata == self.answers[-1][2]:
                metadata = self.answers[-1][2]
            self.answers.append((self.plan.second(), controller, metadata))
            self.plan.sleep_until(second + EVERY_S)

    def result(self):
        self.events.seek(0)
        events = [json.loads(line) for line in self.events if line.endswith("\n")]
        events = [(round(event["unix_ms"] / 1000 - self.plan.opens, 3), event["text"]) for event in events]
        events = [(second, text) for second, text in events if not text.startswith("topic ")]
        return {"views": list(self.views()), "events": events}

    def views(self):
        """Each answer comes from another broker, which may be behind, so a leader counts only in a newer epoch."""
        newest, last = {}, None
        for second, controller, metadata in self.answers:
            moves = 0
            if metadata is not last:
                last, partitions = metadata, view(metadata).partitions
                short = sum(len(partition.isr) < 3 for partition in partitions.values())
                behind = sorted({it for partition in partitions.values() for it in {*partition.replicas} - {*partition.isr}})
                replaced = sorted({it.replicas[0] for it in partitions.values() if it.leader != it.replicas[0]})
                for name, partition in partitions.items():
                    before = newest.setdefault(name, partition)
                    if partition.epoch > before.epoch and partition.leader >= 0:
                        moves += partition.leader != before.leader
                        newest[name] = partition
            yield {
                "second": round(second, 2),
                "controller": controller,
                "moves": moves,
                "behind": behind,
                "replaced": replaced,
                "short_percent": 100 * short / max(len(partitions), 1),
            }
