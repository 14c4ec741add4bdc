"""Changes that arrive after their client has given up."""

import fcntl
import os
import signal
import struct
import termios
import time

from confluent_kafka import TopicPartition
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource, OffsetSpec
from shoal_rig.codec import batch, pack, string
from shoal_rig.shell import sh, until
from support.batches import WEEK_MS
from support.commands import do
from support.groups import commit_body, committed_offset_at
from support.network import CLIENTS, lose_one_answer, lose_open_connections, mend_for_peers_first, through_proxy
from support.placement import lay_out
from support.proxy import DOOR, Hold, Proxy
from support.requests import call_broker, deletion, make_anew_and_write, missing, put, retention, set_retention
from support.rig import FAULT, ask, case, connect, frame, host, hundred_records
from support.stock_clients import servers


@case(ci=True)
def given_up_change_behind_a_long_backlog(cluster):
    """As second-given-up-change-undoes-a-later-one, with AHEAD changes before it in place of one. CONTROL=1 sends none."""
    cluster.segment(3), cluster.grow(3), cluster.create("t"), cluster.create("other")
    asked, other = sorted(cluster.running, key=lambda broker: broker == cluster.controller())[:2]
    ahead = int(os.environ.get("AHEAD", 25)) if FAULT else 0
    with connect(asked) as link:
        (
            cluster.cut([asked]),
            link.sendall(retention("other", 99_999_999) * ahead + retention("t", 11111)),
            time.sleep(0.3),
        )
        cluster.drop(asked, CLIENTS), time.sleep(1)
    assert set_retention(other, 2_222_222_222)
    time.sleep(1)
    for peer in set(cluster.networks) - {asked}:
        sh(f"{cluster.inside(peer)} nft flush ruleset")
    chain = "flush ruleset; add table ip cases; add chain ip cases in { type filter hook input priority 0; }"
    sh(f"{cluster.inside(asked)} nft '{chain}; add rule ip cases in {CLIENTS} drop'")
    time.sleep(int(os.environ.get("LOST_S", 6))), cluster.mend(), time.sleep(2)
    described = ask(other, 32, 1, struct.pack(">ib", 1, 2) + string("t") + struct.pack(">ib", -1, 0)).data
    return b"2222222222" not in described and "the confirmed retention has been replaced by the one that was given up"


@case
def second_given_up_change_undoes_a_later_one(cluster):
    """As given-up-change-undoes-a-later-one, but the client has sent another change just before, over the same connection."""
    cluster.segment(3), cluster.grow(3), cluster.create("t"), cluster.create("other")
    asked, other = sorted(cluster.running, key=lambda broker: broker == cluster.controller())[:2]
    with connect(asked) as link:
        (
            cluster.cut([asked]),
            link.sendall(retention("other", 99_999_999) * FAULT + retention("t", 11111)),
            time.sleep(0.1),
        )
        cluster.drop(asked, CLIENTS), time.sleep(1)
    assert set_retention(other, 2_222_222_222)
    time.sleep(1), mend_for_peers_first(cluster, asked)
    described = ask(other, 32, 1, struct.pack(">ib", 1, 2) + string("t") + struct.pack(">ib", -1, 0)).data
    return b"2222222222" not in described and "the confirmed retention has been replaced by the one that was given up"


@case(ci=True)
def late_change_undoes_a_later_one(cluster):
    """The packets of a change are lost for a second. Its client has another value confirmed, and its close never gets through."""
    cluster.segment(3), cluster.grow(3), cluster.create("t")
    change = (
        struct.pack(">ib", 1, 2)
        + string("t")
        + struct.pack(">i", 1)
        + string("retention.ms")
        + b"\0"
        + string("11111")
        + b"\0"
    )
    with connect(1) as link:
        FAULT and cluster.drop(1, f"tcp sport {link.getsockname()[1]}")
        link.sendall(frame(44, 0, change)), time.sleep(1)
        assert set_retention(2, 2_222_222_222)
        cluster.mend(), time.sleep(8)
    described = ask(2, 32, 1, struct.pack(">ib", 1, 2) + string("t") + struct.pack(">ib", -1, 0)).data
    return b"2222222222" not in described and "the confirmed retention has been replaced by the one that was given up"


def give_up(cluster, broker, request):
    """Sends the request over a connection that is in use, and closes that. Both are lost until the cluster is mended.
    The request then arrives, but neither the close nor any reset."""
    with connect(broker) as link:
        link.sendall(frame(3, 0, struct.pack(">i", 0))), link.recv(65536), time.sleep(0.1)
        port = f"tcp sport {link.getsockname()[1]}"
        chain = "add table ip closes; add chain ip closes out { type filter hook output priority 0; }"
        sh(f"nft '{chain}; add rule ip closes out {port} tcp flags & (fin | rst) != 0 drop'")
        cluster.drop(broker, port)
        if FAULT:
            link.sendall(request)
            assert fcntl.ioctl(link, termios.TIOCOUTQ, bytes(4)) != bytes(4)


