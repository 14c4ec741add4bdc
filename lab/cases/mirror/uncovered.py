"""No step may pass a cut that does not cover it."""

import random
import threading
import time

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, NewTopic
from shoal_rig.shell import sh, until
from support.commands import addresses, put_lines, said
from support.groups import commit, coordinator, member, take
from support.kafka import KafkaCluster
from support.network import lag_from
from support.placement import place
from support.rig import FAULT, case, host
from support.standbys import force, mirror, site, time_of_cut
from support.stock_clients import everything, last_values, servers
from support.stories import unless_redone
from support.transactions import begin, producer


def three_kafkas(cluster):
    """Gives them, a transactional producer that has committed once for g, and the coordinators of both."""
    (folder := cluster.folder / "kafka").mkdir()
    (kafka := KafkaCluster(cluster.shoal, folder)).grow(3)
    writer = Producer({**servers(kafka), "transactional.id": "a"})
    writer.init_transactions(60)
    return kafka, writer


def create(kafka, **leaders):
    admin = AdminClient(servers(kafka))
    topics = [NewTopic(name, 1, replica_assignment=[[it, *{1, 2, 3} - {it}]]) for name, it in leaders.items()]
    [it.result(60) for it in admin.create_topics(topics).values()]


def stall_followers_of(leader):
    """Their fetches are lost. Kafka keeps them in sync for 30 s."""
    chain = "add table ip slow; add chain ip slow in { type filter hook input priority 0; }"
    sh(f"nft '{chain}; add rule ip slow in ip daddr {host(leader)} tcp dport 9095 @th,288,16 1 drop'")
    time.sleep(2)


@case(ci=True)
def lagging_follower_of_kafka_tears_a_transaction(cluster):
    """M6. The followers of u stall while a transaction over t and u commits. Kafka is lost 5 s later. In the control they do not stall."""
    kafka, writer = three_kafkas(cluster)
    home = coordinator(kafka, "a", 1)
    create(kafka, t=home, u=(slow := home % 3 + 1))
    begin(writer, "first", "t", "u"), writer.commit_transaction(30)
    running = mirror(addresses(kafka), second := site(cluster, 7))
    assert until(40, lambda: second.read("t") == second.read("u") == ["first"]), "nothing is copied"
    begin(writer, "second", "t", "u"), time.sleep(2)
    FAULT and stall_followers_of(slow)
    writer.commit_transaction(20)
    confirmed = time.time()
    time.sleep(5), kafka.end(1, 2, 3), running.kill()
    done = force(second)
    time.sleep(2)
    t, u = second.read("t"), second.read("u")
    assert not done.returncode, said(done)
    after = time_of_cut(done.stdout + done.stderr) - confirmed
    return (
        t != u and f"t has {t} and u has {u}. The promotion ends with 0, and its time is {after:.1f} s after the commit"
    )


@case
def lagging_follower_of_kafka_loses_a_confirmed_offset(cluster):
    """M6. As above, but the followers of the group's partition stall. The transaction has a record and an offset."""
    kafka, writer = three_kafkas(cluster)
    home = coordinator(kafka, "a", 1)
    create(kafka, t=home), commit(servers(kafka), 0)
    name, slow = next((it, at) for it in "ghijklmnop" if (at := coordinator(kafka, it, 0)) != home)
    group = Consumer({**servers(kafka), "group.id": name})

    def work(offset):
        begin(writer, f"job {offset}", "t")
        writer.send_offsets_to_transaction([TopicPartition("t", 0, offset)], group.consumer_group_metadata(), 30)

    work(1), writer.commit_transaction(30)
    running = mirror(addresses(kafka), second := site(cluster, 7))
    assert until(40, lambda: second.read("t")), "nothing is copied"
    work(2), time.sleep(2)
    FAULT and stall_followers_of(slow)
    writer.commit_transaction(20)
    confirmed = time.time()
    time.sleep(5), kafka.end(1, 2, 3), running.kill()
    assert not (done := force(second)).returncode, said(done)
    after = time_of_cut(done.stdout + done.stderr) - confirmed
    found = Consumer({**servers(second), "group.id": name}).committed([TopicPartition("t", 0)], 30)[0].offset
    jobs = second.read("t")
    return (
        after > 0
        and found != 2
        and f"t has {jobs}, and the group is at {found}, with a time {after:.1f} s after the commit of 2"
    )


