"""What the owner of a work queue meets."""

import re
import subprocess
import time

from confluent_kafka import AcknowledgeType, ShareConsumer, TopicPartition
from confluent_kafka.admin import AdminClient, NewPartitions
from shoal_rig.shell import until
from support.paths import PROGRAMS
from support.rig import FAULT, case
from support.shares import configure_group, order
from support.stock_clients import build_go, everything, server_list, servers

TAKES_LETTERS = "--partitions 1 --set errors.deadletterqueue.group.enable=true"


LETTERS = {"errors_deadletterqueue_topic_name": "dlq.t", "errors_deadletterqueue_copy_record_enable": "true"}


def with_queue(cluster, size=1, **configs):
    """The first line is only for Kafka."""
    state = {"replication.factor": size, "min.isr": 1, "num.partitions": 2}
    cluster.more_configs = {f"share.coordinator.state.topic.{name}": value for name, value in state.items()}
    cluster.grow(size), cluster.create("t"), configure_group(cluster, **configs)


def sharer(cluster):
    made = ShareConsumer({**servers(cluster), "group.id": "g", "share.acknowledgement.mode": "explicit"})
    made.subscribe(["t"])
    return made


def hold(member, count):
    """One poll's records."""
    held = []
    assert until(60, lambda: held.extend(member.poll(0.3)) or held), "nothing was delivered"
    assert len(held) == count, f"{len(held)} records came in the first poll"
    return held


def settle(member, records, verdict):
    for record in records:
        member.acknowledge(record, verdict)
    assert not any(member.commit_sync().values()), "the verdicts were not confirmed"


def letters(cluster):
    """What each has copied, by its record's offset."""
    found = everything(servers(cluster), "dlq.t").values()
    return {int(dict(headers)["__dlq.errors.offset"]): value for _, _, value, headers in found}


def jobs_done(cluster, how):
    """Starts the worker again and again, as a supervisor does, until it finds the queue empty."""
    program, done = build_go(cluster, (PROGRAMS / "shares/jobs.go").read_text()), set()
    for _ in range(25):
        ran = subprocess.run([program, server_list(cluster), how], text=True, capture_output=True, timeout=100)
        done |= set(map(int, ran.stdout.split()))
        if ran.returncode == 0:
            return done
    raise AssertionError(f"the queue does not end: {ran.stderr[-200:]}")


@case
def bad_job_takes_its_neighbours_along(cluster):
    """One job of 300 makes a franz-go worker panic, which closes its client. In the control it exits without closing."""
    with_queue(cluster)
    order(cluster, ["job"] * 10 + ["poison"] + ["job"] * 289)
    undone = 299 - len(jobs_done(cluster, "panic" if FAULT else "exit"))
    # The client fetches ahead, so the record behind the bad one may go with it.
    return undone > 2 and f"{undone} of 299 good jobs were given up, and the worker had begun none of them"


@case
def bad_job_takes_other_leaders_jobs_along(cluster):
    """The same with three partitions at three leaders, whose jobs come in one poll. Only the bad one may get a dead letter."""
    with_queue(cluster, 3, **LETTERS), cluster.create("dlq.t", TAKES_LETTERS)
    assert cluster.cli("topic grow t --partitions 3").returncode == 0
    for partition in range(3):
        order(cluster, ["job" if partition or not FAULT else "poison"] + ["job"] * 29, partition)
    jobs_done(cluster, "batch")
    lost = sum(value == b"job" for _, _, value, _ in everything(servers(cluster), "dlq.t").values())
    return lost and f"{lost} good jobs were given up"


@case
def clean_restarts_give_up_jobs(cluster):
    """A franz-go worker ends cleanly after each 20 of 300 good jobs, and is started again. In the control it does all at once."""
    with_queue(cluster)
    order(cluster, ["job"] * 300)
    undone = 300 - len(jobs_done(cluster, "20" if FAULT else "300"))
    # The client fetches ahead, so each of the last ten runs may cost one record.
    return undone > 10 and f"{undone} of 300 good jobs were given up, and the worker had begun none of them"


@case
def waiting_dead_letters_are_dropped(cluster):
    """Ten jobs are rejected before their topic for dead letters exists. The worker stops, the broker restarts, the topic is made,
    and the group is set to its end. In the control the broker does not restart."""
    with_queue(cluster, **LETTERS)
    order(cluster, ["job"] * 10)
    member = sharer(cluster)
    settle(member, hold(member, 10), AcknowledgeType.REJECT), member.close()
    if FAULT:
        cluster.stop(1), cluster.start(1)
        assert cluster.healthy()
    cluster.create("dlq.t", TAKES_LETTERS)
    until(30, lambda: len(letters(cluster)) == 10)
    before, sought = len(letters(cluster)), cluster.cli("group seek g t end")
    member = sharer(cluster)
    until(15, lambda: not member.poll(0.3) and len(letters(cluster)) == 10)
    if (after := len(letters(cluster))) < 10:
        return f"of 10 rejected jobs, {before} had a letter after 30 s, and {after} after a seek that exited with {sought.returncode}"


@case
def dead_letter_revives_a_deleted_record(cluster):
    """A member holds ten records, DeleteRecords deletes five, and it rejects all. In the control the five have a batch to themselves."""
    with_queue(cluster, **LETTERS), cluster.create("dlq.t", TAKES_LETTERS)
    values = ["private"] * 5 + ["job"] * 5
    [order(cluster, some) for some in ([values] if FAULT else [values[:5], values[5:]])]
    member, admin = sharer(cluster), AdminClient(servers(cluster))
    held = hold(member, 10)
    [deleted] = admin.delete_records([TopicPartition("t", 0, 5)]).values()
    assert deleted.result(30).low_watermark == 5
    time.sleep(3)
    assert cluster.read("t") == ["job"] * 5
    settle(member, held, AcknowledgeType.REJECT)
    assert until(30, lambda: len(letters(cluster)) == 10), "the letters were not written"
    revived = sum(value == b"private" for value in letters(cluster).values())
    return revived and f"{revived} records were copied into dead letters 3 s after their deletion was confirmed"


@case(ci=True)
def lag_leaves_out_an_added_partition(cluster):
    """A share group has done all and stopped. Its topic gets a second partition, and that gets 50 jobs. In the control the first does."""
    with_queue(cluster)
    order(cluster, ["job"] * 5)
    member, admin = sharer(cluster), AdminClient(servers(cluster))
    settle(member, hold(member, 5), AcknowledgeType.ACCEPT), member.close()
    admin.create_partitions([NewPartitions("t", 2)])["t"].result(30), time.sleep(2)
    order(cluster, ["job"] * 50, partition=int(FAULT)), time.sleep(3)
    said, page = cluster.cli("group describe g").stdout.splitlines()[0], cluster.http(1, "/metrics/named")
    lag, unmeasured = (
        int(re.search(rf'^shoal_group_{name}{{group="g",topic="t"}} (\d+)$', page, re.M)[1])
        for name in ("lag_records", "unmeasured_partitions")
    )
    hold(sharer(cluster), 50)
    if said.endswith("lag 0") or lag == unmeasured == 0:
        return (
            f"50 jobs were owed, but it said {said!r}, and the metrics had a lag of {lag} with {unmeasured} unmeasured"
        )
