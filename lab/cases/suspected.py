"""Losses and wrong answers that the journal or a review suspected, and that nobody had shown on processes."""

import json
import mmap
import os
import random
import re
import shutil
import signal
import subprocess
import time
from contextlib import suppress
from pathlib import Path

import disks
import replicas
import tiers
import tiers_after_disasters as disasters
from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource, NewTopic
from copies import second_cluster
from doors import dead, do, locked, produce
from given_up import retention
from lost_answers import lose_one_answer, through_proxy
from mirrors import KAFKA, addresses, commit, committed, everything, mirror, start_kafka
from quorums import look_through, place, put, voters
from replicas import asking, eight_brokers
from folders import PROGRAMS, TARGET
from rig import FAULT, ask, case, connect, frame, host
from shoal_rig.client import call
from shoal_rig.codec import about, batch, blob, crc32c, pack, string
from shoal_rig.disk import Disk, put_back
from shoal_rig.shell import each, sh, until
from stock_admins import PROGRAMS as ADMINS
from transactions import begin, committed_values, move, producer, servers

EAGER = "cleanup.policy=compact segment.ms=1000 max.compaction.lag.ms=1000 delete.retention.ms=5000"


def headline(cluster):
    return cluster.cli("status").stdout.partition("\n")[0]


def values_of(cluster, key):
    return [
        value
        for _, its, value, _ in everything(servers(cluster) | {"receive.message.max.bytes": 10**9}, "t").values()
        if its == key
    ]


def has_config(value):
    return (
        str(value).encode() in until(20, lambda: ask(1, 32, 1, pack("ib", 1, 2) + string("t") + pack("ib", -1, 0))).data
    )


@case
def franz_go_deletes_two_topics(cluster):
    """P7, P16. The answer to one DeleteTopics of franz-go is lost. The application makes the topic again, and writes to it."""
    return repeats_a_deletion(cluster, "franz-go", closes=False)


@case
def stock_client_repeats_a_deletion_unnoticed(cluster):
    """The same with Java, but a proxy takes the answer, and closes both its connections at once."""
    return repeats_a_deletion(cluster, "Java", closes=True)


def repeats_a_deletion(cluster, library, closes):
    lose_one_answer(cluster, 20, closes), cluster.create("t")
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    admin = subprocess.Popen([*ADMINS[library], f"{host(1)}:9192"], text=True, **pipes)
    print("delete t 0", file=admin.stdin, flush=True)
    assert until(150, lambda: cluster.cli("topic create t --partitions 1").returncode == 0), "the first topic stays"
    assert put(cluster, "t", batch(b"k", b"new", 100))
    said = admin.communicate(timeout=90)[0].strip() or "no error"
    time.sleep(1)
    return (
        len(cluster.read("t")) < 100
        and f"the new topic and its 100 acknowledged records are gone; the one call gave {said}"
    )


@case
def repeated_command_shortens_a_later_retention(cluster):
    """P20, N59. The answer to `shoal topic set` of a short retention is lost. A week is then confirmed, and records are written."""
    lose_one_answer(cluster, 44), cluster.create("t", "--partitions 1 --set segment.ms=1000")
    first = through_proxy("topic set t retention.ms=1234", cluster)
    assert until(10, lambda: has_config(1234))
    time.sleep(2), do(cluster, "topic set t retention.ms=604800001")
    assert put(cluster, "t", batch(b"k", b"v", 100))
    first.communicate(), time.sleep(1)
    if not has_config(604800001):
        until(40, lambda: not cluster.read("t"))
        return f"the command set its value twice, and ended with {first.returncode}; {len(cluster.read('t'))} of 100 records are left"


@case
def timed_out_retention_of_librdkafka_undoes_a_later_one(cluster):
    """N59, P16, P20. A client's packets are lost for some seconds, so its change to a short retention times out. It stays connected.
    A week is then confirmed, and records are written. In the control the client has ended by then."""
    return retentions_time_out(cluster, [1234])


@case
def timed_out_retries_of_a_retention_undo_a_later_one(cluster):
    """The same, but the application tries three times."""
    return retentions_time_out(cluster, [1234] * 3)


@case
def timed_out_retention_follows_a_harmless_one(cluster):
    """The same, behind a change to a long retention, which passes its probe."""
    return retentions_time_out(cluster, [2 * 10**9, 1234])


@case
def timed_out_long_retention_undoes_a_later_one(cluster):
    """P16. The same for a change that destroys nothing."""
    return retentions_time_out(cluster, [2 * 10**9])


@case
def first_timed_out_retention_undoes_a_later_one(cluster):
    """The same, but the client had only asked for metadata and groups before."""
    return retentions_time_out(cluster, [2 * 10**9], is_first=True)


