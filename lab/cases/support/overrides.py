"""The runbook's overrides."""

import time

from shoal_rig.shell import until
from support.commands import do
from support.machines import replace_disk


def force_leaders(cluster):
    assert until(40, lambda: "Forced" in cluster.cli("force-leader --yes").stdout), "nothing was forced"


def lose_the_disk(cluster, broker):
    """The runbook's steps for a single replica whose disk is gone for good."""
    replace_disk(cluster, broker), force_leaders(cluster), time.sleep(2), do(cluster, "losses acknowledge")
