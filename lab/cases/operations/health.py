"""What the status and the health checks say."""

import json
import os
import re
import signal
import subprocess
import time
import urllib.request

from shoal_rig.client import call
from shoal_rig.codec import array, batch, compact_string, pack, string
from shoal_rig.shell import until
from support.batches import FILLER
from support.commands import command_at, do, must, says_healthy_in_vain, status
from support.disks import small_disks
from support.machines import replace_disk, start_with
from support.placement import (
    eight_brokers,
    place,
    place_with_configs,
    reassign,
    slow_to_copy,
    topic_led_by,
    with_five_voters,
)
from support.requests import ask_another_first, look_through, no_writes, put
from support.rig import FAULT, HERE, case, connect, frame, host, hundred_records


@case
def healthy_from_the_past(cluster):
    """The runbook replaces a disk, and waits for Healthy. The broker that it asks has just fallen behind with its metadata."""
    cluster.segment(6), with_five_voters(cluster, 6)
    asked = next(broker for broker in cluster.running if broker not in status(cluster)["voters"])
    topic, _ = topic_led_by(cluster, lambda _, replicas: asked not in replicas)
    assert cluster.cli(f"produce {topic}", f"{'v' * 10_000}\n" * 30_000).returncode == 0
    replicas, began = cluster.layout(topic)[1], time.monotonic()
    FAULT and cluster.cut([asked], packets="meta l4proto tcp")
    for done, broker in enumerate(replicas, 1):
        cluster.stop(broker), cluster.wipe(broker), cluster.start(broker)
        if command_at(cluster, asked, "status --wait 20").returncode != 0:
            break
    took = time.monotonic() - began
    cluster.mend(), cluster.healthy(15)
    missing = 30_000 - len(cluster.read(topic))
    return (
        missing
        and f"status said Healthy between {done} disks, within {took:.1f} s; {missing} of 30000 records are gone"
    )


@case(ci=True)
def stale_losses(cluster):
    """A broker that hears no controller is asked what is lost, and what lacks a leader. In the control it hears one."""
    cluster.segment(3), cluster.grow(3), cluster.create("t")
    FAULT and cluster.cut([3], packets="meta l4proto tcp")
    believed = [
        words
        for words in ("losses", "losses acknowledge", "force-leader --yes")
        if command_at(cluster, 3, words).returncode == 0
    ]
    return len(believed) != (0 if FAULT else 3) and f"these end with 0: {believed}"


@case(ci=True)
def shut_out_yet_healthy(cluster):
    """A firewall drops what comes to one leader's client port. Its peers still reach it."""
    cluster.segment(3), cluster.grow(3)
    cluster.create("t")
    leader = cluster.leader("t")
    ask_another_first(cluster, leader)
    FAULT and cluster.drop(leader, "tcp dport 9092")
    gap = cluster.longest_gap("t", batch(b"k", b"v"), 25, timeout=2)
    return gap > 20 and cluster.healthy(0) and f"no write was taken for {gap} s, and status says Healthy"


def form_without_waiting(cluster):
    cluster.size = 3
    for broker in (1, 2, 3):
        cluster.harm(broker), cluster.start(broker)
    cluster.found(), cluster.healthy(8)


@case(ci=True)
def leader_without_the_listener_is_described(cluster):
    """The leader of t lacks a listener that the others have. A client of that listener asks Metadata and DescribeTopicPartitions."""
    cluster.flags = {broker: f"--listener outside=PLAINTEXT://{host(broker)}:9095" for broker in (1, 2, 3)[: 3 - FAULT]}
    cluster.grow(3) if not FAULT else form_without_waiting(cluster)
    call(
        connect(1),
        frame(
            19,
            2,
            array([string("t") + pack("ih", -1, -1) + array([pack("5i", 0, 3, 3, 1, 2)]) + array([])])
            + pack("i?", 9000, False),
        ),
    )
    assert until(10, lambda: cluster.leader("t") == 3)
    reply = call(connect(1, 9095), frame(75, 0, b"\0\2" + compact_string("t") + b"\0" + pack("ib", 100, -1) + b"\0"))
    leader = reply.take("34xi")
    assert leader in (3, -1)
    return FAULT and leader == 3 and "broker 3 is told as the leader, though these clients are never told of it"


