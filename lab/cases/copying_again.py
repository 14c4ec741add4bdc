"""Mirrors and restores that meet an earlier one's work, or the last release's."""

import os
import signal
import time
from contextlib import suppress

from confluent_kafka import Consumer, KafkaException
from confluent_kafka.admin import AclBinding
from copies import second_cluster
from copying import EAGER, as_user, last_values, locked_kafka, may_write, member, put, said, take
from doors import PASSWORD, do
from mirrors import KAFKA, addresses, commit, committed, everything, mirror
from quorums import look_through, place
from rig import FAULT, ask, case, host
from rolling import LAST_RELEASE
from shoal_rig.codec import batch, string
from shoal_rig.shell import sh, until
from transactions import begin, committed_values, producer, servers


def lock(cluster):
    cluster.environment.update(SHOAL_SASL="true", SHOAL_ADMIN_PASSWORD=PASSWORD)
    os.environ.update(SHOAL_USER="admin", SHOAL_PASSWORD=PASSWORD, SHOAL_FROM_USER="admin", SHOAL_FROM_PASSWORD=PASSWORD)


def writes(cluster, user, topic):
    return cluster.cli(f"produce {topic} --user {user}", "x\n").returncode == 0


def found_anew(cluster):
    cluster.end(1, 2, 3), [cluster.wipe(broker) for broker in (1, 2, 3)]
    cluster.size = 0
    cluster.grow(3)


@case
def mirror_copies_another_clusters_commits(cluster):
    """N4, N83, M6. The lost first site is founded anew at its addresses, and the application starts there. The mirror still runs. The control ends it."""
    cluster.grow(3), cluster.create("t"), put(cluster, "t", range(100)), commit(servers(cluster), 20)
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 100 and committed(servers(second))[0] == 20)
    FAULT or running.kill()
    found_anew(cluster), time.sleep(20)
    cluster.create("t"), put(cluster, "t", range(1000, 1090)), commit(servers(cluster), 90)
    until(75, lambda: (time.sleep(2), committed(servers(second)))[1][0] != 20), running.kill(), do(second, "mirror promote --force --yes")
    if (found := (len(second.read("t")), committed(servers(second))[0])) != (100, 20):
        return f"the standby's group had read 20 of 100 records; now records and commit are {found}"


@case
def mirror_removes_a_deny_and_keeps_its_allow(cluster):
    """P86, M2. billing may write to app-* but not app-secret. app-a has moved. All billing's ACLs are removed at the source. The control promotes app-a last."""
    lock(cluster), cluster.grow(3), cluster.create("app-a"), cluster.create("app-secret")
    do(cluster, "user set billing"), do(cluster, "acl deny billing write --topic app-secret"), do(cluster, "acl allow billing write --topic app-*")
    mirror(source := addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: "app-secret" in do(second, "topic list")) and not writes(cluster, "billing", "app-secret")
    FAULT and do(second, f"mirror promote --topics app-a --from {source}")
    do(cluster, "acl remove billing write --topic app-*"), do(cluster, "acl remove billing write --topic app-secret")
    time.sleep(8)
    verified = second.cli(f"mirror verify --from {source}")
    do(second, f"mirror promote --from {source}")
    assert not writes(cluster, "billing", "app-secret")
    return writes(second, "billing", "app-secret") and f"billing writes to app-secret, which it never could at the source; verify ended with {verified.returncode}"


@case
def verify_passes_without_users_and_acls(cluster):
    """M9, M2. One application at a time, as in the guide. The second's user and rights were made after the first had moved. The control leaves the first unpromoted."""
    lock(cluster), cluster.grow(3), cluster.create("t"), cluster.create("u"), put(cluster, "u", range(10))
    do(cluster, "acl allow * write --topic u")
    first = mirror(source := addresses(cluster), second := second_cluster(cluster), "--topics t")
    assert until(30, lambda: "write" in do(second, "acl list"))
    time.sleep(2), FAULT and do(second, f"mirror promote --topics t --from {source}"), first.kill()
    do(cluster, "user set billing"), do(cluster, "acl allow billing read --topic u"), do(cluster, "acl allow billing read --group g")
    mirror(source, second, "--topics u")
    assert until(30, lambda: len(second.read("u")) == 10)
    done = second.cli(f"mirror verify --topics u --from {source}")
    if done.returncode == 0 and do(cluster, "acl list") != do(second, "acl list"):
        return f"user copied: {'billing' in do(second, 'user list')}, the ACLs differ, and verify ends with 0: {said(done)}"


