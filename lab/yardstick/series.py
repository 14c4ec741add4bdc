"""The published series: its workloads, the figures kept of each run, and the goals for Shoal's worst run."""

from fractions import Fraction
from typing import NamedTuple

EARLIER = ["6c9468c", "cfeff3c"]  # the first whole version, and the last before there were releases
PLOTTED = "rack-loss-stock"
FIGURES = {
    "acked_per_s": "Writes a second",
    "p50_ms": "p50, ms",
    "p99_ms": "p99, ms",
    "p999_ms": "p99.9, ms",
    "max_ms": "Longest, ms",
    "read_p99_ms": "Read p99, ms",
    "form_cluster_s": "Forms, s",
    "create_topics_s": "Topics made, s",
    "kill_leaders_s": "New leaders after a kill, s",
    "new_leaders_s": "New leaders, s",
    "whole_again_s": "Whole again, s",
    "leader_moves": "Leader moves",
    "new_controllers": "New controllers",
    "short_percent": "Short of a copy, %",
    "cpu_us_per_msg": "CPU a message, µs",
    "broker_mb": "Broker, MB",
    "load_busy": "Load busy",
    "failed": "Failed",
    "violations": "Violations",
}


class Entry(NamedTuple):
    workload: str
    kafka: str | None
    # A figure and its limit: a floor for the rate, else a ceiling. A fraction is of Kafka's best run.
    goals: list
    # Shoal's and the baseline's. Kafka gets the workload's own, to compile its hot paths.
    warmup_s: int = 20
    options: tuple = ()


def holds(rate):
    """The load is random, and the window's edges cut it, so a rate is held to within 1%."""
    return "acked_per_s", rate * 0.99


HALF, THIRD, QUARTER = Fraction(1, 2), Fraction(1, 3), Fraction(1, 4)
CROWD = [("form_cluster_s", 10), ("create_topics_s", 5), ("broker_mb", 64)]
SERIES = {
    "rack-loss-stock": Entry("rack-loss-stock", "kafka-quick", [("p99_ms", 60), ("p999_ms", 1000), ("max_ms", 1500)]),
    "rack-loss": Entry("rack-loss", "kafka-quick", [("p99_ms", 1600), ("p99_ms", THIRD), ("max_ms", 3000), ("new_leaders_s", 1)], warmup_s=40),
    "crash": Entry("crash", "kafka-quick", [("max_ms", 600), ("kill_leaders_s", 0.3)]),
    "stalls": Entry("stalls", "kafka-quick", [("leader_moves", 0), ("max_ms", 2700)]),
    "stale-leader": Entry("stale-leader", "kafka-quick", [("max_ms", 5000), ("read_p99_ms", 5000)]),
    "blackout": Entry("blackout", "kafka-quick", [("max_ms", 8000)]),
    "rolling": Entry("rolling", None, [("max_ms", 500)]),
    "steady": Entry("steady", "kafka", [("p99_ms", QUARTER), ("read_p99_ms", THIRD), ("cpu_us_per_msg", QUARTER), ("broker_mb", 128)]),
    "three-cores": Entry("steady", "kafka", [holds(45_000), ("p99_ms", 50)], warmup_s=40, options=("--broker-cores", "3")),
    "firehose": Entry("firehose", "kafka", [holds(1_500_000), ("cpu_us_per_msg", HALF), ("p99_ms", HALF)]),
    "crowd": Entry("crowd", None, [*CROWD, ("kill_leaders_s", 0.5), ("new_leaders_s", 2), ("whole_again_s", 20)], warmup_s=10),
    "crowd-stalls": Entry("crowd-stalls", None, [*CROWD, ("leader_moves", 0)], warmup_s=10),
}
