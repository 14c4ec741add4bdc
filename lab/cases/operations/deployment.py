"""The files of deploy/, followed as their comments say, with no container runtime.

A container here is a process with its own network, /etc/hosts and /dev/shm, the image's user, and only the file's variables.
HAProxy publishes its ports, and a client outside can reach nothing else.
"""

import re
import shutil
import ssl
import subprocess
import urllib.request

import yaml
from shoal_rig.broker import SECRET, launch
from shoal_rig.shell import sh, until
from support.rig import HERE, case, host

DEPLOY, USER, OUTSIDER = HERE.parents[1] / "deploy", 10001, 65534
OF_THE_IMAGE = dict(re.findall(r"^ENV (\w+)=(.+)", (DEPLOY / "Dockerfile").read_text(), re.MULTILINE))


class Engine:
    def __init__(self, cluster, networks):
        self.cluster, self.folder, self.containers, self.proxies = cluster, cluster.folder, {}, {}
        cluster.segment(networks)
        self.folder.chmod(0o755), (self.folder / "etc/shoal/tls").mkdir(parents=True)
        shutil.copy(cluster.shoal, self.folder / "shoal")
        chain = "add table ip outside; add chain ip outside out { type filter hook output priority 0; }"
        sh(f"nft '{chain}; add rule ip outside out skuid {OUTSIDER} ip daddr {host(0)}/24 drop'")

    def start(self, name, network, aliases, variables, published):
        """Replaces the container of that name, and keeps its volume."""
        for old in filter(None, [self.cluster.running.get(name), self.proxies.get(name)]):
            old.terminate(), old.wait(30)
        self.containers[name] = network, aliases, {"PATH": "/usr/bin:/usr/sbin", **OF_THE_IMAGE, **variables}
        hosts = [f"{host(network)} {' '.join(aliases)}\n" for network, aliases, _ in self.containers.values()]
        (self.folder / "etc/hosts").write_text("".join(["127.0.0.1 localhost\n", *hosts]))
        sh(f"install -d -o {USER} {self.folder / name}")
        self.cluster.running[name] = launch(
            self.inside(name, "broker"), self.folder / f"{name}.log", self.containers[name][2]
        )
        routes = [f"listen p{port}\n bind {outer}\n server it {host(network)}:{port}\n" for outer, port in published]
        (config := self.folder / f"{name}.cfg").write_text("".join(["global\n maxconn 100\n", *routes]))
        self.proxies[name] = routes and subprocess.Popen(["haproxy", "-q", "-db", "-f", config])

    def inside(self, name, words):
        mounts = f"mount -t tmpfs shm /dev/shm && mount -t tmpfs lib /var/lib && mount --bind {self.folder}/etc /etc"
        volume = f"mkdir /var/lib/shoal && mount --bind {self.folder / name} /var/lib/shoal"
        shoal = f"exec setpriv --reuid {USER} --regid {USER} --clear-groups {self.folder}/shoal {words}"
        network = self.cluster.inside(self.containers[name][0]).split()
        return [*network, "unshare", "--mount", "sh", "-c", f"{mounts} && {volume} && cd / && {shoal}"]

    def follow(self, file):
        """Gives the commands that the file's comment gives in a container."""
        commands = re.findall(r"^# .* exec (\S+) (?:-- )?shoal (\w+)", (DEPLOY / file).read_text(), re.MULTILINE)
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


def start_pod(engine, index, network, spec):
    name, node = f"shoal-{index}", f"127.0.2.{index + 1}"
    fields = {
        "metadata.name": name, "metadata.namespace": "default", "metadata.labels['apps.kubernetes.io/pod-index']": str(index),
        "status.podIP": host(network), "status.hostIP": node, "spec.nodeName": f"node{index}",
    }  # fmt: skip
    variables = dict(SECRET)
    for it in spec["env"]:
        if "value" in it:
            variables[it["name"]] = re.sub(r"\$\((\w+)\)", lambda used: variables[used[1]], it["value"])
        else:
            field = it["valueFrom"].get("fieldRef")
            variables[it["name"]] = fields[field["fieldPath"]] if field else "a-long-first-password"
    published = [(f"{node}:{port['hostPort']}", port["containerPort"]) for port in spec["ports"] if "hostPort" in port]
    engine.start(name, network, [f"{name}.shoal", f"{name}.shoal.default.svc"], variables, published)


def is_ready(network, scheme):
    """The kubelet checks no certificate."""
    return urllib.request.urlopen(
        f"{scheme}://{host(network)}:9094/readyz", timeout=4, context=ssl._create_unverified_context()
    )


@case(ci=True)
def stateful_set(cluster):
    """The patch makes each pod anew at another address, the last first, and goes on once that one is ready."""
    *_, stateful = yaml.safe_load_all((DEPLOY / "kubernetes.yaml").read_text())
    patch = yaml.safe_load((DEPLOY / "kubernetes-outside.yaml").read_text())
    spec, more = (it["spec"]["template"]["spec"]["containers"][0] for it in (stateful, patch))
    engine, pods = Engine(cluster, 6), range(stateful["spec"]["replicas"])
    for index in pods:
        start_pod(engine, index, index + 1, spec)
    engine.follow("kubernetes.yaml")
    assert until(30, lambda: all(is_ready(index + 1, "http") for index in pods)), "the pods are not ready"
    assert engine.give("shoal-0", "topic create trips --partitions 6", said := []), said

    tls, names = engine.folder / "etc/shoal/tls", ",".join(f"IP:127.0.2.{index + 1}" for index in pods)
    sh(
        f"openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=shoal -addext subjectAltName={names} -keyout {tls}/tls.key -out {tls}/tls.crt"
    )
    (tls / "tls.key").chmod(0o644)
    for index in reversed(pods):
        start_pod(engine, index, index + 4, {key: more[key] + spec[key] for key in ("env", "ports")})
        if not until(60, lambda: is_ready(index + 4, more["readinessProbe"]["httpGet"]["scheme"])):  # noqa: B023
            return f"the rollout stops at shoal-{index}: {(engine.folder / f'shoal-{index}.log').read_text()[-1500:]!r}"
    login = ["sasl.mechanism=SCRAM-SHA-256", "sasl.username=admin", "sasl.password=a-long-first-password"]
    return from_outside("127.0.2.1:9095", "security.protocol=SASL_SSL", f"ssl.ca.location={tls}/tls.crt", *login)
