"""A promotion closes its source."""

import os
import subprocess
import time

from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from confluent_kafka.admin import AclBinding, ConfigResource, NewTopic
from shoal_rig.shell import sh, until
from support.commands import addresses, do, put_lines, run_at, said, start_command
from support.groups import commit, committed, committing, group_at, member, take
from support.kafka import KAFKA, PROPERTIES, add_kafka_broker, start_kafka
from support.logins import lock
from support.network import drop_large
from support.placement import place, three_on_a_segment
from support.rig import FAULT, ask, case, host
from support.standbys import mirror, second_cluster
from support.stock_clients import servers
from support.transactions import begin, committed_values, producer


@case(ci=True)
def source_that_cannot_be_closed_keeps_late_writes(cluster):
    """M3. A forgotten producer writes to Kafka after the promotion. In the control it writes before."""
    admin, source = start_kafka(cluster), KAFKA["bootstrap.servers"]
    admin.create_topics([NewTopic("t", 1, 1)])["t"].result()
    writer, taken = Producer(KAFKA), []

    def write():
        writer.produce("t", "v", on_delivery=lambda error, _: taken.append(not error)), writer.flush(30)

    cluster.grow(1), write(), FAULT or write()
    mirror(source, cluster)
    assert until(60, lambda: len(cluster.read("t")) == len(taken)), "nothing is copied"
    do(cluster, f"mirror promote --from {source}")
    FAULT and write()
    if not until(5, lambda: len(cluster.read("t")) == sum(taken)):
        return f"the promoted topic has {len(cluster.read('t'))} of {sum(taken)} acknowledged records"


def own_configs(admin, topic):
    described = next(iter(admin.describe_configs([ConfigResource("topic", topic)]).values())).result()
    return {name: it.value for name, it in described.items() if it.source == 1}


def kafka_takes(topic, value, codec="none"):
    writer, taken = Producer({**KAFKA, "compression.type": codec}), []
    writer.produce(topic, value, on_delivery=lambda error, _: taken.append(not error)), writer.flush(30)
    return taken == [True]


@case(ci=True)
def closed_kafka_refuses_every_record_until_it_is_reopened(cluster):
    """M3. t has configs of its own, u has none, and `stays` does not move. A transaction that touches t must still end."""
    admin, source = start_kafka(cluster), f"--from {KAFKA['bootstrap.servers']}"
    add_kafka_broker(cluster, admin, 0)
    due = {"t": {"max.message.bytes": "5000", "compression.type": "lz4"}, "u": {}, "stays": {}}
    [it.result() for it in admin.create_topics([NewTopic(it, 2, 2, config=due[it]) for it in due]).values()]
    (writer := Producer({**KAFKA, "transactional.id": "a"})).init_transactions(60)
    assert kafka_takes("t", "early")
    cluster.grow(1), mirror(KAFKA["bootstrap.servers"], cluster, "--topics t,u")
    assert until(60, lambda: "early" in cluster.cli("consume t").stdout), "nothing is copied"
    do(cluster, f"mirror promote --topics t,u {source}")
    codecs = ("none", "gzip", "snappy", "lz4", "zstd")
    if taken := [(it, codec) for it in "tu" for codec in codecs if kafka_takes(it, None, codec)]:
        return f"the closed Kafka takes {taken}"
    writer.begin_transaction(), writer.produce("t", "late"), writer.flush(20), writer.abort_transaction(20)
    begin(writer, "next", "stays"), writer.commit_transaction(20)
    put_lines(cluster, "t", ["x" * 1000]), put_lines(cluster, "u", ["x" * 100_000])
    assert cluster.cli("produce t", "x" * 100_000 + os.urandom(9000).hex() + "\n").returncode, "t has lost its limit"
    do(cluster, f"mirror verify --topics t,u {source}")
    assert "Opened 2 topics" in do(cluster, f"mirror reopen {source}")
    if (found := {it: own_configs(admin, it) for it in due}) != due:
        return f"the reopened topics have {found}"
    return not all(kafka_takes(it, "again") for it in "tu") and "the reopened Kafka takes no write"


