"""Objects that are erased, starts and configs that are recalled, and drills that share a store."""

import re
import signal
import time

from deeds_and_alarms import adopt_backups, cli_at
from old_data import EARLIEST, Relay, files_of_partition, offset_at, tier
from operating import at_broker, must, take_over
from quorums import place, put, voters
from rig import FAULT, case, host
from rolling import LAST_RELEASE, old_cluster, roll
from shoal_rig.codec import batch_of
from shoal_rig.shell import sh, until
from suspected import go_back, take_snapshots
from tiers import await_cold, fill, local_start, with_store
from tiers_after_disasters import start


def delete_the_secret(cluster):
    store = with_store(cluster, 3, settings="remote.storage.enable=true local.retention.ms=4000")
    must(cluster, "settings set erasure.deadline.ms=30000")
    assert put(cluster, "t", batch_of([(b"k", b"the-secret"), (b"k", b"what-stays")]))
    FAULT or await_cold(cluster, 2)
    cluster.delete_records("t", 1), await_cold(cluster, 2)
    assert offset_at(cluster, EARLIEST) == (0, 1)
    return store


def secret_left_in(cluster, store):
    time.sleep(90)
    assert cluster.read("t") == ["what-stays"]
    held = [it.name[:24] for it in files_of_partition(store) if b"the-secret" in it.read_bytes()]
    return held and f"after three times the deadline the deleted record is in the object {held[0]}"


@case
def record_deleted_before_its_upload_is_never_erased(cluster):
    """DeleteRecords cuts a batch that is uploaded just afterwards. In the control it is uploaded first."""
    return secret_left_in(cluster, delete_the_secret(cluster))


@case
def older_object_keeps_records_before_its_base(cluster):
    """The same in the last release, which is then upgraded. In the control the batch is uploaded first."""
    new, cluster.shoal = cluster.shoal, LAST_RELEASE
    store = delete_the_secret(cluster)
    cluster.shoal = new
    roll(cluster, new), must(cluster, "raise-version 11")
    return secret_left_in(cluster, store)


@case
def recalled_start_deletes_records_of_a_later_history(cluster):
    """Broker 1 misses a DeleteRecords, takes over, and is written to. Broker 3 returns late. The control has no DeleteRecords."""
    store = with_store(cluster, 3)
    fill(cluster, 0, 100), await_cold(cluster, 100), cluster.end(1)
    must(cluster, "topic set t remote.log.copy.disable=true"), fill(cluster, 100, 60)
    if FAULT:
        cluster.delete_records("t", 150)
    time.sleep(3), cluster.end(2, 3), cluster.start(1), take_over(cluster, 1)
    assert until(40, lambda: cluster.cli("force-leader --yes").returncode == 0 and cluster.leader("t") == 1)
    cluster.wipe(2), cluster.start(2), time.sleep(3)
    values = fill(cluster, 1000, 100)
    advice = until(60, lambda: re.search(r"(\S+/owner/given-to-[\d-]+)", cluster.cli("status").stdout))
    (store / advice[1]).touch()
    assert until(60, lambda: (cluster.cli("losses acknowledge"), time.sleep(1)) and local_start(cluster) == 200)
    cluster.delete_records("t", 100)
    assert cluster.read("t") == values
    cluster.start(3), time.sleep(15)
    must(cluster, "topic set t retention.ms=-1"), time.sleep(5)
    missing = set(values) - set(cluster.read("t"))
    return (
        missing
        and f"{len(missing)} of 100 acknowledged records are gone: the start is {offset_at(cluster, EARLIEST)[1]}"
    )


@case
def drill_that_starts_before_the_first_upload_deletes_production_objects(cluster):
    """Production runs the last release, and has uploaded nothing yet when a drill adopts its backups. In the control it has."""
    new, cluster.shoal = cluster.shoal, LAST_RELEASE
    with_store(cluster, 3), cluster.end(1, 2, 3, how=signal.SIGTERM)
    for broker in 1, 2, 3:
        sh(f"cp -a {cluster.data(broker)} {cluster.data(broker)}.backup"), cluster.start(broker)
    assert cluster.healthy()
    early = 0 if FAULT else 1
    fill(cluster, 0, early), await_cold(cluster, early)
    cluster.shoal = new
    adopt_backups(cluster, 4), time.sleep(10)
    cluster.running[1] = cluster.running.pop(1)
    fill(cluster, early, 200 - early), await_cold(cluster, 200)
    assert until(40, lambda: cli_at(cluster, 4, "topic delete t --yes").returncode == 0)
    time.sleep(20), cluster.end(4, 5, 6)
    read = len(cluster.cli("consume t", seconds=15).stdout.split())
    return read < 200 and f"production reads {read} of its 200 acknowledged records"


@case
def witness_of_a_repeated_term_raises_no_alarm(cluster):
    """The voters go back to snapshots from before an election, and decide more than they lost. Then a witness returns."""
    cluster.grow(3), cluster.grow(4), place(cluster, "t", [4], 20_000), must(cluster, "topic set t segment.ms=1000")
    assert until(20, lambda: voters(cluster, 1) == {1, 2, 3})
    time.sleep(3), take_snapshots(cluster, [1, 2, 3])
    if FAULT:
        cluster.end(1, 2, 3, 4), start(cluster, [1, 2, 3, 4])
        assert cluster.healthy()
    must(cluster, "topic set t retention.ms=-1"), fill(cluster, 0, 100)
    time.sleep(3), cluster.end(1, 2, 3, 4), go_back(cluster, [1, 2, 3]), start(cluster, [1, 2, 3])
    assert until(30, cluster.controller)
    cluster.create("busy")
    for number in range(60):
        must(cluster, f"topic set busy retention.ms={10**9 + number}")
    cluster.start(4), time.sleep(45)
    left = len(cluster.cli("consume t", seconds=10).stdout.split())
    return left < 100 and f"{left} of 100 records are left: {cluster.cli('status').stdout.splitlines()[0]}"


