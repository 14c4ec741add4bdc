"""Disks or metadata go back under a tiered topic, while its store remembers all."""

import re
import subprocess
import time
from pathlib import Path

from shoal_rig.codec import batch, crc32c, pack
from shoal_rig.disk import put_back
from shoal_rig.shell import sh, until
from support.commands import do, headline, must
from support.machines import start_all, take_over
from support.placement import move
from support.requests import EARLIEST, local_start, offset_at_time, put
from support.rig import FAULT, Cluster, case
from support.stock_clients import pour
from support.tiering import (
    TIERED,
    await_cold,
    claim,
    files_of_partition,
    fill_tiered,
    lose_every_copy,
    upload,
    with_store,
)
from support.transactions import begin, committed_values, producer, unless_read

Verdict = str | bool | None
ALL = range(1, 7)


@case
def recalled_start_deletes_records_of_a_later_history(cluster):
    """Broker 1 misses a DeleteRecords, takes over, and is written to. Broker 3 returns late. The control has no DeleteRecords."""
    with_store(cluster, 3)
    fill_tiered(cluster, 0, 100), await_cold(cluster, 100), cluster.end(1)
    must(cluster, "topic set t remote.log.copy.disable=true"), fill_tiered(cluster, 100, 60)
    if FAULT:
        cluster.delete_records("t", 150)
    time.sleep(3), cluster.end(2, 3), cluster.start(1), take_over(cluster, 1)
    assert until(40, lambda: cluster.cli("force-leader --yes").returncode == 0 and cluster.leader("t") == 1)
    cluster.wipe(2), cluster.start(2), time.sleep(3)
    values = fill_tiered(cluster, 1000, 100)
    claim(cluster)
    assert until(60, lambda: (cluster.cli("losses acknowledge"), time.sleep(1)) and local_start(cluster) == 200)
    cluster.delete_records("t", 100)
    assert cluster.read("t") == values
    cluster.start(3), time.sleep(15)
    must(cluster, "topic set t retention.ms=-1"), time.sleep(5)
    missing = set(values) - set(cluster.read("t"))
    return (
        missing
        and f"{len(missing)} of 100 acknowledged records are gone: the start is {offset_at_time(cluster, EARLIEST)[1]}"
    )


@case
def uploaded_records_are_given_up(cluster):
    """One byte changes in the only local copy of records that the store has. The operator does what the status says.
    In the end the local copies go, and all is read from the store."""
    store = with_store(cluster, 3, replicas=[1], settings="remote.storage.enable=true segment.ms=2000")
    pour(cluster, "t", 3000, 10_000), time.sleep(25)
    wanted = b"secret-500 "
    assert any(wanted in it.read_bytes() for it in files_of_partition(store)), "the record was not uploaded"
    local = [*cluster.data(1).glob("logs/*.log"), *cluster.data(1).glob("logs/journal-shared-*")]
    assert (holders := [it for it in local if wanted in it.read_bytes()]), "the record is in no segment"
    for path in holders * FAULT:
        with open(path, "r+b") as file:
            file.seek(file.read().find(wanted)), file.write(b"X")
    committed_values(cluster, "t")
    if is_advised := until(30, lambda: "unclean.record.skip.enable" in cluster.cli("status").stdout):
        cluster.cli("topic set t unclean.record.skip.enable=true"), time.sleep(10)
    do(cluster, "topic set t local.retention.ms=1000 unclean.record.skip.enable=false"), await_cold(cluster, 3000)
    lost = 3000 - len(committed_values(cluster, "t"))
    advice = ", after the status said that no copy has them" * bool(is_advised)
    return lost and f"{lost} records that the store holds are skipped for good{advice}"


def take_snapshots(cluster: Cluster) -> None:
    cluster.end(*ALL)
    for broker in ALL:
        sh(f"cp -a --sparse=always {cluster.data(broker)} {cluster.data(broker)}.old")
    start_all(cluster, ALL)
    assert cluster.healthy(60)