@case
def ready_while_leaving_copy_is_empty(cluster):
    """P76. A copy is being moved away from broker 2. That broker gets a new disk, and the next is stopped once all are ready."""
    slow_to_copy(cluster, 5, [1, 2, 3]), must(cluster, "settings set rebuild.bytes.per.second=1MB")
    assert not FAULT or reassign("t", [1, 5, 3])
    time.sleep(1), replace_disk(cluster, 2)
    began = time.monotonic()
    assert until(180, lambda: all(cluster.http(it, "/readyz") for it in cluster.running)), "it never became ready"
    waited, behind = time.monotonic() - began, cluster.metrics(2)["copies_behind"]
    cluster.stop(3)
    if (gap := cluster.longest_gap("t", batch(b"k", b"v"), 20)) > 10:
        return f"it was ready after {waited:.1f} s, with {behind:.0f} copies behind, and the next stop kept writes out for {gap} of 20 s"


@case(ci=True)
def ready_though_out_of_sync(cluster):
    """P76. Broker 2 gets a new disk, which is slow. The next is stopped once all are ready. The control's disk is quick."""
    slow_to_copy(cluster, 3, [1, 2, 3]), place(cluster, "busy", [3, 1, 2])
    must(cluster, "settings set rebuild.bytes.per.second=2MB"), replace_disk(cluster, 2)
    cluster.longest_gap("busy", batch(b"k", b"v"), 2)
    if FAULT:
        cluster.sync_ms[2] = 150
        cluster.harm(2)
        assert until(15, lambda: cluster.write("busy", batch(b"k", b"v")) and cluster.metrics(2).get("lag_seconds")), (
            "it was not found slow"
        )
    assert until(180, lambda: all(cluster.http(it, "/readyz") for it in cluster.running)), "it never became ready"
    held = sum(it.stat().st_size for it in cluster.data(2).rglob("*") if it.is_file()) >> 20
    cluster.stop(3)
    if (gap := cluster.longest_gap("t", batch(b"k", b"v"), 12)) > 5:
        return f"it was ready with {held} MB on its disk, and the next stop kept writes out for {gap} of 12 s"


@case
def alerts_fire_on_their_faults(cluster):
    """P77. A real Prometheus has the rules without their waits. Eleven alerts must each follow their fault, and none a calm."""
    cluster.segment(3)
    rules = re.sub(r"\n +for: \w+", "", (HERE.parents[1] / "deploy/alerts.yaml").read_text())
    scrape = {"job_name": "shoal", "static_configs": [{"targets": [f"{host(broker)}:9094" for broker in (1, 2, 3)]}]}
    config = {
        "global": {"scrape_interval": "1s", "evaluation_interval": "1s"},
        "rule_files": ["rules"],
        "scrape_configs": [scrape],
    }
    (cluster.folder / "rules").write_text(rules), (cluster.folder / "prometheus.yml").write_text(json.dumps(config))
    subprocess.Popen(
        ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=series"],
        cwd=cluster.folder,
        stderr=subprocess.DEVNULL,
    )
    opener, silent = urllib.request.build_opener(urllib.request.ProxyHandler({})), []

    def firing():
        alerts = json.load(opener.open("http://127.0.0.1:9090/api/v1/alerts", timeout=5))["data"]["alerts"]
        return {alert["labels"]["alertname"].removeprefix("Shoal") for alert in alerts}

    def expect(*names):
        until(40, lambda: firing() >= set(names)), silent.extend(set(names) - firing())

    small_disks(cluster, 3, 400)
    hundred_records(cluster), place(cluster, "single", [3]), time.sleep(12)
    if firing():
        return f"{firing()} on a cluster that is well"
    cluster.harm(2, clock_s=600), expect("ClockWrong"), cluster.harm(2)
    (
        cluster.harm(2, delay_ms=-1, thread=b"journal"),
        expect("BrokerStalled", "BrokerDemoted"),
        cluster.harm(2),
        cluster.healthy(),
    )
    (
        cluster.cut([3]),
        expect("BrokerCutOff", "BrokerDown", "PartitionsOffline", "PartitionsShort"),
        cluster.mend(),
        cluster.healthy(),
    )
    (
        os.system(f"cat /dev/zero > {cluster.data(2)}/filler 2> /dev/null"),
        [cluster.write("t", FILLER) for _ in range(300)],
    )
    expect("DiskFilling", "DiskFull"), os.remove(cluster.data(2) / "filler")
    cluster.end(2, 3), expect("NoController"), cluster.end(1), expect("NotScraped")
    return silent and f"{silent} did not fire"


