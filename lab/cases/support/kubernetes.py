"""Runs what Helm renders, with no Kubernetes. lab/kubernetes has a real one, which is too heavy for CI.

A container is a process with the rendered arguments, variables, user and mounts, in a network of its own. The API server
is a mock that goes by the rendered roles and budgets.
"""

import base64
import json
import os
import re
import shutil
import ssl
import subprocess
import threading
import urllib.request
from http.server import BaseHTTPRequestHandler, HTTPServer

import yaml
from shoal_rig.broker import launch
from shoal_rig.shell import sh

from support.rig import HERE, host

ROOT, ACCOUNT = HERE.parents[1], "/var/run/secrets/kubernetes.io/serviceaccount"
OF_THE_IMAGE = dict(re.findall(r"^ENV (\w+)=(.+)", (ROOT / "deploy/Dockerfile").read_text(), re.MULTILINE))


def render(*flags):
    """The objects by kind and name. Helm is given no cluster to ask."""
    line = [ROOT / "target/helm/helm", "template", "shoal", ROOT / "deploy/chart", "--kube-version=1.30.0", *flags]
    ran = subprocess.run([*line, "--set=image.repository=shoal"], env={"KUBECONFIG": os.devnull}, capture_output=True)
    if ran.returncode:
        raise ValueError(ran.stderr.decode())
    return {(it["kind"], it["metadata"]["name"]): it for it in yaml.safe_load_all(ran.stdout) if it}


def selects(selector, labels):
    def fits(it):
        return (labels.get(it["key"]) in it["values"]) == (it["operator"] == "In")

    return selector["matchLabels"].items() <= labels.items() and all(map(fits, selector["matchExpressions"]))


def is_ready(pod):
    return pod["status"]["conditions"][0]["status"] == "True"


