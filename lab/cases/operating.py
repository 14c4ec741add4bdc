"""An operator's work: upgrades, typed values, and whether the tools and the health checks tell the truth."""

import json
import os
import re
import shutil
import signal
import subprocess
import time

from confluent_kafka import Consumer, KafkaException, TopicPartition
from proxy import PROXY, call, is_answered, start_proxy
from quorums import place, put
from replicas import reassign
from rig import FAULT, case, host
from rolling import OF_VERSION_9, old_cluster, roll, start_as
from shoal_rig.broker import join_list
from shoal_rig.codec import batch
from shoal_rig.shell import sh, until
from transactions import begin, producer, servers


def must(cluster, words, feed=None):
    done = cluster.cli(words, feed)
    assert done.returncode == 0, f"{words}: {done.stderr}"
    return done.stdout


def at_broker(cluster, broker, words, feed=None):
    line = ["timeout", "40", cluster.shoal, *words.split(), "--bootstrap", f"{host(broker)}:9092"]
    return subprocess.run(line, input=feed, text=True, capture_output=True)


def status_at(cluster, broker):
    return json.loads(at_broker(cluster, broker, "status --json").stdout or "{}")


def partition_of(cluster, topic):
    return json.loads(must(cluster, f"topic describe {topic} --json"))[0]


def last_words(cluster, broker):
    return (cluster.folder / f"{broker}.log").read_text().splitlines()[-1]


def term_to_give(cluster, broker):
    return until(30, lambda: re.search(r"--take-over (\d+)", at_broker(cluster, broker, "status").stdout))[1]


def take_over(cluster, broker):
    term = term_to_give(cluster, broker)
    cluster.stop(broker), cluster.start(broker, take_over=term)


def unlimited_local_retention():
    return f"topic set t local.retention.bytes={-1 if FAULT else -2}"


@case
def new_config_value_stops_the_controller(cluster):
    """U1, U2, P23. One broker of three is upgraded, and is the controller. A topic is given local.retention.bytes=-1. Then a leader dies."""
    old_cluster(cluster, 3), roll(cluster, cluster.shoal, [1])
    for _ in range(12):
        if (controller := until(10, cluster.controller)) != 1:
            roll(cluster, OF_VERSION_9, [controller]), time.sleep(1)
    assert until(10, cluster.controller) == 1, "the new broker did not become the controller"
    place(cluster, "w", [3, 2, 1]), cluster.cli(unlimited_local_retention()), time.sleep(5)
    said = cluster.cli("status").stdout.split(".")[0]
    cluster.end(3)
    if not put(cluster, "w", batch(b"k", b"v"), 45):
        return f"the status said {said}; then a leader was killed, and 45 s later its partition still took no write"


@case
def new_config_value_bars_the_way_back(cluster):
    """P107, U2. Every broker is upgraded, and the version is not raised. A topic is given local.retention.bytes=-1. One broker goes back."""
    old_cluster(cluster, 3), roll(cluster, cluster.shoal)
    cluster.cli(unlimited_local_retention()), cluster.cli("topic unset t local.retention.bytes")
    cluster.stop(1), start_as(cluster, 1, OF_VERSION_9)
    if not cluster.healthy(20):
        return f"at cluster version 9 the old binary does not serve: `{last_words(cluster, 1)}`"


@case
def comma_shortens_retention(cluster):
    """P49. A retention of an hour is typed as 3,600s. It must be refused, or mean an hour."""
    cluster.grow(3), cluster.create("t"), must(cluster, "produce t", "invoice\n" * 100)
    said = cluster.cli(f"topic set t retention.ms={'3,600s' if FAULT else '3600s'}").stdout.strip()
    time.sleep(15)
    if (left := len(cluster.read("t"))) < 100:
        return f"the command said `{said}`, and {100 - left} of 100 records were gone after 15 s"


