"""`shoal consume` and `shoal produce`."""

import json
import os
import struct
import subprocess
import time

from confluent_kafka.admin import AdminClient, NewTopic
from shoal_rig.codec import batch, string
from shoal_rig.shell import until
from support.commands import must, run_at, shoal
from support.placement import place, place_partitions, stock, three_on_a_segment
from support.rig import FAULT, ask, case
from support.transactions import aborted_then_committed, begin, producer


@case(ci=True)
def consume_skips_partitions(cluster):
    """Three of five brokers die. `shoal consume` reads a topic of six partitions, whose leader is still up."""
    cluster.grow(5)
    time.sleep(2)  # the first five become the voters
    place_partitions(cluster, "t", *6 * [[1, 2, 3]])
    assert all(cluster.cli(f"produce t -p {at}", ("v" * 999 + "\n") * 3000).returncode == 0 for at in range(6))
    FAULT and cluster.end(3, 4, 5)
    time.sleep(4)
    ran = cluster.cli("consume t")
    printed = len(ran.stdout.splitlines())
    return ran.returncode == 0 and printed < 18_000 and f"it printed {printed} of 18000 records, and exited with 0"


def deposed_unawares(cluster):
    """Broker 1 leads t at 100 records. It and broker 2 are cut off from three others, which acknowledge 50 more."""
    cluster.segment(5), cluster.grow(5)
    time.sleep(2)
    place_partitions(cluster, "t", [1, 3, 4]), place_partitions(cluster, "other", [1, 2, 3])
    assert cluster.write("t", batch(b"k", b"old", 100))
    FAULT and cluster.cut([1, 2])
    assert until(30, lambda: cluster.leader("t") != 1 or not FAULT)
    assert until(30, lambda: cluster.write("t", batch(b"k", b"new", 50)))
    time.sleep(4)


@case(ci=True)
def consume_stale_end(cluster):
    """A leader is on the smaller side of a cut, and has been replaced. `shoal consume` is given its address."""
    deposed_unawares(cluster)
    ran = run_at(cluster, "consume t", 1)
    printed = len(ran.stdout.splitlines())
    return (
        ran.returncode == 0 and printed < 150 and f"it printed {printed} of 150 acknowledged records, and exited with 0"
    )


def following(cluster, change, partition=0):
    """`shoal consume --follow` must print a record that is written after the change, or end with an error."""
    with open(cluster.folder / "followed", "w") as out:
        follower = subprocess.Popen(shoal(cluster, "consume t --follow"), stdout=out, stderr=subprocess.DEVNULL)

    def printed(word):
        return word in (cluster.folder / "followed").read_text()

    assert cluster.cli("produce t -p 0", "before\n").returncode == 0 and until(10, lambda: printed("before"))
    change()
    assert cluster.cli(f"produce t -p {partition}", "after\n" * 3).returncode == 0
    noticed = until(30, lambda: printed("after") or follower.poll())
    return not noticed and "30 s later it still runs, without a word of 3 acknowledged records"


@case
def follow_after_grow(cluster):
    """While `shoal consume --follow` runs, the topic grows. Then the leader of the first partition stops."""
    cluster.grow(3)
    cluster.create("t")

    def change():
        assert not FAULT or cluster.cli("topic grow t --partitions 2").returncode == 0
        time.sleep(1)
        cluster.stop(cluster.leader("t"))

    return following(cluster, change)


@case
def follow_new_partition(cluster):
    """While `shoal consume --follow` runs, the topic gains a partition, which is written to."""
    cluster.grow(1)
    cluster.create("t", f"--partitions {1 if FAULT else 2}")
    return following(cluster, lambda: cluster.cli("topic grow t --partitions 2"), partition=1)


@case
def follow_recreated(cluster):
    """While `shoal consume --follow` runs, the topic is deleted, and at once created again."""
    cluster.grow(1)
    cluster.create("t")
    admin = AdminClient(stock(cluster))

    def again():
        return (
            admin.delete_topics(["t"])["t"].result(10),
            admin.create_topics([NewTopic("t", 1)])["t"].result(10),
        )

    admin.list_topics(timeout=10)
    return following(cluster, again if FAULT else lambda: None)


@case
def json_mangles_bytes(cluster):
    """128 records have different binary values, and `shoal consume --json` prints them."""
    cluster.grow(1)
    cluster.create("t")
    assert all(cluster.write("t", batch(b"k", bytes([n + 128 * FAULT]))) for n in range(128))
    ran = cluster.cli("consume t --json")
    shown = {json.dumps({**json.loads(line), "offset": 0, "unix_ms": 0}) for line in ran.stdout.split("\n") if line}
    return (
        ran.returncode == 0
        and len(shown) < 128
        and f"128 different values are printed as {len(shown)}, and it exits with 0"
    )


