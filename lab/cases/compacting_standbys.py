"""A standby that is well goes on compacting."""

import time

from confluent_kafka import Producer
from copies import second_cluster
from doors import do
from mirrors import addresses, mirror
from rig import case
from shoal_rig.shell import until
from transactions import servers


@case
def standby_that_keeps_up_is_compacted(cluster):
    """The standby has 100 values of a key when the source begins to compact."""
    cluster.grow(1), cluster.create("t")
    writer = Producer(servers(cluster))
    [writer.produce("t", str(it), "key") for it in range(100)], writer.flush(20)
    mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 100)
    do(cluster, "topic set t cleanup.policy=compact segment.ms=1000 max.compaction.lag.ms=1000"), time.sleep(5)
    return not until(60, lambda: len(second.read("t")) == 1) and "the standby is not compacted after 60 s"
