"""What a copy deletes or compacts only once it may, and the doubts that pass then."""

import signal
import time

from confluent_kafka import Producer
from copies import second_cluster
from copying import EAGER, last_values, put, said
from doors import do
from mirrors import addresses, mirror
from operators_tools import output_lags
from rig import FAULT, Cluster, case, host
from shoal_rig.broker import join_list
from shoal_rig.shell import sh, until
from transactions import servers


@case
def stale_plan_compacts_a_copy(cluster):
    """M1. A topic is compacted for a moment, while the standby stands still. The control leaves its policy alone."""
    cluster.grow(3), cluster.create("t", "--partitions 1 --set segment.ms=1000 --set max.compaction.lag.ms=1000")
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    (writer := Producer(servers(cluster))).produce("t", "v", "old")
    assert until(30, lambda: second.read("t"))
    [it.send_signal(signal.SIGSTOP) for it in (running, *second.running.values())]
    FAULT and do(cluster, "topic set t cleanup.policy=compact")
    running.send_signal(signal.SIGCONT), time.sleep(3), do(cluster, "topic set t cleanup.policy=delete")
    [writer.produce("t", "v", "k") for _ in range(100)]
    assert writer.flush(30) == 0
    [it.send_signal(signal.SIGCONT) for it in second.running.values()]
    time.sleep(8), do(second, f"mirror promote --from {addresses(cluster)}")
    assert len(cluster.read("t")) == 101
    return (kept := len(second.read("t"))) < 101 and f"the standby has {kept} of 101 records"


@case
def standby_deletes_input_once_it_has_the_output(cluster):
    """M1, M6. A deletion passes the copy's end while the output lags. The mirror restarts, and the link recovers."""
    running, second = output_lags(cluster)
    running.kill(), put(cluster, "t", range(100, 103)), cluster.delete_records("t", 103), put(cluster, "t", [103, 104])
    running = mirror(addresses(cluster), second)
    if not until(30, lambda: len(second.read("t")) == 102):
        return f"the standby has {len(second.read('t'))} orders, and no invoice"
    running.kill(), sh("nft flush ruleset")
    running = mirror(addresses(cluster), second)
    if not until(60, lambda: len(second.read("t")) == 2) or len(second.read("out")) < 100:
        return f"the standby has {len(second.read('t'))} orders, and {len(second.read('out'))} invoices"
    time.sleep(8), running.kill()
    return (done := second.cli("mirror promote --force --yes")).returncode and f"a doubt stays: {said(done)}"


@case
def standby_of_a_standby_hides_its_flaw(cluster):
    """N83. A standby that is known to have missed a tombstone is mirrored on. In the control it is made again first."""
    cluster.grow(3), cluster.create("t", f"--partitions 1 {EAGER}")
    (writer := Producer(servers(cluster))).produce("t", "v", "gone"), writer.flush(20)
    do(second := second_cluster(cluster), copy := f"mirror --once --from {addresses(cluster)}")
    writer.produce("t", None, "gone")
    for _ in range(100):
        writer.produce("t", "v", "other"), writer.flush(20), time.sleep(0.2)
    assert second.cli(copy).returncode, "the copy has no flaw"
    FAULT or (do(second, "topic delete t --yes"), do(second, copy))
    (cluster.folder / "third").mkdir()
    third = Cluster(cluster.shoal, cluster.folder / "third")
    third.size, third.seeds = 1, lambda: join_list([host(10)])
    third.harm(10), third.start(10)
    assert third.found().returncode == 0 and third.healthy()
    for command in f"mirror --once --from {addresses(second)}", "mirror promote --force --yes":
        done = third.cli(command)
        if bool(done.returncode) != (is_back := b"gone" in last_values(third, "t")):
            return f"the deleted key is {'back' if is_back else 'gone'}: {said(done)}"


@case
def deletion_waits_for_a_topic_without_a_copy(cluster):
    """M6, N82. The output goes to a new topic whose name is taken at the standby, until that one is deleted."""
    cluster.grow(1), cluster.create("t"), put(cluster, "t", range(100))
    mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 100)
    second.create("out"), cluster.create("out"), put(cluster, "out", range(60)), cluster.delete_records("t", 60)
    if until(10, lambda: len(second.read("t")) < 100):
        return "the standby has deleted orders, and has no invoice"
    do(second, "topic delete out --yes")
    if not until(30, lambda: len(second.read("t")) == 40) or len(second.read("out")) < 60:
        return f"the standby has {len(second.read('t'))} orders, and {len(second.read('out'))} invoices"
