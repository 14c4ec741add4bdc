"""Logins after version 0 of SaslHandshake, whose tokens have no headers."""

import os
import subprocess
import sys

from shoal_rig.client import call
from shoal_rig.codec import NO_ANSWER, blob, string
from support.commands import PASSWORD
from support.logins import enter, locked
from support.paths import OLD_PYTHON
from support.requests import write
from support.rig import case, frame, host

OLD_CLIENTS = """
import asyncio, os, ssl, sys, aiokafka, kafka
library, broker, mechanism, password = sys.argv[1:]
authority = os.environ.get("SHOAL_TLS_CA")
login = dict(bootstrap_servers=broker, sasl_mechanism=mechanism, sasl_plain_username="good", sasl_plain_password=password,
    security_protocol="SASL_SSL" if authority else "SASL_PLAINTEXT", ssl_context=authority and ssl.create_default_context(cafile=authority))
async def send():
    async with aiokafka.AIOKafkaProducer(**login, api_version="0.11.0") as producer:
        await producer.send_and_wait("t", library.encode())
asyncio.run(send()) if library == "aiokafka" else kafka.KafkaProducer(**login).send("t", library.encode()).get(20)
"""


def unless_old_clients_log_in(cluster, tls, mechanisms):
    locked(cluster, tls=tls)
    for library in "kafka-python", "aiokafka":
        for mechanism, password in [*((it, PASSWORD) for it in mechanisms), (mechanisms[0], "a-wrong-password")]:
            line = [sys.executable, "-c", OLD_CLIENTS, library, f"{host(1)}:9092", mechanism, password]
            done = subprocess.run(line, env=os.environ | OLD_PYTHON, text=True, capture_output=True, timeout=90)
            if (done.returncode == 0) != (password == PASSWORD):
                return f"{library} with {mechanism} ends with {done.returncode}: {done.stderr.splitlines()[-1:]}"
        assert cluster.read("t").count(library) == len(mechanisms)


@case
def old_handshake_cannot_log_in(cluster):
    """kafka-python 2.0.2, and aiokafka 0.12 with a fixed `api_version`, log in with SCRAM and write. A wrong password fails."""
    return unless_old_clients_log_in(cluster, False, ["SCRAM-SHA-256"])


@case
def old_handshake_cannot_log_in_with_tls(cluster):
    """The same over TLS, and also with PLAIN."""
    return unless_old_clients_log_in(cluster, True, ["PLAIN", "SCRAM-SHA-256"])


@case(ci=True)
def bare_tokens_end_with_the_login(cluster):
    """By hand, with PLAIN. A right password gets an empty token, and requests follow. Anything else gets a hang-up."""
    locked(cluster, tls=True)
    right = blob(f"\0good\0{PASSWORD}".encode())
    for token in right, blob(b"\0good\0wrong"), blob(b""), frame(3, 1, bytes(4)), blob(bytes(9000)):
        link = enter(1)
        if error := call(link, frame(17, 0, string("PLAIN"))).take("h"):
            return f"the handshake gets error {error}"
        try:
            link.sendall(token)
            answer = link.recv(4)
        except NO_ANSWER:
            answer = b""
        if answer != (bytes(4) if token == right else b"") or token == right and write(link) != 0:
            return f"the token {token[:20]} gets {answer}"
