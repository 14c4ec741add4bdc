"""Logins with passwords."""

import os
import socket
import struct
import time
from contextlib import suppress
from pathlib import Path

from shoal_rig.client import answer, call, login
from shoal_rig.codec import NO_ANSWER, blob, string
from shoal_rig.shell import until
from support.commands import PASSWORD, do
from support.floods import apart, failures
from support.logins import dial, enter, locked, log_in, logins, trusting, with_passwords
from support.requests import write
from support.rig import FAULT, case, connect, frame, host


@case
def passwords_are_in_no_file(cluster):
    """P87. Nor is the cluster's secret, in a data folder, a log, or the memos in /dev/shm."""
    locked(cluster, 3), cluster.stop(1)
    files = [*(it for broker in "123" for it in cluster.data(broker).rglob("*")), *cluster.folder.glob("*.log")]
    files += Path("/dev/shm").glob(f"shoal*{cluster.folder.name.replace('_', '-')}-*")
    secrets = [PASSWORD.encode(), cluster.environment["SHOAL_CLUSTER_SECRET"].encode()]
    return next(
        (f"{it} holds one" for it in files if it.is_file() and any(map(it.read_bytes().__contains__, secrets))), None
    )


@case
def old_password_stays(cluster):
    """A user is made with `shoal user set`. Its password leaks, and is changed with the request that security.md shows."""
    from confluent_kafka.admin import AdminClient, ScramCredentialInfo, ScramMechanism, UserScramCredentialUpsertion

    def change(password):
        info = ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096)
        answers = admin.alter_user_scram_credentials([UserScramCredentialUpsertion("billing", info, password)])
        return not answers["billing"].exception(10)

    with_passwords(cluster), cluster.grow(3)
    login = {"sasl.mechanism": "SCRAM-SHA-256", "sasl.username": "admin", "sasl.password": os.environ["SHOAL_PASSWORD"]}
    admin = AdminClient({"bootstrap.servers": f"{host(1)}:9092", "security.protocol": "SASL_PLAINTEXT", **login})
    assert cluster.cli("user set billing", "leaked\n").returncode == 0 if FAULT else change(b"leaked")
    changed = change(b"fresh")
    time.sleep(1)
    ways = logins(cluster, 1, "billing", "leaked")
    return changed and ways and f"the change was confirmed, and the old password still logs in by {ways[0]}"


def offer(link, user, password):
    """Sends a password by PLAIN, and does not wait for the verdict."""
    call(link, frame(17, 1, string("PLAIN")))
    link.sendall(frame(36, 0, blob(f"\0{user}\0{password}".encode())))
    return link


@case
def quick_guessing(cluster):
    """A user has logged in by PLAIN. A stranger guesses 2,000 passwords, and hangs up on each that is not accepted at once."""
    locked(cluster, tls=True)
    assert not FAULT or answer(offer(enter(1), "good", PASSWORD)).take("h") == 0
    queued = [offer(enter(1), "good", f"first-{number}") for number in range(150)]
    began, guesses = time.monotonic(), [f"guess-{number}" for number in range(1999)] + [PASSWORD]
    for at in range(0, len(guesses), 100):
        links = [offer(enter(1), "good", guess) for guess in guesses[at : at + 100]]
        time.sleep(0.02)
        for link in links:
            with link, suppress(*NO_ANSWER):
                link.settimeout(0)
                if link.recv(10)[8:] == b"\0\0":
                    rate = len(guesses) / (time.monotonic() - began)
                    return (
                        rate > 40
                        and f"the last guess was seen to be right, at {rate:.0f} guesses a second; 20 are promised"
                    )
        queued += [offer(enter(1), "good", f"more-{at}-{number}") for number in range(10)]


