"""The files of deploy/, followed as their comments say, with no container runtime.

A container here is a process with its own network, /etc/hosts and /dev/shm, the image's user, and only the file's variables.
HAProxy publishes its ports, and a client outside can reach nothing else.
"""

import json
import re
import shutil
import subprocess

import yaml
from shoal_rig.broker import SECRET, launch
from shoal_rig.shell import sh, until
from support.kubernetes import OF_THE_IMAGE, Kubernetes, render
from support.rig import HERE, case, host

DEPLOY, USER, OUTSIDER = HERE.parents[1] / "deploy", 10001, 65534


def keep_the_outsider_out():
    chain = "add table ip outside; add chain ip outside out { type filter hook output priority 0; }"
    sh(f"nft '{chain}; add rule ip outside out skuid {OUTSIDER} ip daddr {host(0)}/24 drop'")


def publish(config, routes):
    sections = [
        f"listen p{number}\n bind {outer}\n server it {inner}\n" for number, (outer, inner) in enumerate(routes)
    ]
    config.write_text("".join(["global\n maxconn 100\n", *sections]))
    subprocess.Popen(["haproxy", "-q", "-db", "-f", config])


class Engine:
    def __init__(self, cluster, networks):
        self.cluster, self.folder, self.containers = cluster, cluster.folder, {}
        cluster.segment(networks)
        self.folder.chmod(0o755), (self.folder / "etc").mkdir()
        shutil.copy(cluster.shoal, self.folder / "shoal")
        keep_the_outsider_out()

    def start(self, name, network, aliases, variables, published):
        self.containers[name] = network, aliases, {"PATH": "/usr/bin:/usr/sbin", **OF_THE_IMAGE, **variables}
        hosts = [f"{host(network)} {' '.join(aliases)}\n" for network, aliases, _ in self.containers.values()]
        (self.folder / "etc/hosts").write_text("".join(["127.0.0.1 localhost\n", *hosts]))
        sh(f"install -d -o {USER} {self.folder / name}")
        self.cluster.running[name] = launch(
            self.inside(name, "broker"), self.folder / f"{name}.log", self.containers[name][2]
        )
        publish(self.folder / f"{name}.cfg", [(outer, f"{host(network)}:{port}") for outer, port in published])

    def inside(self, name, words):
        mounts = f"mount -t tmpfs shm /dev/shm && mount -t tmpfs lib /var/lib && mount --bind {self.folder}/etc /etc"
        volume = f"mkdir /var/lib/shoal && mount --bind {self.folder / name} /var/lib/shoal"
        shoal = f"exec setpriv --reuid {USER} --regid {USER} --clear-groups {self.folder}/shoal {words}"
        network = self.cluster.inside(self.containers[name][0]).split()
        return [*network, "unshare", "--mount", "sh", "-c", f"{mounts} && {volume} && cd / && {shoal}"]

    def follow(self, file):
        """Gives the commands that the file's comment gives in a container."""
        commands = re.findall(r"^# .* exec (\S+) shoal (\w+)", (DEPLOY / file).read_text(), re.MULTILINE)
        assert [words for _, words in commands] == ["init", "status"]
        for name, words in commands:
            said = []
            assert until(30, lambda: self.give(name, words, said)), f"`shoal {words}` says {said[-1]!r}"  # noqa: B023

    def give(self, name, words, said):
        ran = subprocess.run(self.inside(name, words), env=self.containers[name][2], text=True, capture_output=True)
        said.append(ran.stdout + ran.stderr)
        return ran.returncode == 0


def from_outside(address, *settings):
    """What is wrong, if a client there cannot write to each broker and read it back."""
    kcat = ["timeout", "30", "kcat", "-b", address, "-t", "trips", *[f"-X{it}" for it in settings]]
    lines = [f"{number}:trip {number}" for number in range(60)]
    wrote = subprocess.run([*kcat, "-P", "-K:"], input="\n".join(lines), user=OUTSIDER, text=True, capture_output=True)
    if wrote.returncode:
        return f"a client outside cannot write: {wrote.stderr[-300:]!r}"
    read = subprocess.run([*kcat, "-C", "-K:", "-eq"], user=OUTSIDER, text=True, capture_output=True)
    return sorted(read.stdout.splitlines()) != sorted(lines) and f"a client outside read {read.stdout + read.stderr!r}"


@case(ci=True)
def compose_file(cluster):
    """A client on the machine reaches all three brokers through the published ports."""
    services = yaml.safe_load((DEPLOY / "compose.yaml").read_text())["services"]
    engine = Engine(cluster, len(services))
    for network, (name, service) in enumerate(services.items(), 1):
        variables = {key: str(value) for key, value in service["environment"].items()} | SECRET
        engine.start(name, network, [name], variables, [port.rsplit(":", 1) for port in service["ports"]])
    engine.follow("compose.yaml")
    assert engine.give("broker1", "topic create trips --partitions 6", said := []), said
    return from_outside("localhost:19092")


