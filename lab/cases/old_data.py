"""Old records: tiered topics, retention and compaction."""

import ctypes
import hashlib
import hmac
import http.client
import json
import select
import shutil
import signal
import socket
import subprocess
import threading
import time
from contextlib import suppress

from accidents import fill_by_writing, small_disks
from confluent_kafka import Consumer, Producer, TopicPartition
from doors import do
from quorums import place, put
from folders import TARGET
from rig import FAULT, HERE, ask, call, case, connect, frame, host
from shoal_rig.broker import memory_mb
from shoal_rig.codec import NO_ANSWER, about, batch, blob, compact_string, listing, pack
from shoal_rig.shell import sh, until
from tiers import TIERED, await_cold, fill, local_start, with_store
from transactions import begin, committed_values, producer

LIBC, CLOSED_AFTER_READING = ctypes.CDLL(None), 0x10
EARLIEST, GREATEST_TIME = -2, -3


def offset_at(cluster, when):
    """The error and the offset."""
    body = pack("xibb", -1, 0, 2) + compact_string("t") + pack("biiq3x", 2, 0, -1, when)
    return ask(cluster.leader("t"), 2, 8, body, 15).take("13xh8xq")


def pour(cluster, topic, count, size):
    """Each record's key is its number, and their timestamps rise."""
    settings = {"bootstrap.servers": f"{host(1)}:9092", "enable.idempotence": True, "log_level": 0}
    writer, errors, first_ms = Producer(settings), [], int(time.time() * 1000) - count
    for number in range(count):
        value = f"secret-{number}".ljust(size)
        writer.produce(topic, value, str(number), 0, lambda error, _: errors.append(error), timestamp=first_ms + number)
    assert writer.flush(90) == 0 and not any(errors), "the records were not written"


def tier(cluster, settings="remote.storage.enable=true local.retention.ms=1000"):
    assert until(20, lambda: cluster.cli(f"topic set t {settings}").returncode == 0), "the topic is not tiered"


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


@case
def folder_is_unmounted_amid_an_upload(cluster):
    """The store's folder is unmounted for 8 s, just after an upload has read the marker. The control does it earlier."""
    (volume := cluster.folder / "volume").mkdir(), (store := cluster.folder / "store").mkdir()
    sh(mount := f"mount --bind {volume} {store}")
    cluster.environment["SHOAL_OBJECT_STORE"] = str(store)
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    tier(cluster, "remote.storage.enable=true local.retention.ms=1000 remote.log.copy.disable=true")
    pour(cluster, "t", 2500, 10_000), time.sleep(3)
    events = LIBC.inotify_init()
    for marker in volume.glob("*/store-*"):
        LIBC.inotify_add_watch(events, bytes(marker), CLOSED_AFTER_READING)

    def unmount():
        FAULT and select.select([events], [], [], 20)
        while LIBC.umount(bytes(store)):
            time.sleep(0.001)

    (operator := threading.Thread(target=unmount, daemon=True)).start()
    do(cluster, "topic set t remote.log.copy.disable=false"), operator.join(30), time.sleep(8)
    assert not operator.is_alive(), "the folder was not unmounted"
    sh(mount), await_cold(cluster, 2500)
    read = len(committed_values(cluster, "t"))
    said = [line.strip() for line in cluster.cli("status").stdout.splitlines() if "missing" in line]
    return read < 2500 and f"{read} of 2500 acknowledged records can be read, and no broker has the rest: {said[:1]}"


