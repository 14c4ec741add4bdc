"""Kafka's own benchmark of share groups. `cases kafka` runs the same on Kafka."""

import os
import subprocess

from support.paths import TARGET
from support.rig import case
from support.shares import configure_group
from support.stock_clients import server_list

RECORDS = int(os.environ.get("RECORDS", 20_000_000))


def tool(name, words):
    line = ["java", "-Xmx8g", "-cp", f"{TARGET}/java-tools/*", f"org.apache.kafka.tools.{name}", *words.split()]
    return subprocess.run(line, text=True, capture_output=True, check=True).stdout


@case(needs="RESULTS")
def share_consumer_performance(cluster):
    """Appends to the file RESULTS the rates of 1 and of 100 members, on 24 partitions of three copies with records of 100 bytes.

    The second figure leaves out the time until a group's first record. Kafka syncs each write unless UNSYNCED is set.
    """
    cluster.jvm = ["java", "-Xms6g", "-Xmx6g", "-cp", f"{TARGET}/java-tools/*"]
    cluster.more_configs = {} if "UNSYNCED" in os.environ else {"log.flush.interval.messages": 1}
    cluster.grow(3), cluster.create("t", "--partitions 24")
    servers, groups = f"--bootstrap-server {server_list(cluster)} --topic t", iter(range(100))
    tool("ProducerPerformance", f"{servers} --num-records {RECORDS} --record-size 100 --throughput -1")

    def read(members, records):
        configure_group(cluster, group := f"g{next(groups)}")
        words = f"{servers} --group {group} --threads {members} --num-records {records} --timeout 60000"
        *_, count, ms = tool("ShareConsumerPerformance", words).splitlines()[-1].split(",")
        assert int(count) >= records, f"only {count} records came"
        return int(count), int(ms) / 1000

    read(20, RECORDS // 4)  # The brokers' code is compiled, and their internal topics are made.
    figures = []
    for members, records in ((1, RECORDS // 5), (100, RECORDS)):
        (_, joining), (count, seconds) = read(members, 1), read(members, records)
        figures.append(f"{members}: {count / seconds:,.0f}/s, {count / (seconds - joining):,.0f}/s after {joining} s")
    with open(os.environ["RESULTS"], "a") as results:
        print(cluster.shoal.rpartition("/")[2], *figures, sep=" | ", file=results)
