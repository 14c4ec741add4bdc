"""The proxy cuts every client off from healthy brokers when its name server has been away for 30 s."""

import socket
import struct
import subprocess
import threading
import time

from rig import FAULT, HERE, case, frame, host
from shoal_rig.codec import NO_ANSWER
from shoal_rig.shell import sh, until

PROXY = "127.0.0.1"


def serve_names(is_up):
    """`brokerN.example.com` is broker N."""
    link = socket.socket(type=socket.SOCK_DGRAM)
    link.bind(("127.0.0.53", 53))
    while True:
        query, asker = link.recvfrom(2000)
        question = query[12 : query.index(0, 12) + 5]
        found = question[-3] == 1 and question[1:7] == b"broker"
        answer = struct.pack(">HHHIH", 0xC00C, 1, 1, 3600, 4) + socket.inet_aton(host(chr(question[7]))) if found else b""
        if is_up.is_set():
            link.sendto(query[:2] + struct.pack(">5H", 0x8180, 1, found, 0, 0) + question + answer, asker)


def is_answered(link):
    try:
        link.sendall(frame(18, 0, b""))
        return bool(link.recv(10_000))
    except NO_ANSWER:
        return False


@case
def proxy_needs_dns(cluster):
    """The proxy is configured with the brokers' names, as in the script's own example. The name server is then silent for 45 s."""
    is_up = threading.Event()
    is_up.set()
    threading.Thread(target=serve_names, args=[is_up], daemon=True).start()
    (cluster.folder / "resolv.conf").write_text("nameserver 127.0.0.53\n")
    sh(f"mount --bind {cluster.folder}/resolv.conf /etc/resolv.conf")  # in the case's own mounts
    cluster.grow(3)
    names = " ".join(f"{broker}=broker{broker}.example.com" for broker in cluster.running)
    # The proxy shares the brokers' network here, so it may not take their port on every address.
    sh(f"{HERE.parents[1]}/deploy/haproxy-config {names} | sed 's/bind :/bind {PROXY}:/' > {cluster.folder}/haproxy.cfg")
    subprocess.Popen(["haproxy", "-f", cluster.folder / "haproxy.cfg"], stderr=open(cluster.folder / "haproxy.log", "w"))
    call = lambda port: socket.create_connection((PROXY, port), 3)
    assert until(10, lambda: is_answered(call(9092)))
    time.sleep(3)
    links = [call(19000 + broker) for broker in cluster.running]
    assert all(map(is_answered, links))
    if FAULT:
        is_up.clear()
    time.sleep(45)
    assert cluster.healthy()
    cut = sum(not is_answered(link) for link in links)
    refused = sum(not until(1, lambda: is_answered(call(port))) for port in (9092, 19001, 19002, 19003))
    said = [line for line in (cluster.folder / "haproxy.log").read_text().splitlines() if "DOWN" in line]
    return cut + refused and f"the cluster is healthy, {cut} of 3 connections are cut, and {refused} of 4 ports serve nobody: {said[0]}"
