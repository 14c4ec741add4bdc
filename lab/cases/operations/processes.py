"""A broker's process: limits on tasks, its last words, and its secret."""

import os
import random
import re
import signal
import subprocess
import time
from contextlib import suppress

from confluent_kafka import KafkaException, Producer
from shoal_rig.shell import sh, until
from support.floods import dead
from support.machines import roll, writing
from support.rig import FAULT, case, host
from support.stock_clients import everything, servers
from support.tiering import Relay, fill_tiered, hang_up, tier
from support.transactions import unless_read

FIRST_USER = random.randrange(200_000, 2_000_000_000)


@case(ci=True)
def fatal_error_is_no_json(cluster):
    """With --log-format json, each line is an object. A broker is given the folder of another."""
    cluster.grow(3), cluster.stop(3), (log := cluster.folder / "3.log").write_text("")
    cluster.start(3, log_format="json", id=4 if FAULT else 3), time.sleep(3)
    return next((f"it logged `{line}`" for line in log.read_text().splitlines() if not line.startswith("{")), None)


@case
def up_keeps_its_data(cluster):
    """P80. `shoal up` is run twice on one folder, with `shoal bench` in between. Then comes `shoal demo`."""

    def run(words, **how):
        return subprocess.run(
            [cluster.shoal, *words.split()], cwd=cluster.folder, text=True, capture_output=True, **how
        )

    for first in (True, False):
        up = subprocess.Popen(
            [cluster.shoal, "up"], cwd=cluster.folder, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        assert run("status --wait 60 --expect 3").returncode == 0
        if first:
            assert run("topic create t").returncode == run("produce t", input="kept\n").returncode == 0
            if (ran := run("bench --seconds 3 --warm-up 1 --rate 1000 --threads 2")).returncode:
                return f"shoal bench: {ran.stdout} {ran.stderr}"
        elif run("consume t").stdout != "kept\n":
            return "the record is gone"
        up.send_signal(signal.SIGINT), up.wait(30)
    return (ran := run("demo --seconds 15 --rate 1000")).returncode and f"shoal demo: {ran.stdout} {ran.stderr}"


@case
def secret_is_changed_under_a_writer(cluster):
    """P120. The three rounds of docs/guides/security.md. A broker with the old secret must then stay out."""
    cluster.grow(3), cluster.create("t")
    old, new = cluster.environment["SHOAL_CLUSTER_SECRET"], "another secret, and long enough for it"
    with writing(cluster) as sent:
        for secret, accepted in (old, new), (new, old), (new, None):
            cluster.environment.update(SHOAL_CLUSTER_SECRET=secret, SHOAL_ACCEPTED_SECRET=accepted)
            accepted or cluster.environment.pop("SHOAL_ACCEPTED_SECRET")
            before = len(sent)
            roll(cluster, cluster.shoal)
            if len(cluster.read("t")) <= before:
                return "no write was taken in a round"
    cluster.environment.update(SHOAL_CLUSTER_SECRET=old), cluster.harm(4), cluster.start(4)
    return (
        cluster.cli("status --wait 8 --expect 4").returncode == 0
        and "the old secret works"
        or unless_read(cluster, "t", sent)
    )


def as_user(number):
    return ["setpriv", f"--reuid={number}", f"--regid={number}", "--clear-groups"]


@case
def thread_limit_ends_the_broker(cluster):
    """P36. Each broker has a user of its own, who may have two tasks more than it has when idle. Clients then write and read."""
    cluster.folder.chmod(0o777)
    cluster.size, first = 3, random.randrange(200_000, 2_000_000_000)
    for broker in 1, 2, 3:
        cluster.harm(broker), cluster.harm_of(broker).file.chmod(0o666)
        cluster.start(broker, as_user(first + broker))
    assert cluster.found().returncode == 0 and cluster.healthy()
    cluster.create("t", "--partitions 24"), time.sleep(25)
    idle = max(len(os.listdir(f"/proc/{it.pid}/task")) for it in cluster.running.values())
    for broker, process in cluster.running.items():
        subprocess.run(
            [*as_user(first + broker), "prlimit", f"--pid={process.pid}", f"--nproc={idle + 2 if FAULT else 500}"],
            check=True,
        )
    writer = Producer({**servers(cluster), "compression.type": "lz4"})
    for _ in range(1500):
        writer.produce("t", os.urandom(100_000))
    writer.flush(20)
    with suppress(AssertionError, KafkaException):
        dead(cluster) or everything(servers(cluster), "t")
    if ended := dead(cluster):
        why = re.findall("the system allows[^{]*", (cluster.folder / f"{ended[0]}.log").read_text())
        return f"with a limit of {idle + 2} tasks, {len(ended)} of 3 brokers end with {cluster.running[ended[0]].returncode}: {why[:1]}"


def give_each_a_user(cluster):
    cluster.folder.chmod(0o777)
    start = cluster.start

    def start_as_user(broker):
        sh(f"chmod a+rw {cluster.folder}/*.*")
        start(broker, as_user(FIRST_USER + broker))

    cluster.start = start_as_user


def limit_tasks(cluster, broker, spare):
    """To so many more than it has now. The control has plenty."""
    pid = cluster.running[broker].pid
    most = len(os.listdir(f"/proc/{pid}/task")) + (spare if FAULT else 500)
    subprocess.run([*as_user(FIRST_USER + broker), "prlimit", f"--pid={pid}", f"--nproc={most}"], check=True)


def last_words(cluster):
    if ended := until(10, lambda: dead(cluster)):
        why = re.findall("panicked.*\n?.*", (cluster.folder / f"{ended[0]}.log").read_text())
        return f"broker {ended[0]} ends with {cluster.running[ended[0]].returncode}: {why[:1]}"


@case(ci=True)
def dashboard_ends_a_broker_at_its_limit_on_tasks(cluster):
    """P36. The broker advertises a name, and somebody looks at its dashboard or scrapes /metrics/named."""
    (cluster.folder / "hosts.txt").write_text(f"{host(1)} broker\n")
    sh(f"mount --bind {cluster.folder}/hosts.txt /etc/hosts")
    cluster.flags[1] = "--advertise broker:9092"
    give_each_a_user(cluster), cluster.grow(1), cluster.create("t")
    time.sleep(25), limit_tasks(cluster, 1, 0)
    cluster.http(1, "/metrics/named"), cluster.http(1, "/overview.json")
    return last_words(cluster)


@case
def object_store_ends_a_broker_at_its_limit_on_tasks(cluster):
    """P36. The object store goes by a name, and the broker needs new connections to it."""
    store = Relay(cluster)
    cluster.environment["AWS_ENDPOINT_URL"] = "http://localhost:7071"
    give_each_a_user(cluster), cluster.grow(1), cluster.create("t")
    assert until(20, lambda: "marked its object store" in cluster.events()), "the broker has not reached the store"
    time.sleep(25), limit_tasks(cluster, 1, 0)
    store.before = hang_up
    with suppress(AssertionError):
        fill_tiered(cluster, 0, 100), tier(cluster)
    time.sleep(10)
    return last_words(cluster)
