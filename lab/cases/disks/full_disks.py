"""Disks without room."""

import os
import shutil
import struct
import threading
import time
from pathlib import Path

from shoal_rig.codec import NO_ANSWER, about, batch, string
from shoal_rig.disk import Disk
from shoal_rig.shell import sh, until
from support.commands import do
from support.disks import small_disks
from support.placement import place
from support.requests import put
from support.rig import FAULT, ask, case, connect, frame
from support.stock_clients import pour
from support.transactions import begin, producer


@case
def rebuild_fills_all(cluster):
    """Four brokers have disks that are 80% used. One is down for longer than rebuild.after.ms, and returns."""
    cluster.racks, topics = 4, [f"t{n}" for n in range(12)]

    def used():
        return [
            round(100 * it.used / (it.used + it.free))
            for it in (shutil.disk_usage(cluster.data(b)) for b in (1, 2, 3, 4))
        ]

    def refused():
        return sum(not cluster.write(topic, batch(b"k", b"v"), 0.5) for topic in topics)

    small_disks(cluster, 4, 600)
    cluster.grow(4)
    assert cluster.cli(f"settings set rebuild.after.ms={3000 if FAULT else 300000}").returncode == 0
    assert all(cluster.cli(f"topic create {topic} --partitions 1").returncode == 0 for topic in topics)
    time.sleep(1)
    records = batch(b"k", b"v" * 1000, 500)
    while max(used()) < 80:
        assert all(cluster.write(topic, records) for topic in topics)
    cluster.stop(4)
    time.sleep(10)
    meanwhile = refused()
    cluster.start(4)
    time.sleep(20)
    afterwards = refused()
    return (
        meanwhile + afterwards
        and f"{meanwhile} of 12 topics refuse writes, and {afterwards} do 20 s after its return; the disks are {used()}% full"
    )


def fill_by_writing(cluster):
    """Returns how many records were acknowledged."""
    records, acknowledged = batch(b"k", b"v" * 1000, 300), []

    def write():
        while cluster.write("t", records):
            acknowledged.append(300)

    while "Failing" not in cluster.cli("status").stdout:
        threads = [threading.Thread(target=write) for _ in range(2)]
        [thread.start() for thread in threads], [thread.join() for thread in threads]
    return sum(acknowledged)


@case
def full_then_retention(cluster):
    """Producers fill every disk, and the operator sets a short retention.ms. It is a race, so there are three tries."""
    small_disks(cluster, 3, 150)
    for _ in range(3):
        cluster.end(*cluster.running)
        sh(f"rm -rf {cluster.folder}/[123]/*")
        cluster.size = 0
        cluster.grow(3)
        cluster.create("t", "--partitions 1" + ("" if FAULT else " --set segment.bytes=10000000"))
        fill_by_writing(cluster)
        assert cluster.cli("topic set t retention.ms=1000").returncode == 0
        deadline = time.monotonic() + 20
        while not cluster.write("t", batch(b"k", b"v")):
            if time.monotonic() > deadline:
                return "20 s after retention.ms=1000 no write is taken"
            time.sleep(0.3)


@case
def full_reads(cluster):
    """Producers fill every disk, and 8 s later a consumer reads."""
    small_disks(cluster, 3, 150)
    cluster.grow(3)
    cluster.create("t")
    if FAULT:
        written = fill_by_writing(cluster)
    else:
        written = 100 * sum(cluster.write("t", batch(b"k", b"v" * 1000, 100)) for _ in range(10))
        time.sleep(2)
        for broker in (1, 2, 3):
            os.system(f"cat /dev/zero > {cluster.data(broker)}/filler 2> /dev/null")
    time.sleep(8)
    leader = cluster.leader("t")
    reply = ask(leader, 1, 4, struct.pack(">iiiib", -1, 0, 1, 1000, 0) + about("t", struct.pack(">qi", 0, 1000)))
    _, (error, readable) = reply.take("i"), reply.partition("hq")
    latest = ask(leader, 2, 1, struct.pack(">i", -1) + about("t", struct.pack(">q", -1))).partition("h")
    return (
        error or latest or readable < written
    ) and f"ListOffsets gives error {latest}, and {written - readable} acknowledged records are hidden"


