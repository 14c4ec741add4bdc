"""Damage that goes unseen, or is seen and then forgotten."""

import re
import struct
import threading
import time

from rig import FAULT, ask, case
from shoal_rig.broker import Harm
from shoal_rig.codec import NO_ANSWER, about, batch, string
from shoal_rig.shell import sh, until

QUIET = 24


def write(partition, topic, records):
    """To whichever broker leads."""
    body = struct.pack(">hhii", -1, -1, 5000, 1) + string(topic) + struct.pack(">iii", 1, partition, len(records)) + records
    for broker in (1, 2, 3):
        try:
            if ask(broker, 0, 3, body).partition("h") == 0:
                return True
        except NO_ANSWER:
            pass


@case
def busy_log_starves_scrub(cluster):
    # The first scrub is due minutes after the start. So harm's clock is made the monotonic one, and is put forward.
    source = Harm.SOURCE.read_text().replace("clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE", "clock == CLOCK_MONOTONIC")
    (cluster.folder / "harm.c").write_text(source)
    sh(f"cc -shared -fPIC -o {cluster.folder}/harm.so {cluster.folder}/harm.c -ldl")
    cluster.grow(3)
    cluster.create("quiet", f"--partitions {QUIET}")
    cluster.create("busy", "--partitions 1 --set retention.bytes=60000000 --set segment.bytes=5000000")
    large, pause, done = batch(b"k", b"v" * 500_000), [0.08], threading.Event()
    for partition in range(QUIET):
        assert until(20, lambda: write(partition, "quiet", large))

    def load():
        due = time.time()
        while not done.is_set():
            write(0, "busy", large)
            due = max(due + pause[0], time.time() - 1)
            time.sleep(max(0, due - time.time()))

    threading.Thread(target=load, daemon=True).start()
    time.sleep(35)
    files = list((cluster.data(3) / "logs").glob("0-*.log"))
    assert len(files) >= QUIET - 5, files
    for file in files:
        with open(file, "r+b") as damaged:
            damaged.seek(40), damaged.write(b"rot")
    pause[0] = 0.08 if FAULT else 1  # 6 MB a second, or 0.5
    cluster.harm(3, clock_s=3700)
    found = lambda: set(re.findall(r" (0-\d+)-\d+\.log is damaged", (cluster.folder / "3.log").read_text()))
    began = time.time()
    until(110, lambda: len(found()) == len(files))
    count, took, status = len(found()), time.time() - began, cluster.cli("status").stdout.splitlines()[0]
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
        time.sleep(0.01), ask(leader, 1, 4, struct.pack(">iiiib", -1, 100, 1, 1000, 0) + about("t", struct.pack(">qi", offset, 1000)))
    time.sleep(20)
    logged = lambda words: set(re.findall(rf"(\S+\.log) is {words}", (cluster.folder / f"{leader}.log").read_text()))
    known, said = logged("damaged"), "Damage" in cluster.cli("status").stdout
    assert len(known) > 1 and said
    if FAULT:
        cluster.stop(leader), cluster.start(leader)
    for broker in followers:
        cluster.start(broker)
    time.sleep(10)
    healthy, left = cluster.healthy(), known - logged("mended")
    return healthy and left and f"Healthy, though {len(left)} of {len(known)} segments that were found damaged are not mended"
