"""Objects of a drill or of a forgotten past, whose batches are the log's own."""

import shutil
import signal
import time

from confluent_kafka import Producer, TopicPartition
from confluent_kafka.admin import AdminClient
from shoal_rig.shell import sh, until
from support.commands import asking, cli_at, headline, must, put_lines
from shoal_rig.disk import put_back
from support.placement import place
from support.machines import adopt_backups, roll, start_with
from support.paths import OF_VERSION_11
from support.rig import FAULT, case, host
from support.tiering import TIERED, await_cold, claim, files_of_partition, fill_tiered, with_store
from support.transactions import begin, committed_values, producer

LONG = {"transaction.timeout.ms": 600_000}


def snapshot(cluster):
    time.sleep(3)
    [cluster.running[it].send_signal(signal.SIGSTOP) for it in (1, 2, 3)]
    [sh(f"cp -a --sparse=always {cluster.data(it)} {cluster.data(it)}.backup") for it in (1, 2, 3)]
    [cluster.running[it].send_signal(signal.SIGCONT) for it in (1, 2, 3)]
    assert cluster.healthy()


def await_own_addresses(cluster):
    assert until(40, lambda: all(f"{host(it)}:9092" in cli_at(cluster, 4, "status").stdout for it in (4, 5, 6)))
    time.sleep(4)


def start_drill(cluster):
    adopt_backups(cluster, 4), await_own_addresses(cluster)


def names(store):
    return sorted(it.name[14:42] for it in files_of_partition(store))


def drill_aborts(cluster, store, is_old=False, early=()):
    """Two transactions are open in the backups. Production commits both. The drill's first application restarts."""
    first, second = producer(cluster, "a", **LONG), producer(cluster, "b", **LONG)
    begin(first, [*early, "paid"][0], "t"), early and (first.produce("t", "paid"), first.flush(20))
    begin(second, "other", "t"), snapshot(cluster)
    first.commit_transaction(20), second.commit_transaction(20), await_cold(cluster, 4 + len(early))
    assert committed_values(cluster, "t") == [*early, "paid", "other"]
    before = names(store)
    start_drill(cluster)
    with asking(cluster, (4, 5, 6)):
        is_old and until(30, lambda: not cluster.cli("raise-version 12").returncode)
        FAULT and producer(cluster, "a")
    until(30, lambda: names(store) != before), time.sleep(2)
    cluster.end(4, 5, 6)


def unless_both_are_read(cluster, store):
    time.sleep(5)
    read, said = committed_values(cluster, "t"), headline(cluster)
    if read != ["paid", "other"]:
        cluster.cli("store claim --yes"), time.sleep(5)
        return f"production committed paid and other, and reads {read}; after a claim {committed_values(cluster, 't')}; {said}; {names(store)}"


@case(ci=True)
def drills_abort_hides_productions_commit(cluster):
    """Production has a blackout after the drill. In the control the drill aborts nothing."""
    drill_aborts(cluster, store := with_store(cluster, 3))
    cluster.end(1, 2, 3), [cluster.start(it) for it in (1, 2, 3)], cluster.healthy(20)
    return unless_both_are_read(cluster, store)


@case
def drills_abort_outlasts_an_erasure(cluster):
    """The same, but production then deletes the transaction's first record. Both objects are cut, and written again."""
    drill_aborts(cluster, store := with_store(cluster, 3), early=["erased"])
    cluster.end(1, 2, 3), [cluster.start(it) for it in (1, 2, 3)], cluster.healthy(20)
    claim(cluster), must(cluster, "settings set erasure.deadline.ms=6000"), cluster.delete_records("t", 1)
    assert until(40, lambda: all("-1." in it for it in names(store))), names(store)
    return unless_both_are_read(cluster, store)


@case
def rehearsed_upgrade_hides_productions_commit(cluster):
    """No fault: the drill rehearses the upgrade from 0.4.0, and production then follows."""
    new, cluster.shoal = cluster.shoal, OF_VERSION_11
    store = with_store(cluster, 3)
    cluster.shoal = new
    drill_aborts(cluster, store, is_old=True)
    assert committed_values(cluster, "t") == ["paid", "other"]
    roll(cluster, new), must(cluster, "raise-version 12")
    return unless_both_are_read(cluster, store)


