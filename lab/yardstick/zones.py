"""A cluster whose brokers are some milliseconds apart. Clients stay next to all of them."""

from cluster import Cluster
from shoal_rig.network import Switch, ip, on_host, tunnel


class Zones(Cluster):
    def build(self) -> None:
        super().build()
        assert len(self.brokers) < Switch.PORTS
        tunnels = [-1]
        for broker in self.brokers:
            tunnels.append(tunnel("zones"))
            ip([f"link set zones netns {broker.name}"])
            routes = [f"route add {it.host}/32 dev zones src {broker.host}" for it in self.brokers if it is not broker]
            ip(["link set zones mtu 60000 txqueuelen 10000 up", *routes], broker.name)
        self.switch = Switch(self.folder)
        self.switch.start(tunnels, on_host("clients", self.load_cores, []))

    def set_round_trips(self, ms: float, far_ms: float = 0) -> None:
        """Between any two brokers, and to the last broker if that is further."""
        last = len(self.brokers)
        self.switch.set_round_trips(lambda a, b: max(ms, far_ms) if last in (a, b) else ms)
