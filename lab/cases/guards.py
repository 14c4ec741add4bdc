"""Guards, and unusual input from ordinary clients. Two cases take a broker to about 2.4 GB."""

import base64
import gzip
import os
import random
import re
import socket
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from doors import NEW_KEY, PASSWORD, VERSIONS, dead, dial, do, enter, locked, login, trusting
from rig import FAULT, case, connect, frame, host
from shoal_rig.broker import cpu_seconds, memory_mb
from shoal_rig.client import call
from shoal_rig.codec import (
    NO_ANSWER,
    TRANSACTIONAL,
    about,
    array,
    batch_of,
    blob,
    compact_string,
    crc32c,
    pack,
    sized,
    string,
    unsigned,
)
from shoal_rig.shell import sh, until
from tokens import Provider, present, text

AGAIN = (14, 15, 16, 51)


def insist(ask):
    """The first answer that does not say to ask again. Its first field is the error."""
    for _ in range(200):
        if (answer := ask())[0] not in AGAIN:
            break
        time.sleep(0.05)
    return answer


def coordinator(link, key, kind=0):
    def ask():
        reply = call(link, frame(10, 1, string(key) + pack("b", kind)))
        return reply.take("4xh"), reply.string(), reply.take("i")

    return insist(ask)[2]


def commit(link, group, partitions, note="", topic="t"):
    entries = array([pack("iq", index, 0) + string(note) for index in partitions])
    request = frame(8, 2, string(group) + pack("i", -1) + string("") + pack("q", -1) + array([string(topic) + entries]))
    return insist(lambda: (call(link, request).partition("h"),))[0]


def init(link, name):
    """The producer's id and epoch."""
    coordinator(link, name, 1)
    error, *producer = insist(lambda: call(link, frame(22, 0, string(name) + pack("i", 60_000))).take("4xhqh"))
    assert error == 0, error
    return producer


def begin(link, name, producer):
    def ask():
        reply = call(link, frame(24, 0, string(name) + pack("qh", *producer) + about("t", b"")))
        return (reply.take("i") or reply.partition("h"),)

    assert insist(ask) == (0,)


def send(link, records, name=None):
    body = (string(name) if name else pack("h", -1)) + pack("hi", -1, 5000) + about("t", blob(records))
    return call(link, frame(0, 7, body)).partition("h")


def lock_after_use(cluster):
    """`billing` owns the transactional id `invoices`. `other` may write to the same topic, and has an id of its own."""
    cluster.grow(1)
    cluster.create("t")
    if FAULT:
        init(connect(1), "invoices")
    cluster.stop(1)
    cluster.environment.update(SHOAL_SASL="true", SHOAL_ADMIN_PASSWORD=PASSWORD)
    os.environ.update(SHOAL_USER="admin", SHOAL_PASSWORD=PASSWORD)
    cluster.start(1)
    assert cluster.healthy()
    for user, name in (("billing", "invoices"), ("other", "own")):
        for words in (
            f"user set {user}",
            f"acl allow {user} write --topic t",
            f"acl allow {user} write --transactional-id {name}",
        ):
            do(cluster, words)
    return login(connect(1), "billing"), login(connect(1), "other")


@case
def other_user_writes_into_a_transaction(cluster):
    """A transactional id was used once before the cluster got logins. Its application starts anew under its own user. Another user, who has no right on that id, writes under its producer id."""
    billing, other = lock_after_use(cluster)
    producer = init(billing, "invoices")
    begin(billing, "invoices", producer)

    def write(link, name, value, first):
        return send(link, batch_of([(None, value)], 0, (*producer, first), TRANSACTIONAL), name)

    assert write(billing, "invoices", b"own", 0) == 0
    error = write(other, "own", b"foreign", 1)
    assert call(billing, frame(26, 0, string("invoices") + pack("qh?", *producer, True))).take("4xh") == 0
    assert until(10, lambda: "own" in cluster.read("t"))
    return (
        "foreign" in cluster.read("t")
        and f"another user's write got error {error}, and was committed with the transaction"
    )


