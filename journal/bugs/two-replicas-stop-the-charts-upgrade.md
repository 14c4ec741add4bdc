# two-replicas-stop-the-charts-upgrade

**Status:** open, not reproduced. **Kind:** C.

**Feature:** admin. **Title:** A topic of two replicas stops the chart's upgrade, with no alert.

**What is left:** A topic of two replicas stops the chart's upgrade, and no alert says so.

**Met:** in one fault.

**Found by:** an independent check of 0.5.0, which compared the list of known issues with the journal and tried the commands.

See [the chart](../helm-chart.md).
