"""Quotas on producers and consumers."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import pairwise

from confluent_kafka import Producer
from shoal_rig.client import call
from shoal_rig.codec import NO_ANSWER, about, batch, blob, pack
from shoal_rig.shell import until
from support.commands import succeeds
from support.logins import locked_three, login_at, write_small
from support.placement import place, place_with_configs, reassign, stock
from support.requests import fill_megabytes, in_sync
from support.rig import FAULT, case, connect, frame
from support.stock_clients import fill_by_librdkafka, server_list, skipped_by_brod


@case(in_memory=True)
def quota_evaded(cluster):
    """A user with a quota of 100 kB/s names a very long time-out, and connects anew for each write."""
    leader, records, stored = locked_three(cluster), batch(b"k", b"v" * 1000, 500), 0
    assert cluster.cli("quota set --for-user good --produce 100000").returncode == 0
    time.sleep(1)
    end = time.monotonic() + 4
    while time.monotonic() < end:
        stored += len(records) * (
            write_small(login_at(leader, "good", 3), records, timeout_ms=2**31 - 1 if FAULT else 30_000) == 0
        )
    return stored > 5e6 and f"{stored / 1e6:.0f} MB were stored in 4 s"


@case(in_memory=True)
def quota_of_another(cluster):
    """A client id has a quota. A user without rights uses that id, in 3 GB of writes that are all denied."""
    leader = locked_three(cluster)
    assert cluster.cli("quota set --for-client backfill --produce 5000000").returncode == 0
    time.sleep(1)
    for _ in range(31):
        assert (
            write_small(login_at(leader, "nobody"), bytes(99_000_000), "backfill" if FAULT else "other", 2**31 - 1) != 0
        )
    time.sleep(10)
    error = write_small(login_at(leader, "good", 5), client="backfill")
    return error and f"10 s later, the rightful user's write gives error {error}"


@case
def throttle_debt(cluster):
    """An operator all but stops a move, with rebuild.bytes.per.second=1024, and 5 s later allows 100 MB a second."""
    cluster.grow(4)
    place_with_configs(cluster, "t", [1, 2, 3])
    fill_megabytes(cluster, "t", 5)
    assert succeeds(cluster, f"settings set rebuild.bytes.per.second={1024 if FAULT else 500_000}") and reassign(
        "t", [1, 2, 4]
    )
    time.sleep(5)
    assert succeeds(cluster, "settings set rebuild.bytes.per.second=100000000")
    return (
        not until(40, lambda: 4 in in_sync("t"))
        and "40 s after the limit was raised to 100 MB/s, 5 MB have not been moved"
    )


@case(ci=True)
def empty_answer_under_a_quota(cluster):
    """A consumer with brod's habits reads under a quota."""
    fill_by_librdkafka(cluster, 5000)
    assert cluster.cli("quota set --for-client limited --consume 1000000").returncode == 0
    return skipped_by_brod("t", 5000, "limited" if FAULT else "free")


@case(ci=True)
def quota_refuses_writes(cluster):
    """Eight producers share 1 MB/s, with librdkafka's stock settings. Eight more have Sarama's time-out and retries."""
    like_sarama = {"request_timeout_ms": 10000, "retries": 3, "retry_backoff_max_ms": 100, "max_in_flight": 1}
    kinds = {"stock": {}, "three-retries": like_sarama}

    def write(kind, number):
        topic, failures = f"{kind}-{number}", []
        cluster.create(topic)
        producer = Producer(stock(cluster, client_id=kind, **kinds[kind]))
        for n in range(8000):
            value = (b"%07d" % n).ljust(1000)
            producer.produce(topic, value, on_delivery=lambda error, _: error and failures.append(error))
        failed = producer.flush(200) + len(failures)
        stored = [int(line[:7]) for line in cluster.read(topic)]
        back = sum(later < earlier for earlier, later in pairwise(stored))
        is_wrong = failed or stored != list(range(8000))
        return is_wrong and f"{topic}: {failed} failed, {len(stored)} are stored, and the log steps back {back} times"

    cluster.grow(1)
    for kind in kinds if FAULT else []:
        assert cluster.cli(f"quota set --for-client {kind} --produce 1000000").returncode == 0
    began = time.monotonic()
    with ThreadPoolExecutor(16) as pool:
        wrong = "; ".join(filter(None, pool.map(write, 8 * list(kinds), range(16))))
    # Of 64 MB, one is the burst, fifteen may be owed, and one is the write that passes those.
    return wrong or (FAULT and time.monotonic() - began < 47 and "the quota did not hold")


@case
def quota_of_a_crowd_holds_back_another_client(cluster):
    """P61. 450 connections with the client id `bulk` share a quota of 20 MB a second. Each has one write of 1 MB under way, and
    none times out. A stock librdkafka without a quota writes 50 KB at a time from their address. The control has 250 of them."""
    cluster.grow(3), place(cluster, "bulk", [1, 2, 3]), place(cluster, "t", [1, 2, 3])
    for words in (
        "topic set bulk retention.bytes=50MB segment.bytes=20MB",
        "quota set --for-client bulk --produce 20MB",
    ):
        assert (done := cluster.cli(words)).returncode == 0, done.stderr
    trucks = Producer(
        {"bootstrap.servers": server_list(cluster), "client.id": "trucks", "enable.idempotence": True, "log_level": 0}
    )
    write = frame(0, 3, pack("hhi", -1, -1, 30_000) + about("bulk", blob(batch(b"k", os.urandom(1_000_000)))), "bulk")

    def wait_of_a_write():
        began = time.monotonic()
        trucks.produce("t", os.urandom(50_000)), trucks.flush(60)
        return time.monotonic() - began

    def flood():
        with suppress(*NO_ANSWER), connect(1, timeout=120) as link:
            while True:
                call(link, write)

    assert until(10, lambda: wait_of_a_write() < 0.2), "the cluster is slow without a crowd"
    for _ in range(450 if FAULT else 250):
        threading.Thread(target=flood, daemon=True).start()
    time.sleep(20)  # By then the quota's credit of 15 s has been written.
    end, waits = time.monotonic() + 20, []
    while time.monotonic() < end:
        waits.append(wait_of_a_write()), time.sleep(0.2)
    return (
        max(waits) > 3
        and f"a client without a quota has got {len(waits)} writes in, and has waited up to {max(waits):.0f} s"
    )
