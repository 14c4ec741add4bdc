# flood-refuses-writes

**Status:** open, no time. **Kind:** E.

**What is left:** Under a flood, producers were refused with a retriable error for too few replicas. Set quotas. No test is marked for this.

[fairness](fairness.md) has the run. The scheduler has been rewritten since, and the run was not repeated. No fix was tried in this round.
