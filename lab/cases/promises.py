"""Promises of docs/promises.md that neither the storm nor the audit puts to the test. No known bug lies behind these."""

import json
import os
import re
import signal
import socket
import ssl
import struct
import subprocess
import time
import urllib.request
from collections import Counter
from contextlib import suppress
from http.client import HTTPConnection
from threading import Thread

from accidents import small_disks
from confluent_kafka import Consumer, TopicPartition
from disks import FILLER, files_with, named
from doors import NEW_KEY, call, produce
from quorums import ONE, new_producer, place, put, start, voters
from replicas import in_sync, reassign
from rig import FAULT, HERE, LIBC, ask, case, connect, frame, host, hundred_records, lost
from shoal_rig.codec import about, batch, string
from shoal_rig.shell import sh, until


def status(cluster):
    return json.loads(cluster.cli("status --json").stdout or "{}")


def code(broker, path):
    with suppress(OSError):
        link = HTTPConnection(host(broker), 9094, timeout=4)
        link.request("GET", path)
        return link.getresponse().status


def copies(cluster, topic):
    """The replicas of each partition."""
    rows = [re.split(r"\s\s+", line.strip()) for line in cluster.cli(f"topic describe {topic}").stdout.splitlines()]
    return [[int(broker) for broker in re.findall(r"\d+", row[3])] for row in rows if row[0].isdigit()]


def write_error(broker, records):
    return ask(broker, 0, 3, struct.pack(">hhi", -1, -1, 5000) + about("t", struct.pack(">i", len(records)) + records), 10).partition("h")


def commit(cluster, group, offset):
    def attempt():
        error, broker = ask(next(iter(cluster.running)), 10, 0, string(group)).take("hi")
        body = string(group) + struct.pack(">ihq", -1, 0, -1) + about("t", struct.pack(">qh", offset, 0))
        return not error and ask(broker, 8, 2, body).partition("h") == 0

    return until(30, attempt)


def committed(cluster, group):
    def attempt():
        error, broker = ask(next(iter(cluster.running)), 10, 0, string(group)).take("hi")
        offset, _, error = (-1, 0, error) if error else ask(broker, 9, 1, string(group) + about("t", b"")).partition("qhh")
        return not error and [offset]

    return until(30, attempt)[0]


def writes_beside_a_slow_follower(cluster, sync_ms=0, **harm):
    """For each of ten writes: its error, its wait, and whether that follower was then in sync."""
    _, _, follower = hundred_records(cluster)
    assert cluster.cli("settings set slow.broker.detection.enable=false").returncode == 0
    cluster.sync_ms[follower] = sync_ms
    cluster.harm(follower, **harm), time.sleep(1)
    for acks in (-1, 1) * 5:
        with connect(cluster.leader("t")) as link:
            began = time.monotonic()
            error, wait = call(link, produce(ONE, acks)).partition("h"), time.monotonic() - began
        yield error, wait, follower in in_sync("t", cluster.leader("t"))


@case
def every_copy_syncs_first(cluster):
    """P1 and P4. The syncs of one follower take 300 ms. No write is acknowledged sooner while that follower is in sync."""
    waits = [wait for error, wait, is_in_sync in writes_beside_a_slow_follower(cluster, sync_ms=300) if is_in_sync and not error]
    assert waits, "the follower left at once"
    return min(waits) < 0.3 and f"a write was acknowledged after {min(waits):.3f} s"


@case
def unanswered_writes_are_stored(cluster):
    """P4. Each of 200 clients sends a write with acks=0, and hangs up."""
    leader = hundred_records(cluster)[0]
    for _ in range(200):
        with connect(leader) as link:
            link.sendall(produce(ONE, acks=0))
    return not until(15, lambda: not lost(cluster, "t", 300)) and lost(cluster, "t", 300)


