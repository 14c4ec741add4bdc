# restore-beside-a-stopped-broker-keeps-one-replica

**Status:** fixed. **Kind:** E.

**Found by:** an independent check of 0.5.0, the second.

**How it showed.** A topic with more replicas than there are live brokers is restored with `default.replication.factor`, even if that is 1, and stays so. The cluster's default is 1, as Kafka's is, and a topic has three replicas. It is restored while one of three brokers restarts. The preview says "fewer copies, since this cluster has 2 brokers", and the restore ends with 0.

**The cause.** The planner counted the brokers that were up. Where those were too few it named no replication factor, and so got the default.

**The fix.** It counts those on record, and where those are too few asks for a replica on each.

**The tests.** The case.

**The cost.** One status, if a topic has more replicas than brokers are up.
