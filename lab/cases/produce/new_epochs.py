"""What the comparison of a new epoch's first batch does to honest producers, and what it misses."""

import os
import time
from collections import Counter

from confluent_kafka import KafkaException, Producer
from shoal_rig.shell import sh, until
from support.placement import place_with_configs
from support.rig import FAULT, case, host
from support.stock_clients import bootstrap


@case
def new_epoch_stands_still_for_its_comparisons(cluster):
    """P60, P12. An idempotent librdkafka writes rounds of 900 KB to each of 48 partitions. One record for another topic is too large,
    but not in the control, so it takes a new epoch. Nothing else fails."""
    cluster.grow(3)
    cluster.create("t", "--partitions 48"), cluster.create("small", "--partitions 1 --set max.message.bytes=1000")
    producer = Producer({"bootstrap.servers": bootstrap(), "enable.idempotence": True, "log_level": 0})
    outcomes = Counter()

    def left_of_a_round():
        for index in range(48):
            for _ in range(900):
                value = os.urandom(500).hex()
                producer.produce("t", value, partition=index, on_delivery=lambda error, _: outcomes.update([not error]))
        return producer.flush(45)

    for _ in range(5):
        assert left_of_a_round() == 0 and not outcomes[False], "a write failed beforehand"
    producer.produce("small", os.urandom(2000 if FAULT else 20))
    assert producer.flush(10) == 0
    time.sleep(2)
    return (left := left_of_a_round()) and f"{left} of 43200 records still wait after 45 s"


@case
def eleventh_epoch_stores_twice(cluster):
    """P12. As `stored-again-in-a-new-epoch`, but a record for the stopped topic times out every second. In the control two do."""
    cluster.segment(3), cluster.grow(3)
    place_with_configs(cluster, "t", [1, 2])
    place_with_configs(cluster, "stopped", [3, 2, 1], "min.insync.replicas=3")
    quick = {f"{it}.timeout.ms": 2000 for it in ("socket", "request", "socket.connection.setup")}
    settings = {"bootstrap.servers": host(2), "enable.idempotence": True, "message.timeout.ms": 40_000, "log_level": 0}
    producer, told = Producer(settings | quick | {"reconnect.backoff.max.ms": 500}), []
    producer.produce("t", b"first"), producer.produce("stopped", b"first")
    assert producer.flush(10) == 0
    cluster.stop(3)
    for _ in range(34 if FAULT else 2):
        producer.produce("stopped", b"late"), time.sleep(1 if FAULT else 17)
    sh(f"nft 'table ip cases {{ chain in {{ type filter hook input priority 0; ip saddr {host(1)} drop; }}; }}'")
    producer.produce("t", b"once", on_delivery=lambda error, _: told.append(error))
    time.sleep(28), sh("nft flush ruleset")
    try:
        until(15, lambda: producer.poll(0.1) and told)
    except KafkaException as raised:  # After the refusal's epoch it cannot rebuild its batch for the stopped topic.
        assert raised.args[0].name() == "_INCONSISTENT", raised
    times = cluster.read("t").count("once")
    return times != 1 and f"a record that was sent once is stored {times} times, and its producer was told {told}"
