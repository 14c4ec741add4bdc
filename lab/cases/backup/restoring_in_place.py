"""Restores into a cluster that is in use."""

import time

from confluent_kafka import Consumer
from shoal_rig.shell import until
from support.commands import addresses, do, produce_lines, put_lines, said
from support.groups import commit, committed, take
from support.logins import as_user, lock
from support.rig import FAULT, case
from support.standbys import mirror, restored, second_cluster, take_over
from support.stock_clients import everything, servers, unless_equal


@case
def refused_restore_deletes_live_records(cluster):
    """N4. The restored cluster is given a longer retention, and takes writes. The restore is then run once more, and is refused."""
    second, store = restored(cluster, lambda: do(cluster, "settings set log.retention.ms=20000 log.roll.ms=1000"))
    do(second, "settings set log.retention.ms=30d"), put_lines(second, "t", range(100, 200))
    done = FAULT and second.cli(f"restore --consumers-restarted --from {store}")
    time.sleep(45)
    if (left := len(second.read("t"))) < 200:
        setting = [
            line.split()[:2] for line in do(second, "settings").splitlines() if line.startswith("log.retention.ms")
        ]
        return f"{left} of 200 records are left, with {setting}, after a restore that ended with {done.returncode}: {done.stderr.strip()}"


@case(ci=True)
def restore_in_place_makes_a_running_group_miss_records(cluster):
    """M5, M7. A topic is deleted by mistake and restored, while its consumer keeps running. The control stops the consumer meanwhile."""
    cluster.grow(3), cluster.create("t"), cluster.create("u"), put_lines(cluster, "t", range(20))
    here, store = servers(cluster), cluster.folder / "backups"
    # "latest" is the default of both Java and librdkafka.
    settings = {**here, "group.id": "g", "auto.offset.reset": "latest", "topic.metadata.refresh.interval.ms": 2000}
    put_lines(cluster, "t", range(20, 100)), commit(here, 20), do(cluster, f"backup --to {store}")
    do(cluster, "topic delete t --yes")
    (reader := Consumer(settings)).subscribe(["t", "u"])
    assert until(30, lambda: (reader.poll(0.2), reader.assignment())[1]), "the consumer did not join"
    FAULT or reader.close()
    first = cluster.cli(f"restore --consumers-restarted --from {store} --topics t")
    FAULT and reader.close()
    # With the group stopped, a second run is the operator's way to finish the first.
    again = cluster.cli(f"restore --consumers-restarted --from {store} --topics t")
    assert len(cluster.read("t")) == 100, said(again)
    (reader := Consumer(settings)).subscribe(["t", "u"])
    if missed := set(range(20, 100)) - set(take(reader, 80)):
        codes = first.returncode, again.returncode
        return (
            f"the restores end with {codes}, and the group misses {len(missed)} of the 80 records that it had not read"
        )


@case(ci=True)
def failed_restore_spoils_a_standby(cluster):
    """N4, M5. A standby mirrors t, and is ahead of last night's backup. The site is lost, and the operator restores the backup there to get the other topics."""
    (
        lock(cluster),
        cluster.grow(3),
        cluster.create("t", "--partitions 1 --set retention.ms=40s --set segment.ms=1s"),
        cluster.create("u"),
    )
    admin = lambda it: {**servers(it), **as_user("admin")}  # noqa: E731
    put_lines(cluster, "t", range(100)), commit(admin(cluster), 20), do(cluster, "user set fired")
    do(cluster, f"backup --to {(store := cluster.folder / 'backups')}")
    (
        do(cluster, "topic set t retention.ms=30d"),
        do(cluster, "user delete fired"),
        put_lines(cluster, "t", range(100, 200)),
        commit(admin(cluster), 190),
    )
    running = mirror(addresses(cluster), second := second_cluster(cluster), "--topics t")
    assert until(30, lambda: len(second.read("t")) == 200 and committed(admin(second))[0] == 190)
    cluster.end(1, 2, 3), running.kill()
    done = second.cli(f"restore --consumers-restarted --from {store}" + ("" if FAULT else " --topics u"), seconds=90)
    take_over(second), time.sleep(45)
    found = len(second.read("t")), committed(admin(second))[0], "fired" in do(second, "user list")
    return (
        found != (200, 190, False)
        and f"records, commit and deleted user are {found}, not (200, 190, False), after a restore that ended with {done.returncode}: {done.stderr.strip()[-130:]}"
    )


@case(ci=True)
def restore_in_place_keeps_a_commit_past_the_end(cluster):
    """M5, M7. A consumer reads past the backup's end, and keeps running while its topic is deleted and restored. It is started again afterwards, as the guide says. The control stops it before."""
    cluster.grow(3), cluster.create("t"), put_lines(cluster, "t", range(100))
    settings = {**servers(cluster), "group.id": "g", "auto.offset.reset": "earliest"}
    (reader := Consumer(settings)).subscribe(["t"])
    assert len(take(reader, 100)) == 100
    (
        reader.commit(asynchronous=False),
        do(cluster, f"backup --to {cluster.folder}/backups"),
        put_lines(cluster, "t", range(100, 150)),
    )
    assert len(take(reader, 50)) == 50
    FAULT or reader.close()
    do(cluster, "topic delete t --yes"), FAULT and take(reader, 1, 10)
    do(cluster, f"restore --consumers-restarted --from {cluster.folder}/backups --topics t")
    FAULT and (take(reader, 1, 6), reader.close())
    found = committed(servers(cluster))[0]
    put_lines(cluster, "t", range(1000, 1100)), (reader := Consumer(settings)).subscribe(["t"])
    if missed := set(range(100, 200)) - set(take(reader, 200)):
        return f"the commit is {found} and the end 100; the restarted group misses {len(missed)} of 100 new records"


@case
def deleted_topic_is_restored_in_place(cluster):
    """M7. The cluster's other topic, and the group's place in that, have gone on since the backup, and must stay as they are."""
    (
        cluster.grow(3),
        cluster.create("t"),
        cluster.create("u"),
        produce_lines(cluster, "t", 50),
        produce_lines(cluster, "u", 50),
    )
    commit(here := servers(cluster), 20), commit(here, 20, "u")
    do(cluster, f"backup --to {(store := cluster.folder / 'backups')}")
    produce_lines(cluster, "u", 50), commit(here, 70, "u")
    due = {topic: everything(here, topic) for topic in "tu"}
    if FAULT and cluster.cli(f"restore --consumers-restarted --from {store}").returncode == 0:
        return "a restore over topics that exist succeeds"
    do(cluster, "topic delete t --yes"), do(cluster, f"restore --consumers-restarted --from {store} --topics t")
    offsets = [committed(here, topic)[0] for topic in "tu"]
    wrong = [unless_equal(topic, due[topic], everything(here, topic)) for topic in "tu"]
    return wrong[0] or wrong[1] or offsets != [20, 70] and f"the group is at {offsets}"
