"""Backups, restores and mirrors, in the hands of an operator who follows the guides."""

import json
import os
import signal
import subprocess
import time

import mirrors
from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import (
    AclBinding,
    AclBindingFilter,
    AdminClient,
    NewTopic,
    ScramCredentialInfo,
    ScramMechanism,
    UserScramCredentialUpsertion,
)
from copies import second_cluster
from doors import PASSWORD, do, enter, login
from mirrors import KAFKA, addresses, commit, committed, everything, mirror, standby, start_kafka
from quorums import place
from rig import FAULT, HERE, case, host
from shoal_rig.codec import batch
from shoal_rig.shell import sh, until
from transactions import begin, committed_values, producer, servers

EAGER = (
    "--set cleanup.policy=compact --set delete.retention.ms=2000 --set segment.ms=1000 --set max.compaction.lag.ms=1000"
)


STALL = """
#define _GNU_SOURCE
#include <dlfcn.h>
#include <string.h>
#include <unistd.h>
int rename(const char *from, const char *to) {
    if (strstr(to, ".json")) sleep(4);
    return ((int (*)(const char *, const char *))dlsym(RTLD_NEXT, "rename"))(from, to);
}
"""


KAFKA_WITH_ACLS = """inter.broker.listener.name=SASL_PLAINTEXT
listener.security.protocol.map=SASL_PLAINTEXT:SASL_PLAINTEXT,CONTROLLER:PLAINTEXT
sasl.enabled.mechanisms=PLAIN,SCRAM-SHA-256
sasl.mechanism.inter.broker.protocol=PLAIN
listener.name.sasl_plaintext.plain.sasl.jaas.config=org.apache.kafka.common.security.plain.PlainLoginModule required username="root" password="root" user_root="root";
listener.name.sasl_plaintext.scram-sha-256.sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required;
authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer
super.users=User:root;User:admin;User:ANONYMOUS
"""


def put(cluster, topic, values):
    done = cluster.cli(f"produce {topic} -s =", "".join(f"{it}={it}\n" for it in values))
    assert done.returncode == 0, done.stderr


def said(done):
    lines = [it for it in (done.stdout + done.stderr).splitlines() if "B/s" not in it]
    return " ".join(" ".join(lines).split())[-260:]


def member(settings, topic="t", **more):
    made = Consumer({**settings, "group.id": "g", "auto.offset.reset": "earliest", **more})
    made.subscribe([topic])
    return made


def take(consumer, most, first=15):
    """The offsets that it gets, until it has so many or none has come for a while."""
    offsets = []
    while len(offsets) < most and (it := consumer.poll(5 if offsets else first)) is not None:
        offsets += [] if it.error() else [it.offset()]
    return offsets


def locked_standby(cluster):
    """Both sites take logins, and `billing` may write to t. The first is then lost, and the standby is promoted."""
    cluster.environment.update(SHOAL_SASL="true", SHOAL_ADMIN_PASSWORD=PASSWORD)
    os.environ.update(
        SHOAL_USER="admin", SHOAL_PASSWORD=PASSWORD, SHOAL_FROM_USER="admin", SHOAL_FROM_PASSWORD=PASSWORD
    )
    cluster.grow(3), cluster.create("t"), put(cluster, "t", range(10))
    do(cluster, "user set billing"), do(cluster, "acl allow billing write --topic t")
    second = second_cluster(cluster)
    running = mirror(addresses(cluster), second)
    assert until(30, lambda: len(second.read("t")) == 10 and "billing" in do(second, "acl list")), "nothing is copied"
    cluster.end(1, 2, 3), do(second, "mirror promote --force --yes")
    # "The mirror ends by itself once all its topics are promoted."
    FAULT or running.kill()
    until(40, lambda: running.poll() is not None)
    return second


def access(cluster):
    return ["billing" in do(cluster, f"{it} list") for it in ("user", "acl")]


def restored(cluster, prepare):
    cluster.grow(3), cluster.create("t"), put(cluster, "t", range(100)), prepare()
    do(cluster, f"backup --to {(store := cluster.folder / 'backups')}")
    second = second_cluster(cluster)
    cluster.end(1, 2, 3), do(second, f"restore --from {store}")
    return second, store


def lags(cluster, second):
    done = second.cli(f"mirror status --json --from {addresses(cluster)}")
    return done.returncode == 0 and {it["name"]: it["lag"] for it in json.loads(done.stdout)}


def start(cluster, words):
    line = [cluster.shoal, *words.split(), "--bootstrap", addresses(cluster)]
    return subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def last_values(cluster, topic):
    found = {it[1]: it[2] for _, it in sorted(everything(servers(cluster), topic).items())}
    return {key: value for key, value in found.items() if value is not None}


def pad(cluster, topic, count, name="pad"):
    writer = Producer({**servers(cluster), "batch.size": 100_000})
    for n in range(count):
        writer.produce(topic, os.urandom(20_000), f"{name}-{n}", partition=0)
    assert writer.flush(60) == 0


