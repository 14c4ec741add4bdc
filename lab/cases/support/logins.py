"""Clusters with logins, TLS and tokens."""

import base64
import hmac
import json
import os
import resource
import socket
import ssl
import struct
import subprocess
import threading
import time
from functools import cache
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from shoal_rig import client
from shoal_rig.client import call, say
from shoal_rig.codec import NO_ANSWER, about, string
from shoal_rig.shell import sh, until
from support.batches import SMALL
from support.commands import PASSWORD, command_at, do
from support.requests import write
from support.rig import connect, frame, host
from support.stock_clients import servers

NEW_KEY = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
NEW_REQUEST = "openssl req -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
ISSUER = "http://127.0.0.1:8099"


def locked_for_app(cluster):
    """One broker with logins, and a user `app`, who may use any group."""
    cluster.environment.update(SHOAL_SASL="true", SHOAL_ADMIN_PASSWORD=PASSWORD)
    os.environ.update(SHOAL_USER="admin", SHOAL_PASSWORD=PASSWORD)
    cluster.grow(1)
    assert (
        cluster.cli("user set app", PASSWORD).returncode == cluster.cli("acl allow app read --group *").returncode == 0
    )


def as_user(name, password=PASSWORD, mechanism="SCRAM-SHA-256"):
    return {
        "security.protocol": "SASL_PLAINTEXT",
        "sasl.mechanism": mechanism,
        "sasl.username": name,
        "sasl.password": password,
    }


def lock(cluster):
    cluster.environment.update(SHOAL_SASL="true", SHOAL_ADMIN_PASSWORD=PASSWORD)
    os.environ.update(
        SHOAL_USER="admin", SHOAL_PASSWORD=PASSWORD, SHOAL_FROM_USER="admin", SHOAL_FROM_PASSWORD=PASSWORD
    )


def with_passwords(cluster):
    cluster.environment["SHOAL_ADMIN_PASSWORD"] = os.environ["SHOAL_PASSWORD"] = "the-first-administrator"
    os.environ["SHOAL_USER"] = "admin"
    cluster.flags = {broker: "--sasl" for broker in range(1, 7)}


def logins(cluster, broker, user, password):
    """The mechanisms by which it gets in."""

    def tried(way):
        return command_at(cluster, broker, f"topic list --mechanism {way}", SHOAL_USER=user, SHOAL_PASSWORD=password)

    return [way for way in ("SCRAM-SHA-256", "SCRAM-SHA-512") if tried(way).returncode == 0]


def dial(broker, port=9092, timeout=6, source="127.0.0.1"):
    link = socket.create_connection((host(broker), port), timeout, (source, 0) if host(1).startswith("127") else None)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return link


@cache
def trusting(newest=ssl.TLSVersion.TLSv1_3, chain=None):
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode, context.maximum_version = False, ssl.CERT_NONE, newest
    chain and context.load_cert_chain(chain)
    return context


def enter(broker, **how):
    """A connection to the client port, with TLS if the cluster has it."""
    link = dial(broker, **how)
    return trusting().wrap_socket(link) if "SHOAL_TLS_CA" in os.environ else link


def log_in(link, user):
    return client.login(link, user, PASSWORD)


def locked(cluster, size=1, tls=False):
    """`good` may write to t, and `nobody` can only log in. The data is in memory. Returns the leader of t."""
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * [resource.getrlimit(resource.RLIMIT_NOFILE)[1]])
    cluster.environment.update(SHOAL_SASL="true", SHOAL_ADMIN_PASSWORD=PASSWORD)
    os.environ.update(SHOAL_USER="admin", SHOAL_PASSWORD=PASSWORD)
    if tls:
        names, authority = ",".join(f"IP:{host(broker)}" for broker in range(1, size + 1)), "-CA ca.crt -CAkey ca.key"
        sh(
            f"cd {cluster.folder} && {NEW_KEY} -subj /CN=authority -keyout ca.key -out ca.crt && {NEW_KEY} -subj /CN=broker"
            f" {authority} -addext subjectAltName={names} -addext basicConstraints=CA:FALSE -keyout own.key -out own.crt"
        )
        cluster.environment.update(
            SHOAL_TLS_CERT=f"{cluster.folder}/own.crt", SHOAL_TLS_KEY=f"{cluster.folder}/own.key"
        )
        os.environ.update(SHOAL_TLS_CA=f"{cluster.folder}/ca.crt")
    for broker in range(1, size + 1):
        sh(f"mkdir {cluster.data(broker)} && mount -t tmpfs tmpfs {cluster.data(broker)}")
    cluster.grow(size)
    cluster.create("t")
    for words in ("user set good", "user set nobody", "acl allow good write --topic t"):
        do(cluster, words)
    time.sleep(1)
    return next(broker for broker in cluster.running if write(log_in(enter(broker), "good")) == 0)


def login_at(broker, user, timeout=60):
    link = connect(broker, timeout=timeout)
    link.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    return client.login(link, user, PASSWORD)


def write_small(link, records=SMALL, client="cases", timeout_ms=30_000):
    """The error code, or -1 if the broker hung up."""
    body = struct.pack(">hhi", -1, -1, timeout_ms) + about("t", struct.pack(">i", len(records)) + records)
    try:
        return call(link, frame(0, 3, body, client)).partition("h")
    except NO_ANSWER:
        return -1


