"""The procedures that docs/guides/runbook.md gives in prose, followed to the letter."""

import re
import shutil
import subprocess
import time

from shoal_rig.codec import batch
from shoal_rig.shell import sh, until
from support.batches import FILLER, ONE, named
from support.commands import cli_at, copies, status
from support.disks import fail_reads, files_with, flip, grow_with_bad_reads, push_out_of_memory
from support.machines import start_with
from support.placement import place
from support.requests import put, read_until, voters
from support.rig import case, hundred_records, lost


def is_whole(cluster, written, seconds=60):
    """What is wrong, if the cluster is not Healthy with all its records and taking more."""
    if not until(seconds, lambda: cluster.healthy(5)):
        return f"it is not Healthy: {' '.join(cluster.cli('status').stdout.split()[:90])}"
    return lost(cluster, "t", written) or not put(cluster, "t", ONE) and "it takes no writes"


@case
def runbook_rack_replaced(cluster):
    """A lost rack, and P69: "if the rack will not return, start new brokers in a new rack and drain the old ids"."""
    cluster.grow(6), cluster.create("t"), cluster.create("wide", "--partitions 24")
    assert put(cluster, "t", batch(b"k", b"v", 100)) and until(20, lambda: len(voters(cluster, 6)) == 5)
    cluster.end(1, 4), time.sleep(5)
    start_with(cluster, 7, rack="new"), start_with(cluster, 8, rack="new"), time.sleep(5)
    for broker in (1, 4):
        if (ran := cluster.cli(f"drain {broker}")).returncode:
            return f"shoal drain {broker}: {ran.stdout} {ran.stderr}"
    racks = [{"new" if broker > 6 else broker % 3 for broker in it} for it in copies(cluster, "wide")]
    forgotten = until(60, lambda: {it["id"] for it in status(cluster)["brokers"]} == set(cluster.running))
    return (
        is_whole(cluster, 100)
        or (not forgotten or min(map(len, racks)) < 3)
        and f"the old ids are forgotten: {forgotten}; the racks are {racks}"
    )


@case
def runbook_seed_drained(cluster):
    """Adding and draining: a join address is drained and stopped, the others name another, and all restart."""
    hundred_records(cluster), cluster.grow(4)
    assert cluster.cli("drain 1").returncode == 0
    cluster.stop(1)
    if not until(60, lambda: len(status(cluster)["brokers"]) == 3):
        return "it is not forgotten after a minute"
    cluster.size = 3
    cluster.end(2, 3, 4)
    for broker in (2, 3, 4):
        start_with(cluster, broker, join=",".join(f"{cluster.network}.{seed}:9093" for seed in (2, 3, 4)))
    return is_whole(cluster, 100)


@case
def runbook_single_copy_gone(cluster):
    """A disk that was not mounted: a topic with a single copy waits, and once forced "goes on from what is left"."""
    cluster.grow(3), place(cluster, "t", [3])
    assert put(cluster, "t", batch(b"k", b"v", 100))
    cluster.stop(3), cluster.wipe(3), cluster.start(3), time.sleep(8)
    if cluster.cli("status").returncode != 4 or cluster.write("t", ONE):
        return "the partition does not wait"
    cluster.cli("force-leader --yes"), time.sleep(3)
    if cluster.cli("status").returncode != 3:
        return "after the override it is not Degraded"
    cluster.cli("losses acknowledge")
    return is_whole(cluster, 0)


def set_aside(cluster, *brokers):
    """The lines that `shoal losses read` prints."""
    files = [file for broker in brokers for file in cluster.data(broker).glob("logs/set-aside.*")]
    return subprocess.run([cluster.shoal, "losses", "read", *files], text=True, capture_output=True).stdout


@case
def runbook_voters_restored(cluster):
    """Most voters were restored from a backup: "Stop it, move its `metadata` folder away, and start it again"."""
    hundred_records(cluster)
    cluster.end(1, 2, 3)
    [sh(f"cp -a {cluster.data(broker)} {cluster.folder}/{broker}.backup") for broker in (1, 2)]
    [cluster.start(broker) for broker in (1, 2, 3)]
    assert cluster.healthy()
    cluster.create("later"), cluster.cli("produce later", "forgotten\n"), time.sleep(2), cluster.end(1, 2, 3)
    for broker in (1, 2):
        cluster.wipe(broker), (cluster.folder / f"{broker}.backup").rename(cluster.data(broker)), cluster.start(broker)
    forked = until(30, cluster.controller) and [cluster.create(f"other{n}") for n in range(3)]
    cluster.start(3), time.sleep(15)
    if forked and not cluster.healthy(1):
        cluster.end(3), (cluster.data(3) / "metadata").rename(cluster.folder / "away"), cluster.start(3), time.sleep(15)
    if cluster.read("later") != ["forgotten"] and not until(
        30, lambda: "forgotten" in set_aside(cluster, 3) and status(cluster)["losses"]["open"]
    ):
        return "the forgotten topic's record is neither served, nor set aside with an alarm"
    cluster.cli("losses acknowledge")
    return is_whole(cluster, 100)