def go_back(cluster: Cluster, part: str) -> None:
    """Leaves every broker down."""
    cluster.end(*ALL)
    for broker in ALL if FAULT else ():
        put_back(cluster.data(broker) / part, Path(f"{cluster.data(broker)}.old") / part)


@case
def old_metadata_serves_deleted_records_from_the_store(cluster):
    """P53, N61. DeleteRecords takes five records of a tiered topic. All metadata then goes back, and every log is whole."""
    with_store(cluster, 6)
    values = upload(cluster, 0, 60, 50)
    take_snapshots(cluster), cluster.delete_records("t", 5)
    assert until(10, lambda: cluster.read("t") == values[5:])
    time.sleep(3), go_back(cluster, "metadata"), start_all(cluster, ALL)
    read = until(40, lambda: cluster.read("t")) or []
    return values[0] in read and f"the deleted records are served again: {time.sleep(5) or headline(cluster)}"


@case
def given_up_twin_is_served_for_a_lost_object(cluster):
    """T10, P11. Every disk goes back, and records of the same size and time take the offsets of a forgotten object. Then every
    copy is lost, and the new object too. In the control the new records are a byte longer."""
    store, now = with_store(cluster, 6, replicas=(4, 5, 6)), int(time.time())

    def upload(value, end):
        records = bytearray(batch(b"k", value * 50, 20))
        records[27:43] = pack("qq", 1000 * now, 1000 * now)
        records[17:21] = pack("I", crc32c(records[21:]))
        assert put(cluster, "t", bytes(records), 60)
        await_cold(cluster, end)

    upload(b"one.", 20), take_snapshots(cluster), upload(b"gone", 40), cluster.end(*ALL)
    for broker in ALL:
        put_back(cluster.data(broker), Path(f"{cluster.data(broker)}.old"))
    old = set(store.glob("*/*/0/*"))
    start_all(cluster, ALL), upload(b"kept" if FAULT else b"kept.", 40)
    new = set(store.glob("*/*/0/*")) - old
    upload(b"last", 60)
    for path in new:
        path.unlink()
    lose_every_copy(cluster)
    served = until(20, lambda: cluster.cli("consume t --from 20", seconds=8).stdout.split().count("gone" * 50))
    return served and f"{served} records that were given up are served at the offsets of acknowledged ones"


@case(ci=True)
def store_outlasts_every_disk(cluster):
    """What was uploaded is read as before, without what was deleted or aborted, and its offsets are not used again."""
    with_store(cluster, 6, replicas=(4, 5, 6))
    values, writer = fill_tiered(cluster, 0, 50), producer(cluster, "a")
    begin(writer, "never", "t"), writer.abort_transaction(20)
    values += fill_tiered(cluster, 50, 50)
    await_cold(cluster, 102), cluster.delete_records("t", 7)
    if FAULT:
        cluster.end(4, 5, 6), cluster.reboot(4, 5, 6)
        for broker in 4, 5, 6:
            cluster.wipe(broker)
        for broker in 4, 5, 6:
            cluster.start(broker)
        assert until(60, lambda: cluster.cli("force-leader --yes") and cluster.leader("t") > 0), cluster.cli(
            "status"
        ).stdout
    values += fill_tiered(cluster, 100, 20)
    return unless_read(cluster, "t", values[7:])


def set_aside(cluster: Cluster) -> set[str]:
    files = [*cluster.folder.glob("store/*/set-aside/*/0/*"), *cluster.folder.glob("?/logs/set-aside.*")]
    printed = (subprocess.run([cluster.shoal, "losses", "read", it], text=True, capture_output=True) for it in files)
    return {value for it in printed for value in re.findall(r"\d{200}", it.stdout)}


def unless_kept(cluster: Cluster, values: list[str]) -> Verdict:
    """Each must be served, or else be set aside with an alarm once the store is claimed."""

    def unserved() -> set[str]:
        return set(values) - set(committed_values(cluster, "t"))

    def headline() -> str:
        return str(cluster.cli("status").stdout[:8])

    claim(cluster)
    if not until(40, lambda: unserved() <= set_aside(cluster)):
        return f"{len(unserved() - set_aside(cluster))} uploaded records are neither served nor set aside: {headline()}"
    return bool(unserved()) and headline() == "Healthy." and "records are set aside with no alarm"