def locked_three(cluster):
    """`good` may write to t, and `nobody` can only log in. Returns the leader of t."""
    resource.setrlimit(resource.RLIMIT_NOFILE, 2 * [resource.getrlimit(resource.RLIMIT_NOFILE)[1]])
    cluster.environment.update(SHOAL_SASL="true", SHOAL_ADMIN_PASSWORD=PASSWORD)
    os.environ.update(SHOAL_USER="admin", SHOAL_PASSWORD=PASSWORD)
    cluster.grow(3)
    cluster.create("t")
    assert all(cluster.cli(f"user set {user}", PASSWORD).returncode == 0 for user in ("good", "nobody"))
    assert cluster.cli("acl allow good write --topic t").returncode == 0
    time.sleep(1)
    return next(broker for broker in cluster.running if write_small(login_at(broker, "good")) == 0)


def show_certificate(cluster, broker):
    return trusting(chain=f"{cluster.folder}/b9.pem").wrap_socket(dial(broker))


def certificate_writes(cluster, broker):
    try:
        return write(show_certificate(cluster, broker)) == 0
    except OSError:
        return False


def issue(cluster, broker, days):
    """One for 0 days expires in the second in which it is made."""
    (cluster.folder / "names").write_text(f"subjectAltName=IP:{host(broker)}")
    sign = f"openssl x509 -req -CA ca.crt -CAkey ca.key -extfile names -days {days}"
    sh(f"cd {cluster.folder}; {NEW_REQUEST} -subj /CN=b{broker} -keyout k | {sign} | cat - k > t; mv t b{broker}.pem")


def admit_certificates(cluster):
    cluster.environment.update(SHOAL_TLS_CLIENT_CA=f"{cluster.folder}/ca.crt")
    leader = locked(cluster, 3, tls=True)
    do(cluster, "acl allow CN=b9 write --topic t")
    issue(cluster, 9, 2)
    assert until(20, lambda: certificate_writes(cluster, leader)), "a valid certificate is refused"
    return leader


def as_admin(cluster):
    scram = {"security.protocol": "SASL_PLAINTEXT", "sasl.mechanism": "SCRAM-SHA-256"}
    return {**servers(cluster), **scram, "sasl.username": "admin", "sasl.password": PASSWORD}


def text(data):
    return base64.urlsafe_b64encode(data).decode().rstrip("=")


def openssl(*words, given=None):
    return subprocess.run(["openssl", *words], input=given, capture_output=True, check=True).stdout


class Provider:
    def __init__(self, cluster):
        self.folder, self.published, self.issued, self.is_away = cluster.folder, [], 0, False
        self.published.append(self.make_key("first"))
        cluster.environment.update(SHOAL_OAUTH_ISSUER=ISSUER, SHOAL_OAUTH_AUDIENCE="shoal")
        pages = {
            "/.well-known/openid-configuration": lambda: {"jwks_uri": f"{ISSUER}/keys"},
            "/keys": lambda: {"keys": [{"kty": "oct", "kid": "shared", "k": text(b"known")}, *self.published]},
            "/token": self.issue,
        }

        class Handler(BaseHTTPRequestHandler):
            def answer(request):
                request.rfile.read(int(request.headers["Content-Length"] or 0))
                request.send_response_only(503 if self.is_away else 200)
                request.send_header("Content-Type", "application/json"), request.end_headers()
                request.wfile.write(json.dumps(pages[request.path]()).encode())

            do_GET = do_POST = answer

        threading.Thread(target=ThreadingHTTPServer(("127.0.0.1", 8099), Handler).serve_forever, daemon=True).start()

    def make_key(self, name):
        openssl("genrsa", "-out", self.folder / name, "2048")
        modulus = openssl("rsa", "-in", self.folder / name, "-noout", "-modulus").decode().split("=")[1]
        return {"kty": "RSA", "kid": name, "n": text(bytes.fromhex(modulus)), "e": "AQAB"}

    def token(self, key="first", kid=None, alg="RS256", **claims):
        usual = {"iss": ISSUER, "aud": ["other", "shoal"], "sub": "good", "exp": int(time.time()) + 600}
        parts = {"alg": alg, "kid": kid or key}, usual | {"iat": int(time.time())} | claims
        signed = ".".join(text(json.dumps(part).encode()) for part in parts).encode()
        if alg == "RS256":
            return f"{signed.decode()}.{text(openssl('dgst', '-sha256', '-sign', self.folder / key, given=signed))}"
        return f"{signed.decode()}.{text(hmac.digest(b'known', signed, 'sha256')) if alg == 'HS256' else ''}"

    def issue(self):
        self.issued += 1
        return {"access_token": self.token(exp=int(time.time()) + 5)}


def present(link, token):
    """What became of a login."""
    try:
        call(link, frame(17, 1, string("OAUTHBEARER")))
        say(link, f"n,,\x01auth=Bearer {token}\x01\x01")
    except PermissionError:
        return "refused"
    except NO_ANSWER:
        return "closed"
    return "in"
