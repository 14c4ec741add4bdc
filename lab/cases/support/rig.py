"""The cases' view of `shoal_rig`: a few brokers that are known by their numbers, and requests about partition 0."""

import ctypes
import os
import re
import shutil
import signal
import struct
import subprocess
import time
import urllib.request
from pathlib import Path

from shoal_rig import client, codec
from shoal_rig.broker import SECRET, Harm, command, join_list, launch, lose_memory
from shoal_rig.client import call
from shoal_rig.codec import NO_ANSWER, about, batch, string
from shoal_rig.network import Switch, tunnel
from shoal_rig.shell import sh, until

FAULT = "CONTROL" not in os.environ
HERE = Path(__file__).parents[1]
LIBC = ctypes.CDLL(None)


def case(function=None, *, ci=False, fails=None, flaky=False, in_memory=False, needs=None):
    """Marks a case. `cases` reads the marks from the source, so they must be literals.

    ci: every run of the tests includes it.
    fails: its bug is open, so its verdict must match this regular expression. An entry in journal/bugs names it.
    flaky: it may hold although its bug is open, by luck or by the machine's speed.
    in_memory: the brokers' folders are on a tmpfs, so that the machine's own disk adds no noise.
    needs: it is listed only while this environment variable is set.
    """
    return function or (lambda function: function)


def host(broker):
    return f"{Cluster.network}.{broker}"


def connect(broker, port=9092, timeout=6):
    return client.connect(host(broker), timeout, port)


def frame(api, version, body, client="cases"):
    return codec.frame(api, version, body, client)


def ask(broker, api, version, body, timeout=6):
    with connect(broker, timeout=timeout) as link:
        return call(link, frame(api, version, body))


