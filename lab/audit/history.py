"""A run's record, read back and sorted for the checks."""

import json
import sys
from collections import Counter, defaultdict, namedtuple

from record import PARTITIONS, REBORN

SKEW = 0.2  # seconds by which a broker's machine may disagree with the clients' about the time
PROMISED = 15  # seconds in which a partition must have a new leader
Write = namedtuple("Write", "name partition sent at error offset")


class History:
    def __init__(self, folder):
        self.notes = defaultdict(list)
        self.writes = []
        self.seen = Counter()  # (partition, offset, name, epoch), by any reader but the last
        self.batches = defaultdict(list)  # reader: (when, partition, offsets)
        self.final = [[] for _ in range(PARTITIONS)]  # (offset, name, epoch)
        self.streaks = defaultdict(list)  # (client, log): [offset, count, writer, number, epoch]
        self.cases = Counter()  # how much each check had to look at
        for path in sorted(folder.rglob("*.jsonl")):
            for line in path.open():
                self.take(json.loads(line))
        for notes in self.notes.values():
            notes.sort(key=lambda note: note["at"])
        self.run, self.faults, self.views = self.notes["run"][0], self.notes["fault"], self.notes["view"]
        for view in self.views:  # The checks of views take it that no topic is deleted.
            view["partitions"].pop(f"{REBORN}/0", None)
        self.writes += [Write(*(probe[field] for field in Write._fields)) for probe in self.notes["probe"]]
        self.place_implicit_acknowledgements()

    def place_implicit_acknowledgements(self):
        """librdkafka takes a later batch's success for an earlier one's, and then tells no offset. It must be somewhere."""
        for index, write in enumerate(self.writes):
            if not write.error and write.offset is None:
                places = (offset for offset, name, _ in self.final[write.partition] if name == write.name)
                self.writes[index] = write._replace(offset=next(places, -1))

    def take(self, note):
        if note["what"] == "writes":
            self.writes += [Write(sys.intern(name), *rest) for name, *rest in note["writes"]]
        elif note["what"] == "streak":
            self.streaks[note["client"], note["log"]].append(note["streak"])
        elif note["what"] != "reads":
            self.notes[note["what"]].append(note)
        elif note["reader"] == "final":
            for partition, offset, name, epoch in note["reads"]:
                self.final[partition].append((offset, sys.intern(name), epoch))
        else:
            offsets = defaultdict(list)
            for partition, offset, name, epoch in note["reads"]:
                self.seen[partition, offset, sys.intern(name), epoch] += 1
                offsets[partition].append(offset)
            self.batches[note["reader"]] += [(note["at"], partition, each) for partition, each in offsets.items()]

    def counted(self, check, cases):
        cases = list(cases)
        self.cases[check.__name__] += len(cases)
        return cases

    def acknowledged(self):
        return [write for write in self.writes if not write.error]

    def answered(self, what):
        return [note for note in self.notes[what] if note["error"] == 0]

    def stored(self, partition, offset):
        """The name and the leader epoch of what the last reading found there."""
        log = self.final[partition]
        return log[offset][1:] if offset is not None and 0 <= offset < len(log) else (None, None)

    def sightings(self):
        """Every Metadata answer on the record, as (sent, received, broker, view)."""
        latest = {}
        for note in sorted(self.views + self.notes["same view"], key=lambda note: note["at"]):
            if note["what"] == "view":
                latest[note["broker"]] = note
            yield note["sent"], note["at"], note["broker"], latest[note["broker"]]

    def faults_during(self, start, end):
        return [fault for fault in self.faults if fault["began"] - SKEW < end and start < fault["at"] + SKEW]

    def when(self, moment):
        return f"{moment - self.run['start']:.2f} s"