@case
def one_broker_keeps_the_old_store(cluster):
    """The store is moved as the guide says, but broker 1 is started with the old URL. Once all seems well, the URL is
    corrected, and the old store is removed."""
    old, new = with_store(cluster, 3), cluster.folder / "new"
    values = fill(cluster, 0, 100)
    await_cold(cluster, 100), cluster.end(1, 2, 3, how=signal.SIGTERM), shutil.copytree(old, new)
    for broker in 1, 2, 3:
        cluster.environment["SHOAL_OBJECT_STORE"] = str(old if FAULT and broker == 1 else new)
        cluster.start(broker)
    assert until(90, lambda: cluster.leader("t") == 1), "broker 1 does not lead again"
    values += fill(cluster, 100, 100)
    until(30, lambda: local_start(cluster) == 200)
    said = (status := cluster.cli("status").stdout).split()[0]
    is_named = "lacks what other brokers write" in status
    cluster.stop(1), cluster.start(1), shutil.rmtree(old), await_cold(cluster, 200)
    read = len(committed_values(cluster, "t"))
    is_true = is_named == bool(FAULT) != said.startswith("Healthy")
    is_wrong = read < 200 or not is_true or not cluster.healthy()
    return is_wrong and f"the status said {said}, and {read} of 200 acknowledged records are left"


def upload_to_the_old_store(cluster):
    """The store is moved, but brokers 1 and 2 start first, with the old URL. All are then restarted with the new one."""
    old, new = with_store(cluster, 3), cluster.folder / "new"
    fill(cluster, 0, 100), await_cold(cluster, 100)
    cluster.stop(3), cluster.end(1, 2, how=signal.SIGTERM), shutil.copytree(old, new)
    cluster.environment["SHOAL_OBJECT_STORE"] = str(old if FAULT else new)
    cluster.start(1), cluster.start(2), fill(cluster, 100, 100)
    until(30, lambda: local_start(cluster) == 200)
    cluster.environment["SHOAL_OBJECT_STORE"] = str(new)
    cluster.end(1, 2, how=signal.SIGTERM), cluster.start(1), cluster.start(2), cluster.start(3), time.sleep(20)
    return old, new


@case
def stale_copy_of_the_store_is_called_healthy(cluster):
    """Objects went to the old store after it was copied. The status must say so while they can still be fetched."""
    old, new = upload_to_the_old_store(cluster)
    if ("are missing" in (status := cluster.cli("status").stdout)) != bool(FAULT):
        return f"the status says: {status.splitlines()[0]}"
    shutil.copytree(old, new, dirs_exist_ok=True, ignore=shutil.ignore_patterns("owner")), shutil.rmtree(old)
    return not (cluster.healthy() and len(committed_values(cluster, "t")) == 200) and "copying the rest does not help"


@case
def most_brokers_keep_the_old_store(cluster):
    """The same, but the old store is removed whatever the status says."""
    shutil.rmtree(upload_to_the_old_store(cluster)[0])
    return (read := len(committed_values(cluster, "t"))) < 200 and f"{read} of 200 acknowledged records are left"


@case
def tiering_begins_while_the_store_is_away(cluster):
    """A topic that has deleted records is tiered during an outage. All that it keeps is local, so it must stay readable."""
    store = Relay(cluster)
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    assert until(20, lambda: "marked its object store" in cluster.events()), "no broker has reached the store"
    values = fill(cluster, 0, 100)
    cluster.delete_records("t", 10)
    assert committed_values(cluster, "t") == values[10:]
    store.before = hang_up
    FAULT and cluster.cli(f"topic set t {TIERED}")
    time.sleep(3)
    wrong = []
    if not until(30, lambda: committed_values(cluster, "t") == values[10:]):
        wrong.append(
            f"a new consumer reads nothing for 30 s, since the earliest offset is error {offset_at(cluster, EARLIEST)[0]}"
        )
    do(cluster, "topic set t retention.ms=1000")
    fetch = pack("iiiib", -1, 100, 1, 1 << 20, 0) + about("t", pack("qi", 50, 1 << 20))
    if not until(30, lambda: values[50].encode() not in ask(cluster.leader("t"), 1, 4, fetch).data):
        wrong.append("records are served 30 s after retention.ms became 1000, though none was uploaded")
    return "; ".join(wrong)


