"""HAProxy in front of the brokers."""

import socket
import struct
import subprocess
import threading
import time
from collections.abc import Callable

from shoal_rig.codec import NO_ANSWER
from shoal_rig.shell import sh, until
from support.machines import take_over
from support.rig import FAULT, HERE, Cluster, case, frame, host

PROXY = "127.0.0.1"


def is_answered(link):
    try:
        link.sendall(frame(18, 0, b""))
        return bool(link.recv(10_000))
    except NO_ANSWER:
        return False


def call(port: int) -> socket.socket:
    return socket.create_connection((PROXY, port), 3)


def start_proxy(cluster: Cluster, name: Callable[[int], str], *flags: str) -> list[socket.socket]:
    """Returns a connection through it to each broker."""
    names = " ".join(f"{broker}={name(broker)}" for broker in cluster.running)
    # The proxy shares the brokers' network here, so it may not take their port on every address.
    sh(
        f"{HERE.parents[1]}/deploy/haproxy-config {names} | sed 's/bind :/bind {PROXY}:/' > {cluster.folder}/haproxy.cfg"
    )
    subprocess.Popen(
        ["haproxy", *flags, "-f", cluster.folder / "haproxy.cfg"], stderr=open(cluster.folder / "haproxy.log", "w")
    )
    assert until(10, lambda: is_answered(call(9092)))
    time.sleep(3)
    links = [call(19000 + broker) for broker in cluster.running]
    assert all(map(is_answered, links))
    return links


@case(ci=True)
def proxy_never_asks_the_last_broker(cluster):
    """P82. Broker 3 is fenced, and then the others are lost. It returns and takes over, so it is fenced no more."""
    cluster.flags = {broker: f"--advertise {PROXY}:{19000 + broker}" for broker in (1, 2, 3)}
    cluster.grow(3), start_proxy(cluster, host)
    if FAULT:
        cluster.end(3), time.sleep(3)
    cluster.end(*cluster.running), cluster.start(3)
    take_over(cluster, 3)
    assert until(30, lambda: "not fenced" in cluster.http(3, "/brokers/3/verdict"))
    return (
        not until(30, lambda: is_answered(call(19003)))
        and "30 s after its verdict was 200, the proxy still shut its clients out"
    )


def serve_names(is_up):
    """`brokerN.example.com` is broker N."""
    link = socket.socket(type=socket.SOCK_DGRAM)
    link.bind(("127.0.0.53", 53))
    while True:
        query, asker = link.recvfrom(2000)
        question = query[12 : query.index(0, 12) + 5]
        found = question[-3] == 1 and question[1:7] == b"broker"
        answer = (
            struct.pack(">HHHIH", 0xC00C, 1, 1, 3600, 4) + socket.inet_aton(host(chr(question[7]))) if found else b""
        )
        if is_up.is_set():
            link.sendto(query[:2] + struct.pack(">5H", 0x8180, 1, found, 0, 0) + question + answer, asker)


def marked_down(cluster: Cluster) -> list[str]:
    return [line for line in (cluster.folder / "haproxy.log").read_text().splitlines() if "DOWN" in line]


@case
def proxy_needs_dns(cluster):
    """The proxy is configured with the brokers' names, as in the script's own example. The name server is then silent for 45 s."""
    is_up = threading.Event()
    is_up.set()
    threading.Thread(target=serve_names, args=[is_up], daemon=True).start()
    (cluster.folder / "resolv.conf").write_text("nameserver 127.0.0.53\n")
    sh(f"mount --bind {cluster.folder}/resolv.conf /etc/resolv.conf")  # in the case's own mounts
    cluster.grow(3)
    links = start_proxy(cluster, lambda broker: f"broker{broker}.example.com")
    if FAULT:
        is_up.clear()
    time.sleep(45)
    assert cluster.healthy()
    cut = sum(not is_answered(link) for link in links)
    refused = sum(not until(1, lambda: is_answered(call(port))) for port in (9092, 19001, 19002, 19003))
    said = marked_down(cluster)
    return (
        cut + refused
        and f"the cluster is healthy, {cut} of 3 connections are cut, and {refused} of 4 ports serve nobody: {said[0]}"
    )


@case(ci=True)
def overloaded_proxy(cluster: Cluster) -> str | None:
    """For 12 s the proxy has no connection to spare, so its checks time out. A broker is killed after that."""
    cluster.grow(3)
    links = start_proxy(cluster, host, "-n", "40")
    crowd = [call(9092) for _ in range(50 if FAULT else 0)]
    time.sleep(12)
    if cut := sum(not is_answered(link) for link in links):
        return f"the cluster is healthy, and {cut} of 3 connections are cut: {marked_down(cluster)}"
    for link in crowd:
        link.close()
    cluster.end(3)
    if not until(30, lambda: is_answered(call(19003))):
        return "the port of a fenced broker leads to no live one"
    cluster.start(3)
    if not until(30, lambda: "broker3/broker3 is UP" in (cluster.folder / "haproxy.log").read_text()):
        return "the proxy does not take the broker back"
    return (
        None if all(map(is_answered, links[:2])) else f"the clients of a healthy broker are cut: {marked_down(cluster)}"
    )