def unacknowledged_bytes():
    """Of each of our sockets whose close has not been acknowledged."""
    with open("/proc/self/net/tcp") as table:
        rows = [line.split() for line in table]
    return [int(row[4].split(":")[0], 16) for row in rows if row[3] == "04"]


@case(ci=True)
def late_requests_without_a_close(cluster):
    """A config's change, a topic's deletion, a commit and a group's deletion are given up, and each is overtaken."""
    sh("sysctl net.ipv4.tcp_retrans_collapse=0")  # or a request and its close may be sent again in one packet
    cluster.segment(3), cluster.grow(3), cluster.create("t")
    assert until(20, lambda: ask(1, 10, 0, string("g")).take("h") == 0)
    broker = ask(1, 10, 0, string("g")).take("hi")[1]
    group_deletion = frame(42, 0, struct.pack(">i", 1) + string("g"))
    for request in retention("t", 11111), deletion("t"), frame(8, 2, commit_body(100)), group_deletion:
        give_up(cluster, broker, request)
    make_anew_and_write(cluster, broker)
    assert set_retention(broker, 2_222_222_222)
    assert until(20, lambda: call_broker(broker, 8, 2, commit_body(70)).partition("h") == 0)
    cluster.mend()
    assert until(60, lambda: max(unacknowledged_bytes(), default=0) <= 1)  # A close counts as one.
    time.sleep(3)
    described = ask(broker, 32, 1, struct.pack(">ib", 1, 2) + string("t") + struct.pack(">ib", -1, 0)).data
    kept = {
        "record": cluster.read("t"),
        "retention": b"2222222222" in described,
        "offset": committed_offset_at(broker) == 70,
    }
    return not all(kept.values()) and f"of what was confirmed, this is left: {kept}"


@case
def abandoned_request(cluster):
    """A request for a retention of 1 s times out at a frozen broker. It is made elsewhere, and undone. Then that broker thaws."""
    hundred_records(cluster)
    slow, other = {1, 2, 3} - {cluster.controller()}
    frozen = cluster.running.pop(slow)
    frozen.send_signal(signal.SIGSTOP)
    assert not (FAULT and set_retention(slow, 1000, timeout=2))
    assert until(20, lambda: set_retention(other, 1000))
    time.sleep(6)
    assert set_retention(other, WEEK_MS) and put(cluster, "t", batch(b"k", b"new", 100))
    time.sleep(10)
    assert not missing(cluster, "new", 100)
    frozen.send_signal(signal.SIGCONT)
    cluster.running = {slow: frozen, **cluster.running}
    time.sleep(12)
    return missing(cluster, "new", 100)


@case
def given_up_change_undoes_a_later_one(cluster):
    """P20. A broker is cut off for 3 s just after a client has asked it for a change. The client gives up, and has another confirmed."""
    cluster.segment(3), cluster.grow(3), cluster.create("t")
    asked, other = sorted(cluster.running, key=lambda broker: broker == cluster.controller())[:2]
    change = (
        struct.pack(">ib", 1, 2)
        + string("t")
        + struct.pack(">i", 1)
        + string("retention.ms")
        + b"\0"
        + string("11111")
        + b"\0"
    )
    with connect(asked) as link:
        cluster.cut([asked]), link.sendall(frame(44, 0, change)), time.sleep(0.1)
        FAULT and cluster.drop(asked, "ip saddr 10.9.0.254")
        time.sleep(1)
    assert set_retention(other, 2_222_222_222)
    time.sleep(1), cluster.mend(), time.sleep(8)
    described = ask(other, 32, 1, struct.pack(">ib", 1, 2) + string("t") + struct.pack(">ib", -1, 0)).data
    return b"2222222222" not in described and "the confirmed retention has been replaced by the one that was given up"


def has_config(value):
    return (
        str(value).encode() in until(20, lambda: ask(1, 32, 1, pack("ib", 1, 2) + string("t") + pack("ib", -1, 0))).data
    )


@case
def repeated_command_shortens_a_later_retention(cluster):
    """P20, N59. The answer to `shoal topic set` of a short retention is lost. A week is then confirmed, and records are written."""
    lose_one_answer(cluster, 44), cluster.create("t", "--partitions 1 --set segment.ms=1000")
    first = through_proxy("topic set t retention.ms=1234", cluster)
    assert until(10, lambda: has_config(1234))
    time.sleep(2), do(cluster, "topic set t retention.ms=604800001")
    assert put(cluster, "t", batch(b"k", b"v", 100))
    first.communicate(), time.sleep(1)
    if not has_config(604800001):
        until(40, lambda: not cluster.read("t"))
        return f"the command set its value twice, and ended with {first.returncode}; {len(cluster.read('t'))} of 100 records are left"


def failure(admin, ms, seconds=3):
    """Whether librdkafka fails to set the retention of t."""
    entry = ConfigEntry("retention.ms", str(ms), incremental_operation=AlterConfigOpType.SET)
    resource = ConfigResource("topic", "t", incremental_configs=[entry])
    return bool(admin.incremental_alter_configs([resource], request_timeout=seconds)[resource].exception(20))


