"""A closed socket acknowledges again an answer that it had got before it was closed."""

import struct
import time
from unittest import mock

from given_up import deletion, make_anew_and_write
from quorums import cli_at
from rig import FAULT, case, connect, frame
from shoal_rig.codec import string


@case
def closed_socket_repeats_its_acknowledgement(cluster):
    """A fetch, a deletion of a group and one of a topic are sent together. Then what the client sends is lost for 10 s. It reads the
    first answer and gives up, and the topic is made anew. The broker's kernel repeats that answer before the client's repeats its close.
    Its round trip is 30 ms. The control has no deletion of a group."""
    pack, far = struct.pack, [15_000 * ((a == 0) != (b == 0)) for a in range(16) for b in range(16)]
    with mock.patch("struct.pack", lambda layout, *values: pack(layout, *(far if layout == "256i" else values))):
        cluster.wire(3, lambda a, b: 0)  # The rig puts clients next to all.
    cluster.grow(3), cluster.create("t"), cluster.create("quiet")
    asked = cluster.leader("quiet")
    other = asked % 3 + 1
    fetch = struct.pack(">iiiibi", -1, 700, 1, 1 << 20, 0, 1) + string("quiet") + struct.pack(">iiqi", 1, 0, 0, 1 << 20)
    with connect(asked) as link:
        link.sendall(frame(1, 4, fetch) + frame(42, 0, struct.pack(">i", 1) + string("g")) * FAULT + deletion("t")), time.sleep(0.15)
        cluster.drop(asked, f"tcp sport {link.getsockname()[1]}")
        assert link.recv(4096)
        answered = time.monotonic()
        time.sleep(2.5)
    make_anew_and_write(cluster, other)
    assert time.monotonic() < answered + 11.5, "too slow"
    time.sleep(max(0, answered + 11.5 - time.monotonic())), cluster.mend(), time.sleep(8)
    return not cluster.read("t") and f"the new topic's acknowledged record is gone: {cli_at(cluster, other, 'topic describe t').stderr.strip()}"
