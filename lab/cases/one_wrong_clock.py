"""One wrong clock decides about logins while another broker is merely away."""

import time

from doors import enter, locked, write
from let_in_or_turned_away import admit_certificates, certificate_writes, show_certificate
from rig import FAULT, case
from shoal_rig.shell import until
from tokens import Provider, present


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
