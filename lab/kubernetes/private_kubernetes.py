"""A real Kubernetes on one machine. Each node has namespaces of its own, with a kubelet, containerd and kube-proxy in them.

The control plane, CoreDNS and the router share the caller's network, which must be private. It has no route to anywhere else.
"""

import json
import os
import secrets
import shutil
import subprocess
import time
from pathlib import Path
from typing import Any

from shoal_rig.shell import each, run, sh, until

HERE = Path(__file__).resolve().parent
ROUTER, ZONES, PAUSE = "10.77.0.1", "abc", "localhost/pause:1"
NODES = [f"{zone}{number}" for number in (1, 2) for zone in ZONES]


def number_of(node: str) -> int:
    return NODES.index(node) + 1


class Kubernetes:
    def __init__(self, folder: Path, images: list[Path]) -> None:
        self.folder, self.config = folder, folder / "kubeconfig"
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        os.environ.update(
            KUBECONFIG=str(self.config), KUBECACHEDIR=f"{folder}/cache", HELM_CACHE_HOME=f"{folder}/cache"
        )
        sh(f"ip link set lo up && ip address add {ROUTER}/32 dev lo && echo 1 > /proc/sys/net/ipv4/ip_forward")
        sh("mkdir -p /run/netns && mount -t tmpfs netns /run/netns")
        # Only pods, nodes and the router have a route. This counts what is sent toward a cloud's metadata address all the same.
        chain = "chain in { type filter hook prerouting priority 0; ip daddr 169.254.0.0/16 counter drop; }"
        run("nft", "-f", "-", text=f"table ip lab {{\n{chain}\n}}")
        self.start_control_plane()
        for node in NODES:
            self.wire(node)
        each(self.power_on, NODES)
        self.load(self.pause_image())
        for image in images:
            self.load(image)
        assert until(120, lambda: len(self.get("nodes")["items"]) == len(NODES)), f"nodes are missing; see {folder}"
        self.kubectl("wait --for=condition=Ready nodes --all --timeout=120s")
        self.add_volumes()

    def kubectl(self, words: str, text: str | None = None) -> str:
        ran = subprocess.run(f"kubectl {words}", shell=True, input=text, text=True, capture_output=True)
        if ran.returncode:
            raise OSError(f"kubectl {words}: {ran.stdout}{ran.stderr}")
        return ran.stdout

    def get(self, words: str) -> Any:
        return json.loads(self.kubectl(f"get {words} -o json"))

    def apply(self, version: str, kind: str, name: str, **rest: object) -> None:
        self.kubectl("apply -f -", json.dumps({"apiVersion": version, "kind": kind, "metadata": {"name": name}} | rest))

    def launch(self, name: str, line: str) -> subprocess.Popen[bytes]:
        with open(self.folder / f"{name}.log", "a") as log:
            return subprocess.Popen(f"exec {line}", shell=True, cwd=self.folder, stdout=log, stderr=log)

    def start_control_plane(self) -> None:
        folder, token = self.folder, secrets.token_hex(16)
        key = "-newkey rsa:2048 -nodes -days 30"
        sh(f"cd {folder} && openssl req -x509 {key} -subj /CN=lab -keyout ca.key -out ca.crt")
        leaf = f"-addext subjectAltName=IP:{ROUTER},IP:10.96.0.1 -addext basicConstraints=CA:false -subj /CN=api"
        sh(f"cd {folder} && openssl req -x509 {key} {leaf} -CA ca.crt -CAkey ca.key -keyout api.key -out api.crt")
        (folder / "tokens").write_text(f"{token},admin,admin,system:masters\n")
        self.config.touch(0o600)
        self.kubectl(f"config set-cluster lab --server=https://{ROUTER}:6443 --certificate-authority={folder}/ca.crt")
        self.kubectl(f"config set-credentials admin --token={token}")
        self.kubectl("config set-context lab --cluster=lab --user=admin")
        self.kubectl("config use-context lab")
        self.launch("etcd", "etcd --data-dir=etcd")
        self.launch(
            "api",
            f"kube-apiserver --etcd-servers=http://localhost:2379 --bind-address={ROUTER} --advertise-address={ROUTER} "
            "--tls-cert-file=api.crt --tls-private-key-file=api.key --token-auth-file=tokens --authorization-mode=RBAC "
            "--service-account-key-file=api.key --service-account-signing-key-file=api.key --service-account-issuer=lab "
            "--service-cluster-ip-range=10.96.0.0/24 --kubelet-preferred-address-types=InternalIP",
        )
        assert until(120, lambda: self.kubectl("get --raw /readyz")), f"no API server; see {folder}"
        common = "--kubeconfig=kubeconfig --leader-elect=false --secure-port=0"
        plugins = "--flex-volume-plugin-dir=volume-plugins"
        self.launch("controllers", f"kube-controller-manager {common} --root-ca-file=ca.crt {plugins}")
        self.launch("scheduler", f"kube-scheduler {common}")
        # Names are kept for 30 s, as kubeadm has it. Those outside stand for a DNS zone that leads to load balancers.
        (folder / "outside-hosts").touch()
        names = f"kubernetes cluster.local {{\nkubeconfig {self.config} lab\nttl 30\n}}\ncache 30"
        outside = "hosts outside-hosts {\nreload 1s\n}"
        (folder / "Corefile").write_text(
            f"cluster.local {{\nbind {ROUTER}\n{names}\n}}\n. {{\nbind {ROUTER}\n{outside}\n}}\n"
        )
        self.launch("dns", "coredns")
        (folder / "resolv.conf").write_text(f"nameserver {ROUTER}\n")
        sh(f"mount --bind {folder}/resolv.conf /etc/resolv.conf")

    def wire(self, node: str) -> None:
        number, folder = number_of(node), self.folder / node
        (folder / "lib/disk").mkdir(parents=True)
        (folder / "cni").mkdir()
        ipam = {"type": "host-local", "subnet": f"10.244.{number}.0/24", "routes": [{"dst": "0.0.0.0/0"}]}
        network = {"cniVersion": "0.4.0", "name": "pods", "plugins": [{"type": "ptp", "ipam": ipam}]}
        (folder / "cni/pods.conflist").write_text(json.dumps(network))
        (folder / "containerd.toml").write_text(f"""version = 2
[plugins."io.containerd.internal.v1.opt"]
path = "/var/lib/opt"
[plugins."io.containerd.grpc.v1.cri"]
sandbox_image = "{PAUSE}"
restrict_oom_score_adj = true
cni = {{ bin_dir = "{Path(shutil.which("ptp") or "/usr/lib/cni/ptp").parent}", conf_dir = "{folder}/cni" }}
""")
        kubelet = {
            "apiVersion": "kubelet.config.k8s.io/v1beta1",
            "kind": "KubeletConfiguration",
            "authentication": {"anonymous": {"enabled": True}, "webhook": {"enabled": False}},
            "authorization": {"mode": "AlwaysAllow"},
            "clusterDNS": [ROUTER],
            "clusterDomain": "cluster.local",
            "cgroupsPerQOS": False,
            "enforceNodeAllocatable": [],
            "evictionHard": {"nodefs.available": "100Mi"},
            "imageGCHighThresholdPercent": 100,
            "failSwapOn": False,
            "makeIPTablesUtilChains": False,
            "oomScoreAdj": 0,
            "volumePluginDir": "/var/lib/volume-plugins",
        }
        (folder / "kubelet.json").write_text(json.dumps(kubelet))

    def power_on(self, node: str) -> None:
        number, inside = number_of(node), f"ip -n {node}"
        sh(f"ip netns add {node} && ip link add {node}-link up type veth peer name eth0 netns {node}")
        sh(f"ip address add 10.77.{number}.1/24 dev {node}-link && {inside} address add 10.77.{number}.2/24 dev eth0")
        sh(f"{inside} link set lo up && {inside} link set eth0 up && {inside} route add default via 10.77.{number}.1")
        sh(f"ip route add 10.244.{number}.0/24 via 10.77.{number}.2")
        script = f"{HERE}/node {node} 10.77.{number}.2 {node[0]}"
        self.nodes[node] = self.launch(node, f"nsenter --net=/run/netns/{node} {script}")

    def power_off(self, nodes: list[str]) -> None:
        """No packet says so, not even the router's. What the nodes had written without a sync survives."""
        chain = "chain in {{ type filter hook prerouting priority 0; ip daddr {0} drop; ip saddr {0} drop; }}"
        networks = {it: f"{{ 10.77.{number_of(it)}.0/24, 10.244.{number_of(it)}.0/24 }}" for it in nodes}
        run(
            "nft", "-f", "-", text="".join(f"table ip {it}-dark {{\n{chain.format(networks[it])}\n}}\n" for it in nodes)
        )
        for node in nodes:
            self.nodes[node].kill()
            self.nodes[node].wait()
            sh(f"ip link delete {node}-link && ip netns delete {node}")

    def power_back(self, nodes: list[str]) -> None:
        for node in nodes:
            sh(f"nft delete table ip {node}-dark")
            self.power_on(node)

    def load(self, archive: Path) -> None:
        def load_on(node: str) -> None:
            ctr = f"ctr --address {self.folder}/{node}/containerd.sock --namespace k8s.io"
            assert until(60, lambda: subprocess.run(f"{ctr} version", shell=True, capture_output=True).returncode == 0)
            sh(f"{ctr} images import --no-unpack {archive}")

        each(load_on, NODES)

    def pause_image(self) -> Path:
        """What holds a pod's namespaces open. No registry is asked for Kubernetes' own."""
        program = "#include <signal.h>\n#include <unistd.h>\nint main() { signal(SIGTERM, _exit); for (;;) pause(); }"
        run("cc", "-static", "-xc", "-", "-o", self.folder / "pause", text=program)
        sh(
            f"cd {self.folder} && umoci init --layout layout && umoci new --image layout:1 && "
            "umoci insert --image layout:1 pause /pause && umoci config --image layout:1 --config.entrypoint /pause && "
            f"skopeo copy oci:layout:1 docker-archive:pause.tar:{PAUSE}"
        )
        return self.folder / "pause.tar"

    def add_volumes(self) -> None:
        metadata = {"name": "local", "annotations": {"storageclass.kubernetes.io/is-default-class": "true"}}
        static = {"provisioner": "kubernetes.io/no-provisioner", "volumeBindingMode": "WaitForFirstConsumer"}
        self.apply("storage.k8s.io/v1", "StorageClass", "local", metadata=metadata, **static)
        for node in NODES:
            term = {"matchExpressions": [{"key": "kubernetes.io/hostname", "operator": "In", "values": [node]}]}
            spec = {
                "capacity": {"storage": "100Gi"},
                "accessModes": ["ReadWriteOnce"],
                "storageClassName": "local",
                "local": {"path": "/var/lib/disk"},
                "nodeAffinity": {"required": {"nodeSelectorTerms": [term]}},
            }
            self.apply("v1", "PersistentVolume", node, spec=spec)

    def balance(self, service: str, name: str) -> None:
        """Stands in for a cloud's load balancer and its DNS. kube-proxy does the rest."""
        found = self.get(f"service {service}")
        node = self.get(f"pod {found['spec']['selector']['statefulset.kubernetes.io/pod-name']}")["spec"]["nodeName"]
        address = f"10.88.0.{number_of(node)}"
        status = json.dumps({"status": {"loadBalancer": {"ingress": [{"ip": address}]}}})
        self.kubectl(f"patch service {service} --subresource=status --type=merge --patch='{status}'")
        sh(f"ip route replace {address} via 10.77.{number_of(node)}.2")
        with open(self.folder / "outside-hosts", "a") as hosts:
            hosts.write(f"{address} {name}\n")


def remove_control_groups(folder: Path) -> None:
    """The nodes' groups are the only things outside the folder that outlive their processes."""
    for listing in folder.glob("*/control-groups"):
        for top in set(listing.read_text().split()):
            for group, _, _ in os.walk(top, topdown=False):
                while (Path(group) / "cgroup.procs").read_text():
                    time.sleep(0.1)
                os.rmdir(group)
