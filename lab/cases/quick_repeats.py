"""A closed socket's repeated acknowledgement still counts for 1.5 s after the answer."""
import os, struct, time

from doors import call
from given_up import creation, deletion
from quorums import cli_at
from rig import FAULT, case, connect, frame
from shoal_rig.codec import batch, string
from shoal_rig.shell import sh, until


@case
def repeat_within_one_and_a_half_seconds(cluster):
    """As closed-socket-repeats-its-acknowledgement, but the loss ends 1.05 s after the close. The control has no deletion of a group."""
    cluster.wire(3, lambda a, b: 0), cluster.grow(3), cluster.create("t"), cluster.create("quiet")
    asked = cluster.leader("quiet")
    other = asked % 3 + 1
    with open(cluster.folder / "delays", "r+b") as delays:
        delays.write(struct.pack("256i", *[int(os.environ.get("RTT", 100)) * 500 * ({a, b} == {0, asked}) for a in range(16) for b in range(16)]))
    fetch = struct.pack(">iiiibi", -1, 900, 1, 1 << 20, 0, 1) + string("quiet") + struct.pack(">iiqi", 1, 0, 0, 1 << 20)
    with connect(asked) as link:
        link.sendall(frame(1, 4, fetch) + frame(42, 0, struct.pack(">i", 1) + string("g")) * FAULT + deletion("t")), time.sleep(0.3)
        cluster.drop(asked, f"tcp sport {link.getsockname()[1]}")
        assert link.recv(4096)
    closed = time.monotonic()
    for request in deletion("t"), creation("t"):
        with connect(other) as link:
            call(link, request)
    assert until(1, lambda: cluster.write("t", batch(b"k", b"x"), timeout=1))
    time.sleep(max(0, closed + 1.05 - time.monotonic())), sh(f"{cluster.inside(asked)} nft flush ruleset"), time.sleep(6)
    return not cluster.read("t") and f"the new topic's acknowledged record is gone: {cli_at(cluster, other, 'topic describe t').stderr.strip()}"