@case
def killed_upload_outlasts_its_topic(cluster):
    """A leader is killed while it writes an object to a folder. The topic is then deleted."""
    store = with_store(cluster, 3, settings="")
    pour(cluster, "t", 6000, 10_000), tier(cluster)
    end, unfinished = time.monotonic() + 20, lambda: [it for it in files_of_partition(store) if "#" in it.name]
    while FAULT and time.monotonic() < end:
        with suppress(OSError):
            if any(it.stat().st_size for it in unfinished()):
                break
    FAULT or await_cold(cluster, 6000)
    cluster.end(1), cluster.start(1), cluster.healthy(), await_cold(cluster, 6000)
    do(cluster, "topic delete t --yes")
    if not until(60, lambda: not files_of_partition(store)):
        left = files_of_partition(store)
        records = sum(it.read_bytes().count(b"secret-") for it in left)
        return f"60 s after the topic's deletion the store has {records} of its records, in {[it.name[-8:] for it in left]}"


@case
def upload_lands_behind_its_deletion(cluster):
    """Each put takes 4 s. DeleteRecords takes all records while one is on its way, and the partition then is idle."""
    store, is_putting = Relay(cluster), threading.Event()
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), tier(cluster)
    store.before = lambda piece: piece.startswith(b"PUT ") and (is_putting.set(), time.sleep(4))
    assert put(cluster, "t", batch(b"k", b"secret", 100)) and is_putting.wait(20)
    FAULT or await_cold(cluster, 100)
    cluster.delete_records("t", 100), time.sleep(8)
    assert offset_at(cluster, EARLIEST) == (0, 100)
    do(cluster, "topic set t retention.ms=5000")
    if not until(90, lambda: not files_of_partition(store.folder)):
        return (
            f"90 s after the start passed it, the store has the object {files_of_partition(store.folder)[0].name[:22]}"
        )


