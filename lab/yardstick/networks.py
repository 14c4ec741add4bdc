"""The networks on which `clients` loses a rack. See docs/guides/clients.md for what each stands for."""

import os
import re
import signal
import subprocess
import time
from contextlib import contextmanager

import probe
import systems
from cluster import CLIENTS, ROUTER, Cluster
from shoal_rig.client import HTTP_PORT
from shoal_rig.network import ip, on_host
from shoal_rig.shell import each, run

PROXY, FIRST_PROXY_PORT = "10.99.255.2", 19000


def inside(broker, *command, text=None):
    run("nsenter", f"--net=/run/netns/{broker.name}", *command, text=text)


def start_proxy(hosts, certificate, logs, prefix=(), first_port=FIRST_PROXY_PORT):
    """The hosts are those of brokers 0, 1, 2 and so on."""
    config, script = logs / "haproxy.cfg", systems.HERE.parents[1] / "deploy/haproxy-config"
    brokers = [f"{node}={host}" for node, host in enumerate(hosts)]
    environment = {**os.environ, "CA": str(certificate or ""), "FIRST_PORT": str(first_port)}
    config.write_bytes(subprocess.check_output([script, *brokers], env=environment))
    with open(logs / "haproxy.log", "w") as log:
        return subprocess.Popen([*prefix, "haproxy", "-W", "-db", "-f", config], stdout=log, stderr=log)


class Plain(Cluster):
    """Nine brokers in three racks behind a router, with nothing that helps a client."""

    floats = agent = False

    def __init__(self, system, folder, logs, tls):
        super().__init__(system, {"brokers": 9, "racks": 3, "floating_ips": self.floats, "agent": self.agent}, folder, logs)
        self.load_cores = self.broker_cores = sorted(os.sched_getaffinity(0))
        if tls:
            self.certify(PROXY)

    def bootstrap_servers(self):
        return ",".join(f"{host}:{systems.CLIENT_PORT}" for host in self.bootstrap)

    def host_of(self, program: int) -> str:
        """Where the clients' program of that number runs."""
        return "clients"

    def tempt(self):
        """Does what might make this network give up on a healthy broker."""

    def cut_off(self):
        """The ids of the brokers that it has given up on."""
        return set()

    @contextmanager
    def power(self, victims):
        """Each host drops its own packets, which needs no router. Its kernel soon forgets the dead broker's connections."""
        chains = (f"chain {hook} {{ type filter hook {hook} priority 0; policy drop; }}" for hook in ("input", "output"))
        silence = "table ip silence {\n" + "\n".join(chains) + "\n}\n"
        for broker in victims:
            inside(broker, "sh", "-c", "echo 1 > /proc/sys/net/ipv4/tcp_orphan_retries")
        each(lambda broker: inside(broker, "nft", "-f", "-", text=silence), victims)
        with self.outage(victims), self.unplugged(victims):
            yield
            each(lambda broker: inside(broker, "nft", "delete", "table", "ip", "silence"), victims)


class Routed(Plain):
    """Floating addresses, and a hook that tells the router where each is."""

    floats = True


class Nat(Routed):
    """The same, and the router hides the clients behind its own address."""

    def build(self):
        super().build()
        chain = f"chain out {{ type nat hook postrouting priority 100; ip saddr {CLIENTS} snat to {ROUTER}; }}"
        run("nft", "-f", "-", text=f"table ip nat {{\n{chain}\n}}\n")


class Segment(Plain):
    """Floating addresses on one switch, with no hook."""

    floats = True

    def add_host(self, name, address):
        if name == "clients":
            ip(["link add switch type bridge", f"addr add {ROUTER}/15 dev switch", "link set switch up"])
        ip([f"netns add {name}", f"link add {name} type veth peer name eth0 netns {name}", f"link set {name} master switch up"])
        ip(["link set lo up", f"addr add {address}/15 dev eth0", "link set eth0 up"], name)

    def hook(self):
        return []


class Proxied(Plain):
    """Clients reach the brokers only through HAProxy, as deploy/haproxy-config sets it up."""

    def build(self):
        super().build()
        self.router.add_host("proxy", PROXY)
        hosts = [broker.host for broker in self.brokers]
        self.proxy = start_proxy(hosts, self.certificate, self.logs, on_host("proxy", self.load_cores, []))

    def bootstrap_servers(self):
        return f"{PROXY}:{systems.CLIENT_PORT}"

    def tempt(self):
        """Reloads the proxy, as `systemctl reload` does after a broker has been added, and then stalls a broker."""
        idle = probe.idle_connection(PROXY)
        self.proxy.send_signal(signal.SIGUSR2)
        while (self.logs / "haproxy.log").read_text().count("Loading success") < 2:
            time.sleep(0.1)
        with self.pause(self.brokers[-1:]):
            time.sleep(2)
        assert probe.ends_in_a_reset(idle), "the reload has closed an idle connection without a reset"

    def cut_off(self):
        return set(map(int, re.findall(r"/broker(\d+) is DOWN", (self.logs / "haproxy.log").read_text())))

    def flags(self, broker):
        addresses = ["--advertise", f"{PROXY}:{FIRST_PROXY_PORT + broker.node}", "--http", f"{broker.host}:{HTTP_PORT}"]
        return super().flags(broker) + addresses


class Agent(Plain):
    """`shoal agent` runs on the clients' machine, where each of their programs has a network namespace of its own, like a pod."""

    agent = True

    def host_of(self, program: int) -> str:
        name, address = f"pod{program}", f"10.95.0.{program + 1}"
        run("ip", "netns", "exec", "clients", "sh", "-c", "echo 1 > /proc/sys/net/ipv4/ip_forward")
        ip([f"netns add {name}", f"route add {address}/32 via {CLIENTS} dev clients onlink"])
        wire = [f"link add {name} type veth peer name eth0 netns {name}", f"addr add {CLIENTS}/32 dev {name}"]
        ip([*wire, f"link set {name} up", f"route add {address}/32 dev {name}"], "clients")
        route = f"route add default via {CLIENTS} dev eth0 onlink"
        ip(["link set lo up", f"addr add {address}/32 dev eth0", "link set eth0 up", route], name)
        return name

    def tempt(self) -> None:
        with self.pause(self.brokers[-1:]):
            time.sleep(2)

    def cut_off(self) -> set[int]:
        log = (self.logs / "agent.log").read_text()
        return {broker.node for broker in self.brokers if f"{broker.host}:{systems.CLIENT_PORT}" in log}


NETWORKS = {"routed": Routed, "segment": Segment, "nat": Nat, "proxy": Proxied, "agent": Agent, "plain": Plain}
