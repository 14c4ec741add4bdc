"""Lists and descriptions that a stock admin client hands on without their errors."""

import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from threading import Event, Thread

from confluent_kafka import KafkaException
from confluent_kafka.admin import AdminClient
from shoal_rig.shell import until
from support.groups import commit_as_outsider
from support.paths import TARGET
from support.rig import FAULT, case
from support.stock_clients import server_list, servers

GROUPS = 30
KAFKA_PYTHON = """import sys
from kafka.admin import ConfigResource, KafkaAdminClient

admin = KafkaAdminClient(bootstrap_servers=sys.argv[1].split(","))
for line in sys.stdin:
    try:
        print(eval(line), flush=True)
    except Exception as error:
        print("error", type(error).__name__, flush=True)
"""


def kafka_python(cluster):
    """Gives a function that has one admin client evaluate an expression, and returns its value or the error."""
    environment = os.environ | {"PYTHONPATH": f"{TARGET}/kafka-python-3"}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    line = [sys.executable, "-c", KAFKA_PYTHON, server_list(cluster)]
    process = subprocess.Popen(line, env=environment, text=True, bufsize=1, **pipes)

    def evaluate(expression):
        print(expression, file=process.stdin)
        assert (answer := process.stdout.readline()), "kafka-python has ended"
        return answer.strip()

    return evaluate


def short_lists_in_a_rolling_restart(cluster, make_counter):
    """The counter gives the number of groups, or nothing after an error."""
    cluster.grow(3), cluster.create("t")
    for group in range(GROUPS):
        assert until(20, lambda group=group: commit_as_outsider(f"g{group}"))
    time.sleep(3)
    count, counts, over = make_counter(), [], Event()

    def watch():
        while not over.wait(0.1):
            counts.append(count())

    (watcher := Thread(target=watch)).start(), time.sleep(1)
    for broker in 1, 2, 3:
        if FAULT:
            cluster.stop(broker), time.sleep(1), cluster.start(broker)
        assert cluster.healthy()
        time.sleep(5)
    over.set(), watcher.join()
    assert GROUPS in counts, "the client got no whole list"
    told = [it for it in counts if it is not None]
    short = [it for it in told if it < GROUPS]
    return (
        short and f"{len(short)} of {len(told)} lists without an error lack groups: as few as {min(short)} of {GROUPS}"
    )


@case
def librdkafka_lists_some_groups_without_an_error(cluster):
    """Q8. `rd_kafka_list_groups` is called again and again, during a rolling restart. The control has no restart."""

    def make_counter():
        admin = AdminClient(servers(cluster))

        def count():
            with suppress(KafkaException):
                groups = admin.list_groups(timeout=8)
                return None if any(it.error for it in groups) else len(groups)

        return count

    return short_lists_in_a_rolling_restart(cluster, make_counter)


@case
def kafka_python_lists_no_groups_of_a_broker_that_is_back(cluster):
    """Q8. An admin client starts while a broker is stopped, and lists the groups long after its return. In the control it starts afterwards."""
    cluster.grow(3), cluster.create("t")
    for group in range(GROUPS):
        assert until(20, lambda group=group: commit_as_outsider(f"g{group}"))
    cluster.stop(3), time.sleep(3)
    if FAULT:
        assert (evaluate := kafka_python(cluster))("len(admin.list_groups())") == str(GROUPS)
    cluster.start(3)
    assert cluster.healthy()
    time.sleep(45)
    told = (evaluate if FAULT else kafka_python(cluster))("len(admin.list_groups())")
    return told.isdigit() and int(told) < GROUPS and f"45 s after the return it lists only {told} of {GROUPS} groups"


@case
def kafka_python_describes_a_topic_without_its_configs(cluster):
    """Q8. A topic is described again and again, while one rack of two brokers is cut off from the other three. The control has no cut."""
    cluster.segment(5), cluster.grow(5), cluster.create("t", "--partitions 1 --set retention.ms=-1")
    clients = [kafka_python(cluster) for _ in range(8)]  # Each picks its broker by chance.
    question = 'list(admin.describe_configs([ConfigResource("topic", "t")])["topic"]["t"])'
    for evaluate in clients:
        assert until(20, lambda evaluate=evaluate: evaluate("len(admin.list_groups())") == "0")
        assert "retention.ms" in evaluate(question)
    if FAULT:
        cluster.cut([1, 4]), time.sleep(6)
    end = time.monotonic() + 20

    def describe(evaluate):
        told = []
        while time.monotonic() < end:
            told.append(evaluate(question)), time.sleep(0.2)
        return [it for it in told if not it.startswith("error")]

    with ThreadPoolExecutor(len(clients)) as pool:
        told = sum(pool.map(describe, clients), [])
    wrong = [it for it in told if "retention.ms" not in it]
    return wrong and f"{len(wrong)} of {len(told)} descriptions without an error show the topic without its retention"
