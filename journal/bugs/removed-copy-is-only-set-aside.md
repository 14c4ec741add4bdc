# removed-copy-is-only-set-aside

**Status:** fixed. **Kind:** E.

**Found by:** the survey of `a6a1108`, as a check of the simulator that had been made weaker.

If a partition lost all its disks just after a move, `shoal force-leader` did not fall back on the copy that the move had removed. Its records were set aside with an alarm, and were not served.
A removed replica's log is kept for 10 s, and for as long as its partition has no leader. But only replicas reported their logs, so no election considered it.

[Such logs are now reported](live-copy-is-not-asked.md#replicas-that-a-move-has-removed). The override takes the furthest of all, and waits for a removed broker that is up and has not answered.
If that log wins, its broker gets a replica again, as one that is leaving. It leads, feeds the others, and is removed a second time, so the partition ends where the operator had put it.

`own_word::an_override_falls_back_on_a_copy_that_was_just_removed` was expected to fail, and now passes. It also demands that the records end on the move's destination.

An independent check found that a single copy which was brought back beside a dead destination counted as two, and took no writes. Its move now begins anew.
`a_single_copy_that_an_override_has_brought_back_takes_writes_alone` is that check's story, which failed before. It also tried two copies, a blackout just after a move, and a deletion after the removal, and those held.

**Cost.** The override now also acts if no replica is up but a removed copy is. It says beforehand that this may lose every write since that copy fell out of sync.
