"""Founding a cluster, growing it from one broker, and starting it from copies of its folders."""

from quorums import cli_at, put, start, voters
from rig import FAULT, case, host, hundred_records, lost
from shoal_rig.codec import batch
from shoal_rig.shell import sh, until


@case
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


@case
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


def outlive_backups(cluster):
    """Leaves copies of the folders with 100 records as those of brokers 4 to 6, and writes 10 more."""
    hundred_records(cluster)
    cluster.end(1, 2, 3)
    for broker in (1, 2, 3):
        sh(f"cp -a {cluster.data(broker)} {cluster.data(broker + 3)}")
        cluster.start(broker)
    assert cluster.healthy() and put(cluster, "t", batch(b"k", b"later", 10))


@case
def every_folder_is_restored_by_copying(cluster):
    """Every folder is replaced by a copy of a backup, as tar or rsync would."""
    outlive_backups(cluster)
    cluster.end(1, 2, 3)
    for broker in (1, 2, 3):
        FAULT and (cluster.wipe(broker), sh(f"cp -a {cluster.data(broker + 3)} {cluster.data(broker)}"))
        cluster.start(broker)
    if cluster.healthy():
        return (missing := lost(cluster, "t", 110)) and f"it is Healthy, and {missing}"
    assert f"`shoal adopt --join {cluster.seeds()}`" in cluster.cli("status").stdout
    assert cluster.tell_seeds("adopt").returncode == 0
    assert put(cluster, "t", batch(b"k", b"new")) and not lost(cluster, "t", 101)
    assert not cluster.healthy(0) and "started from backups" in cluster.cli("losses").stdout
    assert cluster.cli("losses acknowledge").returncode == 0 and cluster.healthy()


@case
def drill_stays_apart(cluster):
    """Backups start at new addresses, with the same secret and a --join of their own, while broker 3 is stopped."""
    outlive_backups(cluster)
    FAULT and cluster.stop(3)
    join = ",".join(f"{host(copy)}:9093" for copy in (4, 5, 6))
    for copy in (4, 5, 6):
        start(cluster, copy, id=copy - 3, join=join)
    if until(15, lambda: host(6) in cli_at(cluster, 1, "status").stdout):
        return "the copy of broker 3 has joined the first cluster"
    assert cluster.tell_seeds("adopt", join).returncode == 0
    assert until(40, lambda: len(cli_at(cluster, 4, "consume t").stdout.splitlines()) == 100)
    FAULT and cluster.start(3)
    assert cli_at(cluster, 1, "status --wait 19 --expect 3").returncode == 0
    assert len(cli_at(cluster, 1, "consume t").stdout.splitlines()) == 110


@case
def newcomer_is_taken_for_a_copy(cluster):
    """Brokers join through a second address of a member, or through the fourth of their list. One has the cluster's id
    pinned, and one later moves to another address."""
    cluster.size, seeds = 3, ",".join(f"{host(seed)}:{9100 + seed}" for seed in (1, 2, 3))
    for seed, address in enumerate(seeds.split(","), 1):
        start(cluster, seed, peer_listen=f"0.0.0.0:{9100 + seed}", peer_advertise=address, join=seeds)
    founded = cluster.found(seeds).stdout.split()[-1].rstrip(".")
    alias, fourth = ("127.0.0.1:9101", f"127.0.0.1:1,127.0.0.1:2,127.0.0.1:3,{host(2)}:9102") if FAULT else 2 * [seeds]
    start(cluster, 4, join=alias), start(cluster, 5, join=fourth), start(cluster, 6, join=alias, cluster_id=founded)
    cluster.size = 6
    if not cluster.healthy(15):
        return f"of the newcomers, these have joined: {[it for it in (4, 5, 6) if cluster.http(it, '/readyz')]}"
    cluster.stop(4), start(cluster, 7, id=4, data_dir=cluster.data(4), join=alias)
    return not cluster.healthy(15) and "the broker that has moved is not heard"


@case
def adopt_asks_no_voter(cluster):
    """Every folder is a copy, and the command is given only a broker without a vote."""
    cluster.grow(5)
    assert until(20, lambda: len(voters(cluster, 1)) == 5)
    cluster.grow(6), cluster.end(*cluster.running)
    for broker in range(1, 7):
        sh(f"cd {cluster.folder} && mv {broker} {broker}.original && cp -a {broker}.original {broker}")
        cluster.start(broker)
    adopted = cluster.tell_seeds("adopt --wait 8", f"{host(6 if FAULT else 5)}:9093")
    if adopted.returncode == 0:
        return not until(15, cluster.controller) and f"there is no controller, after: {adopted.stdout}"
    return "`shoal status` at a voter" not in adopted.stderr and adopted.stderr
