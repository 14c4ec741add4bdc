"""A forced leader that has a transaction's record, but not its end."""

import time

from support.overrides import force_leaders
from support.placement import place
from support.rig import FAULT, case
from support.transactions import begin, committed_values, producer


@case
def forced_leader_commits_an_aborted_record(cluster):
    """A replica misses an abort, and is forced to lead. The producer's next transaction commits. In the control the replica stops after the abort."""
    cluster.grow(3), place(cluster, "u", [1, 2, 3])
    writer = producer(cluster, "a", **{"transaction.timeout.ms": 600_000})
    cluster.grow(6), place(cluster, "t", [4, 5, 6])
    begin(writer, "aborted", "t", "u"), time.sleep(1)
    FAULT and cluster.stop(6)
    writer.abort_transaction(20), time.sleep(2)
    FAULT or cluster.stop(6)
    begin(writer, "next", "t", "u")
    cluster.end(4, 5), cluster.reboot(4, 5), [(cluster.wipe(it), cluster.start(it)) for it in (4, 5)]
    cluster.start(6), time.sleep(5), force_leaders(cluster), time.sleep(15)
    writer.commit_transaction(30), time.sleep(5)
    found = [committed_values(cluster, it) for it in "tu"]
    return "aborted" in found[0] and f"a read_committed consumer gets {found[0]} in t, and {found[1]} in u"