@case(ci=True)
def helm_chart(cluster):
    """The guard founds the cluster, holds an upgrade up while a topic needs every broker, and then makes each pod anew at
    another address. The upgrade lets in a client outside, who needs a login."""
    later = render("--set=outside.domain=log.test")
    kubernetes = Kubernetes(cluster, later | {it: found for it, found in render().items() if it[0] != "Secret"}, 7)
    keep_the_outsider_out()

    def reaches(labels):
        return until(60, lambda: kubernetes.turn() == labels)

    def shoal(words):
        assert (ran := kubernetes.exec("shoal-0", words)).returncode == 0, ran
        return ran.stdout

    def logs():
        return {it.name: it.read_text()[-600:] for it in cluster.folder.glob("*.log")}

    kubernetes.turn()
    assert not any(map(kubernetes.can_evict, kubernetes.pods)), "a pod can be evicted before the guard has seen it"
    kubernetes.start("guard", later["Deployment", "shoal-guard"]["spec"]["template"]["spec"])
    assert reaches(["yes"] * 3), logs()
    status = json.loads(shoal("status --wait 60 --expect 3 --json"))
    assert [it["rack"] for it in status["brokers"]] == [f"zone-of-node{it}" for it in range(3)], status
    assert until(30, lambda: kubernetes.data("ConfigMap", "shoal-cluster")), logs()
    kubernetes.start("agent", later["DaemonSet", "shoal-agent"]["spec"]["template"]["spec"])
    assert until(30, lambda: "watching the cluster" in (cluster.folder / "agent.log").read_text()), logs()

    shoal("topic create trips --partitions 6"), shoal("topic create pair --partitions 3 --replication-factor 2")
    assert reaches(["no"] * 3), logs()
    assert not any(map(kubernetes.can_evict, kubernetes.pods)), "a pod that is needed can be evicted"
    kubernetes.objects, kubernetes.revision = kubernetes.objects | later, 2
    shoal("maintenance start 1")
    assert until(60, lambda: kubernetes.turn() and kubernetes.evicted), logs()
    kubernetes.turn(), shoal("maintenance end 1"), shoal("topic delete pair --yes")
    if not until(120, lambda: kubernetes.turn() == ["yes"] * 3 and kubernetes.is_current()):
        return f"the upgrade stops after {kubernetes.evicted}: {logs()}"
    if kubernetes.evicted != [("shoal-1", True), ("shoal-2", True), ("shoal-0", True)]:
        return f"the pods, each with whether all were ready, were evicted so: {kubernetes.evicted}"

    routes = []
    for index, (name, pod) in enumerate(kubernetes.pods.items(), 1):
        (port,) = [it["port"] for it in later["Service", f"{name}-outside"]["spec"]["ports"]]
        kubernetes.hosts[f"{name}.log.test"] = f"127.0.2.{index}"
        routes.append((f"127.0.2.{index}:{port}", f"{pod['status']['podIP']}:{port}"))
    kubernetes.publish(), publish(cluster.folder / "outside.cfg", routes)
    trust, password = f"{cluster.folder}/guard/authority/ca.crt", kubernetes.data("Secret", "shoal-secrets")
    login = ["sasl.mechanism=SCRAM-SHA-256", "sasl.username=admin", f"sasl.password={password['SHOAL_ADMIN_PASSWORD']}"]
    for address in ["shoal-0.log.test:9095", "shoal-0.shoal.default.svc:9092"]:
        stranger = [cluster.shoal, "topic", "list", "--bootstrap", address, "--tls-ca", trust]
        assert until(30, lambda: b"needs a login" in subprocess.run(stranger, capture_output=True).stderr), address  # noqa: B023
    return from_outside("shoal-0.log.test:9095", "security.protocol=SASL_SSL", f"ssl.ca.location={trust}", *login)


@case(ci=True)
def helm_values(cluster):
    """The chart has this version and every alert, makes no secret if it is given them, and refuses wrong values."""
    objects = render("--api-versions=monitoring.coreos.com/v1", "--set=existingSecret=mine,existingTlsSecret=my-tls")
    assert objects["PrometheusRule", "shoal"]["spec"] == yaml.safe_load((DEPLOY / "alerts.yaml").read_text())
    assert "Secret" not in dict(objects.keys()) and "shoal-secrets" not in str(objects), objects.keys()
    version = subprocess.check_output([cluster.shoal, "--version"], text=True).split()[1]
    chart = yaml.safe_load((DEPLOY / "chart/Chart.yaml").read_text())
    assert chart["version"] == chart["appVersion"] == version, f"give deploy/chart/Chart.yaml the version {version}"
    for wrong in [
        "brokers=2",
        "drained={2}",
        "broker=6",
        "outside.domain=https://example.com",
        "outside.type=NodePort",
        "rackLabel=",
    ]:
        try:
            render(f"--set={wrong}")
        except ValueError as refusal:
            assert wrong.split("=")[0].split(".")[-1] in str(refusal), refusal
        else:
            return f"the chart takes {wrong}"
