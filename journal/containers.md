# Trying the container files without a container runtime

**The problem.** The Compose file and the StatefulSet promise that a client outside can reach the brokers, and nothing had ever run either. No machine of ours has a container runtime.

Most of what can be wrong in such a file is Shoal's own part: a variable's name, an advertised address, a probe, the order of a rollout. So `lab/cases/operations/deployment.py` reads the files themselves, and gives each broker
a network, an `/etc/hosts` and a `/dev/shm` of its own, the image's user, and only the file's variables. It runs the commands of the file's comment. kcat then writes and reads as a user whose packets reach only the published ports.

| Tried | Result |
|---|---|
| `compose-file` and `stateful-set`, 12 times, four at once | All hold, in a few seconds each. |
| The same, with an inner name advertised to the outside | Both fail. |
| The patch for outside clients, rolled out a pod at a time, each at a new address | Each pod becomes ready. We had guessed that it would stop at the first, which has a certificate and logins while its peers have neither. |
| `docker-compose config` | It accepts the file. |
| The API server, controllers and scheduler of Kubernetes 1.34.3, with nodes that have no kubelet | Strict validation accepts both files. The patch merges as the case assumes. |
| The same, with four large nodes in one zone and one tiny node in each of two others | One pod in each zone, in the one run. |

The spread is a preference, so that a cluster with no zones can still run the pods. Not shown: building the image, a read-only root, a kubelet's probes, and a cluster's DNS.

The StatefulSet and its case have since given way to [the Helm chart](helm-chart.md).
