"""A monitor's look takes the proof from a transactional member that began at its safe commit."""

import time

from confluent_kafka import TopicPartition
from copying import member, said, take
from mirrors import committed
from operators_tools import output_lags
from rig import FAULT, case
from transactions import producer, servers


@case
def monitor_rewinds_a_transactional_member(cluster):
    """M6. A member fails over, begins at its safe commit, and does 60 orders in a transaction. A monitor asks for the commit
    before that transaction. The control has no monitor."""
    running, second = output_lags(cluster)
    running.kill(), cluster.end(1, 2, 3, 4)
    assert take(worker := member(servers(second), **{"enable.auto.commit": False}), 60, 40) == list(range(60))
    FAULT and committed(servers(second))
    (writer := producer(second, "worker")).begin_transaction()
    writer.send_offsets_to_transaction([TopicPartition("t", 0, 60)], worker.consumer_group_metadata(), 20)
    writer.commit_transaction(20), worker.close(), time.sleep(1)
    done = second.cli("mirror promote --force --yes")
    found = committed(servers(second))[0]
    return found != 60 and f"the group has done 60 orders, and goes on at {found}: {said(done)}"