@case
def consume_misses_growth(cluster):
    """A topic grows while one broker's metadata is late. `shoal consume` is given that broker's address."""
    controller, stale, third = three_on_a_segment(cluster)
    place_partitions(cluster, "t", [controller, third])
    FAULT and cluster.drop(stale, "meta length > 900")
    large = (f"{side}.replication.throttled.replicas={os.urandom(500).hex()}" for side in ("leader", "follower"))
    assert run_at(cluster, "topic set other " + " ".join(large), controller).returncode == 0
    growth = struct.pack(">i", 1) + string("t") + struct.pack(">iiiii", 2, 1, 2, controller, third)
    ask(controller, 37, 0, growth + struct.pack(">ib", 5000, 0))
    assert until(10, lambda: run_at(cluster, "produce t -p 1", controller, feed="new\n").returncode == 0)
    ran = run_at(cluster, "consume t", stale)
    return ran.returncode == 0 and "new" not in ran.stdout and "it left the new partition out, and exited with 0"


@case
def short_lines_too_large(cluster):
    """2,000 lines of 15 bytes are piped to `shoal produce`, for a topic that takes batches of 10,000 bytes."""
    cluster.grow(1)
    cluster.create("t", "--partitions 1" + (" --set max.message.bytes=10000" if FAULT else ""))
    wrote = cluster.cli("produce t", "a line of text\n" * 2000)
    return wrote.returncode and f"{len(cluster.read('t'))} of 2000 lines were written: {wrote.stderr.strip()}"


@case(ci=True)
def last_records_are_counted_from_an_open_transaction(cluster):
    """N90. A transaction is open, and 10,000 plain records follow it. A group is moved to the last two."""
    cluster.grow(3), cluster.create("t"), must(cluster, "produce t", "old\n" * 100)
    begin(writer := producer(cluster, "a"), "open", "t")
    FAULT or writer.commit_transaction(20)
    must(cluster, "produce t", "billed\n" * 10_000)
    done = cluster.cli("group seek billing t -2")
    FAULT and writer.commit_transaction(20)
    if done.returncode:
        return "transaction" not in done.stderr and done.stderr
    lag = json.loads(must(cluster, "group list --json"))[0]["lag"]
    return lag > 4 and f"it said `{done.stdout.strip()}`, and the group has a lag of {lag}"


@case
def last_records_wait_for_each_open_transaction(cluster):
    """P78, N90. A transaction is open in each of 1,000 partitions, and `shoal consume` is asked for the last record of each."""
    cluster.grow(3), cluster.create("t", "--partitions 1000")
    writer = producer(cluster, "a", **{"transaction.timeout.ms": 120_000})
    for is_left_open in False, FAULT:
        writer.begin_transaction()
        for partition in range(1000):
            writer.produce("t", "v", partition=partition)
        assert writer.flush(20) == 0
        is_left_open or writer.commit_transaction(20)
    began, done = time.monotonic(), cluster.cli("consume t --from -1", seconds=60)
    if (took := time.monotonic() - began) > 10 or done.returncode:
        return f"on a healthy cluster it took {took:.0f} s, and ended with {done.returncode}"


@case(ci=True)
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


@case(ci=True)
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


@case(ci=True)
def consume_past_an_open_transaction_blames_copies(cluster):
    """P78. A transaction is open, and five plain records follow it. `shoal consume` is asked for the last two."""
    cluster.grow(3), cluster.create("t"), begin(writer := producer(cluster, "a"), "open", "t")
    FAULT or writer.commit_transaction(20)
    must(cluster, "produce t", "v\n" * 5)
    done = cluster.cli("consume t --from -2")
    assert cluster.healthy()
    if len(done.stdout.split()) != 2 and "transaction" not in done.stderr:
        return f"on a healthy cluster it ended with {done.returncode}: {done.stderr.strip()}"


@case(ci=True)
def consume_passes_a_deleted_offset_in_silence(cluster):
    """P78. The first five records are deleted, and `shoal consume` is asked for the third. The control deletes two."""
    cluster.grow(3), cluster.create("t")
    must(cluster, "produce t", "".join(f"{it}\n" for it in range(10)))
    cluster.delete_records("t", 5 if FAULT else 2)
    named, every = (cluster.cli(f"consume t {it} --from 2 -n 1") for it in ("-p 0", ""))
    if named.stdout != "2\n" and (named.stdout or not named.returncode or "is deleted" not in named.stderr):
        return f"with -p it printed {named.stdout!r}, and ended with {named.returncode}"
    return every.stdout != "2\n" and "is deleted" not in every.stderr and f"it printed {every.stdout!r} without a word"
