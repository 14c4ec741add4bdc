"""Forced promotions, and what they tell."""

import subprocess
import threading
import time
from contextlib import contextmanager, suppress

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from shoal_rig.codec import batch
from shoal_rig.shell import sh, until
from support.standbys import force
from support.standbys import take_over
from support.standbys import force_without_a_cut
from support.standbys import stored_commit
from support.stories import await_a_cut
from support.stories import unless_whole
from support.commands import addresses, do, put_lines, said, start_command
from support.groups import commit, committed, member, take
from support.placement import place
from support.requests import put
from support.rig import FAULT, HERE, case, host
from support.standbys import lags, mirror, second_cluster, standby
from support.stock_clients import EAGER, everything, last_values, pad, servers
from support.stories import lose_site_amid_a_backlog, marker_is_late, output_lags
from support.transactions import backlog, begin, committed_values, producer


def restore_beside_a_consumer(cluster):
    """It has read 50 records past the backup's end. Gives it, and the leader epoch of the last."""
    cluster.grow(1), cluster.create("t"), put_lines(cluster, "t", range(100)), commit(servers(cluster), 100)
    do(cluster, "topic delete t --yes"), cluster.create("t")  # So its epochs are not zero.
    put_lines(cluster, "t", range(100)), commit(servers(cluster), 100)
    do(cluster, f"backup --to {cluster.folder}/backups"), put_lines(cluster, "t", range(100, 150))
    assert len(take(reader := member(servers(cluster), **{"enable.auto.commit": False}), 50)) == 50
    epoch = reader.position([TopicPartition("t", 0)])[0].leader_epoch
    do(cluster, "topic delete t --yes"), take(reader, 1, 10)
    unconfirmed = cluster.cli(restore := f"restore --from {cluster.folder}/backups --topics t", feed="")
    assert unconfirmed.returncode and "--consumers-restarted" in unconfirmed.stderr, said(unconfirmed)
    assert not cluster.write("t", batch(b"k", b"early")), "it takes a write before the operator has confirmed"
    do(cluster, f"{restore} --consumers-restarted"), take(reader, 1, 8)
    return reader, epoch


def missed_after_an_old_commit(cluster, reader, epoch, has_regrown):
    has_regrown and put_lines(cluster, "t", range(1000, 1100))
    with suppress(KafkaException):
        reader.commit(offsets=[TopicPartition("t", 0, 150, leader_epoch=epoch)], asynchronous=False)
    reader.close()
    has_regrown or put_lines(cluster, "t", range(1000, 1100))
    return len(set(range(100, 200)) - set(take(member(servers(cluster)), 100)))


@case(ci=True)
def old_place_passes_once_the_log_has_regrown(cluster):
    """M7. A consumer has read past a backup's end, and is not started anew, though the operator says so. It commits that place
    once new records have passed it. In the control it commits before they are written."""
    missed = missed_after_an_old_commit(cluster, *restore_beside_a_consumer(cluster), has_regrown=FAULT)
    return missed and f"the group misses {missed} of 100 new records"


@case(ci=True, fails="the group misses 50 of")
def position_without_an_epoch_skips_new_records(cluster):
    """M7. The same, but the place comes without its leader epoch."""
    missed = missed_after_an_old_commit(cluster, restore_beside_a_consumer(cluster)[0], -1, has_regrown=FAULT)
    return missed and f"the group misses {missed} of 100 new records"


@case(ci=True)
def forced_promotion_waits_for_the_operators_word(cluster):
    """M6. The command is run without a terminal and without its flag, beside a mirror. Neither opens the topic."""
    second, _ = standby(cluster)
    await_a_cut(second)
    done = second.cli("mirror promote --force --yes", feed="")
    if not done.returncode or "--consumers-restarted" not in done.stderr or second.write("t", batch(b"k", b"early")):
        return f"the topic takes writes, or the command does not say why not: {said(done)}"
    take_over(second)
    return not second.write("t", batch(b"k", b"new")) and "the topic takes no write after the promotion"


@case(ci=True)
def old_place_passes_in_a_transaction(cluster):
    """M7. A worker has read past a backup's end, and commits that place in a transaction after the restore. The control's is plain."""
    cluster.grow(1), cluster.create("t"), cluster.create("out"), put_lines(cluster, "t", range(100))
    commit(servers(cluster), 100), do(cluster, f"backup --to {cluster.folder}/backups")
    put_lines(cluster, "t", range(100, 150)), do(cluster, "topic delete t --yes")
    do(cluster, f"restore --from {cluster.folder}/backups --topics t --consumers-restarted")
    worker, group = producer(cluster, "a"), Consumer({**servers(cluster), "group.id": "g"}).consumer_group_metadata()

    def work(place):
        begin(worker, "invoice", "out"), worker.send_offsets_to_transaction([TopicPartition("t", 0, place)], group, 20)
        worker.commit_transaction(20)

    work(150) if FAULT else commit(servers(cluster), 150)
    if (found := committed(servers(cluster))[0]) != 100:
        return f"the log ends at 100, and the group is at {found}"
    put_lines(cluster, "t", range(1000, 1020)), work(120)
    return (found := committed(servers(cluster))[0]) != 120 and f"a commit of 120 new and old records became {found}"


