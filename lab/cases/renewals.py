"""Certificates that are renewed or run out, and addresses that lead to the wrong broker."""

import json
import os
import socket
import ssl
import time
from http.client import HTTPSConnection

from quorums import start
from rig import FAULT, case, host
from shoal_rig.shell import sh, until

NEW_KEY = "openssl req -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
NEW_CERTIFICATE = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"


def issue(cluster, broker, days):
    """One for 0 days expires in the second in which it is made."""
    (cluster.folder / "names").write_text(f"subjectAltName=IP:{host(broker)}")
    sign = f"openssl x509 -req -CA ca.crt -CAkey ca.key -extfile names -days {days}"
    sh(f"cd {cluster.folder}; {NEW_KEY} -subj /CN=b{broker} -keyout k | {sign} | cat - k > t; mv t b{broker}.pem")


def says_healthy_in_vain(cluster):
    time.sleep(20)
    led = [it["partition"] for it in json.loads(cluster.cli("topic describe t --json").stdout) if it["leader"] == 3]
    wrote, status = led and cluster.cli(f"produce t -p {led[0]}", "x\n"), cluster.cli("status")
    return wrote and wrote.returncode and not status.returncode and f"'{status.stdout.splitlines()[0]}', but {wrote.stderr.strip()}"


@case
def expired_certificate_yet_healthy(cluster):
    """One broker's certificate has expired. `shoal produce` and `shoal status` have the same flags."""
    sh(f"cd {cluster.folder}; {NEW_KEY} -x509 -days 2 -subj /CN=ca -keyout ca.key -out ca.crt")
    for broker in (1, 2, 3):
        issue(cluster, broker, 2)
        cluster.flags[broker] = f"--tls-cert {cluster.folder}/b{broker}.pem"
    os.environ["SHOAL_TLS_CA"] = f"{cluster.folder}/ca.crt"
    cluster.grow(3), cluster.create("t", "--partitions 6")
    issue(cluster, 3, 0 if FAULT else 2)
    return says_healthy_in_vain(cluster)


@case
def shared_advertise_yet_healthy(cluster):
    """Broker 3 is restarted with a copy of broker 2's --advertise."""
    cluster.grow(3), cluster.create("t", "--partitions 6")
    cluster.stop(3), start(cluster, 3, advertise=f"{host(2 if FAULT else 3)}:9092")
    return says_healthy_in_vain(cluster)


def sign(cluster, authority, broker):
    names = f"-subj /CN=b{broker} -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:{host(broker)}"
    sh(f"cd {cluster.folder}; {NEW_CERTIFICATE} -CA {authority}.crt -CAkey {authority}.key {names} -keyout k -out c; cat c k > t; mv t b{broker}.pem")


def with_tls(cluster, trusted):
    for name in ("old", "new"):
        sh(f"cd {cluster.folder}; {NEW_CERTIFICATE} -subj /CN={name} -keyout {name}.key -out {name}.crt")
    sh(f"cd {cluster.folder}; cat old.crt new.crt > both.crt; cp {trusted}.crt trust.crt")
    for broker in (1, 2, 3):
        sign(cluster, "old", broker)
        cluster.flags[broker] = f"--tls-cert {cluster.folder}/b{broker}.pem --tls-peer-ca {cluster.folder}/trust.crt"
    os.environ["SHOAL_TLS_CA"] = f"{cluster.folder}/both.crt"
    cluster.grow(3)
    return ssl.create_default_context(cafile=cluster.folder / "both.crt")


@case
def dashboard_keeps_old_authority(cluster):
    """The authority is replaced with no restart: trust both, renew each certificate, trust only the new."""
    context = with_tls(cluster, "old" if FAULT else "both")
    sh(f"cd {cluster.folder}; cp both.crt trust.crt"), time.sleep(4)
    [sign(cluster, "new", broker) for broker in (1, 2, 3)], time.sleep(4)
    sh(f"cd {cluster.folder}; cp new.crt trust.crt"), time.sleep(4)
    cluster.stop(3), cluster.start(3)
    assert cluster.healthy(), "the brokers themselves do not follow the files"
    for _ in range(30):
        link = HTTPSConnection(host(1), 9094, context=context)
        link.request("GET", "/overview.json")
        page = json.load(link.getresponse())
        time.sleep(1)
    return page["traffic"]["trouble"] and f"40 s later: {page['traffic']['trouble']} Groups: {page['groups']}"


@case
def http_certificate_is_late(cluster):
    """P84: changed files are used within 2 s. The control asks the client port."""
    context = with_tls(cluster, "both")

    def issuer():
        with context.wrap_socket(socket.create_connection((host(1), 9094 if FAULT else 9092)), server_hostname=host(1)) as link:
            return link.getpeercert()["issuer"][0][0][1]

    issuer(), sign(cluster, "new", 1)
    began = time.monotonic()
    until(20, lambda: issuer() == "new")
    return (took := time.monotonic() - began) > 3 and f"the old certificate was shown for {took:.1f} s"


@case
def advertised_http_port_yet_healthy(cluster):
    """Broker 3 advertises its HTTP port."""
    cluster.grow(3), cluster.create("t", "--partitions 6")
    cluster.stop(3), start(cluster, 3, advertise=f"{host(3)}:{9094 if FAULT else 9092}")
    return says_healthy_in_vain(cluster)