def retentions_time_out(cluster, values, is_first=False):
    cluster.segment(3), cluster.grow(3), cluster.create("t", "--partitions 1 --set segment.ms=1000")
    admin = AdminClient(servers(cluster))

    def failure(admin, ms):
        entry = ConfigEntry("retention.ms", str(ms), incremental_operation=AlterConfigOpType.SET)
        (future,) = admin.incremental_alter_configs(
            [ConfigResource("topic", "t", incremental_configs=[entry])], request_timeout=3
        ).values()
        return bool(future.exception(20))

    assert admin.list_consumer_groups().result(20) if is_first else until(20, lambda: not failure(admin, 10**9))
    for broker in 1, 2, 3:
        lose_open_connections(cluster, broker)
    assert all(failure(admin, ms) for ms in values), "it did not time out"
    if not FAULT:
        del admin
    do(cluster, "topic set t retention.ms=604800001")
    assert put(cluster, "t", batch(b"k", b"v", 100))
    cluster.mend(), time.sleep(15)
    if not any(map(has_config, {604800001, *values} - {values[-1]})):
        until(40, lambda: not cluster.read("t"))
        return f"the change that timed out has replaced the confirmed one, and {len(cluster.read('t'))} of 100 records are left"


def lose_open_connections(cluster, broker):
    """Drops what clients send to this broker over the connections that they have now."""
    listed = subprocess.check_output(["ss", "-Htn", "state", "established", "dst", f"{host(broker)}:9092"], text=True)
    if ports := re.findall(r"10\.9\.0\.254:(\d+)", listed):
        cluster.drop(broker, f"ip saddr 10.9.0.254 tcp sport {{ {', '.join(ports)} }}")


@case
def timed_out_commit_of_librdkafka_undoes_a_later_one(cluster):
    """P55, P16. A client's packets are lost for some seconds, so its change of an offset to 90 times out. It stays connected.
    Another client's commit of 10 is then confirmed. In the control the first has ended by then."""
    return commit_times_out(cluster, is_first=False)


@case
def first_timed_out_commit_undoes_a_later_one(cluster):
    """The same, but the client had only read the offset before."""
    return commit_times_out(cluster, is_first=True)


def commit_times_out(cluster, is_first):
    cluster.segment(3), cluster.grow(3), cluster.create("t")
    assert put(cluster, "t", batch(b"k", b"v", 100))
    commit(servers(cluster), 1)
    admin = AdminClient(servers(cluster))
    to = lambda offset: [ConsumerGroupTopicPartitions("g", [TopicPartition("t", 0, offset)])]  # noqa: E731
    if is_first:
        admin.list_consumer_group_offsets([ConsumerGroupTopicPartitions("g")])["g"].result(20)
    else:
        admin.alter_consumer_group_offsets(to(5))["g"].result(20)
    lose_open_connections(cluster, ask(1, 10, 0, string("g")).take("hi")[1])
    assert admin.alter_consumer_group_offsets(to(90), request_timeout=2)["g"].exception(20), "it did not time out"
    if not FAULT:
        del admin
    commit(servers(cluster), 10), cluster.mend(), time.sleep(15)
    return (
        found := committed(servers(cluster))[0]
    ) != 10 and f"10 was the last commit to be confirmed, and the offset is {found}"


@case
def healthy_while_no_write_is_taken(cluster):
    """P75. All three copies are needed, and a follower is cut off from the other two. The status is asked between failed writes."""
    eight_brokers(cluster), place(cluster, "t", [6, 7, 8]), do(cluster, "topic set t min.insync.replicas=3")
    look_through(cluster, 1)
    assert put(cluster, "t", batch(b"k", b"v"))
    FAULT and cluster.cut([8], [6, 7])
    began, wrong = time.monotonic(), []
    while time.monotonic() < began + 25:
        if not cluster.write("t", batch(b"k", b"v")):
            at, code = time.monotonic() - began, cluster.cli("status").returncode
            wrong += [at] * (code == 0 and at > 5 and not cluster.write("t", batch(b"k", b"v")))
    return (
        wrong and f"the status ends with 0 between two refused writes, {wrong[-1]:.0f} s after the last one was taken"
    )


@case
def torn_backup_takes_the_place_of_the_whole_one(cluster):
    """M8, X1, N4. A commit's marker waits for a topic whose only broker is down, and which the regular backup leaves out."""
    cluster.grow(4), place(cluster, "t", [1, 2, 3]), place(cluster, "u", [4])
    writer, store = producer(cluster, "a"), cluster.folder / "backups"
    begin(writer, "first", "t", "u"), writer.commit_transaction(20)
    do(cluster, backup := f"backup --to {store} --keep 1 --exclude u")
    begin(writer, "second", "t", "u")
    FAULT and (cluster.end(4), time.sleep(2))
    with suppress(KafkaException):
        writer.commit_transaction(20)
    assert until(20, lambda: "second" in committed_values(cluster, "t")), "the commit was not decided"
    done = cluster.cli(backup, seconds=150)
    torn = [it["may_be_torn"] for it in json.loads(do(cluster, f"backup list --to {store} --json"))]
    assert torn[-1] == FAULT, "the marker was not held back"
    cluster.end(*cluster.running), do(second := second_cluster(cluster), f"restore --from {store}")
    found = done.returncode, torn, committed_values(second, "t")
    due = (1, [False, True], ["first"]) if FAULT else (0, [False], ["first", "second"])
    return found != due and f"the exit code, which backups are torn, and what is restored are {found}"


