"""Logins with the tokens of an OIDC provider, which each case runs itself."""

import json
import re
import subprocess
import time

from shoal_rig.shell import until
from support.floods import dead
from support.logins import ISSUER, Provider, enter, locked, present, text
from support.paths import FETCHED
from support.requests import write
from support.rig import FAULT, case, host

SKEW = 30


@case(ci=True)
def short_key_lets_a_stranger_end_the_broker(cluster):
    """Beside its good key, the provider lists an Ed25519 key that is one byte short. A stranger names it in a token that nobody has signed."""
    provider = Provider(cluster)
    provider.published.append(
        {"kty": "OKP", "crv": "Ed25519", "kid": "odd", "x": text(bytes(range(31 if FAULT else 32)))}
    )
    locked(cluster, tls=True)
    assert present(enter(1), provider.token()) == "in"
    assert present(enter(1), provider.token(kid="odd", alg="EdDSA")) != "in"
    time.sleep(2)
    return dead(cluster) and "the broker ended: " + " ".join(
        re.findall(r"panicked.*\n(.*)", (cluster.folder / "1.log").read_text())
    )


@case(ci=True)
def withdrawn_last_key_goes_on_working(cluster):
    """The provider withdraws its only key, and lists no other yet. An unknown key makes the broker fetch the list again."""
    provider = Provider(cluster)
    locked(cluster, tls=True)
    assert present(enter(1), provider.token()) == "in"
    provider.published[:] = [] if FAULT else [provider.make_key("second")]
    present(enter(1), provider.token(kid="unknown"))
    time.sleep(10)
    return (
        present(enter(1), provider.token(jti="new")) == "in"
        and "a new token of the withdrawn key was taken after the list was fetched"
    )


@case(ci=True)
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


@case(ci=True)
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


@case(ci=True)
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


@case(ci=True)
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


@case(ci=True)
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
