"""Brokers whose names or addresses change, fail or lead elsewhere."""

import time

from shoal_rig.shell import until
from support.commands import cli_at, health_word
from support.machines import found_by_names, name_hosts, start_with
from support.requests import new_producer
from support.rig import FAULT, case, host


@case
def stale_names(cluster):
    """All brokers restart at new addresses, as pods do, and their names follow 3 s later."""
    join = "a:9093,b:9093,c:9093"
    found_by_names(cluster, join, a=1, b=2, c=3)
    cluster.end(1, 2, 3)
    FAULT or name_hosts(cluster, a=4, b=5, c=6)
    for broker in (1, 2, 3):
        start_with(cluster, broker + 3, id=broker, rack=f"r{broker % 3}", data_dir=cluster.data(broker), join=join)
    time.sleep(3)
    name_hosts(cluster, a=4, b=5, c=6)
    return not until(60, lambda: cluster.healthy(5)) and "the cluster is not back after 60 s"


@case
def seed_name_is_gone(cluster):
    """One of three seeds dies, and its name goes with it. A new broker is started in its place."""
    join = "a:9093,b:9093,c:9093"
    found_by_names(cluster, join, a=1, b=2, c=3)
    cluster.end(3)
    FAULT and name_hosts(cluster, a=1, b=2)
    start_with(cluster, 4, join=join)
    return not until(30, lambda: new_producer(4)) and "it has not joined after 30 s, though two seeds answer"


@case
def own_name_is_loopback(cluster):
    """Each founder's hosts file maps its own name to 127.0.1.1, as Debian's does. They advertise their real addresses."""
    cluster.segment(3)
    cluster.size = 3
    for broker in (1, 2, 3):
        hosts = cluster.folder / f"hosts-{broker}"
        hosts.write_text("".join(f"{'127.0.1.1' if FAULT and it == broker else host(it)} b{it}\n" for it in (1, 2, 3)))
        private = ["unshare", "--mount", "sh", "-c", f'mount --bind {hosts} /etc/hosts && exec "$@"', "sh"]
        addresses = dict(peer_listen="0.0.0.0:9093", peer_advertise=f"{host(broker)}:9093")
        start_with(cluster, broker, private, join="b1:9093,b2:9093,b3:9093", **addresses)
    cluster.found()
    is_waiting = not cluster.healthy() and all(process.poll() is None for process in cluster.running.values())
    return is_waiting and "every --join address answers, and no cluster is founded in 30 s"


@case
def pair_swaps_addresses(cluster):
    """The two brokers of a cluster restart at each other's addresses, as pods may. One that exits is started again."""
    cluster.grow(2), cluster.create("t")
    cluster.end(1, 2)
    exits, end = -2, time.monotonic() + 45
    while time.monotonic() < end:
        for at, broker in ((1, 2), (2, 1)) if FAULT else ((1, 1), (2, 2)):
            if at not in cluster.running or cluster.running[at].poll() is not None:
                start_with(cluster, at, id=broker, rack=f"r{broker}", data_dir=cluster.data(broker))
                exits += 1
        if cluster.healthy(1):
            return
    return f"the cluster is not back after 45 s, and its brokers have exited {exits} times"


@case(ci=True)
def members_learn_the_name_late(cluster):
    """The only seed is replaced by an empty machine at another address. The members' resolver learns that 12 s late."""
    found_by_names(cluster, "seed:9093", seed=1)
    cluster.end(1), cluster.wipe(1)
    hosts = cluster.folder / "hosts-4"
    hosts.write_text(f"{host(4)} seed\n")
    start_with(
        cluster,
        4,
        ["unshare", "--mount", "sh", "-c", f'mount --bind {hosts} /etc/hosts && exec "$@"', "sh"],
        id=1,
        join="seed:9093",
    )
    time.sleep(12 * FAULT)
    name_hosts(cluster, seed=4)
    return (
        not until(30, lambda: cli_at(cluster, 4, "consume t").stdout)
        and f"it has not rejoined, and is {health_word(cluster)}"
    )


@case
def restart_without_names(cluster):
    """The only seed stops, and its name goes with it. A member restarts on its own data folder."""
    found_by_names(cluster, "seed:9093", seed=1)
    cluster.stop(1)
    FAULT and name_hosts(cluster)
    time.sleep(3)
    cluster.stop(2), start_with(cluster, 2, join="seed:9093")
    return not until(30, lambda: new_producer(2)) and "it is not back after 30 s, though its folder knows a live member"
