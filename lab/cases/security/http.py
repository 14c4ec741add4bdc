"""The dashboard's and the metrics' port."""

import subprocess
import time

from shoal_rig.shell import until
from support.commands import PASSWORD, do
from support.floods import failures, flood, http_get, http_request, is_served
from support.groups import commit_partitions, find_coordinator
from support.logins import dial, enter, locked, log_in
from support.rig import FAULT, case, connect, host


@case
def crowded_dashboard(cluster):
    """A stranger keeps 110 connections waiting with wrong passwords. A rightful user at another address opens the dashboard."""
    locked(cluster)
    flood(lambda: dial(1, 9094), http_request("/", "unknown"), 110 if FAULT else 1, 25)
    time.sleep(3)
    failed = failures(10, lambda _: is_served(http_request("/", "admin"), 5))
    return failed > 2 and f"{failed} of 10 requests for the dashboard's first page had no answer within 5 s"


@case
def idle_http(cluster):
    """A stranger holds 600 idle connections to the HTTP port."""
    cluster.grow(1)
    idle = [connect(1, 9094) for _ in range(600)]
    try:
        with connect(1, 9094, timeout=2) as link:
            link.sendall(b"GET /livez HTTP/1.1\r\nHost: localhost\r\n\r\n")
            return b" 200 " not in link.recv(100) and "/livez fails"
    except OSError:
        return f"/livez does not answer beside {len(idle)} idle connections"


@case(ci=True)
def pages_show_lag_to_a_denied_host(cluster):
    """A user may describe a group, but from one address not the topic in which that lags."""
    locked(cluster)
    find_coordinator(link := log_in(enter(1), "admin"), "g")
    assert commit_partitions(link, "payroll", [0]) == 0
    for words in ("--cluster", "--group *", "--topic t"):
        do(cluster, f"acl allow good describe {words}")
    do(cluster, "acl deny good describe --topic t --host 127.0.0.77")

    def with_lag(source):
        paths = "/overview.json", "/group.json?group=payroll"
        return [path for path in paths if '"lag":1' in http_get(path, user="good", source=source)]

    assert until(20, lambda: len(with_lag("127.0.0.78")) == 2)
    return (shown := with_lag("127.0.0.77")) and f"the topic's lag is in {' and '.join(shown)}"


@case(ci=True)
def pages_show_groups_to_a_denied_host(cluster):
    """A user may describe all groups, but not from one address. From there it asks for the overview and the named metrics."""
    locked(cluster)
    link = log_in(enter(1), "admin")
    find_coordinator(link, "g")
    assert commit_partitions(link, "payroll", [0]) == 0
    for words in ("allow good describe --cluster", "allow good describe --group *", "allow good describe --topic t"):
        do(cluster, f"acl {words}")
    do(cluster, "acl deny good describe --group payroll" + " --host 127.0.0.77" * FAULT)

    def page(path):
        return http_get(path, user="good", source="127.0.0.77")

    assert " 403 " in page("/group.json?group=payroll")
    page("/overview.json"), time.sleep(2)
    shown = [path for path in ("/overview.json", "/metrics/named") if "payroll" in page(path)]
    return shown and f"the group and its lag are in {' and '.join(shown)}"


@case(ci=True)
def one_visitor_shuts_the_others_out(cluster):
    """A user who may describe the cluster asks for eight pages, and spells `Basic` in another case each time. Then admin asks for the named metrics."""
    locked(cluster)
    do(cluster, "acl allow good describe --cluster")
    for scheme in "Basic basic BASIC bASIC BAsic BaSic BasIc BasiC".split():
        http_get("/metrics/named", user="good", scheme=scheme if FAULT else "Basic")
    page = http_get("/metrics/named", user="admin")
    return " 200 " not in page.splitlines()[0] and f"admin got {page.splitlines()[0]}"


@case(ci=True)
def private_authority_shows_false_zeros(cluster):
    """A private authority has signed the broker's certificate, and the broker is not told of it."""
    locked(cluster, tls=True)
    url = f"https://admin:{PASSWORD}@{host(1)}:9094"
    fetch = ["curl", "--silent", "--cacert", cluster.folder / "ca.crt", f"{url}/metrics/named"]
    if "--tls-cert" not in (said := subprocess.check_output(fetch, text=True)):
        return f"/metrics/named names no cure: {said}"
    if "cannot ask the brokers" not in (cluster.folder / "1.log").read_text():
        return "the broker gives no warning"
    with open(cluster.folder / "own.crt", "a") as chain:
        chain.write((cluster.folder / "ca.crt").read_text())
    assert until(10, lambda: b"shoal_topic_size_bytes{" in subprocess.check_output(fetch)), "the cure does not work"
