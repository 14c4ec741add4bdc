"""Commits and deletions of offsets that arrive after their client has given up."""

import resource
import fcntl
import os
import struct
import termios
import time
from contextlib import suppress

from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, KafkaException, TopicPartition
from confluent_kafka.admin import AdminClient
from shoal_rig.client import call
from shoal_rig.codec import about, batch, string
from shoal_rig.shell import sh, until
from support.groups import (
    commit,
    commit_at,
    commit_body,
    commit_group,
    committed,
    committed_at,
    committed_by_group,
    committed_offset_at,
    coordinator,
    committing,
    group_at,
)
from support.network import lose_open_connections
from support.placement import three_on_a_segment
from support.proxy import Hold, Proxy
from support.requests import call_broker, put
from support.rig import FAULT, ask, case, connect, frame
from support.stock_clients import servers


@case
def abandoned_commit(cluster):
    """A commit is lost on its way to a coordinator that has been cut off. Its client commits more at the next coordinator.
    The first returns to its place, and TCP delivers the commit. The close comes 100 ms later."""
    _, first, _ = three_on_a_segment(cluster)
    cluster.create("t")
    group, link = group_at(cluster, first), connect(first, timeout=150)
    assert call(link, frame(8, 2, committing(group, 10))).partition("h") == 0
    chain = "add table ip held; add chain ip held in { type filter hook input priority 0; }"
    sh(f"{cluster.inside(first)} nft '{chain}; add rule ip held in tcp sport {link.getsockname()[1]} drop'")
    cluster.cut([first])
    FAULT and link.sendall(frame(8, 2, committing(group, 20)))
    assert until(20, lambda: any(commit_at(it, group, 30) == 0 for it in {1, 2, 3} - {first}))
    for broker in (1, 2, 3):
        sh(f"{cluster.inside(broker)} nft delete table ip cases")
    assert until(100, lambda: committed_at(first, group) == (0, 30))
    cluster.mend()
    while fcntl.ioctl(link, termios.TIOCOUTQ, bytes(4)) != bytes(4):
        time.sleep(0.005)
    time.sleep(0.1), link.close(), time.sleep(2)
    now = committed_at(first, group)[1]
    return now != 30 and f"the group's offset has gone back from 30 to {now}"


def late(cluster, request, meanwhile, lag):
    """The packets of `request` are lost. Its close comes with it, or `lag` seconds behind it."""
    cluster.segment(3), cluster.grow(3), cluster.create("t")
    assert until(20, lambda: ask(1, 10, 0, string("g")).take("h") == 0)
    broker = ask(1, 10, 0, string("g")).take("hi")[1]
    assert until(
        20, lambda: call_broker(broker, 8, 2, commit_body(50), os.environ.get("FIRST", "app")).partition("h") == 0
    )
    link = connect(broker)
    link.sendall(frame(18, 0, b"")), link.recv(65536), time.sleep(0.1)
    FAULT and cluster.drop(broker, f"tcp sport {link.getsockname()[1]}")
    link.sendall(request), time.sleep(2)
    lag or link.close()
    wanted = meanwhile(broker)
    assert committed_offset_at(broker) == wanted
    cluster.mend()
    if lag:
        while fcntl.ioctl(link, termios.TIOCOUTQ, bytes(4)) != bytes(4):
            time.sleep(0.005)
        time.sleep(lag), link.close()
    time.sleep(8)
    return (found := committed_offset_at(broker)) != wanted and f"the confirmed offset {wanted} has become {found}"


def delete_and_commit(api, body):
    def meanwhile(broker):
        call_broker(broker, api, 0, body)
        assert (
            committed_offset_at(broker) == -1 and call_broker(broker, 8, 2, commit_body(70), "app").partition("h") == 0
        )
        return 70

    return meanwhile


@case
def given_up_group_deletion(cluster):
    """A DeleteGroups is given up and its socket closed. It is made again, and the group commits anew."""
    body = struct.pack(">i", 1) + string("g")
    return late(cluster, frame(42, 0, body), delete_and_commit(42, body), float(os.environ.get("LAG", 0)))


@case
def given_up_offset_deletion(cluster):
    """The same with OffsetDelete."""
    body = string("g") + about("t", b"")
    return late(cluster, frame(47, 0, body), delete_and_commit(47, body), float(os.environ.get("LAG", 0)))


@case
def late_reset_after_anothers_commit(cluster):
    """An application has committed 50. A tool sets 100, gives up, and sets 70 over a new connection. FIRST=cases makes the 50 the tool's."""
    return late(
        cluster,
        frame(8, 2, commit_body(100)),
        lambda broker: call_broker(broker, 8, 2, commit_body(70)).partition("h") == 0 and 70,
        0.1,
    )


@case(ci=True)
def late_reset_after_the_application_resumed(cluster):
    """A tool sets 100, gives up, and sets 70 over a new connection. The application, which is no member, then commits 75."""

    def meanwhile(broker):
        assert (
            call_broker(broker, 8, 2, commit_body(70)).partition("h") == 0
            and call_broker(broker, 8, 2, commit_body(75), "app").partition("h") == 0
        )
        return 75

    return late(cluster, frame(8, 2, commit_body(100)), meanwhile, 0.1)