@case
def other_user_fences_a_transactional_id_for_good(cluster):
    """As above, but the other user sends one plain batch with that producer id and the highest epoch. The application then restarts three times."""
    billing, other = lock_after_use(cluster)
    send(other, batch_of([(None, b"foreign")], 0, (init(billing, "invoices")[0], 32767, 0)))
    errors = []
    for _ in range(3):
        begin(billing, "invoices", producer := init(billing, "invoices"))
        errors.append(send(billing, batch_of([(None, b"own")], 0, (*producer, 0), TRANSACTIONAL), "invoices"))
    return any(errors) and f"the owner's writes after each restart got the errors {errors}"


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
    coordinator(link, "g")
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


def get(path, seconds=60, user=None, source="127.0.0.1", scheme="Basic"):
    login = f"Authorization: {scheme} {base64.b64encode(f'{user}:{PASSWORD}'.encode()).decode()}\r\n" if user else ""
    with dial(1, 9094, seconds, source) as link:
        link.sendall(f"GET {path} HTTP/1.0\r\n{login}\r\n".encode())
        return link.makefile("rb").read().decode()


def with_groups(cluster, groups):
    """One broker, at which each of these groups has committed an offset."""
    cluster.grow(1)
    cluster.create("t")
    coordinator(connect(1), "g")

    def fill(first):
        link = connect(1, timeout=30)
        return all(commit(link, group, [0]) == 0 for group in groups[first::30])

    with ThreadPoolExecutor(30) as pool:
        assert all(pool.map(fill, range(30)))


def failure_of_backup(cluster):
    made = cluster.cli(f"backup --to {cluster.folder}/backups", seconds=200)
    return (
        made.returncode
        and f"the backup ended with {made.returncode}: {' '.join(made.stderr.strip().splitlines()[-1:])}"
    )


@case
def short_group_names_stop_every_backup(cluster):
    """8,000 groups with names of four characters have each committed one offset. Then a backup is made. The control's names have eight."""
    with_groups(cluster, [f"{number:0{4 if FAULT else 8}}" for number in range(8000)])
    return failure_of_backup(cluster)


@case
def many_groups_freeze_the_health_checks(cluster):
    """30,000 groups have each committed one offset. /metrics/named is scraped once, while /livez is asked again and again."""
    with_groups(cluster, [f"console-consumer-{number:05}" for number in range(30_000 if FAULT else 3000)])
    scrape, waits = threading.Thread(target=get, args=("/metrics/named", 200), daemon=True), []
    used = cpu_seconds(cluster.running[1])
    scrape.start()
    while scrape.is_alive() or not waits:
        began = time.monotonic()
        get("/livez", 200)
        waits.append(time.monotonic() - began), time.sleep(0.05)
    used = cpu_seconds(cluster.running[1]) - used
    return (
        max(waits) > 4
        and f"/livez did not answer for {max(waits):.0f} s, while the broker used {used:.0f} s of processor"
    )


@case
def large_groups_stop_every_backup(cluster):
    """Sixty groups have committed an offset in each of 10,000 partitions, which is a quarter of a broker's room for groups. Then a backup is made."""
    cluster.grow(1)
    cluster.create("t", "--partitions 10000")
    link = connect(1, timeout=30)
    coordinator(link, "g")
    for number in range(60 if FAULT else 40):
        assert commit(link, f"group-{number}", range(10_000)) == 0
    return failure_of_backup(cluster)


