"""Groups that move to the standby before its promotion."""

import itertools
import re
import signal
import threading
import time

from contextlib import suppress
from confluent_kafka import Consumer, KafkaException, Producer, TopicPartition
from support.machines import crash_one
from support.network import lag_from
from shoal_rig.codec import batch, string
from shoal_rig.shell import sh, until
from support.standbys import force
from support.standbys import take_over
from support.stories import move_and_work
from support.stories import try_to_commit
from support.stories import unless_60_orders_stay_done
from support.stories import unless_redone
from support.commands import addresses, do, put_lines, said
from support.groups import commit, committed, coordinator, member, take
from support.placement import place
from support.rig import FAULT, ask, case, host
from support.standbys import lags, mirror, second_cluster, standby
from support.stock_clients import pad, servers
from support.stories import output_lags
from support.transactions import begin, producer


@case(ci=True)
def moved_groups_later_output_is_lost(cluster):
    """M6. A group has moved, and its invoices lag. It commits, and the site is lost. In the control they do not lag."""
    running, second, worker = move_and_work(cluster, does_lag=FAULT)
    if (is_confirmed := try_to_commit(worker, 100)) == FAULT:
        return f"the standby has {len(second.read('out'))} of 100 invoices, and the commit is confirmed: {is_confirmed}"
    running.kill(), cluster.end(1, 2, 3, 4)
    return unless_redone(second, force(second), worker)


@case(ci=True)
def moved_group_is_forgotten_in_a_failover(cluster):
    """M6. As above, but the standby's coordinator restarts before the group's first commit there."""
    running, second, worker = move_and_work(cluster)
    if FAULT:
        second.stop(home := coordinator(second, "g", 0)), second.start(home), second.healthy(10)
    try_to_commit(worker, 100), running.kill(), cluster.end(1, 2, 3, 4)
    return unless_redone(second, force(second), worker)


@case
def static_member_that_moves_during_the_first_copy_misses_records(cluster):
    """M2. A consumer with group.instance.id is stopped, and is started at the copy 15 s later. Another topic is still being copied, so it waits for that. The control has no instance id."""
    (
        cluster.grow(3),
        cluster.create("t"),
        cluster.create("large"),
        put_lines(cluster, "t", range(100)),
        pad(cluster, "large", 2000),
    )
    static = {"group.instance.id": "pod-0"} if FAULT else {}
    reader = member(servers(cluster), **static)
    assert take(reader, 20) == list(range(20))
    reader.commit(asynchronous=False), do(cluster, "quota set --for-client * --consume 300000")  # a narrow link
    mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(60, lambda: len(second.read("t")) == 100), "nothing is copied"
    reader.close(), time.sleep(15)
    assert lags(cluster, second)["large"] > 0, "the first copy has ended"
    offsets = take(moved := member(servers(second), **static, **{"auto.offset.reset": "latest"}), 80)
    do(cluster, "quota delete --for-client *")
    offsets += take(moved, 80 - len(offsets), first=50)
    return offsets != list(range(20, 100)) and f"the group gets {len(offsets)} of the 80 records that it had not read"


@case(ci=True)
def group_that_moves_at_once_loses_its_place(cluster):
    """M2. A consumer is restarted with Shoal's address, as it may "at any time after step 3". The control waits for 5 s in between."""
    second, _ = standby(cluster, 1000)
    reader, offsets = member(servers(cluster)), []
    for _ in range(14):
        offsets += take(reader, 50)
        time.sleep(0.5)
    reader.close(), time.sleep(0 if FAULT else 5)
    offsets += take(member(servers(second)), 1000)
    return offsets != list(range(1000)) and f"the group gets {len(offsets)} records for 1000"


@case(ci=True)
def mirror_overwrites_a_commit_of_a_group_that_has_moved(cluster):
    """N82, N4. A group commits at the copy while the source stalls for 3 s."""
    second, _ = standby(cluster, 100)
    commit(servers(cluster), 10)
    assert until(20, lambda: committed(servers(second))[0] == 10)
    for offset in range(20, 25):
        group = {"group.id": f"g{offset}"}
        theirs, ours = (Consumer({**servers(it), **group}) for it in (cluster, second))
        ours.committed([TopicPartition("t", 0)], 10)
        theirs.commit(offsets=[TopicPartition("t", 0, offset)], asynchronous=False)
        FAULT and [it.send_signal(signal.SIGSTOP) for it in cluster.running.values()]
        threading.Timer(3, lambda: [it.send_signal(signal.SIGCONT) for it in cluster.running.values()]).start()
        time.sleep(2)
        ours.commit(offsets=[TopicPartition("t", 0, 100)], asynchronous=False)
        assert cluster.healthy()
        time.sleep(4)
        if (found := ours.committed([TopicPartition("t", 0)], 10)[0].offset) != 100:
            return f"the group has committed 100 here, and is back at {found}"


