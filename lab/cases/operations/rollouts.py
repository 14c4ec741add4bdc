"""Upgrades and rollbacks of the chart, and its alerts."""

import json
import os
import signal
import time
import urllib.request
from contextlib import suppress

from shoal_rig.broker import launch
from shoal_rig.shell import until
from support.commands import status, write_file
from support.helm import Api
from support.kubernetes import ROOT, Kubernetes, render
from support.rig import FAULT, case, host


@case
def broken_upgrade_spreads_to_a_broker_that_crashes(cluster):
    """The chart's upgrade is broken, and has stopped at its first broker. Another crashes, and is down for 4 s. The control has no crash."""
    later = render("--set-string=env.SHOAL_DECIDERS=3")
    kubernetes = Kubernetes(cluster, later | {it: found for it, found in render().items() if it[0] != "Secret"}, 8)

    def turn():
        """Also tells of containers that have ended, as a kubelet does."""
        labels = kubernetes.turn()
        for name, pod in kubernetes.pods.items():
            state = "running" if cluster.running[name].poll() is None else "terminated"
            pod["status"]["containerStatuses"][0]["state"] = {state: {}}
        return labels

    def go_on(seconds):
        until(seconds, lambda: not turn())

    turn(), kubernetes.start("guard", later["Deployment", "shoal-guard"]["spec"]["template"]["spec"])
    assert until(60, lambda: turn() == ["yes"] * 3)
    assert not kubernetes.exec("shoal-0", "topic create t --partitions 3").returncode
    kubernetes.objects, kubernetes.revision = kubernetes.objects | later, 2
    assert until(30, lambda: turn() and kubernetes.evicted)
    go_on(10)
    assert len(kubernetes.evicted) == 1, kubernetes.evicted
    if FAULT:
        (crashed := cluster.running["shoal-1"]).kill(), go_on(4)
        if cluster.running["shoal-1"] is crashed:
            line, variables = kubernetes.command("shoal-1", kubernetes.specs["shoal-1"][0]["containers"][0])
            cluster.running["shoal-1"] = launch(line, cluster.folder / "shoal-1.log", variables)
    go_on(25)
    if len(kubernetes.evicted) > 1:
        told = kubernetes.exec("shoal-0", "status").stdout.splitlines()[0]
        return (
            f"the guard gave the broken release to {[name for name, _ in kubernetes.evicted]}, and 25 s later: {told}"
        )


@case(fails="no pod is replaced")
def two_replicas_stop_the_charts_upgrade(cluster):
    """A topic has two replicas, and nobody helps the upgrade along. In the control it has three."""
    kubernetes = Kubernetes(cluster, objects := render(), 8)
    kubernetes.turn(), kubernetes.start("guard", objects["Deployment", "shoal-guard"]["spec"]["template"]["spec"])
    assert until(60, lambda: kubernetes.turn() == ["yes"] * 3)
    assert not kubernetes.exec("shoal-0", f"topic create t --partitions 3 --replication-factor {3 - FAULT}").returncode
    until(5, lambda: not kubernetes.turn())
    kubernetes.revision = 2
    return not until(40, lambda: kubernetes.turn() and kubernetes.evicted) and "no pod is replaced within 40 s"


@case
def helm_rollback_stops_brokers_that_were_not_drained(cluster):
    """An upgrade has raised `brokers` from 3 to 6, and is taken back with `helm rollback`. The control takes it back with `helm upgrade`."""
    api = Api(ROOT / "target/helm/helm", cluster)
    chart = "shoal", ROOT / "deploy/chart", "--disable-openapi-validation", "--set=image.repository=shoal"
    for verb, brokers in ("install", 3), ("upgrade", 6):
        assert not (done := api.helm(verb, *chart, f"--set=brokers={brokers}")).returncode, done.stderr
        cluster.grow(api.replicas())
    cluster.create("t", "--partitions 24"), time.sleep(12)
    done = api.helm("rollback", "shoal") if FAULT else api.helm("upgrade", *chart, "--set=brokers=3")
    assert not done.returncode or "shoal drain" in "".join([done.stderr, *api.jobs_said]), done.stderr
    assert FAULT or done.returncode
    # As the StatefulSet's controller does, which asks no budget.
    cluster.end(*range(api.replicas() + 1, 7), how=signal.SIGTERM), time.sleep(10)
    if status(cluster)["health"] == "failing":
        return f"Helm said '{done.stdout.strip()}', and left {api.replicas()} brokers: {cluster.cli('status').stdout.splitlines()[0]}"


@case(ci=True)
def helm_goes_back_only_if_no_broker_stops(cluster):
    """A rollback to as many brokers is carried out. One to fewer is not, nor is a new install beside more brokers' volumes."""
    api = Api(ROOT / "target/helm/helm", cluster)
    chart = "shoal", ROOT / "deploy/chart", "--disable-openapi-validation", "--set=image.repository=shoal"
    for verb, brokers in ("install", 3), ("upgrade", 6), ("upgrade", 6):
        assert not (done := api.helm(verb, *chart, f"--set=brokers={brokers}")).returncode, done.stderr
    assert not (done := api.helm("rollback", "shoal", 2)).returncode, done.stderr
    if not api.helm("rollback", "shoal", 1).returncode or api.replicas() != 6:
        return f"the rollback leaves {api.replicas()} brokers"
    assert "would leave 3 of 6 brokers" in api.jobs_said[-1], api.jobs_said
    api.server.objects.clear()
    claim = {"kind": "PersistentVolumeClaim", "apiVersion": "v1", "metadata": {"name": "data-shoal-3"}}
    api.server.objects["/api/v1/namespaces/default/persistentvolumeclaims/data-shoal-3"] = claim
    if "broker 3 has a volume" not in api.helm("install", *chart).stderr:
        return "a new install leaves out a broker"
    assert not (done := api.helm("install", *chart, "--set=drained={3}")).returncode, done.stderr


@case
def no_alert_fires_when_every_pod_is_gone(cluster):
    """All brokers end, and leave Prometheus's discovery, as pods without an address do. In the control they stay listed."""
    cluster.grow(3)
    targets = write_file(cluster, "pods.json", json.dumps([{"targets": [f"{host(it)}:9094" for it in (1, 2, 3)]}]))
    job = {"job_name": "shoal", "file_sd_configs": [{"files": [str(targets)], "refresh_interval": "2s"}]}
    config = {"global": {"scrape_interval": "2s", "evaluation_interval": "2s"}, "scrape_configs": [job]}
    file = write_file(
        cluster, "prometheus.yaml", json.dumps(config | {"rule_files": [str(ROOT / "deploy/alerts.yaml")]})
    )
    flags = f"--config.file={file} --storage.tsdb.path={cluster.folder}/series --web.listen-address=127.0.0.1:9090"
    prometheus = launch(["prometheus", *flags.split()], cluster.folder / "prometheus.log", os.environ)

    def ask(query):
        with suppress(OSError):
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            return json.load(opener.open(f"http://127.0.0.1:9090/api/v1/query?query={query}"))["data"]["result"]

    assert until(40, lambda: len(ask("shoal_build_info") or []) == 3)
    cluster.end(1, 2, 3, how=signal.SIGTERM)
    FAULT and targets.write_text("[]")
    fires = until(170, lambda: time.sleep(2) or any(it["metric"]["alertstate"] == "firing" for it in ask("ALERTS")))
    pending = len(ask("ALERTS"))
    prometheus.kill()
    return not fires and f"170 s after the last broker has gone, no alert fires, and {pending} are pending"