@case(ci=True)
def made_up_tombstone_tears_a_transaction(cluster):
    """M6. While the mirror is away, a transaction deletes a key of c and writes to t. The site is lost while the mirror catches up
    with a backlog. In the control the source still has the tombstone."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), place(cluster, "c", [1, 2, 3]), place(cluster, "large", [2, 3, 1])
    life = 2000 if FAULT else 3600_000
    eager = f"cleanup.policy=compact segment.ms=1000 max.compaction.lag.ms=1000 delete.retention.ms={life}"
    assert not cluster.cli(f"topic set c {eager}").returncode
    put_lines(cluster, "c", ["order"])
    running = mirror(addresses(cluster), second := site(cluster, 7))
    assert until(30, lambda: second.read("c")), "nothing is copied"
    time.sleep(3), running.kill()
    writer = producer(cluster, "a")
    writer.begin_transaction(), writer.produce("c", None, "order"), writer.produce("t", "shipped", "order")
    writer.commit_transaction(20)
    keys = lambda: [it[1] for it in everything(servers(cluster), "c").values()]  # noqa: E731
    is_purged = until(
        40 if FAULT else 6, lambda: put_lines(cluster, "c", ["filler"]) or time.sleep(1) or b"order" not in keys()
    )
    assert bool(is_purged) == FAULT
    cluster.cli("produce large", "x" * 100_000 + "\n"), lag_from(2)
    running = mirror(addresses(cluster), second)
    time.sleep(18), running.kill(), cluster.end(1, 2, 3)
    done = force(second)
    time.sleep(2)
    c, t = last_values(second, "c"), last_values(second, "t")
    return (
        (b"order" in c) == (b"order" in t)
        and not done.returncode
        and f"c has {list(c)} and t has {list(t)}: {said(done)}"
    )


@case(ci=True)
def output_after_a_transactions_offsets_is_lost(cluster):
    """M6. A moved group sends its offsets to a transaction at the standby, flushes its invoices to the source, and then commits.
    The invoices lag, and the site is lost. After the promotion it tries its commit again, and is restarted. In the control it flushes first."""
    (
        cluster.grow(3),
        place(cluster, "t", [1, 2, 3]),
        place(cluster, "out", [2, 3, 1]),
        put_lines(cluster, "t", range(100)),
    )
    running = mirror(addresses(cluster), second := site(cluster, 7))
    assert until(30, lambda: len(second.read("t")) == 100)
    assert len(take(worker := member(servers(second), **{"enable.auto.commit": False}), 100, 40)) == 100
    plain, writer = Producer({**servers(cluster), "linger.ms": 200}), producer(second, "a")

    def write_invoices():
        [plain.produce("out", "i" * 1000) for _ in range(100)]
        assert plain.flush(20) == 0

    def failure_of_commit():
        try:
            writer.commit_transaction(20)
        except KafkaException as failure:
            return failure.args[0]

    writer.begin_transaction(), FAULT or write_invoices()
    writer.send_offsets_to_transaction([TopicPartition("t", 0, 100)], worker.consumer_group_metadata(), 30)
    lag_from(2), FAULT and write_invoices()
    failure = failure_of_commit()
    assert failure is None or FAULT and failure.retriable(), f"the commit failed: {failure}"
    worker.close(), time.sleep(2), running.kill(), cluster.end(1, 2, 3)
    done = force(second)
    failure_of_commit(), producer(second, "a")
    return unless_redone(second, done)


@case(ci=True)
def older_cut_vouches_for_a_copy_that_is_made_again(cluster):
    """M6. One mirror had all topics, and t then gets its own. Its copy is deleted and made again, and the site is lost amid that.
    In the control the other topic's mirror has been started again with --exclude t."""
    cluster.grow(3), place(cluster, "other", [1, 2, 3]), place(cluster, "t", [2, 3, 1])
    cluster.cli("produce t", ("x" * 1000 + "\n") * 100)
    second, source = site(cluster, 7), addresses(cluster)
    for flags in ("", "--topics t") + (() if FAULT else ("--exclude t",)):
        assert not (done := second.cli(f"mirror --once --from {source} {flags}")).returncode, said(done)
    assert not (done := second.cli("topic delete t --yes")).returncode, said(done)
    lag_from(2)
    running = mirror(source, second, "--topics t")
    time.sleep(4), running.kill(), cluster.end(1, 2, 3)
    done = force(second, "--topics t")
    return (
        not done.returncode and (found := len(second.read("t"))) < 100 and f"t has {found} of 100 records: {said(done)}"
    )


