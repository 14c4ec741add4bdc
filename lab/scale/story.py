"""One size of cluster, from its start until it is idle again after losing a rack."""

import json
import statistics
import struct
import subprocess
import time
from time import monotonic

import meters
import probe
from cluster import Broker, Cluster
from diagnosis import Diagnosis
from shoal_rig.codec import view
from shoal_rig.network import on_host
from shoal_rig.shell import each, run
from systems import CLIENT_PORT

TOPICS, WRITES_PER_BROKER_S = 5, 2
LOAD_S, DARK_AT_S, DARK_FOR_S, IDLE_S = 20, 2, 8, 10
# A whole cluster whose metadata has not changed for this long has moved its leaders back.
SETTLED_S = 5
# The goal, which holds up to the target's size. A larger cluster fails only when an answer is overdue.
WHOLE_WITHIN_S, TARGET_BROKERS = 20, 300


class Story:
    def __init__(self, shoal, size, partitions, folder, logs):
        self.shoal, self.logs, self.partitions = shoal, logs, partitions
        self.cluster = Cluster(shoal, {"brokers": size, "racks": 3}, folder, logs)
        self.cluster.share_cores()
        self.brokers = self.cluster.brokers
        self.diagnosis = Diagnosis(self.brokers, logs)

    def run(self):
        self.cluster.build()
        meters.install()
        try:
            result = self.tell()
        except SystemExit as failure:
            result = {"failure": str(failure)}
        return result | {"diagnosis": self.diagnosis.end()}

    def tell(self):
        self.diagnosis.begin("start")
        result = {"brokers": len(self.brokers), "partitions": self.partitions, "form_s": self.form()}
        load = self.start_load()
        result["create_s"] = self.await_topics()
        if not any(line.startswith("measuring") for line in load.stdout):
            raise SystemExit("the load ended before it began to measure")
        time.sleep(DARK_AT_S)
        result |= self.lose_rack()
        (self.logs / "load.log").write_text(load.stdout.read())
        if load.wait() or any(broker.process.poll() is not None for broker in self.brokers):
            raise SystemExit(f"a write failed, a check did, or a broker exited; see {self.logs}")
        result["longest_write_ms"] = json.loads((self.logs / "load.json").read_text())["write"]["max_ms"]
        self.diagnosis.begin("idle")
        return result | self.idle()

    def answers(self, broker, what, seconds=120):
        """Each new Metadata answer of a broker, with when it came."""
        deadline, last = monotonic() + seconds, None
        while (asked := monotonic()) < deadline:
            try:
                answer = probe.metadata(broker.host)
                yield monotonic(), answer, answer != last
                last = answer
            except (OSError, struct.error):
                pass
            time.sleep(max(0.02, monotonic() - asked))
        raise SystemExit(f"{what} within {seconds} s; see {self.logs}")

    def controller(self, broker):
        try:
            return probe.controller(broker.host)
        except OSError as error:
            raise SystemExit(f"broker {broker.node} named no controller ({error}); see {self.logs}")

    def form(self):
        """Until the last broker to start lists them all."""
        began = monotonic()
        self.cluster.found(self.brokers)
        for when, answer, _ in self.answers(self.brokers[-1], "no cluster formed"):
            if len(view(answer).brokers) == len(self.brokers):
                return round(when - began, 1)

    def start_load(self):
        options = {
            "bootstrap": ",".join(f"{seed}:{CLIENT_PORT}" for seed in self.cluster.seeds),
            "topics": TOPICS, "partitions": self.partitions // TOPICS, "producers": TOPICS,
            "rate": WRITES_PER_BROKER_S * len(self.brokers), "zipf": 0, "keys": 10 * self.partitions,
            "warm-up": 3, "seconds": LOAD_S, "threads": 4, "json": self.logs / "load.json",
        }
        command = [self.shoal, "bench", "--keep-topics", *(f"--{name}={value}" for name, value in options.items())]
        command = on_host("clients", self.cluster.load_cores, command)
        return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)

    def await_topics(self):
        began = monotonic()
        least_bytes = self.partitions * 50  # reading an answer takes long, and its length says enough
        for when, answer, _ in self.answers(self.brokers[-1], "the topics were not made"):
            if len(answer) >= least_bytes:
                return round(when - began, 1)

    def lose_rack(self):
        rack = self.brokers[self.controller(self.brokers[0])].rack
        victims = [broker for broker in self.brokers if broker.rack == rack]
        survivors = [broker for broker in self.brokers if broker.rack != rack]
        watched = survivors[-1]  # a leaf of the tree that spreads the metadata

        whole = next(self.answers(watched, "no answer"))[1]
        before = meters.read(self.brokers)
        self.diagnosis.begin("dark")
        run("nft", "-f", "-", text=f"add element ip router dark {{ {', '.join(b.host for b in victims)} }}")
        dark, seen = monotonic(), []
        for when, answer, is_new in self.answers(watched, "no answer"):
            seen += [(when, answer)] * is_new
            if when > dark + DARK_FOR_S:
                break
        after = meters.read(self.brokers)
        each(Broker.end, victims)
        controller = self.controller(watched)

        self.diagnosis.begin("return")
        run("nft", "flush", "set", "ip", "router", "dark")
        back = monotonic()
        each(Broker.start, victims)
        seen_back = self.until_settled(watched, len(whole))
        failover, homecoming = meters.between(before, after), meters.between(after, meters.read(self.brokers))

        self.diagnosis.begin("check")
        alive = {broker.node for broker in survivors}
        whole_again_s = self.first(seen_back, back, lambda it: len(it.isr) == 3, "lacks a copy")
        if len(self.brokers) <= TARGET_BROKERS and whole_again_s > WHOLE_WITHIN_S:
            raise SystemExit(f"the copies took {whole_again_s} s to be whole, not {WHOLE_WITHIN_S}; see {self.logs}")
        return {
            "new_leaders_s": self.first(seen, dark, lambda it: it.leader in alive, "has no new leader"),
            "whole_again_s": whole_again_s,
            "settled_s": round(seen_back[-1][0] - back, 1),
            "controller_failover_cpu_ms": round(failover.control_cpu_s[controller] * 1e3),
            "controller_return_cpu_ms": round(homecoming.control_cpu_s[controller] * 1e3),
            "controller_failover_kb": failover.tcp_sent[controller] // 1000,
            "broker_failover_kb": int(statistics.median(failover.tcp_received[node] for node in alive)) // 1000,
            "failover_cpu_s": round(sum(failover.cpu_s), 1),
            "return_cpu_s": round(sum(homecoming.cpu_s), 1),
        }

    def until_settled(self, broker, whole_bytes):
        seen = []
        for when, answer, is_new in self.answers(broker, "the cluster did not settle"):
            seen += [(when, answer)] * is_new
            if len(answer) == whole_bytes and when > seen[-1][0] + SETTLED_S:
                return seen

    def first(self, seen, since, holds, complaint):
        """Seconds until `holds` was true of every partition, and stayed so."""
        good_since = None
        for when, answer in reversed(seen):
            if not all(map(holds, view(answer).partitions.values())):
                break
            good_since = when
        if good_since is None:
            raise SystemExit(f"a partition still {complaint}; see {self.logs}")
        return round(good_since - since, 2)

    def idle(self):
        before = meters.read(self.brokers)
        time.sleep(IDLE_S)
        used = meters.between(before, meters.read(self.brokers))
        per_broker_second = lambda counts: round(sum(counts) / used.when / len(self.brokers))
        return {
            "gossip_bytes_per_s": per_broker_second(used.udp_sent),
            "metadata_bytes_per_s": per_broker_second(used.tcp_sent),
            "idle_cores": round(sum(used.cpu_s) / used.when, 2),
            "broker_mb": round(statistics.median(broker.peak_mb for broker in self.brokers)),
            "largest_broker_mb": max(broker.peak_mb for broker in self.brokers),
        }
