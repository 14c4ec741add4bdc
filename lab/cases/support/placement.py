"""Topics on chosen brokers, and moves of their replicas and leaders."""

import os
import struct
import time

from confluent_kafka.admin import AdminClient, NewTopic
from shoal_rig.client import call
from shoal_rig.codec import batch, compact_string, pack, string, unsigned
from shoal_rig.shell import sh, until
from support.batches import ONE, WEEK_MS
from support.commands import must, run_at, status
from support.requests import in_sync, produce_body, produce_frame
from support.rig import FAULT, ask, connect, frame, host, hundred_records

SEEDS = ",".join(f"{host(broker)}:9092" for broker in (1, 2, 3))
VOTERS, OTHERS = [1, 2, 3, 4, 5], [6, 7, 8]


def stock(cluster, **settings):
    """Settings for a stock client."""
    servers = ",".join(f"{host(broker)}:9092" for broker in cluster.running)
    return {
        "bootstrap.servers": servers,
        "log_level": 0,
        **{name.replace("_", "."): it for name, it in settings.items()},
    }


def place_partitions(cluster, topic, *copies):
    """Creates a topic with a list of brokers for each partition."""
    admin = AdminClient(stock(cluster))
    admin.create_topics([NewTopic(topic, len(copies), replica_assignment=list(copies))])[topic].result(10)
    time.sleep(1)


def three_on_a_segment(cluster):
    """Returns the controller, and then the others."""
    cluster.segment(3), cluster.grow(3)
    place_partitions(cluster, "other", [1, 2, 3])
    controller = cluster.controller()
    return controller, *{1, 2, 3} - {controller}


def made_anew(cluster, controller, stale, third):
    """Large packets to one broker are lost, so its metadata falls behind. Then t is made anew, and given 100 records."""
    FAULT and cluster.drop(stale, "meta length > 900")
    large = (f"{side}.replication.throttled.replicas={os.urandom(500).hex()}" for side in ("leader", "follower"))
    assert run_at(cluster, "topic set other " + " ".join(large), controller).returncode == 0
    assert run_at(cluster, "topic delete t --yes", controller).returncode == 0
    layout = struct.pack(">ihiiiii", -1, -1, 1, 0, 2, controller, third)

    def create():
        return ask(controller, 19, 2, struct.pack(">i", 1) + string("t") + layout + struct.pack(">iib", 0, 5000, 0))

    def is_made():
        return create() and ask(controller, 0, 3, produce_body("t", batch(b"k", b"new", 100))).partition("h") == 0

    if not until(10, is_made):  # it may rightly wait for the stale broker
        cluster.mend()
        assert until(40, is_made)
    time.sleep(0.2)


def hand_over(cluster, through, replicas):
    """Makes the first the leader of t. Only the broker `through`, which must be the last to have started, gets connections."""
    named = pack("iB", 0, len(replicas) + 1) + b"".join(pack("i", it) for it in replicas)
    ask(through, 45, 0, b"\0" + pack("i", 5000) + b"\2" + compact_string("t") + b"\2" + named + bytes(3))
    assert until(20, lambda: cluster.layout("t")[1] == replicas)
    election = pack("i", 1) + string("t") + pack("iii", 1, 0, 5000)
    assert until(20, lambda: ask(through, 43, 0, election) and cluster.leader("t") == replicas[0])


def lead_from(cluster, leader):
    admin = AdminClient({"bootstrap.servers": SEEDS, "log_level": 0})
    replicas = [leader, *({1, 2, 3} - {leader})]
    admin.create_topics([NewTopic("t", 6, replica_assignment=[replicas] * 6)])["t"].result()
    assert until(10, lambda: cluster.leader("t") == leader)


def with_five_voters(cluster, size):
    cluster.grow(size)
    assert until(20, lambda: len(status(cluster).get("voters", [])) == 5) and cluster.healthy()


def topic_led_by(cluster, is_wanted):
    for topic in (f"t{n}" for n in range(12)):
        cluster.create(topic)
        if is_wanted(*cluster.layout(topic)):
            return topic, cluster.leader(topic)
    assert False, "no topic was placed as needed"


def lead(cluster, replicas, topic="t"):
    named = pack("iB", 0, len(replicas) + 1) + b"".join(pack("i", it) for it in replicas)
    ask(replicas[0], 45, 0, b"\0" + pack("i", 5000) + b"\2" + compact_string(topic) + b"\2" + named + bytes(3))
    assert until(20, lambda: cluster.layout(topic)[1] == replicas)
    assert until(
        20,
        lambda: (
            ask(replicas[0], 43, 0, pack("i", 1) + string(topic) + pack("iii", 1, 0, 5000))
            and cluster.leader(topic) == replicas[0]
        ),
    )


def move_t(replicas):
    moves = (
        b"\2\2t\2" + struct.pack(">i", 0) + unsigned(len(replicas) + 1) + struct.pack(f">{len(replicas)}i", *replicas)
    )
    assert ask(1, 45, 0, b"\0" + struct.pack(">i", 10_000) + moves + b"\0\0\0").data.endswith(b"\0\0\0\0\0\0"), (
        "it was refused"
    )