@case
def backup_leaves_out_a_topic_in_silence(cluster):
    """M4, N76. The backup's user loses Describe on one topic. The next backup, with --without-access and --keep, must tell."""
    locked(cluster, 3), cluster.create("u"), do(cluster, "user set saver")
    for rights in (
        "read --topic * --group *",
        "describe-configs --topic * --cluster",
        "describe --cluster",
        "alter --cluster",
    ):
        do(cluster, f"acl allow saver {rights}")
    store = cluster.folder / "backups"
    back_up = lambda: cluster.cli(f"backup --to {store} --without-access --keep 1 --user saver")  # noqa: E731

    def saved():
        return {
            it["topic"]
            for one in json.loads(do(cluster, f"backup list --to {store} --json"))
            for it in one["partitions"]
        }

    assert (done := back_up()).returncode == 0 and saved() == {"t", "u"}, done.stderr
    FAULT and do(cluster, "acl deny saver describe --topic t")
    done = back_up()
    return (
        "t" not in saved()
        and f"no backup has t now; the command ended with {done.returncode}, and said {(done.stdout + done.stderr)!r}"
    )


@case
def thread_limit_ends_the_broker(cluster):
    """P36. Each broker has a user of its own, who may have two tasks more than it has when idle. Clients then write and read."""
    cluster.folder.chmod(0o777)
    cluster.size, first = 3, random.randrange(200_000, 2_000_000_000)
    for broker in 1, 2, 3:
        cluster.harm(broker), cluster.harm_of(broker).file.chmod(0o666)
        cluster.start(broker, as_user(first + broker))
    assert cluster.found().returncode == 0 and cluster.healthy()
    cluster.create("t", "--partitions 24"), time.sleep(25)
    idle = max(len(os.listdir(f"/proc/{it.pid}/task")) for it in cluster.running.values())
    for broker, process in cluster.running.items():
        subprocess.run(
            [*as_user(first + broker), "prlimit", f"--pid={process.pid}", f"--nproc={idle + 2 if FAULT else 500}"],
            check=True,
        )
    writer = Producer({**servers(cluster), "compression.type": "lz4"})
    for _ in range(1500):
        writer.produce("t", os.urandom(100_000))
    writer.flush(20)
    with suppress(AssertionError, KafkaException):
        dead(cluster) or everything(servers(cluster), "t")
    if ended := dead(cluster):
        why = re.findall("the system allows[^{]*", (cluster.folder / f"{ended[0]}.log").read_text())
        return f"with a limit of {idle + 2} tasks, {len(ended)} of 3 brokers end with {cluster.running[ended[0]].returncode}: {why[:1]}"


def as_user(number):
    return ["setpriv", f"--reuid={number}", f"--regid={number}", "--clear-groups"]


@case
def full_follower_lets_retention_tear_a_transaction(cluster):
    """X1. One follower's disk is full while a transaction is open for longer than retention.ms. It must be whole, or fail."""
    (
        cluster.grow(5),
        sh(f"mkdir {cluster.data(6)} && mount -t tmpfs -o size=300m tmpfs {cluster.data(6)}"),
        cluster.grow(6),
    )
    place(cluster, "t", [1, 2, 6]), place(cluster, "u", [1, 2, 6]), look_through(cluster, 1)
    do(cluster, "topic set t retention.ms=20000 segment.ms=1000")
    writer = producer(cluster, "a", **{"transaction.timeout.ms": 300_000})
    begin(writer, "debit", "t")
    if FAULT:
        sh(f"cat /dev/zero > {cluster.data(6)}/filler || true")
        assert until(
            60,
            lambda: all(put(cluster, "u", disks.FILLER) for _ in range(50)) and "full" in cluster.cli("status").stdout,
        )
    earliest = lambda: ask(1, 2, 1, pack("i", -1) + about("t", pack("q", -2))).partition("hqq")[2]  # noqa: E731
    was_gone = until(60, lambda: earliest() > 0)
    with suppress(KafkaException):
        writer.produce("t", "credit", partition=0), writer.commit_transaction(20)
        read = until(10, lambda: committed_values(cluster, "t"))
        return (
            read == ["credit"]
            and was_gone
            and "the commit is confirmed, and its first record was deleted while it was open"
        )