@case
def quiet_topic_outstays_segment_ms(cluster):
    """A quiet topic keeps 60 s, in segments of 1 s. After 50 s it gets a burst of 20 MB. The control has no burst."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3], retention_ms=60_000), do(cluster, "topic set t segment.ms=1000")
    assert put(cluster, "t", batch(b"k", b"first"))
    began = time.monotonic()
    while time.monotonic() < began + 50:
        time.sleep(2), put(cluster, "t", batch(b"k", b"v"))
    FAULT and pour(cluster, "t", 2000, 10_000)
    until(100, lambda: offset_at(cluster, EARLIEST)[1] > 0)
    stay = time.monotonic() - began
    return stay > 75 and f"the first record stayed {stay:.0f} s, with retention.ms=60000 and segment.ms=1000"


@case
def late_upload_outstays_segment_ms(cluster):
    """A topic keeps 60 s, in segments of 1 s. It is tiered after 50 s. The control tiers it from the start."""
    with_store(cluster, 3, settings="retention.ms=60000 segment.ms=1000")
    FAULT or tier(cluster)
    assert put(cluster, "t", batch(b"k", b"first"))
    began = time.monotonic()
    while time.monotonic() < began + 50:
        time.sleep(2), put(cluster, "t", batch(b"k", b"v"))
    tier(cluster)
    until(100, lambda: offset_at(cluster, EARLIEST)[1] > 0)
    stay = time.monotonic() - began
    return stay > 75 and f"the first record stayed {stay:.0f} s, with retention.ms=60000 and segment.ms=1000"


@case
def uploaded_records_are_given_up(cluster):
    """One byte changes in the only local copy of records that the store has. The operator does what the status says.
    In the end the local copies go, and all is read from the store."""
    store = with_store(cluster, 3, replicas=[1], settings="remote.storage.enable=true segment.ms=2000")
    pour(cluster, "t", 3000, 10_000), time.sleep(25)
    wanted = b"secret-500 "
    assert any(wanted in it.read_bytes() for it in files_of_partition(store)), "the record was not uploaded"
    local = [*cluster.data(1).glob("logs/*.log"), *cluster.data(1).glob("logs/journal-shared-*")]
    assert (holders := [it for it in local if wanted in it.read_bytes()]), "the record is in no segment"
    for path in holders * FAULT:
        with open(path, "r+b") as file:
            file.seek(file.read().find(wanted)), file.write(b"X")
    committed_values(cluster, "t")
    if is_advised := until(30, lambda: "unclean.record.skip.enable" in cluster.cli("status").stdout):
        cluster.cli("topic set t unclean.record.skip.enable=true"), time.sleep(10)
    do(cluster, "topic set t local.retention.ms=1000 unclean.record.skip.enable=false"), await_cold(cluster, 3000)
    lost = 3000 - len(committed_values(cluster, "t"))
    advice = ", after the status said that no copy has them" * bool(is_advised)
    return lost and f"{lost} records that the store holds are skipped for good{advice}"


@case
def compaction_never_fits(cluster):
    """A compacted topic of 150 MB in segments of 2 MB lies on a disk of 300 MB, and one key in a hundred is deleted.
    The control has 700 MB."""
    cluster.data(1).mkdir(), sh(f"mount -t tmpfs -o size={300 if FAULT else 700}M none {cluster.data(1)}")
    cluster.grow(1), place(cluster, "t", [1])
    do(cluster, "topic set t cleanup.policy=compact segment.bytes=2000000 max.compaction.lag.ms=5000")
    pour(cluster, "t", 15_000, 10_000), time.sleep(25)
    for key in range(0, 15_000, 100):
        assert put(cluster, "t", batch(str(key).encode(), None))

    def written_mb():
        with open(f"/proc/{cluster.running[1].pid}/io") as file:
            return int(file.read().split()[3]) >> 20

    before, free_mb = written_mb(), shutil.disk_usage(cluster.data(1)).free >> 20
    fetch = pack("iiiib", -1, 100, 1, 1 << 20, 0) + about("t", pack("qi", 0, 1 << 20))
    if until(40, lambda: b"secret-0 " not in ask(1, 1, 4, fetch).data):
        return
    status, written = cluster.cli("status").stdout, written_mb() - before
    if status.startswith("Healthy") or written > 1000:
        return (
            f"with {free_mb} MB free, a deleted value is served after 40 s, though max.compaction.lag.ms=5000; "
            f"the broker has written {written} MB meanwhile, and says {status.split()[0]}"
        )


@case
def compaction_of_default_segments_never_fits(cluster):
    """The same log in one segment, of which no copy fits. The disk then grows."""
    cluster.data(1).mkdir(), sh(f"mount -t tmpfs -o size={300 if FAULT else 700}M none {cluster.data(1)}")
    cluster.grow(1), place(cluster, "t", [1])
    pour(cluster, "t", 15_000, 10_000)
    assert put(cluster, "t", batch(b"0", None))
    do(cluster, "topic set t cleanup.policy=compact max.compaction.lag.ms=5000")
    if FAULT and not until(60, lambda: "no room to compact" in cluster.cli("status").stdout):
        return "the status does not say that compaction lacks room"
    sh(f"mount -o remount,size=700M {cluster.data(1)}")
    fetch = pack("iiiib", -1, 100, 1, 1 << 20, 0) + about("t", pack("qi", 0, 1 << 20))
    is_deleted = until(180, lambda: b"secret-0 " not in ask(1, 1, 4, fetch).data)
    return not (is_deleted and cluster.healthy()) and "it does not go on when there is room"


@case
def open_transaction_keeps_a_full_cluster_full(cluster):
    """P47. Every disk fills while a transaction is open, and the operator shortens retention. The control commits first."""
    small_disks(cluster, 3, 150), cluster.grow(3), cluster.create("t", "--partitions 1 --set segment.bytes=10000000")
    begin(writer := producer(cluster, "a", **{"transaction.timeout.ms": 40_000}), "open", "t")
    FAULT or writer.commit_transaction(20)
    fill_by_writing(cluster), do(cluster, "topic set t retention.ms=1000")
    if not until(120, lambda: time.sleep(1) or cluster.write("t", batch(b"k", b"v"))):
        return "120 s after retention.ms=1000 no write is taken"


@case
def full_cluster_cannot_end_a_transaction(cluster):
    """Every disk fills with expired records behind an open transaction, and nobody helps. In the control nothing fills."""
    small_disks(cluster, 3, 150), cluster.grow(3)
    cluster.create("t", "--partitions 1 --set segment.bytes=10000000 --set retention.ms=1000")
    begin(_writer := producer(cluster, "a", **{"transaction.timeout.ms": 90_000}), "open", "t")
    FAULT and fill_by_writing(cluster)
    if not until(150, lambda: time.sleep(1) or cluster.write("t", batch(b"k", b"v"))):
        return "a minute after the transaction has timed out no write is taken"


@case
def folder_object_stops_all_emptying(cluster):
    """One partition's folder in S3 has an empty object whose key ends with a slash, as copying tools make. Four tiered topics
    are deleted."""
    store, requests = Relay(cluster), []
    cluster.grow(3)
    for topic in "abcd":
        place(cluster, topic, [1, 2, 3])
        assert until(20, lambda: cluster.cli(f"topic set {topic} {TIERED}").returncode == 0)
        assert put(cluster, topic, batch(b"k", f"topic-{topic}".encode()))
    assert until(20, lambda: len(files_of_partition(store.folder)) == 4)
    objects = sorted(files_of_partition(store.folder))
    FAULT and store.put_empty(f"{objects[0].parent.relative_to(store.folder)}/")
    for topic in [it.read_bytes().split(b"topic-")[1][:1].decode() for it in objects]:
        do(cluster, f"topic delete {topic} --yes")
    store.before = lambda piece: piece.startswith((b"GET ", b"POST ", b"DELETE ")) and requests.append(1)
    time.sleep(30)
    left = len(files_of_partition(store.folder))
    return (
        left or len(requests) > 300
    ) and f"{left} deleted topics keep their objects, after {len(requests)} requests in 30 s"


@case
def replay_of_mixed_batches_takes_twice_the_memory(cluster):
    """One consumer reads 700 MB in 300 partitions from the store. Batches have 3.5 KB, and one in 60 has 5 KB.
    In the control all have 5 KB."""
    (store := cluster.folder / "store").mkdir()
    cluster.environment["SHOAL_OBJECT_STORE"] = str(store)
    cluster.grow(1), cluster.create("t", "--partitions 300")
    partitions, rounds = [("t", index) for index in range(300)], 660 if FAULT else 460
    batches = [blob(batch(b"k", bytes(size))) for size in (3500, 5000)]
    small, large = (frame(0, 3, pack("hhi", -1, -1, 30_000) + listing(partitions, lambda _: it)) for it in batches)
    with connect(1, timeout=40) as link:
        for number in range(rounds):
            call(link, small if FAULT and number % 60 else large)
    tier(cluster)
    assert until(100, lambda: len({it.parent for it in store.glob("*/*/*/*")}) == 300), "not all was uploaded"
    await_cold(cluster, rounds), time.sleep(8), cluster.stop(1), cluster.start(1), cluster.healthy()
    reader = Consumer({"bootstrap.servers": f"{host(1)}:9092", "group.id": "reader", "enable.auto.commit": False})
    reader.assign([TopicPartition(*it, 0) for it in partitions])
    samples, read, end = [memory_mb(cluster.running[1])], 0, time.monotonic() + 90
    while read < 300 * rounds and time.monotonic() < end:
        read += len(reader.consume(1000, 0.1))
        samples.append(memory_mb(cluster.running[1]))
    assert read == 300 * rounds, f"only {read} records were read"
    grown = max(samples) - samples[0]
    return grown > 560 and f"the broker took {grown} MiB more, where 256 and 128 are promised"


@case
def broker_without_authorities_cannot_use_s3(cluster):
    """The machine has no file of certificate authorities, which a store without TLS does not need. The image must have one."""
    assert "ca-certificates" in (HERE.parents[1] / "deploy/Dockerfile").read_text().rsplit("FROM", 1)[1]
    Relay(cluster)
    cluster.environment = {name: it for name, it in cluster.environment.items() if not name.startswith("SSL_CERT")}
    FAULT and sh("mount -t tmpfs none /etc/ssl/certs")
    cluster.size = 1
    cluster.harm(1), cluster.start(1), time.sleep(5)
    if cluster.running[1].poll() is not None:
        return f"the broker does not start: {(cluster.folder / '1.log').read_text().strip()}"


@case
def odd_answer_to_a_deletion_ends_brokers(cluster):
    """The store's answer to DeleteObjects has an error with an empty key."""
    store = Relay(cluster)

    def refuse(piece):
        begin, end = piece.find(b"<Deleted>"), piece.find(b"</Deleted>") + len(b"</Deleted>")
        error = b"<Error><Key></Key><Code>InternalError</Code><Message>try again</Message></Error>"
        return piece if begin < 0 else piece[:begin] + error.ljust(end - begin) + piece[end:]

    cluster.grow(3), place(cluster, "t", [1, 2, 3]), tier(cluster)
    fill(cluster, 0, 10), await_cold(cluster, 10)
    if FAULT:
        store.edit = refuse
    with suppress(*NO_ANSWER):
        cluster.delete_records("t", 10)
    time.sleep(20)
    ended = [broker for broker, process in cluster.running.items() if process.poll() is not None]
    return ended and f"brokers {ended} have ended with a panic"


