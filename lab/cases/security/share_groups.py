"""Rights and the audit log, for share groups."""

import re
import select
import signal
import threading
import time

from confluent_kafka import AcknowledgeType, ShareConsumer
from shoal_rig.client import answer, call
from shoal_rig.codec import about, compact_string, pack, string
from shoal_rig.shell import until
from support.by_hand import configure, listed, number, place_as_admin, text, user
from support.commands import command_at, do, put_lines, said
from support.logins import as_user, lock, login_at
from support.rig import FAULT, case, frame
from support.stock_clients import servers


def topic_id(link, name):
    reply = call(link, frame(3, 10, b"\0" + listed([bytes(16) + compact_string(name) + b"\0"]) + b"\0\0\0\0"))
    at = reply.data.rindex(compact_string(name)) + len(compact_string(name))
    return reply.data[at : at + 16]


def join(link, group, member, topics):
    body = compact_string(group) + compact_string(member) + pack("ib", 0, 0) + listed([*map(compact_string, topics)])
    return call(link, frame(76, 1, b"\0" + body + b"\0")).take("bih")[2]


def share_fetch(group, member, epoch, topic=None, verdict=None, wait_ms=1000, records=500):
    """Of partition 0. A verdict is a first and a last offset, and a type."""
    verdicts = [pack("qqbbb", *verdict[:2], 2, verdict[2], 0)] if verdict else []
    topics = [topic + listed([pack("i", 0) + listed(verdicts) + b"\0"]) + b"\0"] if topic else []
    body = compact_string(group) + compact_string(member) + pack("6i", epoch, wait_ms, 1, 1 << 20, records, records)
    return frame(78, 1, b"\0" + body + listed(topics) + b"\1\0")


def delivered(reply):
    """The error code, the batches, and each stretch of locked offsets with the number of its delivery."""
    error, _, _ = reply.take("bih")[2], text(reply), reply.take("i")
    if error or number(reply) < 2:
        return error, b"", []
    reply.take("16s"), number(reply)
    error, _, _, _, _ = reply.take("ih")[1], text(reply), reply.take("h"), text(reply), reply.take("iib")
    return error, text(reply), [reply.take("qqhb")[:3] for _ in range(number(reply) - 1)]


def queue(cluster):
    """`worker` may read t in any group. Gives the topic's id."""
    lock(cluster), cluster.grow(1), cluster.create("t"), user(cluster, "worker", "read --topic t", "read --group *")
    return topic_id(login_at(1, "admin"), "t")


def joined(cluster, group="jobs"):
    """The member m joins a group that begins at the earliest record. Gives its coordinator."""
    assert configure(login_at(1, "admin"), {group: {"share.auto.offset.reset": "earliest"}}) == [(0, "")]
    call(login_at(1, "worker"), frame(10, 0, string(group)))
    found = until(30, lambda: [it for it in cluster.running if join(login_at(it, "worker"), group, "m", ["t"]) == 0])
    assert found, "the member cannot join"
    return found[0]


@case(ci=True)
def user_who_may_not_read_a_queue_has_its_records_given_up(cluster):
    """A user may read a group, and only describe its topic. It closes a member's session again and again. In the control, its own."""
    queue(cluster), user(cluster, "eve", "read --group jobs", "describe --topic t"), put_lines(cluster, "t", range(20))
    assert configure(login_at(1, "admin"), {"jobs": {"share.auto.offset.reset": "earliest"}}) == [(0, "")]
    assert command_at(cluster, 1, "consume t", SHOAL_USER="eve").returncode, "the user may read the topic"
    settings = {**servers(cluster), **as_user("worker"), "group.id": "jobs", "share.acknowledgement.mode": "explicit"}
    member, link, accepted = ShareConsumer(settings), login_at(1, "eve"), set()
    member.subscribe(["t"])
    records = until(40, lambda: list(member.poll(0.2)))
    name = command_at(cluster, 1, "group describe jobs", SHOAL_USER="eve").stdout.split("HOST\n")[1].split()[0]
    while records:
        call(link, share_fetch("jobs", name if FAULT else "own", -1, records=0))
        [member.acknowledge(it, AcknowledgeType.ACCEPT) for it in records]
        if list(member.commit_sync().values()) == [None]:
            accepted |= {it.offset() for it in records}
        records = until(10, lambda: list(member.poll(0.2)))
    lag = re.search(r"lag (\d+)", do(cluster, "group describe jobs"))[1]
    return (
        len(accepted) < 20
        and lag == "0"
        and f"the member could accept {len(accepted)} of 20 records, and the rest are given up"
    )


