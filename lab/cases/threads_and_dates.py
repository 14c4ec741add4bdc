"""Limits on tasks, certificates with no agreed date, the lease amid an upgrade, emptied batches, and hang-ups in TLS."""

import os
import random
import re
import subprocess
import time
from contextlib import suppress

from doors import call, dead, do, enter, locked, login, write
from let_in_or_turned_away import certificate_writes
from old_data import Relay, fill, hang_up, tier
from renewals import issue
from rig import FAULT, case, frame, host
from rolling import LAST_RELEASE
from shoal_rig.codec import NO_ANSWER, array, batch, pack, string
from shoal_rig.shell import each, sh, until
from stock_admins import FETCHED
from suspected import EAGER, as_user
from tokens import Provider, present

FIRST_USER = random.randrange(200_000, 2_000_000_000)


def give_each_a_user(cluster):
    cluster.folder.chmod(0o777)
    start = cluster.start

    def start_as_user(broker):
        sh(f"chmod a+rw {cluster.folder}/*.*")
        start(broker, as_user(FIRST_USER + broker))

    cluster.start = start_as_user


def limit_tasks(cluster, broker, spare):
    """To so many more than it has now. The control has plenty."""
    pid = cluster.running[broker].pid
    most = len(os.listdir(f"/proc/{pid}/task")) + (spare if FAULT else 500)
    subprocess.run([*as_user(FIRST_USER + broker), "prlimit", f"--pid={pid}", f"--nproc={most}"], check=True)


def last_words(cluster):
    if ended := until(10, lambda: dead(cluster)):
        why = re.findall("panicked.*\n?.*", (cluster.folder / f"{ended[0]}.log").read_text())
        return f"broker {ended[0]} ends with {cluster.running[ended[0]].returncode}: {why[:1]}"


@case
def dashboard_ends_a_broker_at_its_limit_on_tasks(cluster):
    """P36. The broker advertises a name, and somebody looks at its dashboard or scrapes /metrics/named."""
    (cluster.folder / "hosts.txt").write_text(f"{host(1)} broker\n")
    sh(f"mount --bind {cluster.folder}/hosts.txt /etc/hosts")
    cluster.flags[1] = "--advertise broker:9092"
    give_each_a_user(cluster), cluster.grow(1), cluster.create("t")
    time.sleep(25), limit_tasks(cluster, 1, 0)
    cluster.http(1, "/metrics/named"), cluster.http(1, "/overview.json")
    return last_words(cluster)


@case
def object_store_ends_a_broker_at_its_limit_on_tasks(cluster):
    """P36. The object store goes by a name, and the broker needs new connections to it."""
    store = Relay(cluster)
    cluster.environment["AWS_ENDPOINT_URL"] = "http://localhost:7071"
    give_each_a_user(cluster), cluster.grow(1), cluster.create("t")
    assert until(20, lambda: "marked its object store" in cluster.events()), "the broker has not reached the store"
    time.sleep(25), limit_tasks(cluster, 1, 0)
    store.before = hang_up
    with suppress(AssertionError):
        fill(cluster, 0, 100), tier(cluster)
    time.sleep(10)
    return last_words(cluster)


def restart_beside_a_fast_clock(cluster, size):
    cluster.environment.update(SHOAL_TLS_CLIENT_CA=f"{cluster.folder}/ca.crt")
    locked(cluster, size, tls=True), do(cluster, "acl allow CN=b9 write --topic t"), issue(cluster, 9, 1)

    def writes():
        return any(certificate_writes(cluster, broker) for broker in (1, 2))

    def leader():
        return next(it for it in (1, 2) if write(login(enter(it), "good")) == 0)

    size == 2 or cluster.stop(3)
    sound = until(20, leader)
    cluster.harm(3 - sound, clock_s=25 * 3600 * FAULT), time.sleep(10)
    assert until(20, writes), "the certificate is refused before the restart"
    cluster.stop(sound), cluster.start(sound), time.sleep(10)
    assert until(60, lambda: leader() == sound), "the broker with the right clock does not lead again"
    return not until(20, writes) and "a leader whose clock is right refuses a valid certificate"


@case
def fast_clock_of_the_other_broker_refuses_certificates(cluster):
    """P22. Of two brokers, one's clock is a day ahead, and the other restarts. The client's certificate is for a day."""
    return restart_beside_a_fast_clock(cluster, 2)


@case
def fast_clock_beside_an_absent_voter_refuses_certificates(cluster):
    """The same with three brokers, of which one is stopped."""
    return restart_beside_a_fast_clock(cluster, 3)


