"""Demands and faults that other cases once had, and lost when they were changed. See journal/replaced-tests.md."""

from blackouts_and_objects import unless_it_rejoins, voters_go_back_beside_a_paused_broker
from copying import member, put, said, take
from doors import do
from mirrors import committed
from operators_tools import lose_the_site_after_a_deletion, unless_all_is_redone_from_the_start
from promises import writes_beside_a_slow_follower
from rig import FAULT, Cluster, case
from shoal_rig.shell import until
from transactions import servers


@case
def broker_exits_for_lost_decisions(cluster: Cluster) -> str | None:
    """P36. The voters return from snapshots while a broker without a vote is paused. It must rejoin in the same run."""
    paused = voters_go_back_beside_a_paused_broker(cluster)
    until(10, lambda: paused.poll() is not None)
    if paused.returncode is None:
        return unless_it_rejoins(cluster, 50)
    return f"broker 4 exits by itself: {(cluster.folder / '4.log').read_text().splitlines()[-1]}"


@case
def slow_journal_fails_no_write(cluster: Cluster) -> str | None:
    """P1 and P4. Each `pwrite` of one follower's journal thread takes 300 ms. Writes wait for it, or it is dropped."""
    return unless_writes_wait_for_a_slow_journal(cluster, may_leave=True)


@case
def slow_journal_costs_a_follower_its_place(cluster: Cluster) -> str | None:
    """The same, but some write must be acknowledged while that follower is in sync."""
    return unless_writes_wait_for_a_slow_journal(cluster, may_leave=False)


def unless_writes_wait_for_a_slow_journal(cluster: Cluster, may_leave: bool) -> str | None:
    delay_ms = 300 if FAULT else 0
    writes = list(writes_beside_a_slow_follower(cluster, delay_ms=delay_ms, thread=b"journal"))
    for error, wait, is_in_sync in writes:
        if error or (is_in_sync and wait < delay_ms / 1000):
            return f"a write was answered with code {error} after {wait:.3f} s"
    return None if may_leave or any(is_in_sync for *_, is_in_sync in writes) else "the follower left at once"


@case
def monitor_makes_a_promotion_refuse(cluster: Cluster) -> str | set[int]:
    """M6. `safe-commit-falls-behind-the-start`, but a monitor has named the group's partition at the standby."""
    return unless_all_is_redone_from_the_start(cluster, is_start_forced=False, look=committed)


@case
def monitor_makes_a_promotion_refuse_at_a_risen_start(cluster: Cluster) -> str | set[int]:
    """The same for `safe-commit-falls-behind-a-start-that-had-to-rise`."""
    return unless_all_is_redone_from_the_start(cluster, is_start_forced=True, look=committed)


@case
def monitored_commit_falls_behind_the_start(cluster: Cluster) -> str | set[int]:
    """M6. The story of `monitor-makes-a-promotion-refuse`, in which the operator stops the group as told. No work is skipped."""
    return unless_a_stopped_group_redoes_all(cluster, is_start_forced=False)


@case
def monitored_commit_falls_behind_a_start_that_had_to_rise(cluster: Cluster) -> str | set[int]:
    """As above, but the standby's start cannot wait for the safe commit."""
    return unless_a_stopped_group_redoes_all(cluster, is_start_forced=True)


def unless_a_stopped_group_redoes_all(cluster: Cluster, is_start_forced: bool) -> str | set[int]:
    second = lose_the_site_after_a_deletion(cluster, is_start_forced, committed)
    stock, promote = {"auto.offset.reset": "latest"}, "mirror promote --force --yes"
    redone = take(moved := member(servers(second), **stock), 90)
    if FAULT:
        refused = second.cli(promote)
        assert refused.returncode and "stop them for a moment" in refused.stderr, said(refused)
        moved.close()
        do(second, promote)
        moved = member(servers(second), **stock)
    put(second, "t", [100])
    redone += take(moved, 101)
    return set(range(10, 101)) - set(redone) and f"90 orders have no invoice, and the group reads only {redone}"