@case
def large_group_cannot_be_restored(cluster):
    """One group commits 9,000 offsets with 4,000 bytes of metadata, a thousand at a time. A backup succeeds, and is restored into a new cluster."""
    cluster.grow(1)
    cluster.create("t", "--partitions 9000")
    link = connect(1, timeout=30)
    coordinator(link, "g")
    assert send(link, batch_of([(None, b"before")])) == 0
    for first in range(0, 9000, 1000):
        assert commit(link, "g", range(first, first + 1000), "x" * (4000 if FAULT else 3000)) == 0
    made = cluster.cli(f"backup --to {cluster.folder}/backups", seconds=80)
    assert made.returncode == 0, made.stderr
    cluster.end(1), cluster.wipe(1)
    cluster.size = 0
    cluster.grow(1)
    for _ in range(2):
        if (restored := cluster.cli(f"restore --from {cluster.folder}/backups", seconds=90)).returncode == 0:
            return None
    error = send(connect(1), batch_of([(None, b"after")]))
    return f"two restores failed ({restored.stderr.strip().splitlines()[-1]}), and a write gets error {error}"


@case
def config_value_forges_an_audit_line(cluster):
    """A user who may change one topic's configs gives one a value with a line break."""
    locked(cluster)
    do(cluster, "acl allow good alter-configs --topic t")
    forged = '2027-01-08T05:00:00.000000Z  INFO audit: "User:admin" at 10.0.0.7 reads the credentials of all users'
    value = f"0:1\n{forged}\n\x1b[2J" if FAULT else "0:1"
    change = array(
        [pack("b", 2) + string("t") + array([string("leader.replication.throttled.replicas") + b"\0" + string(value)])]
    )
    call(login(enter(1), "good"), frame(44, 0, change + b"\0"))
    time.sleep(2)
    pages = {
        "the log": (cluster.folder / "1.log").read_text(),
        "shoal events": cluster.events(),
        "shoal topic settings": do(cluster, "topic settings t"),
    }
    fooled = [name for name, page in pages.items() if forged in map(str.strip, page.splitlines()) or "\x1b[2J" in page]
    return fooled and f"the user's own line, or its escape code, is in: {', '.join(fooled)}"


@case
def short_key_lets_a_stranger_end_the_broker(cluster):
    """Beside its good key, the provider lists an Ed25519 key that is one byte short. A stranger names it in a token that nobody has signed."""
    provider = Provider(cluster)
    provider.published.append(
        {"kty": "OKP", "crv": "Ed25519", "kid": "odd", "x": text(bytes(range(31 if FAULT else 32)))}
    )
    locked(cluster, tls=True)
    assert present(enter(1), provider.token()) == "in"
    assert present(enter(1), provider.token(kid="odd", alg="EdDSA")) != "in"
    time.sleep(2)
    return dead(cluster) and "the broker ended: " + " ".join(
        re.findall(r"panicked.*\n(.*)", (cluster.folder / "1.log").read_text())
    )


@case
def pages_show_lag_to_a_denied_host(cluster):
    """A user may describe a group, but from one address not the topic in which that lags."""
    locked(cluster)
    coordinator(link := login(enter(1), "admin"), "g")
    assert commit(link, "payroll", [0]) == 0
    for words in ("--cluster", "--group *", "--topic t"):
        do(cluster, f"acl allow good describe {words}")
    do(cluster, "acl deny good describe --topic t --host 127.0.0.77")

    def with_lag(source):
        paths = "/overview.json", "/group.json?group=payroll"
        return [path for path in paths if '"lag":1' in get(path, user="good", source=source)]

    assert until(20, lambda: len(with_lag("127.0.0.78")) == 2)
    return (shown := with_lag("127.0.0.77")) and f"the topic's lag is in {' and '.join(shown)}"


@case
def pages_show_groups_to_a_denied_host(cluster):
    """A user may describe all groups, but not from one address. From there it asks for the overview and the named metrics."""
    locked(cluster)
    link = login(enter(1), "admin")
    coordinator(link, "g")
    assert commit(link, "payroll", [0]) == 0
    for words in ("allow good describe --cluster", "allow good describe --group *", "allow good describe --topic t"):
        do(cluster, f"acl {words}")
    do(cluster, "acl deny good describe --group payroll" + " --host 127.0.0.77" * FAULT)

    def page(path):
        return get(path, user="good", source="127.0.0.77")

    assert " 403 " in page("/group.json?group=payroll")
    page("/overview.json"), time.sleep(2)
    shown = [path for path in ("/overview.json", "/metrics/named") if "payroll" in page(path)]
    return shown and f"the group and its lag are in {' and '.join(shown)}"


