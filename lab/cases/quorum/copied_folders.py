"""Brokers that start from copies of their folders."""

import shutil
import struct
import time

from shoal_rig.broker import join_list
from shoal_rig.codec import about, batch
from shoal_rig.disk import put_back
from shoal_rig.shell import sh, until
from support.commands import cli_at, false_alarm, must
from support.machines import start_with
from support.placement import place, place_with_configs, reassign
from support.requests import in_sync, look_through, put, voters
from support.rig import FAULT, ask, case, host, hundred_records, lost


def outlive_backups(cluster):
    """Leaves copies of the folders with 100 records as those of brokers 4 to 6, and writes 10 more."""
    hundred_records(cluster)
    cluster.end(1, 2, 3)
    for broker in (1, 2, 3):
        sh(f"cp -a {cluster.data(broker)} {cluster.data(broker + 3)}")
        cluster.start(broker)
    assert cluster.healthy() and put(cluster, "t", batch(b"k", b"later", 10))


@case(ci=True)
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


@case(ci=True)
def drill_stays_apart(cluster):
    """Backups start at new addresses, with the same secret and a --join of their own, while broker 3 is stopped."""
    outlive_backups(cluster)
    FAULT and cluster.stop(3)
    join = ",".join(f"{host(copy)}:9093" for copy in (4, 5, 6))
    for copy in (4, 5, 6):
        start_with(cluster, copy, id=copy - 3, join=join)
    if until(15, lambda: host(6) in cli_at(cluster, 1, "status").stdout):
        return "the copy of broker 3 has joined the first cluster"
    assert cluster.tell_seeds("adopt", join).returncode == 0
    assert until(40, lambda: len(cli_at(cluster, 4, "consume t").stdout.splitlines()) == 100)
    FAULT and cluster.start(3)
    assert cli_at(cluster, 1, "status --wait 19 --expect 3").returncode == 0
    assert len(cli_at(cluster, 1, "consume t").stdout.splitlines()) == 110


@case(ci=True)
def newcomer_is_taken_for_a_copy(cluster):
    """Brokers join through a second address of a member, or through the fourth of their list. One has the cluster's id
    pinned, and one later moves to another address."""
    cluster.size, seeds = 3, ",".join(f"{host(seed)}:{9100 + seed}" for seed in (1, 2, 3))
    for seed, address in enumerate(seeds.split(","), 1):
        start_with(cluster, seed, peer_listen=f"0.0.0.0:{9100 + seed}", peer_advertise=address, join=seeds)
    founded = cluster.found(seeds).stdout.split()[-1].rstrip(".")
    alias, fourth = ("127.0.0.1:9101", f"127.0.0.1:1,127.0.0.1:2,127.0.0.1:3,{host(2)}:9102") if FAULT else 2 * [seeds]
    (
        start_with(cluster, 4, join=alias),
        start_with(cluster, 5, join=fourth),
        start_with(cluster, 6, join=alias, cluster_id=founded),
    )
    cluster.size = 6
    if not cluster.healthy(15):
        return f"of the newcomers, these have joined: {[it for it in (4, 5, 6) if cluster.http(it, '/readyz')]}"
    cluster.stop(4), start_with(cluster, 7, id=4, data_dir=cluster.data(4), join=alias)
    return not cluster.healthy(15) and "the broker that has moved is not heard"


@case(ci=True)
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


@case
def clean_stop_is_not_believed_of_a_moved_folder(cluster):
    """P125. Five brokers are stopped cleanly in turn. The folder of the last is copied to another disk, and all start again."""
    cluster.grow(5), time.sleep(2), place(cluster, "t", [5]), must(cluster, "produce t", "v\n")
    for broker in range(1, 6):
        cluster.stop(broker)
    FAULT and sh(f"cd {cluster.folder} && cp -a 5 new && rm -r 5 && mv new 5")
    for broker in range(1, 6):
        cluster.start(broker)
    if not cluster.healthy(20):
        cluster.tell_seeds("adopt --moved --wait 10", join_list(map(host, cluster.running)))
    return (
        not cluster.healthy(20) and "after `shoal adopt --moved` too: " + cluster.cli("status").stdout.splitlines()[2]
    )


@case
def twin_unseats_live_broker(cluster):
    """A new broker is given the id of a live one by mistake, and a firewall lies between those two."""
    cluster.segment(4), cluster.grow(3)
    victim = max({1, 2, 3} - {cluster.controller()})
    place(cluster, "t", [victim])
    assert put(cluster, "t", batch(b"k", b"v", 100))
    FAULT and cluster.cut([4], [victim])
    start_with(cluster, 4, id=victim)
    time.sleep(20)
    wrong = lost(cluster, "t", 100)
    return wrong and f"the live broker {'exited' if cluster.running[victim].poll() else 'runs'}, and {wrong}"


@case
def very_old_backup(cluster):
    """A partition that has been moved lives through ten blackouts, and its records are deleted. A broker gets a backup from the second."""
    cluster.grow(4)
    place_with_configs(cluster, "t", [1, 2, 3, 4])
    assert reassign("t", [1, 2, 3])
    assert until(30, lambda: len(in_sync("t")) == 3)
    logs, copy = cluster.data(3) / "logs", cluster.folder / "3.backup"
    for blackout in range(10):
        assert cluster.healthy() and until(20, lambda: cluster.write("t", batch(b"k", b"v", 100)))
        cluster.end(1, 2, 3, 4)
        if blackout == (1 if FAULT else 9):
            sh(f"cp -a {logs} {copy}")
        for broker in (1, 2, 3, 4):
            cluster.start(broker)
    assert cluster.healthy() and until(20, lambda: cluster.write("t", batch(b"k", b"v", 100)))
    assert ask(cluster.leader("t"), 21, 0, about("t", struct.pack(">q", 1050)) + struct.pack(">i", 5000)), (
        "nothing was deleted"
    )
    cluster.stop(3), put_back(logs, copy), cluster.start(3)
    assert until(30, lambda: len(in_sync("t")) == 3)
    return false_alarm(cluster)


@case
def copy_from_before_a_clean_stop_passes_for_a_move(cluster):
    """N13, P42. A running broker's folder is copied between two writes. It then stops cleanly, and starts on that copy.
    The control copies after the stop."""
    cluster.grow(5), cluster.grow(6), place(cluster, "t", [6]), look_through(cluster, 1)
    copy = lambda: sh(f"cp -a --sparse=always {cluster.data(6)} {cluster.folder}/copy")  # noqa: E731
    for lap in range(1, 7):
        time.sleep(3)
        assert put(cluster, "t", batch(b"k", b"v", 5))
        time.sleep(0.6 - 0.05 * lap), FAULT and copy()  # The second write must follow a report to the controller.
        assert put(cluster, "t", batch(b"k", b"v", 5))
        cluster.stop(6), FAULT or copy(), cluster.reboot(6), cluster.data(6).rename(cluster.folder / "original")
        (cluster.folder / "copy").rename(cluster.data(6)), cluster.start(6)
        if not cluster.healthy(10):
            cluster.end(6), cluster.wipe(6), (cluster.folder / "original").rename(cluster.data(6)), cluster.start(6)
            assert cluster.healthy()
        elif (count := len(cluster.read("t"))) < 10 * lap:
            return f"it is Healthy, and {count} of {10 * lap} acknowledged records are there"
        shutil.rmtree(cluster.folder / "original", ignore_errors=True)
