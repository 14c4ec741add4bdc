# The image and the Helm chart

## The problem

An independent check of 0.4.0 put Kubernetes first among a new user's gaps. There was no image. The manifest took a node for a rack, so with six brokers 76 of 120 partitions had two replicas in one zone.
Its outside patch left an anonymous super user. Its budget and its rollout knew nothing of partitions. And [none of it had run](containers.md) under a kubelet.

## The image

`tar`, `gzip` and `sha256sum` make one layer from the static binary, with no base image and no shell. The archive is both an OCI layout and what `docker load` expects. skopeo read it as either, and containerd ran it with runc.
That image was of a static debug build, by `cargo xtask image`. `cargo xtask package` shares that code, and has not run to its end since: its optimised link was called off after 16 minutes of CPU. Its `tar` of the chart was given by hand, and Helm rendered the result.
The authorities come from Debian's copy of Mozilla's list. The obvious source, the bundle in `/etc/ssl`, would have shipped the two private authorities that the building machine trusted.

## A budget that follows `/can-stop`

Only the last of these was built. The objections to the others are from Kubernetes' documented rules, and were not run.

| Option | Against it |
|---|---|
| `/can-stop` as the readiness probe | A budget lets an unready pod go while the others meet it. So the one broker that says no, for a topic of one replica, is the one that may be evicted. And one dead broker makes all others unready. |
| A `preStop` hook that waits | The grace period ends, and the broker is killed all the same. |
| A webhook on evictions | It is the most exact, but it serves TLS, belongs to the whole cluster, and must choose between failing open and blocking drains. |
| A controller that patches `maxUnavailable` | That field is Helm's, and a dead controller leaves its last yes for good. |
| **A guard that labels pods, and two fixed budgets** | One more pod. A label can be some seconds old. |

A new pod has no label, and the budget for "yes" counts against all replicas. So without the guard one ready pod at most is evicted. The price is that one broker's no holds up the drains of all, and that a zone's brokers go one by one.
A broker in maintenance has the controller's leave on record, so no budget selects it. `/can-stop` now says when that is so.

**Upgrades go through the same budgets.** A StatefulSet's own rollout asks no budget. With `Parallel`, which a restart after a blackout needs, it begins at the highest pod even while a lower one is dead.
So the strategy is `OnDelete`, and the guard evicts. That also makes `helm rollback` work without deleting the broken pod by hand. It costs `kubectl rollout status` and `helm --wait`, which no longer follow an upgrade.

## The founding

[Founding](founding.md) must happen once, and a hook is not once: Argo CD runs it at every sync. The guard founds only while a ConfigMap is missing, and then writes the id into it. Brokers take that as `SHOAL_CLUSTER_ID` from their next start.

## The zone

A pod of Kubernetes 1.34 cannot see its node's labels. A StatefulSet for each zone needs no right to read nodes, but three sets would be three budgets. So an init container asks the API server, and only it gets the token.

## Clients are told a Service, and not the pod's name

We first advertised the pods' names in the headless Service, as the old manifest did, and guessed that a restart would cost nothing, as it does on machines. The mock agreed, since its names change at once.
But CoreDNS keeps an answer for 30 s as kubeadm sets it up, and leaders return to a broker within seconds. The longest wait in seconds, of Java and of librdkafka, with a debug build and three brokers:

| Advertised | A rolling upgrade | A zone loses power | It returns, and an upgrade ends |
|---|--:|--:|--:|
| The pod's name, first run | 16.3, 13.1 | | |
| The pod's name, second run | 39.5, 30.1 | 2.5, 3.0 | 36.7, 12.0 |
| A Service for each broker | 0.4, 0.7 | 2.4, 3.3 | 0.4, 1.0 |
| The same, second run | 3.3, 1.4 | 2.5, 3.3 | 2.2, 0.9 |
| The same, without the agent | | 30.0, 61.8 | 0.6, 0.5 |

A zone of one broker is one machine, which is fenced after 2.4 s. With six brokers the two runs had 0.3, 0.8 and 0.9, 0.6. Java's 3.3 s in the second run's upgrade was not traced, nor its 4.9 s when six brokers' zone returned amid an upgrade.

The Service has a cost. The agent refuses new connections after the node has translated their address, where it no longer sees the Service's. So those are closed by its sweeps instead, which may be librdkafka's 0.3 s above.
A rule before the translation would mend that. Peers still use the pods' names and addresses, since `shoal init` compares them.

## What has run

[The drill](../lab/kubernetes/README.md) has a real API server, controllers, scheduler, six kubelets, containerd, runc, kube-proxy and CoreDNS, with Helm 4.2. Its machine of 32 cores had a load of 50 to 95 from other work.
The first run with Services stopped at its new install: the new Services had new addresses, and the drill's next command met the old ones in the DNS. It now waits for `shoal status` there.

No single run has had every step pass. That one passed all before the new install, a second passed the upgrades and both losses of a zone, and a short one passed the new install, with all 4,541 confirmed records, and the wiped disks. So confirmed records have not been compared after a zone's loss.

This is the longest wait of a stock producer in the drill, in seconds. No write failed.

| The worse of two runs, on a debug build | Java | librdkafka |
|---|--:|--:|
| A rolling upgrade | 3.3 | 1.4 |
| One that ends as a lost zone returns | 4.9 | 1.0 |
| Three brokers lose a zone | 2.5 | 3.3 |
| The same without the agent (one run) | 30 | 62 |
| Six brokers lose a zone | 0.9 | 0.8 |

Once each, by hand, on the same cluster:

- A cluster of 0.4.0 from the old manifest, without the outside patch, moved to the chart under Helm 3.22. It kept its 1,000 records, its racks became zones, and it was then locked and raised to version 12.
- `kubectl rollout restart`, a change to an own authority with both in `ca.crt`, a drain from four brokers to three, and a broker whose claim was deleted.
- The Prometheus operator's definitions took the rule and the monitor under strict validation. Pod Security's `restricted` warned only of the agent.

CI has no Kubernetes. The case `helm-chart` runs the rendered containers as processes, against a mock that applies the rendered roles and budgets. It failed as it should with a budget that holds nothing, an outside listener without logins, and a role that cannot evict.

## What is left

- The guard does not begin maintenance by itself, so a topic of one or two replicas stops an upgrade until someone acts. `ShoalUpgradeWaits` says so. No alert says that the guard is away while no upgrade is due.
- The guard asks every broker two questions a second, over new connections. It has not run with more than six.
- Each outside broker needs a load balancer or a gateway. The old patch's host ports are gone.
- A new cluster takes 35 s, nearly all of it the DNS remembering that the pods' names did not exist.