def as_user(name, password=PASSWORD, mechanism="SCRAM-SHA-256"):
    return {
        "security.protocol": "SASL_PLAINTEXT",
        "sasl.mechanism": mechanism,
        "sasl.username": name,
        "sasl.password": password,
    }


def may_write(settings):
    writer, errors = Producer({**settings, **as_user("billing")}), []
    writer.produce("t", "x", on_delivery=lambda error, _: errors.append(error))
    assert writer.flush(40) == 0
    return errors[0] is None


def locked_kafka(cluster, *rules):
    """It has the topics t and u. Each rule is about writing to t, with a user, a host and a permission."""
    cluster.environment.update(SHOAL_SASL="true", SHOAL_ADMIN_PASSWORD=PASSWORD)
    os.environ.update(
        SHOAL_USER="admin", SHOAL_PASSWORD=PASSWORD, SHOAL_FROM_USER="admin", SHOAL_FROM_PASSWORD=PASSWORD
    )
    cluster.grow(3), do(cluster, "user set billing"), KAFKA.update(as_user("root", "root", "PLAIN"))
    mirrors.PROPERTIES = mirrors.PROPERTIES.replace("listeners=PLAINTEXT", "listeners=SASL_PLAINTEXT") + KAFKA_WITH_ACLS
    admin, scram = start_kafka(cluster), ScramCredentialInfo(ScramMechanism.SCRAM_SHA_256, 4096)
    users = [UserScramCredentialUpsertion(it, scram, PASSWORD.encode()) for it in ("admin", "billing")]
    acls = [AclBinding("TOPIC", "t", "LITERAL", f"User:{user}", where, "WRITE", kind) for user, where, kind in rules]
    topics = [NewTopic(it, 1, 1) for it in "tu"]
    for answers in admin.create_topics(topics), admin.alter_user_scram_credentials(users), admin.create_acls(acls):
        [it.result() for it in answers.values()]
    time.sleep(2)
    return admin, KAFKA["bootstrap.servers"]


@case
def old_mirror_deletes_the_promoted_standbys_records(cluster):
    """N4, M3. The first site is cut off, and goes on writing and expiring. The standby is promoted, and takes writes. Then the link is mended. The control ends the mirror by hand."""
    cluster.grow(3)
    second, sites = second_cluster(cluster), ", ".join(map(host, cluster.running))
    for turn in range(4):
        cluster.create(topic := f"t{turn}", "--partitions 1 --set retention.bytes=100000 --set segment.bytes=20000")
        put(cluster, topic, range(10))
        line = [
            cluster.shoal,
            "mirror",
            "--from",
            addresses(cluster),
            "--bootstrap",
            addresses(second),
            "--topics",
            topic,
        ]
        running = subprocess.Popen(
            line, stdout=open(cluster.folder / "mirror.log", "a"), stderr=subprocess.STDOUT, group=4242
        )
        assert until(30, lambda: len(second.read(topic)) == 10), "nothing is copied"
        chain = "add table ip cases; add chain ip cases out { type filter hook output priority 0; }"
        sh(f"nft '{chain}; add rule ip cases out meta skgid 4242 ip daddr {{ {sites} }} drop'"), time.sleep(1)
        for _ in range(50):
            assert until(10, lambda: cluster.write(topic, batch(b"k", b"v" * 1000, 10)))
        do(second, "mirror promote --force --yes"), put(second, topic, range(10, 110))
        FAULT or running.kill()
        time.sleep(20)
        assert len(cluster.read(topic)) < 300 and len(second.read(topic)) == 110, (
            "the link is not cut, or nothing has expired"
        )
        sh("nft flush ruleset")
        until(20, lambda: running.poll() is not None), running.kill(), time.sleep(1)
        if (left := len(second.read(topic))) < 110:
            return f"in turn {turn} the promoted standby has {left} of its 110 records, of which it had acknowledged 100 itself"


@case
def mirror_repeats_a_deletion_after_the_promotion(cluster):
    """N4, M3. A script promotes, and then empties the source. There is no fault. The control waits until the mirror has ended."""
    cluster.grow(3)
    second = second_cluster(cluster)
    for turn in range(6):
        cluster.create(topic := f"t{turn}"), put(cluster, topic, range(100))
        running = mirror(addresses(cluster), second, f"--topics {topic}")
        assert until(30, lambda: len(second.read(topic)) == 100), "nothing is copied"
        time.sleep(turn / 3), do(second, f"mirror promote --topics {topic} --from {addresses(cluster)}")
        FAULT or running.wait(30)
        cluster.delete_records(topic, 100), running.wait(30), time.sleep(1)
        if (left := len(second.read(topic))) < 100:
            return f"in turn {turn} the promoted topic has {left} of its 100 records"