@case(ci=True)
def kafka_that_cannot_be_closed_is_left_open_only_on_request(cluster):
    """M3. The mirror's user may not change the configs of u."""
    rights = "authorizer.class.name=org.apache.kafka.metadata.authorizer.StandardAuthorizer\n"
    admin = start_kafka(cluster, f"{PROPERTIES}{rights}allow.everyone.if.no.acl.found=true\n")
    [it.result() for it in admin.create_topics([NewTopic(it, 1, 1) for it in "tu"]).values()]
    rules = [
        AclBinding("topic", "u", "literal", "User:*", "*", *it) for it in (("all", "allow"), ("alter_configs", "deny"))
    ]
    [it.result() for it in admin.create_acls(rules).values()]
    cluster.grow(1), do(cluster, f"mirror --once {(flags := '--without-access --from ' + KAFKA['bootstrap.servers'])}")
    refused = cluster.cli(f"mirror promote {flags}")
    if (
        not refused.returncode
        or "--leave-source-open" not in refused.stderr
        or "promoted" in do(cluster, "mirror status")
    ):
        return f"the promotion says: {said(refused)}"
    if own_configs(admin, "t") or not kafka_takes("t", "v"):
        return "the refused promotion has left t closed"
    done = cluster.cli(f"mirror promote --leave-source-open {flags}")
    return (done.returncode or "stays behind" not in done.stderr) and f"the promotion says: {said(done)}"