@case
def erasure_that_cannot_delete_copies_without_end(cluster):
    """The store refuses deletions while an object is cut."""
    store = Relay(cluster)
    cluster.grow(3), place(cluster, "t", [1, 2, 3]), must(cluster, "settings set erasure.deadline.ms=30000")
    fill(cluster, 0, 100), tier(cluster), await_cold(cluster, 100)
    (folder,) = {it.parent for it in files_of_partition(store.folder)}
    before = len(files_of_partition(store.folder))

    def refuse(piece):
        if FAULT and re.match(rb"DELETE |POST \S+\?delete", piece):
            raise OSError

    store.before = refuse
    cluster.delete_records("t", 1), time.sleep(100)
    assert len(cluster.read("t")) == 99
    after = len(list(folder.iterdir()))
    return after > before + 1 and f"{before} objects have become {after}"


@case
def stop_before_the_raise_is_not_believed(cluster):
    """A broker is stopped cleanly to move its folder, and the cluster version is raised meanwhile."""
    old_cluster(cluster, 4, LAST_RELEASE), place(cluster, "one", [4]), must(cluster, "produce one", "v\n")
    roll(cluster, cluster.shoal, [1, 2, 3, 4])
    FAULT or must(cluster, "raise-version 11")
    time.sleep(2), cluster.stop(4), must(cluster, "raise-version 11")
    sh(f"cd {cluster.folder} && cp -a 4 new && rm -r 4 && mv new 4"), cluster.start(4)
    return not cluster.healthy(20) and "it needs an operator: " + cluster.cli("status").stdout.splitlines()[2]


@case
def clone_uploads_into_productions_store(cluster):
    """A clone starts beside its running original, and is written to at once. In the control that is 30 s later."""
    with_store(cluster, 3), fill(cluster, 0, 100), await_cold(cluster, 100), cluster.end(1, 2, 3, how=signal.SIGTERM)
    for broker in 1, 2, 3:
        sh(f"cp -a {cluster.data(broker)} {cluster.data(broker + 3)}"), cluster.start(broker)
    assert cluster.healthy() and not time.sleep(28)
    join = ",".join(f"{host(copy)}:9093" for copy in (4, 5, 6))
    for copy in 4, 5, 6:
        cluster.harm(copy), cluster.start(copy, id=copy - 3, join=join)
    assert cluster.tell_seeds("adopt --moved", join).returncode == 0
    time.sleep(0 if FAULT else 30)
    assert at_broker(cluster, 4, "produce t", "drill\n" * 50).returncode == 0
    time.sleep(10), cluster.end(4, 5, 6)
    fill(cluster, 100, 100), await_cold(cluster, 200), cluster.delete_records("t", 190), time.sleep(5)
    status = cluster.cli("status").stdout
    return "loss alarm" in status and f"production has lost nothing, and says: {status.splitlines()[0]}"


def voters_go_back_beside_a_paused_broker(cluster):
    cluster.grow(3), cluster.grow(4), place(cluster, "t", [4])
    assert until(20, lambda: voters(cluster, 1) == {1, 2, 3})
    time.sleep(3), take_snapshots(cluster, [1, 2, 3])
    must(cluster, "topic set t retention.ms=-1"), fill(cluster, 0, 100), time.sleep(3)
    (paused := cluster.running.pop(4)).send_signal(signal.SIGSTOP)
    cluster.end(1, 2, 3), go_back(cluster, [1, 2, 3]), start(cluster, [1, 2, 3])
    assert until(30, cluster.controller)
    time.sleep(8), paused.send_signal(signal.SIGCONT)
    cluster.running = {4: paused} | cluster.running
    time.sleep(3), cli_at(cluster, 1, "losses acknowledge"), place(cluster, "later", [1, 2, 3])
    return paused


def unless_it_rejoins(cluster, seconds):
    if not until(seconds, lambda: "later" in cli_at(cluster, 4, "topic list").stdout and cluster.http(4, "/readyz")):
        said = cli_at(cluster, 4, "status").stdout.splitlines()[0]
        cluster.end(4), cluster.start(4)
        assert until(30, lambda: len(cluster.read("t")) == 100), "a restart does not help"
        return f"after {seconds} s, and until it is restarted, broker 4 says: {said}"


@case
def paused_broker_does_not_follow_voters_that_went_back(cluster):
    """The voters lose power and return from snapshots, while a broker without a vote is paused. It has a supervisor."""
    paused, deadline = voters_go_back_beside_a_paused_broker(cluster), time.monotonic() + 60
    if until(10, lambda: paused.poll() is not None):  # as its supervisor would
        assert paused.returncode and "the voters have lost decisions" in (cluster.folder / "4.log").read_text()
        cluster.start(4)
        assert until(30, lambda: len(cluster.read("t")) == 100), "records are lost"
    return unless_it_rejoins(cluster, int(deadline - time.monotonic()))