@case
def emptied_log_stays_cramped(cluster):
    """A log has no room to be compacted, so the operator deletes its records. The control gives it a larger disk instead."""
    cluster.data(1).mkdir(), sh(f"mount -t tmpfs -o size=300M none {cluster.data(1)}")
    cluster.grow(1), place(cluster, "t", [1]), do(cluster, "topic set t segment.bytes=200000000")
    pour(cluster, "t", 15_000, 10_000)
    assert put(cluster, "t", batch(b"0", None))
    do(cluster, "topic set t cleanup.policy=compact,delete max.compaction.lag.ms=5000")
    assert until(60, lambda: "no room to compact" in cluster.cli("status").stdout)
    cluster.delete_records("t", 15_001) if FAULT else sh(f"mount -o remount,size=700M {cluster.data(1)}")
    assert not FAULT or not cluster.read("t")
    waited = cluster.cli("status --wait 100", seconds=110)
    return waited.returncode and f"100 s after there is room, the status says: {waited.stdout.splitlines()[0]}"


@case
def deletion_on_full_disk_hangs(cluster):
    disk = cluster.data(1)
    Disk(disk).make("1G", "-N", 65536 if FAULT else 200000)
    cluster.grow(1)
    cluster.create("t", "--partitions 1 --set segment.bytes=1024"), cluster.create("other")
    one = batch(b"k", b"v" * 600)
    request = frame(0, 3, struct.pack(">hhi", -1, -1, 5000) + about("t", struct.pack(">i", len(one)) + one))
    link = connect(1, timeout=300)
    threading.Thread(target=lambda: all(iter(lambda: link.recv(1 << 20), b"")), daemon=True).start()
    for _ in range(600):  # 60 MB
        link.sendall(150 * request), time.sleep(0.05)
    time.sleep(20)
    files = len(list((disk / "logs").iterdir()))

    def data_thread_seconds():
        stats = [(task / "stat").read_text().split() for task in Path(f"/proc/{cluster.running[1].pid}/task").iterdir()]
        return next(int(stat[13]) / 100 for stat in stats if stat[1] == "(data)")

    before, began = data_thread_seconds(), time.monotonic()
    cluster.cli("topic delete t --yes")
    answers, alive = [began], True
    while time.monotonic() < began + 200 and not (time.monotonic() > began + 10 and cluster.write("other", one, 2)):
        try:
            ask(1, 18, 0, b"", 1), answers.append(time.monotonic()), time.sleep(0.2)
        except NO_ANSWER:
            alive &= bool(cluster.http(1, "/livez"))
    silence = max(b - a for a, b in zip(answers, [*answers[1:], time.monotonic()]))
    verdict = f"{files} files; no answer to ApiVersions for {silence:.0f} s; data thread used {data_thread_seconds() - before:.0f} s of CPU; writes after {time.monotonic() - began:.0f} s; /livez held: {alive}"
    return silence > 10 and verdict


@case(ci=True)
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
def start_on_a_full_disk_crawls(cluster):
    """A broker with 2,000 partitions crashes under load, and its disk fills. A sync takes 5 ms. The control leaves it room."""
    small_disks(cluster, 1, 2000)
    cluster.grow(1)
    cluster.create("t", "--partitions 2000")
    records = batch(b"k", os.urandom(1200), 1)
    entries = b"".join(struct.pack(">ii", index, len(records)) + records for index in range(2000))
    for _ in range(70):
        ask(1, 0, 3, struct.pack(">hhii", -1, -1, 30_000, 1) + string("t") + struct.pack(">i", 2000) + entries, 40)
    cluster.end(1)
    if FAULT:
        sh(f"fallocate -l 2G {cluster.data(1)}/filler || true")
    cluster.sync_ms[1] = 5
    cluster.harm(1), cluster.start(1)
    log = cluster.folder / "1.log"
    is_up = until(30, lambda: log.read_text().count("listening for clients") == 2)
    return not is_up and "the broker does not serve 30 s after its start"
