"""Clients and writes that a broker lets in, or turns away, when it should not."""

import os
import subprocess
import time

from doors import NEW_KEY, PASSWORD, dial, do, locked, produce, trusting, write
from needless_hang_ups import send_offsets, transactional
from quorums import put
from renewals import issue
from rig import FAULT, case, connect, frame, host
from running_time import await_date
from shoal_rig.client import login
from shoal_rig.codec import about, batch, blob, pack
from shoal_rig.shell import sh, until


def admit_certificates(cluster):
    cluster.environment.update(SHOAL_TLS_CLIENT_CA=f"{cluster.folder}/ca.crt")
    leader = locked(cluster, 3, tls=True)
    do(cluster, "acl allow CN=b9 write --topic t")
    issue(cluster, 9, 2)
    assert until(20, lambda: certificate_writes(cluster, leader)), "a valid certificate is refused"
    return leader


def show_certificate(cluster, broker):
    return trusting(chain=f"{cluster.folder}/b9.pem").wrap_socket(dial(broker))


def certificate_writes(cluster, broker):
    try:
        return write(show_certificate(cluster, broker)) == 0
    except OSError:
        return False


@case
def certificates_go_by_one_clock(cluster):
    """A client's certificate expired an hour ago by two brokers' clocks. The leader's is two hours behind theirs."""
    leader, later_s = admit_certificates(cluster), 49 * 3600
    for broker in cluster.running:
        cluster.harm(broker, clock_s=later_s - 7200 * (FAULT and broker == leader))
    time.sleep(15)
    return until(3, lambda: certificate_writes(cluster, leader)) and "the expired certificate's write was stored"


@case
def connection_outlives_its_certificate(cluster):
    """A client's certificate expires by its leader's clock alone, and then by all."""
    leader = admit_certificates(cluster)
    link = show_certificate(cluster, leader)
    time.sleep(3)
    cluster.harm(leader, clock_s=49 * 3600)
    time.sleep(5)
    if write(link) != 0:
        return "one fast clock has ended the connection"
    for broker in cluster.running:
        cluster.harm(broker, clock_s=49 * 3600)
    return not until(20, lambda: write(link) == -1) and "the client still writes"


@case
def super_user_by_kafkas_name_is_bound(cluster):
    """`--super-users` gives an attribute of a certificate by its number, as Kafka does."""
    cluster.environment.update(
        SHOAL_SUPER_USERS="User:admin;User:2.5.4.3=#0c026239", SHOAL_TLS_CLIENT_CA=f"{cluster.folder}/ca.crt"
    )
    leader = locked(cluster, tls=True)
    issue(cluster, 9, 2)
    return not until(10, lambda: certificate_writes(cluster, leader)) and "the super user may not write"


@case
def certificates_cannot_be_revoked(cluster):
    """The brokers stop trusting the authority of a client that is connected. In the control it connects anew."""
    leader = admit_certificates(cluster)
    assert write(link := show_certificate(cluster, leader)) == 0
    sh(f"cd {cluster.folder} && {NEW_KEY} -subj /CN=other -keyout other.key -out other.crt && mv other.crt ca.crt")
    assert until(30, lambda: not certificate_writes(cluster, leader)), "the new authority was not loaded"
    time.sleep(10)
    is_stored = write(link) == 0 if FAULT else certificate_writes(cluster, leader)
    return is_stored and "10 s after its authority was withdrawn, the client still writes"


@case
def audit_lines_are_lost(cluster):
    """A topic is deleted at a broker that has `--log warn`. The control has the usual level."""
    cluster.environment["SHOAL_LOG"] = "warn" if FAULT else "info"
    locked(cluster)
    do(cluster, "topic delete t --yes")
    is_told = until(5, lambda: 'delete topic "t"' in (cluster.folder / "1.log").read_text())
    return not is_told and "no audit line tells who deleted the topic"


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
def right_timestamps_are_refused(cluster):
    """All clocks fall two hours behind, and the brokers restart one by one. The control restarts none."""
    cluster.grow(3), cluster.create("t")
    time.sleep(3)
    for broker in 1, 2, 3:
        cluster.harm(broker, clock_s=-7200)
    await_date(cluster, -7200)
    for broker in (1, 2, 3) if FAULT else ():
        cluster.stop(broker), cluster.start(broker), cluster.healthy(5)
    assert put(cluster, "t", batch(b"k", b"v", age_s=7200)), "no write is taken"
    error = write(connect(cluster.leader("t")), batch(b"k", b"v"))
    return error and f"a right timestamp gets error {error}"


@case
def held_back_unawaited_writes_are_dropped(cluster):
    """P4. A client with a quota sends 101 writes with acks=0. The first is for a topic that exists only in the control."""
    cluster.grow(1), cluster.create("t")
    FAULT or cluster.create("old")
    do(cluster, "quota set --for-client * --produce 10000")
    time.sleep(1)
    with connect(1) as link:
        first = frame(0, 3, pack("hhi", -1, 0, 5000) + about("old", blob(batch(b"k", b"v"))))
        link.sendall(first + 100 * produce(batch(b"k", b"v" * 1000), 0))
        until(25, lambda: len(cluster.read("t")) == 100)
    return (count := len(cluster.read("t"))) < 100 and f"{count} of the 100 sound writes are stored"


@case
def innocent_connections_are_closed(cluster):
    """X11. A producer with kcat's library leaves amid a transaction, and a kcat then waits 4 s for its input.
    The control hides the producer's library."""
    told = subprocess.run(["kcat", "-V"], text=True, capture_output=True, check=True).stdout
    version = told.split("librdkafka ")[1].split()[0]
    producer = transactional(cluster, {"client.software.name": "librdkafka", "client.software.version": version})
    producer.begin_transaction()
    send_offsets(producer)
    del producer
    cluster.stop(1), cluster.start(1)
    assert cluster.healthy()
    kcat = subprocess.run(f"(sleep 4; echo line) | kcat -P -b {host(1)} -t t", shell=True, capture_output=True)
    return kcat.returncode != 0 and f"kcat exits with {kcat.returncode}: {kcat.stderr.decode().splitlines()[-1]}"


@case
def carriage_returns_hide_a_files_settings(cluster):
    """A settings file begins with a comment, and demands logins. Its lines end in bare carriage returns."""
    lines = ["# Logins", "SHOAL_SASL=true", f"SHOAL_ADMIN_PASSWORD={PASSWORD}", ""]
    (file := cluster.folder / "shoal.env").write_text(("\r" if FAULT else "\n").join(lines))
    cluster.size = 1
    cluster.harm(1), cluster.start(1, config=file), cluster.found(seconds=15)
    is_open = until(5, lambda: cluster.cli("topic create t", seconds=10).returncode == 0)
    return is_open and "the file is passed over, and a stranger creates a topic"


@case
def second_settings_file_is_not_read(cluster):
    """A settings file names another in SHOAL_CONFIG, which demands logins. The broker must heed that or refuse it.
    In the control it is given the second file itself."""
    (logins := cluster.folder / "logins.env").write_text(
        "SHOAL_SASL=true\nSHOAL_ADMIN_PASSWORD=a-long-enough-password\n"
    )
    (common := cluster.folder / "common.env").write_text(f"SHOAL_CONFIG={logins}\n")
    cluster.flags[1], cluster.size = f"--config {common if FAULT else logins}", 1
    cluster.harm(1), cluster.start(1), cluster.found(seconds=10)
    is_open = until(10, lambda: cluster.cli("topic create t", seconds=5).returncode == 0)
    return is_open and "the broker started without logins, and a stranger created a topic"