def retentions_time_out(cluster, values, first_call=lambda admin: until(20, lambda: not failure(admin, 10**9))):
    cluster.segment(3), cluster.grow(3), cluster.create("t", "--partitions 1 --set segment.ms=1000")
    admin = AdminClient(servers(cluster))
    assert first_call(admin)
    for broker in 1, 2, 3:
        lose_open_connections(cluster, broker)
    assert all(failure(admin, ms) for ms in values), "it did not time out"
    if not FAULT:
        del admin
    do(cluster, "topic set t retention.ms=604800001")
    assert put(cluster, "t", batch(b"k", b"v", 100))
    cluster.mend(), time.sleep(15)
    if not any(map(has_config, {604800001, *values} - {values[-1]})):
        until(40, lambda: not cluster.read("t"))
        return f"the change that timed out has replaced the confirmed one, and {len(cluster.read('t'))} of 100 records are left"


@case
def timed_out_retention_of_librdkafka_undoes_a_later_one(cluster):
    """N59, P16, P20. A client's packets are lost for some seconds, so its change to a short retention times out. It stays connected.
    A week is then confirmed, and records are written. In the control the client has ended by then."""
    return retentions_time_out(cluster, [1234])


@case
def timed_out_retries_of_a_retention_undo_a_later_one(cluster):
    """The same, but the application tries three times."""
    return retentions_time_out(cluster, [1234] * 3)


@case
def timed_out_retention_follows_a_harmless_one(cluster):
    """The same, behind a change to a long retention, which passes its probe."""
    return retentions_time_out(cluster, [2 * 10**9, 1234])


@case(ci=True)
def timed_out_long_retention_undoes_a_later_one(cluster):
    """P16. The same for a change that destroys nothing."""
    return retentions_time_out(cluster, [2 * 10**9])


@case
def timed_out_retention_after_a_list_undoes_a_later_one(cluster):
    """The same, but the client had only asked for metadata and groups before."""
    return retentions_time_out(cluster, [2 * 10**9], lambda admin: admin.list_consumer_groups().result(20))


@case
def first_timed_out_retention_undoes_a_later_one(cluster):
    """The same, but the client had only asked each broker for an offset."""

    def ask_for_offsets(admin):
        lay_out(cluster, "other", [1, 2, 3], [2, 3, 1], [3, 1, 2])
        asked = admin.list_offsets({TopicPartition("other", index): OffsetSpec.latest() for index in range(3)})
        return [it.result(20) for it in asked.values()]

    return retentions_time_out(cluster, [2 * 10**9], ask_for_offsets)


@case(ci=True)
def short_retention_is_held_behind_a_read(cluster):
    """P16, P20. Two calls of librdkafka time out at a proxy: a read, and a short retention. A week is confirmed, and records are
    written. The two then go on, 2 s apart. In the control the second is never made."""
    proxy = Proxy(cluster)
    cluster.create("t", "--partitions 1 --set segment.ms=1000")
    proxy.faults["held"] = hold = Hold()
    admin = AdminClient({"bootstrap.servers": f"{host(1)}:{DOOR}", "client.id": "held", "log_level": 0})
    assert until(20, lambda: not failure(admin, 10**9))
    hold.is_on = True
    (read,) = admin.describe_configs([ConfigResource("topic", "t")], request_timeout=2).values()
    assert read.exception(20) and (not FAULT or failure(admin, 1234, 2)), "they did not time out"
    do(cluster, "topic set t retention.ms=604800001")
    assert put(cluster, "t", batch(b"k", b"v", 100))
    time.sleep(2), hold.let_one_through(), time.sleep(2), hold.end(), time.sleep(3)
    if not has_config(604800001):
        until(40, lambda: not cluster.read("t"))
        return f"the held change has replaced the confirmed one, and {len(cluster.read('t'))} of 100 records are left"


@case(ci=True)
def own_commands_connect_again_after_a_fence(cluster):
    """A command's change waits at a proxy while another decides the same thing. It is fenced once, and must then succeed over
    a new connection. In the control nothing happens meanwhile."""
    proxy = Proxy(cluster)
    cluster.create("t")
    for words, api, meanwhile in (
        ("topic set t retention.ms=86400000", 44, ["topic set t retention.ms=604800001"]),
        ("settings set offsets.retention.minutes=1000", 44, ["settings set offsets.retention.minutes=2000"]),
    ):
        links = []

        def overtake(broker, its, link):
            if its == api and not links:
                links.append(link)
                del proxy.faults["shoal"]
                [do(cluster, it) for it in meanwhile if FAULT]
                proxy.faults["shoal"] = overtake
            elif its == api:
                links.append(link)

        proxy.faults["shoal"] = overtake
        said = (command := through_proxy(words, cluster)).communicate()[0]
        if command.returncode:
            return f"`shoal {words}` has failed: {said}"
        if len(set(links)) != 1 + FAULT:
            return f"`shoal {words}` has sent its change over {len(set(links))} connections"
        proxy.faults.clear()
