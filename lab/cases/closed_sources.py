"""What a closed source still confirms, and copies of a standby that skip work."""

import os
import subprocess
import time

from answers import committing, group_at, run, three_on_a_segment
from confluent_kafka import Consumer, KafkaException, TopicPartition
from copies import second_cluster
from copying import member, put, said, start, take
from copying_again import lock
from doors import do
from mirrors import addresses, commit, committed, mirror
from operators_tools import output_lags
from quorums import place
from rig import FAULT, ask, case, host
from rolling import LAST_RELEASE
from shoal_rig.codec import batch
from shoal_rig.shell import sh, until
from transactions import begin, committed_values, producer, servers


def drop_large(packets):
    chain = "add table ip far; add chain ip far in { type filter hook input priority 0; }"
    sh(f"nft '{chain}; add rule ip far in {packets} meta length > 20000 drop'")


@case
def closed_source_confirms_a_write_under_way(cluster):
    """M3. A follower's link stalls for a moment, while a rare write comes amid the promotion. In the control it does not stall."""
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), put(cluster, "t", range(10))
    do(second := second_cluster(cluster), f"mirror --once --from {addresses(cluster)}")
    promoting = start(second, f"mirror promote --from {addresses(cluster)}")
    time.sleep(1.6)
    FAULT and drop_large(f"ip daddr {host(3)} tcp dport != 9092")
    line = [cluster.shoal, "produce", "t", "--bootstrap", addresses(cluster)]
    writer = subprocess.Popen(line, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    writer.stdin.write(os.urandom(40_000).hex().encode() + b"\n"), writer.stdin.close()
    told = promoting.communicate(timeout=60)[0].strip()
    sh("nft flush ruleset")
    if writer.wait(60) == 0 and promoting.returncode == 0 and (found := len(second.read("t"))) < 11:
        return f"the closed source has confirmed {len(cluster.read('t'))} records, and the copy has {found}: {told}"


@case
def closed_source_commits_a_transactions_offsets(cluster):
    """M2, M3. Topics move one by one, and a transaction with offsets of the first is open. In the control it ends first."""
    cluster.grow(3), cluster.create("t"), cluster.create("out"), put(cluster, "t", range(10))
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


@case
def coordinator_has_not_heard_of_a_closing(cluster):
    """M3. Large packets to a group's coordinator are lost, so its metadata falls behind while the topic is promoted. Then the group
    commits there. In the control no packet is lost."""
    controller, stale, third = three_on_a_segment(cluster)
    place(cluster, "t", [controller, third]), put(cluster, "t", range(10))
    group = group_at(cluster, stale)

    def commits(offset):
        return ask(stale, 8, 2, committing(group, offset), 30).partition("h") == 0

    assert until(20, lambda: commits(5))
    [sh(f"ip addr add {host(broker)}/32 dev lo") for broker in (7, 8, 9)]
    do(second := second_cluster(cluster), f"mirror --once --from {addresses(cluster)}")
    FAULT and cluster.drop(stale, "tcp dport != 9092 meta length > 900")
    large = (f"{side}.replication.throttled.replicas={os.urandom(500).hex()}" for side in ("leader", "follower"))
    assert run(cluster, "topic set other " + " ".join(large), controller).returncode == 0

    def promote():
        return second.cli(f"mirror promote --topics t --from {host(controller)}:9092", seconds=120)

    if (done := promote()).returncode:  # It may rightly wait for that broker.
        cluster.mend()
        assert (done := promote()).returncode == 0, said(done)
    return commits(10) and f"the closed source has confirmed a commit: {said(done)}"


@case
def backup_of_a_standby_keeps_a_moved_groups_place(cluster):
    """M5. A group moves ahead of its invoices, and the standby is backed up. In the control the group has not committed there."""
    running, second = output_lags(cluster)
    put(cluster, "t", [100])
    assert take(moved := member(servers(second), **{"enable.auto.commit": False}), 1) == [100]
    FAULT and moved.commit(asynchronous=False)
    moved.close(), running.kill(), cluster.end(1, 2, 3, 4), sh("nft flush ruleset")
    do(second, f"backup --to {(store := cluster.folder / 'backups')}"), do(second, "mirror promote --force --yes")
    safe = committed(servers(second))[0]
    [do(second, f"topic delete {it} --yes") for it in ("t", "out")]
    do(second, f"restore --from {store} --topics t,out")
    if (found := committed(servers(second))[0]) > (made := len(second.read("out"))):
        return f"the restored group goes on at {found}, with {made} invoices; the promotion took it back to {safe}"


@case
def single_copy_deletes_input_whose_output_it_lacks(cluster):
    """M6. During a slow `mirror --once`, the application does 100 orders and deletes them. In the control it deletes none."""
    cluster.grow(3), place(cluster, "out", [1, 2, 3]), place(cluster, "t", [2, 3, 1])
    put(cluster, "t", range(100)), commit(servers(cluster), 0)
    do(second := second_cluster(cluster), copy := f"mirror --once --from {addresses(cluster)}")
    for _ in range(40):
        assert cluster.write("t", batch(b"k", b"o" * 900_000, 1))
    drop_large(f"ip saddr {host(2)} tcp sport 9092")
    copying = start(second, copy)
    time.sleep(2), put(cluster, "out", range(100)), commit(servers(cluster), 100)
    FAULT and cluster.delete_records("t", 100)
    sh("nft flush ruleset")
    told = copying.communicate(timeout=90)[0]
    assert copying.returncode == 0, told
    cluster.end(1, 2, 3)
    done = second.cli("mirror promote --force --yes")
    redone = [it for it in take(member(servers(second)), 140) if it < 100]
    if len(redone) + (made := len(second.read("out"))) < 100:
        return f"the standby has {made} invoices, and the group does {len(redone)} of 100 orders again: {said(done)}"


def long_transaction_follows_a_commit(cluster):
    """At a source of the last release, a producer commits in t, and then has a long transaction in u alone."""
    ours, cluster.shoal = cluster.shoal, LAST_RELEASE
    cluster.grow(3), cluster.create("t"), cluster.create("u")
    cluster.shoal, writer = ours, producer(cluster, "a", **{"transaction.timeout.ms": 300_000})
    begin(writer, "committed", "t"), writer.commit_transaction(20)
    FAULT and begin(writer, "open", "u")
    put(cluster, "t", range(100))
    return writer, second_cluster(cluster)


@case
def open_transaction_stops_a_copy_of_the_last_release(cluster):
    """M1. A single copy is made beside a long transaction in another topic. In the control there is none."""
    _writer, second = long_transaction_follows_a_commit(cluster)
    done = second.cli(f"mirror --once --from {addresses(cluster)}", seconds=90)
    return (found := len(second.read("t"))) < 101 and f"the copy has {found} of 101 records: {said(done)}"


@case
def open_transaction_stops_a_mirror_of_the_last_release(cluster):
    """M1. The same with a mirror that runs on."""
    _writer, second = long_transaction_follows_a_commit(cluster)
    mirror(addresses(cluster), second)
    if not until(45, lambda: len(second.read("t")) == 101):
        status = second.cli(f"mirror status --from {addresses(cluster)}").returncode
        warnings = (second.folder / "mirror.log").read_text().count("warning")
        return f"the copy has {len(second.read('t'))} of 101 records, with {warnings} warnings and a status of {status}"


@case
def repeated_promotion_leaves_the_source_open(cluster):
    """M3. A promotion warns that it lacks Alter, is given that, and is run again. In the control it has that at once."""
    lock(cluster), cluster.grow(3), cluster.create("t"), do(cluster, "user set copier")
    [do(cluster, f"acl allow copier {it}") for it in ("all --topic *", "describe --group *", "describe --cluster")]
    flags = f"--from {addresses(cluster)} --from-user copier --without-access"
    do(second := second_cluster(cluster), f"mirror --once {flags}")
    assert not FAULT or "lacks Alter" in second.cli(f"mirror promote {flags}").stderr
    do(cluster, "acl allow copier alter --cluster")
    done = second.cli(f"mirror promote {flags}")
    if not done.returncode and "warning" not in done.stderr and not cluster.cli("produce t", "late\n").returncode:
        return f"the source confirms a write, and the promotion gave no warning: {said(done)}"
