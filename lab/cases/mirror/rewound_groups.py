"""Groups that go back, or are reset or deleted, at the source."""

import threading
import time

from confluent_kafka import Consumer, TopicPartition
from confluent_kafka.admin import AdminClient
from shoal_rig.codec import batch
from shoal_rig.shell import until
from support.commands import addresses, do, put_lines, said
from support.groups import commit, committed, member, take
from support.network import lag_from
from support.placement import place
from support.rig import FAULT, case
from support.standbys import mirror, second_cluster
from support.stock_clients import servers
from support.stories import output_lags, safe_at_500, unless_redone


@case(fails="goes back from 599 to 0")
def step_back_sends_a_group_to_the_start(cluster):
    """M6. Safe 500, newest 600, back to 599 while the mirror restarts. Control: no step back."""
    running, second, far = safe_at_500(cluster)
    lag_from(far), put_lines(cluster, "t", range(100))
    assert cluster.write("out", batch(b"k", b"i" * 1000, 100))
    commit(servers(cluster), 600)
    assert until(30, lambda: committed(servers(second))[0] == 600)
    running.kill(), FAULT and commit(servers(cluster), 599)
    running = mirror(addresses(cluster), second)
    time.sleep(10), running.kill(), cluster.end(1, 2, 3, 4)
    done = second.cli("mirror promote --force --yes")
    return committed(servers(second))[0] != 500 and said(done)


@case(ci=True)
def stale_safe_commit(cluster):
    """M6. The input is deleted and made again, and so is its copy, as the guide says. The control restarts the mirror meanwhile."""
    running, second, far = safe_at_500(cluster)
    do(cluster, "topic delete t --yes"), time.sleep(8), do(second, "topic delete t --yes"), time.sleep(3)
    place(cluster, "t", [1, 2, 3]), put_lines(cluster, "t", range(100))
    assert until(30, lambda: len(second.read("t")) == 100)
    if not FAULT:
        running.kill()
        running = mirror(addresses(cluster), second)
    time.sleep(10), lag_from(far)
    assert len(take(worker := member(servers(cluster), **{"enable.auto.commit": False}), 100)) == 100
    assert cluster.write("out", batch(b"k", b"i" * 1000, 100))
    worker.commit(asynchronous=False), time.sleep(8)
    assert not second.read("out")
    running.kill(), cluster.end(1, 2, 3, 4)
    return unless_redone(second, second.cli("mirror promote --force --yes"))


@case
def safe_commit_of_a_deleted_group(cluster):
    """M6. While all is well, a group is deleted so that it begins again. The control restarts the mirror then."""
    running, second, far = safe_at_500(cluster)
    admin = AdminClient(servers(cluster))
    admin.delete_consumer_groups(["g"])["g"].result()
    time.sleep(5)
    if not FAULT:
        running.kill()
        running = mirror(addresses(cluster), second)
    time.sleep(10), lag_from(far)
    assert len(take(worker := member(servers(cluster), **{"enable.auto.commit": False}), 100)) == 100
    assert cluster.write("out", batch(b"k", b"i" * 1000, 100))
    worker.commit(asynchronous=False), time.sleep(8)
    assert not second.read("out")
    running.kill(), cluster.end(1, 2, 3, 4)
    return unless_redone(second, second.cli("mirror promote --force --yes"))


@case
def safe_commit_of_a_reset_application(cluster):
    """M6. Input and output are made again, beside a busy group, and no link fails. Only the input's copy has been made again
    when the source is lost. The control restarts the mirror meanwhile."""
    cluster.grow(1), cluster.create("t"), cluster.create("out"), cluster.create("u")
    put_lines(cluster, "t", range(500)), put_lines(cluster, "u", range(1000)), commit(servers(cluster), 500)
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 500 and committed(servers(second))[0] == 500)
    other = Consumer({**servers(cluster), "group.id": "other"})

    def busy():
        for it in range(1000):
            other.commit(offsets=[TopicPartition("u", 0, it)]), time.sleep(0.2)

    threading.Thread(target=busy, daemon=True).start(), time.sleep(3)
    do(cluster, "topic delete out --yes"), cluster.create("out"), time.sleep(3)
    do(cluster, "topic delete t --yes"), cluster.create("t")
    (
        put_lines(cluster, "t", range(100)),
        put_lines(cluster, "out", range(100)),
        commit(servers(cluster), 100),
        time.sleep(8),
    )
    if not FAULT:
        running.kill()
        running = mirror(addresses(cluster), second)
    do(second, "topic delete t --yes")
    assert until(30, lambda: len(second.read("t")) == 100)
    time.sleep(8), running.kill(), cluster.end(1)
    return unless_redone(second, second.cli("mirror promote --force --yes"))


@case(ci=True)
def remade_output_makes_a_commit_safe(cluster):
    """M6. The copy of the output, which is behind, is deleted so that it is made again. The control leaves it."""
    running, second = output_lags(cluster)
    FAULT and do(second, "topic delete out --yes")
    time.sleep(20), running.kill(), cluster.end(1, 2, 3, 4)
    return unless_redone(second, second.cli("mirror promote --force --yes"))


@case(ci=True)
def safe_commit_of_a_group_that_went_back(cluster):
    """M6. While the mirror is away, a group begins again and makes 100 invoices, which lag. In the control they are copied."""
    running, second, far = safe_at_500(cluster)
    running.kill(), FAULT and lag_from(far), commit(servers(cluster), 0)
    assert cluster.write("out", batch(b"k", b"i" * 1000, 100))
    commit(servers(cluster), 100)
    running = mirror(addresses(cluster), second)
    assert until(30, lambda: committed(servers(second))[0] == 100)
    time.sleep(5), running.kill(), cluster.end(1, 2, 3, 4)
    done = second.cli("mirror promote --force --yes")
    assert FAULT or committed(servers(second))[0] == 100
    return unless_redone(second, done)
