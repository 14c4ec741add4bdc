"""Faults that an independent check found next to those that had just been fixed."""

import shutil
import signal
import struct
import time

from quorums import ONE, cli_at, found_by_names, look_through, lost, name_hosts, new_producer, no_writes, place, put, settle, start, verdict, voters
from replicas import eight_brokers
from replicas import place as place_with
from rig import FAULT, ask, case, connect, host, hundred_records
from shoal_rig.codec import about, batch
from shoal_rig.shell import sh, until


@case
def cut_off_voter_returns(cluster):
    """One broker of three is cut off for 25 s. The controller loses power just as the cut is mended."""
    cluster.segment(3), cluster.grow(3)
    controller = cluster.controller()
    FAULT and cluster.cut([controller % 3 + 1])
    time.sleep(25)
    sh(f"ip link set v{controller} down"), cluster.end(controller), cluster.mend()
    return not until(30, cluster.controller) and "two voters of three answer, and there is no controller for 30 s"


def harmed_without_udp(cluster, delay_ms):
    cluster.segment(3), cluster.grow(3)
    leader, follower = {1, 2, 3} - {cluster.controller()}
    place(cluster, "t", [leader, follower, cluster.controller()])
    look_through(cluster, follower)
    for broker in (1, 2, 3) if FAULT else ():
        cluster.drop(broker, "meta l4proto udp")
    time.sleep(10)
    cluster.harm(leader, delay_ms=delay_ms, thread=b"journal")
    wrong = no_writes(cluster)
    return wrong and f"{wrong}, and the cluster is {verdict(cluster)}"


@case
def hung_leader_without_udp(cluster):
    """A firewall drops UDP between the brokers. Later the write-ahead log of a partition's leader hangs."""
    return harmed_without_udp(cluster, -1)


@case
def crawling_leader_without_udp(cluster):
    """As above, but each write to that log takes 2.5 s, and the client gives up after 2 s."""
    return harmed_without_udp(cluster, 2500)


@case
def needed_follower_yet_healthy(cluster):
    """With min.insync.replicas=3, a follower is cut from both other replicas. It still reaches the controller."""
    eight_brokers(cluster)
    place_with(cluster, "t", [6, 7, 8], "min.insync.replicas=3")
    look_through(cluster, 1)
    FAULT and cluster.cut([8], [6, 7])
    wrong = no_writes(cluster)
    return wrong and cluster.healthy(3) and f"{wrong}, and the cluster is Healthy"


@case
def one_link_of_three_needed(cluster):
    """With min.insync.replicas=3, the leader is cut from one follower. The other follower reaches both."""
    eight_brokers(cluster)
    place_with(cluster, "t", [6, 7, 8], "min.insync.replicas=3")
    look_through(cluster, 1)
    FAULT and cluster.cut([6], [8])
    wrong = no_writes(cluster)
    return wrong and f"{wrong}, and the cluster is {verdict(cluster)}"


@case
def members_learn_the_name_late(cluster):
    """The only seed is replaced by an empty machine at another address. The members' resolver learns that 12 s late."""
    found_by_names(cluster, "seed:9093", seed=1)
    cluster.end(1), cluster.wipe(1)
    hosts = cluster.folder / "hosts-4"
    hosts.write_text(f"{host(4)} seed\n")
    start(cluster, 4, ["unshare", "--mount", "sh", "-c", f'mount --bind {hosts} /etc/hosts && exec "$@"', "sh"], id=1, join="seed:9093")
    time.sleep(12 * FAULT)
    name_hosts(cluster, seed=4)
    return not until(30, lambda: cli_at(cluster, 4, "consume t").stdout) and f"it has not rejoined, and is {verdict(cluster)}"


@case
def wiped_seed_has_a_shorter_list(cluster):
    """Each broker's --join names itself and those before it. The first is wiped."""
    join = lambda broker: ",".join(f"{host(seed)}:9093" for seed in range(1, broker + 1 if FAULT else 2))
    for cluster.size in (1, 2, 3):
        start(cluster, cluster.size, join=join(cluster.size))
        cluster.size == 1 and cluster.found()
        assert cluster.healthy()
    cluster.create("t")
    assert cluster.write("t", ONE)
    cluster.end(1), cluster.wipe(1), start(cluster, 1, join=join(1))
    return not until(30, lambda: cli_at(cluster, 1, "consume t").stdout) and "it has not rejoined after 30 s"


@case
def restart_without_names(cluster):
    """The only seed stops, and its name goes with it. A member restarts on its own data folder."""
    found_by_names(cluster, "seed:9093", seed=1)
    cluster.stop(1)
    FAULT and name_hosts(cluster)
    time.sleep(3)
    cluster.stop(2), start(cluster, 2, join="seed:9093")
    return not until(30, lambda: new_producer(2)) and "it is not back after 30 s, though its folder knows a live member"