@case
def plain_lock_out(cluster):
    """A stranger keeps sending wrong PLAIN passwords from 1,500 addresses. Ten users log in for the first time."""
    locked(cluster, tls=True)
    for number in range(10):
        do(cluster, f"user set user{number}")
    links, sources = {}, [f"127.{1 + number // 250}.0.{1 + number % 250}" for number in range(1500 if FAULT else 1)]

    def guess():
        for source in sources:
            links[source] = offer(enter(1, source=source), "good", os.urandom(8).hex())
        time.sleep(1)

    apart(30, guess)
    time.sleep(5)
    failed = failures(
        10, lambda n: not answer(offer(enter(1, timeout=15, source="127.0.0.2"), f"user{n}", PASSWORD)).take("h")
    )
    return failed > 2 and f"{failed} of 10 users with the right password were hung up on"


@case
def crowd_lock_out(cluster):
    """A stranger at one address opens connections as fast as it can. Honest clients are 300 ms away."""
    locked(cluster, tls=True)
    links = []

    def crowd():
        links.append(dial(1, timeout=0.01))
        links[-1].setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        len(links) > 3000 and links.pop(0).close()

    def distant(_):
        link = dial(1, timeout=10, source="127.0.0.2")
        time.sleep(0.3)
        return write(log_in(trusting().wrap_socket(link), "good")) == 0

    FAULT and apart(12, crowd, 2)
    time.sleep(2)
    failed = failures(10, distant)
    return failed > 2 and f"{failed} of 10 honest clients, at another address, were hung up on during their handshake"


@case
def nobody_locks_out(cluster):
    """A user without rights fills a broker with idle connections, and a stranger at one address connects over and over."""
    cluster.inside = lambda _: "prlimit --nofile=4096"
    locked(cluster)
    _idle, links = [log_in(enter(1, timeout=30), "nobody") for _ in range(3100)], []

    def crowd():
        links.append(dial(1, timeout=0.1))
        links[-1].setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        len(links) > 1000 and links.pop(0).close()

    def distant(_):
        link = dial(1, timeout=10, source="127.0.0.2")
        time.sleep(0.3)
        return write(log_in(link, "good")) == 0

    FAULT and apart(12, crowd, 2)
    time.sleep(2)
    failed = failures(10, distant)
    return failed > 2 and f"{failed} of 10 honest clients, at another address, were hung up on before they could log in"


@case
def old_password_after_a_crash(cluster):
    """A password is replaced. All brokers are killed at once, and one returns. The control stops them cleanly."""
    cluster.flags = dict.fromkeys((1, 2, 3), "--sasl --super-users User:admin;User:ops")
    cluster.environment["SHOAL_ADMIN_PASSWORD"] = PASSWORD
    os.environ.update(SHOAL_USER="admin", SHOAL_PASSWORD=PASSWORD)
    cluster.grow(3)
    do(cluster, "user set ops")
    for broker in 1, 2, 3:
        cluster.stop(broker), cluster.start(broker)
        assert cluster.healthy()
    # Any later decision, such as one to hand a leader back, would tell the disk that the change is committed.
    time.sleep(20)
    assert cluster.cli("user set ops", "another-long-password").returncode == 0
    assert until(10, lambda: login(connect(1), "ops", "another-long-password"))
    cluster.end(1, 2, 3) if FAULT else [cluster.stop(broker) for broker in (1, 2, 3)]
    cluster.start(1)
    assert until(40, lambda: cluster.cli("status").returncode == 4), "the lone broker gives no status"
    os.environ["SHOAL_USER"] = "ops"
    if "not serving yet" in cluster.cli("status").stdout:
        return "the replaced password gets the status"
    os.environ["SHOAL_PASSWORD"] = "another-long-password"
    return "not serving yet" not in cluster.cli("status").stdout and "the new password gets no status"


@case
def right_password_after_blackout(cluster):
    """After a blackout one broker of three is started, and a user logs in there. It may be put off, but not told that it is wrong."""
    locked(cluster, 3)
    cluster.end(1, 2, 3)
    for broker in (1,) if FAULT else (1, 2, 3):
        cluster.start(broker)
    assert until(30, lambda: log_in(enter(1), "admin")) and (FAULT or cluster.healthy())
    try:
        log_in(enter(1), "good")
    except PermissionError:
        return "the right password is answered with an error that clients do not retry"
    except NO_ANSWER:
        return None
