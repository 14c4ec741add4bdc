"""Planned restarts."""

import threading

from confluent_kafka import Producer
from support.commands import said
from support.rig import FAULT, case
from support.stock_clients import servers


@case(ci=True)
def maintenance_keeps_two_replicas_writable(cluster):
    """Each broker in turn is put in maintenance and stopped. Meanwhile every partition of a topic of two replicas must take a write."""
    cluster.grow(3)
    assert "even in a plain restart" in said(cluster.cli("topic create t --partitions 6 -c 2"))
    assert "the topic t takes no writes" in cluster.cli("status --wait 30").stdout.lower()
    assert cluster.cli("status --can-stop 1").returncode == 3 and not cluster.http(1, "/can-stop")
    producer, failures = Producer({**servers(cluster), "enable.idempotence": True, "message.timeout.ms": 20_000}), []
    for broker in 1, 2, 3:
        assert not (done := cluster.cli(f"maintenance start {broker}")).returncode, said(done)
        assert not cluster.cli(f"status --can-stop {broker}").returncode
        cluster.stop(broker)
        for partition in range(6):
            producer.produce("t", f"{broker}", partition=partition, on_delivery=lambda error, _: failures.append(error))
        producer.flush()
        cluster.start(broker)
        assert not (done := cluster.cli(f"maintenance end {broker}")).returncode, said(done)
    return (any(failures) or len(cluster.read("t")) != 18) and f"writes ended with {failures}"


@case(ci=True)
def two_operators_get_one_maintenance(cluster):
    """Two ask at once, each for another of three brokers. In the control one asks."""
    cluster.grow(3), cluster.create("t", "--partitions 6")
    assert cluster.http(1, "/can-stop") and cluster.http(2, "/can-stop")
    answers = {}

    def ask(broker):
        answers[broker] = cluster.cli(f"maintenance start {broker}")

    threads = [threading.Thread(target=ask, args=[it]) for it in ([1, 2] if FAULT else [1])]
    [it.start() for it in threads], [it.join() for it in threads]
    granted = [broker for broker, done in answers.items() if not done.returncode]
    if len(granted) != 1:
        return f"brokers {granted} may stop"
    assert f"broker {granted[0]} must first be up" in (told := cluster.cli("status --can-stop 3").stdout), told
    assert f"Broker {granted[0]} is in maintenance" in cluster.cli("status").stdout