def slow_to_copy(cluster, size, replicas):
    """Makes t, with 10,000 records. The brokers' links take 5 MB a second, so a new copy takes 20 s."""
    cluster.segment(size), cluster.grow(size), place(cluster, "t", replicas)
    must(cluster, "produce t", ("v" * 10_000 + "\n") * 10_000), time.sleep(4)
    for broker in cluster.running:
        sh(f"tc qdisc add dev v{broker} root tbf rate 40mbit burst 200k latency 20ms")


def replace_disk(cluster, broker):
    cluster.stop(broker), cluster.wipe(broker), cluster.reboot(broker), cluster.start(broker)
    assert until(20, lambda: status_at(cluster, broker).get("registered")), "it did not return"


@case
def empty_disk_is_listed_in_sync(cluster):
    """P16, P59. Both disks under a topic of two copies are replaced in turn. As with Kafka, the operator waits until all are in sync."""
    slow_to_copy(cluster, 3, [1, 2]), replace_disk(cluster, 2)
    began = time.monotonic()
    assert FAULT or cluster.healthy(35) or cluster.healthy(35)
    assert until(
        90, lambda: len(partition_of(cluster, "t")["in_sync"]) == 2 and "in sync" in must(cluster, "topic list")
    )
    waited = time.monotonic() - began
    time.sleep(2), replace_disk(cluster, 1)
    if not (cluster.healthy(35) or cluster.healthy(35)):
        cluster.cli("force-leader --yes"), time.sleep(10)
    if (end := partition_of(cluster, "t")["end"]) != 10_000:
        return f"both copies were listed in sync {waited:.1f} s after the empty start, and the log now ends at {end}, not 10000"


@case
def ready_while_leaving_copy_is_empty(cluster):
    """P76. A copy is being moved away from broker 2. That broker gets a new disk, and the next is stopped once all are ready."""
    slow_to_copy(cluster, 5, [1, 2, 3]), must(cluster, "settings set rebuild.bytes.per.second=1MB")
    assert not FAULT or reassign("t", [1, 5, 3])
    time.sleep(1), replace_disk(cluster, 2)
    began = time.monotonic()
    assert until(180, lambda: all(cluster.http(it, "/readyz") for it in cluster.running)), "it never became ready"
    waited, behind = time.monotonic() - began, cluster.metrics(2)["copies_behind"]
    cluster.stop(3)
    if (gap := cluster.longest_gap("t", batch(b"k", b"v"), 20)) > 10:
        return f"it was ready after {waited:.1f} s, with {behind:.0f} copies behind, and the next stop kept writes out for {gap} of 20 s"


@case
def ready_though_out_of_sync(cluster):
    """P76. Broker 2 gets a new disk, which is slow. The next is stopped once all are ready. The control's disk is quick."""
    slow_to_copy(cluster, 3, [1, 2, 3]), place(cluster, "busy", [3, 1, 2])
    must(cluster, "settings set rebuild.bytes.per.second=2MB"), replace_disk(cluster, 2)
    cluster.longest_gap("busy", batch(b"k", b"v"), 2)
    if FAULT:
        cluster.sync_ms[2] = 150
        cluster.harm(2)
        assert until(15, lambda: cluster.write("busy", batch(b"k", b"v")) and cluster.metrics(2).get("lag_seconds")), (
            "it was not found slow"
        )
    assert until(180, lambda: all(cluster.http(it, "/readyz") for it in cluster.running)), "it never became ready"
    held = sum(it.stat().st_size for it in cluster.data(2).rglob("*") if it.is_file()) >> 20
    cluster.stop(3)
    if (gap := cluster.longest_gap("t", batch(b"k", b"v"), 12)) > 5:
        return f"it was ready with {held} MB on its disk, and the next stop kept writes out for {gap} of 12 s"


@case
def drain_of_a_live_broker_never_ends(cluster):
    """P68. A broker that held a single copy has lost its disk. It runs on a new one, and is drained. The command must end."""
    cluster.grow(4), place(cluster, "t", [4]), must(cluster, "produce t", "v\n")
    replace_disk(cluster, 4) if FAULT else cluster.stop(4)
    done = cluster.cli("drain 4", seconds=60)
    return done.returncode == 124 and f"it had not ended after 60 s, and had printed {done.stdout + done.stderr!r}"