@case
def failed_unawaited_write_drops_those_behind_it(cluster):
    """P4. A client sends 101 writes with acks=0 at once. The first is for a topic that was deleted, and the others are sound."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), place(cluster, "old", [1, 2, 3])
    FAULT and do(cluster, "topic delete old --yes")
    time.sleep(2)
    with connect(1) as link:
        link.sendall(
            frame(0, 3, pack("hhi", -1, 0, 5000) + about("old", blob(batch(b"k", b"v"))))
            + 100 * produce(batch(b"k", b"v"), 0)
        )
        time.sleep(3)
    return (count := len(cluster.read("t"))) < 100 and f"{count} of the 100 sound writes are stored"


@case
def loss_alarm_comes_after_the_disk_is_well(cluster):
    """P113. The reads of an only copy fail for 8 s. No alarm may come after that. In the control they fail for 2 s."""
    disks.grow_with_bad_reads(cluster, 3), place(cluster, "t", [3]), disks.push_out_of_memory(cluster, "t")
    disks.push_out_of_memory(cluster, "t")
    (rule := cluster.folder / "3.harm.reads").write_text("5 */logs/[0-9]*")
    assert until(10, lambda: not replicas.readable(3, "t", 0) and disks.failed_reads(cluster, 3))
    time.sleep(8 if FAULT else 2), rule.write_text("")
    has_alarm = lambda: "loss alarm" in cluster.cli("status").stdout  # noqa: E731
    before = has_alarm()
    time.sleep(12)
    assert len(cluster.read("t")) == 800
    return not before and has_alarm() and f"every record can be read, and an alarm has come since: {headline(cluster)}"


@case
def kafkajs_stops_at_emptied_batches(cluster):
    """P59. 50,000 short-lived idempotent producers each write one key of a compacted topic. The control has 5,000."""
    cluster.grow(1), cluster.create("t"), do(cluster, "topic set t cleanup.policy=compact")
    assert put(cluster, "t", batch(b"first", b"first"))

    def jobs(_):
        with connect(1, timeout=30) as link:
            for _ in range(2500 if FAULT else 250):
                error, *identity = call(link, frame(22, 0, pack("hi", -1, 60_000))).take("4xhqh")
                assert error == 0 == call(link, produce(batch(b"k", b"v", producer=(*identity, 0)))).partition("h")

    each(jobs, range(20)), do(cluster, f"topic set t {EAGER}")
    assert until(
        100, lambda: put(cluster, "t", batch(b"k", b"last")) and not time.sleep(1) and "v" not in cluster.read("t")
    )
    assert "last" in cluster.read("t")
    environment = os.environ | {"NODE_PATH": f"{TARGET}/node-client/node_modules"}
    said = subprocess.check_output(
        ["node", f"{PROGRAMS}/suspected/reader.js", addresses(cluster)], env=environment, text=True
    ).split()
    assert "first" in said, said
    return "last" not in said and f"in 30 s and {said[-1]} fetches KafkaJS gets only {said[:-1]}"


@case
def stock_list_misses_groups_in_a_clean_restart(cluster):
    """P16. librdkafka lists 200 groups again and again, while each broker is stopped cleanly and started."""
    cluster.grow(3), cluster.create("t")
    admin = AdminClient(servers(cluster))
    for number in range(200):
        offsets = ConsumerGroupTopicPartitions(f"g{number}", [TopicPartition("t", 0, 0)])
        admin.alter_consumer_group_offsets([offsets])[f"g{number}"].result(30)
    counts, end = [], time.monotonic() + 90

    def goes_on():
        return time.monotonic() < end and min(counts, default=200) == 200

    def restarts():
        for broker in (1, 2, 3) * 20:
            if FAULT and goes_on():
                cluster.stop(broker), cluster.start(broker), cluster.healthy(), time.sleep(3)

    def lists():
        while goes_on():
            with suppress(KafkaException):
                listed = admin.list_consumer_groups(request_timeout=3).result()
                listed.errors or counts.append(len(listed.valid))
            time.sleep(0.002)

    each(lambda work: work(), [restarts, lists])
    return min(counts) < 200 and f"list {len(counts)} has {min(counts)} of the 200 groups, and no error"


@case
def late_marker_makes_a_standby_skip_work(cluster):
    """M6, X3. A broker is down, so a commit's marker waits in a topic that has one copy left. The site is then lost."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), place(cluster, "out", [1, 3])
    commit(servers(cluster), 0)
    assert put(cluster, "t", batch(b"k", b"trip"))
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    member = Consumer({**servers(cluster), "group.id": "g", "enable.auto.commit": False})
    member.subscribe(["t"])
    assert member.poll(30).value() == b"trip"
    begin(writer := producer(cluster, "a"), "invoice", "out")
    writer.send_offsets_to_transaction([TopicPartition("t", 0, 1)], member.consumer_group_metadata(), 20)
    FAULT and (cluster.stop(3), time.sleep(2))
    with suppress(KafkaException):
        writer.commit_transaction(20)
    until(20, lambda: member.poll(0) and None or committed(servers(second))[0] == 1)
    assert committed(servers(cluster))[0] == 1 and bool(committed_values(cluster, "out")) != FAULT, "no marker is late"
    running.kill(), cluster.end(*cluster.running), do(second, "mirror promote --force --yes"), time.sleep(6)
    offset, invoices = committed(servers(second))[0], committed_values(second, "out")
    return offset > len(invoices) and "the standby's group is past the trip, and its invoice is aborted there"


