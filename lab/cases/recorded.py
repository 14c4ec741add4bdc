"""Bugs that the journal or a guide records, or calls a limit, and that the list of known issues lacks."""

import os
import signal
import subprocess
import time
from unittest import mock
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import restores
from copies import second_cluster
from doors import PASSWORD, dial, do, enter, locked, login, write
from mirrors import addresses, commit, committed, everything, mirror, unless_equal
from quorums import cli_at, new_producer, place, put, start
from replicas import asking
from folders import PROGRAMS, TARGET
from rig import FAULT, ask, case, connect, frame, host
from shoal_rig.client import call
from shoal_rig.codec import NO_ANSWER, about, array, batch, batch_of, pack, string
from shoal_rig.shell import sh, until
from tiers import await_cold, fill, with_store
from transactions import ByHand, move, servers


def fetching(offset, wait_ms=0):
    return frame(1, 4, pack("iiiib", -1, wait_ms, 1, 1 << 20, 0) + about("t", pack("qi", offset, 1 << 20)))


def objects(store):
    return sorted(file for file in store.glob("*/*/0/*") if file.is_file())


@case
def drill_deletes_production_objects(cluster):
    """The runbook's drill, with production's settings. The drill's copy of a tiered topic is then deleted."""
    return delete_in_a_copy(cluster, "adopt")


@case
def unadopted_copy_deletes_production_objects(cluster):
    """The same, but the copies pass for the originals, as cloned volumes do."""
    return delete_in_a_copy(cluster, "adopt --moved")


@case
def clone_that_starts_first_deletes_production_objects(cluster):
    """The same, but production is started again only once the copy has run for 40 s."""
    return delete_in_a_copy(cluster, "adopt --moved", head_start=40 * FAULT)


def delete_in_a_copy(cluster, adoption, head_start=0):
    with_store(cluster, 3)
    values = fill(cluster, 0, 100)
    await_cold(cluster, 50)
    cluster.end(1, 2, 3, how=signal.SIGTERM)
    for broker in 1, 2, 3:
        sh(f"cp -a {cluster.data(broker)} {cluster.data(broker + 3)}"), head_start or cluster.start(broker)
    assert head_start or cluster.healthy()
    join = ",".join(f"{host(copy)}:9093" for copy in (4, 5, 6))
    for copy in 4, 5, 6:
        start(cluster, copy, id=copy - 3, join=join)
    assert (adopted := cluster.tell_seeds(adoption, join)).returncode == 0, adopted.stderr
    if head_start:
        time.sleep(head_start), cluster.start(1), cluster.start(2), cluster.start(3)
        assert cluster.healthy()
    if FAULT:
        assert until(40, lambda: cli_at(cluster, 4, "topic delete t --yes").returncode == 0)
    time.sleep(30)
    read = cluster.cli("consume t", seconds=20).stdout.split()
    if read != values:
        return f"production reads {len(read)} of its 100 acknowledged records"
    said = cli_at(cluster, 4, "status").stdout
    return "belongs to another copy" not in said and f"the copy does not say that the store is another's: {said}"