@case
def repeated_forced_promotion_forgets_its_doubts(cluster):
    """M6. The command is interrupted just after it has promoted, and is run again. In the control it runs once."""
    second = marker_is_late(cluster)
    for broker in second.running:
        second.sync_ms[broker] = 30
        second.harm(broker)
    if FAULT:
        first, logs = (
            start_command(second, "mirror promote --force --yes --consumers-restarted"),
            list(second.folder.glob("?.log")),
        )
        while first.poll() is None and all(it.read_text().count("is promoted") < 3 for it in logs):
            time.sleep(0.002)
        assert first.poll() is None, "the command has ended too soon"
        first.kill()
    return unless_whole(second)


@case(ci=True)
def forced_promotion_tells_its_doubts_each_time(cluster):
    """M6. As above without a race: the first run ends, but nobody sees what it says. In the control it runs once."""
    second = marker_is_late(cluster)
    FAULT and force(second)
    return unless_whole(second)


@case
def forced_promotion_leaves_a_moved_group_past_the_end(cluster):
    """M6. The site is lost while a stopped group is ahead of the copy. Its Java consumer runs at the standby before the promotion. In the control it does not."""
    second, _ = standby(cluster)
    commit(servers(cluster), 10)
    assert until(30, lambda: stored_commit(second) == 10), "the commit is not copied"
    do(cluster, "quota set --for-client * --consume 100000"), pad(cluster, "t", 1000), commit(servers(cluster), 1010)
    time.sleep(3), cluster.end(1, 2, 3)

    def consume():
        java = [
            "java",
            "-cp",
            f"{HERE.parents[1]}/target/java-tools/*",
            "org.apache.kafka.tools.consumer.ConsoleConsumer",
        ]
        flags = f"--bootstrap-server {addresses(second)} --topic t --group g --timeout-ms 15000"
        return subprocess.run([*java, *flags.split()], capture_output=True, timeout=90).stdout.count(
            b"after the promotion"
        )

    FAULT and consume()
    take_over(second)
    offset, end = committed(servers(second))[0], len(everything(servers(second), "t"))
    assert end < 1010 and second.write("t", batch(b"k", b"after the promotion", 2000))
    return (
        got := consume()
    ) < 2000 and f"the group is at {offset} in a copy that ends at {end}, and gets {got} of 2000 new records"


@contextmanager
def joined_member(cluster, **settings):
    """A consumer of t in the group g runs meanwhile, and commits nothing. Gives what it reads."""
    consumer = Consumer({**servers(cluster), "group.id": "g", "enable.auto.commit": False, **settings})
    over, joined, read = threading.Event(), threading.Event(), []
    consumer.subscribe(["t", "other"], on_assign=lambda *_: joined.set())

    def poll():
        while not over.is_set():
            if (it := consumer.poll(0.2)) is not None and not it.error():
                read.append(it.value())

    (thread := threading.Thread(target=poll, daemon=True)).start()
    assert joined.wait(30)
    yield read
    over.set(), thread.join(), consumer.close()


