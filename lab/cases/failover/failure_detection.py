"""Brokers that are stalled, frozen, half deaf or behind a firewall."""

import signal
import subprocess
import threading
import time
from subprocess import DEVNULL

from shoal_rig.codec import batch
from shoal_rig.shell import sh, until
from support.batches import ONE
from support.commands import health_word
from support.placement import OTHERS, eight_brokers, place, place_with_configs, topic_led_by
from support.requests import ask_another_first, look_through, no_writes, outage, put, voters
from support.rig import FAULT, case, host


@case
def large_packets_lost(cluster):
    """A leader's packets of over 1,400 bytes stop reaching its peers, as after a change of MTU. Small ones still do."""
    cluster.segment(3), cluster.grow(3)
    controller = cluster.controller()
    topic, leader = topic_led_by(cluster, lambda leader, _: leader != controller)
    ask_another_first(cluster, leader)
    load = "bench --rate 200 --seconds 60 --topics 1 --partitions 12 --producers 4 --threads 1 --bootstrap"
    subprocess.Popen([cluster.shoal, *load.split(), f"{host(controller)}:9092"], stdout=DEVNULL, stderr=DEVNULL)
    time.sleep(5)
    for peer in {1, 2, 3} - {leader}:
        FAULT and cluster.drop(peer, f"ip saddr {host(leader)} meta length gt 1400")
    gap = cluster.longest_gap(topic, batch(b"k", b"v" * 4000), 40)
    return gap > 15 and f"a partition with two healthy replicas took no write for {gap} s of 40"


@case
def frozen_machine_loses_leaders(cluster):
    """A leader's virtual machine is frozen for 1.8 s, so that its kernel stalls with it."""
    cluster.segment(3), cluster.grow(3)
    cluster.create("t")
    time.sleep(3)
    leader = cluster.leader("t")
    ask_another_first(cluster, leader)
    cluster.running[leader].send_signal(signal.SIGSTOP)
    FAULT and cluster.drop(leader, "meta l4proto { tcp, udp }")
    time.sleep(1.8)
    cluster.mend(), cluster.running[leader].send_signal(signal.SIGCONT)
    moved = until(3, lambda: cluster.leader("t") != leader)
    return moved and "a stall of 1.8 s moved the leader"


@case(fails="a stall of 1 s moved the leader")
def frozen_rack_loses_leaders(cluster):
    """P26. Both machines of a leader's rack are frozen for 1 s. In the control their kernels go on answering."""
    cluster.segment(6), cluster.grow(6)
    rack = [broker for broker in cluster.running if broker % 3 == (cluster.controller() + 1) % 3]
    place(cluster, "t", [rack[0], rack[0] + 1, rack[0] + 2])
    time.sleep(3)
    for broker in rack:
        cluster.running[broker].send_signal(signal.SIGSTOP)
        FAULT and cluster.drop(broker, "meta l4proto { tcp, udp }")
    time.sleep(1)
    for broker in rack:
        sh(f"{cluster.inside(broker)} nft flush ruleset"), cluster.running[broker].send_signal(signal.SIGCONT)
    return until(3, lambda: cluster.leader("t") != rack[0]) and "a stall of 1 s moved the leader"


@case(fails="of the last 30 s; it still leads: True")
def sometimes_in_time(cluster):
    """P30, P31. For a minute, a leader's journal stalls for 1.9 s in every 2.2 s. In the control it has no breaks."""
    cluster.grow(3)
    bad, *others = sorted(cluster.running, key=lambda broker: broker == cluster.controller())
    place(cluster, "t", [bad, *others]), look_through(cluster, others[0])

    def stall():
        while True:
            cluster.harm(bad, delay_ms=-1, thread=b"journal"), time.sleep(1.9)
            FAULT and (cluster.harm(bad), time.sleep(0.3))

    threading.Thread(target=stall, daemon=True).start()
    began, stood = time.monotonic(), 0
    while (at := time.monotonic()) < began + 60:
        put(cluster, "t", batch(b"k", b"v"))
        if at > began + 30 and (waited := time.monotonic() - at) > 1:
            stood += waited
        time.sleep(0.02)
    return stood > 10 and f"writes stood for {stood:.0f} of the last 30 s; it still leads: {cluster.leader('t') == bad}"