@case
def fast_clock_of_the_other_broker_refuses_tokens(cluster):
    """P22. Of two brokers, one's clock is an hour ahead, and the other restarts. The token is for ten minutes."""
    provider = Provider(cluster)
    locked(cluster, 2, tls=True), cluster.harm(2, clock_s=3600 * FAULT), time.sleep(10)
    assert present(enter(1), provider.token()) == "in"
    cluster.stop(1), cluster.start(1), time.sleep(15)
    return (told := present(enter(1), provider.token())) != "in" and f"a valid token is refused: {told}"


@case
def corrected_clocks_refuse_certificates(cluster):
    """P22. Five brokers start with clocks that are a day ahead, and all are put right. Three stop, and one restarts."""
    cluster.environment.update(
        SHOAL_TLS_CLIENT_CA=f"{cluster.folder}/ca.crt", SHOAL_SUPER_USERS="User:admin;User:CN=b9"
    )
    set_clock = cluster.harm
    cluster.harm = lambda broker: set_clock(broker, clock_s=25 * 3600 * FAULT)
    locked(cluster, 5, tls=True), issue(cluster, 9, 1), time.sleep(3)
    for broker in cluster.running:
        set_clock(broker)
    time.sleep(10), cluster.end(3, 4, 5), cluster.stop(1), cluster.start(1), time.sleep(10)
    del os.environ["SHOAL_USER"], os.environ["SHOAL_PASSWORD"]
    own = cluster.folder / "b9.pem"
    words = [cluster.shoal, "status", "--bootstrap", f"{host(1)}:9092", "--client-cert", own]
    status = subprocess.run(words, text=True, capture_output=True)
    return not status.stdout and f"every clock is right, and the operator is told: {status.stderr.strip()}"


@case
def two_minutes_are_promised_for_an_old_broker(cluster):
    """P86. Amid an upgrade a user is deleted, while a broker of 0.3.0 is cut off. In the control that one is upgraded."""
    new, cluster.shoal = cluster.shoal, LAST_RELEASE
    cluster.segment(6), locked(cluster, 5), cluster.grow(6), do(cluster, "topic delete t --yes")
    cluster.shoal = new
    for broker in range(1, 6 if FAULT else 7):
        cluster.stop(broker), cluster.start(broker), cluster.healthy()
    creation = array([string("t") + pack("ihiiiii", -1, -1, 1, 0, 1, 6, 0)]) + pack("ib", 5000, 0)
    call(login(enter(1), "admin"), frame(19, 2, creation))
    assert until(20, lambda: write(login(enter(6), "good")) == 0)
    cluster.cut([6]), time.sleep(8)
    words = [new, "user", "delete", "good", "--bootstrap", f"{host(1)}:9092"]
    told = subprocess.run(words, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout
    assert "did not confirm" in told, told
    if "two minutes at most" in told:
        time.sleep(130)
        with suppress(*NO_ANSWER):
            return write(login(enter(6), "good")) == 0 and f"the user writes 130 s after this answer: {told.strip()}"


@case
def kafka_go_stops_at_emptied_batches(cluster):
    """P59. 50,000 short-lived idempotent producers each write one key of a compacted topic. The control has 5,000."""
    cluster.grow(1), cluster.create("t"), do(cluster, "topic set t cleanup.policy=compact")
    assert write(enter(1), batch(b"first", b"first")) == 0

    def jobs(_):
        with enter(1, timeout=30) as link:
            for _ in range(1000 if FAULT else 100):
                error, *identity = call(link, frame(22, 0, pack("hi", -1, 60_000))).take("4xhqh")
                assert error == 0 == write(link, batch(b"last", b"v", producer=(*identity, 0)))

    def is_compacted():
        return write(enter(1), batch(b"last", b"last")) == 0 and not time.sleep(1) and "v" not in cluster.read("t")

    each(jobs, range(50)), do(cluster, f"topic set t {EAGER}")
    assert until(100, is_compacted) and "last" in cluster.read("t")
    words = [
        "timeout",
        "40",
        FETCHED / "go-clients/waits",
        "kafka-go",
        f"{host(1)}:9092",
        "stock",
        "plaintext",
        "g:read:t",
    ]
    said = subprocess.run(words, input="", text=True, capture_output=True).stdout
    keys = re.findall(r"g read \d+ (\w+)", said)
    assert "first" in keys, said
    return "last" not in keys and f"in 40 s kafka-go gets only {keys}"
