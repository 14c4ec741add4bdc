"""Clusters in which brokers of two releases serve together."""

import subprocess
import threading
import time
from contextlib import suppress

from confluent_kafka import Consumer, KafkaException, Producer
from shoal_rig.client import call
from shoal_rig.codec import NO_ANSWER, array, batch, pack, string
from shoal_rig.shell import until
from support.commands import do, must, partition_of, status_at
from support.groups import coordinator
from support.logins import enter, locked, log_in
from support.machines import old_cluster, roll, start_as, take_over
from support.paths import OF_VERSION_11, OF_VERSION_10
from support.placement import hand_over, place
from support.requests import write
from support.rig import FAULT, ask, case, connect, frame, host
from support.stock_clients import Java, server_list, servers

PASSWORD = "nothing-in-a-test-is-secret"


@case
def upgrade_ends_anonymous_producers(cluster):
    """U1. ACLs let User:ANONYMOUS write on a plain listener. One broker has been upgraded. Twelve idempotent producers start,
    and write to a leader of the last release. In the control none has been upgraded."""
    new, cluster.shoal = cluster.shoal, OF_VERSION_11
    cluster.environment["SHOAL_ADMIN_PASSWORD"] = PASSWORD
    plain = "--sasl --listen-protocol PLAINTEXT --listener secure=SASL_PLAINTEXT://{}:9095"
    cluster.flags = {b: plain.format(host(b)) + " --super-users User:admin;User:ANONYMOUS" for b in (1, 2, 3)}
    cluster.grow(3), place(cluster, "t", [1, 2, 3])
    for words in "acl allow ANONYMOUS all --topic t", "acl allow ANONYMOUS all --cluster":
        assert (done := cluster.cli(words)).returncode == 0, done.stderr
    for broker in 1, 2, 3:
        cluster.flags[broker] = plain.format(host(broker))
        cluster.shoal = new if FAULT and broker == 3 else OF_VERSION_11
        cluster.stop(broker), cluster.start(broker)
        assert cluster.healthy()
    hand_over(cluster, 3, [1, 2, 3])
    errors = []
    for _ in range(12):
        producer = Producer({"bootstrap.servers": server_list(cluster), "enable.idempotence": True, "log_level": 0})
        try:
            (
                producer.produce("t", "v", on_delivery=lambda error, _: error and errors.append(error.name())),
                producer.flush(20),
            )
        except (KafkaException, SystemError) as error:
            errors.append(str(error.__cause__ or error))
    stored = len(cluster.read("t"))
    return stored < 12 and f"{12 - stored} of 12 producers fail: {errors[:1]}"


def take_over_beside_old_brokers(cluster):
    old_cluster(cluster, 3, OF_VERSION_11), roll(cluster, cluster.shoal, [1] if FAULT else [1, 2, 3])
    place(cluster, "w", [2, 3, 1], 20_000), time.sleep(2), cluster.end(1)
    must(cluster, "topic set w retention.ms=-1"), must(cluster, "produce w", "invoice\n" * 100), time.sleep(22)
    cluster.end(*cluster.running), cluster.start(1), take_over(cluster, 1)
    assert until(30, lambda: status_at(cluster, 1).get("controller") == 1)
    for broker in 2, 3:
        start_as(cluster, broker, OF_VERSION_11 if FAULT else cluster.shoal)
    time.sleep(15)


def expired_under_the_alarm(cluster):
    start = until(60, lambda: partition_of(cluster, "w")["start"])
    return start and f"{start} of 100 records were deleted while the status said that nothing expires"


@case(ci=True)
def old_broker_expires_while_the_alarm_says_that_nothing_does(cluster):
    """U1, P7. Amid an upgrade, retention is lifted while the new broker is down. That one takes over, and the old ones return."""
    take_over_beside_old_brokers(cluster)
    if verdict := expired_under_the_alarm(cluster):
        return verdict
    must(cluster, "topic set w retention.ms=-1"), must(cluster, "losses acknowledge")
    must(cluster, "produce w", "invoice\n")
    assert len(cluster.read("w")) == 101


@case(ci=True)
def old_controller_expires_while_the_alarm_says_that_nothing_does(cluster):
    """The same, but the new broker then dies, and an old one becomes the controller."""
    take_over_beside_old_brokers(cluster), cluster.end(1)
    return expired_under_the_alarm(cluster)


