"""Lets hours pass at running brokers."""

import time

from shoal_rig.broker import Harm
from shoal_rig.shell import sh

HOUR_S = 3600


def with_both_clocks(cluster):
    """Makes `clock_s` of `Cluster.harm` advance both of a broker's clocks, as the passing of time does."""
    wall, both = "clock == CLOCK_REALTIME ||", "clock == CLOCK_MONOTONIC || clock == CLOCK_REALTIME ||"
    (source := cluster.folder / "harm.c").write_text(Harm.SOURCE.read_text().replace(wall, both))
    sh(f"cc -shared -fPIC -o {cluster.folder}/harm.so {source} -ldl")


def let_hours_pass(cluster, *hours):
    for passed in hours:
        time.sleep(3)
        for broker in cluster.running:
            cluster.harm(broker, clock_s=passed * HOUR_S)
        time.sleep(3)
        assert cluster.healthy()