@case(ci=True)
def early_consumer_skips_work_at_a_forced_promotion(cluster):
    """M6. The copy of a running group's output lags, and the site is lost. The group fails over before the operator promotes, and in the control after."""
    cluster.grow(4), place(cluster, "t", [1, 2, 3]), commit(servers(cluster), 0)
    far = next(broker for broker in (4, 3) if broker != ask(1, 10, 0, string("g")).take("hi")[1])
    place(cluster, "out", [far, 1, 2]), put_lines(cluster, "t", range(100))
    running = mirror(addresses(cluster), second := second_cluster(cluster))
    assert len(take(worker := member(servers(cluster), **{"enable.auto.commit": False}), 100)) == 100
    assert until(30, lambda: len(second.read("t")) == 100 and committed(servers(second))[0] == 0)
    time.sleep(3)
    chain = "add table ip far; add chain ip far in { type filter hook input priority 0; }"
    sh(f"nft '{chain}; add rule ip far in ip saddr {host(far)} tcp sport 9092 meta length > 20000 drop'")
    assert cluster.write("out", batch(b"k", b"i" * 1000, 100))
    worker.commit(asynchronous=False), time.sleep(4), running.kill(), cluster.end(1, 2, 3, 4)
    FAULT or take_over(second)
    redone = take(moved := member(servers(second)), 100)
    take_over(second)
    put_lines(second, "t", [100])
    redone += take(moved, 101)
    moved.close()
    if len(redone) + (invoices := len(second.read("out"))) < 101:
        return f"the standby has {invoices} of 100 invoices, and its group read only {redone} and committed {committed(servers(second))[0]}"


@case
def transactional_member_that_began_at_its_safe_commit_stays(cluster):
    """M6. A member fails over before the promotion, and does 60 orders again in a transaction. In the control it is of the
    classic protocol."""
    running, second = output_lags(cluster)
    running.kill(), cluster.end(1, 2, 3, 4)
    settings = {"enable.auto.commit": False, "group.protocol": "consumer" if FAULT else "classic"}
    return unless_60_orders_stay_done(second, member(servers(second), **settings), lambda: None)


@case(ci=True)
def moving_group_repeats_beside_a_deleted_topic(cluster):
    """M2. A group reads t and t-old by a pattern, and moves while the mirror runs and u has an open transaction. The control keeps t-old."""
    cluster.grow(3), [cluster.create(it) for it in ("t", "t-old", "u")]
    put_lines(cluster, "t", range(100)), commit(servers(cluster), 0)
    mirror(addresses(cluster), second := second_cluster(cluster))
    assert until(30, lambda: len(second.read("t")) == 100)
    FAULT and do(cluster, "topic delete t-old --yes")
    time.sleep(5), begin(writer := producer(cluster, "a"), "open", "u")
    assert len(take(reader := member(servers(cluster), "^t.*"), 100)) == 100
    reader.close()
    repeated = take(member(servers(second), "^t.*"), 100, 20)
    writer.commit_transaction(20)
    return repeated and f"the group gets {len(repeated)} of its 100 records again"


@case(ci=True)
def moved_group_outruns_its_output(cluster):
    """M6. A group moves while its last invoices are being copied. The site is then lost. In the control they arrive."""
    running, second = output_lags(cluster)
    put_lines(cluster, "t", [100])
    if early := take(moved := member(servers(second)), 1, 8):
        return f"the standby has no invoice, and the group begins at {early}"
    if not FAULT:
        sh("nft flush ruleset")
        assert take(moved, 1, 60) == [100]
        moved.commit(asynchronous=False)
    running.kill(), cluster.end(1, 2, 3, 4), take_over(second)
    if (found := committed(servers(second))[0]) != (0 if FAULT else 101):
        return f"the standby has {len(second.read('out'))} of 100 invoices, and the group goes on at {found}"


