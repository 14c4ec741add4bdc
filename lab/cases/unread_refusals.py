"""A refusal that arrives, but only after its client has stopped waiting for it."""

import time

from lost_counts import reset
from rig import FAULT, case, host
from shoal_rig.shell import sh
from split_sends_and_cuts import kafkajs, lay_out


def with_a_time_out_of(cluster, seconds):
    cluster.grow(3), lay_out(cluster, "t", [1, 2, 3])
    options = '"idempotent": true, "maxInFlightRequests": 1, "retry": {"initialRetryTime": 3000}'
    step = kafkajs([2], f'{{{options}, "client": {{"requestTimeout": {1000 * seconds}}}}}')
    assert step("send(to('t', 'early', 0))") == "ok"
    cluster.drop(1, answers := f"ip saddr {host(1)} tcp sport 9092 ip length 105")  # those to Produce
    sends = "['a', 'b'].map(it => producer.send(to('t', it, 0)).then(() => 'ok', error => error.message))"
    assert step(f"connect().then(() => void (both = {sends}))") == "ok"
    time.sleep(0.5), reset(), sh("nft flush ruleset")
    assert step("connect().then(() => Promise.race(both))") == "ok"
    if FAULT:
        cluster.drop(1, answers), time.sleep(seconds + 6), sh("nft flush ruleset")
    said = step("connect().then(() => Promise.all(both)).then(it => { throw Error(it) })")
    return len(log := cluster.read("t")) > 3 and f"the sends said {said}, and the log holds {log}"


@case
def late_refusal_lets_kafkajs_store_twice(cluster):
    """P12. As lost-refusal-lets-kafkajs-store-twice, but the retry times out, and its connection stays open. In the control
    only the first answer is lost."""
    return with_a_time_out_of(cluster, 30)


@case
def late_refusal_lets_a_hasty_kafkajs_store_twice(cluster):
    """The same with a `requestTimeout` of 2 s."""
    return with_a_time_out_of(cluster, 2)
