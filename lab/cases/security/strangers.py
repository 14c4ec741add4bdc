"""What a stranger can do at a broker's ports."""

import os
import re
import socket
import ssl
import struct
import subprocess
import sys
import time
from contextlib import suppress

from shoal_rig.client import call
from shoal_rig.codec import NO_ANSWER, batch, string
from shoal_rig.shell import sh
from support.batches import named
from support.commands import status
from support.floods import apart, dead, failures
from support.logins import NEW_KEY, dial, enter, locked, log_in, trusting
from support.machines import start_with
from support.requests import VERSIONS, put, write
from support.rig import FAULT, HERE, ask, case, frame, host

PASSWORD = "a-long-password"


@case
def reset_handshake(cluster):
    """A stranger resets its connection just after its last message of a TLS 1.2 handshake, up to 200 times at each broker."""
    locked(cluster, 3, tls=True)
    for broker in cluster.running:
        for _ in range(200):
            heard, said = ssl.MemoryBIO(), ssl.MemoryBIO()
            client = trusting(ssl.TLSVersion.TLSv1_2).wrap_bio(heard, said)
            with suppress(OSError), dial(broker) as link:
                for is_last in (False, True):
                    while not said.pending:
                        is_last and heard.write(link.recv(1 << 16) or b"?" * 5)
                        with suppress(ssl.SSLWantReadError):
                            client.do_handshake()
                    link.sendall(said.read())
                link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", FAULT, 0))
                FAULT or link.recv(1 << 16)
    time.sleep(2)
    return dead(cluster) and f"{len(dead(cluster))} of 3 brokers died"


@case(ci=True)
def strangers_push_out_a_familiar_handshake(cluster):
    """Clients come back to where they gave a password or a certificate. Before they speak, 200 addresses call for the 64 places."""
    cluster.inside = lambda _: "prlimit --nofile=1024"
    cluster.environment.update(SHOAL_TLS_CLIENT_CA=f"{cluster.folder}/ca.crt")
    locked(cluster, tls=True)
    sh(f"cd {cluster.folder} && cat own.crt own.key > chain.pem")
    sources = dict(password="127.1.0.1", certificate="127.1.0.2", nothing="127.1.0.3")
    call(log_in(enter(1, source=sources["password"]), "good"), VERSIONS)
    call(trusting(chain=f"{cluster.folder}/chain.pem").wrap_socket(dial(1, source=sources["certificate"])), VERSIONS)
    call(enter(1, source=sources["nothing"]), VERSIONS)
    slow = {proof: dial(1, source=source) for proof, source in sources.items()}
    flood = [dial(1, source=f"127.2.0.{number + 1}") for number in range(200 if FAULT else 0)]
    call(enter(1), VERSIONS)  # The broker takes callers in order, so it has now seen them all.
    pushed_out = set(slow)
    for proof, link in slow.items():
        with suppress(OSError, *NO_ANSWER):
            call(trusting().wrap_socket(link), VERSIONS)
            pushed_out.remove(proof)
    assert ("nothing" in pushed_out) == bool(flood), "a mere handshake has kept a place"
    pushed_out.discard("nothing")
    return (
        bool(pushed_out)
        and f"a handshake was pushed out at an address that had given its {' or '.join(sorted(pushed_out))}"
    )


def newcomers_kept_out(broker):
    failed = failures(10, lambda _: write(log_in(enter(broker, timeout=10, source="127.0.0.2"), "good")) == 0)
    return failed > 2 and f"{failed} of 10 honest clients, at another address, could not log in within 10 s"


@case
def costly_chain(cluster):
    """With --tls-client-ca, a stranger on 24 connections shows 120 home-made certificates, of which 12 name each other."""
    cluster.environment.update(SHOAL_TLS_CLIENT_CA=f"{cluster.folder}/ca.crt")
    locked(cluster, tls=True)
    chain = cluster.folder / "chain.pem"
    sh(f"{NEW_KEY} -subj /CN=loop -addext basicConstraints=CA:FALSE -keyout - >> {chain}")
    for number in range(120):
        sh(
            f"{NEW_KEY} -subj /CN={'loop' if FAULT and number < 12 else number} -keyout {cluster.folder}/spare.key >> {chain}"
        )
    apart(20, lambda: (trusting(chain=chain).wrap_socket(dial(1, timeout=30)).recv(1), time.sleep(0.1)), 24)
    time.sleep(2)
    return newcomers_kept_out(1)


