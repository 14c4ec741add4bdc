# helm-rollback-stops-brokers-that-were-not-drained

**Status:** fixed. **Kind:** C.

**Found by:** an independent check of 0.5.0.

**How it showed.** After a step from three brokers to six, a rollback stopped half of the partitions. So did `helm uninstall` and a new install. It broke Q60.

**The cause.** The check was in the chart's template, and a rollback renders nothing.

**The fix.** Each revision has a `pre-rollback` Job, `shoal kubernetes check-rollback`, which fails if the StatefulSet has more replicas than that revision. An install that finds no StatefulSet looks for further brokers' volume claims.
An admission policy was not built: it belongs to the whole cluster, and takes rights that many who install a chart lack.

**The tests.** The case, and `helm-goes-back-only-if-no-broker-stops`, which also shows that any other rollback is carried out. Both have the real Helm, and a mock API server that runs the Job's command. The Job has not run under a kubelet.

**The cost.** A rollback waits for one pod, of the image that it goes back to. Helm takes the hooks from that revision, so one that the chart of 0.5.0 has made has no check, and `--no-hooks` skips it.
