"""TLS, and certificates that are renewed, revoked or run out."""

import json
import os
import socket
import ssl
import subprocess
import time
from contextlib import suppress
from http.client import HTTPSConnection

from shoal_rig.shell import sh, until
from support.commands import says_healthy_in_vain, status
from support.logins import NEW_KEY, NEW_REQUEST, admit_certificates, certificate_writes, issue, show_certificate
from support.machines import start_with
from support.requests import write
from support.rig import FAULT, ask, case, connect, host

NEW_CERTIFICATE = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2"


@case(ci=True)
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


@case(ci=True)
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
def certificates_are_demanded(cluster):
    """P84. A client comes without TLS, and a broker with another authority's certificate. Then a certificate is renewed."""
    names = ",".join(f"IP:{host(broker)}" for broker in range(1, 5))

    def issue(authority, name, subject):
        sh(
            f"cd {cluster.folder} && {NEW_KEY} -subj /CN={subject} -CA {authority}.crt -CAkey {authority}.key -addext subjectAltName={names}"
            f" -addext basicConstraints=CA:FALSE -keyout new.key -out new.crt && cat new.key new.crt > new.pem && mv new.pem {name}.pem"
        )

    def subject(broker):
        with ssl.create_default_context(cafile=cluster.folder / "ours.crt").wrap_socket(
            connect(broker), server_hostname=host(broker)
        ) as link:
            return link.getpeercert()["subject"][0][0][1]

    for authority in ("ours", "theirs"):
        (
            sh(f"cd {cluster.folder} && {NEW_KEY} -subj /CN={authority} -keyout {authority}.key -out {authority}.crt"),
            issue(authority, authority, "first"),
        )
    cluster.environment.update(
        SHOAL_TLS_CERT=f"{cluster.folder}/ours.pem", SHOAL_TLS_PEER_CA=f"{cluster.folder}/ours.crt"
    )
    os.environ.update(SHOAL_TLS_CA=f"{cluster.folder}/ours.crt")
    tap, heard = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3)), bytearray()
    tap.setsockopt(socket.SOL_SOCKET, 33, 1 << 27), tap.settimeout(0)
    cluster.grow(3), cluster.create("t")
    assert cluster.cli("produce t", "<a secret cargo>\n").returncode == 0
    with suppress(BlockingIOError):
        while True:
            heard += tap.recv(1 << 17)
    if b"<a secret cargo>" in heard or until(2, lambda: ask(1, 18, 0, b"", 1).take("h") == 0):
        return "a record crossed the network in the clear, or a client was served without TLS"
    start_with(cluster, 4, tls_cert=cluster.folder / "theirs.pem"), time.sleep(8), cluster.end(4)
    del cluster.environment["SHOAL_TLS_CERT"], cluster.environment["SHOAL_TLS_PEER_CA"]
    start_with(cluster, 4), time.sleep(8), cluster.end(4)
    if len(status(cluster)["brokers"]) != 3:
        return "a broker joined without a certificate of the authority"
    issue("ours", "ours", "second"), time.sleep(3)
    return {subject(broker) for broker in (1, 2, 3)} != {"second"} and "3 s later the old certificate is still shown"


@case
def expired_certificate_yet_healthy(cluster):
    """One broker's certificate has expired. `shoal produce` and `shoal status` have the same flags."""
    sh(f"cd {cluster.folder}; {NEW_REQUEST} -x509 -days 2 -subj /CN=ca -keyout ca.key -out ca.crt")
    for broker in (1, 2, 3):
        issue(cluster, broker, 2)
        cluster.flags[broker] = f"--tls-cert {cluster.folder}/b{broker}.pem"
    os.environ["SHOAL_TLS_CA"] = f"{cluster.folder}/ca.crt"
    cluster.grow(3), cluster.create("t", "--partitions 6")
    issue(cluster, 3, 0 if FAULT else 2)
    return says_healthy_in_vain(cluster)


def sign(cluster, authority, broker):
    names = f"-subj /CN=b{broker} -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:{host(broker)}"
    sh(
        f"cd {cluster.folder}; {NEW_CERTIFICATE} -CA {authority}.crt -CAkey {authority}.key {names} -keyout k -out c; cat c k > t; mv t b{broker}.pem"
    )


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
        with context.wrap_socket(
            socket.create_connection((host(1), 9094 if FAULT else 9092)), server_hostname=host(1)
        ) as link:
            return link.getpeercert()["issuer"][0][0][1]

    issuer(), sign(cluster, "new", 1)
    began = time.monotonic()
    until(20, lambda: issuer() == "new")
    return (took := time.monotonic() - began) > 3 and f"the old certificate was shown for {took:.1f} s"


@case(ci=True)
def invalid_certificate_is_loaded(cluster):
    """A broker's certificate is replaced by an expired one, and then by one that is valid only from 10 s later."""
    folder = cluster.folder
    authority = "[ca]\ndefault_ca=ca\ndatabase=issued\nnew_certs_dir=.\ndefault_md=sha256\npolicy=any\n"
    sections = "[any]\ncommonName=supplied\n[v3]\nbasicConstraints=CA:FALSE\n"
    (folder / "ca.conf").write_text(authority + "serial=serial\nx509_extensions=v3\n" + sections)
    unchecked = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    unchecked.check_hostname, unchecked.verify_mode = False, ssl.CERT_NONE

    def issue(*validity):
        start, end = (time.strftime("%Y%m%d%H%M%SZ", time.gmtime(at)) for at in validity)
        ask = "openssl req -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=b -keyout k -out asked"
        sign = f"openssl ca -batch -config ca.conf -rand_serial -selfsign -startdate {start} -enddate {end}"
        sh(f"cd {folder} && :> issued && {ask} && {sign} -notext -keyfile k -in asked -out c")
        sh(f"cd {folder} && cat c k > both && mv both b.pem")
        return ssl.PEM_cert_to_DER_cert((folder / "c").read_text())

    def shown(port):
        with unchecked.wrap_socket(socket.create_connection((host(1), port), 6)) as link:
            return link.getpeercert(binary_form=True)

    def shows(certificate):
        return shown(9092) == shown(9094) == certificate

    now = int(time.time())
    first = issue(now - 60, now + 3600)
    cluster.size, cluster.flags[1] = 1, f"--tls-cert {folder}/b.pem"
    cluster.harm(1)
    cluster.start(1)
    assert until(20, lambda: shows(first))
    issue(now - 60, now - 30)
    time.sleep(4)
    if not shows(first):
        return "it shows an expired certificate"
    early = issue(time.time() + 10, now + 7200)
    time.sleep(4)
    if not shows(first):
        return "it shows a certificate that is not valid yet"
    if not until(20, lambda: shows(early)):
        return "it does not take a certificate that has become valid"
    scrape = ["curl", "-sk", "--noproxy", "*", f"https://{host(1)}:9094/metrics"]
    metric = f"shoal_certificate_expiry_timestamp_seconds {now + 7200}"
    return metric not in subprocess.check_output(scrape, text=True) and "no metric tells when it expires"