def longest_silence(cluster, broker, work):
    """Does the work, and says so if that leaves another user of the broker without an answer for 3 s."""
    link, thread, waits = login(enter(broker, timeout=120), "good"), threading.Thread(target=work, daemon=True), [0]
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


def quietly(link, request):
    try:
        return call(link, request)
    except NO_ANSWER:
        return None


@case
def one_offset_delete_stalls_the_coordinator(cluster):
    """A user's classic group has 15 members whose subscriptions list 800,000 names each, within all limits. It sends one small OffsetDelete."""
    locked(cluster, 3)
    do(cluster, "acl allow nobody all --group g")
    home = coordinator(login(enter(1), "nobody"), "g")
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
    assert insist(lambda: (call(login(enter(home), "nobody"), join).take("h"),)) == (0,)
    members = [login(enter(home), "nobody") for _ in range(14)]
    for member in members:
        member.sendall(join), time.sleep(0.2)
    time.sleep(2)
    link = login(enter(home, timeout=120), "nobody")
    return longest_silence(cluster, home, lambda: quietly(link, frame(47, 0, string("g") + about("t", b""))))


@case
def new_topics_stall_a_group_with_patterns(cluster):
    """2,000 members of one group subscribe by a pattern that matches nothing yet. Then 20,000 such topics are made, and one member sends a heartbeat. In the control the topics come first."""
    locked(cluster)
    (
        do(cluster, "acl allow nobody all --group g --topic x*"),
        do(cluster, "settings set group.consumer.session.timeout.ms=300000"),
    )
    link = login(enter(1, timeout=120), "nobody")
    coordinator(link, "g")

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


def sealed(body, count, codec, later_ms=0):
    stamp = int(time.time() * 1000)
    rest = pack("hiqqqhii", codec, count - 1, stamp, stamp + later_ms, -1, -1, -1, count) + body
    return pack("qiibI", 0, len(rest) + 9, -1, 2, crc32c(rest)) + rest


@case
def bad_lz4_block_stops_consumers(cluster):
    """One LZ4 batch ends in a match and one literal. The block format demands five literals, and the reference decoder refuses it. librdkafka then reads the topic."""
    from confluent_kafka import Consumer, TopicPartition

    cluster.grow(1)
    cluster.create("t")
    plain = sized(b"\0\0\0" + sized(b"key") + sized(b"a value that ends in zeros" + bytes(20)) + b"\0")
    tail = 1 if FAULT else 12
    literals = plain[: -8 - tail]
    block = bytes([0xF4, len(literals) - 15]) + literals + b"\1\0" + bytes([tail << 4]) + bytes(tail)
    error = send(
        connect(1), sealed(bytes.fromhex("04224d18604082") + struct.pack("<I", len(block)) + block + bytes(4), 1, 3)
    )
    assert (FAULT or error == 0) and send(connect(1), batch_of([(None, b"later")])) == 0
    consumer, troubles = Consumer({"bootstrap.servers": f"{host(1)}:9092", "group.id": "g", "log_level": 0}), set()
    consumer.assign([TopicPartition("t", 0, 0)])

    def has_read():
        message = consumer.poll(0.2)
        troubles.update([message.error().str()] if message is not None and message.error() else [])
        return message is not None and message.value() == b"later"

    return (
        not until(20, has_read)
        and f"the batch got error {error}, and the record behind it was not read in 20 s: {troubles}"
    )


