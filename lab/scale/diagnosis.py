"""What a run's time went on, and how its controllers fared, in few enough lines to be read when it has failed."""

import os
import re
import time
from collections import Counter
from contextlib import suppress
from pathlib import Path

import timeline

LONG_TURN = re.compile(r"the control thread was slow turn_ms=(\d+) cpu_ms=(\d+) inputs=(\d+)")
# What the log says, and what the diagnosis counts it as.
TROUBLES = {"word of a controller": "without a controller", " fenced: ": "fences", " demoted": "demotions", " resigned": "resignations"}
MOST_TERMS_SHOWN = 8
TICKS_A_SECOND = os.sysconf("SC_CLK_TCK")


def core_seconds(brokers):
    """Of all cores that this process may use, and of the brokers' two main threads."""
    used = Counter()
    for name, *ticks in map(str.split, Path("/proc/stat").read_text().splitlines()):
        if name[:3] == "cpu" and name[3:] and int(name[3:]) in os.sched_getaffinity(0):
            user, nice, system, idle, iowait, irq, softirq, steal = (int(tick) / TICKS_A_SECOND for tick in ticks[:8])
            used.update(user=user + nice, kernel=system + irq + softirq, idle=idle + iowait, stolen=steal)
    for pid in (broker.process.pid for broker in brokers if broker.process):
        for thread in Path(f"/proc/{pid}/task").glob("*"):
            with suppress(OSError):
                name = "control" if thread.name == str(pid) else (thread / "comm").read_text().strip()
                used[name, pid] += int((thread / "schedstat").read_text().split()[0]) / 1e9
    return used


class Diagnosis:
    def __init__(self, brokers, logs):
        self.brokers, self.logs, self.phases = brokers, logs, []

    def begin(self, phase):
        used = core_seconds(self.brokers)
        self.phases.append((phase, time.time(), used))

    def end(self):
        self.begin("end")
        lines = timeline.read_logs(self.logs)
        controllers = {line.broker for line in lines if "elected controller" in line.text}
        told = []
        for (phase, began, before), (_, ended, after) in zip(self.phases, self.phases[1:]):
            during = [line._replace(at=line.at - began) for line in lines if began <= line.at < ended]
            told.append(f"{phase}, {ended - began:.1f} s: {describe_cpu(after - before)}")
            findings = [describe_terms(during), describe_turns(during, controllers), describe_troubles(during)]
            findings += [timeline.failover(lines, began, ended)] * (phase == "dark")
            told += [f"  {finding}" for finding in findings if finding]
        return "\n".join(told)


def describe_cpu(used):
    threads = Counter()
    for key, seconds in used.items():
        threads[key[0] if isinstance(key, tuple) else key] += seconds
    return "core-s " + " ".join(f"{name} {threads[name]:.0f}" for name in ("user", "kernel", "idle", "stolen", "control", "data"))


def describe_terms(lines):
    """+ is an election, and - the end of a controller's term."""
    changes = [
        f"{'+' if found[1] == 'elected' else '-'}b{line.broker}/t{found[2]}@{line.at:.1f}"
        for line in lines if (found := re.search(r"(elected|no longer the) controller term=(\d+)", line.text))
    ]
    changes += [f"fence@{line.at:.1f}" for line in lines if " fenced: " in line.text][:1]
    more = len(changes) - MOST_TERMS_SHOWN
    return changes and "terms: " + " ".join(changes[:MOST_TERMS_SHOWN]) + f" and {more} more" * (more > 0)


def describe_turns(lines, controllers):
    turns = [(*map(int, found.groups()), line.broker) for line in lines if (found := LONG_TURN.search(line.text))]
    if not turns:
        return None
    own = [[turn for turn in turns if turn[3] == broker] for broker in sorted(controllers)]
    longest = ["b{3} {0}/{1}/{2}".format(*max(its)) for its in own if its]
    return f"slow turns: {len(turns)}, up to {max(turns)[0]} ms; controllers' longest (ms/CPU ms/inputs): {', '.join(longest[:5])}"


def describe_troubles(lines):
    counts = Counter(name for line in lines for words, name in TROUBLES.items() if words in line.text)
    return ", ".join(f"{count} {name}" for name, count in counts.items())
