"""Static members that restart."""

import subprocess
import sys
import time

from confluent_kafka.admin import AdminClient
from shoal_rig.shell import until
from support.rig import FAULT, case
from support.stock_clients import server_list, servers

MEMBER = """import os, sys
from confluent_kafka import Consumer

seeds, instance, dies = sys.argv[1:]
settings = {"bootstrap.servers": seeds, "group.id": "g", "group.instance.id": instance}
consumer = Consumer({**settings, "partition.assignment.strategy": "cooperative-sticky"})
consumer.subscribe(["t"], on_revoke=lambda *_: dies and os._exit(0))
while True:
    consumer.poll(0.1)
"""


@case
def static_member_that_restarts_amid_a_handover_orphans_partitions(cluster):
    """A cooperative static member ends while it gives partitions up, and restarts. In the control it ends once they have moved."""
    cluster.grow(3), cluster.create("t", "--partitions 4")
    admin = AdminClient(servers(cluster))

    def start(instance, dies=False):
        return subprocess.Popen([sys.executable, "-c", MEMBER, server_list(cluster), instance, "yes" * dies])

    def described():
        group = admin.describe_consumer_groups(["g"])["g"]
        if group.exception(30):
            return "Unknown", []
        return group.result().state.name, sorted(len(it.assignment.topic_partitions) for it in group.result().members)

    first = start("a", dies=FAULT)
    assert until(60, lambda: described() == ("STABLE", [4])), "the first member gets nothing"
    start("b")
    if not FAULT:
        assert until(30, lambda: described() == ("STABLE", [2, 2])), "the partitions do not move"
        first.kill()
    first.wait(30), start("a"), time.sleep(60)
    state, shares = described()
    return (
        sum(shares) < 4 and f"after a minute the group is {state}, and {4 - sum(shares)} of 4 partitions have no owner"
    )
