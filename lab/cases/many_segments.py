"""On a disk that takes no writes, removing a log takes time by the square of its segments, on the data thread."""
import struct
import threading
import time
from pathlib import Path

from rig import FAULT, ask, case, connect, frame
from shoal_rig.codec import NO_ANSWER, about, batch
from shoal_rig.disk import Disk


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

    before, began = data_thread_seconds(), time.time()
    cluster.cli("topic delete t --yes")
    answers, alive = [began], True
    while time.time() < began + 200 and not (time.time() > began + 10 and cluster.write("other", one, 2)):
        try:
            ask(1, 18, 0, b"", 1), answers.append(time.time()), time.sleep(0.2)
        except NO_ANSWER:
            alive &= bool(cluster.http(1, "/livez"))
    silence = max(b - a for a, b in zip(answers, [*answers[1:], time.time()]))
    verdict = f"{files} files; no answer to ApiVersions for {silence:.0f} s; data thread used {data_thread_seconds() - before:.0f} s of CPU; writes after {time.time() - began:.0f} s; /livez held: {alive}"
    return silence > 10 and verdict