@case
def old_mirror_strips_the_promoted_standby(cluster):
    """N4, N81. After a forced promotion the first site is founded anew, at its old addresses. The control ends the mirror by hand."""
    second = locked_standby(cluster)
    assert access(second) == [True, True]
    [cluster.wipe(broker) for broker in (1, 2, 3)]
    cluster.size = 0
    cluster.grow(3)
    if until(30, lambda: access(second) != [True, True]):
        time.sleep(2)
        return (
            f"the promoted standby has lost its user and ACL: {do(second, 'user list')!r}, {do(second, 'acl list')!r}"
        )


@case
def last_step_of_a_move_locks_the_application_out(cluster):
    """N4, M2. Topic t has moved, and a mirror of u still runs. The producer's right on t is taken away at Kafka, as step 6 says. In the control no mirror runs."""
    admin, source = locked_kafka(cluster, ("billing", "*", "ALLOW"))
    first, _ = mirror(source, cluster, "--topics t"), FAULT and mirror(source, cluster, "--topics u")
    assert may_write(KAFKA) and until(30, lambda: cluster.read("t")), "nothing is copied"
    do(cluster, f"mirror promote --topics t --from {source}")
    assert first.wait(30) == 0 and may_write(servers(cluster))
    right = AclBindingFilter("TOPIC", "t", "LITERAL", "User:billing", "*", "WRITE", "ALLOW")
    [it.result() for it in admin.delete_acls([right]).values()]
    time.sleep(15)
    return not may_write(servers(cluster)) and "the application can no longer write to its promoted topic"


@case
def old_mirror_brings_back_a_deleted_user(cluster):
    """N4, N81. A user and its ACL are deleted at the promoted standby. The first site then gets its power back."""
    second = locked_standby(cluster)
    do(second, "user delete billing"), do(second, "acl remove billing write --topic t")
    assert access(second) == [False, False]
    [cluster.start(broker) for broker in (1, 2, 3)]
    assert cluster.healthy()
    if until(30, lambda: access(second) != [False, False]):
        time.sleep(2), login(enter(7), "billing")
        return f"the deleted user logs in with its old password, and the ACLs are {do(second, 'acl list').split()[-6:]}"


@case
def refused_restore_deletes_live_records(cluster):
    """N4. The restored cluster is given a longer retention, and takes writes. The restore is then run once more, and is refused."""
    second, store = restored(cluster, lambda: do(cluster, "settings set log.retention.ms=20000 log.roll.ms=1000"))
    do(second, "settings set log.retention.ms=30d"), put(second, "t", range(100, 200))
    done = FAULT and second.cli(f"restore --from {store}")
    time.sleep(45)
    if (left := len(second.read("t"))) < 200:
        setting = [
            line.split()[:2] for line in do(second, "settings").splitlines() if line.startswith("log.retention.ms")
        ]
        return f"{left} of 200 records are left, with {setting}, after a restore that ended with {done.returncode}: {done.stderr.strip()}"


@case
def restore_in_place_makes_a_running_group_miss_records(cluster):
    """M5, M7. A topic is deleted by mistake and restored, while its consumer keeps running. The control stops the consumer meanwhile."""
    cluster.grow(3), cluster.create("t"), cluster.create("u"), put(cluster, "t", range(20))
    here, store = servers(cluster), cluster.folder / "backups"
    # "latest" is the default of both Java and librdkafka.
    settings = {**here, "group.id": "g", "auto.offset.reset": "latest", "topic.metadata.refresh.interval.ms": 2000}
    put(cluster, "t", range(20, 100)), commit(here, 20), do(cluster, f"backup --to {store}")
    do(cluster, "topic delete t --yes")
    (reader := Consumer(settings)).subscribe(["t", "u"])
    assert until(30, lambda: (reader.poll(0.2), reader.assignment())[1]), "the consumer did not join"
    FAULT or reader.close()
    first = cluster.cli(f"restore --from {store} --topics t")
    FAULT and reader.close()
    # With the group stopped, a second run is the operator's way to finish the first.
    again = cluster.cli(f"restore --from {store} --topics t")
    assert len(cluster.read("t")) == 100, said(again)
    (reader := Consumer(settings)).subscribe(["t", "u"])
    if missed := set(range(20, 100)) - set(take(reader, 80)):
        codes = first.returncode, again.returncode
        return (
            f"the restores end with {codes}, and the group misses {len(missed)} of the 80 records that it had not read"
        )


@case
def backup_overlooks_a_compacted_topics_loss(cluster):
    """N78. The only disk of a compacted topic is lost, and a leader is forced. In the control the topic is not compacted."""
    cluster.grow(3), place(cluster, "t", [3])
    FAULT and do(cluster, "topic set t cleanup.policy=compact")
    put(cluster, "t", range(100)), do(cluster, backup := f"backup --to {cluster.folder}/backups --keep 1")
    cluster.end(3), cluster.wipe(3), cluster.start(3)
    assert until(40, lambda: cluster.cli("force-leader t --yes").returncode == 0 and cluster.leader("t") == 3)
    assert until(20, lambda: cluster.write("t", batch(b"k", b"new"))) and cluster.read("t") == ["new"]
    if (done := cluster.cli(backup, seconds=90)).returncode == 0:
        return f"the cluster has lost 100 records of the last backup, and the next says: {said(done)}"


