"""Two brokers of Kafka are cut off from the rest together, and so agree on the past. The mirror still reaches them."""

import time

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic
from shoal_rig.shell import sh, until
from support.commands import addresses, said
from support.kafka import KafkaCluster, configure, retention
from support.rig import FAULT, case, host
from support.standbys import force, mirror, site, time_of_cut


@case(ci=True)
def two_stale_brokers_of_kafka_mislead_a_mirror(cluster):
    """M6. Broker 1 is the controller, and has the only replica of t. Once the others are cut off, t is told to keep its records."""
    (folder := cluster.folder / "kafka").mkdir()
    source = KafkaCluster(cluster.shoal, folder)
    source.voters, source.more_configs = 1, {"min.insync.replicas": 1}
    source.segment(3), sh("ip addr add 10.9.0.7/24 dev br0"), source.grow(3)
    well = {"bootstrap.servers": f"{host(1)}:9092", "log_level": 0}
    admin = AdminClient(well)
    admin.create_topics([NewTopic("t", 1, replica_assignment=[[1]], config={"retention.ms": "3600000"})])["t"].result(
        30
    )
    (writer := Producer(well)).produce("t", "first"), writer.flush(30)
    running = mirror(addresses(source), second := site(cluster, 7))
    assert until(40, lambda: second.read("t") == ["first"]), "nothing is copied"
    time.sleep(5)
    if FAULT:
        source.cut([2, 3])
        assert until(60, lambda: len(AdminClient(well).list_topics(timeout=5).brokers) == 1), "they are not fenced"
    configure(well, "t", {"retention.ms": "-1"})
    confirmed = time.time()
    time.sleep(8), until(20, lambda: retention(second) != "-1")
    running.kill(), source.end(1, 2, 3)
    assert not (done := force(second)).returncode, said(done)
    after, found = time_of_cut(done.stdout + done.stderr) - confirmed, retention(second)
    assert after > 0, "no cut comes"
    return found != "-1" and f"retention.ms was -1, and is promoted as {found}, with a time {after:.1f} s after that"
