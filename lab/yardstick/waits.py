"""The clients that `clients` runs, and what their reports say. crates/shoal/tests/clients/README.md has their language."""

import csv
import itertools
import json
import sys
from collections import Counter, defaultdict
from pathlib import Path

LIBRARIES = ["Java", "librdkafka", "franz-go", "Sarama"]
# Each library runs this many clients of each kind, so that some have their coordinator or their only leader in the lost rack.
COPIES = 6
# A role, a topic, and for a producer the milliseconds between its records.
KINDS = {
    "busy-producer": "write:writes:50",
    "quiet-producer": "write:writes:2000",
    "sync-producer": "write-sync:writes:50",
    "busy-consumer": "read:busy",
    "quiet-consumer": "read:quiet",
    "sync-consumer": "read-sync:busy",
    "narrow-consumer": "read:narrow{copy}",
}
LONGEST_PAUSE_S = 2
# A Java producer with quick settings feeds each of the consumers' topics, with these milliseconds between records.
FEEDS = {"busy": 50, "quiet": 250, **{f"narrow{copy}": 200 for copy in range(COPIES)}}
PARTITIONS = {topic: 1 if topic.startswith("narrow") else 18 for topic in ["writes", *FEEDS]}


def clients_of(library, kinds, members):
    """Consumers of one name are one group, and report as one client."""
    clients = [f"{library}.{kind}.{copy}:{KINDS[kind].format(copy=copy)}" for kind in kinds for copy in range(COPIES)]
    return [client for client in clients for _ in range(members if ":read" in client else 1)]


def feeders():
    return [f"feed.{topic}:write:{topic}:{pause_ms}" for topic, pause_ms in FEEDS.items()]


def due_ms(key):
    return int(key.rsplit("@", 1)[1])


class Reports:
    """What the programs have printed so far. The times are Unix milliseconds, without the steps of the machine's wall clock."""

    def __init__(self, paths, clients):
        self.files = [open(path) for path in paths]
        self.partial = [""] * len(paths)
        self.topics = {client.split(":")[0]: client.split(":")[2] for client in clients}
        self.sent, self.failed, self.errors = defaultdict(set), set(), defaultdict(list)
        # For each client, when each record was acknowledged or first read.
        self.done = defaultdict(dict)

    def update(self):
        for index, file in enumerate(self.files):
            *lines, self.partial[index] = (self.partial[index] + file.read()).split("\n")
            for name, event, when, what in (line.split(" ", 3) for line in lines):
                if event == "sent":
                    self.sent[name].add(what)
                elif event == "threw":
                    self.errors[name].append(what)
                    self.failed.add(what.split()[0])
                else:
                    self.done[name].setdefault(what, int(when))
        return self

    def silent(self):
        return [name for name in self.topics if not self.done[name]]

    def owed(self, name, since_ms):
        """The records that this client must write or read."""
        source = name if "producer" in name or name.startswith("feed") else f"feed.{self.topics[name]}"
        return {key for key in self.sent[source] - self.failed if due_ms(key) >= since_ms}

    def finished(self, since_ms):
        return all(self.owed(name, since_ms) <= self.done[name].keys() for name in self.topics)

    def judge(self, name, since_ms, now_ms, stored: Counter):
        """A record's wait runs from when it was due to be sent, so a consumer's includes that of its feeder."""
        done, owed = self.done[name], self.owed(name, since_ms)
        wait_ms, due = max(((done.get(key, now_ms) - due_ms(key), due_ms(key)) for key in owed), default=(0, since_ms))
        written = self.sent[name] & done.keys()
        return {
            "records": len(owed),
            "longest_s": round(wait_ms / 1000, 2),
            "due_at_s": round((due - since_ms) / 1000, 1),
            "unfinished": len(owed - done.keys()),
            "lost": sum(stored[key] == 0 for key in written),
            "duplicated": sum(stored[key] > 1 for key in self.sent[name]),
            "threw": len(self.errors[name]),
            "first_error": next(iter(self.errors[name]), None),
        }


def longest(result, prefix):
    return max(client["longest_s"] for name, client in result["clients"].items() if name.startswith(prefix))


def table(result):
    """The longest wait of each kind of client."""
    kinds = result["kinds"]
    lines = ["| | " + " | ".join(kinds) + " |", "|---|" + "--:|" * len(kinds)]
    for library in result["libraries"]:
        cells = (longest(result, f"{library}.{kind}.") for kind in kinds)
        lines.append(f"| {library} | " + " | ".join(f"{cell:.1f}" for cell in cells) + " |")
    return "\n".join([*lines, "", f"The feeders waited at most {longest(result, 'feed'):.1f} s."])


def never_allowed(name):
    """Only Java and franz-go are idempotent with stock settings. The retries of the others may be duplicates."""
    return ["unfinished", "lost", "threw", *(["duplicated"] if name.startswith(("Java", "franz-go", "feed")) else [])]


def troubles(result):
    """All that went wrong, but for the waits."""
    if result["healthy_brokers_cut_off"]:
        yield f"healthy brokers were cut off: {result['healthy_brokers_cut_off']}"
    if not result["narrow_topics_lost"]:
        yield "no consumer lost its only leader"
    for name, client in result["clients"].items():
        if found := [f"{what} {client[what]}" for what in never_allowed(name) if client[what]]:
            yield f"{name}: {', '.join(found)} {client['first_error'] or ''}"


def faults(result, limit_s):
    slow = [f"{name} waited {client['longest_s']} s" for name, client in result["clients"].items() if client["longest_s"] > limit_s]
    return [*slow, *troubles(result)]


if __name__ == "__main__":
    # `python3 waits.py RESULT.json...` prints the rows of journal/telling-clients/clients.csv. Each run is named after its file.
    counts, rows = ["records", "unfinished", "lost", "duplicated", "threw"], csv.writer(sys.stdout, lineterminator="\n")
    rows.writerow(["run", "off_s", "load_average", "library", "kind", "longest_s_of_each_client", *counts])
    for path in map(Path, sys.argv[1:]):
        result = json.loads(path.read_text())
        for library, kind in itertools.product(LIBRARIES, KINDS):
            clients = [result["clients"][f"{library}.{kind}.{copy}"] for copy in range(COPIES)]
            longest = " ".join(str(client["longest_s"]) for client in clients)
            sums = (sum(client[count] for client in clients) for count in counts)
            rows.writerow([path.stem, result["off_s"], result["load_average"], library, kind, longest, *sums])
