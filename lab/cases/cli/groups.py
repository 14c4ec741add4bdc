"""`shoal group`."""

import json
import re
import time
from string import ascii_letters

from confluent_kafka import Consumer, TopicPartition
from shoal_rig.shell import until
from support.commands import PASSWORD, must
from support.groups import by_pattern, commit_at, group_coordinator, home, polled
from support.logins import locked_for_app
from support.machines import replace_disk, writing
from support.placement import place
from support.rig import FAULT, case
from support.stock_clients import servers
from support.transactions import aborted_then_committed


@case
def no_such_group(cluster):
    """The three brokers of six that hold a group's offsets die. The command line is asked about that group."""
    cluster.grow(6)
    time.sleep(2)
    cluster.create("t")
    assert group_coordinator(cluster, "g")
    voters = set(json.loads(cluster.cli("status --json").stdout)["voters"])
    group = next(name for name in ascii_letters if len(voters & set(home(cluster, name))) < len(voters) / 2)
    assert commit_at(group_coordinator(cluster, group), group, 7) == 0
    FAULT and cluster.end(*home(cluster, group))
    time.sleep(6)
    one, every = cluster.cli(f"group describe {group}"), cluster.cli("group list --json")
    wrong = ["`group describe` says that there is no such group"] * ("no group" in one.stderr)
    wrong += ["`group list` is empty and exits with 0"] * (every.returncode == 0 and not json.loads(every.stdout))
    return ", and ".join(wrong)


@case(ci=True)
def group_hides_refusal(cluster):
    """A group has a member and an offset. An onlooker, who may describe the cluster but not the group, asks about it."""
    locked_for_app(cluster)
    cluster.create("trips"), cluster.cli("acl allow app read --topic trips"), cluster.cli("produce trips", "v\n" * 10)
    consumer = by_pattern(cluster)
    assert until(20, lambda: polled(1, consumer)) and consumer.commit(asynchronous=False)
    cluster.cli("user set oncall", PASSWORD)
    assert (
        cluster.cli("acl allow oncall describe --cluster --topic *" + ("" if FAULT else " --group *")).returncode == 0
    )
    ran = cluster.cli("group describe g --json --user oncall")
    told = ran.returncode == 0 and json.loads(ran.stdout)
    return (
        told
        and not (told["members"] and told["positions"])
        and "it is told that the group has no members and no offsets"
    )


@case(ci=True)
def consumer_at_the_end_is_called_stuck(cluster):
    """P124. A consumer with librdkafka's defaults joins a quiet topic at its end, so it has nothing to read or commit."""
    cluster.grow(3), cluster.create("t", "--partitions 2"), must(cluster, "produce t -p 1", "old\n" * 20_000)
    member = Consumer({**servers(cluster), "group.id": "billing"})
    member.subscribe(["t"])
    for partition in (0,) if FAULT else (0, 1):
        assert until(40, lambda at=partition: (must(cluster, f"produce t -p {at}", "new\n"), member.poll(1))[1])
    member.consume(100, 7)
    why, lag = must(cluster, "group why billing"), json.loads(must(cluster, "group list --json"))[0]["lag"]
    if lag or "is behind" in why:
        advice = re.findall("shoal group seek.*", why)
        return (
            f"with nothing to read, the lag is {lag}, and `group why` says `{why.splitlines()[0]}` and advises {advice}"
        )


@case
def seek_of_last_records_fails_beside_retention(cluster):
    """N90. Retention is at work on a topic that is being written. A group is moved to its last N records, again and again."""
    cluster.grow(3), cluster.create("t", f"-p 1 --set retention.ms={'2s' if FAULT else -1} --set segment.ms=200")
    with writing(cluster):
        began, runs = time.monotonic(), 0
        while time.monotonic() < began + 90:
            runs += 1
            if (done := cluster.cli(f"group seek billing t -{150 + runs * 7 % 200}")).returncode:
                return f"on a healthy cluster, run {runs} ended with `{done.stderr.strip()}`"