class Cluster:
    network, racks = "127.0.1", 3

    def __init__(self, shoal, folder):
        self.shoal, self.folder, self.running, self.size = shoal, Path(folder), {}, 0
        self.environment = {**os.environ, **SECRET}
        self.sync_ms, self.flags, self.networks = {}, {}, {}
        Harm.compile(self.folder)

    def grow(self, size):
        new, self.size = range(self.size + 1, size + 1), size
        if new and new[0] == 2 and 1 in self.running:
            # A broker whose --join names no other takes nobody in.
            self.stop(1), self.start(1)
        for broker in new:
            self.harm(broker)
            self.start(broker)
        if 1 in new:
            self.found()
        assert self.healthy(), "the cluster did not form"

    def seeds(self):
        return join_list(map(host, range(1, min(self.size, 3) + 1)))

    def found(self, join=None, seconds=30):
        """A build from before `shoal init` refuses the command, and its brokers found the cluster by themselves."""
        return self.tell_seeds(f"init --wait {seconds}", join)

    def tell_seeds(self, words, join=None):
        certificate = re.findall(r"--tls-(?:cert|key) \S+", self.flags.get(1, ""))
        line = [self.shoal, *" ".join([words, *certificate]).split(), "--join", join or self.seeds()]
        return subprocess.run(line, env=self.environment, text=True, capture_output=True)

    def start(self, broker, before=(), **changes):
        """Perhaps through another command, or with some flags changed."""
        here, flags = host(broker), dict(join=self.seeds(), http=f"{host(broker)}:9094") | changes
        words = command(self.shoal, broker, f"r{broker % self.racks}", here, self.data(broker), [], **flags)
        words = [*self.inside(broker).split(), *before, *words, *self.flags.get(broker, "").split()]
        self.running[broker] = launch(
            words, self.folder / f"{broker}.log", self.environment | self.harm_of(broker).environment()
        )

    def inside(self, broker):
        """What to put before a command to run it in that broker's own network, if it has one."""
        return f"nsenter --net=/proc/{os.getpid()}/fd/{self.networks[broker]}" if broker in self.networks else ""

    def own_networks(self, size, device):
        """Gives each broker a network of its own, and calls `device(broker)` inside it."""
        Cluster.network, home = "10.9.0", os.open("/proc/thread-self/ns/net", os.O_RDONLY)
        for broker in range(1, size + 1):
            assert LIBC.unshare(0x40000000) == 0
            self.networks[broker] = os.open("/proc/thread-self/ns/net", os.O_RDONLY)
            sh("ip link set lo up")
            device(broker)
        assert LIBC.setns(home, 0) == 0

    def wire(self, size, round_trip_ms):
        """Joins the brokers by a switch that delays packets. Clients are next to all."""
        tunnels = []

        def plug_in(broker):
            tunnels.append(tunnel("tun0"))
            sh(f"ip addr add 10.9.0.{broker or 16}/24 dev tun0 && ip link set tun0 mtu 60000 txqueuelen 10000 up")

        plug_in(0), self.own_networks(size, plug_in)
        switch = Switch(self.folder)
        switch.set_round_trips(lambda a, b: a and b and round_trip_ms(a, b))
        switch.start(tunnels)

    def segment(self, size):
        """Joins the brokers by a bridge, whose own address is that of their router."""
        sh("ip link add br0 up type bridge && ip addr add 10.9.0.254/24 dev br0")
        self.own_networks(size, lambda broker: None)
        for broker in range(1, size + 1):
            self.plug_in(broker)

    def plug_in(self, broker):
        sh(
            f"{self.inside(broker)} ip link add eth0 address 02:00:00:00:00:0{broker} type veth peer name v{broker} netns {os.getpid()}"
        )
        sh(f"ip link set v{broker} master br0 up")
        for words in ("link set eth0 up", f"addr add {host(broker)}/24 dev eth0", "route add default via 10.9.0.254"):
            sh(f"{self.inside(broker)} ip {words}")

    def drop(self, broker, packets):
        """Drops what comes to a broker of a segment and matches, in the words of nftables."""
        chain = "add table ip cases; add chain ip cases in { type filter hook input priority 0; }"
        sh(f"{self.inside(broker)} nft '{chain}; add rule ip cases in {packets} drop'")

    def cut(self, side, others=None, packets=""):
        """Cuts some brokers of a segment off from others, or from all the rest. Clients still reach them."""
        others = others or [broker for broker in self.networks if broker not in side]
        for these, those in ((side, others), (others, side)):
            for broker in these:
                self.drop(broker, f"ip saddr {{ {', '.join(map(host, those))} }} {packets}")

    def mend(self):
        for broker in self.networks:
            sh(f"{self.inside(broker)} nft flush ruleset")

    def pause(self, broker, ms):
        self.running[broker].send_signal(signal.SIGSTOP)
        time.sleep(ms / 1000)
        self.running[broker].send_signal(signal.SIGCONT)

    def end(self, *brokers, how=signal.SIGKILL):
        processes = [self.running.pop(broker) for broker in brokers]
        for process in processes:
            process.send_signal(how)
        for process in processes:
            process.wait(30)
        if how == signal.SIGKILL and not self.running:  # a blackout
            self.reboot(*range(1, 10))

    def reboot(self, *brokers):
        """Takes away what a broker keeps in its machine's memory, and so finds again after a mere crash."""
        for broker in brokers:
            lose_memory(self.data(broker))

    def stop(self, broker):
        self.end(broker, how=signal.SIGTERM)

    def data(self, broker):
        return self.folder / str(broker)

    def wipe(self, broker):
        shutil.rmtree(self.data(broker))

    def harm_of(self, broker):
        return Harm(self.folder / f"{broker}.harm")

    def harm(self, broker, clock_s=0, delay_ms=0, thread=b""):
        self.harm_of(broker).set(clock_s, delay_ms, thread, self.sync_ms.get(broker, 0))

    def writes_delayed(self, broker):
        return self.harm_of(broker).writes_delayed()

    def cli(self, words, feed=None, seconds=40):
        line = [
            "timeout",
            str(seconds),
            self.shoal,
            *words.split(),
            "--bootstrap",
            ",".join(f"{host(b)}:9092" for b in self.running),
        ]
        return subprocess.run(line, input=feed, text=True, capture_output=True)

    def go_unattended(self) -> None:
        """From now on the cluster goes on without an absent broker by itself."""
        done = self.cli("settings set auto.gone.after.ms=3000")
        assert done.returncode == 0, done.stderr

    def go_on_without(self, broker: int) -> None:
        assert until(30, lambda: f"`shoal gone {broker}`" in self.cli("status").stdout), "the status names no command"
        done = self.cli(f"gone {broker} --yes")
        assert done.returncode == 0, done.stderr

    def healthy(self, seconds=30):
        return self.cli(f"status --wait {seconds} --expect {self.size}").returncode == 0

    def create(self, topic, flags="--partitions 1"):
        made = self.cli(f"topic create {topic} {flags}")
        assert made.returncode == 0, made.stderr
        time.sleep(1)

    def http(self, broker, path):
        """The page, or nothing if it is not given."""
        try:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return opener.open(f"http://{host(broker)}:9094{path}", timeout=2).read().decode()
        except OSError:
            return ""

    def metrics(self, broker):
        return {
            name: float(value)
            for name, value in re.findall(r"^shoal_(\S+) (\S+)$", self.http(broker, "/metrics"), re.M)
        }

    def controller(self):
        return next(broker for broker in self.running if self.metrics(broker).get("is_controller"))

    def events(self):
        return self.cli("events -n 500").stdout

    def read(self, topic):
        return self.cli(f"consume {topic}").stdout.splitlines()

    def layout(self, topic):
        """The leader and the replicas, as the last broker to start sees them."""
        reply = ask(list(self.running)[-1], 3, 4, struct.pack(">i", 1) + string(topic) + b"\0")
        for _ in range(reply.take("ii")[1]):
            reply.take("i"), reply.string(), reply.take("i"), reply.string()
        reply.string(), reply.take("iih"), reply.string(), reply.take("bihi")
        return reply.take("i"), [reply.take("i") for _ in range(reply.take("i"))]

    def leader(self, topic):
        return self.layout(topic)[0]

    def write(self, topic, records, timeout=6):
        """Whether the leader acknowledged the batch."""
        body = struct.pack(">hhi", -1, -1, 5000) + about(topic, struct.pack(">i", len(records)) + records)
        try:
            return ask(self.leader(topic), 0, 3, body, timeout).partition("h") == 0
        except NO_ANSWER:
            return False

    def delete_records(self, topic, offset):
        ask(self.leader(topic), 21, 0, about(topic, struct.pack(">qi", offset, 5000)))

    def longest_gap(self, topic, records, seconds, timeout=6):
        """Writes again and again, and gives the longest time without an acknowledgement."""
        times = [time.monotonic()]
        while time.monotonic() < times[0] + seconds:
            if self.write(topic, records, timeout):
                times.append(time.monotonic())
            time.sleep(0.02)
        return round(max(b - a for a, b in zip(times, [*times[1:], time.monotonic()])), 1)


def lost(cluster, topic, written):
    missing = written - len(cluster.read(topic))
    return missing > 0 and f"{missing} of {written} acknowledged records cannot be read"


def hundred_records(cluster):
    cluster.grow(3)
    cluster.create("t")
    assert cluster.write("t", batch(b"k", b"v", 100))
    return cluster.layout("t")[1]
