"""A restarted broker never catches up under a load that it carried before."""
import os
import struct
import threading
import time

from rig import FAULT, ask, case, connect, frame
from shoal_rig.codec import NO_ANSWER, batch, string

PARTITIONS = 60


def partitions():
    """The leader and the size of the in-sync set of each."""
    reply = ask(1, 3, 4, struct.pack(">i", 1) + string("t") + b"\0")
    for _ in range(reply.take("ii")[1]):
        reply.take("i"), reply.string(), reply.take("i"), reply.string()
    reply.string(), reply.take("iih"), reply.string()
    found = {}
    for _ in range(reply.take("bi")[1]):
        _, index, leader = reply.take("hii")
        found[index] = leader, [len([reply.take("i") for _ in range(reply.take("i"))]) for _ in "ri"][1]
    return found


@case
def never_catches_up(cluster):
    """ROUND_TRIP_MS=0 SYNC_MS=40 RATE=24000 shows it with slow disks in place of distance."""
    round_trip, sync, rate = (int(os.environ.get(name, usual)) for name, usual in (("ROUND_TRIP_MS", 60), ("SYNC_MS", 0), ("RATE", 18000)))
    rate = rate if FAULT else rate // 4
    cluster.sync_ms = dict.fromkeys((1, 2, 3), sync)
    round_trip and cluster.wire(3, lambda a, b: round_trip * (a != b))
    cluster.grow(3)
    cluster.create("t", f"--partitions {PARTITIONS}")
    known, one, done = partitions(), batch(b"k", b"v" * 20), threading.Event()

    def read(link):
        try:
            while link.recv(1 << 20):
                pass
        except OSError:
            pass

    def write(broker):
        while not done.is_set():
            try:
                with connect(broker) as link:
                    threading.Thread(target=read, args=(link,), daemon=True).start()
                    due = time.time()
                    while not done.is_set():
                        led = [struct.pack(">ii", index, len(one)) + one for index, (leader, _) in list(known.items()) if leader == broker]
                        link.sendall(5 * frame(0, 3, struct.pack(">hhii", -1, -1, 5000, 1) + string("t") + struct.pack(">i", len(led)) + b"".join(led)))
                        due += 5 * PARTITIONS / rate
                        time.sleep(max(0, due - time.time()))
            except NO_ANSWER:
                time.sleep(0.2)

    def whole(seconds, or_sooner=False):
        for _ in range(seconds):
            time.sleep(1), known.update(partitions())
            count = sum(size == 3 for _, size in known.values())
            if or_sooner and count == PARTITIONS:
                break
        return count

    for broker in (1, 2, 3):
        threading.Thread(target=write, args=(broker,), daemon=True).start()
    assert whole(15) == PARTITIONS, "three copies do not carry this load"
    cluster.stop(3), whole(3), cluster.start(3)
    count = whole(90, or_sooner=True)
    done.set()
    return count < PARTITIONS and f"90 s after a restart of 3 s, {count} of {PARTITIONS} partitions have all copies in sync"
