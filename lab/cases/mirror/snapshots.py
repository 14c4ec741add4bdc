"""Standbys whose volumes are rolled back."""

import signal
import time

from shoal_rig.disk import put_back
from shoal_rig.shell import sh
from support.commands import addresses, put_lines
from support.rig import FAULT, case
from support.sites import await_cut
from support.standbys import force, mirror, second_cluster, time_of_cut


@case
def mirror_vouches_for_what_a_rollback_has_taken(cluster):
    """The standby's volumes are rolled back while its mirror runs, and t is quiet from then on. In the control it only loses its power."""
    cluster.grow(1), cluster.create("t"), cluster.create("u"), put_lines(cluster, "t", range(10))
    mirror(addresses(cluster), standby := second_cluster(cluster))
    assert await_cut(standby), "there is no first cut"
    brokers = dict(standby.running)
    [it.send_signal(signal.SIGSTOP) for it in brokers.values()]
    [sh(f"cp -a {standby.data(it)} {standby.folder}/{it}.old") for it in brokers]
    [it.send_signal(signal.SIGCONT) for it in brokers.values()]
    put_lines(cluster, "t", range(10, 110))
    assert await_cut(standby) and len(standby.read("t")) == 110, "the mirror does not go on"
    standby.end(*brokers)
    for broker in brokers:
        FAULT and put_back(standby.data(broker), standby.folder / f"{broker}.old"), standby.start(broker)
    assert standby.healthy(60), "the standby does not return"
    returned = time.time()
    put_lines(cluster, "u", range(10)), time.sleep(30), cluster.end(1)
    if (done := force(standby)).returncode or time_of_cut(done.stderr) < returned:
        return not FAULT and "no cut has come"
    return (
        found := len(standby.read("t"))
    ) < 110 and f"t has {found} of 110 records, but: {done.stderr.split('. Groups')[0]}"