@case
def why_refuses_for_a_partition_without_a_commit(cluster):
    """P124. A member is stuck in one topic. Another of its topics, in which it has no commit, is offline."""
    cluster.grow(4), place(cluster, "t", [1, 2, 3]), place(cluster, "quiet", [4])
    must(cluster, "produce t", "poison\n"), must(cluster, "group seek billing t start")
    member = Consumer({**servers(cluster), "group.id": "billing", "enable.auto.commit": False})
    if FAULT:
        cluster.end(4), time.sleep(8)
    member.subscribe(["t", "quiet"])
    assert member.poll(40) and len(member.assignment()) == 2
    done = cluster.cli("group why billing")
    return "t-0 stands at offset 0" not in done.stdout and f"`group why` says `{(done.stdout + done.stderr).strip()}`"


@case(ci=True)
def group_stuck_before_its_first_commit(cluster):
    """P124. A member reads partition 0 to its end, and is stuck at the first of 500 records of partition 1."""
    cluster.grow(3), cluster.create("t", "--partitions 2")
    must(cluster, "produce t -p 0", "fine\n" * 10), must(cluster, "produce t -p 1", "poison\n" * 500)
    member = Consumer(
        {**servers(cluster), "group.id": "billing", "auto.offset.reset": "earliest", "enable.auto.commit": False}
    )
    member.subscribe(["t"])
    for _ in range(510):
        assert (message := member.poll(30)), "the member got nothing"
        if message.partition() == 0:
            member.commit(message, asynchronous=False)
    FAULT or member.commit(offsets=[TopicPartition("t", 1, 0)], asynchronous=False)
    why, lag = cluster.cli("group why billing").stdout, json.loads(must(cluster, "group list --json"))[0]["lag"]
    pages = "".join(cluster.http(it, "/metrics/named") for it in cluster.running)
    figures = dict(re.findall(r"^shoal_group_(lag_records|unmeasured_partitions)\S* (\d+)", pages, re.M))
    if "has read everything" in why or lag == 0 or set(figures.values()) == {"0"}:
        return f"with 500 records undone, `group why` says `{why.strip()}`, `group list` has a lag of {lag}, and the metrics {figures}"


@case(ci=True)
def aborted_record_is_shown_as_the_next(cluster):
    """P124. An aborted record lies before a committed one. `shoal group why` and the dashboard must hide it, or say what it is."""
    cluster.grow(3), cluster.create("t"), aborted_then_committed(cluster), must(cluster, "group seek billing t start")
    shown = {
        "`group why`": must(cluster, "group why billing"),
        "the dashboard": cluster.http(1, "/records.json?topic=t&partition=0&from=start"),
    }
    assert all(shown.values())
    wrong = [who for who, text in shown.items() if '"aborted"' in text and "abort" not in text.replace('"aborted"', "")]
    return wrong and f"{' and '.join(wrong)} show the aborted record like any other"


@case(ci=True)
def commit_past_the_end_counts_as_read(cluster):
    """P124. A forced leader begins again at offset 0, below a group's commit. The group has read none of the 50 new records."""
    (
        cluster.grow(3),
        place(cluster, "t", [3]),
        must(cluster, "produce t", "old\n" * 100),
        must(cluster, "group seek billing t end"),
    )
    if FAULT:
        replace_disk(cluster, 3)
        assert until(30, lambda: "Forced" in cluster.cli("force-leader t --yes").stdout)
    must(cluster, "produce t", "new\n" * 50), time.sleep(5)
    why, lag = must(cluster, "group why billing"), json.loads(must(cluster, "group list --json"))[0]["lag"]
    pages = "".join(cluster.http(it, "/metrics/named") for it in cluster.running)
    unmeasured = re.findall(r"^shoal_group_unmeasured_partitions\S* (\d+)", pages, re.M)
    if ("past the end" in why, lag, unmeasured) != ((True, None, ["1"]) if FAULT else (False, 50, ["0"])):
        return f"`group why` says `{why.strip()}`, the lag is {lag}, and {unmeasured} partitions are unmeasured"