def forget_uploads(cluster: Cluster, before: int, part: str, replicas: list[int], store_is_away: bool) -> Verdict:
    """The partition then goes on at the same offsets, and its start passes them."""
    store, away = with_store(cluster, 6), cluster.folder / "away"
    kept = upload(cluster, 0, before, before)
    take_snapshots(cluster)
    move(cluster, "t", replicas)
    forgotten = upload(cluster, 1000, 30, before + 30) + upload(cluster, 1030, 30, before + 60)
    go_back(cluster, part)
    if store_is_away:
        store.rename(away)
    start_all(cluster, ALL)
    if not store_is_away and (wrong := unless_kept(cluster, kept + forgotten)):
        return wrong
    later = fill_tiered(cluster, 2000, 100)
    if FAULT:
        cluster.delete_records("t", before + 80)
    if store_is_away:
        cluster.end(leader := cluster.leader("t"))
        away.rename(store)
        cluster.start(leader)
    await_cold(cluster, before + 100)
    return unless_kept(cluster, forgotten) or unless_read(
        cluster, "t", later[80:] if FAULT else kept + forgotten + later
    )


@case
def uploads_outlast_a_forgotten_move(cluster: Cluster) -> Verdict:
    """All metadata goes back to before the partition moved to other brokers."""
    return forget_uploads(cluster, 30, "metadata", [4, 5, 6], store_is_away=False)


@case
def uploads_outlast_snapshots_of_an_empty_topic(cluster: Cluster) -> Verdict:
    """Every disk goes back, so no broker remembers that it was ever written to."""
    return forget_uploads(cluster, 0, ".", [1, 2, 3], store_is_away=False)


@case
def forgotten_uploads_outlast_a_deletion(cluster: Cluster) -> Verdict:
    """Every disk goes back. The store returns only once the start has passed its objects, and the leader has died."""
    return forget_uploads(cluster, 30, ".", [4, 5, 6], store_is_away=True)


@case
def forgotten_tiering_raises_an_alarm(cluster: Cluster) -> Verdict:
    """All metadata goes back to before the topic was tiered, so its trimmed records pass for deleted ones."""
    with_store(cluster, 6, settings="")
    take_snapshots(cluster)
    do(cluster, f"topic set t {TIERED}")
    values = upload(cluster, 0, 40, 40)
    go_back(cluster, "metadata")
    start_all(cluster, ALL)
    if FAULT and not until(40, lambda: "loss alarm" in cluster.cli("status").stdout):
        return f"there is no alarm, and {len(committed_values(cluster, 't'))} of 40 records are served"
    assert until(30, lambda: cluster.cli(f"topic set t {TIERED}").returncode == 0)
    verdict: Verdict = unless_read(cluster, "t", values)
    return verdict


@case
def given_up_uploads_are_never_served(cluster: Cluster) -> Verdict:
    """Forgotten objects share their offsets with new ones. Then every copy is lost, and for a while the new objects are."""
    store = with_store(cluster, 6, replicas=(4, 5, 6))
    values = upload(cluster, 0, 20, 20)
    take_snapshots(cluster)
    forgotten = upload(cluster, 1000, 20, 40) + upload(cluster, 1020, 20, 60)
    go_back(cluster, ".")
    old = set(store.glob("*/*/0/*"))
    start_all(cluster, ALL)
    values += forgotten * (not FAULT)
    values += upload(cluster, 2000, 40, len(values) + 40)
    new = {path: path.read_bytes() for path in set(store.glob("*/*/0/*")) - old}
    values += upload(cluster, 3000, 20, len(values) + 20)
    for path in new:
        path.unlink()
    lose_every_copy(cluster)
    values += fill_tiered(cluster, 4000, 5)
    if FAULT and (served := set(forgotten) & set(committed_values(cluster, "t"))):
        return f"{len(served)} records that were given up are served in the place of acknowledged ones"
    for path, data in new.items():
        path.write_bytes(data)
    verdict: Verdict = unless_read(cluster, "t", values)
    return verdict
