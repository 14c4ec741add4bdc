"""One run's summary, from the files that `play` left on every machine."""

import gzip
import json
import statistics
from collections import Counter

from histogram import percentile_ms, together

LONG_WAIT_MS = 3000


class Run:
    def __init__(self, folder, pattern="*.json.gz"):
        files = sorted(folder.rglob(pattern))
        self.machines = [json.loads(gzip.decompress(file.read_bytes())) for file in files]
        self.plan = self.machines[0]["plan"]
        self.seconds = range(self.plan["scenario"]["seconds"])
        self.shares = [share for machine in self.machines if machine.get("load") for share in self.shares_of(machine)]
        self.waits = [together(share["load"]["waits"][second] for share in self.shares) for second in self.seconds]
        self.views, self.events = self.gathered("views"), self.gathered("events")

    def shares_of(self, machine):
        return [machine]

    def gathered(self, key):
        return [item for machine in self.machines for item in machine.get(key, [])]

    def readings(self, name, seconds, machines=None):
        by_second = [machine["gauges"].get(str(at), {}) for machine in machines or self.machines for at in seconds]
        return sorted(value for gauges in by_second for value in gauges.get(name, []))

    def summary(self):
        reported = {machine["host"] for machine in self.machines if machine.get("load", True)}
        added = lambda key: sum((Counter(share["load"].get(key, {})) for share in self.shares), Counter())
        periods = self.plan["scenario"]["periods"]
        return {
            **self.plan,
            "without_result": sorted({*self.plan["broker_hosts"], *self.plan["load_hosts"]} - reported),
            "writes": sum(count for second in self.waits for _, count in second),
            "failed": sum(share["load"]["failed"] for share in self.shares),
            "failures": added("failures"),
            "retries": added("retries"),
            "violations": [found for share in self.shares if (found := share["load"]["violations"])],
            "brokers_that_exited": self.gathered("exited"),
            "read_p99_ms": spread(sorted(share["load"]["read_p99_ms"] for share in self.shares)),
            "broker_mb": spread(sorted(self.gathered("peak_mb"))),
            "faults": self.faults(),
            "periods": {name: self.period(range(*bounds)) for name, bounds in periods.items()},
            "long_waits": self.long_waits(),
            "p99_ms_by_second": [percentile_ms(waits, 99) for waits in self.waits],
            "events": self.events,
        }

    def faults(self):
        """Each fault, with the machines that it struck and how nearly together they began it."""
        struck = {}
        for machine in self.machines:
            for fault in machine.get("faults", []):
                name = f"{fault['do']} {fault['target']} at {fault['at_s']} s"
                struck.setdefault(name, []).append((fault["began"], machine["host"], len(fault["victims"])))
        return {
            name: {"began": [min(parts)[0], max(parts)[0]], "brokers": sum(n for *_, n in parts),
                   "hosts": [host for _, host, _ in parts]}
            for name, parts in struck.items()
        }

    def period(self, seconds):
        waits = together(self.waits[second] for second in seconds)
        views = [view for view in self.views if seconds.start <= view["second"] < seconds.stop]
        changes = (now for then, now in zip(self.views, self.views[1:]) if now["controller"] != then["controller"])
        each_machine = lambda name: sorted(
            statistics.mean(self.readings(name, seconds, [machine]) or [0]) for machine in self.machines
        )
        first = (machine["gauges"].get(str(seconds.start), {}) for machine in self.machines)
        kinds = {name for gauges in first for name in gauges if name.startswith("sent ")}
        writes = max(sum(count for _, count in waits), 1)
        return {
            "p50_ms": percentile_ms(waits, 50),
            "p99_ms": percentile_ms(waits, 99),
            "longest_ms": percentile_ms(waits, 100),
            "leaders_moved": sum(view["moves"] for view in views),
            "new_controllers": sum(view in views for view in changes),
            "short_percent": round(statistics.mean([view["short_percent"] for view in views] or [0]), 2),
            "cpu_us_per_msg": round(sum(self.readings("brokers_cpu_s", seconds)) * 1e6 / writes, 1),
            "packets_per_msg": round(sum(self.readings("packets", seconds)) / writes, 2),
            "packets_by_kind": {
                name.removeprefix("sent "): round(sum(self.readings(name, seconds)) / writes, 2) for name in sorted(kinds)
            },
            "round_trip_ms": spread(self.readings("round_trip_ms", seconds)),
            "knocks_lost": len(self.readings("knocks_lost", seconds)),
            "sync_ms": spread(self.readings("sync_ms", seconds)),
            "busy": spread(each_machine("busy")),
            "stolen": spread(each_machine("stolen")),
        }

    def long_waits(self):
        """Each stretch of seconds in which a write waited long, with the worst that any machine then measured."""
        stretches = []
        for second in self.seconds:
            if (percentile_ms(self.waits[second], 100) or 0) > LONG_WAIT_MS:
                if not stretches or stretches[-1][-1] < second - 1:
                    stretches.append([])
                stretches[-1].append(second)
        return [self.trace(stretch) for stretch in stretches]

    def trace(self, stretch):
        def long_ones(waits):
            return sum(count for at in stretch for micros, count in waits[at] if micros > LONG_WAIT_MS * 1000)

        longest_ms = max(percentile_ms(self.waits[second], 100) for second in stretch)
        during = range(stretch[0], stretch[-1] + int(longest_ms / 1000) + 1)
        on_machines = lambda name, measure: Counter(
            {it["host"]: measure(self.readings(name, during, [it]) or [0]) for it in self.machines}
        ).most_common(3)
        on_shares = +Counter({share["host"]: long_ones(share["load"]["waits"]) for share in self.shares})
        return {
            "due_in": [stretch[0], stretch[-1] + 1],
            "longest_ms": longest_ms,
            "writes": on_shares.total(),
            "load_machines": len(on_shares),
            "most_on": on_shares.most_common(3),
            **{name: on_machines(name, max) for name in ("late_ms", "sync_ms", "round_trip_ms")},
            "knocks_lost": on_machines("knocks_lost", sum),
        }


def keep(folder, summary):
    """Writes it beside the folder, with a line for each key, and returns that file."""
    lines = (f"{json.dumps(key)}: {json.dumps(value)}" for key, value in summary.items())
    file = folder.with_name(f"{folder.name}.json")
    file.write_text("{\n" + ",\n".join(lines) + "\n}\n")
    return file


def wait(ms):
    return "none" if ms is None else "failed" if ms >= 1e6 else f"{ms / 1000:.1f} s" if ms >= 1000 else f"{ms:.0f} ms"


def spread(ordered):
    """The median, the 99th percentile and the highest."""
    return [round(ordered[int((len(ordered) - 1) * share)], 2) for share in (0.5, 0.99, 1)] if ordered else [None] * 3
