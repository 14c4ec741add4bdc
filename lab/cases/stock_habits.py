"""Habits of stock clients that Kafka bears, and that once cost them records or writes here."""

import socket
import ssl
import struct
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise

from answers import call, stock
from confluent_kafka import Producer
from rig import FAULT, case, connect, frame, host
from shoal_rig.codec import about, batch
from shoal_rig.shell import sh, until


def skipped_by_brod(topic, count, client):
    """Reads as brod does, which skips an offset when an answer has no error, no records and a later end."""
    offset, skipped = 0, 0
    with connect(1, timeout=30) as link:
        while offset < count:
            request = struct.pack(">iiiib", -1, 10000, 0, 1 << 20, 0) + about(
                topic, struct.pack(">qi", offset, 1 << 20)
            )
            reply = call(link, frame(1, 4, request, client))
            if reply.take("ii")[1] == 0:
                continue
            reply.string()
            _, _, error, end, _, _, size = reply.take("iihqqii")
            if not error and size <= 0 and offset < end:
                offset, skipped = offset + 1, skipped + 1
            while reply.at < len(reply.data):
                base, length, last = struct.unpack_from(">qi11xi", reply.data, reply.at)
                offset, reply.at = base + last + 1, reply.at + 12 + length
    return skipped and f"{skipped} of {count} records were skipped"


def fill(cluster, count):
    cluster.grow(1)
    cluster.create("t")
    producer = Producer(stock(cluster, batch_size=16000, linger_ms=50))
    for _ in range(count):
        producer.produce("t", bytes(1000))
    assert producer.flush(30) == 0


@case
def empty_answer_under_a_quota(cluster):
    """A consumer with brod's habits reads under a quota."""
    fill(cluster, 5000)
    assert cluster.cli("quota set --for-client limited --consume 1000000").returncode == 0
    return skipped_by_brod("t", 5000, "limited" if FAULT else "free")


@case
def empty_answer_from_a_slow_disk(cluster):
    """The same consumer reads old records, and each read of a file takes 0.3 s."""
    fill(cluster, 90_000)
    cluster.stop(1)
    cluster.start(1)
    assert cluster.healthy()
    slow = f"-e trace=pread64 -e inject=pread64:delay_enter={300 if FAULT else 1}ms -p {cluster.running[1].pid}"
    with subprocess.Popen(f"strace -f -qq -o /dev/null {slow}".split()) as tracer:
        try:
            time.sleep(1)
            began = time.monotonic()
            verdict = skipped_by_brod("t", 1000, "free")
            assert not FAULT or time.monotonic() - began > 1, "the disk was not slow"
            return verdict
        finally:
            tracer.terminate()


@case
def quota_refuses_writes(cluster):
    """Eight producers share 1 MB/s, with librdkafka's stock settings. Eight more have Sarama's time-out and retries."""
    like_sarama = {"request_timeout_ms": 10000, "retries": 3, "retry_backoff_max_ms": 100, "max_in_flight": 1}
    kinds = {"stock": {}, "three-retries": like_sarama}

    def write(kind, number):
        topic, failures = f"{kind}-{number}", []
        cluster.create(topic)
        producer = Producer(stock(cluster, client_id=kind, **kinds[kind]))
        for n in range(8000):
            value = (b"%07d" % n).ljust(1000)
            producer.produce(topic, value, on_delivery=lambda error, _: error and failures.append(error))
        failed = producer.flush(200) + len(failures)
        stored = [int(line[:7]) for line in cluster.read(topic)]
        back = sum(later < earlier for earlier, later in pairwise(stored))
        is_wrong = failed or stored != list(range(8000))
        return is_wrong and f"{topic}: {failed} failed, {len(stored)} are stored, and the log steps back {back} times"

    cluster.grow(1)
    for kind in kinds if FAULT else []:
        assert cluster.cli(f"quota set --for-client {kind} --produce 1000000").returncode == 0
    began = time.monotonic()
    with ThreadPoolExecutor(16) as pool:
        wrong = "; ".join(filter(None, pool.map(write, 8 * list(kinds), range(16))))
    # Of 64 MB, one is the burst, fifteen may be owed, and one is the write that passes those.
    return wrong or (FAULT and time.monotonic() - began < 47 and "the quota did not hold")


