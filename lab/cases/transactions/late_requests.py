"""Writes and ends that their producer has given up, and that arrive in its next transaction."""

import re
import subprocess
import sys
import time

from confluent_kafka import Consumer, TopicPartition
from shoal_rig.client import call
from shoal_rig.codec import TRANSACTIONAL, about, batch_of, blob, pack, string
from shoal_rig.network import Switch, tunnel
from shoal_rig.shell import sh, until
from support.groups import coordinator
from support.paths import TARGET, TRANSACTION_PROGRAMS
from support.placement import place
from support.proxy import spawn
from support.rig import FAULT, case, connect, frame, host
from support.steps import older_sarama, stepped
from support.stock_clients import build_go, servers


def by_hand(cluster):
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    link = connect(home := coordinator(cluster, "x", 1), timeout=60)
    start = frame(22, 1, string("x") + pack("i", 60_000))
    *_, id, epoch = until(30, lambda: (it := call(link, start).take("ihqh"))[1] == 0 and it)
    who = string("x") + pack("qh", id, epoch)

    def add():
        assert until(10, lambda: call(link, frame(24, 1, who + about("t", b""))).data[-2:] == b"\0\0")

    def write(over, value, sequence):
        records = batch_of([(None, value)], producer=(id, epoch, sequence), attributes=TRANSACTIONAL)
        return call(over, frame(0, 7, string("x") + pack("hi", -1, 5000) + about("t", blob(records)))).partition("h")

    def end(commits, over=link):
        return call(over, frame(26, 1, who + pack("b", commits))).take("ih")[1]

    return home, add, write, end


@case(ci=True)
def raw_late_write_joins_the_next_transaction(cluster):
    """Raw requests. An aborted transaction's write lies in an open socket, and arrives in the next transaction."""
    _, add, write, end = by_hand(cluster)
    data = connect(1, timeout=60)
    add()
    answers = [write(data, b"first", 0), end(True)]
    add(), answers.append(end(False)), time.sleep(1), add()
    FAULT and answers.append(write(data, b"of-the-aborted", 1))
    answers += [write(data, b"third", 2 if FAULT else 1), end(True)]
    time.sleep(1)
    return "of-the-aborted" in (got := cluster.read("t")) and f"the answers are {answers}, and a reader gets {got}"


@case(ci=True)
def raw_late_end_commits_the_next_transaction(cluster):
    """Raw requests. A given-up copy of a commit arrives over a connection that a proxy opens late, amid the next transaction."""
    home, add, write, end = by_hand(cluster)
    data = connect(1, timeout=60)
    add()
    answers = [write(data, b"first", 0), end(True)]
    add(), answers.append(write(data, b"meant-to-abort", 1))
    FAULT and answers.append(end(True, connect(home, timeout=60)))
    answers.append(end(False, connect(home, timeout=60)))
    time.sleep(1)
    return "meant-to-abort" in (got := cluster.read("t")) and f"the answers are {answers}, and a reader gets {got}"


def sarama(cluster):
    return [build_go(cluster, (TRANSACTION_PROGRAMS / "steps.go").read_text())]


def kafka_python():
    assert (library := TARGET / "kafka-python-3").is_dir(), "run `cargo xtask fetch` first"
    return ["env", f"PYTHONPATH={library}", sys.executable, TRANSACTION_PROGRAMS / "steps.py"]


def far_clients(cluster, round_trip_ms=10):
    """Four machines, which are next to each other, and so far from their clients."""
    tunnels = []

    def plug_in(broker):
        tunnels.append(tunnel("tun0"))
        sh(f"ip addr add 10.9.0.{broker or 16}/24 dev tun0 && ip link set tun0 txqueuelen 10000 up")

    plug_in(0), cluster.own_networks(4, plug_in)
    (switch := Switch(cluster.folder)).set_round_trips(lambda a, b: 0 if a and b else round_trip_ms)
    switch.start(tunnels)


def repeats_within(seconds):
    """Whether the kernel is about to send again what a closed socket still has for broker 1."""
    sockets = subprocess.check_output(["ss", "-tno", "state", "fin-wait-1", "dst", host(1)], text=True)
    timers = re.findall(r"^\d+ +\d{3,} .*timer:\(on,(?:(\d+)min)?(?:(\d+)(?:sec|\.))?(?:(\d+)ms)?,", sockets, re.M)
    return any(
        60 * int(minutes or 0) + int(whole or 0) + int(ms or 0) / 1000 < seconds for minutes, whole, ms in timers
    )


def abort_behind_a_cut_link(cluster, command):
    far_clients(cluster), cluster.grow(3)
    steps = stepped(cluster, command, f"{host(3)}:9092")
    steps("begin"), cluster.drop(1, "ip saddr 10.9.0.16")
    steps("send t of-the-aborted"), time.sleep(0.5), steps("abort")
    assert steps("outcome", may_fail=True) != "ok", "the write was not given up"
    assert until(90, lambda: not repeats_within(5)) and until(90, lambda: repeats_within(5)), "nothing is left to send"
    FAULT or (cluster.mend(), until(15, lambda: not repeats_within(999)), time.sleep(1))
    steps("begin", "send t third")
    if FAULT:
        # The kernel's timer is coarse. So new connections stay out until it has fired, as if the link had returned just then.
        until(6, lambda: repeats_within(0.5))
        sh(
            f"{cluster.inside(1)} nft 'flush chain ip cases in; add rule ip cases in ip saddr 10.9.0.16 tcp flags syn drop'"
        )
        until(10, lambda: not repeats_within(999)), cluster.mend()
    ended = steps("outcome", may_fail=True)
    ended = steps("commit", may_fail=True) if ended == "ok" else ended
    time.sleep(1)
    return (
        "of-the-aborted" in (got := cluster.read("t"))
        and f"the abort was ok, the next commit is {ended}, and a reader gets {got}"
    )


