"""Restarted brokers beside one that does not return."""

from admitted import snapshots
from quorums import put
from rig import FAULT, case, hundred_records, lost
from shoal_rig.codec import batch
from shoal_rig.shell import until


@case
def absentee_returns_with_more(cluster):
    """P39, P41, P42. An operator gives up the one good copy. What only that one held is kept, and raises an alarm."""
    snapshots(cluster, [1, 2], lambda: cluster.write("t", batch(b"k", b"later", 10)), others=[4, 5])
    if not until(30, lambda: "shoal gone 3" in cluster.cli("status").stdout):
        return "the status does not name the command"
    if not until(10, lambda: cluster.metrics(1).get("cluster_brokers_awaited") == 1):
        return "no metric tells of the wait"
    assert (gone := cluster.cli("gone 3 --yes")).returncode == 0, gone.stderr
    # Now and then the metadata has just recorded how far the two disks had got, and then knows them to be old.
    if "came back with" in cluster.cli("status").stdout:
        assert cluster.cli("force-leader --yes").returncode == 0
    if not put(cluster, "t", batch(b"k", b"meanwhile", 20), 15):
        return "the other two do not go on"

    cluster.start(3)
    if not FAULT:
        return not cluster.healthy() or lost(cluster, "t", 130)
    if not until(30, lambda: "broker 3 held committed records" in cluster.cli("losses").stdout):
        return "ten acknowledged records are gone with no alarm"
    (file,) = (cluster.data(3) / "logs").glob("set-aside.*.committed")
    return (kept := file.read_bytes().count(b"later")) < 10 and f"only {kept} of the ten records are set aside"


@case
def crashed_processes_need_no_operator(cluster):
    """P23. Every process is killed at once, on machines that stay up, and one is never started again."""
    hundred_records(cluster)
    processes = [cluster.running.pop(broker) for broker in (1, 2, 3)]
    for process in processes:
        process.kill()
    for process in processes:
        process.wait()
    for broker in (1, 2) if FAULT else (1, 2, 3):
        cluster.start(broker)
    if not put(cluster, "t", batch(b"k", b"v", 1), 15):
        return "two processes that have lost nothing take no write for 15 s"
    return lost(cluster, "t", 101)