@case
def backup_amid_a_restore_takes_the_place_of_the_whole_topic(cluster):
    """M7, N4. The restore of a deleted topic is interrupted, and the hourly backup runs. The restore is run again, and its advice is followed."""
    cluster.grow(3), cluster.create("t"), pad(cluster, "t", 1000)
    do(cluster, backup := f"backup --to {cluster.folder}/backups --keep 48"), do(cluster, "topic delete t --yes")
    do(cluster, "quota set --for-client * --produce 1000000")
    running = start(cluster, restore := f"restore --from {cluster.folder}/backups --topics t")
    time.sleep(4), running.kill()
    assert running.wait() != 0, "the restore was too quick"
    do(cluster, "quota set --for-client * --produce 1000000000")
    FAULT and cluster.cli(backup)
    if "delete it here" in (first := cluster.cli(restore)).stderr:
        do(cluster, "topic delete t --yes")
    if cluster.cli(restore).returncode == 0 and (found := len(everything(servers(cluster), "t"))) < 1000:
        return (
            f"the second run says `{first.stderr.strip()[:100]}`, and the third succeeds with {found} of 1000 records"
        )


@case
def static_member_that_moves_during_the_first_copy_misses_records(cluster):
    """M2. A consumer with group.instance.id is stopped, and is started at the copy 15 s later. Another topic is still being copied. The control has no instance id."""
    (
        cluster.grow(3),
        cluster.create("t"),
        cluster.create("large"),
        put(cluster, "t", range(100)),
        pad(cluster, "large", 2000),
    )
    static = {"group.instance.id": "pod-0"} if FAULT else {}
    reader = member(servers(cluster), **static)
    assert take(reader, 20) == list(range(20))
    reader.commit(asynchronous=False), do(cluster, "quota set --for-client * --consume 300000")  # a narrow link
    mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(60, lambda: len(second.read("t")) == 100), "nothing is copied"
    reader.close(), time.sleep(15)
    assert lags(cluster, second)["large"] > 0, "the first copy has ended"
    offsets = take(member(servers(second), **static, **{"auto.offset.reset": "latest"}), 80, first=50)
    return offsets != list(range(20, 100)) and f"the group gets {len(offsets)} of the 80 records that it had not read"


@case
def group_that_moves_at_once_loses_its_place(cluster):
    """M2. A consumer is restarted with Shoal's address, as it may "at any time after step 3". The control waits for 5 s in between."""
    second, _ = standby(cluster, 1000)
    reader, offsets = member(servers(cluster)), []
    for _ in range(14):
        offsets += take(reader, 50)
        time.sleep(0.5)
    reader.close(), time.sleep(0 if FAULT else 5)
    offsets += take(member(servers(second)), 1000)
    return offsets != list(range(1000)) and f"the group gets {len(offsets)} records for 1000"


@case
def forced_promotion_leaves_a_moved_group_past_the_end(cluster):
    """M6. The site is lost while a stopped group is ahead of the copy. Its Java consumer runs at the standby before the promotion. In the control it does not."""
    second, _ = standby(cluster)
    do(cluster, "quota set --for-client * --consume 100000"), pad(cluster, "t", 1000), commit(servers(cluster), 1010)
    assert until(30, lambda: committed(servers(second))[0] == 1010), "the commit is not copied"
    cluster.end(1, 2, 3)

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
    do(second, "mirror promote --force --yes")
    offset, end = committed(servers(second))[0], len(everything(servers(second), "t"))
    assert end < 1010 and second.write("t", batch(b"k", b"after the promotion", 2000))
    return (
        got := consume()
    ) < 2000 and f"the group is at {offset} in a copy that ends at {end}, and gets {got} of 2000 new records"


@case
def deleted_commits_stay_in_the_copy(cluster):
    """M2, M9. A group is deleted at the source, so that it starts over. The mirror runs all the time. The control seeks to the start."""
    second, _ = standby(cluster, 100)
    commit(servers(cluster), 80)
    assert until(20, lambda: committed(servers(second))[0] == 80)
    do(cluster, "group delete g") if FAULT else commit(servers(cluster), 0)
    time.sleep(10)
    verified = second.cli(f"mirror verify --from {addresses(cluster)}")
    do(second, f"mirror promote --from {addresses(cluster)}")
    theirs, ours = (take(member(servers(it)), 100) for it in (cluster, second))
    if theirs != ours:
        return f"the group gets {len(theirs)} records at the source and {len(ours)} here, and verify said: {said(verified)}"


