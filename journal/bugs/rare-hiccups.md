# rare-hiccups

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

Pauses of 50 ms cost healthy brokers their leaders and their places in sync. The thresholds were only relative, and a few milliseconds wide.

[The journal of calm](../calm.md) has the fix, and what it costs in waits. That was done before this entry, which only confirms it: the case holds. The script is `calm::rare_hiccups_cost_no_copy_and_no_election`, which we did not run without the fix.