class Kubernetes:
    """Pods start, stop and become ready only in `turn`."""

    def __init__(self, cluster, objects, networks):
        self.cluster, self.folder, self.objects, self.revision = cluster, cluster.folder, objects, 1
        self.pods, self.networks, self.evicted, self.forbidden = {}, iter(range(1, networks + 1)), [], []
        self.hosts, self.specs, self.lock = {"localhost": "127.0.0.1"}, {}, threading.Lock()
        cluster.segment(networks)
        self.folder.chmod(0o755), shutil.copy(cluster.shoal, self.folder / "shoal")
        (self.folder / "hosts").touch(), sh(f"mount --bind {self.folder}/hosts /etc/hosts")
        names = f"-subj /CN=api -addext subjectAltName=IP:{host(254)} -addext basicConstraints=CA:false"
        sh(f"cd {self.folder} && openssl req -x509 -newkey rsa:2048 -nodes {names} -keyout api.key -out api.crt")
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(self.folder / "api.crt", self.folder / "api.key")
        self.server = HTTPServer((host(254), 6443), Handler)
        self.server.socket, self.server.kubernetes = tls.wrap_socket(self.server.socket, server_side=True), self
        threading.Thread(target=self.server.serve_forever, daemon=True).start()

    def data(self, kind, name):
        found = self.objects.get((kind, name), {"data": {}})["data"]
        return {key: base64.b64decode(it).decode() if kind == "Secret" else it for key, it in found.items()}

    def variables(self, container, fields):
        variables = {"KUBERNETES_SERVICE_HOST": host(254), "KUBERNETES_SERVICE_PORT": "6443", **OF_THE_IMAGE}
        for source in container.get("envFrom", []):
            ((kind, named),) = source.items()
            variables |= self.data({"secretRef": "Secret", "configMapRef": "ConfigMap"}[kind], named["name"])
        for it in container["env"]:
            match it:
                case {"valueFrom": {"fieldRef": {"fieldPath": field}}}:
                    variables[it["name"]] = fields[field]
                case {"valueFrom": {"secretKeyRef": {"name": name, "key": key}}}:
                    variables[it["name"]] = self.data("Secret", name)[key]
                case _:
                    variables[it["name"]] = re.sub(r"\$\((\w+)\)", lambda used: variables[used[1]], it["value"])
        return variables

    def command(self, name, container, words=None):
        """The line and the variables of a container, or of other words in it."""
        spec, network, fields = self.specs[name]
        mounts = [(it["name"], it["mountPath"]) for it in container["volumeMounts"]]
        mounts += [("account", ACCOUNT)] * spec.get("automountServiceAccountToken", True)
        script = [f"mount -t tmpfs none {it}" for it in ("/dev/shm", "/var/lib", "/run", "/etc")]
        script += [f"ln -s {self.folder}/hosts /etc/hosts"]
        script += [f"mkdir -p {path} && mount --bind {self.folder / name / it} {path}" for it, path in mounts]
        variables, user = self.variables(container, fields), self.user(spec, container)
        words = words or re.sub(r"\$\((\w+)\)", lambda used: variables[used[1]], " ".join(container["args"]))
        script += [f"cd / && exec setpriv --reuid {user} --regid {user} --clear-groups {self.folder}/shoal {words}"]
        line = [*self.cluster.inside(network).split(), "unshare", "--mount", "sh", "-c", " && ".join(script)]
        return line, variables | {"PATH": "/usr/bin:/usr/sbin"}

    def user(self, spec, container):
        return (spec.get("securityContext", {}) | container["securityContext"])["runAsUser"]

    def start(self, name, spec, index=""):
        """At a new address. Its volumes stay."""
        network = None if spec.get("hostNetwork") else next(self.networks)
        fields = {"metadata.name": name, "status.podIP": host(network), "spec.nodeName": f"node{index}"}
        self.specs[name] = spec, network, fields | {"metadata.labels['apps.kubernetes.io/pod-index']": index}
        account = {"token": spec.get("serviceAccountName", ""), "namespace": "default"}
        files = {"data": {}, "account": account | {"ca.crt": (self.folder / "api.crt").read_text()}}
        for volume in spec["volumes"]:
            secret = volume.get("secret", {})
            found = self.data("Secret", secret.get("secretName"))
            chosen = {it["path"]: found[it["key"]] for it in secret.get("items", [])}
            files.setdefault(volume["name"], chosen or found)
        (container,) = spec["containers"]
        for volume, texts in files.items():
            sh(f"install -d -o {self.user(spec, container)} {self.folder / name / volume}")
            for file, text in texts.items():
                (self.folder / name / volume / file).write_text(text)
        for first in spec.get("initContainers", []):
            line, variables = self.command(name, first)
            subprocess.run(line, env=variables, check=True, stdout=subprocess.DEVNULL)
        line, variables = self.command(name, container)
        self.cluster.running[name] = launch(line, self.folder / f"{name}.log", variables)
        return network

    def exec(self, name, words):
        line, variables = self.command(name, self.specs[name][0]["containers"][0], words)
        return subprocess.run(line, env=variables, text=True, capture_output=True)

    def turn(self):
        """Does the work of the StatefulSet's controller, the kubelets and the DNS. Gives the pods' labels."""
        brokers = self.objects["StatefulSet", "shoal"]["spec"]
        for index in map(str, range(brokers["replicas"])):
            name, template = f"shoal-{index}", brokers["template"]
            if name in self.pods and "deletionTimestamp" in self.pods[name]["metadata"]:
                self.cluster.running[name].terminate(), self.cluster.running[name].wait(30)
            elif name in self.pods:
                self.probe(self.pods[name], self.specs[name][0]["containers"][0])
                continue
            address = host(self.start(name, template["spec"], index))
            self.hosts[f"{name}.{brokers['serviceName']}.default.svc"] = address
            for (kind, service), it in self.objects.items():
                if kind == "Service" and it["spec"]["selector"] == {"statefulset.kubernetes.io/pod-name": name}:
                    self.hosts[f"{service}.default.svc"] = address
            self.publish()
            labels = {"apps.kubernetes.io/pod-index": index, "controller-revision-hash": self.revision}
            metadata = {"name": name, "uid": address, "labels": template["metadata"]["labels"] | labels}
            running = [{"name": template["spec"]["containers"][0]["name"], "state": {"running": {}}}]
            status = {"podIP": address, "containerStatuses": running, "conditions": [{"type": "Ready", "status": ""}]}
            with self.lock:
                self.pods[name] = {"metadata": metadata | {"annotations": {}}, "status": status}
        assert not self.forbidden, f"the roles forbid {self.forbidden}"
        return [it["metadata"]["labels"].get("shoal/can-stop") for it in self.pods.values()]

    def is_current(self):
        return all(it["metadata"]["labels"]["controller-revision-hash"] == self.revision for it in self.pods.values())

    def publish(self):
        """In place and at one length, since readers hold no lock."""
        with open(self.folder / "hosts", "r+") as hosts:
            hosts.write("".join(f"{address:<15} {name}\n" for name, address in self.hosts.items()))

    def probe(self, pod, container):
        """A kubelet checks no certificate."""
        asked = container["readinessProbe"]["httpGet"]
        (port,) = [it["containerPort"] for it in container["ports"] if it["name"] == asked["port"]]
        try:
            url = f"{asked['scheme']}://{pod['status']['podIP']}:{port}{asked['path']}"
            urllib.request.urlopen(url, timeout=4, context=ssl._create_unverified_context())
            pod["status"]["conditions"][0]["status"] = "True"
        except OSError:
            pod["status"]["conditions"][0]["status"] = "False"

    def can_evict(self, name):
        """By Kubernetes' rules, as far as the chart uses them."""
        budgets = [it["spec"] for (kind, _), it in self.objects.items() if kind == "PodDisruptionBudget"]
        budgets = [it for it in budgets if selects(it["selector"], self.pods[name]["metadata"]["labels"])]
        assert len(budgets) <= 1, "Kubernetes evicts no pod that has two budgets"
        for budget in budgets:
            chosen = [it for it in self.pods.values() if selects(budget["selector"], it["metadata"]["labels"])]
            healthy = sum(is_ready(it) and "deletionTimestamp" not in it["metadata"] for it in chosen)
            spare = healthy - len(self.pods) + budget["maxUnavailable"]
            if is_ready(self.pods[name]):
                return spare > 0
            return spare >= 0 or budget.get("unhealthyPodEvictionPolicy") == "AlwaysAllow"
        return True

    def allows(self, account, verb, resource, name):
        bindings = [it for (kind, _), it in self.objects.items() if kind.endswith("RoleBinding")]
        roles = [it["roleRef"] for it in bindings if it["subjects"][0]["name"] == account]
        rules = [rule for it in roles for rule in self.objects[it["kind"], it["name"]]["rules"]]
        return any(
            verb in it["verbs"] and resource in it["resources"] and name in it.get("resourceNames", [name])
            for it in rules
        )

    def answer(self, account, method, path, body):
        path = re.sub(r"^/(api|apis/apps)/v1(/namespaces/default)?/|\?.*", "", path)
        resource, name, part = (*path.split("/"), "", "")[:3]
        verb = {"GET": "get" if name else "list", "POST": "create", "PATCH": "patch"}[method]
        resource += part and f"/{part}"
        if not self.allows(account, verb, resource, name):
            self.forbidden.append((account, verb, resource, name))
            return 403, {}
        match verb, resource:
            case "get", "nodes":
                return 200, {"metadata": {"labels": {"topology.kubernetes.io/zone": f"zone-of-{name}"}}}
            case "get", "statefulsets":
                return 200, self.objects["StatefulSet", name] | {"status": {"updateRevision": self.revision}}
            case "get", "configmaps" if ("ConfigMap", name) in self.objects:
                return 200, self.objects["ConfigMap", name]
            case "create", "configmaps":
                self.objects = self.objects | {("ConfigMap", body["metadata"]["name"]): body}
                return 201, {}
            case "list", "pods":
                return 200, {"items": list(self.pods.values())}
            case "patch", "pods" if body["metadata"]["uid"] == self.pods[name]["metadata"]["uid"]:
                for key in ("labels", "annotations"):
                    self.pods[name]["metadata"][key] |= body["metadata"][key]
                return 200, {}
            case "create", "pods/eviction":
                if not self.can_evict(name):
                    return 429, {}
                self.evicted.append((name, all(map(is_ready, self.pods.values()))))
                self.pods[name]["metadata"]["deletionTimestamp"] = "now"
                return 201, {}
        return 404, {}


class Handler(BaseHTTPRequestHandler):
    def do_GET(self):
        kubernetes, account = self.server.kubernetes, self.headers["authorization"].removeprefix("Bearer ")
        body = json.loads(self.rfile.read(int(self.headers.get("content-length", 0))) or "{}")
        with kubernetes.lock:
            status, answer = kubernetes.answer(account, self.command, self.path, body)
            answer = json.dumps(answer).encode()
        self.send_response(status), self.send_header("content-length", len(answer)), self.end_headers()
        self.wfile.write(answer)

    do_POST = do_PATCH = do_GET

    def log_message(self, *_):
        pass
