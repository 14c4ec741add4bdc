"""Given-up requests about a group's offsets that the network delivers late."""
import fcntl, os, struct, termios, time
from rig import FAULT, ask, case, connect, frame
from shoal_rig.client import answer
from shoal_rig.codec import about, string
from shoal_rig.shell import until


def commit(offset):
    return string("g") + struct.pack(">i", -1) + string("") + struct.pack(">q", -1) + about("t", struct.pack(">q", offset) + string(""))


def call(broker, api, version, body, client="cases"):
    with connect(broker) as link:
        link.sendall(frame(api, version, body, client))
        return answer(link)


def committed(broker):
    return ask(broker, 9, 1, string("g") + about("t", b"")).partition("q")


def late(cluster, request, meanwhile, lag):
    """The packets of `request` are lost. Its close comes with it, or `lag` seconds behind it."""
    cluster.segment(3), cluster.grow(3), cluster.create("t")
    assert until(20, lambda: ask(1, 10, 0, string("g")).take("h") == 0)
    broker = ask(1, 10, 0, string("g")).take("hi")[1]
    assert until(20, lambda: call(broker, 8, 2, commit(50), os.environ.get("FIRST", "app")).partition("h") == 0)
    link = connect(broker)
    link.sendall(frame(18, 0, b"")), link.recv(65536), time.sleep(0.1)
    FAULT and cluster.drop(broker, f"tcp sport {link.getsockname()[1]}")
    link.sendall(request), time.sleep(2)
    lag or link.close()
    wanted = meanwhile(broker)
    assert committed(broker) == wanted
    cluster.mend()
    if lag:
        while fcntl.ioctl(link, termios.TIOCOUTQ, bytes(4)) != bytes(4):
            time.sleep(0.005)
        time.sleep(lag), link.close()
    time.sleep(8)
    return (found := committed(broker)) != wanted and f"the confirmed offset {wanted} has become {found}"


def delete_and_commit(api, body):
    def meanwhile(broker):
        call(broker, api, 0, body)
        assert committed(broker) == -1 and call(broker, 8, 2, commit(70), "app").partition("h") == 0
        return 70
    return meanwhile


@case
def given_up_group_deletion(cluster):
    """A DeleteGroups is given up and its socket closed. It is made again, and the group commits anew."""
    body = struct.pack(">i", 1) + string("g")
    return late(cluster, frame(42, 0, body), delete_and_commit(42, body), float(os.environ.get("LAG", 0)))


@case
def given_up_offset_deletion(cluster):
    """The same with OffsetDelete."""
    body = string("g") + about("t", b"")
    return late(cluster, frame(47, 0, body), delete_and_commit(47, body), float(os.environ.get("LAG", 0)))


@case
def late_reset_after_anothers_commit(cluster):
    """An application has committed 50. A tool sets 100, gives up, and sets 70 over a new connection. FIRST=cases makes the 50 the tool's."""
    return late(cluster, frame(8, 2, commit(100)), lambda broker: call(broker, 8, 2, commit(70)).partition("h") == 0 and 70, 0.1)