@case
def shared_advertise_yet_healthy(cluster):
    """Broker 3 is restarted with a copy of broker 2's --advertise."""
    cluster.grow(3), cluster.create("t", "--partitions 6")
    cluster.stop(3), start_with(cluster, 3, advertise=f"{host(2 if FAULT else 3)}:9092")
    return says_healthy_in_vain(cluster)


@case
def advertised_http_port_yet_healthy(cluster):
    """Broker 3 advertises its HTTP port."""
    cluster.grow(3), cluster.create("t", "--partitions 6")
    cluster.stop(3), start_with(cluster, 3, advertise=f"{host(3)}:{9094 if FAULT else 9092}")
    return says_healthy_in_vain(cluster)


@case
def needed_follower_yet_healthy(cluster):
    """With min.insync.replicas=3, a follower is cut from both other replicas. It still reaches the controller."""
    eight_brokers(cluster)
    place_with_configs(cluster, "t", [6, 7, 8], "min.insync.replicas=3")
    look_through(cluster, 1)
    FAULT and cluster.cut([8], [6, 7])
    wrong = no_writes(cluster)
    return wrong and cluster.healthy(3) and f"{wrong}, and the cluster is Healthy"


@case
def woken_broker_says_ready(cluster):
    """A broker is paused until it has been fenced, and is cut off too. A question to `/readyz` waits for it to wake."""
    cluster.segment(3)
    hundred_records(cluster)
    for sleeper in (1, 2, 3):
        assert cluster.healthy()
        FAULT and cluster.running[sleeper].send_signal(signal.SIGSTOP), cluster.cut([sleeper]), time.sleep(10)
        with connect(sleeper, 9094) as link:
            (
                link.sendall(b"GET /readyz HTTP/1.1\r\nHost: shoal\r\n\r\n"),
                cluster.running[sleeper].send_signal(signal.SIGCONT),
            )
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
        (
            FAULT and cluster.running[sleeper].send_signal(signal.SIGSTOP),
            time.sleep(1),
            cluster.cut([sleeper]),
            time.sleep(9),
        )
        cluster.running[sleeper].send_signal(signal.SIGCONT)
        if ready := sum(bool(cluster.http(sleeper, "/readyz")) for _ in range(40) if not time.sleep(0.1)):
            return f"broker {sleeper} is ready in {ready} of 40 answers, 9 to 13 s after it was cut off"
        cluster.mend()


@case(ci=True)
def healthy_while_no_write_is_taken(cluster):
    """P75. All three copies are needed, and a follower is cut off from the other two. The status is asked between failed writes."""
    eight_brokers(cluster), place(cluster, "t", [6, 7, 8]), do(cluster, "topic set t min.insync.replicas=3")
    look_through(cluster, 1)
    assert put(cluster, "t", batch(b"k", b"v"))
    FAULT and cluster.cut([8], [6, 7])
    began, wrong = time.monotonic(), []
    while time.monotonic() < began + 25:
        if not cluster.write("t", batch(b"k", b"v")):
            at, code = time.monotonic() - began, cluster.cli("status").returncode
            wrong += [at] * (code == 0 and at > 5 and not cluster.write("t", batch(b"k", b"v")))
    return (
        wrong and f"the status ends with 0 between two refused writes, {wrong[-1]:.0f} s after the last one was taken"
    )
