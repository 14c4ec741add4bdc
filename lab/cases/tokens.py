"""Logins with the tokens of an OIDC provider, which each case runs itself, and the audit log."""

import base64
import hmac
import json
import subprocess
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from doors import PASSWORD, call, do, enter, locked, login, write
from rig import case, frame, host
from shoal_rig.client import say
from shoal_rig.codec import NO_ANSWER, string
from shoal_rig.shell import until
from stock_admins import FETCHED

ISSUER = "http://127.0.0.1:8099"
SKEW = 30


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


@case
def wrong_tokens_are_refused(cluster):
    """Each token is wrong in one way."""
    provider = Provider(cluster)
    provider.make_key("unpublished"), locked(cluster, tls=True)
    assert present(link := enter(1), provider.token()) == "in" and write(link) == 0
    assert present(link := enter(1), provider.token(sub="nobody", aud="shoal")) == "in" and write(link) == 29
    flaws = [
        {"iss": ISSUER + "/other"}, {"aud": "other"}, {"aud": None}, {"exp": None}, {"exp": time.time() - SKEW - 1},
        {"nbf": time.time() + 600}, {"sub": "admin"}, {"sub": ""}, {"sub": "good\nnobody"},
        {"key": "unpublished", "kid": "first"}, {"alg": "none"}, {"alg": "HS256"}, {"alg": "HS256", "kid": "shared"},
    ]  # fmt: skip
    taken = [it for it in flaws if present(link := enter(1), provider.token(**it)) == "in" or write(link) != -1]
    return taken and f"these logged in: {taken}"


@case
def login_ends_with_its_token(cluster):
    """One connection is renewed, one is not, and one tries another user's token."""
    provider = Provider(cluster)
    locked(cluster, tls=True)
    token = provider.token(exp=time.time() - SKEW + 5)
    renewed, expired, changed = links = [enter(1) for _ in range(3)]
    assert [present(link, token) for link in links] == 3 * ["in"]
    assert present(renewed, provider.token()) == "in" and present(changed, provider.token(sub="nobody")) == "refused"
    time.sleep(5.5)
    return (codes := [write(renewed), write(expired)]) != [0, -1] and f"the writes got {codes}"


@case
def provider_changes_its_key(cluster):
    """A key is replaced. Later the provider is away."""
    provider = Provider(cluster)
    locked(cluster, tls=True)
    assert present(enter(1), old := provider.token()) == "in"
    provider.published = [provider.make_key("second")]
    if not until(10, lambda: present(enter(1), provider.token("second")) == "in"):
        return "the new key is not taken"
    provider.is_away = True
    if present(enter(1), old) == "in":
        return "the withdrawn key still works"
    assert until(10, lambda: "cannot get the keys" in (cluster.folder / "1.log").read_text())
    return present(enter(1), provider.token("second")) != "in" and "the key went with its provider"


@case
def login_outlives_its_key(cluster):
    """The provider withdraws one of its two keys, by each of which a client has logged in."""
    provider = Provider(cluster)
    provider.published.append(provider.make_key("second"))
    locked(cluster, tls=True)
    assert present(first := enter(1), provider.token()) == present(second := enter(1), provider.token("second")) == "in"
    del provider.published[0]
    present(enter(1), provider.token(kid="unknown"))
    if not until(15, lambda: write(first) == -1):
        return "the client of the withdrawn key still writes"
    return write(second) != 0 and "the client of the other key was hung up on"


@case
def stock_clients_renew_their_tokens(cluster):
    """Java and librdkafka write for 40 s, with tokens of 5 s from the provider, and so outlive their first login."""
    from confluent_kafka import Producer

    provider, outcomes, connects = Provider(cluster), [], []
    locked(cluster, tls=True)
    both = {"security.protocol": "SASL_SSL", "sasl.mechanism": "OAUTHBEARER"}
    both["sasl.oauthbearer.token.endpoint.url"] = f"{ISSUER}/token"
    classes = "org.apache.kafka.common.security.oauthbearer.OAuthBearerLogin"
    settings = both | {
        "ssl.truststore.type": "PEM",
        "ssl.truststore.location": cluster.folder / "ca.crt",
        "sasl.login.callback.handler.class": f"{classes}CallbackHandler",
        "sasl.jaas.config": f'{classes}Module required clientId="good" clientSecret="any";',
    }
    (path := cluster.folder / "java.properties").write_text("".join(f"{k}={v}\n" for k, v in settings.items()))
    words = [
        "java",
        f"-Dorg.apache.kafka.sasl.oauthbearer.allowed.urls={ISSUER}/token",
        "-cp",
        FETCHED / "java-tools/*",
    ]
    words += ["org.apache.kafka.tools.ProducerPerformance", "--bootstrap-server", f"{host(1)}:9092", "--topic", "t"]
    words += ["--command-config", path, *"--num-records 400 --throughput 10 --record-size 9 --print-metrics".split()]
    java = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    settings = both | {
        "bootstrap.servers": host(1),
        "ssl.ca.location": cluster.folder / "ca.crt",
        "sasl.oauthbearer.method": "oidc",
        "sasl.oauthbearer.client.id": "good",
        "sasl.oauthbearer.client.secret": "any",
        "statistics.interval.ms": 1000,
        "stats_cb": lambda it: connects.append(sum(b["connects"] for b in json.loads(it)["brokers"].values())),
    }
    producer = Producer(settings)
    for _ in range(400):
        producer.produce("t", b"v", on_delivery=lambda error, _: outcomes.append(error))
        time.sleep(0.1), producer.poll(0)
    producer.flush(10)
    if outcomes != 400 * [None] or connects[-1] != connects[10]:
        return f"librdkafka got {set(outcomes)}, and had connected {connects} times"
    printed = " ".join(java.communicate(timeout=60)[0].split())
    metrics = ["record-send-total:{client-id=perf-producer-client} : 400.000"]
    metrics += ["successful-reauthentication-total:{client-id=perf-producer-client} : 1.000"]
    return (not all(it in printed for it in metrics) or provider.issued < 4) and f"Java printed {printed[-3000:]}"


@case
def audit_log_names_who_did_what(cluster):
    """A denial that is repeated is told once, and neither a password nor a line of a client's making is logged."""
    locked(cluster)
    link = login(enter(1), "nobody")
    assert [write(link) for _ in range(50)] == 50 * [29]
    group = 'g"\nforged'
    for words in ["group", "seek", group, "t", "end"], ["group", "delete", group]:
        subprocess.run([cluster.shoal, *words, "--bootstrap", f"{host(1)}:9092"], check=True, capture_output=True)
    do(cluster, "topic set t retention.ms=5"), cluster.cli("topic set t retention.ms=soon")
    do(cluster, "topic delete t --yes")
    time.sleep(0.5)
    log = (cluster.folder / "1.log").read_text()
    lines = [line.split("audit: ")[1] for line in log.splitlines() if "audit: " in line]
    for who, what in [
        ("nobody", 'is denied Write on Topic "t"'),
        ("admin", 'set the SCRAM-SHA-256 password of "good"'),
        ("admin", 'allow "User:good" at host "*" Write on Topic "t"'),
        ("admin", 'configure topic "t" with "retention.ms"="5"'),
        ("admin", "(1) InvalidConfig"),
        ("admin", 'delete topic "t"'),
        ("admin", r'has deleted the groups ["g\"\nforged"]'),
    ]:
        if sum(line.startswith(f'"User:{who}" at 127.') and what in line for line in lines) != 1:
            return f"it does not say once that {who} {what}: {lines}"
    return (PASSWORD in log or not lines[-1].endswith(": done")) and f"the log is {log}"
