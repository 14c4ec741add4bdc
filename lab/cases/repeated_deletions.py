"""The guard against a repeated DeleteTopics, and whom else it refuses."""

import time

from confluent_kafka.admin import AdminClient
from exactly_once import servers
from rig import FAULT, case


@case
def answered_deletion_bars_the_next(cluster):
    """With no fault, an admin client of librdkafka deletes a topic, gets its answer, and stays idle. Half a minute later another
    deletes a new topic of that name. In the control the first has ended."""
    cluster.grow(3), cluster.create("t")
    first = AdminClient({"bootstrap.servers": servers(cluster)})
    first.delete_topics(["t"])["t"].result()
    if not FAULT:
        del first
    cluster.create("t"), time.sleep(31)
    second = AdminClient({"bootstrap.servers": servers(cluster)})
    error = second.delete_topics(["t"])["t"].exception()
    return error and f"the second deletion fails with {error.args[0].name()}"