@case
def whole_restore_after_one_topic_drops_access(cluster):
    """M5, N75. Into a new cluster the most urgent topic is restored first, and then everything."""
    lock(cluster), cluster.grow(3), cluster.create("t"), cluster.create("u"), put(cluster, "t", range(10))
    for words in "user set billing", "acl allow billing write --topic u", "quota set --for-user billing --produce 1000000", "settings set num.partitions=7":
        do(cluster, words)
    do(cluster, f"backup --to {(store := cluster.folder / 'backups')}")
    second = second_cluster(cluster)
    FAULT and do(second, f"restore --from {store} --topics t")
    done = second.cli(f"restore --from {store}")
    lacking = [it for it in ("user list", "acl list", "quota list", "settings") if do(cluster, it) != do(second, it)]
    return lacking and done.returncode == 0 and f"{lacking} are not restored, and the restore ends with 0: {' '.join((done.stderr + done.stdout).split())[:300]}"


@case
def failed_restore_spoils_a_standby(cluster):
    """N4, M5. A standby mirrors t, and is ahead of last night's backup. The site is lost, and the operator restores the backup there to get the other topics."""
    lock(cluster), cluster.grow(3), cluster.create("t", "--partitions 1 --set retention.ms=40s --set segment.ms=1s"), cluster.create("u")
    admin = lambda it: {**servers(it), **as_user("admin")}  # noqa: E731
    put(cluster, "t", range(100)), commit(admin(cluster), 20), do(cluster, "user set fired")
    do(cluster, f"backup --to {(store := cluster.folder / 'backups')}")
    do(cluster, "topic set t retention.ms=30d"), do(cluster, "user delete fired"), put(cluster, "t", range(100, 200)), commit(admin(cluster), 190)
    running = mirror(addresses(cluster), second := second_cluster(cluster), "--topics t")
    assert until(30, lambda: len(second.read("t")) == 200 and committed(admin(second))[0] == 190)
    cluster.end(1, 2, 3), running.kill()
    done = second.cli(f"restore --from {store}" + ("" if FAULT else " --topics u"), seconds=90)
    do(second, "mirror promote --force --yes"), time.sleep(45)
    found = len(second.read("t")), committed(admin(second))[0], "fired" in do(second, "user list")
    return found != (200, 190, False) and f"records, commit and deleted user are {found}, not (200, 190, False), after a restore that ended with {done.returncode}: {done.stderr.strip()[-130:]}"


@case
def restore_claims_an_earlier_backups_commits(cluster):
    """M5, N75. A group was moved to the end by mistake between two backups. The newest is restored, and then the earlier. The control restores only that."""
    cluster.grow(3), cluster.create("t"), put(cluster, "t", range(100)), commit(servers(cluster), 20)
    do(cluster, backup := f"backup --to {(store := cluster.folder / 'backups')}"), commit(servers(cluster), 100), do(cluster, backup)
    second = second_cluster(cluster)
    FAULT and do(second, f"restore --from {store}")
    done = second.cli(f"restore --from {store} --backup 1")
    return done.returncode == 0 and (found := committed(servers(second))[0]) != 20 and f"the commit is {found}, not 20: {said(done)}"