@case
def failed_sync_ends_the_broker(cluster):
    """P8. One sync fails at the leader, and any later one would succeed: of each kind of file in turn."""
    sh(f"cc -shared -fPIC -o {cluster.folder}/harm.so {HERE}/unsynced.c -ldl")
    hundred_records(cluster)
    written = 100
    for number, pattern in enumerate(["*/logs/journal*", "*/metadata/log", "*/logs/[0-9]*", "*/logs/checkpoint*"]):
        rule = cluster.folder / f"{(leader := cluster.leader('t'))}.harm.sync"
        rule.write_text(pattern), cluster.cli(f"topic create other{number}")
        for _ in range(4000):
            written += rule.exists() and cluster.write("t", FILLER)
        assert until(40, lambda: not rule.exists()), f"no file like {pattern} was synced"
        if not until(10, lambda: cluster.running[leader].poll()):
            return f"a sync of {pattern} failed, and the broker goes on"
        cluster.start(leader)
        assert cluster.healthy(35)
    return lost(cluster, "t", written)


@case
def steady_producer_outlives_a_flood(cluster):
    """P13. After sixteen batches of one producer, 200,000 others write once. Then it sends its last batch again."""
    leader = hundred_records(cluster)[0]
    steady = new_producer(leader)[:2]
    batches = [batch(b"k", b"steady", producer=(*steady, sequence)) for sequence in range(17)]
    assert all(put(cluster, "t", records) for records in batches[:16])
    link, ask_for_id = connect(leader, timeout=60), frame(22, 0, struct.pack(">hi", -1, 0))
    with link.makefile("rb") as answers:
        answer = lambda: answers.read(struct.unpack(">i", answers.read(4))[0])
        for _ in range(200):
            link.sendall(ask_for_id * 1000)
            flood = [batch(b"k", b"v", producer=(*struct.unpack_from(">qh", answer(), 10), 0)) for _ in range(1000)]
            link.sendall(b"".join(map(produce, flood))), [answer() for _ in flood]
    assert until(5, lambda: cluster.metrics(leader)["evicted_producers_total"]), "nobody was evicted"
    errors, stored = [write_error(cluster.leader("t"), records) for records in batches[15:]], cluster.read("t").count("steady")
    return (any(errors) or stored != 17) and f"its retry and its next batch got the errors {errors}, and {stored} of 17 are stored"


@case
def writes_need_controller(cluster):
    """P29. Every voter is dead, and the partition's replicas are not. Writes go on, unless the setting forbids that."""
    cluster.grow(5), until(20, lambda: len(voters(cluster, 5)) == 5), cluster.grow(8)
    others = sorted(set(cluster.running) - (dead := voters(cluster, 8)))
    place(cluster, "t", others)
    for setting in ("false", "true"):
        assert cluster.healthy() and cluster.cli(f"settings set writes.need.controller={setting}").returncode == 0
        assert until(30, lambda: voters(cluster, 8) == dead and write_error(others[0], ONE) == 0)
        cluster.end(*dead), time.sleep(10)
        if bool(until(5, lambda: write_error(others[0], ONE) == 0)) == (setting == "true"):
            return f"with writes.need.controller={setting}, writes are {'taken' if setting == 'true' else 'refused'}"
        [cluster.start(broker) for broker in dead]


@case
def cut_off_broker_says_so(cluster):
    """P33, P76 and P82. A leader is cut off from all its peers, and clients and a proxy go on asking it."""
    cluster.segment(3)
    leader, other, third = hundred_records(cluster)
    verdicts = lambda at: [code(at, f"/brokers/{broker}/verdict") for broker in (leader, other, third)]
    said = {"before": (verdicts(other), code(leader, "/readyz"))}
    cluster.cut([leader]), time.sleep(15)
    fetched = ask(leader, 1, 4, struct.pack(">iiiib", -1, 0, 0, 1 << 20, 0) + about("t", struct.pack(">qi", 0, 1 << 20)))
    said["reads and writes are refused"] = bool(fetched.take("i") + fetched.partition("h")), bool(write_error(leader, ONE))
    said["metadata is given"] = bool(until(1, lambda: ask(leader, 3, 1, struct.pack(">i", -1))))
    said["during"] = verdicts(other), verdicts(leader), code(leader, "/readyz"), code(leader, "/livez")
    cluster.mend(), cluster.healthy(), until(10, lambda: code(leader, "/readyz") == 200)
    said["after"] = verdicts(other), code(leader, "/readyz")
    promised = [([200] * 3, 200), (True, True), False, ([410, 200, 200], [503] * 3, 503, 200), ([200] * 3, 200)]
    return list(said.values()) != promised and f"{said}"


