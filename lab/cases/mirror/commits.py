"""The commits that a standby keeps for a group."""

import time
from contextlib import suppress

from confluent_kafka import Consumer, ConsumerGroupTopicPartitions, KafkaException, TopicPartition
from confluent_kafka.admin import AdminClient
from shoal_rig.codec import batch, string
from shoal_rig.shell import sh, until
from support.standbys import force
from support.standbys import take_over
from support.standbys import stored_commit
from support.stories import await_a_cut
from support.stories import unless_redone_without_a_cut
from support.commands import addresses, do, put_lines, said
from support.groups import commit, committed, member, take
from support.machines import found_anew
from support.network import lag_from
from support.placement import place
from support.requests import put
from support.rig import FAULT, ask, case, host
from support.standbys import mirror, second_cluster, standby
from support.stock_clients import servers
from support.stories import output_lags, safe_at_500, source_loses_a_disk, unless_redone
from support.transactions import begin, committed_values, producer


@case(ci=True)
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


@case(ci=True)
def commit_of_a_running_group_expires_at_the_standby(cluster):
    """M6. A running group commits one offset again and again, as in an idle partition, for most of offsets.retention.minutes. In the control the offset rises."""
    second, _ = standby(cluster, 200)
    [do(it, "settings set offsets.retention.minutes=2") for it in (cluster, second)]
    assert len(take(reader := member(servers(cluster), **{"enable.auto.commit": False}), 200)) == 200
    began = time.monotonic()
    while (passed := int(time.monotonic() - began)) < 105:
        reader.commit(offsets=[TopicPartition("t", 0, 105 if FAULT else passed)], asynchronous=False), reader.poll(1)
    reader.close(), cluster.end(1, 2, 3), take_over(second)
    assert committed(servers(second))[0] >= 100, "the commit is not copied"
    if until(60, lambda: committed(servers(second))[0] < 0):
        return f"the commit is gone {time.monotonic() - began - 105:.0f} s after it was last made, and should last for 120 s"


@case(ci=True)
def mirror_copies_another_clusters_commits(cluster):
    """N4, N83, M6. The lost first site is founded anew at its addresses, and the application starts there. The mirror still runs. The control ends it."""
    cluster.grow(3), cluster.create("t"), put_lines(cluster, "t", range(100)), commit(servers(cluster), 20)
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 100 and committed(servers(second))[0] == 20)
    FAULT or running.kill()
    found_anew(cluster), time.sleep(20)
    cluster.create("t"), put_lines(cluster, "t", range(1000, 1090)), commit(servers(cluster), 90)
    (
        until(75, lambda: (time.sleep(2), stored_commit(second))[1] != 20),
        running.kill(),
        take_over(second),
    )
    if (found := (len(second.read("t")), committed(servers(second))[0])) != (100, 20):
        return f"the standby's group had read 20 of 100 records; now records and commit are {found}"


@case(ci=True)
def forced_promotion_takes_a_finished_group_to_the_start(cluster):
    """M2, M6. A group read t and stopped before any mirror ran. Another application has a transaction open in u. The control commits it."""
    (
        cluster.grow(3),
        cluster.create("t"),
        cluster.create("u"),
        put_lines(cluster, "t", range(100)),
        commit(servers(cluster), 100),
    )
    begin(writer := producer(cluster, "a", **{"transaction.timeout.ms": 300_000}), "open", "u")
    FAULT or writer.commit_transaction(20)
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 100 and committed(servers(second))[0] == 100)
    time.sleep(10), do(second, f"mirror verify --from {addresses(cluster)}")
    running.kill(), cluster.end(1, 2, 3), take_over(second)
    return (found := committed(servers(second))[0]) != 100 and f"the commit was 100, and is {found} after the promotion"


@case(ci=True)
def safe_commit_outlives_its_outputs_copy(cluster):
    """M6. The output's copy was whole, and is deleted to be made again. The control leaves it."""
    running, second, far = safe_at_500(cluster)
    commit(servers(cluster), 0), time.sleep(3)
    assert cluster.write("out", batch(b"k", b"i" * 1000, 100))
    commit(servers(cluster), 100), time.sleep(5), lag_from(far)
    FAULT and do(second, "topic delete out --yes")
    time.sleep(15), running.kill(), cluster.end(1, 2, 3, 4)
    return unless_redone_without_a_cut(second) if FAULT else unless_redone(second, force(second))


@case(ci=True)
def mirror_copies_commits_of_a_partition_that_has_parted(cluster):
    """M6, N83. The group reads the source's new records, and the standby is then promoted by force. The control ends the mirror first."""
    running, second = source_loses_a_disk(cluster, 90)
    FAULT or running.kill()
    take(reader := member(servers(cluster)), 90), reader.close(), time.sleep(5)
    running.kill()
    told = said(force(second))
    if missed := set(range(20, 100)) - set(take(member(servers(second)), 100)):
        return f"the group never gets {len(missed)} of the records that only the standby has: {told}"


