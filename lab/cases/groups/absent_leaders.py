"""Topics that change while a classic group's static leader restarts."""

import subprocess
import time

from confluent_kafka import Consumer
from confluent_kafka.admin import AdminClient, NewPartitions
from shoal_rig.shell import until
from support.paths import PROGRAMS, TARGET
from support.rig import FAULT, case
from support.shares import order
from support.stock_clients import server_list, servers


def add_partition(cluster, count):
    admin = AdminClient(servers(cluster))
    admin.create_partitions([NewPartitions("t", count)])["t"].result(10), time.sleep(2)
    order(cluster, ["job"], count - 1)


@case
def topic_that_grows_while_a_static_leader_restarts_is_not_read(cluster):
    """P16. A topic grows while the only member, a static one of librdkafka, restarts. In the control the member stays."""
    cluster.grow(1), cluster.create("t", "--partitions 1 --copies 1")
    settings = {**servers(cluster), "group.id": "g", "group.instance.id": "a", "auto.offset.reset": "earliest"}

    def join():
        (member := Consumer({**settings, "topic.metadata.refresh.interval.ms": 1000})).subscribe(["t"])
        assert until(60, lambda: not member.poll(0.2) and member.assignment()), "the member did not join"
        return member

    member = join()
    FAULT and member.close()
    add_partition(cluster, 2)
    member = join() if FAULT else member
    order(cluster, ["the join may have polled the first"], 1)
    if not until(60, lambda: member.poll(0.2)):
        return f"after a minute the member has {len(member.assignment())} of 2 partitions"


@case
def topic_that_grows_while_a_static_java_restarts_is_not_read(cluster):
    """P16. The same with two static members of Java, whose leader restarts. In the control it stays."""
    cluster.grow(1), cluster.create("t", "--partitions 2 --copies 1")
    java = ["java", "-XX:-UsePerfData", "-XX:TieredStopAtLevel=1", "-Dsession=45000", "-cp", f"{TARGET}/java-client/*"]
    line, said = [*java, PROGRAMS / "newer_groups/Members.java", server_list(cluster)], cluster.folder / "said.log"
    pipes = {"stdin": subprocess.PIPE, "stdout": said.open("w"), "stderr": (cluster.folder / "java.log").open("w")}
    members = subprocess.Popen(line, text=True, bufsize=1, **pipes).stdin

    def tell(words, awaited):
        print(words, file=members)
        assert until(60, lambda: awaited in said.read_text()), f"nothing came of `{words}`"

    tell("start a range a", " a gets"), tell("start b range b", " b gets"), time.sleep(2)
    FAULT and tell("stop a", " a ends")
    add_partition(cluster, 3)
    FAULT and tell("start successor range a", " successor gets")
    return not until(60, lambda: " reads 2 " in said.read_text()) and "after a minute nobody has read the new partition"