@case
def runbook_metadata_gone(cluster):
    """The metadata is gone on every broker. The old logs are set aside, and (P79) written again through `shoal produce`."""
    cluster.grow(3), cluster.create("t")
    lines = "".join(f"key{n % 7}:invoice {n}\n" for n in range(500))
    assert cluster.cli("produce t -s :", lines).returncode == 0
    cluster.end(1, 2, 3)
    for broker in (1, 2, 3):
        (
            shutil.rmtree(cluster.data(broker) / "metadata"),
            sh(f"rm {cluster.data(broker)}/logs/id.cluster.*"),
            cluster.start(broker),
        )
    cluster.found()
    if not until(60, lambda: set_aside(cluster, 1) and status(cluster)["losses"]["open"]):
        return "nothing was set aside with an alarm"
    cluster.create("t"), time.sleep(5), cluster.cli("losses acknowledge")
    sh(
        f"{cluster.shoal} losses read -s : {cluster.data(1)}/logs/set-aside.* | {cluster.shoal} produce t -s : --bootstrap {cluster.network}.1:9092"
    )
    return cluster.cli("consume t -s :").stdout != lines and "what was written again differs" or is_whole(cluster, 500)


@case
def runbook_name_is_held(cluster):
    """A name that is held: its brokers are stopped, so it is reused by `unclean.topic.recreation.enable`, with an alarm."""
    cluster.grow(5), until(20, lambda: len(voters(cluster, 5)) == 5), place(cluster, "t", [4, 5])
    assert put(cluster, "t", batch(b"k", b"old", 100))
    cluster.end(4, 5), time.sleep(6)
    assert cluster.cli("topic delete t --yes").returncode == 0
    if cluster.cli("topic create t").returncode == 0 or not re.search("4.*5", cluster.cli("status").stdout):
        return "the name was not held"
    steps = [
        "settings set unclean.topic.recreation.enable=true",
        "topic create t",
        "settings unset unclean.topic.recreation.enable",
    ]
    if any(cluster.cli(words).returncode for words in steps) or not status(cluster)["losses"]["open"]:
        return "the steps failed, or raised no alarm"
    cluster.start(4), cluster.start(5), time.sleep(8), cluster.cli("losses acknowledge")
    return is_whole(cluster, 0) or "old" in cluster.read("t") and "the old records are back"


@case
def runbook_damage_everywhere(cluster):
    """A damaged copy: no copy can read a record, so the operator gives it up. Then a disk is replaced."""
    cluster.grow(3), cluster.create("t")
    assert put(cluster, "t", FILLER) and put(cluster, "t", named("spoilt"))
    (
        push_out_of_memory(cluster, "t"),
        push_out_of_memory(cluster, "t"),
        time.sleep(40),
    )  # for a checkpoint, so that the journal is not needed
    for broker in (1, 2, 3):
        flip(cluster, broker, "spoilt")
    if not until(90, lambda: read_until(cluster, "t", 802, 1) < 802 and status(cluster)["losses"]["open"]):
        return "no alarm names the damage"
    if read_until(cluster, "t", 802, 20, offset=2) < 802:
        return "the records behind the damage are not served"
    assert cluster.cli("topic set t unclean.record.skip.enable=true").returncode == 0
    if not until(60, lambda: cluster.cli("losses acknowledge") and cluster.healthy(2) and not lost(cluster, "t", 801)):
        return f"the record is not skipped: {cluster.cli('status').stdout[:400]}"
    cluster.cli("topic set t unclean.record.skip.enable=false")
    cluster.stop(leader := cluster.leader("t")), cluster.wipe(leader), cluster.start(leader)
    return is_whole(cluster, 801)


@case
def runbook_two_empty_disks(cluster):
    """A lost majority: "It is needed too if two brokers of three have come back with empty disks". The cluster's id is pinned."""
    hundred_records(cluster)
    cluster.environment["SHOAL_CLUSTER_ID"] = re.search(r"cluster +([-\w]{36})", cluster.cli("status").stdout)[1]
    (
        cluster.end(1, 2, 3),
        cluster.wipe(2),
        cluster.wipe(3),
        [cluster.start(broker) for broker in (1, 2, 3)],
        time.sleep(10),
    )
    if not (term := until(30, lambda: re.search(r"--take-over (\d+)", cli_at(cluster, 1, "status").stdout))):
        return f"status names no term: {cli_at(cluster, 1, 'status').stdout[:400]}"
    cluster.stop(1), start_with(cluster, 1, take_over=term[1])
    if not until(60, cluster.controller):
        return "the survivor does not take over"
    until(20, lambda: "No leader for" in cluster.cli("status").stdout), cluster.cli("force-leader --yes"), time.sleep(5)
    cluster.cli("losses acknowledge")
    if (
        wrong := is_whole(cluster, 100)
        or not until(30, lambda: len(voters(cluster, 1)) == 3)
        and "the others do not become voters"
    ):
        return wrong
    time.sleep(2), cluster.end(1)
    return not put(cluster, "t", ONE) and "the cluster still depends on the broker that took over"