@case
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


@case
def last_records_are_counted_as_offsets(cluster):
    """P78. Ten records are written, each in a transaction. `--from -N` must print the last N."""
    cluster.grow(3), cluster.create("t")
    writer = producer(cluster, "a")
    for value in map(str, range(10)):
        (begin(writer, value, "t"), writer.commit_transaction(20)) if FAULT else must(cluster, "produce t", value)
    time.sleep(1)
    printed = {n: cluster.cli(f"consume t --from -{n}") for n in (1, 4)}
    wrong = {n: it.stdout.split() for n, it in printed.items() if it.returncode == 0 and len(it.stdout.split()) != n}
    return wrong and "; ".join(f"the last {n} are printed as {values}" for n, values in wrong.items())


def aborted_then_committed(cluster):
    writer = producer(cluster, "a")
    if FAULT:
        begin(writer, "aborted", "t"), writer.abort_transaction(20)
    begin(writer, "committed", "t"), writer.commit_transaction(20), time.sleep(1)
    assert cluster.read("t") == ["committed"]


@case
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


@case
def replay_revives_aborted_records(cluster):
    """P79, X2. A leader is forced that has missed two transactions. What the others set aside is written again by the runbook."""
    cluster.grow(7), place(cluster, "t", [5, 6, 7]), cluster.stop(5), aborted_then_committed(cluster)
    time.sleep(12), cluster.stop(6), time.sleep(12), cluster.stop(7), cluster.start(5)
    assert until(30, lambda: "Forced" in cluster.cli("force-leader t --yes").stdout)
    cluster.start(6), cluster.start(7)
    assert (files := until(30, lambda: list(cluster.folder.glob("*/logs/set-aside.*.t-0.*.committed")))), (
        "nothing was set aside"
    )
    lines = subprocess.run([cluster.shoal, "losses", "read", files[0]], text=True, capture_output=True).stdout
    must(cluster, "produce t", lines)
    return "aborted" in (read := cluster.read("t")) and f"a reader of committed records now gets {read}"


@case
def consume_past_an_open_transaction_blames_copies(cluster):
    """P78. A transaction is open, and five plain records follow it. `shoal consume` is asked for the last two."""
    cluster.grow(3), cluster.create("t"), begin(writer := producer(cluster, "a"), "open", "t")
    FAULT or writer.commit_transaction(20)
    must(cluster, "produce t", "v\n" * 5)
    done = cluster.cli("consume t --from -2")
    assert cluster.healthy()
    if len(done.stdout.split()) != 2 and "transaction" not in done.stderr:
        return f"on a healthy cluster it ended with {done.returncode}: {done.stderr.strip()}"


@case
def raise_keeps_a_users_transaction_topic(cluster):
    """X8. The last release has a topic named __transaction_state, which the operator forgets to delete before the upgrade."""
    old_cluster(cluster, 3), FAULT and cluster.create("__transaction_state"), roll(cluster, cluster.shoal)
    if cluster.cli("raise-version 10").returncode == 0:
        refusal = cluster.cli("topic delete __transaction_state --yes").stderr.strip()
        try:
            producer(cluster, "a")
        except KafkaException as failure:
            return f"the version was raised, no transaction can begin ({failure.args[0].name()}), and the deletion gets `{refusal}`"


@case
def closed_pipe_hides_a_failing_status(cluster):
    """P75. The cluster is Failing, and the reader of `shoal status` has gone, as `head` or `grep -q` may have."""
    cluster.grow(3), place(cluster, "t", [3]), cluster.stop(3)
    assert until(10, lambda: cluster.cli("status").returncode == 4)
    reader, writer = os.pipe()
    FAULT and os.close(reader)
    done = subprocess.run([cluster.shoal, "status", "--bootstrap", f"{host(1)}:9092"], stdout=writer)
    return done.returncode == 0 and "it exited with 0"