def tier_in_a_drill(cluster, delete):
    store = with_store(cluster, 3, settings="segment.bytes=4000")
    fill_tiered(cluster, 0, 100), snapshot(cluster), start_drill(cluster)
    if FAULT:
        assert until(30, lambda: not cli_at(cluster, 4, f"topic set t {TIERED}").returncode)
        assert until(30, lambda: files_of_partition(store))
    time.sleep(4), cluster.end(4, 5, 6), delete()
    assert until(40, lambda: len(cluster.read("t")) < 60)
    time.sleep(3)
    before = len(cluster.read("t"))
    cluster.end(1, 2, 3), [cluster.start(it) for it in (1, 2, 3)], cluster.healthy(10)
    said = cluster.cli("losses").stdout
    must(cluster, f"topic set t {TIERED} retention.bytes=-1"), time.sleep(8)
    return (
        after := len(cluster.read("t"))
    ) != before and f"{before} records were left, and now {after} are read; {said}"


@case(ci=True)
def drills_objects_bring_deleted_records_back(cluster):
    """Tiering is tried out in a drill. Production deletes records, has a blackout, and is then tiered too."""
    return tier_in_a_drill(cluster, lambda: cluster.delete_records("t", 80))


@case
def drills_objects_bring_expired_records_back(cluster):
    """The same with retention."""
    return tier_in_a_drill(cluster, lambda: must(cluster, "topic set t retention.bytes=5000"))


def old_clone(cluster, adoption):
    new, cluster.shoal = cluster.shoal, OF_VERSION_11
    store = with_store(cluster, 3)
    fill_tiered(cluster, 0, 100), await_cold(cluster, 100), cluster.end(1, 2, 3, how=signal.SIGTERM)
    for broker in 1, 2, 3:
        sh(f"cp -a {cluster.data(broker)} {cluster.data(broker + 3)}"), cluster.start(broker)
    assert cluster.healthy()
    if FAULT:
        roll(cluster, new)
        cluster.shoal = new
        must(cluster, "raise-version 12"), claim(cluster)
    fill_tiered(cluster, 100, 100), await_cold(cluster, 200)
    cluster.shoal, join = OF_VERSION_11, ",".join(f"{host(copy)}:9093" for copy in (4, 5, 6))
    for copy in 4, 5, 6:
        start_with(cluster, copy, id=copy - 3, join=join)
    assert cluster.tell_seeds(adoption, join).returncode == 0
    await_own_addresses(cluster)
    assert until(40, lambda: cli_at(cluster, 4, "topic delete t --yes").returncode == 0)
    until(60, lambda: not files_of_partition(store)), cluster.end(4, 5, 6)
    assert cluster.leader("t") > 0, "production's topic was deleted"
    read = len(cluster.cli("consume t", seconds=15).stdout.split())
    return (
        read < 200
        and f"production reads {read} of its 200 acknowledged records; {len(files_of_partition(store))} objects are left; {cluster.cli('status').stdout.splitlines()[2]}"
    )


@case(ci=True)
def clone_from_before_the_upgrade_deletes_production_objects(cluster):
    """Production runs on at version 12, and has claimed its store. Clones of its machines from before the upgrade start, with their
    0.4.0, and delete the topic as the guide says. In the control production is not upgraded."""
    return old_clone(cluster, "adopt --moved")


@case
def drill_from_before_the_upgrade_deletes_production_objects(cluster):
    """The same with a plain adoption."""
    return old_clone(cluster, "adopt")


@case(ci=True)
def drills_clients_write_to_production(cluster):
    """The runbook's drill, with every broker restored. A client of the drill writes as soon as `shoal adopt` has returned.
    In the control it waits until the drill lists its own addresses."""
    cluster.grow(3), cluster.create("t", "--partitions 6"), snapshot(cluster), adopt_backups(cluster, 4)
    FAULT or await_own_addresses(cluster)
    writer = Producer({"bootstrap.servers": f"{host(4)}:9092", "log_level": 0})
    [writer.produce("t", "drill", partition=it % 6) for it in range(60)], writer.flush(20)
    said = cli_at(cluster, 4, "events").stdout
    cluster.end(4, 5, 6)
    return (read := cluster.read("t")) and f"production has {len(read)} of the drill's 60 records: {said[-900:]}"


def rehearse_erasure(cluster):
    cluster.grow(3), cluster.create("t", "--partitions 6")
    put_lines(cluster, "t", map(str, range(60))), snapshot(cluster), adopt_backups(cluster, 4)
    FAULT or await_own_addresses(cluster)