@case
def mirror_copies_an_allow_without_its_deny(cluster):
    """M2, M9, N80. Kafka 4.4 refuses a user's writes from one subnet. The control names one address."""
    denied = "127.0.0.0/8" if FAULT else "127.0.0.1"
    _, source = locked_kafka(
        cluster, ("audit", "10.0.0.0/8", "ALLOW"), ("billing", "*", "ALLOW"), ("billing", denied, "DENY")
    )
    assert not may_write(KAFKA), "Kafka lets the user write"
    done = [
        cluster.cli(f"mirror {it} --from {source}") for it in ("check", "check --json", "--once", "verify", "promote")
    ]
    if not any(it.returncode for it in done) and may_write(servers(cluster)):
        named = any("may not" in it.stdout + it.stderr for it in done)
        return f"a user whom Kafka refuses can write here, every command has ended with 0, and {'one' if named else 'none'} has named the DENY"


@case
def copy_of_a_compacted_topic_has_a_transaction_that_never_ends(cluster):
    """M1, N82. 400 transactional ids have written to a compacted topic before the mirror starts. The control has 200."""
    cluster.grow(3), cluster.create("t", f"--partitions 1 {EAGER}")
    filler = Producer(servers(cluster))
    for n in range(400 if FAULT else 200):
        writer = producer(cluster, f"job-{n}", **{"retry.backoff.ms": 1, "linger.ms": 0})
        writer.list_topics("t", 20), begin(writer, "state", "t"), writer.commit_transaction(20)
        filler.produce("t", os.urandom(100_000), f"key-{n}"), filler.flush(20)
    for _ in range(15):
        put(cluster, "t", ["last"]), time.sleep(1)
    due = last_values(cluster, "t")
    mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(60, lambda: lags(cluster, second) == {"t": 0}), "the mirror has not caught up"
    if not until(20, lambda: last_values(second, "t") == due):
        done = second.cli(f"mirror promote --from {addresses(cluster)}")
        return f"a reader of committed records gets {len(last_values(second, 't'))} of {len(due)} keys from the copy, and promote says: {said(done)}"


@case
def restore_in_place_commits_an_aborted_transaction(cluster):
    """M4, M8. A transaction is open during the backup, and is aborted. Its topic is deleted and restored, and its producer commits the next. The control waits 10 s."""
    cluster.grow(3), cluster.create("t"), cluster.create("u")
    writer, store = producer(cluster, "a"), cluster.folder / "backups"
    begin(writer, "aborted", "t", "u"), do(cluster, f"backup --to {store}"), writer.abort_transaction(20)
    do(cluster, "topic delete t --yes"), do(cluster, f"restore --from {store} --topics t")
    time.sleep(0 if FAULT else 10)
    try:
        begin(writer, "next", "t", "u"), writer.commit_transaction(20)
    except KafkaException:
        begin(writer := producer(cluster, "a"), "next", "t", "u"), writer.commit_transaction(20)
    time.sleep(8)
    read = [committed_values(cluster, topic) for topic in "tu"]
    return read != [["next"], ["next"]] and f"a reader of committed records gets {read[0]} from t, and {read[1]} from u"


@case
def slow_backup_commits_an_aborted_transaction(cluster):
    """M4. A backup reads a compacted topic for longer than a marker lives. The transaction was aborted before it began. In the control markers live for a day."""
    cluster.grow(3), cluster.create("t", f"--partitions 1 {EAGER} --set min.compaction.lag.ms=1d")
    FAULT or do(cluster, "topic set t delete.retention.ms=1d")
    begin(writer := producer(cluster, "a"), "aborted", "t"), pad(cluster, "t", 1000), writer.abort_transaction(20)
    do(cluster, "quota set --for-client * --consume 500000")  # a narrow link
    running = start(cluster, f"backup --to {(store := cluster.folder / 'backups')}")
    assert until(20, lambda: list(store.glob("records/*/0")))
    do(cluster, "topic unset t min.compaction.lag.ms")  # so that the first pass comes only now
    for n in range(15):
        begin(writer, f"kept-{n}", "t"), writer.commit_transaction(20), time.sleep(1)
    output = running.communicate(timeout=200)[0]
    assert running.returncode == 0, output
    do(second := second_cluster(cluster), f"restore --from {store} --topics t")
    return (
        b"aborted" in last_values(second, "t")
        and "the backup gave no warning, and a reader of committed records gets the aborted one"
    )


@case
def slow_backup_tears_a_transaction_without_a_warning(cluster):
    """M8. A backup reads a compacted topic for longer than a tombstone lives. Meanwhile a transaction moves a key to another topic. In the control tombstones live for a day."""
    cluster.grow(3), cluster.create("closed"), cluster.create("open", f"--partitions 1 {EAGER}")
    FAULT or do(cluster, "topic set open delete.retention.ms=1d")
    put(cluster, "open", ["order"]), pad(cluster, "open", 1000)
    do(cluster, "quota set --for-client * --consume 500000")  # a narrow link
    running = start(cluster, f"backup --to {(store := cluster.folder / 'backups')}")
    assert until(20, lambda: list(store.glob("records/*/0")))
    (writer := producer(cluster, "a")).begin_transaction()
    writer.produce("open", None, "order"), writer.produce("closed", "order", "order"), writer.commit_transaction(20)
    for n in range(15):
        put(cluster, "open", [n]), time.sleep(1)
    assert running.poll() is None, "the backup was too quick"
    output = running.communicate(timeout=150)[0]
    assert running.returncode == 0, output
    do(second := second_cluster(cluster), f"restore --from {store} --topics open,closed")
    places = [topic for topic in ("open", "closed") if b"order" in last_values(second, topic)]
    return len(places) != 1 and f"the backup gave no warning, and the restored order is in {places}"


