"""Known issues that only the simulator had shown, on real processes. And parts of two promises that nothing had put to the test."""

import signal
import struct
import time
from pathlib import Path

from clients import cut_power
from confluent_kafka import Producer
from doors import PASSWORD, do, locked
from promises import write_error
from quorums import DAY, ONE, put, set_retention
from replicas import eight_brokers, place, readable
from rig import FAULT, LIBC, ask, case, host, hundred_records, lost
from shoal_rig.codec import NO_ANSWER, batch, string
from shoal_rig.disk import put_back
from shoal_rig.shell import sh, until


@case
def stored_again_in_a_new_epoch(cluster):
    """P12. The answer to one write is lost, while a record of the same producer for another topic runs out of time."""
    cluster.segment(3), cluster.grow(3), place(cluster, "t", [1, 2]), place(cluster, "stopped", [3, 2, 1], "min.insync.replicas=3")
    producer = Producer({"bootstrap.servers": host(2), "enable.idempotence": True, "message.timeout.ms": 20_000, "socket.timeout.ms": 2000,
                         "request.timeout.ms": 2000, "socket.connection.setup.timeout.ms": 2000, "reconnect.backoff.max.ms": 500, "log_level": 0})
    producer.produce("t", b"first"), producer.produce("stopped", b"first")
    assert producer.flush(10) == 0
    FAULT and cluster.stop(3)
    producer.produce("stopped", b"late"), time.sleep(14)
    sh(f"nft 'table ip cases {{ chain in {{ type filter hook input priority 0; ip saddr {host(1)} drop; }}; }}'")
    producer.produce("t", b"once"), time.sleep(11), sh("nft flush ruleset"), producer.flush(20)
    return (times := cluster.read("t").count("once")) != 1 and f"a record that was sent once is stored {times} times"


@case
def two_of_three_return_in_vain(cluster):
    """P23. Three replicas without a vote lose power, one of them a moment before the others. It returns with one more, on sound disks."""
    eight_brokers(cluster), place(cluster, "t", [6, 7, 8])
    assert put(cluster, "t", ONE)
    first, *others = [6, 7, 8] if FAULT else [8, 7, 6]
    cluster.end(first), time.sleep(0.5), cluster.end(*others), cluster.reboot(6, 7, 8)
    cluster.start(6), cluster.start(7)
    return not put(cluster, "t", ONE, 30) and "two replicas of three are up with every record, and take no write for 30 s"


@case
def power_cut_beside_silent_voter(cluster):
    """P23. One broker of three has been without power for 10 s when another loses it for a moment."""
    cluster.segment(3), hundred_records(cluster), cut_power(cluster, 3), time.sleep(10)
    cluster.end(2)
    FAULT and cluster.reboot(2)
    cluster.start(2)
    return not put(cluster, "t", ONE, 20) and "two brokers of three are up, and take no write for 20 s"


def snapshots(cluster, brokers, meanwhile, others=(), pause_s=0, unattended=False):
    """After a blackout of five, these brokers start from snapshots of their devices that lack what was done meanwhile."""
    cluster.grow(5), place(cluster, "t", [1, 2, 3])
    unattended and cluster.go_unattended()
    assert put(cluster, "t", batch(b"k", b"v", 100))
    time.sleep(3)
    for broker in brokers:
        cluster.running[broker].send_signal(signal.SIGSTOP), sh(f"cp -a {cluster.data(broker)} {cluster.folder}/{broker}.old")
        cluster.running[broker].send_signal(signal.SIGCONT)
    assert until(10, meanwhile)
    time.sleep(pause_s), cluster.end(*cluster.running)
    for broker in brokers:
        FAULT and put_back(cluster.data(broker), cluster.folder / f"{broker}.old")
    for broker in (*brokers, *others):
        cluster.start(broker)


@case
def two_snapshots_outvote(cluster):
    """P7, P37. Two replicas come back from snapshots, and the one that has everything starts 15 s later."""
    snapshots(cluster, [1, 2], lambda: cluster.write("t", batch(b"k", b"later", 10)), others=[4, 5])
    time.sleep(15), cluster.start(3), cluster.healthy(20)
    return lost(cluster, "t", 110)


