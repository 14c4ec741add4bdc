"""Share groups beside compaction, a log that loses its end, and a standby."""

import time

from confluent_kafka import Producer
from shoal_rig.shell import until
from support.commands import addresses, said
from support.placement import place
from support.rig import FAULT, case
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