@case
def restore_in_place_keeps_a_commit_past_the_end(cluster):
    """M5, M7. A consumer reads past the backup's end, and keeps running while its topic is deleted and restored. It is started again afterwards, as the guide says. The control stops it before."""
    cluster.grow(3), cluster.create("t"), put(cluster, "t", range(100))
    settings = {**servers(cluster), "group.id": "g", "auto.offset.reset": "earliest"}
    (reader := Consumer(settings)).subscribe(["t"])
    assert len(take(reader, 100)) == 100
    reader.commit(asynchronous=False), do(cluster, f"backup --to {cluster.folder}/backups"), put(cluster, "t", range(100, 150))
    assert len(take(reader, 50)) == 50
    FAULT or reader.close()
    do(cluster, "topic delete t --yes"), FAULT and take(reader, 1, 10)
    do(cluster, f"restore --from {cluster.folder}/backups --topics t")
    FAULT and (take(reader, 1, 6), reader.close())
    found = committed(servers(cluster))[0]
    put(cluster, "t", range(1000, 1100)), (reader := Consumer(settings)).subscribe(["t"])
    if missed := set(range(100, 200)) - set(take(reader, 200)):
        return f"the commit is {found} and the end 100; the restarted group misses {len(missed)} of 100 new records"


@case
def copied_allow_outlasts_a_deny_that_cannot_be_copied(cluster):
    """M2. Kafka gains a denial for a subnet between two runs of the mirror. The control names one address."""
    admin, source = locked_kafka(cluster, ("billing", "*", "ALLOW"))
    do(cluster, f"mirror --once --from {source}")
    denial = AclBinding("TOPIC", "t", "LITERAL", "User:billing", "127.0.0.0/8" if FAULT else "127.0.0.1", "WRITE", "DENY")
    admin.create_acls([denial])[denial].result()
    assert until(20, lambda: not may_write(KAFKA)), "Kafka lets the user write"
    do(cluster, f"mirror promote --from {source}")
    return may_write(servers(cluster)) and "a user whom Kafka refuses can write here"


def work(cluster, turn):
    writer = producer(cluster, "a")
    begin(writer, f"aborted-{turn}", "t", "c"), writer.abort_transaction(20)
    begin(writer, f"kept-{turn}", "t", "c"), writer.commit_transaction(20), commit(servers(cluster), 4 * turn + 3)


def try_committed(cluster):
    """librdkafka does not ask again if the coordinator has just moved."""
    with suppress(KafkaException):
        return committed(servers(cluster))


def state(cluster):
    return committed_values(cluster, "t"), last_values(cluster, "c"), until(20, lambda: try_committed(cluster))


def on_the_last_release(cluster):
    new, cluster.shoal = cluster.shoal, LAST_RELEASE
    cluster.grow(3), cluster.create("t"), cluster.create("c", f"--partitions 1 {EAGER}"), work(cluster, 0)
    return new


@case
def backups_of_the_last_release_are_restored(cluster):
    """M4. The last release makes a backup, and this one the next. Each is restored, and the later one into old brokers."""
    new, store = on_the_last_release(cluster), cluster.folder / "backups"
    do(cluster, f"backup --to {store}")
    cluster.shoal, first = new, state(cluster)
    work(cluster, 1), do(cluster, f"backup --to {store}")
    last = state(cluster)
    do(second := second_cluster(cluster), f"restore --from {store} --backup 1")
    [do(cluster, f"topic delete {it} --yes") for it in "tc"], do(cluster, f"restore --from {store} --topics t,c")
    return (found := (state(second), state(cluster))) != (first, last) and f"{found} is not {(first, last)}"


@case
def mirror_of_the_last_release_goes_on(cluster):
    """M1, M6. The mirror is upgraded, then the standby's brokers, and then its cluster version."""
    new = on_the_last_release(cluster)
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: second.read("t") and second.read("c")), "nothing is copied"
    for turn in range(1, 5):
        if turn == 2:
            second.shoal = new
            running.kill(), mirror(addresses(cluster), second)
        if turn == 3:
            assert all((second.stop(it), second.start(it), second.healthy())[2] for it in (7, 8, 9))
        if turn == 4:
            do(second, "raise-version 11")
        work(cluster, turn)
        if not until(40, lambda: state(second) == state(cluster)):
            return f"in turn {turn} the standby has {state(second)}"
        do(second, f"mirror verify --from {addresses(cluster)}")
    due = state(cluster)
    do(second, f"mirror promote --from {addresses(cluster)}")
    return state(second) != due and f"the promoted standby has {state(second)}"


