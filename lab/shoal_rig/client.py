"""Requests to one broker, whatever it believes. A client library picks the broker and hides its retries, and this does neither."""

import base64
import hashlib
import hmac
import socket
import ssl
import struct
from functools import cache

from shoal_rig.codec import Reply, blob, compact_string, frame, string

CLIENT_PORT, PEER_PORT, HTTP_PORT = 9092, 9093, 9094
SASL_AUTHENTICATION_FAILED = 58
# DescribeQuorum for the metadata log: the API, the version and the body.
METADATA_LOG = "__cluster_metadata"
DESCRIBE_QUORUM = 55, 0, b"\0\2" + compact_string(METADATA_LOG) + b"\2" + bytes(7)


def connect(host: str, timeout: float, port: int = CLIENT_PORT, tls: ssl.SSLContext | None = None) -> socket.socket:
    link = socket.create_connection((host, port), timeout)
    return tls.wrap_socket(link, server_hostname=host) if tls else link


def answer(link: socket.socket) -> Reply:
    """Waits for the only answer that is due. Raises `struct.error` if the broker hangs up first."""
    with link.makefile("rb") as stream:
        (size,) = struct.unpack(">i", stream.read(4))
        data = stream.read(size)
    if len(data) < size:
        raise struct.error("the answer was cut short")
    return Reply(data[4:])


def call(link: socket.socket, request: bytes) -> Reply:
    link.sendall(request)
    return answer(link)


def controller(quorum: Reply) -> int:
    """The Raft leader, from an answer to `DESCRIBE_QUORUM`."""
    echoed, error, leader = quorum.take(f"5x{len(METADATA_LOG)}s5xhi")
    if echoed.decode(errors="replace") != METADATA_LOG or error or leader < 0:
        raise OSError("no controller")
    return leader


@cache
def client_key(password: str, salt: str, rounds: str) -> bytes:
    stretched = hashlib.pbkdf2_hmac("sha256", password.encode(), base64.b64decode(salt), int(rounds))
    return hmac.digest(stretched, b"Client Key", "sha256")


def say(link: socket.socket, text: str) -> str:
    """One turn of a login. Raises PermissionError if the broker says that the password is wrong."""
    reply = call(link, frame(36, 0, blob(text.encode())))
    if error := reply.take("h"):
        raise (PermissionError if error == SASL_AUTHENTICATION_FAILED else OSError)(f"error {error}")
    reply.string()
    return reply.blob().decode()


def login(link: socket.socket, user: str, password: str) -> socket.socket:
    """By SCRAM."""
    call(link, frame(17, 1, string("SCRAM-SHA-256")))
    challenge = say(link, "n,," + (first := f"n={user},r=nonce"))
    fields = dict(part.split("=", 1) for part in challenge.split(","))
    key, last = client_key(password, fields["s"], fields["i"]), f"c=biws,r={fields['r']}"
    signature = hmac.digest(hashlib.sha256(key).digest(), f"{first},{challenge},{last}".encode(), "sha256")
    say(link, f"{last},p={base64.b64encode(bytes(a ^ b for a, b in zip(key, signature))).decode()}")
    return link