@case
def backup_inherits_a_damaged_object(cluster):
    """A bit flips in the first backup. Three more are made from the sound cluster, and the last is restored."""
    cluster.grow(3), cluster.create("t"), restores.fill(cluster, "t", 3000)
    do(cluster, f"backup --to {(store := cluster.folder / 'backups')}")
    if FAULT:
        largest = max(store.rglob("*"), key=lambda file: file.stat().st_size)
        damaged = bytearray(largest.read_bytes())
        damaged[len(damaged) // 2] ^= 1
        largest.write_bytes(damaged)
    for _ in range(3):
        restores.fill(cluster, "t", 10)
        do(cluster, f"backup --to {store} --keep 2")
    second = second_cluster(cluster)
    if (done := second.cli(f"restore --from {store}", seconds=90)).returncode:
        return f"three later backups succeeded, and the last cannot be restored: {done.stderr.strip()[-120:]}"
    return unless_equal("t", everything(servers(cluster), "t"), everything(servers(second), "t"))


@case
def kafkajs_loses_records_in_a_rolling_restart(cluster):
    """Stock KafkaJS sends to six partitions in each call, while each broker is stopped cleanly and started, twice."""
    return kafkajs_loses_records(cluster, cluster.stop)


@case
def kafkajs_skips_records(cluster):
    """The same, but the brokers are killed."""
    return kafkajs_loses_records(cluster, lambda broker: (cluster.end(broker), time.sleep(3)))


@case
def idempotent_kafkajs_skips_records(cluster):
    """They are stopped cleanly, and the producer is idempotent."""
    return kafkajs_loses_records(cluster, cluster.stop, "idempotent")


@case
def thinly_split_send_loses_records(cluster):
    """They are stopped cleanly, and each of six brokers leads one partition."""
    return kafkajs_loses_records(cluster, cluster.stop, brokers=6)


@case
def thinly_split_send_skips_records(cluster):
    """The same, but they are killed."""
    return kafkajs_loses_records(cluster, lambda broker: (cluster.end(broker), time.sleep(3)), brokers=6)


def kafkajs_loses_records(cluster, stop, *words, brokers=3):
    cluster.grow(brokers), cluster.create("t", "--partitions 6")
    environment = os.environ | {"NODE_PATH": f"{TARGET}/node-client/node_modules"}
    with open(told := cluster.folder / "confirmed", "w") as out:
        line = ["node", f"{PROGRAMS}/recorded/sender.js", addresses(cluster), *words]
        sender = subprocess.Popen(line, stdin=subprocess.PIPE, stdout=out, env=environment)
    for broker in (1, 2, 3) * 2:
        time.sleep(6)
        if FAULT:
            stop(broker), cluster.start(broker)
            assert cluster.healthy()
    sender.stdin.close(), sender.wait(60)
    assert len(confirmed := set(told.read_text().split())) > 600
    missing = confirmed - set(cluster.read("t"))
    return missing and f"{len(missing)} of {len(confirmed)} confirmed records are not in the log"


@case
def lost_object_is_called_healthy(cluster):
    """The only copy of some records goes from the store, and nobody reads them for over two periods of the scrub."""
    store = with_store(cluster, 3)
    do(cluster, "settings set scrub.period.ms=60000")
    fill(cluster, 0, 100), await_cold(cluster, 50)
    FAULT and objects(store)[0].unlink()
    is_noticed = until(150, lambda: time.sleep(2) or cluster.cli("status").returncode)
    return bool(is_noticed) != FAULT and f"after 150 s the status is: {cluster.cli('status').stdout.splitlines()[0]}"


@case
def thinned_batch_passes_for_a_retry(cluster):
    """Compaction thins a producer's last batch, and the partition moves. Other records then come with that sequence."""
    return follows_a_thinned_batch(cluster, time.time)


@case
def thinned_batch_of_the_same_date_passes_for_a_retry(cluster):
    """As above, but the application gives both the same timestamp."""
    now = time.time()
    return follows_a_thinned_batch(cluster, lambda: now)


@case
def retry_of_a_thinned_batch_fails_after_a_move(cluster):
    """As above, but the same batch comes again, and must be acknowledged."""
    now = time.time()
    return follows_a_thinned_batch(cluster, lambda: now, is_retry=True)


def follows_a_thinned_batch(cluster, clock, is_retry=False):
    def dated(key, value):
        with mock.patch("time.time", clock):
            return batch_of([(key, value)], producer=producer)

    cluster.grow(6), place(cluster, "t", [1, 2, 3])
    do(cluster, "topic set t cleanup.policy=compact segment.ms=1000 max.compaction.lag.ms=1000")
    producer = until(10, lambda: new_producer(1))
    assert put(cluster, "t", dated(b"a", b"replaced"))
    assert put(cluster, "t", batch(b"a", b"newer"))
    assert until(60, lambda: put(cluster, "t", batch(b"z", b"filler")) and "replaced" not in cluster.read("t"))
    FAULT and move(cluster, "t", [4, 5, 6])
    time.sleep(3)
    if is_retry:
        is_known = cluster.write("t", dated(b"a", b"replaced")) and "replaced" not in cluster.read("t")
        return not is_known and "the retry is refused, or stored again"
    is_acknowledged = cluster.write("t", dated(b"b", b"invoice"))
    return (
        is_acknowledged and "invoice" not in cluster.read("t") and "the record is acknowledged, and is not in the log"
    )


@case
def deposed_leader_tells_an_old_end(cluster):
    """A leader is paused behind a cut, and its successor acknowledges ten records. A reader then fetches at the old end."""
    cluster.segment(3), cluster.grow(3), place(cluster, "t", [1, 2, 3])
    assert put(cluster, "t", batch(b"k", b"v", 100))
    with connect(1) as link:
        call(link, fetching(100))
        if FAULT:
            cluster.running[1].send_signal(signal.SIGSTOP), cluster.cut([1])
            assert until(20, lambda: cluster.leader("t") in (2, 3))
        assert put(cluster, "t", batch(b"k", b"later", 10))
        cluster.running[1].send_signal(signal.SIGCONT)
        with suppress(*NO_ANSWER):
            reply = call(link, fetching(100))
            error, end = reply.take("i") or reply.partition("hq")
            return (
                not error
                and 0 <= end < 110
                and f"110 records are acknowledged, and the partition is said to end at {end}"
            )


@case
def late_offsets_join_the_next_transaction(cluster):
    """The old flow. A TxnOffsetCommit is given up, and its transaction aborted. It arrives in the next one, before that one's own."""
    cluster.grow(1), cluster.create("t"), cluster.create("u")
    writer = ByHand("a")
    assert until(20, lambda: ask(1, 10, 0, string("g")).take("h") == 0)
    identity = pack("qh", *writer.producer)

    def offsets(topic, offset):
        return frame(28, 0, string("a") + string("g") + identity + about(topic, pack("q", offset) + string("")))

    def add_group():
        return until(10, lambda: writer.call(25, 0, string("a") + identity + string("g")).take("4xh") == 0)

    def committed_in(topic):
        return ask(1, 9, 1, string("g") + about(topic, b"")).partition("q")

    with connect(1) as old:
        call(old, frame(18, 0, b""))
        assert add_group() and writer.add() == writer.write(b"aborted") == 0
        chain = "add table ip late; add chain ip late in { type filter hook input priority 0; }"
        sh(f"nft '{chain}; add rule ip late in tcp sport {old.getsockname()[1]} drop'")
        FAULT and old.sendall(offsets("t", 50))
    assert writer.end(False) == 0 and add_group()
    sh("nft delete table ip late"), time.sleep(3)
    reply = call(connect(1), offsets("u", 7))
    assert (reply.take("i") or reply.partition("h")) == 0 and writer.end(True) == 0
    assert until(10, lambda: committed_in("u") == 7)
    return committed_in("t") != -1 and f"the aborted transaction's offset {committed_in('t')} is committed"


@case
def standby_gets_a_commit_before_its_output(cluster):
    """A program assigns itself t, writes to `out` and commits. The mirror cannot reach the leader of `out`, and the site is lost."""
    cluster.grow(4), place(cluster, "t", [1, 2, 3]), commit(servers(cluster), 0)
    far = next(broker for broker in (4, 3) if broker != ask(1, 10, 0, string("g")).take("hi")[1])
    place(cluster, "out", [far, 1, 2])
    second = second_cluster(cluster)
    assert put(cluster, "t", batch(b"k", b"trip", 100))
    running = mirror(addresses(cluster), second)
    assert until(30, lambda: len(second.read("t")) == 100)
    if FAULT:  # Only large packets are lost, so small answers still come.
        chain = "add table ip far; add chain ip far in { type filter hook input priority 0; }"
        sh(f"nft '{chain}; add rule ip far in ip saddr {host(far)} tcp sport 9092 meta length > 20000 drop'")
    assert put(cluster, "out", batch(b"k", b"i" * 1000, 100))
    commit(servers(cluster), 100)
    until(20, lambda: committed(servers(second))[0] == 100)
    running.kill(), cluster.end(1, 2, 3, 4)
    do(second, "mirror promote --force --yes")
    offset, invoices = committed(servers(second))[0], len(second.read("out"))
    return offset > invoices and f"the standby's group is past {offset} trips, and it has {invoices} invoices"


@case
def standby_keeps_a_deleted_user(cluster):
    """A user is deleted at the source while the mirror is being restarted."""
    os.environ.update(SHOAL_FROM="127.0.1.1:9092", SHOAL_FROM_USER="admin", SHOAL_FROM_PASSWORD=PASSWORD)
    locked(cluster, 3)
    second = second_cluster(cluster)
    FAULT and do(second, "mirror --once")
    do(cluster, "user delete good")
    do(second, "mirror --once")
    if second.cli("mirror promote").returncode == 0:
        with suppress(*NO_ANSWER):
            told = [write(login(enter(broker), "good")) for broker in second.running]
            return 0 in told and "after the promotion the deleted user logs in and writes"


@case
def standby_keeps_a_deleted_key(cluster):
    """No mirror runs while a tombstone comes and goes. It then runs again, and later the site is lost."""
    cluster.grow(3), cluster.create("t")
    do(
        cluster,
        "topic set t cleanup.policy=compact segment.ms=1000 max.compaction.lag.ms=1000 delete.retention.ms=5000",
    )
    second = second_cluster(cluster)
    copy = f"mirror --once --from {addresses(cluster)}"
    values_of_a = lambda it: [value for _, key, value, _ in everything(servers(it), "t").values() if key == b"a"]  # noqa: E731
    assert put(cluster, "t", batch(b"a", b"erased"))
    do(second, copy)
    assert put(cluster, "t", batch(b"a", None))
    FAULT or do(second, copy)
    assert until(
        120, lambda: put(cluster, "t", batch(b"z", b"filler")) and not time.sleep(1) and not values_of_a(cluster)
    )
    if (done := second.cli(copy)).returncode:
        assert "delete the copy" in done.stderr and second.cli("mirror status").returncode == 1, done.stderr
        do(second, "topic delete t --yes"), do(second, copy)
    cluster.end(1, 2, 3), do(second, "mirror promote --force --yes")
    return values_of_a(second)[-1:] == [b"erased"] and "the mirror ended with 0, and the deleted key has its value"


@case
def deleted_user_reads_behind_a_cut(cluster):
    """A partition's three brokers are cut off from the voters, and a user is deleted. Three minutes later it logs in there."""
    cluster.segment(8), locked(cluster, 5), cluster.grow(8)
    do(cluster, "topic delete t --yes"), do(cluster, "acl allow good read --topic t --group g")
    creation = array([string("t") + pack("ihiii3ii", -1, -1, 1, 0, 3, 6, 7, 8, 0)]) + pack("ib", 5000, 0)
    assert until(
        20, lambda: call(login(dial(1), "admin"), frame(19, 2, creation)) and write(login(dial(6), "good")) == 0
    )
    FAULT and cluster.cut([6, 7, 8])
    time.sleep(8)
    with asking(cluster, [1, 2, 3]):
        assert until(30, lambda: cluster.cli("user delete good") and "good" not in do(cluster, "user list"))
    time.sleep(180 if FAULT else 1)
    with suppress(*NO_ANSWER):
        link = login(dial(6), "good")
        has_written, has_read = write(link) == 0, len(call(link, fetching(0, 1000)).data) > 100
        return (has_written or has_read) and f"the deleted user logs in (writes: {has_written}, reads: {has_read})"


@case
def data_folder_is_open_to_all(cluster):
    """A broker makes its own folder, under the usual umask."""
    os.umask(0o022 if FAULT else 0o077)
    cluster.grow(1), cluster.create("t")
    assert put(cluster, "t", batch(b"k", b"v"))
    top = cluster.data(1)
    is_open = lambda path: path.stat().st_mode & 0o005 and (path == top or is_open(path.parent))  # noqa: E731
    count = sum(bool(is_open(file)) for file in top.rglob("*") if file.is_file() and file.stat().st_size)
    return count and f"any user of the machine can read {count} of its files"


@case
def erasure_skips_objects(cluster):
    """DeleteRecords takes the first record of a tiered topic, which shares its object with others."""
    store = with_store(cluster, 3, **({} if FAULT else {"settings": "segment.bytes=4000"}))
    do(cluster, "settings set erasure.deadline.ms=60000")
    assert put(cluster, "t", batch(b"k", b"a passport number"))
    fill(cluster, 1, 99), FAULT and await_cold(cluster, 50)
    cluster.delete_records("t", 1)
    assert until(10, lambda: len(cluster.read("t")) == 99)
    time.sleep(130)
    files = [file for top in (store, *map(cluster.data, (1, 2, 3))) for file in top.rglob("*") if file.is_file()]
    left = [file for file in files if b"a passport number" in file.read_bytes()]
    return (
        left
        and f"after twice the deadline the record is in {[file.relative_to(cluster.folder).parts[0] for file in left]}"
    )


@case
def concurrent_changes_are_refused(cluster):
    """Four clients set one harmless config of a topic at once, in a cluster that is well."""
    return set_at_once(cluster, "max.message.bytes", lambda n: str(10**6 + n))


@case
def concurrent_changes_of_a_list_are_refused(cluster):
    """The same for a config that is a list."""
    return set_at_once(cluster, "cleanup.policy", lambda n: ["delete", "compact", "compact,delete"][n % 3])


@case
def overlapping_changes_are_refused(cluster):
    """The same if each client also sets a config of its own."""
    own = ["retention.ms", "retention.bytes", "segment.ms", "delete.retention.ms"]
    return set_at_once(cluster, "max.message.bytes", lambda n: str(10**6 + n), own)


def set_at_once(cluster, name, value, beside=()):
    cluster.grow(3), cluster.create("t")

    def change(client):
        with connect(client % 3 + 1) as link:
            settings = (string(name) + b"\0" + string(value(client * 100 + n)) for n in range(100))
            own = [string(it) + b"\0" + string(str(10**9)) for it in beside[client : client + 1]]
            bodies = (array([b"\2" + string("t") + array([setting, *own])]) + b"\0" for setting in settings)
            return [call(link, frame(44, 0, body)).take("iih")[2] for body in bodies]

    with ThreadPoolExecutor(4 if FAULT else 1) as pool:
        errors = [code for codes in pool.map(change, range(4)) for code in codes if code]
    return errors and f"{len(errors)} of 400 are refused, with the codes {sorted(set(errors))}"