@case
def greatest_time_scans_the_store(cluster):
    """The first record is dated ten minutes ahead, and is deleted. The other 500 MB are only in a store that takes 30 ms."""
    store = Relay(cluster)
    cluster.grow(1), place(cluster, "t", [1])
    tier(cluster, "remote.storage.enable=true local.retention.ms=1000 segment.bytes=2000000")
    assert put(cluster, "t", batch(b"k", b"v", age_s=-600 * FAULT))
    pour(cluster, "t", 50_000, 10_000), time.sleep(5), cluster.delete_records("t", 1000), await_cold(cluster, 50_001)
    gets, answers = [], []
    store.before = lambda piece: (gets.append(piece.startswith(b"GET ")), time.sleep(0.03))
    until(90, lambda: answers.append(offset_at(cluster, GREATEST_TIME)) or answers[-1][0] == 0)
    if answers != [(0, 50_000)] or sum(gets) > 30:
        return f"the greatest time took {sum(gets)} requests to the store, and the errors and offsets were {answers}"


@case
def gateway_page_passes_for_an_empty_store(cluster):
    """A gateway before the store answers every request with a page of HTML and the status 200. In the control it is 503."""
    store, page = Relay(cluster), b"<html><body>Down for maintenance</body></html>"
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), tier(cluster)
    fill(cluster, 0, 10), await_cold(cluster, 10)
    head = b"HTTP/1.1 %d Page\r\nContent-Length: %d\r\n\r\n" % (200 if FAULT else 503, len(page))
    store.edit = lambda piece: head + page if piece.startswith(b"HTTP/1.1 ") else b""
    committed_values(cluster, "t")
    status = cluster.cli("status").stdout
    if json.loads(cluster.cli("status --json").stdout)["object_store"]["bad_objects"] or "is away" not in status:
        return f"nothing is lost, and the status says: {status.splitlines()[0]}"
    store.edit = lambda piece: piece
    return not until(30, lambda: len(committed_values(cluster, "t")) == 10) and "the records do not come back"
