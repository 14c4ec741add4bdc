"""Founding a cluster, growing it from one broker, and joining it."""

import re
import shutil
import time

from shoal_rig.codec import batch
from shoal_rig.shell import until
from support.batches import ONE
from support.commands import cli_at, status
from support.machines import found_by_names, name_hosts, start_with
from support.paths import OF_VERSION_11
from support.requests import new_producer, put
from support.rig import FAULT, case, host, hundred_records, lost


@case
def pinned_id_dead_end(cluster):
    """The cluster's id is pinned, as the runbook says. All metadata is lost, and the runbook's steps for that are followed."""
    cluster.grow(3)
    cluster.create("t")
    pin = f"--cluster-id {status(cluster)['cluster']}" if FAULT else ""
    cluster.end(1, 2, 3)
    for broker in (1, 2, 3):
        shutil.rmtree(cluster.data(broker) / "metadata")
        [path.unlink() for path in (cluster.data(broker) / "logs").glob("id.cluster.*")]
        cluster.flags[broker] = pin
        cluster.start(broker)
    cluster.found()
    is_founded = until(20, lambda: status(cluster).get("controller") is not None)
    said = cluster.cli("status").stdout + "".join(
        (cluster.folder / f"{broker}.log").read_text() for broker in (1, 2, 3)
    )
    is_told = re.search(r"cluster.id|pinned", said, re.I)
    return (
        not (is_founded or is_told)
        and "no cluster is founded in 20 s, and neither status nor a log names the pinned id"
    )


@case(ci=True)
def init_returns_before_brokers_serve(cluster):
    """Right after `shoal init`, a topic is made through the last broker. With the fault, each of its syncs takes 0.2 s."""
    cluster.size, cluster.sync_ms[3] = 3, 200 * FAULT
    for broker in (1, 2, 3):
        cluster.harm(broker), cluster.start(broker)
    assert cluster.found().returncode == 0
    made = cli_at(cluster, 3, "topic create t --copies 3")
    return made.returncode != 0 and f"the next command fails: {made.stderr.strip()}"


@case(ci=True)
def init_beside_an_old_seed_ends_with_zero(cluster):
    """The third seed is of 0.4.0, and cannot join the cluster that is founded. In the control it is of this release."""
    cluster.size, new = 3, cluster.shoal
    for broker in 1, 2, 3:
        cluster.shoal = OF_VERSION_11 if FAULT and broker == 3 else new
        cluster.harm(broker), cluster.start(broker)
    cluster.shoal = new
    done = cluster.found()
    if done.returncode:
        assert FAULT and f"{host(3)}:9093 no longer answers" in done.stderr, done.stderr
    return not done.returncode and not cluster.healthy(10) and "it ended with 0, and the cluster does not serve"


@case(ci=True)
def seeds_wait_for_init(cluster):
    """Every seed starts before its disk is mounted. Later the disks are there, and `shoal init` is run once more."""
    hundred_records(cluster)
    cluster.end(1, 2, 3)
    for broker in (1, 2, 3) * FAULT:
        cluster.data(broker).rename(cluster.folder / f"{broker}.disk")
        cluster.start(broker)
    if FAULT:
        log = cluster.folder / "2.log"
        if not until(20, lambda: f"`shoal init --join {cluster.seeds()}`" in log.read_text()):
            return f"no log asks for the command, and the status is: {cluster.cli('status').stdout[:60]}"
        status = cluster.cli("status")
        assert status.returncode == 4 and "shoal init --join" in status.stdout, status.stdout
        secret = cluster.environment.pop("SHOAL_CLUSTER_SECRET")
        assert "a different SHOAL_CLUSTER_SECRET" in cluster.found().stderr
        cluster.environment["SHOAL_CLUSTER_SECRET"] = secret
        cluster.end(1, 2, 3)
        for broker in (1, 2, 3):
            cluster.wipe(broker)
            (cluster.folder / f"{broker}.disk").rename(cluster.data(broker))
    for broker in (1, 2, 3):
        cluster.start(broker)
    again = cluster.found()
    assert again.returncode == 0 and "exists already" in again.stdout, again
    assert cluster.healthy() and cluster.write("t", batch(b"k", b"v"))
    return lost(cluster, "t", 101)


@case(ci=True)
def early_topic_keeps_one_copy(cluster):
    """A topic is made with the default count of copies on one broker. The cluster grows to three, and loses that disk."""
    cluster.grow(1 if FAULT else 3), cluster.create("t")
    assert put(cluster, "t", batch(b"k", b"v", 100))
    cluster.grow(3)
    if not until(45, lambda: len(cluster.layout("t")[1]) == 3 and "moving" not in cluster.cli("status").stdout):
        return f"its copies are still {cluster.layout('t')[1]}"
    cluster.stop(1), cluster.wipe(1), cluster.start(1)
    assert cluster.healthy()
    return lost(cluster, "t", 100)


@case
def seed_is_replaced(cluster):
    """The only machine that --join names is replaced by an empty one, with the same name and another address."""
    found_by_names(cluster, "seed:9093", seed=1)
    cluster.end(1), cluster.wipe(1)
    new = 4 if FAULT else 1
    name_hosts(cluster, seed=new)
    start_with(cluster, new, id=1, join="seed:9093")
    time.sleep(20)
    is_apart = until(3, lambda: new_producer(new)) and not cli_at(cluster, new, "consume t").stdout
    return is_apart and "it founded a second cluster, which tells clients that the topic does not exist"


@case
def joins_another_cluster(cluster):
    """A dead broker's address is given to a founder of a new cluster, which has its own --join list and the same secret."""
    hundred_records(cluster)
    cluster.end(3), cluster.wipe(3)
    founders = (3, 4, 5) if FAULT else (4, 5, 6)
    for broker in founders:
        start_with(cluster, broker, id=10 + broker, join=",".join(f"{host(seed)}:9093" for seed in founders))
    time.sleep(10)
    seen = len(cli_at(cluster, 5, "consume t").stdout.splitlines())
    return seen and f"the new brokers joined the old cluster, and their clients read its {seen} records"


@case
def wiped_seed_has_a_shorter_list(cluster):
    """Each broker's --join names itself and those before it. The first has a longer list while the cluster grows, and is then wiped."""

    def join(broker):
        return ",".join(f"{host(seed)}:9093" for seed in range(1, broker + 1 if FAULT else 2))

    for cluster.size in (1, 2, 3):
        start_with(cluster, cluster.size, join=join(cluster.size))
        cluster.size == 1 and cluster.found()
        if cluster.size == 2:
            cluster.stop(1), start_with(cluster, 1, join=cluster.seeds())
        assert cluster.healthy()
    cluster.create("t")
    assert cluster.write("t", ONE)
    cluster.end(1), cluster.wipe(1), start_with(cluster, 1, join=join(1))
    return not until(30, lambda: cli_at(cluster, 1, "consume t").stdout) and "it has not rejoined after 30 s"