@case
def restore_lets_a_producer_make_its_topic(cluster):
    """N75, M7. The old cluster made topics on first use. Its producer is already trying the new one. The control lacks that setting."""
    cluster.grow(3), cluster.create("trips"), put(cluster, "trips", range(100))
    admin = AdminClient(servers(cluster))
    [it.result() for it in admin.create_topics([NewTopic(f"other-{n}", 1, 3) for n in range(200)]).values()]
    FAULT and do(cluster, "settings set auto.create.topics.enable=true")
    do(cluster, f"backup --to {(store := cluster.folder / 'backups')}")
    second, offsets = second_cluster(cluster), []
    writers = [Producer(servers(second)) for _ in range(20)]
    for writer in writers:
        (
            writer.produce("trips", "new", on_delivery=lambda error, it: error or offsets.append(it.offset())),
            time.sleep(0.05),
        )
    done = second.cli(f"restore --from {store}")
    [writer.flush(2) for writer in writers]
    if done.returncode or min(offsets, default=100) < 100:
        return f"{len(offsets)} writes are taken from offset {min(offsets, default=None)} on, and the restore says: {done.stderr.strip()}"


@case
def restore_claims_records_that_it_has_not_restored(cluster):
    """N75. In a cluster that was once restored, records are deleted by mistake. The control deletes the whole topic."""
    second, store = restored(cluster, lambda: None)
    second.delete_records("t", 100) if FAULT else do(second, "topic delete t --yes")
    done = second.cli(f"restore --from {store} --topics t")
    if done.returncode == 0 and (found := len(second.read("t"))) < 100:
        return f"{found} of 100 records are there, and the restore says: {said(done)}"


@case
def restore_cannot_be_run_again_after_its_last_step(cluster):
    """M7. The backup has an open transaction. The restore is killed when some of its topics are promoted, and is run again 10 s later."""
    cluster.grow(3), cluster.create("a")
    admin = AdminClient(servers(cluster))
    [it.result() for it in admin.create_topics([NewTopic(f"t{n}", 1, 3) for n in range(600)]).values()]
    begin(writer := producer(cluster, "a"), "open", "a")
    FAULT or writer.commit_transaction(20)
    do(cluster, f"backup --to {(store := cluster.folder / 'backups')}")
    second = second_cluster(cluster)
    running, log = start(second, f"restore --from {store}"), open(second.folder / f"{second.controller()}.log")
    while "is promoted" not in log.read() and running.poll() is None:
        time.sleep(0.001)
    running.kill(), time.sleep(10)
    left = do(second, "mirror status").count("mirrored")
    assert left < 601, "no topic is promoted"
    return (
        done := second.cli(f"restore --from {store}")
    ).returncode and f"{left} topics refuse producers, and the restore says: {done.stderr.strip()}"


@case
def resumed_restore_mixes_two_backups(cluster):
    """M7, N75. A restore is killed. The source deletes a key and makes its next backup, and the restore is run again. In the control the first had not begun."""
    (
        cluster.grow(3),
        cluster.create("t", f"--partitions 1 {EAGER}"),
        put(cluster, "t", ["order"]),
        pad(cluster, "t", 1000),
    )
    do(cluster, backup := f"backup --to {cluster.folder}/backups")
    second, restore = second_cluster(cluster), f"restore --from {cluster.folder}/backups"
    if FAULT:
        do(second, "quota set --for-client * --produce 1000000")
        running = start(second, restore)
        assert until(30, lambda: "order" in second.cli("consume t -n 1").stdout)
        running.kill(), do(second, "quota set --for-client * --produce 1000000000")
        assert running.wait() != 0, "the restore was too quick"
    assert cluster.write("t", batch(b"order", None))
    for n in range(15):
        put(cluster, "t", [n]), time.sleep(1)
    do(cluster, backup)
    found = last_values(second, "t") if second.cli(restore).returncode == 0 else {}
    return b"order" in found and b"14" in found and "the restore succeeds, with a key that its backup does not have"