@case
def udp_blocked(cluster):
    """A firewall begins to drop UDP between the brokers, and lets TCP pass. Later a partition's leader crashes."""
    cluster.segment(3), cluster.grow(3)
    leader, follower = {1, 2, 3} - {cluster.controller()}
    place(cluster, "t", [leader, follower, cluster.controller()])
    for broker in (1, 2, 3) if FAULT else ():
        cluster.drop(broker, "meta l4proto udp")
    time.sleep(10)
    before = health_word(cluster)
    cluster.end(leader)
    wrong = no_writes(cluster)
    return wrong and f"the cluster was {before} before the crash, and then {wrong}"


@case
def tcp_blocked(cluster):
    """A firewall drops TCP between a partition's leader and the other brokers, and lets UDP pass."""
    cluster.segment(3), cluster.grow(3)
    leader, follower = {1, 2, 3} - {cluster.controller()}
    place(cluster, "t", [leader, follower, cluster.controller()])
    time.sleep(8)
    look_through(cluster, follower)
    cluster.cut([leader], packets="meta l4proto tcp" if FAULT else "")
    return no_writes(cluster, 40)


@case
def blind_witness(cluster):
    """One voter reaches no other but the controller, and a leader does not reach the controller. That leader loses power."""
    cluster.segment(6), cluster.grow(3), cluster.grow(6)
    assert until(20, lambda: len(voters(cluster, 6)) == 5)
    controller, (leader,) = cluster.controller(), set(cluster.running) - voters(cluster, 6)
    blind, *others = voters(cluster, 6) - {controller}
    place(cluster, "t", [leader, *others[:2]])
    look_through(cluster, others[0])
    cluster.cut([leader], [controller])
    FAULT and cluster.cut([blind], others)
    time.sleep(6)
    assert cluster.leader("t") == leader and put(cluster, "t", ONE)
    sh(f"ip link set v{leader} down"), cluster.end(leader)
    return no_writes(cluster)


@case
def idle_leader_stays(cluster):
    """While one follower is being restarted and nothing is written, the leader is cut from both. They reach each other."""
    eight_brokers(cluster)
    place_with_configs(cluster, "t", OTHERS)
    assert cluster.write("t", batch(b"k", b"v"))
    FAULT and cluster.stop(8)
    time.sleep(1)
    cluster.cut([6], [7, 8])
    FAULT and cluster.start(8)
    time.sleep(15)
    return outage(cluster)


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
    return wrong and f"{wrong}, and the cluster is {health_word(cluster)}"


@case
def hung_leader_without_udp(cluster):
    """A firewall drops UDP between the brokers. Later the write-ahead log of a partition's leader hangs."""
    return harmed_without_udp(cluster, -1)


@case
def crawling_leader_without_udp(cluster):
    """As above, but each write to that log takes 2.5 s, and the client gives up after 2 s."""
    return harmed_without_udp(cluster, 2500)


@case
def one_link_of_three_needed(cluster):
    """With min.insync.replicas=3, the leader is cut from one follower. The other follower reaches both."""
    eight_brokers(cluster)
    place_with_configs(cluster, "t", [6, 7, 8], "min.insync.replicas=3")
    look_through(cluster, 1)
    FAULT and cluster.cut([6], [8])
    wrong = no_writes(cluster)
    return wrong and f"{wrong}, and the cluster is {health_word(cluster)}"


@case
def slow_and_lossy_leader(cluster):
    """The controller leads a partition. Each write to its write-ahead log takes 400 ms, and it loses 30% of its packets to and from peers."""
    cluster.segment(3), cluster.grow(3)
    leader = cluster.controller()
    place_with_configs(cluster, "t", [leader, *({1, 2, 3} - {leader})])
    look_through(cluster, leader % 3 + 1)
    cluster.harm(leader, delay_ms=400, thread=b"journal")
    FAULT and cluster.cut([leader], packets="numgen random mod 100 < 30")
    return no_writes(cluster)
