"""P7, P42, T5. Disks or metadata go back under a tiered topic, while its store remembers all that was uploaded."""

import re
import subprocess
from collections.abc import Sequence
from pathlib import Path

from doors import do
from rig import FAULT, Cluster, case
from shoal_rig.disk import put_back
from shoal_rig.shell import sh, until
from tiers import TIERED, await_cold, fill, with_store
from transactions import committed_values, move, unless_read

Verdict = str | bool | None
ALL = range(1, 7)


def start(cluster: Cluster, brokers: Sequence[int]) -> None:
    for broker in brokers:
        cluster.start(broker)


def take_snapshots(cluster: Cluster) -> None:
    cluster.end(*ALL)
    for broker in ALL:
        sh(f"cp -a --sparse=always {cluster.data(broker)} {cluster.data(broker)}.old")
    start(cluster, ALL)
    assert cluster.healthy(60)


def go_back(cluster: Cluster, part: str) -> None:
    """Leaves every broker down."""
    cluster.end(*ALL)
    for broker in ALL if FAULT else ():
        put_back(cluster.data(broker) / part, Path(f"{cluster.data(broker)}.old") / part)


def upload(cluster: Cluster, first_value: int, count: int, end: int) -> list[str]:
    values: list[str] = fill(cluster, first_value, count)
    await_cold(cluster, end)
    return values


def set_aside(cluster: Cluster) -> set[str]:
    files = [*cluster.folder.glob("store/*/set-aside/*/0/*"), *cluster.folder.glob("?/logs/set-aside.*")]
    printed = (subprocess.run([cluster.shoal, "losses", "read", it], text=True, capture_output=True) for it in files)
    return {value for it in printed for value in re.findall(r"\d{200}", it.stdout)}


def unless_kept(cluster: Cluster, values: list[str]) -> Verdict:
    """Each must be served, or else be set aside with an alarm."""

    def unserved() -> set[str]:
        return set(values) - set(committed_values(cluster, "t"))

    def headline() -> str:
        return str(cluster.cli("status").stdout[:8])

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
    start(cluster, ALL)
    if not store_is_away and (wrong := unless_kept(cluster, kept + forgotten)):
        return wrong
    later = fill(cluster, 2000, 100)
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
    start(cluster, ALL)
    if FAULT and not until(40, lambda: "loss alarm" in cluster.cli("status").stdout):
        return f"there is no alarm, and {len(committed_values(cluster, 't'))} of 40 records are served"
    assert until(30, lambda: cluster.cli(f"topic set t {TIERED}").returncode == 0)
    verdict: Verdict = unless_read(cluster, "t", values)
    return verdict


def lose_every_copy(cluster: Cluster) -> None:
    cluster.end(4, 5, 6)
    cluster.reboot(4, 5, 6)
    for broker in 4, 5, 6:
        sh(f"rm -r {cluster.data(broker)}/logs")
    start(cluster, (4, 5, 6))
    assert until(60, lambda: cluster.cli("force-leader --yes") and cluster.leader("t") > 0)


@case
def given_up_uploads_are_never_served(cluster: Cluster) -> Verdict:
    """Forgotten objects share their offsets with new ones. Then every copy is lost, and for a while the new objects are."""
    store = with_store(cluster, 6, replicas=(4, 5, 6))
    values = upload(cluster, 0, 20, 20)
    take_snapshots(cluster)
    forgotten = upload(cluster, 1000, 20, 40) + upload(cluster, 1020, 20, 60)
    go_back(cluster, ".")
    old = set(store.glob("*/*/0/*"))
    start(cluster, ALL)
    values += forgotten * (not FAULT)
    values += upload(cluster, 2000, 40, len(values) + 40)
    new = {path: path.read_bytes() for path in set(store.glob("*/*/0/*")) - old}
    values += upload(cluster, 3000, 20, len(values) + 20)
    for path in new:
        path.unlink()
    lose_every_copy(cluster)
    values += fill(cluster, 4000, 5)
    if FAULT and (served := set(forgotten) & set(committed_values(cluster, "t"))):
        return f"{len(served)} records that were given up are served in the place of acknowledged ones"
    for path, data in new.items():
        path.write_bytes(data)
    verdict: Verdict = unless_read(cluster, "t", values)
    return verdict
