# removed-copy-is-only-set-aside

**Status:** open, no time. **Kind:** E.

**What is left:** If a partition loses all its disks just after a move, `shoal force-leader` does not fall back on the copy that the move removed. Its records are set aside with an alarm, and are not served. Before forcing, reassign the partition so that it includes that broker again. `own_word::an_override_falls_back_on_a_copy_that_was_just_removed` is expected to fail.

A removed replica's log is kept for 10 s, and for as long as its partition has no leader. But only replicas report their logs, so no election considers it.

This is what the simulator's `survivors` check excuses when it takes records that were set aside for records that are served. It takes the loss of every in-sync copy, which is beyond the promises.
`own_word::an_operator_can_bring_back_a_copy_that_was_just_removed` shows that the way round it serves every record. To do that by itself, the override would have to ask former replicas for reports. That was not built.
