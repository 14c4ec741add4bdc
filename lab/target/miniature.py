"""A list of machines on this one: each is a network namespace with cores of its own, and the zones are apart."""

import os
import subprocess
from argparse import Namespace
from pathlib import Path

import slow_seconds
import systems
from cluster import ROUTER
from load import flags
from plan import RACKS
from recorder import Recorder
from shoal_rig.network import Router, Switch, ip, tunnel
from shoal_rig.shell import pinned
from timetable import Table, pair

# Packets between zones pass through a process, which could not keep up with small ones.
MTU = 60_000
FIRST_TABLE = 100


def address(place: int, floating: bool = False) -> str:
    """Its last four bits are 0, so that a switch with one port serves as a line with a delay."""
    return f"10.{98 if floating else 99}.{place % RACKS}.{Switch.PORTS * (place // RACKS + 1)}"


class Miniature:
    """It must be made in private namespaces, whose end removes all that it has started."""

    MOST_BROKERS = RACKS * (Switch.PORTS - 2)

    def __init__(self, args: Namespace, scenario: Table) -> None:
        self.args, self.scenario, self.count = args, scenario, args.machines
        self.names = [f"broker{node}" for node in range(self.count)] + [f"load{zone}" for zone in range(RACKS)]
        cores = sorted(os.sched_getaffinity(0))
        theirs = self.count * max(round(scenario["broker_cores"] / self.count), 1)
        if args.share_cores:
            self.cores = [cores] * len(self.names)
        elif theirs < len(cores):
            self.cores = [cores[-theirs:][node :: self.count] for node in range(self.count)] + [cores[:-theirs]] * RACKS
        else:
            raise SystemExit(f"the brokers alone need {theirs} cores; choose a smaller --fraction, or --share-cores")

    def build(self) -> None:
        router = Router(ROUTER)
        router.start()
        for scope in "all", "default":
            Path(f"/proc/sys/net/ipv4/conf/{scope}/rp_filter").write_text("0")
        for place, name in enumerate(self.names):
            router.add_host(name, address(place))
            ip([f"link set {name} mtu {MTU}"])
            ip([f"link set eth0 mtu {MTU}"], name)
            for zone in range(RACKS):
                if round_trip_ms := self.scenario["round_trip_ms"].get(pair(place % RACKS, zone)):
                    self.delay(name, zone, round_trip_ms, FIRST_TABLE + RACKS * place + zone)

    def delay(self, host: str, zone: int, round_trip_ms: float, table: int) -> None:
        """Holds back what a host sends to a zone."""
        name = f"{host}to{zone}"
        device = tunnel(name)
        rules = [f"rule add iif {host} to 10.{net}.{zone}.0/24 lookup {table}" for net in (98, 99)]
        ip([f"link set {name} mtu {MTU} txqueuelen 10000 up", f"route add default dev {name} table {table}", *rules])
        (self.args.data / name).mkdir()
        switch = Switch(self.args.data / name)
        switch.set_round_trips(lambda *_: round_trip_ms)
        switch.start([device], pinned(self.cores[-1], ["nice", "-n", "-20"]))

    def play(self, command: list[str]) -> None:
        """Runs the command on every machine, with the flags that a list of machines needs."""
        hosts = [address(place) for place in range(len(self.names))]
        floating = [address(node, floating=True) for node in range(self.count)]
        systems.certify(self.args.data, ["127.0.0.1", *hosts, *floating])
        options = dict(brokers=",".join(hosts[: self.count]), loads=",".join(hosts[self.count :]), keys=self.args.data)
        if self.args.addresses == "floating":
            options |= {"floating-ips": ",".join(floating), "floating-ip-hook": systems.HERE / "floating-ip-hook"}
        # A broker may have one core, from which the rig's own gauges and probes must take nothing.
        command = pinned(self.cores[-1], command + flags(options))
        machines = [
            subprocess.Popen(["ip", "netns", "exec", name, *command, f"--me={host}", f"--cores={cores}"])
            for name, host, cores in zip(self.names, hosts, self.cores)
        ]
        brokers = [core for cores in self.cores[: self.count] for core in cores]
        recorder = Recorder(self.args.data, dict(load=self.cores[-1], brokers=brokers)) if self.args.slow_ms else None
        for machine in machines:
            machine.wait()
        if recorder:
            folder = self.args.out / "+".join(self.args.rows[0])
            print(*slow_seconds.explain(folder, self.args.slow_ms, recorder), sep="\n")