@case
def two_survivors_take_over(cluster):
    """P72, P17, P19. Three voters of five are lost. Both survivors, 30 ms apart, are restarted together with --take-over."""
    cluster.wire(5, lambda a, b: 30), cluster.grow(5)
    assert until(30, lambda: len(status_at(cluster, 1)["voters"]) == 5)
    place(cluster, "t", [1, 2, 3]), must(cluster, "produce t", "v\n"), cluster.end(3, 4, 5)
    term = term_to_give(cluster, 1)
    cluster.end(1, 2, how=signal.SIGTERM)
    for broker in 1, 2:
        shutil.copytree(cluster.data(broker), cluster.folder / f"before-{broker}")
    for attempt in range(1, 21):
        cluster.start(1, take_over=term), cluster.start(2, **({"take_over": term} if FAULT else {})), time.sleep(6)
        is_split = lambda: all(status_at(cluster, it).get("controller") == it for it in (1, 2))  # noqa: E731
        if is_split() and not until(30, lambda: not is_split()):
            made = [at_broker(cluster, it, f"topic create n -c 1 -p {it}").stdout.strip() for it in (1, 2)]
            return f"in attempt {attempt}, both were controllers after 35 s, and each made a topic of one name: {made}"
        cluster.end(1, 2)
        for broker in 1, 2:
            cluster.wipe(broker), shutil.copytree(cluster.folder / f"before-{broker}", cluster.data(broker))


@case
def clean_stop_is_not_believed_of_a_moved_folder(cluster):
    """P125. Five brokers are stopped cleanly in turn. The folder of the last is copied to another disk, and all start again."""
    cluster.grow(5), time.sleep(2), place(cluster, "t", [5]), must(cluster, "produce t", "v\n")
    for broker in range(1, 6):
        cluster.stop(broker)
    FAULT and sh(f"cd {cluster.folder} && cp -a 5 new && rm -r 5 && mv new 5")
    for broker in range(1, 6):
        cluster.start(broker)
    if not cluster.healthy(20):
        cluster.tell_seeds("adopt --moved --wait 10", join_list(map(host, cluster.running)))
    return (
        not cluster.healthy(20) and "after `shoal adopt --moved` too: " + cluster.cli("status").stdout.splitlines()[2]
    )


@case
def start_deletes_an_operators_file(cluster):
    """P7. An operator has saved some records in the logs folder, as recovered-2027-01-08.log. The broker restarts."""
    cluster.grow(3), cluster.create("t"), must(cluster, "produce t", ("v" * 10_000 + "\n") * 100)
    (file := cluster.data(1) / "logs" / f"recovered-2027-01-08.{'log' if FAULT else 'txt'}").write_text("invoice\n")
    cluster.stop(1), cluster.start(1), cluster.healthy(), must(cluster, "produce t", "v\n"), time.sleep(3)
    if not file.exists():
        left, events = [it.name for it in file.parent.glob("recovered*")], cluster.events()
        return f"the file is gone, with {left} in its place" + ", and the disk counts as another" * (
            "different disk" in events
        )


@case
def fatal_error_is_no_json(cluster):
    """With --log-format json, each line is an object. A broker is given the folder of another."""
    cluster.grow(3), cluster.stop(3), (log := cluster.folder / "3.log").write_text("")
    cluster.start(3, log_format="json", id=4 if FAULT else 3), time.sleep(3)
    return next((f"it logged `{line}`" for line in log.read_text().splitlines() if not line.startswith("{")), None)


