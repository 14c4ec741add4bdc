"""A standby deletes input only once it has the output."""

import itertools
import threading
import time

from shoal_rig.codec import batch
from shoal_rig.shell import sh, until
from support.standbys import force
from support.commands import addresses, do, put_lines, said, start_command
from support.groups import commit, member, take
from support.network import drop_large
from support.placement import place
from support.rig import FAULT, case, host
from support.standbys import mirror, second_cluster
from support.stock_clients import servers
from support.stories import output_lags, unless_all_is_redone_from_the_start, unless_redone
from support.transactions import begin, committed_values, producer, transacting


@case
def single_copy_deletes_all_input_whose_output_it_lacks(cluster):
    """M6. During a slow `mirror --once`, the application does 140 orders and deletes them. The control deletes 100."""
    cluster.grow(3), place(cluster, "out", [1, 2, 3]), place(cluster, "t", [2, 3, 1])
    put_lines(cluster, "t", range(100)), commit(servers(cluster), 0)
    do(second := second_cluster(cluster), copy := f"mirror --once --from {addresses(cluster)}")
    for _ in range(40):
        assert cluster.write("t", batch(b"k", b"o" * 900_000, 1))
    drop_large(f"ip saddr {host(2)} tcp sport 9092")
    copying = start_command(second, copy)
    time.sleep(2), put_lines(cluster, "out", range(140)), commit(servers(cluster), 140)
    cluster.delete_records("t", 140 if FAULT else 100)
    sh("nft flush ruleset"), copying.communicate(timeout=90), cluster.end(1, 2, 3)
    done = force(second)
    redone = [it for it in take(member(servers(second)), 140) if it < 100]
    if len(redone) + (made := len(second.read("out"))) < 100:
        return f"the standby has {made} invoices, and the group does {len(redone)} of 100 orders again: {said(done)}"


@case(ci=True)
def restarted_mirror_deletes_input_whose_output_it_lacks(cluster):
    """M6. While the mirror restarts, one more order is done, and all are deleted. The control keeps that last one."""
    running, second = output_lags(cluster)
    running.kill(), put_lines(cluster, "t", [100]), commit(servers(cluster), 101)
    cluster.delete_records("t", 101 if FAULT else 100)
    running = mirror(addresses(cluster), second)
    time.sleep(6), running.kill(), cluster.end(1, 2, 3, 4)
    done = force(second)
    if len(take(member(servers(second)), 100)) + len(second.read("out")) < 100:
        return f"the standby has {len(second.read('t'))} of its 100 orders, and no invoice: {said(done)}"


@case(ci=True)
def single_copy_deletes_input_whose_output_lacks_its_marker(cluster):
    """M6. The invoice's commit is confirmed while its follower is dead, and the orders are deleted. In the control it lives."""
    cluster.grow(3), cluster.create("t"), put_lines(cluster, "t", range(100)), commit(servers(cluster), 0)
    worker = producer(cluster, "a")
    cluster.grow(4), place(cluster, "out", [1, 4])
    do(second := second_cluster(cluster), copy := f"mirror --once --from {addresses(cluster)}")
    begin(worker, "invoice", "out")
    FAULT and (cluster.end(4), time.sleep(5))
    worker.commit_transaction(20), commit(servers(cluster), 100), cluster.delete_records("t", 100)
    copied = second.cli(copy, seconds=90)
    cluster.end(*cluster.running)
    done = force(second)
    if len(redone := take(member(servers(second)), 100)) < 100 and not committed_values(second, "out"):
        return f"there is no invoice, and the group does {len(redone)} of 100 orders again: {said(copied)} {said(done)}"


@case(ci=True)
def single_copy_deletes_input_whose_output_it_lacks(cluster):
    """M6. During a slow `mirror --once`, the application does 100 orders and deletes them. In the control it deletes none."""
    cluster.grow(3), place(cluster, "out", [1, 2, 3]), place(cluster, "t", [2, 3, 1])
    put_lines(cluster, "t", range(100)), commit(servers(cluster), 0)
    do(second := second_cluster(cluster), copy := f"mirror --once --from {addresses(cluster)}")
    for _ in range(40):
        assert cluster.write("t", batch(b"k", b"o" * 900_000, 1))
    drop_large(f"ip saddr {host(2)} tcp sport 9092")
    copying = start_command(second, copy)
    time.sleep(2), put_lines(cluster, "out", range(100)), commit(servers(cluster), 100)
    FAULT and cluster.delete_records("t", 100)
    sh("nft flush ruleset")
    told = copying.communicate(timeout=90)[0]
    assert copying.returncode == 0, told
    cluster.end(1, 2, 3)
    done = force(second)
    redone = [it for it in take(member(servers(second)), 140) if it < 100]
    if len(redone) + (made := len(second.read("out"))) < 100:
        return f"the standby has {made} invoices, and the group does {len(redone)} of 100 orders again: {said(done)}"


@case
def standby_deletes_input_once_it_has_the_output(cluster):
    """M1, M6. A deletion passes the copy's end while the output lags. The mirror restarts, and the link recovers."""
    running, second = output_lags(cluster)
    (
        running.kill(),
        put_lines(cluster, "t", range(100, 103)),
        cluster.delete_records("t", 103),
        put_lines(cluster, "t", [103, 104]),
    )
    running = mirror(addresses(cluster), second)
    if not until(30, lambda: len(second.read("t")) == 102):
        return f"the standby has {len(second.read('t'))} orders, and no invoice"
    running.kill(), sh("nft flush ruleset")
    running = mirror(addresses(cluster), second)
    if not until(60, lambda: len(second.read("t")) == 2) or len(second.read("out")) < 100:
        return f"the standby has {len(second.read('t'))} orders, and {len(second.read('out'))} invoices"
    time.sleep(8), running.kill()
    return (done := force(second)).returncode and f"a doubt stays: {said(done)}"


