"""A cluster whose brokers are some milliseconds apart. Clients stay next to all of them."""

from itertools import combinations

from cluster import Cluster
from shoal_rig.network import Switch, ip, on_host, tunnel


class Zones(Cluster):
    def build(self) -> None:
        super().build()
        assert len(self.brokers) < Switch.PORTS
        self.switch = Switch(self.folder)
        # Each pair has a switch of its own, since one carries only about 800 MB a second.
        for pair in combinations(self.brokers, 2):
            tunnels = [-1] * (len(self.brokers) + 1)
            for broker, other in pair, pair[::-1]:
                name = f"to-{other.name}"
                tunnels[broker.node + 1] = tunnel(name)
                ip([f"link set {name} netns {broker.name}"])
                route = f"route add {other.host}/32 dev {name} src {broker.host}"
                ip([f"link set {name} mtu 60000 txqueuelen 10000 up", route], broker.name)
            self.switch.start(tunnels, on_host("clients", self.load_cores, []))

    def set_round_trips(self, ms: float, far_ms: float = 0) -> None:
        """Between any two brokers, and to the last broker if that is further."""
        last = len(self.brokers)
        self.switch.set_round_trips(lambda a, b: max(ms, far_ms) if last in (a, b) else ms)
