"""A consumer group that changes its protocol."""

import subprocess
import time

from shoal_rig.shell import until
from support.paths import PROGRAMS, TARGET
from support.rig import FAULT, case
from support.shares import order
from support.stock_clients import server_list


@case
def static_member_and_rebalance_wait_for_each_other(cluster):
    """A static member of Java restarts with group.protocol=consumer, and a third joins meanwhile. In the control it stays classic."""
    cluster.grow(1), cluster.create("t", "--partitions 6")
    java = ["java", "-XX:-UsePerfData", "-XX:TieredStopAtLevel=1", "-Dsession=45000", "-cp", f"{TARGET}/java-client/*"]
    line, said = [*java, PROGRAMS / "newer_groups/Members.java", server_list(cluster)], cluster.folder / "said.log"
    pipes = {"stdin": subprocess.PIPE, "stdout": said.open("w"), "stderr": (cluster.folder / "java.log").open("w")}
    members = subprocess.Popen(line, text=True, bufsize=1, **pipes).stdin

    def unread_for(seconds):
        """How long it takes until a new record of each partition is read."""
        began, before = time.monotonic(), len(said.read_text())
        [order(cluster, ["v"], partition) for partition in range(6)]
        until(
            seconds,
            lambda: len({it.split()[3] for it in said.read_text()[before:].splitlines() if " reads " in it}) == 6,
        )
        return time.monotonic() - began

    print("start a range a\nstart b range b", file=members)
    assert until(60, lambda: " a gets" in said.read_text() and " b gets" in said.read_text()), "the group does not form"
    assert unread_for(30) < 30, "the group does not read"
    print("stop a", file=members)
    assert until(30, lambda: " a ends" in said.read_text()), "the member does not stop"
    print("start c range c", file=members), time.sleep(3)
    print("start successor", "consumer" if FAULT else "range", "a", file=members)
    stood = unread_for(120)
    return stood > 15 and f"the whole group stood for {stood:.0f} s after the member was back"