@case(ci=True)
def closed_source_confirms_a_write_under_way(cluster):
    """M3. A follower's link stalls for a moment, while a rare write comes amid the promotion. In the control it does not stall."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), put_lines(cluster, "t", range(10))
    do(second := second_cluster(cluster), f"mirror --once --from {addresses(cluster)}")
    promoting = start_command(second, f"mirror promote --from {addresses(cluster)}")
    time.sleep(1.6)
    FAULT and drop_large(f"ip daddr {host(3)} tcp dport != 9092")
    line = [cluster.shoal, "produce", "t", "--bootstrap", addresses(cluster)]
    writer = subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    writer.stdin.write(os.urandom(40_000).hex().encode() + b"\n"), writer.stdin.close()
    told = promoting.communicate(timeout=60)[0].strip()
    sh("nft flush ruleset")
    if writer.wait(60) == 0 and promoting.returncode == 0 and (found := len(second.read("t"))) < 11:
        return f"the closed source has confirmed {len(cluster.read('t'))} records, and the copy has {found}: {told}"


@case(ci=True)
def closed_source_commits_a_transactions_offsets(cluster):
    """M2, M3. Topics move one by one, and a transaction with offsets of the first is open. In the control it ends first."""
    cluster.grow(3), cluster.create("t"), cluster.create("out"), put_lines(cluster, "t", range(10))
    commit(servers(cluster), 0), mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 10)
    worker, reader = producer(cluster, "a"), Consumer({**servers(cluster), "group.id": "g"})
    begin(worker, "invoice", "out")
    worker.send_offsets_to_transaction([TopicPartition("t", 0, 10)], reader.consumer_group_metadata(), 20)
    FAULT or worker.commit_transaction(20)
    if (done := second.cli(f"mirror promote --topics t --from {addresses(cluster)}")).returncode:
        return not FAULT and said(done)
    try:
        FAULT and worker.commit_transaction(20)
    except KafkaException:
        return None
    time.sleep(5)
    if (theirs := committed(servers(cluster))[0]) != (ours := committed(servers(second))[0]):
        made = committed_values(cluster, "out")
        return f"the closed source has committed {theirs} with {made}, and the group goes on at {ours}: {said(done)}"


@case(ci=True)
def coordinator_has_not_heard_of_a_closing(cluster):
    """M3. Large packets to a group's coordinator are lost, so its metadata falls behind while the topic is promoted. Then the group
    commits there. In the control no packet is lost."""
    controller, stale, third = three_on_a_segment(cluster)
    place(cluster, "t", [controller, third]), put_lines(cluster, "t", range(10))
    group = group_at(cluster, stale)

    def commits(offset):
        return ask(stale, 8, 2, committing(group, offset), 30).partition("h") == 0

    assert until(20, lambda: commits(5))
    [sh(f"ip addr add {host(broker)}/32 dev lo") for broker in (7, 8, 9)]
    do(second := second_cluster(cluster), f"mirror --once --from {addresses(cluster)}")
    FAULT and cluster.drop(stale, "tcp dport != 9092 meta length > 900")
    large = (f"{side}.replication.throttled.replicas={os.urandom(500).hex()}" for side in ("leader", "follower"))
    assert run_at(cluster, "topic set other " + " ".join(large), controller).returncode == 0

    def promote():
        return second.cli(f"mirror promote --topics t --from {host(controller)}:9092", seconds=120)

    if (done := promote()).returncode:  # It may rightly wait for that broker.
        cluster.mend()
        assert (done := promote()).returncode == 0, said(done)
    return commits(10) and f"the closed source has confirmed a commit: {said(done)}"


@case(ci=True)
def repeated_promotion_leaves_the_source_open(cluster):
    """M3. A promotion warns that it lacks Alter, is given that, and is run again. In the control it has that at once."""
    lock(cluster), cluster.grow(3), cluster.create("t"), do(cluster, "user set copier")
    [do(cluster, f"acl allow copier {it}") for it in ("all --topic *", "describe --group *", "describe --cluster")]
    flags = f"--from {addresses(cluster)} --from-user copier --without-access"
    do(second := second_cluster(cluster), f"mirror --once {flags}")
    assert not FAULT or "lacks Alter" in second.cli(f"mirror promote --leave-source-open {flags}").stderr
    do(cluster, "acl allow copier alter --cluster")
    done = second.cli(f"mirror promote {flags}")
    if not done.returncode and "warning" not in done.stderr and not cluster.cli("produce t", "late\n").returncode:
        return f"the source confirms a write, and the promotion gave no warning: {said(done)}"


@case(ci=True)
def later_promotion_closes_a_topic_in_use(cluster):
    """M3. A move of t is called off, and its group reads at the source again. Then u moves. The control names u."""
    cluster.grow(3), cluster.create("t"), cluster.create("u"), put_lines(cluster, "t", range(100))
    do(second := second_cluster(cluster), f"mirror --once {(source := f'--from {addresses(cluster)}')}")
    do(second, f"mirror promote --topics t {source}"), do(cluster, "mirror reopen")
    take(reader := member(servers(cluster), **{"enable.auto.commit": False}), 10), reader.commit(asynchronous=False)
    done = second.cli(f"mirror promote {source}" + ("" if FAULT else " --topics u"))
    try:
        take(reader, 10), reader.commit(asynchronous=False)
    except KafkaException as error:
        return f"a running group with 80 records left gets {error.args[0].name()}: {said(done)}"


@case(ci=True)
def later_promotion_closes_an_idle_topic_that_was_reopened(cluster):
    """M3. As above, but t has only a producer that seldom writes. A promotion that names t must close it again."""
    cluster.grow(1), cluster.create("t"), cluster.create("u")
    do(second := second_cluster(cluster), f"mirror --once {(source := f'--from {addresses(cluster)}')}")
    do(second, by_name := f"mirror promote --topics t {source}"), do(cluster, "mirror reopen"), do(second, by_name)
    assert cluster.cli("produce t", "x\n").returncode, "t stays open although it was named"
    do(cluster, "mirror reopen")
    done = second.cli(f"mirror promote {source}" + ("" if FAULT else " --topics u"))
    return cluster.cli("produce t", "x\n").returncode and f"t is closed again: {said(done)}"