@case
def deleted_groups_leave_no_audit_line(cluster):
    """A user deletes forty groups. It resets each connection a moment after its request, and reads no answer."""
    locked(cluster, 3)
    do(cluster, "acl allow good delete --group *")
    links = {broker: login(enter(broker), "admin") for broker in cluster.running}
    groups = {group: coordinator(links[1], group) for group in map("payroll-{:02}".format, range(40))}
    for number, (group, home) in enumerate(groups.items()):
        assert commit(links[home], group, [0]) == 0
        with login(enter(home), "good") as link:
            link.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            link.sendall(frame(42, 0, array([string(group)])))
            time.sleep(number / 100_000) if FAULT else link.recv(100, socket.MSG_PEEK) and time.sleep(0.3)
    time.sleep(3)
    left, logs = do(cluster, "group list"), "".join((cluster.folder / f"{broker}.log").read_text() for broker in links)
    gone = [group for group in groups if group not in left]
    untold = [group for group in gone if group not in logs]
    return untold and f"{len(gone)} groups were deleted, and no broker's log names {len(untold)} of them"


@case
def denial_by_kafkas_name_for_a_certificate_does_not_bind(cluster):
    """Everybody may write to t, but for one certificate whose subject has an e-mail address. The denial names it as RFC 2253 and Kafka do."""
    cluster.environment.update(SHOAL_TLS_CLIENT_CA=f"{cluster.folder}/ca.crt")
    locked(cluster, tls=True)
    mail = "ops@example.com"
    subject, name = ("/CN=app", "CN=app")
    if FAULT:
        subject, name = (
            f"{subject}/emailAddress={mail}",
            f"1.2.840.113549.1.9.1=#16{len(mail):02x}{mail.encode().hex()},{name}",
        )
    sh(
        f"cd {cluster.folder} && {NEW_KEY} -subj {subject} -CA ca.crt -CAkey ca.key -addext basicConstraints=CA:FALSE -keyout app.key -out app.crt && cat app.crt app.key > app.pem"
    )
    rules = [
        pack("b", 2) + string("t") + pack("b", 3) + string(f"User:{user}") + string("*") + pack("bb", 4, kind)
        for user, kind in ((name, 2), ("*", 3))
    ]
    if call(login(enter(1), "admin"), frame(30, 1, array(rules))).take("8xh"):
        return None  # An ACL that could never match may be refused.
    error = send(trusting(chain=f"{cluster.folder}/app.pem").wrap_socket(dial(1)), batch_of([(None, b"v")]))
    return error == 0 and "the denied client's write was stored"