@case(ci=True)
def dead_letters_reach_a_user_who_may_not_read_their_topic(cluster):
    """A user may configure groups, and use its own topics. It has another's dead letters copied there. In the control, not copied."""
    topic = queue(cluster)
    user(cluster, "eve", "alter-configs --group *", "all --topic eve-*"), put_lines(cluster, "t", ["secret"])

    def as_eve(words):
        return command_at(cluster, 1, words, SHOAL_USER="eve")

    assert as_eve("consume t").returncode, "the user may read the topic"
    as_eve("topic create eve-box"), as_eve("topic set eve-box errors.deadletterqueue.group.enable=true")
    letters = {
        "errors.deadletterqueue.topic.name": "eve-box",
        "errors.deadletterqueue.copy.record.enable": str(FAULT).lower(),
    }
    configure(login_at(1, "eve"), {"jobs": letters}), joined(cluster), (link := login_at(1, "worker"))
    assert delivered(call(link, share_fetch("jobs", "m", 0, topic, wait_ms=9000)))[2], "the worker gets nothing"
    call(link, share_fetch("jobs", "m", 1, topic, (0, 0, 3), records=0))
    return (
        until(10, lambda: "secret" in as_eve("consume eve-box").stdout)
        and "a user with no right on t has read a record of t"
    )


@case
def share_fetch_gives_records_after_the_right_is_gone(cluster):
    """A ShareFetch waits for a coordinator that stalls, and its user loses Read. In the control it is sent after that."""
    lock(cluster), cluster.grow(3), user(cluster, "worker", "read --topic t", "read --group *")
    place_as_admin(cluster, "t", leader := cluster.controller())
    topic = topic_id(login_at(leader, "admin"), "t")
    group, coordinator = next((it, at) for it in map("g{}".format, range(30)) if (at := joined(cluster, it)) != leader)
    link, plain = login_at(leader, "worker"), login_at(leader, "worker")
    put_lines(cluster, "t", ["first"])
    assert delivered(call(link, share_fetch(group, "m", 0, topic, wait_ms=9000)))[2], "the worker gets nothing"
    put_lines(cluster, "t", ["second"])

    def is_refused():
        reply = call(plain, frame(1, 4, pack("iiiib", -1, 0, 0, 1 << 20, 0) + about("t", pack("qi", 1, 1 << 20))))
        return reply.take("i") == 0 and reply.partition("h") == 29

    cluster.running[coordinator].send_signal(signal.SIGSTOP)
    FAULT and link.sendall(share_fetch(group, "m", 1, topic))
    threading.Thread(target=command_at, args=(cluster, leader, "acl remove worker read --topic t"), daemon=True).start()
    heard = until(3, is_refused)
    FAULT or link.sendall(share_fetch(group, "m", 1, topic))
    time.sleep(0.5), (is_early := FAULT and select.select([link], [], [], 0)[0])
    cluster.running[coordinator].send_signal(signal.SIGCONT)
    assert heard, "the leader has not heard of the change"
    return (
        not is_early
        and b"second" in delivered(answer(link))[1]
        and "a record was sent half a second after the same broker had refused the user's Fetch"
    )


@case
def group_configs_stop_changes_of_passwords(cluster):
    """A user who may configure groups of its own prefix configures ever more of them. In the control, one."""
    lock(cluster), cluster.grow(1), user(cluster, "eve", "alter-configs --group eve-*"), user(cluster, "app")
    link, made, end = login_at(1, "eve"), 0, time.monotonic() + 200
    for zeros, length, count in ((1000, 500, 500), (100, 1, 100), (0, 1, 10)) if FAULT else ():
        configs, refusals = (
            {"share.delivery.count.limit": "0" * zeros + "3", "share.session.timeout.ms": "0" * zeros + "9000"},
            0,
        )
        while refusals < 2 and time.monotonic() < end:
            told = configure(link, {f"eve-{made + n}".ljust(length, "g"): configs for n in range(count)})
            made += (taken := sum(not error for error, _ in told))
            refusals = 0 if taken else time.sleep(1.2) or refusals + 1
    configure(link, {"eve-last": {"share.delivery.count.limit": "3"}})
    changed = cluster.cli("user set app", "another-long-password")
    return changed.returncode and f"after {made} groups, admin cannot change a password: {said(changed)}"


@case(ci=True)
def audit_log_lacks_outcomes_and_denials_of_share_groups(cluster):
    """A user's reset of a share group is refused, and so is its ShareGroupDescribe. In the control, a config and a topic's offset."""
    queue(cluster), user(cluster, "eve", "all --group jobs"), joined(cluster)
    link, named = login_at(1, "eve"), listed([compact_string("t") + listed([pack("iqb", 0, 0, 0)]) + b"\0"])
    if FAULT:
        assert call(link, frame(77, 1, b"\0" + listed([compact_string("jobs")]) + b"\0\0")).take("bibh")[3] == 29
        do(cluster, "acl allow eve read --topic t")
        assert call(link, frame(91, 0, b"\0" + compact_string("jobs") + named + b"\0")).take("bih")[2] == 68
    else:
        assert call(link, frame(2, 1, pack("i", -1) + about("t", pack("q", -1)))).partition("h") == 29
        assert configure(link, {"jobs": {"share.delivery.count.limit": "0"}})[0][0]
    time.sleep(2)
    lines = re.findall(r'audit: "User:eve" at \S+ (.*)', (cluster.folder / "1.log").read_text())
    has_denial, has_outcome = any("is denied" in it for it in lines), sum("is denied" not in it for it in lines) > 1
    return not (has_denial and has_outcome) and f"for a denial and a refused change, the log has only {lines}"
