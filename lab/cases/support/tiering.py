"""Tiered topics and their object stores."""

import hashlib
import hmac
import http.client
import os
import socket
import subprocess
import threading
import time
from contextlib import suppress

from confluent_kafka import Consumer, TopicPartition
from shoal_rig.codec import NO_PRODUCER, about, batch, pack
from shoal_rig.shell import sh, until
from support.standbys import take_over
from support.commands import addresses, at_broker, do, put_lines
from support.machines import start_all
from support.paths import TARGET
from support.placement import move, place
from support.requests import local_start, put
from support.rig import FAULT, Cluster, ask
from support.standbys import second_cluster
from support.stock_clients import servers
from support.transactions import begin, committed_values, producer

TIERED = "remote.storage.enable=true local.retention.ms=1000 segment.bytes=4000"


def tier(cluster, settings="remote.storage.enable=true local.retention.ms=1000"):
    assert until(20, lambda: cluster.cli(f"topic set t {settings}").returncode == 0), "the topic is not tiered"


def claim(cluster, broker=None):
    """As an operator does, who tries again while brokers are still starting. Gives what the command has said."""
    tries = []

    def attempt():
        words = "store claim --yes"
        tries.append(at_broker(cluster, broker, words) if broker else cluster.cli(words, seconds=40))
        return tries[-1].returncode == 0

    assert until(40, attempt), tries[-1].stderr
    return tries[-1].stdout


def files_of_partition(store):
    return list(store.glob("*/*/0/*"))


class Relay:
    """An S3 server behind a relay, which calls `before` with each piece of a request. That may wait, or raise OSError.
    Each piece of an answer goes through `edit`."""

    def __init__(self, cluster):
        (bucket := cluster.folder / "s3" / "bucket").mkdir(parents=True)
        self.folder, self.before, self.edit = bucket / "p", lambda piece: None, lambda piece: piece
        flags = "--quiet --keep-alive --access test --secret not-a-secret --port 127.0.0.1:7070 posix"
        program = f"{TARGET}/s3-server/versitygw"
        quiet = dict(stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        subprocess.Popen([program, *flags.split(), bucket.parent], env={}, **quiet)
        assert until(20, lambda: socket.create_connection(("127.0.0.1", 7070))), "the S3 server does not listen"
        threading.Thread(target=self.accept, args=[socket.create_server(("127.0.0.1", 7071))], daemon=True).start()
        cluster.environment = {name: it for name, it in cluster.environment.items() if "proxy" not in name.lower()}
        cluster.environment |= {
            "SHOAL_OBJECT_STORE": "s3://bucket/p",
            "AWS_ENDPOINT_URL": "http://127.0.0.1:7071",
            "AWS_ALLOW_HTTP": "true",
            "AWS_ACCESS_KEY_ID": "test",
            "AWS_SECRET_ACCESS_KEY": "not-a-secret",
        }

    def accept(self, listener):
        while True:
            near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", 7070))
            for ends in (near, far, True), (far, near, False):
                ends[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self.copy, args=ends, daemon=True).start()

    def copy(self, source, sink, is_request):
        with suppress(OSError):
            while piece := source.recv(1 << 20):
                is_request and self.before(piece)
                sink.sendall(piece if is_request else self.edit(piece))
        for end in source, sink:
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)

    def put_empty(self, key):
        path, when, empty = (
            f"/bucket/p/{key}",
            time.strftime("%Y%m%dT%H%M%SZ", time.gmtime()),
            hashlib.sha256().hexdigest(),
        )
        fields = {"host": "127.0.0.1:7070", "x-amz-content-sha256": empty, "x-amz-date": when}
        scope, names = f"{when[:8]}/us-east-1/s3/aws4_request", ";".join(fields)
        request = "\n".join(["PUT", path, "", *map(":".join, fields.items()), "", names, empty])
        text, signature = (
            f"AWS4-HMAC-SHA256\n{when}\n{scope}\n{hashlib.sha256(request.encode()).hexdigest()}",
            b"AWS4not-a-secret",
        )
        for part in *scope.split("/"), text:
            signature = hmac.digest(signature, part.encode(), "sha256")
        fields["authorization"] = (
            f"AWS4-HMAC-SHA256 Credential=test/{scope},SignedHeaders={names},Signature={signature.hex()}"
        )
        (link := http.client.HTTPConnection(fields["host"])).request("PUT", path, b"", fields)
        assert link.getresponse().status == 200, "the store refuses the object"


def hang_up(piece):
    raise OSError