@case
def saramas_aborted_write_is_committed(cluster):
    """Sarama's link to one leader is cut, and it aborts. The link returns amid its next transaction. In the control it returns before."""
    return abort_behind_a_cut_link(cluster, sarama(cluster))


@case
def kafka_pythons_aborted_write_is_committed(cluster):
    """kafka-python's link to one leader is cut, and it aborts. The link returns amid its next transaction. In the control it returns before."""
    return abort_behind_a_cut_link(cluster, kafka_python())


@case
def late_abort_through_haproxy_tears_a_confirmed_commit(cluster):
    """The guide's HAProxy is reloaded. Sarama 1.45's new connection stalls for 3 s, with an abort in it. The control ends the stall sooner."""
    far_clients(cluster)
    older, settings = older_sarama(cluster), cluster.folder / "haproxy.cfg"
    sh(f"{TARGET.parent}/deploy/haproxy-config {' '.join(f'{it}={host(it)}' for it in (1, 2, 3))} > {settings}")
    line, log = [*cluster.inside(4).split(), "haproxy", "-f", settings], (cluster.folder / "haproxy.log").open("w")
    proxy = subprocess.Popen(line, stderr=log)
    cluster.flags = {it: f"--advertise {host(4)}:{19000 + it}" for it in (1, 2, 3)}
    cluster.grow(3)
    steps = stepped(cluster, older, f"{host(4)}:9092")
    steps("begin", "send t unwanted", "outcome")
    subprocess.Popen([*line, "-sf", str(proxy.pid)], stderr=log), proxy.wait(10), time.sleep(1)

    def unsent():
        """The ports of the sockets that have an EndTxn for broker 2, by its size."""
        sockets = subprocess.check_output(["ss", "-tn", "dport", "19002"], text=True)
        return re.findall(r"^\S+ +\d+ +3[5-7] +\S+:(\d+)", sockets, re.M)

    def stall_only_that():
        rule = f"add rule ip cases in tcp sport {until(60, unsent)[0]} drop"
        sh(f"{cluster.inside(4)} nft 'flush chain ip cases in; {rule}'")

    def end_stall():
        cluster.mend(), until(30, lambda: not unsent()), time.sleep(1)

    cluster.drop(4, "tcp dport 19002 tcp flags != syn"), spawn(stall_only_that), steps("abort")
    assert unsent(), "no abort is stalled"
    FAULT or end_stall()
    steps("begin", "send t debit", "outcome"), end_stall(), steps("send u credit", "outcome", "commit"), time.sleep(1)
    got = cluster.read("t") + cluster.read("u")
    return (
        got != ["first", "debit", "credit"]
        and f"debit and credit were confirmed and committed together, and a reader gets {got}"
    )


def go_on_after_aborts(cluster, command, first=(), has_offsets=True):
    """Every other transaction aborts, so each of the others is asked to repeat its first writes and its offsets."""
    cluster.grow(3)
    steps = stepped(cluster, command, f"{host(3)}:9092", first)
    for number in range(10):
        steps("begin", f"send t {number}a", f"send t {number}b", f"send u {number}", *["outcome"] * 3)
        steps(f"offset g t {number}", "commit" if number % 2 else "abort")
    time.sleep(1)
    offset = Consumer(servers(cluster) | {"group.id": "g"}).committed([TopicPartition("t", 0)], 30)[0].offset
    got = cluster.read("t"), cluster.read("u"), offset if has_offsets else 9
    due = ["first", *(f"{n}{it}" for n in "13579" for it in "ab")], list("13579"), 9
    return got != due and f"the readers and the group have {got}"


@case
def sarama_goes_on_after_aborts(cluster):
    """X6. What is asked of a client after an abort fails none of its transactions."""
    return go_on_after_aborts(cluster, sarama(cluster))


@case
def older_sarama_goes_on_after_aborts(cluster):
    """X6. Likewise, without a handshake."""
    return go_on_after_aborts(cluster, older_sarama(cluster))


@case
def kafka_python_goes_on_after_aborts(cluster):
    """X6. Likewise."""
    return go_on_after_aborts(cluster, kafka_python())


@case
def franz_go_goes_on_after_aborts(cluster):
    """X6. Likewise, held to the explicit flow."""
    program = build_go(cluster, (TRANSACTION_PROGRAMS / "franz_steps.go").read_text())
    return go_on_after_aborts(cluster, [program], has_offsets=False)


@case
def java_3_goes_on_after_aborts(cluster):
    """X6. Likewise."""
    java = f"java -XX:-UsePerfData -cp '{TARGET}/kafka-3.9.1/*' {TRANSACTION_PROGRAMS}/Steps.java"
    return go_on_after_aborts(cluster, ["sh", "-c", f"exec {java} bootstrap.servers=$0 transactional.id=$1"], ["init"])