@case
def recompression_takes_gigabytes(cluster):
    """A topic has compression.type=zstd at level 22. Three connections each send one gzip batch of 65 kB, which holds 63 MiB of zeros."""
    cluster.grow(1)
    cluster.create("t")
    configs = {"compression.type": "zstd", "compression.zstd.level": "22" if FAULT else "3"}
    change = (
        pack("b", 2) + string("t") + array([string(name) + b"\0" + string(value) for name, value in configs.items()])
    )
    call(connect(1), frame(44, 0, array([change]) + b"\0"))
    records = sealed(gzip.compress(sized(b"\0\0\0" + sized(None) + sized(bytes(63 << 20)) + b"\0")), 1, 1)
    threads = [threading.Thread(target=send, args=(connect(1, timeout=100), records)) for _ in range(3)]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    peak = int(re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{cluster.running[1].pid}/status").read())[1]) // 1024
    return peak > 2000 and f"three requests of {len(records) // 1000} kB took the broker to {peak} MB"


@case
def searches_by_time_take_the_data_thread(cluster):
    """A user stores one gzip batch of 50 kB in each of 40 partitions; its first record has 24 million headers. On one connection it keeps asking for the second record by time, while another user writes."""
    locked(cluster)
    cluster.create("x", "--partitions 40")
    do(cluster, "acl allow nobody write --topic x")

    def record(step, headers):
        return sized(bytes([0, 2 * step, 2 * step, 1, 1]) + unsigned(2 * headers) + b"\0\1" * headers)

    records, link = (
        sealed(gzip.compress(record(0, 24_000_000 if FAULT else 1) + record(1, 0)), 2, 1, 1),
        login(enter(1, timeout=60), "nobody"),
    )
    for index in range(40):
        call(link, frame(0, 7, pack("hhi", -1, -1, 5000) + about("x", blob(records), index)))
    time.sleep(3)
    search = frame(
        2, 1, pack("i", -1) + array([string("x") + array([pack("i", index) + records[35:43] for index in range(40)])])
    )
    end, writer, waits = time.monotonic() + 20, login(enter(1, timeout=60), "good"), []
    threading.Thread(
        target=lambda: [quietly(link, search) for _ in iter(lambda: time.monotonic() < end, False)], daemon=True
    ).start()
    while (began := time.monotonic()) < end:
        send(writer, batch_of([(None, b"v")]))
        waits.append(time.monotonic() - began), time.sleep(0.01)
    median, named = sorted(waits)[len(waits) // 2], "nobody" in cluster.cli("status --load").stdout
    return (
        median > 0.15
        and f"the other user's median write took {median * 1000:.0f} ms, and status --load {'names' if named else 'does not name'} the cause"
    )


@case
def one_slow_clock_lets_an_expired_token_in(cluster):
    """One broker's clock is two hours behind those of the other two. It is shown a token that expired an hour ago."""
    provider = Provider(cluster)
    leader = locked(cluster, 3, tls=True)
    cluster.harm(leader, clock_s=-7200 if FAULT else 0)
    time.sleep(15)
    link = enter(leader)
    if present(link, provider.token(exp=int(time.time()) - 3600)) == "in":
        known = re.search(r".*clock.*", cluster.events())
        return f"the token was taken, and its write got error {send(link, batch_of([(None, b'v')]))}; events: {known and known[0]}"


@case
def withdrawn_last_key_goes_on_working(cluster):
    """The provider withdraws its only key, and lists no other yet. An unknown key makes the broker fetch the list again."""
    provider = Provider(cluster)
    locked(cluster, tls=True)
    assert present(enter(1), provider.token()) == "in"
    provider.published[:] = [] if FAULT else [provider.make_key("second")]
    present(enter(1), provider.token(kid="unknown"))
    time.sleep(10)
    return (
        present(enter(1), provider.token(jti="new")) == "in"
        and "a new token of the withdrawn key was taken after the list was fetched"
    )


@case
def one_visitor_shuts_the_others_out(cluster):
    """A user who may describe the cluster asks for eight pages, and spells `Basic` in another case each time. Then admin asks for the named metrics."""
    locked(cluster)
    do(cluster, "acl allow good describe --cluster")
    for scheme in "Basic basic BASIC bASIC BAsic BaSic BasIc BasiC".split():
        get("/metrics/named", user="good", scheme=scheme if FAULT else "Basic")
    page = get("/metrics/named", user="admin")
    return " 200 " not in page.splitlines()[0] and f"admin got {page.splitlines()[0]}"


@case
def leader_without_the_listener_is_described(cluster):
    """The leader of t lacks a listener that the others have. A client of that listener asks Metadata and DescribeTopicPartitions."""
    cluster.flags = {broker: f"--listener outside=PLAINTEXT://{host(broker)}:9095" for broker in (1, 2, 3)[: 3 - FAULT]}
    cluster.grow(3) if not FAULT else form_without_waiting(cluster)
    call(
        connect(1),
        frame(
            19,
            2,
            array([string("t") + pack("ih", -1, -1) + array([pack("5i", 0, 3, 3, 1, 2)]) + array([])])
            + pack("i?", 9000, False),
        ),
    )
    assert until(10, lambda: cluster.leader("t") == 3)
    reply = call(connect(1, 9095), frame(75, 0, b"\0\2" + compact_string("t") + b"\0" + pack("ib", 100, -1) + b"\0"))
    leader = reply.take("34xi")
    assert leader in (3, -1)
    return FAULT and leader == 3 and "broker 3 is told as the leader, though these clients are never told of it"


def form_without_waiting(cluster):
    cluster.size = 3
    for broker in (1, 2, 3):
        cluster.harm(broker), cluster.start(broker)
    cluster.found(), cluster.healthy(8)
