"""Answers of S3 and of its gateways."""

import glob
import json
import time
from contextlib import suppress

from confluent_kafka import Producer
from shoal_rig.codec import NO_ANSWER
from shoal_rig.shell import sh, until
from support.commands import do
from support.placement import place
from support.rig import FAULT, HERE, case
from support.stock_clients import server_list
from support.tiering import Relay, await_cold, fill_tiered, tier
from support.transactions import committed_values


@case
def deletion_calls_a_sound_store_away(cluster):
    """S3 answers each request in 0.25 s. A topic of over 1,000 objects is deleted. The control has a tenth of them."""
    store, count = Relay(cluster), 1100 if FAULT else 110
    cluster.grow(3), cluster.create("t", "--partitions 100"), tier(cluster)
    writer = Producer({"bootstrap.servers": server_list(cluster), "log_level": 0})

    def objects():
        return len(glob.glob(f"{store.folder}/*/*/[0-9]*/*"))

    while objects() < count:
        for partition in range(100):
            writer.produce("t", "v", partition=partition)
        writer.flush(20), time.sleep(0.5)
    store.before = lambda piece: b" HTTP/1.1\r\n" in piece and time.sleep(0.25)
    time.sleep(5), do(cluster, "topic delete t --yes")
    while objects():
        if "is away" in (told := cluster.cli("status").stdout):
            return f"the store answers every request, and the status says: {told.splitlines()[0]}"
        time.sleep(0.3)


@case
def broker_without_authorities_cannot_use_s3(cluster):
    """The machine has no file of certificate authorities, which a store without TLS does not need. The image must have one."""
    assert "ca-certificates" in (HERE.parents[1] / "deploy/Dockerfile").read_text().rsplit("FROM", 1)[1]
    Relay(cluster)
    cluster.environment = {name: it for name, it in cluster.environment.items() if not name.startswith("SSL_CERT")}
    FAULT and sh("mount -t tmpfs none /etc/ssl/certs")
    cluster.size = 1
    cluster.harm(1), cluster.start(1), time.sleep(5)
    if cluster.running[1].poll() is not None:
        return f"the broker does not start: {(cluster.folder / '1.log').read_text().strip()}"


@case
def odd_answer_to_a_deletion_ends_brokers(cluster):
    """The store's answer to DeleteObjects has an error with an empty key."""
    store = Relay(cluster)

    def refuse(piece):
        begin, end = piece.find(b"<Deleted>"), piece.find(b"</Deleted>") + len(b"</Deleted>")
        error = b"<Error><Key></Key><Code>InternalError</Code><Message>try again</Message></Error>"
        return piece if begin < 0 else piece[:begin] + error.ljust(end - begin) + piece[end:]

    cluster.grow(3), place(cluster, "t", [1, 2, 3]), tier(cluster)
    fill_tiered(cluster, 0, 10), await_cold(cluster, 10)
    if FAULT:
        store.edit = refuse
    with suppress(*NO_ANSWER):
        cluster.delete_records("t", 10)
    time.sleep(20)
    ended = [broker for broker, process in cluster.running.items() if process.poll() is not None]
    return ended and f"brokers {ended} have ended with a panic"


@case(ci=True)
def gateway_page_passes_for_an_empty_store(cluster):
    """A gateway before the store answers every request with a page of HTML and the status 200. In the control it is 503."""
    store, page = Relay(cluster), b"<html><body>Down for maintenance</body></html>"
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), tier(cluster)
    fill_tiered(cluster, 0, 10), await_cold(cluster, 10)
    head = b"HTTP/1.1 %d Page\r\nContent-Length: %d\r\n\r\n" % (200 if FAULT else 503, len(page))
    store.edit = lambda piece: head + page if piece.startswith(b"HTTP/1.1 ") else b""
    committed_values(cluster, "t")
    status = cluster.cli("status").stdout
    if json.loads(cluster.cli("status --json").stdout)["object_store"]["bad_objects"] or "is away" not in status:
        return f"nothing is lost, and the status says: {status.splitlines()[0]}"
    store.edit = lambda piece: piece
    return not until(30, lambda: len(committed_values(cluster, "t")) == 10) and "the records do not come back"
