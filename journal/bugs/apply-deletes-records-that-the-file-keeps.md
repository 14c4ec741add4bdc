# apply-deletes-records-that-the-file-keeps

**Status:** fixed. **Kind:** A.

**The bug,** in 0.5.0. If one file shortens a default retention and gives topics their own, `shoal apply` can empty those topics.

**Found by:** an independent check of 0.5.0.

**How it showed.** With 800 topics, 8 to 10 of 10 sampled ones were emptied, and it exited with 0. Two topics were enough if a mistyped config stopped it midway. It breaks Q49.

**The cause.** The settings came first, and each topic inherited them until its turn. Nothing was checked ahead.

**The fix.** Every step is rehearsed before the first is made. Each topic then goes from its old configs to its new ones in one request, which pins the new defaults as its own. The settings follow, and the pins go last. [The design](../safe-plans.md) says why the simpler order is wrong.

**The test.** `after_every_step_a_topic_keeps_what_it_kept_at_the_start_or_will_at_the_end` tries 6,561 pairs of files, and fails both with the settings first and without pins. The cases `refused-apply-leaves-a-retention-that-deletes` and `apply-deletes-records-that-the-file-keeps` fail on 0.5.0.

**The cost.** One more request for each change, and another for each changed topic if defaults change too. An interrupted run leaves pins, which the next removes.