@case
def forced_promotion_serves_half_a_transaction(cluster):
    """X1. Large packets of one leader do not reach the mirror while a transaction commits in two topics. The site is then lost."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), place(cluster, "u", [2, 3, 1])
    running, writer = mirror(addresses(cluster), second := second_cluster(cluster)), producer(cluster, "a")
    begin(writer, "first", "t", "u"), writer.commit_transaction(20)
    assert until(30, lambda: second.read("t") and second.read("u"))
    if FAULT:
        chain = "add table ip far; add chain ip far in { type filter hook input priority 0; }"
        sh(f"nft '{chain}; add rule ip far in ip saddr {host(2)} tcp sport 9092 meta length > 20000 drop'")
    begin(writer, "x" * 30_000, "t", "u"), writer.commit_transaction(20), time.sleep(2)
    running.kill(), cluster.end(1, 2, 3), do(second, "mirror promote --force --yes"), time.sleep(6)
    t, u = (len(committed_values(second, topic)) for topic in "tu")
    return (
        t != u and f"each transaction wrote to both topics, and a committed reader gets {t} records of t and {u} of u"
    )


@case
def mirror_joins_two_histories_of_a_compacted_topic(cluster):
    """N83, M1. The source loses its only disk, and goes on from offset 0. Compaction empties the offset at which the copy ends.
    In the control each new record has its own key."""
    cluster.grow(4), place(cluster, "t", [4]), do(cluster, f"topic set t {EAGER}"), look_through(cluster, 1)
    second, copy = second_cluster(cluster), f"mirror --once --from {addresses(cluster)}"
    assert all(put(cluster, "t", batch(b"old%d" % number, b"old")) for number in range(10))
    do(second, copy), cluster.end(4), cluster.reboot(4), cluster.wipe(4), cluster.start(4), time.sleep(3)
    assert until(60, lambda: cluster.cli("force-leader --yes") and cluster.leader("t") == 4)
    for number in range(20):
        assert put(cluster, "t", batch(b"k" if FAULT and number > 4 else b"new%d" % number, b"new"))
    assert not FAULT or until(
        60,
        lambda: (
            put(cluster, "t", batch(b"k", b"new"))
            and not time.sleep(1)
            and (0, 9) not in everything(servers(cluster), "t")
        ),
    )
    done = second.cli(copy, seconds=20)
    read = second.read("t")
    return (
        {"old", "new"} <= set(read)
        and f"the mirror ends with {done.returncode}; its copy has {read.count('old')} lost records, and then {read.count('new')} of the new history"
    )


def unless_sources_epoch_ends_at_10(cluster, is_tiered, meanwhile, standby=second_cluster):
    cluster.grow(3), cluster.create("t"), tiers.fill(cluster, 0, 10)
    (store := cluster.folder / "store").mkdir()
    os.environ["SHOAL_OBJECT_STORE"] = str(store)
    do(second := standby(cluster), f"mirror --once --from {addresses(cluster)}"), tiers.fill(cluster, 10, 40)
    reader = Consumer({**servers(cluster), "group.id": "-"})
    reader.assign([TopicPartition("t", 0, 49)])
    epoch = reader.poll(20).leader_epoch()
    reader.close(), cluster.end(1, 2, 3), do(second, "mirror promote --force --yes")
    is_tiered and do(second, f"topic set t {tiers.TIERED}")
    tiers.fill(second, 1000, 100), is_tiered and tiers.await_cold(second, 80), meanwhile(second)
    reply = ask(second.leader("t"), 23, 2, about("t", pack("ii", -1, epoch)))
    reply.take("ii"), reply.string()
    error, end = reply.take("4xh8xq")
    assert not error, error
    return end != 10 and f"the source's epoch ended at 10, and is said to end at {end}"


@case
def trimmed_standby_tells_a_wrong_end_of_the_sources_epoch(cluster):
    """T6, P14. A standby is forced at offset 10, takes 100 records and moves them to the store. A consumer that had read to 50
    at the source asks where its epoch ended. In the control the topic is not tiered."""
    return unless_sources_epoch_ends_at_10(cluster, FAULT, lambda _: None)


def lose_disks(second, are_lost=FAULT):
    brokers = [10, 11, 12]
    [(second.harm(it), second.start(it)) for it in brokers], time.sleep(3), move(second, "t", brokers)
    if are_lost:
        for former in 7, 8, 9:  # A copy that has just been given up would be forced instead.
            second.stop(former), second.reboot(former), second.wipe(former), second.start(former)
            assert second.healthy()
        second.end(*brokers), second.reboot(*brokers)
        [second.wipe(it) for it in brokers], [second.start(it) for it in brokers]
        assert until(60, lambda: second.cli("force-leader --yes") and second.leader("t") > 0), "there is no leader"
    tiers.fill(second, 2000, 1)


@case
def forced_tier_tells_a_wrong_end_of_the_sources_epoch(cluster):
    """T6, P14. The same, after the partition has lost every disk and a leader was forced. In the control it keeps them."""
    return unless_sources_epoch_ends_at_10(cluster, True, lose_disks)


@case
def scrub_and_move_read_only_the_cache(cluster):
    """P119, N22, P7. A byte changes on one of two disks, under its page cache. Two periods of the scrub pass, and the other
    copy is given up. The machine then reboots. In the control the cache is dropped at once."""
    cluster.grow(5), (disk := Disk(cluster.data(6))).make("1G"), cluster.grow(6), look_through(cluster, 1)
    do(cluster, "settings set scrub.period.ms=60000"), place(cluster, "t", [6, 1])
    replicas.small_batches(cluster, "t", [replicas.mark(number) for number in range(100)])
    replicas.fill(cluster, "t", 20), time.sleep(17), sh(f"sync -f {disk.folder}")
    with open(disk.image, "r+b") as image, mmap.mmap(image.fileno(), 0) as device:
        at, spoiled = -1, 0
        while (at := device.find(replicas.mark(50), at + 1)) >= 0:
            device[at], spoiled = ord("="), spoiled + 1
    assert spoiled
    for file in [] if FAULT else replicas.files(cluster, 6):
        with suppress(OSError), open(file) as opened:
            os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    until(125, lambda: "is mended" in (cluster.folder / "6.log").read_text())
    said = headline(cluster)
    move(cluster, "t", [6]), time.sleep(15)
    cluster.stop(6), disk.restore_power(), cluster.start(6), cluster.healthy(10)
    if not until(10, lambda: replicas.readable(6, "t", 50)):
        assert replicas.readable(6, "t", 60)
        return (
            f"after two periods the status was '{said[:8]}', and the sound copy was deleted; offset 50 cannot be read"
        )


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


@case
def draining_frees_a_name_that_still_takes_writes(cluster):
    """P122, P2. A topic's three brokers are cut off. It is deleted, they are drained, and it is made again. The control does not drain."""
    return write_under_an_old_name(
        cluster, lambda: [cluster.cli(f"drain {broker}", seconds=20) for broker in (6, 7, 8)]
    )