@case(ci=True)
def lagging_follower_of_kafka_hides_confirmed_output(cluster):
    """M6. Output is confirmed with acks=1 while its followers stall, and the group commits. Kafka is lost 5 s later."""
    kafka, _ = three_kafkas(cluster)
    create(kafka, t=1), commit(servers(kafka), 0)
    create(kafka, out=(slow := coordinator(kafka, "g", 0) % 3 + 1))
    writer = Producer({**servers(kafka), "acks": 1})
    [writer.produce("t", str(it)) for it in range(100)], writer.flush(20)
    running = mirror(addresses(kafka), second := site(cluster, 7))
    assert until(40, lambda: len(second.read("t")) == 100), "nothing is copied"
    FAULT and stall_followers_of(slow)
    [writer.produce("out", str(it)) for it in range(100)]
    assert writer.flush(10) == 0
    commit(servers(kafka), 100), time.sleep(5), kafka.end(1, 2, 3), running.kill()
    return unless_redone(second, force(second))


def amid_commits(cluster, harm, mend):
    """The site is lost as soon as the standby shows a transaction in t alone, or else after the last."""
    cluster.segment(6), sh("ip addr add 10.9.0.7/24 dev br0")
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), commit(servers(cluster), 0)
    writer = producer(cluster, "a")
    cluster.grow(6), place(cluster, "u", [4, 5, 6])
    begin(writer, "first", "t", "u"), writer.commit_transaction(30)
    running = mirror(addresses(cluster), second := site(cluster, 7))
    assert until(40, lambda: second.read("t") == second.read("u") == ["first"]), "nothing is copied"
    asker = Consumer({**servers(second), "group.id": "-"})

    def stable(topic):
        return asker.get_watermark_offsets(TopicPartition(topic, 0), 10)[1]

    def is_torn(seconds):
        since, over = time.monotonic(), time.monotonic() + seconds
        while time.monotonic() < over and time.monotonic() - since < 0.15:
            since = since if stable("t") > stable("u") else time.monotonic()
            time.sleep(0.01)
        return time.monotonic() - since >= 0.15

    for turn in range(8):
        begin(writer, f"job {turn}", "t", "u"), time.sleep(1 + random.random())
        follower = next(it for it in (6, 5) if it != cluster.leader("u"))
        FAULT and harm(follower)
        (committing := threading.Thread(target=writer.commit_transaction, args=[30], daemon=True)).start()
        if is_torn(3):
            break
        mend(follower), committing.join(), cluster.healthy()
    running.kill(), cluster.end(*range(1, 7))
    assert not (done := force(second)).returncode, said(done)
    time.sleep(2)
    t, u = second.read("t"), second.read("u")
    return t != u and f"t has {t} and u has {u}: {said(done)}"


@case
def cut_off_follower_tears_a_transaction(cluster):
    """M6. The source is a Shoal, and u's leader cannot reach one follower while a transaction over t and u commits."""
    return amid_commits(cluster, lambda it: cluster.cut([cluster.leader("u")], [it]), lambda _: cluster.mend())
