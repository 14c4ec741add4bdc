"""Members that join, leave and subscribe."""

import json
import random
import re
import signal
import socket
import struct
import subprocess
import sys
import threading
import time

from confluent_kafka import Consumer
from shoal_rig.broker import cpu_seconds
from shoal_rig.client import call
from shoal_rig.codec import about, array, blob, compact_string, pack, string
from shoal_rig.shell import until
from support.commands import do
from support.groups import by_pattern, commit_at, find_coordinator, group_coordinator, home, polled
from support.logins import enter, locked, locked_for_app, log_in
from support.placement import stock
from support.requests import VERSIONS, insist, once, quietly
from support.rig import FAULT, ask, case, frame, host


def join_by(pattern):
    """The error code for a first ConsumerGroupHeartbeat."""

    def text(it):
        return bytes([len(it) + 1]) + it.encode()

    body = b"\0" + text("g") + text("m") + struct.pack(">ibbi", 0, 0, 0, 60_000) + b"\1" + text(pattern) + b"\0\1\0"
    return ask(1, 68, 1, body).take("bih")[2]


@case
def pattern_dialect(cluster):
    """A class with a dash after one of Perl's classes, and a name as Java's Pattern.quote gives it."""
    cluster.grow(1)
    assert until(
        20, lambda: ask(1, 10, 0, string("g")).take("h") == 0 and join_by("app") not in (14, 16)
    )  # loading, or not the coordinator
    patterns = [r"app[\w-.]+", r"\Qapp.\E.*"] if FAULT else [r"app[\w.-]+", r"app\..*"]
    return "; ".join(f"{pattern} gets error {code}" for pattern in patterns if (code := join_by(pattern)))


def relay(losing):
    """Stands in front of broker 1. While `losing` says so, an answer to a heartbeat is lost with its connection."""
    listener = socket.create_server((host(1), 9192))

    def serve(client):
        try:
            with client, socket.create_connection((host(1), 9092)) as broker:
                requests, answers = client.makefile("rb"), broker.makefile("rb")

                def take(file):
                    return (size := file.read(4)) + file.read(struct.unpack(">i", size)[0])

                while True:
                    request = take(requests)
                    broker.sendall(request)
                    answer = take(answers)
                    if request[4:6] == b"\0\x44" and losing(request, answer):
                        return client.shutdown(socket.SHUT_RDWR)
                    client.sendall(answer)
        except (OSError, struct.error):
            pass

    while True:
        threading.Thread(target=serve, args=[listener.accept()[0]], daemon=True).start()


@case
def unheard_partition_stays_taken(cluster):
    """The answer that gives a member of librdkafka a partition is lost. Before it is back, a newcomer is to have that partition."""
    cluster.flags[1] = f"--advertise {host(1)}:9192"
    lost, may_return = threading.Event(), threading.Event()

    def losing(request, answer):
        if (
            b"member-c" in request and not lost.is_set() and answer.endswith(b"\2\0\0\0\1\0\0\0")
        ):  # partition 1 alone, of the last topic
            lost.set()
            return FAULT and may_return.wait(20)

    threading.Thread(target=relay, args=[losing], daemon=True).start()
    cluster.grow(1), cluster.create("own"), cluster.create("t", "--partitions 2")
    owned = {}

    def member(name):
        settings = {"group.id": "g", "group.protocol": "consumer", "group.remote.assignor": "range", "log_level": 0}
        consumer = Consumer(
            {
                "bootstrap.servers": f"{host(1)}:9192",
                "group.instance.id": name,
                "client.id": f"member-{name}",
                **settings,
            }
        )
        consumer.subscribe(["t", "own"] if name == "c" else ["t"])
        while True:
            consumer.poll(0.1)
            owned[name] = [f"{it.topic}-{it.partition}" for it in consumer.assignment()]

    def join(name):
        return threading.Thread(target=member, args=[name], daemon=True).start()

    join("a")
    assert until(30, lambda: owned.get("a"))
    join("c")
    assert lost.wait(30)
    join("b")
    time.sleep(2)
    may_return.set()
    return (
        not until(60, lambda: owned.get("b") == ["t-1"])
        and f"after 60 s, with every member alive, the partitions are held so: {owned}"
    )


@case
def pattern_then_acl(cluster):
    """A consumer subscribes by a pattern. A matching topic is created, and 8 s later the consumer is allowed to read it."""
    locked_for_app(cluster)

    def allow(topic):
        return cluster.cli(f"acl allow app read --topic {topic}")

    cluster.create("trips-a"), allow("trips-a"), cluster.cli("produce trips-a", "v\n")
    consumer = by_pattern(cluster)
    assert until(20, lambda: polled(1, consumer))
    FAULT or allow("trips-b")
    cluster.create("trips-b"), polled(8, consumer), allow("trips-b")
    assert cluster.cli("produce trips-b", "v\n" * 10).returncode == 0
    return not until(60, lambda: polled(1, consumer)) and "60 s later it has read none of that topic's 10 records"