@case
def runbook_drained_to_one(cluster):
    """Adding and draining: a cluster of three is drained down to one broker, which restarts once it has forgotten the others."""
    cluster.grow(3), cluster.create("t", "--partitions 1 --copies 1")
    assert put(cluster, "t", batch(b"k", b"v", 100))
    for broker in (3, 2):
        if (ran := cluster.cli(f"drain {broker}")).returncode:
            return f"shoal drain {broker}: {ran.stdout} {ran.stderr}"
        cluster.stop(broker)
    if not until(90, lambda: len(status(cluster).get("brokers", [])) == 1):
        return f"the others are not forgotten: {cluster.cli('status').stdout[:400]}"
    cluster.size = 1
    cluster.stop(1), cluster.reboot(1), cluster.start(1)
    return is_whole(cluster, 100)


@case
def runbook_folders_moved(cluster):
    """A disk that was not mounted: "Move the data folders of voters one at a time, and let each register". A blackout follows."""
    hundred_records(cluster)
    for broker in (1, 2, 3):
        cluster.stop(broker), sh(f"cd {cluster.folder} && cp -a {broker} moved && rm -r {broker} && mv moved {broker}")
        cluster.reboot(broker), cluster.start(broker)
        if wrong := is_whole(cluster, 100):
            return f"after broker {broker}: {wrong}"
    time.sleep(2), cluster.end(1, 2, 3), [cluster.start(broker) for broker in (1, 2, 3)]
    return is_whole(cluster, 103)


@case
def runbook_unreadable_bytes_zeroed(cluster):
    """A damaged copy: no disk reads a record, so each file is replaced "by a copy that has zeros there", and the record is given up."""
    grow_with_bad_reads(cluster, 3), cluster.create("t")
    assert put(cluster, "t", FILLER) and put(cluster, "t", named("spoilt"))
    (
        push_out_of_memory(cluster, "t"),
        push_out_of_memory(cluster, "t"),
        time.sleep(40),
    )  # for a checkpoint, so that the journal is not needed
    files = {
        broker: [it for it in files_with(cluster, broker, "spoilt") if it.name[0].isdigit()][0] for broker in (1, 2, 3)
    }
    [fail_reads(cluster, broker, 5, f"*/{file.name}") for broker, file in files.items()]
    read_until(cluster, "t", 802, 10)
    for broker, file in files.items():
        cluster.stop(broker)
        (rescued := cluster.folder / "rescued").write_bytes(file.read_bytes().replace(b"<spoilt>", bytes(8)))
        rescued.rename(file), fail_reads(cluster, broker, 0), cluster.start(broker), time.sleep(8)
    assert cluster.cli("topic set t unclean.record.skip.enable=true").returncode == 0
    if not until(90, lambda: cluster.cli("losses acknowledge") and not lost(cluster, "t", 801) and cluster.healthy(2)):
        return f"the record is not skipped: {cluster.cli('status').stdout[:600]}"
    return is_whole(cluster, 801)


@case
def runbook_other_formats(cluster):
    """Upgrades, and P48: a folder that says it is of another format is refused and left as it is. `versions` tries real builds."""
    hundred_records(cluster), cluster.stop(3)
    data = cluster.data(3)

    def contents():
        return {file: file.read_bytes() for file in data.rglob("*") if file.is_file()}

    note, marks = (data / "format").read_text(), sorted(data.glob("*/format.*"))
    assert len(marks) == 2

    def refusal():
        before = contents()
        cluster.start(3)
        is_refused = (
            until(10, cluster.running[3].poll) and "format" in (cluster.folder / "3.log").read_text().splitlines()[-1]
        )
        cluster.end(3)
        return "is not refused by name" if not is_refused else contents() != before and "is changed"

    for number in (1, 200):
        (data / "format").write_text(re.sub(r"\d+", str(number), note))
        if wrong := refusal():
            return f"a folder of format {number} {wrong}"
        (data / "format").write_text(note)
        for mark in marks:
            other = mark.rename(mark.with_suffix(f".{number}"))
            if wrong := refusal():
                return f"a {mark.parent.name} folder of format {number} {wrong}"
            other.rename(mark)
    cluster.start(3)
    return is_whole(cluster, 100)