@case
def hangs_up_without_controller(cluster):
    """After a blackout one broker of three is started, and a producer writes to it."""
    hundred_records(cluster)
    cluster.end(1, 2, 3)
    for broker in (1,) if FAULT else (1, 2, 3):
        cluster.start(broker)
    time.sleep(8)
    write = struct.pack(">hhi", -1, -1, 5000) + about("t", struct.pack(">i", len(ONE)) + ONE)
    return not until(10, lambda: ask(1, 0, 3, write)) and "the write gets a closed connection, and no Kafka error"


@case
def restored_voters_outvote(cluster):
    """After a blackout four voters of five get their metadata back from a copy. The fifth, which knows better, starts 10 s later."""
    cluster.grow(3), cluster.grow(5)
    assert until(20, lambda: len(voters(cluster, 5)) == 5) and cluster.healthy()
    metadata, copy = lambda broker: cluster.data(broker) / "metadata", lambda broker: cluster.folder / f"copy-{broker}"
    for broker in range(1, 5):
        shutil.copytree(metadata(broker), copy(broker))
    cluster.create("t")
    assert put(cluster, "t", batch(b"k", b"v", 100))
    cluster.end(*cluster.running)
    for broker in range(1, 5):
        FAULT and (shutil.rmtree(metadata(broker)), copy(broker).rename(metadata(broker)))
        cluster.start(broker)
    time.sleep(10)
    cluster.start(5)
    settle(cluster, 10)
    return lost(cluster, "t", 100)


def overwrite_four_voters(cluster, brokers, how):
    cluster.grow(3), cluster.grow(brokers)
    assert until(20, lambda: len(voters(cluster, 5)) == 5) and cluster.healthy()
    *four, fifth = sorted(voters(cluster, 5))
    log = lambda broker: cluster.data(broker) / "metadata" / "log"
    old = {broker: log(broker).read_bytes() for broker in four}
    cluster.create("t")
    assert put(cluster, "t", batch(b"k", b"v", 100))
    time.sleep(2)
    cluster.end(*cluster.running, how=how)
    [FAULT and log(broker).write_bytes(old[broker]) for broker in four]
    [cluster.start(broker) for broker in range(1, brokers + 1) if broker != fifth]
    time.sleep(10)
    cluster.start(fifth)
    settle(cluster, 10)
    return lost(cluster, "t", 100)


@case
def overwritten_voters_outvote(cluster):
    """Four voters of five are stopped, and their metadata is overwritten in place. The fifth starts 10 s after them."""
    return overwrite_four_voters(cluster, 5, signal.SIGTERM)


@case
def old_voters_ignore_a_witness(cluster):
    """The same after a blackout, which leaves no memo, but with a sixth broker that has no vote."""
    return overwrite_four_voters(cluster, 6, signal.SIGKILL)


@case
def lagging_voter_leads_empty_ones(cluster):
    """One broker of three is down while a topic is written. All then start, the other two before their disks are mounted."""
    cluster.grow(3)
    FAULT and cluster.end(1)
    time.sleep(5)
    place(cluster, "t", [2, 3])
    assert put(cluster, "t", batch(b"k", b"v", 100))
    cluster.end(*cluster.running)
    for broker in (2, 3):
        cluster.data(broker).rename(cluster.folder / f"disk-{broker}")
    for broker in (1, 2, 3):
        cluster.start(broker)
    time.sleep(10)
    for broker in (2, 3):
        cluster.end(broker), cluster.wipe(broker), (cluster.folder / f"disk-{broker}").rename(cluster.data(broker))
        cluster.start(broker)
        time.sleep(3)
    settle(cluster, 10)
    return lost(cluster, "t", 100)


@case
def woken_broker_says_ready(cluster):
    """A broker is paused until it has been fenced, and is cut off too. A question to `/readyz` waits for it to wake."""
    cluster.segment(3)
    hundred_records(cluster)
    for sleeper in (1, 2, 3):
        assert cluster.healthy()
        FAULT and cluster.running[sleeper].send_signal(signal.SIGSTOP), cluster.cut([sleeper]), time.sleep(10)
        with connect(sleeper, 9094) as link:
            link.sendall(b"GET /readyz HTTP/1.1\r\nHost: shoal\r\n\r\n"), cluster.running[sleeper].send_signal(signal.SIGCONT)
            if link.recv(12).endswith(b"200"):
                return f"broker {sleeper} is ready, though it has heard from nobody for 10 s"
        cluster.mend()


@case
def woken_broker_believes_old_word(cluster):
    """The same, but the cut comes a second into the pause, so that word from before it still lies in the broker's sockets."""
    cluster.segment(3)
    hundred_records(cluster)
    for sleeper in (1, 2, 3):
        assert cluster.healthy()
        FAULT and cluster.running[sleeper].send_signal(signal.SIGSTOP), time.sleep(1), cluster.cut([sleeper]), time.sleep(9)
        cluster.running[sleeper].send_signal(signal.SIGCONT)
        if (ready := sum(bool(cluster.http(sleeper, "/readyz")) for _ in range(40) if not time.sleep(0.1))):
            return f"broker {sleeper} is ready in {ready} of 40 answers, 9 to 13 s after it was cut off"
        cluster.mend()