@case
def backup_overlooks_a_loss_that_has_grown_over(cluster):
    """N78. A compacted topic loses its only disk, and grows past the last backup's end, which compaction then empties."""
    cluster.grow(4), place(cluster, "t", [4]), do(cluster, f"topic set t {EAGER.replace('--set ', '')}")
    look_through(cluster, 1), put(cluster, "t", range(10))
    do(cluster, backup := f"backup --to {cluster.folder}/backups --keep 1")
    cluster.end(4), FAULT and (cluster.reboot(4), cluster.wipe(4)), cluster.start(4), time.sleep(3)
    assert until(60, lambda: cluster.cli("force-leader --yes") and cluster.write("t", batch(b"k", b"new", 20)))
    write = lambda: cluster.write("t", batch(b"k", b"new")) and not time.sleep(1)  # noqa: E731
    assert until(60, lambda: write() and (0, 19) not in everything(servers(cluster), "t"))
    return bool((done := cluster.cli(backup)).returncode) != FAULT and f"the backup says: {said(done)}"


@case
def running_mirror_misses_a_tombstone_in_silence(cluster):
    """M9. The mirror is paused while a tombstone comes and goes. The status and the forced promotion must tell."""
    cluster.grow(3), cluster.create("t", f"--partitions 1 {EAGER}"), put(cluster, "t", ["order"])
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: second.read("t")), "nothing is copied"
    FAULT and running.send_signal(signal.SIGSTOP)
    time.sleep(2)
    assert cluster.write("t", batch(b"order", None))
    keys = lambda: [it[1] for it in everything(servers(cluster), "t").values()]  # noqa: E731
    assert until(60, lambda: put(cluster, "t", ["filler"]) or time.sleep(1) or b"order" not in keys())
    running.send_signal(signal.SIGCONT)
    is_told = bool(until(30, lambda: "TROUBLE" in second.cli("mirror status").stdout))
    cluster.end(1, 2, 3)
    found = is_told, second.cli("mirror promote --force --yes").returncode != 0, b"order" in last_values(second, "t")
    return len(set(found)) > 1 and f"that the status tells, the promotion tells, and the key is left are {found}"


@case
def early_consumer_skips_work_at_a_forced_promotion(cluster):
    """M6. The copy of a running group's output lags, and the site is lost. The group fails over before the operator promotes, and in the control after."""
    cluster.grow(4), place(cluster, "t", [1, 2, 3]), commit(servers(cluster), 0)
    far = next(broker for broker in (4, 3) if broker != ask(1, 10, 0, string("g")).take("hi")[1])
    place(cluster, "out", [far, 1, 2]), put(cluster, "t", range(100))
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert len(take(worker := member(servers(cluster), **{"enable.auto.commit": False}), 100)) == 100
    assert until(30, lambda: len(second.read("t")) == 100 and committed(servers(second))[0] == 0)
    time.sleep(3)
    chain = "add table ip far; add chain ip far in { type filter hook input priority 0; }"
    sh(f"nft '{chain}; add rule ip far in ip saddr {host(far)} tcp sport 9092 meta length > 20000 drop'")
    assert cluster.write("out", batch(b"k", b"i" * 1000, 100))
    worker.commit(asynchronous=False), time.sleep(4), running.kill(), cluster.end(1, 2, 3, 4)
    FAULT or do(second, "mirror promote --force --yes")
    redone = take(moved := member(servers(second)), 100)
    if second.cli("mirror promote --force --yes").returncode:
        moved.close(), do(second, "mirror promote --force --yes")
        moved = member(servers(second))
    put(second, "t", [100])
    redone += take(moved, 101)
    moved.close()
    if len(redone) + (invoices := len(second.read("out"))) < 101:
        return f"the standby has {invoices} of 100 invoices, and its group read only {redone} and committed {committed(servers(second))[0]}"
