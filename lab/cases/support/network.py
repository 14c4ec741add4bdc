"""Packets that are lost or late, and proxies that lose answers."""

import re
import socket
import struct
import subprocess
import time
from contextlib import suppress
from threading import Event, Thread

from shoal_rig.shell import sh, until
from support.rig import FAULT, host

CLIENTS = "ip saddr 10.9.0.254"


def drop_large(packets):
    chain = "add table ip far; add chain ip far in { type filter hook input priority 0; }"
    sh(f"nft '{chain}; add rule ip far in {packets} meta length > 20000 drop'")


def cut_leader_off(cluster, side):
    cluster.cut(side)
    assert until(20, lambda: cluster.leader("t") in (2, 3)), "there is no new leader"


def lose_next(cluster, broker, api):
    """Drops the next request of this API, and all that follows on its connection. Other connections are left alone."""
    rules = (
        "add table ip cases; add chain ip cases in { type filter hook input priority 0; };"
        "add set ip cases cut { type inet_service; size 1; flags dynamic; };"
        f"add rule ip cases in tcp dport 9092 tcp doff 8 @th,288,16 {api} add @cut {{ tcp sport }};"
        "add rule ip cases in tcp dport 9092 tcp sport @cut drop"
    )
    sh(f"{cluster.inside(broker)} nft '{rules}'")


def deliver_late(cluster, broker):
    """Ends the loss, and waits until TCP has delivered the request and the close that follows it."""

    def is_under_way():
        return subprocess.check_output(f"ss -Htn state fin-wait-1 dst {host(broker)}:9092", shell=True)

    assert is_under_way(), "the client has closed no connection"
    cluster.mend()
    assert until(30, lambda: not is_under_way()), "the late request did not arrive"
    time.sleep(1)


def mend_for_peers_first(cluster, broker):
    """Clients reach the broker again 4 s after its peers do."""
    for other in set(cluster.networks) - {broker}:
        sh(f"{cluster.inside(other)} nft flush ruleset")
    chain = "flush ruleset; add table ip cases; add chain ip cases in { type filter hook input priority 0; }"
    sh(f"{cluster.inside(broker)} nft '{chain}; add rule ip cases in {CLIENTS} drop'")
    time.sleep(4), cluster.mend(), time.sleep(4)


def lose_one_answer(cluster, api, closes=False):
    """Puts a proxy before each broker. The first answer to that API is lost and its connection falls silent, as when the
    broker's machine loses power or is cut off just then. Or it closes, as when the proxy fails, and new ones take 3 s. Everything else passes."""
    struck = Event()

    def serve(client, broker):
        time.sleep(3 if closes and struck.is_set() else 0)
        with suppress(OSError, struct.error), client, socket.create_connection((host(broker), 9092)) as server:
            asks, answers = client.makefile("rb"), server.makefile("rb")

            def whole(link):
                return (size := link.read(4)) + link.read(struct.unpack(">i", size)[0])

            while True:
                server.sendall(request := whole(asks))
                answer = whole(answers)
                if FAULT and request[4:6] == struct.pack(">h", api) and not struck.is_set():
                    return struck.set(), closes or asks.read()
                client.sendall(answer)

    def listen(broker):
        door = socket.create_server((host(broker), 9192))
        while True:
            Thread(target=serve, args=(door.accept()[0], broker), daemon=True).start()

    for broker in (1, 2, 3):
        cluster.flags[broker] = f"--advertise {host(broker)}:9192"
        Thread(target=listen, args=(broker,), daemon=True).start()
    cluster.grow(3)


def through_proxy(words, cluster):
    return subprocess.Popen(
        [cluster.shoal, *words.split(), "--bootstrap", f"{host(1)}:9192"], text=True, stdout=-1, stderr=-2
    )


def reset():
    sh(f"ss -K dst {host(1)} dport = 9092 > /dev/null")


def lag_from(far):
    chain = "add table ip far; add chain ip far in { type filter hook input priority 0; }"
    sh(f"nft '{chain}; add rule ip far in ip saddr {host(far)} tcp sport 9092 meta length > 20000 drop'")


def lose_open_connections(cluster, broker):
    """Drops what clients send to this broker over the connections that they have now."""
    listed = subprocess.check_output(["ss", "-Htn", "state", "established", "dst", f"{host(broker)}:9092"], text=True)
    if ports := re.findall(r"10\.9\.0\.254:(\d+)", listed):
        cluster.drop(broker, f"ip saddr 10.9.0.254 tcp sport {{ {', '.join(ports)} }}")
