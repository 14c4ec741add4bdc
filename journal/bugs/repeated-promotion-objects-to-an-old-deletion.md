# repeated-promotion-objects-to-an-old-deletion

**Status:** fixed. **Kind:** B.

**Found by:** an independent check of the fixes to mirrors and backups.

**How it showed.** One topic is promoted by force. Another's copy is deleted and made again, and good cuts follow. The takeover then exits with 0. Run again, as after a lost terminal, it exits with 1, tells of a deletion after the last cut, and says that every group starts again. It breaks Q35, and 0.5.0 has it too.

**The cause.** `void_last_cut_of` (`controller/src/admin/cuts.rs`) marks promoted topics as `lost` too, and no cut clears that. Once all are promoted, `Mirrored::promoted_together` takes every sealed topic for one of the last run.

**The fix.** A deletion marks a promoted topic only if the deleted copy was sealed, and so of an interrupted promotion. And a repeated run does not speak for a topic whose mirror has gone on to the cut of another chosen one. It used to name that topic's older time, too.

**The tests.** `a_deleted_copy_does_not_void_the_cut_of_a_finished_promotion`, `a_repeated_promotion_speaks_only_for_the_last_of_those_that_it_chooses`, and the case.

A topic that was promoted with `--accept-loss` before its first cut has no cut to go by, so a repeated run that chooses it still tells of that loss.