@case
def hidden_topic_expels(cluster):
    """A pattern also matches a topic that the consumer may not see. That topic is deleted."""
    locked_for_app(cluster)
    cluster.create("trips-a", "--partitions 4"), cluster.cli("acl allow app read --topic trips-a")
    hidden, lost = "trips-secret" if FAULT else "secret", []
    cluster.create(hidden, "--partitions 4")
    consumer = by_pattern(cluster, on_lost=lambda _, partitions: lost.extend(partitions))
    assert until(20, lambda: polled(0.2, consumer) or len(consumer.assignment()) == 4)
    polled(4, consumer)
    assert cluster.cli(f"topic delete {hidden} --yes").returncode == 0
    polled(20, consumer)
    return lost and f"the consumer, which did all that it was told, was expelled and lost {len(lost)} partitions"


@case
def static_member_stays(cluster):
    """A static member of the consumer protocol has stopped, and an operator removes it from its group by its instance id."""
    cluster.grow(1)
    cluster.create("t")
    consumer = Consumer(
        stock(cluster, group_id="g", group_instance_id="one", group_protocol="consumer" if FAULT else "classic")
    )
    consumer.subscribe(["t"])
    assert until(20, lambda: polled(0.2, consumer) or consumer.assignment())
    consumer.close()
    error = ask(1, 13, 3, string("g") + struct.pack(">i", 1) + string("") + string("one")).data[-2:]
    members = json.loads(cluster.cli("group describe g --json").stdout)["members"]
    return error == b"\0\x19" and members and "the answer is UNKNOWN_MEMBER_ID, and the member is still in the group"


@case
def sync_while_loading(cluster):
    """A member has joined. While it assigns, the coordinator's two followers die, and another group's commit fails."""
    cluster.grow(5)
    time.sleep(2)
    cluster.create("t")
    broker = group_coordinator(cluster, "g")
    protocols = string("consumer") + struct.pack(">i", 1) + string("range") + struct.pack(">i", 0)
    reply = ask(broker, 11, 1, string("g") + struct.pack(">ii", 60_000, 60_000) + string("") + protocols)
    (error, generation), _, member = reply.take("hi"), reply.string(), reply.string().decode()
    assert error == 0
    FAULT and cluster.end(*set(home(cluster, "g")) - {broker})
    time.sleep(1)
    once(lambda: commit_at(broker, "5", 0))  # this group shares a partition with g
    error = once(
        lambda: ask(broker, 14, 0, string("g") + struct.pack(">i", generation) + string(member) + bytes(4)).take("h")
    )
    return error == 14 and "SyncGroup gets COORDINATOR_LOAD_IN_PROGRESS, on which Java's poll() throws"


def longest_silence(cluster, broker, work):
    """Does the work, and says so if that leaves another user of the broker without an answer for 3 s."""
    link, thread, waits = log_in(enter(broker, timeout=120), "good"), threading.Thread(target=work, daemon=True), [0]
    used = cpu_seconds(cluster.running[broker])
    thread.start()
    while thread.is_alive():
        began = time.monotonic()
        while not quietly(link, VERSIONS):
            link = enter(broker, timeout=120)
        waits.append(time.monotonic() - began), time.sleep(0.02)
    used = cpu_seconds(cluster.running[broker]) - used
    fate = re.search(rf"broker {broker} (fenced|demoted).*", cluster.events())
    return (
        min(max(waits), used) > 3
        and f"the broker was silent for {max(waits):.0f} s, and used {used:.0f} s of processor; {fate[0] if fate else 'no event'}"
    )


