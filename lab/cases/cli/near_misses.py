"""Files and commands that lie just beside those that the command line guards against."""

import json
import os
import shutil
import subprocess
import time

from confluent_kafka import Consumer, Producer
from confluent_kafka.admin import AdminClient, NewTopic
from shoal_rig.broker import command, launch
from shoal_rig.shell import sh, until
from support.commands import addresses, do, must, run_at, said, status, write_file
from support.logins import as_admin, as_user, lock
from support.machines import old_cluster, roll
from support.paths import LAST_RELEASE
from support.rig import FAULT, case
from support.stock_clients import servers


@case
def misspelt_bootstrap_leads_to_another_cluster(cluster):
    """Production is in SHOAL_BOOTSTRAP, and a file names staging by boostrap.servers. The control has the missing letter."""
    cluster.grow(1), cluster.create("orders")
    must(cluster, "produce orders", "real\n")
    staging = "127.0.2.1"
    words = command(cluster.shoal, 1, "r", staging, cluster.folder / "staging", [staging])
    other = launch(words, cluster.folder / "staging.log", cluster.environment)

    def run(words):
        environment = os.environ | {"SHOAL_BOOTSTRAP": addresses(cluster)}
        return subprocess.run([cluster.shoal, *words.split()], env=environment, text=True, capture_output=True)

    try:
        assert not cluster.found(f"{staging}:9093").returncode
        assert not run(f"status --wait 30 --bootstrap {staging}:9092").returncode
        assert not run(f"topic create orders --bootstrap {staging}:9092").returncode
        name = "boostrap.servers" if FAULT else "bootstrap.servers"
        file = write_file(cluster, "staging.properties", f"{name}={staging}:9092\nsecurity.protocol=PLAINTEXT\n")
        done = run(f"topic delete orders --yes --command-config {file}")
        assert FAULT or not done.returncode, said(done)
    finally:
        other.kill()
    return cluster.read("orders") != ["real"] and f"the file names staging, and production lost its topic: {said(done)}"


@case(ci=True)
def starred_prefix_of_groups_denies_nothing(cluster):
    """A file denies the groups billing-*, and says that this is a prefix. The control leaves the star out."""
    lock(cluster), cluster.grow(1), cluster.create("t")
    do(cluster, "user set bob"), must(cluster, "produce t", "invoice\n")
    rows = [
        'allowed = true, kind = "topic", name = "t"',
        'allowed = true, kind = "group", name = "*"',
        f'allowed = false, kind = "group", name = "billing-{"*" * FAULT}", prefixed = true',
    ]
    acls = ", ".join(f'{{ principal = "User:bob", operation = "read", {it} }}' for it in rows)
    done = cluster.cli(f"apply {write_file(cluster, 'cluster.toml', f'acls = [{acls}]')} --yes")
    assert FAULT or not done.returncode, said(done)
    bob = Consumer(as_admin(cluster) | as_user("bob") | {"group.id": "billing-eu", "auto.offset.reset": "earliest"})
    bob.subscribe(["t"])
    if (record := bob.poll(20)) and not record.error():
        bob.commit(asynchronous=False)
        return f"bob has joined billing-eu, and has committed for it; apply said: {said(done)}"


@case(ci=True)
def records_that_are_written_again_lose_their_carriage_returns(cluster):
    """P79. Set-aside lines of text are written again as the runbook says. Each ends in a carriage return, except in the control."""
    cluster.grow(3), cluster.create("t")
    values = [f"MSH|customs|{it}" + "\r" * FAULT for it in range(100)]
    writer = Producer(servers(cluster))
    [writer.produce("t", it) for it in values]
    assert writer.flush(30) == 0 and len(cluster.read("t")) == 100
    cluster.end(1, 2, 3)
    for broker in 1, 2, 3:
        shutil.rmtree(cluster.data(broker) / "metadata"), sh(f"rm {cluster.data(broker)}/logs/id.cluster.*")
        cluster.start(broker)
    cluster.found()
    assert until(60, lambda: list(cluster.data(1).glob("logs/set-aside.*")) and status(cluster)["losses"]["open"])
    cluster.create("t"), time.sleep(5)
    files = f"{cluster.data(1)}/logs/set-aside.*"
    sh(f"{cluster.shoal} losses read {files} | {cluster.shoal} produce t --raw --bootstrap {addresses(cluster)}")
    found = [json.loads(it)["value"] for it in must(cluster, "consume t --json").splitlines()]
    assert len(found) == len(values), f"{len(found)} records were written again"
    changed = [(was, now) for was, now in zip(values, found) if was != now]
    return changed and f"{len(changed)} of 100 records differ: {changed[0][0]!r} is now {changed[0][1]!r}"


@case
def zero_hours_empty_topics_amid_an_upgrade(cluster):
    """Two of three brokers are upgraded, and the controller is not. The new command sets zero hours. In the control all are new."""
    old_cluster(cluster, 3, LAST_RELEASE)
    must(cluster, "produce t", "".join(f"{it}\n" for it in range(100)))
    controller = cluster.controller()
    upgraded = [it for it in (1, 2, 3) if it != controller or not FAULT]
    roll(cluster, cluster.shoal, upgraded)
    assert not FAULT or cluster.controller() == controller
    done = run_at(cluster, "settings set log.retention.hours=0", *upgraded)
    time.sleep(8)
    return (left := len(cluster.read("t"))) < 100 and f"{left} of 100 records are left, after: {said(done)}"


@case
def large_apply_fences_itself(cluster):
    """Nobody but one apply touches the cluster. It gives each of 3,000 topics seven configs. The control gives each one."""
    cluster.grow(1)
    names = [f"t{it:04}" for it in range(3000)]
    admin = AdminClient(servers(cluster))
    for start in range(0, len(names), 500):
        made = admin.create_topics([NewTopic(it, 1, 1) for it in names[start : start + 500]], request_timeout=60)
        [it.result() for it in made.values()]
    configs = [
        '"retention.ms" = "30d"',
        '"retention.bytes" = "50GB"',
        '"cleanup.policy" = "delete"',
        '"segment.bytes" = "500MB"',
        '"max.message.bytes" = "2MB"',
        '"compression.type" = "zstd"',
        '"min.insync.replicas" = 1',
    ]
    topic = f"partitions = 1, replication_factor = 1, configs = {{ {', '.join(configs if FAULT else configs[:1])} }}"
    file = write_file(cluster, "cluster.toml", "".join(f"topics.{it} = {{ {topic} }}\n" for it in names))
    done = cluster.cli(f"apply {file} --yes", seconds=200)
    return done.returncode and f"it ends with {done.returncode}: {done.stderr.strip()}"
