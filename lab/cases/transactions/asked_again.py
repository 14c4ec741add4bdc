"""Live producers whose requests are refused once, since they might be late ones."""

import time

from shoal_rig.shell import sh
from support.paths import NODE, TRANSACTION_PROGRAMS
from support.placement import lay_out
from support.rig import FAULT, case, host
from support.steps import older_sarama, stepped
from support.stock_clients import build_go

EARLIER_END = "abort" if FAULT else "commit"


def kafkajs(timeout_ms):
    return ["env", f"NODE_PATH={NODE['NODE_PATH']}", "node", TRANSACTION_PROGRAMS / "steps.js", str(timeout_ms)]


@case
def kafkajs_with_saramas_time_out_commits_a_part(cluster):
    """X1. KafkaJS sends with `timeout: 10000`, aborts one record, and commits ten without keys. The control keeps 30 s."""
    cluster.grow(3), lay_out(cluster, "wide", [1, 2, 3], [2, 3, 1], [3, 1, 2])
    steps = stepped(cluster, kafkajs(10_000 if FAULT else 30_000), f"{host(3)}:9092")
    steps("begin", "send wide unwanted", "abort")
    sent = [f"invoice-{it}" for it in range(10)]
    steps("begin", f"send wide {' '.join(sent)}", "commit"), time.sleep(1)
    got = cluster.read("wide")
    lost, twice = [it for it in sent if it not in got], [it for it in sent if got.count(it) > 1]
    return (
        sorted(got) != sent
        and f"ten records were confirmed and committed, and a reader lacks {lost} and gets {twice} twice"
    )


@case
def older_sarama_fails_its_transaction_after_an_abort(cluster):
    """P59. Sarama 1.45 sends 90 records in a row after an abort, in a healthy cluster. In the control a commit precedes them."""
    cluster.grow(3)
    steps = stepped(cluster, older_sarama(cluster), f"{host(3)}:9092")

    def failure_of(records):
        steps("begin")
        for _ in range(records):
            steps("send t wanted"), time.sleep(0.001)
        outcomes = [steps(it, may_fail=True) for it in ["outcome"] * records + ["commit"]]
        return next((it for it in outcomes if it != "ok"), None)

    for number in range(1, 31):
        steps("begin", "send t earlier", "outcome", EARLIER_END)
        if failure := failure_of(90):
            steps("abort")
            return f"round {number} fails with {failure!r}, and the next transaction with {failure_of(1)!r}"


@case
def explicit_franz_go_waits_after_each_abort(cluster):
    """franz-go, held to the explicit flow, commits one record after each of five aborts. In the control it aborts none."""
    cluster.grow(3)
    program = build_go(cluster, (TRANSACTION_PROGRAMS / "franz_steps.go").read_text())
    steps, took = stepped(cluster, [program], f"{host(3)}:9092"), []
    for _ in range(5):
        steps("begin", "send t earlier", EARLIER_END)
        began = time.monotonic()
        steps("begin", "send t wanted", "commit"), took.append(time.monotonic() - began)
    return (median := sorted(took)[2]) > 2 and f"a transaction of one record takes {median:.1f} s"


@case
def kafkajs_cannot_commit_after_its_second_reconnection(cluster):
    """X7. In two transactions, the idle connection to the coordinator is reset before the commit. The control spares the second."""
    cluster.grow(3)
    steps = stepped(cluster, kafkajs(30_000), f"{host(3)}:9092")
    for resets in (True, FAULT):
        steps("begin", "send t wanted")
        resets and sh(f"ss -K dst {host(2)} dport = 9092 > /dev/null")
        time.sleep(1)
        if (committed := steps("commit", may_fail=True)) != "ok":
            return f"the commit fails with {committed!r}, and an abort with {steps('abort', may_fail=True)!r}"
