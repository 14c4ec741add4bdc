# slower-disk-then-blackout

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, from which the list of bugs was made.

A slightly slower disk cost its broker its places in sync, so that a later blackout had fewer copies to elect from. The thresholds were only relative, and a few milliseconds wide.

[The journal of calm](../calm.md) has the fix, and what it costs in waits. That was done before this entry, which only confirms it: the case holds. The script is `calm::a_slower_disk_keeps_its_copies_and_so_a_blackout_can_spare_another_broker`, which we did not run without the fix.