@case
def producer_outlives_its_topic(cluster):
    """An idempotent producer writes on after its topic was made again, however it times its retries."""
    kinds = {
        "stock": {},
        "three-quick-retries": {"retries": 3, "retry_backoff_max_ms": 100},
        "slow-retries": {"retry_backoff_ms": 5000, "retry_backoff_max_ms": 5000},
    }

    def trouble_of_a_write(producer, topic):
        outcomes = []
        producer.produce(topic, b"truck 7", on_delivery=lambda error, _: outcomes.append(error and error.name()))
        return "no outcome in 40 s" if producer.flush(40) else outcomes[0]

    def outlive(kind):
        cluster.create(kind)
        producer = Producer(stock(cluster, enable_idempotence=True, **kinds[kind]))
        assert not trouble_of_a_write(producer, kind)
        if FAULT:
            assert cluster.cli(f"topic delete {kind} --yes").returncode == 0
            assert until(10, lambda: cluster.cli(f"topic create {kind} --partitions 1").returncode == 0)
        trouble = trouble_of_a_write(producer, kind)
        return trouble and f"{kind}: {trouble}"

    cluster.grow(1)
    with ThreadPoolExecutor(3) as pool:
        return "; ".join(filter(None, pool.map(outlive, kinds)))


@case
def other_contents_pass_for_a_retry(cluster):
    """As KafkaJS may, a producer uses one sequence for batch after batch, and dates its retries anew."""
    cluster.grow(3)
    cluster.create("t")

    def restart_all():
        cluster.end(1, 2, 3)
        for broker in (1, 2, 3):
            cluster.start(broker)

    def kill_leader():
        assert cluster.healthy()  # Rebooted followers cannot succeed it until it has vouched for them.
        cluster.end(cluster.leader("t"))

    steps = [lambda: None, lambda: None, restart_all, kill_leader]
    for number, step in enumerate(steps):
        step()
        for age_s in (9, 0):
            records = batch(b"k", b"%d" % number, age_s=age_s, producer=(7, 0, 0 if FAULT else number))
            assert until(40, lambda records=records: cluster.write("t", records))
    stored = cluster.read("t")
    return stored != ["0", "1", "2", "3"] and f"0 to 3 were acknowledged, and the log has {stored}"


@case
def client_that_does_not_read_is_reset(cluster):
    """A live client leaves a megabyte unread for 150 s."""
    fill(cluster, 1000)
    with connect(1) as link, link.makefile("rb") as answer:
        request = struct.pack(">iiiib", -1, 500, 900_000, 1 << 20, 0) + about("t", struct.pack(">qi", 0, 1 << 20))
        link.sendall(frame(1, 4, request))
        time.sleep(150 if FAULT else 1)
        try:
            size = struct.unpack(">i", answer.read(4))[0]
            return len(answer.read(size)) < size and "its answer was cut short"
        except ConnectionResetError:
            return "it was reset"


@case
def invalid_certificate_is_loaded(cluster):
    """A broker's certificate is replaced by an expired one, and then by one that is valid only from 10 s later."""
    folder = cluster.folder
    authority = "[ca]\ndefault_ca=ca\ndatabase=issued\nnew_certs_dir=.\ndefault_md=sha256\npolicy=any\n"
    sections = "[any]\ncommonName=supplied\n[v3]\nbasicConstraints=CA:FALSE\n"
    (folder / "ca.conf").write_text(authority + "serial=serial\nx509_extensions=v3\n" + sections)
    unchecked = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    unchecked.check_hostname, unchecked.verify_mode = False, ssl.CERT_NONE

    def issue(*validity):
        start, end = (time.strftime("%Y%m%d%H%M%SZ", time.gmtime(at)) for at in validity)
        ask = "openssl req -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=b -keyout k -out asked"
        sign = f"openssl ca -batch -config ca.conf -rand_serial -selfsign -startdate {start} -enddate {end}"
        sh(f"cd {folder} && :> issued && {ask} && {sign} -notext -keyfile k -in asked -out c")
        sh(f"cd {folder} && cat c k > both && mv both b.pem")
        return ssl.PEM_cert_to_DER_cert((folder / "c").read_text())

    def shown(port):
        with unchecked.wrap_socket(socket.create_connection((host(1), port), 6)) as link:
            return link.getpeercert(binary_form=True)

    def shows(certificate):
        return shown(9092) == shown(9094) == certificate

    now = int(time.time())
    first = issue(now - 60, now + 3600)
    cluster.size, cluster.flags[1] = 1, f"--tls-cert {folder}/b.pem"
    cluster.harm(1)
    cluster.start(1)
    assert until(20, lambda: shows(first))
    issue(now - 60, now - 30)
    time.sleep(4)
    if not shows(first):
        return "it shows an expired certificate"
    early = issue(time.time() + 10, now + 7200)
    time.sleep(4)
    if not shows(first):
        return "it shows a certificate that is not valid yet"
    if not until(20, lambda: shows(early)):
        return "it does not take a certificate that has become valid"
    scrape = ["curl", "-sk", "--noproxy", "*", f"https://{host(1)}:9094/metrics"]
    metric = f"shoal_certificate_expiry_timestamp_seconds {now + 7200}"
    return metric not in subprocess.check_output(scrape, text=True) and "no metric tells when it expires"