@case
def forced_promotion_leaves_a_group_past_the_end(cluster):
    """A group has moved to the standby and waits for the copy, as the guide allows. The first site is then lost."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), cluster.create("other")
    second = second_cluster(cluster)
    assert put(cluster, "t", batch(b"k", b"old", 10))
    commit(servers(cluster), 10)
    line = [cluster.shoal, "mirror", "--from", addresses(cluster), "--bootstrap", addresses(second)]
    running = subprocess.Popen(line, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    assert until(30, lambda: stored_commit(second) == 10)
    if FAULT:  # Only large packets are lost, so the mirror reads the commit and not the records.
        chain = "add table ip far; add chain ip far in { type filter hook input priority 0; }"
        sh(f"nft '{chain}; add rule ip far in ip saddr {host(1)} tcp sport 9092 meta length > 20000 drop'")
    assert put(cluster, "t", batch(b"k", b"o" * 1000, 90))
    commit(servers(cluster), 100)
    until(10, lambda: stored_commit(second) == 100)
    FAULT or until(20, lambda: len(second.read("t")) == 100)
    with joined_member(second):
        running.kill(), cluster.end(1, 2, 3)
        take_over(second)
    assert put(second, "t", batch(b"k", b"new", 200))
    with joined_member(second) as read:
        time.sleep(8)
    return (
        missed := 200 - read.count(b"new")
    ) > 0 and f"the group misses {missed} of 200 records written after the promotion"


@case(ci=True)
def later_promotion_undoes_a_forced_ones_take_back(cluster):
    """M6. The link is lost, and t and out are promoted by force. It returns, and the rest is promoted. The control names that rest."""
    running, second = output_lags(cluster)
    running.kill(), take_over(second, "--topics t,out")
    assert committed(servers(second))[0] == 0
    sh("nft flush ruleset")
    done = second.cli(f"mirror promote --from {addresses(cluster)}" + ("" if FAULT else " --topics u"))
    if len(redone := take(member(servers(second)), 100)) + len(second.read("out")) < 100:
        return f"there is no invoice, and the group does {len(redone)} of 100 orders again: {said(done)}"


@case(ci=True)
def promote_forgets_a_flaw_once_compaction_ends(cluster):
    """M1. A tombstone comes and goes while no mirror runs. The topic then ceases to be compacted. In the control it stays so."""
    cluster.grow(3), cluster.create("t", f"--partitions 1 {EAGER}")
    (writer := Producer(servers(cluster))).produce("t", "v", "gone"), writer.flush(20)
    do(second := second_cluster(cluster), copy := f"mirror --once --from {addresses(cluster)}")
    writer.produce("t", None, "gone")

    def has_the_key(side):
        return b"gone" in (it[1] for it in everything(servers(side), "t").values())

    assert until(60, lambda: writer.produce("t", "v", "other") or writer.flush(20) == 0 and not has_the_key(cluster))
    second.cli(copy)
    FAULT and do(cluster, "topic set t cleanup.policy=delete")
    done = second.cli(f"mirror promote --from {addresses(cluster)}")
    return done.returncode == 0 and b"gone" in last_values(second, "t") and f"the deleted key is back: {said(done)}"


@case
def standby_is_whole_again_after_a_backlog(cluster):
    """M1, M6. A single copy meets a long chain of transactions, and a running mirror 300 MB of them. One more stays open."""
    cluster.grow(3), cluster.create("t"), cluster.create("u")
    second, writer = second_cluster(cluster), backlog(cluster)
    do(second, f"mirror --once --from {addresses(cluster)}")
    for _ in range(200 if FAULT else 0):
        writer.begin_transaction(), [writer.produce(it, "x" * 750_000) for it in "tu"], writer.commit_transaction(20)
    begin(writer, "open", "t"), mirror(addresses(cluster), second)
    assert until(60, lambda: lags(cluster, second) == {"t": 0, "u": 0}), "the mirror does not catch up"
    do(second, f"mirror verify --from {addresses(cluster)}"), time.sleep(5)
    return (done := force(second)).returncode and said(done)


@case
def promotion_amid_a_backlog_tears_transactions(cluster):
    """X1. A mirror returns to a backlog, cannot read one of its topics, and the site is lost."""
    second = lose_site_amid_a_backlog(cluster)
    done = force(second)
    t, u = (len(everything(servers(second), topic)) for topic in "tu")
    if t != u or done.returncode:
        return f"a reader gets {t} records of t and {u} of u, and the promotion ends with {done.returncode}"


@case
def promotion_amid_a_first_copy_is_refused(cluster):
    """X1. The same, but the standby has never been whole. In the control the first copy ends."""
    second = lose_site_amid_a_backlog(cluster, is_first_copy=True)
    force_without_a_cut(second) if FAULT else take_over(second)


@case(ci=True)
def source_is_lost_before_a_gap_is_compared(cluster):
    """M1. A mirror returns after a tombstone has come and gone, and the site is lost as soon as it has caught up. The control deletes nothing."""
    cluster.grow(3), cluster.create("t", f"--partitions 1 {EAGER}"), put_lines(cluster, "t", ["erased"])
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: second.read("t"))
    if FAULT:
        running.kill(), (writer := Producer(servers(cluster))).produce("t", None, "erased"), writer.flush(20)
        while b"erased" in [it[1] for it in everything(servers(cluster), "t").values()]:
            put_lines(cluster, "t", ["other"]), time.sleep(1)
        running = mirror(addresses(cluster), second)
    put_lines(cluster, "t", ["last"])
    assert until(30, lambda: "last" in second.read("t"))
    running.kill(), cluster.end(1, 2, 3)
    done = force(second)
    is_kept = b"erased" in last_values(second, "t")
    return is_kept == FAULT and not done.returncode and f"the key is there: {is_kept}: {said(done)}"


@case(ci=True)
def forced_promotion_serves_half_a_transaction(cluster):
    """X1. Large packets of one leader do not reach the mirror while a transaction commits in two topics. The site is then lost."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), place(cluster, "u", [2, 3, 1])
    running, writer = mirror(addresses(cluster), second := second_cluster(cluster)), producer(cluster, "a")
    begin(writer, "first", "t", "u"), writer.commit_transaction(20)
    assert until(30, lambda: second.read("t") and second.read("u"))
    await_a_cut(second)
    if FAULT:
        chain = "add table ip far; add chain ip far in { type filter hook input priority 0; }"
        sh(f"nft '{chain}; add rule ip far in ip saddr {host(2)} tcp sport 9092 meta length > 20000 drop'")
    begin(writer, "x" * 30_000, "t", "u"), writer.commit_transaction(20), time.sleep(2)
    running.kill(), cluster.end(1, 2, 3), take_over(second), time.sleep(6)
    t, u = (len(committed_values(second, topic)) for topic in "tu")
    return (
        t != u and f"each transaction wrote to both topics, and a committed reader gets {t} records of t and {u} of u"
    )