@case
def replacement_frees_a_name_that_still_takes_writes(cluster):
    """P122, P2. The same, but one of the three is taken for dead, and a new machine is started with its id."""
    return write_under_an_old_name(cluster, lambda: (cluster.harm(9), cluster.start(9, id=8, rack="r2")))


def write_under_an_old_name(cluster, act):
    cluster.segment(9), cluster.grow(5), time.sleep(3), cluster.grow(8), place(cluster, "t", [6, 7, 8])
    assert put(cluster, "t", batch(b"k", b"old"))
    cluster.cut([6, 7, 8]), time.sleep(8)
    with asking(cluster, [1, 2, 3]):
        assert until(30, lambda: cluster.cli("topic delete t --yes").returncode == 0)
        FAULT and act()
        if not until(40, lambda: cluster.cli("topic create t --partitions 1").returncode == 0):
            return None
        if replicas.produce(6, "t", batch(b"k", b"invoice")) is None:
            return None
        cluster.mend(), time.sleep(25)
        return (
            "invoice" not in cluster.read("t")
            and f"a write to t was acknowledged after its creation, and is not there: {headline(cluster)}"
        )


def take_snapshots(cluster, brokers):
    for broker in brokers:
        cluster.running[broker].send_signal(signal.SIGSTOP)
        sh(f"cp -a --sparse=always {cluster.data(broker)} {cluster.data(broker)}.old")
        cluster.running[broker].send_signal(signal.SIGCONT)


def go_back(cluster, brokers):
    for broker in brokers if FAULT else ():
        put_back(cluster.data(broker), Path(f"{cluster.data(broker)}.old"))


@case
def recent_rollback_is_unseen_beside_whole_metadata(cluster):
    """P42. The power fails 5 s after a write. The three copies come back from snapshots, and the five voters have all that they had."""
    cluster.grow(5), time.sleep(3), cluster.grow(8), place(cluster, "t", [6, 7, 8])
    assert put(cluster, "t", batch(b"k", b"v", 100))
    time.sleep(3), take_snapshots(cluster, [6, 7, 8])
    assert put(cluster, "t", batch(b"k", b"later", 10))
    time.sleep(5), cluster.end(*cluster.running), go_back(cluster, [6, 7, 8]), disasters.start(cluster, range(1, 9))
    return (
        cluster.healthy()
        and (count := len(cluster.read("t"))) < 110
        and f"it is Healthy, and {count} of 110 acknowledged records are there"
    )


@case
def old_voters_go_on_without_a_later_one(cluster):
    """P38, N59. A voter of three dies, and the fourth broker takes its vote. A topic's retention is lifted. After a blackout two
    voters come back from snapshots, beside the one that had died. The fourth, which has everything, starts a minute later."""
    cluster.racks = 4
    (
        cluster.grow(3),
        cluster.grow(4),
        place(cluster, "t", [4], retention_ms=20_000),
        do(cluster, "topic set t segment.ms=1000"),
    )
    assert until(20, lambda: voters(cluster, 1) == {1, 2, 3})
    time.sleep(3), take_snapshots(cluster, [1, 2]), cluster.end(3)
    assert until(40, lambda: voters(cluster, 1) == {1, 2, 4})
    do(cluster, "topic set t retention.ms=604800001")
    assert put(cluster, "t", batch(b"k", b"v", 100))
    time.sleep(3), cluster.end(1, 2, 4), go_back(cluster, [1, 2]), disasters.start(cluster, [1, 2, 3])
    if until(30, cluster.controller):
        cluster.create("busy")
        with connect(cluster.controller()) as link:
            for number in range(1200):
                call(link, retention("busy", 10**9 + number))
    cluster.start(4), time.sleep(45)
    if b"604800001" not in ask(1, 32, 1, pack("ib", 1, 2) + string("t") + pack("ib", -1, 0)).data:
        aside = list(cluster.folder.glob("?/logs/set-aside*"))
        return f"the confirmed retention is gone, {len(cluster.cli('consume t', seconds=10).stdout.split())} of 100 records are left, and {len(aside)} files are set aside: {headline(cluster)}"


