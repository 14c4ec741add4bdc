"""A worker that is served by several leaders at once."""

import subprocess

from confluent_kafka import TopicPartition
from confluent_kafka.admin import AdminClient
from support.paths import PROGRAMS
from support.placement import place_partitions
from support.rig import FAULT, case
from support.shares import configure_group, order
from support.stock_clients import build_go, server_list, servers


@case
def clean_restarts_give_up_jobs_of_several_leaders(cluster):
    """A franz-go worker ends cleanly after each 20 of 600 good jobs, on six leaders. In the control one broker leads all."""
    # This is only for Kafka.
    state = {"replication.factor": 3, "min.isr": 1, "num.partitions": 2}
    cluster.more_configs = {f"share.coordinator.state.topic.{name}": value for name, value in state.items()}
    cluster.grow(6), place_partitions(cluster, "t", *[[(p * FAULT + n) % 6 + 1 for n in range(3)] for p in range(6)])
    admin, undone = AdminClient(servers(cluster)), set()
    # The worker prints only offsets, so each partition begins at one of its own.
    for partition, start in enumerate(range(0, 6000, 1000)):
        order(cluster, ["filler"] * start, partition)
        [it.result(30) for it in admin.delete_records([TopicPartition("t", partition, start)]).values()]
        order(cluster, ["job"] * 100, partition), undone.update(range(start, start + 100))
    configure_group(cluster)
    program = build_go(cluster, (PROGRAMS / "shares/jobs.go").read_text())
    for _ in range(100):
        ran = subprocess.run([program, server_list(cluster), "20"], text=True, capture_output=True, timeout=100)
        undone -= set(map(int, ran.stdout.split()))
        if ran.returncode == 0:
            # As many as clean-restarts-give-up-jobs lets pass.
            return len(undone) > 10 and f"{len(undone)} of 600 good jobs were given up, and none of them was begun"
    raise AssertionError(f"the queue does not end: {ran.stderr[-200:]}")