@case(ci=True)
def deletion_waits_for_a_topic_without_a_copy(cluster):
    """M6, N82. The output goes to a new topic whose name is taken at the standby, until that one is deleted."""
    cluster.grow(1), cluster.create("t"), put_lines(cluster, "t", range(100))
    mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 100)
    second.create("out"), cluster.create("out"), put_lines(cluster, "out", range(60)), cluster.delete_records("t", 60)
    if until(10, lambda: len(second.read("t")) < 100):
        return "the standby has deleted orders, and has no invoice"
    do(second, "topic delete out --yes")
    if not until(30, lambda: len(second.read("t")) == 40) or len(second.read("out")) < 60:
        return f"the standby has {len(second.read('t'))} orders, and {len(second.read('out'))} invoices"


@case(ci=True)
def standby_deletes_input_whose_output_it_lacks(cluster):
    """M6. The application deletes the orders that it has done, and the site is lost. The control deletes none."""
    running, second = output_lags(cluster)
    FAULT and cluster.delete_records("t", 100)
    time.sleep(4), running.kill(), cluster.end(1, 2, 3, 4)
    done = force(second)
    if len(take(member(servers(second)), 100)) + len(second.read("out")) < 100:
        return f"the standby has {len(second.read('t'))} of its 100 orders, and no invoice: {said(done)}"


@case(ci=True)
def safe_commit_falls_behind_the_start(cluster):
    """M6. Ten old orders go, the site is lost, and a group with the stock auto.offset.reset fails over early. The control promotes first."""
    return unless_all_is_redone_from_the_start(cluster, is_start_forced=False)


@case(ci=True)
def safe_commit_falls_behind_a_start_that_had_to_rise(cluster):
    """As above, but the standby's operator deletes those orders too, so its start cannot wait for the safe commit."""
    return unless_all_is_redone_from_the_start(cluster, is_start_forced=True)


@case(ci=True)
def single_copy_stalls_behind_a_deletion(cluster):
    """M1. The source has deleted past the copy's end, and is busy with transactions. The control deletes nothing."""
    cluster.grow(3), cluster.create("t"), cluster.create("u")
    begin(writer := producer(cluster, "slow"), "first", "t")
    do(second := second_cluster(cluster), copy := f"mirror --once --from {addresses(cluster)}")
    writer.commit_transaction(20), put_lines(cluster, "t", range(10))
    begin(writer, "last", "t"), writer.commit_transaction(20)
    FAULT and cluster.delete_records("t", 12)
    with transacting(cluster, ["u"]):
        assert until(30, lambda: cluster.read("u"))
        done = second.cli(copy, seconds=120)
    return (done.returncode or "last" not in str(second.read("t"))) and f"the copy does not end: {said(done)}"


@case(ci=True)
def first_writes_trim_held_input(cluster):
    """M6. retention.bytes is 10 MB, and after the promotion 4.5 MB is written. The control writes nothing then."""
    running, second = output_lags(cluster)
    do(cluster, "topic set t retention.bytes=10000000 segment.bytes=20000000"), time.sleep(5)
    for _ in range(1000):
        assert cluster.write("t", batch(b"k", b"x" * 32000, 1))
    assert until(90, lambda: len(cluster.read("t")) <= 1000)
    time.sleep(5)
    assert len(second.read("t")) == 1100
    running.kill(), cluster.end(1, 2, 3, 4)
    done = force(second)
    time.sleep(10)
    assert len(second.read("t")) == 1100
    for _ in range(450 * FAULT):
        assert second.write("t", batch(b"k", b"x" * 10000, 1))
    time.sleep(20)
    return unless_redone(second, done)


@case
def single_copy_stalls_while_the_source_deletes(cluster):
    """M1. The source is busy with transactions, and purges one of their topics twice a second. The control purges nothing."""
    cluster.grow(3), cluster.create("t"), cluster.create("u")
    second, over = second_cluster(cluster), threading.Event()

    def purge():
        while FAULT and not over.wait(0.5):
            cluster.delete_records("t", -1)

    threading.Thread(target=purge, daemon=True).start()
    with transacting(cluster, ["t", "u"]):
        assert until(30, lambda: cluster.read("u"))
        end = time.monotonic() + 20
        while (began := time.monotonic()) < end:
            done = second.cli(f"mirror --once --from {addresses(cluster)}", seconds=60)
            if done.returncode:
                return f"the copy fails after {time.monotonic() - began:.0f} s: {said(done)}"
    over.set()


@case(ci=True)
def passing_topics_stop_a_standbys_deletions(cluster):
    """N82. A few empty topics a second are made at the source, and each lives for some seconds. The control makes none."""
    cluster.grow(1), cluster.create("t"), put_lines(cluster, "t", range(100))
    mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 100)

    def churn():
        for turn in itertools.count():
            cluster.cli(f"topic create n{turn} --partitions 1"), cluster.cli(f"topic delete n{turn - 20} --yes")
            time.sleep(0.1)

    FAULT and threading.Thread(target=churn, daemon=True).start()
    time.sleep(5), cluster.delete_records("t", 60)
    return not until(90, lambda: len(second.read("t")) == 40) and "the standby still has the deleted records after 90 s"