@case(ci=True)
def safe_commit_has_the_newest_ones_metadata(cluster):
    """M2, M6. A forced promotion takes the group back to an earlier commit. In the control the copy catches up first."""
    running, second = output_lags(cluster)
    FAULT or (sh("nft flush ruleset"), until(60, lambda: second.read("out")), time.sleep(4))
    running.kill(), cluster.end(1, 2, 3, 4), take_over(second)
    if (found := committed(servers(second))) not in [(0, "a note"), (0, None), (100, "state after 100")]:
        return f"the group is given {found}, which it has never committed"


@case(ci=True)
def listed_commits_skip_work_before_a_forced_promotion(cluster):
    """M6. The site is lost. A program lists its group's commits, and assigns itself those. The control promotes first."""
    running, second = output_lags(cluster)
    running.kill(), cluster.end(1, 2, 3, 4), time.sleep(10)
    FAULT or take_over(second)
    asked = ConsumerGroupTopicPartitions("g")
    admin = AdminClient(servers(second))
    places = admin.list_consumer_group_offsets([asked])["g"].result().topic_partitions
    (reader := Consumer({**servers(second), "group.id": "g"})).assign(places)
    done = force(second)
    put_lines(second, "t", [100])
    if len(redone := take(reader, 101)) < 101:
        return f"there is no invoice, and the program reads only {redone}: {said(done)}"


@case(ci=True)
def output_to_a_topic_made_anew_passes_for_copied(cluster):
    """M6. The source's topic of invoices is deleted and made again, and so is not copied. The control keeps the first."""
    cluster.grow(3), cluster.create("t"), cluster.create("out"), put_lines(cluster, "t", range(100))
    commit(servers(cluster), 0)
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 100 and committed(servers(second))[0] == 0)
    FAULT and (do(cluster, "topic delete out --yes"), cluster.create("out"))
    put_lines(cluster, "out", range(100)), commit(servers(cluster), 100), time.sleep(8)
    running.kill(), cluster.end(1, 2, 3)
    done = force(second)
    if len(redone := take(member(servers(second)), 100)) + len(second.read("out")) < 100:
        return f"there is no invoice, and the group does {len(redone)} of 100 orders again: {said(done)}"


@case(ci=True)
def standby_gets_a_commit_before_its_output(cluster):
    """A program assigns itself t, writes to `out` and commits. The mirror cannot reach the leader of `out`, and the site is lost."""
    cluster.grow(4), place(cluster, "t", [1, 2, 3]), commit(servers(cluster), 0)
    far = next(broker for broker in (4, 3) if broker != ask(1, 10, 0, string("g")).take("hi")[1])
    place(cluster, "out", [far, 1, 2])
    second = second_cluster(cluster)
    assert put(cluster, "t", batch(b"k", b"trip", 100))
    running = mirror(addresses(cluster), second)
    assert until(30, lambda: len(second.read("t")) == 100 and committed(servers(second))[0] == 0)
    if FAULT:  # Only large packets are lost, so small answers still come.
        chain = "add table ip far; add chain ip far in { type filter hook input priority 0; }"
        sh(f"nft '{chain}; add rule ip far in ip saddr {host(far)} tcp sport 9092 meta length > 20000 drop'")
    assert put(cluster, "out", batch(b"k", b"i" * 1000, 100))
    commit(servers(cluster), 100)
    until(20, lambda: stored_commit(second) == 100)
    running.kill(), cluster.end(1, 2, 3, 4)
    take_over(second)
    offset, invoices = committed(servers(second))[0], len(second.read("out"))
    return offset > invoices and f"the standby's group is past {offset} trips, and it has {invoices} invoices"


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
    await_a_cut(second), begin(writer := producer(cluster, "a"), "invoice", "out")
    writer.send_offsets_to_transaction([TopicPartition("t", 0, 1)], member.consumer_group_metadata(), 20)
    FAULT and (cluster.stop(3), time.sleep(2))
    with suppress(KafkaException):
        writer.commit_transaction(20)
    until(20, lambda: member.poll(0) and None or stored_commit(second) == 1)
    assert committed(servers(cluster))[0] == 1 and bool(committed_values(cluster, "out")) != FAULT, "no marker is late"
    running.kill(), cluster.end(*cluster.running), take_over(second), time.sleep(6)
    offset, invoices = committed(servers(second))[0], committed_values(second, "out")
    return offset > len(invoices) and "the standby's group is past the trip, and its invoice is aborted there"
