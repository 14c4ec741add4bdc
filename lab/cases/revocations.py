"""Passwords and rights that are taken away while a broker cannot hear of it."""

import time
from contextlib import suppress

from doors import PASSWORD, dial, locked, login, write
from replicas import asking
from rig import FAULT, case
from shoal_rig.codec import NO_ANSWER
from shoal_rig.shell import until


@case
def old_password_behind_a_cut(cluster):
    """P87. A password is changed while one broker is cut off from the others, and tried there 20 s later.
    It may log in only at a broker that the command has named, and must write nothing."""
    cluster.segment(3), locked(cluster, 3)
    if FAULT:
        cluster.cut([3])
    time.sleep(6)
    with asking(cluster, [1, 2]):
        change = until(20, lambda: (ran := cluster.cli("user set good", PASSWORD + "-new")).returncode == 0 and ran)
    assert change
    for broker, wait in (1, 0), (2, 0), (3, 20):
        time.sleep(wait)
        with suppress(*NO_ANSWER):
            link = login(dial(broker), "good")
            if f"broker {broker} did not confirm" not in change.stderr:
                return f"the old password logs in at broker {broker}, of which the command said nothing"
            if write(link) == 0:
                return "the old password writes"
    return None


@case
def right_is_removed_behind_a_cut(cluster):
    """The broker that is cut off has the only copy of a partition, and goes on serving it. So the command must fail."""
    cluster.segment(3), locked(cluster, 3)
    assert cluster.cli("topic create single --partitions 3 --copies 1").returncode == 0
    if FAULT:
        cluster.cut([3])
    time.sleep(6)
    with asking(cluster, [1, 2]):
        removal = cluster.cli("acl remove good write --topic t")
        assert "write" not in cluster.cli("acl list good").stdout, removal.stderr
    is_told = removal.returncode != 0 and "broker 3 did not confirm" in removal.stderr
    return is_told != FAULT and f"the command ended with {removal.returncode}: {removal.stdout} {removal.stderr}"
