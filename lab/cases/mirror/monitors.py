"""Monitors that read a standby's commits."""

import time
from contextlib import suppress

from confluent_kafka import Consumer, KafkaException
from support.stories import try_to_commit
from support.stories import unless_60_orders_stay_done
from shoal_rig.shell import until
from support.commands import addresses, put_lines, said
from support.groups import committed, listed_commit, member
from support.rig import FAULT, case
from support.standbys import force, mirror, take_over
from support.stock_clients import servers
from support.stories import monitor, move_and_work, output_lags, unless_all_is_redone_from_the_start, unless_redone
from support.transactions import commit_in_transaction


@case(ci=True)
def monitor_hides_a_moved_transactional_group(cluster):
    """M6. A program that keeps its own position moves while its invoices lag, and commits in a transaction. Before that, a
    monitor asks for its partition's commit while the mirror is away. The control has no monitor."""
    running, second = output_lags(cluster)
    put_lines(cluster, "t", [100])
    assert until(20, lambda: len(second.read("t")) == 101)
    running.kill(), cluster.end(1, 2, 3, 4), FAULT and monitor(second)
    with suppress(KafkaException):
        commit_in_transaction(second, Consumer({**servers(second), "group.id": "g"}), 101)
        return "the standby has no invoice, and confirms the commit"
    done = take_over(second)
    found = committed(servers(second))[0]
    return found != 0 and f"the standby has no invoice, and the group goes on at {found}: {said(done)}"


@case(ci=True)
def monitor_makes_a_promotion_refuse(cluster):
    """M6. `safe-commit-falls-behind-the-start`, but a monitor has named the group's partition at the standby."""
    return unless_all_is_redone_from_the_start(cluster, is_start_forced=False, look=monitor)


@case(ci=True)
def monitor_makes_a_promotion_refuse_at_a_risen_start(cluster):
    """The same for `safe-commit-falls-behind-a-start-that-had-to-rise`."""
    return unless_all_is_redone_from_the_start(cluster, is_start_forced=True, look=monitor)


@case
def monitor_rewinds_a_transactional_member(cluster):
    """M6. A member fails over before the promotion, and does 60 orders in a transaction after it. A monitor asks for the commit
    before each, and the promotion is run twice. The control has no monitor."""
    running, second = output_lags(cluster)
    running.kill(), cluster.end(1, 2, 3, 4)
    worker = member(servers(second), **{"enable.auto.commit": False})
    return unless_60_orders_stay_done(second, worker, lambda: FAULT and monitor(second))


@case
def monitor_makes_a_moved_group_skip_work(cluster):
    """M6. A moved group's invoices lag. The mirror restarts, and a monitor lists the commits meanwhile. The control has none."""
    running, second, worker = move_and_work(cluster)
    running.kill(), listed_commit(servers(second)) if FAULT else time.sleep(10)
    running = mirror(addresses(cluster), second)
    try_to_commit(worker, 100), running.kill(), cluster.end(1, 2, 3, 4)
    return unless_redone(second, force(second), worker)