@case
def one_offset_delete_stalls_the_coordinator(cluster):
    """A user's classic group has 15 members whose subscriptions list 800,000 names each, within all limits. It sends one small OffsetDelete."""
    locked(cluster, 3)
    do(cluster, "acl allow nobody all --group g")
    home = find_coordinator(log_in(enter(1), "nobody"), "g")
    names = [b"\0\3" + bytes([33 + n % 93, 33 + n // 93 % 93, 33 + n // 8649]) for n in range(800_000)]
    random.shuffle(names)
    subscription = b"\0\0" + (array(names) if FAULT else array([]) + blob(b"".join(names)))
    join = frame(
        11,
        1,
        string("g")
        + pack("ii", 250_000, 250_000)
        + string("")
        + string("consumer")
        + array([string("range") + blob(subscription)]),
    )
    assert insist(lambda: (call(log_in(enter(home), "nobody"), join).take("h"),)) == (0,)
    members = [log_in(enter(home), "nobody") for _ in range(14)]
    for member in members:
        member.sendall(join), time.sleep(0.2)
    time.sleep(2)
    link = log_in(enter(home, timeout=120), "nobody")
    return longest_silence(cluster, home, lambda: quietly(link, frame(47, 0, string("g") + about("t", b""))))


@case
def new_topics_stall_a_group_with_patterns(cluster):
    """2,000 members of one group subscribe by a pattern that matches nothing yet. Then 20,000 such topics are made, and one member sends a heartbeat. In the control the topics come first."""
    locked(cluster)
    (
        do(cluster, "acl allow nobody all --group g --topic x*"),
        do(cluster, "settings set group.consumer.session.timeout.ms=300000"),
    )
    link = log_in(enter(1, timeout=120), "nobody")
    find_coordinator(link, "g")

    def create():
        for first in range(0, 20_000, 1000):
            call(
                link,
                frame(
                    19,
                    2,
                    array([string(f"x{first + n}") + pack("ihii", 1, 1, 0, 0) for n in range(1000)])
                    + pack("i?", 30_000, False),
                ),
            )

    def heartbeat(member, epoch):
        body = (
            b"\0"
            + compact_string("g")
            + compact_string(f"m{member:05}")
            + pack("i", epoch)
            + b"\0\0"
            + pack("i", 300_000)
        )
        reply = call(link, frame(68, 1, body + b"\0" + compact_string("x.*") + b"\0\1\0"))
        return (error := reply.take("5xh")), 0 if error else reply.take("8xi")

    FAULT or create()
    epochs = [insist(lambda: heartbeat(member, 0)) for member in range(2000)]
    assert epochs[0][0] == 0
    FAULT and create()
    time.sleep(3)
    return longest_silence(cluster, 1, lambda: heartbeat(0, epochs[0][1]))


MEMBERS = """
import sys, threading, time
from confluent_kafka import Consumer
def run(group):
    consumer = Consumer({"bootstrap.servers": sys.argv[1], "group.id": group, "log_level": 0})
    consumer.subscribe(["t"], on_assign=lambda _, got: sys.stdout.write(f"{time.time()} {len(got)}\\n"))
    while True:
        consumer.poll(0.3)
for group in sys.argv[2:]:
    threading.Thread(target=run, args=[group]).start(), time.sleep(0.5)
"""


@case
def second_load_renews_a_dead_members_session(cluster):
    """One member of each group has been dead for 32 s of its 45. The coordinator's followers then pause for 14 s.
    In the control they pause for 5.5 s."""
    cluster.grow(3), cluster.create("t", "--partitions 2")
    ask(1, 10, 0, string("g")), time.sleep(3)
    home = cluster.controller()
    groups = [it for it in map("g{}".format, range(40)) if ask(1, 10, 0, string(it)).take("hi")[1] == home][:6]
    line = [sys.executable, "-u", "-c", MEMBERS, host(home), *groups]
    live, doomed = (subprocess.Popen(line, stdout=subprocess.PIPE, text=True) for _ in range(2))
    time.sleep(14), doomed.kill(), time.sleep(32)
    others = [cluster.running[it] for it in {1, 2, 3} - {home}]
    [it.send_signal(signal.SIGSTOP) for it in others], time.sleep(14 if FAULT else 5.5)
    [it.send_signal(signal.SIGCONT) for it in others]
    back = time.time()
    time.sleep(52), live.kill()
    waits = [round(float(it.split()[0]) - back) for it in live.stdout if float(it.split()[0]) > back]
    return max(waits) > 30 and f"the groups waited {waits} s after the pause, where half a session is 22.5"


@case(ci=True)
def sticky_librdkafka_cannot_change_protocol(cluster):
    """A rolling restart takes librdkafka's members from cooperative-sticky to the consumer protocol. The control begins with range."""
    cluster.grow(1)
    cluster.create("t", "--partitions 6")
    errors = []

    def join(**settings):
        members.append(Consumer(stock(cluster, group_id="g", **settings)))
        members[-1].subscribe(["t"])

        def have_all_settled():
            errors.extend(it.error() for member in members for it in member.consume(10, 0.1) if it.error())
            return errors or all(len(member.assignment()) == 6 // len(members) for member in members)

        assert until(60, have_all_settled)

    members = []
    for _ in range(2):
        join(partition_assignment_strategy="cooperative-sticky" if FAULT else "range", heartbeat_interval_ms=500)
    members.pop().close()
    assert until(30, lambda: polled(0.2, members[0]) or len(members[0].assignment()) == 6)
    join(group_protocol="consumer")
    return errors and f"the restarted member ends: {errors[0].str()}"