@case
def old_replicas_lead_beside_the_new_ones(cluster):
    """P38, P9. A partition moves from three voters to three other brokers. After a blackout the voters come back from snapshots.
    The new replicas have all their records, and start first."""
    cluster.grow(5), time.sleep(3), cluster.grow(8), place(cluster, "t", [1, 2, 3])
    assert put(cluster, "t", batch(b"k", b"v", 100))
    time.sleep(3), take_snapshots(cluster, range(1, 6)), move(cluster, "t", [6, 7, 8])
    assert put(cluster, "t", batch(b"k", b"later", 10))
    (
        time.sleep(3),
        cluster.end(*cluster.running),
        go_back(cluster, range(1, 6)),
        disasters.start(cluster, range(8, 0, -1)),
    )
    offset = until(40, lambda: replicas.produce(cluster.leader("t"), "t", batch(b"k", b"new")))
    return (
        offset
        and offset < 110
        and f"110 records were acknowledged, and offset {offset} is given out again: {headline(cluster)}"
    )


@case
def override_prefers_a_tail_that_nobody_acknowledged(cluster):
    """P38, P73. One copy died with 1,000 unacknowledged records. Another is half rebuilt, with acknowledged ones, when the third
    is lost. A leader is forced. In the control the first has no such tail."""
    eight_brokers(cluster), place(cluster, "t", [6, 7, 8]), look_through(cluster, 1)
    assert put(cluster, "t", batch(b"k", b"first"))
    with connect(6) as link:
        for broker in 7, 8:
            cluster.drop(broker, f"ip saddr {host(6)} meta length > 1000")
        FAULT and link.sendall(produce(batch(b"k", b"stale", 1000)))
        time.sleep(0.3), cluster.end(6), cluster.cut([6], [7, 8])
    assert put(cluster, "t", batch(b"k", b"acknowledged", 10))
    assert all(put(cluster, "t", disks.FILLER) for _ in range(600))
    cluster.end(7), cluster.reboot(6, 7), cluster.wipe(7), cluster.mend()
    assert until(20, lambda: cluster.leader("t") == 8)
    cluster.drop(7, f"ip saddr {host(8)} meta length > 1000 quota over 20 mbytes"), cluster.start(7), time.sleep(12)
    cluster.end(8), cluster.mend(), cluster.start(6), look_through(cluster, 1), time.sleep(6)
    assert until(60, lambda: cluster.cli("force-leader --yes") and cluster.leader("t") > 0) and put(
        cluster, "t", batch(b"k", b"v"), 30
    )
    read = cluster.read("t")
    files = list((cluster.data(7) / "logs").glob("set-aside*"))
    return (
        "acknowledged" not in read
        and f"it serves {read.count('stale')} unacknowledged records, and the acknowledged ones are in {[it.suffix for it in files]}"
    )


@case
def old_metadata_serves_deleted_records_from_the_store(cluster):
    """P53, N61. DeleteRecords takes five records of a tiered topic. All metadata then goes back, and every log is whole."""
    tiers.with_store(cluster, 6)
    values = disasters.upload(cluster, 0, 60, 50)
    disasters.take_snapshots(cluster), cluster.delete_records("t", 5)
    assert until(10, lambda: cluster.read("t") == values[5:])
    time.sleep(3), disasters.go_back(cluster, "metadata"), disasters.start(cluster, disasters.ALL)
    read = until(40, lambda: cluster.read("t")) or []
    return values[0] in read and f"the deleted records are served again: {time.sleep(5) or headline(cluster)}"


@case
def one_lost_object_hides_all_before_it(cluster):
    """T4, T5. Every disk of a tiered partition is lost, and the first object of its second leader. The control loses a later one."""
    store = tiers.with_store(cluster, 6, replicas=(4, 5, 6))
    objects = lambda: sorted(store.glob("*/*/0/*"))  # noqa: E731
    disasters.upload(cluster, 0, 60, 60)
    count = len(objects())
    (
        cluster.stop(4),
        disasters.upload(cluster, 60, 20, 80),
        disasters.upload(cluster, 80, 20, 100),
        disasters.upload(cluster, 100, 20, 120),
    )
    cluster.start(4), cluster.healthy()
    objects()[count if FAULT else count + 1].unlink(), disasters.lose_every_copy(cluster)
    assert until(30, lambda: replicas.readable(cluster.leader("t"), "t", 119))
    return (
        not until(30, lambda: replicas.readable(cluster.leader("t"), "t", 0))
        and "offsets 0 to 59 are sound in the store, and cannot be read"
    )