def setting_after_snapshots(cluster, more, by_command=False):
    """Whether a longer retention stands. Four voters come back from snapshots that lack it, and the fifth starts 15 s later."""
    later = lambda: all(set_retention(1, 1_234_567_890 + n) for n in range(more + 1))
    snapshots(cluster, [1, 2, 4, 5], later, pause_s=3, unattended=not by_command)
    by_command and cluster.go_on_without(3)
    time.sleep(15), cluster.start(3), time.sleep(15)
    described = lambda: ask(1, 32, 1, struct.pack(">ib", 1, 2) + string("t") + struct.pack(">ib", -1, 0)).data
    assert until(20, lambda: b"retention.ms" in described())
    return b"123456789" in described()


@case
def last_decision_goes_unseen(cluster):
    """P19, P20, P42. One decision is lost, 3 s after it was confirmed. The voter that had it returns, and must raise the alarm."""
    return not setting_after_snapshots(cluster, 0) and cluster.healthy(5) and "a confirmed setting is gone, and it is Healthy"


@case
def lost_decisions_raise_the_alarm(cluster):
    """P42. The same with three decisions."""
    return not setting_after_snapshots(cluster, 2) and cluster.healthy(5) and "confirmed settings are gone, and it is Healthy"


@case
def every_disk_goes_back(cluster):
    """P42. All brokers come back from snapshots."""
    snapshots(cluster, [1, 2, 3, 4, 5], lambda: cluster.write("t", batch(b"k", b"later", 10)))
    return cluster.healthy() and (missing := lost(cluster, "t", 110)) and f"it is Healthy, and {missing}"


@case
def all_clocks_ahead(cluster):
    """P49. All clocks are 20 days ahead after a restart. The grace is shortened from five minutes, so that the case is short."""
    hundred_records(cluster), do(cluster, "settings set retention.grace.ms=5000"), cluster.end(1, 2, 3)
    for broker in (1, 2, 3):
        cluster.harm(broker, clock_s=20 * DAY * FAULT), cluster.start(broker)
    assert cluster.healthy()
    time.sleep(70)
    return (missing := lost(cluster, "t", 100)) and f"after 70 s of a week's retention, {missing}"


@case
def stuck_leader_gives_no_error(cluster):
    """P28, P31. The leader's data thread alone is stopped, by ptrace. A write must be refused with a Kafka error within 5 s."""
    leader = hundred_records(cluster)[0]
    tasks = Path(f"/proc/{cluster.running[leader].pid}/task").iterdir()
    thread = next(int(task.name) for task in tasks if (task / "comm").read_text() == "data\n")
    if FAULT:
        assert LIBC.ptrace(0x4206, thread, 0, 0) == LIBC.ptrace(0x4207, thread, 0, 0) == 0  # seize, and interrupt
    began = time.monotonic()
    try:
        write_error(leader, ONE)
    except NO_ANSWER:
        return f"no Kafka error came, and the connection ended after {time.monotonic() - began:.1f} s"
    finally:
        LIBC.ptrace(17, thread, 0, 0)  # detach


@case
def lone_replica_serves_everything(cluster):
    """P6. Two replicas of three lose power just after the last acknowledgement. The third must serve every record."""
    eight_brokers(cluster), place(cluster, "t", [6, 7, 8])
    assert all(put(cluster, "t", ONE) for _ in range(200))
    cluster.end(6, 7)
    return not until(15, lambda: cluster.leader("t") == 8 and readable(8, "t", 199)) and "the last is not served" or lost(cluster, "t", 200)


@case
def passwords_are_in_no_file(cluster):
    """P87. Nor is the cluster's secret, in a data folder, a log, or the memos in /dev/shm."""
    locked(cluster, 3), cluster.stop(1)
    files = [*(it for broker in "123" for it in cluster.data(broker).rglob("*")), *cluster.folder.glob("*.log")]
    files += Path("/dev/shm").glob(f"shoal*{cluster.folder.name.replace('_', '-')}-*")
    secrets = [PASSWORD.encode(), cluster.environment["SHOAL_CLUSTER_SECRET"].encode()]
    return next((f"{it} holds one" for it in files if it.is_file() and any(map(it.read_bytes().__contains__, secrets))), None)
