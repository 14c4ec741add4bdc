"""The `shoal` command, and what its status says."""

import json
import os
import random
import re
import subprocess
import time
from contextlib import contextmanager, suppress
from http.client import HTTPConnection

from shoal_rig.shell import until
from support.rig import FAULT, host

PASSWORD = "a-long-enough-password"


def shoal(cluster, words, *brokers):
    return [
        cluster.shoal,
        *words.split(),
        "--bootstrap",
        ",".join(f"{host(it)}:9092" for it in brokers or cluster.running),
    ]


def run_at(cluster, words, *brokers, feed=None):
    """The command line, which is told of these brokers only."""
    return subprocess.run(
        ["timeout", "40", *shoal(cluster, words, *brokers)], input=feed, text=True, capture_output=True
    )


def put_lines(cluster, topic, values):
    done = cluster.cli(f"produce {topic} -s =", "".join(f"{it}={it}\n" for it in values))
    assert done.returncode == 0, done.stderr


def said(done):
    lines = [it for it in (done.stdout + done.stderr).splitlines() if "B/s" not in it]
    return " ".join(" ".join(lines).split())[-260:]


def addresses(cluster):
    return ",".join(f"{host(broker)}:9092" for broker in cluster.running)


def start_command(cluster, words):
    line = [cluster.shoal, *words.split(), "--bootstrap", addresses(cluster)]
    return subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)


def command_at(cluster, broker, words, feed=None, **environment):
    """Runs a command with only this broker to bootstrap from."""
    command = ["timeout", "40", cluster.shoal, *words.split(), "--bootstrap", f"{host(broker)}:9092"]
    return subprocess.run(command, input=feed, text=True, capture_output=True, env={**os.environ, **environment})


def status(cluster):
    return json.loads(cluster.cli("status --json").stdout or "{}")


def do(cluster, words):
    ran = cluster.cli(words, PASSWORD)
    assert ran.returncode == 0, ran.stderr
    return ran.stdout


def must(cluster, words, feed=None):
    done = cluster.cli(words, feed)
    assert done.returncode == 0, f"{words}: {done.stderr}"
    return done.stdout


def at_broker(cluster, broker, words, feed=None):
    line = ["timeout", "40", cluster.shoal, *words.split(), "--bootstrap", f"{host(broker)}:9092"]
    return subprocess.run(line, input=feed, text=True, capture_output=True)


def status_at(cluster, broker):
    return json.loads(at_broker(cluster, broker, "status --json").stdout or "{}")


def partition_of(cluster, topic):
    return json.loads(must(cluster, f"topic describe {topic} --json"))[0]


def http_code(broker, path):
    with suppress(OSError):
        link = HTTPConnection(host(broker), 9094, timeout=4)
        link.request("GET", path)
        return link.getresponse().status


def copies(cluster, topic):
    """The replicas of each partition."""
    rows = [re.split(r"\s\s+", line.strip()) for line in cluster.cli(f"topic describe {topic}").stdout.splitlines()]
    return [[int(broker) for broker in re.findall(r"\d+", row[3])] for row in rows if row[0].isdigit()]


def cli_at(cluster, broker, words):
    command = ["timeout", "20", cluster.shoal, *words.split(), "--bootstrap", f"{host(broker)}:9092"]
    return subprocess.run(command, text=True, capture_output=True)


def health_word(cluster):
    return "Healthy" if cluster.healthy(3) else "not Healthy"


def says_healthy_in_vain(cluster):
    time.sleep(20)
    led = [it["partition"] for it in json.loads(cluster.cli("topic describe t --json").stdout) if it["leader"] == 3]
    wrote, status = led and cluster.cli(f"produce t -p {led[0]}", "x\n"), cluster.cli("status")
    return (
        wrote
        and wrote.returncode
        and not status.returncode
        and f"'{status.stdout.splitlines()[0]}', but {wrote.stderr.strip()}"
    )


@contextmanager
def asking(cluster, brokers):
    """Meanwhile clients know only these brokers."""
    everyone, cluster.running = cluster.running, {broker: cluster.running[broker] for broker in brokers}
    try:
        yield
    finally:
        cluster.running = everyone


def succeeds(cluster, words):
    return cluster.cli(words).returncode == 0


def refused(cluster, *commands):
    """The cluster may refuse an act while that is dangerous, but not otherwise."""
    was_refused = not all(succeeds(cluster, words) for words in commands)
    assert FAULT or not was_refused, f"one of {commands} failed"
    return was_refused


def produce_lines(cluster, topic, lines):
    done = cluster.cli(f"produce {topic}", "".join(f"{random.randbytes(500).hex()}\n" for _ in range(lines)))
    assert done.returncode == 0, done.stderr


def false_alarm(cluster):
    return until(
        8, lambda: "set them aside" in (losses := cluster.cli("losses").stdout) and f"nothing was lost, but: {losses}"
    )


def headline(cluster):
    return cluster.cli("status").stdout.partition("\n")[0]


def write_file(cluster, name, text):
    (cluster.folder / name).write_text(text)
    return cluster.folder / name