@case
def hung_thread_is_not_live(cluster):
    """P76. The data thread alone is stopped, by ptrace."""
    hundred_records(cluster)
    threads = {open(f"{it.path}/comm").read().strip(): int(it.name) for it in os.scandir(f"/proc/{cluster.running[1].pid}/task")}
    assert LIBC.ptrace(0x4206, threads["data"], 0, 0) == LIBC.ptrace(0x4207, threads["data"], 0, 0) == 0  # seize, and interrupt
    began = time.monotonic()
    failed = until(25, lambda: code(1, "/livez") == 503) and time.monotonic() - began
    ready = code(1, "/readyz")
    LIBC.ptrace(17, threads["data"], 0, 0)
    back = until(30, lambda: code(1, "/livez") == 200)
    return not (failed and failed > 9 and ready == 503 and back) and f"/livez failed after {failed} s, /readyz said {ready}, it came back: {back}"


@case
def voters_and_copies_keep_to_racks(cluster):
    """P35, P65 and P67. Three brokers grow to nine, in three racks. Then a voter dies, and its copies are rebuilt."""

    def wrong():
        if max(Counter(broker % 3 for broker in status(cluster)["voters"]).values()) > 2:
            return f"one rack has most of the voters {status(cluster)['voters']}"
        return next((f"the copies {it} share a rack" for it in copies(cluster, "t") if len({broker % 3 for broker in it}) < 3), None)

    cluster.grow(3), cluster.create("t", "--partitions 36"), cluster.grow(9)
    has_share = lambda it: 8 <= it["copies"] <= 16 and 2 <= it["leaders"] <= 6
    if not until(120, lambda: (seen := status(cluster))["health"] == "healthy" and all(map(has_share, seen["brokers"]))):
        return f"the shares of leaders and copies are {[(it['leaders'], it['copies']) for it in status(cluster)['brokers']]}"
    if found := wrong():
        return found
    cluster.cli("settings set rebuild.after.ms=5000"), cluster.end(dead := status(cluster)["voters"][0])
    if not until(40, lambda: dead not in (seen := status(cluster)["voters"]) and len(seen) == 5):
        return "the dead voter was not replaced in 40 s"
    assert until(90, lambda: not any(dead in it for it in copies(cluster, "t"))), "its copies were not rebuilt"
    return wrong()


@case
def removed_copy_waits_for_a_leader(cluster):
    """P43. A partition moves, and its new brokers die at once. The old log must stay until they are back, and then go."""
    cluster.grow(5), until(20, lambda: len(voters(cluster, 5)) == 5)
    place(cluster, "t", [1, 2])
    assert put(cluster, "t", named("kept")) and all(put(cluster, "t", FILLER) for _ in range(400))
    in_segments = lambda: [file for file in files_with(cluster, 1, "kept") if file.name[0].isdigit()]
    assert until(40, in_segments) and reassign("t", [4, 5]) and until(60, lambda: cluster.layout("t")[1] == [4, 5])
    cluster.end(4, 5), time.sleep(40)
    if not in_segments():
        return "the removed copy was deleted while the partition had no leader"
    cluster.start(4), cluster.start(5)
    assert cluster.healthy()
    return lost(cluster, "t", 401) or not until(90, lambda: not in_segments()) and "the removed copy is still there after 90 s"


