"""Damage that must be found before anyone reads it."""

import mmap
import os
import re
import struct
import threading
import time
from contextlib import suppress

from shoal_rig.broker import Harm
from shoal_rig.codec import NO_ANSWER, about, batch, string
from shoal_rig.disk import Disk
from shoal_rig.shell import sh, until
from support.batches import mark
from support.commands import do, headline
from support.disks import files
from support.placement import move, place
from support.requests import fill_megabytes, look_through, readable, small_batches
from support.rig import FAULT, ask, case
from support.stock_clients import write_numbers

QUIET = 24


@case
def scrub_keeps_its_period(cluster):
    """P40, P119. A bit flips in a follower's old segment that nobody reads. With a period of a minute it must be mended in 90 s."""
    (
        cluster.grow(3),
        cluster.create("t", "--partitions 1 --set segment.bytes=1MB"),
        do(cluster, "settings set scrub.period.ms=1min"),
    )
    write_numbers(cluster)
    follower, sound = cluster.layout("t")[1][-1], f"{1000:010000}".encode()
    cluster.stop(follower), cluster.start(follower), cluster.healthy(), time.sleep(10)
    holders = lambda: [file for file in cluster.data(follower).rglob("*.log") if sound in file.read_bytes()]  # noqa: E731
    (segment,) = holders()
    with open(segment, "r+b") as file:
        file.seek(segment.read_bytes().index(sound)), file.write(b"1" if FAULT else b"0")
    return (
        not until(90, holders) and "the damage is still there" or not cluster.healthy() and "the cluster is not healthy"
    )


def write(partition, topic, records):
    """To whichever broker leads."""
    body = (
        struct.pack(">hhii", -1, -1, 5000, 1)
        + string(topic)
        + struct.pack(">iii", 1, partition, len(records))
        + records
    )
    for broker in (1, 2, 3):
        try:
            if ask(broker, 0, 3, body).partition("h") == 0:
                return True
        except NO_ANSWER:
            pass


@case
def busy_log_starves_scrub(cluster):
    # The first scrub is due minutes after the start. So harm's clock is made the monotonic one, and is put forward.
    source = Harm.SOURCE.read_text().replace(
        "clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE", "clock == CLOCK_MONOTONIC"
    )
    (cluster.folder / "harm.c").write_text(source)
    sh(f"cc -shared -fPIC -o {cluster.folder}/harm.so {cluster.folder}/harm.c -ldl")
    cluster.grow(3)
    cluster.create("quiet", f"--partitions {QUIET}")
    cluster.create("busy", "--partitions 1 --set retention.bytes=60000000 --set segment.bytes=5000000")
    large, pause, done = batch(b"k", b"v" * 500_000), [0.08], threading.Event()
    for partition in range(QUIET):
        assert until(20, lambda: write(partition, "quiet", large))

    def load():
        due = time.monotonic()
        while not done.is_set():
            write(0, "busy", large)
            due = max(due + pause[0], time.monotonic() - 1)
            time.sleep(max(0, due - time.monotonic()))

    threading.Thread(target=load, daemon=True).start()

    def written():
        return [it for it in (cluster.data(3) / "logs").glob("0-*.log") if it.stat().st_size >= len(large)]

    # Until a checkpoint has taken them, the quiet logs' records are only in the write-ahead log.
    assert until(110, lambda: len(written()) == QUIET), written()
    files = written()
    for file in files:
        with open(file, "r+b") as damaged:
            damaged.seek(40), damaged.write(b"rot")
    pause[0] = 0.08 if FAULT else 1  # 6 MB a second, or 0.5
    cluster.harm(3, clock_s=3700)

    def found():
        return set(re.findall(r" (0-\d+)-\d+\.log is damaged", (cluster.folder / "3.log").read_text()))

    began = time.monotonic()
    until(110, lambda: len(found()) == len(files))
    count, took, status = len(found()), time.monotonic() - began, cluster.cli("status").stdout.splitlines()[0]
    done.set()
    until(70, lambda: len(found()) == len(files))
    verdict = f"after {took:.0f} s the scrub has found {count} of {len(files)} damaged logs ({status}); with the busy one quiet, {len(found())}"
    return count < len(files) and verdict


@case
def restart_forgets_damage(cluster):
    cluster.grow(5)
    cluster.create("t", "--partitions 1 --set segment.bytes=1000000")
    one = batch(b"k", b"v" * 1000, 10)
    for _ in range(500):
        assert cluster.write("t", one)
    time.sleep(22)
    leader, replicas = cluster.layout("t")
    followers = [broker for broker in replicas if broker != leader]
    files = list((cluster.data(leader) / "logs").glob("0-*.log"))
    for file in files:
        with open(file, "r+b") as damaged:
            damaged.seek(200), damaged.write(b"rot")
    for broker in followers:
        cluster.stop(broker)
    for offset in range(0, 5000, 10):
        (
            time.sleep(0.01),
            ask(
                leader, 1, 4, struct.pack(">iiiib", -1, 100, 1, 1000, 0) + about("t", struct.pack(">qi", offset, 1000))
            ),
        )
    time.sleep(20)

    def logged(words):
        return set(re.findall(rf"(\S+\.log) is {words}", (cluster.folder / f"{leader}.log").read_text()))

    known, said = logged("damaged"), "Damage" in cluster.cli("status").stdout
    assert len(known) > 1 and said
    if FAULT:
        cluster.stop(leader), cluster.start(leader)
    for broker in followers:
        cluster.start(broker)
    time.sleep(10)
    healthy, left = cluster.healthy(), known - logged("mended")
    return (
        healthy
        and left
        and f"Healthy, though {len(left)} of {len(known)} segments that were found damaged are not mended"
    )


@case
def scrub_and_move_read_only_the_cache(cluster):
    """P119, N22, P7. A byte changes on one of two disks, under its page cache. Two periods of the scrub pass, and the other
    copy is given up. The machine then reboots. In the control the cache is dropped at once."""
    cluster.grow(5), (disk := Disk(cluster.data(6))).make("1G"), cluster.grow(6), look_through(cluster, 1)
    do(cluster, "settings set scrub.period.ms=60000"), place(cluster, "t", [6, 1])
    small_batches(cluster, "t", [mark(number) for number in range(100)])
    fill_megabytes(cluster, "t", 20), time.sleep(17), sh(f"sync -f {disk.folder}")
    with open(disk.image, "r+b") as image, mmap.mmap(image.fileno(), 0) as device:
        at, spoiled = -1, 0
        while (at := device.find(mark(50), at + 1)) >= 0:
            device[at], spoiled = ord("="), spoiled + 1
    assert spoiled
    for file in [] if FAULT else files(cluster, 6):
        with suppress(OSError), open(file) as opened:
            os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    until(125, lambda: "is mended" in (cluster.folder / "6.log").read_text())
    said = headline(cluster)
    move(cluster, "t", [6]), time.sleep(15)
    cluster.stop(6), disk.restore_power(), cluster.start(6), cluster.healthy(10)
    if not until(10, lambda: readable(6, "t", 50)):
        assert readable(6, "t", 60)
        return (
            f"after two periods the status was '{said[:8]}', and the sound copy was deleted; offset 50 cannot be read"
        )
