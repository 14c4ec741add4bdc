"""What one user can make a broker spend."""

import re
import socket
import struct
import threading
import time
from contextlib import suppress
from pathlib import Path

from shoal_rig.broker import cpu_seconds, memory_mb
from shoal_rig.client import call
from shoal_rig.codec import NO_ANSWER, array, compact_string, pack, string
from shoal_rig.shell import until
from support.commands import do
from support.floods import burst, flood, http_get, longest_silence
from support.groups import find_coordinator, with_groups
from support.logins import enter, locked, log_in
from support.requests import insist, produce_frame, write
from support.rig import FAULT, case, connect, frame


def megabytes(cluster, broker):
    return (
        int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{cluster.running[broker].pid}/status").read_text())[1]) // 1000
    )


def growth(cluster, pin):
    """Pins memory on one connection after another, until the broker has grown by 1 GB."""
    before, links = megabytes(cluster, 1), []
    while len(links) < 30:
        links.append(log_in(enter(1, timeout=30), "nobody"))
        with suppress(*NO_ANSWER):
            pin(links[-1])
        time.sleep(0.3)
        if megabytes(cluster, 1) - before > 1000 and not until(5, lambda: megabytes(cluster, 1) - before < 1000):
            grown = megabytes(cluster, 1) - before
            return f"{len(links)} idle connections of a user without rights hold {grown} MB, and the limit is 512 MiB"


@case
def pinned_requests(cluster):
    """A user without rights sends a write of 99 MB, which is denied, with a long poll and one more request right behind it."""
    locked(cluster)
    long_poll, large = (
        frame(1, 4, struct.pack(">iiiibi", -1, 600_000, 1, 1 << 20, 0, 0)),
        produce_frame(bytes(99_000_000)),
    )
    behind = long_poll + frame(3, 1, struct.pack(">i", 1) + string("t"))

    def pin(link):
        link.sendall(memoryview(large)[:-1]), time.sleep(0.2)
        call(link, large[-1:] + (behind if FAULT else b""))
        FAULT or link.sendall(behind)

    return growth(cluster, pin)


@case
def pinned_answers(cluster):
    """A user without rights has 65,000 writes denied in one request, and leaves the last tenth of the 68 MB answer unread."""
    locked(cluster)
    entries = b"".join(string(name * 1020) + struct.pack(">iii", 1, 0, -1) for name in "ab") * 32_500
    request = frame(0, 3, struct.pack(">hhii", -1, -1, 30_000, 65_000) + entries)

    def pin(link):
        link.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        link.sendall(request)
        left = struct.unpack(">i", link.recv(4))[0] - (7_000_000 if FAULT else 0)
        while left > 0 and (piece := link.recv(min(left, 1 << 20))):
            left -= len(piece)

    return growth(cluster, pin)


@case
def free_answers(cluster):
    """A user without rights sends the controller bursts of 100 requests that are cheap to take in, and costly to refuse."""
    locked(cluster, 3)
    target, terms = cluster.controller(), cluster.events().count("became controller")
    good = log_in(enter(target, timeout=60), "good")
    for _ in range(6):
        links = burst(target, 100, 1 if FAULT else 2)
        silence = longest_silence(good, 3)
        [link.close() for link in links]
        if cluster.events().count("became controller") > terms:
            return f"the controller answered nobody for {silence:.1f} s, and was replaced"


def blamed_beside(cluster, target, request):
    """`nobody` floods the target, while `good` writes to t as fast as it is answered."""
    cluster.create("more", "--partitions 12")
    for _ in range(2 * FAULT):
        flood(lambda: log_in(enter(target), "nobody"), request, 50, 20)
    links, end = [log_in(enter(broker, timeout=30), "good") for broker in cluster.running], time.monotonic() + 20
    while time.monotonic() < end:
        any(write(link) == 0 for link in links)
    events = cluster.events()
    blamed = re.search(f"broker {target} lags|demoted", events) or events.count("became controller") > 1
    return (
        blamed
        and f"a healthy broker was sidelined, or the controller was replaced: {re.findall('.*(?:lags|demoted|controller).*', events)}"
    )


@case
def nobody_demotes(cluster):
    """A user without rights keeps asking the controller about 29,000 groups, which takes just under 20 ms each time."""
    locked(cluster, 3)
    groups = b"".join(string(f"{number:x}") for number in range(29_000))
    return blamed_beside(cluster, cluster.controller(), frame(15, 0, struct.pack(">i", 29_000) + groups))


@case
def reader_demotes(cluster):
    """A user who may read one group keeps asking its coordinator for 500,000 offsets, whose answers are built later."""
    locked(cluster, 3)
    do(cluster, "acl allow nobody read --topic t --group g")

    def coordinator():
        error, broker = call(log_in(enter(1), "nobody"), frame(10, 0, string("g"))).take("hi")
        return not error and broker

    indexes = struct.pack(">i", 500_000) + b"".join(struct.pack(">i", number) for number in range(500_000))
    return blamed_beside(
        cluster, until(20, coordinator), frame(9, 1, string("g") + struct.pack(">i", 1) + string("t") + indexes)
    )


def beat(link, group, epoch, topic):
    """ConsumerGroupHeartbeat: the error and the member's epoch."""
    body = b"\0" + compact_string(group) + compact_string("member") + pack("i", epoch) + b"\0\0" + pack("i", 300_000)
    reply = call(link, frame(68, 0, body + b"\2" + compact_string(topic) + b"\0\1\0"))
    error = reply.take("5xh")
    return error, 0 if error else reply.take("8xi")


@case
def assignments_pass_the_limit_of_groups(cluster):
    """1,500 groups of the consumer protocol subscribe to a topic of one partition. It grows to 20,000, and each sends one more heartbeat."""
    cluster.grow(1)
    cluster.create("t", f"--partitions {1 if FAULT else 20_000}")
    do(cluster, "settings set group.consumer.session.timeout.ms=300000")
    link, joined = connect(1, timeout=60), {}
    find_coordinator(link, "g")
    before = memory_mb(cluster.running[1])
    for group in map("group-{}".format, range(1500)):
        error, epoch = insist(lambda: beat(link, group, 0, "t"))
        joined |= {} if error else {group: epoch}
    assert joined
    if FAULT:
        reply = call(link, frame(37, 0, array([string("t") + pack("ii", 20_000, -1)]) + pack("i?", 30_000, False)))
        assert (reply.take("8x0s"), reply.string(), reply.take("h"))[2] == 0
    for group, epoch in joined.items():
        insist(lambda: beat(link, group, epoch, "t"))
        if (grown := memory_mb(cluster.running[1]) - before) > 2200:
            break
    return grown > 1200 and f"the broker grew by {grown} MB, and refused nothing"


@case
def many_groups_freeze_the_health_checks(cluster):
    """30,000 groups have each committed one offset. /metrics/named is scraped once, while /livez is asked again and again."""
    with_groups(cluster, [f"console-consumer-{number:05}" for number in range(30_000 if FAULT else 3000)])
    scrape, waits = threading.Thread(target=http_get, args=("/metrics/named", 200), daemon=True), []
    used = cpu_seconds(cluster.running[1])
    scrape.start()
    while scrape.is_alive() or not waits:
        began = time.monotonic()
        http_get("/livez", 200)
        waits.append(time.monotonic() - began), time.sleep(0.05)
    used = cpu_seconds(cluster.running[1]) - used
    return (
        max(waits) > 4
        and f"/livez did not answer for {max(waits):.0f} s, while the broker used {used:.0f} s of processor"
    )