@case
def new_topic_inherits_forgotten_offsets(cluster):
    """P55, P72. A voter is down while a topic is made and read. Then the power fails, and the four other voters lose their disks.
    The runbook is followed. A topic of another name is made afterwards, and no group may have an offset in it."""
    cluster.grow(7), cluster.create("t"), must(cluster, "group seek first t start")
    assert until(30, lambda: len(status_at(cluster, 1)["voters"]) == 5)
    survivor, *lost = status_at(cluster, 1)["voters"]
    groups, rest = [f"g{n}" for n in range(8)], [it for it in cluster.running if it not in lost]
    if FAULT:
        cluster.end(survivor)
    cluster.create("orders"), must(cluster, "produce orders", "old\n" * 100)
    for group in groups:
        must(cluster, f"group seek {group} orders end")
    cluster.end(*cluster.running)
    for broker in rest:
        cluster.start(broker)
    take_over(cluster, survivor)
    until(60, lambda: "No leader for" in cluster.cli("status").stdout), time.sleep(5), cluster.cli("force-leader --yes")
    for broker in lost:
        cluster.wipe(broker), cluster.start(broker)
    assert until(
        60, lambda: cluster.cli("force-leader --yes") and cluster.cli("losses acknowledge") and cluster.healthy(3)
    )
    time.sleep(10), cluster.create("invoices"), must(cluster, "produce invoices", "new\n" * 150)
    skipped = {}
    for group in groups:
        member = Consumer({**servers(cluster), "group.id": group, "auto.offset.reset": "earliest"})
        member.assign([TopicPartition("invoices", 0)])
        skipped[group] = member.poll(30).offset()
        member.close()
    if any(skipped.values()):
        return f"{sum(map(bool, skipped.values()))} of 8 groups began to read the new topic at offset {max(skipped.values())}"


@case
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


@case
def proxy_never_asks_the_last_broker(cluster):
    """P82. Broker 3 is fenced, and then the others are lost. It returns and takes over, so it is fenced no more."""
    cluster.flags = {broker: f"--advertise {PROXY}:{19000 + broker}" for broker in (1, 2, 3)}
    cluster.grow(3), start_proxy(cluster, host)
    if FAULT:
        cluster.end(3), time.sleep(3)
    cluster.end(*cluster.running), cluster.start(3)
    take_over(cluster, 3)
    assert until(30, lambda: "not fenced" in cluster.http(3, "/brokers/3/verdict"))
    return (
        not until(30, lambda: is_answered(call(19003)))
        and "30 s after its verdict was 200, the proxy still shut its clients out"
    )


@case
def forgotten_retention_destroys_records(cluster):
    """P7, P41. Retention is lifted while broker 1 is down. That broker takes over, and then the others return with their disks.
    While the alarm is open, each record must be served or set aside."""
    cluster.grow(3), cluster.create("t", "--partitions 1 --set retention.ms=20s")
    FAULT and cluster.end(1)
    must(cluster, "topic set t retention.ms=-1"), must(cluster, "produce t", "invoice\n" * 100), time.sleep(22)
    cluster.end(*cluster.running), cluster.start(1)
    take_over(cluster, 1)
    assert until(30, lambda: status_at(cluster, 1).get("controller") == 1)
    cluster.start(2), cluster.start(3), time.sleep(30)
    if (start := partition_of(cluster, "t")["start"]) and not list(cluster.folder.glob("*/logs/set-aside.*")):
        return f"{start} of 100 records were deleted, and nothing was set aside"


@case
def drain_overlooks_set_aside_records(cluster):
    """P68. The only copy of a record lies in a set-aside file of broker 7, which is drained. The command must tell of it."""
    cluster.grow(7), place(cluster, "t", [5, 6, 7]), cluster.stop(5), must(cluster, "produce t", "v\n" * FAULT)
    time.sleep(12), cluster.stop(6), time.sleep(12), cluster.stop(7), cluster.start(5)
    assert until(30, lambda: "Forced" in cluster.cli("force-leader t --yes").stdout)
    cluster.wipe(6), cluster.start(6), cluster.start(7), time.sleep(8)
    done = cluster.cli("drain 7")
    said, files = (done.stdout + done.stderr).strip(), [it.name for it in cluster.data(7).glob("logs/*.committed")]
    return files and "aside" not in said and f"it said `{said}`, and the broker has {files}"