@case
def deleted_key_stays_in_a_huge_mirrored_batch(cluster):
    """P53, P50. Kafka has a batch that inflates to 70 MB. It is mirrored and promoted by force, and one of its keys is deleted. The control's has 50 MB."""
    cluster.grow(3)
    admin = start_kafka(cluster)
    admin.create_topics([NewTopic("t", 1, 1, config={"cleanup.policy": "compact"})])["t"].result(60)
    large = {"message.max.bytes": 10**8, "batch.size": 10**8, "linger.ms": 3000, "compression.type": "zstd"}
    (writer := Producer({**KAFKA, **large})).list_topics("t", 30), time.sleep(2), writer.produce("t", "erased", "a", 0)
    for number in range(70 if FAULT else 50):
        writer.produce("t", bytes(10**6), f"k{number}", 0)
    assert writer.flush(60) == 0
    if cluster.cli(f"mirror --once --from {KAFKA['bootstrap.servers']}").returncode:
        return not FAULT and "the mirror failed"
    do(cluster, "mirror promote --force --yes"), do(cluster, f"topic set t {EAGER}")
    assert put(cluster, "t", batch(b"a", None))
    until(
        60,
        lambda: (
            put(cluster, "t", batch(b"z", b"filler")) and not time.sleep(2) and None not in values_of(cluster, b"a")
        ),
    )
    return (
        values_of(cluster, b"a") == [b"erased"]
        and f"the tombstone is gone, and the deleted key has its value: {headline(cluster)}"
    )


@case
def given_up_twin_is_served_for_a_lost_object(cluster):
    """T10, P11. Every disk goes back, and records of the same size and time take the offsets of a forgotten object. Then every
    copy is lost, and the new object too. In the control the new records are a byte longer."""
    store, now = tiers.with_store(cluster, 6, replicas=(4, 5, 6)), int(time.time())

    def upload(value, end):
        records = bytearray(batch(b"k", value * 50, 20))
        records[27:43] = pack("qq", 1000 * now, 1000 * now)
        records[17:21] = pack("I", crc32c(records[21:]))
        assert put(cluster, "t", bytes(records), 60)
        tiers.await_cold(cluster, end)

    upload(b"one.", 20), disasters.take_snapshots(cluster), upload(b"gone", 40), cluster.end(*disasters.ALL)
    for broker in disasters.ALL:
        put_back(cluster.data(broker), Path(f"{cluster.data(broker)}.old"))
    old = set(store.glob("*/*/0/*"))
    disasters.start(cluster, disasters.ALL), upload(b"kept" if FAULT else b"kept.", 40)
    new = set(store.glob("*/*/0/*")) - old
    upload(b"last", 60)
    for path in new:
        path.unlink()
    disasters.lose_every_copy(cluster)
    served = until(20, lambda: cluster.cli("consume t --from 20", seconds=8).stdout.split().count("gone" * 50))
    return served and f"{served} records that were given up are served at the offsets of acknowledged ones"


@case
def leader_of_two_copies_stalls_again_and_again(cluster):
    """P30, P31. Large packets of its peers do not reach a leader of two copies. Another topic gets large writes.
    From 20 s on, small writes must flow."""
    cluster.segment(3), cluster.grow(3)
    bad, second, third = sorted(cluster.running, key=lambda broker: broker == cluster.controller())
    place(cluster, "t", [bad, second]), place(cluster, "large", [second, third, bad]), look_through(cluster, third)
    FAULT and cluster.drop(bad, f"ip saddr {{ {host(second)}, {host(third)} }} meta length > 1400")
    began, waits = time.monotonic(), []

    def write(topic):
        while (at := time.monotonic()) < began + 100:
            put(cluster, topic, batch(b"k", b"v" * (1 if topic == "t" else 5000)))
            if topic == "t" and at > began + 20 and time.monotonic() > at + 1:
                waits.append(round(time.monotonic() - at, 1))
            time.sleep(0.05)

    each(write, ["t", "large"])
    return (
        len(waits) > 3
        and cluster.leader("t") == bad
        and f"it still leads after 100 s; in the last 80 s, writes stood {len(waits)} times, for {sum(waits):.0f} s"
    )


@case
def hung_log_keeps_a_deleted_batch(cluster):
    """P116, N66. The write-ahead log hangs for 50 s with five large batches, whose topic is deleted meanwhile.
    The power fails 4 s after the hang. The control has no hang."""
    cluster.grow(5), cluster.grow(6), do(cluster, "settings set erasure.deadline.ms=60000"), place(cluster, "t", [6])
    place(cluster, "u", [1, 2, 6]), look_through(cluster, 1)
    FAULT and cluster.harm(6, delay_ms=-1, thread=b"journal")
    each(lambda _: replicas.produce(6, "t", batch(b"k", b"a passport number" * 2000)), range(5))
    do(cluster, "topic delete t --yes"), time.sleep(45), cluster.harm(6), time.sleep(4)
    cluster.end(6), cluster.reboot(6), cluster.start(6), time.sleep(130)
    left = [file.name for file in replicas.files(cluster, 6) if b"a passport number" in file.read_bytes()]
    return (
        left
        and f"after twice the deadline the record is in {left}, and unerased_seconds is {cluster.metrics(6).get('unerased_seconds')}"
    )
