"""What a standby holds for a group that goes back, or whose topics are copied once more."""

import time

from confluent_kafka import TopicPartition
from copying import member, put, said, take
from doors import do
from mirrors import addresses, commit, committed, mirror
from operators_tools import place
from outdated_standbys import lag, safe_at_500, trimmed_by_size, unless_redone
from rig import FAULT, Cluster, ask, case, host
from rolling import LAST_RELEASE
from shoal_rig.broker import join_list
from shoal_rig.codec import batch, string
from shoal_rig.shell import until
from transactions import servers


def site(cluster, n, shoal=None):
    (cluster.folder / f"s{n}").mkdir()
    it = Cluster(shoal or cluster.shoal, cluster.folder / f"s{n}")
    it.size, it.seeds = 1, lambda: join_list([host(n)])
    it.harm(n), it.start(n)
    assert it.found().returncode == 0 and it.healthy()
    return it


@case
def planned_promotion_trims_held_input(cluster):
    """M2, M6. After a forced promotion the topics move on, by a planned one. In the control the group starts before that move."""
    running, second = trimmed_by_size(cluster)
    running.kill(), cluster.end(1, 2, 3, 4)
    done = second.cli("mirror promote --force --yes")
    assert not done.returncode, said(done)
    third = site(cluster, 10)
    mirror(addresses(second), third)
    assert until(30, lambda: len(third.read("t")) == 108)
    if FAULT:
        done = third.cli(f"mirror promote --from {addresses(second)}")
    time.sleep(15)
    assert len(second.read("t")) == 108
    return unless_redone(third if FAULT else second, done)


@case
def step_back_sends_a_group_to_the_start(cluster):
    """M6. Safe 500, newest 600, back to 599 while the mirror restarts. Control: no step back."""
    running, second, far = safe_at_500(cluster)
    lag(far), put(cluster, "t", range(100))
    assert cluster.write("out", batch(b"k", b"i" * 1000, 100))
    commit(servers(cluster), 600)
    assert until(30, lambda: committed(servers(second))[0] == 600)
    running.kill(), FAULT and commit(servers(cluster), 599)
    running = mirror(addresses(cluster), second)
    time.sleep(10), running.kill(), cluster.end(1, 2, 3, 4)
    done = second.cli("mirror promote --force --yes")
    return committed(servers(second))[0] != 500 and said(done)


@case
def safe_commit_outlives_its_outputs_copy(cluster):
    """M6. The output's copy was whole, and is deleted to be made again. The control leaves it."""
    running, second, far = safe_at_500(cluster)
    commit(servers(cluster), 0), time.sleep(3)
    assert cluster.write("out", batch(b"k", b"i" * 1000, 100))
    commit(servers(cluster), 100), time.sleep(5), lag(far)
    FAULT and do(second, "topic delete out --yes")
    time.sleep(15), running.kill(), cluster.end(1, 2, 3, 4)
    return unless_redone(second, second.cli("mirror promote --force --yes"))


@case
def old_standby_keeps_an_outdated_commit(cluster):
    """M6. A standby at cluster version 10. A running group begins again, and its output lags. In the control it does not lag."""
    cluster.grow(4), place(cluster, "t", [1, 2, 3]), put(cluster, "t", range(500)), commit(servers(cluster), 500)
    far = next(broker for broker in (4, 3) if broker != ask(1, 10, 0, string("g")).take("hi")[1])
    place(cluster, "out", [far, 1, 2])
    second = site(cluster, 7, LAST_RELEASE)
    second.stop(7)
    second.shoal = cluster.shoal
    second.start(7)
    assert second.healthy()
    running = mirror(addresses(cluster), second)
    assert until(30, lambda: len(second.read("t")) == 500 and committed(servers(second))[0] == 500)
    worker = member(servers(cluster), **{"enable.auto.commit": False})
    assert until(20, lambda: worker.poll(0.2) or worker.assignment())
    worker.poll(1), FAULT and lag(far), worker.seek(TopicPartition("t", 0, 0))
    assert take(worker, 100) == list(range(100))
    assert cluster.write("out", batch(b"k", b"i" * 1000, 100))
    worker.commit(offsets=[TopicPartition("t", 0, 100)], asynchronous=False), time.sleep(10)
    assert committed(servers(cluster))[0] == 100
    running.kill(), cluster.end(1, 2, 3, 4)
    done = second.cli("mirror promote --force --yes")
    at = committed(servers(second))[0]
    return (why := unless_redone(second, done)) and f"the group is at {at}; {why}"
