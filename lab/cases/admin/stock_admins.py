"""What the fences cost stock admin clients that stay connected, when nothing is at fault. SHOW=1 prints the figures.

Each program reads lines of a deed, a topic and a number, and answers each with a line that holds its error, if any.
"""

import os
import subprocess
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from statistics import median

from support.paths import FETCHED
from support.rig import case, host
from support.stock_clients import ADMIN_PROGRAMS

MAY_BE_REFUSED = "deletes a topic that another made anew"


def start(library):
    command = [*ADMIN_PROGRAMS[library], ",".join(f"{host(broker)}:9092" for broker in (1, 2, 3))]
    environment = {**os.environ, "NODE_PATH": str(FETCHED / "node-client/node_modules")}
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    return subprocess.Popen(command, env=environment, text=True, bufsize=1, **pipes)


def use(cluster, library):
    """Each kind of use, with the time and the error of each of its calls."""
    admins, calls = [start(library), start(library)], defaultdict(list)

    def call(use, admin, words):
        began = time.monotonic()
        print(words, file=admins[admin].stdin)
        assert (answer := admins[admin].stdout.readline()), f"{library} has ended"
        calls[use].append((time.monotonic() - began, answer.strip()))
        return answer.strip()

    for turn in range(20):
        call("one admin sets a config", 0, f"set {library} {10**9 + turn}")
    for turn in range(20):
        call("two set it in turn", turn % 2, f"set {library} {2 * 10**9 + turn}")
    for turn in range(4):
        time.sleep(1.1)
        call("the same after a pause", turn % 2, f"set {library} {3 * 10**9 + turn}")
    # KafkaJS sets offsets through a new consumer each time.
    for turn in range(0 if library == "KafkaJS" else 14):
        deed, offset = ("raise", 100 + turn) if turn < 10 else ("lower", 100 - turn)
        call(f"two {deed} an offset in turn", turn % 2, f"seek {library} {offset}")
    cluster.create(f"{library}-new")
    call("deletes a topic that another made", 0, f"delete {library}-new 0")
    assert cluster.cli(f"topic delete {library} --yes").returncode == 0
    cluster.create(library)
    if call(MAY_BE_REFUSED, 0, f"delete {library} 0"):
        call("tries that again", 0, f"delete {library} 0")
    for admin in admins:
        admin.communicate()
    return calls


@case(ci=True)
def stock_admins_take_turns(cluster):
    """Two admin clients of each of five libraries change the same things in turn. Only one deed may need a retry."""
    cluster.grow(3)
    for library in ADMIN_PROGRAMS:
        assert cluster.cli(f"topic create {library} --partitions 1").returncode == 0
        assert cluster.cli(f"group seek {library} {library} start").returncode == 0
    lines = []
    with ThreadPoolExecutor(len(ADMIN_PROGRAMS)) as pool:
        for library, uses in zip(
            ADMIN_PROGRAMS, pool.map(lambda library: use(cluster, library), ADMIN_PROGRAMS), strict=True
        ):
            for name, calls in uses.items():
                errors = [error for _, error in calls if error]
                if "SHOW" in os.environ or (errors and name != MAY_BE_REFUSED):
                    took_ms = 1000 * median(took for took, _ in calls)
                    lines.append(
                        f"{library}, {name}: {took_ms:.0f} ms, {len(errors)} of {len(calls)} fail {errors[:1]}"
                    )
    return "\n".join(lines)
