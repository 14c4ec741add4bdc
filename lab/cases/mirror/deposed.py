"""One broker of the source is cut off from its peers. Clients, and so the mirror, still reach it."""

import time
from contextlib import suppress

from confluent_kafka import KafkaException, Producer
from confluent_kafka.admin import AdminClient, NewTopic
from shoal_rig.shell import sh, until
from support.commands import said
from support.groups import commit, committed, coordinator
from support.kafka import KafkaCluster, configure, retention
from support.rig import FAULT, case, host
from support.standbys import force, mirror, site, stored_commit, time_of_cut
from support.stock_clients import everything, servers


def has_fenced(broker, stale):
    with suppress(KafkaException):
        time.sleep(1)
        return (
            stale not in AdminClient({"bootstrap.servers": host(broker), "log_level": 0}).list_topics(timeout=3).brokers
        )


def deposed(cluster, is_kafka=True, configs=None):
    """g is at 50 of 100 on both sides. Its coordinator, which is the first of the mirror's three addresses, is then cut off.
    Gives the source, the settings of a client of the other two brokers, the mirror, the standby, and the mirror's addresses."""
    (folder := cluster.folder / "kafka").mkdir()
    source = KafkaCluster(cluster.shoal, folder) if is_kafka else cluster
    source.segment(3), sh("ip addr add 10.9.0.7/24 dev br0"), source.grow(3)
    admin = AdminClient(servers(source))
    (
        admin.create_topics([NewTopic("first", 1, 3)])["first"].result(30),
        time.sleep(1),
        commit(servers(source), 0, "first"),
    )
    others = sorted({1, 2, 3} - {stale := coordinator(source, "g", 0)})
    topic = NewTopic("t", 1, replica_assignment=[[*others, stale]], config=configs or {"retention.ms": "3600000"})
    admin.create_topics([topic])["t"].result(30)
    writer = Producer(servers(source))
    [writer.produce("t", str(it), str(it)) for it in range(100)], writer.flush(30), commit(servers(source), 50)
    every = ",".join(f"{host(it)}:9092" for it in (stale, *others))
    running = mirror(every, second := site(cluster, 7))
    assert until(40, lambda: stored_commit(second) == 50), "nothing is copied"
    well = {"bootstrap.servers": ",".join(f"{host(it)}:9092" for it in others), "log_level": 0}
    if FAULT:
        source.cut([stale])
        assert until(60, lambda: all(has_fenced(it, stale) for it in others)), "it is not fenced"
    time.sleep(3)
    return source, well, running, second, every


def seek_and_lose(cluster, offset, is_kafka=True):
    source, well, running, second, _ = deposed(cluster, is_kafka)
    commit(well, offset)
    confirmed, seen = time.time(), []
    assert committed(well)[0] == offset
    while time.time() < confirmed + 8 or seen[-1] == offset and time.time() < confirmed + 25:
        seen.append(stored_commit(second)), time.sleep(0.3)
    running.kill(), source.end(1, 2, 3)
    assert not (done := force(second)).returncode, said(done)
    after, found = time_of_cut(done.stdout + done.stderr) - confirmed, committed(servers(second))[0]
    assert after > 0 or FAULT, "no cut"
    return (
        after > 0
        and found != offset
        and f"g was at {offset}, and is promoted at {found}, with a time {after:.1f} s after that commit"
    )


@case(ci=True)
def deposed_coordinator_of_kafka_undoes_a_seek(cluster):
    """M6. The group is taken back to 10 at its new coordinator. In the control no broker is cut off."""
    return seek_and_lose(cluster, 10)


@case
def deposed_coordinator_of_kafka_undoes_a_commit(cluster):
    """M6. It commits 100."""
    return seek_and_lose(cluster, 100)


@case
def deposed_coordinator_of_shoal_undoes_a_seek(cluster):
    """M6. The source is a Shoal."""
    return seek_and_lose(cluster, 10, is_kafka=False)


@case
def deposed_coordinator_of_kafka_spoils_a_move(cluster):
    """M2. The group is taken back to 10, and a planned promotion follows."""
    _, well, _, second, every = deposed(cluster)
    commit(well, 10), time.sleep(5)
    done = second.cli(f"mirror promote --from {every}", seconds=100)
    assert FAULT or not done.returncode, said(done)
    return (
        not done.returncode
        and (found := committed(servers(second))[0]) != 10
        and f"g was at 10, and is at {found}: {said(done)}"
    )


def keep_for_ever(cluster, is_kafka):
    source, well, running, second, _ = deposed(cluster, is_kafka)
    configure(well, "t", {"retention.ms": "-1"})
    confirmed = time.time()
    time.sleep(6), until(20, lambda: retention(second) != "-1")
    running.kill(), source.end(1, 2, 3)
    assert not (done := force(second)).returncode, said(done)
    after, found = time_of_cut(done.stdout + done.stderr) - confirmed, retention(second)
    return (
        after > 0
        and found != "-1"
        and f"retention.ms was -1, and is promoted as {found}, with a time {after:.1f} s after the change"
    )


@case(ci=True)
def stale_broker_of_kafka_keeps_a_short_retention(cluster):
    """M6, M2. The topic is told to keep its records for ever."""
    return keep_for_ever(cluster, True)


@case
def stale_broker_of_shoal_keeps_a_short_retention(cluster):
    """The source is a Shoal."""
    return keep_for_ever(cluster, False)


def stop_compacting(cluster, is_kafka):
    eager = {"cleanup.policy": "compact", "segment.ms": "1000", "max.compaction.lag.ms": "1000"}
    source, well, running, second, _ = deposed(cluster, is_kafka, eager)
    configure(well, "t", {"cleanup.policy": "delete"}), time.sleep(5)
    writer = Producer(well)
    for it in range(60):
        writer.produce("t", f"entry {it}", "account"), time.sleep(0.5)
        assert writer.flush(20) == 0
    confirmed = time.time()
    source.mend(), time.sleep(12)
    theirs = everything(well, "t")
    assert len(theirs) == 160, "the source has lost records"
    running.kill(), source.end(1, 2, 3)
    done = force(second)
    after = done.returncode or time_of_cut(done.stdout + done.stderr) - confirmed
    assert not done.returncode and after > 0, said(done)
    lacking = len(theirs.keys() - everything(servers(second), "t").keys())
    return lacking and f"the source has all 160 records, and the promoted topic lacks {lacking}: {said(done)}"


@case
def stale_broker_of_kafka_has_the_standby_compact(cluster):
    """M1, M6. The topic stops being compacted, and then gets 60 records of one key. The broker returns before the promotion.
    In the control no broker is cut off."""
    return stop_compacting(cluster, True)


@case
def stale_broker_of_shoal_has_the_standby_compact(cluster):
    """The source is a Shoal."""
    return stop_compacting(cluster, False)
