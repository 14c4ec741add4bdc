"""The fleet's gauges, with the round trip of each pair of zones, the bytes sent to other zones, and the connections."""

import json
import random
import subprocess
from collections.abc import Sequence
from pathlib import Path

from gauges import Gauges
from shoal_rig.broker import Broker
from shoal_rig.shell import run
from timetable import Timetable, pair

TABLE = "ip shoal_target"


class ZoneGauges(Gauges):
    def __init__(self, plan: Timetable, brokers: Sequence[Broker]) -> None:
        args = plan.args
        super().__init__(plan, args.me, args.data, brokers)
        self.zone, self.crossed, self.cores = plan.zones[args.me], 0, args.cores
        self.zones = {plan.addresses[host]: zone for host, zone in plan.zones.items()}
        self.zones |= {address: plan.zones[host] for address, host in zip(args.floating_ips, args.brokers)}

    def __enter__(self) -> "ZoneGauges":
        far = ", ".join(address for address, zone in self.zones.items() if zone != self.zone)
        chain = f"chain out {{ type filter hook output priority 0; ip daddr {{ {far} }} counter name crossed; }}"
        run(
            "nft",
            "-f",
            "-",
            text=f"table {TABLE}\ndelete table {TABLE}\ntable {TABLE} {{\ncounter crossed {{}}\n{chain}\n}}\n",
        )
        return super().__enter__()

    def __exit__(self, *error: object) -> None:
        super().__exit__(*error)
        run("nft", "delete", "table", TABLE)

    def repeat(self, *gauge: object) -> None:
        self.plan.is_fixed.wait()
        super().repeat(*gauge)

    def knock(self) -> dict[str, float]:
        address = random.choice(self.others)
        found = super().knock(address)
        return found | {f"{name} {pair(self.zone, self.zones[address])}": value for name, value in found.items()}

    def usage(self) -> dict[str, float]:
        counter = json.loads(subprocess.check_output(["nft", "--json", "list", "counter", TABLE, "crossed"]))
        before, self.crossed = self.crossed, counter["nftables"][-1]["counter"]["bytes"]
        tcp = dict(
            zip(*(line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line[:4] == "Tcp:"))
        )
        return super().usage() | {"crossed_bytes": self.crossed - before, "connections": int(tcp["CurrEstab"])}
