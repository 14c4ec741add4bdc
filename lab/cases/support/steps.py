"""Transactional producers of stock clients that take one step at a time."""

import shutil
import subprocess

from support.groups import coordinator
from support.paths import STOCK_PROGRAMS, TRANSACTION_PROGRAMS
from support.placement import place


def older_sarama(cluster):
    """Release 1.45, which has no handshake."""
    shutil.copy(TRANSACTION_PROGRAMS / "steps.go", source := cluster.folder / "main.go")
    program = cluster.folder / "steps"
    subprocess.run(["go", "build", "-o", program, source], cwd=STOCK_PROGRAMS / "traced", check=True)
    return [program]


def stepped(cluster, command, seed, first=()):
    """Starts a producer, and gives a function for its steps. Its coordinator is broker 2, and broker 1 leads t and u."""
    place(cluster, "t", [1, 2, 3]), place(cluster, "u", [1, 2, 3])
    name = next(it for it in map("p{}".format, range(99)) if coordinator(cluster, it, 1) == 2)
    line = [*command, seed, name]
    log = (cluster.folder / "client.log").open("w")
    program = subprocess.Popen(line, text=True, stdin=-1, stdout=-1, stderr=log)

    def steps(*lines, may_fail=False):
        answers = [print(it, file=program.stdin, flush=True) or program.stdout.readline().strip() for it in lines]
        assert may_fail or set(answers) == {"ok"}, f"{lines} give {answers}"
        return answers[-1]

    steps(*first, "begin", "send t first", "outcome", "commit")
    return steps
