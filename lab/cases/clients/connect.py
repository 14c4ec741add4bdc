"""Kafka Connect with its default time-outs."""

import json
import subprocess
import time
import urllib.request
from contextlib import suppress

from shoal_rig.shell import until
from support.paths import TARGET
from support.proxy import spawn
from support.rig import FAULT, case
from support.stock_clients import everything, server_list, servers

STRINGS = "org.apache.kafka.connect.storage.StringConverter"


def rest(method, path, body=None):
    request = urllib.request.Request(f"http://127.0.0.1:8083{path}", body and json.dumps(body).encode(), method=method)
    request.add_header("Content-Type", "application/json")
    with suppress(OSError):
        return json.loads(
            urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=30).read() or "1"
        )


def start_worker(cluster):
    """With the guide's properties, but for the login."""
    settings = {
        "bootstrap.servers": server_list(cluster),
        "group.id": "connect-cluster",
        "listeners": "http://127.0.0.1:8083",
    }
    settings |= {"key.converter": STRINGS, "value.converter": STRINGS, "plugin.discovery": "service_load"}
    settings |= {f"{kind}.storage.topic": f"connect-{kind}" for kind in ("config", "offset", "status")}
    settings |= {"exactly.once.source.support": "enabled"}
    (file := cluster.folder / "worker.properties").write_text(
        "".join(f"{name}={it}\n" for name, it in settings.items())
    )
    java = "java -Xmx400m -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -XX:-UsePerfData -Dorg.slf4j.simpleLogger.defaultLogLevel=warn".split()
    log = open(cluster.folder / "worker.log", "a")
    subprocess.Popen(
        [*java, "-cp", f"{TARGET}/java-tools/*", "org.apache.kafka.connect.cli.ConnectDistributed", file],
        stdout=log,
        stderr=log,
    )
    assert until(90, lambda: rest("GET", "/connectors") == []), "the worker does not start"


@case
def source_that_commits_by_interval_never_commits(cluster):
    """Four sources of Connect have transaction.boundary=interval, and the default 60 s. The control's interval is 55 s."""
    cluster.grow(3), start_worker(cluster)
    file, names = open(cluster.folder / "input", "a", buffering=1), [f"source{n}" for n in range(4)]
    spawn(lambda: [(print(n, file=file), time.sleep(0.01)) for n in range(25_000)])
    for name in names:
        cluster.create(name)
        config = {
            "connector.class": "FileStreamSource",
            "file": file.name,
            "topic": name,
            "exactly.once.support": "required",
        }
        config |= {"transaction.boundary": "interval"} | ({} if FAULT else {"transaction.boundary.interval.ms": 55_000})
        assert until(30, lambda: rest("PUT", f"/connectors/{name}/config", config)), "the worker takes no connector"

    def failed():
        """The sources that have failed by the end of an interval, with no line committed."""
        time.sleep(72)
        tasks = {name: rest("GET", f"/connectors/{name}/tasks/0/status") for name in names}
        return {
            name: it["trace"]
            for name, it in tasks.items()
            if it["state"] == "FAILED" and not everything(servers(cluster), name)
        }

    first = failed()
    [rest("POST", f"/connectors/{name}/tasks/0/restart") for name in first]
    again = first and failed()
    return len(again) > 1 and (
        f"{len(first)} of 4 tasks failed with nothing committed, and {len(again)} did so again after a restart. "
        + [line for line in min(again.values()).splitlines() if line.startswith("Caused by")][-1]
    )
