"""Admin requests that lay behind another when their client gave up."""

import struct
import subprocess
import sys
import time

from quorums import cli_at, look_through, set_retention
from rig import FAULT, ask, batch, case, connect, frame, host, sh, string, until

CLIENTS = "ip saddr 10.9.0.254"


def retention(topic, ms):
    return frame(44, 0, struct.pack(">ib", 1, 2) + string(topic) + struct.pack(">i", 1) + string("retention.ms") + b"\0" + string(str(ms)) + b"\0")


def mend_for_peers_first(cluster, broker):
    """Clients reach the broker again 4 s after its peers do."""
    for other in set(cluster.networks) - {broker}:
        sh(f"{cluster.inside(other)} nft flush ruleset")
    chain = "flush ruleset; add table ip cases; add chain ip cases in { type filter hook input priority 0; }"
    sh(f"{cluster.inside(broker)} nft '{chain}; add rule ip cases in {CLIENTS} drop'")
    time.sleep(4), cluster.mend(), time.sleep(4)


@case
def second_given_up_change_undoes_a_later_one(cluster):
    """As given-up-change-undoes-a-later-one, but the client has sent another change just before, over the same connection."""
    cluster.segment(3), cluster.grow(3), cluster.create("t"), cluster.create("other")
    asked, other = sorted(cluster.running, key=lambda broker: broker == cluster.controller())[:2]
    with connect(asked) as link:
        cluster.cut([asked]), link.sendall(retention("other", 99_999_999) * FAULT + retention("t", 11111)), time.sleep(0.1)
        cluster.drop(asked, CLIENTS), time.sleep(1)
    assert set_retention(other, 2_222_222_222)
    time.sleep(1), mend_for_peers_first(cluster, asked)
    described = ask(other, 32, 1, struct.pack(">ib", 1, 2) + string("t") + struct.pack(">ib", -1, 0)).data
    return b"2222222222" not in described and "the confirmed retention has been replaced by the one that was given up"


DELETES = """
import sys
from confluent_kafka.admin import AdminClient
admin = AdminClient({"bootstrap.servers": sys.argv[1], "log_level": 0})
admin.delete_topics(["first"])["first"].result()
print(flush=True), input()
futures = [admin.delete_topics([name], request_timeout=1.5)[name] for name in sys.argv[2:]]
[future.exception() for future in futures]
"""


@case
def second_given_up_deletion_of_librdkafka(cluster):
    """Stock librdkafka asks for two deletions, times out and exits. The topic is deleted elsewhere, made anew, and written to."""
    cluster.segment(3), cluster.grow(3), [cluster.create(name) for name in ("first", "other", "t")]
    asked = cluster.controller()
    other = next(broker for broker in cluster.running if broker != asked)
    client = subprocess.Popen([sys.executable, "-c", DELETES, f"{host(asked)}:9092", *["other"] * FAULT, "t"], stdin=-1, stdout=-1)
    client.stdout.readline(), cluster.cut([asked]), client.stdin.write(b"\n"), client.stdin.flush(), time.sleep(0.1)
    cluster.drop(asked, CLIENTS), client.wait()
    assert until(10, lambda: cli_at(cluster, other, "topic delete t --yes").returncode == 0)
    assert until(10, lambda: cli_at(cluster, other, "topic create t --partitions 1").returncode == 0)
    look_through(cluster, other)
    assert until(5, lambda: cluster.write("t", batch(b"k", b"x"), timeout=1))
    mend_for_peers_first(cluster, asked)
    return not cluster.read("t") and f"the new topic's acknowledged record is gone: {cli_at(cluster, other, 'topic describe t').stderr.strip()}"


@case
def late_change_undoes_a_later_one(cluster):
    """The packets of a change are lost for a second. Its client has another value confirmed, and its close never gets through."""
    cluster.segment(3), cluster.grow(3), cluster.create("t")
    change = struct.pack(">ib", 1, 2) + string("t") + struct.pack(">i", 1) + string("retention.ms") + b"\0" + string("11111") + b"\0"
    with connect(1) as link:
        FAULT and cluster.drop(1, f"tcp sport {link.getsockname()[1]}")
        link.sendall(frame(44, 0, change)), time.sleep(1)
        assert set_retention(2, 2_222_222_222)
        cluster.mend(), time.sleep(8)
    described = ask(2, 32, 1, struct.pack(">ib", 1, 2) + string("t") + struct.pack(">ib", -1, 0)).data
    return b"2222222222" not in described and "the confirmed retention has been replaced by the one that was given up"