@case
def upgrade_locks_groups_out(cluster):
    """U1. 420 groups have offsets in 4,000 partitions, which take 60% of the room of 0.3.0. The control
    restarts that release."""
    new, cluster.shoal = cluster.shoal, OF_VERSION_10
    cluster.grow(1), cluster.create("wide", "--partitions 4000"), cluster.create("t")
    assert until(30, lambda: cluster.write("t", batch(b"k", b"v")))
    assert until(30, lambda: ask(1, 10, 0, string("g")).take("h") == 0)
    offsets = array([string("wide") + array([pack("iq", index, 0) + string("") for index in range(4000)])])
    with connect(1, timeout=30) as link:
        for group in range(420):
            commit = frame(8, 2, string(f"g{group}") + pack("i", -1) + string("") + pack("q", -1) + offsets)
            assert until(20, lambda commit=commit: call(link, commit).partition("h") == 0)

    def trouble_of_consumer():
        consumer = Consumer(
            {**servers(cluster), "group.id": "g1", "auto.offset.reset": "earliest", "enable.auto.commit": False}
        )
        consumer.subscribe(["t"])
        message = consumer.poll(40)
        consumer.close()
        return "nothing" if message is None else message.error() and message.error().name()

    assert not trouble_of_consumer()
    cluster.stop(1)
    if FAULT:
        cluster.shoal = new
    cluster.start(1)
    assert cluster.healthy()
    return (trouble := trouble_of_consumer()) and f"the cluster is Healthy, and a group's consumer gets {trouble}"


@case
def two_minutes_are_promised_for_an_old_broker(cluster):
    """P86. Amid an upgrade a user is deleted, while a broker of the last release is cut off. In the control that one is upgraded."""
    new, cluster.shoal = cluster.shoal, OF_VERSION_11
    cluster.segment(6), locked(cluster, 5), cluster.grow(6), do(cluster, "topic delete t --yes")
    cluster.shoal = new
    for broker in range(1, 6 if FAULT else 7):
        cluster.stop(broker), cluster.start(broker), cluster.healthy()
    creation = array([string("t") + pack("ihiiiii", -1, -1, 1, 0, 1, 6, 0)]) + pack("ib", 5000, 0)
    call(log_in(enter(1), "admin"), frame(19, 2, creation))
    assert until(20, lambda: write(log_in(enter(6), "good")) == 0)
    cluster.cut([6]), time.sleep(8)
    words = [new, "user", "delete", "good", "--bootstrap", f"{host(1)}:9092"]
    told = subprocess.run(words, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout
    assert "did not confirm" in told, told
    if "two minutes at most" in told:
        time.sleep(130)
        with suppress(*NO_ANSWER):
            return write(log_in(enter(6), "good")) == 0 and f"the user writes 130 s after this answer: {told.strip()}"


@case(ci=True)
def old_broker_answers_a_detour(cluster):
    """U1, P26. Two of three brokers, which are 4 ms apart, are upgraded. The transaction's coordinator stalls for 1.5 s, while Java commits offsets in
    transactions. None may take 10 s. In the control all three are upgraded."""
    new, cluster.shoal = cluster.shoal, OF_VERSION_11
    cluster.wire(3, lambda a, b: 4), cluster.grow(3), cluster.create("t")
    keeper = coordinator(cluster, "biller", 1)
    group = next(name for name in map("g{}".format, range(50)) if coordinator(cluster, name, 0) != keeper)
    homes, cluster.shoal = [keeper, coordinator(cluster, group, 0)], new
    for broker in homes if FAULT else (1, 2, 3):
        cluster.stop(broker), cluster.start(broker)
        assert cluster.healthy()
    assert until(60, lambda: [coordinator(cluster, "biller", 1), coordinator(cluster, group, 0)] == homes)
    biller = Java(cluster, "biller")
    biller.do("init", "begin", "send t first", f"offset {group} t 1", "commit", "begin", "send t second")
    threading.Thread(target=cluster.pause, args=(keeper, 1500)).start()
    time.sleep(0.05)
    for number in range(2, 22):
        began = time.monotonic()
        biller.do(f"offset {group} t {number}", "commit", "begin", "send t next")
        if (took := time.monotonic() - began) > 10:
            return f"after a stall of 1.5 s a transaction stands for {took:.0f} s"
