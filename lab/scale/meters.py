"""What the brokers have used so far, as the kernel and the router between them count it."""

import json
import subprocess
from collections import namedtuple
from pathlib import Path
from time import monotonic

from shoal_rig.shell import run
from systems import PEER_PORT

# But for the time, each is a list with an entry for every broker. Bytes are those between brokers, with headers.
Reading = namedtuple("Reading", "when cpu_s control_cpu_s udp_sent tcp_sent tcp_received")
METERS = Reading._fields[3:]


def install():
    meters = "\n".join(f"set {name} {{ type ipv4_addr; flags dynamic; counter; }}" for name in METERS)
    count_tcp = "add @tcp_sent { ip saddr } add @tcp_received { ip daddr }"
    run("nft", "-f", "-", text=f"""table ip router {{
        set dark {{ type ipv4_addr; }}
        {meters}
        chain forward {{
            type filter hook forward priority 0
            ip saddr @dark drop
            ip daddr @dark drop
            udp dport {PEER_PORT} add @udp_sent {{ ip saddr }}
            tcp dport {PEER_PORT} {count_tcp}
            tcp sport {PEER_PORT} {count_tcp}
        }}
    }}""")


def control_cpu_s(broker):
    """The control thread is the process's first."""
    return int(Path(f"/proc/{broker.process.pid}/schedstat").read_text().split()[0]) / 1e9


def counted(meter, brokers):
    listing = json.loads(subprocess.check_output(["nft", "--json", "list", "set", "ip", "router", meter]))
    by_host = {item["elem"]["val"]: item["elem"]["counter"]["bytes"] for item in listing["nftables"][1]["set"]["elem"]}
    return [by_host.get(broker.host, 0) for broker in brokers]


def read(brokers):
    cpu = [broker.sample() for broker in brokers], [control_cpu_s(broker) for broker in brokers]
    return Reading(monotonic(), *cpu, *(counted(meter, brokers) for meter in METERS))


def between(first, last):
    grown = ([after - before for before, after in zip(*lists)] for lists in zip(first[1:], last[1:]))
    return Reading(last.when - first.when, *grown)