def with_store(cluster, size, replicas=(1, 2, 3), settings=TIERED):
    (store := cluster.folder / "store").mkdir()
    cluster.environment["SHOAL_OBJECT_STORE"] = str(store)
    cluster.grow(size), place(cluster, "t", list(replicas))
    assert not settings or until(20, lambda: cluster.cli(f"topic set t {settings}").returncode == 0), (
        "the topic is not tiered"
    )
    return store


def lose_a_marker(cluster, commits=True):
    """A committed record is in the store, and its marker is lost with every disk. The control loses none."""
    with_store(cluster, 6, replicas=(4, 5, 6))
    first, other = producer(cluster, "a"), producer(cluster, "b")
    begin(first, "kept", "t"), begin(other, "open", "t")
    first.commit_transaction(20) if commits else first.abort_transaction(20)
    assert until(40, lambda: any(cluster.folder.glob("store/*/*/0/*"))), "nothing is uploaded"
    time.sleep(3)
    if FAULT:
        cluster.end(4, 5, 6), cluster.reboot(4, 5, 6), [(cluster.wipe(it), cluster.start(it)) for it in (4, 5, 6)]
        assert until(60, lambda: cluster.cli("force-leader --yes") and cluster.leader("t") > 0)
    FAULT or other.abort_transaction(20)
    commits and put_lines(cluster, "t", ["later"])
    assert until(30, lambda: committed_values(cluster, "t") == ["kept", "later"] * commits)


def fill_tiered(cluster, first, count, writer=None):
    """Without a `writer` from `new_producer`, a write that is repeated as its leader moves may be stored twice."""
    values = [f"{number:0200}" for number in range(first, first + count)]
    for sequence, value in enumerate(values):
        numbered = (*writer[:2], sequence) if writer else NO_PRODUCER
        assert put(cluster, "t", batch(b"k", value.encode(), producer=numbered))
    return values


def await_cold(cluster, offset):
    assert until(40, lambda: local_start(cluster) >= offset), f"the local start stays at {local_start(cluster)}"


def unless_sources_epoch_ends_at_10(cluster, is_tiered, meanwhile, standby=second_cluster):
    cluster.grow(3), cluster.create("t"), fill_tiered(cluster, 0, 10)
    (store := cluster.folder / "store").mkdir()
    os.environ["SHOAL_OBJECT_STORE"] = str(store)
    do(second := standby(cluster), f"mirror --once --from {addresses(cluster)}"), fill_tiered(cluster, 10, 40)
    reader = Consumer({**servers(cluster), "group.id": "-"})
    reader.assign([TopicPartition("t", 0, 49)])
    epoch = reader.poll(20).leader_epoch()
    reader.close(), cluster.end(1, 2, 3), take_over(second)
    is_tiered and do(second, f"topic set t {TIERED}")
    fill_tiered(second, 1000, 100), is_tiered and await_cold(second, 80), meanwhile(second)
    reply = ask(second.leader("t"), 23, 2, about("t", pack("ii", -1, epoch)))
    reply.take("ii"), reply.string()
    error, end = reply.take("4xh8xq")
    assert not error, error
    return end != 10 and f"the source's epoch ended at 10, and is said to end at {end}"


def lose_disks(second, are_lost=FAULT):
    brokers = [10, 11, 12]
    [(second.harm(it), second.start(it)) for it in brokers], time.sleep(3), move(second, "t", brokers)
    if are_lost:
        for former in 7, 8, 9:  # A copy that has just been given up would be forced instead.
            second.stop(former), second.reboot(former), second.wipe(former), second.start(former)
            assert second.healthy()
        second.end(*brokers), second.reboot(*brokers)
        [second.wipe(it) for it in brokers], [second.start(it) for it in brokers]
        assert until(60, lambda: second.cli("force-leader --yes") and second.leader("t") > 0), "there is no leader"
    fill_tiered(second, 2000, 1)


def upload(cluster: Cluster, first_value: int, count: int, end: int) -> list[str]:
    values: list[str] = fill_tiered(cluster, first_value, count)
    await_cold(cluster, end)
    return values


def lose_every_copy(cluster: Cluster) -> None:
    cluster.end(4, 5, 6)
    cluster.reboot(4, 5, 6)
    for broker in 4, 5, 6:
        sh(f"rm -r {cluster.data(broker)}/logs")
    start_all(cluster, (4, 5, 6))
    assert until(60, lambda: cluster.cli("force-leader --yes") and cluster.leader("t") > 0)
