"""Topics that the source has, and that the mirror's list lacks."""

import os
import time

from confluent_kafka import Producer
from confluent_kafka.admin import AdminClient, NewTopic
from shoal_rig.shell import sh, until
from support.commands import addresses, do, said
from support.groups import commit
from support.kafka import KafkaCluster
from support.logins import as_admin, lock
from support.rig import FAULT, case, host
from support.standbys import force, mirror, site, time_of_cut
from support.stock_clients import servers


@case(ci=True)
def topic_that_the_mirror_may_no_longer_see_passes_for_whole(cluster):
    """M6. The mirror's user loses its rights to u, which has been copied so far. The site is lost 6 s later. In the control it keeps them."""
    lock(cluster), cluster.grow(1), cluster.create("t"), cluster.create("u"), do(cluster, "user set copier")
    rights = [f"read --topic {it}" for it in "tu"] + [f"describe-configs --topic {it}" for it in "tu"]
    for it in *rights, "describe --topic __consumer_offsets", "describe --group *", "describe --cluster":
        do(cluster, f"acl allow copier {it}")
    (writer := Producer({**as_admin(cluster), "transactional.id": "a"})).init_transactions(20)

    def work(value):
        writer.begin_transaction(), [writer.produce(it, value) for it in "tu"], writer.commit_transaction(20)

    work("first")
    os.environ["SHOAL_FROM_USER"] = "copier"
    cluster.environment.update(os.environ)
    second = site_with_logins(cluster)
    running = mirror(addresses(cluster), second)
    assert until(30, lambda: second.read("u") == ["first"]), (second.folder / "mirror.log").read_text()
    time.sleep(2)
    FAULT and [do(cluster, f"acl remove copier {it}") for it in rights if it.endswith("u")]
    time.sleep(3), work("second")
    confirmed = time.time()
    time.sleep(6), running.kill(), cluster.end(1)
    if (done := force(second)).returncode:
        return None if FAULT else said(done)
    t, u, after = second.read("t"), second.read("u"), time_of_cut(done.stdout + done.stderr) - confirmed
    log = (second.folder / "mirror.log").read_text()[-300:]
    return t != u and f"t has {t} and u has {u}, with a time {after:.1f} s after the commit: {said(done)}; {log}"


def site_with_logins(cluster):
    os.environ.update({it: cluster.environment[it] for it in ("SHOAL_SASL", "SHOAL_ADMIN_PASSWORD")})
    return site(cluster, 7)


@case
def stale_broker_of_kafka_hides_a_new_topic(cluster):
    """M6. A broker of Kafka that holds no replica is cut off from the others. A topic is made and written, and Kafka is lost."""
    (folder := cluster.folder / "kafka").mkdir()
    (kafka := KafkaCluster(cluster.shoal, folder)).segment(4), sh("ip addr add 10.9.0.7/24 dev br0"), kafka.grow(3)
    settings = servers(kafka)
    admin, writer = AdminClient(settings), Producer({**settings, "transactional.id": "a"})
    admin.create_topics([NewTopic("t", 1, 3)])["t"].result(30), writer.init_transactions(60)

    def work(value, topics):
        writer.begin_transaction(), [writer.produce(it, value) for it in topics], writer.commit_transaction(40)

    work("first", "t")
    commit(settings, 0), kafka.grow(4)
    running = mirror(f"{host(4)}:9092", second := site(cluster, 7))
    assert until(30, lambda: second.read("t") == ["first"]), "nothing is copied"
    FAULT and kafka.cut([4])
    time.sleep(7)
    admin = AdminClient(settings)
    admin.create_topics([NewTopic("u", 1, 3)])["u"].result(30), time.sleep(1)
    confirmed, strikes = {}, 0
    for job in map(str, range(40)):
        work(job, "tu")
        confirmed[job] = time.time()
        time.sleep(0.5)
        strikes = (
            strikes + 1
            if set(second.read("t")) - {"first"} - set(second.cli("consume u", seconds=2).stdout.split())
            else 0
        )
        if strikes == 2:
            break
    kafka.end(1, 2, 3, 4), running.kill()
    if (done := force(second)).returncode:
        return None if FAULT else said(done)
    t, u, cut = set(second.read("t")) - {"first"}, set(second.read("u")), time_of_cut(done.stdout + done.stderr)
    due = {job for job, when in confirmed.items() if when < cut}
    log = (second.folder / "mirror.log").read_text()[-200:]
    return (
        t != u or due - u
    ) and f"only t has {sorted(t - u)}, and u lacks {len(due - u)} that were due: {said(done)}; {log}"
