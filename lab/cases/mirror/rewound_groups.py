"""Groups that go back, or are reset or deleted, at the source."""

import threading
import time

from confluent_kafka import Consumer, TopicPartition
from confluent_kafka.admin import AdminClient
from shoal_rig.codec import batch
from shoal_rig.shell import until
from support.standbys import time_of_cut
from support.standbys import force
from support.standbys import take_over
from support.stories import unless_redone_without_a_cut
from support.commands import addresses, do, put_lines, said
from support.groups import commit, committed, member, take
from support.network import lag_from
from support.placement import place
from support.rig import FAULT, case
from support.standbys import mirror, second_cluster
from support.stock_clients import servers
from support.stories import output_lags, safe_at_500, unless_redone


@case(ci=True)
def step_back_sends_a_group_to_the_start(cluster):
    """M6. A group goes from 500 to 600 while its output lags, and back to 599 while the mirror restarts. In the control it stays."""
    running, second, far = safe_at_500(cluster)
    lag_from(far), put_lines(cluster, "t", range(100))
    assert cluster.write("out", batch(b"k", b"i" * 1000, 100))
    commit(servers(cluster), 600)
    time.sleep(4)
    running.kill(), FAULT and commit(servers(cluster), 599)
    running = mirror(addresses(cluster), second)
    time.sleep(10), running.kill(), cluster.end(1, 2, 3, 4)
    done = force(second)
    return (done.returncode or committed(servers(second))[0] != 500) and said(done)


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
    return unless_redone(second, force(second))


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
    return unless_redone(second, force(second))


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
    return unless_redone_without_a_cut(second)


@case(ci=True)
def remade_output_makes_a_commit_safe(cluster):
    """M6. The copy of the output, which is behind, is deleted so that it is made again. The control leaves it."""
    running, second = output_lags(cluster)
    FAULT and do(second, "topic delete out --yes")
    time.sleep(20), running.kill(), cluster.end(1, 2, 3, 4)
    return unless_redone_without_a_cut(second) if FAULT else unless_redone(second, force(second))


def go_back_and_work(cluster, is_cut_between):
    """A group at 500 begins again, and makes 100 invoices, which lag. Gives the standby and the time of the seek."""
    running, second, far = safe_at_500(cluster)
    running.kill(), commit(servers(cluster), 0)
    sought = time.time()
    is_cut_between and do(second, f"mirror --once --from {addresses(cluster)}")
    lag_from(far)
    assert cluster.write("out", batch(b"k", b"i" * 1000, 100))
    commit(servers(cluster), 100)
    running = mirror(addresses(cluster), second)
    time.sleep(8), running.kill(), cluster.end(1, 2, 3, 4)
    return second, sought


@case(ci=True)
def safe_commit_of_a_group_that_went_back(cluster):
    """M6. The seek comes before the last cut, so it counts."""
    second, _ = go_back_and_work(cluster, is_cut_between=True)
    return unless_redone(second, force(second))


@case(ci=True)
def read_seek_is_lost_in_a_promotion(cluster):
    """M6. The seek comes after the last cut. The group stands where the mirror has read it, and the promotion names a time before the seek."""
    second, sought = go_back_and_work(cluster, is_cut_between=False)
    named, found = time_of_cut(take_over(second).stderr), committed(servers(second))[0]
    if named >= sought or found != 100:
        return f"the group is at {found}, and the promotion names a time {named - sought:.1f} s after the seek"


@case(ci=True)
def unseen_rewind_passes_for_progress(cluster):
    """M6. While no mirror looks, a group goes back to 0 and on to 600. The invoices of that pass lag, and in the control they do not."""
    running, second, far = safe_at_500(cluster)
    running.kill(), put_lines(cluster, "t", range(100)), commit(servers(cluster), 0), FAULT and lag_from(far)
    assert cluster.write("out", batch(b"k", b"i" * 1000, 100))
    commit(servers(cluster), 600)
    running = mirror(addresses(cluster), second)
    time.sleep(8), running.kill(), cluster.end(1, 2, 3, 4), take_over(second)
    found = committed(servers(second))[0], len(second.read("out"))
    return found != ((500, 0) if FAULT else (600, 100)) and f"the commit and the invoices are {found}"
