"""Resets and deletions of a share group that their command has given up."""

import re
import subprocess
import time

from shoal_rig.shell import until
from support.commands import do, start_command
from support.groups import coordinator
from support.rig import FAULT, case, host
from support.shares import Workers, configure_group, order


def give_up(cluster, words, api):
    """A command's packets are lost from its request with this API key on. It is interrupted, which closes its socket."""
    broker = coordinator(cluster, "g", 0)
    FAULT and cluster.drop(broker, f"tcp dport 9092 @ih,32,16 {api}")
    command = start_command(cluster, words)
    time.sleep(2), command.kill(), command.wait()
    if FAULT:
        closed = subprocess.check_output(["ss", "-Htn", "state", "fin-wait-1", "dst", host(broker)], text=True)
        ports = re.findall(r"^\d+ +\d\d+ +\S+:(\d+)", closed, re.M)
        assert len(ports) == 1, "the request is not on its way"
        cluster.drop(broker, f"tcp sport {ports[0]}")
        listed = subprocess.check_output(f"{cluster.inside(broker)} nft -a list ruleset", shell=True, text=True)
        subprocess.check_call(
            f"{cluster.inside(broker)} nft delete rule ip cases in handle {re.search(r'@ih.*handle (.*)', listed)[1]}",
            shell=True,
        )


@case
def given_up_reset_of_a_share_group_undoes_a_later_one(cluster):
    """A `seek` to the end hangs, and is interrupted. A `seek` to the start is confirmed. Then TCP delivers the first, with its close."""
    cluster.segment(3), cluster.grow(3), cluster.create("t"), order(cluster, ["v"] * 100)
    do(cluster, "group seek g t 50 --share")
    give_up(cluster, "group seek g t end", 91)
    do(cluster, "group seek g t start")
    cluster.mend(), time.sleep(10)
    (workers := Workers(cluster)).start("librdkafka"), order(cluster, ["v"])
    assert until(30, lambda: (0, 100) in workers.settled()), "the group does not read"
    return (
        len(workers.settled()) < 101
        and f"the group was set to the start, and skips {101 - len(workers.settled())} of 101 records"
    )


@case
def given_up_deletion_of_a_share_group_undoes_its_work(cluster):
    """A `group delete` hangs, and is interrupted. A member accepts 100 records and leaves. Then TCP delivers the request."""
    cluster.segment(3), cluster.grow(3), cluster.create("t"), order(cluster, ["v"] * 100), configure_group(cluster)
    do(cluster, "group seek g t start --share")
    give_up(cluster, "group delete g", 42)
    (workers := Workers(cluster)).start("librdkafka")
    assert until(30, lambda: len(workers.settled()) == 100), "the group does not read"
    workers.stop(), cluster.mend(), time.sleep(15)
    workers.start("librdkafka"), order(cluster, ["v"])
    assert until(30, lambda: (0, 100) in workers.settled()), "the group does not read on"
    again = [it for it in workers.events() if it.deed == "got" and it.process == "librdkafka-1" and it.place[1] < 100]
    return bool(again) and f"{len(again)} records whose acceptance was confirmed are delivered again"
