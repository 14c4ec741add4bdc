# far-zone

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

Brokers in a more distant zone were taken for slow. The thresholds were only relative, and a few milliseconds wide.

[The journal of calm](../calm.md) has the fix, and what it costs in waits. That was done before this entry, which only confirms it: the case holds. The script is `calm::a_zone_that_is_further_away_keeps_its_copies`, which we did not run without the fix.
