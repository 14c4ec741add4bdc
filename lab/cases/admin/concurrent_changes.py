"""Admin clients that work at the same time, or pipeline their requests."""

import collections
import json
import os
import struct
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from confluent_kafka.admin import AdminClient, AlterConfigOpType, ConfigEntry, ConfigResource
from shoal_rig.client import call
from shoal_rig.codec import array, string
from support.rig import FAULT, ask, case, connect, frame, host

NOT_CONTROLLER = 41


@case
def crossed_list_changes(cluster):
    """One operator subtracts `delete` from a topic's cleanup.policy, while another appends `compact`."""
    cluster.sync_ms[1] = 200
    cluster.grow(1)
    cluster.create("t", "--partitions 1 --set cleanup.policy=compact,delete")

    def change(operation, word):
        config = struct.pack(">i", 1) + string("cleanup.policy") + bytes([operation]) + string(word)
        errors.append(ask(1, 44, 0, struct.pack(">ib", 1, 2) + string("t") + config + b"\0").take("iih")[2])

    errors, first = [], threading.Thread(target=change, args=(3, "delete"))
    first.start(), time.sleep(0.05) if FAULT else first.join()
    change(2, "compact"), first.join()
    settings = json.loads(cluster.cli("topic settings t --json").stdout)
    policy = next(it["value"] for it in settings if it["name"] == "cleanup.policy")
    return errors == [0, 0] and "delete" in policy and f"both are acknowledged, and the policy is {policy}"


def stall(cluster, asked):
    """The two other brokers stand still for STALL_MS."""
    if os.environ.get("HOW") == "cut":
        return threading.Thread(
            target=lambda: (cluster.cut([asked]), time.sleep(2), cluster.mend())
        ).start() or time.sleep(0.3)
    if os.environ.get("HOW") == "kill":
        return cluster.end(cluster.controller())
    threads = [
        threading.Thread(target=cluster.pause, args=(it, int(os.environ.get("STALL_MS", 2000))))
        for it in (1, 2, 3)
        if it != asked
    ]
    [it.start() for it in threads]


