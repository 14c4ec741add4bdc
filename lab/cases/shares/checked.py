"""Share groups beside compaction, a log that loses its end, a late heartbeat, a standby and a backup."""

import json
import time

from confluent_kafka import Producer
from shoal_rig.codec import compact_string, pack
from shoal_rig.shell import until
from support.commands import addresses, do, said
from support.placement import place
from support.rig import FAULT, ask, case
from support.shares import Workers, configure_group, order
from support.standbys import mirror, site, take_over
from support.stock_clients import EAGER, everything, servers


@case(ci=True)
def share_group_locks_compacted_offsets(cluster):
    """librdkafka reads a batch of 5,000 records, of which compaction has left the first. The control's member is Java's."""
    cluster.grow(1), cluster.create("t", f"--partitions 1 {EAGER}")
    cluster.create("dlq", "--partitions 1 --set errors.deadletterqueue.group.enable=true")
    writer = Producer({**servers(cluster), "linger.ms": 1000})
    for n in range(5000):
        writer.produce("t", "v", "often" if n else "first")
    assert writer.flush(30) == 0
    time.sleep(1.1), order(cluster, ["v"], keys=["often"])
    assert until(60, lambda: len(everything(servers(cluster), "t")) == 2), "nothing was compacted"
    configure_group(cluster, errors_deadletterqueue_topic_name="dlq")
    (workers := Workers(cluster)).start("librdkafka" if FAULT else "Java")
    assert until(60, workers.settled), "the group does not read"
    if not until(20, lambda: (0, 5000) in workers.settled()):
        return "the group stands before offsets that have no records"
    letters = everything(servers(cluster), "dlq")
    return bool(letters) and f"there are {len(letters)} dead letters"


@case(ci=True)
def idle_share_group_skips_new_records(cluster):
    """A group begins at offset 100, every copy is lost, and 150 records are written. In the control it has read the first 100."""
    cluster.grow(6), place(cluster, "t", [4, 5, 6]), order(cluster, ["v"] * 100)
    configure_group(cluster, share_auto_offset_reset="latest" if FAULT else "earliest")
    (workers := Workers(cluster)).start("librdkafka")
    at_the_end = ["t", "0", "100", "100", "0"]
    assert until(60, lambda: cluster.cli("group describe g").stdout.split()[-5:] == at_the_end), "it does not begin"
    workers.stop()
    cluster.end(4, 5, 6), cluster.reboot(4, 5, 6), [(cluster.wipe(it), cluster.start(it)) for it in (4, 5, 6)]
    assert until(60, lambda: cluster.cli("force-leader --yes") and cluster.leader("t") > 0)
    order(cluster, ["v"] * 150), workers.start("librdkafka")

    def skipped():
        return set(range(150)) - {it.place[1] for it in workers.events() if it.process == "librdkafka-1"}

    assert until(60, lambda: 149 not in skipped()), "the group does not read"
    return bool(skipped()) and f"{len(skipped())} of 150 new records are skipped"


@case(ci=True)
def later_share_group_is_not_named(cluster):
    """A share group begins while a mirror runs, and the standby is promoted by force. In the control it begins before the mirror."""
    cluster.grow(1), cluster.create("t"), configure_group(cluster), order(cluster, ["v"] * 10)
    standby, workers = site(cluster, 7), Workers(cluster)

    def read():
        workers.start("librdkafka")
        assert until(60, workers.settled), "the group does not read"

    FAULT or read()
    running = mirror(addresses(cluster), standby)
    assert until(60, lambda: len(standby.read("t")) == 10), "nothing is copied"
    FAULT and read()
    workers.stop(), order(cluster, ["v"] * 10)
    assert until(60, lambda: len(standby.read("t")) == 20), "the rest is not copied"
    cluster.end(1), running.kill()
    told = said(take_over(standby)) + (standby.folder / "mirror.log").read_text()
    return "share group" not in told.lower() and "nothing tells that the share group is not copied"


@case(ci=True)
def restore_names_no_share_group(cluster):
    """A share group begins while a mirror runs. Then a backup of either cluster is restored. The control has no share group."""
    cluster.grow(1), cluster.create("t"), order(cluster, ["v"] * 10)
    standby, source = site(cluster, 7), addresses(cluster)
    running = mirror(source, standby)
    assert until(60, lambda: len(standby.read("t")) == 10), "nothing is copied"
    if FAULT:
        configure_group(cluster), (workers := Workers(cluster)).start("librdkafka")
        assert until(60, workers.settled), "the group does not read"
        workers.stop()

    def tell(at, words):
        assert (done := at.cli(words)).returncode == 0, said(done)
        return done.stdout + done.stderr

    log, named = standby.folder / "mirror.log", 'share group "g"'
    until(20 if FAULT else 3, lambda: named in log.read_text())
    told = {"the mirror": log.read_text()}
    told |= {it: tell(standby, f"mirror {it} --from {source}") for it in ("status", "verify")}
    told["backup"] = tell(cluster, f"backup --to {cluster.folder}/first")
    tell(standby, f"backup --to {cluster.folder}/second")
    told["restore"] = tell(site(cluster, 8), f"restore --consumers-restarted --from {cluster.folder}/first")
    second_hand = tell(site(cluster, 9), f"restore --consumers-restarted --from {cluster.folder}/second")
    told["promote"] = tell(standby, f"mirror promote --from {source}")
    running.kill()
    wrong = [it for it in told if told[it].count(named) != FAULT]
    wrong += ["the restore of the standby"] * ("share group" not in second_hand)
    return bool(wrong) and f"these do not name the share group once: {', '.join(wrong)}"


@case(ci=True)
def seek_cannot_make_a_share_group(cluster):
    """A group that does not exist is set to offset 7 of 10, and a member starts. With the fault it was first made by a slip."""
    cluster.grow(1), cluster.create("t", "--partitions 1"), order(cluster, ["v"] * 10)
    if FAULT:
        if "--share" not in (slip := cluster.cli("group seek g t 7")).stderr:
            return f"nothing tells that it is no share group: {said(slip)}"
        refused = cluster.cli("group seek g t 7 --share")
        assert refused.returncode == 1 and "g is a consumer group" in refused.stderr, said(refused)
        do(cluster, "group delete g")
    do(cluster, "group seek g t 7 --share"), (workers := Workers(cluster)).start("librdkafka")
    return workers.unless_told({(0, it): ["got 1", "accept 1 ok"] for it in (7, 8, 9)})


@case(ci=True)
def late_heartbeat_undoes_a_subscription(cluster):
    """For a member of each client, a join with its earlier topic arrives late. In the control it names the present one."""
    cluster.grow(1), cluster.create("t", "--partitions 1"), cluster.create("earlier", "--partitions 1")
    configure_group(cluster, share_heartbeat_interval_ms=500)
    workers = Workers(cluster)
    [workers.start(it) for it in ("Java", "librdkafka", "franz-go")]

    def members():
        return json.loads(cluster.cli("group describe g --json").stdout or "{}").get("members", [])

    assert until(120, lambda: len(members()) == 3), "the members do not join"
    for it in members():
        late = compact_string("g") + compact_string(it["id"]) + pack("ibb", 0, 0, 2)
        assert ask(1, 76, 1, b"\0" + late + compact_string("earlier" if FAULT else "t") + b"\0").take("bih")[2] == 0

    def all_read():
        order(cluster, ["v"])
        return len({it.process for it in workers.events()}) == 3

    time.sleep(1)
    return not until(40, all_read) and f"only these read on: {sorted({it.process for it in workers.events()})}"