@case
def verify_misses_a_forgotten_producer(cluster):
    """M9. A producer writes to the source after the promotion. The promoted topic is busy, and its retention is at work. In the control it keeps all."""
    second, _ = standby(cluster)
    FAULT and do(cluster, "topic set t retention.bytes=100000 segment.bytes=20000")
    do(second, f"mirror promote --from {addresses(cluster)}")
    for _ in range(50):
        assert until(10, lambda: second.write("t", batch(b"k", b"v" * 1000, 10)))
    assert not FAULT or until(60, lambda: len(second.read("t")) < 400), "nothing has expired"
    do(cluster, "mirror reopen"), put(cluster, "t", ["forgotten"] * 5)
    if (done := second.cli(f"mirror verify --from {addresses(cluster)}")).returncode == 0:
        return f"five records have just been written to the source, and verify says: {said(done)}"


@case
def verify_overlooks_records_that_only_the_copy_has(cluster):
    """M9. The mirror has died, and records are then deleted at the source. In the control it runs."""
    second, running = standby(cluster, 100)
    FAULT and (running.kill(), running.wait())
    cluster.delete_records("t", 90), time.sleep(5)
    done = second.cli(f"mirror verify --from {addresses(cluster)}")
    theirs, ours = len(cluster.read("t")), len(second.read("t"))
    return (
        done.returncode == 0
        and theirs != ours
        and f"the source has {theirs} records and the copy {ours}, and verify says: {said(done)}"
    )


@case
def promote_leaves_out_a_partition_that_is_added_meanwhile(cluster):
    """M3, M9. While promote waits for the producers to stop, the topic grows, and is written to in its new partition. The control writes to the old one."""
    second, running = standby(cluster)
    running.kill()
    running = start(second, f"mirror promote --wait 60s --from {addresses(cluster)}")
    for turn in range(20):
        turn == 10 and do(cluster, "topic grow t --partitions 2")
        turn == 15 and cluster.cli(f"produce t -p {int(FAULT)}", "x\n" * 100)
        assert cluster.write("t", batch(b"k", b"v")) and not time.sleep(0.2)
    if running.wait() == 0 and (ours := len(second.read("t"))) < (theirs := len(cluster.read("t"))):
        return f"it is promoted with {ours} of {theirs} records, and verify says: {said(second.cli(f'mirror verify --from {addresses(cluster)}'))}"


@case
def promote_passes_over_a_running_group(cluster):
    """M3. A member has yet to make its first commit, and has 90 records left. In the control it has committed."""
    second, _ = standby(cluster, 100)
    reader = member(servers(cluster), **{"enable.auto.commit": False})
    assert take(reader, 10) == list(range(10))
    FAULT or reader.commit(asynchronous=False)
    done = second.cli(f"mirror promote --wait 5s --from {addresses(cluster)}")
    return done.returncode == 0 and f"a group has a member with 90 records left, and promote says: {said(done)}"


@case
def keep_deletes_the_newer_of_two_backups(cluster):
    """N76, M4. A backup is stalled at its end, as by a slow store, while the next begins. In the control it has ended."""
    cluster.grow(3), cluster.create("t"), pad(cluster, "t", 10)
    (source := cluster.folder / "stall.c").write_text(STALL)
    subprocess.check_call(["cc", "-shared", "-fPIC", "-o", library := cluster.folder / "stall.so", source, "-ldl"])
    backup = f"backup --to {cluster.folder}/backups --keep 1"
    for turn in range(12):
        os.environ["LD_PRELOAD"] = str(library)
        first = start(cluster, backup)
        del os.environ["LD_PRELOAD"]
        time.sleep(1.5) if FAULT else first.wait()
        pad(cluster, "t", 10)
        done, _ = cluster.cli(backup), first.communicate()
        if done.returncode:
            return None
        name = done.stdout.split("Backup ")[1].split()[0]
        kept = json.loads(do(cluster, f"backup list --json --to {cluster.folder}/backups"))
        if (end := kept[-1]["partitions"][0]["end"]) < 10 * turn + 20:
            return f"backup {name} had {10 * turn + 20} records, and the store keeps only {[it['name'] for it in kept]}, with {end}"


@case
def keep_deletes_the_objects_of_a_backup_under_way(cluster):
    """N76, N4. A full backup is paused while two of the regular ones run. In the control those have no --keep."""
    cluster.grow(3), cluster.create("t"), pad(cluster, "t", 1000)
    do(cluster, backup := f"backup --to {(store := cluster.folder / 'backups')}")
    do(cluster, "quota set --for-client * --consume 1000000")
    running = start(cluster, f"{backup} --full")
    assert until(20, lambda: list(store.glob("records/2-*/0")))
    running.send_signal(signal.SIGSTOP)
    assert not list(store.glob("backups/2-*")), "the backup was too quick"
    [cluster.cli(backup + " --keep 48" * FAULT) for _ in range(2)]
    running.send_signal(signal.SIGCONT)
    output = running.communicate(timeout=150)[0]
    return (
        running.returncode
        and f"with four backups and --keep 48, the full one says: {output.splitlines()[-1].replace(str(store), 'STORE')}"
    )


