"""Long round trips, and stalls of a broker whose links are busy."""

import re
import time
from contextlib import nullcontext

from shoal_rig.shell import sh, until
from support.rig import FAULT, case
from support.wires import Stock, not_the_controller, now, short, verdict, view, wandering, wired


def rack_of(cluster, broker):
    return [it for it in range(1, cluster.size + 1) if it % 3 == broker % 3]


def use_tls(cluster, size):
    key = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -days 2 -subj /CN=broker"
    sh(f"cd {cluster.folder} && {key} -keyout own.key -out own.crt")
    flags = f"--tls-cert {cluster.folder}/own.crt --tls-key {cluster.folder}/own.key --listen-protocol PLAINTEXT"
    cluster.flags = dict.fromkeys(range(1, size + 1), flags)


@case(in_memory=True)
def stall_of_two_seconds_demotes(cluster):
    """Six brokers use 30% of uplinks of 100 Mbit/s, which the kernel's tbf limits. Each in turn is paused for 2 s, until leaders move."""
    cluster.segment(6)
    for broker in range(1, 7):
        sh(f"{cluster.inside(broker)} tc qdisc add dev eth0 root tbf rate 100mbit burst 64k latency 20ms")
    cluster.grow(6)
    cluster.create("stock", "--partitions 24 --set retention.bytes=20MB --set segment.bytes=8MB")
    stock = Stock(cluster, "stock", 6, 250, 45_000, {"enable.idempotence": True})
    before = view(cluster).partitions
    for count, broker in enumerate(range(6, 0, -1), 1):
        time.sleep(6)
        assert cluster.healthy(), "the cluster is not well before the stall"
        began = now()
        cluster.pause(broker, 2000 if FAULT else 0)
        assert now() - began < 2.1, "the pause was too long"
        time.sleep(8)
        if moved := sum(it.epoch != before[name].epoch for name, it in view(cluster).partitions.items()):
            stock.stop()
            return f"stall {count}, of broker {broker}, moved {moved} leaders: {re.findall('broker . demoted[^;]*', cluster.events())}"
    stock.stop()


def unless_a_restarted_broker_catches_up(cluster, round_trip_ms):
    wires, writers = wired(cluster, 3, 6)
    wires.ways(round_trip_ms)
    time.sleep(8)
    assert short(cluster)[0] == 0 and max(writers.gaps(now() - 5).values()) < 2, (
        "the cluster does not bear that round trip"
    )
    cluster.stop(broker := not_the_controller(cluster))
    cluster.start(broker)
    time.sleep(5)
    is_whole = until(55, lambda: short(cluster) == (0, 6))
    advice = (
        "There is nothing to do" in cluster.cli("status").stdout and ", and the status says that there is nothing to do"
    )
    return verdict(
        wires,
        writers,
        not is_whole and f"after 60 s, {short(cluster)[0]} of 6 partitions still lack a copy{advice or ''}",
    )


@case(in_memory=True)
def restarted_broker_is_never_linked(cluster):
    """Three brokers work well with round trips of 360 ms. One is restarted. The control has 300 ms."""
    return unless_a_restarted_broker_catches_up(cluster, 360 if FAULT else 300)


@case(in_memory=True)
def restarted_broker_with_tls_is_never_linked(cluster):
    """The same with TLS between brokers, and 220 ms. The control has 170 ms."""
    use_tls(cluster, 3)
    return unless_a_restarted_broker_catches_up(cluster, 220 if FAULT else 170)


@case(in_memory=True)
def idle_voters_cannot_elect(cluster):
    """Nine brokers are calm for two minutes. Round trips then take 550 ms, and the controller's rack loses power. The control has 450 ms."""
    wires, writers = wired(cluster, 9, 9)
    time.sleep(125)
    wires.ways(550 if FAULT else 450)
    time.sleep(8)
    assert max(writers.gaps(now() - 5).values()) < 2, "the cluster does not bear that round trip"
    wires.power_off(*rack_of(cluster, until(10, cluster.controller)))
    since = now()
    time.sleep(45)
    stopped = [gap for gap in writers.gaps(since).values() if gap > 15]
    fate = "has a controller" if until(1, cluster.controller) else "has no controller"
    return verdict(
        wires,
        writers,
        stopped and f"{len(stopped)} of 9 partitions took no write for {max(stopped)} of 45 s, and the cluster {fate}",
    )


@case(in_memory=True)
def short_cut_is_never_mended(cluster):
    """Three brokers work well with round trips of 550 ms. Their network then loses all packets for 5 s. The control has no such loss."""
    wires, writers = wired(cluster, 3, 6)
    wires.ways(550)
    time.sleep(8)
    wires.ways(550, loss=FAULT)
    time.sleep(5)
    wires.ways(550)
    since = now()
    time.sleep(45)
    stopped = [gap for gap in writers.gaps(since).values() if gap > 15]
    fate = "has a controller" if until(1, cluster.controller) else "has no controller"
    fate += ", and the status advises --take-over" * ("--take-over" in cluster.cli("status").stdout)
    return verdict(
        wires,
        writers,
        stopped and f"{len(stopped)} of 6 partitions took no write for {max(stopped)} of 45 s, and the cluster {fate}",
    )


@case(in_memory=True)
def long_tail_is_not_calm(cluster):
    """No fault, and no packet is lost. Nine brokers' round trips have a median of 60 ms and a p99 of 900. The control has a steady 60."""
    wires, writers = wired(cluster, 9, 18, pause=0.1)
    wires.ways(60), time.sleep(5)
    before, lacking = cluster.events(), []
    with wandering(wires, 51, 585) if FAULT else nullcontext():
        for _ in range(300):
            lacking.append(short(cluster)[0]), time.sleep(0.5)
    elections, lags = (cluster.events().count(it) - before.count(it) for it in ("became controller", " lags: "))
    unrest = (elections or any(lacking)) and (
        f"in 150 s the controller changed {elections} times, brokers lagged {lags} times, and up to {max(lacking)} of 18 partitions lacked a copy"
    )
    return verdict(wires, writers, unrest)


@case(in_memory=True)
def round_trips_of_a_second_cost_only_time(cluster):
    """Six brokers with TLS. The controller's rack loses power and returns, and then all are cut off for 5 s. The control has 2 ms."""
    use_tls(cluster, 6)
    wires, writers = wired(cluster, 6, 6)
    round_trip_ms, rack = 1000 if FAULT else 2, rack_of(cluster, not_the_controller(cluster) - 1)
    wires.ways(round_trip_ms), time.sleep(10)

    def unless_mended(fault, mend=lambda: None):
        since = now()
        time.sleep(20)
        gap = max(writers.gaps(since).values())
        mend()
        is_whole = until(60, lambda: short(cluster) == (0, 6))
        return (
            gap > 15
            and f"after {fault} a partition took no write for {gap} s"
            or not is_whole
            and f"after {fault} copies are lacking"
        )

    wires.power_off(*rack)
    wrong = unless_mended("a rack's loss", lambda: wires.power_on(*rack))
    wires.ways(round_trip_ms, loss=1), time.sleep(5), wires.ways(round_trip_ms)
    return verdict(wires, writers, wrong or unless_mended("a cut"))