@case
def offsets_expire_when_told(cluster):
    """P57. Offsets are kept for a minute. One group has no member, and the other's member stays for 80 s."""
    hundred_records(cluster)
    assert cluster.cli("settings set offsets.retention.minutes=1").returncode == 0
    member = Consumer({"bootstrap.servers": host(1), "group.id": "staying", "enable.auto.commit": False, "log_level": 0})
    member.subscribe(["t"])
    assert until(30, lambda: (member.poll(0.1), member.assignment())[1])
    member.commit(offsets=[TopicPartition("t", 0, 7)], asynchronous=False)
    assert commit(cluster, "empty", 7)
    seen = []
    for seconds in (45, 35):
        until(seconds, lambda: member.poll(0.1) and None), seen.append([committed(cluster, group) for group in ("empty", "staying")])
    member.close(), time.sleep(45)
    if seen[0] != [7, 7] or seen[1][1] != 7 or committed(cluster, "staying") != 7:
        return f"an offset went early: {seen}, and 45 s after the member left {committed(cluster, 'staying')}"
    return not until(130, lambda: committed(cluster, "empty") == committed(cluster, "staying") == -1) and "the offsets did not expire"


@case
def offsets_gain_copies(cluster):
    """P58. A group commits on a cluster of one, which grows to three and then loses the first."""
    cluster.grow(1), cluster.create("t")
    assert commit(cluster, "g", 7)
    cluster.grow(3)
    if not until(90, lambda: {len(it) for it in copies(cluster, "__consumer_offsets")} == {3} and cluster.healthy(1)):
        return f"its partitions have {Counter(map(len, copies(cluster, '__consumer_offsets')))} copies"
    if any(cluster.cli(words).returncode == 0 for words in ("topic set __consumer_offsets cleanup.policy=delete", "topic delete __consumer_offsets --yes")):
        return "the topic was changed or deleted"
    assert until(20, lambda: len(voters(cluster, 3)) == 3)
    time.sleep(2), cluster.end(1)
    return committed(cluster, "g") != 7 and "the offset is gone"


@case
def overload_refuses_nothing(cluster):
    """P62. Every disk takes 50 ms to sync, and 200 connections write 500 kB each as fast as they are answered, with shedding on."""
    cluster.sync_ms = dict.fromkeys((1, 2, 3), 50)
    leader, errors, records = hundred_records(cluster)[0], [], batch(b"k", b"v" * 500_000)
    assert cluster.cli("settings set load.shedding.enable=true").returncode == 0

    def write():
        with connect(leader, timeout=120) as link:
            for _ in range(6):
                errors.append(call(link, produce(records)).partition("h"))

    threads = [Thread(target=write) for _ in range(200)]
    [it.start() for it in threads], [it.join() for it in threads]
    end = ask(cluster.leader("t"), 2, 1, struct.pack(">i", -1) + about("t", struct.pack(">q", -1))).partition("hqq")[2]
    return (errors != [0] * 1200 or end != 1300) and f"1,200 writes were answered with {dict(Counter(errors))}, and {end - 100} are stored"