@case
def pipelined_admin_refused_for_good(cluster):
    """WORKERS threads share one stock AdminClient, and each changes its own topic again and again. One other broker is lost, the controller."""
    workers = int(os.environ.get("WORKERS", 4))
    cluster.segment(3), cluster.grow(3), [cluster.cli(f"topic create t{n} --partitions 1") for n in range(workers)]
    cluster.controller()
    admin = AdminClient({"bootstrap.servers": ",".join(host(b) for b in (1, 2, 3)), "log_level": 0})
    named = admin.list_topics().controller_id
    seen, errors, done, began = (
        collections.defaultdict(lambda: [0, 0]),
        collections.Counter(),
        threading.Event(),
        time.monotonic(),
    )

    def work(n):
        value = 10**9
        while not done.is_set():
            value += 1
            entry = ConfigEntry("retention.ms", str(value), incremental_operation=AlterConfigOpType.SET)
            [future] = admin.incremental_alter_configs(
                [ConfigResource("topic", f"t{n}", incremental_configs=[entry])], request_timeout=30
            ).values()
            error = future.exception()
            seen[int(time.monotonic() - began) // 3 * 3][bool(error)] += 1
            error and errors.update([str(error)[:170]])

    [threading.Thread(target=work, args=(n,), daemon=True).start() for n in range(workers)]
    time.sleep(3)
    if FAULT:
        stall(cluster, named)
    time.sleep(24), done.set()
    late = sum(it[1] for at, it in seen.items() if at >= 15)
    return (late or os.environ.get("SHOW")) and f"[done, refused] by second: {dict(seen)} {dict(errors)}"


@case
def batch_of_deletions_refused(cluster):
    """Stock librdkafka asks for 20 deletions at once while the controller's disk, or the controller, stalls. It waits for every answer."""
    cluster.segment(3), cluster.grow(3), [cluster.cli(f"topic create t{n} --partitions 1") for n in range(21)]
    admin = AdminClient({"bootstrap.servers": host(1), "log_level": 0})
    admin.delete_topics(["t20"])["t20"].result()
    named, controller = admin.list_topics().controller_id, cluster.controller()
    FAULT and stall(cluster, named)
    time.sleep(0.05)
    futures = [admin.delete_topics([f"t{n}"], request_timeout=60, operation_timeout=30)[f"t{n}"] for n in range(20)]
    errors = [str(it.exception()) for it in futures if it.exception()]
    return (
        len(errors) > 1 or os.environ.get("SHOW")
    ) and f"named {named}, controller {controller}: {len(errors)} of 20 refused: {set(errors)}"


@case
def raw_window_refused(cluster):
    """One connection to a broker that is not the controller keeps WINDOW changes under way."""
    window = int(os.environ.get("WINDOW", 3))
    cluster.grow(3), cluster.create("t")
    controller = cluster.controller()
    link = connect(controller % 3 + 1, timeout=30)
    answers, seen, began = link.makefile("rb"), collections.defaultdict(lambda: [0, 0]), time.monotonic()

    def change(ms):
        return frame(
            44,
            0,
            struct.pack(">ib", 1, 2)
            + string("t")
            + struct.pack(">i", 1)
            + string("retention.ms")
            + b"\0"
            + string(str(ms))
            + b"\0",
        )

    FAULT and threading.Timer(3, stall, (cluster, controller % 3 + 1)).start()
    [link.sendall(change(10**9)) for _ in range(window - 1)]
    n = 0
    while time.monotonic() < began + 24:
        n += 1
        link.sendall(change(10**9 + n))
        data = answers.read(struct.unpack(">i", answers.read(4))[0])
        seen[int(time.monotonic() - began) // 3 * 3][data[12:14] != b"\0\0"] += 1
        time.sleep(0.002)
    return any(it[1] for at, it in seen.items() if at >= 15) and f"[done, refused] by second: {dict(seen)}"


def set_at_once(cluster, name, value, beside=(), tries=1):
    """A refusal closes the connection, so the client then opens another."""
    cluster.grow(3), cluster.create("t")

    def change(client):
        link, own = connect(client % 3 + 1), [string(it) + b"\0" + string(str(10**9)) for it in beside[client:][:1]]
        for n in range(100):
            setting = string(name) + b"\0" + string(value(client * 100 + n))
            request = frame(44, 0, array([b"\2" + string("t") + array([setting, *own])]) + b"\0")
            for _ in range(tries):
                if (code := call(link, request).take("iih")[2]) != NOT_CONTROLLER:
                    break
                assert link.recv(1) == b"", "the connection stays open"
                link = connect(client % 3 + 1)
            yield code

    with ThreadPoolExecutor(4 if FAULT else 1) as pool:
        errors = [code for codes in pool.map(list, map(change, range(4))) for code in codes if code]
    return errors and f"{len(errors)} of 400 are refused, with the codes {sorted(set(errors))}"


@case(ci=True)
def concurrent_changes_are_refused(cluster):
    """Four clients set one harmless config of a topic at once, in a cluster that is well."""
    return set_at_once(cluster, "max.message.bytes", lambda n: str(10**6 + n))


@case(ci=True)
def concurrent_changes_of_a_list_are_refused(cluster):
    """The same for a config that is a list."""
    return set_at_once(cluster, "leader.replication.throttled.replicas", lambda n: f"0:{n},0:{n + 1}")


@case(ci=True)
def concurrent_changes_that_destroy_succeed_when_repeated(cluster):
    """The same for `cleanup.policy`, most of whose changes may be fenced. Each must succeed in ten tries."""
    return set_at_once(cluster, "cleanup.policy", lambda n: ["delete", "compact", "compact,delete"][n % 3], tries=10)


@case(fails="are refused, with the codes", flaky=True)
def overlapping_changes_are_refused(cluster):
    """The same if each client also sets a config of its own."""
    own = ["retention.ms", "retention.bytes", "segment.ms", "delete.retention.ms"]
    return set_at_once(cluster, "max.message.bytes", lambda n: str(10**6 + n), own)
