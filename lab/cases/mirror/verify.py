"""`shoal mirror verify` and `shoal mirror status`."""

import subprocess
import time

from confluent_kafka import Producer
from confluent_kafka.admin import NewTopic
from shoal_rig.codec import batch
from shoal_rig.shell import until
from support.commands import addresses, do, put_lines, said
from support.groups import commit, member, take
from support.kafka import KAFKA, PROPERTIES, start_kafka
from support.logins import lock
from support.paths import PROGRAMS, TARGET
from support.placement import place
from support.rig import FAULT, case
from support.standbys import lags, mirror, second_cluster, standby
from support.stock_clients import servers
from support.stories import source_loses_a_disk


@case(ci=True)
def verify_misses_a_forgotten_producer(cluster):
    """M9. A producer writes to the source after the promotion. The promoted topic is busy, and its retention is at work. In the control it keeps all."""
    second, _ = standby(cluster)
    FAULT and do(cluster, "topic set t retention.bytes=100000 segment.bytes=20000")
    do(second, f"mirror promote --from {addresses(cluster)}")
    for _ in range(50):
        assert until(10, lambda: second.write("t", batch(b"k", b"v" * 1000, 10)))
    assert not FAULT or until(60, lambda: len(second.read("t")) < 400), "nothing has expired"
    do(cluster, "mirror reopen"), put_lines(cluster, "t", ["forgotten"] * 5)
    if (done := second.cli(f"mirror verify --from {addresses(cluster)}")).returncode == 0:
        return f"five records have just been written to the source, and verify says: {said(done)}"


@case(ci=True)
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


@case(ci=True)
def mirror_status_shows_no_lag_where_the_mirror_has_stopped(cluster):
    """N84. The source loses a partition's records, and takes new ones that the mirror will never copy."""
    cluster.grow(3), place(cluster, "t", [3]), put_lines(cluster, "t", range(1000))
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


@case(ci=True)
def mirror_status_hides_a_topic_without_a_copy(cluster):
    """N84. The mirror has died, and the source takes records in a new topic. In the control it takes them in the old one."""
    second, running = standby(cluster)
    running.kill(), running.wait(), cluster.create("u"), put_lines(cluster, "u" if FAULT else "t", range(1000))
    found = lags(cluster, second)
    return (
        found and all(lag == 0 for lag in found.values()) and f"1,000 records are not copied, and the lags are {found}"
    )


@case(ci=True)
def verify_passes_without_users_and_acls(cluster):
    """M9, M2. One application at a time, as in the guide. The second's user and rights were made after the first had moved. The control leaves the first unpromoted."""
    lock(cluster), cluster.grow(3), cluster.create("t"), cluster.create("u"), put_lines(cluster, "u", range(10))
    do(cluster, "acl allow * write --topic u")
    first = mirror(source := addresses(cluster), second := second_cluster(cluster), "--topics t")
    assert until(30, lambda: "write" in do(second, "acl list"))
    time.sleep(2), FAULT and do(second, f"mirror promote --topics t --from {source}"), first.kill()
    (
        do(cluster, "user set billing"),
        do(cluster, "acl allow billing read --topic u"),
        do(cluster, "acl allow billing read --group g"),
    )
    mirror(source, second, "--topics u")
    assert until(30, lambda: len(second.read("u")) == 10)
    done = second.cli(f"mirror verify --topics u --from {source}")
    if done.returncode == 0 and do(cluster, "acl list") != do(second, "acl list"):
        return f"user copied: {'billing' in do(second, 'user list')}, the ACLs differ, and verify ends with 0: {said(done)}"


@case(ci=True)
def mirror_status_overlooks_a_source_that_has_regrown(cluster):
    """N84. The source has lost records, and has grown past the copy's end again. In the control it is still shorter."""
    _, second = source_loses_a_disk(cluster, 101 if FAULT else 99)
    done = second.cli(f"mirror status --from {addresses(cluster)}")
    return done.returncode == 0 and f"the mirror has stopped for good, and the status ends with 0: {said(done)}"


@case(ci=True)
def verify_passes_a_group_that_went_back_to_the_source(cluster):
    """M9, M2. A group tries the new cluster, commits there, and goes on at the source. In the control it does not try."""
    cluster.grow(3), cluster.create("t"), put_lines(cluster, "t", range(20))
    mirror(source := addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 20)
    FAULT and (take(trial := member(servers(second)), 20), trial.close())
    put_lines(cluster, "t", range(20, 100)), take(reader := member(servers(cluster)), 100), reader.close()
    verified, promoted = (second.cli(f"mirror {it} --from {source}") for it in ("verify", "promote"))
    if verified.returncode == promoted.returncode == 0 and (repeated := take(member(servers(second)), 100)):
        return f"the group gets {len(repeated)} records again, and verify said: {said(verified)}"


@case(ci=True)
def mirror_drops_share_groups_in_silence(cluster):
    """M9. Kafka has a share group, and a Streams group of the new protocol. In the control it has neither."""
    sharing = "share.coordinator.state.topic.replication.factor=1\nshare.coordinator.state.topic.min.isr=1\n"
    admin, source = start_kafka(cluster, PROPERTIES + sharing), KAFKA["bootstrap.servers"]
    admin.create_topics([NewTopic("t", 1, 1)])["t"].result()
    (writer := Producer(KAFKA)).produce("t", "v"), writer.flush(30)
    java = ["java", "-XX:-UsePerfData", "-cp", f"{TARGET}/java-tools/*", PROGRAMS / "newer_groups/NewerGroups.java"]
    FAULT and subprocess.run([*java, source, cluster.folder / "state"], check=True, capture_output=True, timeout=120)
    cluster.grow(1)
    checked, _, verified = (do(cluster, f"mirror {it} --from {source}") for it in ("check", "--once", "verify"))
    for told in checked, verified:
        if ('share group "jobs"' in told, "group.protocol=classic" in told) != (FAULT, FAULT):
            return f"the mirror says: {' '.join(told.split())}"
    assert not FAULT or "counts" in do(cluster, "group list"), "the commit of the Streams group is not copied"
    return FAULT and "Both sides are equal" in verified and f"verify says: {' '.join(verified.split())}"


@case(ci=True)
def verify_names_a_released_group(cluster):
    """M9. A group belongs to the standby, and one of its name commits at the source. In the control it is not released."""
    second, _ = standby(cluster)
    FAULT and do(second, "mirror release-group g")
    commit(servers(cluster), 5)
    done = second.cli(f"mirror verify --from {addresses(cluster)}")
    found = done.returncode, '"g": released' in done.stdout, "Both sides are equal" in done.stdout
    return found != (0, FAULT, not FAULT) and said(done)
