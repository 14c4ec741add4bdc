"""A cluster whose brokers can be put some milliseconds apart. Clients stay next to all of them."""

from itertools import combinations

from cluster import ROUTER, Cluster
from shoal_rig.network import Switch, ip, on_host, tunnel

MTU = 60_000
# A connection outlives a change of the round trip. So it must be ready for the tunnels' packets, and must use Linux's usual
# congestion control: BBR would go on sizing its window for the old round trip (journal/backlog-rig.md).
OF_EVERY_ROUTE = f"advmss {MTU - 40} congctl cubic"
# Otherwise a switch spends a third of its time on giving its packets' memory back, and getting it again.
KEEPING_MEMORY = ["env", f"MALLOC_TRIM_THRESHOLD_={1 << 30}"]


class Zones(Cluster):
    def build(self) -> None:
        super().build()
        assert len(self.brokers) < Switch.PORTS
        self.switch = Switch(self.folder)
        # Each pair has a switch of its own, since one carries only about 1 GB a second.
        for pair in combinations(self.brokers, 2):
            tunnels = [-1] * (len(self.brokers) + 1)
            for broker, other in pair, pair[::-1]:
                name = f"to-{other.name}"
                tunnels[broker.node + 1] = tunnel(name)
                ip([f"link set {name} netns {broker.name}"])
                ip([f"link set {name} mtu {MTU} txqueuelen 10000 up"], broker.name)
            self.switch.start(tunnels, on_host("clients", self.load_cores, KEEPING_MEMORY))
        self.set_round_trips(0)

    def set_round_trips(self, ms: float, far_ms: float = 0) -> None:
        """Between any two brokers, and to the last broker if that is further. At 0 their packets pass no switch."""
        last = len(self.brokers)
        self.switch.set_round_trips(lambda a, b: max(ms, far_ms) if last in (a, b) else ms)
        for broker in self.brokers:
            others = [it for it in self.brokers if it is not broker]
            ways = {it.host: f"dev to-{it.name}" if ms else f"via {ROUTER} dev eth0 onlink" for it in others}
            routes = [f"route replace {to} {way} src {broker.host} {OF_EVERY_ROUTE}" for to, way in ways.items()]
            ip(routes, broker.name)
