"""Floating addresses, and mistakes with them."""

import os
import signal
import socket
import time

from shoal_rig.shell import sh
from support.machines import TOO_LONG_S, cut_power, floating
from support.rig import FAULT, case, frame


def answers(address, source):
    try:
        socket.create_connection((address, 9092), 1, (source, 0)).close()
        return True
    except OSError:
        return False


@case
def routers_address(cluster):
    """A fourth broker is given the router's address by mistake, and is stopped 8 s later. A client is behind the router."""
    floating(cluster, 4)
    sh("ip addr add 10.9.1.7/32 dev lo")

    def reached():
        return sum(answers(f"10.9.0.10{broker}", "10.9.1.7") for broker in (1, 2, 3))

    assert reached() == 3
    if FAULT:
        cluster.flags[4] = "--floating-ip 10.9.0.254"
    cluster.harm(4), cluster.start(4)
    time.sleep(8)
    meanwhile = reached()
    cluster.stop(4)
    time.sleep(20)
    afterwards = reached()
    return (
        meanwhile + afterwards < 6
        and f"the client reaches {meanwhile} of the other 3 brokers, and {afterwards} after that one was stopped"
    )


@case
def interface_made_anew(cluster):
    """A running broker's interface is deleted and made again, as a change of a VLAN or a bond does."""
    floating(cluster, 3)
    if FAULT:
        sh("ip link del v2"), cluster.plug_in(2)
    time.sleep(20)
    write = f"echo x | timeout 3 {cluster.shoal} produce t --bootstrap 10.9.0.1:9092 --partition"
    refused = sum(os.system(f"{write} {partition} > /dev/null 2>&1") != 0 for partition in range(6))
    return refused and f"after 20 s, {refused} of 6 partitions cannot be written"


@case(ci=True, fails="is not reset within 10 s")
def unlisted_client_waits(cluster):
    """A client connects to a stalled broker and begins a request. A second later that broker loses power."""
    floating(cluster, 3)
    if FAULT:
        cluster.running[2].send_signal(signal.SIGSTOP)
        time.sleep(0.5)
    link = socket.create_connection(("10.9.0.102", 9092))
    link.sendall(frame(18, 0, b"")[:-1])
    time.sleep(1)
    cut_power(cluster, 2)
    link.settimeout(TOO_LONG_S)
    try:
        link.recv(1)
    except TimeoutError:
        return f"its connection is not reset within {TOO_LONG_S} s"
    except ConnectionResetError:
        pass