def place(cluster, topic, replicas, retention_ms=WEEK_MS):
    """Creates a topic of one partition on these brokers. The first leads it."""
    layout = struct.pack(f">ihiii{len(replicas)}i", -1, -1, 1, 0, len(replicas), *replicas)
    configs = struct.pack(">i", 1) + string("retention.ms") + string(str(retention_ms))
    ask(replicas[0], 19, 2, struct.pack(">i", 1) + string(topic) + layout + configs + struct.pack(">ib", 5000, 0))
    assert until(10, lambda: cluster.layout(topic) == (replicas[0], replicas)), "the topic was not placed"


def slow_to_copy(cluster, size, replicas):
    """Makes t, with 10,000 records. The brokers' links take 5 MB a second, so a new copy takes 20 s."""
    cluster.segment(size), cluster.grow(size), place(cluster, "t", replicas)
    must(cluster, "produce t", ("v" * 10_000 + "\n") * 10_000), time.sleep(4)
    for broker in cluster.running:
        sh(f"tc qdisc add dev v{broker} root tbf rate 40mbit burst 200k latency 20ms")


def writes_beside_a_slow_follower(cluster, sync_ms=0, **harm):
    """For each of ten writes: its error, its wait, and whether that follower was then in sync."""
    _, _, follower = hundred_records(cluster)
    assert cluster.cli("settings set slow.broker.detection.enable=false").returncode == 0
    cluster.sync_ms[follower] = sync_ms
    cluster.harm(follower, **harm), time.sleep(1)
    for acks in (-1, 1) * 5:
        with connect(cluster.leader("t")) as link:
            began = time.monotonic()
            error, wait = call(link, produce_frame(ONE, acks)).partition("h"), time.monotonic() - began
        yield error, wait, follower in in_sync("t", cluster.leader("t"))


def reassign_three(topic, replicas):
    body = b"\0" + struct.pack(">iBB", 5000, 2, len(topic) + 1) + topic.encode()
    ask(1, 45, 0, body + struct.pack(">BiB3i", 2, 0, 4, *replicas) + b"\0\0\0")


def eight_brokers(cluster):
    """The first five become the voters, so cuts among the other three leave the controller alone."""
    cluster.segment(8)
    cluster.grow(5)
    time.sleep(3)
    cluster.grow(8)


def place_with_configs(cluster, topic, brokers, settings=""):
    """Makes a topic of one partition on these brokers."""
    configs = [string(word) for setting in settings.split() for word in setting.split("=")]
    body = (
        struct.pack(">i", 1)
        + string(topic)
        + struct.pack(f">ihiii{len(brokers)}i", -1, -1, 1, 0, len(brokers), *brokers)
    )
    reply = ask(1, 19, 2, body + struct.pack(">i", len(configs) // 2) + b"".join(configs) + struct.pack(">ib", 5000, 0))
    reply.take("ii"), reply.string()
    assert reply.take("h") == 0, reply.string()
    time.sleep(1)


def reassign(topic, brokers):
    """Whether the move was accepted. `None` cancels."""
    replicas = b"\0" if brokers is None else unsigned(len(brokers) + 1) + struct.pack(f">{len(brokers)}i", *brokers)
    name = unsigned(len(topic) + 1) + topic.encode()
    reply = ask(1, 45, 0, struct.pack(">bib", 0, 5000, 2) + name + struct.pack(">bi", 2, 0) + replicas + b"\0\0\0")
    return reply.take(f"5xh2x{len(name)}x5xh") == (0, 0)


def lay_out(cluster, topic, *partitions):
    """Creates a topic with these replicas for each partition."""
    layout = b"".join(pack(f"ii{len(it)}i", n, len(it), *it) for n, it in enumerate(partitions))
    body = pack("i", 1) + string(topic) + pack("ihi", -1, -1, len(partitions)) + layout + pack("iib", 0, 5000, 0)
    ask(1, 19, 2, body)
    assert until(10, lambda: cluster.leader(topic) == partitions[0][0])
    time.sleep(1)


def move(cluster, topic, replicas):
    listed = pack(f"b{len(replicas)}i", len(replicas) + 1, *replicas)
    ask(replicas[0], 45, 0, pack("bib", 0, 5000, 2) + compact_string(topic) + pack("bi", 2, 0) + listed + bytes(3))
    assert until(40, lambda: cluster.layout(topic) == (replicas[0], replicas)), "the partition did not move"


def names_shown(broker: int, port: int = 9092) -> list[str]:
    """Client ids of KafkaJS whose gateway is now this broker. The topic t must exist."""
    return [it for it in map("c{}".format, range(99)) if shown_leader(broker, "t", it, port) == broker]


def shown_leader(broker, topic, client, port=9092):
    """The leader of the topic's first partition, as KafkaJS with this client id is told it."""
    with connect(broker, port) as link:
        reply = call(link, frame(3, 6, pack("i", 1) + string(topic) + b"\0", client))
    reply.take("i"), reply.array(lambda: (reply.take("i"), reply.string(), reply.take("i"), reply.string()))
    reply.string(), reply.take("iih"), reply.string(), reply.take("?")
    return dict(reply.array(lambda: (reply.take("2xii"), reply.numbers(), reply.numbers(), reply.numbers())[0]))[0]