@case
def alerts_fire_on_their_faults(cluster):
    """P77. A real Prometheus has the rules without their waits. Eleven alerts must each follow their fault, and none a calm."""
    cluster.segment(3)
    rules = re.sub(r"\n +for: \w+", "", (HERE.parents[1] / "deploy/alerts.yaml").read_text())
    scrape = {"job_name": "shoal", "static_configs": [{"targets": [f"{host(broker)}:9094" for broker in (1, 2, 3)]}]}
    config = {"global": {"scrape_interval": "1s", "evaluation_interval": "1s"}, "rule_files": ["rules"], "scrape_configs": [scrape]}
    (cluster.folder / "rules").write_text(rules), (cluster.folder / "prometheus.yml").write_text(json.dumps(config))
    subprocess.Popen(["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=series"], cwd=cluster.folder, stderr=subprocess.DEVNULL)
    opener, silent = urllib.request.build_opener(urllib.request.ProxyHandler({})), []

    def firing():
        alerts = json.load(opener.open("http://127.0.0.1:9090/api/v1/alerts", timeout=5))["data"]["alerts"]
        return {alert["labels"]["alertname"].removeprefix("Shoal") for alert in alerts}

    def expect(*names):
        until(40, lambda: firing() >= set(names)), silent.extend(set(names) - firing())

    small_disks(cluster, 3, 400)
    hundred_records(cluster), place(cluster, "single", [3]), time.sleep(12)
    if firing():
        return f"{firing()} on a cluster that is well"
    cluster.harm(2, clock_s=600), expect("ClockWrong"), cluster.harm(2)
    cluster.harm(2, delay_ms=-1, thread=b"journal"), expect("BrokerStalled", "BrokerDemoted"), cluster.harm(2), cluster.healthy()
    cluster.cut([3]), expect("BrokerCutOff", "BrokerDown", "PartitionsOffline", "PartitionsShort"), cluster.mend(), cluster.healthy()
    os.system(f"cat /dev/zero > {cluster.data(2)}/filler 2> /dev/null"), [cluster.write("t", FILLER) for _ in range(300)]
    expect("DiskFilling", "DiskFull"), os.remove(cluster.data(2) / "filler")
    cluster.end(2, 3), expect("NoController"), cluster.end(1), expect("NotScraped")
    return silent and f"{silent} did not fire"


@case
def up_keeps_its_data(cluster):
    """P80. `shoal up` is run twice on one folder, with `shoal bench` in between. Then comes `shoal demo`."""
    run = lambda words, **how: subprocess.run([cluster.shoal, *words.split()], cwd=cluster.folder, text=True, capture_output=True, **how)
    for first in (True, False):
        up = subprocess.Popen([cluster.shoal, "up"], cwd=cluster.folder, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        assert run("status --wait 60 --expect 3").returncode == 0
        if first:
            assert run("topic create t").returncode == run("produce t", input="kept\n").returncode == 0
            if (ran := run("bench --seconds 3 --warm-up 1 --rate 1000 --threads 2")).returncode:
                return f"shoal bench: {ran.stdout} {ran.stderr}"
        elif run("consume t").stdout != "kept\n":
            return "the record is gone"
        up.send_signal(signal.SIGINT), up.wait(30)
    return (ran := run("demo --seconds 15 --rate 1000")).returncode and f"shoal demo: {ran.stdout} {ran.stderr}"


@case
def peers_need_the_secret(cluster):
    """P83. Brokers come with another secret and with none. Then all that a member ever sent to a peer's port is sent again."""
    cluster.segment(4)
    tap, sent = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3)), {}
    tap.setsockopt(socket.SOL_SOCKET, 33, 1 << 27), tap.bind(("v3", 0))
    cluster.grow(3), cluster.create("t"), put(cluster, "t", named("cargo"))
    cluster.stop(3), tap.settimeout(0)
    with suppress(BlockingIOError):
        while packet := tap.recv(1 << 17):
            if packet[0] == 0x45 and packet[12:16] == socket.inet_aton(host(3)) and packet[22:24] == struct.pack(">H", 9093):
                body = packet[28:] if packet[9] == 17 else packet[20 + (packet[32] >> 4) * 4:]
                sent.setdefault((packet[9], socket.inet_ntoa(packet[16:20]), packet[20:22]), []).append(body)
    assert {protocol for protocol, *_ in sent} == {6, 17}, "nothing was recorded"
    time.sleep(3)
    before, secret = cluster.events(), cluster.environment["SHOAL_CLUSTER_SECRET"]
    for (protocol, address, _), pieces in sent.items():
        with suppress(OSError), socket.socket(type=socket.SOCK_STREAM if protocol == 6 else socket.SOCK_DGRAM) as link:
            link.settimeout(2), link.connect((address, 9093))
            [(link.sendall(piece), time.sleep(0.002)) for piece in pieces]
    if any(secret.encode() in b"".join(pieces) for pieces in sent.values()):
        return "the secret crossed the network"
    cluster.environment["SHOAL_CLUSTER_SECRET"] = "another-secret-0123456789abcdef0123"
    start(cluster, 4), time.sleep(8), cluster.end(4)
    del cluster.environment["SHOAL_CLUSTER_SECRET"]
    start(cluster, 4), time.sleep(8), cluster.end(4)
    news = [line for line in cluster.events().removeprefix(before).splitlines() if re.search(r"\b[34] (joined|returned|is back|registered)", line)]
    states = [it["state"] for it in status(cluster)["brokers"]]
    return (news or len(states) != 3 or states.count("up") != 2) and f"the brokers are {states}, after {news}"