def unless_named_as_waiting(second):
    def is_named():
        return re.search(r'Group "g" cannot.*release-group', second.cli("status").stdout, re.S)

    return not until(20, is_named) and f"the status does not say that the group waits: {said(second.cli('status'))}"


@case(ci=True)
def group_that_moves_without_a_mirror_loses_its_place(cluster):
    """M2. A group makes its first commit while the mirror is away, and moves before that is back. The control waits for it."""
    cluster.grow(3), cluster.create("t"), put_lines(cluster, "t", range(100))
    do(second := second_cluster(cluster), f"mirror --once --from {addresses(cluster)}")
    commit(servers(cluster), 40), FAULT or mirror(addresses(cluster), second)
    read = take(moved := member(servers(second), **{"auto.offset.reset": "latest"}), 60, 10)
    if FAULT:
        if wrong := unless_named_as_waiting(second):
            return wrong
        mirror(addresses(cluster), second)
        read += take(moved, 60, 30)
    return read != list(range(40, 100)) and f"the group had 60 records left, and gets {len(read)}"


@case(ci=True)
def released_group_needs_no_mirror(cluster):
    """M2. A group runs only at the standby, and no mirror runs. A namesake then commits at the source, and the topic is promoted."""
    cluster.grow(1), cluster.create("t"), put_lines(cluster, "t", range(100))
    do(second := second_cluster(cluster), f"mirror --once --from {addresses(cluster)}")
    assert not take(reader := member(servers(second), **{"enable.auto.commit": False}), 60, 5), "it does not wait"
    do(second, "mirror release-group g")
    assert take(reader, 60) == list(range(60))
    reader.commit(asynchronous=False), reader.close(), commit(servers(cluster), 90)
    do(second, f"mirror promote --from {addresses(cluster)}")
    return (found := committed(servers(second))[0]) != 60 and f"the group has committed 60 here, and is at {found}"


@case(ci=True)
def moved_groups_commit_through_faults(cluster):
    """M2, M6. Six moved groups write to the source and commit at the standby, while brokers of both and the mirror are killed.
    Each reads its commit back. The output then lags, and the site is lost. The control has only that loss."""
    cluster.grow(3), cluster.create("t"), cluster.create("out"), put_lines(cluster, "t", range(1000))
    source, second = addresses(cluster), second_cluster(cluster)
    running, over, confirmed, wrong = mirror(source, second), threading.Event(), dict.fromkeys("abcdef", 0), []
    assert until(30, lambda: len(second.read("t")) == 1000)
    theirs, ours = ({"bootstrap.servers": it, "log_level": 0} for it in (source, addresses(second)))

    def offset_of(group):
        return Consumer({**ours, "group.id": group}).committed([TopicPartition("t", 0)], 30)[0].offset

    def work(group):
        writer, committer, errors = Producer(theirs), Consumer({**ours, "group.id": group}), []
        for job in itertools.takewhile(lambda _: not over.is_set(), itertools.count(1)):
            writer.produce("out", f"{group}.{job}" + " " * 30_000, on_delivery=lambda error, _: errors.append(error))
            if writer.flush(60) or errors.pop():
                return
            with suppress(KafkaException):
                committer.commit(offsets=[TopicPartition("t", 0, job)], asynchronous=False)
                confirmed[group] = job
                if job % 3 == 0 and (found := offset_of(group)) < job:
                    wrong.append(f"{group} has committed {job}, and reads {found}")

    [threading.Thread(target=work, args=[it], daemon=True).start() for it in confirmed]
    for turn in range(8):
        time.sleep(3)
        if FAULT and turn % 3 == 2:
            running.kill()
            running = mirror(source, second)
        FAULT and crash_one((second, cluster)[turn % 4 == 3])
    before = dict(confirmed)
    assert until(60, lambda: all(confirmed[it] > before[it] for it in before)), f"the groups stay at {confirmed}"
    lag_from(cluster.leader("out")), time.sleep(4), over.set(), running.kill(), cluster.end(*cluster.running)
    take_over(second)
    made = {it.strip() for it in second.read("out")}
    for group, job in confirmed.items():
        found = until(20, lambda group=group: offset_of(group))
        if found < job or any(f"{group}.{it}" not in made for it in range(1, found + 1)):
            wrong.append(
                f"{group} had committed {job}, is at {found}, and has {sum(it[0] == group for it in made)} jobs"
            )
    return "; ".join(wrong)
