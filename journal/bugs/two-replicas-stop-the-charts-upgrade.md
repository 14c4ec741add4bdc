# two-replicas-stop-the-charts-upgrade

**Status:** partly fixed. **Kind:** C.

**Feature:** admin. **Title:** A topic of two replicas stops the chart's upgrade.

**What is left:** A topic of two replicas holds the chart's upgrade up, and `ShoalUpgradeWaits` fires. Raise its replication factor, or put each broker into maintenance in turn.

**Met:** in one fault.

**Test:** `two-replicas-stop-the-charts-upgrade`.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

**How it showed.** A topic of two replicas held [the chart's](../helm-chart.md) upgrade up for good, and nothing said so, since Helm returns at once.

**The cause.** The wait is right: a write needs two replicas, so each eviction would stop that topic. But no alert looked at an upgrade.

**What is fixed.** `ShoalUpgradeWaits` fires once an upgrade has stood still for half an hour to an hour, whatever holds it up: such a topic, a broken release, or a guard that is away.

**The wait stays.** An operator ends it as the guide says. For the guard to begin maintenance itself, it would need an admin's login, and would move all such replicas once for each broker, unasked. That was not built.

**The tests.** `deploy/alerts.test.yaml`, which `promtool_accepts_the_metrics_and_all_that_uses_them` runs, and `helm-chart` for the wait and the way out.

**The cost.** The alert needs kube-state-metrics, and has not run against a real one.
