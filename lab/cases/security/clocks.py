"""Logins at brokers whose clocks are wrong."""

import os
import re
import subprocess
import time

from shoal_rig.codec import batch_of
from shoal_rig.shell import until
from support.commands import do
from support.logins import (
    Provider,
    admit_certificates,
    certificate_writes,
    enter,
    issue,
    locked,
    log_in,
    present,
    show_certificate,
)
from support.requests import send, write
from support.rig import FAULT, case, host


@case
def stopped_brokers_fast_clocks_refuse_certificates(cluster):
    """P22. Two clocks of three leap a day ahead, and those brokers are stopped. In the control no clock leaps."""
    cluster.environment.update(
        SHOAL_TLS_CLIENT_CA=f"{cluster.folder}/ca.crt", SHOAL_SUPER_USERS="User:admin;User:CN=b9"
    )
    locked(cluster, 3, tls=True), issue(cluster, 9, 1)
    for broker in (2, 3):
        cluster.harm(broker, clock_s=25 * 3600 * FAULT)
    time.sleep(6), cluster.end(2, 3), time.sleep(20)
    del os.environ["SHOAL_USER"], os.environ["SHOAL_PASSWORD"]
    words = [cluster.shoal, "status", "--bootstrap", f"{host(1)}:9092", "--client-cert", cluster.folder / "b9.pem"]
    status = subprocess.run(words, text=True, capture_output=True)
    return not status.stdout and f"the last broker's clock is right, and the operator is told: {status.stderr.strip()}"


@case(ci=True)
def one_slow_clock_lets_an_expired_token_in(cluster):
    """One broker's clock is two hours behind those of the other two. It is shown a token that expired an hour ago."""
    provider = Provider(cluster)
    leader = locked(cluster, 3, tls=True)
    cluster.harm(leader, clock_s=-7200 if FAULT else 0)
    time.sleep(15)
    link = enter(leader)
    if present(link, provider.token(exp=int(time.time()) - 3600)) == "in":
        known = re.search(r".*clock.*", cluster.events())
        return f"the token was taken, and its write got error {send(link, batch_of([(None, b'v')]))}; events: {known and known[0]}"


@case(ci=True)
def certificates_go_by_one_clock(cluster):
    """A client's certificate expired an hour ago by two brokers' clocks. The leader's is two hours behind theirs."""
    leader, later_s = admit_certificates(cluster), 49 * 3600
    for broker in cluster.running:
        cluster.harm(broker, clock_s=later_s - 7200 * (FAULT and broker == leader))
    time.sleep(15)
    return until(3, lambda: certificate_writes(cluster, leader)) and "the expired certificate's write was stored"


def stop_a_follower(cluster, leader):
    FAULT and cluster.stop(next(broker for broker in cluster.running if broker != leader))


@case
def slow_clock_and_a_stopped_broker_admit_an_expired_token(cluster):
    """P22, N105. The leader's clock falls two hours behind, and a follower is stopped. In the control none is."""
    provider = Provider(cluster)
    leader = locked(cluster, 3, tls=True)
    token = provider.token(iat=int(time.time()) - 7500, exp=int(time.time()) - 3600)
    assert present(enter(leader), provider.token()) == "in"
    cluster.harm(leader, clock_s=-7200), time.sleep(8)
    assert present(enter(leader), token) == "refused"
    stop_a_follower(cluster, leader), time.sleep(20)
    admitted = present(link := enter(leader), token) == "in" and write(link) == 0
    return admitted and "a token that expired an hour ago logged in, and its write was stored"


@case
def slow_clock_and_a_stopped_broker_admit_an_expired_certificate(cluster):
    """P22. As `certificates-go-by-one-clock`, and a follower is then stopped. In the control none is."""
    leader = admit_certificates(cluster)
    for broker in cluster.running:
        cluster.harm(broker, clock_s=49 * 3600 - 7200 * (broker == leader))
    time.sleep(15)
    assert not certificate_writes(cluster, leader)
    stop_a_follower(cluster, leader), time.sleep(20)
    return until(3, lambda: certificate_writes(cluster, leader)) and "the expired certificate's write was stored"


def behind_a_fast_clock(cluster):
    leader = admit_certificates(cluster)
    link = show_certificate(cluster, leader)
    time.sleep(3), cluster.harm(leader, clock_s=49 * 3600), time.sleep(10)
    assert write(link) == 0
    return leader, link


@case
def fast_clock_and_a_stopped_broker_lock_clients_out(cluster):
    """P22. The leader's clock leaps past a certificate's end, and a follower is stopped. In the control none is."""
    leader, link = behind_a_fast_clock(cluster)
    stop_a_follower(cluster, leader), time.sleep(20)
    old = write(link)
    if not until(40, lambda: any(certificate_writes(cluster, it) for it in cluster.running)):
        return f"a valid certificate can write at no broker for 40 s; its old connection got {old}"


def restart_beside_a_fast_clock(cluster, size):
    cluster.environment.update(SHOAL_TLS_CLIENT_CA=f"{cluster.folder}/ca.crt")
    locked(cluster, size, tls=True), do(cluster, "acl allow CN=b9 write --topic t"), issue(cluster, 9, 1)

    def writes():
        return any(certificate_writes(cluster, broker) for broker in (1, 2))

    def leader():
        return next(it for it in (1, 2) if write(log_in(enter(it), "good")) == 0)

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