@case
def certificates_are_demanded(cluster):
    """P84. A client comes without TLS, and a broker with another authority's certificate. Then a certificate is renewed."""
    names = ",".join(f"IP:{host(broker)}" for broker in range(1, 5))

    def issue(authority, name, subject):
        sh(f"cd {cluster.folder} && {NEW_KEY} -subj /CN={subject} -CA {authority}.crt -CAkey {authority}.key -addext subjectAltName={names}"
           f" -addext basicConstraints=CA:FALSE -keyout new.key -out new.crt && cat new.key new.crt > new.pem && mv new.pem {name}.pem")

    def subject(broker):
        with ssl.create_default_context(cafile=cluster.folder / "ours.crt").wrap_socket(connect(broker), server_hostname=host(broker)) as link:
            return link.getpeercert()["subject"][0][0][1]

    for authority in ("ours", "theirs"):
        sh(f"cd {cluster.folder} && {NEW_KEY} -subj /CN={authority} -keyout {authority}.key -out {authority}.crt"), issue(authority, authority, "first")
    cluster.environment.update(SHOAL_TLS_CERT=f"{cluster.folder}/ours.pem", SHOAL_TLS_PEER_CA=f"{cluster.folder}/ours.crt")
    os.environ.update(SHOAL_TLS_CA=f"{cluster.folder}/ours.crt")
    tap, heard = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(3)), bytearray()
    tap.setsockopt(socket.SOL_SOCKET, 33, 1 << 27), tap.settimeout(0)
    cluster.grow(3), cluster.create("t")
    assert cluster.cli("produce t", "<a secret cargo>\n").returncode == 0
    with suppress(BlockingIOError):
        while True:
            heard += tap.recv(1 << 17)
    if b"<a secret cargo>" in heard or until(2, lambda: ask(1, 18, 0, b"", 1).take("h") == 0):
        return "a record crossed the network in the clear, or a client was served without TLS"
    start(cluster, 4, tls_cert=cluster.folder / "theirs.pem"), time.sleep(8), cluster.end(4)
    del cluster.environment["SHOAL_TLS_CERT"], cluster.environment["SHOAL_TLS_PEER_CA"]
    start(cluster, 4), time.sleep(8), cluster.end(4)
    if len(status(cluster)["brokers"]) != 3:
        return "a broker joined without a certificate of the authority"
    issue("ours", "ours", "second"), time.sleep(3)
    return {subject(broker) for broker in (1, 2, 3)} != {"second"} and "3 s later the old certificate is still shown"


@case
def commit_arrives_late(cluster):
    """P55. A commit's packets are lost for a second. Its client closes that connection, and has a later commit confirmed."""
    cluster.segment(3), cluster.grow(3), cluster.create("t")
    undone = 0
    for offset in range(10, 110, 10):
        assert commit(cluster, "g", offset)
        with connect(coordinator := ask(1, 10, 0, string("g")).take("hi")[1]) as link:
            FAULT and cluster.drop(coordinator, f"tcp sport {link.getsockname()[1]}")
            link.sendall(frame(8, 2, string("g") + struct.pack(">ihq", -1, 0, -1) + about("t", struct.pack(">qh", offset + 1, 0))))
            time.sleep(1)
        assert commit(cluster, "g", offset + 2)
        cluster.mend(), time.sleep(3)
        undone += committed(cluster, "g") != offset + 2
    return undone and f"{undone} of 10 confirmed commits were undone by an earlier one"