@case
def drills_clients_delete_productions_records(cluster):
    """The same with DeleteRecords."""
    rehearse_erasure(cluster)
    admin = AdminClient({"bootstrap.servers": f"{host(4)}:9092", "log_level": 0})
    [it.exception(30) for it in admin.delete_records([TopicPartition("t", it, -1) for it in range(6)]).values()]
    cluster.end(4, 5, 6)
    return (read := len(cluster.read("t"))) < 60 and f"production reads {read} of its 60 acknowledged records"


@case
def forgotten_commit_shows_an_aborted_record(cluster):
    """A transaction over t and a local topic is open in the snapshots. It commits, leaders change, and it is uploaded. All disks go
    back, and it is aborted. In the control no leader changes."""
    store = with_store(cluster, 3, settings=TIERED + " remote.log.copy.disable=true")
    place(cluster, "u", [1, 2, 3])
    begin(first := producer(cluster, "a", **LONG), "half", "t", "u"), snapshot(cluster)
    first.commit_transaction(20), time.sleep(1)
    for _ in range(4 * FAULT):
        cluster.stop(leader := cluster.leader("t")), cluster.start(leader), cluster.healthy()
    must(cluster, "topic set t remote.log.copy.disable=false"), await_cold(cluster, 2), cluster.end(1, 2, 3)
    [(put_back(cluster.data(it), cluster.folder / f"{it}.backup"), cluster.start(it)) for it in (1, 2, 3)]
    assert until(40, lambda: cluster.leader("t") > 0)
    producer(cluster, "a"), claim(cluster), put_lines(cluster, "t", ["later"]), put_lines(cluster, "u", ["later"])
    before = committed_values(cluster, "t")
    must(cluster, "topic set t remote.log.copy.disable=false"), await_cold(cluster, 3)
    after, local = committed_values(cluster, "t"), committed_values(cluster, "u")
    return after != local and f"it was aborted: t read {before} and now reads {after}, and u {local}; {names(store)}"


@case(ci=True)
def claim_of_a_moved_store_forgets_what_is_to_be_set_aside(cluster):
    """Production is recovered from backups at another site, with a copy of the store that is as old as they are. Only the old store
    has the later records, so the claim must fail until they are copied. In the control the copy is up to date."""
    old, new = with_store(cluster, 3), cluster.folder / "new"
    fill_tiered(cluster, 0, 100), await_cold(cluster, 100), snapshot(cluster), shutil.copytree(old, new)
    later = fill_tiered(cluster, 100, 100)
    await_cold(cluster, 200), cluster.end(1, 2, 3), [cluster.wipe(it) for it in (1, 2, 3)], adopt_backups(cluster, 1)
    assert until(40, lambda: "lacks committed records" in cluster.cli("losses").stdout)
    FAULT or shutil.copytree(old, new, dirs_exist_ok=True)
    cluster.environment["SHOAL_OBJECT_STORE"] = str(new)
    for it in 1, 2, 3:
        cluster.stop(it), cluster.start(it), until(20, lambda it=it: cluster.http(it, "/readyz")), time.sleep(2)
    if FAULT and until(20, lambda: "wait to be set aside" in cluster.cli("store claim --yes", seconds=40).stderr):
        assert "have been set aside" not in cluster.events()
        shutil.copytree(old, new, dirs_exist_ok=True)
    said = claim(cluster).splitlines()[-1]
    shutil.rmtree(old), time.sleep(8)
    kept = b"".join(it.read_bytes() for it in new.glob("*/set-aside/**/*") if it.is_file())
    events = [it for it in cluster.events().splitlines() if "have been set aside" in it]
    return (
        lost := sum(it.encode() not in kept for it in later)
    ) and f"{lost} acknowledged records are nowhere: {said} {events}"


@case
def survivor_serves_after_an_adoption(cluster):
    """All voters are restored from backups. The adoption fences the one other broker, which has run throughout."""
    cluster.grow(3), cluster.grow(4), place(cluster, "t", [4]), put_lines(cluster, "t", ["before"]), snapshot(cluster)
    cluster.end(1, 2, 3), [cluster.wipe(it) for it in (1, 2, 3)], adopt_backups(cluster, 1)
    assert until(20, lambda: "known only from a backup" in cluster.events()), cluster.events()
    assert until(30, lambda: cluster.leader("t") == 4), cluster.cli("status").stdout
    put_lines(cluster, "t", ["after"])
    return (read := committed_values(cluster, "t")) != ["before", "after"] and f"t reads {read}"