@case
def few_files(cluster):
    """A broker may open 1,024 files. A stranger holds idle connections to its three ports, while ACLs come and go."""
    cluster.inside = lambda _: "prlimit --nofile=1024"
    locked(cluster, tls=True)
    writer, admin, links, refused = log_in(enter(1), "good"), log_in(enter(1, timeout=30), "admin"), [], 0

    def crowd():
        links[:] = links[-2000:] + [dial(1, port) for port, count in ((9094, 128), (9093, 32)) for _ in range(count)]
        with suppress(OSError):
            for _ in range(400):
                links.append(enter(1, timeout=0.5))
        links.extend(dial(1) for _ in range(128))
        time.sleep(0.5)

    FAULT and apart(60, crowd)
    rule = b"\3" + string("User:x") + string("*") + b"\3\3"
    rules = struct.pack(">i", 300) + b"".join(b"\2" + string(os.urandom(500).hex()) + rule for _ in range(300))
    for _ in range(200):
        with suppress(*NO_ANSWER):
            call(admin, frame(30, 1, rules)), call(admin, frame(31, 1, b"\0\0\0\1\2\xff\xff" + rule))
        refused += write(writer, batch(b"k", b"v" * 1000, 100)) != 0
        time.sleep(0.15)
        if dead(cluster):
            return f"the broker exited: {(cluster.folder / '1.log').read_text().splitlines()[-1]}"
    return refused and f"{refused} of a user's 200 writes were refused"


@case
def peers_need_the_secret(cluster):
    """P83. Brokers come with another secret and with none. Then all that a member ever sent to a peer's port is sent again."""
    cluster.segment(4)
    tap, sent = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3)), {}
    tap.setsockopt(socket.SOL_SOCKET, 33, 1 << 27), tap.bind(("v3", 0))
    cluster.grow(3), cluster.create("t"), put(cluster, "t", named("cargo"))
    cluster.stop(3), tap.settimeout(0)
    with suppress(BlockingIOError):
        while packet := tap.recv(1 << 17):
            if (
                packet[0] == 0x45
                and packet[12:16] == socket.inet_aton(host(3))
                and packet[22:24] == struct.pack(">H", 9093)
            ):
                body = packet[28:] if packet[9] == 17 else packet[20 + (packet[32] >> 4) * 4 :]
                sent.setdefault((packet[9], socket.inet_ntoa(packet[16:20]), packet[20:22]), []).append(body)
    assert {protocol for protocol, *_ in sent} == {6, 17}, "nothing was recorded"
    time.sleep(3)
    before, secret = cluster.events(), cluster.environment["SHOAL_CLUSTER_SECRET"]
    for (protocol, address, _), pieces in sent.items():
        with suppress(OSError), socket.socket(type=socket.SOCK_STREAM if protocol == 6 else socket.SOCK_DGRAM) as link:
            link.settimeout(2), link.connect((address, 9093))
            [(link.sendall(piece), time.sleep(0.002)) for piece in pieces]
    if any(secret.encode() in b"".join(pieces) for pieces in sent.values()):
        return "the secret crossed the network"
    cluster.environment["SHOAL_CLUSTER_SECRET"] = "another-secret-0123456789abcdef0123"
    start_with(cluster, 4), time.sleep(8), cluster.end(4)
    del cluster.environment["SHOAL_CLUSTER_SECRET"]
    start_with(cluster, 4), time.sleep(8), cluster.end(4)
    news = [
        line
        for line in cluster.events().removeprefix(before).splitlines()
        if re.search(r"\b[34] (joined|returned|is back|registered)", line)
    ]
    states = [it["state"] for it in status(cluster)["brokers"]]
    return (news or len(states) != 3 or states.count("up") != 2) and f"the brokers are {states}, after {news}"


@case(ci=True, fails="a new connection waited", flaky=True)
def newcomer_waits_behind_a_flood(cluster):
    """A broker shares one core with 24 busy loops, while a stranger pipelines on 4,000 connections. The control has no stranger."""
    cluster.environment.update(SHOAL_SASL="true", SHOAL_ADMIN_PASSWORD=PASSWORD)
    os.environ.update(SHOAL_USER="admin", SHOAL_PASSWORD=PASSWORD, PYTHONPATH=str(HERE))
    cluster.segment(3), sh("ip addr add 10.9.0.253/24 dev br0"), cluster.grow(3)
    core = str(max(os.sched_getaffinity(0)))
    sh(f"taskset -apc {core} {cluster.running[1].pid}")
    others = [subprocess.Popen(["taskset", "-c", core, "sh", "-c", "while :; do :; done"]) for _ in range(24)]
    if FAULT:
        attack = [sys.executable, HERE.parent / "storm/attack.py", "1", "12"]
        others.append(subprocess.Popen(attack, start_new_session=True, stdout=subprocess.DEVNULL))
    longest, end = 0, time.monotonic() + 12
    while (began := time.monotonic()) < end:
        with suppress(TimeoutError):
            ask(1, 18, 0, b"")
        longest = max(longest, time.monotonic() - began)
        time.sleep(0.05)
    for process in others:
        process.kill()
    return longest > 2 and f"a new connection waited {longest:.1f} s for its first answer"
