# restore-beside-a-stopped-broker-keeps-one-replica

**Status:** open, no time. **Kind:** E.

**Feature:** mirroring. **Title:** A restore beside a stopped broker lowers replication factors for good.

**What is left:** A topic with more replicas than there are live brokers is restored with `default.replication.factor`, even if that is 1, and stays so. Restore only while the cluster is Healthy, or mend it with `shoal topic replicas`.

**Met:** in one fault.

**Test:** `restore-beside-a-stopped-broker-keeps-one-replica`.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** The cluster's default is 1, as Kafka's is, and a topic has three replicas. It is restored while one of three brokers restarts. The preview says "fewer copies, since this cluster has 2 brokers", and the restore ends with 0.
The topic has one replica, and not even two. The status is Healthy once the broker is back, and the topic's writes are acknowledged from one disk.

**The cause.** `Catalog::brokers` counts those that Metadata lists, which are the live ones. `Planner::plan` (`mirror/src/plan/mod.rs`) then names no factor at all, so the default applies.
With the usual default, a topic of five replicas on five brokers gets three in the same way.

**A fix to try.** Count the brokers on record. Where those are too few, ask for as many replicas as there are brokers.
