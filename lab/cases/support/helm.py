"""Just enough of Kubernetes' API server for the real Helm to install, upgrade and roll back. It stores objects, and runs Jobs."""

import base64
import json
import re
import ssl
import subprocess
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from shoal_rig.shell import sh

from support.kubernetes import ACCOUNT

KINDS = {
    "v1": "ConfigMap PersistentVolumeClaim Pod Secret Service ServiceAccount",
    "batch/v1": "Job",
    "apps/v1": "StatefulSet Deployment DaemonSet",
    "policy/v1": "PodDisruptionBudget",
    "rbac.authorization.k8s.io/v1": "Role RoleBinding ClusterRole ClusterRoleBinding",
}
PAGES = {"/version": {"major": "1", "minor": "34", "gitVersion": "v1.34.0"}, "/api": {"versions": ["v1"]}}
PAGES["/apis"] = {"groups": []}
for version, kinds in KINDS.items():
    resources = [
        {"name": f"{it.lower()}s", "kind": it, "namespaced": "Cluster" not in it, "verbs": ["get", "list"]}
        for it in kinds.split()
    ]
    PAGES[f"/api{'s' * ('/' in version)}/{version}"] = {"groupVersion": version, "resources": resources}
    if "/" in version:
        only = {"groupVersion": version, "version": "v1"}
        PAGES["/apis"]["groups"].append({"name": version.split("/")[0], "versions": [only], "preferredVersion": only})


def merged(old, change):
    if not isinstance(old, dict) or not isinstance(change, dict):
        return change
    both = old | {key: merged(old.get(key), it) for key, it in change.items() if not key.startswith("$")}
    return {key: it for key, it in both.items() if it is not None}


def fields(data, wanted):
    """Those of one number in a message of Protobuf."""
    rest = iter(data)

    def number(first):
        return first if first < 128 else first - 128 + 128 * number(next(rest))

    for first in rest:
        tag, size = number(first), number(next(rest))
        value = bytes(next(rest) for _ in range(size * (tag & 7 == 2)))
        if tag >> 3 == wanted:
            yield value


def decoded(body):
    """Helm sends the Secrets with its releases as Protobuf."""
    if not body.startswith(b"k8s\0"):
        return json.loads(body or "{}")
    secret = next(fields(body[4:], 2))
    metadata = next(fields(secret, 1))
    labels = {next(fields(it, 1)).decode(): next(fields(it, 2)).decode() for it in fields(metadata, 11)}
    data = {next(fields(it, 1)).decode(): base64.b64encode(next(fields(it, 2))).decode() for it in fields(secret, 2)}
    metadata = {"name": next(fields(metadata, 1)).decode(), "labels": labels}
    return {"kind": "Secret", "apiVersion": "v1", "metadata": metadata, "data": data}


class Handler(BaseHTTPRequestHandler):
    def answer(self):
        objects, path = self.server.objects, self.path.split("?")[0]
        if path == "/openapi/v2":
            # Helm validates hooks whatever it is told. No bytes are a message of Protobuf without any schema.
            return self.send_response(200), self.send_header("content-length", 0), self.end_headers()
        body = decoded(self.rfile.read(int(self.headers.get("content-length", 0))))
        if self.command == "POST":
            path += "/" + body["metadata"]["name"]
        if self.command in ("POST", "PUT", "PATCH"):
            objects[path] = merged(objects.get(path, {}), body) if self.command == "PATCH" else body
            if "/jobs/" in path:
                self.server.run(objects[path])
        found = PAGES.get(path) or (objects.pop if self.command == "DELETE" else objects.get)(path, None)
        if path.endswith("/secrets"):
            wanted = dict(re.findall(r"(\w+)%3D(\w+)", self.path.replace("%2C", ",")))
            items = [it for at, it in objects.items() if at.startswith(path)]
            items = [it for it in items if wanted.items() <= it["metadata"].get("labels", {}).items()]
            found = {"kind": "SecretList", "apiVersion": "v1", "items": items}
        if path.endswith(("/jobs", "/pods")):
            if "watch=true" in self.path:
                return self.send_error(400)
            items = [it for at, it in objects.items() if at.startswith(path)]
            kind, version = ("JobList", "batch/v1") if path.endswith("/jobs") else ("PodList", "v1")
            found = {"kind": kind, "apiVersion": version, "metadata": {"resourceVersion": "1"}, "items": items}
        missing = {"kind": "Status", "apiVersion": "v1", "status": "Failure", "reason": "NotFound", "code": 404}
        text = json.dumps(found or missing).encode()
        self.send_response(200 if found else 404), self.send_header("content-type", "application/json")
        self.send_header("content-length", len(text)), self.end_headers(), self.wfile.write(text)

    do_GET = do_POST = do_PUT = do_PATCH = do_DELETE = answer

    def log_message(self, *_):
        pass


class Api:
    def __init__(self, helm, cluster):
        self.program, self.shoal, self.folder, self.jobs_said = helm, cluster.shoal, cluster.folder, []
        (account := self.folder / "account").mkdir()
        (account / "token").write_text("any"), (account / "namespace").write_text("default")
        names = "-subj /CN=api -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:false"
        sh(f"cd {account} && openssl req -x509 -newkey rsa:2048 -nodes {names} -keyout api.key -out ca.crt")
        tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        tls.load_cert_chain(account / "ca.crt", account / "api.key")
        self.server, for_pods = (ThreadingHTTPServer(("127.0.0.1", port), Handler) for port in (6443, 6444))
        for_pods.socket, objects = tls.wrap_socket(for_pods.socket, server_side=True), {}
        for server in self.server, for_pods:
            server.objects, server.run = objects, self.run
            threading.Thread(target=server.serve_forever, daemon=True).start()

    def run(self, job):
        words = " ".join(job["spec"]["template"]["spec"]["containers"][0]["args"])
        mount = f"mount -t tmpfs none /run && mkdir -p {ACCOUNT} && mount --bind {self.folder}/account {ACCOUNT}"
        server = "KUBERNETES_SERVICE_HOST=127.0.0.1 KUBERNETES_SERVICE_PORT=6444"
        line = ["unshare", "--mount", "sh", "-c", f"{mount} && {server} {self.shoal} {words}"]
        ran = subprocess.run(line, text=True, capture_output=True)
        self.jobs_said.append(ran.stdout + ran.stderr)
        job["status"] = {"conditions": [{"type": "Failed" if ran.returncode else "Complete", "status": "True"}]}

    def helm(self, *words):
        environment = {
            "HOME": str(self.folder),
            "KUBECONFIG": "/dev/null",
            "HELM_KUBEAPISERVER": "http://127.0.0.1:6443",
        }
        return subprocess.run([self.program, *map(str, words)], env=environment, text=True, capture_output=True)

    def replicas(self):
        return self.server.objects["/apis/apps/v1/namespaces/default/statefulsets/shoal"]["spec"]["replicas"]