@case
def mirror_overwrites_a_commit_of_a_group_that_has_moved(cluster):
    """N82, N4. A group commits at the copy while the source stalls for 3 s."""
    second, _ = standby(cluster, 100)
    commit(servers(cluster), 10)
    assert until(20, lambda: committed(servers(second))[0] == 10)
    for offset in range(20, 25):
        group = {"group.id": f"g{offset}"}
        theirs, ours = (Consumer({**servers(it), **group}) for it in (cluster, second))
        ours.committed([TopicPartition("t", 0)], 10)
        theirs.commit(offsets=[TopicPartition("t", 0, offset)], asynchronous=False)
        FAULT and [it.send_signal(signal.SIGSTOP) for it in cluster.running.values()]
        time.sleep(2)
        ours.commit(offsets=[TopicPartition("t", 0, 100)], asynchronous=False)
        time.sleep(1)
        [it.send_signal(signal.SIGCONT) for it in cluster.running.values()]
        assert cluster.healthy()
        time.sleep(4)
        if (found := ours.committed([TopicPartition("t", 0)], 10)[0].offset) != 100:
            return f"the group has committed 100 here, and is back at {found}"


@case
def commit_of_a_running_group_expires_at_the_standby(cluster):
    """M6. A running group commits one offset again and again, as in an idle partition, for most of offsets.retention.minutes. In the control the offset rises."""
    second, _ = standby(cluster, 200)
    [do(it, "settings set offsets.retention.minutes=2") for it in (cluster, second)]
    assert len(take(reader := member(servers(cluster), **{"enable.auto.commit": False}), 200)) == 200
    began = time.time()
    while (passed := int(time.time() - began)) < 105:
        reader.commit(offsets=[TopicPartition("t", 0, 105 if FAULT else passed)], asynchronous=False), reader.poll(1)
    reader.close(), cluster.end(1, 2, 3), do(second, "mirror promote --force --yes")
    assert committed(servers(second))[0] >= 100, "the commit is not copied"
    if until(60, lambda: committed(servers(second))[0] < 0):
        return f"the commit is gone {time.time() - began - 105:.0f} s after it was last made, and should last for 120 s"


@case
def mirror_status_shows_no_lag_where_the_mirror_has_stopped(cluster):
    """N84. The source loses a partition's records, and takes new ones that the mirror will never copy."""
    cluster.grow(3), place(cluster, "t", [3]), put(cluster, "t", range(1000))
    mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 1000)
    if FAULT:
        cluster.end(3), cluster.wipe(3), cluster.start(3)
        assert until(40, lambda: cluster.cli("force-leader t --yes").returncode == 0 and cluster.leader("t") == 3)
    assert until(20, lambda: cluster.write("t", batch(b"k", b"new", 500)))
    time.sleep(10)
    found = lags(cluster, second)
    return (
        "new" not in second.read("t") and found == {"t": 0} and f"500 records are not copied, and the lags are {found}"
    )


@case
def mirror_status_hides_a_topic_without_a_copy(cluster):
    """N84. The mirror has died, and the source takes records in a new topic. In the control it takes them in the old one."""
    second, running = standby(cluster)
    running.kill(), running.wait(), cluster.create("u"), put(cluster, "u" if FAULT else "t", range(1000))
    found = lags(cluster, second)
    return (
        found and all(lag == 0 for lag in found.values()) and f"1,000 records are not copied, and the lags are {found}"
    )


@case
def standby_keeps_a_password_that_was_changed(cluster):
    """M1, M2, M9. A password is changed while the mirror restarts."""
    cluster.environment.update(SHOAL_SASL="true", SHOAL_ADMIN_PASSWORD=PASSWORD)
    os.environ.update(
        SHOAL_USER="admin", SHOAL_PASSWORD=PASSWORD, SHOAL_FROM_USER="admin", SHOAL_FROM_PASSWORD=PASSWORD
    )
    cluster.grow(3), cluster.create("t"), put(cluster, "t", range(10)), do(cluster, "user set billing")
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 10 and access(second)[0]), "nothing is copied"
    FAULT and (running.kill(), running.wait())
    assert cluster.cli("user set billing", "another-long-password").returncode == 0
    FAULT and mirror(addresses(cluster), second)
    time.sleep(15)
    done = second.cli(f"mirror verify --from {addresses(cluster)}")
    try:
        login(enter(7), "billing")
    except PermissionError:
        return None
    return f"the standby takes the old password, and verify ends with {done.returncode}: {said(done)}"


@case
def backup_fails_if_a_topic_is_deleted(cluster):
    """M4. A topic is deleted while a backup of the running cluster is under way."""
    cluster.grow(3), cluster.create("t"), cluster.create("u"), pad(cluster, "t", 300), pad(cluster, "u", 600)
    do(cluster, "quota set --for-client * --consume 1000000")
    running = start(cluster, f"backup --to {cluster.folder}/backups")
    time.sleep(2), FAULT and do(cluster, "topic delete u --yes")
    output = running.communicate(timeout=150)[0]
    return running.returncode and output.splitlines()[-1]