@case(ci=True)
def late_reset_after_a_deletion(cluster):
    """A tool sets 100, gives up, deletes the offset, and sets 70, over new connections."""

    def meanwhile(broker):
        call_broker(broker, 47, 0, string("g") + about("t", b""))
        assert call_broker(broker, 8, 2, commit_body(70)).partition("h") == 0
        return 70

    return late(cluster, frame(8, 2, commit_body(100)), meanwhile, 0.1)


@case
def commit_arrives_late(cluster):
    """P55. A commit's packets are lost for a second. Its client closes that connection, and has a later commit confirmed."""
    cluster.segment(3), cluster.grow(3), cluster.create("t")
    undone = 0
    for offset in range(10, 110, 10):
        assert commit_group(cluster, "g", offset)
        with connect(coordinator := ask(1, 10, 0, string("g")).take("hi")[1]) as link:
            FAULT and cluster.drop(coordinator, f"tcp sport {link.getsockname()[1]}")
            link.sendall(
                frame(
                    8, 2, string("g") + struct.pack(">ihq", -1, 0, -1) + about("t", struct.pack(">qh", offset + 1, 0))
                )
            )
            time.sleep(1)
        assert commit_group(cluster, "g", offset + 2)
        cluster.mend(), time.sleep(3)
        undone += committed_by_group(cluster, "g") != offset + 2
    return undone and f"{undone} of 10 confirmed commits were undone by an earlier one"


def commit_times_out(cluster, is_first, closes=not FAULT, before=list, seconds=2):
    cluster.segment(3), cluster.grow(3), cluster.create("t")
    _kept = before()
    assert put(cluster, "t", batch(b"k", b"v", 100))
    commit(servers(cluster), 1)
    admin = AdminClient(servers(cluster))
    to = lambda offset: [ConsumerGroupTopicPartitions("g", [TopicPartition("t", 0, offset)])]  # noqa: E731
    if is_first:
        admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions("g")])["g"].result(20)
    else:
        admin.alter_consumer_group_offsets(to(5))["g"].result(20)
    lose_open_connections(cluster, ask(1, 10, 0, string("g")).take("hi")[1])
    assert admin.alter_consumer_group_offsets(to(90), request_timeout=seconds)["g"].exception(20), "no time-out"
    if closes:
        del admin
    commit(servers(cluster), 10), cluster.mend(), time.sleep(15)
    return committed(servers(cluster))[0]


def unless_at(offset, due):
    return offset != due and f"the offset is {offset}, not {due}"


@case(ci=True)
def timed_out_commit_of_librdkafka_undoes_a_later_one(cluster):
    """P55, P16. A client's packets are lost for some seconds, so its change of an offset to 90 times out. It stays connected.
    Another client's commit of 10 is then confirmed. In the control the first has ended by then."""
    return unless_at(commit_times_out(cluster, is_first=False), 10)


@case(ci=True)
def first_timed_out_commit_undoes_a_later_one(cluster):
    """The same, but the client had only read the offset before."""
    return unless_at(commit_times_out(cluster, is_first=True), 10)


def crowd():
    """As many connections of librdkafka to each broker as it watches: those that have made an admin request, and others."""
    greeting = b"\0\x0blibrdkafka\x01\0"
    links = [(connect(broker), it < 260) for broker in (1, 2, 3) for it in range(520)]
    for link, is_admin in links:
        call(link, frame(18, 3, greeting))
        is_admin and call(link, frame(16, 0, b""))
    return links


@case
def idle_librdkafka_undoes_a_later_commit(cluster):
    """The same with a time-out of 5 s, for a client whose connections no broker watches, as after ten minutes."""
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
    return unless_at(commit_times_out(cluster, is_first=False, before=crowd, seconds=5), 10)


@case
def timed_out_commit_of_a_closed_client_undoes_nothing(cluster):
    """The same, but the application closes its client after the time-out."""
    return unless_at(commit_times_out(cluster, is_first=True, closes=True), 10)


@case
def commit_is_held_at_a_proxy(cluster):
    """A consumer's commit of 20 is held. It times out and connects again, and 30 is confirmed. The proxy then passes the
    first on, which counts. In the control the proxy never does."""
    proxy = Proxy(cluster)
    cluster.create("t")
    assert put(cluster, "t", batch(b"k", b"v", 100))
    proxy.faults["held"] = hold = Hold(coordinator(cluster, "g", 0))
    settings = {"group.id": "g", "client.id": "held", "socket.timeout.ms": 2000, "enable.auto.commit": False}
    consumer = Consumer(servers(cluster) | settings)

    def commit_offset(offset):
        consumer.commit(offsets=[TopicPartition("t", 0, offset)], asynchronous=False)

    commit_offset(10)
    hold.is_on = True
    with suppress(KafkaException):
        commit_offset(20)
    commit_offset(30), time.sleep(1), FAULT and hold.end(), time.sleep(3)
    return unless_at(committed(servers(cluster))[0], 30)
